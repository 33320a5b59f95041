//! Processors that take time. A server's work waits for the thread that does it, in the order of the real server.
//!
//! The network's threads read each connection in turn, and check users' signatures ahead. Each part's thread takes
//! a run of inputs from its mailbox, and is then polled. Every thread has a core to itself. A mailbox has no bound,
//! so a backlog stands here that would really stand in the sender's outbox.

mod costs;

use std::collections::VecDeque;
use std::time::Duration;

use keel_machine::{Action, Input, Instant, Machine, Now, Part, Peer, Turns};
use keel_proof::{Verifier, Work};
use keel_wire::Lane;

pub use costs::Processors;

use super::traffic::size_of;

/// As in the server's mailbox: the most messages of servers, and of clients, between two polls.
const SERVER_RUN: usize = 512;
const CLIENT_RUN: usize = 128;

/// A server has a connection for each lane. A client's link is one connection, whatever it carries.
type Connection = (Peer, Option<Lane>);

/// The threads of the network, taken together.
#[derive(Default)]
pub struct NetworkThreads {
    unread: Turns<Connection, (Part, Input)>,
    reading: Option<(Part, Input)>,
    free_at: Instant,
}

#[derive(Default)]
pub struct PartThread {
    pub is_busy: bool,
    pub must_poll: bool,
    /// The mailbox. Inputs leave it in this order.
    own: VecDeque<Input>,
    servers: Turns<Connection, Input>,
    clients: Turns<Connection, Input>,
    /// What is left to handle before the next poll.
    run: VecDeque<Input>,
    /// Of the step that is under way. They are carried out when it ends.
    pub actions: Vec<Action>,
    pub time_spent: Duration,
}

impl NetworkThreads {
    /// Returns whether they were idle, and must be given their next step.
    pub fn receive(&mut self, connection: Connection, part: Part, input: Input) -> bool {
        self.unread.push(connection, (part, input));
        self.reading.is_none()
    }

    pub fn finish_reading(&mut self) -> Option<(Part, Input)> {
        self.reading.take()
    }

    /// Returns how long it is until the next input has been read, if one waits.
    pub fn begin_reading(
        &mut self,
        now: Now,
        processors: Processors,
        verifier: &Verifier,
    ) -> Option<Duration> {
        let (_, input) = self.reading.insert(self.unread.pop()?.1);
        if let Input::Message(_, message) = input {
            let work = Work::of(|| _ = verifier.foresee(message.users_entries()));
            let time = processors.on_the_network(work, 1, size_of(message));
            self.occupy(now, time);
        }
        Some(self.free_at.since(now.instant))
    }

    /// Sending delays what is read next, and not the message that is sent.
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
    pub fn post(&mut self, input: Input) {
        match connection_of(&input) {
            Some(from @ (Peer::Server(_), _)) => self.servers.push(from, input),
            Some(from @ (Peer::Client(_), _)) => self.clients.push(from, input),
            None => self.own.push_back(input),
        }
    }

    /// Handles one input, or polls. Returns how long that takes, or `None` if there is nothing to do.
    pub fn step(&mut self, now: Now, processors: Processors, machine: &mut dyn Machine) -> Option<Duration> {
        if self.run.is_empty() && !self.must_poll {
            self.take_run();
        }
        self.is_busy = self.must_poll;
        if !self.is_busy {
            return None;
        }
        let work = Work::of(|| match self.run.pop_front() {
            Some(input) => machine.handle(now, input, &mut self.actions),
            None => {
                self.must_poll = false;
                machine.poll(now, &mut self.actions);
            }
        });
        let time = processors.on_a_part(work, &self.actions);
        self.time_spent += time;
        Some(time)
    }

    fn take_run(&mut self) {
        self.run.append(&mut self.own);
        self.run.extend(std::iter::from_fn(|| self.servers.pop()).take(SERVER_RUN).map(|(_, input)| input));
        self.run.extend(std::iter::from_fn(|| self.clients.pop()).take(CLIENT_RUN).map(|(_, input)| input));
        self.must_poll = !self.run.is_empty();
    }
}

/// `None` for an input that does not come over the network.
pub fn connection_of(input: &Input) -> Option<Connection> {
    match input {
        Input::Message(from @ Peer::Server(_), message) => Some((*from, Some(message.lane()))),
        Input::Message(from @ Peer::Client(_), _) => Some((*from, None)),
        Input::Gone(link) => Some((Peer::Client(*link), None)),
        _ => None,
    }
}
