//! One connection that saves to one project: the rate that it should keep to, and what it has been told.

use std::time::Duration;

use keel_execution::ENTRY_WEIGHT;
use keel_machine::Instant;
use keel_proof::{ProjectId, PublicKey};

use super::{Group, LASTING, TARGET};

/// The bounds of a rate, as multiples of the fair one. Whoever sends under an eighth of that is never held back.
const LEAST_PART: f64 = 0.125;
const MOST_PART: f64 = 16.0;

/// The multiple is the target over the lateness, to this power. With a higher one the rate swings.
const GAIN: f64 = 0.7;

/// A client is sent a rate unasked once it has changed by the first factor, and in reply to an update by the second.
const WORTH_A_PUSH: f64 = 2.0;
const WORTH_A_REPLY: f64 = 1.25;

/// A connection ignores the rate once this much of it has been refused, beyond twice the rate. An honest client may keep to the
/// higher word of other members, or may lack f+1 words for a moment.
const FORGIVEN: f64 = 2048.0 * ENTRY_WEIGHT as f64;

pub(super) struct Listener {
    pub group: Group,
    pub project: ProjectId,
    /// The author of its last update, and when that came.
    pub last_update: (PublicKey, Instant),
    /// How many connections that author has lately used for the project.
    pub sharers: u32,
    /// In weight a second, for each user.
    pub rate: Option<f64>,
    /// Whether the connection has a rate for some project. Its client would take that for this one too, unless told otherwise.
    pub is_beside_a_rate: bool,
    /// The rate as a multiple of the fair one, and since when there is one.
    part: f64,
    since: Instant,
    told: Option<f64>,
    told_at: Instant,
    /// When its updates were last on time, and when they were last nearly late.
    on_time: Instant,
    strained: Instant,
    /// The weight that has been refused while there was a rate, less twice what that allowed.
    refused: f64,
    /// When it was last found to ignore the rate.
    pub offended: Option<Instant>,
}

/// What a rate is computed from.
pub(super) struct Signal {
    /// How much later than the network's time an update gets its certificate, and how much later it should.
    pub lateness: Duration,
    pub target: Duration,
    /// The rate at which the ring would go on carrying what it does.
    pub fair: f64,
    pub cause: Cause,
}

/// What is known of why updates are late.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    /// The ring has no quorum, which no rate would mend.
    Stall,
    Unknown,
    /// Far more is sent than usual, or the sponsor's other connections have a rate already.
    Load,
}

impl Listener {
    pub fn new(now: Instant, group: Group, project: ProjectId, author: PublicKey) -> Self {
        Self {
            group,
            project,
            last_update: (author, now),
            sharers: 1,
            rate: None,
            is_beside_a_rate: false,
            part: 1.0,
            since: now,
            told: None,
            told_at: now,
            on_time: now,
            strained: now,
            refused: 0.0,
            offended: None,
        }
    }

    /// Computes the rate anew. That was last done `passed` ago.
    pub fn adjust(&mut self, now: Instant, passed: Duration, signal: &Signal) {
        let Signal { lateness, target, fair, cause } = *signal;
        if lateness <= target || cause == Cause::Stall || passed > LASTING {
            self.on_time = now;
        }
        if lateness > TARGET / 2 || self.rate.is_none() {
            self.strained = now;
        }
        let fair = (fair / f64::from(self.sharers)).max(1.0);
        let wanted = target.div_duration_f64(lateness).powf(GAIN).clamp(LEAST_PART, MOST_PART);
        let is_due = match cause {
            Cause::Stall => false,
            Cause::Unknown => now.since(self.on_time) >= LASTING,
            Cause::Load => lateness > target / 5,
        };
        if self.rate.is_some() {
            // An empty queue does not show how much room there is, so the multiple at most doubles in a step.
            let step = passed.div_duration_f64(TARGET * 2).min(1.0);
            self.part += (wanted.min(2.0 * self.part.max(1.0)) - self.part) * step;
        } else {
            (self.part, self.since) = (wanted.min(1.0), now);
        }
        self.refused =
            self.rate.map_or(0.0, |rate| (self.refused - 2.0 * rate * passed.as_secs_f64()).max(0.0));
        let is_limited = if self.rate.is_some() { now.since(self.strained) < LASTING } else { is_due };
        self.rate = if is_limited { Some(fair * self.part) } else { None };
    }

    /// An update has been refused, which spent this long on its way. Returns whether the connection ignores the rate.
    pub fn on_refused(&mut self, now: Instant, weight: usize, on_the_way: Duration) -> bool {
        let has_heard = self.rate.is_some() && now.since(self.since) > LASTING + on_the_way;
        if has_heard {
            self.refused += weight as f64;
        }
        if self.refused > FORGIVEN || self.offended.is_some() {
            self.offended = Some(now);
        }
        self.offended.is_some()
    }

    /// The word to push to the client, if the last one is far off or about to lapse. A push costs a good part of what an update does, so there is
    /// at most one for each update that the rate allows.
    pub fn push(&mut self, now: Instant) -> Option<u32> {
        let is_spaced = self.word().zip(self.told).is_none_or(|(rate, told)| {
            now.since(self.told_at).as_secs_f64() * rate.max(told) >= ENTRY_WEIGHT as f64
        });
        let is_old = self.word().is_some() && now.since(self.told_at) >= LASTING * 5;
        if is_old || is_spaced && self.differs_by(WORTH_A_PUSH) { Some(self.tell(now)) } else { None }
    }

    /// The word to give in reply to an update. A client forgets a word that is not repeated.
    pub fn reply(&mut self, now: Instant) -> Option<u32> {
        let is_old = self.word().is_some() && now.since(self.told_at) >= LASTING * 2;
        if is_old || self.differs_by(WORTH_A_REPLY) { Some(self.tell(now)) } else { None }
    }

    fn differs_by(&self, factor: f64) -> bool {
        match (self.word(), self.told) {
            (Some(rate), Some(told)) => rate > told * factor || told > rate * factor,
            (rate, told) => rate.is_some() != told.is_some(),
        }
    }

    fn word(&self) -> Option<f64> {
        match self.rate {
            None if self.is_beside_a_rate => Some(u32::MAX.into()),
            rate => rate,
        }
    }

    fn tell(&mut self, now: Instant) -> u32 {
        (self.told, self.told_at) = (self.word(), now);
        self.word().map_or(0, |rate| (rate as u32).max(1))
    }
}
