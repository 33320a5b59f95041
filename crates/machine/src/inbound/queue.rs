//! The inputs that wait for one part, and the order in which the part gets them. It does no IO and reads no clock.
//!
//! - The server's own completions and events come first, and are never dropped.
//! - Other servers come next, and clients last, each for a bounded time. So a vote never waits behind a flood.
//! - Among servers and among clients, accounts share the part's thread fairly, by the time that their messages
//!   take. An account that sends too much is not read until its own backlog has shrunk, and slows nobody else.
//! - The accounts of one [group](Account::group) together get one share of the thread, and a limited part of the
//!   memory.
//! - A client's line is *paused* while the part has no [room](crate::Machine::has_room_for) for its next message.
//! - An account's [`Backlog`] picks its next message, and drops reads and updates that have waited too long.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;

use super::pace::stretch;
use super::stamps::Stamps;
use crate::admission::Account;
use crate::{Backlog, Event, GroupFairQueue, Input, Instant, Link, Next, Patience, Peer};
use keel_wire::consensus::ToConsensus;
use keel_wire::{FRAME_BYTES, Lane, Message};

/// The most that servers get in one run of inputs. Like the next, it is [stretched](stretch) in long passes.
const SERVER_RUN: (usize, Duration) = (512, Duration::from_millis(4));

/// The most messages that clients get in one run. The run says how much time.
const CLIENT_MESSAGES: usize = 128;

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

/// A group that has less than this queued may go over a full pool, by an eighth in all. So a few groups that keep the
/// pool full keep nobody else out.
const LIGHT_GROUP_BYTES: usize = 256 * 1024;

pub struct Queue {
    own: Vec<Input>,
    /// The messages of servers, and those of clients.
    classes: [Class; 2],
    unhandled: HashMap<Link, Unhandled>,
    stamps: Stamps,
}

/// The sender of a message, and the account that is charged for it.
#[derive(Clone, Copy)]
pub struct Payer {
    pub peer: Peer,
    pub account: Account,
    pub is_limited: bool,
}

/// What a message counts as while it waits.
#[derive(Clone, Copy)]
pub struct Size {
    lane: Lane,
    bytes: usize,
}

pub enum Content {
    Ready(Box<Message>),
    /// Others hold shares of the message while they check its signatures. Until they are done, it holds up its line.
    Checking(Arc<Message>),
}

/// One run of messages, as far as it has got.
#[derive(Default)]
pub struct Run {
    for_clients: Duration,
    class: usize,
    /// What the class has had so far.
    messages: usize,
    time: Duration,
    /// The line and the sender of the message that is being handled, and the time that it took.
    last: Option<(Key, Peer, Duration)>,
    /// The time that the last class took, which at the end is that of clients.
    pub of_clients: Duration,
    pub dropped_reads: u64,
    /// Whether messages are left that could have been handled.
    pub is_cut_short: bool,
}

type Key = (Account, Lane);

type Queued = (Payer, Size, Content);

/// The messages of all servers, or of all clients, in one *line* for each account and lane.
struct Class {
    lines: HashMap<Key, Line>,
    /// Holds each line once, unless it is being handled, held up or paused. A turn costs what the line's last message took.
    turns: GroupFairQueue<Key, Key, ()>,
    held_up: Vec<Key>,
    /// By group.
    paused: BTreeMap<Account, VecDeque<Key>>,
    messages: usize,
    /// Bulk content has its own pool, so that content which waits for a slow disk cannot stop the reading of a
    /// connection that also carries saves.
    pools: [Pool; 2],
}

#[derive(Default)]
struct Line {
    backlog: Backlog<Queued>,
    bytes: usize,
}

/// A budget of bytes, of which each group of accounts may take only a part.
struct Pool {
    size: usize,
    for_each_group: usize,
    used: usize,
    groups: HashMap<Account, usize>,
    /// One message at a time may be larger than a group's part. It takes all of that part.
    is_overdrawn: bool,
}

/// How many of a connection's messages are still queued. They may be in several lines, and [`Input::Gone`] must
/// come after them all.
#[derive(Default)]
struct Unhandled {
    messages: usize,
    is_gone: bool,
}

impl Queue {
    pub fn new(bytes: usize) -> Self {
        Self {
            own: Vec::new(),
            classes: [bytes; 2].map(Class::new),
            unhandled: HashMap::default(),
            stamps: Stamps::default(),
        }
    }

    /// Queues an input from this server itself.
    pub fn tell(&mut self, input: Input) {
        self.own.push(input);
    }

    /// Whether the account's backlog is short, and the message fits in memory.
    pub fn has_room(&self, payer: Payer, size: Size) -> bool {
        let class = &self.classes[payer.class()];
        class.lines.get(&(payer.account, size.lane)).is_none_or(|line| line.bytes < payer.most_backlog())
            && class.pools[size.pool()].has_room(payer.account, size.bytes)
    }

    /// Queues a message for which there [is room](Self::has_room).
    pub fn push(&mut self, now: Instant, payer: Payer, size: Size, content: Content) {
        if let Peer::Client(link) = payer.peer {
            self.unhandled.entry(link).or_default().messages += 1;
        }
        self.classes[payer.class()].push(now, payer, size, content);
    }

    /// Queues the end of a connection, behind its last message.
    pub fn push_gone(&mut self, link: Link) {
        match self.unhandled.get_mut(&link) {
            Some(unhandled) => unhandled.is_gone = true,
            None => self.end(link),
        }
    }

    pub fn has_work(&self) -> bool {
        !self.own.is_empty() || self.classes.iter().any(Class::has_work)
    }

    pub fn take_own(&mut self) -> Vec<Input> {
        std::mem::take(&mut self.own)
    }

    /// The run's next message. Call this until it returns `None`.
    pub fn next(
        &mut self,
        now: Instant,
        run: &mut Run,
        mut has_room: impl FnMut(Payer, &Message) -> bool,
    ) -> Option<(Payer, Message)> {
        loop {
            if let Some((key, from, took)) = run.last.take() {
                // A client's message that takes longer than a run has most likely lost its core.
                self.classes[run.class].give_turn(key, [took, took.min(run.for_clients)][run.class]);
                self.handled(from);
                (run.messages, run.time) = (run.messages + 1, run.time + took);
            }
            let class = self.classes.get_mut(run.class)?;
            let (most_messages, most_time) = run.budget();
            if run.messages == 0 {
                class.resume_lines(&mut has_room);
            }
            let is_spent = run.messages >= most_messages || run.time >= most_time;
            run.is_cut_short |= is_spent && class.has_work();
            let Some((key, next)) = (!is_spent).then(|| class.pop(now, &mut has_room)).flatten() else {
                run.of_clients = std::mem::take(&mut run.time);
                (run.class, run.messages) = (run.class + 1, 0);
                continue;
            };
            let (Next::Handle((payer, _, ref content)) | Next::Drop((payer, _, ref content))) = next;
            self.note_stamp(now, payer, content.message());
            run.last = Some((key, payer.peer, Duration::ZERO));
            match next {
                Next::Handle((.., Content::Ready(message))) => return Some((payer, *message)),
                Next::Handle((.., Content::Checking(message))) => {
                    return Some((payer, Arc::unwrap_or_clone(message)));
                }
                Next::Drop(_) => run.dropped_reads += 1,
            }
        }
    }

    fn handled(&mut self, from: Peer) {
        if let Peer::Client(link) = from
            && let Entry::Occupied(mut unhandled) = self.unhandled.entry(link)
        {
            unhandled.get_mut().messages -= 1;
            if unhandled.get().messages == 0 && unhandled.remove().is_gone {
                self.end(link);
            }
        }
    }

    fn end(&mut self, link: Link) {
        self.stamps.forget(link);
        self.own.push(Input::Gone(link));
    }

    fn note_stamp(&mut self, now: Instant, payer: Payer, message: &Message) {
        if let Message::Consensus(ToConsensus::Submit { sent_ms, .. }) = message
            && let (Peer::Client(link), Account::User(user)) = (payer.peer, payer.account)
            && let Some(lateness) = self.stamps.note(now, link, user, *sent_ms)
        {
            self.own.push(Input::Event(Event::Stamps(lateness)));
        }
    }
}

impl Run {
    pub fn giving_clients(for_clients: Duration) -> Self {
        Self { for_clients, ..Self::default() }
    }

    /// The most messages and time that the present class may have.
    fn budget(&self) -> (usize, Duration) {
        let factor = stretch(self.for_clients / 2);
        let count = |usual: usize| (usual as f64 * factor) as usize;
        match self.class {
            0 => (count(SERVER_RUN.0), SERVER_RUN.1.mul_f64(factor)),
            _ => (count(CLIENT_MESSAGES), self.for_clients),
        }
    }

    /// Says how long the last message took to handle.
    pub fn took(&mut self, time: Duration) {
        self.last.iter_mut().for_each(|(.., took)| *took = time);
    }
}

impl Class {
    fn new(bytes: usize) -> Self {
        let (lines, turns, held_up, paused) = Default::default();
        Self { lines, turns, held_up, paused, messages: 0, pools: [bytes, bytes / 2].map(Pool::new) }
    }

    fn has_work(&self) -> bool {
        self.messages > 0
            && (!self.turns.is_empty() || self.held_up.iter().any(|key| !self.lines[key].is_held_up()))
    }

    fn push(&mut self, now: Instant, payer: Payer, size: Size, content: Content) {
        let key = (payer.account, size.lane);
        if !self.lines.contains_key(&key) {
            self.give_turn(key, FIRST_TURN);
        }
        let (line, patience) = (self.lines.entry(key).or_default(), Patience::of(content.message()));
        self.pools[size.pool()].take(payer.account, size.bytes);
        self.messages += 1;
        line.bytes += size.bytes;
        line.backlog.push(now, (payer, size, content), patience);
    }

    fn give_turn(&mut self, (account, lane): Key, took: Duration) {
        self.turns.push_timed((account.group(), lane), (account, lane), (), took);
    }

    /// Gives their turns back to the lines whose first message has been checked, or has room. One line is asked about for
    /// each group, however many keys that has.
    fn resume_lines(&mut self, has_room: &mut impl FnMut(Payer, &Message) -> bool) {
        let mut resumed = Vec::from_iter(self.held_up.extract_if(.., |key| !self.lines[key].is_held_up()));
        self.paused.retain(|_, keys| {
            if self.lines[&keys[0]].is_paused(has_room) {
                keys.rotate_left(1);
            } else {
                resumed.extend(keys.drain(..));
            }
            !keys.is_empty()
        });
        for key in resumed {
            self.give_turn(key, Duration::ZERO);
        }
    }

    /// Takes the next message. The caller then gives the line its next turn, so even an empty line pays for its last
    /// message before it is removed.
    fn pop(
        &mut self,
        now: Instant,
        has_room: &mut impl FnMut(Payer, &Message) -> bool,
    ) -> Option<(Key, Next<Queued>)> {
        while self.messages > 0 {
            let (key, ()) = self.turns.pop()?;
            let line = self.lines.get_mut(&key).expect("only a line has a turn");
            if line.is_held_up() {
                self.held_up.push(key);
            } else if line.is_paused(has_room) {
                self.paused.entry(key.0.group()).or_default().push_back(key);
            } else if let Some(next) = line.backlog.pop(now) {
                let (Next::Handle((_, size, _)) | Next::Drop((_, size, _))) = next;
                self.pools[size.pool()].give_back(key.0, size.bytes);
                self.messages -= 1;
                line.bytes -= size.bytes;
                return Some((key, next));
            } else {
                self.lines.remove(&key);
            }
        }
        None
    }
}

impl Line {
    fn is_paused(&self, has_room: &mut impl FnMut(Payer, &Message) -> bool) -> bool {
        self.backlog.oldest().is_some_and(|(payer, _, content)| {
            matches!(payer.peer, Peer::Client(_)) && !has_room(*payer, content.message())
        })
    }

    fn is_held_up(&self) -> bool {
        matches!(self.backlog.oldest(), Some((.., Content::Checking(message))) if Arc::strong_count(message) > 1)
    }
}

impl Pool {
    fn new(bytes: usize) -> Self {
        let size = bytes.max(2 * FRAME_BYTES);
        let for_each_group = (size / 4).max(FRAME_BYTES + MESSAGE_OVERHEAD_BYTES);
        Self { size, for_each_group, used: 0, groups: HashMap::default(), is_overdrawn: false }
    }

    fn has_room(&self, account: Account, bytes: usize) -> bool {
        let counted = bytes.min(self.for_each_group);
        let of_group = self.groups.get(&account.group()).unwrap_or(&0) + counted;
        let slack = if of_group <= LIGHT_GROUP_BYTES { self.size / 8 } else { 0 };
        of_group <= self.for_each_group
            && self.used + counted <= self.size.saturating_add(slack)
            && !(counted < bytes && self.is_overdrawn)
    }

    fn take(&mut self, account: Account, bytes: usize) {
        let counted = bytes.min(self.for_each_group);
        *self.groups.entry(account.group()).or_default() += counted;
        self.used += counted;
        self.is_overdrawn |= counted < bytes;
    }

    fn give_back(&mut self, account: Account, bytes: usize) {
        let counted = bytes.min(self.for_each_group);
        if let Entry::Occupied(mut of_group) = self.groups.entry(account.group()) {
            *of_group.get_mut() -= counted;
            if *of_group.get() == 0 {
                of_group.remove();
            }
        }
        self.used -= counted;
        self.is_overdrawn &= counted == bytes;
    }
}

impl Size {
    pub fn new(lane: Lane, wire_bytes: usize, memory_bytes: usize) -> Self {
        Self { lane, bytes: memory_bytes.max(wire_bytes + MESSAGE_OVERHEAD_BYTES) }
    }

    fn pool(self) -> usize {
        usize::from(self.lane == Lane::Bulk)
    }
}

impl Content {
    fn message(&self) -> &Message {
        match self {
            Self::Ready(message) => message,
            Self::Checking(message) => message,
        }
    }
}

impl Payer {
    fn class(self) -> usize {
        usize::from(matches!(self.peer, Peer::Client(_)))
    }

    fn most_backlog(self) -> usize {
        if self.is_limited { LIMITED_BACKLOG_BYTES } else { BACKLOG_BYTES }
    }
}

#[cfg(test)]
mod tests;
