//! Models processors that take time. Work waits for the thread that does it, in the same order as in the real
//! server.
//!
//! The network threads alternate between reading for other servers and reading for clients, and check users'
//! signatures in advance. Each part's thread takes a run of inputs from its mailbox, and is then polled. The
//! runs of the part on the server's loop are a tick apart. An offloaded job gets a worker thread. Every thread has a core to itself. A mailbox has no bound, so a backlog
//! builds up here that would really build up in the sender's outbox.

mod costs;
mod mailbox;

use std::time::Duration;

use keel_machine::admission::{Account, Admission};
use keel_machine::{Action, Event, FairQueue, Input, Instant, Machine, Now, Part, Peer, TickMeter};
use keel_proof::{Verifier, Work};
use keel_wire::Message;

pub use costs::Processors;

use super::traffic::size_of;
use mailbox::{Mailbox, QueueId};

/// How long clients are read before servers are read again. On a real server it is eight turns of 0.5 ms, on two
/// threads.
const CLIENTS_TURN: Duration = Duration::from_millis(2);
/// About as many messages as a real connection delivers before the runtime makes its task yield.
const MESSAGES_IN_A_SERVERS_TURN: usize = 32;

/// A message that has passed admission, with the account that pays for it.
pub struct AdmittedMessage {
    pub from: Peer,
    pub account: Account,
    pub message: Message,
}

/// A server's network threads, modelled as one faster thread.
#[derive(Default)]
pub struct NetworkThreads {
    from_servers: FairQueue<QueueId, (Part, AdmittedMessage)>,
    from_clients: FairQueue<QueueId, (Part, AdmittedMessage)>,
    /// How many messages are left of the servers' turn. The clients' turn follows it.
    servers_turn: usize,
    clients_turn_ends: Instant,
    reading: Option<(Part, AdmittedMessage)>,
    free_at: Instant,
}

/// The thread of one part of a server.
#[derive(Default)]
pub struct PartThread {
    pub is_busy: bool,
    pub must_poll: bool,
    pub mailbox: Mailbox,
    /// The actions of the step that is under way. They are carried out when the step ends.
    pub actions: Vec<Action>,
    pub time_spent: Duration,
    /// Set for the part that runs on the server's loop.
    meter: Option<TickMeter>,
    /// Whether clients' messages lengthen the tick. On a real primary they do not.
    meters_clients: bool,
    /// No run begins before this time. Until then the part gets only the server's own inputs, and no poll.
    pub next_tick: Instant,
    is_in_a_run: bool,
}

impl NetworkThreads {
    /// Queues a message to be read. Returns whether the threads are idle, so that the caller must start them.
    pub fn receive(&mut self, part: Part, admitted: AdmittedMessage) -> bool {
        let queue = (admitted.account, admitted.message.lane());
        let is_server = matches!(admitted.account, Account::Server(_));
        let unread = if is_server { &mut self.from_servers } else { &mut self.from_clients };
        unread.push(queue, (part, admitted));
        self.reading.is_none()
    }

    pub fn finish_reading(&mut self) -> Option<(Part, AdmittedMessage)> {
        self.reading.take()
    }

    /// Begins to read the next message, if one waits, and returns how long that takes.
    pub fn begin_reading(
        &mut self,
        now: Now,
        processors: Processors,
        verifier: &Verifier,
        admission: &mut Admission,
    ) -> Option<Duration> {
        let next = self.next_to_read(now.instant)?;
        let (_, AdmittedMessage { from, account, message }) = self.reading.insert(next);
        let work = Work::of(|| _ = verifier.preverify(message.users_entries()));
        admission.charge(now.instant, (*from, *account), processors.time_for(work));
        let time = processors.on_the_network(work, 1, size_of(message));
        self.occupy(now, time);
        Some(self.free_at.since(now.instant))
    }

    fn next_to_read(&mut self, now: Instant) -> Option<(Part, AdmittedMessage)> {
        if self.servers_turn == 0 {
            if now < self.clients_turn_ends && !self.from_clients.is_empty() {
                return Some(self.from_clients.pop()?.1);
            }
            let most = MESSAGES_IN_A_SERVERS_TURN * self.from_servers.senders();
            self.servers_turn = self.from_servers.len().min(most);
        }
        self.servers_turn = self.servers_turn.saturating_sub(1);
        self.clients_turn_ends = now + CLIENTS_TURN;
        Some(self.from_servers.pop().or_else(|| self.from_clients.pop())?.1)
    }

    /// Charges the threads for a message that they send. The cost delays the next read, and not the message
    /// itself.
    pub fn charge_for_sending(&mut self, now: Now, processors: Processors, action: &Action) {
        let (peers, message) = match action {
            Action::Send(_, message) => (1, message),
            Action::Broadcast(servers, message) => (servers.len() as u64, message),
            _ => return,
        };
        self.occupy(now, processors.on_the_network(Work::default(), peers, size_of(message)));
    }

    fn occupy(&mut self, now: Now, time: Duration) {
        self.free_at = self.free_at.max(now.instant) + time;
    }
}

impl PartThread {
    pub fn new(part: Part, is_on_the_loop: bool) -> Self {
        let (meter, meters_clients) = (is_on_the_loop.then(TickMeter::default), part != Part::Consensus);
        Self { meter, meters_clients, ..Self::default() }
    }

    /// Handles one input, or polls. Returns how long that takes, or `None` if there is nothing to do.
    pub fn step(
        &mut self,
        now: Now,
        processors: Processors,
        machine: &mut dyn Machine,
        admission: &mut Admission,
    ) -> Option<Duration> {
        if !self.is_in_a_run && self.next_tick <= now.instant && (self.mailbox.begin_run() || self.must_poll)
        {
            self.is_in_a_run = true;
            self.next_tick = now.instant
                + self.meter.as_ref().map_or(Duration::ZERO, |it| {
                    it.tick().length(if self.meters_clients { Part::Reads } else { Part::Consensus })
                });
        }
        let next = match self.is_in_a_run {
            true => self.mailbox.next_of_run(now.instant),
            false => self.mailbox.next_own().map(|input| (input, None)),
        };
        self.is_busy = self.is_in_a_run || next.is_some();
        if !self.is_busy {
            return None;
        }
        self.must_poll = next.is_some();
        self.is_in_a_run &= next.is_some();
        let (input, queue) = next.unzip();
        let sender = if let Some(Input::Message(from, _)) = input { Some(from) } else { None };
        let work = Work::of(|| match input {
            Some(input) => machine.handle(now, input, &mut self.actions),
            None => machine.poll(now, &mut self.actions),
        });
        let time = processors.on_a_part(work, &self.actions);
        if let Some((from, queue)) = sender.zip(queue.flatten()) {
            self.mailbox.handled(queue, time);
            admission.charge(now.instant, (from, queue.0), time);
        }
        self.time_spent += time;
        let busy = time * u32::from(self.meters_clients || !matches!(sender, Some(Peer::Client(_))));
        if let Some(tick) = self.meter.as_mut().and_then(|meter| meter.on_busy(now.instant + time, busy)) {
            self.mailbox.tell(Input::Event(Event::Tick(tick)));
        }
        Some(time)
    }

    /// Whether work waits for the next tick.
    pub fn awaits_tick(&self) -> bool {
        self.must_poll || self.mailbox.has_messages()
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::{Hash, RingId, ServerId};
    use keel_wire::consensus::ToConsensus;

    use super::*;

    #[test]
    fn a_vote_waits_for_a_whole_turn_of_a_crowd_of_clients_and_no_longer() {
        let admitted = |account| AdmittedMessage {
            from: Peer::Server(ServerId(0)),
            account,
            message: Message::Consensus(ToConsensus::Attest { ring: RingId(0), nonce: Hash::default() }),
        };
        let (mut threads, server) = (NetworkThreads::default(), Account::Server(ServerId(0)));
        (0..1000).for_each(|_| _ = threads.receive(Part::Consensus, admitted(Account::Strangers)));
        threads.next_to_read(Instant::default());
        threads.receive(Part::Consensus, admitted(server));
        let mut times = (1..).map(|read| read * Duration::from_micros(100));
        let waited = times.find(|time| threads.next_to_read(Instant(*time)).unwrap().1.account == server);
        assert_eq!(waited, Some(CLIENTS_TURN));
    }
}
