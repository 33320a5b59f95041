//! Runs the jobs of one research lab's users, or of one [desk](super::desks) of a busy lab. Here a lab is a group of
//! users at one site who share a client.
//!
//! The load is open-loop: each job starts when it is due, as a task of its own, whatever became of the others.
//! Only a stream with `in_flight` is closed-loop: it skips a job if that many are already open.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use keel_client::{Client, Recency};
use keel_net::{Meter, sleep_until};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

use super::actor::{ClientKind, OperationContext};
use super::desks::{Desk, Loop};
use super::metronome::Metronome;
use super::recorder::RecordWriter;
use super::{Actor, Findings, new_client};
use crate::clock::{Clock, SECOND};
use crate::formats::history::{Op, Outcome, Phase};
use crate::formats::probe::{Probe, ProbeEvent};
use crate::plan::{Job, Plan, Sharing, Task};

/// A job with more content than this gets a thread, so that its hashing makes no other job late.
const HEAVY_BYTES: u64 = 1 << 20;

/// Lateness is kept for one job in this many.
const LATENESS_SAMPLE: u64 = 8;

/// A watcher waits this long between reads, or a twentieth of its wait so far.
const WATCH_GAP_US: i64 = 5_000;
const LONGEST_WATCH_US: i64 = 10 * SECOND;

pub(super) enum Assignment {
    Do(Job),
    /// Read the file repeatedly, from this time on, until the save is visible.
    Watch {
        save: Job,
        from: i64,
    },
}

/// The assignments that are due in one slice of time.
pub(super) struct Batch {
    pub clock: Clock,
    pub assignments: Vec<Assignment>,
}

pub(super) struct Lab {
    plan: &'static Plan,
    site: usize,
    /// The lab's clients. The first is shared by its users, unless each user has its own.
    clients: Vec<Client>,
    users: HashMap<u32, Actor>,
    /// For each closed-loop stream, how many more operations may be open.
    room: Vec<Option<Semaphore>>,
    writer: RecordWriter,
    restart_count: usize,
    findings: Mutex<Findings>,
}

impl Assignment {
    fn job(&self) -> &Job {
        let (Self::Do(job) | Self::Watch { save: job, .. }) = self;
        job
    }
}

impl Lab {
    pub async fn connect(
        plan: &'static Plan,
        (desk, users): (Desk, Vec<u32>),
        restart_count: usize,
        gateway: Client,
        writer: RecordWriter,
    ) -> Self {
        let site = plan.population.labs[desk.lab].site;
        gateway.warm(&Vec::from_iter(plan.population.projects.iter().map(|project| project.id))).await;
        let mut clients = vec![gateway.clone()];
        let client_kind = if desk.kind == Loop::Open { ClientKind::User } else { ClientKind::Copier };
        let mut actor = |number: u32| {
            let apart = plan.setup.sharing == Sharing::User;
            let client = if apart { clients.push_mut(new_client(plan, site)) } else { &gateway };
            if desk.kind == Loop::Open && (!apart || plan.setup.workload.users_give_up) {
                client.act_as_gateway();
            }
            let user = client.user(plan.setup.key("user", number as usize));
            Actor {
                plan,
                user,
                number: client_kind.number(plan, restart_count, number as usize),
                writer: writer.clone(),
                site,
            }
        };
        let users = users.into_iter().map(|number| (number, actor(number))).collect();
        let streams = plan.setup.workload.traffic.iter();
        let room = streams.map(|stream| stream.in_flight.map(|most| Semaphore::new(most as usize))).collect();
        Self { plan, site, clients, users, room, writer, restart_count, findings: Mutex::default() }
    }

    pub fn meters(&self) -> Vec<Arc<Meter>> {
        self.clients.iter().map(|client| Arc::clone(client.endpoint().meter())).collect()
    }

    pub async fn work(self, mut batches: mpsc::UnboundedReceiver<Batch>) -> Result<Findings> {
        let mut metronome = Metronome::new()?;
        let (lab, mut tasks) = (Arc::new(self), JoinSet::new());
        while let Some(Batch { clock, assignments }) = batches.recv().await {
            for assignment in assignments {
                metronome.reach(clock.instant(assignment.job().due)).await?;
                let heavy = assignment.job().bytes > HEAVY_BYTES;
                // The future is several kilobytes. Unboxed, it would be copied at each stage of a task, and kept
                // until it is joined.
                let task = Box::pin(Arc::clone(&lab).while_alive(assignment, clock));
                if heavy {
                    tasks.spawn_blocking(move || Handle::current().block_on(task));
                } else {
                    tasks.spawn(task);
                }
            }
            while let Some(ended) = tasks.try_join_next() {
                ended.expect("no operation panics");
            }
        }
        tasks.join_all().await;
        let mut findings = std::mem::take(&mut *lab.findings.lock());
        for (liar, count) in lab.clients.iter().flat_map(Client::lies) {
            *findings.lies.entry(liar).or_default() += count;
        }
        Ok(findings)
    }

    /// Carries out the assignment, and abandons it if the site is killed.
    async fn while_alive(self: Arc<Self>, assignment: Assignment, clock: Clock) {
        let death =
            self.plan.site_kills(self.site).map(|kill| kill.at).filter(|at| *at > assignment.job().due).min();
        let work = std::pin::pin!(async {
            match &assignment {
                Assignment::Do(job) => self.carry_out(job, clock).await,
                Assignment::Watch { save, from } => self.watch(save, *from, clock).await,
            }
        });
        match death {
            Some(death) => drop(tokio::time::timeout_at(clock.instant(death).into(), work).await),
            None => work.await,
        }
    }

    async fn carry_out(&self, job: &Job, clock: Clock) {
        let Ok(_open) = self.room[job.stream].as_ref().map(Semaphore::try_acquire).transpose() else {
            return;
        };
        let actor = &self.users[&job.user];
        let phase = if job.due < 0 { Phase::Warmup } else { Phase::Run };
        let mut context = OperationContext { clock, phase, stream: Some(job.stream), due: job.due };
        if phase == Phase::Run && job.serial.is_multiple_of(LATENESS_SAMPLE) {
            self.findings.lock().lateness_us.push(clock.now() - job.due);
        }
        let mut if_version = None;
        if job.task == Task::SaveIf {
            let mut read = actor.begin(Op::FreshRead, job.file, job.bytes, context);
            let Some(_) = read.read(None, None, Recency::Fresh).await else { return };
            (if_version, context.due) = (read.record.version, read.end());
        }

        let op = self.plan.setup.workload.traffic[job.stream].op;
        let mut operation = actor.begin(op, job.file, job.bytes, context);
        let plain = operation.plain();
        match &job.task {
            Task::Save | Task::SaveIf => {
                operation.save(job.serial, job.bytes, if_version, job.lost_reply).await
            }
            Task::Delete => operation.delete(job.lost_reply).await,
            Task::Read => drop(operation.read(None, None, plain).await),
            Task::FreshRead => drop(operation.read(None, None, Recency::Fresh).await),
            Task::ReadRange(range) => drop(operation.read(None, Some(range.clone()), plain).await),
            Task::ReadVersion(number) => drop(operation.read(Some(*number), None, plain).await),
            Task::List => operation.list().await,
        }
        if job.watcher.is_some() && operation.record.outcome == Outcome::Ok {
            let version = operation.record.version.unwrap_or(0);
            self.note(job, ProbeEvent::Saved { at_us: operation.end(), version });
        }
    }

    /// Reads until a save is visible. Each watch is a new user, so that no earlier read makes a secondary delay
    /// its answers.
    async fn watch(&self, save: &Job, from: i64, clock: Clock) {
        let (plan, site) = (self.plan, self.site);
        let user = self.clients[0].user(plan.population.projects[save.file.project as usize].owner.clone());
        let number = ClientKind::Watcher.number(plan, self.restart_count, save.serial as usize);
        let watcher = Actor { plan, user, number, writer: self.writer.clone(), site };
        let stamped_after = (clock.start_unix_us + save.due - SECOND).cast_unsigned();
        let mut due = from;
        while due < from + LONGEST_WATCH_US {
            sleep_until(clock.instant(due)).await;
            let context = OperationContext { clock, phase: Phase::Run, stream: None, due };
            let mut operation = watcher.begin(Op::Read, save.file, save.bytes, context);
            let version = operation.read(None, None, operation.plain()).await.and_then(|file| file.version);
            if let Some(version) = version.filter(|version| version.time.0 > stamped_after) {
                return self
                    .note(save, ProbeEvent::Read { at_us: operation.end(), version: version.number.0 });
            }
            due = operation.end() + WATCH_GAP_US.max((operation.end() - from) / 20);
        }
        self.note(save, ProbeEvent::Missed { at_us: due });
    }

    fn note(&self, save: &Job, sighting: ProbeEvent) {
        let site = self.plan.site_name(self.site).into();
        self.findings.lock().probes.push(Probe { save: save.serial, site, sighting });
    }
}
