//! The catalog's proof that it decided on a split or a move, under the administrators' policy (rule E7).
//!
//! The proof leads from a committee of the catalog that the ring believes to the one that decided. A ring believes the
//! policy's, and its own [`Anchor`](crate::Anchor). If the way is too long for one order, the anchor is moved first.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::balance::{Decision, Policy, Reason, Status};
use crate::catalog::{Record, decision_key};
use crate::limits::HANDOVER_ORDER_BYTES;
use crate::{
    Anchor, Answer, Blob, Certificate, Command, Committee, Epoch, EpochChain, EpochChange, Found, Hash,
    Invalid, MemberChange, Order, Proof, ProvenOrder, Query, RingId, Ruleset, Split, Verified, Verifier,
    encode,
};

/// It completes a [`ProvenOrder`] whose order is a policy.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DecisionProof {
    pub command: Command,
    /// The catalog's epoch changes up to the certificate's epoch, and then the committee at which they begin, unless
    /// that is [`Policy::catalog`]. They are kept encoded, since an epoch change may hold a proven order, and decoding
    /// must not nest without bound.
    pub epoch_changes: Blob,
    pub certificate: Certificate,
    /// The Merkle proof that answers [`Query::Latest`] for the ring's decision record.
    pub proof: Proof,
}

impl DecisionProof {
    /// The answer's epoch changes must begin at the policy's committee.
    pub fn new(command: Command, answer: Answer) -> Self {
        Self::beginning_at(None, command, answer)
    }

    fn beginning_at(start: Option<&Committee>, command: Command, answer: Answer) -> Self {
        let Answer { mut epoch_changes, certificate, proof } = answer;
        // Whoever has the catalog's keys can decide anything, so the orders for its own handovers would prove nothing.
        for epoch_change in &mut epoch_changes {
            if let EpochChange::Handover { order, .. } = epoch_change {
                *order = None;
            }
        }
        let epoch_changes = [encode(&epoch_changes), start.map(encode).unwrap_or_default()].concat().into();
        Self { command, epoch_changes, certificate, proof }
    }

    /// The committee at which the proof begins, unless that is the policy's.
    pub(crate) fn start(&self) -> Option<Committee> {
        self.decode().ok()?.1
    }

    /// The committees that the proof claims to pass through, oldest first.
    pub(crate) fn committees(&self, policy: &Policy) -> Vec<Committee> {
        let Ok((epoch_changes, start)) = self.decode() else { return Vec::new() };
        let begun = epoch_changes.iter().filter_map(begun_by);
        [start.unwrap_or_else(|| policy.catalog.clone())].into_iter().chain(begun).collect()
    }

    /// Whether these administrators ordered each of the catalog's recoveries in this proof.
    pub(crate) fn stays_under(&self, appointment: Option<Hash>) -> bool {
        self.decode().is_ok_and(|(all, _)| {
            all.iter().filter_map(EpochChange::recovery_order).all(|it| it.order.appointment == appointment)
        })
    }

    /// It refuses a handover's order, and a recovery that carries a decision. Verifying those could recurse without bound.
    fn decode(&self) -> Result<(Vec<EpochChange>, Option<Committee>), Invalid> {
        let is_plain = |epoch_change: &EpochChange| match epoch_change {
            EpochChange::Handover { certificate, successors, order } => {
                let ring = (certificate.header.cluster, &certificate.header.range);
                order.is_none() && matches!(&successors[..], [next] if (next.cluster, &next.range) == ring)
            }
            EpochChange::Recovery(proven_order) => proven_order.decision.is_none(),
        };
        let mut rest = &self.epoch_changes[..];
        let epoch_changes = Vec::deserialize(&mut rest).ok().filter(|all| all.iter().all(is_plain));
        let start = (!rest.is_empty()).then(|| borsh::from_slice(rest)).transpose().ok();
        epoch_changes.zip(start).ok_or(Invalid::Malformed("these are not the catalog's epochs"))
    }
}

fn begun_by(epoch_change: &EpochChange) -> Option<Committee> {
    match epoch_change {
        EpochChange::Handover { successors, .. } => successors.first().cloned(),
        EpochChange::Recovery(it) => {
            if let Command::Recover { next, .. } = it.command() {
                Some(*next.clone())
            } else {
                None
            }
        }
    }
}

impl ProvenOrder {
    /// What the ring must be given next in order to carry out a decision: the decision itself, or else a move of its
    /// anchor. `self` publishes the policy, and `answer` proves the decision's record, with all the catalog's epochs.
    pub fn deciding(&self, ring: &EpochChain, command: Command, mut answer: Answer) -> Option<Self> {
        let (policy, start) = (self.order.policy()?, self.anchor_of(ring, &answer));
        let epochs = start.as_ref().unwrap_or(&policy.catalog).epoch..answer.certificate.header.epoch;
        answer.epoch_changes.retain(|change| change.ends().is_ok_and(|epoch| epochs.contains(&epoch)));
        let if_it_fits = |command, answer| {
            let decision = Some(Box::new(DecisionProof::beginning_at(start.as_ref(), command, answer)));
            Some(Self { decision, ..self.clone() }).filter(Self::fits_in_a_handover)
        };
        if_it_fits(command, answer.clone()).or_else(|| {
            // A handover's certificate is the one that we have of the epoch that it ends.
            let steps = answer.epoch_changes.iter().enumerate().filter_map(|(count, next)| match next {
                EpochChange::Handover { certificate, .. } => Some((count, certificate)),
                EpochChange::Recovery(_) => None,
            });
            let steps = steps.chain([(answer.epoch_changes.len(), &answer.certificate)]);
            let step = |(count, certificate): (usize, &Certificate)| {
                let epoch_changes = answer.epoch_changes[..count].to_vec();
                let answer =
                    Answer { epoch_changes, certificate: certificate.clone(), proof: Proof(Vec::new()) };
                if_it_fits(Command::MoveAnchor(ring.ring()), answer)
            };
            steps.filter(|(count, _)| *count > 0).map_while(step).last()
        })
    }

    /// The committee of the catalog that this ring believes under our policy, if it is not the policy's own.
    fn anchor_of(&self, ring: &EpochChain, answer: &Answer) -> Option<Committee> {
        let committee = ring.committee();
        if committee.ring == RingId::CATALOG {
            return (committee.ruleset > Ruleset::V0).then(|| Committee::clone(committee));
        }
        let anchor = committee.anchor?;
        // A recovery of the catalog may have dropped that epoch, and one of the ring the order that proved it.
        let proved = ring.since(Epoch(0)).iter().rev().filter_map(|epoch_change| match epoch_change {
            EpochChange::Handover { order, .. } => order.as_ref()?.deciders(),
            EpochChange::Recovery(_) => None,
        });
        let mut known = answer.epoch_changes.iter().filter_map(begun_by).chain(proved);
        known.find(|catalog| Anchor::new(&self.order, catalog) == anchor)
    }

    /// Why the catalog decided on this verified order for this ring. `None` if the administrators gave it.
    pub fn reason(&self, ring: RingId) -> Option<Reason> {
        let DecisionProof { certificate, proof, .. } = &**self.decision.as_ref()?;
        Some(decision_in(&Verified(certificate.clone()), ring, proof).ok()?.reason)
    }

    pub fn fits_in_a_handover(&self) -> bool {
        borsh::object_length(self).is_ok_and(|bytes| bytes <= HANDOVER_ORDER_BYTES)
    }
}

impl Verifier {
    /// Verifies that the catalog decided on a command under the policy of `proven_order`, and returns the command.
    /// The caller vouches for the order, and for the proof's start.
    pub(crate) fn decision<'a>(
        &self,
        proven_order: &ProvenOrder,
        decision @ DecisionProof { command, .. }: &'a DecisionProof,
    ) -> Result<Verified<&'a Command>, Invalid> {
        let policy = proven_order.order.policy().filter(|policy| !policy.paused);
        let policy = policy.ok_or(Invalid::Malformed("a decision rests on no policy"))?;
        // Otherwise the administrators who were retired could recover the policy's committee.
        if policy.catalog.appointment != proven_order.rotations.last().map(Order::digest) {
            return Err(Invalid::Malformed("the policy lapsed when the administrators changed"));
        }
        let (Command::Split(Split { ring, .. })
        | Command::ChangeMembers(MemberChange { ring, .. })
        | Command::MoveAnchor(ring)) = command
        else {
            return Err(Invalid::Malformed("a policy allows only splits and moves"));
        };
        let (epoch_changes, start) = decision.decode()?;
        if !proven_order.fits_in_a_handover() {
            return Err(Invalid::Malformed("a decision's proof has too many epochs of the catalog"));
        }
        let mut catalog = start.unwrap_or_else(|| policy.catalog.clone());
        for epoch_change in &epoch_changes {
            let padding = Invalid::Malformed("a decision's proof holds epochs that it does not need");
            catalog = self.successor(&catalog, epoch_change)?.ok_or(padding)?;
        }
        let certificate = self.certificate(&catalog, decision.certificate.clone())?;
        if matches!(command, Command::MoveAnchor(_)) {
            return Ok(Verified(command));
        }
        let decided = decision_in(&certificate, *ring, &decision.proof)?;
        let is_ordered = decided.status == Status::Open && decided.change.into_command() == *command;
        if is_ordered { Ok(Verified(command)) } else { Err(UNDECIDED) }
    }
}

fn decision_in(
    certificate: &Verified<Certificate>,
    ring: RingId,
    proof: &Proof,
) -> Result<Decision, Invalid> {
    let found = certificate.lookup(&Query::Latest(decision_key(ring)), proof)?.into_inner();
    let Found::Version(Some(version)) = found else { return Err(UNDECIDED) };
    match Record::from_metadata(&version.metadata) {
        Some(Record::Decision(decision)) => Ok(*decision),
        _ => Err(UNDECIDED),
    }
}

const UNDECIDED: Invalid = Invalid::Malformed("the catalog did not decide this");
