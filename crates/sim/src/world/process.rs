//! One run of a server, from a start to a crash: its machines, and a model of the real server's threads.
//!
//! As in the real server, one signature is made at a time, and a machine may handle several inputs before it is
//! polled.

use std::time::Duration;

use keel_adversary::Adversary;
use keel_chunks::ChunkServer;
use keel_consensus::Consensus;
use keel_machine::admission::{Account, Admission, Refusal};
use keel_machine::inbound::queue::{Content, Queue};
use keel_machine::inbound::waiting;
use keel_machine::{Action, BulkLast, Context, Input, Instant, Machine, Notice, Now, Part, Peer};
use keel_proof::{Role, Work};
use keel_reads::ReadServer;
use keel_store::Job;
use keel_wire::Message;

use super::processor::{Arrival, NetworkThreads, PartThread, Processors, Queues};
use super::storage::{Finish, Storage};
use crate::disk::Reader;
use crate::disk::SimulatedDisk;
use crate::{SeededRng, Shape};

/// What a poll costs, so that a machine that is always due still lets time pass.
const POLL_TIME: Duration = Duration::from_micros(20);

/// Something that a process has to do.
pub enum Task {
    Input(Part, Input),
    Poll(Part),
    /// This task and the next two are scheduled only if the shape has `processors`.
    FinishReading,
    OfferAgain(waiting::Key),
    FinishStep(Part),
    Storage(Finish),
}

pub enum Effect {
    Later(Duration, Task),
    /// An action for the network to carry out, or for the checkers to see.
    Outward(Action),
}

pub struct Process {
    pub storage: Storage,
    context: Context,
    admission: Admission,
    processors: Option<Processors>,
    network: NetworkThreads,
    threads: Vec<Thread>,
    /// When the signer is next free.
    signer_free: Instant,
    /// When each ring's worker is.
    workers_free: std::collections::BTreeMap<keel_proof::RingId, Instant>,
    /// How long an event takes from one part of the server to another.
    inter_part_delay: Duration,
    pub prefetch_time: Duration,
    rng: SeededRng,
    actions: Vec<Action>,
}

struct Thread {
    part: Part,
    machine: Box<dyn Machine>,
    next_poll: Option<Instant>,
    timed: PartThread,
}

impl Queues for Vec<Thread> {
    fn of(&mut self, part: Part) -> Option<&mut Queue> {
        self.iter_mut().find(|thread| thread.part == part).map(|thread| &mut thread.timed.queue)
    }
}

impl Process {
    pub fn start(
        now: Now,
        context: Context,
        disk: SimulatedDisk,
        adversary: &Adversary,
        shape: &Shape,
        mut rng: SeededRng,
        out: &mut Vec<Effect>,
    ) -> Self {
        disk.reset_page_cache(shape.cold_disks.is_some());
        let role = context.directory.servers[&context.me].role;
        let (log, unflushed, recovered) = disk.recover(&context.directory, &context.verifier, role);
        let read_server = ReadServer::new(context.clone(), &recovered, now);
        let mut machines: Vec<(Part, Box<dyn Machine>)> =
            vec![(Part::Reads, Box::new(BulkLast::new(context.uplink.clone(), read_server)))];
        let is_primary = role == Role::Primary;
        let on_the_loop = if is_primary { Part::Consensus } else { Part::Reads };
        if is_primary {
            let consensus = Consensus::new(context.clone(), &recovered, now)
                .offloading_from(shape.offload_weight)
                .keeping_orphans(shape.orphan_bytes)
                .keeping_blocks_for(shape.blocks_kept_for)
                .storing_after(shape.checkpoint_updates)
                .keeping_unstored(shape.unstored_updates);
            machines.push((Part::Consensus, Box::new(consensus)));
            let chunk_server =
                ChunkServer::new(context.clone(), now, shape.periods).starting_from(&recovered.snapshots);
            machines.push((Part::Chunks, Box::new(BulkLast::new(context.uplink.clone(), chunk_server))));
        }
        out.extend(machines.iter().map(|(part, _)| Effect::Later(Duration::ZERO, Task::Poll(*part))));
        let thread = |(part, honest)| Thread {
            part,
            machine: adversary.wrap(part, &context, honest),
            next_poll: Some(now.instant),
            timed: PartThread::new(part, part == on_the_loop),
        };
        Self {
            storage: Storage::new(disk, log, unflushed, context.sync_time, shape.disk_mib_s, rng.fork()),
            prefetch_time: shape.cold_disks.unwrap_or_default(),
            threads: machines.into_iter().map(thread).collect(),
            processors: shape.processors,
            network: NetworkThreads::default(),
            admission: Admission::new(context.directory.clone()),
            context,
            signer_free: now.instant,
            workers_free: Default::default(),
            inter_part_delay: rng.millis(0..2),
            rng,
            actions: Vec::new(),
        }
    }

    pub fn run(&mut self, now: Now, task: Task, out: &mut Vec<Effect>) {
        let is_chunk_server = matches!(
            task,
            Task::Input(Part::Chunks, _) | Task::Poll(Part::Chunks) | Task::FinishStep(Part::Chunks)
        );
        self.storage.disk.swap_reader(if is_chunk_server { Reader::ChunkServer } else { Reader::Machine });
        match task {
            Task::Input(part, Input::Message(from, message)) if from != Peer::Server(self.context.me) => {
                self.receive(now, part, from, message, out);
            }
            Task::Input(part, input) => self.handle(now, part, input, out),
            Task::Poll(part) => {
                if let Some(at) = self.thread_of(part)
                    && self.threads[at].next_poll.take_if(|due| *due <= now.instant).is_some()
                {
                    self.poll(now, at, out);
                }
            }
            Task::FinishReading => self.finish_reading(now, out),
            Task::OfferAgain(line) => {
                self.network.sockets.offer_again(line);
                self.read(now, out);
            }
            Task::FinishStep(part) => {
                self.thread_of(part).into_iter().for_each(|at| self.finish_step(now, at, out))
            }
            Task::Storage(finish) => self.storage.finish(now.instant, finish, out),
        }
        if is_chunk_server {
            self.storage.disk.swap_reader(Reader::Checker);
        }
    }

    pub fn ring_thread_time(&self) -> Duration {
        self.thread_of(Part::Consensus).map_or(Duration::ZERO, |at| self.threads[at].timed.time_spent)
    }

    pub fn account(&self, now: Now, peer: Peer) -> Account {
        self.admission.account(now.instant, peer)
    }

    fn thread_of(&self, part: Part) -> Option<usize> {
        self.threads.iter().position(|thread| thread.part == part)
    }

    /// Without processors, a message is handled at once, or when its account's debt is paid.
    fn receive(&mut self, now: Now, part: Part, from: Peer, message: Message, out: &mut Vec<Effect>) {
        if self.processors.is_some() {
            self.network.sockets.receive(now.instant, &self.admission, part, from, message);
            return self.read(now, out);
        }
        let bytes = borsh::object_length(&message).expect("a message can be encoded");
        let account = self.admission.payer(now.instant, from, &message, bytes);
        let wait = self.admission.opens(account).since(now.instant);
        if !wait.is_zero() {
            out.push(Effect::Later(wait, Task::Input(part, Input::Message(from, message))));
        } else if self.admit(now, (from, account), &message, bytes, out) {
            self.handle(now, part, Input::Message(from, message), out);
        }
    }

    /// Admits a message as the real server's intake does.
    fn admit(
        &mut self,
        now: Now,
        from: (Peer, Account),
        message: &Message,
        bytes: usize,
        out: &mut Vec<Effect>,
    ) -> bool {
        match self.admission.admit(now.instant, from, message, bytes) {
            Err(Refusal::Offence(why)) => {
                let caught = Action::Notice(Notice::Misbehaved { peer: from.0, why });
                self.admission.observe(now.instant, &caught);
                out.push(Effect::Outward(caught));
                false
            }
            verdict => verdict.is_ok(),
        }
    }

    /// Has the network threads begin to read the next message, if they are idle.
    fn read(&mut self, now: Now, out: &mut Vec<Effect>) {
        while let Some(processors) = self.processors.filter(|_| self.network.reading.is_none()) {
            let Some(arrival) = self.network.sockets.read(now.instant, &self.admission, &mut self.threads)
            else {
                break;
            };
            let (from, message) = ((arrival.payer.peer, arrival.payer.account), &arrival.message);
            if self.admit(now, from, message, arrival.bytes, out) {
                let work = Work::of(|| _ = self.context.verifier.preverify(message.users_entries()));
                self.admission.charge(now.instant, from, processors.time_for(work));
                out.push(Effect::Later(
                    self.network.begin_reading(now, processors, arrival, work),
                    Task::FinishReading,
                ));
            }
        }
        let timers = self.network.sockets.timers.drain(..);
        out.extend(timers.map(|(wait, line)| Effect::Later(wait, Task::OfferAgain(line))));
    }

    /// Posts the message that the network threads have read to its part.
    fn finish_reading(&mut self, now: Now, out: &mut Vec<Effect>) {
        if let Some(Arrival { part, payer, size, message, .. }) = self.network.reading.take()
            && let Some(at) = self.thread_of(part)
        {
            self.threads[at].timed.queue.push(now.instant, payer, size, Content::Ready(message.into()));
            self.wake(now, at, out);
        }
        self.read(now, out);
    }

    /// Carries out the actions of a thread's last step, and begins its next.
    fn finish_step(&mut self, now: Now, at: usize, out: &mut Vec<Effect>) {
        let Some(processors) = self.processors else { return };
        self.actions.append(&mut self.threads[at].timed.actions);
        self.actions.iter().for_each(|action| self.network.charge_for_sending(now, processors, action));
        self.perform(now, at, out);
        let Thread { part, machine, timed, .. } = &mut self.threads[at];
        match timed.step(now, processors, machine.as_mut(), &mut self.admission) {
            Some(time) => out.push(Effect::Later(time, Task::FinishStep(*part))),
            None if timed.awaits_tick() => {
                let next_tick = timed.next_tick;
                self.poll_by(now, at, next_tick, out);
            }
            None => self.poll_at_deadline(now, at, out),
        }
    }

    fn wake(&mut self, now: Now, at: usize, out: &mut Vec<Effect>) {
        if !self.threads[at].timed.is_busy {
            self.finish_step(now, at, out);
        }
    }

    fn handle(&mut self, now: Now, part: Part, input: Input, out: &mut Vec<Effect>) {
        let Some(at) = self.thread_of(part) else { return };
        if let Input::Gone(link) = input {
            self.admission.gone(link);
        }
        if self.processors.is_some() {
            match input {
                Input::Gone(link) => self.threads[at].timed.queue.push_gone(link),
                input => self.threads[at].timed.queue.tell(input),
            }
            return self.wake(now, at, out);
        }
        self.threads[at].machine.handle(now, input, &mut self.actions);
        self.perform(now, at, out);
        if self.rng.percent(85) {
            self.poll(now, at, out);
        } else {
            let due = now.instant + self.rng.millis(0..1);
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
        let part = self.threads[at].part;
        for action in self.actions.drain(..) {
            self.admission.observe(now.instant, &action);
            match action {
                Action::Write(ref write) => {
                    self.storage.queue(part, Job::Write(write.clone()));
                    out.push(Effect::Outward(action));
                }
                Action::Sync(ticket) => self.storage.queue(part, Job::Sync(ticket)),
                Action::Checkpoint(ticket, snapshots) => {
                    self.storage.queue(part, Job::Checkpoint(ticket, snapshots))
                }
                Action::Prefetch(ticket, _, lookups) => {
                    let finish = Task::Storage(Finish::Prefetch(part, ticket, lookups));
                    out.push(Effect::Later(self.rng.up_to(self.prefetch_time), finish));
                }
                Action::Sign(key, digest) => {
                    self.signer_free =
                        self.signer_free.max(now.instant) + (self.context.sign_time + POLL_TIME);
                    let signed = Task::Input(part, Input::Signed(self.context.verifier.sign(&key, &digest)));
                    out.push(Effect::Later(self.signer_free.since(now.instant), signed));
                }
                Action::Compute(job) => {
                    let mut output = None;
                    let work = Work::of(|| output = Some(job.run()));
                    let time = match self.processors {
                        Some(processors) => processors.time_for(work),
                        None => self.rng.millis(0..2) * self.rng.pick(&[1, 1, 1, 4]),
                    };
                    let free = self.workers_free.entry(job.ring).or_default();
                    *free = now.instant.max(*free) + time;
                    let time = free.since(now.instant);
                    out.extend(
                        output.map(|output| Effect::Later(time, Task::Input(part, Input::Computed(output)))),
                    );
                }
                Action::Tell(part, ref event) => {
                    out.push(Effect::Later(
                        self.inter_part_delay,
                        Task::Input(part, Input::Event(event.clone())),
                    ));
                    out.push(Effect::Outward(action));
                }
                action => out.push(Effect::Outward(action)),
            }
        }
        self.storage.wake(now.instant, part, out);
    }
}
