//! Processors that take time. A server's work waits for the thread that does it, in the order of the real server.
//!
//! The network's threads read for each other server in turn, with one turn for all clients, and check users' signatures ahead. Each part's thread takes
//! a run of inputs from its mailbox, and is then polled. A job takes a worker. Every thread has a core to itself. A mailbox has no bound,
//! so a backlog stands here that would really stand in the sender's outbox.

mod costs;
mod mailbox;

use std::time::Duration;

use keel_machine::admission::{Account, Admission};
use keel_machine::{Action, GroupTurns, Input, Instant, Machine, Now, Part, Peer};
use keel_proof::{Verifier, Work};
use keel_wire::Message;

pub use costs::Processors;

use super::traffic::size_of;
use mailbox::{Line, Mailbox};

/// A message that was admitted.
pub struct Letter {
    pub from: Peer,
    pub account: Account,
    pub message: Message,
}

/// The threads of the network, taken together.
#[derive(Default)]
pub struct NetworkThreads {
    /// Each connection of a server is a group. All clients are one more.
    unread: GroupTurns<Option<Line>, Line, (Part, Letter)>,
    reading: Option<(Part, Letter)>,
    free_at: Instant,
}

#[derive(Default)]
pub struct PartThread {
    pub is_busy: bool,
    pub must_poll: bool,
    pub mailbox: Mailbox,
    /// Of the step that is under way. They are carried out when it ends.
    pub actions: Vec<Action>,
    pub time_spent: Duration,
}

impl NetworkThreads {
    /// Returns whether they were idle, and must be given their next step.
    pub fn receive(&mut self, part: Part, letter: Letter) -> bool {
        let line = (letter.account, letter.message.lane());
        let group = matches!(letter.account, Account::Server(_)).then_some(line);
        self.unread.push_costing(group, line, (part, letter), 1);
        self.reading.is_none()
    }

    pub fn finish_reading(&mut self) -> Option<(Part, Letter)> {
        self.reading.take()
    }

    /// Returns how long it is until the next message has been read, if one waits.
    pub fn begin_reading(
        &mut self,
        now: Now,
        processors: Processors,
        verifier: &Verifier,
        admission: &mut Admission,
    ) -> Option<Duration> {
        let (_, Letter { from, account, message }) = self.reading.insert(self.unread.pop()?.1);
        let work = Work::of(|| _ = verifier.foresee(message.users_entries()));
        admission.charge(now.instant, (*from, *account), processors.time_for(work));
        let time = processors.on_the_network(work, 1, size_of(message));
        self.occupy(now, time);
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
    /// Handles one input, or polls. Returns how long that takes, or `None` if there is nothing to do.
    pub fn step(
        &mut self,
        now: Now,
        processors: Processors,
        machine: &mut dyn Machine,
        admission: &mut Admission,
    ) -> Option<Duration> {
        self.must_poll = self.must_poll || self.mailbox.begin_run();
        self.is_busy = self.must_poll;
        if !self.is_busy {
            return None;
        }
        let next = self.mailbox.next_of_run(now.instant);
        self.must_poll = next.is_some();
        let (input, line) = next.unzip();
        let sender = if let Some(Input::Message(from, _)) = input { Some(from) } else { None };
        let work = Work::of(|| match input {
            Some(input) => machine.handle(now, input, &mut self.actions),
            None => machine.poll(now, &mut self.actions),
        });
        let time = processors.on_a_part(work, &self.actions);
        if let Some((from, line)) = sender.zip(line.flatten()) {
            self.mailbox.handled(line, time);
            admission.charge(now.instant, (from, line.0), time);
        }
        self.time_spent += time;
        Some(time)
    }
}
