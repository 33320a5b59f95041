//! A server's voting keys, and which of them it may sign with in each ring.
//!
//! Normally one key serves every ring but the catalog, so that one signature covers the votes of all rings. Two
//! events change that key, and they differ in who can cause them:
//!
//! - A ring names a key that the server lacks (rule R3). 2f+1 members of that ring can arrange this, so only that
//!   ring is offered another key, and the other rings keep theirs.
//! - The server is shown its own signature on a vote that its log lacks (rule R2). Nobody else can make that
//!   signature. All rings share the log, so any of them may have lost votes, and the server erases every key that
//!   it has.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{EpochChain, Hash, PublicKey, RingId, SecretKey, ServerId, VotingKeys};

use crate::signer::catalog_key::CatalogKey;

pub(crate) struct Keyring {
    /// The keys for all rings but the catalog, oldest first. Never empty. The last is the key that we offer for new
    /// epochs.
    keys: Vec<SecretKey>,
    /// False once a key has been made since the process started.
    newest_is_from_log: bool,
    pub catalog: CatalogKey,
    /// The key that each ring's newest epoch names for this server.
    named: BTreeMap<RingId, PublicKey>,
}

/// The keys as the vote log holds them.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Seeds {
    /// Oldest first.
    older: Vec<[u8; 32]>,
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
        self.older.iter().copied().chain([self.newest, self.catalog]).map(SecretKey::from_seed).collect()
    }
}

impl Keyring {
    pub fn new(Seeds { older, newest, catalog }: Seeds) -> Self {
        Self {
            keys: older.into_iter().chain([newest]).map(SecretKey::from_seed).collect(),
            newest_is_from_log: true,
            catalog: CatalogKey::new(SecretKey::from_seed(catalog)),
            named: BTreeMap::new(),
        }
    }

    pub fn seeds(&self) -> Seeds {
        let older = &self.keys[..self.keys.len() - 1];
        Seeds {
            older: older.iter().map(SecretKey::seed).collect(),
            newest: self.newest().seed(),
            catalog: self.catalog.current().seed(),
        }
    }

    pub fn newest(&self) -> &SecretKey {
        self.keys.last().expect("the newest key is never erased")
    }

    /// The key that we would bring to a later epoch of this ring.
    pub fn offer(&self, ring: RingId) -> &SecretKey {
        if ring == RingId::CATALOG { self.catalog.next() } else { self.newest() }
    }

    /// Notes which key a ring's newest epoch names for this server.
    pub fn follow(&mut self, me: ServerId, epoch_chain: &EpochChain) {
        match epoch_chain.committee().member(me) {
            Ok(member) => self.named.insert(epoch_chain.ring(), member.voting),
            Err(_) => self.named.remove(&epoch_chain.ring()),
        };
    }

    /// The key to sign with in this ring's newest epoch, if we have it.
    pub fn key_in(&self, ring: RingId) -> Option<&SecretKey> {
        self.usable_in(ring, *self.named.get(&ring)?)
    }

    /// Our secret key for this public key, if we have it and may use it in this ring.
    pub fn usable_in(&self, ring: RingId, public: PublicKey) -> Option<&SecretKey> {
        let of_catalog = (ring == RingId::CATALOG).then(|| self.catalog.current());
        self.keys.iter().chain(of_catalog).find(|key| key.public() == public)
    }

    pub fn newest_is_from_log(&self) -> bool {
        self.newest_is_from_log
    }

    /// Makes a new key to offer. The rings that name an older key are not affected.
    pub fn add_key(&mut self, entropy: Hash) {
        self.keys.push(derive("voting", &(entropy, self.newest().public())));
        self.newest_is_from_log = false;
    }

    /// Erases every key, the catalog's too, and makes new ones.
    pub fn replace_all(&mut self, entropy: Hash) {
        self.add_key(entropy);
        self.keys.drain(..self.keys.len() - 1);
        self.catalog = CatalogKey::new(derive("catalog", &(entropy, self.catalog.current().public())));
    }

    /// Erases the older keys that no ring names any more. Returns whether there were any.
    pub fn drop_unused(&mut self) -> bool {
        let before = self.keys.len();
        if before > 1 {
            let in_use = self.named.keys().filter_map(|ring| self.key_in(*ring)).chain([self.newest()]);
            let in_use = BTreeSet::from_iter(in_use.map(SecretKey::public));
            self.keys.retain(|key| in_use.contains(&key.public()));
        }
        self.keys.len() < before
    }
}

fn derive(kind: &str, entropy: &impl BorshSerialize) -> SecretKey {
    SecretKey::from_seed(Hash::of("keel/voting-key/1", &(entropy, kind)).0)
}
