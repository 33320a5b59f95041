//! The clients' side of a run, all of it through the real client library.
//!
//! [`preload`] sets the projects up, [`Load`] runs the schedule, and [`audit`] reads everything back. Each lab has
//! threads of its own, so no lock is shared between labs. Every operation goes through an `Actor`, which checks the
//! answer and hands a line to the `Recorder`.

mod actor;
pub mod audit;
pub mod balancing;
pub mod barrier;
pub mod content;
mod desks;
pub mod flood;
mod lab;
mod metronome;
pub mod preload;
mod progress;
mod recorder;
mod recovery;
pub mod saved;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result};
use futures_util::future::{BoxFuture, FutureExt, try_join_all};
use keel_client::Client;
use keel_net::Meter;
use keel_proof::{ServerId, SiteId, Verifier};
use tokio::sync::{mpsc, oneshot};

use actor::Actor;
use desks::{Desk, Desks, Loop};
use lab::{Assignment, Batch, Lab};
use recorder::Recorder;

use crate::clock::{Clock, SECOND, duration};
use crate::cluster::Usage;
use crate::folder::RunFolder;
use crate::formats::probe::Probe;
use crate::formats::run_info::{ContentSent, Resources};
use crate::plan::{Plan, Schedule, Sharing};
use crate::wan::at_site;

/// The labs get their jobs this far ahead, one slice of time at a time, and start each job when it is due.
const LEAD_US: i64 = SECOND / 4;
const SLICE_US: i64 = SECOND / 20;

/// The channel to each desk of this machine's labs.
type BatchSenders = BTreeMap<Desk, mpsc::UnboundedSender<Batch>>;

/// This machine's labs, connected and waiting.
pub struct Load {
    plan: &'static Plan,
    schedule: Schedule,
    recorder: Recorder,
    desks: Desks,
    batches: BatchSenders,
    labs: Vec<BoxFuture<'static, Result<Findings>>>,
    meters: Vec<Arc<Meter>>,
}

/// What the load learnt that is not in the history.
#[derive(Default)]
pub struct Findings {
    pub lateness_us: Vec<i64>,
    pub probes: Vec<Probe>,
    pub lies: BTreeMap<ServerId, u64>,
    pub resources: Option<Resources>,
    pub content_sent: Vec<ContentSent>,
}

impl Load {
    pub async fn connect(plan: &'static Plan, folder: &RunFolder) -> Result<Self> {
        let (restart_count, history) = folder.new_history("run")?;
        let recorder = Recorder::start(&history, true)?;
        let (desks, mut verifiers) = (Desks::of(plan), BTreeMap::<(usize, Loop), Verifier>::new());
        let (mut batches, mut labs, mut ready) = (BatchSenders::new(), Vec::new(), Vec::new());
        for desk in desks.local() {
            let site = plan.population.labs[desk.lab].site;
            let sharers =
                if plan.setup.sharing == Sharing::Site { (site, Loop::Open) } else { (desk.lab, desk.kind) };
            let verifier = verifiers.entry(sharers).or_default().clone();
            let ((sender, receiver), (connected, meters)) = (mpsc::unbounded_channel(), oneshot::channel());
            let (writer, users) = (recorder.writer(), desks.users_at(desk));
            let needs_second_thread = desks.needs_second_thread(desk);
            let work = move || async move {
                let (_working, finished) = oneshot::channel();
                let connect = move || Client::new(Arc::clone(&plan.directory), SiteId(site as u16), verifier);
                let gateway = if needs_second_thread {
                    on_own_thread(plan, site, connect, finished).await?
                } else {
                    connect()
                };
                let lab = Lab::connect(plan, (desk, users), restart_count, gateway, writer).await;
                let _ = connected.send(lab.meters());
                lab.work(receiver).await
            };
            batches.insert(desk, sender);
            labs.push(at_site(plan, site, work).boxed());
            ready.push(meters);
        }
        let schedule = Schedule::new(plan);
        let meters = try_join_all(ready).await.context("a lab could not start")?.concat();
        Ok(Self { plan, schedule, recorder, desks, batches, labs, meters })
    }

    /// Runs the schedule, and returns when every operation has ended and is in the history.
    pub async fn play(self, clock: Clock) -> Result<Findings> {
        let Self { plan, schedule, recorder, desks, batches, labs, meters } = self;
        let mut all = Findings::default();
        if !labs.is_empty() {
            let thread = thread::Builder::new().name("schedule".into());
            thread.spawn(move || hand_out(&desks, schedule, &batches, clock))?;
            let mut content = ContentMeter { meters: &meters, counted: 0, seconds: Vec::new() };
            let (resources, labs) = tokio::join!(measure(plan, &mut content, clock), try_join_all(labs));
            // Late saves are still sent after the run's end.
            content.read(plan.duration_us() / SECOND);
            all.content_sent = content.seconds;
            all.resources = Some(resources);
            for lab in labs? {
                all.lateness_us.extend(lab.lateness_us);
                all.probes.extend(lab.probes);
                lab.lies.into_iter().for_each(|(liar, count)| *all.lies.entry(liar).or_default() += count);
            }
        }
        recorder.finish().await?;
        Ok(all)
    }
}

/// Makes a client whose connections run on a thread of their own, until `finished` is closed.
async fn on_own_thread(
    plan: &Plan,
    site: usize,
    connect: impl FnOnce() -> Client + Send + 'static,
    finished: oneshot::Receiver<()>,
) -> Result<Client> {
    let (made, client) = oneshot::channel();
    let thread = at_site(plan, site, move || async move {
        let _ = made.send(connect());
        let _ = finished.await;
        Ok(())
    });
    match client.await {
        Ok(client) => Ok(client),
        Err(gone) => thread.await.and(Err(gone.into())),
    }
}

/// Sends each job to its desk shortly before it is due. A machine that restarts in the middle of a run
/// skips the jobs that are already past.
fn hand_out(desks: &Desks, mut schedule: Schedule, labs: &BatchSenders, clock: Clock) {
    let first = clock.now();
    let mut next = schedule.find(|job| job.due >= first);
    while let Some(horizon) = next.as_ref().map(|job| job.due + SLICE_US) {
        thread::sleep(duration(horizon - LEAD_US - clock.now()));
        let mut assignments = BTreeMap::<Desk, Vec<Assignment>>::new();
        while let Some(job) = next.take_if(|job| job.due < horizon) {
            if let Some(watcher) = job.watcher {
                let watch = Assignment::Watch { from: schedule.earliest_end(&job), save: job.clone() };
                assignments.entry(Desk::first_of(watcher)).or_default().push(watch);
            }
            assignments.entry(desks.of_job(&job)).or_default().push(Assignment::Do(job));
            next = schedule.next();
        }
        for (desk, assignments) in assignments {
            if let Some(lab) = labs.get(&desk) {
                let _ = lab.send(Batch { clock, assignments });
            }
        }
    }
}

/// The content of saves that this machine's clients have sent.
struct ContentMeter<'a> {
    meters: &'a [Arc<Meter>],
    counted: u64,
    seconds: Vec<ContentSent>,
}

impl ContentMeter<'_> {
    /// Counts what was sent since the last reading as sent in this second.
    fn read(&mut self, second: i64) {
        let total = self.meters.iter().map(|meter| meter.save_content_sent()).sum();
        let by_clients = total - std::mem::replace(&mut self.counted, total);
        self.seconds.push(ContentSent { second, by_clients, by_servers: 0 });
    }
}

/// What this process uses during the measured run.
async fn measure(plan: &Plan, content: &mut ContentMeter<'_>, clock: Clock) -> Resources {
    let meters = content.meters;
    let name = plan.setup.hosts[plan.setup.me].name.clone();
    let mut total = Resources { name, role: "clients".into(), ..Resources::default() };
    let sum = |read: fn(&Meter) -> u64| meters.iter().map(|meter| read(meter)).sum();
    let usage = || Usage::now(sum(Meter::sent), sum(Meter::connections));
    clock.reach(0).await;
    let mut before = usage();
    content.read(-1);
    while clock.now() < plan.duration_us() {
        let second = clock.now() / SECOND;
        clock.reach(plan.duration_us().min((second + 1) * SECOND)).await;
        content.read(second);
        let now = usage();
        now.since(std::mem::replace(&mut before, now)).add_to(&mut total);
    }
    total
}

/// A new client, which has seen nothing yet.
pub fn new_client(plan: &Plan, site: usize) -> Client {
    Client::new(Arc::clone(&plan.directory), SiteId(site as u16), Verifier::default())
}
