//! The connections whose next message the inbox has [deferred](crate::Deferred). It does no IO.
//!
//! They wait in one line for each account and lane, and only a line's first is offered again. So a thousand
//! connections get no more of an account's allowance than one does, and cost nothing while they wait.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use keel_machine::admission::Account;
use keel_wire::Lane;

use super::Id;

/// The bounds of the pause before something that waits for room is tried again.
const SHORTEST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

pub(super) type Key = (Account, Lane);

/// When to try again what has found no room since this time. The pauses grow, so that a long wait takes few tries and
/// ends at most a quarter late.
pub(crate) fn next_try(since: Instant, now: Instant) -> Instant {
    now + ((now - since) / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
}

/// When to offer a line's first message again, given the wait that the inbox asked for. A short wait is lengthened, so that
/// a flood's allowance is spent in a few passes.
pub(super) fn next_offer(last_moved: Instant, now: Instant, wait: Option<Duration>) -> Instant {
    wait.map_or(next_try(last_moved, now), |wait| now + wait.max(SHORTEST_PAUSE))
}

#[derive(Default)]
pub(super) struct Waiting {
    lines: HashMap<Key, Line>,
    places: u64,
}

/// A connection's place in a line.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub key: Key,
    number: u64,
}

struct Line {
    connections: BTreeMap<u64, Id>,
    last_moved: Instant,
}

impl Waiting {
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn has_line(&self, key: Key) -> bool {
        self.lines.contains_key(&key)
    }

    pub fn join(&mut self, now: Instant, key: Key, id: Id) -> Place {
        self.places += 1;
        let line = self.lines.entry(key).or_insert(Line { connections: BTreeMap::new(), last_moved: now });
        line.connections.insert(self.places, id);
        Place { key, number: self.places }
    }

    /// An empty line stays until its next [try](Self::first), so that a line never has two tries planned.
    pub fn leave(&mut self, now: Instant, place: Place) {
        if let Some(line) = self.lines.get_mut(&place.key) {
            line.connections.remove(&place.number);
            line.last_moved = now;
        }
    }

    /// The line's first connection, and when the line last moved. A line that is found empty ends.
    pub fn first(&mut self, key: Key) -> Option<(Id, Instant)> {
        let line = self.lines.get(&key)?;
        let first = line.connections.first_key_value().map(|(_, id)| (*id, line.last_moved));
        if first.is_none() {
            self.lines.remove(&key);
        }
        first
    }
}
