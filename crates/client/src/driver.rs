//! Runs the core over the network. The driver makes no decisions.
//!
//! The core has no tokio task of its own. A caller, a link or the timer takes the lock, gives the core one input,
//! releases the lock, and carries out the core's outputs. So a reply is handled on the thread that received it, unless
//! it is large. Hashes and signatures are checked before the lock is taken, so several cores can verify at once.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use keel_machine::{Instant, Now};
use keel_net::{Dialled, Endpoint, LinkError, LinkEvent};
use keel_proof::{Key, ServerId};
use keel_wire::reply::Reply;
use keel_wire::{Lane, Message, Tag};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, oneshot, watch};

use crate::Error;
use crate::core::{CheckAhead, ClusterView, Core, Done, Operation, Output, Session};

/// A client that uses more servers than this opens its links for large content only on demand. Each such link would
/// seldom be used, and together they would double the client's open files.
const MOST_WARM_FOR_BULK: usize = 128;

/// A reply with this many bytes is hashed on another thread, so that its link can go on reading.
const HANDED_OVER_BYTES: usize = 128 * 1024;

/// The most replies that wait for such a thread. Beyond that, a link does the work itself, and so reads no faster.
const MOST_HAND_OVERS: usize = 8;

pub(crate) struct Driver {
    state: Mutex<State>,
    links: Mutex<HashMap<(ServerId, Lane), Arc<Dialled>>>,
    /// The servers to which a dial has either succeeded or failed.
    settled: watch::Sender<BTreeSet<ServerId>>,
    endpoint: Endpoint,
    runtime: Handle,
    hand_overs: Arc<Semaphore>,
    born: std::time::Instant,
    alarm: Arc<Notify>,
    layout_outdated: Arc<Notify>,
}

struct State {
    core: Core,
    waiters: HashMap<Tag, oneshot::Sender<Result<Done, Error>>>,
    unspread: HashMap<Tag, Unspread>,
    /// When [`keep_time`] will next poll the core.
    alarm: Option<Instant>,
}

/// An upload gives a clone to each chunk's operation, which drops it once the chunk is spreading.
pub(crate) type Unspread = watch::Receiver<()>;

/// Cancels an operation whose caller stopped waiting.
struct CancelOnDrop<'a>(&'a Driver, Tag);

impl State {
    fn forget(&mut self, tag: Tag) -> Option<oneshot::Sender<Result<Done, Error>>> {
        self.unspread.remove(&tag);
        self.waiters.remove(&tag)
    }
}

impl Driver {
    pub fn spawn(mut core: Core, endpoint: Endpoint, layout_outdated: Arc<Notify>) -> Arc<Self> {
        let cluster_view = core.cluster_view();
        Arc::clone(cluster_view.directory())
            .servers
            .keys()
            .for_each(|server| cluster_view.set_connected(*server, false));
        let driver = Arc::new(Self {
            state: Mutex::new(State { core, waiters: HashMap::new(), unspread: HashMap::new(), alarm: None }),
            links: Mutex::default(),
            settled: watch::Sender::default(),
            endpoint,
            runtime: Handle::current(),
            hand_overs: Arc::new(Semaphore::new(MOST_HAND_OVERS)),
            born: std::time::Instant::now(),
            alarm: Arc::default(),
            layout_outdated,
        });
        tokio::spawn(keep_time(Arc::downgrade(&driver), Arc::clone(&driver.alarm)));
        driver
    }

    pub fn now(&self) -> Instant {
        Instant(self.born.elapsed())
    }

    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    pub fn cluster_view<T>(&self, with: impl FnOnce(&mut ClusterView) -> T) -> T {
        with(lock(&self.state).core.cluster_view())
    }

    pub async fn run(
        self: &Arc<Self>,
        session: &Session,
        operation: Operation,
        patience: Duration,
        unspread: Option<Unspread>,
    ) -> Result<Done, Error> {
        let (sender, receiver) = oneshot::channel();
        let tag = self.step(|state, now, out| {
            let tag = state.core.start(now, session, operation, patience, out);
            state.waiters.insert(tag, sender);
            state.unspread.extend(unspread.map(|unspread| (tag, unspread)));
            tag
        });
        let cancel_on_drop = CancelOnDrop(self, tag);
        let result = receiver.await.expect("the core finishes whatever it starts");
        std::mem::forget(cancel_on_drop);
        result
    }

    /// Starts connecting to the leader of this key's ring, ahead of a save.
    pub fn dial_leader(self: &Arc<Self>, key: &Key) {
        let leader = self.cluster_view(|cluster_view| {
            cluster_view.ring_of(key).map(|ring| cluster_view.ring(ring).leader())
        });
        if let Ok(leader) = leader
            && let Some(link) = self.link(leader, Lane::Batches)
        {
            link.warm();
        }
    }

    /// Dials these servers now, and waits until each has answered or failed once.
    pub async fn warm(self: &Arc<Self>, servers: &BTreeSet<ServerId>) {
        let mut dialled = BTreeSet::new();
        for &server in servers {
            if let Some(link) = self.link(server, Lane::Batches) {
                link.warm();
                dialled.insert(server);
            }
            if servers.len() <= MOST_WARM_FOR_BULK
                && let Some(link) = self.link(server, Lane::Bulk)
            {
                link.warm();
            }
        }
        let _ = self.settled.subscribe().wait_for(|settled| dialled.is_subset(settled)).await;
    }

    /// Gives the core one input under the lock, and carries out its outputs after releasing the lock.
    fn step<T>(self: &Arc<Self>, input: impl FnOnce(&mut State, Now, &mut Vec<Output>) -> T) -> T {
        let mut out = Vec::new();
        let mut state = lock(&self.state);
        let now = Now { instant: self.now(), time: keel_net::now() };
        let value = input(&mut state, now, &mut out);
        let deadline = state.core.deadline();
        if deadline.is_some_and(|deadline| state.alarm.is_none_or(|alarm| deadline < alarm)) {
            state.alarm = deadline;
            self.alarm.notify_one();
        }
        drop(state);
        out.into_iter().for_each(|output| self.carry_out(output));
        value
    }

    fn carry_out(self: &Arc<Self>, output: Output) {
        match output {
            Output::Send(server, message) => {
                if let Some(link) = self.link(server, message.lane()) {
                    link.send(&message);
                }
            }
            Output::Spreading(tag) => drop(lock(&self.state).unspread.remove(&tag)),
            Output::Finished(tag, result) => {
                let waiter = lock(&self.state).forget(tag);
                if let Some(waiter) = waiter {
                    let _ = waiter.send(result);
                }
            }
            Output::LayoutOutdated => self.layout_outdated.notify_one(),
        }
    }

    /// The link to a server, which is created on first use. `None` if the directory does not list the server.
    fn link(self: &Arc<Self>, id: ServerId, lane: Lane) -> Option<Arc<Dialled>> {
        let mut links = lock(&self.links);
        if let Some(link) = links.get(&(id, lane)) {
            return Some(Arc::clone(link));
        }
        let directory = self.cluster_view(|cluster_view| Arc::clone(cluster_view.directory()));
        let (driver, _runtime) = (Arc::downgrade(self), self.runtime.enter());
        let link = self.endpoint.link(directory.servers.get(&id)?, lane, move |event| {
            if let Some(driver) = driver.upgrade() {
                driver.hear(id, lane, event);
            }
        });
        Some(Arc::clone(links.entry((id, lane)).or_insert(Arc::new(link))))
    }

    /// Closes the links to a server whose address or key has changed.
    pub fn hang_up(self: &Arc<Self>, server: ServerId) {
        lock(&self.links).retain(|(id, _), _| *id != server);
        self.step(|state, now, out| state.core.link(now, server, true, out));
    }

    /// Hashes a reply's bytes and checks its signatures outside the lock, and then gives it to the core.
    fn receive(self: &Arc<Self>, server: ServerId, tag: Tag, reply: Reply) {
        let check =
            CheckAhead::suits(&reply).then(|| lock(&self.state).core.check_ahead(server, tag, &reply));
        let Some(check) = check.flatten() else {
            return self.step(|state, now, out| state.core.receive(now, server, tag, reply, out));
        };
        let is_large = check.bytes_to_hash() >= HANDED_OVER_BYTES;
        let driver = Arc::clone(self);
        let work = move || {
            let hashed = check.run(&reply);
            driver.step(|state, now, out| state.core.receive_checked(now, server, tag, (reply, hashed), out));
        };
        match is_large.then(|| Arc::clone(&self.hand_overs).try_acquire_owned()) {
            Some(Ok(place)) => drop(self.runtime.spawn(async move {
                work();
                drop(place);
            })),
            _ => work(),
        }
    }

    fn hear(self: &Arc<Self>, server: ServerId, lane: Lane, event: LinkEvent) {
        if lane == Lane::Batches && !matches!(event, LinkEvent::Message(_)) {
            self.cluster_view(|cluster_view| {
                cluster_view.set_connected(server, matches!(event, LinkEvent::Up))
            });
        }
        let up = match event {
            LinkEvent::Message(Message::Reply(tag, reply)) => return self.receive(server, tag, reply),
            LinkEvent::Down(LinkError::Idle) if lane == Lane::Batches => {
                return self.step(|state, now, _| state.core.on_closed(now, server));
            }
            LinkEvent::Message(_) | LinkEvent::Down(LinkError::Idle) => return,
            LinkEvent::Up => true,
            LinkEvent::Down(why) => {
                self.cluster_view(|cluster_view| cluster_view.link_failed(server, why.into()));
                false
            }
        };
        self.step(|state, now, out| state.core.link(now, server, up, out));
        self.settled.send_if_modified(|settled| settled.insert(server));
        // The core sends nothing to a server that is down, so the link must redial by itself.
        if !up && let Some(link) = self.link(server, lane) {
            link.warm();
        }
    }
}

/// Polls the core whenever its next timer is due, until the client is dropped.
async fn keep_time(driver: Weak<Driver>, alarm: Arc<Notify>) {
    while let Some(strong) = driver.upgrade() {
        let next = strong.step(|state, now, out| {
            state.core.poll(now, out);
            state.alarm = state.core.deadline();
            state.alarm
        });
        let next = next.map(|Instant(since)| strong.born + since);
        drop(strong);
        match next {
            Some(next) => drop(tokio::time::timeout_at(next.into(), alarm.notified()).await),
            None => alarm.notified().await,
        }
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Drop for Driver {
    /// Wakes the background tasks, which then find the client gone.
    fn drop(&mut self) {
        self.alarm.notify_one();
        self.layout_outdated.notify_one();
    }
}

impl Drop for CancelOnDrop<'_> {
    fn drop(&mut self) {
        let mut state = lock(&self.0.state);
        state.core.cancel(self.1);
        state.forget(self.1);
    }
}
