//! The messages between the lab and a server process that it started. They are lines of JSON over pipes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::Usage;
use crate::plan::PlannedFault;
use crate::wan::ServerLinks;

/// The first line that a server reads. If `start_unix_us` is not fixed yet, a second line gives it.
#[derive(Serialize, Deserialize)]
pub(super) struct ServerSetup {
    pub folder: PathBuf,
    pub namespace: Option<PathBuf>,
    /// Under `--wan builtin`: the file in which the servers share the limited links.
    pub queues: Option<PathBuf>,
    pub reach: ServerLinks,
    pub has_stamps: bool,
    pub attacks: Vec<PlannedFault>,
    /// Every server that makes the same kind of attack as this server, under any of the faults.
    pub accomplices: BTreeSet<u32>,
    /// For a server that attacks: each project's id, and the seed of its owner's key.
    pub writers: Vec<([u8; 16], [u8; 32])>,
    pub start_unix_us: Option<i64>,
    pub drop_page_cache_ms: Option<u64>,
    pub record_messages: bool,
}

/// A line from a server to the lab. Times are from the start of the measured run.
#[derive(Serialize, Deserialize)]
pub(super) enum ServerReport {
    Listening,
    /// The server entered a view. The time is Unix time, since the run's start may not be fixed yet.
    View {
        unix_us: i64,
        ring: u64,
        epoch: u64,
        view: u64,
        leader: u32,
    },
    /// The server voted in this ring for the first time since it started.
    FirstVote {
        at: i64,
        ring: u64,
    },
    Sample(Sample),
}

/// What happened since the previous sample.
#[derive(Serialize, Deserialize)]
pub(super) struct Sample {
    pub at: i64,
    pub usage: Usage,
    pub save_content_bytes: u64,
    /// How often each attack acted, by the index of its fault.
    pub acted: BTreeMap<usize, u64>,
    /// How often this server caught another lying, by the liar's id.
    pub caught: BTreeMap<u32, u64>,
}
