//! Workload files: the cluster, its traffic and its faults.
//!
//! Several files merge in order: later values win, and the `[[traffic]]` and `[[fault]]` lists add up.
//! An unknown key or a bad value is an error that names the file, the key and the reason.

mod balance;
mod flood;
mod merge;
mod validate;

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::balance::Balance;
pub use self::flood::{Flood, FloodKind, Flooder};
use super::history::Op;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Workload {
    pub seed: u64,
    pub warmup_s: f64,
    pub duration_s: f64,
    pub users: u32,
    pub projects: u32,
    /// The number of files that are saved before the run starts.
    pub files: u64,
    pub faults_tolerated: usize,
    pub project_zipf: f64,
    /// Each site's share of the traffic. Unnamed sites weigh 1.
    pub site_weights: BTreeMap<String, f64>,
    pub max_stale_s: f64,
    /// Whether separate users give up on an overloaded ring as soon as a gateway does.
    pub users_give_up: bool,
    /// A site's secondaries start with no content, and together hold this share of the preloaded bytes.
    pub cache_share: Option<f64>,
    pub cluster: Cluster,
    pub network: Network,
    pub preload: Preload,
    pub traffic: Vec<Traffic>,
    #[serde(rename = "fault")]
    pub faults: Vec<Fault>,
    pub flood: Option<Flood>,
    pub balance: Option<Balance>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Cluster {
    pub primaries_per_site: u32,
    pub secondaries_per_site: u32,
    /// Each secondary's `memory_bytes`.
    pub secondary_memory_bytes: Option<u64>,
    /// Each primary's `memory_bytes`.
    pub primary_memory_bytes: Option<u64>,
    /// Server n serves its metrics on loopback, at this port plus n.
    pub first_metrics_port: Option<u16>,
    /// Each server's data is dropped from the page cache this often, as if the machine had little memory to spare.
    pub drop_page_cache_ms: Option<u64>,
    /// Each server appends every message that it admits to the file `received` in its folder.
    pub record_messages: bool,
    pub sign_ms: f64,
    pub sync_ms: f64,
    pub delay_scale: f64,
}

/// By default, links lose nothing and have no limit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Network {
    /// The largest IP packet, in bytes.
    pub mtu: u16,
    /// The share of packets lost between sites, in each direction.
    pub loss_percent: f64,
    /// Each primary's own link, each way, for all of its traffic.
    pub primary_mbit_s: Option<f64>,
    /// Each site's link to the other sites, each way.
    pub site_mbit_s: Option<f64>,
    /// How much each limited link queues before it drops packets.
    pub queue_ms: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Preload {
    pub size: Size,
    /// Fills large projects in the order of the files' names, which costs the servers far less.
    pub in_order: bool,
}

/// A lognormal distribution of sizes in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Size {
    pub median: u64,
    pub sigma: f64,
    pub max: u64,
}

/// An open-loop stream with Poisson arrivals.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    pub op: Op,
    pub per_s: f64,
    #[serde(default)]
    pub file_zipf: f64,
    /// The share issued at the project's home site. Without it, the home is a site like any other.
    pub at_home: Option<f64>,
    /// The size of the content that is saved, or of the range that is read.
    #[serde(default)]
    pub size: Size,
    /// When the stream starts. By default it runs in the warm-up too.
    pub from_s: Option<f64>,
    pub until_s: Option<f64>,
    /// The rate rises in a straight line from nothing, and reaches `per_s` this long after the stream starts.
    #[serde(default)]
    pub ramp_s: f64,
    /// Restricts the stream to the busiest project whose home is at this site.
    pub project_at: Option<String>,
    pub users: Option<u32>,
    /// Makes the stream closed-loop: an operation is skipped if this many of the stream's are open in its lab.
    pub in_flight: Option<u32>,
    #[serde(default)]
    pub recent: f64,
    #[serde(default)]
    pub own: f64,
    #[serde(default)]
    pub lost_reply: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    pub until_s: Option<f64>,
    #[serde(rename = "do")]
    pub kind: FaultKind,
    pub target: Target,
    /// The delay that the attack adds. Without it, a slow leader searches for the longest delay that does not get
    /// it deposed.
    pub delay_ms: Option<f64>,
    /// For `degrade`: the loss and the rate of the site's link, each way.
    pub loss_percent: Option<f64>,
    pub mbit_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Pause,
    CutOff,
    WipeDisk,
    OldDisk,
    CorruptDisk,
    Restart,
    Degrade,
    Silent,
    Lie,
    Equivocate,
    ReplayOld,
    SlowLeader,
    RashLeader,
    Censor,
    Starve,
    CostlyBlocks,
    ImitateCongestion,
    FillOwnLink,
    FalseBusy,
    FalseLoad,
    SlowFeed,
    SlowRelay,
}

/// The servers that a fault hits: a whole site, or servers of one role, optionally only at one site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Target {
    pub site: Option<String>,
    pub role: Option<TargetRole>,
    /// How many servers. By default, one server of a role, or all of a site.
    pub count: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TargetRole {
    Leader,
    Primary,
    Secondary,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            seed: 1,
            warmup_s: 0.0,
            duration_s: 60.0,
            users: 40,
            projects: 8,
            files: 0,
            faults_tolerated: 2,
            project_zipf: 0.0,
            site_weights: BTreeMap::new(),
            max_stale_s: 5.0,
            users_give_up: false,
            cache_share: None,
            cluster: Cluster::default(),
            network: Network::default(),
            preload: Preload::default(),
            traffic: Vec::new(),
            faults: Vec::new(),
            flood: None,
            balance: None,
        }
    }
}

impl Default for Cluster {
    fn default() -> Self {
        Self {
            primaries_per_site: 1,
            secondaries_per_site: 2,
            secondary_memory_bytes: None,
            primary_memory_bytes: None,
            first_metrics_port: None,
            drop_page_cache_ms: None,
            record_messages: false,
            sign_ms: 0.0,
            sync_ms: 0.0,
            delay_scale: 1.0,
        }
    }
}

impl Default for Network {
    fn default() -> Self {
        Self { mtu: 1500, loss_percent: 0.0, primary_mbit_s: None, site_mbit_s: None, queue_ms: 100.0 }
    }
}

impl Default for Size {
    fn default() -> Self {
        Self { median: 4096, sigma: 0.0, max: 1 << 40 }
    }
}

impl Workload {
    /// Whether any link loses packets at any time.
    pub fn has_loss(&self) -> bool {
        let degraded = self.faults.iter().filter_map(|fault| fault.loss_percent);
        degraded.chain([self.network.loss_percent]).any(|percent| percent > 0.0)
    }

    /// Whether any link has a limited rate at any time.
    pub fn has_limits(&self) -> bool {
        self.network.primary_mbit_s.or(self.network.site_mbit_s).is_some()
            || self.faults.iter().any(|fault| fault.mbit_s.is_some())
    }
}

impl FaultKind {
    pub fn changes_disk(self) -> bool {
        matches!(self, Self::WipeDisk | Self::OldDisk | Self::CorruptDisk)
    }

    /// Whether the fault is over as soon as its server has started again.
    pub fn ends_at_restart(self) -> bool {
        self.changes_disk() || self == Self::Restart
    }

    /// Whether an adversary inside the server carries out the fault.
    pub fn is_attack(self) -> bool {
        self >= Self::Silent
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
