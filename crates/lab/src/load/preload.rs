//! The preload: before the run, a lab at each project's home creates the project, shares it with its team, and
//! fills it.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Client, User};
use keel_proof::catalog::{self, Record};
use keel_proof::{Command, PublicKey, Right, SiteId, VersionNumber};
use tokio::sync::Semaphore;

use super::actor::{ClientKind, OperationContext};
use super::recorder::RecordWriter;
use super::{Actor, Recorder, new_client};
use crate::clock::Clock;
use crate::folder::RunFolder;
use crate::formats::history::{self, Op, Outcome, Phase};
use crate::plan::{FileId, Plan, Project, preloaded_size};
use crate::wan::at_site;

/// The timeout for creating a project. It is long because the servers of other machines may start well after
/// these.
const SET_UP_PATIENCE: Duration = Duration::from_secs(55);

/// How many users one request grants a right to. This many keep the request well within its size limit.
pub(super) const GRANTS_PER_REQUEST: usize = 1000;

/// A large project is filled by one client for each so many files, since one thread signs too slowly.
const FILES_PER_CLIENT: u32 = 100_000;
const MOST_CLIENTS: u32 = 6;

/// How many saves a client has in flight in one project. `MACHINE_WINDOW` limits the content in flight for all of
/// a machine's clients, in units of `WINDOW_UNIT_BYTES`.
const PROJECT_WINDOW: usize = 256;
const LARGE_PROJECT_WINDOW: usize = 512;
const MACHINE_WINDOW: u64 = 3072;
const WINDOW_UNIT_BYTES: u64 = 16 * 1024;

/// Runs the preload. The start of the run is not fixed yet, so the lines get Unix times, which [`date`] converts
/// later.
pub async fn run(plan: &'static Plan, folder: &RunFolder) -> Result<()> {
    let recorder = Recorder::start(&folder.undated_preload(), false)?;
    let window = Arc::new(Semaphore::new(MACHINE_WINDOW as usize));
    let users = 0..plan.setup.workload.users as usize;
    let keys: Arc<[PublicKey]> = users.map(|user| plan.setup.key("user", user).public()).collect();
    let lab = |lab: usize| {
        let (site, window, keys) = (plan.population.labs[lab].site, window.clone(), keys.clone());
        let writers: Vec<_> = (0..MOST_CLIENTS).map(|_| recorder.writer()).collect();
        at_site(plan, site, move || async move {
            let client = new_client(plan, site);
            let set_up = async |(index, project): (usize, &Project)| {
                let user = create(plan, &client, project).await?;
                share(&user, project, plan.population.members(index).iter().map(|id| keys[*id as usize]))
                    .await?;
                let number = ClientKind::Preloader.number(plan, 0, index);
                if project.files >= FILES_PER_CLIENT {
                    return fill_large(plan, index, &writers, &window).await;
                }
                let actor = Actor { plan, user, number, writer: writers[0].clone(), site };
                fill(&actor, plan.population.preloaded(index), PROJECT_WINDOW, &window).await
            };
            let projects =
                plan.population.projects.iter().enumerate().filter(|(_, project)| project.lab == lab);
            try_join_all(projects.map(set_up)).await
        })
    };
    let busy =
        plan.local_labs().filter(|lab| plan.population.projects.iter().any(|project| project.lab == *lab));
    try_join_all(busy.map(lab)).await?;
    recorder.finish().await
}

/// Enrols the project's owner, who then founds the project. Returns the owner.
pub(super) async fn create(plan: &Plan, client: &Client, project: &Project) -> Result<User> {
    let owner = client.user(project.owner.clone());
    let (name, key, patient) = (project.name.clone(), owner.key(), owner.with_patience(SET_UP_PATIENCE));
    let enrolment = Record::User(catalog::User { key, name: format!("{name}-owner"), revoked: false });
    let order = plan.directory.order(keel_net::now(), Command::Publish(vec![(VersionNumber(0), enrolment)]));
    let (home, faults) = (SiteId(project.home as u16), plan.setup.workload.faults_tolerated as u8);
    let create = async {
        patient.order(order.signed_by(&plan.setup.administrator())).await?.saved()?;
        patient.found_project(catalog::Project::new(project.ring, &name, home, faults, key, 0)).await
    };
    create.await.with_context(|| format!("cannot create the project {name}"))?;
    Ok(owner)
}

async fn share(owner: &User, project: &Project, team: impl Iterator<Item = PublicKey>) -> Result<()> {
    let grants: Vec<_> = team.map(|user| (user, Some(Right::Write))).collect();
    let share = async |grants: &[_]| owner.share(project.id, grants.to_vec()).await?.saved();
    let shared = try_join_all(grants.chunks(GRANTS_PER_REQUEST).map(share)).await;
    shared.map(drop).with_context(|| format!("cannot share the project {}", project.name))
}

async fn fill_large(
    plan: &'static Plan,
    index: usize,
    writers: &[RecordWriter],
    window: &Arc<Semaphore>,
) -> Result<()> {
    let project = &plan.population.projects[index];
    let site = plan.population.labs[project.lab].site;
    let clients = (project.files / FILES_PER_CLIENT).min(MOST_CLIENTS) as usize;
    let client = |nth: usize| {
        let (writer, window) = (writers[nth].clone(), Arc::clone(window));
        at_site(plan, site, move || async move {
            let user = new_client(plan, site).user(project.owner.clone());
            let number = ClientKind::Preloader.number(plan, 0, nth * plan.population.projects.len() + index);
            let mut files: Vec<_> = plan.population.preloaded(index).skip(nth).step_by(clients).collect();
            if plan.setup.workload.preload.in_order {
                files.sort_by_cached_key(|file| file.scattered());
            }
            let actor = Actor { plan, user, number, writer, site };
            fill(&actor, files.into_iter(), LARGE_PROJECT_WINDOW, &window).await
        })
    };
    try_join_all((0..clients).map(client)).await.map(drop)
}

async fn fill(
    actor: &Actor,
    files: impl Iterator<Item = FileId>,
    open: usize,
    window: &Semaphore,
) -> Result<()> {
    stream::iter(files).map(Ok).try_for_each_concurrent(open, |file| save(actor, file, window)).await
}

async fn save(actor: &Actor, file: FileId, window: &Semaphore) -> Result<()> {
    let (size, clock) = (preloaded_size(&actor.plan.setup, file), Clock::starting_at(0));
    let _room = window.acquire_many((1 + size / WINDOW_UNIT_BYTES).min(MACHINE_WINDOW) as u32).await?;
    let context = OperationContext { clock, phase: Phase::Preload, stream: None, due: clock.now() };
    let mut operation = actor.begin(Op::Create, file, size, context);
    operation.save(0, size, None, false).await;
    let history::Record { outcome, project, path, error, .. } = &operation.record;
    if *outcome != Outcome::Ok {
        bail!("cannot preload {project}/{path}: {}", error.clone().unwrap_or_else(|| outcome.to_string()));
    }
    Ok(())
}

/// Turns the preload's lines into a history, with times from the start of the run.
pub fn date(undated: &Path, history: &Path, start_unix_us: i64) -> Result<()> {
    let mut out = BufWriter::new(File::create(history)?);
    for line in BufReader::new(File::open(undated)?).lines() {
        let line = line?;
        let mut record: history::Record = serde_json::from_str(&line)?;
        for time in [&mut record.due_us, &mut record.start_us, &mut record.end_us] {
            *time -= start_unix_us;
        }
        record.write_line(&mut out)?;
    }
    out.into_inner()?.sync_all()?;
    Ok(fs::remove_file(undated)?)
}
