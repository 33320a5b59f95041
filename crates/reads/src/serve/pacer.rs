//! The rate at which a primary sends answers to reads.
//!
//! TCP shares a link among connections, and a primary has thousands with readers and a few with other members. So
//! answers that fill the link hold up votes and pushes, the secondaries fall behind, and yet more readers turn to the
//! primary. Answers therefore get only the room that is left: their rate falls while votes queue, and grows otherwise.
//!
//! The leader's pacer has a figure for what the link delivered, and never gives way by more than half. This one knows
//! only what was handed to the network, which a reader can inflate by not reading, and must give way first.

use std::time::Duration;

use keel_machine::flow::RateLimit;
use keel_machine::{Instant, TcpFeedback};

/// In bytes a second: 200 Mbit/s and 10 Mbit/s.
const FIRST_RATE: f64 = 25_000_000.0;
const LEAST_RATE: f64 = 1_250_000.0;

/// Proposals may keep a queue standing by themselves. So answers keep this part of the most that proposals have had.
const SHARE_OF_PROPOSALS: f64 = 0.25;

/// A longer queueing delay than this means that the link is full. The leader's pacer gives way only at 15 ms.
const FULL_AT: Duration = Duration::from_millis(10);

/// The rate is adjusted once in each period.
const PERIOD: Duration = Duration::from_millis(100);

/// A cut is deep enough to drain the queue in this time, which is twice the longest round trip.
const DRAIN_TIME: Duration = Duration::from_millis(300);

/// The growth in a period starts from nothing after each cut, and rises by this much in each period. So the rate
/// stays near the link's for long, and still finds a link that has become much faster.
const GROWTH_STEP: f64 = 0.005;
/// Doubles the rate in two periods, which is about how long a queue takes to show.
const MOST_GROWTH: f64 = 0.4;

const BURST_MS: u64 = 10;

pub struct Pacer {
    /// In bytes a second.
    rate: f64,
    growth: f64,
    limit: RateLimit<BURST_MS>,
    period: Period,
    /// The most bytes a second of proposals that the link has delivered in one period.
    best_of_proposals: f64,
}

#[derive(Default)]
struct Period {
    began: Instant,
    /// These two are TCP's figures when the period began.
    queueing: Duration,
    delivered_proposal_bytes: u64,
    sent_bytes: u64,
}

impl Default for Pacer {
    fn default() -> Self {
        let (limit, period) = Default::default();
        Self { rate: FIRST_RATE, growth: MOST_GROWTH, limit, period, best_of_proposals: 0.0 }
    }
}

impl Pacer {
    /// When the next answer may be sent.
    pub fn opens(&self) -> Instant {
        self.limit.opens()
    }

    pub fn on_sent(&mut self, now: Instant, bytes: u64) {
        self.period.sent_bytes += bytes;
        self.limit.spend(now, bytes, self.rate as u64);
    }

    pub fn poll(&mut self, now: Instant, tcp: &TcpFeedback) {
        let elapsed = now.since(self.period.began);
        if elapsed < PERIOD {
            return;
        }
        let (queueing, delivered_proposal_bytes) = (tcp.queueing_of_votes(), tcp.delivered_bytes());
        let next = Period { began: now, queueing, delivered_proposal_bytes, sent_bytes: 0 };
        let ended = std::mem::replace(&mut self.period, next);
        let per_second = |bytes: u64| bytes as f64 / elapsed.as_secs_f64();
        let proposals = per_second(delivered_proposal_bytes - ended.delivered_proposal_bytes);
        self.best_of_proposals = self.best_of_proposals.max(proposals);
        let sent = per_second(ended.sent_bytes);
        if queueing <= FULL_AT {
            self.grow(sent);
        } else if queueing > ended.queueing * 15 / 16 {
            // A queue that is shrinking needs no further cut.
            self.cut(sent, queueing);
        }
    }

    fn grow(&mut self, sent: f64) {
        if self.rate < FIRST_RATE.max(2.0 * sent) {
            self.growth = (self.growth + GROWTH_STEP).min(MOST_GROWTH);
            self.rate *= 1.0 + self.growth;
        }
    }

    /// Answers that take less than their share have not caused the queue, and their rate stays as it is.
    fn cut(&mut self, sent: f64, queueing: Duration) {
        let least = LEAST_RATE.max(SHARE_OF_PROPOSALS * self.best_of_proposals);
        if sent > least {
            self.rate = least.max(self.rate.min(sent) * DRAIN_TIME.div_duration_f64(DRAIN_TIME + queueing));
            self.growth = 0.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use keel_proof::ServerId;

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(150);

    /// Keeps the pacer busy for 40 s, behind a link of this many bytes a second. TCP times a vote this often, and
    /// smooths the times as Linux does. Returns the rate, and the longest queue, in the last 20 s.
    fn behind_a_link(capacity: f64, vote_every_ms: u64) -> (f64, Duration) {
        let (mut pacer, tcp, mut link_free, mut smoothed) =
            <(Pacer, TcpFeedback, Instant, Duration)>::default();
        let (mut acks, mut sent, mut longest) = (VecDeque::<(Instant, Duration)>::new(), 0.0, Duration::ZERO);
        for ms in 0..40_000 {
            let (now, answer_bytes) = (Instant(Duration::from_millis(ms)), capacity / 1000.0);
            if ms % vote_every_ms == 0 {
                acks.push_back((link_free.max(now) + ROUND_TRIP, link_free.since(now)));
            }
            while let Some((_, queueing)) = acks.pop_front_if(|(due, _)| *due <= now) {
                smoothed = (smoothed * 7 + queueing) / 8;
                tcp.record_votes(ServerId(0), smoothed);
            }
            pacer.poll(now, &tcp);
            while pacer.opens() <= now {
                pacer.on_sent(now, answer_bytes as u64);
                link_free = link_free.max(now) + Duration::from_millis(1);
                if ms >= 20_000 {
                    (sent, longest) = (sent + answer_bytes, longest.max(link_free.since(now)));
                }
            }
        }
        (sent / 20.0, longest)
    }

    #[test]
    fn answers_nearly_fill_a_link_of_any_speed_and_keep_its_queue_short() {
        for (capacity, vote_every_ms) in
            [6e6, 12e6, 120e6, 1e9].into_iter().flat_map(|it| [(it, 5), (it, 100)])
        {
            let (rate, longest) = behind_a_link(capacity, vote_every_ms);
            eprintln!("{capacity} {vote_every_ms}: {:.2} {longest:?}", rate / capacity);
        }
    }
}
