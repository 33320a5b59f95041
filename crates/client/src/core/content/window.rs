//! How many bytes of a transfer may be in flight. The window must be wide enough to fill a long path, and narrow
//! enough on a slow path that no chunk queues until it times out.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keel_machine::flow::{self, Feedback};

const MIB: u64 = 1024 * 1024;

/// Where a window starts, since nothing is known of the link. A client's transfers divide this among them, though each
/// may have one chunk in flight.
const NARROWEST: u64 = 2 * MIB;

/// Enough for any path within a site.
const AMPLE: u64 = 8 * MIB;

/// Enough for 200 MB/s over a path of 300 ms, and with two more chunks 60 MiB. A client's transfers share it, though
/// each may have `AMPLE` while they have less than this in flight together.
const WIDEST: u64 = 58 * MIB;

/// A chunk that takes longer than this spent most of the time in a queue.
pub(super) const PROMPT: Duration = Duration::from_millis(1500);

/// A chunk that takes less than this came from nearby. A wider window would only overflow the processor's caches.
const NEAR: Duration = Duration::from_millis(25);

/// Each chunk counts as at least this many bytes, so that a file of tiny chunks is not requested all at once.
const LIGHTEST: u64 = 128 * 1024;

/// All of one client's windows. Each `Arc` counts the windows that hold it.
#[derive(Default)]
pub struct Windows {
    open: Arc<()>,
    /// Those that have grown share the widest size equally.
    grown: Arc<()>,
    /// The bytes that all of them have in flight.
    under_way: AtomicU64,
    /// What no one window exceeds, if the client's owner has set a limit.
    limit: OnceLock<u64>,
}

/// The window of one upload or download.
pub struct Window<'a> {
    among: &'a Windows,
    _open: Arc<()>,
    /// Held while this window has grown, so that [`Windows`] counts it.
    share: Option<Arc<()>>,
    flow: flow::Window,
}

impl Windows {
    pub fn open(&self) -> Window<'_> {
        let _open = Arc::clone(&self.open);
        Window { among: self, _open, share: None, flow: flow::Window::new(self.narrowest(), LIGHTEST) }
    }

    /// Keeps each window within this many bytes, or `AMPLE` if that is more. Only the first call counts.
    pub fn limit(&self, bytes: u64) {
        self.limit.set(bytes).ok();
    }

    fn count(&self) -> u64 {
        Arc::strong_count(&self.open) as u64 - 1
    }

    fn narrowest(&self) -> u64 {
        LIGHTEST.max(NARROWEST / self.count())
    }

    /// The width to which a window may grow now.
    pub fn widest(&self) -> u64 {
        let grown = Arc::strong_count(&self.grown) as u64 - 1;
        let limit = self.limit.get().copied().unwrap_or(WIDEST);
        AMPLE.max(limit.min(WIDEST / grown.max(1)))
    }
}

impl Window<'_> {
    /// Once the client has `WIDEST` in flight, each transfer gets only an equal part of that. That is at least one
    /// chunk, so transfers that stall stop no other.
    pub fn has_room(&self) -> bool {
        let is_crowded = self.among.under_way.load(Ordering::Relaxed) >= WIDEST;
        self.flow.has_room() && (!is_crowded || self.flow.under_way() <= WIDEST / self.among.count())
    }

    /// Starts a chunk.
    pub fn begin(&mut self, bytes: u64) {
        self.flow.begin(bytes);
        self.among.under_way.fetch_add(bytes.max(LIGHTEST), Ordering::Relaxed);
    }

    /// Finishes a chunk, and adjusts the width by the time that the chunk took.
    pub fn end(&mut self, bytes: u64, took: Duration) {
        let (feedback, narrowest) = if took >= PROMPT {
            (Feedback::Queued, self.among.narrowest())
        } else if took < NEAR && self.flow.width() >= AMPLE {
            (Feedback::Ample, AMPLE)
        } else {
            (Feedback::Prompt, self.among.narrowest())
        };
        self.flow.end(bytes, feedback, narrowest..=self.among.widest());
        self.among.under_way.fetch_sub(bytes.max(LIGHTEST), Ordering::Relaxed);
        let has_grown = self.flow.width() > AMPLE && self.flow.under_way() >= AMPLE / 2;
        self.share = has_grown.then(|| Arc::clone(&self.among.grown));
    }
}

impl Drop for Window<'_> {
    fn drop(&mut self) {
        self.among.under_way.fetch_sub(self.flow.under_way(), Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window's width after many chunks, whose times cycle through `waits_ms`.
    fn after(window: &mut Window, waits_ms: &[u64]) -> u64 {
        for wait in waits_ms.iter().cycle().take(1000) {
            while window.has_room() {
                window.begin(MIB);
            }
            window.end(MIB, Duration::from_millis(*wait));
        }
        window.flow.width()
    }

    #[test]
    fn it_is_wide_only_while_some_chunks_come_from_afar() {
        let windows = Windows::default();
        let mut window = windows.open();
        let widths = [&[2][..], &[2, 2, 2, 150], &[2], &[3000], &[2]].map(|waits| after(&mut window, waits));
        assert_eq!(widths, [AMPLE, WIDEST, AMPLE, NARROWEST, AMPLE]);
    }

    #[test]
    fn transfers_on_a_slow_link_have_little_in_flight_from_the_start() {
        let windows = Windows::default();
        let mut transfers = [(); 4].map(|()| windows.open());
        assert_eq!(transfers[0].flow.width(), 2 * MIB);
        assert_eq!(transfers.iter_mut().map(|window| after(window, &[3000])).sum::<u64>(), 2 * MIB);
    }

    #[test]
    fn two_transfers_take_no_more_than_one() {
        let windows = Windows::default();
        let (mut one, mut other) = (windows.open(), windows.open());
        assert_eq!(after(&mut one, &[150]), WIDEST);
        assert_eq!(after(&mut other, &[150]) + after(&mut one, &[150]), WIDEST);
        drop(other);
        assert_eq!(after(&mut one, &[150]), WIDEST);
    }

    #[test]
    fn one_transfer_holds_no_more_than_the_documents_say() {
        assert!(after(&mut Windows::default().open(), &[150]) + 2 * MIB <= 60 * MIB);
    }

    #[test]
    fn no_window_grows_past_the_clients_limit() {
        let windows = Windows::default();
        windows.limit(12 * MIB);
        let mut transfers = [(); 2].map(|()| windows.open());
        assert_eq!(transfers.each_mut().map(|window| after(window, &[150])), [12 * MIB; 2]);
    }

    #[test]
    fn transfers_that_stall_stop_no_other_and_leave_nothing_counted() {
        let windows = Windows::default();
        let mut stalled = [(); 100].map(|()| windows.open());
        stalled.iter_mut().for_each(|window| window.begin(8 * MIB));
        assert!(windows.open().has_room());
        drop(stalled);
        assert_eq!(windows.under_way.load(Ordering::Relaxed), 0);
    }

    #[test]
    fn many_transfers_together_hold_only_the_widest_window_and_a_chunk_each() {
        let windows = Windows::default();
        let mut transfers = Vec::from_iter((0..1000).map(|_| windows.open()));
        transfers.iter_mut().for_each(|window| _ = after(window, &[2]));
        let held = transfers.iter().map(|window| window.flow.under_way()).sum::<u64>();
        assert!(held <= WIDEST + 1000 * MIB, "the transfers hold {} MiB", held / MIB);
    }
}
