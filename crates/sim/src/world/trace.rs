//! The trace of a run. It is always hashed into a digest, and is also printed if that is asked for.

use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Detail {
    #[default]
    Nothing,
    /// Faults, views and rare events.
    Faults,
    /// Also what users ask and are told, and what is certified.
    Calls,
    /// Also every message.
    Messages,
}

/// A printed line is cut at this many characters.
const LINE_LETTERS: usize = 400;

pub struct Trace {
    detail: Detail,
    digest: DefaultHasher,
}

impl Trace {
    pub fn new(detail: Detail) -> Self {
        Self { detail, digest: DefaultHasher::new() }
    }

    /// Adds a value to the digest.
    pub fn mix(&mut self, what: impl Hash) {
        what.hash(&mut self.digest);
    }

    pub fn digest(&self) -> u64 {
        self.digest.finish()
    }

    /// Prints a line, if the trace is at least this detailed.
    pub fn say(&self, detail: Detail, now: Duration, words: fmt::Arguments) {
        if detail <= self.detail {
            println!("{:9.4} {:.LINE_LETTERS$}", now.as_secs_f64(), words.to_string());
        }
    }
}
