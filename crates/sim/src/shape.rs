//! The configuration of a simulated cluster.
//!
//! Site `n` has the primary `ServerId(n)` and the user `n`. Each of these primaries is a member of every ring, and
//! ring `r` has its home at site `r`. So server 0 leads the catalog, and server 1 leads the first project.

use std::time::Duration;

use keel_chunks::Periods;
use keel_proof::{
    Administrators, Founding, Hash, Member, RingId, RingPlan, Role, SecretKey, Server, VotingKeys,
};
use keel_proof::{ServerId, Site, SiteId, Time};

use crate::{Capacity, Processors, SeededRng};

/// The wall clock when a run begins.
pub const START_TIME: Time = Time(1_800_000_000_000_000);

#[derive(Clone, Debug)]
pub struct Shape {
    /// How many faulty members a ring tolerates: f. There are 3f+1 sites with members.
    pub faults: usize,
    /// The number of further sites, which have users and no member.
    pub memberless: usize,
    /// Users at each site, each with a client of its own. User `n` is at site `n` modulo the number of sites.
    pub users_a_site: usize,
    /// The number of projects. Each has a ring of its own, besides the catalog's.
    pub projects: usize,
    /// How many of the last projects are not created, until [`crate::Sim::create_project`] is called.
    pub unused_rings: usize,
    /// Whether those rings are founded on the spares, of which there must be one at each site.
    pub unused_on_spares: bool,
    /// The site of each secondary. They are numbered after the primaries.
    pub secondaries: Vec<SiteId>,
    /// The site of each primary that is in no ring at first. They are numbered after the secondaries.
    pub spares: Vec<SiteId>,
    /// Primaries that run as two copies with one identity and the same keys. The copies act alike until
    /// [`crate::Sim::split_twins`] connects them to different nodes, which makes them equivocate.
    pub twins: Vec<ServerId>,
    /// The round trip from each site to each other. By default they are drawn from 30 to 150 ms.
    pub round_trips_ms: Option<Vec<Vec<u16>>>,
    /// The capacity of the links. If `None`, a message of any size takes half of the round trip.
    pub links: Option<Capacity>,
    /// The speed of the servers' processors. If `None`, servers' work takes no time. Clients' work never does.
    pub processors: Option<Processors>,
    /// Blocks of this weight or more are executed on worker threads.
    pub offload_weight: usize,
    /// The room for each ring's orphans.
    pub orphan_bytes: usize,
    /// After how many updates a checkpoint is due, at the latest.
    pub checkpoint_updates: u64,
    /// How many updates may wait for a late checkpoint.
    pub unstored_updates: u64,
    /// How long members keep final blocks on their disks. By default a short absence already calls for a copy.
    pub blocks_kept_for: Duration,
    pub sign_time: Duration,
    pub sync_time: Duration,
    /// What each disk writes in a second. If `None`, a sync takes the same time whatever it covers.
    pub disk_mib_s: Option<u64>,
    /// The longest that a prefetch from disk takes. If set, only a few nodes and chunks fit in memory. If `None`,
    /// all of a disk does.
    pub cold_disks: Option<Duration>,
    pub periods: Periods,
}

impl Shape {
    /// One project, two secondaries at site 0, and fast signers and disks.
    pub fn tolerating(faults: usize) -> Self {
        Self {
            faults,
            memberless: 0,
            users_a_site: 1,
            projects: 1,
            unused_rings: 0,
            unused_on_spares: false,
            secondaries: vec![SiteId(0); 2],
            spares: Vec::new(),
            twins: Vec::new(),
            round_trips_ms: None,
            links: None,
            processors: None,
            offload_weight: keel_consensus::OFFLOAD_WEIGHT,
            orphan_bytes: keel_consensus::ORPHAN_BYTES,
            checkpoint_updates: u64::MAX,
            unstored_updates: keel_consensus::UNSTORED_UPDATES,
            blocks_kept_for: Duration::ZERO,
            sign_time: Duration::ZERO,
            sync_time: Duration::from_millis(1),
            disk_mib_s: None,
            cold_disks: None,
            periods: Periods {
                // The shortest lease that a server allows, so that a scenario can outlast a lease.
                lease: Duration::from_secs(600),
                rest: Duration::from_secs(10),
                grace: Duration::ZERO,
                spread: Duration::from_secs(60),
                ..Periods::default()
            },
        }
    }

    /// The number of sites that have a member.
    pub fn sites(&self) -> usize {
        3 * self.faults + 1
    }

    pub fn all_sites(&self) -> usize {
        self.sites() + self.memberless
    }

    pub fn primaries(&self) -> Vec<ServerId> {
        (0..self.sites() as u32)
            .map(ServerId)
            .chain((0..self.spares.len()).map(|nth| self.spare(nth)))
            .collect()
    }

    pub fn spare(&self, nth: usize) -> ServerId {
        ServerId((self.sites() + self.secondaries.len() + nth) as u32)
    }

    pub fn servers(&self) -> Vec<ServerId> {
        (0..self.spare(self.spares.len()).0).map(ServerId).collect()
    }

    pub fn rings(&self) -> Vec<RingId> {
        (0..=self.projects as u64).map(RingId).collect()
    }

    /// Makes the cluster's founding document.
    pub(crate) fn found(&self, rng: &mut SeededRng) -> Founding {
        let sites = self.all_sites() as u16;
        let mut round_trip = |a: u16, b: u16| match &self.round_trips_ms {
            Some(table) => table[usize::from(a)][usize::from(b)],
            None => rng.within(30..151) as u16,
        };
        let site = |id: u16| Site {
            id: SiteId(id),
            name: format!("site{id}"),
            round_trips_ms: (0..id).map(|other| (SiteId(other), round_trip(id, other))).collect(),
        };
        let servers: Vec<_> = self.servers().into_iter().map(|id| self.server(id)).collect();
        let member = |ring, Server { id, site, identity, .. }: &Server| Member {
            server: *id,
            site: *site,
            identity: *identity,
            voting: VotingKeys::make(|kind| key(kind, id.0)).public().of(ring),
        };
        let group = |ring: RingId| {
            let is_unused = ring.0 as usize + self.unused_rings > self.projects;
            if is_unused && self.unused_on_spares {
                &servers[self.spare(0).0 as usize..]
            } else {
                &servers[..]
            }
        };
        let plan = |ring: RingId| RingPlan {
            ring,
            appointment: None,
            members: (0..self.sites())
                .map(|nth| member(ring, &group(ring)[(ring.0 as usize + nth) % self.sites()]))
                .collect(),
            ruleset: keel_proof::Ruleset::NEWEST,
        };
        Founding {
            name: "simulated".into(),
            time: START_TIME,
            administrators: Administrators { keys: [key("administrator", 0).public()].into(), threshold: 1 },
            sites: (0..sites).map(site).collect(),
            rings: self.rings().into_iter().map(plan).collect(),
            servers,
        }
    }

    fn server(&self, id: ServerId) -> Server {
        let (role, site) = match (id.0 as usize).checked_sub(self.sites()) {
            None => (Role::Primary, SiteId(id.0 as u16)),
            Some(nth) if id >= self.spare(0) => (Role::Primary, self.spares[nth - self.secondaries.len()]),
            Some(nth) => (Role::Secondary, self.secondaries[nth]),
        };
        let identity = key("identity", id.0).public();
        Server { id, name: format!("server{id}"), site, role, address: String::new(), identity }
    }
}

/// A deterministic key. `kind` is `identity`, `voting`, `catalog`, `administrator`, `user` or `link`. A server
/// starts with the voting keys made here, and may replace them later.
pub fn key(kind: &str, number: u32) -> SecretKey {
    SecretKey::from_seed(Hash::of(kind, &number).0)
}
