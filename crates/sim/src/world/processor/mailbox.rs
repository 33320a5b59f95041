//! The order in which a part gets its inputs, as in the real server's mailbox.
//!
//! Inputs are handled in runs. A run has the server's own inputs, then other servers' messages for a bounded time,
//! and then clients' messages for a bounded time. Accounts share the thread by the time that their messages take.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keel_machine::admission::Account;
use keel_machine::{Backlog, GroupFairQueue, Input, Instant, Next, Patience};
use keel_wire::Lane;

use super::AdmittedMessage;

const SERVER_RUN: Budget = Budget { messages: 512, time: Duration::from_millis(4) };
const CLIENT_RUN: Budget = Budget { messages: 128, time: Duration::from_millis(2) };

const FIRST_TURN: Duration = Duration::from_micros(10);

/// Names the queue of one account's messages on one lane.
pub type QueueId = (Account, Lane);

fn group_of((account, lane): QueueId) -> QueueId {
    (account.group(), lane)
}

#[derive(Default)]
pub struct Mailbox {
    own: VecDeque<Input>,
    /// How many of the inputs in `own` belong to the present run.
    own_in_run: usize,
    servers: Queues,
    clients: Queues,
}

#[derive(Default)]
struct Queues {
    queues: BTreeMap<QueueId, Backlog<AdmittedMessage>>,
    /// The order in which the queues are served. It has each queue once, except the queue that is being served.
    turns: GroupFairQueue<QueueId, QueueId, ()>,
    messages: usize,
    /// What is left of the present run.
    budget: Budget,
}

#[derive(Clone, Copy, Default)]
struct Budget {
    messages: usize,
    time: Duration,
}

impl Mailbox {
    /// Adds an input that comes from this server itself.
    pub fn tell(&mut self, input: Input) {
        self.own.push_back(input);
    }

    pub fn post(&mut self, now: Instant, admitted: AdmittedMessage) {
        let queue = (admitted.account, admitted.message.lane());
        let Queues { queues, turns, messages, .. } = self.queues_of(queue);
        let backlog = queues.entry(queue).or_insert_with(|| {
            turns.push_costing(group_of(queue), queue, (), FIRST_TURN.as_nanos() as usize);
            Backlog::default()
        });
        let patience = Patience::of(&admitted.message);
        backlog.push(now, admitted, patience);
        *messages += 1;
    }

    /// Begins a run, and returns whether it has any input.
    pub fn begin_run(&mut self) -> bool {
        self.own_in_run = self.own.len();
        for (queues, most) in [(&mut self.servers, SERVER_RUN), (&mut self.clients, CLIENT_RUN)] {
            queues.budget = Budget { messages: queues.messages.min(most.messages), ..most };
        }
        self.own_in_run > 0 || self.has_messages()
    }

    pub fn has_messages(&self) -> bool {
        self.servers.messages + self.clients.messages > 0
    }

    /// The next of the server's own inputs, between two runs.
    pub fn next_own(&mut self) -> Option<Input> {
        self.own.pop_front()
    }

    /// The run's next input. A peer's message comes with its queue, which is not served again until
    /// [`Self::handled`].
    pub fn next_of_run(&mut self, now: Instant) -> Option<(Input, Option<QueueId>)> {
        if self.own_in_run > 0 {
            self.own_in_run -= 1;
            return Some((self.own.pop_front()?, None));
        }
        let (queue, admitted) = self.servers.pop(now).or_else(|| self.clients.pop(now))?;
        Some((Input::Message(admitted.from, admitted.message), Some(queue)))
    }

    pub fn handled(&mut self, queue: QueueId, took: Duration) {
        let Queues { turns, budget, .. } = self.queues_of(queue);
        turns.push_costing(group_of(queue), queue, (), took.as_nanos() as usize);
        budget.time = budget.time.saturating_sub(took);
    }

    fn queues_of(&mut self, (account, _): QueueId) -> &mut Queues {
        if matches!(account, Account::Server(_)) { &mut self.servers } else { &mut self.clients }
    }
}

impl Queues {
    fn pop(&mut self, now: Instant) -> Option<(QueueId, AdmittedMessage)> {
        while self.budget.messages > 0 && !self.budget.time.is_zero() {
            let (queue, ()) = self.turns.pop()?;
            while let Some(next) = self.queues.get_mut(&queue)?.pop(now) {
                self.messages -= 1;
                if let Next::Handle(admitted) = next {
                    self.budget.messages -= 1;
                    return Some((queue, admitted));
                }
            }
            self.queues.remove(&queue);
        }
        None
    }
}
