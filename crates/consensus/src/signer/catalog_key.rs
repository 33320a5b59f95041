//! The key that a server votes with in the catalog. Each follows from the one before by a hash, so the log
//! holds one seed, and whoever steals it learns nothing of the epochs that have ended.

use std::iter;

use keel_proof::limits::KEYS_AHEAD;
use keel_proof::{Epoch, EpochChain, Hash, SecretKey, ServerId};

pub(crate) struct CatalogKey {
    /// The oldest that we still have, and then those that follow it.
    keys: Vec<SecretKey>,
    /// The catalog's newest epoch, if we sit in it under the oldest key.
    pub seated_in: Option<Epoch>,
}

impl CatalogKey {
    pub fn new(oldest: SecretKey) -> Self {
        Self {
            keys: iter::successors(Some(oldest), |key| Some(after(key))).take(1 + KEYS_AHEAD).collect(),
            seated_in: None,
        }
    }

    pub fn current(&self) -> &SecretKey {
        &self.keys[0]
    }

    /// For a replica in a later epoch.
    pub fn next(&self) -> &SecretKey {
        &self.keys[1]
    }

    pub fn all(&self) -> &[SecretKey] {
        &self.keys
    }

    /// Drops each key whose last epoch has ended, and says whether there was one.
    pub fn follow(&mut self, me: ServerId, catalog: &EpochChain) -> bool {
        let (before, mut seated) = (self.current().public(), false);
        for committee in (0..).map(Epoch).map_while(|epoch| catalog.committee_at(epoch)) {
            let named = committee.member(me).ok().map(|member| member.voting);
            let place = self.keys.iter().position(|key| Some(key.public()) == named);
            if let oldest @ 1.. = place.unwrap_or(usize::from(seated)) {
                *self = Self::new(self.keys[oldest].clone());
            }
            seated = place.is_some();
        }
        self.seated_in = seated.then_some(catalog.committee().epoch);
        self.current().public() != before
    }
}

fn after(key: &SecretKey) -> SecretKey {
    SecretKey::from_seed(Hash::of("keel/catalog-key/1", &key.seed()).0)
}
