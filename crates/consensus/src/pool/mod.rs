//! The pool: the valid requests that a member holds and has not yet seen certified.
//!
//! The leader takes requests from a fair queue, so a flood delays only the user who sends it. When the pool's
//! memory runs out, the users who hold most of it are refused first. An owner can make any number of
//! users, so the queue and its room are divided among [sponsors](KnownUser::sponsor) first, and then among each
//! sponsor's users.

pub(crate) mod waiters;
pub(crate) mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use keel_execution::{ENTRY_WEIGHT, Rules, weight};
use keel_machine::admission::{Account as Sender, KnownUser};
use keel_machine::{GroupFairQueue, Instant};
use keel_proof::limits::CLOCK_TOLERANCE;
use keel_proof::{RequestKey, ServerId, Time};
use keel_wire::consensus::Update;

/// The most memory for one ring's requests, unless the server has less to spare.
pub const POOL_BYTES: usize = 96 * 1024 * 1024;

/// The memory that a request takes beyond its encoding.
const OVERHEAD_BYTES: usize = 2048;

/// The most requests that a leader queues of those that it asks the members for.
const QUEUE: usize = 4096;

/// A leader that gives up the lead sends its queue to the next leader only if the queue is shorter than this.
/// With a longer queue, a leader also asks the members for no more requests. A pool that is shorter than this is small.
const LONG_QUEUE: usize = 256;

/// A member guarantees at most this many requests of one account at a time (rule L2).
const GUARANTEED_EACH: usize = 2;

/// The most weight of [`Account::Strangers`] in the pool, apart from guaranteed requests.
const STRANGERS_WEIGHT: usize = 128 * ENTRY_WEIGHT;

/// The heaviest request of [`Account::Strangers`] that can be guaranteed. Such requests do not count as work (rule L5),
/// so they must not be able to fill an honest leader's window.
const STRANGERS_GUARANTEED: usize = 3 * ENTRY_WEIGHT;

/// The most weight in the pool for which a member's own requests have an account of their own, for the same reason.
const MEMBERS_WEIGHT: usize = 16 * ENTRY_WEIGHT;

/// After this wait, a best-effort request may be promoted to a guaranteed one (rule L8).
const PROMOTE_AFTER: Duration = Duration::from_secs(2);

/// The least time between two searches for a request to promote.
const PROMOTION_SPACING: Duration = Duration::from_millis(100);

/// Whose share of the ring a request uses.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Account {
    User(KnownUser),
    /// Any request that carries a decision of the administrators which has not taken effect in this ring yet.
    Administrators,
    /// Any request that changes nothing, from an author who has no rights here. Anyone can make keys, so all such
    /// authors share one account.
    Strangers,
}

/// What a member demands of the leader for a request that it forwards.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    /// The leader must certify it in time whatever the load. There are few such requests, and the leader proposes
    /// them first.
    Guaranteed,
    /// The leader must certify it in time unless the leader is working hard (rule L5).
    BestEffort,
}

pub(crate) struct Pending {
    pub update: Update,
    pub account: Account,
    pub weight: usize,
    /// The group that its connection is charged to, which on a gateway is seldom its author's.
    pub sender: Option<Sender>,
    /// The size of the request and its content when encoded.
    pub wire_bytes: usize,
    pub arrived: Instant,
    /// When its last caller stops waiting. `None` if a member has sent it, which may time the leader on it.
    wanted_until: Option<Instant>,
    /// When we first told the present leader of this request. No excuse resets it.
    waits_since: Option<Instant>,
    /// When we began to time the present leader on this request.
    pub forwarded: Option<Instant>,
    /// Whether we have sent the request's content to the present leader.
    is_sent: bool,
    /// The member that has guaranteed this request: we ourselves, or if we lead, a member that forwarded it.
    guarantor: Option<ServerId>,
    /// Whether we lead, and the request waits to be proposed.
    is_queued: bool,
}

#[derive(Default)]
pub(crate) struct Pool {
    requests: BTreeMap<RequestKey, Box<Pending>>,
    bytes: usize,
    /// `None` stands for [`POOL_BYTES`].
    pub most_bytes: Option<usize>,
    /// The weight in the pool of each account.
    weights_of_accounts: BTreeMap<Account, usize>,
    /// The weight in the pool of each [sender](Pending::sender).
    weights_of_senders: BTreeMap<Sender, usize>,
    weight: usize,
    next_shedding: Instant,
    /// The weight in the pool of each [group](Account::group).
    weights: BTreeMap<Account, usize>,
    /// The weight that each member has guaranteed.
    guaranteed_by: BTreeMap<ServerId, usize>,
    /// How many requests each member has guaranteed.
    guarantees_by: BTreeMap<ServerId, usize>,
    /// The promoted requests that may still wait, when we last promoted any, and when we may look for more.
    promoted: Vec<RequestKey>,
    last_promotion: Option<Instant>,
    next_promotion: Instant,
    /// When each account and each group last had a request promoted, for as long as the group has any in the pool.
    last_promoted: BTreeMap<Account, Instant>,
    /// How many guaranteed requests each account has.
    guaranteed_to: BTreeMap<Account, usize>,
    /// The requests that wait to be proposed, if we lead.
    queue: GroupFairQueue<Account, Account, RequestKey>,
    /// The guaranteed requests among them, which go first. They stay in `queue` too.
    urgent: VecDeque<RequestKey>,
    /// The weight that `queue` may have before the next of those.
    owed_to_queue: isize,
    /// The requests that we hold as their witness (rule L1), by the time at which to forward each if it has not
    /// been proposed.
    held: BTreeSet<(Instant, RequestKey)>,
    /// The requests whose ids we are about to send to the leader, in one message.
    pub unannounced: Vec<RequestKey>,
}

impl Account {
    /// Whether a request of this account and weight can be guaranteed at all.
    pub fn can_be_guaranteed(self, weight: usize) -> bool {
        self != Self::Strangers || weight <= STRANGERS_GUARANTEED
    }

    /// The account that stands for all users of this one's sponsor.
    pub fn group(self) -> Self {
        match self {
            Self::User(user) => Self::User(KnownUser::alone(user.sponsor)),
            Self::Administrators | Self::Strangers => self,
        }
    }
}

impl Pending {
    /// Whether an honest leader must accept this request: it is valid at any time that the leader's clock may show.
    pub fn is_owed(&self, rules: &Rules, time: Time) -> bool {
        let times = [time - CLOCK_TOLERANCE * 2, time + CLOCK_TOLERANCE];
        times.iter().all(|at| rules.admit(&self.update.entry, *at).is_ok())
    }

    pub fn is_guaranteed(&self) -> bool {
        self.guarantor.is_some()
    }

    /// Whether the present leader has had the request's id from us, and not its content.
    pub fn is_only_named(&self) -> bool {
        self.forwarded.is_some() && !self.is_sent
    }

    fn bytes(&self) -> usize {
        OVERHEAD_BYTES + self.wire_bytes
    }
}

impl Pool {
    pub fn get(&self, request: &RequestKey) -> Option<&Pending> {
        self.requests.get(request).map(Box::as_ref)
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn keys(&self) -> Vec<RequestKey> {
        self.requests.keys().copied().collect()
    }

    /// Whether a request fits in memory. The last eighth is for guaranteed requests, the sixteenth before that for groups
    /// that hold little, and the one before that for users who do.
    pub fn has_room(&self, account: &Account, weight: usize, class: Class) -> bool {
        if class == Class::Guaranteed && account.can_be_guaranteed(weight) {
            return self.bytes < self.most_bytes();
        }
        if *account == Account::Strangers {
            let used = self.weight_of_group(account);
            return (used == 0 || used + weight <= STRANGERS_WEIGHT) && self.bytes < self.most_bytes() / 2;
        }
        match 16 * self.bytes / self.most_bytes() {
            ..12 => true,
            12 => holds_little(&self.weights_of_accounts, account, self.weight),
            13 => holds_little(&self.weights, &account.group(), self.weight),
            _ => false,
        }
    }

    fn most_bytes(&self) -> usize {
        self.most_bytes.unwrap_or(POOL_BYTES)
    }

    /// Says who has sent a request that has just come, and until when its caller waits.
    pub fn set_source(&mut self, request: &RequestKey, sender: Option<Sender>, until: Option<Instant>) {
        let Some(pending) = self.requests.get_mut(request) else { return };
        (pending.sender, pending.wanted_until) = (sender, until);
        if let Some(sender) = sender {
            *self.weights_of_senders.entry(sender).or_default() += pending.weight;
        }
    }

    /// Says until when a further caller waits for a request.
    pub fn extend_patience(&mut self, request: &RequestKey, until: Option<Instant>) {
        if let Some(pending) = self.requests.get_mut(request) {
            pending.wanted_until = pending.wanted_until.zip(until).map(|(old, new)| old.max(new));
        }
    }

    /// Whether the account of a member's identity key has room for a request of this weight.
    pub fn has_room_for_member(&self, account: &Account, weight: usize) -> bool {
        self.weight_of_group(account) + weight <= MEMBERS_WEIGHT
    }

    pub fn insert(&mut self, now: Instant, request: RequestKey, update: Update, account: Account) {
        self.remove(&request);
        let weight = weight(&update.entry);
        let pending = Pending {
            wire_bytes: borsh::object_length(&update).unwrap_or_default(),
            update,
            account,
            weight,
            sender: None,
            arrived: now,
            wanted_until: None,
            waits_since: None,
            forwarded: None,
            is_sent: false,
            guarantor: None,
            is_queued: false,
        };
        self.bytes += pending.bytes();
        *self.weights.entry(account.group()).or_default() += weight;
        *self.weights_of_accounts.entry(account).or_default() += weight;
        self.weight += weight;
        self.requests.insert(request, Box::new(pending));
    }

    pub fn remove(&mut self, request: &RequestKey) {
        self.take(request);
    }

    pub fn take(&mut self, request: &RequestKey) -> Option<Box<Pending>> {
        let pending = self.requests.remove(request)?;
        self.bytes -= pending.bytes();
        self.weight -= pending.weight;
        subtract(&mut self.weights_of_accounts, pending.account, pending.weight);
        subtract(&mut self.weights, pending.account.group(), pending.weight);
        if let Some(sender) = pending.sender {
            subtract(&mut self.weights_of_senders, sender, pending.weight);
        }
        if let Some(guarantor) = pending.guarantor {
            subtract(&mut self.guaranteed_by, guarantor, pending.weight);
            subtract(&mut self.guarantees_by, guarantor, 1);
            subtract(&mut self.guaranteed_to, pending.account, 1);
        }
        Some(pending)
    }

    pub fn drop_expired(&mut self, time: Time) {
        while let Some((&request, _)) =
            self.requests.first_key_value().filter(|(first, _)| first.expires < time)
        {
            self.remove(&request);
        }
    }

    /// Drops the best-effort requests whose callers have stopped waiting. It looks once a second.
    pub fn drop_unwanted(&mut self, now: Instant) {
        if self.next_shedding <= now {
            self.next_shedding = now + PROMOTE_AFTER / 2;
            let is_unwanted = |pending: &Pending| {
                let may_drop = !pending.is_guaranteed() && pending.account != Account::Administrators;
                may_drop && pending.wanted_until.is_some_and(|until| until < now)
            };
            let unwanted = self.requests.iter().filter(|(_, pending)| is_unwanted(pending));
            Vec::from_iter(unwanted.map(|(request, _)| *request))
                .iter()
                .for_each(|request| self.remove(request));
        }
    }

    /// Forgets the queues, the guarantees and what was forwarded, because there is a new leader.
    pub fn reset(&mut self) {
        for pending in self.requests.values_mut() {
            pending.waits_since = None;
            pending.forwarded = None;
            pending.is_sent = false;
            pending.guarantor = None;
            pending.is_queued = false;
        }
        self.guaranteed_by.clear();
        self.guarantees_by.clear();
        (self.promoted, self.last_promotion) = Default::default();
        self.guaranteed_to.clear();
        self.queue = GroupFairQueue::default();
        self.urgent.clear();
        self.held.clear();
        self.unannounced.clear();
    }

    pub fn mark_forwarded(&mut self, now: Instant, request: &RequestKey) {
        if let Some(pending) = self.requests.get_mut(request) {
            pending.forwarded = Some(now);
            pending.waits_since.get_or_insert(now);
        }
    }

    /// Rule L8: picks the best-effort requests that have waited too long, until the promoted ones weigh `room`. Groups take
    /// turns, and so do the accounts in a group, so a leader's accomplices cannot keep the turn to themselves.
    pub fn promote(&mut self, now: Instant, room: usize) -> Vec<RequestKey> {
        self.promoted.retain(|request| self.requests.contains_key(request));
        let mut used: usize = self.promoted.iter().map(|request| self.requests[request].weight).sum();
        if now < self.next_promotion || used >= room {
            return Vec::new();
        }
        self.next_promotion = now + PROMOTION_SPACING;
        self.last_promoted.retain(|account, _| self.weights.contains_key(&account.group()));
        let is_due = |pending: &Pending| {
            pending.waits_since.is_some_and(|since| now.since(since) >= PROMOTE_AFTER)
                && !pending.is_guaranteed()
                && pending.account.can_be_guaranteed(pending.weight)
        };
        let last = |account| self.last_promoted.get(&account).copied();
        let mut due = Vec::from_iter(self.requests.iter_mut().filter(|(_, pending)| is_due(pending)));
        due.sort_by_cached_key(|(_, it)| (last(it.account.group()), last(it.account), it.waits_since));
        let (mut turns, before) = (GroupFairQueue::default(), self.promoted.len());
        for (request, pending) in due {
            let Pending { account, weight, .. } = **pending;
            turns.push_costing(account.group(), account, (request, pending), weight);
        }
        while used < room
            && let Some((account, (request, pending))) = turns.pop()
        {
            // The leader may have turned away an earlier copy.
            pending.is_sent = false;
            used += pending.weight;
            self.last_promoted.extend([(account.group(), now), (account, now)]);
            self.promoted.push(*request);
            self.last_promotion = Some(now);
        }
        self.promoted[before..].to_vec()
    }

    /// Whether we have lately had to promote a request, or still wait for one that we promoted.
    pub fn is_starved(&self, now: Instant) -> bool {
        self.last_promotion.is_some_and(|at| now.since(at) < PROMOTE_AFTER)
            || self.promoted.iter().any(|request| self.requests.contains_key(request))
    }

    /// Lets a best-effort request be forwarded again. The leader may have turned it away, so its content may be
    /// sent again too.
    pub fn mark_not_forwarded(&mut self, request: &RequestKey) {
        if let Some(pending) = self.requests.get_mut(request).filter(|pending| !pending.is_guaranteed()) {
            (pending.forwarded, pending.is_sent) = (None, false);
        }
    }

    /// Records that the content is being sent to the leader. `None` if the request is gone, or was sent before.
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

    pub fn guarantees_by(&self, member: ServerId) -> usize {
        self.guarantees_by.get(&member).copied().unwrap_or(0)
    }

    pub fn may_guarantee_to(&self, account: &Account) -> bool {
        self.guaranteed_to.get(account).is_none_or(|count| *count < GUARANTEED_EACH)
    }

    /// Counts the request against this member's share until it is certified, and puts it first if it is queued.
    pub fn guarantee(&mut self, request: RequestKey, member: ServerId) {
        let is_open = |pending: &&mut Box<Pending>| {
            pending.guarantor.is_none() && pending.account.can_be_guaranteed(pending.weight)
        };
        let Some(pending) = self.requests.get_mut(&request).filter(is_open) else {
            return;
        };
        pending.guarantor = Some(member);
        *self.guaranteed_by.entry(member).or_default() += pending.weight;
        *self.guarantees_by.entry(member).or_default() += 1;
        *self.guaranteed_to.entry(pending.account).or_default() += 1;
        if pending.is_queued {
            self.urgent.push_back(request);
        }
    }

    pub fn enqueue(&mut self, request: RequestKey) {
        let pending = self.requests.get_mut(&request).expect("only a pooled request is queued");
        pending.is_queued = true;
        self.queue.push_costing(pending.account.group(), pending.account, request, pending.weight);
    }

    /// The next request to propose. Guaranteed requests go first, but leave a fifth of the weight to the fair queue.
    /// Otherwise one user who sends to every member could fill a narrow link with them.
    pub fn dequeue(&mut self) -> Option<RequestKey> {
        loop {
            let is_urgent = self.any_urgent() && (self.owed_to_queue <= 0 || self.queue.is_empty());
            let request = if is_urgent { self.urgent.pop_front()? } else { self.queue.pop()?.1 };
            if let Some(pending) = self.requests.get_mut(&request)
                && std::mem::take(&mut pending.is_queued)
            {
                let weight = pending.weight as isize;
                match is_urgent {
                    true if !self.queue.is_empty() => self.owed_to_queue += weight / 4,
                    false if self.owed_to_queue > 0 => self.owed_to_queue -= weight,
                    _ => {}
                }
                return Some(request);
            }
        }
    }

    pub fn queued(&self) -> usize {
        self.queue.len()
    }

    pub fn any_queued(&self) -> bool {
        !self.queue.is_empty()
    }

    /// The weight in the pool of this sender, and the rest of it.
    pub fn weight_from(&self, sender: Sender) -> (usize, usize) {
        let held = self.weights_of_senders.get(&sender).copied().unwrap_or(0);
        (held, self.weight - held)
    }

    pub fn weight_of_group(&self, account: &Account) -> usize {
        self.weights.get(&account.group()).copied().unwrap_or(0)
    }

    pub fn any_urgent(&self) -> bool {
        !self.urgent.is_empty()
    }

    pub fn has_a_long_queue(&self) -> bool {
        self.queue.len() >= LONG_QUEUE
    }

    /// Holds a request as its witness, until it is time to forward it.
    pub fn hold(&mut self, request: RequestKey, until: Instant) {
        self.held.insert((until, request));
    }

    pub fn next_release(&self) -> Option<Instant> {
        self.held.first().map(|(until, _)| *until)
    }

    /// Returns a held request whose time has come.
    pub fn release(&mut self, now: Instant) -> Option<RequestKey> {
        self.next_release().filter(|until| *until <= now)?;
        self.held.pop_first().map(|(_, request)| request)
    }
}

/// Whether an account holds less than half of an equal share of `all`.
fn holds_little(weights: &BTreeMap<Account, usize>, account: &Account, all: usize) -> bool {
    2 * weights.get(account).unwrap_or(&0) * weights.len() < all
}

/// Subtracts from a total, and removes the entry at zero so that the map stays no larger than the pool.
fn subtract<Key: Ord>(totals: &mut BTreeMap<Key, usize>, key: Key, amount: usize) {
    let total = totals.remove(&key).unwrap_or(amount) - amount;
    if total > 0 {
        totals.insert(key, total);
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::{ClusterId, Condition, Entry, Hash, Key, Op, ProjectId, PublicKey, Request, SecretKey};

    use super::*;

    fn user(key: u32, sponsor: u8) -> Account {
        Account::User(KnownUser {
            key: PublicKey(Hash::of("user", &key).0),
            sponsor: PublicKey([sponsor; 32]),
        })
    }

    /// The pool checks no signature, so all requests carry the same.
    fn update(op: Op) -> Update {
        let (signer, key) = (SecretKey::from_seed([1; 32]), Key::new(ProjectId(1), "a"));
        let (cluster, author) = (ClusterId::default(), signer.public());
        let signed = Request { cluster, author, expires: Time(0), nonce: 0, key, op }.sign(&signer);
        Update { entry: Entry { signed, receipts: Vec::new() }, content: Default::default() }
    }

    /// Queues the update under a new nonce, if there is room.
    fn submit(pool: &mut Pool, update: &mut Update, account: Account) -> Option<RequestKey> {
        update.entry.signed.request.nonce += 1;
        let request = update.entry.signed.request.request_key();
        pool.has_room(&account, weight(&update.entry), Class::BestEffort).then(|| {
            pool.insert(Instant::default(), request, update.clone(), account);
            pool.enqueue(request);
            request
        })
    }

    #[test]
    fn a_flood_under_many_keys_of_one_sponsor_neither_shuts_out_nor_delays_another_user() {
        let (mut pool, mut delete) = (Pool::default(), update(Op::Delete { condition: Condition::Always }));
        (1..10_000).for_each(|guest| _ = submit(&mut pool, &mut delete, user(guest, 1)));
        let request = submit(&mut pool, &mut delete, user(0, 2)).unwrap();
        assert!((0..2).any(|_| pool.dequeue() == Some(request)));
    }

    #[test]
    fn a_flood_under_one_key_neither_shuts_out_nor_delays_a_user_of_the_same_sponsor() {
        let (mut pool, mut delete) = (Pool::default(), update(Op::Delete { condition: Condition::Always }));
        while submit(&mut pool, &mut delete, user(1, 1)).is_some() {}
        let request = submit(&mut pool, &mut delete, user(0, 1)).unwrap();
        assert!((0..2).any(|_| pool.dequeue() == Some(request)));
    }

    #[test]
    fn a_flood_of_large_saves_leaves_room_for_other_users_whether_or_not_we_lead() {
        for (keys, leads, others_sponsor) in [(1, true, 1), (1, false, 1), (2000, true, 2), (2000, false, 2)]
        {
            let (mut pool, mut large) =
                (Pool::default(), update(Op::Delete { condition: Condition::Always }));
            large.content = vec![0; 64 * 1024].into();
            for nonce in 0..2000 {
                let Account::User(flooder) = user(1 + nonce % keys, 1) else { unreachable!() };
                let request = &mut large.entry.signed.request;
                (request.author, request.nonce) = (flooder.key, nonce.into());
                let (request, account) = (request.request_key(), Account::User(flooder));
                if pool.has_room(&account, ENTRY_WEIGHT, Class::BestEffort) {
                    pool.insert(Instant::default(), request, large.clone(), account);
                    if leads {
                        pool.enqueue(request);
                    }
                }
            }
            let has_room = pool.has_room(&user(0, others_sponsor), ENTRY_WEIGHT, Class::BestEffort);
            assert!(has_room, "a flood under {keys} keys shuts another user out");
        }
    }

    #[test]
    fn strangers_have_room_for_fewer_costly_requests_than_cheap_ones() {
        let grants = vec![(PublicKey([1; 32]), None); 100];
        let [cheap, costly] = [Op::Delete { condition: Condition::Always }, Op::Share { grants }].map(|op| {
            let (mut pool, mut update) = (Pool::default(), update(op));
            std::iter::from_fn(|| submit(&mut pool, &mut update, Account::Strangers)).count()
        });
        assert!(cheap > 100 && costly < 10, "{cheap} and {costly}");
    }

    #[test]
    fn a_flood_of_older_requests_does_not_keep_another_users_from_being_promoted() {
        let (mut pool, mut delete) = (Pool::default(), update(Op::Delete { condition: Condition::Always }));
        let mut now = Instant::default();
        let requests =
            Vec::from_iter((1..100).map(|guest| user(guest, 1)).chain([user(0, 2)]).map(|account| {
                let request = submit(&mut pool, &mut delete, account).unwrap();
                now = now + Duration::from_millis(1);
                pool.mark_forwarded(now, &request);
                request
            }));
        assert_eq!(pool.promote(now, 1), []);
        assert_eq!(pool.promote(now + PROMOTE_AFTER, 1), [requests[0]]);
        assert_eq!(pool.promote(now + PROMOTE_AFTER * 2, 1), []);
        pool.remove(&requests[0]);
        assert_eq!(pool.promote(now + PROMOTE_AFTER * 2, 1), [requests[99]]);
    }
}
