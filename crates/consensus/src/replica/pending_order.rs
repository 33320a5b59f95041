//! Rule F6: before a server follows a recovery order that a client has sent, it asks the old members whether their
//! epoch has gone on.
//!
//! An order verifies for ever, and anyone who has seen it can send it. Members that were given up for lost may have
//! resumed since, and the order would drop what they have saved.

use std::collections::BTreeSet;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::limits::CLOCK_TOLERANCE;
use keel_proof::{Command, EpochChange, Hash, Invalid, ProvenOrder, ServerId};
use keel_wire::consensus::ToMember;

use super::Replica;
use crate::ctx::Ctx;

/// How often a silent member is asked, and how far apart. Counting the tries keeps a stall of our own from using up
/// the wait.
const TRIES: u32 = 12;
const SPACING: Duration = Duration::from_millis(250);

/// A verified recovery order that waits for the old members' answers. It is not logged, since its sender repeats it.
pub(super) struct PendingOrder {
    proven_order: ProvenOrder,
    /// Whether it came with a move that was planned on its members, so that no certificate outdates it.
    is_settled: bool,
    nonce: Hash,
    unheard: BTreeSet<ServerId>,
    tries: u32,
    next_try: Instant,
}

impl PendingOrder {
    pub fn answered(&mut self, from: ServerId, nonce: Hash) {
        if nonce == self.nonce {
            self.unheard.remove(&from);
        }
    }
}

impl Replica {
    /// Follows the epoch changes that a client has sent with this command. If the last is a recovery that cuts the chain,
    /// that one may be held back. Returns whether all were followed.
    pub(super) fn follow_from_client(
        &mut self,
        ctx: &mut Ctx,
        epoch_changes: &[EpochChange],
        command: &Command,
    ) -> Result<bool, Invalid> {
        let mut extended = self.epoch_chain.clone();
        let verdict = extended.extend(&ctx.context.verifier, epoch_changes);
        let (new, next) = (extended.since(self.pbft.committee().epoch), extended.committee());
        // A move that was planned on these members shows that the administrators go on from this header. We still ask,
        // since another successor may have the same members with other keys.
        let is_settled = matches!(command, Command::ChangeMembers(change) if change.is_for(next));
        match new.split_last() {
            Some((EpochChange::Recovery(order), earlier)) if next.recovered_from.is_some() => {
                self.follow(ctx, earlier)?;
                if !is_settled && self.has_outdated(ctx, order) {
                    return Err(Invalid::Malformed(
                        "the ring has saved since this order was signed; run `keel admin recover` again",
                    ));
                }
                if !self.has_reserved_safely(order) {
                    self.hold_order(ctx, order, is_settled);
                    return verdict.map(|()| false);
                }
            }
            _ => {}
        }
        self.follow(ctx, new).and(verdict).map(|()| true)
    }

    /// Whether we have taken this order's firm reservation, and that was made with f+1 survivors. They are fenced, so the
    /// other members cannot have resumed.
    fn has_reserved_safely(&self, proven_order: &ProvenOrder) -> bool {
        let firm =
            self.reservations.firm_after(self.pbft.committee().epoch).and_then(ProvenOrder::reservation);
        firm.is_some_and(|firm| !firm.may_lose_saves && firm.recovery() == *proven_order.command())
    }

    fn hold_order(&mut self, ctx: &mut Ctx, proven_order: &ProvenOrder, is_settled: bool) {
        // An older order must not take the place of a newer one, or its replays could keep that one out.
        let is_newer = |held: &PendingOrder| held.proven_order.order.planned < proven_order.order.planned;
        if self.pending_order.as_ref().is_none_or(is_newer) {
            self.pending_order = Some(PendingOrder {
                proven_order: proven_order.clone(),
                is_settled,
                nonce: Hash::of("keel/pending-order/1", &(ctx.context.entropy, ctx.now.time)),
                unheard: self.others().collect(),
                tries: 0,
                next_try: ctx.instant(),
            });
        }
    }

    /// Whether we know a certificate that the order would drop, and that was made after the order.
    ///
    /// ⚠ An older one is no reason to refuse. Its blocks may be lost, or with a liar who would so stop every recovery.
    fn has_outdated(&self, ctx: &Ctx, ProvenOrder { order, .. }: &ProvenOrder) -> bool {
        let Command::Recover { position, .. } = order.command else { return false };
        self.catch_up.best().into_iter().chain(self.blocks.certificate()).any(|certificate| {
            let stamp = certificate.header.time;
            certificate.header.epoch == self.pbft.committee().epoch
                && Some(certificate.position()) > position
                && order.planned < stamp
                && stamp <= ctx.now.time + CLOCK_TOLERANCE
        })
    }

    /// Asks the old members. Once all have answered or the tries are used up, follows the order unless it is outdated.
    /// An answer that shows another successor takes us to that epoch, which ends the wait.
    pub(super) fn tick_pending_order(&mut self, ctx: &mut Ctx) {
        let Some(mut held) = self.pending_order.take() else { return };
        if !held.is_settled && self.has_outdated(ctx, &held.proven_order) {
            return;
        }
        let is_due = held.next_try <= ctx.instant();
        if held.unheard.is_empty() || is_due && held.tries == TRIES {
            _ = self.follow(ctx, &[EpochChange::Recovery(Box::new(held.proven_order))]);
            return;
        }
        if is_due {
            (held.tries, held.next_try) = (held.tries + 1, ctx.instant() + SPACING);
            for server in &held.unheard {
                self.send(ctx, *server, ToMember::GetSyncInfo { nonce: held.nonce });
            }
        }
        self.pending_order = Some(held);
    }
}
