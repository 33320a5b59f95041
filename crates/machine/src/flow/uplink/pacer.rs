//! The pacer: the rate at which a server sends proposals, over all the rings that it leads (rule L3).
//!
//! A link's buffer holds perhaps 50 ms of traffic. A leader that sends faster than its link loses packets on every
//! connection, votes and other rings included, and each loss costs a round trip. So the pacer spaces the blocks, and
//! finds the link's rate from [TCP's feedback](crate::TcpFeedback): while a queue stands on the link, the rate
//! at which bytes are delivered is all that the link has for proposals.
//!
//! The rate changes only while it is in use. It belongs to the server, so it outlasts views and idle spells.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use super::{FULL_AT, SPAN};
use crate::flow::Rate;
use crate::{Instant, LinkProbe};

/// In bytes a second, to all members together: 100 Mbit/s and 2 Mbit/s.
const FIRST_RATE: f64 = 12_500_000.0;
const LEAST_RATE: f64 = 250_000.0;

/// The rate is adjusted once in each period.
const PERIOD: Duration = Duration::from_millis(25);

/// The least and the most that the rate grows in a period. The most doubles the rate in 150 ms.
const GROWTH: RangeInclusive<f64> = 0.003..=0.12;

/// On a fast link that has never queued, the rate grows to this many times the steady load, so that bursts do not wait.
const HEADROOM: f64 = 5.0;

/// A link is fast once it has delivered 200 Mbit/s. On a fast link the rings' windows keep a sudden overload short,
/// whatever the rate. On a narrow link a first window is over half a second of traffic.
pub(super) const FAST: f64 = 25_000_000.0;

/// On a narrow link the rate is at most this many times the best that was delivered. So the rate grows no faster than
/// the feedback arrives, and passes the link's rate by little.
const NARROW_GAIN: f64 = 1.5;

/// The most traffic that is sent at once, as a time at the present rate.
const BURST: Duration = Duration::from_millis(20);

/// A link pays for each block too: in votes, and in a certificate and a proof for each client. So while such traffic crowds
/// proposals out, a block may send this many bytes to all members together, if the rate allows ten such blocks a second.
const AMPLE_BLOCK: f64 = 150_000.0;

/// A link counts as the limit for this long after it was last found full.
const LIMITING_FOR: Duration = Duration::from_secs(3);

pub(super) struct Pacer {
    /// In bytes a second.
    rate: f64,
    /// When all that has been proposed will have been sent, at this rate.
    free_at: Instant,
    /// The bytes a second that are proposed, averaged over longer than [`SPAN`].
    steady: Rate,
    current: Period,
    /// The periods before the current one, oldest first.
    recent: VecDeque<Period>,
    last_full: Option<Full>,
    /// When TCP last showed a queue, whether or not the rate was in use.
    last_queued: Option<Instant>,
    /// Since when a queue has stood.
    queued_since: Option<Instant>,
    /// When the rate was last at its floor, behind a queue that an overshoot of its own would not have kept for so long.
    last_crowded: Option<Instant>,
    /// The highest rate that was delivered. Other traffic can keep a queue standing whatever the pacer does, so the
    /// rate does not fall below half of this.
    best: f64,
    /// Whether the padding of new connections queued on the link, and the link has not proved [`FAST`] since.
    is_narrow: bool,
    is_probed: bool,
}

/// What TCP shows when a block is proposed.
#[derive(Clone, Copy)]
pub(super) struct Feedback {
    /// On the way to the members of the block's ring.
    pub queueing: Duration,
    /// To the members of all rings, in all.
    pub delivered_bytes: u64,
    pub probe: Option<LinkProbe>,
}

/// The latest spell in which the link was full.
#[derive(Clone, Copy)]
struct Full {
    until: Instant,
    /// The highest rate that was delivered in the spell.
    capacity: f64,
}

#[derive(Clone, Copy, Default)]
struct Period {
    began: Instant,
    /// The total when the period began.
    delivered_bytes: u64,
    proposed_bytes: f64,
    /// The sum over blocks of their bytes times the queueing delay in seconds, so that the busiest ring counts most.
    weighted_queueing: f64,
}

impl Default for Pacer {
    fn default() -> Self {
        Self {
            rate: FIRST_RATE,
            free_at: Instant::default(),
            steady: Rate::default(),
            current: Period::default(),
            recent: VecDeque::new(),
            last_full: None,
            last_queued: None,
            queued_since: None,
            last_crowded: None,
            best: 0.0,
            is_narrow: false,
            is_probed: false,
        }
    }
}

impl Pacer {
    /// The bytes that a block may send, if blocks are at least this far apart.
    pub fn block_bytes(&self, spacing: Duration) -> usize {
        let bytes_in = |time: Duration| self.rate * time.as_secs_f64();
        let is_crowded = self.last_crowded.is_some_and(|at| self.current.began.since(at) < LIMITING_FOR);
        let least = if is_crowded { bytes_in(SPAN * 2 / 3).min(AMPLE_BLOCK) } else { 0.0 };
        bytes_in(spacing.max(BURST / 2)).max(least) as usize
    }

    /// Accounts for a block, and returns when its ring may send the next. Rings with a backlog so take turns, and a
    /// ring without a backlog seldom waits.
    pub fn on_proposed(&mut self, now: Instant, bytes: usize, feedback: Feedback) -> Instant {
        if let Some(probe) = feedback.probe {
            self.learn_from_probe(probe);
        }
        if now.since(self.current.began) >= PERIOD {
            self.end_period(now, feedback.delivered_bytes);
        }
        self.steady.add(now, bytes);
        self.current.proposed_bytes += bytes as f64;
        // One large save makes a block that is longer than a burst. Such a block queues behind itself even on a free link.
        let time_to_send = Duration::from_secs_f64(bytes as f64 / self.rate);
        let queueing = feedback.queueing.saturating_sub(time_to_send.saturating_sub(BURST));
        self.current.weighted_queueing += bytes as f64 * queueing.as_secs_f64();
        let idle_since = self.free_at.max(Instant(now.0.saturating_sub(BURST)));
        self.free_at = idle_since + time_to_send;
        self.free_at
    }

    /// The bytes a second that the link had for proposals, if it has lately been found full.
    pub fn limit(&self, now: Instant) -> Option<f64> {
        self.last_full.filter(|full| now.since(full.until) < LIMITING_FOR).map(|full| full.capacity)
    }

    /// This server has lost the lead of a ring. If its link had a queue, the link may have become slower for good. It
    /// may now be so slow that half of the rate is never in use, and then nothing else would lower the rate.
    pub fn on_deposed(&mut self, now: Instant) {
        if self.last_queued.is_some_and(|at| now.since(at) < LIMITING_FOR) {
            self.best /= 2.0;
            self.rate = self.rate.min(self.best.max(FIRST_RATE));
        }
    }

    /// Sets the first rate. TCP's feedback takes a round trip, and a rate far above the link's would by then have built
    /// a longer queue than the members allow.
    fn learn_from_probe(&mut self, probe: LinkProbe) {
        self.is_narrow = probe.queueing > FULL_AT && self.best < FAST;
        let shown = (probe.bytes_per_s as f64).clamp(LEAST_RATE, FAST / 2.0);
        if self.best == 0.0 {
            self.best = shown;
            self.rate =
                if self.is_narrow { NARROW_GAIN * self.best } else { FIRST_RATE.max(2.0 * self.best) };
        } else if !self.is_probed {
            // Blocks that went before the probe met TCP's slow start, and showed far too little.
            self.best = self.best.max(shown);
            if self.is_narrow {
                self.rate = self.rate.min(NARROW_GAIN * self.best);
            }
        }
        self.is_probed = true;
    }

    fn end_period(&mut self, now: Instant, delivered_bytes: u64) {
        let ended =
            std::mem::replace(&mut self.current, Period { began: now, delivered_bytes, ..Period::default() });
        // On a narrow link one block can take longer than the whole span.
        self.recent.retain(|period| now.since(period.began) <= SPAN);
        self.recent.push_back(ended);
        let oldest = self.recent[0];
        let seconds = now.since(oldest.began).max(SPAN * 2 / 3).as_secs_f64();
        let proposed = self.recent.iter().map(|period| period.proposed_bytes).sum::<f64>() / seconds;
        let delivered = (delivered_bytes - oldest.delivered_bytes) as f64 / seconds;
        let queueing = Duration::from_secs_f64(ended.weighted_queueing / ended.proposed_bytes.max(1.0));
        self.queued_since = (queueing > FULL_AT).then(|| self.queued_since.unwrap_or(now));
        if queueing > FULL_AT {
            self.last_queued = Some(now);
        }
        // The headroom may have taken the rate so far above the link's that half of it can never be in use.
        let overflows_link = queueing > 2 * FULL_AT && self.best >= FAST && proposed >= self.best / 2.0;
        if proposed < self.rate / 2.0 && !overflows_link {
            let is_fast_and_free = self.best >= FAST && self.last_queued.is_none();
            if is_fast_and_free && self.rate < HEADROOM * self.steady.per_second(now) {
                self.grow(now.since(ended.began));
            }
            return;
        }
        self.best = self.best.max(delivered.min(proposed));
        // The delivered rate is an average, so it goes on rising for a moment after a short queue has gone.
        if let Some(full) = self.last_full.as_mut().filter(|full| now.since(full.until) <= SPAN) {
            full.capacity = full.capacity.max(delivered);
        }
        if self.last_queued == Some(now) {
            self.drain(now, delivered, queueing);
        } else {
            self.grow(now.since(ended.began));
        }
    }

    /// Sends less than the link delivers, by enough to drain the queue.
    fn drain(&mut self, now: Instant, delivered: f64, queueing: Duration) {
        let same_spell = self.last_full.filter(|full| now.since(full.until) <= SPAN);
        let capacity = same_spell.map_or(delivered, |full| full.capacity);
        self.last_full = Some(Full { until: now, capacity });
        let draining = delivered * SPAN.div_duration_f64(SPAN + queueing);
        self.rate = draining.max(self.best / 2.0).max(LEAST_RATE);
        if self.rate > draining && self.queued_since.is_some_and(|since| now.since(since) > 3 * SPAN) {
            self.last_crowded = Some(now);
        }
    }

    /// As in CUBIC, the rate grows slowly near the capacity that was last found, and quickly far from that capacity.
    fn grow(&mut self, elapsed: Duration) {
        let distance = self.last_full.map_or(f64::MAX, |full| (self.rate / full.capacity).ln().abs());
        let growth = (distance / 10.0).clamp(*GROWTH.start(), *GROWTH.end());
        let most = if self.is_narrow { self.rate.max(NARROW_GAIN * self.best) } else { f64::MAX };
        self.rate = most.min(self.rate * (1.0 + growth * elapsed.div_duration_f64(PERIOD).min(2.0)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(100);

    /// Keeps the pacer busy for 20 s, behind a link of this many bytes a second. From 5 s on, other traffic adds
    /// `others_queue` to the link's queue. Returns the rate, and the longest queue of its own, in the last 10 s.
    fn behind_a_link(capacity: f64, others_queue: Duration) -> (f64, Duration) {
        let (mut pacer, mut next_block, mut link_free) = <(Pacer, Instant, Instant)>::default();
        let mut acks = VecDeque::<(Instant, Duration, usize)>::new();
        let mut feedback = Feedback { queueing: Duration::ZERO, delivered_bytes: 0, probe: None };
        let (mut sent, mut longest) = (0, Duration::ZERO);
        for now in (0..20_000).map(|ms| Instant(Duration::from_millis(ms))) {
            while let Some((_, queueing, bytes)) = acks.pop_front_if(|(due, ..)| *due <= now) {
                feedback.queueing = queueing + others_queue * u32::from(now.0.as_secs() >= 5);
                feedback.delivered_bytes += bytes as u64;
            }
            if next_block <= now {
                let (bytes, queueing) = (pacer.block_bytes(Duration::ZERO), link_free.since(now));
                next_block = pacer.on_proposed(now, bytes, feedback);
                link_free = link_free.max(now) + Duration::from_secs_f64(bytes as f64 / capacity);
                acks.push_back((link_free + ROUND_TRIP, queueing, bytes));
                if now.0.as_secs() >= 10 {
                    (sent, longest) = (sent + bytes, longest.max(queueing));
                }
            }
        }
        (sent as f64 / 10.0, longest)
    }

    #[test]
    fn the_pacer_fills_a_link_of_any_speed_and_fits_a_buffer_of_50_ms() {
        for capacity in [4e6, 12e6, 60e6, 1e9] {
            let (rate, longest) = behind_a_link(capacity, Duration::ZERO);
            assert!(rate > 0.85 * capacity, "{rate} of {capacity}");
            assert!(longest < Duration::from_millis(50), "{longest:?} at {capacity}");
        }
    }

    #[test]
    fn other_traffic_that_keeps_a_standing_queue_does_not_starve_proposals() {
        assert!(behind_a_link(60e6, Duration::from_millis(40)).0 > 0.45 * 60e6);
    }

    #[test]
    fn a_server_that_keeps_losing_the_lead_finds_a_link_that_has_become_far_slower() {
        let mut pacer = Pacer { rate: 100e6, best: 100e6, ..Pacer::default() };
        // The rings' windows let through only what the link delivers, which is 10 MB a second.
        for block in 1..=400 {
            let now = Instant(Duration::from_millis(block * 10));
            let feedback = Feedback {
                queueing: Duration::from_millis(50),
                delivered_bytes: block * 100_000,
                probe: None,
            };
            pacer.on_proposed(now, 100_000, feedback);
            if block % 100 == 50 {
                pacer.on_deposed(now);
            }
        }
        assert!(pacer.rate < 10e6, "{}", pacer.rate);
    }

    #[test]
    fn headroom_is_given_up_when_the_link_fills() {
        let mut pacer = Pacer { rate: 225e6, best: 50e6, ..Pacer::default() };
        for block in 1..=30 {
            let (queueing, delivered_bytes) = (Duration::from_millis(50), block * 600_000);
            let feedback = Feedback { queueing, delivered_bytes, probe: None };
            pacer.on_proposed(Instant(Duration::from_millis(block * 10)), 600_000, feedback);
        }
        assert!(pacer.rate < 60e6, "{}", pacer.rate);
    }

    #[test]
    fn a_steady_load_on_a_fast_link_gets_room_for_its_bursts() {
        let mut pacer = Pacer::default();
        for block in 0..500 {
            let feedback =
                Feedback { queueing: Duration::ZERO, delivered_bytes: block * 300_000, probe: None };
            pacer.on_proposed(Instant(Duration::from_millis(block * 10)), 300_000, feedback);
        }
        assert!((135e6..195e6).contains(&pacer.rate), "{} for a load of 30 MB a second", pacer.rate);
    }

    #[test]
    fn the_first_rate_follows_the_probe_within_bounds() {
        let first_rate = |bytes_per_s, queueing_ms| {
            let probe = Some(LinkProbe { bytes_per_s, queueing: Duration::from_millis(queueing_ms) });
            let mut pacer = Pacer::default();
            pacer.on_proposed(
                Instant::default(),
                1,
                Feedback { queueing: Duration::ZERO, delivered_bytes: 0, probe },
            );
            pacer.rate
        };
        assert_eq!(first_rate(3_000_000, 50), 4_500_000.0);
        assert_eq!(first_rate(3_000_000, 0), FIRST_RATE);
        assert_eq!(first_rate(u64::MAX, 0), FAST);
    }

    /// Answers and clients' requests keep a queue standing on a link of 40 Mbit/s, so the rate is at its floor.
    #[test]
    fn a_backlog_behind_a_full_narrow_link_goes_in_few_blocks() {
        let mut pacer = Pacer { rate: 3e6, best: 3e6, ..Pacer::default() };
        let (mut now, mut blocks, mut delivered_bytes) = (Instant::default(), 0, 0);
        while now.0.as_secs() < 10 {
            let bytes = pacer.block_bytes(Duration::ZERO);
            let feedback = Feedback { queueing: Duration::from_millis(120), delivered_bytes, probe: None };
            now = pacer.on_proposed(now, bytes, feedback);
            (blocks, delivered_bytes) = (blocks + 1, delivered_bytes + bytes as u64);
        }
        assert!(blocks < 150 && delivered_bytes > 14_000_000, "{delivered_bytes} bytes in {blocks} blocks");
    }

    #[test]
    fn a_probe_counts_even_if_blocks_were_sent_before_it() {
        let mut pacer = Pacer { best: LEAST_RATE, ..Pacer::default() };
        let probe = Some(LinkProbe { bytes_per_s: 3_000_000, queueing: Duration::from_millis(50) });
        let feedback = Feedback { queueing: Duration::ZERO, delivered_bytes: 0, probe };
        pacer.on_proposed(Instant::default(), 1, feedback);
        assert_eq!((pacer.rate, pacer.best), (4.5e6, 3e6));
    }

    #[test]
    fn a_light_load_leaves_the_rate_alone() {
        let mut pacer = Pacer::default();
        for (block, queueing) in (0..1000).zip([0, 100].map(Duration::from_millis).into_iter().cycle()) {
            let feedback = Feedback { queueing, delivered_bytes: block * 10_000, probe: None };
            pacer.on_proposed(Instant(Duration::from_millis(block * 10)), 10_000, feedback);
        }
        assert_eq!(pacer.rate, FIRST_RATE);
    }
}
