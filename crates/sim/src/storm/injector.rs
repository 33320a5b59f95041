//! Injects the faults of a storm, and undoes each after a random time.
//!
//! Any number of servers may be stopped, paused, slowed, cut off or given a wrong clock, and secondaries may do
//! anything. At most f primaries lie or have a bad disk. A wiped primary stops counting against f once it votes
//! again and has its content back. Any other faulty primary counts for the rest of the run.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_adversary::Attack;
use keel_proof::{Key, ServerId, SiteId};
use keel_wire::consensus::{ToConsensus, ToMember};
use keel_wire::{Lane, Message};

use super::upgrade;
use crate::{Backup, Damage, Identity, NetworkFaults, Node, SeededRng, Sim, SiteLink, key};

/// How often one server may lose its vote log. A ring doubles the wait for each new voting key that a server asks
/// for, so further losses would outlast the run.
const LOST_LOGS: u32 = 2;
/// The most splits in one storm.
const SPLITS: usize = 3;
/// The size of a disk that is no longer full.
const LARGE_DISK: u64 = 1 << 40;

pub struct FaultInjector {
    pub done: usize,
    /// The kinds of fault that this storm draws from. Each seed leaves out some kinds, so that the others coincide
    /// more often.
    kinds: Vec<Kind>,
    /// The primaries that count against f. The value is the time of the wipe, if a wipe is a primary's only fault.
    faulty: BTreeMap<ServerId, Option<Duration>>,
    lost_logs: BTreeMap<ServerId, u32>,
    backups: BTreeMap<ServerId, Backup>,
    undos: Vec<(Duration, Undo)>,
    /// When each server's stalls of checkpoints end by themselves.
    stalls: BTreeMap<ServerId, Duration>,
    /// Whether the order to raise the level may have been given, so that no server may go back.
    is_finishing: bool,
    rng: SeededRng,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    NetworkFaults,
    Partition,
    Selective,
    Crash,
    Blackout,
    Pause,
    Clock,
    SlowDisk,
    FullDisk,
    LateCheckpoints,
    Redial,
    Wipe,
    RollBack,
    Damage,
    Attack,
    Forge,
    Degrade,
    Twins,
    Move,
    Split,
    OtherBuild,
    Finish,
}

enum Undo {
    NetworkFaults,
    Reconnect,
    Start(ServerId),
    Resume(ServerId),
    Clock(ServerId),
    SlowDisk(ServerId),
    FullDisk(ServerId),
    Degrade(SiteId),
    SplitTwins(Vec<Node>),
}

impl FaultInjector {
    pub fn new(sim: &mut Sim, faults: Faults, mut rng: SeededRng) -> Self {
        let kinds = Self::draw_kinds(sim, faults, &mut rng);
        if kinds.contains(&Kind::Forge) {
            sim.start_eavesdropping();
        }
        let faulty = sim.shape.twins.iter().map(|twin| (*twin, None)).collect();
        let (lost_logs, backups, undos, stalls) = Default::default();
        let mut injector =
            Self { done: 0, kinds, faulty, lost_logs, backups, undos, stalls, is_finishing: false, rng };
        if faults == Faults::Forgeries {
            let liar = injector.rng.pick(&sim.shape.primaries());
            injector.forge(sim, liar);
        }
        injector
    }

    fn draw_kinds(sim: &Sim, faults: Faults, rng: &mut SeededRng) -> Vec<Kind> {
        use Kind::*;
        let moves = sim.shape.spares.iter().take(2).flat_map(|_| [Move; 2]);
        if faults == Faults::Forgeries {
            return moves.chain([Split, Split, Crash, Crash, Partition]).collect();
        }
        let all = [
            NetworkFaults,
            Partition,
            Selective,
            Crash,
            Blackout,
            Pause,
            Clock,
            SlowDisk,
            Redial,
            Wipe,
            RollBack,
            Damage,
            Attack,
        ];
        let mut kinds = rng.some(45, all.into_iter().chain([Attack, RollBack, Selective]));
        kinds.push(if sim.shape.twins.is_empty() { rng.pick(&[Crash, Partition]) } else { Twins });
        kinds.extend(moves);
        kinds.extend(rng.some(30, [Split]).repeat(2));
        kinds.extend(rng.some(40, [Forge]).repeat(2));
        kinds.extend(sim.shape.links.map(|_| Degrade));
        if faults == Faults::FullDisks {
            kinds.extend([FullDisk, FullDisk, FullDisk, LateCheckpoints]);
        }
        if faults == Faults::Upgrades {
            kinds.extend([OtherBuild].repeat(kinds.len()));
            kinds.extend([Finish].repeat(kinds.len() / 5));
        }
        kinds
    }

    /// Starts one fault. Most faults are brief, and none lasts much longer than `longest`.
    pub fn inject(&mut self, sim: &mut Sim, longest: Duration) {
        let most = self.rng.pick(&[longest / 50, longest / 10, longest / 4, longest / 4, longest]);
        let until = sim.now() + self.rng.up_to(most);
        let victim = self.victim(sim);
        let undos = match self.rng.pick(&self.kinds) {
            Kind::NetworkFaults => self.impair_network(sim),
            Kind::Partition => self.partition(sim, victim),
            Kind::Selective => self.lose_one_kind(sim),
            Kind::Crash => vec![self.crash(sim, victim)],
            Kind::Blackout => {
                let chance = self.rng.pick(&[50, 100]);
                let victims = self.rng.some(chance, sim.shape.servers());
                victims.into_iter().map(|server| self.crash(sim, server)).collect()
            }
            Kind::Pause => {
                sim.pause(victim);
                vec![Undo::Resume(victim)]
            }
            Kind::Clock => {
                let most = self.rng.pick(&[300, 1400, 2900, 6000]);
                sim.set_clock(victim, self.rng.within(0..2 * most) as i64 - most as i64);
                vec![Undo::Clock(victim)]
            }
            Kind::SlowDisk => self.slow_disks(sim),
            Kind::FullDisk => self.fill_disks(sim, victim),
            Kind::LateCheckpoints => {
                sim.stall_checkpoints(victim, most);
                let end = self.stalls.entry(victim).or_default();
                *end = (*end).max(sim.now() + most);
                Vec::new()
            }
            Kind::Redial => {
                sim.redial(self.rng.below(sim.auditor()));
                Vec::new()
            }
            kind @ (Kind::Wipe | Kind::RollBack | Kind::Damage) => {
                let victim = self.faulty_within_f(sim, victim);
                self.damage_disk(sim, victim, kind).into_iter().collect()
            }
            Kind::Attack => self.attack(sim, victim),
            Kind::Forge => self.forge(sim, victim),
            Kind::Degrade => self.degrade(sim, victim),
            Kind::Twins => self.split_twins(sim),
            Kind::Move => self.move_seats(sim),
            Kind::Split => self.split(sim),
            Kind::OtherBuild if self.is_finishing => vec![self.crash(sim, victim)],
            Kind::OtherBuild => {
                let victims = [vec![victim], self.rng.some(30, sim.shape.servers())].concat();
                victims.iter().for_each(|server| upgrade::install_other_build(sim, *server));
                victims.into_iter().map(Undo::Start).collect()
            }
            Kind::Finish => {
                self.is_finishing = true;
                upgrade::begin_to_finish(sim);
                Vec::new()
            }
        };
        self.done += 1;
        let undos: Vec<_> = undos.into_iter().map(|undo| (until + self.rng.millis(0..200), undo)).collect();
        self.undos.extend(undos);
    }

    /// Has the operator begin a move or a split. Some servers may miss the messages of one kind from then on.
    pub fn end_an_epoch(&mut self, sim: &mut Sim) {
        sim.operate(async |_| {});
        sim.run_for(Duration::from_millis(50));
        let mut undos = if self.rng.percent(50) { self.move_seats(sim) } else { self.split(sim) };
        if self.rng.percent(20) {
            undos.extend(self.lose_one_kind(sim));
        }
        self.undos.extend(undos.into_iter().map(|undo| (sim.now(), undo)));
    }

    /// The primaries that count against f.
    pub fn faulty(&self) -> BTreeSet<ServerId> {
        self.faulty.keys().copied().collect()
    }

    pub fn next_undo(&self) -> Option<Duration> {
        self.undos.iter().map(|(at, _)| *at).min()
    }

    pub fn undo_due(&mut self, sim: &mut Sim) {
        let now = sim.now();
        self.undos.extract_if(.., |(at, _)| *at <= now).for_each(|(_, undo)| undo.apply(sim));
    }

    /// Undoes every fault that is still active, except the attacks.
    pub fn end(self, sim: &mut Sim) {
        let now = sim.now();
        self.stalls.into_iter().filter(|(_, end)| now < *end).for_each(|(server, _)| sim.end_stall(server));
        self.undos.into_iter().for_each(|(_, undo)| undo.apply(sim));
        // A rollback brings back the size that the disk had when it was backed up, perhaps after that fault's undo.
        for server in self.backups.into_keys() {
            if sim.disk_size(server).is_some_and(|bytes| bytes < LARGE_DISK) {
                Undo::FullDisk(server).apply(sim);
            }
        }
    }

    /// A random server, which is often a leader.
    fn victim(&mut self, sim: &Sim) -> ServerId {
        if self.rng.percent(40) {
            sim.leader(self.rng.pick(&sim.rings()[1..]))
        } else {
            self.rng.pick(&sim.shape.servers())
        }
    }

    /// Picks the server to make faulty: `wanted` if that keeps the faulty primaries within f, or else a primary
    /// that is faulty already.
    fn faulty_within_f(&mut self, sim: &mut Sim, wanted: ServerId) -> ServerId {
        let whole = |server: &ServerId, wiped: &mut Option<Duration>| {
            wiped.is_some_and(|at| sim.has_voted_since(*server, at) && sim.holds_all(*server))
        };
        let healed: Vec<_> = self.faulty.extract_if(.., whole).collect();
        healed.into_iter().for_each(|(server, _)| sim.trust_disk_again(server));
        if !sim.shape.primaries().contains(&wanted) || self.faulty.contains_key(&wanted) {
            return wanted;
        }
        if self.faulty.len() < sim.shape.faults {
            self.faulty.insert(wanted, Some(sim.now()));
            return wanted;
        }
        self.rng.pick(&self.faulty.keys().copied().collect::<Vec<_>>())
    }

    fn crash(&mut self, sim: &mut Sim, server: ServerId) -> Undo {
        if self.rng.percent(60) {
            sim.cut_power(server)
        } else {
            sim.kill(server)
        }
        Undo::Start(server)
    }

    fn slow_disks(&mut self, sim: &mut Sim) -> Vec<Undo> {
        let (lag, victims) = (self.rng.millis(20..600), self.rng.some(60, sim.shape.servers()));
        victims.iter().for_each(|server| sim.slow_disk(*server, lag));
        victims.into_iter().map(Undo::SlowDisk).collect()
    }

    /// Leaves some disks with no space, or with little. A disk's reserve is a tenth of it.
    fn fill_disks(&mut self, sim: &mut Sim, first: ServerId) -> Vec<Undo> {
        let chance = self.rng.pick(&[0, 30, 100]);
        let victims = [vec![first], self.rng.some(chance, sim.shape.servers())].concat();
        for server in &victims {
            let used = sim.disk_used(*server);
            sim.resize_disk(*server, used + self.rng.pick(&[0, used / 100, used / 20, used / 9 + 200_000]));
        }
        victims.into_iter().map(Undo::FullDisk).collect()
    }

    /// Has the operator replace the members at the sites that have a spare. The job may fail, or never end.
    fn move_seats(&mut self, sim: &mut Sim) -> Vec<Undo> {
        if !sim.is_operating() || self.rng.percent(10) {
            let mut leavers = sim.members(self.rng.pick(&sim.rings()));
            leavers.retain(|server| sim.shape.spares.contains(&sim.directory.servers[server].site));
            // A storm of disasters has a spare at every site.
            if leavers.len() > 2 {
                leavers = vec![self.rng.pick(&leavers)];
            }
            sim.trace_fault(format_args!("the operator replaces {leavers:?}"));
            sim.operate(async move |operator| {
                let moves = operator.plan_replacement(&operator.survey().await, &leavers)?;
                operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
            });
        }
        Vec::new()
    }

    /// Has the operator split a ring, at its middle or at one of the load's files. The job may fail, or be
    /// interrupted. Half the time a member crashes as the job begins, and so may learn of the split only
    /// afterwards.
    fn split(&mut self, sim: &mut Sim) -> Vec<Undo> {
        if sim.rings().len() < sim.shape.rings().len() + SPLITS
            && (!sim.is_operating() || self.rng.percent(30))
        {
            let ring = self.rng.pick(&sim.rings()[1..]);
            let file = format!("file{}", self.rng.below(6));
            let at = Some(Key::new(sim.projects[ring.founded().0 as usize - 1], file))
                .filter(|_| self.rng.percent(50));
            sim.trace_fault(format_args!("the operator splits ring {ring} at {at:?}"));
            sim.operate(async move |operator| {
                let split = operator.plan_split(&operator.survey().await, ring, at)?;
                let split = keel_proof::Split { by_name: true, ..split };
                operator.split(&vec![key("administrator", 0)], &[split]).await
            });
            if self.rng.percent(50) {
                let absentee = self.rng.pick(&sim.members(ring));
                return vec![self.crash(sim, absentee)];
            }
        }
        Vec::new()
    }

    fn impair_network(&mut self, sim: &mut Sim) -> Vec<Undo> {
        sim.set_network_faults(NetworkFaults {
            delay: Duration::ZERO,
            loss_percent: self.rng.pick(&[0, 1, 5, 25]),
            duplicate_percent: self.rng.pick(&[0, 5, 30]),
            jitter: Duration::from_millis(self.rng.pick(&[0, 10, 60, 400])),
            straggler_percent: self.rng.pick(&[0, 1, 10]),
        });
        vec![Undo::NetworkFaults]
    }

    fn degrade(&mut self, sim: &mut Sim, victim: ServerId) -> Vec<Undo> {
        let (site, mbit_s) =
            (sim.directory.servers[&victim].site, self.rng.pick(&[None, Some(100), Some(10), Some(2)]));
        sim.degrade(site, Some(SiteLink { mbit_s, loss_percent: self.rng.pick(&[0.0, 1.0, 10.0]) }));
        vec![Undo::Degrade(site)]
    }

    fn partition(&mut self, sim: &mut Sim, victim: ServerId) -> Vec<Undo> {
        let chance = self.rng.pick(&[0, 20, 50]);
        let (side, others): (Vec<_>, Vec<_>) = sim
            .nodes()
            .into_iter()
            .partition(|node| *node == Node::Server(victim) || self.rng.percent(chance));
        let others = if self.rng.percent(30) { self.rng.some(50, others) } else { others };
        let way = self.rng.below(4);
        if way != 0 {
            sim.cut(&side, &others);
        }
        if way != 1 {
            sim.cut(&others, &side);
        }
        vec![Undo::Reconnect]
    }

    /// Connects each copy of the twins to a different part of the cluster. It may then partition the two parts, or
    /// stall agreement and swap the parts.
    fn split_twins(&mut self, sim: &mut Sim) -> Vec<Undo> {
        let (audience, others) = sim.nodes().into_iter().partition::<Vec<_>, _>(|_| self.rng.percent(50));
        sim.split_twins(&audience);
        match self.rng.below(3) {
            0 => Vec::new(),
            1 => Self::partition_along(sim, &audience),
            _ => {
                self.undos.push((sim.now() + self.rng.millis(20..400), Undo::SplitTwins(others)));
                self.lose_one_kind(sim)
            }
        }
    }

    /// Cuts the honest nodes in `audience` off from the other honest nodes.
    fn partition_along(sim: &mut Sim, audience: &[Node]) -> Vec<Undo> {
        let honest =
            sim.nodes().into_iter().filter(|node| !matches!(node, Node::Server(id) if sim.is_liar(*id)));
        let (side, others): (Vec<_>, Vec<_>) = honest.partition(|node| audience.contains(node));
        sim.cut(&side, &others);
        sim.cut(&others, &side);
        vec![Undo::Reconnect]
    }

    /// Drops one class of message on the way to some servers. That stops agreement at one particular step, which
    /// random loss rarely does.
    fn lose_one_kind(&mut self, sim: &mut Sim) -> Vec<Undo> {
        type Class = (&'static str, fn(&ToMember) -> bool);
        const CLASSES: [Class; 5] = [
            ("proposals", |it| matches!(it, ToMember::Propose { .. })),
            ("prepares", |it| matches!(it, ToMember::Vote(vote) if vote.phase == keel_proof::Phase::Prepare)),
            ("commits", |it| matches!(it, ToMember::Vote(vote) if vote.phase == keel_proof::Phase::Commit)),
            ("new views", |it| matches!(it, ToMember::NewView(_) | ToMember::ViewChange { .. })),
            ("sync info", |it| matches!(it, ToMember::SyncInfo(_))),
        ];
        let (name, in_class) = self.rng.pick(&CLASSES);
        let (chance, bulk) = (self.rng.pick(&[40, 75, 100]), self.rng.percent(30));
        let deaf = self.rng.some(chance, sim.shape.servers().into_iter().map(Node::Server));
        sim.trace_fault(format_args!("{deaf:?} get no {name}{}", if bulk { " and no bulk" } else { "" }));
        sim.lose(move |_, to, message| {
            let in_class =
                matches!(message, Message::Consensus(ToConsensus::Member { message, .. }) if in_class(message));
            deaf.contains(&to) && (in_class || bulk && message.lane() == Lane::Bulk)
        });
        vec![Undo::Reconnect]
    }

    fn damage_disk(&mut self, sim: &mut Sim, victim: ServerId, kind: Kind) -> Option<Undo> {
        let lost_logs = self.lost_logs.entry(victim).or_default();
        let wiped = matches!(kind, Kind::Wipe).then(|| sim.now());
        self.faulty.entry(victim).and_modify(|since| *since = since.and(wiped));
        match (kind, self.backups.get(&victim)) {
            (Kind::RollBack, None) => {
                self.backups.insert(victim, sim.back_up(victim));
                return None;
            }
            (Kind::Wipe, _) if *lost_logs < LOST_LOGS => sim.wipe(victim),
            (Kind::RollBack, Some(backup)) if *lost_logs < LOST_LOGS => sim.roll_back(backup),
            _ if *lost_logs < LOST_LOGS && self.rng.percent(25) => sim.damage(victim, Damage::Log),
            _ => {
                sim.damage(victim, self.rng.pick(&[Damage::Chunks, Damage::Nodes, Damage::Index]));
                self.faulty.entry(victim).and_modify(|since| *since = None);
                return Some(Undo::Start(victim));
            }
        }
        *lost_logs += 1;
        Some(Undo::Start(victim))
    }

    fn attack(&mut self, sim: &mut Sim, first: ServerId) -> Vec<Undo> {
        let delay = self.rng.millis(20..800);
        let attack = self.rng.pick(&[
            Attack::Silent,
            Attack::Lie,
            Attack::Lie,
            Attack::Equivocate,
            Attack::Equivocate,
            Attack::ReplayOld,
            Attack::SlowLeader { delay: None },
            Attack::SlowLeader { delay: Some(delay) },
            Attack::RashLeader,
            Attack::Censor,
            Attack::CrowdOut,
            Attack::Starve,
            Attack::FalseBusy,
            Attack::ImitateCongestion,
            Attack::FillOwnLink,
            Attack::SlowFeed { delay },
            Attack::Mutate,
            Attack::Mutate,
            Attack::Backdate,
            Attack::FalseSizes,
            Attack::WithholdCommits,
            Attack::HideStamps,
            Attack::FeignHealth,
            Attack::FeignSickness,
        ]);
        let liars = self.pick_liars(sim, first);
        sim.attack(&liars, attack);
        Vec::new()
    }

    fn forge(&mut self, sim: &mut Sim, first: ServerId) -> Vec<Undo> {
        let servers = self.pick_liars(sim, first).into_iter().map(Identity::Server);
        sim.forge_as(&Vec::from_iter(servers.chain([Identity::Writer, Identity::Stranger])));
        Vec::new()
    }

    /// Picks the servers that lie from now on: `first` if f allows it, and some others.
    fn pick_liars(&mut self, sim: &mut Sim, first: ServerId) -> Vec<ServerId> {
        let mut liars = Vec::new();
        for wanted in [first].into_iter().chain(self.rng.some(30, sim.shape.servers())) {
            let server = self.faulty_within_f(sim, wanted);
            self.faulty.entry(server).and_modify(|since| *since = None);
            if !liars.contains(&server) {
                liars.push(server);
            }
        }
        liars
    }
}

impl Undo {
    fn apply(self, sim: &mut Sim) {
        match self {
            Self::NetworkFaults => sim.set_network_faults(NetworkFaults::default()),
            Self::SplitTwins(audience) => sim.split_twins(&audience),
            Self::Reconnect => sim.reconnect(),
            Self::Start(server) => sim.start(server),
            Self::Resume(server) => sim.resume(server),
            Self::Clock(server) => sim.set_clock(server, 0),
            Self::Degrade(site) => sim.degrade(site, None),
            Self::FullDisk(server) => sim.resize_disk(server, LARGE_DISK),
            Self::SlowDisk(server) => sim.slow_disk(server, Duration::ZERO),
        }
    }
}

/// Which kinds of fault a storm has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Faults {
    /// Each seed draws about half of all kinds.
    #[default]
    Any,
    /// Forged messages from the start, while rings split and change members, and crashed servers miss the changes.
    Forgeries,
    /// As `any`. Then a site is lost with f more members, often in a move or a split, and the operator recovers.
    Disasters,
    /// A member leaves just after it signed for large files, amid lags, splits and restarts. Then as `any`.
    Handovers,
    /// As `any`, and disks are nearly full, or checkpoints late, for a while.
    FullDisks,
    /// As `any`, while servers move between this build and that of the made-up next level. At some time the level is raised.
    Upgrades,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Detail, Shape};

    #[test]
    fn a_disk_that_a_rollback_has_made_small_again_is_large_once_the_faults_end() {
        let (sim, server) = (&mut Sim::new(1, Shape::tolerating(1), Detail::Nothing), ServerId(0));
        let mut injector = FaultInjector::new(sim, Faults::FullDisks, SeededRng::new(1));
        sim.resize_disk(server, 1000);
        // The first of these only makes the backup.
        injector.damage_disk(sim, server, Kind::RollBack);
        Undo::FullDisk(server).apply(sim);
        injector.damage_disk(sim, server, Kind::RollBack);
        assert_eq!(sim.disk_size(server), Some(1000));
        injector.end(sim);
        assert_eq!(sim.disk_size(server), Some(LARGE_DISK));
    }
}
