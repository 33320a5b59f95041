//! A primary's report to an operator. It comes in pages, so no answer grows with the cluster or with its past.

use std::collections::BTreeMap;

use borsh::BorshSerialize;
use keel_proof::{
    Directory, Endorsement, Epoch, EpochChange, Hash, LayoutProof, OfferedKey, RingId, VotingKeys,
};
use keel_wire::FRAME_BYTES;
use keel_wire::admin::{Cursor, Doubt, PAGE_BYTES, PAGE_ITEMS, Report};
use keel_wire::reply::Reply;

use crate::ctx::Ctx;
use crate::replica::Replica;
use crate::replicas::Replicas;

/// How much of a page is used.
#[derive(Default)]
struct Fill {
    items: usize,
    bytes: usize,
}

impl Fill {
    /// Counts the item, unless the page is full.
    fn take(&mut self, item: &impl BorshSerialize) -> bool {
        let has_room = self.items < PAGE_ITEMS && self.bytes < PAGE_BYTES;
        self.items += 1;
        self.bytes += borsh::object_length(item).unwrap_or(0);
        has_room
    }
}

/// The page that begins at `from`, or else the first.
pub(crate) fn page(ctx: &Ctx, replicas: &Replicas, from: Option<Cursor>, doubts: &[Doubt]) -> Reply {
    let (mut report, mut fill) = (blank(ctx, doubts), Fill::default());
    for (at, epoch_change) in epoch_changes(replicas).into_iter().filter(|(at, _)| Some(*at) >= from) {
        if !fill.take(epoch_change) {
            return Reply::Report(Box::new(Report { next: Some(at), ..report }));
        }
        report.epoch_changes.push(epoch_change.clone());
    }
    for replica in replicas.iter().filter(|replica| Some(Cursor::Seat(replica.ring())) >= from) {
        let seat = replica.report(ctx);
        if !fill.take(&seat) {
            report.next = Some(Cursor::Seat(seat.ring));
            break;
        }
        report.seats.push(seat);
    }
    Reply::Report(Box::new(report))
}

/// The answer to an order. The operator has surveyed the ring, and lacks at most its newest epoch changes.
pub(crate) fn of_one_ring(ctx: &Ctx, replica: &Replica, doubts: &[Doubt]) -> Reply {
    let (all, mut fill) = (replica.epoch_chain().since(Epoch(0)), Fill::default());
    let newest = all.iter().rev().take_while(|epoch_change| fill.take(epoch_change)).count();
    let (epoch_changes, seats) = (all[all.len() - newest..].to_vec(), vec![replica.report(ctx)]);
    Reply::Report(Box::new(Report { epoch_changes, seats, ..blank(ctx, doubts) }))
}

/// The answer to an order that concerns no ring.
pub(crate) fn of_no_ring(ctx: &Ctx, doubts: &[Doubt]) -> Reply {
    Reply::Report(Box::new(blank(ctx, doubts)))
}

/// The answer to `GetLayout`.
pub(crate) fn layout(directory: &Directory, known: Hash, nth: u8) -> Reply {
    let layout =
        directory.layouts().iter().nth_back(nth.into()).filter(|_| directory.digest_of_ids() != known);
    let fits =
        |proof: &LayoutProof| borsh::object_length(proof).is_ok_and(|it| it < FRAME_BYTES - PAGE_BYTES);
    Reply::Layout(layout.map(|layout| layout.proof()).filter(fits))
}

/// Every epoch change that we know, once. A child ring's epoch chain repeats its parent's.
fn epoch_changes(replicas: &Replicas) -> BTreeMap<Cursor, &EpochChange> {
    let mut all = BTreeMap::new();
    for replica in replicas.iter() {
        for epoch_change in replica.epoch_chain().since(Epoch(0)).iter().rev() {
            let at = Cursor::EpochChange(
                epoch_change.ends().unwrap_or_default(),
                epoch_change.ring().unwrap_or(replica.ring()),
            );
            if all.insert(at, epoch_change).is_some() {
                break;
            }
        }
    }
    all
}

/// What every page has.
fn blank(ctx: &Ctx, doubts: &[Doubt]) -> Report {
    let identity = ctx.context.identity.public();
    let rings = OfferedKey::new(ctx.batch_signer.keys.newest(), identity);
    let voting = VotingKeys { rings, catalog: ctx.offer(RingId::CATALOG) };
    let keys = VotingKeys { rings: rings.key, catalog: voting.catalog.key };
    let endorsement = Endorsement::new(&ctx.context.identity, keys).signature;
    let (epoch_changes, seats, next) = Default::default();
    Report { voting, endorsement, epoch_changes, seats, doubts: doubts.to_vec(), next }
}
