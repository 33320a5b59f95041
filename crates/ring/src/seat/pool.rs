//! The valid requests that a member holds and has not yet seen certified.
//!
//! The leader takes them one user at a time, in turn, so a flood delays only its own user. The pool is
//! bounded, and when it is under pressure those who hold most of it are turned away first.

use std::collections::{BTreeMap, VecDeque};

use keel_machine::Instant;
use keel_proof::{PublicKey, RequestKey, Time};
use keel_wire::ring::Update;

const POOL_BYTES: usize = 96 * 1024 * 1024;

/// What a request costs beside its content.
const OVERHEAD_BYTES: usize = 2048;

/// Requests waiting for the leader, beyond which it says "busy" to users above their share. About a
/// tenth of a second's work: a longer queue would add waiting and no throughput.
const QUEUE: usize = 2048;

/// Every user may have this many requests here, whatever the load, and the leader is always timed on them.
pub(super) const GUARANTEED: usize = 2;

/// Requests from those with no right to write, which are owed a certified refusal and no more.
const STRANGERS: usize = 128;

pub(super) struct Pending {
    pub update: Update,
    pub stranger: bool,
    /// It came within its user's guaranteed share.
    pub guaranteed: bool,
    /// It is in a block of this view.
    pub proposed: bool,
}

#[derive(Default)]
pub(super) struct Pool {
    requests: BTreeMap<RequestKey, Pending>,
    held_by: BTreeMap<PublicKey, usize>,
    bytes: usize,
    strangers: usize,
    /// For the leader: each user's requests in order of arrival, and whose turn it is.
    queues: BTreeMap<PublicKey, VecDeque<RequestKey>>,
    turns: VecDeque<PublicKey>,
    queued: usize,
    /// For the others: requests still to be forwarded, and those on which the leader's clock runs.
    pub to_forward: VecDeque<(Instant, RequestKey)>,
    pub timed: VecDeque<(Instant, RequestKey)>,
}

impl Pending {
    fn author(&self) -> PublicKey {
        self.update.entry.signed.request.author
    }

    fn bytes(&self) -> usize {
        OVERHEAD_BYTES
            + self.update.content.len()
            + borsh::object_length(&self.update.entry).unwrap_or_default()
    }
}

impl Pool {
    pub fn get(&self, request: &RequestKey) -> Option<&Pending> {
        self.requests.get(request)
    }

    pub fn get_mut(&mut self, request: &RequestKey) -> Option<&mut Pending> {
        self.requests.get_mut(request)
    }

    pub fn keys(&self) -> Vec<RequestKey> {
        self.requests.keys().copied().collect()
    }

    pub fn held_by(&self, user: &PublicKey) -> usize {
        self.held_by.get(user).copied().unwrap_or(0)
    }

    pub fn has_room(&self, user: &PublicKey, stranger: bool) -> bool {
        if stranger {
            return self.strangers < STRANGERS && self.bytes < POOL_BYTES / 2;
        }
        if self.held_by(user) < GUARANTEED {
            return self.bytes < POOL_BYTES;
        }
        let queued = self.queues.get(user).map_or(0, VecDeque::len);
        let within_share = self.queued < QUEUE || queued < QUEUE / (2 * self.queues.len());
        within_share && self.bytes < POOL_BYTES * 3 / 4
    }

    pub fn insert(&mut self, request: RequestKey, update: Update, stranger: bool) {
        let mut pending = Pending { update, stranger, guaranteed: false, proposed: false };
        let held = self.held_by.entry(pending.author()).or_default();
        pending.guaranteed = *held < GUARANTEED;
        *held += 1;
        self.bytes += pending.bytes();
        self.strangers += usize::from(stranger);
        assert!(self.requests.insert(request, pending).is_none(), "a request is pooled once");
    }

    pub fn remove(&mut self, request: &RequestKey) {
        let Some(pending) = self.requests.remove(request) else { return };
        self.bytes -= pending.bytes();
        self.strangers -= usize::from(pending.stranger);
        let author = pending.author();
        match self.held_by(&author) {
            1 => self.held_by.remove(&author),
            held => self.held_by.insert(author, held - 1),
        };
    }

    pub fn drop_expired(&mut self, time: Time) {
        while let Some((&request, _)) =
            self.requests.first_key_value().filter(|(first, _)| first.expires < time)
        {
            self.remove(&request);
        }
    }

    pub fn enqueue(&mut self, request: RequestKey) {
        let author = self.requests[&request].author();
        let queue = self.queues.entry(author).or_default();
        if queue.is_empty() {
            self.turns.push_back(author);
        }
        queue.push_back(request);
        self.queued += 1;
    }

    pub fn any_queued(&self) -> bool {
        self.queued > 0
    }

    /// The next request for the leader. It may have left the pool since it was queued.
    pub fn dequeue(&mut self) -> Option<RequestKey> {
        let author = self.turns.pop_front()?;
        let queue = self.queues.get_mut(&author).expect("only users with a queue have a turn");
        let request = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&author);
        } else {
            self.turns.push_back(author);
        }
        self.queued -= 1;
        request
    }

    /// Forgets who was told of what, for a new leader.
    pub fn reset(&mut self) {
        self.requests.values_mut().for_each(|pending| pending.proposed = false);
        self.queues.clear();
        self.turns.clear();
        self.queued = 0;
        self.to_forward.clear();
        self.timed.clear();
    }
}
