//! What one sponsor's users have lately had certified in one ring, and how long those of their updates that we held took.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_execution::ENTRY_WEIGHT;
use keel_machine::Instant;
use keel_machine::flow::Rate;
use keel_proof::{ProjectId, PublicKey};

use super::{LASTING, LEAST_BACKLOG, TARGET};

/// Who the users are changes more slowly than how much they send. So their parts are remembered for this many seconds.
const USERS_MEMORY_S: f64 = 4.0;

/// A ring may be able to certify this many times what it has.
const HOPE: f64 = 3.0;

/// A rate that is measured may be wrong by about this weight a second.
const NOISE: f64 = 8.0 * ENTRY_WEIGHT as f64;

#[derive(Default)]
pub(super) struct Usage {
    certified: Rate,
    /// The fading weight of each user in each project, with the sum of those and of their squares.
    users: BTreeMap<(ProjectId, PublicKey), f64>,
    sum: f64,
    squares: f64,
    /// The weight that has left our pool with an outcome.
    settled: Rate,
    /// When some last did, or the pool last held none of theirs.
    moved: Instant,
    /// The times for which updates were held since the last look, and their number.
    held_for: (Duration, u32),
    /// How much longer than it should an update takes, from our pool to its certificate.
    pub lateness: Duration,
    /// The weight in our pool.
    pub held: usize,
    /// If some connections have a rate for these users: the mean of their multiples of the fair one.
    pub part: Option<f64>,
}

impl Usage {
    pub fn on_certified(&mut self, now: Instant, user: (ProjectId, PublicKey), weight: usize) {
        self.certified.add(now, weight);
        let (used, weight) = (self.users.entry(user).or_default(), weight as f64);
        self.squares += weight * (2.0 * *used + weight);
        self.sum += weight;
        *used += weight;
    }

    pub fn on_settled(&mut self, now: Instant, weight: usize, held_for: Duration) {
        self.settled.add(now, weight);
        self.moved = now;
        self.held_for = (self.held_for.0 + held_for, self.held_for.1 + 1);
    }

    /// Brings `lateness` up to date, now that the pool holds this weight of theirs. `fading` is what is left of an old figure.
    pub fn look(&mut self, now: Instant, held: usize, on_time: Duration, fading: f64) {
        if self.held == 0 {
            self.moved = now;
        }
        self.held = held;
        let (time, count) = std::mem::take(&mut self.held_for);
        let measured = match time.checked_div(count) {
            Some(mean) => (self.lateness + mean.saturating_sub(on_time)) / 2,
            None => self.lateness.mul_f64(fading).max(now.since(self.moved).saturating_sub(on_time)),
        };
        // The last of a backlog have waited longest, when a new update would no longer wait at all.
        let to_clear = (held as f64 + NOISE / 2.0) / self.settled.per_second(now).max(1.0);
        self.lateness =
            measured.min(Duration::from_secs_f64(to_clear).saturating_sub(on_time).max(TARGET / 8));
    }

    /// How late the updates that we hold will be, even if the ring can do several times what it has done. Their certificates
    /// would show that only when many more had been sent.
    pub fn foreseen(&self, now: Instant, on_time: Duration) -> Duration {
        let hoped = (self.settled.per_second(now) + NOISE) * HOPE;
        Duration::from_secs_f64(self.held as f64 / hoped).saturating_sub(on_time)
    }

    /// The weight a second that these users ask for, as far as we can see.
    fn demand(&self, now: Instant) -> f64 {
        self.certified.per_second(now) + self.held as f64 / TARGET.as_secs_f64()
    }

    /// Lets the users' parts fade for this long. Returns whether any is left.
    pub fn fade(&mut self, time: Duration) -> bool {
        let left = (-time.as_secs_f64() / USERS_MEMORY_S).exp();
        self.users.retain(|_, used| {
            *used *= left;
            *used > ENTRY_WEIGHT as f64 / 16.0
        });
        self.sum = self.users.values().sum();
        self.squares = self.users.values().map(|used| used * used).sum();
        !self.users.is_empty()
    }

    /// Among how many equal users the sponsor's weight would be spread as it is. If each sends no more than a share divided
    /// by this, they send no more than the share together.
    fn heavy_users(&self) -> f64 {
        (self.sum * self.sum / self.squares.max(1.0)).max(1.0)
    }
}

/// What all sponsors have certified, in all of a server's rings, as weight a second.
#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    pub all: f64,
    /// The weight in our pools.
    pub held: f64,
    /// What the heaviest sponsor has in one ring. If that were everyone's limit, the rings would carry what they do.
    heaviest: f64,
    /// The highest [demand](Usage::demand).
    most_demand: f64,
}

impl Totals {
    /// The rate for each of a sponsor's users at which the rings would go on carrying what they do. Users send at random times,
    /// so it would hold back some of a sponsor's who is far under her share. Hers is that much higher.
    pub fn fair_for(&self, now: Instant, usage: &Usage) -> f64 {
        let lightness = (self.most_demand / (2.0 * (usage.demand(now) + NOISE))).max(1.0);
        self.heaviest * lightness / usage.heavy_users()
    }

    pub fn of<'a>(now: Instant, usages: impl Iterator<Item = &'a Usage>) -> Self {
        let mut totals = Self::default();
        let mut sum = 0.0;
        let mut squares = 0.0;
        for usage in usages {
            let certified = usage.certified.per_second(now);
            totals.all += certified;
            totals.held += usage.held as f64;
            totals.heaviest = totals.heaviest.max(certified - NOISE);
            totals.most_demand = totals.most_demand.max(usage.demand(now));
            sum += usage.sum;
            squares += usage.sum * usage.sum;
        }
        // Among sponsors who save seldom, the highest rate is only noise.
        totals.heaviest = totals.heaviest.max(totals.all * squares / f64::max(sum * sum, 1.0));
        // Rings that have done next to nothing have not shown that they could do no more.
        totals.heaviest = totals.heaviest.max(LEAST_BACKLOG / LASTING.as_secs_f64() - totals.all);
        totals
    }
}
