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

/// In bytes a second: 100 Mbit/s and 10 Mbit/s.
const FIRST_RATE: f64 = 12_500_000.0;
const LEAST_RATE: f64 = 1_250_000.0;

/// Proposals may keep a queue standing by themselves. So answers keep this part of the most that proposals have had.
const SHARE_OF_PROPOSALS: f64 = 0.25;

/// A longer queueing delay than this means that the link is full. The leader's pacer gives way only at 15 ms.
const FULL_AT: Duration = Duration::from_millis(10);

/// The rate is adjusted once in each period.
const PERIOD: Duration = Duration::from_millis(100);

/// While a queue stands, answers are sent slowly enough to drain it in this time, which is the longest round trip.
const DRAIN_TIME: Duration = Duration::from_millis(150);

/// A queue of a tenth of this time cuts the estimate by about a tenth in each period.
const CUT_TIME: Duration = Duration::from_secs(1);

/// The estimate's growth in a period starts from nothing after each queue, and rises by this much in each period. So
/// the estimate stays near the room for long, and still finds room that has become much larger.
const GROWTH_STEP: f64 = 0.001;
/// A queue takes two or three periods to show, so faster growth would overshoot the link by more than half.
const MOST_GROWTH: f64 = 0.2;

/// A cut starts from the room that is in use. A download pauses while its answers queue, so one period's use says
/// little, and this part of an earlier period's use still counts.
const USE_REMEMBERED: f64 = 0.9;

/// A download reports its round trip about once for each chunk, so the figure is used for this long.
const NEARBY_ROUND_TRIP_LASTS: Duration = Duration::from_secs(1);

const BURST_MS: u64 = 10;

/// A chunk closes the limit for 84 ms at the first rate, even on an idle and fast link. So answers of up to this many
/// bytes may bypass the limit, with up to this part of the rate. They still count against the limit.
const BYPASS_BYTES: u64 = 16 * 1024;
const BYPASS_PART: f64 = 0.25;

pub struct Pacer {
    /// The estimate of the bytes a second that the link has for answers. It outlasts idle spells.
    room: f64,
    growth: f64,
    /// The most of the room that answers have recently used, in bytes a second.
    used: f64,
    /// The rate does not fall below this many bytes a second.
    least: f64,
    limit: RateLimit<BURST_MS>,
    bypass: RateLimit<BURST_MS>,
    period: Period,
    /// The round trip of a download at this site, and when it was reported.
    nearby: Option<(Duration, Instant)>,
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
        let (limit, bypass, period) = Default::default();
        Self {
            room: FIRST_RATE,
            growth: MOST_GROWTH,
            used: 0.0,
            least: LEAST_RATE,
            limit,
            bypass,
            period,
            nearby: None,
        }
    }
}

impl Pacer {
    /// When the next answer may be sent.
    pub fn opens(&self) -> Instant {
        self.limit.opens()
    }

    /// When to poll while answers wait. The rate grows by one step in a poll, however late that poll is.
    pub fn period_ends(&self) -> Instant {
        self.period.began + PERIOD
    }

    /// Whether an answer of this size may be sent at once, ahead of those that wait. If so, the bypass is counted.
    pub fn take_bypass(&mut self, now: Instant, bytes: u64) -> bool {
        let may_bypass = bytes <= BYPASS_BYTES && self.bypass.is_open(now);
        if may_bypass {
            self.bypass.spend(now, bytes, (BYPASS_PART * self.rate()) as u64);
        }
        may_bypass
    }

    pub fn on_sent(&mut self, now: Instant, bytes: u64) {
        self.period.sent_bytes += bytes;
        self.limit.spend(now, bytes, self.rate() as u64);
    }

    /// In bytes a second.
    fn rate(&self) -> f64 {
        self.least.max(self.room * self.period.part_of_room())
    }

    pub fn poll(&mut self, now: Instant, tcp: &TcpFeedback) {
        let elapsed = now.since(self.period.began);
        if elapsed < PERIOD {
            return;
        }
        let (queueing, delivered_proposal_bytes) = (self.queueing(now, tcp), tcp.delivered_bytes());
        let next = Period { began: now, queueing, delivered_proposal_bytes, sent_bytes: 0 };
        let ended = std::mem::replace(&mut self.period, next);
        let per_second = |bytes: u64| bytes as f64 / elapsed.as_secs_f64();
        let proposals = per_second(delivered_proposal_bytes - ended.delivered_proposal_bytes);
        self.least = self.least.max(SHARE_OF_PROPOSALS * proposals);
        let sent = per_second(ended.sent_bytes);
        self.used = (sent / ended.part_of_room()).max(self.used * USE_REMEMBERED);
        if queueing <= FULL_AT {
            self.grow(sent);
        } else {
            self.cut(sent, ended.queueing);
        }
    }

    /// The queue on this server's own link. Votes also meet the queue of the site's link to the other sites, which
    /// answers to readers at this site never reach. A download at this site tells the two apart.
    fn queueing(&mut self, now: Instant, tcp: &TcpFeedback) -> Duration {
        let kept = self.nearby.filter(|(_, reported)| now.since(*reported) < NEARBY_ROUND_TRIP_LASTS);
        self.nearby = tcp.take_nearby_round_trip().map(|round_trip| (round_trip, now)).or(kept);
        tcp.take_queueing_of_votes().min(self.nearby.map_or(Duration::MAX, |(round_trip, _)| round_trip))
    }

    /// The estimate grows only while it is in use, or back to its first value.
    fn grow(&mut self, sent: f64) {
        if self.room < FIRST_RATE.max(2.0 * sent) {
            self.growth = (self.growth + GROWTH_STEP).min(MOST_GROWTH);
            // A nearby download shows a queue within one period, so until the first queue the estimate may double.
            let is_starting = self.growth == MOST_GROWTH && self.nearby.is_some();
            self.room *= if is_starting { 2.0 } else { 1.0 + self.growth };
        }
    }

    /// Answers that stay within their share have not caused the queue. A queue that is draining needs no further cut.
    fn cut(&mut self, sent: f64, earlier_queueing: Duration) {
        if sent > self.least {
            let queueing = self.period.queueing;
            let is_draining = queueing < earlier_queueing * 15 / 16;
            let factor = if is_draining { 1.0 } else { CUT_TIME.div_duration_f64(CUT_TIME + queueing) };
            self.room = self.least.max(self.room.min(self.used) * factor);
            self.growth = 0.0;
        }
    }
}

impl Period {
    /// The part of the room that answers may use. The rest drains the queue.
    fn part_of_room(&self) -> f64 {
        DRAIN_TIME.div_duration_f64(DRAIN_TIME + self.queueing.saturating_sub(FULL_AT))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use keel_proof::ServerId;

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(150);
    const BUFFER: Duration = Duration::from_millis(100);

    /// Keeps the pacer busy for 40 s, behind a link of this many bytes a second. TCP times a vote this often. Returns
    /// the rate, and the longest queue, in the last 20 s.
    fn behind_a_link(capacity: f64, vote_every_ms: u64) -> (f64, Duration) {
        let (mut pacer, tcp, mut link_free) = <(Pacer, TcpFeedback, Instant)>::default();
        let (mut acks, mut sent, mut longest) = (VecDeque::<(Instant, Duration)>::new(), 0.0, Duration::ZERO);
        for ms in 0..40_000 {
            let (now, answer_bytes) = (Instant(Duration::from_millis(ms)), capacity / 1000.0);
            if ms % vote_every_ms == 0 {
                let queueing = link_free.since(now).min(BUFFER);
                acks.push_back((now + queueing + ROUND_TRIP, queueing));
            }
            while let Some((_, queueing)) = acks.pop_front_if(|(due, _)| *due <= now) {
                tcp.record_votes(ServerId(0), queueing);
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
    fn answers_fill_a_link_of_any_speed_and_fit_a_buffer_of_50_ms() {
        for capacity in [6e6, 12e6, 120e6, 1e9] {
            for vote_every_ms in [5, 100] {
                let (rate, longest) = behind_a_link(capacity, vote_every_ms);
                assert!(rate > 0.9 * capacity, "{rate} of {capacity}");
                assert!(longest < Duration::from_millis(50), "{longest:?} at {capacity}");
            }
        }
    }

    #[test]
    fn a_queue_that_a_nearby_download_does_not_meet_slows_answers_only_after_that_download() {
        let (mut pacer, tcp) = <(Pacer, TcpFeedback)>::default();
        tcp.record_votes(ServerId(0), BUFFER);
        for period in 1..=200 {
            if period <= 5 {
                tcp.record_nearby_download(Duration::from_millis(1));
            }
            let now = Instant(PERIOD * period);
            pacer.on_sent(now, (pacer.room / 10.0) as u64);
            pacer.poll(now, &tcp);
            assert!(period != 5 || pacer.room > 10.0 * FIRST_RATE);
        }
        assert_eq!(pacer.room, LEAST_RATE);
    }

    #[test]
    fn a_download_that_pauses_while_its_answers_queue_keeps_its_rate() {
        let (mut pacer, tcp) = (Pacer { room: 100e6, ..Pacer::default() }, TcpFeedback::default());
        for (period, (queueing_ms, bytes)) in (1..).zip([(0, 10_000_000), (15, 1_000_000)]) {
            tcp.record_votes(ServerId(0), Duration::from_millis(queueing_ms));
            pacer.on_sent(Instant(PERIOD * period), bytes);
            pacer.poll(Instant(PERIOD * period), &tcp);
        }
        assert!(pacer.room > 80e6, "{}", pacer.room);
    }

    #[test]
    fn proposals_that_keep_a_queue_standing_leave_answers_a_share() {
        let (mut pacer, tcp, mut sent) = <(Pacer, TcpFeedback, u64)>::default();
        tcp.record_votes(ServerId(0), BUFFER);
        for ms in 0..20_000 {
            let now = Instant(Duration::from_millis(ms));
            tcp.record(ServerId(0), BUFFER, 40_000);
            pacer.poll(now, &tcp);
            while pacer.opens() <= now {
                pacer.on_sent(now, 1000);
                sent += 1000 * u64::from(ms >= 10_000);
            }
        }
        assert!((95_000_000..105_000_000).contains(&sent), "{sent} bytes in 10 s");
    }
}
