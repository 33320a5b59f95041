//! `run.json`: what one machine knows about a run that the history does not show.
//!
//! Every field may be missing. Times are from the start of the measured run.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::probe::Spread;
use super::probe::{self, Probe};
use super::topology::Topology;
use super::workload::{FaultKind, Workload};

const FILE: &str = "run.json";

/// The shaper has fallen behind if more than one packet in a hundred is later than this.
const SHAPER_GRACE_MS: f64 = 5.0;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RunInfo {
    pub command: String,
    pub machine: String,
    pub cores: usize,
    /// When the measured run began.
    pub start_unix_us: i64,
    /// `builtin`, `packets`, `netem` or `none`.
    pub wan: String,
    pub workload: Option<Workload>,
    /// The topology, with `delay_scale` applied.
    pub topology: Option<Topology>,
    pub echoes: Vec<Echo>,
    /// What the shaper did, under `--wan packets`.
    pub shaping: Option<Shaping>,
    pub faults: Vec<BoundFault>,
    /// It includes the changes during the preload and the warm-up, which have negative times.
    pub leader_changes: Vec<LeaderChange>,
    pub content_sent: Vec<ContentSent>,
    pub resources: Vec<Resources>,
    /// How late the load began its operations, in microseconds: all of them, or a fair sample.
    /// If it is empty, the report takes `start_us - due_us` from the history.
    pub lateness_us: Vec<i64>,
    pub spread: Vec<Spread>,
    /// The saves and reads from which [`RunInfo::read_all`] computes `spread`.
    pub probes: Vec<Probe>,
    /// Present if the workload has a `[balance]` table.
    pub balancing: Option<Balancing>,
    /// What else the reader should know, such as a recovery before the audit.
    pub remarks: Vec<String>,
    /// The reasons why the run proves nothing. The report adds faults that matched no server, and attacks that
    /// never acted.
    pub void: Vec<String>,
}

/// What automatic balancing did, up to the audit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Balancing {
    /// Whether the catalog had stopped making decisions by then, with no seat left on a dead server.
    pub is_settled: bool,
    pub decided: Vec<Decided>,
    pub rings: Vec<FinalRing>,
}

/// One decision of the catalog, such as a split or a move.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decided {
    pub at_us: i64,
    /// When the catalog learnt that the change was done, or abandoned it.
    pub ended_us: Option<i64>,
    pub ring: String,
    pub what: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalRing {
    pub ring: String,
    pub members: Vec<String>,
    /// How many of the members say that they vote.
    pub voting: usize,
}

/// A bare round trip between two sites, during the run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Echo {
    pub from: String,
    pub to: String,
    pub at_us: i64,
    pub round_trip_us: i64,
}

/// What the shaper of `--wan packets` did during the measured run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shaping {
    /// The number of packets that it delivered.
    pub packets: u64,
    /// How much later the packets were delivered than their links required.
    pub late_p50_ms: f64,
    pub late_p99_ms: f64,
    pub late_max_ms: f64,
    /// Each direction of each link, with its name.
    pub links: Vec<(String, LinkCounters)>,
}

/// What one direction of a link did with its packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkCounters {
    /// The packets that the link sent. `bytes` is their size with IP headers.
    pub packets: u64,
    pub bytes: u64,
    /// How many of the packets sent were lost. Random loss between two sites is counted at the sender's site.
    pub lost: u64,
    /// The packets that were dropped because the link's queue was full.
    pub dropped: u64,
}

/// A `[[fault]]` as it happened to this machine's servers. The report adds up all machines' records of one fault.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BoundFault {
    pub index: usize,
    pub kind: FaultKind,
    pub servers: Vec<String>,
    /// Set if the fault hit a whole site. The unanswered operations of a killed site's users are not counted.
    pub site: Option<String>,
    pub at_us: i64,
    pub until_us: Option<i64>,
    /// How often an attack did what an honest server would not.
    pub acted: u64,
    /// How often a client or a server rejected what the attackers sent, or deposed them.
    pub caught: u64,
}

/// A change of leader. The report counts each view of a ring once, however many members saw it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaderChange {
    pub at_us: i64,
    pub ring: u64,
    pub epoch: u64,
    pub view: u64,
    pub leader: String,
}

/// The bytes of saves' content that one machine wrote to its connections in one second.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ContentSent {
    pub second: i64,
    pub by_clients: u64,
    pub by_servers: u64,
}

/// What one process used during the measured run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Resources {
    pub name: String,
    /// `primary`, `secondary` or `clients`.
    pub role: String,
    pub cpu_s: f64,
    pub peak_memory_bytes: u64,
    pub peak_threads: u64,
    pub peak_connections: u64,
    /// The size of the server's data folder at the end.
    pub disk_bytes: u64,
    pub sent_bytes: u64,
}

impl Balancing {
    pub fn remark(&self) -> String {
        let splits = self.rings.iter().filter(|ring| ring.ring.contains('-')).count();
        let whole = self.rings.iter().filter(|ring| ring.voting == ring.members.len()).count();
        let last = self.decided.iter().filter_map(|decided| decided.ended_us).max();
        format!(
            "balancing {}: {} decisions{}, and {splits} new rings; all members vote in {whole} of {} rings (see run.json)",
            if self.is_settled { "settled" } else { "DID NOT SETTLE" },
            self.decided.len(),
            last.map_or(String::new(), |us| format!(", the last of which ended at {:.1} s", us as f64 / 1e6)),
            self.rings.len()
        )
    }
}

impl Shaping {
    /// A description of the shaper's lateness, if that made the links worse than the workload asked for.
    pub fn fell_behind(&self) -> Option<String> {
        (self.late_p99_ms > SHAPER_GRACE_MS).then(|| {
            format!(
                "the shaper fell behind: its p99 was {} ms late, and {SHAPER_GRACE_MS} ms is allowed",
                self.late_p99_ms
            )
        })
    }
}

impl fmt::Display for Shaping {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { packets, late_p50_ms, late_p99_ms, late_max_ms, links } = self;
        let lost: u64 = links.iter().map(|(_, link)| link.lost).sum();
        let dropped: u64 = links.iter().map(|(_, link)| link.dropped).sum();
        write!(f, "{packets} packets delivered, {lost} lost, {dropped} dropped; ")?;
        write!(f, "ran late by a median of {late_p50_ms} ms, p99 {late_p99_ms} ms, most {late_max_ms} ms")
    }
}

impl RunInfo {
    /// Reads a folder's `run.json`. `None` if the folder has none.
    pub fn read(folder: &Path) -> Result<Option<Self>> {
        let file = folder.join(FILE);
        let info = match fs::read(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        info.map(Some).with_context(|| format!("cannot read {}", file.display()))
    }

    /// Reads and merges the `run.json` of every machine of a run.
    pub fn read_all(folders: &[PathBuf]) -> Result<Self> {
        let parts = folders.iter().filter_map(|folder| Self::read(folder).transpose());
        let mut all = parts.collect::<Result<Vec<_>>>()?.into_iter().reduce(Self::with).unwrap_or_default();
        all.spread.extend(probe::join(&all.probes));
        Ok(all)
    }

    fn with(mut self, other: Self) -> Self {
        self.balancing = self.balancing.or(other.balancing);
        self.echoes.extend(other.echoes);
        self.leader_changes.extend(other.leader_changes);
        self.content_sent.extend(other.content_sent);
        self.resources.extend(other.resources);
        self.lateness_us.extend(other.lateness_us);
        self.spread.extend(other.spread);
        self.probes.extend(other.probes);
        self.remarks.extend(other.remarks);
        self.void.extend(other.void);
        for fault in other.faults {
            match self.faults.iter_mut().find(|known| known.index == fault.index) {
                Some(known) => {
                    known.servers.extend(fault.servers);
                    known.servers.sort();
                    known.servers.dedup();
                    known.acted += fault.acted;
                    known.caught += fault.caught;
                }
                None => self.faults.push(fault),
            }
        }
        self
    }

    pub fn write(&self, folder: &Path) -> Result<()> {
        let file = folder.join(FILE);
        let (draft, bytes) = (file.with_extension("json.draft"), serde_json::to_vec(self)?);
        // The file is replaced atomically, since an audit after a power cut needs it.
        let replace = || {
            fs::write(&draft, bytes)?;
            fs::File::open(&draft)?.sync_all()?;
            fs::rename(&draft, &file)?;
            fs::File::open(folder)?.sync_all()
        };
        replace().with_context(|| format!("cannot write {}", file.display()))
    }
}
