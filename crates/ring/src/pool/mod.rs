//! The valid requests that a member holds and has not yet seen certified.
//!
//! The leader takes them one user at a time, in turn, so a flood delays only its own user. The pool is
//! bounded, and when it is under pressure those who hold most of it are turned away first.

pub(crate) mod waiters;
pub(crate) mod window;

use std::collections::{BTreeMap, VecDeque};

use keel_machine::{Instant, Turns};
use keel_proof::limits::CLOCK_TOLERANCE;
use keel_proof::{PublicKey, RequestKey, ServerId, Time};
use keel_rules::{Rules, weight};
use keel_wire::ring::{ToMember, Update};

const POOL_BYTES: usize = 96 * 1024 * 1024;

/// What a request costs beside its content.
const OVERHEAD_BYTES: usize = 2048;

/// Requests waiting for the leader, beyond which it says "busy" to users above their share. A longer
/// queue would add waiting and no throughput.
const QUEUE: usize = 512;

/// Whatever the load, a member times the leader on this many requests of each user, and this many in all.
const GUARANTEED_EACH: usize = 2;
const GUARANTEED: usize = 64;

/// No more are guaranteed while the guaranteed requests weigh this much, since they need no room in flight.
const GUARANTEED_WEIGHT: usize = 1024 * 1024;

/// The leader takes guaranteed requests first, up to this many from each member, which may be lying. One that
/// has a certificate before the leader does may already be sending the next.
const HURRIED_EACH: usize = 2 * GUARANTEED;

/// Requests that can only be refused, beyond those that are guaranteed.
const STRANGERS: usize = 128;

/// Whose share of the ring a request uses.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Account {
    User(PublicKey),
    /// All who have no rights here and whose requests change nothing. Keys are free, so they have one share together.
    Strangers,
}

pub(crate) struct Pending {
    pub update: Update,
    pub account: Account,
    pub weight: usize,
    /// It came within its user's guaranteed share.
    pub guaranteed: bool,
    /// It waits for us to propose it.
    queued: bool,
    hurried_by: Option<ServerId>,
}

#[derive(Default)]
pub(crate) struct Pool {
    requests: BTreeMap<RequestKey, Pending>,
    /// Only these count against a share, or a user who always has a few waiting would be guaranteed none.
    guaranteed_to: BTreeMap<Account, usize>,
    bytes: usize,
    strangers: usize,
    guaranteed: usize,
    guaranteed_weight: usize,
    /// For the leader: what waits to be proposed.
    queue: Turns<Account, RequestKey>,
    urgent: VecDeque<RequestKey>,
    hurried: BTreeMap<ServerId, usize>,
    /// For the others: requests still to be forwarded, and those that the leader
    /// was excused. These are kept a little longer, in case it is about to be replaced.
    pub to_forward: VecDeque<(Instant, RequestKey)>,
    pub to_drop: VecDeque<(Instant, RequestKey)>,
}

impl Pending {
    pub fn forward(&self) -> ToMember {
        ToMember::Forward { update: self.update.clone(), guaranteed: self.guaranteed }
    }

    /// Whether a leader is obliged to take this request, wherever its clock stands within the tolerance.
    pub fn is_owed(&self, rules: &Rules, time: Time) -> bool {
        let times = [time - CLOCK_TOLERANCE * 2, time + CLOCK_TOLERANCE];
        times.iter().all(|at| rules.admit(&self.update.entry, *at).is_ok())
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

    pub fn keys(&self) -> Vec<RequestKey> {
        self.requests.keys().copied().collect()
    }

    fn guaranteed_to(&self, account: &Account) -> usize {
        self.guaranteed_to.get(account).copied().unwrap_or(0)
    }

    pub fn would_guarantee(&self, account: &Account) -> bool {
        self.guaranteed_to(account) < GUARANTEED_EACH
            && self.guaranteed < GUARANTEED
            && self.guaranteed_weight < GUARANTEED_WEIGHT
    }

    pub fn has_room(&self, account: &Account, guaranteed: bool) -> bool {
        if guaranteed {
            return self.bytes < POOL_BYTES;
        }
        if *account == Account::Strangers {
            return self.strangers < STRANGERS && self.bytes < POOL_BYTES / 2;
        }
        let share = QUEUE / (2 * self.queue.senders().max(1));
        let within_share = self.queue.len() < 2 * QUEUE && self.queue.len_of(account) <= share;
        (self.queue.len() < QUEUE || within_share) && self.bytes < POOL_BYTES * 3 / 4
    }

    pub fn insert(&mut self, request: RequestKey, update: Update, account: Account) {
        let (guaranteed, weight) = (self.would_guarantee(&account), weight(&update.entry));
        let pending = Pending { update, account, weight, guaranteed, queued: false, hurried_by: None };
        if guaranteed {
            *self.guaranteed_to.entry(account).or_default() += 1;
            self.guaranteed += 1;
            self.guaranteed_weight += weight;
        }
        self.bytes += pending.bytes();
        self.strangers += usize::from(account == Account::Strangers);
        assert!(self.requests.insert(request, pending).is_none(), "a request is pooled once");
    }

    pub fn remove(&mut self, request: &RequestKey) {
        let Some(pending) = self.requests.remove(request) else { return };
        self.bytes -= pending.bytes();
        self.strangers -= usize::from(pending.account == Account::Strangers);
        if let Some(hurried) = pending.hurried_by.and_then(|server| self.hurried.get_mut(&server)) {
            *hurried -= 1;
        }
        if pending.guaranteed {
            self.guaranteed -= 1;
            self.guaranteed_weight -= pending.weight;
            match self.guaranteed_to(&pending.account) {
                1 => self.guaranteed_to.remove(&pending.account),
                held => self.guaranteed_to.insert(pending.account, held - 1),
            };
        }
    }

    pub fn drop_expired(&mut self, time: Time) {
        while let Some((&request, _)) =
            self.requests.first_key_value().filter(|(first, _)| first.expires < time)
        {
            self.remove(&request);
        }
    }

    pub fn enqueue(&mut self, request: RequestKey) {
        let pending = self.requests.get_mut(&request).expect("only a pooled request is queued");
        pending.queued = true;
        self.queue.push_costing(pending.account, request, pending.weight);
    }

    /// Moves a request ahead of the queue, because a member is timing us on it.
    pub fn hurry(&mut self, request: RequestKey, by: ServerId) {
        let waits = |pending: &&mut Pending| pending.queued && pending.hurried_by.is_none();
        if let Some(pending) = self.requests.get_mut(&request).filter(waits) {
            pending.hurried_by = Some(by);
            *self.hurried.entry(by).or_default() += 1;
            self.urgent.push_back(request);
        }
    }

    pub fn may_be_hurried_by(&self, server: ServerId) -> bool {
        self.hurried.get(&server).is_none_or(|hurried| *hurried < HURRIED_EACH)
    }

    pub fn any_queued(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn has_a_long_queue(&self) -> bool {
        self.queue.len() >= QUEUE / 2
    }

    pub fn any_hurried(&self) -> bool {
        !self.urgent.is_empty()
    }

    pub fn dequeue(&mut self) -> Option<RequestKey> {
        loop {
            let request = self.urgent.pop_front().or_else(|| self.queue.pop().map(|(_, request)| request))?;
            if self.requests.get_mut(&request).is_some_and(|pending| std::mem::take(&mut pending.queued)) {
                return Some(request);
            }
        }
    }

    /// Forgets who was told of what, for a new leader.
    pub fn reset(&mut self) {
        self.requests.values_mut().for_each(|pending| (pending.queued, pending.hurried_by) = (false, None));
        self.urgent.clear();
        self.hurried.clear();
        self.queue = Turns::default();
        self.to_drop.clear();
        self.to_forward.clear();
    }
}
