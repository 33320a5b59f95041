//! Whether a chunk is pushed down a tree, or pulled along a chain.
//!
//! The tree takes about one round trip, and the chain about three. But a member of the tree may send a chunk several
//! times, and a push does not yield to votes. So a client pushes only while it has so little under way to the ring that
//! the tree has been the quicker. An upload that fills the members' links has more than that, and goes by the chain.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_wire::Tag;

/// What a member can queue for another without dropping any.
const WIDEST: u64 = 64 << 20;

/// One client's chunks on their way to one ring.
pub(crate) struct PushWindow {
    /// A chunk is pushed if no more than this is under way with it, by either route. At first only the upload's own
    /// window limits that.
    width: u64,
    under_way: u64,
    chunks: BTreeMap<Tag, Sent>,
}

struct Sent {
    bytes: u64,
    /// What was under way once it had been sent.
    queued: u64,
    /// When the entry member pushed it on, and how long a chain would have taken from then.
    pushed: Option<(Instant, Duration)>,
}

impl Default for PushWindow {
    fn default() -> Self {
        Self { width: WIDEST, under_way: 0, chunks: BTreeMap::new() }
    }
}

impl PushWindow {
    /// Counts a chunk that is about to be sent. Returns whether to push it.
    pub(super) fn begin(&mut self, now: Instant, tag: Tag, bytes: u64) -> bool {
        let is_overdue = |sent: &Sent| sent.pushed.is_some_and(|(at, allowed)| now.since(at) > allowed);
        self.under_way += bytes;
        let has_room = self.chunks.is_empty() || self.under_way <= self.width;
        self.chunks.insert(tag, Sent { bytes, queued: self.under_way, pushed: None });
        has_room && !self.chunks.values().any(is_overdue)
    }

    pub(super) fn on_pushed(&mut self, now: Instant, tag: Tag, allowed: Duration) {
        self.chunks.entry(tag).and_modify(|sent| sent.pushed = Some((now, allowed)));
    }

    /// Moves the width toward what the tree would have carried in the time allowed, at this chunk's pace.
    pub(super) fn on_stored(&mut self, now: Instant, tag: Tag) {
        let Some(&Sent { queued, pushed: Some((at, allowed)), .. }) = self.chunks.get(&tag) else { return };
        let took = now.since(at);
        let carried = queued * allowed.as_millis() as u64 / (took.as_millis() as u64).max(1);
        self.width =
            if took <= allowed { carried.clamp(self.width, WIDEST) } else { self.width.min(carried) };
    }

    /// The most bytes that this chunk may have waited behind, with its own.
    pub(super) fn queued(&self, tag: Tag) -> u32 {
        let then = self.chunks.get(&tag).map_or(0, |sent| sent.queued);
        then.max(self.under_way).try_into().unwrap_or(u32::MAX)
    }

    /// Forgets the chunk of a task that has ended.
    pub fn end(&mut self, tag: Tag) {
        self.under_way -= self.chunks.remove(&tag).map_or(0, |sent| sent.bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends 32 chunks at once, where the tree takes 100 ms and `each_ms` for each chunk, and the chain 300 ms.
    /// Returns how many were pushed.
    fn burst(window: &mut PushWindow, each_ms: u64) -> usize {
        let at = |ms| Instant(Duration::from_millis(ms));
        let pushed = Vec::from_iter((1..=32).filter(|nth| window.begin(at(0), Tag(*nth), 1 << 20)));
        for nth in &pushed {
            window.on_pushed(at(0), Tag(*nth), Duration::from_millis(300));
            window.on_stored(at(100 + nth * each_ms), Tag(*nth));
        }
        (1..=32).for_each(|nth| window.end(Tag(nth)));
        pushed.len()
    }

    #[test]
    fn as_much_is_pushed_as_the_tree_carries_sooner_than_the_chain() {
        let mut window = PushWindow::default();
        let pushed = [1, 1, 50, 50, 1000, 1000, 1, 1, 1, 1, 1, 1].map(|each_ms| burst(&mut window, each_ms));
        assert_eq!(pushed, [32, 32, 32, 4, 4, 1, 1, 2, 5, 14, 32, 32]);
    }

    #[test]
    fn nothing_is_pushed_behind_a_push_that_is_overdue() {
        let (mut window, at) = (PushWindow::default(), |ms| Instant(Duration::from_millis(ms)));
        window.begin(at(0), Tag(1), 1);
        window.on_pushed(at(0), Tag(1), Duration::from_millis(300));
        assert_eq!([300, 301].map(|ms| window.begin(at(ms), Tag(ms), 1)), [true, false]);
    }
}
