//! The connections that one thread of a server owns. No connection has a task.
//!
//! The thread works in *passes*: it [waits](Sockets::wait), [reads](Sockets::read) every socket that is ready into the
//! inbox, does whatever else it has to, and [writes](Sockets::write) once to each peer for which it has frames.

mod balance;
mod bell;
mod connection;
mod reading;
mod threads;

use std::collections::BTreeSet;
use std::io;
use std::os::fd::AsRawFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Weak};
use std::task::Waker;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use keel_machine::inbound::turns::{FOR_CLIENTS, Turns, writing};
use keel_machine::inbound::waiting::{Key, Place, Waiting};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::event::{PollFd, PollFlags};

use self::balance::Period;
pub use self::bell::Bell;
use self::bell::ConnectionWaker;
pub(crate) use self::connection::{Connection, Side, Terms};
use self::threads::Duty;
pub use self::threads::HELPER_THREAD;
pub(crate) use self::threads::Threads;
use crate::session::Sent;
use crate::{Arrival, Inbox, LinkError, Meter};

/// The least time between a helper's passes. Its connections are busy ones, whose every frame would otherwise wake it.
const HELPERS_TICK: Duration = Duration::from_micros(300);

const BELL: Token = Token(0);

/// A connection's number on its thread. None is used twice.
type Id = usize;

type Timers = BTreeSet<(Instant, Timer)>;

pub struct Sockets {
    poll: Poll,
    events: Events,
    bell: Arc<Bell>,
    meter: Arc<Meter>,
    /// Known from the first accepted connection on.
    inbox: Option<Arc<dyn Inbox>>,
    slots: HashMap<Id, Box<Slot>>,
    last_id: Id,
    readers: Turns<Reader>,
    writers: Turns<Id>,
    for_clients: Duration,
    waiting: Waiting<Id, Instant>,
    timers: Timers,
    is_abandoned: bool,
    duty: Duty,
    threads: Weak<Threads>,
    period: Period,
    /// Whether the thread used most of a core in the last period.
    is_full: bool,
    /// The time that each of the loop's connections has taken in this period.
    used: HashMap<Id, Duration>,
}

struct Slot {
    connection: Connection,
    waker: Waker,
    reading: Half,
    writing: Half,
    is_blocked: bool,
    held: Option<Box<Held>>,
}

/// Where a connection's reading, or its writing, stands.
#[derive(Default)]
struct Half {
    has_turn: bool,
    last_step: Duration,
    timer: Option<Instant>,
}

/// A message that waits for the inbox.
struct Held {
    arrival: Arrival,
    place: Place,
    since: Instant,
}

/// What takes a turn at reading.
enum Reader {
    Connection(Id),
    Line(Box<Key>),
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Read(Id),
    Write(Id),
    Line(Box<Key>),
}

impl Sockets {
    fn new(duty: Duty, threads: Weak<Threads>, meter: Arc<Meter>) -> io::Result<Self> {
        let poll = Poll::new()?;
        Ok(Self {
            bell: Arc::new(Bell::new(&poll, BELL)?),
            poll,
            events: Events::with_capacity(1024),
            meter,
            inbox: None,
            slots: HashMap::default(),
            last_id: BELL.0,
            readers: Turns::default(),
            writers: Turns::default(),
            for_clients: FOR_CLIENTS,
            waiting: Waiting::default(),
            timers: Timers::new(),
            is_abandoned: false,
            duty,
            threads,
            period: Period::beginning(Instant::now()),
            is_full: false,
            used: HashMap::default(),
        })
    }

    pub fn bell(&self) -> &Arc<Bell> {
        &self.bell
    }

    /// The life of a side thread.
    fn run_alone(mut self) {
        while !self.is_abandoned {
            let is_helping = self.duty == Duty::Helper && !self.slots.is_empty();
            self.wait(is_helping.then(|| self.period.end(self.duty)));
            let began = Instant::now();
            self.read();
            self.write();
            if is_helping && !self.is_behind() {
                self.rest(began + HELPERS_TICK);
            }
        }
    }

    /// Sets how long each pass may read clients. It may write to them for twice as long.
    pub fn allow_clients(&mut self, time: Duration) {
        self.for_clients = time;
    }

    /// The time that reading clients and writing to them has taken since the last call.
    pub fn take_time_of_clients(&mut self) -> Duration {
        std::mem::take(&mut self.readers.of_clients) + std::mem::take(&mut self.writers.of_clients)
    }

    /// Whether the last pass ran out of time, and left connections ready.
    pub fn is_behind(&self) -> bool {
        !self.readers.is_empty() || !self.writers.is_empty()
    }

    /// Waits until there is something to read or write, or the bell is used, or the deadline has come.
    pub fn wait(&mut self, deadline: Option<Instant>) {
        let deadline = self.timers.first().map(|(due, _)| *due).into_iter().chain(deadline).min();
        let timeout = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
        let (is_idle, mut may_have_events) = (!self.is_behind() && timeout != Some(Duration::ZERO), true);
        // mio's own timeout is in whole milliseconds.
        self.bell.while_waiting(|may_block| {
            if may_block && is_idle {
                let timeout = timeout.and_then(|timeout| timeout.try_into().ok());
                let polls = &mut [PollFd::new(self.poll.registry(), PollFlags::IN)];
                may_have_events = rustix::event::poll(polls, timeout.as_ref()) != Ok(0);
            }
        });
        // A vote's event may be behind those of all clients.
        let mut unseen = if may_have_events { self.slots.len() + 1 } else { 0 };
        while unseen > 0 && self.take_events() == self.events.capacity() {
            unseen = unseen.saturating_sub(self.events.capacity());
        }
    }

    /// Sleeps until this time, whatever arrives. True if the bell [rang](Bell::ring) before then.
    pub fn rest(&self, until: Instant) -> bool {
        Instant::now() < until && self.bell.rest(until)
    }

    fn take_events(&mut self) -> usize {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return 0,
            polled => polled.expect("our own descriptor can be polled"),
        }
        for event in &self.events {
            let Token(id) = event.token();
            let Some(slot) = self.slots.get_mut(&id) else { continue };
            slot.connection.is_closing |= event.is_read_closed() || event.is_error();
            if event.is_readable() || slot.connection.is_closing {
                slot.connection.is_readable = true;
                slot.ask_to_read(id, &mut self.readers);
            }
            if slot.is_blocked && (event.is_writable() || event.is_write_closed()) {
                slot.ask_to_write(id, &mut self.writers);
            }
        }
        self.events.iter().count()
    }

    /// Writes the frames that have been queued, for a bounded time.
    pub fn write(&mut self) {
        let mut now = self.catch_up();
        self.writers.begin_pass(writing(self.for_clients));
        while let Some(id) = self.writers.next_turn() {
            let Some(slot) = self.slots.get_mut(&id) else { continue };
            let sent = guarded(|| slot.connection.write(now, &self.meter));
            let began = std::mem::replace(&mut now, Instant::now());
            self.writers.took(now - began);
            (slot.writing.has_turn, slot.writing.last_step) = (false, now - began);
            slot.is_blocked = matches!(sent, Ok(Sent::Blocked { .. }));
            match sent {
                Ok(Sent::Step) => slot.ask_to_write(id, &mut self.writers),
                Ok(Sent::All { next_due: None }) => {}
                Ok(Sent::All { next_due: Some(due) } | Sent::Blocked { until: due }) => {
                    slot.writing.wake_by(due, Timer::Write(id), &mut self.timers);
                }
                Err(why) => self.close(now, id, why),
            }
            self.count_use(id, now - began);
        }
        self.balance(now);
    }

    fn count_use(&mut self, id: Id, time: Duration) {
        if self.duty == Duty::Loop {
            *self.used.entry(id).or_default() += time;
        }
    }

    /// Takes what other threads have left, and fires the timers that are due. Returns the time.
    fn catch_up(&mut self) -> Instant {
        let (news, now) = (self.bell.take_news(), Instant::now());
        self.is_abandoned |= news.is_abandoned;
        news.connections.into_iter().for_each(|connection| self.adopt(connection));
        for id in news.woken {
            let Some(slot) = self.slots.get_mut(&id) else { continue };
            match slot.connection.is_leased(&slot.waker) {
                true => slot.ask_to_write(id, &mut self.writers),
                false => self.close(now, id, LinkError::Closed),
            }
        }
        while self.timers.first().is_some_and(|(due, _)| *due <= now) {
            match self.timers.pop_first() {
                Some((_, Timer::Read(id))) if let Some(slot) = self.slots.get_mut(&id) => {
                    slot.reading.timer = None;
                    slot.ask_to_read(id, &mut self.readers);
                }
                Some((_, Timer::Write(id))) if let Some(slot) = self.slots.get_mut(&id) => {
                    slot.writing.timer = None;
                    slot.ask_to_write(id, &mut self.writers);
                }
                Some((_, Timer::Line(key))) => self.readers.push(*key, Reader::Line(key), Duration::ZERO),
                _ => {}
            }
        }
        now
    }

    fn adopt(&mut self, mut connection: Connection) {
        if self.slots.is_empty() {
            self.period = Period::beginning(Instant::now());
        }
        self.last_id += 1;
        let (id, interest) = (self.last_id, Interest::READABLE | Interest::WRITABLE);
        let waker = Waker::from(Arc::new(ConnectionWaker(Arc::clone(&self.bell), id)));
        if !connection.is_leased(&waker) {
            return connection.end(LinkError::Closed);
        }
        let socket = &mut SourceFd(&connection.socket.as_raw_fd());
        if let Err(error) = self.poll.registry().register(socket, Token(id), interest) {
            return connection.end(error.into());
        }
        connection.terms.outbox.wake_when_filled(&waker);
        if let Some(reader) = connection.reader() {
            self.inbox.get_or_insert_with(|| reader.inbox());
        }
        let (reading, writing) = Default::default();
        let mut slot = Box::new(Slot { connection, waker, reading, writing, is_blocked: false, held: None });
        slot.ask_to_read(id, &mut self.readers);
        slot.ask_to_write(id, &mut self.writers);
        self.slots.insert(id, slot);
    }

    fn close(&mut self, now: Instant, id: Id, why: LinkError) {
        if let Some(slot) = self.remove(id) {
            slot.held.inspect(|held| self.waiting.leave(now, held.place));
            slot.connection.end(why);
        }
    }

    fn remove(&mut self, id: Id) -> Option<Box<Slot>> {
        let slot = self.slots.remove(&id)?;
        for (half, timer) in [(&slot.reading, Timer::Read(id)), (&slot.writing, Timer::Write(id))] {
            half.timer.inspect(|due| _ = self.timers.remove(&(*due, timer)));
        }
        Some(slot)
    }
}

impl Slot {
    fn ask_to_read(&mut self, id: Id, readers: &mut Turns<Reader>) {
        if !std::mem::replace(&mut self.reading.has_turn, true) {
            readers.push(self.key(), Reader::Connection(id), self.reading.last_step);
        }
    }

    fn ask_to_write(&mut self, id: Id, writers: &mut Turns<Id>) {
        if !std::mem::replace(&mut self.writing.has_turn, true) {
            writers.push(self.key(), id, self.writing.last_step);
        }
    }

    fn key(&self) -> Key {
        (self.connection.terms.account, self.connection.terms.lane)
    }
}

impl Half {
    /// Sets the timer, unless it is set for an earlier time.
    fn wake_by(&mut self, due: Instant, timer: Timer, timers: &mut Timers) {
        if self.timer.is_none_or(|set| due < set) {
            self.timer.replace(due).inspect(|later| _ = timers.remove(&(*later, timer.clone())));
            timers.insert((due, timer));
        }
    }
}

/// A panic in a connection's step ends that connection, and nothing else.
fn guarded<T>(step: impl FnOnce() -> Result<T, LinkError>) -> Result<T, LinkError> {
    catch_unwind(AssertUnwindSafe(step)).unwrap_or(Err(LinkError::Closed))
}
