//! Which of a site's secondaries serve which ring. Every client and server computes the same result by itself.
//!
//! The method is rendezvous hashing with bounded loads. Each ring ranks the secondaries by hash, and its first choice
//! is the best ranked among the secondaries that have the fewest rings so far. With hashing alone, 29% of sites would
//! divide eight rings between two secondaries six to two, or worse.
//!
//! The work grows with rings times secondaries, and even a command that saves one file does it for every site. So
//! each pair costs one multiplication, and a ring is ranked in full only when it is asked for.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use crate::{Directory, Hash, RingId, Role, ServerId, SiteId};

/// One site's ranking for every ring. [`Directory::placement`] keeps it.
#[derive(Clone, Debug)]
pub struct Placement {
    /// The site's secondaries, each with its hash.
    secondaries: Vec<(ServerId, u64)>,
    rings: BTreeMap<RingId, Ranking>,
}

#[derive(Clone, Debug)]
struct Ranking {
    hash: u64,
    first: ServerId,
    all: OnceLock<Vec<ServerId>>,
}

impl Placement {
    /// The empty placement, for a site that is not listed.
    pub(crate) fn none() -> &'static Self {
        static NONE: Placement = Placement { secondaries: Vec::new(), rings: BTreeMap::new() };
        &NONE
    }

    pub(crate) fn of(directory: &Directory, site: SiteId) -> Self {
        let here =
            directory.servers.values().filter(|server| server.site == site && server.role == Role::Secondary);
        let secondaries =
            Vec::from_iter(here.map(|server| (server.id, short_hash("keel/placement/server", server.id.0))));
        // Rings of each size are spread over the secondaries separately, since most projects choose the same f.
        let mut least_loaded = BTreeMap::<usize, Vec<_>>::new();
        let rings = directory.rings.iter().filter_map(|(&ring, founders)| {
            let size = if ring == RingId::CATALOG { 0 } else { founders.members.len() };
            let (hash, open) =
                (short_hash("keel/placement/ring", ring.0), least_loaded.entry(size).or_default());
            if open.is_empty() {
                open.clone_from(&secondaries);
            }
            let best = (0..open.len()).min_by_key(|at| score(hash, open[*at]))?;
            Some((ring, Ranking { hash, first: open.swap_remove(best).0, all: OnceLock::new() }))
        });
        Self { rings: rings.collect(), secondaries }
    }

    /// All the site's secondaries, in the order in which to ask them. A child ring has its parent's ranking, since
    /// those secondaries hold its state already, and learn of the split by following the parent.
    pub fn ranked(&self, ring: RingId) -> &[ServerId] {
        let Some(Ranking { hash, first, all }) = self.rings.get(&ring.founded()) else { return &[] };
        all.get_or_init(|| {
            let mut ranked = self.secondaries.clone();
            ranked.sort_unstable_by_key(|server| (server.0 != *first, score(*hash, *server)));
            ranked.iter().map(|(id, _)| *id).collect()
        })
    }

    /// The secondaries that follow the ring even when nobody reads it. The others follow it on demand, and decline
    /// reads until they have copied it.
    pub fn followers(&self, ring: RingId) -> &[ServerId] {
        let ranked = self.ranked(ring);
        if ring == RingId::CATALOG { ranked } else { &ranked[..ranked.len().div_ceil(2).min(2)] }
    }
}

fn short_hash(domain: &str, id: impl Into<u64>) -> u64 {
    u64::from_le_bytes(Hash::of(domain, &id.into()).0[..8].try_into().expect("a hash has eight bytes"))
}

/// A secondary's rank for a ring, where the lowest is the best. Both numbers are hashes already, so the low half of
/// their product serves as a hash.
fn score(ring: u64, (id, server): (ServerId, u64)) -> (u64, ServerId) {
    ((ring | 1).wrapping_mul(server), id)
}
