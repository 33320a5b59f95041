//! Everything about a run that can be known before it starts.
//!
//! A plan follows from its [`Setup`] alone: keys, servers, users, projects, the servers that each fault hits, and
//! the [`Schedule`] of operations. So machines that were given the same files agree on all of it without
//! communicating. Nothing here does IO, reads a clock or draws an unseeded number.

mod binding;
mod files;
mod links;
mod population;
mod schedule;
mod servers;
mod setup;
mod stream;

use anyhow::{Result, ensure};
use keel_proof::{Directory, Hash, SecretKey};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use std::sync::Arc;

pub use binding::PlannedFault;
pub use files::{FileId, preloaded_size};
pub use links::{BEFORE_THE_RUN, Link, Links, Node, sending_time};
pub use population::{Population, Project};
pub use schedule::{Job, Schedule, Task};
pub use servers::PlannedServer;
pub use setup::{Setup, Sharing, Wan};

use crate::clock::micros;
use crate::formats::workload::{FaultKind, Flooder};

pub type Rng = Xoshiro256PlusPlus;

pub struct Plan {
    pub setup: Setup,
    pub directory: Arc<Directory>,
    /// The servers, in the order of their ids.
    pub servers: Vec<PlannedServer>,
    pub population: Population,
    pub faults: Vec<PlannedFault>,
    /// What each secondary may cache, if the workload limits that.
    pub cache_bytes: Option<u64>,
}

impl Plan {
    /// Makes the plan. It is leaked, since a process has one plan, which all its threads read until it ends.
    pub fn of(setup: Setup) -> Result<&'static Self> {
        setup.check_wan()?;
        let servers = servers::lay_out(&setup)?;
        let directory = Arc::new(servers::found(&setup, &servers)?);
        let population = Population::of(&setup, &directory)?;
        let faults = binding::bind(&setup, &directory, &servers, &population);
        for fault in &faults {
            let (index, kind) = (fault.index, fault.kind);
            ensure!(!fault.servers.is_empty(), "void: fault[{index}] ({kind}) matches no server");
        }
        let cache_bytes = setup.workload.cache_share.map(|share| {
            let size = |file| preloaded_size(&setup, file) as f64;
            let preloaded: f64 =
                (0..population.projects.len()).flat_map(|index| population.preloaded(index)).map(size).sum();
            (share * preloaded / f64::from(setup.workload.cluster.secondaries_per_site.max(1))) as u64
        });
        Ok(Box::leak(Box::new(Self { setup, directory, servers, population, faults, cache_bytes })))
    }

    pub fn site_name(&self, site: usize) -> &str {
        &self.setup.topology.sites[site]
    }

    pub fn link_name(&self, link: Link) -> String {
        match link {
            Link::FromPrimary(id) => format!("from {}", self.servers[id as usize].name),
            Link::ToPrimary(id) => format!("to {}", self.servers[id as usize].name),
            Link::FromSite(site) => format!("from {}", self.site_name(site)),
            Link::ToSite(site) => format!("to {}", self.site_name(site)),
        }
    }

    pub fn local_labs(&self) -> impl Iterator<Item = usize> {
        (0..self.population.labs.len()).filter(|lab| self.population.labs[*lab].machine == self.setup.me)
    }

    pub fn warmup_us(&self) -> i64 {
        micros(self.setup.workload.warmup_s)
    }

    pub fn duration_us(&self) -> i64 {
        micros(self.setup.workload.duration_s)
    }

    /// The time by which the load has ended, every fault has begun, and every temporary fault has been undone.
    pub fn faults_over_us(&self) -> i64 {
        self.faults.iter().map(|fault| fault.until.unwrap_or(fault.at)).fold(self.duration_us(), i64::max)
    }

    pub fn has_old_disks(&self) -> bool {
        self.faults.iter().any(|fault| fault.kind == FaultKind::OldDisk)
    }

    /// The server in whose name a flood is sent.
    pub fn flooding_server(&self) -> Option<&PlannedServer> {
        self.setup.workload.flood.as_ref().filter(|flood| flood.by == Flooder::KilledServer)?;
        let kill = self.faults.iter().find(|fault| fault.kind == FaultKind::Kill)?;
        self.servers.get(*kill.servers.first()? as usize)
    }

    /// The faults that stop this site's users.
    pub fn site_kills(&self, site: usize) -> impl Iterator<Item = &PlannedFault> {
        self.faults.iter().filter(move |fault| fault.kind == FaultKind::Kill && fault.site == Some(site))
    }

    /// Whether the site is neither killed nor cut off for good.
    pub fn survives(&self, site: usize) -> bool {
        let lasting = |fault: &&PlannedFault| fault.until.is_none() && fault.site == Some(site);
        !self.faults.iter().filter(lasting).any(|f| matches!(f.kind, FaultKind::Kill | FaultKind::CutOff))
    }
}

impl Setup {
    /// A key derived from the seed. Anyone who knows the seed knows every key, but these clusters hold only test
    /// data.
    pub fn key(&self, purpose: &str, number: usize) -> SecretKey {
        SecretKey::from_seed(self.draw(purpose, number).0)
    }

    pub fn administrator(&self) -> SecretKey {
        self.key("administrator", 0)
    }

    pub fn rng(&self, purpose: &str, number: usize) -> Rng {
        Rng::from_seed(self.draw(purpose, number).0)
    }

    fn draw(&self, purpose: &str, number: usize) -> Hash {
        Hash::of("keel/lab/seed", &(self.workload.seed, purpose, number as u64))
    }
}

#[cfg(test)]
pub(crate) mod tests;
