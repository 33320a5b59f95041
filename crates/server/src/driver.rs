//! Runs one part of a server. The loop takes a run of inputs from the part's mailbox, hands them to its machine,
//! polls the machine, and waits for the machine's deadline or for more input.
//!
//! A primary's parts have a thread each, so that no vote waits for a disk read. A secondary has only the reads
//! part, which nearly every frame is from or for. That part runs as a task on the network's thread, so no frame has
//! to wake another thread.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keel_machine::admission::LONGEST_HANDLING;
use keel_machine::{Action, Machine, Part, RareEvent};

use crate::mailbox::Mailbox;
use crate::world::World;

pub(crate) struct Driver {
    part: Part,
    machine: Box<dyn Machine>,
    world: Arc<World>,
    actions: Vec<Action>,
    /// The messages that wait for the next input, which is a signature. See [`Self::perform`].
    held_sends: Vec<Action>,
}

impl Driver {
    pub fn new(part: Part, machine: Box<dyn Machine>, world: Arc<World>) -> Self {
        Self { part, machine, world, actions: Vec::new(), held_sends: Vec::new() }
    }

    pub fn run_on_this_thread(mut self) -> ! {
        let mut rest_until = None;
        loop {
            let deadline = self.poll();
            if let Some(until) = rest_until.filter(|_| !self.mailbox().is_pressing()) {
                std::thread::sleep(
                    deadline.unwrap_or(until).min(until).saturating_duration_since(Instant::now()),
                );
            }
            self.mailbox().wait(deadline);
            let woke = Instant::now();
            rest_until = (self.handle_a_run() > 1).then(|| woke + least_cycle(self.part));
        }
    }

    pub async fn run_beside_the_network(mut self) -> Infallible {
        let world = Arc::clone(&self.world);
        let mailbox = world.mailboxes.get(self.part).expect("every part has a mailbox");
        loop {
            match self.poll() {
                Some(deadline) => drop(tokio::time::timeout_at(deadline.into(), mailbox.filled()).await),
                None => mailbox.filled().await,
            }
            // Yield, so that other ready connections add to this run, and the last run's replies are written.
            tokio::task::yield_now().await;
            self.handle_a_run();
        }
    }

    /// Polls the machine, and returns its next deadline.
    fn poll(&mut self) -> Option<Instant> {
        self.machine.poll(self.world.clock.now(), &mut self.actions);
        self.perform();
        self.machine.deadline().and_then(|deadline| self.world.clock.origin.checked_add(deadline.0))
    }

    /// Handles one run of inputs, and returns how many there were.
    fn handle_a_run(&mut self) -> usize {
        let world = Arc::clone(&self.world);
        let mailbox = world.mailboxes.get(self.part).expect("every part has a mailbox");
        let inputs = mailbox.run(|input, payer| {
            let now = world.clock.now();
            world.metrics.on_input(self.part, &input);
            self.machine.handle(now, input, &mut self.actions);
            self.perform();
            let took = world.clock.instant().since(now.instant).min(LONGEST_HANDLING);
            payer.into_iter().for_each(|payer| world.charge(payer, took));
            took
        });
        if let dropped @ 1.. = mailbox.take_dropped_reads() {
            world.metrics.event(RareEvent::DroppedStaleRead).inc_by(dropped);
        }
        inputs
    }

    /// Carries out the machine's actions.
    ///
    /// A sync releases commit votes at once, and prepare votes after one signature. If that signature is made inline,
    /// the commit votes wait the 20 µs for it. Each peer then gets one write and is woken once, and not twice.
    fn perform(&mut self) {
        let Self { part, world, actions, held_sends, .. } = self;
        held_sends.drain(..).for_each(|send| world.perform(*part, send));
        if world.signer.is_inline() && matches!(actions.last(), Some(Action::Sign(..))) {
            let is_send = |action: &mut Action| matches!(action, Action::Send(..) | Action::Broadcast(..));
            held_sends.extend(actions.extract_if(.., is_send));
        }
        actions.drain(..).for_each(|action| world.perform(*part, action));
    }

    fn mailbox(&self) -> &Mailbox {
        self.world.mailboxes.get(self.part).expect("every part has a mailbox")
    }
}

/// The least time between two runs while inputs keep arriving. Waking a thread costs more than most inputs do, so a
/// busy part sleeps for this long and then takes all that has arrived.
fn least_cycle(part: Part) -> Duration {
    match part {
        Part::Consensus => Duration::from_micros(400),
        Part::Reads | Part::Chunks => Duration::from_millis(1),
    }
}
