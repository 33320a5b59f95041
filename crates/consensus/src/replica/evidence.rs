//! Rule A1: keeping the proof that a member has signed conflicting statements, and passing it on. [`crate::pbft`]
//! finds such pairs.

use std::time::Duration;

use keel_machine::{Action, Notice, Peer, RareEvent};
use keel_proof::{Evidence, Invalid};
use keel_wire::consensus::ToMember;

use super::Replica;
use crate::ctx::Ctx;
use crate::wal::record::ReplicaRecord;

const RELAYED_VOTES_SPACING: Duration = Duration::from_millis(500);

impl Replica {
    pub(super) fn tick_evidence(&mut self, ctx: &mut Ctx) {
        if self.next_relayed_votes <= ctx.instant()
            && let Some(votes) = self.pbft.take_disputed_votes()
        {
            self.next_relayed_votes = ctx.instant() + RELAYED_VOTES_SPACING;
            self.broadcast(ctx, ToMember::RelayedVotes(votes));
        }
    }

    /// Verifies a proof, keeps it, and passes it on. One proof is kept against each member. A proof from a later
    /// epoch replaces it, since otherwise a liar that had changed its key could never be convicted again.
    pub(super) fn on_evidence(&mut self, ctx: &mut Ctx, evidence: Evidence) -> Result<(), Invalid> {
        if self.evidence.get(&evidence.culprit).is_none_or(|kept| kept.epoch < evidence.epoch) {
            let verified = ctx.context.verifier.evidence(&self.epoch_chain, evidence.clone())?;
            // Report a server only once. A report counts against the server in all rings, and whoever has stolen a
            // ring's keys can make up epochs and keys for any server.
            if self.evidence.insert(evidence.culprit, verified).is_none() {
                ctx.out.push(Action::Notice(Notice::Misbehaved {
                    peer: Peer::Server(evidence.culprit),
                    why: Invalid::Malformed(
                        "it signed two things that conflict; `keel admin evidence` has the proof",
                    ),
                }));
            }
            ctx.rare(self.ring(), RareEvent::KeptEvidence);
            ctx.log(self.ring(), ReplicaRecord::Evidence(Box::new(evidence.clone())));
            self.broadcast(ctx, ToMember::Evidence(Box::new(evidence)));
        }
        Ok(())
    }
}
