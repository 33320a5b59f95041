//! The requests for nodes that a secondary has sent to its parent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Hash, ServerId};
use keel_wire::reads::{Fetch, Purpose, ToMirror, Wanted};

use crate::ctx::Ctx;

/// How long the parent may take beyond its round trip. It may have to ask its own parent, or a disk that seeks.
const READ_PATIENCE: Duration = Duration::from_secs(1);
/// A reader does better elsewhere than to wait this long for another secondary.
const NEIGHBOUR_PATIENCE: Duration = Duration::from_millis(80);
const STREAM_PATIENCE: Duration = Duration::from_secs(10);

/// `E` says what each request is for.
pub struct Fetches<E> {
    last: u64,
    open: BTreeMap<u64, Open<E>>,
    timers: BTreeSet<(Instant, u64)>,
}

struct Open<E> {
    source: ServerId,
    due: Instant,
    errand: E,
}

impl<E> Default for Fetches<E> {
    fn default() -> Self {
        Self { last: 0, open: BTreeMap::new(), timers: BTreeSet::new() }
    }
}

impl<E> Fetches<E> {
    pub fn count(&self) -> usize {
        self.open.len()
    }

    /// Returns the request's number.
    pub fn send(
        &mut self,
        ctx: &mut Ctx,
        source: ServerId,
        purpose: Purpose,
        root: Hash,
        wanted: Wanted,
        errand: E,
    ) -> u64 {
        let is_for_a_reader = !matches!(wanted, Wanted::Nodes(_));
        let patience = match purpose {
            Purpose::Read if is_for_a_reader && !ctx.topology.is_primary(source) => NEIGHBOUR_PATIENCE,
            Purpose::Read => READ_PATIENCE,
            Purpose::Stream => STREAM_PATIENCE,
        };
        let due = ctx.after(patience + ctx.topology.round_trip(source));
        self.last += 1;
        self.open.insert(self.last, Open { source, due, errand });
        self.timers.insert((due, self.last));
        ctx.send(source, ToMirror::Fetch(Box::new(Fetch { number: self.last, purpose, root, wanted })));
        self.last
    }

    /// Ends the request with this number, if it went to this server.
    pub fn finish(&mut self, from: ServerId, number: u64) -> Option<E> {
        self.open.get(&number).filter(|open| open.source == from)?;
        let open = self.open.remove(&number)?;
        self.timers.remove(&(open.due, number));
        Some(open.errand)
    }

    /// The source and the number of a request that is overdue.
    pub fn late(&self, now: Instant) -> Option<(ServerId, u64)> {
        let (_, number) = self.timers.first().filter(|(due, _)| *due <= now)?;
        Some((self.open[number].source, *number))
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.timers.first().map(|(due, _)| *due)
    }
}
