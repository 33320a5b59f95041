//! Runs one part of a server: hands its machine a run of inputs, polls it, and has its actions carried out.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use keel_machine::admission::LONGEST_HANDLING;
use keel_machine::{Action, Input, Machine, Part, RareEvent};
use parking_lot::MutexGuard;

use crate::allocator::recycle_on_this_thread;
use crate::world::World;
use keel_machine::inbound::pace::MOST_FOR_CLIENTS;
use keel_machine::inbound::queue::{Queue, Run};

pub(crate) struct Driver {
    pub part: Part,
    machine: Box<dyn Machine>,
    pub world: Arc<World>,
    actions: Vec<Action>,
    /// The answers to actions that were done at once.
    answers: VecDeque<Input>,
    /// Whether the machine has had an input since its last poll.
    is_unpolled: bool,
    deadline: Option<Instant>,
}

impl Driver {
    pub fn new(part: Part, machine: Box<dyn Machine>, world: Arc<World>) -> Self {
        let (actions, answers) = Default::default();
        Self { part, machine, world, actions, answers, is_unpolled: true, deadline: None }
    }

    /// For a part that may wait for the disk, and so has a thread to itself.
    pub fn run_on_this_thread(mut self) -> ! {
        recycle_on_this_thread();
        self.world.parts.get(self.part).map(|inputs| inputs.thread.set(thread::current()));
        loop {
            self.handle_inputs(MOST_FOR_CLIENTS);
            self.poll();
            match self.next_run() {
                Some(due) => thread::park_timeout(due.saturating_duration_since(Instant::now())),
                None => thread::park(),
            }
        }
    }

    /// When the part must run again if nothing more comes.
    pub fn next_run(&self) -> Option<Instant> {
        if self.is_unpolled || self.queue().has_work() {
            Some(self.world.clock.origin)
        } else {
            self.deadline
        }
    }

    /// Handles one run of inputs. Clients' messages get twice `for_clients`.
    pub fn handle_inputs(&mut self, for_clients: Duration) -> Run {
        self.handle_own();
        self.handle_messages(Run::giving_clients(2 * for_clients))
    }

    /// Polls the machine, if that is due.
    pub fn poll(&mut self) {
        // The poll can then start the next job or sync in place of one that has just finished.
        self.handle_own();
        if self.is_unpolled || self.deadline.is_some_and(|deadline| deadline <= Instant::now()) {
            self.is_unpolled = false;
            self.machine.poll(self.world.clock.now(), &mut self.actions);
            self.perform();
            self.deadline =
                self.machine.deadline().and_then(|due| self.world.clock.origin.checked_add(due.0));
            self.world.parts.wake();
        }
    }

    /// Handles the server's own completions and events. Returns whether there were any.
    pub fn handle_own(&mut self) -> bool {
        let own = self.queue().take_own();
        let has_any = !own.is_empty();
        own.into_iter().for_each(|input| _ = self.handle(input));
        has_any
    }

    fn handle_messages(&mut self, mut run: Run) -> Run {
        loop {
            let (now, inputs) = (self.world.clock.instant(), self.world.parts.get(self.part));
            let has_room = |payer, message: &_| self.machine.has_room_for(now, payer, message);
            let next = inputs.and_then(|inputs| inputs.queue.lock().next(now, &mut run, has_room));
            let Some((payer, message)) = next else { break };
            let took = self.handle(Input::Message(payer.peer, message));
            self.world.charge(payer, took);
            run.took(took);
        }
        if run.dropped_reads > 0 {
            self.world.metrics.event(RareEvent::DroppedStaleRead).inc_by(run.dropped_reads);
        }
        run
    }

    /// Returns the time that the input took.
    pub fn handle(&mut self, input: Input) -> Duration {
        let began = self.world.clock.instant();
        self.answers.push_back(input);
        self.perform();
        self.world.clock.instant().since(began).min(LONGEST_HANDLING)
    }

    /// Carries out the machine's actions, and hands it the answers that come at once. So the commit votes that a sync
    /// releases, and the prepare votes that are then signed, go to each peer in one write.
    fn perform(&mut self) {
        let Self { part, machine, world, actions, answers, is_unpolled, .. } = self;
        loop {
            // A ring's worker is idle until it has its next job, which depends on no other action.
            for job in actions.extract_if(.., |action| matches!(action, Action::Compute(_))) {
                world.perform(*part, job);
            }
            answers.extend(actions.drain(..).filter_map(|action| world.perform(*part, action)));
            let Some(input) = answers.pop_front() else { return };
            world.metrics.on_input(*part, &input);
            machine.handle(world.clock.now(), input, actions);
            *is_unpolled = true;
        }
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.world.parts.get(self.part).expect("a driver's part is the server's").queue.lock()
    }
}
