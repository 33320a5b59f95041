//! The content of state transfers. The reads part copies a map, lists its contents to us, and ends the transfer once we
//! have synced them.
//!
//! A chunk may be gone because its version expired during the transfer. So once every member has denied having a chunk,
//! except at most f silent ones, the transfer goes on without it. It also goes on without what the disk has no room
//! for, since only a server that has the current state can collect its garbage. The reconciliation that follows goes by
//! the current state, and a leaver deletes nothing while that lacks a chunk.

use std::collections::BTreeMap;

use keel_machine::{
    Action, Event, Instant, Notice, Part, PrefetchClass, RareEvent, RefillOrder, Refilled, Ticket, Write,
};
use keel_proof::{EpochChain, RingId};

use super::{Refill, Report};
use crate::ctx::Ctx;

#[derive(Default)]
pub struct Transfers(BTreeMap<RingId, Transfer>);

struct Transfer {
    began: Instant,
    epoch_chain: EpochChain,
    refill: Refill,
    /// The number of the last order, and of the last that was answered as taken.
    ordered: u64,
    taken: u64,
    /// The sync that covers every order.
    sync: Option<Ticket>,
    lacks_any: bool,
}

impl Transfers {
    pub fn on_order(
        &mut self,
        RefillOrder { began, number, epoch_chain, is_recovering, contents }: RefillOrder,
    ) {
        let committee = epoch_chain.committee();
        let earlier = self.0.remove(&committee.ring).filter(|transfer| transfer.began == began);
        let lacks_any = earlier.as_ref().is_some_and(|transfer| transfer.lacks_any);
        let mut refill = earlier.map_or_else(|| Refill::new(PrefetchClass::Bulk), |transfer| transfer.refill);
        refill.may_be_silent = Some(if is_recovering { usize::MAX } else { committee.faults() });
        // After a split, the map may still list the other half's projects. Their content is not needed.
        refill.add(contents.into_iter().filter(|(project, _)| committee.range.meets(*project)));
        self.0.insert(
            committee.ring,
            Transfer { began, epoch_chain, refill, ordered: number, taken: 0, sync: None, lacks_any },
        );
    }

    pub fn leave(&mut self, ring: RingId) {
        self.0.remove(&ring);
    }

    /// The first rings take the sources' windows first, so that they can vote before the others have their content.
    pub fn poll(&mut self, now: Instant, ctx: &mut Ctx, out: &mut Vec<Action>) {
        for (ring, transfer) in &mut self.0 {
            if ctx.local_chunks.disk.nearly_full() {
                transfer.refill = Refill::new(PrefetchClass::Bulk);
                transfer.lacks_any = true;
            }
            transfer.refill.poll(now, &transfer.epoch_chain, ctx, out);
            let Report { present, bytes, lacking, lacks_room, has_malformed, .. } =
                std::mem::take(&mut transfer.refill.report);
            transfer.lacks_any |= lacking > 0 || has_malformed;
            out.extend(present.into_iter().map(|chunk| Action::Write(Write::Adopt(chunk))));
            if lacking > 0 && !lacks_room {
                out.push(Action::Notice(Notice::Rare(*ring, RareEvent::NoMemberHasChunk)));
            }
            let taken = if transfer.refill.has_room() { transfer.ordered } else { transfer.taken };
            if std::mem::replace(&mut transfer.taken, taken) < taken || bytes > 0 {
                out.push(transfer.tell(bytes, false));
            }
            if transfer.refill.is_idle() && transfer.sync.is_none() {
                transfer.sync = Some(ctx.local_chunks.sync(out));
            }
        }
    }

    pub fn on_synced(&mut self, synced: Ticket, out: &mut Vec<Action>) {
        let done = self.0.extract_if(.., |_, transfer| transfer.sync.is_some_and(|ticket| ticket <= synced));
        out.extend(done.map(|(_, transfer)| transfer.tell(0, true)));
    }
}

impl Transfer {
    fn tell(&self, bytes: u64, is_synced: bool) -> Action {
        let refilled =
            Refilled { began: self.began, taken: self.taken, is_synced, lacks_any: self.lacks_any, bytes };
        Action::Tell(Part::Reads, Event::Refilled(self.epoch_chain.ring(), refilled))
    }
}
