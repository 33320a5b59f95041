//! One part's thread: take a run of inputs, hand them to the machine, poll it, and sleep until either
//! its deadline or more input.

use std::time::Instant;

use keel_machine::{Machine, Now, Part};

use crate::world::World;

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { origin: Instant::now() }
    }

    pub fn now(self) -> Now {
        Now { instant: keel_machine::Instant(self.origin.elapsed()), time: keel_net::now() }
    }
}

pub(crate) fn drive(part: Part, mut machine: Box<dyn Machine>, world: &World, clock: Clock) -> ! {
    let mailbox = world.mailboxes.get(part).expect("every part has a mailbox");
    let (mut run, mut actions) = (Vec::new(), Vec::new());
    loop {
        machine.poll(clock.now(), &mut actions);
        actions.drain(..).for_each(|action| world.perform(part, action));

        let deadline = machine.deadline().and_then(|deadline| clock.origin.checked_add(deadline.0));
        mailbox.take(deadline, &mut run);
        for input in run.drain(..) {
            machine.handle(clock.now(), input, &mut actions);
            actions.drain(..).for_each(|action| world.perform(part, action));
        }
    }
}
