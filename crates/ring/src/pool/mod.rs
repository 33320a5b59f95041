//! The valid requests that a member holds and has not yet seen certified.
//!
//! The leader takes them from a fair queue, so a flood delays only its own user. The pool is bounded, and when it is
//! under pressure the users who hold most of it are turned away first.

pub(crate) mod waiters;
pub(crate) mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use keel_machine::{Instant, Turns};
use keel_proof::limits::CLOCK_TOLERANCE;
use keel_proof::{PublicKey, RequestKey, ServerId, Time};
use keel_rules::{Rules, weight};
use keel_wire::ring::Update;

const POOL_BYTES: usize = 96 * 1024 * 1024;

/// What a request costs in memory beside its encoding.
const OVERHEAD_BYTES: usize = 2048;

/// Requests waiting for the leader, beyond which it says "busy" to users above their share. A longer
/// queue would add waiting and no throughput.
const QUEUE: usize = 1024;

/// A member guarantees at most this many requests of one account at a time.
const GUARANTEED_EACH: usize = 2;

/// Requests that can only be refused, beyond those that are guaranteed.
const STRANGERS: usize = 128;

/// Whose share of the ring a request uses.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Account {
    User(PublicKey),
    /// All who have no rights here and whose requests change nothing. Keys are free, so they have one share together.
    Strangers,
}

/// How a member times the leader on a request that it forwards.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    /// Whatever the load. There are few of these, and the leader proposes them first.
    Guaranteed,
    /// Unless the leader is working hard.
    BestEffort,
}

pub(crate) struct Pending {
    pub update: Update,
    pub account: Account,
    pub weight: usize,
    /// Whether we are timing the present leader on it.
    pub is_forwarded: bool,
    /// Whether we have sent the present leader its content.
    is_sent: bool,
    /// The member that has guaranteed this request: we ourselves, or if we lead, a member that forwarded it.
    guarantor: Option<ServerId>,
    /// Whether it waits for us to propose it.
    is_queued: bool,
}

#[derive(Default)]
pub(crate) struct Pool {
    requests: BTreeMap<RequestKey, Pending>,
    bytes: usize,
    strangers: usize,
    /// The weight that each member has guaranteed, and how many guaranteed requests each account has.
    guaranteed_by: BTreeMap<ServerId, usize>,
    guaranteed_to: BTreeMap<Account, usize>,
    /// What waits to be proposed, if we lead. A guaranteed request is in both queues.
    queue: Turns<Account, RequestKey>,
    urgent: VecDeque<RequestKey>,
    /// The requests that we hold as their witness, and when to forward each unless it is proposed.
    held: BTreeSet<(Instant, RequestKey)>,
    /// The requests that we are about to name to the leader, in one message.
    pub unannounced: Vec<RequestKey>,
}

impl Pending {
    /// Whether a leader is obliged to take this request, wherever its clock stands within the tolerance.
    pub fn is_owed(&self, rules: &Rules, time: Time) -> bool {
        let times = [time - CLOCK_TOLERANCE * 2, time + CLOCK_TOLERANCE];
        times.iter().all(|at| rules.admit(&self.update.entry, *at).is_ok())
    }

    pub fn is_guaranteed(&self) -> bool {
        self.guarantor.is_some()
    }

    fn bytes(&self) -> usize {
        OVERHEAD_BYTES + borsh::object_length(&self.update).unwrap_or_default()
    }
}

impl Pool {
    pub fn get(&self, request: &RequestKey) -> Option<&Pending> {
        self.requests.get(request)
    }

    pub fn keys(&self) -> Vec<RequestKey> {
        self.requests.keys().copied().collect()
    }

    /// A quarter of the pool is kept for guaranteed requests.
    pub fn has_room(&self, account: &Account, class: Class) -> bool {
        if class == Class::Guaranteed {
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
        self.remove(&request);
        let weight = weight(&update.entry);
        let pending = Pending {
            update,
            account,
            weight,
            is_forwarded: false,
            is_sent: false,
            guarantor: None,
            is_queued: false,
        };
        self.bytes += pending.bytes();
        self.strangers += usize::from(account == Account::Strangers);
        self.requests.insert(request, pending);
    }

    pub fn remove(&mut self, request: &RequestKey) {
        let Some(pending) = self.requests.remove(request) else { return };
        self.bytes -= pending.bytes();
        self.strangers -= usize::from(pending.account == Account::Strangers);
        if let Some(guarantor) = pending.guarantor {
            subtract(&mut self.guaranteed_by, guarantor, pending.weight);
            subtract(&mut self.guaranteed_to, pending.account, 1);
        }
    }

    pub fn drop_expired(&mut self, time: Time) {
        while let Some((&request, _)) =
            self.requests.first_key_value().filter(|(first, _)| first.expires < time)
        {
            self.remove(&request);
        }
    }

    /// Forgets the queues and the guarantees, for a new leader.
    pub fn reset(&mut self) {
        for pending in self.requests.values_mut() {
            pending.is_forwarded = false;
            pending.is_sent = false;
            pending.guarantor = None;
            pending.is_queued = false;
        }
        self.guaranteed_by.clear();
        self.guaranteed_to.clear();
        self.queue = Turns::default();
        self.urgent.clear();
        self.held.clear();
        self.unannounced.clear();
    }

    pub fn mark_forwarded(&mut self, request: &RequestKey) {
        self.requests.entry(*request).and_modify(|pending| pending.is_forwarded = true);
    }

    /// `None` if the request is gone, or was sent before.
    pub fn mark_sent(&mut self, request: &RequestKey) -> Option<&Pending> {
        let pending = self.requests.get_mut(request).filter(|pending| !pending.is_sent)?;
        pending.is_sent = true;
        Some(pending)
    }

    pub fn room_in_queue(&self) -> usize {
        QUEUE.saturating_sub(self.queue.len())
    }

    pub fn weight_guaranteed_by(&self, member: ServerId) -> usize {
        self.guaranteed_by.get(&member).copied().unwrap_or(0)
    }

    pub fn may_guarantee_to(&self, account: &Account) -> bool {
        self.guaranteed_to.get(account).is_none_or(|count| *count < GUARANTEED_EACH)
    }

    /// Counts the request against this member's share until it is certified, and puts it first if it is queued.
    pub fn guarantee(&mut self, request: RequestKey, member: ServerId) {
        let Some(pending) = self.requests.get_mut(&request).filter(|it| it.guarantor.is_none()) else {
            return;
        };
        pending.guarantor = Some(member);
        *self.guaranteed_by.entry(member).or_default() += pending.weight;
        *self.guaranteed_to.entry(pending.account).or_default() += 1;
        if pending.is_queued {
            self.urgent.push_back(request);
        }
    }

    pub fn enqueue(&mut self, request: RequestKey) {
        let pending = self.requests.get_mut(&request).expect("only a pooled request is queued");
        pending.is_queued = true;
        self.queue.push_costing(pending.account, request, pending.weight);
    }

    pub fn dequeue(&mut self) -> Option<RequestKey> {
        loop {
            let request = self.urgent.pop_front().or_else(|| self.queue.pop().map(|(_, request)| request))?;
            if self.requests.get_mut(&request).is_some_and(|pending| std::mem::take(&mut pending.is_queued)) {
                return Some(request);
            }
        }
    }

    pub fn any_queued(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn any_urgent(&self) -> bool {
        !self.urgent.is_empty()
    }

    pub fn has_a_long_queue(&self) -> bool {
        self.queue.len() >= QUEUE / 4
    }

    pub fn hold(&mut self, request: RequestKey, until: Instant) {
        self.held.insert((until, request));
    }

    pub fn next_release(&self) -> Option<Instant> {
        self.held.first().map(|(until, _)| *until)
    }

    pub fn release(&mut self, now: Instant) -> Option<RequestKey> {
        self.next_release().filter(|until| *until <= now)?;
        self.held.pop_first().map(|(_, request)| request)
    }
}

/// Leaves no zero behind, so that the map is no larger than the pool.
fn subtract<Key: Ord>(totals: &mut BTreeMap<Key, usize>, key: Key, amount: usize) {
    let total = totals.remove(&key).unwrap_or(amount) - amount;
    if total > 0 {
        totals.insert(key, total);
    }
}
