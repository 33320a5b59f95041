//! Which thread of a server owns each connection.
//!
//! Votes and batches are on the server's loop. The other threads are *side threads*, which only read and write, and start
//! with their first connection. Bulk content has some, since it keeps a thread busy for milliseconds at a time. Others
//! [help](super::balance) a loop that is full.

use std::num::NonZero;
use std::sync::Arc;
use std::{io, thread};

use keel_wire::Lane;
use parking_lot::Mutex;

use super::{Bell, Connection, Sockets};
use crate::bulk_runtime::{BULK_THREAD, MOST_THREADS};
use crate::{LinkError, Meter};

/// The name of the side threads that have no bulk content.
pub const HELPER_THREAD: &str = "net-helper";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Duty {
    Loop,
    Bulk,
    Helper,
}

pub(crate) struct Threads {
    meter: Arc<Meter>,
    main: Crew,
    /// A bulk link's first stripe is mostly idle, so all of those share one thread.
    first_stripes: Crew,
    extra_stripes: Crew,
    helpers: Crew,
    /// The share of a core that the loop last used.
    pub(super) load_of_loop: Mutex<f64>,
}

/// Threads that are given connections in turn.
struct Crew {
    duty: Duty,
    size: usize,
    /// Those that have started, and how many connections they have been given.
    started: Mutex<(Vec<Arc<Bell>>, usize)>,
}

impl Threads {
    pub fn new(meter: Arc<Meter>) -> Self {
        let several = thread::available_parallelism().map_or(1, NonZero::get).div_ceil(2).min(MOST_THREADS);
        let [main, first_stripes, extra_stripes, helpers] =
            [(Duty::Loop, 1), (Duty::Bulk, 1), (Duty::Bulk, several), (Duty::Helper, several)]
                .map(|(duty, size)| Crew { duty, size, started: Mutex::default() });
        Self { meter, main, first_stripes, extra_stripes, helpers, load_of_loop: Mutex::default() }
    }

    /// The loop's sockets, for the caller to run. If nobody asks before the first connection, a side thread has them.
    pub fn take_loop(self: &Arc<Self>) -> io::Result<Sockets> {
        let sockets = Sockets::new(Duty::Loop, Arc::downgrade(self), Arc::clone(&self.meter))?;
        self.main.started.lock().0 = vec![Arc::clone(sockets.bell())];
        Ok(sockets)
    }

    pub fn adopt(self: &Arc<Self>, connection: Connection, is_extra_stripe: bool) {
        let crew = match (connection.terms.lane, is_extra_stripe) {
            (Lane::Votes | Lane::Batches, _) => &self.main,
            (Lane::Bulk, false) => &self.first_stripes,
            (Lane::Bulk, true) => &self.extra_stripes,
        };
        self.give(crew, vec![connection]);
    }

    /// All go to one thread, since each thread that has any must be woken in every pass.
    pub(super) fn pass_on(self: &Arc<Self>, connections: Vec<Connection>, to: Duty) {
        self.give(if to == Duty::Loop { &self.main } else { &self.helpers }, connections);
    }

    fn give(self: &Arc<Self>, crew: &Crew, connections: Vec<Connection>) {
        match self.next_of(crew).map_err(LinkError::from) {
            Ok(bell) => bell.leave(|news| news.connections.extend(connections)),
            Err(why) => connections.into_iter().for_each(|connection| connection.end(why.clone())),
        }
    }

    fn next_of(self: &Arc<Self>, crew: &Crew) -> io::Result<Arc<Bell>> {
        let (bells, given) = &mut *crew.started.lock();
        let turn = *given % crew.size;
        if turn == bells.len() {
            let sockets = Sockets::new(crew.duty, Arc::downgrade(self), Arc::clone(&self.meter))?;
            let bell = Arc::clone(sockets.bell());
            let name = if crew.duty == Duty::Bulk { BULK_THREAD } else { HELPER_THREAD };
            thread::Builder::new().name(name.into()).spawn(move || sockets.run_alone())?;
            bells.push(bell);
        }
        *given += 1;
        Ok(Arc::clone(&bells[turn]))
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.started.get_mut().0.iter().for_each(|bell| bell.leave(|news| news.is_abandoned = true));
    }
}
