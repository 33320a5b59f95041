//! Every fault that can be injected into a cluster. It is up to the caller to stay within f faulty members.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keel_adversary::{Attack, Campaign, Tally};
use keel_machine::{Context, Event, Input, Part, Peer};
use keel_proof::limits::SOUND_FOR;
use keel_proof::{ServerId, SiteId, Time};
use keel_wire::Message;

use super::host::{Host, Reach, Side};
use super::process::{Process, Task};
use super::{Detail, NetworkFaults, Node, Sim, SimEvent, SiteLink};
use crate::disk::{Damage, SimulatedDisk};
use crate::shape::key;

/// How long a user takes to learn that a connection broke or came back.
const LINK_NOTICE_DELAY: Duration = Duration::from_millis(80);

/// A server's disk as it once was.
pub struct Backup(ServerId, SimulatedDisk);

/// Faults of processes.
impl Sim {
    /// Starts the server from what is on its disk. Does nothing if the server is running.
    pub fn start(&mut self, server: ServerId) {
        if self.is_running(server) {
            return;
        }
        self.trace_fault(format_args!("s{server} starts"));
        for index in self.all_hosts_of(server) {
            let (host, mut effects) = (&mut self.hosts[index], Vec::new());
            let context = Context {
                me: server,
                identity: key("identity", server.0),
                directory: Arc::clone(&self.directory),
                verifier: super::new_verifier().at_level(host.build),
                disk: Arc::new(host.disk.clone()),
                uplink: keel_machine::Uplink::new(host.tcp_feedback.clone()),
                entropy: host.rng.hash(),
                sign_time: self.shape.sign_time,
                sync_time: self.shape.sync_time,
            };
            host.started = self.event_queue.now;
            if host.started - host.stopped >= SOUND_FOR {
                host.disk.end_streak();
            }
            let (now, disk, rng) = (host.clock(host.started), host.disk.clone(), host.rng.fork());
            host.process =
                Some(Process::start(now, context, disk, &host.adversary, &self.shape, rng, &mut effects));
            self.take_effect(index, effects);
        }
        self.tell_users(server, true);
    }

    /// Kills the server's process, so its connections close. All that the vote log has written survives, synced or
    /// not.
    pub fn kill(&mut self, server: ServerId) {
        self.trace_fault(format_args!("s{server} is killed"));
        if self.is_running(server) {
            self.tell_primaries_of_closing(server);
        }
        self.stop(server, false);
        self.tell_users(server, false);
    }

    /// Stops the server as SIGTERM does: it hands over the rings that it leads, and then exits.
    pub fn stop_gracefully(&mut self, server: ServerId) {
        self.trace_fault(format_args!("s{server} is asked to stop"));
        for part in [Part::Reads, Part::Consensus] {
            self.run_task(server.0 as usize, Task::Input(part, Input::Event(Event::Stop)));
        }
    }

    /// Stops the server without closing its connections. Any unsynced sector may be lost.
    pub fn cut_power(&mut self, server: ServerId) {
        self.trace_fault(format_args!("s{server} loses power"));
        self.stop(server, true);
    }

    pub fn pause(&mut self, server: ServerId) {
        self.trace_fault(format_args!("s{server} is paused"));
        self.change(server, |host| {
            if host.process.is_some() {
                host.paused.get_or_insert_default();
            }
        });
    }

    pub fn resume(&mut self, server: ServerId) {
        for index in self.all_hosts_of(server) {
            let Some(held) = self.hosts[index].paused.take() else { continue };
            self.trace_fault(format_args!("s{server} resumes"));
            held.into_iter().for_each(|task| self.run_task(index, task));
        }
    }

    pub fn set_clock(&mut self, server: ServerId, ahead_ms: i64) {
        self.trace_fault(format_args!("s{server}'s clock is {ahead_ms} ms ahead"));
        self.change(server, |host| host.skew_ms = ahead_ms);
    }

    /// Makes each of the server's syncs take up to `lag` longer, until the server is next started.
    pub fn slow_disk(&mut self, server: ServerId, lag: Duration) {
        self.trace_fault(format_args!("s{server}'s syncs are up to {lag:?} late"));
        self.change(server, |host| host.process.iter_mut().for_each(|process| process.storage.lag = lag));
    }

    /// Keeps the server from storing any further checkpoint for this long, or until it is next started.
    pub fn stall_checkpoints(&mut self, server: ServerId, time: Duration) {
        self.trace_fault(format_args!("s{server}'s checkpoints stall for {time:?}"));
        let until = keel_machine::Instant::default() + self.now() + time;
        self.change(server, |host| {
            host.process.iter_mut().for_each(|process| process.storage.checkpointer_free = until)
        });
    }

    /// Ends a stall of the server's checkpoints before its time.
    pub fn end_stall(&mut self, server: ServerId) {
        self.trace_fault(format_args!("s{server}'s checkpoints go on"));
        for index in self.all_hosts_of(server) {
            let mut effects = Vec::new();
            self.hosts[index]
                .process
                .iter_mut()
                .for_each(|process| process.storage.hurry_checkpoints(&mut effects));
            self.take_effect(index, effects);
        }
    }

    /// Makes each of the server's prefetches take up to this long, until the server is next started.
    pub fn slow_prefetches(&mut self, server: ServerId, time: Duration) {
        self.change(server, |host| host.process.iter_mut().for_each(|process| process.prefetch_time = time));
    }

    /// Makes every sync take exactly the shape's `sync_time`, until a server is next started. By default a sync
    /// takes between half and all of that time.
    pub fn make_syncs_exact(&mut self) {
        self.hosts
            .iter_mut()
            .flat_map(|host| &mut host.process)
            .for_each(|process| process.storage.exact_syncs = true);
    }

    pub fn is_running(&self, server: ServerId) -> bool {
        self.hosts[server.0 as usize].process.is_some()
    }

    fn stop(&mut self, server: ServerId, power_cut: bool) {
        self.links.iter_mut().for_each(|links| links.disconnect(Node::Server(server)));
        let now = self.event_queue.now;
        self.change(server, |host| {
            if host.process.is_some() {
                host.stopped = now;
            }
            (host.process, host.paused, host.run) = (None, None, host.run + 1);
            host.disk.crash(power_cut, &mut host.rng);
        });
    }

    fn tell_primaries_of_closing(&mut self, closed: ServerId) {
        for (index, Host { server, run, .. }) in self.hosts.iter().enumerate() {
            if *server != closed
                && !self.network.cuts.contains(&(Node::Server(closed), Node::Server(*server)))
            {
                let [from, to] = [closed, *server].map(|it| self.directory.servers[&it].site);
                let delay =
                    self.directory.delay(from, to) + self.network.faults.delay + self.network.faults.jitter;
                let task = Task::Input(Part::Consensus, Input::Event(Event::Closed(closed)));
                self.event_queue.after(delay, SimEvent::Task { host: index, run: *run, task });
            }
        }
    }

    fn tell_users(&mut self, server: ServerId, up: bool) {
        (0..self.users.len())
            .for_each(|user| self.event_queue.after(LINK_NOTICE_DELAY, SimEvent::Link { user, server, up }));
    }
}

/// Faults of disks. `wipe`, `damage` and `roll_back` leave the server stopped. The others leave it running.
impl Sim {
    pub fn wipe(&mut self, server: ServerId) {
        self.kill(server);
        self.trace_fault(format_args!("s{server}'s disk is wiped"));
        self.suspects.damaged.insert(server);
        self.change(server, |host| host.disk = SimulatedDisk::default());
    }

    pub fn damage(&mut self, server: ServerId, damage: Damage) {
        self.kill(server);
        self.trace_fault(format_args!("s{server}'s disk is damaged: {damage:?}"));
        self.suspects.damaged.insert(server);
        // Damage to the log's last group looks like a write that a power cut tore, so the server may not notice
        // the loss.
        if damage == Damage::Log {
            self.suspects.forgetful.insert(server);
        }
        self.change(server, |host| host.disk.damage(damage, &mut host.rng));
    }

    pub fn roll_back(&mut self, Backup(server, disk): &Backup) {
        self.kill(*server);
        self.trace_fault(format_args!("s{server}'s disk is rolled back"));
        self.suspects.damaged.insert(*server);
        self.suspects.forgetful.insert(*server);
        self.change(*server, |host| host.disk = disk.copy());
    }

    /// Like [`Self::roll_back`], which stands for a snapshot of the device, but with no reboot.
    pub fn restore_files(&mut self, backup: &Backup) {
        self.roll_back(backup);
        self.change(backup.0, |host| host.disk.fall_short());
    }

    /// Makes the file `data/restored` on a server that is stopped.
    pub fn mark_as_restored(&mut self, server: ServerId) {
        self.trace_fault(format_args!("s{server}'s folder is marked as restored"));
        self.change(server, |host| host.disk.fall_short());
    }

    /// From now on a fork is a violation only within one era.
    pub fn allow_dropped_histories(&mut self) {
        self.vote_monitor.may_drop_histories = true;
    }

    pub(crate) fn may_drop_histories(&self) -> bool {
        self.vote_monitor.may_drop_histories
    }

    /// Makes the server's disk report that it is nearly full.
    pub fn fill_disk(&mut self, server: ServerId) {
        self.trace_fault(format_args!("s{server}'s disk is nearly full"));
        self.change(server, |host| host.disk.fill());
    }

    pub fn resize_disk(&mut self, server: ServerId, bytes: u64) {
        self.trace_fault(format_args!("s{server}'s disk now holds {bytes} bytes"));
        self.change(server, |host| host.disk.resize(bytes));
    }

    /// Drops one chunk from the disk, without telling the running server.
    pub fn drop_chunk(&mut self, server: ServerId, chunk: keel_proof::content::ChunkId) {
        self.trace_fault(format_args!("s{server}'s disk drops a chunk"));
        self.suspects.damaged.insert(server);
        self.change(server, |host| host.disk.drop_chunk(&chunk));
    }

    /// Drops every chunk from the disk, without telling the running server.
    pub fn drop_chunks(&mut self, server: ServerId) {
        self.trace_fault(format_args!("s{server}'s disk drops every chunk"));
        self.suspects.damaged.insert(server);
        self.change(server, |host| host.disk.drop_chunks());
    }

    /// As [`Damage::Chunks`], but the server runs on.
    pub fn rot_chunks(&mut self, server: ServerId) {
        self.trace_fault(format_args!("s{server}'s chunks rot"));
        self.suspects.damaged.insert(server);
        self.change(server, |host| host.disk.damage(Damage::Chunks, &mut host.rng));
    }

    /// Drops the Merkle nodes that contain this text, without telling the running server. Returns how many there
    /// were.
    pub fn drop_nodes_with(&mut self, server: ServerId, text: &str) -> usize {
        self.trace_fault(format_args!("s{server}'s disk drops the nodes with {text:?}"));
        self.suspects.damaged.insert(server);
        self.hosts[server.0 as usize].disk.drop_nodes_with(text)
    }

    /// Has every read of a Merkle node from the disk fail, or succeed again.
    pub fn hide_nodes(&mut self, server: ServerId, hides: bool) {
        self.trace_fault(format_args!("s{server}'s disk hides its nodes: {hides}"));
        self.change(server, |host| host.disk.hide_nodes(hides));
    }

    /// Copies the disk of a running server, as a power cut at this moment would leave it.
    pub fn back_up(&mut self, server: ServerId) -> Backup {
        self.trace_fault(format_args!("s{server}'s disk is backed up"));
        let disk = self.hosts[server.0 as usize].disk.copy();
        disk.crash(true, &mut self.rng);
        Backup(server, disk)
    }

    /// The bytes of a small version that the server has set aside, because a recovery dropped it.
    pub fn set_aside(
        &self,
        server: ServerId,
        key: &keel_proof::Key,
        number: keel_proof::VersionNumber,
    ) -> Option<keel_proof::Blob> {
        self.hosts[server.0 as usize].disk.set_aside_version(key, number)
    }

    /// Whether the server keeps this older version whole, for want of a later one (rule F10).
    pub fn has_fallback(
        &self,
        server: ServerId,
        key: &keel_proof::Key,
        number: keel_proof::VersionNumber,
    ) -> bool {
        self.hosts[server.0 as usize].disk.has_fallback(key, number)
    }

    pub fn has_set_anything_aside(&self, server: ServerId) -> bool {
        keel_machine::Disk::set_aside(&self.hosts[server.0 as usize].disk) > 0
    }

    /// The chunks that the server has set aside without their versions. Only a small version's count as listed.
    pub fn set_aside_chunks(&self, server: ServerId) -> Vec<keel_proof::Hash> {
        self.hosts[server.0 as usize].disk.set_aside_chunks()
    }

    /// Stops excusing the server for lost content: from now on the checkers treat its disk as sound.
    pub fn trust_disk_again(&mut self, server: ServerId) {
        self.trace_fault(format_args!("s{server} is whole again"));
        self.suspects.damaged.remove(&server);
    }
}

/// Faults of the network.
impl Sim {
    pub fn set_network_faults(&mut self, network_faults: NetworkFaults) {
        self.trace_fault(format_args!("{network_faults:?}"));
        self.network.faults = network_faults;
    }

    /// Changes a site's link to the other sites. `None` restores it. The shape must have links.
    pub fn degrade(&mut self, site: SiteId, link: Option<SiteLink>) {
        self.trace_fault(format_args!("the link of site {site} is {link:?}"));
        self.links.as_mut().expect("the shape has links").degrade(site, link);
    }

    /// Loses all that any of `from` sends to any of `to`.
    pub fn cut(&mut self, from: &[Node], to: &[Node]) {
        self.trace_fault(format_args!("{} cannot reach {}", names(from), names(to)));
        self.network.cuts.extend(from.iter().flat_map(|from| to.iter().map(|to| (*from, *to))));
    }

    /// Cuts these nodes off from all the others, in both directions.
    pub fn isolate(&mut self, side: &[Node]) {
        let others: Vec<_> = self.nodes().into_iter().filter(|node| !side.contains(node)).collect();
        self.cut(side, &others);
        self.cut(&others, side);
    }

    /// Loses each message for which `filter` returns true, given the sender and the receiver. A filter that always
    /// returns false can be used to watch the traffic.
    pub fn lose(&mut self, filter: impl FnMut(Node, Node, &Message) -> bool + 'static) {
        self.network.filters.push(Box::new(filter));
    }

    /// Undoes every cut and every filter.
    pub fn reconnect(&mut self) {
        self.trace_fault(format_args!("everyone can reach everyone"));
        self.network.cuts.clear();
        self.network.filters.clear();
    }

    /// Sends a message in the name of the server `from`, which counts as a liar from then on.
    pub fn forge(&mut self, from: ServerId, to: Node, message: Message) {
        self.suspects.liars.insert(from);
        let to = match to {
            Node::Server(server) => Peer::Server(server),
            Node::User(user) => Peer::Client(self.users[user].link),
        };
        self.send(Peer::Server(from), None, to, message);
    }

    /// Sends a message on a user's connection, without the user's client knowing of it.
    pub fn inject_from_user(&mut self, user: usize, to: ServerId, message: Message) {
        self.send(Peer::Client(self.users[user].link), None, Peer::Server(to), message);
    }

    /// Breaks all of a user's connections, and makes new ones.
    pub fn redial(&mut self, user: usize) {
        self.trace_fault(format_args!("u{user} redials"));
        self.links.iter_mut().for_each(|links| links.disconnect(Node::User(user)));
        let old = self.users[user].link;
        self.users[user].link.number += self.users.len() as u64;
        for host in 0..self.hosts.len() {
            for part in [Part::Consensus, Part::Reads, Part::Chunks] {
                self.run_task(host, Task::Input(part, Input::Gone(old)));
            }
        }
        for server in self.shape.servers() {
            for up in [false, self.is_running(server)] {
                self.event_queue.after(Duration::ZERO, SimEvent::Link { user, server, up });
            }
        }
    }
}

/// Byzantine faults.
impl Sim {
    /// Makes these servers collude in the attack from now on, also after restarts. Returns a counter of each one's
    /// actions.
    pub fn attack(&mut self, servers: &[ServerId], attack: Attack) -> Vec<Tally> {
        let accomplices: BTreeSet<_> = servers.iter().copied().collect();
        let writer = key("user", self.auditor() as u32);
        let writers = self.projects.iter().map(|project| (*project, writer.clone())).collect();
        let campaign = Campaign { attack, window: Time(0)..Time(u64::MAX), accomplices, writers };
        let mut tallies = Vec::new();
        for &server in servers {
            self.trace_fault(format_args!("s{server} attacks: {attack:?}"));
            self.suspects.liars.insert(server);
            self.change(server, |host| tallies.push(host.adversary.plan(campaign.clone())));
        }
        tallies
    }

    /// From now on `audience` talks to the second of every pair of twins, and everyone else to the first.
    pub fn split_twins(&mut self, audience: &[Node]) {
        let twins: Vec<_> = self.shape.twins.iter().copied().map(Node::Server).collect();
        self.trace_fault(format_args!("the twins of {} talk to {}", names(&twins), names(audience)));
        let others = self.nodes().into_iter().filter(|node| !audience.contains(node));
        let first_reach: BTreeSet<_> = others.chain(twins.clone()).collect();
        let second_reach: BTreeSet<_> = audience.iter().copied().chain(twins).collect();
        for &server in &self.shape.twins {
            self.suspects.liars.insert(server);
            let (first, second) = self.hosts_of(server);
            self.hosts[first].reach = Reach::Only(Side::First, first_reach.clone());
            self.hosts[second.expect("it has a twin")].reach =
                Reach::Only(Side::Second, second_reach.clone());
        }
    }

    pub fn is_liar(&self, server: ServerId) -> bool {
        self.suspects.liars.contains(&server)
    }
}

impl Sim {
    pub(super) fn all_hosts_of(&self, server: ServerId) -> Vec<usize> {
        let (first, twin) = self.hosts_of(server);
        twin.into_iter().chain([first]).collect()
    }

    fn change(&mut self, server: ServerId, change: impl FnMut(&mut Host)) {
        self.hosts.iter_mut().filter(|host| host.server == server).for_each(change);
    }

    /// Prints a fault in the trace.
    pub(crate) fn trace_fault(&self, fault: std::fmt::Arguments) {
        self.say(Detail::Faults, format_args!("** {fault}"));
    }
}

fn names(nodes: &[Node]) -> String {
    nodes.iter().map(Node::to_string).collect::<Vec<_>>().join(" ")
}
