//! Fetching a primary's report, page by page.
//!
//! A liar could promise one more page for ever. So each page is earned by items that are new, and that are proven to
//! be of a real ring. A report then takes no longer than the cluster's true size allows.

use std::collections::{BTreeMap, BTreeSet};

use keel_proof::{Committee, EpochChange, RingId, ServerId};
use keel_wire::admin::{PAGE_BYTES, PAGE_ITEMS, Report, SeatReport};
use keel_wire::reply::Reply;

use crate::{Operator, Question, Transport};

/// The pages that need not be earned. An honest server may know of rings that our directory lacks.
const FREE_PAGES: usize = 3;

/// The bytes that a seat earns. It may be padded, so its own size does not count.
const SEAT_BYTES: usize = 16 * 1024;

/// What one server's pages have proven so far.
#[derive(Default)]
struct Proven {
    /// The newest committee of each ring.
    committees: BTreeMap<RingId, Committee>,
    seats: BTreeSet<RingId>,
    items: usize,
    bytes: usize,
}

impl<T: Transport> Operator<T> {
    /// A primary's whole report. `None` if some page does not come, or if the server sends more than it can prove.
    pub(crate) async fn report_of(&self, server: ServerId, first: Question) -> Option<Report> {
        let ask = async |question| match self.ask_each(&[server], &question).await.pop()?.1.reply {
            Reply::Report(page) if page.seats.len() + page.epoch_changes.len() <= PAGE_ITEMS => Some(*page),
            _ => None,
        };
        let (mut whole, mut proven) = (ask(first).await?, Proven::default());
        let (mut pages, mut counted) = (1, (0, 0));
        while let Some(cursor) = whole.next {
            self.count(&mut proven, &whole.epoch_changes[counted.0..], &whole.seats[counted.1..]);
            counted = (whole.epoch_changes.len(), whole.seats.len());
            // An honest page is full by one of the two measures, and we ask for only half of that.
            if pages > FREE_PAGES + 2 * proven.items / PAGE_ITEMS + 2 * proven.bytes / PAGE_BYTES {
                return None;
            }
            let page = ask(Question::MoreSeats(cursor)).await?;
            whole.epoch_changes.extend(page.epoch_changes);
            whole.seats.extend(page.seats);
            (whole.next, pages) = (page.next, pages + 1);
        }
        Some(whole)
    }

    fn count(&self, proven: &mut Proven, epoch_changes: &[EpochChange], seats: &[SeatReport]) {
        for epoch_change in epoch_changes {
            let Ok(ring) = epoch_change.ring() else { continue };
            let founders = self.directory.rings.get(&ring).map(|founders| &**founders);
            let Some(current) = proven.committees.get(&ring).or(founders) else { continue };
            if let Ok(Some(next)) = self.verifier.epoch_change(current, epoch_change) {
                proven.committees.insert(ring, next.into_inner());
                proven.committees.extend(epoch_change.child_ring().map(|child| (child.ring, child)));
                proven.items += 1;
                proven.bytes += keel_proof::encode(epoch_change).len();
            }
        }
        for SeatReport { ring, .. } in seats {
            let is_real = proven.committees.contains_key(ring) || self.directory.rings.contains_key(ring);
            if is_real && proven.seats.insert(*ring) {
                proven.items += 1;
                proven.bytes += SEAT_BYTES;
            }
        }
    }
}

/// The epoch changes that a report claims to lead from the founding to one of its seats.
pub(crate) fn epoch_changes_of(report: &Report, seat: &SeatReport) -> Vec<EpochChange> {
    let (mut ring, mut epoch, mut found) = (seat.ring, seat.epoch, Vec::new());
    for epoch_change in report.epoch_changes.iter().rev() {
        if let (Ok(ended), Ok(parent)) = (epoch_change.ends(), epoch_change.ring())
            && ended < epoch
            && (parent == ring || epoch_change.child_ring().is_some_and(|child| child.ring == ring))
        {
            (ring, epoch) = (parent, ended);
            found.push(epoch_change.clone());
        }
    }
    found.reverse();
    found
}
