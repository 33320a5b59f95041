//! One user of a client: the user's key, the delegation for the client's links, and the user's floor in each ring.

use std::cmp::{Reverse, max_by_key};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::content::Content;
use keel_proof::limits::REQUEST_LIFETIME;
use keel_proof::{
    Blob, ClusterId, Delegation, Entry, Epoch, Header, Height, Invalid, Key, Op, PublicKey, Receipt,
};
use keel_proof::{Certificate, Committee, Lineage, View};
use keel_proof::{Request, RequestKey, RingId, SecretKey, SignedRequest, Time};
use keel_wire::consensus::Update;
use parking_lot::Mutex;

use super::ClusterView;
use crate::private::envelope;
use crate::{Error, PrivacyError, Ticket};

/// How long a request is valid. It is half of what a ring allows, so that this machine's clock may be off by most
/// of a minute either way.
const LIFETIME: Duration = Duration::from_secs(REQUEST_LIFETIME.as_secs() / 2);

/// How many committees a floor names. It needs only those that the catalog has yet to announce, since no recovery drops
/// the others.
const ANCESTORS: usize = 8;

/// One user's key and floors. Clones are the same user, and share the floors.
#[derive(Clone)]
pub struct Session(Arc<Shared>);

struct Shared {
    key: SecretKey,
    cluster: ClusterId,
    delegation: Delegation,
    is_anonymous: bool,
    floors: Mutex<BTreeMap<RingId, Floor>>,
}

/// The newest header of one ring that a user has seen. The user's reads accept no older header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Floor {
    pub epoch: Epoch,
    pub height: Height,
    /// The view in which that header was certified, or the earliest if it was certified in several.
    pub view: View,
    /// The lineage of that epoch. `None` if the floor is from a profile that did not keep it.
    pub lineage: Option<Lineage>,
    /// The committee of that epoch, and then those before it, as far back as the client knew them.
    pub ancestry: [Option<Ancestor>; ANCESTORS],
    /// The first epoch in which the user is known to have seen two histories of the ring.
    pub forked: Option<Epoch>,
}

/// A committee that a floor descends from. Before a split, it is the parent ring's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Ancestor {
    pub ring: RingId,
    /// See [`Committee::name`].
    pub name: u64,
}

/// A signed update. However often it is submitted, it applies at most once.
#[derive(Clone, Debug)]
pub struct SignedUpdate {
    key: RequestKey,
    shared: Arc<Signed>,
}

#[derive(Debug)]
struct Signed {
    signed: SignedRequest,
    bytes: Blob,
    /// The latest receipts for the update's large content, so that a retry need not gather them again.
    receipts: Mutex<Vec<Receipt>>,
    /// When the upload of that content began, or else when the update was signed.
    upload_began: Mutex<Time>,
}

impl Session {
    pub fn new(key: SecretKey, cluster: ClusterId, link_key: &PublicKey) -> Self {
        let delegation = Delegation::new(&key, cluster, link_key);
        let is_anonymous = delegation.user == *link_key;
        Self(Arc::new(Shared { key, cluster, delegation, is_anonymous, floors: Mutex::default() }))
    }

    /// Whether the user's key is only that of the links, so that the delegation tells a server nothing.
    pub(crate) fn is_anonymous(&self) -> bool {
        self.0.is_anonymous
    }

    pub fn user(&self) -> PublicKey {
        self.0.delegation.user
    }

    pub(crate) fn secret(&self) -> &SecretKey {
        &self.0.key
    }

    pub fn delegation(&self) -> Delegation {
        self.0.delegation
    }

    /// Signs an update. `nonce` must differ between requests. `bytes` is the content of a save of one chunk. It is
    /// empty if there is no content, or if the ring already holds the content.
    pub fn prepare(
        &self,
        time: Time,
        nonce: u64,
        key: Key,
        op: Op,
        bytes: Blob,
    ) -> Result<SignedUpdate, Error> {
        let (cluster, author) = (self.0.cluster, self.user());
        let request = Request { cluster, author, expires: time + LIFETIME, nonce, key, op };
        request.check_shape().map_err(Error::Invalid)?;
        if request.key.project.is_private() && !is_fit_for_a_private_project(&request) {
            return Err(PrivacyError::Bypassed.into());
        }
        let carried = request.inline_content().or(request.large_content().filter(|_| !bytes.is_empty()));
        let matches_bytes = match carried {
            Some(Content { size, depth, .. }) => depth == 0 && size == bytes.len() as u64,
            None => bytes.is_empty(),
        };
        if !matches_bytes {
            return Err(Error::Invalid(Invalid::Content));
        }
        let (key, signed) = (request.request_key(), request.sign(&self.0.key));
        let (receipts, upload_began) = (Mutex::default(), Mutex::new(time));
        Ok(SignedUpdate { key, shared: Arc::new(Signed { signed, bytes, receipts, upload_began }) })
    }

    /// A new request for the same update as `refused`. Its nonce comes from the refused request's id, so every call
    /// gives the same successor.
    pub(crate) fn successor(&self, refused: &SignedUpdate) -> SignedUpdate {
        let nonce = u64::from_le_bytes(std::array::from_fn(|index| refused.key.id.0.0[index]));
        let request = Request { nonce, ..refused.request().clone() };
        let (key, signed) = (request.request_key(), request.sign(&self.0.key));
        let (bytes, receipts) = (refused.shared.bytes.clone(), refused.shared.receipts.lock().clone());
        let (receipts, upload_began) = (Mutex::new(receipts), Mutex::new(refused.upload_began()));
        SignedUpdate { key, shared: Arc::new(Signed { signed, bytes, receipts, upload_began }) }
    }

    pub fn floor(&self, ring: RingId) -> Floor {
        self.0.floors.lock().get(&ring).copied().unwrap_or_default()
    }

    pub fn floors(&self) -> BTreeMap<RingId, Floor> {
        self.0.floors.lock().clone()
    }

    /// Whether the user has a floor in any child ring for which `unknown` is true.
    pub(crate) fn saw_child_ring(&self, unknown: impl Fn(RingId) -> bool) -> bool {
        self.0.floors.lock().range(RingId::FIRST_CHILD_RING..).any(|(ring, _)| unknown(*ring))
    }

    pub fn raise(&self, ring: RingId, floor: Floor) {
        self.0.floors.lock().entry(ring).or_default().raise(floor);
    }

    /// Gives up the floor in this ring, unless it is another by now.
    pub(crate) fn forget(&self, ring: RingId, floor: Floor) {
        self.0.floors.lock().retain(|of, kept| (*of, *kept) != (ring, floor));
    }

    /// Raises the floor to a header that the client has verified.
    pub(crate) fn saw(&self, certificate: &Certificate, cluster_view: &ClusterView) {
        let Header { ring, epoch, height, .. } = certificate.header;
        let (view, lineage) = (certificate.view, Some(cluster_view.lineage(ring, epoch)));
        let floor = Floor { epoch, height, view, lineage, ..Floor::default() };
        self.raise(ring, floor.with_ancestry(|epoch| cluster_view.rings[&ring].ancestor(epoch)));
    }
}

/// Whether the request may go to a private project: its metadata is encrypted, and it does not change rights
/// without the keyring. Every request with content has metadata, so this check covers content too.
fn is_fit_for_a_private_project(request: &Request) -> bool {
    request.metadata().is_none_or(envelope::is_sealed) && !matches!(request.op.unguarded(), Op::Share { .. })
}

impl Floor {
    pub fn raise(&mut self, other: Self) {
        // The higher of two histories may be the one that goes on, so the fork is noted, and the loss is still reported.
        let forks = [self.forked, other.forked, self.fork_from(&other), other.fork_from(self)];
        let kept = max_by_key(*self, other, |floor| {
            (floor.epoch, floor.height, Reverse(floor.view), floor.lineage, floor.ancestry)
        });
        // A voided recovery leaves no cut to put a fork down to, so its lineage stays.
        let lineage = kept.lineage.and(self.lineage.max(other.lineage));
        *self = Self {
            height: self.height.max(other.height),
            forked: forks.into_iter().flatten().min(),
            lineage,
            ..kept
        };
    }

    /// An epoch in which this floor does not descend from what the other does.
    fn fork_from(&self, other: &Self) -> Option<Epoch> {
        let bypassed = other.lineage.filter(|recovery| self.bypasses(*recovery)).map(|it| it.since);
        let differs =
            |(epoch, ours): &(Epoch, Ancestor)| other.ancestor(*epoch).is_some_and(|it| it != *ours);
        self.ancestors().filter(differs).map(|(epoch, _)| epoch).chain(bypassed).min()
    }

    pub(crate) fn with_ancestry(self, ancestor: impl Fn(Epoch) -> Option<Ancestor>) -> Self {
        let ancestry = std::array::from_fn(|back| ancestor(Epoch(self.epoch.0.checked_sub(back as u64)?)));
        Self { ancestry, ..self }
    }

    /// The committees that the floor names, with their epochs, the latest first.
    pub(crate) fn ancestors(&self) -> impl Iterator<Item = (Epoch, Ancestor)> {
        (0..=self.epoch.0).rev().zip(&self.ancestry).filter_map(|(epoch, it)| Some((Epoch(epoch), (*it)?)))
    }

    pub(crate) fn ancestor(&self, epoch: Epoch) -> Option<Ancestor> {
        *self.ancestry.get(usize::try_from(self.epoch.0.checked_sub(epoch.0)?).ok()?)?
    }

    /// Whether the floor is in an epoch that this recovery has dropped whole.
    pub(crate) fn bypasses(&self, recovery: Lineage) -> bool {
        self.lineage.is_some_and(|lineage| lineage.bypasses(self.epoch, recovery))
    }
}

impl Ancestor {
    pub(crate) fn of(committee: &Committee) -> Self {
        Self { ring: committee.ring, name: committee.name() }
    }
}

impl SignedUpdate {
    /// The request's id, and the expiry under which the ring keeps its outcome.
    pub fn request_key(&self) -> RequestKey {
        self.key
    }

    pub fn ticket(&self) -> Ticket {
        Ticket::new(&self.request().key, self.key)
    }

    pub fn request(&self) -> &Request {
        &self.shared.signed.request
    }

    /// The receipts must be sorted by server.
    pub fn set_receipts(&self, receipts: Vec<Receipt>) {
        *self.shared.receipts.lock() = receipts;
    }

    pub(crate) fn upload_began(&self) -> Time {
        *self.shared.upload_began.lock()
    }

    pub(crate) fn set_upload_began(&self, time: Time) {
        *self.shared.upload_began.lock() = time;
    }

    pub(crate) fn has_receipts(&self) -> bool {
        !self.shared.receipts.lock().is_empty()
    }

    /// The update's content, if the update carries it.
    pub(crate) fn chunk(&self) -> Option<Blob> {
        Some(self.shared.bytes.clone()).filter(|bytes| !bytes.is_empty())
    }

    pub fn update(&self) -> Update {
        let entry =
            Entry { signed: self.shared.signed.clone(), receipts: self.shared.receipts.lock().clone() };
        Update { entry, content: self.request().inline_content().and(self.chunk()).unwrap_or_default() }
    }
}
