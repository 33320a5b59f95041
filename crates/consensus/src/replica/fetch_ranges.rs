//! Catching up faster than a busy ring goes on: fetching final blocks in [ranges](crate::blocks::ranges).
//!
//! A fetch by hash brings one answer in a round trip, and nothing can be executed until the oldest block has come. So
//! once such an answer is full, the rest of the gap is fetched in ranges. So is any gap that is older than
//! the blocks in the peers' memory (rule R7).

use keel_machine::RareEvent;
use keel_proof::{Certificate, Height, Invalid, ServerId, Verified};
use keel_wire::consensus::{FullBlock, ToMember};

use super::Replica;
use crate::blocks::orphans::{Origin, full_block_bytes};
use crate::blocks::ranges::{Failure, Peer};
use crate::ctx::Ctx;

/// What an entry adds to a range's size, beyond its bytes. Each keeps its own paths of the map until its range is final.
const ENTRY_BYTES: usize = 1024;

impl Replica {
    /// Requests as many ranges as there is room for. Goes back to fetching by hash once no final block is missing,
    /// or once no peer has the next one.
    pub(super) fn fetch_ranges(&mut self, ctx: &mut Ctx) {
        let Some(mut ranges) = self.catch_up.ranges.take() else { return };
        ranges.on_finalized(ctx.instant(), self.blocks.height());
        // Rule X3 or X5 would drop the blocks, through no fault of their senders.
        if *ctx.waits_for_checkpoint || !super::disk_room::has_room_to_follow(ctx) {
            ranges.excuse_delay(ctx.instant());
            return self.catch_up.ranges = Some(ranges);
        }
        if self.catch_up.is_paused {
            ranges.excuse_delay(ctx.instant());
        }
        ranges.fail_silent_peers(ctx.instant());
        // If a block of an arrived range is missing, it came with the wrong content or found no room, and was dropped.
        let has_lost_a_block =
            ranges.next_certificate().is_some_and(|next| self.highest_missing(next).is_some());
        if has_lost_a_block && let Some(peer) = ranges.remove_next() {
            ranges.on_failed(peer, Failure::Passing);
        }
        let top = self.catch_up.best().and_then(|best| self.highest_missing(best));
        let peers = self.live_peers(ctx);
        while let Some((peer, above, up_to)) = top.and_then(|top| ranges.ask(ctx.instant(), top, &peers)) {
            self.send(ctx, peer, ToMember::FetchRange { above, up_to });
        }
        if self.is_far_behind() {
            self.catch_up.has_given_up_replay |=
                !ranges.go_on_replaying(ctx.instant(), self.pbft.committee().faults());
            self.catch_up.ranges = Some(ranges);
        } else if ranges.can_advance() {
            self.catch_up.ranges = Some(ranges);
        } else if top.is_some() {
            self.catch_up.try_another_peer();
        }
    }

    /// The height of the newest block that we lack on the way to this certificate.
    fn highest_missing(&self, certificate: &Verified<Certificate>) -> Option<Height> {
        let (height, hash) =
            self.orphans.first_absent((certificate.header.height, certificate.header.hash()));
        self.first_missing(height, hash).map(|_| height)
    }

    fn live_peers(&self, ctx: &Ctx) -> Vec<Peer> {
        let live = self.others().filter(|server| self.pacemaker.peers().is_alive(ctx.instant(), *server));
        let peer = |server| Peer {
            server,
            round_trip: ctx.delay_to(server) * 2,
            leads: server == self.pbft.leader(),
        };
        live.map(peer).collect()
    }

    pub(super) fn on_range(
        &mut self,
        ctx: &mut Ctx,
        from: ServerId,
        above: Height,
        full_blocks: Vec<FullBlock>,
        certificate: Option<Certificate>,
    ) -> Result<(), Invalid> {
        // An answer from a later epoch cannot be verified until a `SyncInfo` has brought us to that epoch.
        let committee = (certificate.as_ref())
            .filter(|last| !self.epoch_chain.has_lost(last.header.epoch, last.header.height))
            .and_then(|last| self.epoch_chain.committee_at(last.header.epoch));
        // The peer's blocks may be of a branch that ours has left (rule F6).
        let is_forked = above == self.blocks.height()
            && full_blocks.first().is_some_and(|first| !self.blocks.holds(&first.block.header.parent));
        let Some(ranges) = self.catch_up.ranges.as_mut().filter(|ranges| ranges.expects(from, above)) else {
            return Ok(());
        };
        let checked = committee.zip(certificate).map(|(committee, certificate)| {
            check_range(above, &full_blocks, &certificate)?;
            ctx.context.verifier.certificate(committee, certificate)
        });
        if let Some(Ok(certificate)) = &checked
            && !is_forked
        {
            let weight = |it: &FullBlock| full_block_bytes(it) + ENTRY_BYTES * it.block.batch.entries.len();
            let bytes = full_blocks.iter().map(weight).sum();
            if ranges.on_arrived(ctx.instant(), (from, above), certificate.clone(), bytes) {
                for full_block in full_blocks {
                    self.receive(full_block.block.header.hash(), full_block, Origin::Certified, from);
                }
                ctx.rare(self.ring(), RareEvent::FetchedBlocks);
                self.finalize_ranges(ctx);
            }
        } else {
            ranges.on_failed(from, Failure::Denied);
        }
        self.fetch_ranges(ctx);
        checked.transpose().map(drop)
    }
}

/// Checks that the blocks are the certified block and all its ancestors above `above`, oldest first.
fn check_range(above: Height, full_blocks: &[FullBlock], certificate: &Certificate) -> Result<(), Invalid> {
    let parent_of = |hash, full_block: &FullBlock| {
        (full_block.block.header.hash() == hash).then_some(full_block.block.header.parent)
    };
    let is_a_chain = full_blocks.iter().try_rfold(certificate.header.hash(), parent_of).is_some();
    if is_a_chain && full_blocks.first().is_some_and(|first| first.block.header.height.0 == above.0 + 1) {
        Ok(())
    } else {
        Err(Invalid::Malformed("fetched blocks that are not the range asked for"))
    }
}
