//! Runs one part: take a run of inputs, hand them to the machine, poll it, and wait for either its
//! deadline or more input.
//!
//! A primary's parts have a thread each, so that no vote waits for a read of the disk. A secondary has one
//! part, which nearly every frame is from or for. It takes turns with the network, and so wakes nobody.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keel_machine::{Action, Input, Machine, Now, Part};

use crate::mailbox::Mailbox;
use crate::world::World;

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin: Instant,
}

pub(crate) struct Driver {
    part: Part,
    machine: Box<dyn Machine>,
    world: Arc<World>,
    clock: Clock,
    actions: Vec<Action>,
}

impl Clock {
    pub fn start() -> Self {
        Self { origin: Instant::now() }
    }

    pub fn now(self) -> Now {
        Now { instant: keel_machine::Instant(self.origin.elapsed()), time: keel_net::now() }
    }
}

impl Driver {
    pub fn new(part: Part, machine: Box<dyn Machine>, world: Arc<World>, clock: Clock) -> Self {
        Self { part, machine, world, clock, actions: Vec::new() }
    }

    pub fn run_on_this_thread(mut self) -> ! {
        let (mut run, mut rest_until) = (Vec::new(), None);
        loop {
            let deadline = self.poll();
            if let Some(until) = rest_until.filter(|_| !self.mailbox().is_pressing()) {
                std::thread::sleep(
                    deadline.unwrap_or(until).min(until).saturating_duration_since(Instant::now()),
                );
            }
            self.mailbox().take(deadline, &mut run);
            rest_until = (run.len() > 1).then(|| Instant::now() + least_cycle(self.part));
            self.handle(&mut run);
        }
    }

    pub async fn run_beside_the_network(mut self) -> Infallible {
        let (world, mut run) = (Arc::clone(&self.world), Vec::new());
        let mailbox = world.mailboxes.get(self.part).expect("every part has a mailbox");
        loop {
            match self.poll() {
                Some(deadline) => drop(tokio::time::timeout_at(deadline.into(), mailbox.filled()).await),
                None => mailbox.filled().await,
            }
            // The other connections that are ready join this run, and the last run's replies go out.
            tokio::task::yield_now().await;
            mailbox.take(Some(self.clock.origin), &mut run);
            self.handle(&mut run);
        }
    }

    /// Gives the machine's deadline.
    fn poll(&mut self) -> Option<Instant> {
        self.machine.poll(self.clock.now(), &mut self.actions);
        self.perform();
        self.machine.deadline().and_then(|deadline| self.clock.origin.checked_add(deadline.0))
    }

    fn handle(&mut self, run: &mut Vec<Input>) {
        for input in run.drain(..) {
            self.machine.handle(self.clock.now(), input, &mut self.actions);
            self.perform();
        }
    }

    fn perform(&mut self) {
        self.actions.drain(..).for_each(|action| self.world.perform(self.part, action));
    }

    fn mailbox(&self) -> &Mailbox {
        self.world.mailboxes.get(self.part).expect("every part has a mailbox")
    }
}

/// Waking a thread costs more than most inputs do. So while inputs come thick and fast, a part takes them
/// only this often, and nobody has to wake it.
fn least_cycle(part: Part) -> Duration {
    match part {
        Part::Ring => Duration::from_micros(400),
        Part::Tree | Part::Depot => Duration::from_millis(1),
    }
}
