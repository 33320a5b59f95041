//! How many of the [jobs](super::run_jobs) are in flight, and when they are given up.
//!
//! A file's timeouts run from when its job starts. So a job must not start while the user's link is still busy with
//! many seconds of other files. The window starts narrow, and widens for as long as files are done promptly.

use std::time::{Duration, Instant};

use keel_machine::flow::{Feedback, Window};

const KIB: u64 = 1024;

/// The bounds of the content in flight, and where it starts. One file may always be in flight.
const NARROWEST: u64 = 256 * KIB;
const FIRST: u64 = 512 * KIB;
const WIDEST: u64 = 32 * KIB * KIB;

/// What a file counts as. Even an empty one needs a request and a certificate, and a large one is streamed.
const LIGHTEST: u64 = 4 * KIB;
const HEAVIEST: u64 = WIDEST / 2;

/// A file that takes longer than this spent most of the time in a queue.
const PROMPT: Duration = Duration::from_millis(1500);

/// After this many unanswered jobs the cluster counts as unreachable, and the remaining jobs are not started.
const MOST_UNANSWERED: usize = 64;

/// In a narrow window those would time out one after another. So this many in a row are enough, if nothing has been
/// answered for `LONGEST_SILENCE`.
const MOST_IN_A_ROW: usize = 3;
const LONGEST_SILENCE: Duration = Duration::from_secs(60);

pub struct Pace {
    window: Window,
    unanswered: usize,
    /// The jobs that have gone unanswered since the last answer, and how long ago that was when the last of them ended.
    in_a_row: usize,
    silence: Duration,
    last_answer: Instant,
}

impl Pace {
    pub fn new() -> Self {
        let ((unanswered, in_a_row, silence), last_answer) = (Default::default(), Instant::now());
        Self { window: Window::new(FIRST, LIGHTEST), unanswered, in_a_row, silence, last_answer }
    }

    pub fn has_room(&self) -> bool {
        self.window.has_room()
    }

    pub fn begin(&mut self, size: u64) {
        self.window.begin(size.min(HEAVIEST));
    }

    pub fn end(&mut self, now: Instant, size: u64, took: Duration, was_answered: bool) {
        // A large file is judged by the time that it took for as much as it counts as.
        let is_prompt = took.div_f64(size.max(HEAVIEST) as f64 / HEAVIEST as f64) < PROMPT;
        let feedback = if is_prompt { Feedback::Prompt } else { Feedback::Queued };
        self.window.end(size.min(HEAVIEST), feedback, NARROWEST..=WIDEST);
        if was_answered {
            (self.in_a_row, self.last_answer) = (0, now);
        } else {
            (self.in_a_row, self.unanswered) = (self.in_a_row + 1, self.unanswered + 1);
        }
        self.silence = now.duration_since(self.last_answer);
    }

    pub fn is_hopeless(&self) -> bool {
        self.unanswered >= MOST_UNANSWERED
            || self.in_a_row >= MOST_IN_A_ROW && self.silence >= LONGEST_SILENCE
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const ROUND_TRIPS: Duration = Duration::from_millis(300);

    /// Copies 500 files over a link that carries one after another. Returns the longest that a file took, and the
    /// share of the time for which the link was busy.
    fn copy(size: u64, mbit: u64) -> (Duration, f64) {
        let (mut pace, began, each) = (Pace::new(), Instant::now(), Duration::from_micros(8 * size / mbit));
        let (mut now, mut free, mut longest, mut under_way) = (began, began, Duration::ZERO, VecDeque::new());
        for _ in 0..500 {
            while pace.has_room() {
                pace.begin(size);
                free = free.max(now) + each;
                under_way.push_back((now, free + ROUND_TRIPS));
            }
            let started;
            (started, now) = under_way.pop_front().unwrap();
            pace.end(now, size, now - started, true);
            longest = longest.max(now - started);
        }
        (longest, (each * 500).div_duration_f64(now - began))
    }

    #[test]
    fn no_file_waits_long_behind_the_others_and_yet_the_link_is_used() {
        for (size, mbit) in [5, 30, 100].into_iter().flat_map(|mbit| [(60_000, mbit), (900_000, mbit)]) {
            let (longest, busy) = copy(size, mbit);
            assert!(longest < Duration::from_secs(4) && busy > 0.6, "{size} at {mbit}: {longest:?}, {busy}");
        }
    }

    #[test]
    fn files_do_not_time_out_one_after_another_for_long() {
        let (mut pace, timeout) = (Pace::new(), Duration::from_secs(30));
        let began = Instant::now();
        let hopeless = [1, 2, 3].map(|nth| {
            pace.begin(WIDEST);
            pace.end(began + nth * timeout, WIDEST, timeout, false);
            pace.is_hopeless()
        });
        assert_eq!(hopeless, [false, false, true]);
    }
}
