//! The steps of `keel-lab large`, in order: measure the disks, save, read, and report what the servers used.

use std::fs::{self, File};
use std::io::Write;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Context, Result};
use keel_client::User;
use keel_net::probe::{self, Flow};
use keel_proof::{Condition, Key, ServerId, SiteId};
use tokio::process::Command;

use super::copy::{self, ADDRESS, Copied, MEGABYTE};
use crate::cluster::Cluster;
use crate::commands::{as_user, owner_profile};
use crate::folder::RunFolder;
use crate::load::barrier::{FINAL_WAIT, Notes};
use crate::load::new_client;
use crate::plan::{Plan, PlannedServer, Project};
use crate::wan::{at_site, plain};

/// How long plain TCP is measured. That is enough to fill a path of 150 ms, and about as long as the copy that it
/// is compared with.
const PLAIN_TIME: Duration = Duration::from_secs(6);
const DISK_MEGABYTES: u64 = 1000;
const SAVES: u64 = 15;
const SMALL_BYTES: usize = 4096;

pub struct Trial<'a> {
    plan: &'static Plan,
    folder: &'a RunFolder,
    project: &'static Project,
    abroad: usize,
    megabytes: u64,
    notes: Notes,
}

impl<'a> Trial<'a> {
    pub fn new(plan: &'static Plan, folder: &'a RunFolder, abroad: usize, megabytes: u64) -> Self {
        let notes = Notes::at(plan, plan.setup.hosts[plan.setup.me].site);
        Self { plan, folder, project: &plan.population.projects[0], abroad, megabytes, notes }
    }

    pub async fn run(&self, cluster: &Cluster) -> Result<()> {
        let has_users = |site: usize| self.plan.population.labs[site].machine == self.plan.setup.me;
        let disk = self.disks().await?;
        if has_users(self.project.home) {
            self.save_megabytes().await?;
            self.save(disk).await?;
            self.notes.post("saved", 0).await;
        }
        self.notes.read("saved").await;
        if has_users(self.abroad) {
            self.read(disk).await?;
            self.notes.post("read", 0).await;
        }
        self.notes.read("read").await;
        for (server, disk, memory) in cluster.footprints() {
            let share = disk as f64 / (self.megabytes * MEGABYTE) as f64;
            if share > 0.5 {
                println!(
                    "{}: {share:.3} of the file on disk; {} MiB of memory at most",
                    server.name,
                    memory >> 20
                );
            }
        }
        tokio::time::sleep(FINAL_WAIT).await;
        Ok(())
    }

    /// The rate, in bytes a second, of the slowest disk in the fastest quorum. Members on one machine share its
    /// disk.
    async fn disks(&self) -> Result<f64> {
        let members = self.members_nearest(self.project.home);
        let here = members.iter().filter(|server| server.machine == self.plan.setup.me).count();
        if here > 0 {
            let each = self.write_to_disk()? / here as f64;
            self.notes.post(&format!("disk/{}", self.plan.setup.me), each as u64).await;
        }
        let mut rates = Vec::new();
        for server in members {
            rates.push(self.notes.read(&format!("disk/{}", server.machine)).await);
        }
        rates.sort_unstable();
        Ok(rates[rates.len() - self.quorum()] as f64)
    }

    fn write_to_disk(&self) -> Result<f64> {
        let (path, megabytes) = (self.folder.server("disk-trial"), DISK_MEGABYTES.min(self.megabytes));
        let (mut file, bytes, began) = (File::create(&path)?, copy::megabyte(0).bytes(), Instant::now());
        (0..megabytes).try_for_each(|_| file.write_all(&bytes))?;
        file.sync_all()?;
        let rate = (megabytes * MEGABYTE) as f64 / began.elapsed().as_secs_f64();
        Ok(fs::remove_file(path).map(|()| rate)?)
    }

    /// Compares small saves with saves of a megabyte, alternating between them on one client.
    async fn save_megabytes(&self) -> Result<()> {
        let (plan, project) = (self.plan, self.project);
        let take_turns = async move || {
            let user = new_client(plan, project.home).user(project.owner.clone());
            user.client().warm(&[project.id]).await;
            let (mut small, mut large) = (Vec::new(), Vec::new());
            for turn in 0..SAVES {
                let (key, bytes) = (Key::new(project.id, "1MB"), copy::megabyte(u64::MAX - turn).bytes());
                small.push(time_save(&user, &key, bytes.slice(..SMALL_BYTES)).await?);
                large.push(time_save(&user, &key, bytes).await?);
            }
            Ok((median(small), median(large)))
        };
        let (small, large) = at_site(plan, project.home, take_turns).await?;
        let round_trip = plan.setup.topology.round_trips_ms[project.home][self.last_of_quorum().site];
        println!(
            "a 1 MB save: {large:.0} ms, which is {:.0} over a small one; two round trips are {:.0}",
            large - small,
            2.0 * round_trip
        );
        Ok(())
    }

    async fn save(&self, disk: f64) -> Result<()> {
        let (home, farthest) = (self.project.home, self.last_of_quorum());
        let path = plain::rate(self.plan, (home, farthest), (8, Flow::Up), PLAIN_TIME).await?;
        self.log_in(home)?;
        let copied = copy::feed(self.keel(home, &["cp", "-", ADDRESS])?, self.megabytes).await?;
        self.print(
            "save",
            &copied,
            &[
                (format!("eight {} streams to {}", probe::congestion_control(), farthest.name), path),
                ("disk".into(), disk),
            ],
        );
        Ok(())
    }

    async fn read(&self, disk: f64) -> Result<()> {
        let (plan, site) = (self.plan, self.abroad);
        let members = self.members_nearest(site);
        let source =
            members.into_iter().find(|server| server.site != site).context("the ring is at one site")?;
        let path = plain::rate(plan, (site, source), (8, Flow::Down), PLAIN_TIME).await?;
        self.log_in(site)?;
        let copied = copy::check(self.keel(site, &["cat", ADDRESS])?, self.megabytes).await?;
        let streams = format!("eight {} streams from {}", probe::congestion_control(), source.name);
        self.print("cold read", &copied, &[(streams, path), ("disk".into(), disk)]);

        let placement = plan.directory.placement(SiteId(site as u16));
        let cache = self.server(*placement.ranked(self.project.ring).first().context("no cache is abroad")?);
        let path = plain::rate(plan, (site, cache), (1, Flow::Down), PLAIN_TIME / 3).await?;
        let mut keel = self.keel(site, &["cat", "--max-stale", "5s", ADDRESS])?;
        keel.stdout(Stdio::null());
        self.print(
            "warm read",
            &copy::time(keel).await?,
            &[(format!("one stream from {}", cache.name), path)],
        );
        Ok(())
    }

    fn print(&self, what: &str, copied: &Copied, limits: &[(String, f64)]) {
        let (seconds, mega) = (copied.took.as_secs_f64(), MEGABYTE as f64);
        let rate = self.megabytes as f64 / seconds;
        let least = limits.iter().map(|(_, rate)| rate / mega).fold(f64::INFINITY, f64::min);
        let limits: Vec<_> = limits.iter().map(|(name, rate)| format!("{name} {:.0}", rate / mega)).collect();
        println!(
            "{what}: {seconds:.1} s, {rate:.0} MB/s, which is {:.0}% ({}); the client had {} MiB at most",
            100.0 * rate / least,
            limits.join(", "),
            copied.peak_memory >> 20
        );
    }

    /// Makes a new profile at this site, so that the user has seen nothing yet.
    fn log_in(&self, site: usize) -> Result<()> {
        fs::remove_dir_all(self.folder.profile()).ok();
        owner_profile(self.plan, self.folder, site).map(drop)
    }

    fn keel(&self, site: usize, words: &[&str]) -> Result<Command> {
        let words: Vec<_> = ["keel"].iter().chain(words).map(ToString::to_string).collect();
        as_user(&self.folder.profile(), site, &words)
    }

    fn members_nearest(&self, site: usize) -> Vec<&'static PlannedServer> {
        let ring = &self.plan.directory.rings[&self.project.ring];
        let mut members: Vec<_> = ring.members.iter().map(|member| self.server(member.server)).collect();
        let round_trips = &self.plan.setup.topology.round_trips_ms[site];
        members.sort_by(|a, b| round_trips[a.site].total_cmp(&round_trips[b.site]));
        members
    }

    fn last_of_quorum(&self) -> &'static PlannedServer {
        self.members_nearest(self.project.home)[self.quorum() - 1]
    }

    fn quorum(&self) -> usize {
        2 * self.plan.setup.workload.faults_tolerated + 1
    }

    fn server(&self, server: ServerId) -> &'static PlannedServer {
        &self.plan.servers[server.0 as usize]
    }
}

/// Saves the bytes, and returns the time taken in milliseconds.
async fn time_save(user: &User, key: &Key, bytes: bytes::Bytes) -> Result<f64> {
    let began = Instant::now();
    user.save(key, bytes, Condition::Always).await?.saved()?;
    Ok(began.elapsed().as_secs_f64() * 1e3)
}

fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}
