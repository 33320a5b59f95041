//! Spreading one ring's reads, other than fresh reads, over several of the site's secondaries.
//!
//! A single secondary serves a ring best, since its cache stays warm. It reports that it is crowded well before it
//! becomes slow, and the client then also uses the next secondary in the site's ranking. Each user stays with one
//! secondary. Otherwise the user's floor would often be ahead of the next server asked.
//!
//! A secondary that falsely reports crowding loses readers, and at worst makes [`WIDEST`] secondaries follow the
//! ring.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{PublicKey, ServerId};

const WIDEST: usize = 8;
/// The least time between two widenings, so that the load on the other secondaries has time to fall.
const WIDENING: Duration = Duration::from_secs(2);
/// After each such period with no report of crowding, one secondary fewer is used.
const NARROWING: Duration = Duration::from_secs(30);

pub(crate) struct Spread {
    /// The first [`WIDEST`] secondaries in the site's ranking for the ring.
    secondaries: Vec<ServerId>,
    /// How many secondaries were in use at `last_crowded`.
    width: usize,
    last_crowded: Instant,
    next_widening: Instant,
}

impl Spread {
    pub fn over(ranked: &[ServerId]) -> Self {
        let (secondaries, now) = (ranked.iter().copied().take(WIDEST).collect(), Instant::default());
        Self { secondaries, width: 1, last_crowded: now, next_widening: now }
    }

    fn in_use(&self, now: Instant) -> &[ServerId] {
        let narrowings = (now.since(self.last_crowded).as_secs() / NARROWING.as_secs()) as usize;
        &self.secondaries[..self.width.saturating_sub(narrowings).max(1).min(self.secondaries.len())]
    }

    /// Returns the secondary that is taken into use, if any.
    pub fn on_crowded(&mut self, now: Instant, server: ServerId) -> Option<ServerId> {
        let in_use = self.in_use(now);
        if !in_use.contains(&server) {
            return None;
        }
        (self.width, self.last_crowded) = (in_use.len(), now);
        let next = self.secondaries.get(self.width).copied().filter(|_| self.next_widening <= now)?;
        (self.width, self.next_widening) = (self.width + 1, now + WIDENING);
        Some(next)
    }

    /// The secondary that this user asks first. `None` unless the reads are spread.
    pub fn choice_of(&self, now: Instant, user: &PublicKey) -> Option<ServerId> {
        let (in_use, draw) = (self.in_use(now), usize::from(u16::from_le_bytes([user.0[0], user.0[1]])));
        (in_use.len() > 1).then(|| in_use[draw % in_use.len()])
    }
}
