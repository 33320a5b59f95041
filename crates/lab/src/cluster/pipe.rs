//! What passes between the lab and a server process that it started, as lines of JSON over pipes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::Usage;
use crate::plan::PlannedFault;
use crate::wan::ServerLinks;

/// The first line to a server. A second gives `start_unix_us` if this one could not.
#[derive(Serialize, Deserialize)]
pub(super) struct ServerSetup {
    pub folder: PathBuf,
    pub namespace: Option<PathBuf>,
    /// Under `--wan builtin`: the file in which the servers share the limited links.
    pub queues: Option<PathBuf>,
    pub reach: ServerLinks,
    pub attacks: Vec<PlannedFault>,
    /// Every server that mounts an attack of a kind that this one does, under whichever fault.
    pub accomplices: BTreeSet<u32>,
    pub start_unix_us: Option<i64>,
    pub drop_page_cache_ms: Option<u64>,
    pub record_messages: bool,
}

/// From a server. Times are from the start of the measured run.
#[derive(Serialize, Deserialize)]
pub(super) enum ServerReport {
    Listening,
    /// It began a view. The time is Unix time, since the run's start may not be fixed yet.
    View {
        unix_us: i64,
        ring: u64,
        epoch: u64,
        view: u64,
        leader: u32,
    },
    /// It voted for the first time since it started.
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
    /// By the index of the fault.
    pub acted: BTreeMap<usize, u64>,
    /// By the server that was caught.
    pub caught: BTreeMap<u32, u64>,
}
