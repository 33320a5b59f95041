//! How many bytes a client's transfers may have in flight. A window must be wide enough to fill a long path, and narrow
//! enough on a slow path that no chunk queues until it times out.
//!
//! There is one window for each ring and direction. Its transfers share it, and it outlives them.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_machine::flow::{self, Feedback};
use keel_proof::RingId;
use parking_lot::Mutex;

const MIB: u64 = 1024 * 1024;

/// Where a window starts, since nothing is known of the link. The windows that are in use divide this among them.
const NARROWEST: u64 = 2 * MIB;

/// Enough for any path within a site.
const AMPLE: u64 = 8 * MIB;

/// The memory for all of a client's chunks in flight.
const WIDEST: u64 = 58 * MIB;

/// One transfer's part of that. It is enough for 290 MB/s over a path of 150 ms, and leaves 18 of a transfer's 60 MiB for
/// the buffers of its connections.
const ONE_TRANSFER: u64 = 42 * MIB;

/// The link may have changed after a rest of this length. The window then keeps no more than the slowest link that Keel
/// allows for can carry within a chunk's timeout.
const REST: Duration = Duration::from_secs(30);
const WIDEST_AFTER_A_REST: u64 = 16 * MIB;

/// A chunk that takes longer than this spent most of the time in a queue.
pub(super) const PROMPT: Duration = Duration::from_millis(1500);

/// A window widens at once to what its path has been seen to carry in this time.
const SAFE_QUEUE: Duration = Duration::from_millis(750);

/// A chunk that takes less than this came from nearby. A wider window would only overflow the processor's caches.
const NEAR: Duration = Duration::from_millis(25);

/// Each chunk counts as at least this many bytes, so that a file of tiny chunks is not requested all at once.
const LIGHTEST: u64 = 128 * 1024;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    Up,
    Down,
}

/// All of one client's windows.
#[derive(Default)]
pub struct Windows(Mutex<BTreeMap<(RingId, Direction), Window>>);

struct Window {
    flow: flow::Window,
    transfers: u64,
    /// The bytes that the path has carried in all.
    carried: u64,
    used: Instant,
}

/// One upload's or download's part of a window.
pub struct Transfer<'a> {
    windows: &'a Windows,
    path: (RingId, Direction),
    under_way: u64,
    most: u64,
    /// Room beyond the window, earned by chunks that the ring already had. Those show nothing of the path.
    unsent: u64,
}

/// A chunk in flight.
pub struct Flight {
    bytes: u64,
    began: Instant,
    carried_before: u64,
}

impl Windows {
    pub fn open(&self, ring: RingId, direction: Direction) -> Transfer<'_> {
        let mut windows = self.0.lock();
        let new = || Window {
            flow: flow::Window::new(LIGHTEST, LIGHTEST),
            transfers: 0,
            carried: 0,
            used: Instant::default(),
        };
        windows.entry((ring, direction)).or_insert_with(new).transfers += 1;
        Transfer { windows: self, path: (ring, direction), under_way: 0, most: ONE_TRANSFER, unsent: 0 }
    }
}

/// What all of a client's windows have in use.
#[derive(Default)]
struct Use {
    windows: u64,
    transfers: u64,
    bytes: u64,
}

impl Use {
    fn narrowest(&self) -> u64 {
        LIGHTEST.max(NARROWEST / self.windows)
    }
}

impl Transfer<'_> {
    fn with<T>(&self, work: impl FnOnce(&mut Window, Use) -> T) -> T {
        let (mut windows, mut all) = (self.windows.0.lock(), Use::default());
        for window in windows.values().filter(|window| window.transfers > 0) {
            all.windows += 1;
            all.transfers += window.transfers;
            all.bytes += window.flow.under_way();
        }
        work(windows.get_mut(&self.path).expect("a window is never removed"), all)
    }

    /// Once the window or the client's memory is full, each transfer gets only an equal part of it. That is at least one
    /// chunk, so transfers that stall stop no other.
    pub fn has_room(&self) -> bool {
        self.with(|Window { flow, transfers, .. }, all| {
            let width = flow.width().max(all.narrowest());
            let is_crowded = all.bytes >= WIDEST;
            (flow.under_way() < width || self.under_way < width.div_ceil(*transfers) + self.unsent)
                && (!is_crowded || self.under_way < WIDEST.div_ceil(all.transfers))
                && self.under_way < self.most
        })
    }

    /// Makes this one half of a copy. The two halves together hold no more than one transfer may.
    pub fn halved(mut self) -> Self {
        self.most /= 2;
        self
    }

    pub fn begin(&mut self, now: Instant, bytes: u64) -> Flight {
        self.under_way += bytes.max(LIGHTEST);
        self.with(|window, _| {
            if now.since(std::mem::replace(&mut window.used, now)) >= REST {
                window.flow.narrow_to(WIDEST_AFTER_A_REST);
            }
            window.flow.begin(bytes);
            Flight { bytes, began: now, carried_before: window.carried }
        })
    }

    /// Ends a chunk that `arrived` then, and adjusts the width by the time that it took.
    pub fn end(&mut self, Flight { bytes, began, carried_before }: Flight, arrived: Instant) {
        let (took, charge) = (arrived.since(began), bytes.max(LIGHTEST));
        self.under_way -= charge;
        self.unsent = if took >= PROMPT { 0 } else { self.unsent.saturating_sub(charge) };
        self.with(|window, all| {
            window.carried += bytes;
            // A download ends its chunks in order, so others may have been counted long after this one arrived.
            window.used = window.used.max(arrived);
            let span = window.used.since(began).max(NEAR).as_millis() as u64;
            let shown = (window.carried - carried_before) * SAFE_QUEUE.as_millis() as u64 / span;
            let (feedback, least) = if took >= PROMPT {
                (Feedback::Queued, 0)
            } else if took >= NEAR {
                (Feedback::Prompt, shown)
            } else if window.flow.width() >= AMPLE {
                (Feedback::Ample, AMPLE)
            } else {
                (Feedback::Prompt, shown.min(AMPLE))
            };
            window.flow.end(bytes, feedback, least.clamp(all.narrowest(), WIDEST)..=WIDEST);
        });
    }

    /// Ends a chunk whose bytes did not have to be sent.
    pub fn end_unsent(&mut self, Flight { bytes, began, .. }: Flight, now: Instant) {
        let charge = bytes.max(LIGHTEST);
        self.under_way -= charge;
        self.unsent = if now.since(began) >= PROMPT { 0 } else { WIDEST.min(self.unsent + charge) };
        self.with(|window, _| window.flow.abandon(charge));
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        self.with(|window, _| {
            window.flow.abandon(self.under_way);
            window.transfers -= 1;
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A transfer with its chunks in flight.
    struct Open<'a>(Transfer<'a>, VecDeque<Flight>);

    fn open(windows: &Windows, ring: u32) -> Open<'_> {
        Open(windows.open(RingId(ring as _), Direction::Up), VecDeque::new())
    }

    impl Open<'_> {
        fn now(&self) -> Instant {
            self.0.with(|window, _| window.used)
        }

        /// Begins as many chunks as there is room for, and returns the bytes in flight.
        fn fill_at(&mut self, now: Instant) -> u64 {
            while self.0.has_room() {
                self.1.push_back(self.0.begin(now, MIB));
            }
            self.0.under_way
        }

        fn fill(&mut self) -> u64 {
            self.fill_at(self.now())
        }

        /// The bytes in flight after so many chunks, whose times cycle through `waits_ms`.
        fn after(&mut self, chunks: usize, waits_ms: &[u64]) -> u64 {
            for wait in waits_ms.iter().cycle().take(chunks) {
                self.fill();
                let flight = self.1.pop_front().unwrap();
                let arrived = flight.began + Duration::from_millis(*wait);
                self.0.end(flight, arrived);
            }
            self.fill()
        }
    }

    #[test]
    fn it_is_wide_only_while_some_chunks_come_from_afar() {
        let windows = Windows::default();
        let mut transfer = open(&windows, 1);
        let widths =
            [&[2][..], &[2, 2, 2, 150], &[2], &[3000], &[2]].map(|waits| transfer.after(1000, waits));
        assert_eq!(widths, [AMPLE, ONE_TRANSFER, AMPLE, NARROWEST, AMPLE]);
    }

    #[test]
    fn transfers_on_a_slow_link_have_little_in_flight_from_the_start() {
        for rings in [[1, 1, 1, 1], [1, 2, 3, 4]] {
            let windows = Windows::default();
            assert_eq!(open(&windows, 1).fill(), 2 * MIB);
            let mut transfers = rings.map(|ring| open(&windows, ring));
            transfers.iter_mut().for_each(|transfer| _ = transfer.fill());
            assert_eq!(transfers.each_mut().map(|transfer| transfer.after(1000, &[3000])), [MIB; 4]);
            assert_eq!(windows.0.lock().values().map(|window| window.flow.width()).sum::<u64>(), 2 * MIB);
        }
    }

    #[test]
    fn the_next_file_starts_with_what_its_own_ring_has_shown() {
        let windows = Windows::default();
        open(&windows, 1).after(100, &[150]);
        assert_eq!([1, 2].map(|ring| open(&windows, ring).fill()), [ONE_TRANSFER, NARROWEST]);
        let mut later = open(&windows, 1);
        assert_eq!(later.fill_at(later.now() + REST), WIDEST_AFTER_A_REST);
    }

    #[test]
    fn one_round_trip_widens_it_by_the_rate_that_it_showed() {
        let after_one = |ms| open(&Windows::default(), 1).after(2, &[ms]);
        assert_eq!([100, 250, 2000].map(after_one), [15 * MIB, 6 * MIB, 2 * MIB]);
    }

    #[test]
    fn chunks_that_were_not_sent_make_room_for_their_own_file_only() {
        let windows = Windows::default();
        let mut resumed = open(&windows, 1);
        for _ in 0..100 {
            resumed.fill();
            resumed.0.end_unsent(resumed.1.pop_front().unwrap(), Instant::default());
        }
        assert_eq!(resumed.fill(), ONE_TRANSFER);
        drop(resumed);
        assert_eq!(open(&windows, 1).fill(), NARROWEST);
    }

    #[test]
    fn two_transfers_share_the_clients_memory() {
        for ring in [1, 2] {
            let windows = Windows::default();
            let (mut one, mut other) = (open(&windows, 1), open(&windows, ring));
            assert_eq!(one.after(1000, &[150]), ONE_TRANSFER);
            assert_eq!(other.after(1000, &[150]) + one.after(1000, &[150]), WIDEST);
            drop(other);
            assert_eq!(one.after(1000, &[150]), ONE_TRANSFER);
        }
    }

    #[test]
    fn one_transfer_holds_no_more_than_the_documents_say() {
        assert!(open(&Windows::default(), 1).after(1000, &[150]) + 18 * MIB <= 60 * MIB);
    }

    #[test]
    fn the_halves_of_a_copy_hold_no_more_than_one_transfer() {
        let windows = Windows::default();
        open(&windows, 1).after(100, &[150]);
        assert_eq!(2 * Open(open(&windows, 1).0.halved(), VecDeque::new()).fill(), ONE_TRANSFER);
    }

    #[test]
    fn transfers_that_stall_stop_no_other_and_leave_nothing_counted() {
        let windows = Windows::default();
        let mut stalled = [(); 100].map(|()| open(&windows, 1));
        stalled.iter_mut().for_each(|transfer| _ = transfer.0.begin(Instant::default(), 8 * MIB));
        assert!(open(&windows, 1).0.has_room());
        drop(stalled);
        assert_eq!(open(&windows, 1).0.with(|_, all| all.bytes), 0);
    }

    #[test]
    fn many_transfers_together_hold_only_the_widest_window_and_a_chunk_each() {
        let windows = Windows::default();
        let mut transfers = Vec::from_iter((0..1000).map(|nth| open(&windows, nth % 100)));
        let held = transfers.iter_mut().map(|transfer| transfer.after(100, &[2])).sum::<u64>();
        assert!(held <= WIDEST + 1000 * MIB, "the transfers hold {} MiB", held / MIB);
    }
}
