//! This machine's servers, which are real processes, and their faults.
//!
//! `process` kills and pauses a process and changes its disk, from outside. Attacks and cut-offs happen inside the
//! process, in [`serve`], which is told of them when it starts.

mod disk;
mod pipe;
mod process;
pub mod serve;
mod tally;
mod tracer;
mod usage;
mod wiretap;

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use futures_util::future::try_join_all;
use keel_proof::ServerId;
use parking_lot::Mutex;

pub use usage::{Usage, peak_memory};

use crate::clock::Clock;
use crate::folder::RunFolder;
use crate::formats::run_info::RunInfo;
use crate::plan::{Plan, PlannedServer};
use crate::wan::WideArea;
use process::Process;
use tally::Tally;

/// This machine's servers. Dropping it kills them. It must stay on the main thread, because a server is killed
/// when the thread that started it ends.
pub struct Cluster {
    plan: &'static Plan,
    processes: Vec<Process>,
    tally: Arc<Mutex<Tally>>,
    wide_area: WideArea,
}

impl Cluster {
    /// Prepares the servers and the network, and starts no server yet.
    pub fn of(plan: &'static Plan, folder: &RunFolder) -> Result<Self> {
        let wide_area = WideArea::of(plan)?;
        let tally = Arc::new(Mutex::new(Tally::new(plan)));
        let process = |server| Process::new(plan, server, folder, wide_area.queues(), Arc::clone(&tally));
        let processes = plan.local_servers().map(process).collect();
        Ok(Self { plan, processes, tally, wide_area })
    }

    /// Gives each server a new folder with its first voting keys. This must be done only once: a server with the
    /// same key and an empty vote log could contradict its earlier votes.
    pub fn found(&self) -> Result<()> {
        self.processes.iter().try_for_each(|process| process.found(process.server.voting(&self.plan.setup)))
    }

    /// Gives each server a new folder with no voting key, as on a machine that replaces a lost one.
    pub fn replace(&self) -> Result<()> {
        self.processes.iter().try_for_each(|process| process.found(None))
    }

    /// Starts every server, and returns when all are listening.
    pub async fn start(&mut self) -> Result<()> {
        try_join_all(self.processes.iter_mut().map(Process::start)).await.map(drop)
    }

    /// Makes the copies of disks that `old_disk` faults will restore.
    pub async fn keep_old_disks(&self) -> Result<()> {
        try_join_all(self.processes.iter().map(Process::keep_old_disk)).await.map(drop)
    }

    /// Carries out the faults, and returns after the last. Servers that are not running are started.
    pub async fn inject_faults(&mut self, clock: Clock) -> Result<()> {
        let servers = try_join_all(self.processes.iter_mut().map(|process| process.inject_faults(clock)));
        tokio::try_join!(servers, self.wide_area.follow(self.plan, clock)).map(drop)
    }

    /// Adds the servers' reports to `info`. `lies` counts the lies that this machine's clients caught, by server.
    pub fn account(&self, lies: &BTreeMap<ServerId, u64>, info: &mut RunInfo) {
        let disks = self.processes.iter().map(|process| (process.server, process.disk_bytes()));
        self.tally.lock().account(disks, lies, info);
        self.wide_area.account(info);
    }

    pub fn wide_area(&self) -> &WideArea {
        &self.wide_area
    }

    /// How many leaders have been replaced so far, as this machine's servers saw it.
    pub fn leaders_replaced(&self) -> usize {
        self.tally.lock().leaders_replaced()
    }

    /// Each server, with the bytes on its disk and the most memory that it has had.
    pub fn footprints(&self) -> impl Iterator<Item = (&'static PlannedServer, u64, u64)> {
        let memory = |process: &Process| process.id().map_or(0, peak_memory);
        self.processes.iter().map(move |process| (process.server, process.disk_bytes(), memory(process)))
    }

    /// Kills every server, and returns when all have ended.
    pub async fn stop(mut self) -> Result<()> {
        try_join_all(self.processes.iter_mut().map(Process::kill)).await.map(drop)
    }
}
