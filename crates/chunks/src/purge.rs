//! Deleting the content of the rings that this server has left. The chunks of unfinished uploads are first
//! [handed off](crate::handoff) to the members.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Instant, Notice, Now, RareEvent, Write};
use keel_proof::content::ChunkId;
use keel_proof::{Committee, Hash, RingId, ServerId, Time};

use crate::aside::Pager;
use crate::ctx::Ctx;
use crate::handoff::Handoff;
use crate::periods::RECEIPT_LIFETIME;

/// [`STEPS`] chunks are looked at in two ticks, which is about 5,000 chunks a second.
const TICK: Duration = Duration::from_millis(25);
const STEPS: usize = 256;

/// The disk refuses to discard its newest chunks until it has indexed them, which it starts to do when the ring is
/// left. So a scan that left chunks behind is repeated after a pause, up to this many times.
const RESCANS: u32 = 3;
const RESCAN_PAUSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Purge {
    rings: BTreeMap<RingId, LeftRing>,
    /// The rings whose purge left chunks to another ring, by the ids of both. If that one splits, or we leave it
    /// too, the purge is repeated.
    put_off: BTreeMap<(RingId, RingId), Arc<Committee>>,
    /// The ring that was polled last, so that the rings take turns.
    polled_last: RingId,
    next_tick: Instant,
}

struct LeftRing {
    /// The newest committee that was known when this server left.
    committee: Arc<Committee>,
    /// The last chunk that the scan looked at. `None` once the scan has finished.
    after: Option<ChunkId>,
    pager: Pager,
    handoff: Handoff,
    /// The chunks that the last poll asked the disk to discard.
    discarded: Vec<ChunkId>,
    /// Whether the disk refused to discard some chunk during this scan.
    has_leftovers: bool,
    rescans: u32,
    scans_from: Instant,
}

impl Purge {
    pub fn begin(&mut self, committee: &Arc<Committee>) {
        self.take_back_from(committee.ring);
        self.rings.insert(committee.ring, LeftRing::new(Arc::clone(committee), 0, Instant::default()));
    }

    /// Repeats the purges that left chunks to this ring, which may no longer cover them.
    pub fn take_back_from(&mut self, ring: RingId) {
        for (_, committee) in self.put_off.extract_if(.., |(_, collector), _| *collector == ring) {
            self.rings.insert(committee.ring, LeftRing::new(committee, 0, Instant::default()));
        }
    }

    /// Stops deleting a ring's content, because we are joining the ring again.
    pub fn cancel(&mut self, ring: RingId) {
        self.rings.remove(&ring);
        self.put_off.retain(|(left, _), _| *left != ring);
    }

    pub fn on_taken(&mut self, member: ServerId, ring: RingId, chunk: ChunkId) {
        self.rings.entry(ring).and_modify(|left| left.handoff.on_taken(member, chunk));
    }

    pub fn poll(&mut self, now: Now, ctx: &Ctx, out: &mut Vec<Action>) {
        let next = self.rings.iter_mut().min_by_key(|(ring, _)| **ring <= self.polled_last);
        let Some((&ring, left)) = next.filter(|_| self.next_tick <= now.instant) else { return };
        (self.polled_last, self.next_tick) = (ring, now.instant + TICK);
        left.has_leftovers |= left.discarded.drain(..).any(|chunk| ctx.local_chunks.disk.keeps(&chunk));
        let may_scan = left.handoff.has_room() && left.scans_from <= now.instant;
        let mut spent = if may_scan { left.scan(now, out) } else { Vec::new() };
        let announced =
            ctx.seats.directory.announcements.get(&ring).map(|announcement| &announcement.committee);
        let newest =
            announced.filter(|committee| committee.epoch > left.committee.epoch).unwrap_or(&left.committee);
        let (members, had_given_up) = (Vec::from_iter(newest.servers()), left.handoff.has_given_up());
        spent.extend(left.handoff.poll(now.instant, newest.ring, &members, newest.quorum(), out));
        if left.handoff.has_given_up() && !had_given_up {
            out.push(Action::Notice(Notice::Rare(ring, RareEvent::DroppedUnfinishedUploads)));
        }
        // If another of our rings has part of the project, it may need these chunks. Its reconciliation collects
        // them.
        spent.retain(|chunk| {
            let collector = ctx.seats.collector(chunk.project);
            self.put_off.extend(collector.map(|collector| ((ring, collector), Arc::clone(&left.committee))));
            collector.is_none()
        });
        out.extend(spent.iter().map(|chunk| Action::Write(Write::Discard(*chunk, Time(u64::MAX)))));
        left.discarded = spent;
        if left.after.is_some() || !left.handoff.is_idle() || !left.discarded.is_empty() {
            return;
        }
        if left.has_leftovers && left.rescans < RESCANS {
            *left = LeftRing::new(Arc::clone(&left.committee), left.rescans + 1, now.instant + RESCAN_PAUSE);
        } else {
            self.rings.remove(&ring);
            out.push(Action::Notice(Notice::Rare(ring, RareEvent::DeletedRingContent)));
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.rings.is_empty()).then_some(self.next_tick)
    }
}

impl LeftRing {
    fn new(committee: Arc<Committee>, rescans: u32, scans_from: Instant) -> Self {
        let after = Some(ChunkId { project: committee.range.start.project, hash: Hash::default() });
        let (pager, handoff, discarded, has_leftovers) = Default::default();
        Self { committee, after, pager, handoff, discarded, has_leftovers, rescans, scans_from }
    }

    /// Looks at the next chunks on the disk. Hands off the chunks of unfinished uploads, and returns the others.
    fn scan(&mut self, now: Now, out: &mut Vec<Action>) -> Vec<ChunkId> {
        let Some(page) = self.after.and_then(|after| self.pager.page(after, STEPS, out)) else {
            return Vec::new();
        };
        let range = &self.committee.range;
        self.after = page.last().map(|(last, _)| *last).filter(|last| range.meets(last.project));
        let mut rest = Vec::new();
        for (chunk, kept) in page.into_iter().filter(|(chunk, _)| range.meets(chunk.project)) {
            // Only an upload's lease lasts longer than a receipt. We no longer see the ring's headers, so we use
            // our own clock in place of the ring's time.
            if kept.lease > Some(now.time + RECEIPT_LIFETIME) {
                self.handoff.add(now.instant, chunk);
            } else {
                rest.push(chunk);
            }
        }
        rest
    }
}
