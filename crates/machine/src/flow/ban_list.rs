//! Peers that are banned for a limited time. The owner of a list decides what a ban means.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use keel_proof::ServerId;

use crate::Instant;

/// How long a server that was caught in any lie is asked last. Such a ban only affects which servers we ask or wait
/// for: every answer is verified, whoever gives it.
pub const LIAR_BAN: Duration = Duration::from_secs(64);

/// The doubling starts afresh once a peer has gone unbanned for this many times its last ban's length.
const FORGIVEN_AFTER: u32 = 8;

/// Remembers each key's latest ban, even after its end, until the key is [lifted](Self::lift).
#[derive(Clone)]
pub struct BanList<Key = ServerId>(BTreeMap<Key, Ban>);

#[derive(Clone, Copy)]
pub struct Ban {
    pub until: Instant,
    /// The ban's length.
    pub term: Duration,
}

impl<Key> Default for BanList<Key> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Key: Copy + Ord> BanList<Key> {
    /// Replaces any earlier ban of this key.
    pub fn ban(&mut self, now: Instant, key: Key, term: Duration) {
        self.0.insert(key, Ban { until: now + term, term });
    }

    /// Bans a repeat offender for twice its last term, within these bounds.
    pub fn ban_doubling(&mut self, now: Instant, key: Key, terms: RangeInclusive<Duration>) {
        let recent = self.latest(key).filter(|last| now.since(last.until) < last.term * FORGIVEN_AFTER);
        let doubled = recent.map_or(Duration::ZERO, |last| last.term * 2);
        self.ban(now, key, doubled.clamp(*terms.start(), *terms.end()));
    }

    /// Ends the key's ban, and forgets it.
    pub fn lift(&mut self, key: Key) {
        self.0.remove(&key);
    }

    pub fn contains(&self, now: Instant, key: Key) -> bool {
        now < self.until(key)
    }

    /// When the key's ban ends. Long ago, for a key that was never banned.
    pub fn until(&self, key: Key) -> Instant {
        self.latest(key).map(|ban| ban.until).unwrap_or_default()
    }

    pub fn latest(&self, key: Key) -> Option<Ban> {
        self.0.get(&key).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeat_offenders_term_doubles_until_it_has_long_behaved() {
        let (mut bans, seconds) = (BanList::default(), Duration::from_secs);
        let terms = [0, 1, 3, 7, 100].map(|at| {
            bans.ban_doubling(Instant(seconds(at)), 'a', seconds(1)..=seconds(5));
            bans.until('a').since(Instant(seconds(at))).as_secs()
        });
        assert_eq!(terms, [1, 2, 4, 5, 1]);
        assert!(bans.contains(Instant(seconds(100)), 'a') && !bans.contains(Instant(seconds(101)), 'a'));
        assert!(!bans.contains(Instant::default(), 'b'));
    }
}
