//! One server process: the code of `keel serve`, with the emulated network and the adversary hooked in.
//!
//! The process never outlives the lab that started it, even if the lab is killed while the process is paused.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use keel_adversary::{Adversary, Attack, Campaign, Tally};
use keel_machine::{Notice, Peer};
use keel_proof::{ProjectId, SecretKey, ServerId, Time};
use keel_server::{Folder, Hooks, Metrics, Server};
use parking_lot::Mutex;
use rustix::process::{Signal, set_parent_process_death_signal};

use super::pipe::{Sample, ServerReport, ServerSetup};
use super::{Usage, disk, wiretap};
use crate::clock::{Clock, SECOND, duration, unix_us};
use crate::formats::workload::FaultKind;
use crate::plan::PlannedFault;
use crate::wan::{self, Builtin, Queues};

const SAMPLE_US: i64 = SECOND / 2;

/// The delay of a `slow_feed` or a `slow_relay` fault that names none.
const SLOW_FEED: Duration = Duration::from_secs(2);

/// What the lab adds to a server process: the attacks, and the counts that are reported to the lab.
#[derive(Default)]
struct Instrumentation {
    clock: Arc<OnceLock<Clock>>,
    adversary: Adversary,
    attacks: Vec<PlannedFault>,
    accomplices: BTreeSet<u32>,
    writers: Vec<(ProjectId, SecretKey)>,
    /// For each attack: its fault's index, its counter of actions, and the count that was last reported.
    tallies: Mutex<Vec<(usize, Tally, u64)>>,
    caught: Mutex<BTreeMap<u32, u64>>,
}

pub fn command() -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    keel_server::log_to_stderr();
    let ServerSetup {
        folder,
        namespace,
        queues,
        reach,
        has_stamps,
        attacks,
        accomplices,
        writers,
        start_unix_us,
        drop_page_cache_ms,
        record_messages,
    } = read_line()?;
    namespace.as_deref().map_or(Ok(()), wan::enter)?;

    let writer = |(project, seed)| (ProjectId(u128::from_be_bytes(project)), SecretKey::from_seed(seed));
    let writers = writers.into_iter().map(writer).collect();
    let instrumentation =
        Arc::new(Instrumentation { attacks, accomplices, writers, ..Instrumentation::default() });
    if let Some(start) = start_unix_us {
        instrumentation.begin(start);
    }
    let mut hooks = instrumentation.hooks();
    let queues = queues.as_deref().map(Queues::open).transpose()?;
    if has_stamps {
        keel_net::stamp_frames();
    }
    if has_stamps || queues.is_some() || !reach.is_direct() {
        hooks.wan = Some(Arc::new(Builtin { reach, queues, clock: Arc::clone(&instrumentation.clock) }));
    }
    if record_messages {
        let log = File::options().create(true).append(true).open(folder.join("received"))?;
        hooks.wrap = Some(wiretap::wrap(log, hooks.wrap.take()));
    }
    let folder = Folder::new(folder);
    if let Some(spacing) = drop_page_cache_ms.map(Duration::from_millis) {
        keep_dropping_pages(folder.data(), spacing, Arc::clone(&instrumentation.clock));
    }
    let server = Server::start(&folder, hooks)?;
    server.stop_on_sigterm();
    send_report(&ServerReport::Listening);

    let metrics = server.metrics();
    thread::spawn(move || {
        if start_unix_us.is_none() {
            instrumentation.begin(read_line().unwrap_or_else(|_| std::process::exit(1)));
        }
        instrumentation.keep_reporting(&metrics);
    });
    Err(server.wait().into())
}

/// Evicts the server's data from the page cache at intervals. It begins once the run's start is known, so that the
/// preload is not slowed.
fn keep_dropping_pages(data: PathBuf, spacing: Duration, clock: Arc<OnceLock<Clock>>) {
    thread::spawn(move || {
        clock.wait();
        loop {
            disk::drop_from_page_cache(&data);
            thread::sleep(spacing);
        }
    });
}

fn read_line<T: serde::de::DeserializeOwned>() -> Result<T> {
    let line = io::stdin().lines().next().context("this command is for the lab's own use")??;
    Ok(serde_json::from_str(&line)?)
}

fn send_report(report: &ServerReport) {
    let line = serde_json::to_string(report).expect("a report can be encoded");
    if writeln!(io::stdout(), "{line}").is_err() {
        std::process::exit(1);
    }
}

impl Instrumentation {
    fn hooks(self: &Arc<Self>) -> Hooks {
        let (observer, adversary) = (Arc::clone(self), self.adversary.clone());
        let mut hooks =
            Hooks { observe: Some(Arc::new(move |notice| observer.observe(notice))), ..Hooks::default() };
        if !self.attacks.is_empty() {
            hooks.wrap =
                Some(Box::new(move |part, context, _, honest| adversary.wrap(part, context, honest)));
        }
        hooks
    }

    fn begin(&self, start_unix_us: i64) {
        let time = |at: i64| Time((start_unix_us + at).cast_unsigned());
        for fault in &self.attacks {
            let tally = self.adversary.plan(Campaign {
                attack: attack(fault),
                window: time(fault.at)..fault.until.map_or(Time(u64::MAX), time),
                accomplices: self.accomplices.iter().copied().map(ServerId).collect(),
                writers: self.writers.clone(),
            });
            self.tallies.lock().push((fault.index, tally, 0));
        }
        self.clock.get_or_init(|| Clock::starting_at(start_unix_us));
    }

    fn observe(&self, notice: &Notice) {
        match notice {
            Notice::Misbehaved { peer: Peer::Server(liar), .. } => {
                *self.caught.lock().entry(liar.0).or_default() += 1;
            }
            Notice::View { ring, epoch, view, leader } => {
                let (ring, epoch, view, leader) = (ring.0, epoch.0, view.0, leader.0);
                send_report(&ServerReport::View { unix_us: unix_us(), ring, epoch, view, leader });
            }
            Notice::FirstVote(ring, _) => {
                if let Some(clock) = self.clock.get() {
                    send_report(&ServerReport::FirstVote { at: clock.now(), ring: ring.0 });
                }
            }
            _ => {}
        }
    }

    /// Reports a sample on each half second of the run's clock, so that no sample straddles the run's start.
    fn keep_reporting(&self, metrics: &Metrics) {
        let clock = self.clock.wait();
        let usage = || {
            let traffic = metrics.traffic();
            (Usage::now(traffic.sent(), traffic.connections()), traffic.save_content_sent())
        };
        let report = |(fault, tally, told): &mut (usize, Tally, u64)| {
            let acted = tally.acted();
            (*fault, acted - std::mem::replace(told, acted))
        };
        let mut before = usage();
        loop {
            let at = (clock.now().div_euclid(SAMPLE_US) + 1) * SAMPLE_US;
            thread::sleep(duration(at - clock.now()));
            let now = usage();
            let acted = self.tallies.lock().iter_mut().map(report).collect();
            let caught = std::mem::take(&mut *self.caught.lock());
            let (usage, save_content_bytes) = (now.0.since(before.0), now.1 - before.1);
            send_report(&ServerReport::Sample(Sample { at, usage, save_content_bytes, acted, caught }));
            before = now;
        }
    }
}

fn attack(fault: &PlannedFault) -> Attack {
    let delay = fault.delay_ms.map(|ms| Duration::from_secs_f64(ms / 1e3));
    match fault.kind {
        FaultKind::Silent => Attack::Silent,
        FaultKind::Lie => Attack::Lie,
        FaultKind::Equivocate => Attack::Equivocate,
        FaultKind::ReplayOld => Attack::ReplayOld,
        FaultKind::SlowLeader => Attack::SlowLeader { delay },
        FaultKind::RashLeader => Attack::RashLeader,
        FaultKind::Censor => Attack::Censor,
        FaultKind::Starve => Attack::Starve,
        FaultKind::ImitateCongestion => Attack::ImitateCongestion,
        FaultKind::FillOwnLink => Attack::FillOwnLink,
        FaultKind::CostlyBlocks => Attack::CostlyBlocks,
        FaultKind::FalseBusy => Attack::FalseBusy,
        FaultKind::FalseLoad => Attack::FalseLoad,
        FaultKind::SlowFeed => Attack::SlowFeed { delay: delay.unwrap_or(SLOW_FEED) },
        FaultKind::SlowRelay => Attack::SlowRelay { delay: delay.unwrap_or(SLOW_FEED) },
        kind => unreachable!("{kind} is no attack"),
    }
}
