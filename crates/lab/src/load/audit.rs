//! The closing audit: new clients read back, with fresh reads, every version that was reported saved.
//!
//! Each project is read from the live site nearest its home, so that the audit takes seconds. A project with very
//! many versions is read from all live sites, since one secondary would take many minutes.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use anstream::eprintln;
use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use keel_client::Recency;
use tokio::sync::Semaphore;

use super::actor::{ClientKind, OperationContext};
use super::recorder::RecordWriter;
use super::saved::Saved;
use super::{Actor, Recorder, new_client, recovery};
use crate::clock::{Clock, SECOND};
use crate::folder::RunFolder;
use crate::formats::history::{Op, Phase};
use crate::plan::{Plan, Project};
use crate::wan::at_site;

const AUDITORS_PER_SITE: usize = 4;
/// One auditor reads this many neighbouring names, so that a server with a cold disk reads each node about once.
const NEIGHBOURS: usize = 64;
const MANY_VERSIONS: usize = 1_000_000;

/// How many reads one auditor has in flight. `MACHINE_WINDOW` limits the content in flight for all of a machine's
/// auditors, in units of `WINDOW_UNIT_BYTES`.
const AUDITOR_WINDOW: usize = 512;
const MACHINE_WINDOW: u64 = 8192;
const WINDOW_UNIT_BYTES: u64 = 64 * 1024;

/// A read that fails is tried again: the audit asks whether a version exists, and not how soon it comes.
const ATTEMPTS: usize = 3;
/// An auditor repeats only this many reads at once, since its own reads may be what fills a narrow link.
const REPEATS_AT_ONCE: usize = 16;

/// An auditor that has had no answer for this long records its remaining reads as failed, without trying them.
const GIVE_UP_AFTER_US: i64 = 45 * SECOND;

struct Auditor {
    plan: &'static Plan,
    site: usize,
    first_number: i64,
    writer: RecordWriter,
    window: Arc<Semaphore>,
    clock: Clock,
}

/// The result of an audit, besides its lines in the history.
pub struct Audited {
    /// How many audits this folder had before.
    pub round: usize,
    pub remarks: Vec<String>,
}

pub async fn run(
    plan: &'static Plan,
    folder: &RunFolder,
    mut saved: Vec<Saved>,
    clock: Clock,
) -> Result<Audited> {
    let (round, history) = folder.new_history("audit")?;
    if saved.is_empty() {
        return Ok(Audited { round, remarks: Vec::new() });
    }
    let sites = sites_of_projects(plan, &saved)?;
    let remarks = recovery::ensure_quorums(plan, sites[0][0]).await?;

    eprintln!("auditing {} versions", saved.len());
    let mut shares = BTreeMap::<(usize, usize), Vec<Saved>>::new();
    saved.sort_by_cached_key(|version| (version.file.project, version.file.scattered()));
    for (nth, version) in saved.into_iter().enumerate() {
        let index = nth / NEIGHBOURS;
        let sites = &sites[version.file.project as usize];
        let site = sites[index / AUDITORS_PER_SITE % sites.len()];
        shares.entry((site, index % AUDITORS_PER_SITE)).or_default().push(version);
    }
    let (recorder, window) =
        (Recorder::start(&history, false)?, Arc::new(Semaphore::new(MACHINE_WINDOW as usize)));
    let auditors = shares.into_iter().enumerate().map(|(nth, ((site, _), share))| {
        let first_number = ClientKind::Auditor.number(plan, round, nth * plan.population.projects.len());
        let auditor =
            Auditor { plan, site, first_number, writer: recorder.writer(), window: window.clone(), clock };
        at_site(plan, site, move || auditor.read_all(share))
    });
    try_join_all(auditors).await?;
    recorder.finish().await?;
    Ok(Audited { round, remarks })
}

/// For each project, the sites that it is read from.
fn sites_of_projects(plan: &Plan, saved: &[Saved]) -> Result<Vec<Vec<usize>>> {
    let mut versions = vec![0; plan.population.projects.len()];
    saved.iter().for_each(|version| versions[version.file.project as usize] += 1);
    let sites = |(project, versions): (&Project, usize)| {
        let nears =
            if versions < MANY_VERSIONS { project.home..project.home + 1 } else { 0..plan.setup.sites() };
        nears.map(|near| live_site(plan, near)).collect()
    };
    plan.population.projects.iter().zip(versions).map(sites).collect()
}

/// The live site nearest to `near`. Sites that have users on this machine come first.
pub(super) fn live_site(plan: &Plan, near: usize) -> Result<usize> {
    let is_local = |site| plan.local_labs().any(|lab| plan.population.labs[lab].site == site);
    let by_distance = plan.setup.topology.ring(near, plan.setup.sites());
    let live = by_distance.into_iter().filter(|site| plan.survives(*site));
    live.min_by_key(|site| !is_local(*site)).context("no site is left to audit from")
}

impl Auditor {
    async fn read_all(self, share: Vec<Saved>) -> Result<()> {
        let Self { plan, site, .. } = self;
        let (client, mut owners) = (new_client(plan, site), BTreeMap::new());
        for project in share.iter().map(|saved| saved.file.project) {
            owners.entry(project).or_insert_with(|| {
                let user = client.user(plan.population.projects[project as usize].owner.clone());
                Actor {
                    plan,
                    user,
                    number: self.first_number + i64::from(project),
                    writer: self.writer.clone(),
                    site,
                }
            });
        }
        let answered = Cell::new(self.clock.now());
        let repeats = Semaphore::new(REPEATS_AT_ONCE);
        let read = |saved: Saved| self.read(&owners[&saved.file.project], saved, &answered, &repeats);
        stream::iter(share).for_each_concurrent(AUDITOR_WINDOW, read).await;
        Ok(())
    }

    async fn read(&self, owner: &Actor, saved: Saved, answered: &Cell<i64>, repeats: &Semaphore) {
        let (clock, units) = (self.clock, (1 + saved.size / WINDOW_UNIT_BYTES).min(MACHINE_WINDOW));
        let _room = self.window.acquire_many(units as u32).await;
        let context = OperationContext { clock, phase: Phase::Audit, stream: None, due: clock.now() };
        let mut operation = owner.begin(Op::ReadVersion, saved.file, saved.size, context);
        operation.record.asked = Some(saved.version);
        operation.record.error = Some("not tried, since the reads before it had no answer".into());
        for attempt in 0..ATTEMPTS {
            let _turn = if attempt > 0 { repeats.acquire().await.ok() } else { None };
            if clock.now() >= answered.get() + GIVE_UP_AFTER_US {
                return;
            }
            if operation.read(Some(saved.version), None, Recency::Fresh).await.is_some() {
                return answered.set(clock.now());
            }
            operation.extend();
        }
    }
}
