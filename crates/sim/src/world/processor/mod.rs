//! Models processors that take time. Work waits for the thread that does it, in the real server's own queues.
//!
//! As on a saturated server, helper threads read the sockets and check users' signatures ahead. Each part's thread takes a
//! run of inputs from its queue, and is then polled. The runs of the part on the server's loop are a tick apart. An
//! offloaded job gets a worker thread. Every thread has a core to itself. A socket's buffer has no bound, so a backlog
//! builds up there that would really build up in the sender's outbox.

mod costs;
mod sockets;

use std::collections::VecDeque;
use std::time::Duration;

use keel_machine::admission::Admission;
use keel_machine::inbound::pace::{MOST_FOR_CLIENTS, Pace};
use keel_machine::inbound::queue::{Payer, Queue, Run};
use keel_machine::{Action, Event, Input, Instant, Machine, Now, Part, Peer};
use keel_proof::Work;

pub use costs::Processors;
pub use sockets::{Arrival, Queues};

use super::traffic::size_of;
use sockets::Sockets;

/// What a primary with a `memory_bytes` of 1 GiB gives each part's queue.
const QUEUE_BYTES: usize = 64 << 20;

/// The threads that read and write a server's sockets, modelled as one faster thread.
#[derive(Default)]
pub struct NetworkThreads {
    pub sockets: Sockets,
    pub reading: Option<Arrival>,
    free_at: Instant,
}

/// The thread of one part of a server.
pub struct PartThread {
    pub is_busy: bool,
    pub must_poll: bool,
    pub queue: Queue,
    /// The actions of the step that is under way. They are carried out when the step ends.
    pub actions: Vec<Action>,
    pub time_spent: Duration,
    /// Set for the part that runs on the server's loop.
    pace: Option<Pace>,
    /// No run begins before this time. Until then the part gets only the server's own inputs, and no poll.
    pub next_tick: Instant,
    own: VecDeque<Input>,
    run: Option<Run>,
    /// Whether a run has begun, and its poll is yet to come.
    is_in_a_run: bool,
    /// When the next step is due, if work waits. It comes later only if the server is paused.
    next_step: Option<Instant>,
}

impl NetworkThreads {
    /// Begins to read a message, and to do this work on it. Returns when that will end.
    pub fn begin_reading(
        &mut self,
        now: Now,
        processors: Processors,
        arrival: Arrival,
        work: Work,
    ) -> Duration {
        let time = processors.on_the_network(work, 1, size_of(&self.reading.insert(arrival).message));
        self.sockets.took(time);
        self.occupy(now, time);
        self.free_at.since(now.instant)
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
        let (is_busy, must_poll, actions, time_spent, next_tick, own, run, is_in_a_run) = Default::default();
        let (queue, pace) = (Queue::new(QUEUE_BYTES), is_on_the_loop.then(|| Pace::new(part)));
        Self {
            is_busy,
            must_poll,
            queue,
            actions,
            time_spent,
            pace,
            next_tick,
            own,
            run,
            is_in_a_run,
            next_step: None,
        }
    }

    /// Handles one input, or polls. Returns how long that takes, or `None` if there is nothing to do.
    pub fn step(
        &mut self,
        now: Now,
        processors: Processors,
        machine: &mut dyn Machine,
        admission: &mut Admission,
    ) -> Option<Duration> {
        self.count_pause(now.instant);
        let next = self.next_input(now.instant, machine);
        self.is_busy = self.is_in_a_run || next.is_some();
        if !self.is_busy {
            self.next_step = Some(self.next_tick.max(now.instant)).filter(|_| self.awaits_tick());
            return None;
        }
        self.must_poll = next.is_some();
        self.is_in_a_run &= next.is_some();
        let (input, payer) = next.unzip();
        let work = Work::of(|| match input {
            Some(input) => machine.handle(now, input, &mut self.actions),
            None => machine.poll(now, &mut self.actions),
        });
        let (time, payer) = (processors.on_a_part(work, &self.actions), payer.flatten());
        if let Some((payer, run)) = payer.zip(self.run.as_mut()) {
            run.took(time);
            admission.charge(now.instant, (payer.peer, payer.account), time);
        }
        self.time_spent += time;
        let of_clients = time * u32::from(payer.is_some_and(|payer| matches!(payer.peer, Peer::Client(_))));
        self.count_work(now.instant + time, time, of_clients);
        self.next_step = Some(now.instant + time);
        Some(time)
    }

    /// As on the real loop, a wait for a core counts as work.
    fn count_pause(&mut self, now: Instant) {
        let paused = now.since(self.next_step.unwrap_or(now));
        if let Some(pace) = self.pace.as_mut().filter(|_| !paused.is_zero()) {
            pace.on_starved(paused);
            self.count_work(now, paused, Duration::ZERO);
        }
    }

    fn count_work(&mut self, ended: Instant, time: Duration, of_clients: Duration) {
        if let Some(tick) = self.pace.as_mut().and_then(|pace| pace.on_pass(ended, time, of_clients)) {
            self.queue.tell(Input::Event(Event::Tick(tick)));
        }
    }

    /// A run has the server's own inputs, then messages, and then the own inputs that have come meanwhile.
    fn next_input(&mut self, now: Instant, machine: &mut dyn Machine) -> Option<(Input, Option<Payer>)> {
        if !self.is_in_a_run {
            if self.next_tick <= now && (self.queue.has_work() || self.must_poll) {
                self.run = Some(Run::giving_clients(
                    2 * self.pace.as_ref().map_or(MOST_FOR_CLIENTS, Pace::for_clients),
                ));
                self.next_tick = now + self.pace.as_ref().map_or(Duration::ZERO, Pace::tick);
                self.is_in_a_run = true;
            }
            self.own.extend(self.queue.take_own());
        }
        if let Some(run) = self.run.as_mut().filter(|_| self.own.is_empty()) {
            let has_room = |payer, message: &_| machine.has_room_for(now, payer, message);
            if let Some((payer, message)) = self.queue.next(now, run, has_room) {
                return Some((Input::Message(payer.peer, message), Some(payer)));
            }
            if self.run.take()?.is_cut_short {
                self.next_tick = now;
            }
            self.own.extend(self.queue.take_own());
        }
        Some((self.own.pop_front()?, None))
    }

    /// Whether work waits for the next tick.
    pub fn awaits_tick(&self) -> bool {
        self.must_poll || self.queue.has_work()
    }
}
