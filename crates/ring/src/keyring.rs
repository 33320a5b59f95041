//! A server's voting keys, and which of them it may sign with in each ring.
//!
//! As a rule one key serves every ring but the catalog, so that one signature covers the votes of all rings. A ring
//! whose log has lost a vote *retires* that key and is offered a new one. The other rings go on voting with the old
//! key until they too have changed to the new one, and then the old key is erased.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Hash, Lineage, PublicKey, RingId, SecretKey, ServerId, VotingKeys};

use crate::catalog_key::CatalogKey;

pub(crate) struct Keyring {
    /// Oldest first, and never empty. The last is the key that we offer, and no ring has retired it.
    keys: Vec<RingKey>,
    pub catalog: CatalogKey,
    /// The key that each ring's newest epoch names for this server.
    named: BTreeMap<RingId, PublicKey>,
}

struct RingKey {
    secret: SecretKey,
    retired_in: BTreeSet<RingId>,
    /// A key that was made since the process started cannot have signed a vote that the log lost before.
    is_from_log: bool,
}

/// The keys as the vote log holds them.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Seeds {
    /// Oldest first, each with the rings that have retired it.
    older: Vec<([u8; 32], BTreeSet<RingId>)>,
    newest: [u8; 32],
    catalog: [u8; 32],
}

impl From<&VotingKeys<SecretKey>> for Seeds {
    fn from(keys: &VotingKeys<SecretKey>) -> Self {
        Self { older: Vec::new(), newest: keys.rings.seed(), catalog: keys.catalog.seed() }
    }
}

impl Seeds {
    pub fn fresh(entropy: Hash) -> Self {
        Self::from(&VotingKeys::make(|kind| derive(kind, &entropy)))
    }

    pub fn keys(&self) -> Vec<SecretKey> {
        let older = self.older.iter().map(|(seed, _)| *seed);
        older.chain([self.newest, self.catalog]).map(SecretKey::from_seed).collect()
    }
}

impl Keyring {
    pub fn new(Seeds { older, newest, catalog }: Seeds) -> Self {
        let key = |(seed, retired_in)| RingKey {
            secret: SecretKey::from_seed(seed),
            retired_in,
            is_from_log: true,
        };
        Self {
            keys: older.into_iter().chain([(newest, BTreeSet::new())]).map(key).collect(),
            catalog: CatalogKey::new(SecretKey::from_seed(catalog)),
            named: BTreeMap::new(),
        }
    }

    pub fn seeds(&self) -> Seeds {
        let older = &self.keys[..self.keys.len() - 1];
        Seeds {
            older: older.iter().map(|key| (key.secret.seed(), key.retired_in.clone())).collect(),
            newest: self.newest().seed(),
            catalog: self.catalog.current().seed(),
        }
    }

    pub fn newest(&self) -> &SecretKey {
        &self.keys.last().expect("the newest key is never erased").secret
    }

    /// The key that we would bring to a later epoch of this ring.
    pub fn offer(&self, ring: RingId) -> &SecretKey {
        if ring == RingId::CATALOG { self.catalog.next() } else { self.newest() }
    }

    /// Notes which key a ring's newest epoch names for this server.
    pub fn follow(&mut self, me: ServerId, lineage: &Lineage) {
        match lineage.committee().member(me) {
            Ok(member) => self.named.insert(lineage.ring(), member.voting),
            Err(_) => self.named.remove(&lineage.ring()),
        };
    }

    /// The key to sign with in this ring's newest epoch, if we have it and the ring has not retired it.
    pub fn key_in(&self, ring: RingId) -> Option<&SecretKey> {
        self.usable_in(ring, *self.named.get(&ring)?)
    }

    pub fn usable_in(&self, ring: RingId, public: PublicKey) -> Option<&SecretKey> {
        let unretired = self.keys.iter().filter(|key| !key.retired_in.contains(&ring)).map(|key| &key.secret);
        let of_catalog = (ring == RingId::CATALOG).then(|| self.catalog.current());
        unretired.chain(of_catalog).find(|key| key.public() == public)
    }

    /// Whether this ring should change to our newest key: we lack the key that it names, or some ring has retired it.
    pub fn needs_change(&self, ring: RingId) -> bool {
        self.key_in(ring).is_none_or(|used| {
            self.keys.iter().any(|key| key.secret.public() == used.public() && !key.retired_in.is_empty())
        })
    }

    /// This ring's log has lost a vote, so no key that came from the log may sign in this ring again.
    pub fn retire_in(&mut self, ring: RingId, entropy: Hash) {
        for key in self.keys.iter_mut().filter(|key| key.is_from_log) {
            key.retired_in.insert(ring);
        }
        if self.keys.last().is_some_and(|newest| newest.is_from_log) {
            self.add_key(entropy);
        }
        if ring == RingId::CATALOG {
            self.replace_catalog_key(entropy);
        }
    }

    /// Makes a new key to offer. The rings that name an older key are not affected.
    pub fn add_key(&mut self, entropy: Hash) {
        let secret = derive("voting", &(entropy, self.newest().public()));
        self.keys.push(RingKey { secret, retired_in: BTreeSet::new(), is_from_log: false });
    }

    /// For a server that has left its last ring.
    pub fn replace_all(&mut self, entropy: Hash) {
        self.add_key(entropy);
        self.replace_catalog_key(entropy);
    }

    fn replace_catalog_key(&mut self, entropy: Hash) {
        self.catalog = CatalogKey::new(derive("catalog", &(entropy, self.catalog.current().public())));
    }

    /// Drops the older keys that no ring signs with, and says whether there were any.
    pub fn drop_unused(&mut self) -> bool {
        let before = self.keys.len();
        if before > 1 {
            let in_use = self.named.keys().filter_map(|ring| self.key_in(*ring)).chain([self.newest()]);
            let in_use = BTreeSet::from_iter(in_use.map(SecretKey::public));
            self.keys.retain(|key| in_use.contains(&key.secret.public()));
        }
        self.keys.len() < before
    }
}

fn derive(kind: &str, entropy: &impl BorshSerialize) -> SecretKey {
    SecretKey::from_seed(Hash::of("keel/voting-key/1", &(entropy, kind)).0)
}
