//! Chooses the servers that each fault hits.
//!
//! Faults choose in the order in which they start. They prefer servers that were never faulty, then those that are
//! healthy again, and only then those that are still faulty. A ring's leader is assumed to be its first member
//! that is not down, since that is the member which the ring would choose.

use std::collections::{BTreeMap, BTreeSet};

use keel_proof::{Directory, RingId, Role, ServerId};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::{PlannedServer, Population, Setup};
use crate::clock::micros;
use crate::formats::workload::{Fault, FaultKind, TargetRole};

/// A `[[fault]]` with the servers that it hits, and its times in microseconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlannedFault {
    /// The fault's index among the `[[fault]]` tables.
    pub index: usize,
    pub kind: FaultKind,
    pub at: i64,
    pub until: Option<i64>,
    pub servers: BTreeSet<u32>,
    /// Set if the fault hits a whole site.
    pub site: Option<usize>,
    pub delay_ms: Option<f64>,
}

impl PlannedFault {
    pub fn takes(&self, server: ServerId) -> bool {
        self.servers.contains(&server.0)
    }

    pub fn holds_at(&self, time: i64) -> bool {
        self.at <= time && self.until.is_none_or(|until| time < until)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Health {
    NeverFaulty,
    Healed,
    Faulty,
}

struct Binder<'a> {
    setup: &'a Setup,
    directory: &'a Directory,
    servers: &'a [PlannedServer],
    /// The rings, the busiest first.
    rings: Vec<RingId>,
    bound: Vec<PlannedFault>,
}

pub(super) fn bind(
    setup: &Setup,
    directory: &Directory,
    servers: &[PlannedServer],
    population: &Population,
) -> Vec<PlannedFault> {
    let mut faults: Vec<_> = setup.workload.faults.iter().enumerate().collect();
    faults.sort_by_key(|(_, fault)| micros(fault.at_s));
    let rings = busiest_rings(setup, directory, population);
    let mut binder = Binder { setup, directory, servers, rings, bound: Vec::new() };
    for (index, fault) in faults {
        binder.bound.push(binder.bind(index, fault));
    }
    binder.bound.sort_by_key(|binding| binding.index);
    binder.bound
}

/// The rings in order of updates a second, and then of their most popular project. Idle rings come last.
fn busiest_rings(setup: &Setup, directory: &Directory, population: &Population) -> Vec<RingId> {
    let mut updates = BTreeMap::<RingId, f64>::new();
    for (stream, audience) in setup.workload.traffic.iter().zip(&population.streams) {
        if stream.op.is_update() {
            for (project, share) in population.projects.iter().zip(&audience.projects) {
                *updates.entry(project.ring).or_default() += stream.per_s * share;
            }
        }
    }
    let rate = |ring: &RingId| updates.get(ring).copied().unwrap_or_default();
    let mut rings: Vec<RingId> = directory.rings.keys().copied().collect();
    rings.sort_by_cached_key(|ring| {
        population.projects.iter().position(|p| p.ring == *ring).unwrap_or(usize::MAX)
    });
    rings.sort_by(|a, b| rate(b).total_cmp(&rate(a)));
    rings
}

impl Binder<'_> {
    fn bind(&self, index: usize, fault: &Fault) -> PlannedFault {
        let (target, at) = (&fault.target, micros(fault.at_s));
        let site = target.site.as_ref().and_then(|name| self.setup.topology.site(name));
        let mut choice = match target.role {
            Some(TargetRole::Leader) => self.leaders(at),
            Some(TargetRole::Primary) => self.shuffled(index, Some(Role::Primary)),
            Some(TargetRole::Secondary) => self.shuffled(index, Some(Role::Secondary)),
            None => self.shuffled(index, None),
        };
        choice.retain(|server| site.is_none_or(|site| self.servers[server.0 as usize].site == site));
        choice.sort_by_key(|server| self.health(*server, at));
        let count = target.count.unwrap_or(if target.role.is_some() { 1 } else { usize::MAX });
        PlannedFault {
            index,
            kind: fault.kind,
            at,
            until: fault.until_s.map(micros),
            site: site.filter(|_| target.role.is_none() && count >= choice.len()),
            servers: choice.iter().take(count).map(|server| server.0).collect(),
            delay_ms: fault.delay_ms,
        }
    }

    fn shuffled(&self, index: usize, role: Option<Role>) -> Vec<ServerId> {
        let servers = self.servers.iter().filter(|server| role.is_none_or(|role| server.role == role));
        let mut servers: Vec<ServerId> = servers.map(|server| server.id).collect();
        servers.shuffle(&mut self.setup.rng("fault", index));
        servers
    }

    /// The expected leaders at this time, each once, starting with the busiest ring's.
    fn leaders(&self, at: i64) -> Vec<ServerId> {
        let leader = |ring| {
            let members = || self.directory.rings[ring].servers();
            members().find(|server| !self.is_down(*server, at)).or_else(|| members().next())
        };
        let mut seen = BTreeSet::new();
        self.rings.iter().filter_map(leader).filter(|server| seen.insert(*server)).collect()
    }

    fn is_down(&self, server: ServerId, at: i64) -> bool {
        use FaultKind::{CutOff, Kill, Pause, Silent};
        let stops = |fault: &PlannedFault| matches!(fault.kind, Kill | Pause | CutOff | Silent);
        self.bound.iter().any(|fault| fault.takes(server) && stops(fault) && fault.holds_at(at))
    }

    fn health(&self, server: ServerId, at: i64) -> Health {
        let after = |fault: &PlannedFault| {
            let mended = fault.kind.ends_at_restart() && fault.at < at;
            if fault.holds_at(at) && !mended { Health::Faulty } else { Health::Healed }
        };
        self.bound.iter().filter(|fault| fault.takes(server)).map(after).max().unwrap_or(Health::NeverFaulty)
    }
}
