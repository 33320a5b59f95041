//! Users, their labs, projects and their teams. A lab is a group of users at one site who share a client.
//!
//! Users are assigned round-robin to the sites, and a site's users to its five labs. Projects are assigned
//! likewise, the most popular first. Each project's team has users from every site, and every user is in some
//! team.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use keel_proof::balance::Limits;
use keel_proof::{Directory, ProjectId, RingId, SecretKey, SiteId};

use super::{FileId, Setup};
use crate::formats::hosts::HostRole;
use crate::formats::workload::Traffic;

const LABS_PER_SITE: usize = 5;

/// The users from each site in a project's team. There are more if that is needed to give every user a project.
const TEAM_PER_SITE: usize = 32;

pub struct Population {
    pub labs: Vec<Lab>,
    pub projects: Vec<Project>,
    /// An empty project, in which the machines of a run note that they have finished.
    pub notes_project: Project,
    /// The projects and users of each stream.
    pub(super) streams: Vec<Audience>,
    sites: usize,
    users: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Lab {
    pub site: usize,
    pub machine: usize,
}

pub struct Project {
    pub name: String,
    pub id: ProjectId,
    pub home: usize,
    pub ring: RingId,
    pub owner: SecretKey,
    /// How many files are saved before the run.
    pub files: u32,
    /// The lab that creates and preloads it.
    pub lab: usize,
    /// The users who may write to the project, by site.
    pub(super) team: Vec<Vec<u32>>,
}

/// A stream's share of traffic for each project, and its users if the stream limits their number.
pub(super) struct Audience {
    pub projects: Vec<f64>,
    pub users: Option<Vec<u32>>,
}

impl Population {
    pub(super) fn of(setup: &Setup, directory: &Directory) -> Result<Self> {
        let sites = setup.sites();
        let lab = |lab| {
            let site = lab % sites;
            Ok(Lab { site, machine: setup.machine(site, HostRole::Users, lab / sites)? })
        };
        let mut population = Self {
            labs: (0..sites * LABS_PER_SITE).map(lab).collect::<Result<_>>()?,
            projects: Vec::new(),
            notes_project: Project::empty(setup, directory, "roll".into(), 0)?,
            streams: Vec::new(),
            sites,
            users: setup.workload.users as usize,
        };
        for index in 0..setup.workload.projects as usize {
            population.projects.push(population.project(setup, directory, index)?);
        }
        for (index, stream) in setup.workload.traffic.iter().enumerate() {
            let audience = population.audience(setup, stream).with_context(|| format!("traffic[{index}]"))?;
            population.streams.push(audience);
        }
        Ok(population)
    }

    pub fn site_of(&self, user: u32) -> usize {
        user as usize % self.sites
    }

    pub fn lab_of(&self, user: u32) -> usize {
        user as usize % self.labs.len()
    }

    pub fn users_of(&self, lab: usize) -> impl Iterator<Item = u32> + use<> {
        (lab as u32..self.users as u32).step_by(self.labs.len())
    }

    /// Whether a stream's operations may come from this lab.
    pub fn may_issue(&self, stream: usize, lab: usize) -> bool {
        let users = self.streams[stream].users.as_ref();
        users.is_none_or(|users| users.iter().any(|user| self.lab_of(*user) == lab))
    }

    pub fn preloaded(&self, project: usize) -> impl Iterator<Item = FileId> + use<> {
        (0..self.projects[project].files).map(move |number| FileId { project: project as u32, number })
    }

    /// Everyone who may use the project: its team, and the users of each stream that has its own users and uses
    /// the project.
    pub fn members(&self, project: usize) -> BTreeSet<u32> {
        let streams = self.streams.iter().filter(|stream| stream.projects[project] > 0.0);
        let named = streams.filter_map(|stream| stream.users.as_ref());
        self.projects[project].team.iter().chain(named).flatten().copied().collect()
    }

    fn at_site(&self, site: usize) -> Vec<u32> {
        (site as u32..self.users as u32).step_by(self.sites).collect()
    }

    fn project(&self, setup: &Setup, directory: &Directory, index: usize) -> Result<Project> {
        let workload = &setup.workload;
        let (count, turn) = (workload.projects as usize, index / self.sites);
        let home = (setup.demo_site.unwrap_or(0) + index) % self.sites;
        let name = if setup.demo_site.is_some() && index == 0 { "demo".into() } else { format!("p{index}") };
        let team = |site| {
            let users = self.at_site(site);
            let size = TEAM_PER_SITE.max(users.len().div_ceil(count)).min(users.len());
            users.iter().cycle().skip(index * users.len() / count).take(size).copied().collect()
        };
        let files = (workload.files + (count - 1 - index) as u64) / count as u64;
        Ok(Project {
            files: files.try_into().context("files: too many for one project")?,
            lab: home + self.sites * (turn % LABS_PER_SITE),
            team: (0..self.sites).map(team).collect(),
            ..Project::empty(setup, directory, name, home)?
        })
    }

    fn audience(&self, setup: &Setup, stream: &Traffic) -> Result<Audience> {
        let mut projects = vec![0.0; self.projects.len()];
        let home = stream.project_at.as_ref().and_then(|name| setup.topology.site(name));
        if let Some(home) = home {
            let busiest = self.projects.iter().position(|project| project.home == home);
            projects[busiest.context("project_at: no project has its home there")?] = 1.0;
        } else {
            for (rank, (weight, project)) in (1..).zip(projects.iter_mut().zip(&self.projects)) {
                *weight =
                    site_weight(setup, project.home) / f64::from(rank).powf(setup.workload.project_zipf);
            }
        }
        let total: f64 = projects.iter().sum();
        anyhow::ensure!(total > 0.0, "site_weights: leaves no project with traffic");
        projects.iter_mut().for_each(|weight| *weight /= total);
        Ok(Audience { projects, users: stream.users.map(|count| self.few(count as usize, home, stream)) })
    }

    /// Picks the users of a stream that limits their number. If the stream has one project, as many are at its
    /// home as `at_home` asks for. Otherwise they are spread over the sites.
    fn few(&self, count: usize, home: Option<usize>, stream: &Traffic) -> Vec<u32> {
        let everyone = 0..self.users as u32;
        let Some((home, share)) = home.zip(stream.at_home) else { return everyone.take(count).collect() };
        let wanted = (count as f64 * share).round() as usize;
        let wanted =
            if count > 1 && share > 0.0 && share < 1.0 { wanted.clamp(1, count - 1) } else { wanted };
        let (here, away): (Vec<u32>, Vec<u32>) = everyone.partition(|user| self.site_of(*user) == home);
        let (first, spare) = here.split_at(wanted.min(here.len()));
        first.iter().chain(&away).chain(spare).take(count).copied().collect()
    }
}

impl Project {
    /// A project with no files and no team, in the ring that `keel project create` would choose.
    pub fn empty(setup: &Setup, directory: &Directory, name: String, home: usize) -> Result<Self> {
        let f = setup.workload.faults_tolerated;
        let ring = directory.ring_among(groups_in_use(setup, directory), &name, SiteId(home as u16), f as u8);
        let ring = ring.with_context(|| format!("faults_tolerated: the cluster has no rings of f = {f}"))?;
        let owner = setup.key(&format!("owner of {name}"), 0);
        let id = ProjectId::new(ring, &name, &owner.public(), 0);
        Ok(Self { name, id, home, ring, owner, files: 0, lab: home, team: Vec::new() })
    }
}

/// A run starts as a cluster that has long had the load of its warm-up, over as many groups as balancing uses for that.
fn groups_in_use(setup: &Setup, directory: &Directory) -> usize {
    if directory.policy.is_none() {
        return usize::MAX;
    }
    let steady =
        setup.workload.traffic.iter().filter(|stream| stream.op.is_update() && stream.from_s.is_none());
    let updates_per_s: f64 = steady.map(|stream| stream.per_s).sum();
    let limit = setup.workload.balance.unwrap_or_default().limits().ring_updates_per_s;
    Limits::groups_for((updates_per_s * 1000.0 / f64::from(limit)) as u64)
}

pub(super) fn site_weight(setup: &Setup, site: usize) -> f64 {
    setup.workload.site_weights.get(&setup.topology.sites[site]).copied().unwrap_or(1.0)
}
