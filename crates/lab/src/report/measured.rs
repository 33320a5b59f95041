//! Selects the operations that the report counts, and gives the wait of each and the network's share of that wait.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use anyhow::{Context, Result, ensure};
use keel_proof::limits::INLINE_BYTES;

use crate::clock::seconds;
use crate::formats::history::{History, NameId, Operation, Phase};
use crate::formats::run_info::{BoundFault, RunInfo};
use crate::formats::topology::Topology;
use crate::formats::workload::FaultKind;

pub(super) struct Measured<'a> {
    pub history: &'a History,
    pub operations: Vec<&'a Operation>,
    pub from_s: f64,
    pub until_s: f64,
    /// The number of operations left unanswered because their user's site was killed. They are left out of the
    /// figures.
    pub excused: usize,
    floors: HashMap<(NameId, NameId, u8), Floor>,
}

/// The least times that the network allows, for one client site, home and f.
#[derive(Clone, Copy)]
pub(super) struct Floor {
    pub path_ms: f64,
    pub limit_ms: f64,
    /// The round trip to the nearest member, unless there is one at the client's site.
    pub nearest_member_ms: Option<f64>,
}

impl<'a> Measured<'a> {
    pub fn new(
        history: &'a History,
        info: &RunInfo,
        topology: &Topology,
        from_s: Option<f64>,
        until_s: Option<f64>,
    ) -> Result<Self> {
        let mut operations: Vec<_> = history.operations().filter(|each| each.phase == Phase::Run).collect();
        // Lines with no stream are the lab's own probes.
        if operations.iter().any(|each| each.stream.is_some()) {
            operations.retain(|each| each.stream.is_some());
        }
        let last_due_s =
            || seconds(operations.iter().map(|each| each.due_us).max().unwrap_or_default()).ceil();
        let duration_s =
            info.workload.as_ref().map_or_else(last_due_s, |workload| workload.duration_s).max(1e-3);
        let window = from_s.unwrap_or(f64::MIN)..until_s.unwrap_or(f64::MAX);
        operations.retain(|each| window.contains(&seconds(each.due_us)));
        let (from_s, until_s) = (window.start.max(0.0), window.end.min(duration_s));
        ensure!(from_s < until_s, "the window is empty: the run lasts {duration_s} s");

        let before = operations.len();
        operations.retain(|each| {
            each.outcome.is_answer() || !info.faults.iter().any(|fault| killed(history, each, fault))
        });
        let mut floors = HashMap::new();
        for each in &operations {
            if let Entry::Vacant(entry) = floors.entry((each.site, each.home, each.f)) {
                entry.insert(Floor::of(
                    topology,
                    history.name(each.site),
                    history.name(each.home),
                    each.f.into(),
                )?);
            }
        }
        Ok(Self { history, excused: before - operations.len(), operations, from_s, until_s, floors })
    }

    pub fn floor(&self, operation: &Operation) -> Floor {
        self.floors[&(operation.site, operation.home, operation.f)]
    }

    pub fn span_s(&self) -> f64 {
        self.until_s - self.from_s
    }

    pub fn covers(&self, at_us: i64) -> bool {
        (self.from_s..self.until_s).contains(&seconds(at_us))
    }
}

impl Floor {
    fn of(topology: &Topology, site: &str, home: &str, f: usize) -> Result<Self> {
        let find = |name| {
            topology.site(name).with_context(|| format!("{name} is not in the topology; give --topology"))
        };
        let (site, home) = (find(site)?, find(home)?);
        let ring = topology.ring(home, f);
        let nearest = ring.iter().map(|member| topology.round_trips_ms[site][*member]).reduce(f64::min);
        Ok(Self {
            path_ms: topology.path_ms(site, home, f),
            limit_ms: topology.limit_ms(site, home, f),
            nearest_member_ms: nearest.filter(|_| !ring.contains(&site)),
        })
    }
}

fn killed(history: &History, operation: &Operation, fault: &BoundFault) -> bool {
    // The users may be stopped a moment before the time that the fault records.
    const STOPPING_US: i64 = 500_000;
    fault.kind == FaultKind::Kill
        && fault.site.as_deref() == Some(history.name(operation.site))
        && operation.end_us >= fault.at_us - STOPPING_US
        && fault.until_us.is_none_or(|until| operation.due_us < until)
}

pub(super) fn wait_ms(operation: &Operation) -> f64 {
    if operation.outcome.is_answer() {
        milliseconds(operation.end_us - operation.due_us)
    } else {
        f64::INFINITY
    }
}

pub(super) fn is_small(operation: &Operation) -> bool {
    operation.size.unwrap_or_default() <= INLINE_BYTES
}

pub(super) fn milliseconds(us: i64) -> f64 {
    us as f64 / 1e3
}
