//! How a site's secondaries share the rings. Clients and servers work it out alike, asking no one.
//!
//! It is rendezvous hashing with bounded loads: a ring ranks the secondaries by hash, and its first choice
//! is the best of those that have the fewest rings so far. Hashing alone splits eight rings between two
//! secondaries six to two, or worse, at 29% of sites.

use std::collections::BTreeMap;

use crate::{Directory, Hash, RingId, Role, ServerId, SiteId};

/// One site's ranking for every ring. Keep it until the directory changes.
#[derive(Clone, Debug, Default)]
pub struct Placement(BTreeMap<RingId, Vec<ServerId>>);

impl Placement {
    pub fn of(directory: &Directory, site: SiteId) -> Self {
        let here = directory.servers.values().filter(|server| server.site == site);
        let secondaries: Vec<_> =
            here.filter(|server| server.role == Role::Secondary).map(|server| server.id).collect();
        // Rings of each size are dealt out apart, since most projects choose the same f.
        let mut loads = BTreeMap::<(usize, ServerId), u32>::new();
        let rankings = directory.rings.iter().map(|(&ring, founders)| {
            let size = if ring == RingId::CATALOG { 0 } else { founders.members.len() };
            let mut ranked = secondaries.clone();
            ranked.sort_by_cached_key(|server| Hash::of("keel/placement/1", &(ring, server)));
            let load = |at: &usize| loads.get(&(size, ranked[*at])).copied().unwrap_or(0);
            if let Some(first) = (0..ranked.len()).min_by_key(load) {
                ranked[..=first].rotate_right(1);
                *loads.entry((size, ranked[0])).or_default() += 1;
            }
            (ring, ranked)
        });
        Self(rankings.collect())
    }

    /// All the site's secondaries, the one to ask first at the front. An offshoot has its parent's, which
    /// hold its state already and learn of it by following the parent.
    pub fn ranked(&self, ring: RingId) -> &[ServerId] {
        self.0.get(&ring.founded()).map_or(&[], Vec::as_slice)
    }

    /// Those that follow the ring even when nobody reads it. The others follow it on demand, and decline
    /// reads until they have copied it.
    pub fn followers(&self, ring: RingId) -> &[ServerId] {
        let ranked = self.ranked(ring);
        if ring == RingId::CATALOG { ranked } else { &ranked[..ranked.len().div_ceil(2).min(2)] }
    }
}
