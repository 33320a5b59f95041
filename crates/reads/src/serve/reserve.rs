//! The places for reads that must wait once a ring's ordinary places are all taken.
//!
//! Those are first come, first served, so one reader can take them all. Here each user, and each sponsor, has only a
//! few, so that the others still get in.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_machine::Link;
use keel_machine::admission::KnownUser;
use keel_proof::PublicKey;

const PLACES: usize = 8192;
const SPONSOR_PLACES: usize = 1024;
const USER_PLACES: usize = 256;
/// Readers without a right, as those of the catalog usually are, share this many. Each connection has a few of them.
const STRANGERS_PLACES: usize = 2048;
const CONNECTION_PLACES: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Holder {
    All,
    Sponsor(PublicKey),
    User(PublicKey),
    Strangers,
    Connection(u64),
}

/// A holder has as many places as there are clones of its `Arc` outside this map.
#[derive(Default)]
pub struct Reserve(BTreeMap<Holder, Arc<()>>);

/// Dropping it frees the place.
pub struct Place {
    _counted: [Arc<()>; 3],
}

impl Reserve {
    /// `user` is `None` for a reader who has no right.
    pub fn take(&mut self, link: Link, user: Option<KnownUser>) -> Option<Place> {
        let limits = match user {
            Some(user) => {
                [(Holder::Sponsor(user.sponsor), SPONSOR_PLACES), (Holder::User(user.key), USER_PLACES)]
            }
            None => {
                [(Holder::Strangers, STRANGERS_PLACES), (Holder::Connection(link.number), CONNECTION_PLACES)]
            }
        };
        let limits = [(Holder::All, PLACES), limits[0], limits[1]];
        let held = |holder| self.0.get(holder).map_or(0, |counted| Arc::strong_count(counted) - 1);
        if limits.iter().any(|(holder, most)| held(holder) >= *most) {
            return None;
        }
        if self.0.len() > 4 * PLACES {
            self.0.retain(|_, counted| Arc::strong_count(counted) > 1);
        }
        Some(Place { _counted: limits.map(|(holder, _)| Arc::clone(self.0.entry(holder).or_default())) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_user_sponsor_or_stranger_takes_the_whole_reserve() {
        let (mut reserve, key) = (Reserve::default(), |number: usize| PublicKey([number as u8; 32]));
        let mut take = |connection: usize, user: Option<(usize, usize)>| {
            let user = user.map(|(user, sponsor)| KnownUser { key: key(user), sponsor: key(sponsor) });
            reserve.take(Link { number: connection as u64, key: key(0) }, user)
        };
        let mut held = Vec::new();
        for number in 0..2 * PLACES {
            held.extend([take(number, Some((0, 0))), take(0, Some((100 + number % 100, 1))), take(0, None)]);
        }
        assert!([Some((1, 0)), Some((2, 2)), None].into_iter().all(|user| take(1, user).is_some()));
        assert!(take(0, Some((0, 0))).is_none());
        held.clear();
        assert!(take(0, Some((0, 0))).is_some());
    }
}
