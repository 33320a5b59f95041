//! The connections whose next message has found no room, or must wait for its account's allowance.
//!
//! They wait in one line for each account and lane, and only a line's first is offered again. So a thousand
//! connections get no more of an account's allowance than one does, and cost nothing while they wait.

use std::collections::{BTreeMap, HashMap};
use std::ops::{Add, Sub};
use std::time::Duration;

use crate::admission::Account;
use keel_wire::Lane;

/// The bounds of the pause before something that waits for room is tried again.
const SHORTEST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// A reading of the driver's clock.
pub trait Moment: Copy + Add<Duration, Output = Self> + Sub<Output = Duration> {}

impl<Time: Copy + Add<Duration, Output = Time> + Sub<Output = Duration>> Moment for Time {}

pub type Key = (Account, Lane);

/// When to try again what has found no room since this time. The pauses grow, so that a long wait takes few tries and
/// ends at most a quarter late.
pub fn next_try<Time: Moment>(since: Time, now: Time) -> Time {
    now + ((now - since) / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
}

/// When to offer a line's first message again, given the wait that the inbox asked for. A short wait is lengthened, so that
/// a flood's allowance is spent in a few passes.
pub fn next_offer<Time: Moment>(last_moved: Time, now: Time, wait: Option<Duration>) -> Time {
    wait.map_or(next_try(last_moved, now), |wait| now + wait.max(SHORTEST_PAUSE))
}

pub struct Waiting<Id, Time> {
    lines: HashMap<Key, Line<Id, Time>>,
    places: u64,
}

/// A connection's place in a line.
#[derive(Clone, Copy)]
pub struct Place {
    pub key: Key,
    number: u64,
}

struct Line<Id, Time> {
    connections: BTreeMap<u64, Id>,
    last_moved: Time,
}

impl<Id, Time> Default for Waiting<Id, Time> {
    fn default() -> Self {
        Self { lines: HashMap::new(), places: 0 }
    }
}

impl<Id: Copy, Time: Moment> Waiting<Id, Time> {
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn has_line(&self, key: Key) -> bool {
        self.lines.contains_key(&key)
    }

    pub fn join(&mut self, now: Time, key: Key, id: Id) -> Place {
        self.places += 1;
        let line = self.lines.entry(key).or_insert(Line { connections: BTreeMap::new(), last_moved: now });
        line.connections.insert(self.places, id);
        Place { key, number: self.places }
    }

    /// An empty line stays until its next [try](Self::first), so that a line never has two tries planned.
    pub fn leave(&mut self, now: Time, place: Place) {
        if let Some(line) = self.lines.get_mut(&place.key) {
            line.connections.remove(&place.number);
            line.last_moved = now;
        }
    }

    /// The line's first connection, and when the line last moved. A line that is found empty ends.
    pub fn first(&mut self, key: Key) -> Option<(Id, Time)> {
        let line = self.lines.get(&key)?;
        let first = line.connections.first_key_value().map(|(_, id)| (*id, line.last_moved));
        if first.is_none() {
            self.lines.remove(&key);
        }
        first
    }
}
