//! The conditions of a run, which the history does not show: the network, the faults, the costs, and whether it is
//! void.

use std::collections::BTreeMap;

use serde::Serialize;

use super::measured::{Measured, milliseconds};
use super::percentiles::Percentiles;
use crate::clock::micros;
use crate::formats::run_info::{BoundFault, LeaderChange, RunInfo, Shaping};
use crate::formats::topology::Topology;
use crate::formats::workload;

/// The echoes' p99 may be this late before the limits on a p99 are relaxed.
const ECHO_GRACE_MS: f64 = 10.0;

#[derive(Serialize)]
pub(super) struct Conditions {
    pub command: String,
    pub cores: usize,
    /// Why the run proves nothing.
    pub void: Vec<String>,
    pub remarks: Vec<String>,
    pub network: Network,
    pub faults: Vec<BoundFault>,
    pub leader_changes: Vec<LeaderChange>,
    /// The changes between the servers' start and the start of the warm-up.
    pub preload_leader_changes: Vec<LeaderChange>,
    pub warmup_leader_changes: Vec<LeaderChange>,
    /// How late the load itself began operations.
    pub load_lateness: Option<Percentiles>,
    pub spread: Option<Percentiles>,
    /// The resources used by each role, over the whole measured run.
    pub costs: BTreeMap<String, Cost>,
}

#[derive(Serialize)]
pub(super) struct Network {
    pub wan: String,
    /// What the workload asked for, which `--wan none` leaves to others.
    pub table: Option<workload::Network>,
    /// What the shaper did over the whole measured run.
    pub shaping: Option<Shaping>,
    #[serde(skip)]
    pub duration_s: f64,
    pub links: Vec<Link>,
    /// The measured round trips, less those of the topology.
    pub echo_lateness: Option<Percentiles>,
    /// How much a limit on a p99 is relaxed because the echoes were late. It is 0 on links that are meant to lose
    /// or queue packets, where the workload itself makes echoes late.
    pub allowance_ms: f64,
}

#[derive(Serialize)]
pub(super) struct Link {
    pub between: [String; 2],
    pub topology_ms: f64,
    pub measured: Percentiles,
}

#[derive(Default, Serialize)]
pub(super) struct Cost {
    pub processes: usize,
    pub cores: f64,
    pub most_cores: f64,
    pub most_memory_bytes: u64,
    pub most_threads: u64,
    pub most_connections: u64,
    pub disk_bytes: u64,
    pub sent_bytes_per_s: f64,
    pub most_sent_bytes_per_s: f64,
}

impl Conditions {
    pub fn of(info: &RunInfo, topology: &Topology, measured: &Measured) -> Self {
        let lateness = if info.lateness_us.is_empty() {
            // A retry after a lost reply began before it was due.
            Percentiles::of(
                measured.operations.iter().map(|each| milliseconds((each.start_us - each.due_us).max(0))),
            )
        } else {
            Percentiles::of(info.lateness_us.iter().copied().map(milliseconds))
        };
        let spread = info.spread.iter().filter(|spread| measured.covers(spread.saved_us));
        let warmup_us = info.workload.as_ref().map_or(0, |workload| micros(workload.warmup_s));
        Self {
            command: info.command.clone(),
            cores: info.cores,
            void: void(info),
            remarks: info.remarks.clone(),
            network: Network::of(info, topology, measured),
            faults: info.faults.clone(),
            leader_changes: leader_changes(info, |at_us| measured.covers(at_us)),
            preload_leader_changes: leader_changes(info, |at_us| at_us < -warmup_us),
            warmup_leader_changes: leader_changes(info, |at_us| (-warmup_us..0).contains(&at_us)),
            load_lateness: lateness,
            spread: Percentiles::of(spread.map(|spread| spread.after_us.map_or(f64::INFINITY, milliseconds))),
            costs: costs(info),
        }
    }
}

fn void(info: &RunInfo) -> Vec<String> {
    let planned = info.workload.iter().flat_map(|workload| workload.faults.iter().enumerate());
    let idle = planned.filter_map(|(index, fault)| {
        let why = match info.faults.iter().find(|bound| bound.index == index && !bound.servers.is_empty()) {
            None => "matched no server",
            Some(bound) if fault.kind.is_attack() && bound.acted == 0 => "never acted",
            Some(_) => return None,
        };
        Some(format!("fault {index} ({}) {why}", fault.kind))
    });
    info.void.iter().cloned().chain(idle).collect()
}

fn leader_changes(info: &RunInfo, is_within: impl Fn(i64) -> bool) -> Vec<LeaderChange> {
    let mut changes = info.leader_changes.clone();
    changes.sort_by_key(|change| (change.ring, change.view, change.at_us));
    changes.dedup_by_key(|change| (change.ring, change.view));
    changes.retain(|change| is_within(change.at_us));
    changes.sort_by_key(|change| change.at_us);
    changes
}

fn costs(info: &RunInfo) -> BTreeMap<String, Cost> {
    let duration_s = info.workload.as_ref().map_or(1.0, |workload| workload.duration_s);
    let mut costs: BTreeMap<String, Cost> = BTreeMap::new();
    for used in &info.resources {
        let cost = costs.entry(used.role.clone()).or_default();
        cost.processes += 1;
        cost.cores += used.cpu_s / duration_s;
        cost.most_cores = cost.most_cores.max(used.cpu_s / duration_s);
        cost.most_memory_bytes = cost.most_memory_bytes.max(used.peak_memory_bytes);
        cost.most_threads = cost.most_threads.max(used.peak_threads);
        cost.most_connections = cost.most_connections.max(used.peak_connections);
        cost.most_sent_bytes_per_s = cost.most_sent_bytes_per_s.max(used.sent_bytes as f64 / duration_s);
        cost.disk_bytes += used.disk_bytes;
        cost.sent_bytes_per_s += used.sent_bytes as f64 / duration_s;
    }
    costs
}

impl Network {
    fn of(info: &RunInfo, topology: &Topology, measured: &Measured) -> Self {
        let mut round_trips: BTreeMap<(usize, usize), Vec<f64>> = BTreeMap::new();
        for echo in info.echoes.iter().filter(|echo| measured.covers(echo.at_us)) {
            if let (Some(a), Some(b)) = (topology.site(&echo.from), topology.site(&echo.to)) {
                round_trips.entry((a.min(b), a.max(b))).or_default().push(milliseconds(echo.round_trip_us));
            }
        }
        let lateness = round_trips
            .iter()
            .flat_map(|((a, b), all)| all.iter().map(|ms| ms - topology.round_trips_ms[*a][*b]));
        let echo_lateness = Percentiles::of(lateness);
        let link = |((a, b), all): ((usize, usize), Vec<f64>)| {
            let between = [a, b].map(|site| topology.sites[site].clone());
            Some(Link {
                between,
                topology_ms: topology.round_trips_ms[a][b],
                measured: Percentiles::of(all)?,
            })
        };
        let is_shaped = info.workload.as_ref().is_some_and(|load| load.has_loss() || load.has_limits());
        Self {
            wan: info.wan.clone(),
            table: info.workload.as_ref().map(|workload| workload.network),
            shaping: info.shaping.clone(),
            duration_s: info.workload.as_ref().map_or(1.0, |workload| workload.duration_s),
            links: round_trips.into_iter().filter_map(link).collect(),
            allowance_ms: echo_lateness
                .filter(|_| !is_shaped)
                .map_or(0.0, |late| (late.p99 - ECHO_GRACE_MS).max(0.0)),
            echo_lateness,
        }
    }
}
