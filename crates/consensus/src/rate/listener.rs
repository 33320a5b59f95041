//! One connection that saves to one project: the rate that it should keep to, and what it has been told.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{ProjectId, PublicKey};
use keel_wire::reply::Reply;

use super::{Group, LASTING, TARGET};

/// The bounds of a rate, as multiples of the fair one. Whoever sends under an eighth of that is never held back.
const LEAST_PART: f64 = 0.125;
const MOST_PART: f64 = 16.0;

/// A rate of this multiple or more holds hardly anyone back, so it ends even if some updates are late.
const LOOSE_PART: f64 = 2.0;

/// The multiple is the target over the lateness, to this power. With a higher one the rate swings.
const GAIN: f64 = 0.7;

/// A client is sent a rate unasked once it has changed by the first factor, and in reply to an update by the second.
const WORTH_A_PUSH: f64 = 2.0;
const WORTH_A_REPLY: f64 = 1.25;

pub(super) struct Listener {
    pub group: Group,
    pub project: ProjectId,
    /// The author of its last update, and when that came.
    pub last_update: (PublicKey, Instant),
    /// How many connections that author has lately used for the project.
    pub sharers: u32,
    /// In weight a second, for each user.
    pub rate: Option<f64>,
    /// The rate as a multiple of the fair one.
    pub part: f64,
    told: Option<f64>,
    told_at: Instant,
    /// When its updates were last on time, and when they were last nearly late.
    on_time: Instant,
    strained: Instant,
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
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cause {
    /// The ring has no quorum, which no rate would mend.
    Stall,
    Unknown,
    /// Far more is sent than usual.
    Surge,
    /// The sponsor's other connections have a rate already, at about this multiple of the fair one.
    Overload(f64),
}

impl Listener {
    pub fn new(now: Instant, group: Group, project: ProjectId, author: PublicKey) -> Self {
        Self {
            group,
            project,
            last_update: (author, now),
            sharers: 1,
            rate: None,
            part: 1.0,
            told: None,
            told_at: now,
            on_time: now,
            strained: now,
        }
    }

    /// Computes the rate anew. That was last done `passed` ago.
    pub fn adjust(&mut self, now: Instant, passed: Duration, signal: &Signal) {
        let Signal { lateness, target, fair, cause } = *signal;
        if lateness <= target || cause == Cause::Stall || passed > LASTING {
            self.on_time = now;
        }
        if lateness > TARGET / 2 && self.part < LOOSE_PART || self.rate.is_none() {
            self.strained = now;
        }
        let fair = (fair / f64::from(self.sharers)).max(1.0);
        let wanted = target.div_duration_f64(lateness).powf(GAIN).clamp(LEAST_PART, MOST_PART);
        let is_lasting = now.since(self.on_time) >= LASTING;
        let first_part = match cause {
            Cause::Overload(part) if part < LOOSE_PART => Some(part),
            Cause::Surge if lateness > target / 5 => Some(1.0),
            _ => is_lasting.then_some(1.0),
        };
        if self.rate.is_some() {
            // An empty queue does not show how much room there is, so the multiple at most doubles in a step.
            let step = passed.div_duration_f64(TARGET * 2).min(1.0);
            self.part += (wanted.min(2.0 * self.part.max(1.0)) - self.part) * step;
        } else {
            self.part = wanted.min(first_part.unwrap_or(1.0));
        }
        let is_limited =
            if self.rate.is_some() { now.since(self.strained) < LASTING } else { first_part.is_some() };
        self.rate = if is_limited { Some(fair * self.part) } else { None };
    }

    pub fn is_active(&self, now: Instant) -> bool {
        now.since(self.last_update.1) < LASTING * 2
    }

    /// The word to push to the client, if the last one is far off or about to lapse.
    pub fn push(&mut self, now: Instant) -> Option<Reply> {
        self.tell_if(now, LASTING * 5, WORTH_A_PUSH)
    }

    /// The word to give in reply to an update. A client forgets a word that is not repeated.
    pub fn reply(&mut self, now: Instant) -> Option<Reply> {
        self.told.and_then(|_| self.tell_if(now, LASTING, WORTH_A_REPLY))
    }

    /// The word that ends all of its connection's rates.
    pub fn lift(&mut self) -> Reply {
        self.told = None;
        self.word(0)
    }

    /// Some project of the connection has a rate. If this one has none, the client must be told so too.
    fn tell_if(&mut self, now: Instant, age: Duration, factor: f64) -> Option<Reply> {
        let rate = self.rate.unwrap_or(f64::MAX).min(u32::MAX.into());
        let is_near = self.told.is_some_and(|told| (told / factor..=told * factor).contains(&rate));
        if is_near && now.since(self.told_at) < age {
            return None;
        }
        (self.told, self.told_at) = (Some(rate), now);
        Some(self.word((rate as u32).max(1)))
    }

    fn word(&self, weight_per_s: u32) -> Reply {
        Reply::Rate { ring: self.group.0, project: self.project, weight_per_s }
    }
}
