//! The server's loop. One thread owns the connections for votes and batches, and runs the part that most of their frames
//! are for: consensus on a primary, and reads on a secondary. So those frames pass no other thread.
//!
//! Passes begin at least one [tick](keel_machine::Tick) apart. Between them, only a finished sync or job wakes the loop.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use keel_machine::{Event, Input, Part};
use keel_net::Sockets;

use crate::Error;
use crate::allocator::recycle_on_this_thread;
use crate::clock::Clock;
use crate::cores::{Cores, Starvation};
use crate::driver::Driver;
use keel_machine::inbound::pace::Pace;

/// The name of the loop's thread. A panic there may be one connection's, so the loop itself says which are fatal.
pub(crate) const LOOP_THREAD: &str = "loop";

/// How late a sleep may end on an idle machine.
const TIMER_SLACK: Duration = Duration::from_micros(150);

/// How often the other parts are woken for inputs that can wait. It needs no timer, since heartbeats bring passes.
const ROUTINE_SPACING: Duration = Duration::from_millis(50);

/// About the processor time of a busy primary's pass.
const TURN: Duration = Duration::from_millis(2);

pub(crate) fn start(sockets: Sockets, driver: Driver, stop: mpsc::Sender<Error>) -> Result<(), Error> {
    let part = format!("{:?}", driver.part).to_lowercase();
    let life = move || {
        recycle_on_this_thread();
        if driver.part == Part::Consensus {
            keel_store::take_short_turns(TURN);
        }
        _ = catch_unwind(AssertUnwindSafe(|| run(sockets, driver)));
        _ = stop.send(Error::Panicked(part));
    };
    thread::Builder::new().name(LOOP_THREAD.into()).spawn(life).map(drop).map_err(Error::Thread)
}

fn run(mut sockets: Sockets, mut driver: Driver) {
    let (mut pace, clock) = (Pace::new(driver.part), Clock::start());
    let (mut next_pass, mut busy) = (Instant::now(), Duration::ZERO);
    let (mut next_routine, mut cores) = (next_pass, Cores::default());
    let mut starvation = Starvation::default();
    loop {
        while sockets.rest(next_pass) {
            let woke = Instant::now();
            finish(&mut sockets, &mut driver);
            busy += woke.elapsed();
        }
        // A wait for a core counts as work, so that a shortage of cores lengthens the tick.
        let waited = next_pass.elapsed().saturating_sub(TIMER_SLACK);
        busy += waited;
        sockets.wait(driver.next_run());

        let began = Instant::now();
        sockets.allow_clients(pace.for_clients());
        finish(&mut sockets, &mut driver);
        sockets.read();
        finish(&mut sockets, &mut driver);
        let run = driver.handle_inputs(pace.for_clients());
        let (taken_in, reading_clients) = (Instant::now(), sockets.take_time_of_clients());
        if pace.should_hurry() {
            driver.handle_own();
            driver.handle(Input::Event(Event::Hurry));
            driver.world.parts.wake();
            sockets.write();
        }
        driver.poll();
        sockets.write();
        if next_routine <= began {
            next_routine = began + ROUTINE_SPACING;
            driver.world.parts.wake_all();
        }

        let (ended, writing_to_clients) = (Instant::now(), sockets.take_time_of_clients());
        pace.on_own_work((busy + (ended - taken_in)).saturating_sub(writing_to_clients));
        let of_clients = reading_clients + run.of_clients + writing_to_clients;
        let worked = std::mem::take(&mut busy) + (ended - began);
        pace.on_starved(starvation.on_pass(worked));
        if let Some(tick) = pace.on_pass(clock.instant(), worked, of_clients) {
            driver.handle(Input::Event(Event::Tick(tick)));
        }
        pace.time_pass(waited, ended - began, || cores.are_full(ended));
        let is_behind = run.is_cut_short || sockets.is_behind();
        next_pass = if is_behind { ended } else { ended.max(began + pace.tick()) };
    }
}

/// Handles what has finished on other threads. The votes that a sync has released wait for nothing else.
fn finish(sockets: &mut Sockets, driver: &mut Driver) {
    if driver.handle_own() {
        sockets.write();
    }
}
