//! One part's thread: take a run of inputs, hand them to the machine, poll it, and sleep until either
//! its deadline or more input.

use std::time::{Duration, Instant};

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
    let mut rest_until = None;
    loop {
        machine.poll(clock.now(), &mut actions);
        actions.drain(..).for_each(|action| world.perform(part, action));

        let deadline = machine.deadline().and_then(|deadline| clock.origin.checked_add(deadline.0));
        if let Some(until) = rest_until.filter(|_| !mailbox.is_pressing()) {
            std::thread::sleep(
                deadline.unwrap_or(until).min(until).saturating_duration_since(Instant::now()),
            );
        }
        mailbox.take(deadline, &mut run);
        rest_until = (run.len() > 1).then(|| Instant::now() + least_cycle(part));
        for input in run.drain(..) {
            machine.handle(clock.now(), input, &mut actions);
            actions.drain(..).for_each(|action| world.perform(part, action));
        }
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
