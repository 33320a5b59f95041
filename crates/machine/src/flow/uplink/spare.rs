//! The room that votes, proposals and pushes leave on a primary's link, for answers to reads and for bulk.
//!
//! TCP shares a link among connections, and a primary has thousands with readers and a few with other members. So
//! answers that fill the link hold up votes and pushes, the secondaries fall behind, and yet more readers turn to the
//! primary. Answers therefore get only the room that is left: their rate falls while votes queue, and grows otherwise.
//!
//! The leader's pacer has a figure for what the link delivered, and never gives way by more than half. This one knows
//! only what was handed to the network, which a reader can inflate by not reading, and must give way first.

use std::time::Duration;

use super::pacer::FAST;
use super::{FULL_AT, SPAN};
use crate::flow::{Rate, RateLimit};
use crate::{Instant, TcpFeedback};

/// In bytes a second: 100 Mbit/s and 10 Mbit/s.
const FIRST_RATE: f64 = 12_500_000.0;
const LEAST_RATE: f64 = 1_250_000.0;

/// Proposals may keep a queue standing by themselves. So answers keep this part of the most that proposals have had.
const SHARE_OF_PROPOSALS: f64 = 0.25;

/// Answers could take all the room. So bulk keeps this part of it.
const SHARE_OF_BULK: f64 = 0.25;

/// A whole chunk a second to each of six members, or 50 Mbit/s. With less, they would take us for silent, and ask again.
const LEAST_BULK_RATE: f64 = 6.0 * 1024.0 * 1024.0;

/// Bulk also keeps this part of the most that it has had. A queue may be of uploads that come in, and the figure of what was
/// delivered misses the connections that are seldom written to, so the estimate can be far too low.
const BULK_KEEPS: f64 = 2.0 / 3.0;

/// While the link is [free](Spare::is_free) and its padding met no queue, answers of this many bytes go at once.
const FREE_BURST_BYTES: f64 = 4.0 * 1024.0 * 1024.0;

/// The rate is adjusted once in each period.
const PERIOD: Duration = Duration::from_millis(100);

/// A queue as long as a period cuts the estimate by about one part in this many.
const CUT_ONE_IN: u32 = 10;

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

pub struct Spare {
    /// The estimate of the bytes a second that the link has for answers. It outlasts idle spells.
    room: f64,
    /// The estimate grows back to this even while it is not in use.
    first: f64,
    growth: f64,
    /// The most of the room that answers have recently used, in bytes a second.
    used: f64,
    /// The rate does not fall below this many bytes a second.
    least: f64,
    /// Whether the padding of new connections queued on the link. `None` until there has been any.
    is_narrow: Option<bool>,
    /// Whether it queued for a whole period, as it does below 50 Mbit/s.
    is_too_narrow: bool,
    /// For answers, which wait for no bulk.
    limit: RateLimit<BURST_MS>,
    /// For bulk, which waits for everything, unless it is within its own share.
    everything: RateLimit<BURST_MS>,
    bulk_share: RateLimit<0>,
    bulk_rate: Rate,
    /// What TCP has lately delivered of bulk, in bytes a second.
    delivered_bulk: f64,
    least_for_bulk: f64,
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
    answer_bytes: u64,
}

impl Default for Spare {
    fn default() -> Self {
        let (limit, everything, bulk_share, bulk_rate, bypass, period) = Default::default();
        Self {
            room: FIRST_RATE,
            growth: MOST_GROWTH,
            used: 0.0,
            first: FIRST_RATE,
            delivered_bulk: 0.0,
            least_for_bulk: LEAST_BULK_RATE,
            least: LEAST_RATE,
            is_narrow: None,
            is_too_narrow: false,
            limit,
            everything,
            bulk_share,
            bulk_rate,
            bypass,
            period,
            nearby: None,
        }
    }
}

impl Spare {
    /// When the next answer may be sent.
    pub fn opens(&self) -> Instant {
        let burst =
            if self.is_free() && self.is_narrow.is_some() { FREE_BURST_BYTES / self.rate() } else { 0.0 };
        Instant(self.limit.opens().0.saturating_sub(Duration::from_secs_f64(burst)))
    }

    /// When to poll while answers wait. The rate grows by one step in a poll, however late that poll is.
    pub fn period_ends(&self) -> Instant {
        self.period.began + PERIOD
    }

    /// Whether an answer of this size may be sent at once: as the next, or ahead of those that wait. If so, it is counted.
    pub fn take_for_answer(&mut self, now: Instant, bytes: u64, is_next: bool) -> bool {
        if !is_next || now < self.opens() {
            if bytes > BYPASS_BYTES || !self.bypass.is_open(now) {
                return false;
            }
            self.bypass.spend(now, bytes, (BYPASS_PART * self.rate()) as u64);
        }
        self.on_sent(now, bytes);
        true
    }

    pub fn on_sent(&mut self, now: Instant, bytes: u64) {
        self.period.answer_bytes += bytes;
        let rate = self.rate();
        self.limit.spend(
            now,
            bytes,
            (rate - self.bulk_rate.per_second(now).min(SHARE_OF_BULK * rate)) as u64,
        );
        self.everything.spend(now, bytes, rate as u64);
    }

    /// Whether nothing shows that the link is a limit: it has not been found full, or has since had room for long. Bulk then
    /// does not wait at all, since its receivers' windows bound it.
    fn is_free(&self) -> bool {
        self.growth == MOST_GROWTH && self.is_narrow != Some(true)
    }

    /// Whether a secondary's pull may be sent at once, because the padding has shown a fast link. If so, it is counted.
    pub fn take_if_free(&mut self, now: Instant, bytes: u64) -> bool {
        let is_free = self.is_free() && self.is_narrow.is_some();
        if is_free {
            self.on_bulk_sent(now, bytes);
        }
        is_free
    }

    /// Bulk waits only where that helps. On a link that is narrower than its least rate, each chunk makes a long queue by itself.
    pub(super) fn paces_bulk(&self) -> bool {
        !self.is_free() && !self.is_too_narrow
    }

    pub(super) fn bulk_opens(&self) -> Instant {
        self.everything.opens().min(self.bulk_share.opens())
    }

    pub(super) fn on_bulk_sent(&mut self, now: Instant, bytes: u64) {
        self.bulk_rate.add(now, bytes as usize);
        if self.is_free() {
            self.room = self.room.max(self.delivered_bulk);
        } else {
            self.everything.spend(now, bytes, self.rate() as u64);
            self.bulk_share = RateLimit::default();
            self.bulk_share.spend(now, bytes, (SHARE_OF_BULK * self.rate()).max(self.least_for_bulk) as u64);
        }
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
        self.learn_from_probe(tcp);
        let (queueing, delivered_proposal_bytes) = (self.queueing(now, tcp), tcp.delivered_bytes());
        let next = Period { began: now, queueing, delivered_proposal_bytes, ..Period::default() };
        let ended = std::mem::replace(&mut self.period, next);
        let per_second = |bytes: u64| bytes as f64 / elapsed.as_secs_f64();
        let proposals = per_second(delivered_proposal_bytes - ended.delivered_proposal_bytes);
        self.least = self.least.max(SHARE_OF_PROPOSALS * proposals);
        let answers = per_second(ended.answer_bytes);
        // A chunk can take longer than a period.
        let sent = answers + self.bulk_rate.per_second(now);
        self.delivered_bulk = per_second(tcp.take_delivered_bulk()).midpoint(self.delivered_bulk);
        self.least_for_bulk = self.least_for_bulk.max(BULK_KEEPS * self.delivered_bulk);
        self.used = (sent / ended.part_of_room()).max(self.used * USE_REMEMBERED);
        if beyond_tolerance(queueing).is_zero() {
            self.grow(sent);
        } else {
            self.cut(sent, ended.queueing);
            // So long a queue means that the connections have a backlog, and TCP then delivers all that the link has room for.
            if queueing > PERIOD / 2 && self.delivered_bulk > answers {
                self.room = self.least.max(self.delivered_bulk + answers);
            }
        }
    }

    /// A narrow link starts at what its padding showed, and counts as narrow until it has proved to be fast.
    fn learn_from_probe(&mut self, tcp: &TcpFeedback) {
        if self.is_narrow.is_none()
            && let Some(probe) = tcp.median_probe()
        {
            self.is_narrow = Some(probe.queueing > FULL_AT);
            self.is_too_narrow = probe.queueing >= PERIOD;
            if probe.queueing > FULL_AT {
                self.room = (probe.bytes_per_s as f64).clamp(self.least, self.room.max(self.least));
                (self.first, self.growth) = (self.room, MOST_GROWTH / 4.0);
            }
        }
        self.is_narrow = self.is_narrow.map(|is_narrow| is_narrow && self.room < FAST);
        self.is_too_narrow &= self.delivered_bulk < LEAST_BULK_RATE;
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
        if self.room < self.first.max(2.0 * sent) {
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
            let factor =
                if is_draining { 1.0 } else { PERIOD.div_duration_f64(PERIOD + queueing / CUT_ONE_IN) };
            self.room = self.least.max(self.room.min(self.used.max(self.delivered_bulk)) * factor);
            self.growth = 0.0;
        }
    }
}

impl Period {
    /// The part of the room that answers may use. The rest drains the queue.
    fn part_of_room(&self) -> f64 {
        SPAN.div_duration_f64(SPAN + beyond_tolerance(self.queueing))
    }
}

/// Answers and bulk give way before proposals do.
fn beyond_tolerance(queueing: Duration) -> Duration {
    queueing.saturating_sub(FULL_AT * 2 / 3)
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
        let (mut pacer, tcp, mut link_free) = <(Spare, TcpFeedback, Instant)>::default();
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
    fn a_link_that_has_shown_no_queue_holds_back_no_bulk_and_no_burst_of_answers() {
        for (queueing_ms, is_free) in [(0, true), (50, false)] {
            let (mut spare, tcp, now) = (Spare::default(), TcpFeedback::default(), Instant(10 * PERIOD));
            let queueing = Duration::from_millis(queueing_ms);
            tcp.record_probe(ServerId(0), crate::LinkProbe { bytes_per_s: 8_000_000, queueing });
            spare.poll(now, &tcp);
            assert_eq!(!spare.paces_bulk(), is_free);
            assert_eq!((0..10).all(|_| spare.take_for_answer(now, 400_000, true)), is_free);
        }
    }

    #[test]
    fn answers_go_before_bulk_and_leave_it_a_quarter() {
        let (mut spare, mut answers, mut bulk) =
            (Spare { room: 100e6, growth: 0.0, ..Spare::default() }, 0, 0);
        for now in (0..10_000).map(|ms| Instant(Duration::from_millis(ms))) {
            while spare.bulk_opens() <= now {
                spare.on_bulk_sent(now, 1_000_000);
                bulk += 1;
            }
            while spare.take_for_answer(now, 1_000_000, true) {
                answers += 1;
            }
        }
        assert!((730..770).contains(&answers) && (240..270).contains(&bulk), "{answers} and {bulk} MB");
    }

    #[test]
    fn a_queue_that_bulk_does_not_cause_leaves_it_most_of_its_rate() {
        let (mut spare, tcp, mut sent) = <(Spare, TcpFeedback, u64)>::default();
        for ms in 0..20_000 {
            let now = Instant(Duration::from_millis(ms));
            if ms < 1000 {
                tcp.record_bulk(60_000)
            } else {
                tcp.record_votes(ServerId(0), BUFFER)
            }
            spare.poll(now, &tcp);
            if spare.bulk_opens() <= now {
                spare.on_bulk_sent(now, 1_000_000);
                sent += u64::from(ms >= 10_000);
            }
        }
        assert!((360..420).contains(&sent), "{sent} MB in 10 s");
    }

    #[test]
    fn a_queue_that_a_nearby_download_does_not_meet_slows_answers_only_after_that_download() {
        let (mut pacer, tcp) = <(Spare, TcpFeedback)>::default();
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
        let (mut pacer, tcp) = (Spare { room: 100e6, ..Spare::default() }, TcpFeedback::default());
        for (period, (queueing_ms, bytes)) in (1..).zip([(0, 10_000_000), (15, 1_000_000)]) {
            tcp.record_votes(ServerId(0), Duration::from_millis(queueing_ms));
            pacer.on_sent(Instant(PERIOD * period), bytes);
            pacer.poll(Instant(PERIOD * period), &tcp);
        }
        assert!(pacer.room > 80e6, "{}", pacer.room);
    }

    #[test]
    fn proposals_that_keep_a_queue_standing_leave_answers_a_share() {
        let (mut pacer, tcp, mut sent) = <(Spare, TcpFeedback, u64)>::default();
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
