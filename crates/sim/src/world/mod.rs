//! The simulated cluster, and the loop that runs it: take the next event, and schedule the events that it causes.

mod builds;
mod confirm_members;
mod copies;
mod event_queue;
mod faults;
mod forger;
mod host;
mod links;
mod network;
mod operator;
mod process;
mod processor;
mod script;
mod storage;
mod trace;
mod traffic;
mod user;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keel_client::Error;
use keel_machine::{
    Action, Event, Input, Instant, Link, Notice, Now, Part, Peer, RareEvent, Snapshot, Write,
};
use keel_proof::content::ChunkId;
use keel_proof::{Block, Directory, Header, Position, ProjectId, RingId, ServerId, Verifier};
use keel_wire::Message;

pub use faults::Backup;
pub use forger::Identity;
pub use links::{Capacity, SiteLink};
pub use network::NetworkFaults;
pub use operator::{Job, SimTransport};
pub use processor::Processors;
pub use trace::Detail;

use crate::check::{self, LoggedKeys, Suspects, Violation, VoteMonitor};
use crate::history::{CallId, History, Told};
use crate::shape::START_TIME;
use crate::{Node, SeededRng, Shape};
use copies::Copies;
use event_queue::EventQueue;
use forger::{Forger, is_forgers};
use host::Host;
use links::Links;
use network::Network;
use operator::RunningJob;
use process::{Effect, Task};
use trace::Trace;
use traffic::{Envelope, InTransit};
use user::{User, UserEffect};

/// The one-way delay within a site.
const LOCAL_DELAY: Duration = Duration::from_micros(200);

/// A verifier for one node alone, so that no node profits from the signatures that another has checked. Its cache
/// never evicts, since eviction would not replay from a seed.
fn new_verifier() -> Verifier {
    Verifier::remembering(1 << 30)
}

/// A cluster with its users. Time passes in it only during calls such as [`Sim::run_for`] and [`Sim::wait`].
pub struct Sim {
    pub shape: Shape,
    pub directory: Arc<Directory>,
    /// The projects in order of their rings, from ring 1.
    pub projects: Vec<ProjectId>,
    pub history: History,
    pub rng: SeededRng,
    /// How often each rare event was reported.
    pub rare: BTreeMap<RareEvent, u64>,
    /// The checkers' verifier. Each run of a server has its own, and so has each user.
    verifier: Verifier,
    event_queue: EventQueue<SimEvent>,
    network: Network,
    links: Option<Links<InTransit>>,
    /// How often each save's content was sent. It is counted only if the shape has `links`.
    copies: Copies,
    /// One host for each server, in order of id, and then one for each second twin.
    hosts: Vec<Host>,
    users: Vec<User>,
    operator: Option<RunningJob>,
    forger: Option<Forger>,
    /// The leader of the newest view that each server has begun in each ring.
    leaders: BTreeMap<(RingId, ServerId), ServerId>,
    /// The position of each server's newest certificate in each ring.
    finals: BTreeMap<(RingId, ServerId), Position>,
    /// The rings for which each server has ever pinned chunks.
    pinned: BTreeSet<(RingId, ServerId)>,
    /// The child rings whose split a server's chunks part was told of before their chunks were pinned (rule S4).
    pub unpinned_children: BTreeSet<(RingId, ServerId)>,
    suspects: Suspects,
    vote_monitor: VoteMonitor,
    logged_keys: LoggedKeys,
    /// The successful saves that each chunk is part of.
    saves_of: BTreeMap<ChunkId, Vec<CallId>>,
    violations: Vec<Violation>,
    trace: Trace,
}

enum SimEvent {
    Task { host: usize, run: u32, task: Task },
    Transit(links::Step),
    Arrival(Envelope),
    Poll { user: usize },
    Operate,
    Link { user: usize, server: ServerId, up: bool },
}

impl Sim {
    /// Runs the next event. Returns false if none is due by `limit`.
    fn step(&mut self, limit: Duration) -> bool {
        let Some(event) = self.event_queue.next(limit) else { return false };
        let now = self.clock();
        self.trace.mix(now.time);
        match event {
            SimEvent::Task { host, run, task } if run == self.hosts[host].run => self.run_task(host, task),
            SimEvent::Task { .. } => {}
            SimEvent::Operate => self.run_operator(),
            SimEvent::Transit(step) => self.run_links(step),
            SimEvent::Arrival(envelope) => self.deliver(envelope),
            SimEvent::Poll { user } => self.run_user(user, |user| {
                user.next_poll.take_if(|due| *due <= now.instant);
                user.core.poll(now, &mut user.outputs);
            }),
            SimEvent::Link { user, server, up } => {
                self.run_user(user, |user| user.core.link(now, server, up, &mut user.outputs));
            }
        }
        true
    }

    /// The true time, which is what users' clocks show.
    fn clock(&self) -> Now {
        Now { instant: Instant(self.event_queue.now), time: START_TIME + self.event_queue.now }
    }

    fn deliver(&mut self, Envelope { from, side, to, message }: Envelope) {
        let (sender, now) = (self.node(from), self.clock());
        let is_primary = || self.directory.primaries().any(|it| Peer::Server(it.id) == to);
        match (from, to, Part::handling(&message, is_primary), message) {
            (_, Peer::Server(server), Some(part), message) => {
                self.violations.extend(self.check_decodable(sender, server, &message).err());
                let hears = |host: &usize| self.hosts[*host].hears(sender, side);
                let (first, twin) = self.hosts_of(server);
                let (first, twin) = (Some(first).filter(hears), twin.filter(hears));
                if let Some(twin) = twin {
                    self.run_task(twin, Task::Input(part, Input::Message(from, message.clone())));
                }
                if let Some(first) = first {
                    self.run_task(first, Task::Input(part, Input::Message(from, message)));
                }
            }
            (Peer::Server(server), _, _, Message::Reply(tag, reply)) if tag >= operator::FIRST_TAG => {
                self.operator.iter().for_each(|operator| operator.on_reply(server, tag, reply.clone()));
            }
            (Peer::Server(server), Peer::Client(link), _, Message::Reply(tag, reply)) => {
                self.run_user(self.user_of(link), |user| {
                    if user.link == link {
                        user.core.receive(now, server, tag, reply, &mut user.outputs);
                    }
                });
            }
            _ => {}
        }
    }

    fn run_task(&mut self, index: usize, task: Task) {
        let (host, mut effects) = (&mut self.hosts[index], Vec::new());
        let now = host.clock(self.event_queue.now);
        match (&mut host.paused, &mut host.process) {
            (Some(held), _) => held.push(task),
            (None, Some(process)) => process.run(now, task, &mut effects),
            (None, None) => {}
        }
        self.take_effect(index, effects);
    }

    fn take_effect(&mut self, host: usize, effects: Vec<Effect>) {
        let Host { server, run, .. } = self.hosts[host];
        for effect in effects {
            match effect {
                Effect::Later(delay, task) => {
                    self.event_queue.after(delay, SimEvent::Task { host, run, task })
                }
                Effect::Outward(Action::Send(to, message)) => self.send_from(host, to, message),
                Effect::Outward(Action::Broadcast(servers, message)) => {
                    servers
                        .into_iter()
                        .for_each(|to| self.send_from(host, Peer::Server(to), message.clone()));
                }
                Effect::Outward(Action::Notice(notice)) => self.notice(server, notice),
                Effect::Outward(Action::Tell(Part::Reads, Event::Certified { snapshot, blocks })) => {
                    self.finalized(server, &snapshot, &blocks)
                }
                Effect::Outward(Action::Tell(Part::Chunks, Event::Certified { snapshot, .. })) => {
                    let children = snapshot.epoch_chain.child_rings(snapshot.certificate.header.epoch);
                    let seats = children.map(|child| (child.ring(), server));
                    self.unpinned_children.extend(seats.filter(|seat| !self.pinned.contains(seat)));
                }
                Effect::Outward(Action::Write(Write::Pin(ring, ..))) => {
                    _ = self.pinned.insert((ring, server))
                }
                Effect::Outward(Action::Tell(_, Event::Stored { project, content, .. }))
                    if !self.suspects.damaged.contains(&server) =>
                {
                    let earned =
                        check::receipt_is_backed_by_disk(server, &self.hosts[host].disk, project, content);
                    self.violations.extend(earned.err());
                }
                Effect::Outward(Action::Write(Write::Record(record))) => {
                    let kept = self.logged_keys.logged(server, &record, &self.vote_monitor, &self.suspects);
                    self.violations.extend(kept.err());
                }
                Effect::Outward(Action::Write(Write::Discard(chunk, _))) => self.discarded(chunk),
                Effect::Outward(_) => {}
            }
        }
    }

    /// Checks that the saves which have this chunk can do without the copy that has just been deleted.
    fn discarded(&mut self, chunk: ChunkId) {
        let saves = self.saves_of.get(&chunk).into_iter().flatten();
        let verdict = saves.map(|id| self.history.call(*id)).try_for_each(|call| self.check_durable(call));
        self.violations.extend(verdict.err());
    }

    fn finalized(&mut self, server: ServerId, snapshot: &Snapshot, blocks: &[Arc<Block>]) {
        let (header, view) = (&snapshot.certificate.header, snapshot.certificate.view);
        let Header { ring, epoch, height, .. } = header;
        self.finals.insert((*ring, server), snapshot.certificate.position());
        self.trace.mix(header.root);
        self.say(
            Detail::Calls,
            format_args!("s{server} ring {ring}: {height} is final (epoch {epoch}, view {view})"),
        );
        blocks.iter().for_each(|block| self.vote_monitor.note_order(block));
        let headers = blocks.iter().map(|block| &block.header).chain([header]);
        let verdict = self.vote_monitor.finalized(self.now(), server, &snapshot.epoch_chain, headers);
        self.violations.extend(verdict.err());
    }

    fn notice(&mut self, server: ServerId, notice: Notice) {
        match notice {
            Notice::Rare(ring, what) => {
                self.say(Detail::Faults, format_args!("s{server} ring {ring}: {what}"));
                *self.rare.entry(what).or_default() += 1;
            }
            Notice::View { ring, epoch, view, leader } => {
                self.say(
                    Detail::Faults,
                    format_args!("s{server} ring {ring}: epoch {epoch}, view {view}, led by s{leader}"),
                );
                self.leaders.insert((ring, server), leader);
            }
            Notice::FailedChallenge(ring, member) => {
                self.say(Detail::Faults, format_args!("s{server} ring {ring}: s{member} failed a challenge"));
                *self.rare.entry(RareEvent::MemberFailedChallenge).or_default() += 1;
            }
            Notice::Recognised { .. } | Notice::Revoked(_) => {}
            Notice::SteppedDown => self.kill(server),
            Notice::Catalog { .. } | Notice::Kept(_) => {}
            Notice::FirstVote(ring, _) => {
                self.say(Detail::Faults, format_args!("s{server} ring {ring}: votes"))
            }
            Notice::Misbehaved { peer, .. } if is_forgers(peer) => {}
            Notice::Misbehaved { peer, why } => {
                let accused = self.node(peer);
                self.say(Detail::Faults, format_args!("s{server} accuses {accused}: {why}"));
                self.violations
                    .extend(self.suspects.check_accusation(Node::Server(server), accused, why).err());
            }
        }
    }

    fn send_from(&mut self, index: usize, to: Peer, message: Message) {
        let Host { server, run, .. } = self.hosts[index];
        if to == Peer::Server(server) {
            if let Some(part) = Part::of(&message) {
                let task = Task::Input(part, Input::Message(to, message));
                self.event_queue.after(LOCAL_DELAY, SimEvent::Task { host: index, run, task });
            }
        } else if self.hosts[index].speaks_to(self.node(to)) {
            self.violations
                .extend(self.vote_monitor.sent(self.event_queue.now, server, &message, &self.suspects).err());
            self.send(Peer::Server(server), self.hosts[index].side(), to, message);
        }
    }

    /// Lets `act` drive a user's client, and then carries out what the client asks for.
    fn run_user(&mut self, index: usize, act: impl FnOnce(&mut User)) {
        let (now, user) = (self.clock(), &mut self.users[index]);
        act(user);
        let (effects, link) = (user.take_effects(now), user.link);
        if let Some(due) = user.core.deadline().filter(|due| user.next_poll.is_none_or(|next| *due < next)) {
            user.next_poll = Some(due);
            self.event_queue.after(due.since(now.instant), SimEvent::Poll { user: index });
        }
        for effect in effects {
            match effect {
                UserEffect::Send(server, message) => {
                    self.send(Peer::Client(link), None, Peer::Server(server), message)
                }
                UserEffect::End(id, result) => self.end_call(index, id, result),
            }
        }
    }

    fn end_call(&mut self, user: usize, id: CallId, result: Result<Told, Error>) {
        let say = |words| self.say(Detail::Calls, format_args!("u{user} #{} {words}", id.0));
        match &result {
            Ok(Told::Outcome(told)) => say(format_args!("is told by s{}: {:?}", told.server, told.value)),
            Ok(Told::Found(told, _)) => say(format_args!("is told by s{}: {:?}", told.server, told.value)),
            Err(error) => say(format_args!("fails: {error}")),
        }
        self.trace.mix((id.0, result.is_ok()));
        self.history.end(self.event_queue.now, id, result);
        let call = self.history.call(id);
        let signed = self.vote_monitor.check_certificate(call, &self.verifier, &self.suspects);
        self.violations.extend(signed.and(self.check_durable(call)).err());
        for chunk in check::saved_chunks(&self.history, call, self.event_queue.now) {
            self.saves_of.entry(chunk).or_default().push(id);
        }
    }

    fn say(&self, detail: Detail, words: std::fmt::Arguments) {
        self.trace.say(detail, self.event_queue.now, words);
    }

    /// The index of the server's host, and of its twin's if it has one.
    fn hosts_of(&self, server: ServerId) -> (usize, Option<usize>) {
        let twin = self.shape.twins.iter().position(|twin| *twin == server);
        (server.0 as usize, twin.map(|nth| self.directory.servers.len() + nth))
    }

    fn node(&self, peer: Peer) -> Node {
        match peer {
            Peer::Server(server) => Node::Server(server),
            Peer::Client(link) => Node::User(self.user_of(link)),
        }
    }

    /// The user that owns a connection. A user's connection numbers are congruent modulo the number of users.
    fn user_of(&self, link: Link) -> usize {
        link.number as usize % self.users.len()
    }
}
