//! The chain of epochs that leads from a ring's founding to its present members.
//!
//! At a split the chain branches. The ring goes on with the lower keys, and its *offshoot* with the upper.
//! An offshoot's lineage is its parent's up to the split, so its epochs and heights carry on from there.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::RingId;
use crate::{Certificate, Command, Committee, Epoch, Head, Height, Invalid, Mandate, Verified, Verifier};

/// How one epoch gave way to the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Succession {
    /// The old members certified a last head that names their successors.
    Handover {
        certificate: Certificate,
        successors: Vec<Committee>,
        /// For a split, the administrators' order.
        split: Option<Box<Mandate>>,
    },
    /// The ring had no quorum, and the administrators named its last head and next members.
    Recovery(Box<Mandate>),
}

/// Where a recovery cut a ring's chain. Whoever saw a higher head before `epoch` saw one that is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    /// The epoch that the recovery began.
    pub epoch: Epoch,
    pub height: Height,
}

/// A ring's chain of epochs: each committee, and the proof that it followed the committee before. Every link has been
/// verified. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Lineage {
    committees: Arc<Vec<Arc<Committee>>>,
    successions: Arc<Vec<Succession>>,
}

impl Succession {
    /// The head that the old epoch ended in, and that the new one builds on.
    ///
    /// # Panics
    /// On a recovery that no [`Lineage`] would take.
    pub fn last_head(&self) -> &Head {
        match self {
            Self::Handover { certificate, .. } => &certificate.head,
            Self::Recovery(mandate) => recovery(&mandate.order.command).expect("a verified recovery").0,
        }
    }

    /// Where a recovery cut the chain. `None` for a handover.
    pub fn cut(&self) -> Option<Cut> {
        let Self::Recovery(mandate) = self else { return None };
        let (last, next) = recovery(&mandate.order.command).ok()?;
        Some(Cut { epoch: next.epoch, height: last.height })
    }

    /// The ring whose epoch this succession claims to end.
    pub fn ring(&self) -> Result<RingId, Invalid> {
        match self {
            Self::Handover { certificate, .. } => Ok(certificate.head.ring),
            Self::Recovery(mandate) => Ok(recovery(&mandate.order.command)?.1.ring),
        }
    }

    /// The first committee of the child ring, if this succession claims to be a split.
    pub fn offshoot(&self) -> Option<&Committee> {
        if let Self::Handover { successors, .. } = self { successors.get(1) } else { None }
    }

    /// The epoch that this succession claims to end.
    pub fn ends(&self) -> Result<Epoch, Invalid> {
        match self {
            Self::Handover { certificate, .. } => Ok(certificate.head.epoch),
            Self::Recovery(mandate) => {
                Ok(Epoch(recovery(&mandate.order.command)?.1.epoch.0.saturating_sub(1)))
            }
        }
    }
}

fn recovery(command: &Command) -> Result<(&Head, &Committee), Invalid> {
    match command {
        Command::Recover { last, next } => Ok((last, next)),
        _ => Err(Invalid::Malformed("a recovery rests on some other order")),
    }
}

impl Lineage {
    /// `root` is trusted: it must come from the founding document or the catalog. A server's lineages
    /// begin at the founding, and a client's may begin at the epoch that the catalog last announced.
    pub fn new(root: Arc<Committee>) -> Self {
        Self { committees: Arc::new(vec![root]), successions: Arc::default() }
    }

    pub fn first_epoch(&self) -> Epoch {
        self.committees[0].epoch
    }

    /// The newest committee known.
    pub fn committee(&self) -> &Arc<Committee> {
        self.committees.last().expect("a lineage starts with its founders")
    }

    pub fn ring(&self) -> RingId {
        self.committee().ring
    }

    /// The rings that split off from this one, by the epochs from `since` on, each as it began.
    pub fn offshoots(&self, since: Epoch) -> impl Iterator<Item = Self> {
        let first = self.successions.len() - self.since(since).len();
        (first..self.successions.len()).filter(|at| self.committees[*at].ring == self.ring()).filter_map(
            |at| {
                let founders = Arc::new(self.successions[at].offshoot()?.clone());
                let committees = self.committees[..=at].iter().cloned().chain([founders]).collect();
                Some(Self {
                    committees: Arc::new(committees),
                    successions: self.successions[..=at].to_vec().into(),
                })
            },
        )
    }

    /// Whether a recovery has gone on from below this head.
    pub fn has_lost(&self, epoch: Epoch, height: Height) -> bool {
        self.since(epoch).iter().any(|next| next.last_head().height < height)
    }

    /// Whether the two have different committees in the last epoch that both know.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let epoch = self.committee().epoch.min(other.committee().epoch);
        self.committee_at(epoch).zip(other.committee_at(epoch)).is_some_and(|(ours, theirs)| ours != theirs)
    }

    /// The rings that this one split off from, its parent first.
    pub fn ancestors(&self) -> Vec<RingId> {
        let mut rings: Vec<_> = self.committees.iter().rev().map(|committee| committee.ring).collect();
        rings.dedup();
        rings.split_off(1)
    }

    /// Follows successions through whichever splits lead to `ring`.
    pub fn trace(
        mut self,
        verifier: &Verifier,
        ring: RingId,
        successions: &[Succession],
    ) -> Result<Self, Invalid> {
        for succession in successions {
            if succession.ends()? >= self.committee().epoch {
                self = self.turn_to(succession.ring()?)?;
                self.extend(verifier, std::slice::from_ref(succession))?;
            }
        }
        self.turn_to(ring)
    }

    /// Returns this lineage if it is of `ring`. Otherwise returns the lineage of the child ring that the last
    /// succession split off, which must be `ring`.
    fn turn_to(self, ring: RingId) -> Result<Self, Invalid> {
        if self.ring() == ring {
            return Ok(self);
        }
        let last = Epoch(self.committee().epoch.0.saturating_sub(1));
        let offshoot = self.offshoots(last).find(|offshoot| offshoot.ring() == ring);
        offshoot.ok_or(Invalid::Ring { expected: self.ring(), found: ring })
    }

    pub fn committee_at(&self, epoch: Epoch) -> Option<&Arc<Committee>> {
        self.committees.get(usize::try_from(epoch.0.checked_sub(self.first_epoch().0)?).ok()?)
    }

    /// The successions that lead from `epoch` to the present. The first of them ended `epoch`.
    pub fn since(&self, epoch: Epoch) -> &[Succession] {
        let known = usize::try_from(epoch.0.saturating_sub(self.first_epoch().0));
        known.ok().and_then(|known| self.successions.get(known..)).unwrap_or_default()
    }

    /// Verifies and appends the successions that are new. If one is invalid, the successions before it are kept.
    pub fn extend(&mut self, verifier: &Verifier, successions: &[Succession]) -> Result<(), Invalid> {
        for succession in successions {
            if let Some(next) = verifier.succession(self.committee(), succession)? {
                Arc::make_mut(&mut self.committees).push(Arc::new(next.into_inner()));
                Arc::make_mut(&mut self.successions).push(succession.clone());
            }
        }
        Ok(())
    }
}

impl Verifier {
    /// Rule E3. The committee that follows `current`, or `None` if the succession ended an earlier epoch.
    pub fn succession(
        &self,
        current: &Committee,
        succession: &Succession,
    ) -> Result<Option<Verified<Committee>>, Invalid> {
        if succession.ends()? < current.epoch {
            return Ok(None);
        }
        let successors = match succession {
            Succession::Handover { certificate, successors, split } => {
                let certificate = self.certificate(current, certificate.clone())?;
                if certificate.head.handover != Some(Head::digest_of_successors(successors)) {
                    return Err(Invalid::Malformed("a handover names other successors"));
                }
                self.check_ranges(current, successors, split.as_deref())?;
                successors.as_slice()
            }
            Succession::Recovery(mandate) => {
                let (last, next) =
                    recovery(self.mandate(current.cluster, current.appointment, mandate)?.into_inner())?;
                // An offshoot that has certified nothing goes on from a head of its parent.
                if (last.ring.founded(), next.cluster, &next.range)
                    != (current.ring.founded(), current.cluster, &current.range)
                    || last.epoch > current.epoch
                    || next.recovered_from != Some(last.hash())
                {
                    return Err(Invalid::Malformed("a recovery does not fit its ring"));
                }
                std::slice::from_ref(next)
            }
        };
        let next =
            successors.iter().find(|next| next.ring == current.ring && next.epoch == current.epoch.next());
        let next = next.ok_or(Invalid::Malformed("a handover does not continue its ring"))?;
        next.check_shape()?;
        Ok(Some(Verified(next.clone())))
    }

    /// ⚠ Whoever has 2f+1 keys of a ring can certify any handover. So that they can harm no other ring, the successors
    /// must have exactly this ring's range between them, and only the administrators may make a new ring.
    fn check_ranges(
        &self,
        current: &Committee,
        successors: &[Committee],
        split: Option<&Mandate>,
    ) -> Result<(), Invalid> {
        let flaw = match (successors, split) {
            ([next], None) if (next.cluster, &next.range) == (current.cluster, &current.range) => {
                return Ok(());
            }
            ([_, upper], Some(mandate)) => {
                let command = self.mandate(current.cluster, current.appointment, mandate)?.into_inner();
                let halves = current.halves(&upper.range.start, upper.first_view);
                if !matches!(command, Command::Split(split) if split.is_for(current)) {
                    "the administrators did not order this split"
                } else if halves.is_none_or(|halves| halves != successors) {
                    "a split's halves do not make up its ring"
                } else {
                    return Ok(());
                }
            }
            _ => "a handover must keep its ring's range, unless the administrators order a split",
        };
        Err(Invalid::Malformed(flaw))
    }
}
