//! Adds up the reports of this machine's servers, for `run.json`.

use std::collections::{BTreeMap, BTreeSet};

use keel_proof::{Role, ServerId};

use super::pipe::{Sample, ServerReport};
use crate::clock::{SECOND, seconds};
use crate::formats::run_info::{BoundFault, ContentSent, LeaderChange, Resources, RunInfo};
use crate::plan::{Plan, PlannedFault, PlannedServer};

pub(super) struct Tally {
    plan: &'static Plan,
    pub crashes: Vec<String>,
    /// The servers that have been asked to stop, and have not yet stopped.
    pub stopping: BTreeSet<ServerId>,
    resources: BTreeMap<ServerId, Resources>,
    /// The bytes of saves' content that the servers sent, by second.
    content_sent: BTreeMap<i64, u64>,
    /// How often each attack acted, by the index of its fault.
    acted: BTreeMap<usize, u64>,
    /// How often each server was caught lying.
    caught: BTreeMap<u32, u64>,
    /// Each ring's newest view, and that view's leader.
    views: BTreeMap<u64, (u64, u32)>,
    changes: Vec<Change>,
    restarted: Vec<Restarted>,
}

struct Change {
    unix_us: i64,
    ring: u64,
    epoch: u64,
    view: u64,
    from: u32,
    to: u32,
}

/// A primary that was restarted, and its progress back to voting.
struct Restarted {
    server: &'static PlannedServer,
    started: i64,
    /// The rings in which it has not voted since the restart.
    absent: BTreeSet<u64>,
    last_joined: i64,
}

impl Tally {
    pub fn new(plan: &'static Plan) -> Self {
        let first_views = plan.directory.rings.iter().map(|(id, ring)| (id.0, (0, ring.members[0].server.0)));
        let (crashes, stopping, resources, acted, caught, changes, restarted) = Default::default();
        Self {
            plan,
            views: first_views.collect(),
            crashes,
            stopping,
            resources,
            content_sent: BTreeMap::new(),
            acted,
            caught,
            changes,
            restarted,
        }
    }

    pub fn restarted(&mut self, server: &'static PlannedServer, started: i64) {
        if server.role == Role::Primary {
            let rings = self.plan.directory.rings.values().filter(|ring| ring.member(server.id).is_ok());
            let absent = rings.map(|ring| ring.ring.0).collect();
            self.restarted.push(Restarted { server, started, absent, last_joined: started });
        }
    }

    pub fn add_report(&mut self, from: &PlannedServer, report: ServerReport) {
        match report {
            ServerReport::Listening => {}
            ServerReport::Sample(sample) => self.add(from, sample),
            ServerReport::View { unix_us, ring, epoch, view, leader } => {
                let newest = self.views.entry(ring).or_insert((view, leader));
                let before =
                    if view > newest.0 { std::mem::replace(newest, (view, leader)).1 } else { leader };
                if before != leader {
                    self.changes.push(Change { unix_us, ring, epoch, view, from: before, to: leader });
                }
            }
            ServerReport::FirstVote { at, ring } => {
                if let Some(back) = self.restarted.iter_mut().rfind(|back| back.server.id == from.id)
                    && back.absent.remove(&ring)
                {
                    back.last_joined = at;
                }
            }
        }
    }

    fn add(&mut self, from: &PlannedServer, sample: Sample) {
        if 0 < sample.at && sample.at <= self.plan.duration_us() {
            sample.usage.add_to(self.resources.entry(from.id).or_default());
        }
        if 0 < sample.at && sample.save_content_bytes > 0 {
            *self.content_sent.entry((sample.at - 1) / SECOND).or_default() += sample.save_content_bytes;
        }
        sample.acted.into_iter().for_each(|(fault, count)| *self.acted.entry(fault).or_default() += count);
        sample.caught.into_iter().for_each(|(liar, count)| *self.caught.entry(liar).or_default() += count);
    }

    pub fn account<'a>(
        &self,
        disks: impl Iterator<Item = (&'a PlannedServer, u64)>,
        lies: &BTreeMap<ServerId, u64>,
        info: &mut RunInfo,
    ) {
        for (server, disk_bytes) in disks {
            let role = if server.role == Role::Primary { "primary" } else { "secondary" }.into();
            let used = self.resources.get(&server.id).cloned().unwrap_or_default();
            info.resources.push(Resources { name: server.name.clone(), role, disk_bytes, ..used });
        }
        let start = info.start_unix_us;
        info.faults = self.plan.faults.iter().map(|fault| self.bound(fault, lies, start)).collect();
        let record = |&Change { unix_us, ring, epoch, view, to, .. }: &Change| LeaderChange {
            at_us: unix_us - start,
            ring,
            epoch,
            view,
            leader: self.name(to),
        };
        info.leader_changes = self.changes.iter().map(record).collect();
        let sent = |(&second, &by_servers)| ContentSent { second, by_servers, by_clients: 0 };
        info.content_sent.extend(self.content_sent.iter().map(sent));
        info.remarks.extend(self.restarted.iter().map(Restarted::remark));
        info.remarks.extend(self.false_alarms(lies));
        info.void.extend(self.crashes.iter().cloned());
    }

    pub fn leaders_replaced(&self) -> usize {
        self.changes.len()
    }

    /// A remark for each server that made no attack, and yet was taken for a liar.
    fn false_alarms(&self, lies: &BTreeMap<ServerId, u64>) -> impl Iterator<Item = String> {
        let attacks = |server: &PlannedServer| {
            self.plan.faults.iter().any(|f| f.kind.is_attack() && f.takes(server.id))
                || self.plan.flooding_server().is_some_and(|flooder| flooder.id == server.id)
        };
        self.plan.servers.iter().filter(move |server| !attacks(server)).filter_map(|server| {
            let count = self.caught.get(&server.id.0).unwrap_or(&0) + lies.get(&server.id).unwrap_or(&0);
            (count > 0)
                .then(|| format!("{} mounted no attack, yet was taken for a liar {count} times", server.name))
        })
    }

    fn bound(&self, fault: &PlannedFault, lies: &BTreeMap<ServerId, u64>, start_unix_us: i64) -> BoundFault {
        let is_local = |id: u32| self.plan.local_servers().any(|server| server.id.0 == id);
        let rejected = fault.servers.iter().flat_map(|id| [self.caught.get(id), lies.get(&ServerId(*id))]);
        // Only the new leader's machine counts a change, so that it is counted once.
        let deposed = self.changes.iter().filter(|change| {
            fault.holds_at(change.unix_us - start_unix_us)
                && fault.servers.contains(&change.from)
                && is_local(change.to)
        });
        let caught = rejected.flatten().sum::<u64>() + deposed.count() as u64;
        BoundFault {
            index: fault.index,
            kind: fault.kind,
            servers: fault.servers.iter().map(|id| self.name(*id)).collect(),
            site: fault.site.map(|site| self.plan.site_name(site).into()),
            at_us: fault.at,
            until_us: fault.until,
            acted: self.acted.get(&fault.index).copied().unwrap_or(0),
            caught: if fault.kind.is_attack() { caught } else { 0 },
        }
    }

    fn name(&self, server: u32) -> String {
        self.plan
            .servers
            .get(server as usize)
            .map_or_else(|| server.to_string(), |server| server.name.clone())
    }
}

impl Restarted {
    fn remark(&self) -> String {
        let start = format!("{} was started again at {:.1} s", self.server.name, seconds(self.started));
        if self.absent.is_empty() {
            format!(
                "{start}, and voted in all its rings {:.1} s later",
                seconds(self.last_joined - self.started)
            )
        } else {
            format!("{start}, and never voted again in rings {:?}", self.absent)
        }
    }
}
