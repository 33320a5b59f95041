//! The chain of epochs that leads from a ring's founding to its present members.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, Command, Committee, Epoch, Head, Height, Invalid, Mandate, Verified, Verifier};

/// How one epoch gave way to the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Succession {
    /// The old members certified a last head that names their successors.
    Handover { certificate: Certificate, successors: Vec<Committee> },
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

/// Verified by construction. Clones are cheap.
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

    /// `None` unless it is a recovery.
    pub fn cut(&self) -> Option<Cut> {
        let Self::Recovery(mandate) = self else { return None };
        let (last, next) = recovery(&mandate.order.command).ok()?;
        Some(Cut { epoch: next.epoch, height: last.height })
    }

    /// The epoch that it claims to end.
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

    pub fn committee_at(&self, epoch: Epoch) -> Option<&Arc<Committee>> {
        self.committees.get(usize::try_from(epoch.0.checked_sub(self.first_epoch().0)?).ok()?)
    }

    /// What someone who knows `epoch` needs in order to reach the present. The first ended that epoch.
    pub fn since(&self, epoch: Epoch) -> &[Succession] {
        let known = usize::try_from(epoch.0.saturating_sub(self.first_epoch().0));
        known.ok().and_then(|known| self.successions.get(known..)).unwrap_or_default()
    }

    /// Follows as many of these successions as are new. Those before a bad one are kept.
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
    /// The committee that follows `current`, or `None` if the succession ended an earlier epoch.
    pub fn succession(
        &self,
        current: &Committee,
        succession: &Succession,
    ) -> Result<Option<Verified<Committee>>, Invalid> {
        if succession.ends()? < current.epoch {
            return Ok(None);
        }
        let successors = match succession {
            Succession::Handover { certificate, successors } => {
                let certificate = self.certificate(current, certificate.clone())?;
                if certificate.head.handover != Some(Head::digest_of_successors(successors)) {
                    return Err(Invalid::Malformed("a handover names other successors"));
                }
                successors.as_slice()
            }
            Succession::Recovery(mandate) => {
                let (last, next) = recovery(self.mandate(current.cluster, mandate)?.into_inner())?;
                if (last.ring, next.cluster, &next.range) != (current.ring, current.cluster, &current.range)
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
}
