//! Which thread of a server owns each connection.
//!
//! Votes and batches are on the server's loop. Bulk content keeps a thread busy for milliseconds at a time, so it has
//! *side threads*, which only read and write. Each starts with its first connection.

use std::num::NonZero;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::{io, thread};

use keel_wire::Lane;
use parking_lot::Mutex;

use super::{Bell, Connection, Sockets};
use crate::Meter;
use crate::bulk_runtime::{BULK_THREAD, MOST_THREADS};

/// The places of the threads: the loop, that of each bulk link's first stripe, and then those of the extra stripes.
const LOOP: usize = 0;
const FIRST_STRIPES: usize = 1;
const EXTRA_STRIPES: usize = 2;

pub(crate) struct Threads {
    bells: Mutex<[Option<Arc<Bell>>; EXTRA_STRIPES + MOST_THREADS]>,
    meter: Arc<Meter>,
    for_extra_stripes: OnceLock<usize>,
    extra_stripes: AtomicUsize,
}

impl Threads {
    pub fn new(meter: Arc<Meter>) -> Self {
        let (bells, for_extra_stripes, extra_stripes) = Default::default();
        Self { bells, meter, for_extra_stripes, extra_stripes }
    }

    /// The loop's sockets, for the caller to run. If nobody asks before the first connection, a side thread has them.
    pub fn take_loop(&self) -> io::Result<Sockets> {
        let sockets = Sockets::new(Arc::clone(&self.meter))?;
        self.bells.lock()[LOOP] = Some(Arc::clone(sockets.bell()));
        Ok(sockets)
    }

    pub fn adopt(&self, connection: Connection, is_extra_stripe: bool) {
        let place = match (connection.terms.lane, is_extra_stripe) {
            (Lane::Votes | Lane::Batches, _) => LOOP,
            (Lane::Bulk, false) => FIRST_STRIPES,
            (Lane::Bulk, true) => {
                let cores = || thread::available_parallelism().map_or(1, NonZero::get);
                let threads = self.for_extra_stripes.get_or_init(|| cores().div_ceil(2).min(MOST_THREADS));
                EXTRA_STRIPES + self.extra_stripes.fetch_add(1, Relaxed) % threads
            }
        };
        match self.bell(place) {
            Ok(bell) => bell.leave(|news| news.connections.push(connection)),
            Err(error) => connection.end(error.into()),
        }
    }

    fn bell(&self, place: usize) -> io::Result<Arc<Bell>> {
        let bell = &mut self.bells.lock()[place];
        if let Some(bell) = bell {
            return Ok(Arc::clone(bell));
        }
        let sockets = Sockets::new(Arc::clone(&self.meter))?;
        let new = Arc::clone(sockets.bell());
        thread::Builder::new().name(BULK_THREAD.into()).spawn(move || sockets.run_alone())?;
        Ok(Arc::clone(bell.insert(new)))
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.bells.get_mut().iter().flatten().for_each(|bell| bell.leave(|news| news.is_abandoned = true));
    }
}
