//! What waits for one part, and in which order it is handed over.
//!
//! - The server's own completions and events are never held back or dropped.
//! - Other servers come next, and clients last, a few at a time. So a vote never waits behind a flood.
//! - Among servers and among clients, connections take turns. One that sends too much is not read
//!   until its own backlog has shrunk, and slows nobody else.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Instant;

use keel_machine::{Input, Link, Part, Peer, Turns};
use keel_wire::{FRAME_BYTES, Lane, Message};
use parking_lot::{Condvar, Mutex};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};

/// The most messages of servers, and of clients, in one run.
const SERVER_RUN: usize = 512;
const CLIENT_RUN: usize = 128;

/// A connection is not read while it has this much waiting.
const BACKLOG_BYTES: usize = 2 * 1024 * 1024;

/// Charged for each message besides its size on the wire.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;

/// The mailboxes of the parts that a server has.
pub(crate) struct Mailboxes(Vec<(Part, Mailbox)>);

pub(crate) struct Mailbox {
    queues: Mutex<Queues>,
    /// For a part that is a thread, and for one that is a task.
    arrived: Condvar,
    arrived_for_task: Notify,
    server_memory: Memory,
    client_memory: Memory,
}

/// Content that waits for a slow disk must not stop the reading of a connection that also carries saves.
struct Memory {
    bulk: Arc<Semaphore>,
    other: Arc<Semaphore>,
}

#[derive(Default)]
struct Queues {
    own: Vec<Input>,
    servers: Lines,
    clients: Lines,
}

/// A server has a connection for each lane. A client's link is one connection, whatever it carries.
type Connection = (Peer, Option<Lane>);

#[derive(Default)]
struct Lines {
    inputs: Turns<Connection, (Input, Option<OwnedSemaphorePermit>)>,
    backlogs: BTreeMap<Connection, Backlog>,
}

#[derive(Default)]
struct Backlog {
    bytes: usize,
    /// Dropped to let the connection be read again.
    brakes: Vec<oneshot::Sender<()>>,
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

    /// From this server itself. It is dropped only if there is no such part.
    pub fn tell(&self, part: Part, input: Input) {
        if let Some(mailbox) = self.get(part) {
            mailbox.queues.lock().own.push(input);
            mailbox.wake();
        }
    }
}

impl Mailbox {
    fn new(queue_bytes: usize) -> Self {
        let pool =
            |bytes: usize| Arc::new(Semaphore::new(bytes.clamp(2 * FRAME_BYTES, Semaphore::MAX_PERMITS)));
        let memory = || Memory { bulk: pool(queue_bytes / 2), other: pool(queue_bytes) };
        let (queues, arrived, arrived_for_task) = Default::default();
        Self { queues, arrived, arrived_for_task, server_memory: memory(), client_memory: memory() }
    }

    /// Returns when the connection may be read again.
    pub async fn post(&self, from: Peer, message: Message, wire_bytes: usize) {
        let (memory, lane) = match from {
            Peer::Server(_) => (&self.server_memory, Some(message.lane())),
            Peer::Client(_) => (&self.client_memory, None),
        };
        let memory = if message.lane() == Lane::Bulk { &memory.bulk } else { &memory.other };
        let bytes = (wire_bytes + MESSAGE_OVERHEAD_BYTES) as u32;
        let share = Arc::clone(memory).acquire_many_owned(bytes).await.ok();
        if let Some(brake) = self.push((from, lane), Input::Message(from, message), share) {
            let _ = brake.await;
        }
    }

    /// Takes its place behind the link's last message.
    pub fn post_gone(&self, link: Link) {
        self.push((Peer::Client(link), None), Input::Gone(link), None);
    }

    /// Whether the server's own inputs wait, or so many of others that waiting for more would gain nothing.
    pub fn is_pressing(&self) -> bool {
        let queues = self.queues.lock();
        !queues.own.is_empty() || queues.servers.inputs.len() + queues.clients.inputs.len() > CLIENT_RUN / 2
    }

    /// Ends when there are inputs.
    pub async fn filled(&self) {
        while self.queues.lock().is_empty() {
            self.arrived_for_task.notified().await;
        }
    }

    fn wake(&self) {
        self.arrived.notify_one();
        self.arrived_for_task.notify_one();
    }

    /// Waits for inputs, or for the deadline, and appends the next run of them.
    pub fn take(&self, deadline: Option<Instant>, run: &mut Vec<Input>) {
        let mut queues = self.queues.lock();
        let empty = |queues: &mut Queues| queues.is_empty();
        match deadline {
            Some(deadline) => drop(self.arrived.wait_while_until(&mut queues, empty, deadline)),
            None => self.arrived.wait_while(&mut queues, empty),
        }
        run.append(&mut queues.own);
        run.extend(std::iter::from_fn(|| queues.servers.pop()).take(SERVER_RUN));
        run.extend(std::iter::from_fn(|| queues.clients.pop()).take(CLIENT_RUN));
    }

    fn push(
        &self,
        from: Connection,
        input: Input,
        share: Option<OwnedSemaphorePermit>,
    ) -> Option<oneshot::Receiver<()>> {
        let brake = match from.0 {
            Peer::Server(_) => self.queues.lock().servers.push(from, input, share),
            Peer::Client(_) => self.queues.lock().clients.push(from, input, share),
        };
        self.wake();
        brake
    }
}

impl Queues {
    fn is_empty(&self) -> bool {
        self.own.is_empty() && self.servers.inputs.is_empty() && self.clients.inputs.is_empty()
    }
}

impl Lines {
    fn push(
        &mut self,
        from: Connection,
        input: Input,
        share: Option<OwnedSemaphorePermit>,
    ) -> Option<oneshot::Receiver<()>> {
        let backlog = self.backlogs.entry(from).or_default();
        backlog.bytes += size(share.as_ref());
        self.inputs.push(from, (input, share));
        (backlog.bytes >= BACKLOG_BYTES).then(|| {
            let (brake, released) = oneshot::channel();
            backlog.brakes.push(brake);
            released
        })
    }

    fn pop(&mut self) -> Option<Input> {
        let (from, (input, share)) = self.inputs.pop()?;
        if let Entry::Occupied(mut backlog) = self.backlogs.entry(from) {
            backlog.get_mut().bytes -= size(share.as_ref());
            match backlog.get().bytes {
                0 => drop(backlog.remove()),
                bytes if bytes < BACKLOG_BYTES / 2 => backlog.get_mut().brakes.clear(),
                _ => {}
            }
        }
        Some(input)
    }
}

fn size(share: Option<&OwnedSemaphorePermit>) -> usize {
    share.map_or(0, OwnedSemaphorePermit::num_permits)
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use keel_machine::Ticket;
    use keel_proof::content::ChunkId;
    use keel_proof::{Blob, Hash, ProjectId, PublicKey, RingId, ServerId};
    use keel_wire::depot::{ToDepot, Transfer};
    use keel_wire::ring::ToRing;

    use super::*;

    fn link(number: u64) -> Link {
        Link { number, key: PublicKey([0; 32]) }
    }

    /// Whether the connection may be read again at once.
    fn post(mailbox: &Mailbox, from: Peer) -> bool {
        let posting =
            pin!(mailbox.post(from, Message::Ring(ToRing::Pulse(Vec::new(), Default::default())), 0));
        posting.poll(&mut Context::from_waker(Waker::noop())).is_ready()
    }

    fn take(mailbox: &Mailbox) -> Vec<Input> {
        let mut run = Vec::new();
        mailbox.take(Some(Instant::now()), &mut run);
        run
    }

    #[test]
    fn a_flood_delays_only_its_sender() {
        let mailboxes = Mailboxes::new(&[Part::Ring], 0);
        let mailbox = mailboxes.get(Part::Ring).unwrap();
        let (flooder, modest, member) =
            (Peer::Client(link(1)), Peer::Client(link(2)), Peer::Server(ServerId(3)));
        while post(mailbox, flooder) {}
        assert!(post(mailbox, modest) && post(mailbox, member));
        mailboxes.tell(Part::Ring, Input::Synced(Ticket(1)));

        let run = take(mailbox);
        assert_eq!(run.len(), 2 + CLIENT_RUN);
        assert!(matches!(run[0], Input::Synced(_)));
        assert!(matches!(run[1], Input::Message(from, _) if from == member));
        assert!(matches!(run[3], Input::Message(from, _) if from == modest));
    }

    #[test]
    fn content_that_waits_leaves_room_for_the_messages_that_steer_it() {
        let mailbox = Mailbox::new(0);
        let post = |message, wire_bytes| {
            let chunk = ChunkId { project: ProjectId(0), hash: Hash::default() };
            let message = Message::Depot(ToDepot::Member { ring: RingId(0), chunk, message });
            let posting = pin!(mailbox.post(Peer::Server(ServerId(0)), message, wire_bytes));
            posting.poll(&mut Context::from_waker(Waker::noop())).is_ready()
        };
        for _ in 0..100 {
            post(Transfer::Here(Blob::default()), (1 << 20) - MESSAGE_OVERHEAD_BYTES);
        }
        assert!(post(Transfer::Lack, 0));
    }

    #[test]
    fn a_client_is_gone_only_after_its_messages() {
        let mailbox = Mailbox::new(0);
        post(&mailbox, Peer::Client(link(1)));
        mailbox.post_gone(link(1));
        assert!(matches!(take(&mailbox)[..], [Input::Message(..), Input::Gone(_)]));
        assert!(take(&mailbox).is_empty());
    }
}
