//! Measures how a fault of the secondaries, or of the members that feed them, slows a steady load of plain reads.
//!
//! Each of the lab's eight sites has four secondaries and one reader, and the last site has no member. A site
//! ranks its secondaries for each ring, and a fault hits the same ranks at every site.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use keel_adversary::Attack;
use keel_client::core::{Recency, Session};
use keel_proof::{Condition, Query, ServerId, SiteId};
use keel_wire::reads::{Read, ToReads};
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

use super::figures::{ONSET, p99, wait};
use super::{HOME, JITTER, RING, WARM_UP};
use crate::{Ask, CallId, Detail, NetworkFaults, Node, Shape, Sim, Told, key};

const SECONDARIES_A_SITE: usize = 4;
const FILES: usize = 100;
const TICK: Duration = Duration::from_millis(20);
/// In each tick there is one save, one survey of the servers, and this many reads.
const READS_A_TICK: u32 = 16;
const PLAIN: Recency = Recency::Within(Duration::from_secs(5));

/// The limit on a read's wait, and on the time that a save takes to reach a secondary.
const BAR: Duration = Duration::from_millis(200);

/// How long a parent may save up pushes for a follower that nobody reads (rule Q10).
const SLOW_PACE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq)]
enum Followers {
    Read,
    Unread,
}

/// The servers that the fault hits.
#[derive(Clone, Copy, Debug)]
pub enum Victims {
    /// This many of each site's secondaries, in the order in which clients ask them. The first two follow the
    /// ring.
    First(usize),
    /// Two members that do not lead. One of them feeds the site that has no member.
    Members,
}

#[derive(Clone, Copy, Debug)]
pub enum Harm {
    Kill,
    Pause,
    Wipe,
    Attack(Attack),
}

#[derive(Clone, Copy, Debug)]
pub struct CacheTrial {
    pub victims: Victims,
    pub harm: Harm,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct CacheFigures {
    /// The p99 wait at the worst site that has a member. This figure and the next two cover the reads that began
    /// after the onset.
    pub wait_with_member: Duration,
    pub wait_without_member: Duration,
    pub percent_from_members: usize,
    /// How long after the fault a healthy follower last trailed the ring by more than `BAR`.
    pub current_after: Duration,
}

/// For each server, the age of the header that it served when it was last asked for its status.
type Ages = Rc<RefCell<BTreeMap<ServerId, Duration>>>;

impl CacheTrial {
    pub fn all() -> Vec<Self> {
        let slow = |ms| Harm::Attack(Attack::SlowFeed { delay: Duration::from_millis(ms) });
        let attacks = [Attack::Silent, Attack::Lie, Attack::ReplayOld, Attack::Censor, Attack::FalseBusy];
        let harms =
            [Harm::Kill, Harm::Pause, slow(300), slow(1500)].into_iter().chain(attacks.map(Harm::Attack));
        let victims = [Victims::First(1), Victims::First(2), Victims::Members];
        let some = victims.into_iter().flat_map(|victims| harms.clone().map(move |harm| (victims, harm)));
        let whole = [Harm::Kill, Harm::Wipe, Harm::Attack(Attack::Silent), Harm::Attack(Attack::Lie)];
        let rows = some.chain(whole.map(|harm| (Victims::First(SECONDARIES_A_SITE), harm)));
        let healthy = (Victims::First(0), Harm::Kill);
        [healthy].into_iter().chain(rows).map(|(victims, harm)| Self { victims, harm }).collect()
    }

    /// Whether the figures meet the bar. If members fail, content has to come from another site, so the wait has
    /// no limit.
    pub fn is_met_by(self, figures: CacheFigures) -> bool {
        let wait = figures.wait_with_member.max(figures.wait_without_member);
        (wait <= BAR || matches!(self.victims, Victims::Members)) && figures.current_after <= ONSET
    }

    /// The worse figures of two runs: one in which the followers are all read, and one in which only the load reads.
    pub fn run(self, home: &str, length: Duration, seed: u64) -> CacheFigures {
        self.run_with(Followers::Read, home, length, seed).worst(self.run_with(
            Followers::Unread,
            home,
            length,
            seed,
        ))
    }

    fn run_with(self, demand: Followers, home: &str, length: Duration, seed: u64) -> CacheFigures {
        let mut shape = Shape { memberless: 1, ..Shape::tidewater(home) };
        shape.secondaries = sites(&shape).flat_map(|site| [site; SECONDARIES_A_SITE]).collect();
        let mut sim = Sim::new(seed, shape, Detail::Nothing);
        sim.set_network_faults(NetworkFaults { jitter: JITTER, ..NetworkFaults::default() });
        let ages = listen_to_surveys(&mut sim);
        let followers = Victims::First(2).among(&sim);
        while sim.now() < WARM_UP + ONSET {
            if demand == Followers::Read {
                keep_awake(&mut sim, &followers);
            }
            tick(&mut sim);
        }

        let (began, victims) = (sim.now(), self.victims.among(&sim));
        self.harm.inject(&mut sim, &victims);
        let spared = |server: &ServerId| !victims.contains(server) || matches!(self.harm, Harm::Wipe);
        let watched: Vec<_> = followers.into_iter().filter(spared).collect();
        let mut current_after = Duration::ZERO;
        while sim.now() < began + length {
            for server in sim.shape.primaries().iter().chain(&watched) {
                sim.inject_from_user(sim.auditor(), *server, Message::Reads(ToReads::GetStatus(Tag(0))));
            }
            // Readers come to the unread followers at the end, and must soon find them as current as any.
            let left = began + length - sim.now();
            if demand == Followers::Read || left <= 2 * BAR {
                keep_awake(&mut sim, &watched);
            }
            tick(&mut sim);
            let bar = if demand == Followers::Read || left <= BAR { BAR } else { BAR + SLOW_PACE };
            if trailing(&ages.borrow(), &watched) > bar {
                current_after = sim.now() - began;
            }
        }
        (0..sim.history.calls.len()).for_each(|call| _ = sim.wait(CallId(call)));
        assert_eq!(sim.check(), Ok(()), "{self}");
        CacheFigures { current_after, ..CacheFigures::of_reads(&sim, began + ONSET) }
    }
}

fn sites(shape: &Shape) -> impl Iterator<Item = SiteId> + use<> {
    (0..shape.all_sites() as u16).map(SiteId)
}

fn tick(sim: &mut Sim) {
    let any_file = |sim: &mut Sim| {
        let number = sim.rng.below(FILES);
        sim.file(&format!("file{number}"))
    };
    let user = if sim.rng.percent(80) { HOME.0 as usize } else { sim.rng.below(sim.auditor()) };
    let save = Ask::Save(any_file(sim), sim.rng.bytes(64).into(), Condition::Always);
    sim.ask(user, save);
    for _ in 0..READS_A_TICK {
        let (user, read) = (sim.rng.below(sim.auditor()), Ask::read(any_file(sim), PLAIN));
        sim.ask(user, read);
        sim.run_for(TICK / READS_A_TICK);
    }
}

/// Reads at each of these servers often enough that it replays.
fn keep_awake(sim: &mut Sim, servers: &[ServerId]) {
    let (user, turn) = (sim.auditor(), (sim.now().as_millis() / TICK.as_millis()) as usize);
    let session =
        Session::new(key("user", user as u32), sim.directory.cluster, &key("link", user as u32).public());
    for server in servers.iter().skip(turn % 2).step_by(2) {
        let read = Read {
            tag: Tag(0),
            delegation: session.delegation(),
            ring: RING,
            epoch: Default::default(),
            floor: Default::default(),
            not_before: Default::default(),
            nonce: None,
            query: Query::Latest(sim.file("absent")),
            span: None,
            patience_ms: u16::MAX,
            held: Default::default(),
        };
        sim.inject_from_user(user, *server, Message::Reads(ToReads::Read(Box::new(read))));
    }
}

/// Intercepts the servers' replies to status requests, and keeps the ages that they report up to date.
fn listen_to_surveys(sim: &mut Sim) -> Ages {
    let ages = Ages::default();
    let heard = Rc::clone(&ages);
    sim.lose(move |from, _, message| {
        let (Node::Server(server), Message::Reply(_, Reply::Holdings(holdings))) = (from, message) else {
            return false;
        };
        let served = holdings.rings.iter().find(|held| held.ring == RING).and_then(|held| held.served);
        heard
            .borrow_mut()
            .insert(server, served.map_or(Duration::MAX, |(_, stamp)| holdings.clock.since(stamp)));
        true
    });
    ages
}

/// By how much the stalest of `servers` trails the most current server in the cluster.
fn trailing(ages: &BTreeMap<ServerId, Duration>, servers: &[ServerId]) -> Duration {
    let oldest = servers.iter().filter_map(|server| ages.get(server)).max();
    oldest.zip(ages.values().min()).map_or(Duration::ZERO, |(oldest, newest)| *oldest - *newest)
}

impl Victims {
    fn among(self, sim: &Sim) -> Vec<ServerId> {
        match self {
            Self::First(count) => sites(&sim.shape)
                .flat_map(|site| sim.directory.placement(site).ranked(RING)[..count].to_vec())
                .collect(),
            Self::Members => {
                let memberless = SiteId(sim.shape.sites() as u16);
                let mut members = sim.directory.rings[&RING].members[1..].to_vec();
                members.sort_by_key(|member| sim.directory.delay(memberless, member.site));
                [members[0].server, members[members.len() - 1].server].into()
            }
        }
    }
}

impl Harm {
    fn inject(self, sim: &mut Sim, victims: &[ServerId]) {
        match self {
            Self::Kill => victims.iter().for_each(|server| sim.kill(*server)),
            Self::Pause => victims.iter().for_each(|server| sim.pause(*server)),
            Self::Wipe => victims.iter().for_each(|server| {
                sim.wipe(*server);
                sim.start(*server);
            }),
            Self::Attack(attack) => _ = sim.attack(victims, attack),
        }
    }
}

impl CacheFigures {
    fn of_reads(sim: &Sim, since: Duration) -> Self {
        let settled = sim.history.calls.iter().filter(|call| call.began.at >= since);
        let reads = settled.filter(|call| call.ask.recency().is_some());
        let wait_at = |site| p99(reads.clone().filter(|call| call.user == site).map(wait));
        let members = sim.shape.primaries();
        let from_members = reads.clone().filter(
            |call| matches!(call.told(), Some(Told::Found(found, _)) if members.contains(&found.server)),
        );
        Self {
            wait_with_member: (0..sim.shape.sites()).map(wait_at).max().unwrap_or_default(),
            wait_without_member: wait_at(sim.shape.sites()),
            percent_from_members: 100 * from_members.count() / reads.count(),
            current_after: Duration::ZERO,
        }
    }

    pub fn worst(self, other: Self) -> Self {
        Self {
            wait_with_member: self.wait_with_member.max(other.wait_with_member),
            wait_without_member: self.wait_without_member.max(other.wait_without_member),
            percent_from_members: self.percent_from_members.max(other.percent_from_members),
            current_after: self.current_after.max(other.current_after),
        }
    }
}

impl fmt::Display for CacheTrial {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.victims {
            Victims::First(0) => return write!(f, "no fault"),
            Victims::First(count) => write!(f, "{count} of {SECONDARIES_A_SITE}: "),
            Victims::Members => write!(f, "2 members: "),
        }?;
        match self.harm {
            Harm::Attack(Attack::SlowFeed { delay }) => write!(f, "SlowFeed {delay:?}"),
            Harm::Attack(attack) => write!(f, "{attack:?}"),
            harm => write!(f, "{harm:?}"),
        }
    }
}
