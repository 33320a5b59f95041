//! One user of a client: the user's key, the delegation for the client's links, and the user's floors.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use keel_proof::call::Action;
use keel_proof::content::Content;
use keel_proof::limits::REQUEST_LIFETIME;
use keel_proof::state::{Mark, Past};
use keel_proof::{
    Blob, Certificate, ClusterId, Delegation, Entry, Invalid, Key, KeyRange, Op, PublicKey, Receipt,
};
use keel_proof::{
    Condition, Era, ProjectId, Request, RequestKey, RingId, SecretKey, SignedRequest, Time, VersionNumber,
};
use keel_wire::consensus::Update;
use parking_lot::Mutex;

use super::{Floor, Floors};
use crate::private::envelope;
use crate::{Error, PrivacyError, Ticket};

/// How long a request is valid. It is half of what a ring allows, so that this machine's clock may be off by most
/// of a minute either way.
const LIFETIME: Duration = Duration::from_secs(REQUEST_LIFETIME.as_secs() / 2);

/// One user's key and floors. Clones are the same user, and share the floors.
#[derive(Clone)]
pub struct Session(Arc<Shared>);

struct Shared {
    key: SecretKey,
    cluster: ClusterId,
    delegation: Delegation,
    /// See [`Session::read_catalog_as`].
    in_catalog: Mutex<Option<Delegation>>,
    is_anonymous: bool,
    /// Whether it accepts every loss by itself.
    is_forgetful: bool,
    /// The floors, and how often they have changed.
    floors: Mutex<(Floors, u64)>,
    has_signed: AtomicBool,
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
    /// Whether any call may have sent the request to a server.
    was_sent: AtomicBool,
}

impl Session {
    pub fn new(key: SecretKey, cluster: ClusterId, link_key: &PublicKey) -> Self {
        Self::with(key, cluster, link_key, false)
    }

    /// Whether it has signed any update.
    pub fn has_signed(&self) -> bool {
        self.0.has_signed.load(Ordering::Relaxed)
    }

    /// A session that acts for no person. It gives up a floor that is lost, since nobody could accept that for it.
    pub(crate) fn forgetful(link_key: &SecretKey, cluster: ClusterId) -> Self {
        Self::with(link_key.clone(), cluster, &link_key.public(), true)
    }

    fn with(key: SecretKey, cluster: ClusterId, link_key: &PublicKey, is_forgetful: bool) -> Self {
        let delegation = Delegation::new(&key, cluster, link_key);
        let is_anonymous = delegation.user == *link_key;
        Self(Arc::new(Shared {
            has_signed: AtomicBool::new(false),
            key,
            cluster,
            delegation,
            in_catalog: Mutex::default(),
            is_anonymous,
            is_forgetful,
            floors: Mutex::default(),
        }))
    }

    /// The same user, with a copy of her floors, of which it gives up any that is lost. Her own stay as they are.
    pub(crate) fn past_losses(&self) -> Self {
        self.apart(true)
    }

    /// The same user, with a copy of her floors.
    pub(crate) fn apart(&self, is_forgetful: bool) -> Self {
        Self(Arc::new(Shared {
            key: self.0.key.clone(),
            in_catalog: Mutex::new(*self.0.in_catalog.lock()),
            is_forgetful,
            floors: Mutex::new((self.floors(), 0)),
            has_signed: AtomicBool::new(false),
            ..*self.0
        }))
    }

    pub(crate) fn is_forgetful(&self) -> bool {
        self.0.is_forgetful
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

    /// From now on the session reads the catalog with another key's right (rule Q13).
    pub(crate) fn read_catalog_as(&self, other: Delegation) {
        *self.0.in_catalog.lock() = Some(other);
    }

    /// The delegation with which the session reads this project.
    pub fn delegation_in(&self, project: Option<ProjectId>) -> Delegation {
        let other = if project == Some(ProjectId::CATALOG) { *self.0.in_catalog.lock() } else { None };
        other.unwrap_or(self.0.delegation)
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
        self.refuse_dropped_numbers(&request)?;
        self.0.has_signed.store(true, Ordering::Relaxed);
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
        Ok(SignedUpdate {
            key,
            shared: Arc::new(Signed { signed, bytes, receipts, upload_began, was_sent: false.into() }),
        })
    }

    /// ⚠ A recovery of Keel 0.1 began no era, so the numbers that it dropped are used again, and no ring can tell which
    /// version is meant. A user who has yet to accept that loss may mean the dropped one.
    fn refuse_dropped_numbers(&self, request: &Request) -> Result<(), Error> {
        if !names_a_version_of_era_0(&request.op) {
            return Ok(());
        }
        let is_dropped = |it: &&Floor| it.mark.term == Floor::DROPPED && it.range.contains(&request.key);
        let lost = Vec::from_iter(self.0.floors.lock().0.iter().filter(is_dropped).cloned());
        lost.first().map(Floor::family).map_or(Ok(()), |ring| Err(Error::Rewound { ring, lost }))
    }

    /// A new request for the same update as `refused`. Its nonce comes from the refused request's id, so every call
    /// gives the same successor.
    pub(crate) fn successor(&self, refused: &SignedUpdate) -> SignedUpdate {
        self.successor_as(refused, refused.request().op.clone())
    }

    /// ⚠ `op` must follow from the refused request and its outcome alone, or the request could have two successors.
    pub(crate) fn successor_as(&self, refused: &SignedUpdate, op: Op) -> SignedUpdate {
        let nonce = u64::from_le_bytes(std::array::from_fn(|index| refused.key.id.0.0[index]));
        let request = Request { nonce, op, ..refused.request().clone() };
        let (key, signed) = (request.request_key(), request.sign(&self.0.key));
        let (bytes, receipts) = (refused.shared.bytes.clone(), refused.shared.receipts.lock().clone());
        let (receipts, upload_began) = (Mutex::new(receipts), Mutex::new(refused.upload_began()));
        // An earlier call may have made and sent the same successor.
        SignedUpdate {
            key,
            shared: Arc::new(Signed { signed, bytes, receipts, upload_began, was_sent: true.into() }),
        }
    }

    pub fn floors(&self) -> Floors {
        self.0.floors.lock().0.clone()
    }

    /// A number that rises whenever the floors change.
    pub fn floors_revision(&self) -> u64 {
        self.0.floors.lock().1
    }

    /// Whether this header is the last that the user has seen of its keys, so that a plain read would take it.
    pub fn is_at(&self, header: &Floor) -> bool {
        let is_same = |it: &Floor| (it.era, it.epoch, it.mark) == (header.era, header.epoch, header.mark);
        let floors = self.floors_in(&header.range);
        !floors.is_empty() && floors.iter().all(is_same)
    }

    pub(crate) fn floors_in(&self, range: &KeyRange) -> Vec<Floor> {
        self.0.floors.lock().0.meeting(range).cloned().collect()
    }

    /// One of the floors in this range. As `turn` counts up, each has its turn.
    pub(crate) fn mark_in(&self, range: &KeyRange, turn: u64) -> Option<Mark> {
        let (floors, _) = &*self.0.floors.lock();
        let at = turn.checked_rem(floors.meeting(range).count() as u64)?;
        floors.meeting(range).nth(at as usize).map(|floor| floor.mark)
    }

    pub fn raise(&self, floor: Floor) {
        self.change_floors(|floors| floors.raise(floor));
    }

    pub fn merge(&self, other: Floors) {
        self.change_floors(|floors| floors.merge(other));
    }

    /// Gives up the floors that an [`Error::Rewound`] names, and no others.
    pub fn accept_loss(&self, lost: &[Floor]) {
        lost.iter().for_each(|floor| self.change_floors(|floors| floors.accept_loss(floor.clone())));
    }

    /// Raises the floors to a header that the client has verified.
    pub(crate) fn saw(&self, certificate: &Certificate, past: &Past) {
        self.change_floors(|floors| {
            let is_raised = floors.saw(&certificate.header, past);
            if is_raised {
                floors.keep(certificate);
            }
            is_raised
        });
    }

    /// The certificate of the highest floor in this ring, if it has been kept.
    pub(crate) fn certificate(&self, ring: RingId) -> Option<Certificate> {
        self.0.floors.lock().0.certificate(ring).cloned()
    }

    fn change_floors(&self, change: impl FnOnce(&mut Floors) -> bool) {
        let (floors, revision) = &mut *self.0.floors.lock();
        *revision += u64::from(change(floors));
    }
}

/// Whether the request may go to a private project: its metadata is encrypted, and it removes nobody
/// without the keyring. Every request with content has metadata, so this check covers content too.
fn is_fit_for_a_private_project(request: &Request) -> bool {
    let is_bare_delete =
        matches!(&request.op, Op::Stage(it) if it.content.is_none() && it.metadata.is_empty());
    let needs_an_entry = match request.op.unguarded() {
        Op::Share { grants } => !matches!(grants[..], [(_, Some(_))]),
        _ => false,
    };
    (is_bare_delete || request.metadata().is_none_or(envelope::is_sealed)) && !needs_an_entry
}

fn names_a_version_of_era_0(op: &Op) -> bool {
    let is_one = |number: &VersionNumber| number.count() > 0 && number.era() == Era(0);
    let names_one = |condition: &Condition| matches!(condition, Condition::Version(number) if is_one(number));
    match op.plain() {
        Op::Save { condition, .. } | Op::Delete { condition } => names_one(condition),
        Op::Erase(number) => is_one(number),
        Op::DeleteFiles(files) => files.iter().any(|it| is_one(&it.version)),
        Op::Move(moves) => moves.iter().any(|it| is_one(&it.version) || is_one(&it.replaces)),
        Op::Call(call) => match &call.action {
            Action::Save { condition, .. }
            | Action::CompleteFromPart { condition, .. }
            | Action::Delete { condition }
            | Action::DeleteUnversioned { condition } => names_one(condition),
            Action::Erase(number) => is_one(number),
            Action::RollBack { latest, to } => is_one(latest) || is_one(to),
            _ => false,
        },
        _ => false,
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

    /// What the update costs its ring.
    pub(crate) fn weight(&self) -> usize {
        keel_execution::weight(&self.entry())
    }

    fn entry(&self) -> Entry {
        Entry { signed: self.shared.signed.clone(), receipts: self.shared.receipts.lock().clone() }
    }

    pub(crate) fn was_sent(&self) -> bool {
        self.shared.was_sent.load(Ordering::SeqCst)
    }

    /// The update as it is sent. This is the only way to its signature, so from now on it may apply.
    pub fn update(&self) -> Update {
        self.shared.was_sent.store(true, Ordering::SeqCst);
        Update {
            entry: self.entry(),
            content: self.request().inline_content().and(self.chunk()).unwrap_or_default().into(),
        }
    }
}
