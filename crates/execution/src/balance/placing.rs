//! What the catalog remembers from [`Ruleset::V3`](keel_proof::Ruleset::V3) on, to place whole rings by their
//! lasting load.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{NextMember, RingId, Time};

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Placing {
    pub troughs: BTreeMap<RingId, Troughs>,
    /// The members that each moving ring is to end with. It takes several handovers to get there (rule M5).
    pub destinations: BTreeMap<RingId, Vec<NextMember>>,
}

/// A ring's recent rates that are lower than all later ones, each with the time until which it held. The oldest is first.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Troughs(Vec<(u32, Time)>);

impl Default for Troughs {
    fn default() -> Self {
        Self(vec![(0, Time(0))])
    }
}

impl Troughs {
    /// The rate that the ring has kept up for the whole span.
    pub fn lasting(&self) -> u32 {
        self.0.first().map_or(0, |(rate, _)| *rate)
    }

    pub fn take_in(&mut self, rate: u32, now: Time, span: Duration) {
        // The last rate counts until now, so that a gap in the measurements makes no surge last.
        if let Some((_, until)) = self.0.last_mut() {
            *until = now;
        }
        self.0.retain(|(earlier, until)| *earlier < rate && *until <= now && now.since(*until) < span);
        self.0.push((rate, now));
    }

    /// What each half of a split is assumed to have kept up. The load has lasted once, and need not do so again.
    pub fn halved(&self) -> Self {
        Self(self.0.last().map(|(rate, until)| (rate / 2, *until)).into_iter().collect())
    }
}
