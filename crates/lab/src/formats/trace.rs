//! `logs/SERVER.trace`, from a run with `--stages`: what went into and came out of a primary's consensus part.
//!
//! Each line is a JSON [`Line`]. All times are Unix microseconds.

use serde::{Deserialize, Serialize};

pub const EXTENSION: &str = "trace";

/// An input bears the time at which the machine was given it, and an output the time at which the machine returned it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Line(pub i64, pub Step);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockAt {
    pub ring: u64,
    pub height: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Round {
    Propose,
    Prepare,
    Commit,
}

/// A request is named by the first eight bytes of its id.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Started {
        server: u32,
        site: usize,
    },
    /// An update came from a client or another member.
    Submitted(u64),
    /// The execution `began` with the call that proposed the block, or else with the job that preceded that call.
    Proposed {
        block: BlockAt,
        began: i64,
        requests: Vec<u64>,
    },
    Heard {
        block: BlockAt,
        round: Round,
        from: u32,
    },
    /// The end of the first poll after a proposal was heard.
    Polled,
    /// A ring's job came back from a worker.
    Computed {
        ring: u64,
        asked: i64,
    },
    Synced {
        asked: i64,
    },
    /// If the vote was signed just now, it was not yet synced at `unsynced_at`, when the signature before was asked for.
    Voted {
        block: BlockAt,
        round: Round,
        unsynced_at: Option<i64>,
    },
    Certified(BlockAt),
}
