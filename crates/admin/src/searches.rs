//! Telling content that is slow to arrive from content that no server has.
//!
//! A member that lacks content searches for it again and again, and says what it lacks only as each search ends. Meanwhile
//! it reports the bytes that it has found, on its own disk too. So content is arriving if that figure reaches a new height.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_proof::{RingId, ServerId, Time};
use keel_wire::admin::Holdings;

use crate::{Progress, Stage};

/// How long nothing may arrive before content counts as gone. A member searches for what it lacks twice a minute.
pub(crate) const SEARCH_PATIENCE: Duration = Duration::from_secs(120);

pub(crate) type AllHoldings = BTreeMap<ServerId, (Holdings, Duration)>;

#[derive(Default)]
pub(crate) struct Searches {
    /// The most MiB that each member has found.
    found: BTreeMap<(RingId, ServerId), u64>,
    /// The members that have been seen between two searches since anything last arrived.
    ended: BTreeSet<(RingId, ServerId)>,
    /// Since when content has been lacking, and none has arrived.
    fruitless_since: Option<Time>,
}

impl Progress {
    /// How many MiB the copy or search that is under way has found. It counts only up to twice the expected size, so that
    /// a liar cannot go on for ever.
    pub(crate) fn found(&self, holdings: &AllHoldings) -> Option<u64> {
        let copy = holdings.get(&self.server)?.0.rings.iter().find(|held| held.ring == self.ring)?.copy?;
        Some(copy.bytes.min(self.bytes.saturating_mul(2)) >> 20)
    }
}

impl Searches {
    /// Takes in one survey. Returns whether any content has arrived.
    pub fn note(&mut self, now: Time, all: &[Progress], holdings: &AllHoldings) -> bool {
        let mut has_arrived = false;
        for progress in all {
            let (seat, is_lacking) =
                ((progress.ring, progress.server), matches!(progress.stage, Stage::Lacking(_)));
            let most = self.found.entry(seat).or_default();
            match progress.found(holdings) {
                Some(found) if found > *most => (*most, has_arrived) = (found, true),
                None if is_lacking => _ = self.ended.insert(seat),
                _ => {}
            }
            self.fruitless_since = self.fruitless_since.or(is_lacking.then_some(now));
        }
        if has_arrived {
            (self.ended, self.fruitless_since) = Default::default();
        }
        has_arrived
    }

    /// Whether each of these members that still needs content has searched for it in vain.
    pub fn have_failed(&self, now: Time, all: &[Progress]) -> bool {
        let mut needy = all.iter().filter(|it| matches!(it.stage, Stage::Copying(_) | Stage::Lacking(_)));
        self.fruitless_since.is_some_and(|since| now.since(since) > SEARCH_PATIENCE)
            && needy.all(|it| self.ended.contains(&(it.ring, it.server)))
    }
}
