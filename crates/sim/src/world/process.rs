//! One run of a server, from a start to a crash: its machines, and the threads that the real one has.
//!
//! As there, each part's writes are committed in groups, one signature is made at a time, and a machine
//! may handle several inputs before it is polled.

use std::mem;
use std::time::Duration;

use keel_adversary::Adversary;
use keel_depot::Depot;
use keel_machine::{Action, Context, Input, Instant, Machine, Now, Part, Snapshot, Ticket, Write};
use keel_proof::Role;
use keel_ring::Primary;
use keel_store::log::{Log, MemoryFiles};
use keel_tree::Holder;

use super::disk::SimulatedDisk;
use super::processor::{NetworkThreads, PartThread, Processors, connection_of};
use crate::{Dice, Shape};

/// What a poll costs, so that a machine that is always due still lets time pass.
const POLL_TIME: Duration = Duration::from_micros(20);

/// How often the ring's pack is synced, beside at each checkpoint.
const SYNCS_TO_A_STOW: u64 = 32;

/// What a process does next.
pub enum Task {
    Input(Part, Input),
    Poll(Part),
    /// These two are planned only where processors take time.
    FinishReading,
    FinishStep(Part),
    FinishCommit(Part),
    FinishCheckpoint(Part, Ticket, Vec<Snapshot>),
}

pub enum Effect {
    Later(Duration, Task),
    /// For the network or for an observer.
    Outward(Action),
}

pub struct Process {
    /// Each sync takes up to this much longer than the operator said.
    pub disk_lag: Duration,
    pub exact_syncs: bool,
    /// Of the vote log.
    pub syncs: u64,
    context: Context,
    disk: SimulatedDisk,
    log: Log<MemoryFiles>,
    processors: Option<Processors>,
    network: NetworkThreads,
    threads: Vec<Thread>,
    /// When the signer, and the thread that stores checkpoints, are next free.
    signer_free: Instant,
    checkpointer_free: Instant,
    /// How long the parts take to hear each other.
    mail_time: Duration,
    dice: Dice,
    actions: Vec<Action>,
}

struct Thread {
    part: Part,
    machine: Box<dyn Machine>,
    next_poll: Option<Instant>,
    timed: PartThread,
    queued: Commit,
    in_flight: Option<Commit>,
}

#[derive(Default)]
struct Commit {
    writes: Vec<Write>,
    ticket: Option<Ticket>,
    checkpoints: Vec<(Ticket, Vec<Snapshot>)>,
}

impl Process {
    pub fn start(
        now: Now,
        context: Context,
        disk: SimulatedDisk,
        adversary: &Adversary,
        shape: &Shape,
        mut dice: Dice,
        out: &mut Vec<Effect>,
    ) -> Self {
        let (log, recovered) = disk.recover(&context.directory, &context.verifier);
        let mut machines: Vec<(Part, Box<dyn Machine>)> =
            vec![(Part::Tree, Box::new(Holder::new(context.clone(), &recovered, now)))];
        if context.directory.servers[&context.me].role == Role::Primary {
            machines.push((Part::Ring, Box::new(Primary::new(context.clone(), &recovered, now))));
            machines.push((Part::Depot, Box::new(Depot::new(context.clone(), now, shape.periods))));
        }
        out.extend(machines.iter().map(|(part, _)| Effect::Later(Duration::ZERO, Task::Poll(*part))));
        let thread = |(part, honest)| Thread {
            part,
            machine: adversary.wrap(part, &context, honest),
            next_poll: Some(now.instant),
            timed: PartThread::default(),
            queued: Commit::default(),
            in_flight: None,
        };
        Self {
            disk_lag: Duration::ZERO,
            exact_syncs: false,
            syncs: 0,
            threads: machines.into_iter().map(thread).collect(),
            processors: shape.processors,
            network: NetworkThreads::default(),
            context,
            disk,
            log,
            signer_free: now.instant,
            checkpointer_free: now.instant,
            mail_time: dice.millis(0..2),
            dice,
            actions: Vec::new(),
        }
    }

    pub fn run(&mut self, now: Now, task: Task, out: &mut Vec<Effect>) {
        let (Task::Input(part, _)
        | Task::FinishStep(part)
        | Task::Poll(part)
        | Task::FinishCommit(part)
        | Task::FinishCheckpoint(part, ..)) = task
        else {
            return self.finish_reading(now, out);
        };
        let Some(at) = self.thread_of(part) else { return };
        match task {
            Task::Input(_, input) => match connection_of(&input).filter(|_| self.processors.is_some()) {
                Some(connection) => {
                    if self.network.receive(connection, part, input) {
                        self.finish_reading(now, out);
                    }
                }
                None => self.handle(now, at, input, out),
            },
            Task::FinishReading => {}
            Task::FinishStep(_) => self.finish_step(now, at, out),
            Task::Poll(_) => {
                if self.threads[at].next_poll.take_if(|due| *due <= now.instant).is_some() {
                    self.poll(now, at, out);
                }
            }
            Task::FinishCommit(_) => self.finish_commit(now, at, out),
            Task::FinishCheckpoint(_, ticket, snapshots) => {
                snapshots.iter().for_each(|snapshot| self.disk.checkpoint(snapshot));
                self.handle(now, at, Input::Checkpointed(ticket), out);
            }
        }
    }

    pub fn ring_thread_time(&self) -> Duration {
        self.thread_of(Part::Ring).map_or(Duration::ZERO, |at| self.threads[at].timed.time_spent)
    }

    fn thread_of(&self, part: Part) -> Option<usize> {
        self.threads.iter().position(|thread| thread.part == part)
    }

    /// Hands over what the network's threads were reading, and has them read the next input.
    fn finish_reading(&mut self, now: Now, out: &mut Vec<Effect>) {
        if let Some((part, input)) = self.network.finish_reading()
            && let Some(at) = self.thread_of(part)
        {
            self.handle(now, at, input, out);
        }
        let time = self.processors.and_then(|it| self.network.begin_reading(now, it, &self.context.verifier));
        out.extend(time.map(|time| Effect::Later(time, Task::FinishReading)));
    }

    /// Carries out the actions of a thread's last step, and begins its next.
    fn finish_step(&mut self, now: Now, at: usize, out: &mut Vec<Effect>) {
        let Some(processors) = self.processors else { return };
        self.actions.append(&mut self.threads[at].timed.actions);
        self.actions.iter().for_each(|action| self.network.charge_for_sending(now, processors, action));
        self.perform(now, at, out);
        let Thread { part, machine, timed, .. } = &mut self.threads[at];
        match timed.step(now, processors, machine.as_mut()) {
            Some(time) => out.push(Effect::Later(time, Task::FinishStep(*part))),
            None => self.poll_at_deadline(now, at, out),
        }
    }

    fn wake(&mut self, now: Now, at: usize, out: &mut Vec<Effect>) {
        if !self.threads[at].timed.is_busy {
            self.finish_step(now, at, out);
        }
    }

    fn handle(&mut self, now: Now, at: usize, input: Input, out: &mut Vec<Effect>) {
        if self.processors.is_some() {
            self.threads[at].timed.post(input);
            return self.wake(now, at, out);
        }
        self.threads[at].machine.handle(now, input, &mut self.actions);
        self.perform(now, at, out);
        if self.dice.percent(85) {
            self.poll(now, at, out);
        } else {
            let due = now.instant + self.dice.millis(0..1);
            self.poll_by(now, at, due, out);
        }
    }

    fn poll(&mut self, now: Now, at: usize, out: &mut Vec<Effect>) {
        if self.processors.is_some() {
            self.threads[at].timed.must_poll = true;
            return self.wake(now, at, out);
        }
        self.threads[at].machine.poll(now, &mut self.actions);
        self.perform(now, at, out);
        self.poll_at_deadline(now, at, out);
    }

    fn poll_at_deadline(&mut self, now: Now, at: usize, out: &mut Vec<Effect>) {
        if let Some(due) = self.threads[at].machine.deadline() {
            self.poll_by(now, at, due.max(now.instant + POLL_TIME), out);
        }
    }

    fn poll_by(&mut self, now: Now, at: usize, due: Instant, out: &mut Vec<Effect>) {
        let thread = &mut self.threads[at];
        if thread.next_poll.is_none_or(|next| due < next) {
            thread.next_poll = Some(due);
            out.push(Effect::Later(due.since(now.instant), Task::Poll(thread.part)));
        }
    }

    fn perform(&mut self, now: Now, at: usize, out: &mut Vec<Effect>) {
        let thread = &mut self.threads[at];
        for action in self.actions.drain(..) {
            match action {
                Action::Write(write) => {
                    self.disk.apply(&write);
                    thread.queued.writes.push(write);
                }
                Action::Sync(ticket) => thread.queued.ticket = Some(ticket),
                Action::Checkpoint(ticket, snapshots) => thread.queued.checkpoints.push((ticket, snapshots)),
                Action::Sign(key, digest) => {
                    self.signer_free =
                        self.signer_free.max(now.instant) + (self.context.sign_time + POLL_TIME);
                    let signed =
                        Task::Input(thread.part, Input::Signed(self.context.verifier.sign(&key, &digest)));
                    out.push(Effect::Later(self.signer_free.since(now.instant), signed));
                }
                Action::Tell(part, ref event) => {
                    out.push(Effect::Later(self.mail_time, Task::Input(part, Input::Event(event.clone()))));
                    out.push(Effect::Outward(action));
                }
                action => out.push(Effect::Outward(action)),
            }
        }
        self.begin_commit(at, out);
    }

    fn begin_commit(&mut self, at: usize, out: &mut Vec<Effect>) {
        let Thread { part, queued, in_flight, .. } = &mut self.threads[at];
        if in_flight.is_some() || queued.ticket.is_none() && queued.checkpoints.is_empty() {
            return;
        }
        let commit = in_flight.insert(mem::take(queued));
        if *part == Part::Ring {
            for write in &commit.writes {
                match write {
                    Write::Record(record) => self.log.append(record.clone()),
                    Write::Mark => self.log.mark(),
                    Write::Forget => self.log.forget(),
                    Write::Shred => self.log.shred(),
                    Write::Chunk(id, bytes) => self.log.carry(*id, bytes.clone()),
                    _ => {}
                }
            }
            if self.log.is_overloaded() {
                commit.writes.iter().for_each(|write| self.disk.harden(write));
                self.log.unload();
            }
            self.log.write().expect("memory does not fail");
        }
        let spread = if self.exact_syncs { Duration::ZERO } else { self.context.sync_time / 2 };
        let time = self.context.sync_time - spread + self.dice.up_to(spread + self.disk_lag);
        out.push(Effect::Later(time, Task::FinishCommit(*part)));
    }

    fn finish_commit(&mut self, now: Now, at: usize, out: &mut Vec<Effect>) {
        let Thread { part, in_flight, .. } = &mut self.threads[at];
        let Commit { writes, ticket, checkpoints } = in_flight.take().expect("a commit was begun");
        for write in &writes {
            match write {
                Write::Chunk(id, _) if *part == Part::Ring => self.disk.hold_in_log(*id),
                write => self.disk.harden(write),
            }
        }
        if *part == Part::Ring {
            self.log.sync().and_then(|()| self.log.tidy()).expect("memory does not fail");
            self.syncs += 1;
            if !checkpoints.is_empty() || self.syncs.is_multiple_of(SYNCS_TO_A_STOW) {
                self.disk.stow();
                self.log.stowed(self.log.progress());
            }
        }
        for (ticket, snapshots) in checkpoints {
            self.checkpointer_free = self.checkpointer_free.max(now.instant) + self.dice.millis(1..400);
            let finish = Task::FinishCheckpoint(*part, ticket, snapshots);
            out.push(Effect::Later(self.checkpointer_free.since(now.instant), finish));
        }
        match ticket {
            Some(ticket) => self.handle(now, at, Input::Synced(ticket), out),
            None => self.begin_commit(at, out),
        }
    }
}
