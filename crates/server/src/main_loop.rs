//! The server's loop. One thread owns the connections for votes and batches, and runs the part that most of their frames
//! are for: consensus on a primary, and reads on a secondary. So those frames pass no other thread.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc;
use std::thread;

use keel_net::Sockets;

use crate::Error;
use crate::driver::Driver;

/// The name of the loop's thread. A panic there may be one connection's, so the loop itself says which are fatal.
pub(crate) const LOOP_THREAD: &str = "loop";

pub(crate) fn start(sockets: Sockets, driver: Driver, stop: mpsc::Sender<Error>) -> Result<(), Error> {
    let part = format!("{:?}", driver.part).to_lowercase();
    let life = move || {
        _ = catch_unwind(AssertUnwindSafe(|| run(sockets, driver)));
        _ = stop.send(Error::Panicked(part));
    };
    thread::Builder::new().name(LOOP_THREAD.into()).spawn(life).map(drop).map_err(Error::Thread)
}

fn run(mut sockets: Sockets, mut driver: Driver) {
    loop {
        sockets.wait(driver.next_run());
        // The votes that a sync has released wait for nothing else.
        if driver.handle_own() {
            sockets.write();
        }
        sockets.read();
        driver.run();
        sockets.write();
    }
}
