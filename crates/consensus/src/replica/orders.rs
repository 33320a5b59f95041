//! Carrying out the administrators' proven orders.
//!
//! - *Change members.* A server that is to join follows the ring without voting, copies its data, and only then
//!   asks for the handover: see `membership`. If nobody is to join, a member asks at once (rule F8).
//! - *Fence* (rule F1). A member stops voting in this epoch for good, and says so once that is synced. Everything
//!   that was ever saved is then at or below the highest held lock of the fenced members.
//! - *Reserve* (rule F4). A member is fenced, and notes which successor the administrators mean to give this epoch.
//! - *Split.* A member submits the order to its ring: see `split`.
//! - *Recover.* The next epoch builds on the header that the administrators name, whatever we have heard since (rule F6).

use std::sync::Arc;

use keel_machine::{Context, RareEvent};
use keel_proof::{
    Command, Epoch, EpochChange, Invalid, Op, ProvenOrder, QuorumCert, Reservation, SignedTestimony, Split,
    Testimony, Verified,
};
use keel_wire::admin::{Activity, Handicap, Instruction, SeatReport};

use super::Replica;
use crate::ctx::Ctx;
use crate::wal::record::ReplicaRecord;

/// Whether an order may open a replica of a ring for which this server has none.
pub(crate) enum Opens {
    Replica,
    Nothing,
}

/// Checks an order before any replica is opened for it. Anyone can replay an old order, so only an order that makes
/// this server a member may open a replica.
pub(crate) fn check_order(ctx: &Ctx, instruction: &Instruction) -> Result<Opens, Invalid> {
    let Context { me, verifier, directory, .. } = ctx.context;
    let command = verifier.order_under(directory, directory.appointment(), &instruction.proven_order)?;
    let (ring, gives_us_a_seat) = match command.into_inner() {
        Command::ChangeMembers(member_change) => (
            member_change.ring,
            ctx.now.time <= member_change.expires
                && member_change.joiners().any(|joiner| joiner.server == *me),
        ),
        Command::Recover { next, .. } => (next.ring, next.member(*me).is_ok()),
        Command::Reserve(reservation) => (reservation.next.ring, false),
        Command::Fence { ring, .. } | Command::Split(Split { ring, .. }) | Command::MoveAnchor(ring) => {
            (*ring, false)
        }
        _ => return Err(Invalid::Malformed("the order is not for a ring")),
    };
    // A fence that was signed and never sent must not stop the ring months later.
    let Instruction { proven_order: ProvenOrder { order, .. }, .. } = instruction;
    if matches!(order.command, Command::Fence { .. } | Command::Reserve(_)) && order.has_expired(ctx.now.time)
    {
        return Err(Invalid::Malformed("the fence has expired; check this machine's clock"));
    }
    if ring != instruction.ring {
        return Err(Invalid::Ring { expected: instruction.ring, found: ring });
    }
    Ok(if gives_us_a_seat { Opens::Replica } else { Opens::Nothing })
}

impl Replica {
    /// Carries out an instruction, which must have passed [`check_order`].
    pub fn apply_order(&mut self, ctx: &mut Ctx, instruction: Instruction) -> Result<(), Invalid> {
        let Instruction { proven_order, mut epoch_changes, prepared, .. } = instruction;
        let (verifier, directory) = (&ctx.context.verifier, &ctx.context.directory);
        // Either may have heard of new administrators first. A joiner knows only the ring's founders.
        let is_behind = directory.has_retired_administrators_of(self.pbft.committee());
        let known = if is_behind { directory.appointment() } else { self.pbft.committee().appointment };
        let command = verifier.order_under(directory, known, &proven_order)?.into_inner().clone();
        // Rule E8. The order comes again with the next page.
        if EpochChange::is_full_page(&epoch_changes) {
            return self.follow(ctx, &epoch_changes);
        }
        if let Command::Recover { .. } = command {
            epoch_changes.push(EpochChange::Recovery(Box::new(proven_order.clone())));
        }
        self.follow(ctx, &epoch_changes)?;
        match command {
            Command::ChangeMembers(member_change)
                if member_change.joiners().any(|joiner| joiner.server == self.me) =>
            {
                if member_change.applies_to(self.pbft.committee(), ctx.now.time) {
                    self.begin_joining(ctx, proven_order);
                }
            }
            Command::ChangeMembers(member_change) if member_change.keeps_members() => {
                if self.is_member() && member_change.applies_to(self.pbft.committee(), ctx.now.time) {
                    let (epoch, voting) = (self.pbft.committee().epoch, ctx.offer(self.ring()));
                    self.ask_for_epoch(ctx, Op::Join { proven_order: Box::new(proven_order), epoch, voting });
                }
            }
            Command::Split(split) if split.ring == self.ring() => {
                let last = self.blocks.last();
                if self.is_member()
                    && split.applies_to(self.pbft.committee(), ctx.now.time)
                    && self.rules(ctx).may_ask_to_split(&last.header, &last.state, &split, &proven_order)
                {
                    self.ask_for_epoch(ctx, Op::Split(Box::new(proven_order)));
                }
            }
            Command::MoveAnchor(_) => {
                if self.is_member() && proven_order.anchor_after(self.pbft.committee()).is_ok() {
                    self.ask_for_epoch(ctx, Op::MoveAnchor(Box::new(proven_order)));
                }
            }
            Command::Fence { ring, epoch } if ring == self.ring() => self.fence(ctx, epoch, &proven_order),
            Command::Reserve(reservation) => self.reserve(ctx, &reservation, proven_order),
            Command::Recover { .. } => {}
            _ => return Err(Invalid::Malformed("the order is not for this server and ring")),
        }
        prepared.map_or(Ok(()), |prepared| self.fetch_chosen_header(ctx, prepared))
    }

    /// Makes a fenced member fetch the header that a recovery has chosen, by moving its lock there. Its old lock
    /// may be higher, but that lock's blocks may have been lost with the other members.
    fn fetch_chosen_header(&mut self, ctx: &mut Ctx, prepared: Arc<QuorumCert>) -> Result<(), Invalid> {
        // The administrators do not sign `prepared`, so anyone could send a lower one. A lock below our held lock
        // would hide our own commit votes.
        let is_due = Some(prepared.position()) >= self.pbft.held_lock().map(|kept| kept.position());
        if self.pbft.state().fenced && prepared.header.epoch == self.pbft.committee().epoch && is_due {
            let prepared = ctx.context.verifier.quorum(self.pbft.committee(), prepared)?;
            self.catch_up.choices.add(prepared.clone());
            // A certificate is our way to a copy of the state, so a lower choice must not take it from us.
            if self
                .catch_up
                .choices
                .highest()
                .is_some_and(|highest| highest.position() == prepared.position())
            {
                self.catch_up.give_up_above(prepared.header.height);
            }
            self.agree(ctx, |pbft, ctx| pbft.lock_for_recovery(ctx, prepared));
        }
        Ok(())
    }

    /// Rule F1.
    fn fence(&mut self, ctx: &mut Ctx, epoch: Epoch, proven_order: &ProvenOrder) {
        if epoch == self.pbft.committee().epoch && !self.pbft.state().fenced {
            ctx.rare(self.ring(), RareEvent::WasFenced);
            ctx.fences.add(self.ring(), epoch, proven_order.clone());
            ctx.log_fences();
            self.agree(ctx, |pbft, ctx| pbft.fence(ctx));
            self.fence_sync = ctx.batch_signer.sync_soon();
        }
    }

    /// Rule F4.
    fn reserve(&mut self, ctx: &mut Ctx, reservation: &Reservation, proven_order: ProvenOrder) {
        let epoch = self.pbft.committee().epoch;
        if !reservation.next.succeeds(epoch) {
            return;
        }
        self.fence(ctx, epoch, &proven_order);
        // Rule F6. A recovery goes back before the epoch's start only if nobody has a later state.
        let start = self.epoch_chain.since(Epoch(0)).last().map(|it| it.last_header().height);
        if start.is_some_and(|start| reservation.last.height < start.min(self.blocks.height())) {
            return;
        }
        // Otherwise the keys of retired administrators could shut out every attempt of their successors.
        let Context { verifier, directory, .. } = ctx.context;
        self.reservations
            .retain(|taken| verifier.proven_order(directory.cluster, directory.appointment(), taken).is_ok());
        if self.reservations.are_below(epoch, reservation) {
            ctx.log(self.ring(), ReplicaRecord::Reservation(Box::new(proven_order.clone())));
            self.reservations.take(proven_order);
            if let Some(lock) = self.pbft.held_lock().filter(|lock| self.reservations.keep(lock)) {
                ctx.log(self.ring(), ReplicaRecord::ReservedVotes(Arc::clone(lock)));
            }
            self.fence_sync = ctx.batch_signer.sync_soon();
        }
    }

    /// Rule F4: takes the firm reservation that another member has taken, however old. Its recovery order may have
    /// been signed, and never expires, so whatever this epoch saved from now on could be dropped.
    pub(super) fn take_relayed_reservation(&mut self, ctx: &mut Ctx, proven_order: ProvenOrder) {
        let Context { verifier, directory, .. } = ctx.context;
        let is_new = |it: &&Reservation| {
            it.is_firm
                && it.next.ring == self.ring()
                && self.is_member()
                && self.reservations.are_below(self.pbft.committee().epoch, it)
        };
        let Some(reservation) = proven_order.reservation().filter(is_new).cloned() else { return };
        // An honest sender may not have heard of new administrators yet, so it is not blamed.
        let is_signed = |known| verifier.proven_order(directory.cluster, known, &proven_order).is_ok();
        if is_signed(directory.appointment()) && is_signed(self.pbft.committee().appointment) {
            self.reserve(ctx, &reservation, proven_order);
        }
    }

    /// Rule O3. Call it only once the fence and the reservations are synced.
    fn testimony(&self, ctx: &Ctx, voting: keel_proof::PublicKey) -> SignedTestimony {
        let committee = self.pbft.committee();
        let certified = self.blocks.certificate().filter(|it| it.header.epoch == committee.epoch);
        let taken = self.reservations.after(committee.epoch).filter_map(ProvenOrder::reservation);
        let firm = self.reservations.firm_after(committee.epoch).and_then(ProvenOrder::reservation);
        // Rule F4: if enough members survived, a header that is only prepared above the reserved one was never saved.
        let locked = self.pbft.held_lock().map(|it| it.position()).max(self.lost_position());
        let locked =
            firm.filter(|firm| !firm.may_lose_saves).map_or(locked, |firm| locked.min(firm.position));
        let held = locked.max(certified.map(|it| it.position()));
        let (promised, reserved) = (taken.map(Reservation::rank).max(), firm.map(Reservation::successor));
        Testimony { voting, held, promised, reserved }.signed_by(&ctx.context.identity, committee)
    }

    fn handicap(&self, ctx: &Ctx) -> Option<Handicap> {
        let (disk, membership) = (&ctx.context.disk, &self.membership);
        let is_lost = |member| self.pacemaker.peers().is_lost(ctx.instant(), member);
        let all = [
            (Handicap::DiskExhausted, disk.is_exhausted()),
            (Handicap::DiskStalled, disk.is_stalled()),
            (Handicap::DiskNearlyFull, disk.nearly_full()),
            (Handicap::ContentLacking, membership.inventory.is_some_and(|found| found.awaited() > 0)),
            (Handicap::ContentUnchecked, !membership.has_content),
            (Handicap::CutOff, self.others().next().is_some() && self.others().all(is_lost)),
        ];
        all.into_iter().find_map(|(handicap, holds)| holds.then_some(handicap)).or(membership.shortfall)
    }

    /// This replica's report for an operator.
    pub fn report(&self, ctx: &Ctx) -> SeatReport {
        let activity = if self.pbft.state().fenced && ctx.batch_signer.is_synced(self.fence_sync) {
            Activity::Fenced
        } else if !self.wants_a_seat() {
            Activity::Retired
        } else if self.catch_up.is_copying() || self.is_replaying() {
            Activity::Copying
        } else if self.may_vote(ctx) {
            Activity::Voting
        } else if self.restart.is_done() {
            Activity::AwaitingEpoch
        } else {
            Activity::CatchingUp
        };
        let keys = &ctx.batch_signer.keys;
        let kept = self.pbft.held_lock().and_then(|kept| self.blocks.executed(&kept.header.hash()));
        let voting = keys.key_in(self.ring()).unwrap_or(keys.offer(self.ring())).public();
        SeatReport {
            ring: self.ring(),
            voting,
            epoch: self.pbft.committee().epoch,
            certificate: self.blocks.certificate().cloned().map(Verified::into_inner),
            held_lock: self.pbft.held_lock().map(|it| &**it).or_else(|| self.held_locks().next()).cloned(),
            lost: self.lost_position(),
            successors: kept.map_or(Vec::new(), |kept| kept.successors.clone()),
            reservations: self.reservations.after(self.pbft.committee().epoch).cloned().collect(),
            reserved_votes: self.reservations.votes().cloned().collect(),
            evidence: self.evidence.values().cloned().map(Verified::into_inner).collect(),
            view: self.pbft.view(),
            activity,
            inventory: self.inventory_with_size(ctx),
            handicap: self.handicap(ctx),
            updates: self.membership.updates,
            is_censored: self
                .pacemaker
                .censored(ctx.instant())
                .is_some_and(|request| !self.is_decided(&request)),
            full_link_mbit_s: (ctx.context.uplink.limit(ctx.instant()).filter(|_| self.proposer.is_some()))
                .map(|bytes_per_s| (bytes_per_s * 8e-6) as u32),
            unheard: self
                .others()
                .filter(|member| !self.pacemaker.peers().is_following(ctx.instant(), *member))
                .collect(),
            absent: self.turnout.absent(self.pbft.committee()),
            testimony: (activity == Activity::Fenced).then(|| self.testimony(ctx, voting)),
            fence: ctx.fences.order_for(self.pbft.committee()).cloned().map(Box::new),
            timeline: self.blocks.last().state.timeline().unwrap_or_default(),
            awaited: self.restart.awaited(),
            quorum: self.pbft.committee().quorum() as u32,
        }
    }
}
