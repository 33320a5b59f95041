//! One user of a client: their key, their pass for its links, and how far they have seen each ring.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::content::Content;
use keel_proof::limits::REQUEST_LIFETIME;
use keel_proof::{Blob, ClusterId, Entry, Epoch, Head, Height, Invalid, Key, Op, Pass, PublicKey, Receipt};
use keel_proof::{Request, RequestKey, RingId, SecretKey, Time};
use keel_wire::ring::Update;

use crate::Error;

/// Half of what a ring allows, so that this machine's clock may be off by most of a minute either way.
const LIFETIME: Duration = Duration::from_secs(REQUEST_LIFETIME.as_secs() / 2);

/// Clones are the same user, with the same floors.
#[derive(Clone)]
pub struct Session(Arc<Shared>);

struct Shared {
    key: SecretKey,
    cluster: ClusterId,
    pass: Pass,
    floors: Mutex<BTreeMap<RingId, Floor>>,
}

/// The newest head of one ring that a user has seen. No read of theirs accepts an older one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Floor {
    pub epoch: Epoch,
    pub height: Height,
}

/// A signed update. However often it is submitted, it applies at most once.
#[derive(Clone, Debug)]
pub struct Prepared {
    key: RequestKey,
    update: Arc<Update>,
}

impl Session {
    pub fn new(key: SecretKey, cluster: ClusterId, link_key: &PublicKey) -> Self {
        let pass = Pass::new(&key, cluster, link_key);
        Self(Arc::new(Shared { key, cluster, pass, floors: Mutex::default() }))
    }

    pub fn user(&self) -> PublicKey {
        self.0.pass.user
    }

    pub fn pass(&self) -> Pass {
        self.0.pass
    }

    /// Signs an update. `nonce` must differ between requests, and `inline` is the content of a small save.
    pub fn prepare(&self, time: Time, nonce: u64, key: Key, op: Op, inline: Blob) -> Result<Prepared, Error> {
        let (cluster, author) = (self.0.cluster, self.user());
        let request = Request { cluster, author, expires: time + LIFETIME, nonce, key, op };
        request.check_shape().map_err(Error::Invalid)?;
        if request.inline_content().map_or(0, |Content { size, .. }| size) != inline.len() as u64 {
            return Err(Error::Invalid(Invalid::Content));
        }
        let key = request.request_key();
        let entry = Entry { signed: request.sign(&self.0.key), receipts: Vec::new() };
        Ok(Prepared { key, update: Arc::new(Update { entry, content: inline }) })
    }

    pub fn floor(&self, ring: RingId) -> Floor {
        self.lock().get(&ring).copied().unwrap_or_default()
    }

    pub fn floors(&self) -> BTreeMap<RingId, Floor> {
        self.lock().clone()
    }

    pub fn raise(&self, ring: RingId, floor: Floor) {
        self.lock().entry(ring).or_default().raise(floor);
    }

    pub(crate) fn saw(&self, head: &Head) {
        self.raise(head.ring, Floor { epoch: head.epoch, height: head.height });
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<RingId, Floor>> {
        self.0.floors.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Floor {
    pub fn raise(&mut self, other: Self) {
        *self = Self { epoch: self.epoch.max(other.epoch), height: self.height.max(other.height) };
    }
}

impl Prepared {
    /// The request's id, and the expiry under which the ring keeps its outcome.
    pub fn request_key(&self) -> RequestKey {
        self.key
    }

    pub fn request(&self) -> &Request {
        &self.update.entry.signed.request
    }

    /// The same request, with the receipts for its large content, in rising order of server.
    pub fn with_receipts(mut self, receipts: Vec<Receipt>) -> Self {
        Arc::make_mut(&mut self.update).entry.receipts = receipts;
        self
    }

    pub(crate) fn update(&self) -> &Update {
        &self.update
    }
}
