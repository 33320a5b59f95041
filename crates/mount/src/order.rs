//! The line of the closes that Keel does not have yet. **No change is committed before a file that was closed before it
//! began.**
//!
//! Each close has a place, and is committed after the place before it. So has a new link, and the removal of a saved file.
//! Any other change, such as a folder or what is written to an open file, waits for the places that were taken before its
//! latest edit, and holds nothing back.
//!
//! Uploads run side by side. A commit need not wait for the answer to the one before it, if it can name that request:
//! the ring then keeps the order (rule X6).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::time::Duration;

use keel::VersionNumber;
use keel::exact::Content;
use tokio::sync::watch;

use crate::journal::Token;
use crate::remote::Request;

/// How long a closed file waits. A program often sets its mode and time next, or removes it.
pub const SETTLE: Duration = Duration::from_millis(100);

/// When one commit fails, all that rest on it are sent again. So each failure halves how many may rest on one another, within
/// these limits, and each success adds one.
const DEPTHS: (u64, u64) = (16, 2048);

#[derive(Default)]
pub struct Order {
    /// The greatest number that a close has had.
    last: u64,
    places: BTreeMap<u64, Place>,
    /// The first place of each change that is not being sent.
    idle: BTreeSet<(u64, Token)>,
    /// A program waits for the places up to this one.
    urgent: u64,
    /// How often one has begun to wait.
    urgings: u64,
    most_depth: Option<u64>,
}

pub struct Place {
    pub token: Token,
    pub settled_at: Duration,
    pub progress: watch::Sender<Progress>,
}

#[derive(Clone)]
pub enum Progress {
    Unsent,
    /// `depth` counts the requests that it rests on.
    Sent {
        request: Request,
        path: String,
        depth: u64,
        /// What it saves, if a move can name that.
        coming: Option<Coming>,
    },
    /// So have all the places before it. The journal may not know yet.
    Applied,
}

/// A version whose save is on its way.
#[derive(Clone, Copy)]
pub struct Coming {
    pub revision: u64,
    pub number: VersionNumber,
    pub content: Content,
}

impl Order {
    pub fn last(&self) -> u64 {
        self.last
    }

    pub fn note_number(&mut self, number: u64) {
        self.last = self.last.max(number);
    }

    pub fn add(&mut self, number: u64, token: Token, now: Duration) {
        self.note_number(number);
        let place =
            || Place { token, settled_at: now + SETTLE, progress: watch::Sender::new(Progress::Unsent) };
        self.places.entry(number).or_insert_with(place);
    }

    /// Wakes whoever waits for it.
    pub fn remove(&mut self, number: u64) {
        self.places.remove(&number);
    }

    pub fn place(&self, number: u64) -> Option<&Place> {
        self.places.get(&number)
    }

    pub fn before(&self, number: u64) -> Option<&Place> {
        self.places.range(..number).next_back().map(|(_, place)| place)
    }

    pub fn within(&self, numbers: impl RangeBounds<u64>) -> impl DoubleEndedIterator<Item = (u64, Token)> {
        self.places.range(numbers).map(|(number, place)| (*number, place.token))
    }

    /// Whether all the places before this one have applied.
    pub fn is_next(&self, number: u64) -> bool {
        self.before(number).is_none_or(|place| matches!(*place.progress.borrow(), Progress::Applied))
    }

    pub fn first_idle(&self) -> Option<(u64, Token)> {
        self.idle.first().copied()
    }

    pub fn add_idle(&mut self, number: u64, token: Token) {
        self.idle.insert((number, token));
    }

    pub fn remove_idle(&mut self, number: u64, token: Token) {
        self.idle.remove(&(number, token));
    }

    /// Has the places up to this one sent without delay.
    pub fn hasten(&mut self, number: u64) {
        self.urgent = self.urgent.max(number);
    }

    /// The same, even those that have failed before this call.
    pub fn urge(&mut self, number: u64) {
        self.hasten(number);
        self.urgings += 1;
    }

    pub fn is_urgent(&self, number: u64) -> bool {
        number <= self.urgent
    }

    pub fn urgings(&self) -> u64 {
        self.urgings
    }

    pub fn set_progress(&mut self, number: u64, progress: Progress) {
        if let (Progress::Applied, Some(depth)) = (&progress, &mut self.most_depth) {
            *depth += 1;
        }
        if let Some(place) = self.places.get(&number) {
            place.progress.send_replace(progress);
        }
    }

    pub fn most_depth(&self) -> u64 {
        self.most_depth.unwrap_or(u64::MAX)
    }

    /// `most_depth` is what it was when the commit left, so those that one failure takes with it count once.
    pub fn note_early(&mut self, most_depth: u64) {
        self.most_depth = Some((most_depth / 2).clamp(DEPTHS.0, DEPTHS.1).min(self.most_depth()));
    }
}
