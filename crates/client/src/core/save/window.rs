//! Limits how many updates a client has open with one ring. The rest wait in a queue that is fair among users.
//!
//! The backlog of a bulk copy then waits in the client, where it costs the ring nothing. The window narrows only
//! when f+1 members say that the leader is busy. Otherwise faulty members could throttle clients without any honest
//! member noticing.
//!
//! Separate clients have only a few updates open each, and together may still send more than a server can even read.
//! So in an overload the window narrows further, down to one update, for as long as the leader says nothing (rule L10).

use keel_machine::{FairQueue, Instant};
use keel_proof::PublicKey;
use keel_wire::Tag;

/// As many as a leader queues. A burst makes a leader busy for a moment, and the window does not grow while the leader
/// is busy, so a narrower window would hold the burst back long after the leader had caught up.
const FIRST_WIDTH: usize = 4096;
const LEAST_WIDTH: usize = 16;

/// The most content in the open updates, whatever the width. This is half of what a connection queues before it drops
/// messages.
const MOST_BYTES: usize = 32 << 20;

pub(crate) struct UpdateWindow {
    open: usize,
    open_bytes: usize,
    width: usize,
    narrowed: Option<Instant>,
    /// The width before the last narrowing, for as long as only one update's silent leader speaks for that.
    former_width: Option<usize>,
    /// Each update with the bytes of its content.
    waiting: FairQueue<PublicKey, (Tag, usize)>,
}

impl Default for UpdateWindow {
    fn default() -> Self {
        let waiting = FairQueue::default();
        Self { open: 0, open_bytes: 0, width: FIRST_WIDTH, narrowed: None, former_width: None, waiting }
    }
}

impl UpdateWindow {
    pub fn queue(&mut self, user: PublicKey, tag: Tag, bytes: usize) {
        self.waiting.push(user, (tag, bytes));
    }

    /// The next queued update and its bytes, if there is room. The update counts as open until [`Self::left`] is called.
    pub fn admit(&mut self) -> Option<(Tag, usize)> {
        let has_room = self.open < self.width && self.open_bytes < MOST_BYTES;
        let (_, (tag, bytes)) = has_room.then(|| self.waiting.pop())??;
        self.open += 1;
        self.open_bytes += bytes;
        Some((tag, bytes))
    }

    /// Whether the client has so few updates open that no window would hold any back.
    pub fn has_few_open(&self) -> bool {
        self.open + self.waiting.len() < LEAST_WIDTH
    }

    /// Frees an update's place. Throttling ends once nothing is left to hold back, so that one slow update does not
    /// make a later copy crawl.
    pub fn left(&mut self, bytes: usize) {
        self.open -= 1;
        self.open_bytes -= bytes;
        if self.is_throttled() && self.open == 0 && self.waiting.is_empty() {
            self.width = FIRST_WIDTH;
        }
    }

    /// Widens the window by one, if over half of it is in use. Called when an update gets its outcome while the
    /// leader is not known to be busy, or in an overload if the leader had room for it.
    pub fn answered(&mut self) {
        self.width += usize::from(self.open > self.width / 2);
    }

    /// Halves the window, because an update that started at `began` has waited long for a busy leader. As in TCP,
    /// only an update that started after the last narrowing shows that the window is still too wide.
    pub fn narrow(&mut self, now: Instant, began: Instant) {
        self.former_width = None;
        self.halve(now, began, LEAST_WIDTH.min(self.width));
    }

    /// The same, in an overload in which the leader has not even replied. Returns whether that narrowed the window.
    pub fn throttle(&mut self, now: Instant, began: Instant) -> bool {
        let former = self.width;
        self.halve(now, began, 1);
        if self.width < former {
            self.former_width = Some(former);
        }
        self.width < former
    }

    /// Undoes the throttling of that moment, because the leader's reply was only late. It stays if the leader has since
    /// had no room for an update, or another update has narrowed the window further.
    pub fn restore(&mut self, throttled: Instant) {
        if let Some(width) = self.former_width.take_if(|_| self.narrowed == Some(throttled)) {
            self.width = self.width.max(width);
        }
    }

    pub fn is_throttled(&self) -> bool {
        self.width < LEAST_WIDTH
    }

    pub fn end_throttling(&mut self) {
        self.width = self.width.max(LEAST_WIDTH);
    }

    fn halve(&mut self, now: Instant, began: Instant, least: usize) {
        if self.narrowed.is_none_or(|at| at < began) {
            self.narrowed = Some(now);
            self.width = (self.open.min(self.width) / 2).max(least);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_late_reply_undoes_no_narrowing_that_another_update_has_justified() {
        let at = |seconds| Instant(Duration::from_secs(seconds));
        let width_after = |meanwhile: &dyn Fn(&mut UpdateWindow)| {
            let mut window = UpdateWindow { open: 400, width: 400, ..UpdateWindow::default() };
            assert!(window.throttle(at(3), at(0)));
            meanwhile(&mut window);
            window.restore(at(3));
            window.width
        };
        assert_eq!(width_after(&|_| {}), 400);
        assert_eq!(width_after(&|window| window.narrow(at(4), at(1))), 200);
        assert_eq!(width_after(&|window| window.narrow(at(7), at(4))), 100);
        assert_eq!(width_after(&|window| _ = window.throttle(at(7), at(4))), 100);
    }
}
