//! The inputs that wait for one part, and the order in which the part gets them.
//!
//! - The server's own completions and events come first, and are never dropped.
//! - Other servers come next, and clients last, each for a bounded time. So a vote never waits behind a flood.
//! - Among servers and among clients, accounts share the part's thread fairly, by the time that their messages
//!   take. An account that sends too much is not read until its own backlog has shrunk, and slows nobody else.
//! - The accounts of one [group](Account::group) together get one share of the thread, and a limited part of the
//!   memory.
//! - An account's [`Backlog`] picks its next message, and drops reads and updates that have waited too long.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keel_machine::admission::Account;
use keel_machine::{Backlog, GroupFairQueue, Input, Link, Next, Part, Patience, Peer};
use keel_net::PerKey;
use keel_wire::{FRAME_BYTES, Lane, Message};
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};

use crate::clock::Clock;

/// The most that servers, and then clients, get in one run of inputs.
const SERVER_RUN: Run = Run { messages: 512, time: Duration::from_millis(4) };
const CLIENT_RUN: Run = Run { messages: 128, time: Duration::from_millis(2) };

/// An account's connections on one lane are not read while this much is queued for that lane.
const BACKLOG_BYTES: usize = 2 * 1024 * 1024;
/// The same for an account with a limit on processor time. That time is charged only when a message is handled, so
/// only a few may be queued.
const LIMITED_BACKLOG_BYTES: usize = 16 * MESSAGE_OVERHEAD_BYTES;

/// Charged for each message besides its size on the wire, unless [`Message::memory_bytes`] is more.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;

/// The assumed cost of a new queue's first turn. If it were free, a group could get ahead by opening a thousand
/// queues.
const FIRST_TURN: Duration = Duration::from_micros(10);

/// The mailboxes of the parts that a server has.
pub(crate) struct Mailboxes(Vec<(Part, Mailbox)>);

pub(crate) struct Mailbox {
    queues: Mutex<Queues>,
    /// `arrived` wakes a part that runs on a thread, and `arrived_for_task` a part that runs as a task.
    arrived: Condvar,
    arrived_for_task: Notify,
    server_memory: Memory,
    client_memory: Memory,
    clock: Clock,
}

/// The sender of a message, and the account that is charged for it.
#[derive(Clone, Copy)]
pub(crate) struct Payer {
    pub peer: Peer,
    pub account: Account,
    pub is_limited: bool,
}

struct Run {
    messages: usize,
    time: Duration,
}

/// The memory for queued messages. Bulk content has its own pool, so that content which waits for a slow disk
/// cannot stop the reading of a connection that also carries saves.
struct Memory {
    bulk: Pool,
    other: Pool,
}

/// A budget of bytes, of which each group of accounts may take only a part.
struct Pool {
    all: Arc<Semaphore>,
    groups: PerKey<Account, Semaphore>,
    for_each_group: usize,
    /// One message at a time may be larger than a group's part.
    overdraft: Arc<Semaphore>,
}

#[derive(Default)]
struct Queues {
    own: Vec<Input>,
    servers: AccountQueues,
    clients: AccountQueues,
    unhandled: BTreeMap<Link, Unhandled>,
    dropped_reads: u64,
}

type QueueKey = (Account, Lane);

/// The queues of all servers, or of all clients: one for each account and lane.
#[derive(Default)]
struct AccountQueues {
    by_account: BTreeMap<QueueKey, AccountQueue>,
    /// Holds each queue once, except the queue that is being handled. A turn costs what the queue's last message
    /// took.
    turns: GroupFairQueue<QueueKey, QueueKey, ()>,
    messages: usize,
}

#[derive(Default)]
struct AccountQueue {
    backlog: Backlog<QueuedMessage>,
    bytes: usize,
    /// One for each connection that is paused because this queue is full. Dropping a sender resumes its connection.
    brakes: Vec<oneshot::Sender<()>>,
}

pub(crate) struct QueuedMessage {
    payer: Payer,
    pub message: Message,
    /// The rest of a bundle, which is handled in the same turn.
    following: Vec<Message>,
    /// The message's memory, taken from its group's part, the pool's overdraft and the whole pool.
    memory: [Option<OwnedSemaphorePermit>; 3],
}

/// How many of a connection's messages are still queued. They may be in several queues, and [`Input::Gone`] must
/// come after them all.
#[derive(Default)]
struct Unhandled {
    messages: usize,
    is_gone: bool,
}

impl Mailboxes {
    pub fn new(parts: &[Part], queue_bytes: usize) -> Self {
        Self(parts.iter().map(|part| (*part, Mailbox::new(queue_bytes))).collect())
    }

    pub fn get(&self, part: Part) -> Option<&Mailbox> {
        self.iter().find(|(owner, _)| *owner == part).map(|(_, mailbox)| mailbox)
    }

    pub fn iter(&self) -> impl Iterator<Item = &(Part, Mailbox)> {
        self.0.iter()
    }

    /// Queues an input from this server itself. It is dropped only if the server has no such part.
    pub fn tell(&self, part: Part, input: Input) {
        if let Some(mailbox) = self.get(part) {
            mailbox.queues.lock().own.push(input);
            mailbox.wake();
        }
    }
}

impl Mailbox {
    fn new(queue_bytes: usize) -> Self {
        let memory = || Memory { bulk: Pool::new(queue_bytes / 2), other: Pool::new(queue_bytes) };
        let (queues, arrived, arrived_for_task) = Default::default();
        Self {
            queues,
            arrived,
            arrived_for_task,
            server_memory: memory(),
            client_memory: memory(),
            clock: Clock::start(),
        }
    }

    /// Queues a message. Returns when the connection may be read again.
    pub async fn post(&self, payer: Payer, message: Message, wire_bytes: usize) {
        let queued = self.make_room(payer, message, wire_bytes).await;
        self.post_all([queued]);
    }

    /// As [`Self::post`], for messages of one lane that take a single turn.
    pub async fn post_bundle(&self, payer: Payer, mut messages: Vec<Message>, wire_bytes: usize) {
        if !messages.is_empty() {
            let first = messages.remove(0);
            let bytes = wire_bytes + messages.len() * MESSAGE_OVERHEAD_BYTES;
            self.post_all([QueuedMessage {
                following: messages,
                ..self.make_room(payer, first, bytes).await
            }]);
        }
    }

    /// Waits until the account's backlog has shrunk and the message fits in memory. The result holds that memory.
    pub async fn make_room(&self, payer: Payer, message: Message, wire_bytes: usize) -> QueuedMessage {
        let brake = self.queues.lock().queues_of(payer.peer).brake(payer, message.lane());
        if let Some(brake) = brake {
            let _ = brake.await;
        }
        let pools =
            if matches!(payer.peer, Peer::Server(_)) { &self.server_memory } else { &self.client_memory };
        let pool = if message.lane() == Lane::Bulk { &pools.bulk } else { &pools.other };
        let bytes = message.memory_bytes().max(wire_bytes + MESSAGE_OVERHEAD_BYTES);
        let memory = pool.take(payer.account, bytes).await;
        QueuedMessage { payer, message, following: Vec::new(), memory }
    }

    pub fn post_all(&self, messages: impl IntoIterator<Item = QueuedMessage>) {
        let (now, mut queues) = (self.clock.instant(), self.queues.lock());
        messages.into_iter().for_each(|queued| queues.push(now, queued));
        drop(queues);
        self.wake();
    }

    /// Queues the end of a connection, behind its last message.
    pub fn post_gone(&self, link: Link) {
        let mut queues = self.queues.lock();
        match queues.unhandled.get_mut(&link) {
            Some(unhandled) => unhandled.is_gone = true,
            None => queues.own.push(Input::Gone(link)),
        }
        drop(queues);
        self.wake();
    }

    /// Whether the part should run without resting: the server's own inputs are waiting, or enough messages are
    /// waiting to fill half a run.
    pub fn is_pressing(&self) -> bool {
        let queues = self.queues.lock();
        !queues.own.is_empty() || queues.servers.messages + queues.clients.messages > CLIENT_RUN.messages / 2
    }

    /// Waits until there are inputs.
    pub async fn filled(&self) {
        while self.queues.lock().is_empty() {
            self.arrived_for_task.notified().await;
        }
    }

    fn wake(&self) {
        self.arrived.notify_one();
        self.arrived_for_task.notify_one();
    }

    /// Waits for inputs, or for the deadline.
    pub fn wait(&self, deadline: Option<Instant>) {
        let mut queues = self.queues.lock();
        let empty = |queues: &mut Queues| queues.is_empty();
        match deadline {
            Some(deadline) => drop(self.arrived.wait_while_until(&mut queues, empty, deadline)),
            None => self.arrived.wait_while(&mut queues, empty),
        }
    }

    /// Passes the next run of inputs to `handle`, which returns the time that it took. Returns the number of
    /// inputs.
    pub fn run(&self, mut handle: impl FnMut(Input, Option<Payer>) -> Duration) -> usize {
        let count = self.run_own(&mut handle);
        // A sync leads to a signature, which must not wait for the messages below.
        self.run_own(&mut handle);
        count
            + self.run_queues(|queues| &mut queues.servers, &SERVER_RUN, &mut handle)
            + self.run_queues(|queues| &mut queues.clients, &CLIENT_RUN, &mut handle)
    }

    /// How many reads were dropped as stale since the last call.
    pub fn take_dropped_reads(&self) -> u64 {
        std::mem::take(&mut self.queues.lock().dropped_reads)
    }

    fn run_own(&self, handle: &mut impl FnMut(Input, Option<Payer>) -> Duration) -> usize {
        let own = std::mem::take(&mut self.queues.lock().own);
        let count = own.len();
        own.into_iter().for_each(|input| _ = handle(input, None));
        count
    }

    fn run_queues(
        &self,
        by_account: fn(&mut Queues) -> &mut AccountQueues,
        most: &Run,
        handle: &mut impl FnMut(Input, Option<Payer>) -> Duration,
    ) -> usize {
        let (mut queues, mut count, mut time) = (self.queues.lock(), 0, Duration::ZERO);
        let waiting = by_account(&mut queues).messages.min(most.messages);
        while count < waiting && time < most.time {
            let (key, next) = by_account(&mut queues).pop(self.clock.instant());
            let (payer, took) = match next {
                Next::Handle(QueuedMessage { payer, message, following, memory }) => {
                    MutexGuard::unlocked(&mut queues, || {
                        drop(memory);
                        let handle = |message| handle(Input::Message(payer.peer, message), Some(payer));
                        (payer, std::iter::once(message).chain(following).map(handle).sum())
                    })
                }
                Next::Drop(queued) => {
                    queues.dropped_reads += 1;
                    (queued.payer, Duration::ZERO)
                }
            };
            by_account(&mut queues).give_turn(key, took);
            queues.handled(payer.peer);
            (count, time) = (count + 1, time + took);
        }
        count
    }
}

impl Pool {
    fn new(bytes: usize) -> Self {
        let bytes = bytes.clamp(2 * FRAME_BYTES, Semaphore::MAX_PERMITS);
        let for_each_group = (bytes / 4).max(FRAME_BYTES + MESSAGE_OVERHEAD_BYTES);
        let [all, overdraft] = [bytes, 1].map(|permits| Arc::new(Semaphore::new(permits)));
        Self { all, groups: PerKey::default(), for_each_group, overdraft }
    }

    /// A message that is larger than a group's part takes all of that part, and the overdraft.
    async fn take(&self, account: Account, bytes: usize) -> [Option<OwnedSemaphorePermit>; 3] {
        let counted = bytes.min(self.for_each_group);
        let take =
            async |from: Arc<Semaphore>, permits: usize| from.acquire_many_owned(permits as u32).await.ok();
        let group = self.groups.get(account.group(), || Semaphore::new(self.for_each_group));
        let group = take(group, counted).await;
        let overdraft = if counted < bytes { take(Arc::clone(&self.overdraft), 1).await } else { None };
        [group, overdraft, take(Arc::clone(&self.all), counted).await]
    }
}

impl Queues {
    fn is_empty(&self) -> bool {
        self.own.is_empty() && self.servers.messages == 0 && self.clients.messages == 0
    }

    fn queues_of(&mut self, peer: Peer) -> &mut AccountQueues {
        if matches!(peer, Peer::Server(_)) { &mut self.servers } else { &mut self.clients }
    }

    fn push(&mut self, now: keel_machine::Instant, queued: QueuedMessage) {
        if let Peer::Client(link) = queued.payer.peer {
            self.unhandled.entry(link).or_default().messages += 1;
        }
        self.queues_of(queued.payer.peer).push(now, queued);
    }

    fn handled(&mut self, from: Peer) {
        if let Peer::Client(link) = from
            && let Entry::Occupied(mut unhandled) = self.unhandled.entry(link)
        {
            unhandled.get_mut().messages -= 1;
            if unhandled.get().messages == 0 && unhandled.remove().is_gone {
                self.own.push(Input::Gone(link));
            }
        }
    }
}

impl AccountQueues {
    /// `None` unless the payer's queue is full. Otherwise the receiver completes once the queue has shrunk.
    fn brake(&mut self, payer: Payer, lane: Lane) -> Option<oneshot::Receiver<()>> {
        let queue = self
            .by_account
            .get_mut(&(payer.account, lane))
            .filter(|queue| queue.bytes >= payer.most_backlog())?;
        let (brake, released) = oneshot::channel();
        queue.brakes.push(brake);
        Some(released)
    }

    fn push(&mut self, now: keel_machine::Instant, queued: QueuedMessage) {
        let key = (queued.payer.account, queued.message.lane());
        if !self.by_account.contains_key(&key) {
            self.give_turn(key, FIRST_TURN);
        }
        let queue = self.by_account.entry(key).or_default();
        self.messages += 1;
        queue.bytes += queued.bytes();
        let patience = Patience::of(&queued.message);
        queue.backlog.push(now, queued, patience);
    }

    fn give_turn(&mut self, (account, lane): QueueKey, took: Duration) {
        self.turns.push_costing((account.group(), lane), (account, lane), (), took.as_nanos() as usize);
    }

    /// Takes the next message, of which there must be one. The caller then gives the queue its next turn, so even
    /// an empty queue pays for its last message before it is removed.
    fn pop(&mut self, now: keel_machine::Instant) -> (QueueKey, Next<QueuedMessage>) {
        loop {
            let (key, ()) = self.turns.pop().expect("a line with a message has a turn");
            let queue = self.by_account.get_mut(&key).expect("only a line has a turn");
            let Some(next) = queue.backlog.pop(now) else {
                self.by_account.remove(&key);
                continue;
            };
            let (Next::Handle(queued) | Next::Drop(queued)) = &next;
            self.messages -= 1;
            queue.bytes -= queued.bytes();
            if queue.bytes < queued.payer.most_backlog() / 2 {
                queue.brakes.clear();
            }
            return (key, next);
        }
    }
}

impl QueuedMessage {
    fn bytes(&self) -> usize {
        self.memory[0].as_ref().map_or(0, OwnedSemaphorePermit::num_permits)
    }
}

impl Payer {
    fn most_backlog(self) -> usize {
        if self.is_limited { LIMITED_BACKLOG_BYTES } else { BACKLOG_BYTES }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use keel_machine::Ticket;
    use keel_machine::admission::KnownUser;
    use keel_proof::content::ChunkId;
    use keel_proof::{Blob, Hash, ProjectId, PublicKey, RingId, ServerId};
    use keel_wire::chunks::{ToChunks, Transfer};
    use keel_wire::consensus::ToConsensus;
    use keel_wire::reads::ToReads;

    use super::*;

    fn link(number: u64) -> Link {
        Link { number, key: PublicKey([0; 32]) }
    }

    fn user(user: u8, number: u64) -> Payer {
        Payer {
            peer: Peer::Client(link(number)),
            account: Account::User(KnownUser::alone(PublicKey([user; 32]))),
            is_limited: false,
        }
    }

    fn server(id: u32) -> Payer {
        Payer { peer: Peer::Server(ServerId(id)), account: Account::Server(ServerId(id)), is_limited: false }
    }

    /// Posts a message. Returns whether the connection may be read again at once.
    fn post(mailbox: &Mailbox, from: Payer) -> bool {
        let posting = pin!(mailbox.post(
            from,
            Message::Consensus(ToConsensus::Heartbeat(Vec::new(), Default::default())),
            0
        ));
        posting.poll(&mut Context::from_waker(Waker::noop())).is_ready()
    }

    /// One run, in which each message takes 10 µs, but those of `costly` take 1 ms.
    fn take_beside(mailbox: &Mailbox, costly: Option<Account>) -> Vec<Input> {
        let mut run = Vec::new();
        mailbox.run(|input, payer| {
            run.push(input);
            Duration::from_micros(if payer.is_some_and(|it| Some(it.account) == costly) { 1000 } else { 10 })
        });
        run
    }

    fn take(mailbox: &Mailbox) -> Vec<Input> {
        take_beside(mailbox, None)
    }

    fn count_from(run: &[Input], sender: Payer) -> usize {
        run.iter().filter(|input| matches!(input, Input::Message(from, _) if *from == sender.peer)).count()
    }

    #[test]
    fn accounts_share_a_thread_by_time_and_not_by_messages() {
        let (mailbox, liar, member) = (Mailbox::new(0), server(1), server(2));
        for _ in 0..150 {
            assert!(post(&mailbox, liar) && post(&mailbox, member));
        }
        let run = take_beside(&mailbox, Some(liar.account));
        assert_eq!((count_from(&run, member), count_from(&run, liar)), (150, 3));
    }

    #[test]
    fn a_bundle_is_handed_over_in_order_and_pays_for_all_its_messages() {
        let (mailbox, bundler, member) = (Mailbox::new(0), server(1), server(2));
        let attest = |n| Message::Consensus(ToConsensus::Attest { ring: RingId(n), nonce: Hash::default() });
        for first in (0..500).step_by(10) {
            let posting = pin!(mailbox.post_bundle(bundler, (first..first + 10).map(attest).collect(), 0));
            assert!(posting.poll(&mut Context::from_waker(Waker::noop())).is_ready());
        }
        assert!((0..500).all(|_| post(&mailbox, member)));
        let run = take(&mailbox);
        assert!(count_from(&run, bundler).abs_diff(count_from(&run, member)) <= 20);
        let bundled = run.iter().filter_map(|input| match input {
            Input::Message(from, message) if *from == bundler.peer => Some(message),
            _ => None,
        });
        assert!(bundled.zip(0..).all(|(message, n)| *message == attest(n)));
    }

    #[test]
    fn more_connections_give_a_user_no_more_turns() {
        let (mailbox, modest) = (Mailbox::new(0), user(2, 0));
        assert!((1..1000).all(|number| post(&mailbox, user(1, number))));
        assert!((0..100).all(|_| post(&mailbox, modest)));
        assert_eq!(count_from(&take(&mailbox), modest), CLIENT_RUN.messages / 2);
    }

    #[test]
    fn more_keys_give_a_sponsor_no_more_turns_and_not_all_the_memory() {
        let (mailbox, modest) = (Mailbox::new(0), user(2, 0));
        for number in 1..20_000 {
            let guest =
                KnownUser { key: PublicKey(Hash::of("guest", &number).0), sponsor: PublicKey([1; 32]) };
            post(&mailbox, Payer { account: Account::User(guest), ..user(1, number) });
        }
        assert!((0..100).all(|_| post(&mailbox, modest)));
        assert_eq!(count_from(&take(&mailbox), modest), CLIENT_RUN.messages / 2);
    }

    #[test]
    fn a_flood_delays_only_its_sender() {
        let mailboxes = Mailboxes::new(&[Part::Consensus], 0);
        let mailbox = mailboxes.get(Part::Consensus).unwrap();
        let (flooder, modest, member) = (user(1, 1), user(2, 2), server(3));
        while post(mailbox, flooder) {}
        assert!(post(mailbox, modest) && post(mailbox, member));
        mailboxes.tell(Part::Consensus, Input::Synced(Ticket(1)));

        let run = take(mailbox);
        assert_eq!(run.len(), 2 + CLIENT_RUN.messages);
        assert!(matches!(run[0], Input::Synced(_)));
        assert!(matches!(run[1], Input::Message(from, _) if from == member.peer));
        assert!(matches!(run[3], Input::Message(from, _) if from == modest.peer));
    }

    #[test]
    fn content_that_waits_leaves_room_for_the_messages_that_steer_it() {
        let mailbox = Mailbox::new(0);
        let post = |message, wire_bytes| {
            let chunk = ChunkId { project: ProjectId(0), hash: Hash::default() };
            let message = Message::Chunks(ToChunks::Member { ring: RingId(0), chunk, message });
            let posting = pin!(mailbox.post(server(0), message, wire_bytes));
            posting.poll(&mut Context::from_waker(Waker::noop())).is_ready()
        };
        for _ in 0..100 {
            post(Transfer::Here(Blob::default()), (1 << 20) - MESSAGE_OVERHEAD_BYTES);
        }
        assert!(post(Transfer::Lack, 0));
    }

    #[test]
    fn a_message_that_waits_is_counted_at_its_decoded_size() {
        let mailbox = Mailbox::new(0);
        let post = |empty_nodes| {
            let nodes = vec![(Hash::default(), Blob::default()); empty_nodes];
            let message = keel_wire::reads::ToMirror::Nodes { root: Hash::default(), nodes };
            let message = Message::Reads(ToReads::Mirror { ring: RingId(0), message });
            let wire_bytes = keel_proof::encode(&message).len();
            let posting = pin!(mailbox.post(server(0), message, wire_bytes));
            posting.poll(&mut Context::from_waker(Waker::noop())).is_ready()
        };
        // On the wire this is less than a backlog, and in memory it is more.
        assert!(post(BACKLOG_BYTES / size_of::<(Hash, Blob)>() + 1));
        assert!(!post(0));
    }

    #[test]
    fn only_one_message_that_outgrows_a_groups_part_waits_at_a_time() {
        let mailbox = Mailbox::new(8 * FRAME_BYTES);
        let post = |sender, empty_nodes| {
            let nodes = vec![(Hash::default(), Blob::default()); empty_nodes];
            let message = keel_wire::reads::ToMirror::Nodes { root: Hash::default(), nodes };
            let message = Message::Reads(ToReads::Mirror { ring: RingId(0), message });
            let posting = pin!(mailbox.post(server(sender), message, 0));
            posting.poll(&mut Context::from_waker(Waker::noop())).is_ready()
        };
        let most = FRAME_BYTES / 36;
        assert_eq!([post(0, most), post(1, most), post(2, 1000)], [true, false, true]);
        while !take(&mailbox).is_empty() {}
        assert!(post(1, most));
    }

    #[test]
    fn a_read_that_has_outwaited_its_client_is_dropped_and_holds_nothing_up() {
        let mailbox = Mailbox::new(0);
        // All zeros: a read with no patience.
        let read = borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
        let posting = pin!(mailbox.post(user(1, 1), Message::Reads(ToReads::Read(read)), 0));
        assert!(posting.poll(&mut Context::from_waker(Waker::noop())).is_ready());
        mailbox.post_gone(link(1));
        std::thread::sleep(Duration::from_millis(1));
        assert!(take(&mailbox).is_empty());
        assert_eq!(mailbox.take_dropped_reads(), 1);
        assert!(matches!(take(&mailbox)[..], [Input::Gone(_)]));
    }

    #[test]
    fn a_client_is_gone_only_after_its_messages() {
        let mailbox = Mailbox::new(0);
        post(&mailbox, user(1, 1));
        post(&mailbox, Payer { account: Account::Newcomers, ..user(1, 1) });
        mailbox.post_gone(link(1));
        assert!(matches!(take(&mailbox)[..], [Input::Message(..), Input::Message(..)]));
        assert!(matches!(take(&mailbox)[..], [Input::Gone(_)]));
        assert!(take(&mailbox).is_empty());
    }
}
