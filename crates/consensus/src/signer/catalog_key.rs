//! The key with which a server votes in the catalog, which is new in every epoch (rule E4). Each key is a hash of
//! the one before. So the vote log holds only one seed, and a thief who steals it cannot derive the keys of past
//! epochs.

use std::iter;

use keel_proof::limits::KEYS_AHEAD;
use keel_proof::{Epoch, EpochChain, Hash, SecretKey, ServerId};

pub(crate) struct CatalogKey {
    /// The oldest key that we still have, and then the next [`KEYS_AHEAD`] keys.
    keys: Vec<SecretKey>,
    /// The catalog's newest epoch, if that epoch's committee names [`Self::current`] as our key.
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

    /// The key to offer for the catalog's next epoch.
    pub fn next(&self) -> &SecretKey {
        &self.keys[1]
    }

    pub fn all(&self) -> &[SecretKey] {
        &self.keys
    }

    /// Erases each key whose epoch has ended, according to the catalog's epoch chain. Returns whether any key was
    /// erased.
    pub fn follow(&mut self, me: ServerId, catalog: &EpochChain) -> bool {
        let (before, mut seated) = (self.current().public(), false);
        for committee in catalog.committees() {
            let named = committee.member(me).ok().map(|member| member.voting);
            let place = self.keys.iter().position(|key| Some(key.public()) == named);
            // Move on to the key that this epoch names. If it names none of ours and the epoch before did, that
            // epoch's key is spent.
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
