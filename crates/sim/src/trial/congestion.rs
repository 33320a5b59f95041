//! Trials in which a link, a processor or a disk is the limit: mostly one ring, and saves of 4 KiB.

use std::collections::BTreeSet;
use std::time::Duration;

use keel_admin::Operator;
use keel_client::core::Recency;
use keel_proof::{Condition, Key, RingId, ServerId, SiteId};

use super::figures::{excess, p99};
use super::{HOME, RING, WARM_UP};
use crate::{Ask, Call, CallId, Capacity, Detail, Processors, Shape, Sim, SimTransport, SiteLink, key};

pub(super) const SAVE_BYTES: usize = 4096;
const FILES: usize = 2000;
const PLAIN: Recency = Recency::Within(Duration::from_secs(10));

/// The light user saves this often from the home site, with a client of its own, in every trial.
const LIGHT_SAVES_PER_S: u32 = 40;

/// The load is offered in steps of this length.
const TICK: Duration = Duration::from_millis(1);

/// When a fault begins, after the start of the load.
const FAULT_AT: Duration = Duration::from_secs(4);

/// The length of the sliding window in which `worst_copies` and `recovery` are measured.
const SPAN: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
pub struct Congestion {
    /// f.
    pub faults: usize,
    pub links: Capacity,
    pub processors: Processors,
    pub disk_mib_s: Option<u64>,
    /// Separate clients at each site, besides the light user's.
    pub clients_a_site: usize,
    pub load: Load,
    /// Whether the load grows to its full size before the trial begins. If not, the ring is idle until then.
    pub ramps_up: bool,
    pub fault: Option<Disruption>,
    pub length: Duration,
}

#[derive(Clone, Copy, Debug)]
pub enum Load {
    /// An open-loop load. Four saves in five come from the home site. Reads go to a secondary at each site.
    Steady { saves_per_s: u32, reads_per_s: u32 },
    /// An open-loop load that is shared evenly by this many rings on the same servers. Each ring has another home, from
    /// which its saves come.
    ManyRings { saves_per_s: u32, rings: usize },
    /// An open-loop load from the site that is `nth` nearest to the home, where 0 is the home itself.
    FromOneSite { saves_per_s: u32, nth: usize },
    /// The clients of the home site keep this many saves open between them.
    BulkCopy { open: usize },
}

#[derive(Clone, Copy, Debug)]
pub enum Disruption {
    AllServersPause(Duration),
    /// The load is three times as high for this long.
    Burst(Duration),
    /// To the end of the trial.
    LeaderPaused,
    /// To the end of the trial.
    HomeDegraded(SiteLink),
    /// For the whole trial, each sync of each primary takes up to this much longer, whatever the load.
    DisksLag(Duration),
    /// The ring splits, and then its upper half moves to other primaries, f seats at a time.
    Spreads,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct CongestionFigures {
    /// The saves that were answered while the load lasted, a second.
    pub goodput: f64,
    /// The saves that ended without an outcome, or were still open 5 s after the load.
    pub unanswered: usize,
    /// The 99th percentile of all saves, and of the light user's. An unanswered save counts with its wait so far.
    pub excess: Duration,
    pub light_excess: Duration,
    /// While the load lasted, or grew.
    pub leaders_replaced: usize,
    /// From the fault until the first of those. `None` if that came before the fault.
    pub replaced_after: Option<Duration>,
    /// How often a save's content was sent before its certificate, as a multiple of the least, which is 3f+1.
    /// The second is of the saves that began in the worst 5 s.
    pub copies: f64,
    pub worst_copies: f64,
    /// The time from the fault's end to the first 5 s window whose p99 excess is at most twice that before the
    /// fault.
    pub recovery: Option<Duration>,
    /// The share of the time that the home leader's consensus thread was busy.
    pub ring_thread: f64,
}

/// A trial under way.
struct Run {
    trial: Congestion,
    sim: Sim,
    /// The saves of a bulk copy that have no answer yet.
    open: BTreeSet<CallId>,
    /// Of each project's first ring.
    leaders: Vec<ServerId>,
    /// When a leader changed.
    replacements: Vec<Duration>,
}

impl Congestion {
    pub fn run(self, home: &str, seed: u64, detail: Detail) -> CongestionFigures {
        let sim = Sim::new(seed, self.shape(home), detail);
        let leaders = leaders(&sim);
        let mut run = Run { trial: self, sim, open: BTreeSet::new(), leaders, replacements: Vec::new() };
        let ramp = WARM_UP.div_duration_f64(TICK) as u32;
        (0..ramp).for_each(|tick| run.tick(f64::from(tick * u32::from(self.ramps_up)) / f64::from(ramp)));

        let (began, spent) = (run.sim.now(), run.sim.ring_thread_time(HOME));
        while run.sim.now() < began + self.length {
            self.fault.inspect(|fault| fault.act(run.sim.now() - began, &mut run.sim));
            run.tick(self.fault.map_or(1.0, |fault| fault.load(run.sim.now() - began)));
        }
        let ring_thread = (run.sim.ring_thread_time(HOME) - spent).div_duration_f64(self.length);
        run.sim.run_for(SPAN);
        assert_eq!(run.sim.check_servers(), Ok(()), "{self:?}");
        CongestionFigures { ring_thread, ..run.measure(began) }
    }

    fn shape(self, home: &str) -> Shape {
        let mut shape = Shape::tidewater_tolerating(self.faults, home);
        if matches!(self.load, Load::Steady { reads_per_s: 1.., .. }) {
            shape.secondaries = (0..shape.sites() as u16).map(SiteId).collect();
        }
        if matches!(self.fault, Some(Disruption::Spreads)) {
            shape.spares = (0..shape.sites() as u16).map(SiteId).collect();
        }
        if let Load::ManyRings { rings, .. } = self.load {
            shape.projects = rings;
        }
        let users_a_site = 1 + self.clients_a_site;
        let (links, processors) = (Some(self.links), Some(self.processors));
        Shape { links, processors, disk_mib_s: self.disk_mib_s, users_a_site, ..shape }
    }
}

impl Disruption {
    /// The load, as a multiple of the trial's.
    fn load(self, since_start: Duration) -> f64 {
        match self {
            Self::Burst(length) if (FAULT_AT..FAULT_AT + length).contains(&since_start) => 3.0,
            _ => 1.0,
        }
    }

    fn act(self, since_start: Duration, sim: &mut Sim) {
        let servers = sim.shape.servers().into_iter();
        match (self, since_start.checked_sub(FAULT_AT)) {
            (Self::AllServersPause(_), Some(Duration::ZERO)) => servers.for_each(|server| sim.pause(server)),
            (Self::AllServersPause(length), Some(since)) if since == length => {
                servers.for_each(|server| sim.resume(server));
            }
            (Self::LeaderPaused, Some(Duration::ZERO)) => sim.pause(HOME),
            (Self::HomeDegraded(link), Some(Duration::ZERO)) => {
                sim.degrade(SiteId(HOME.0 as u16), Some(link))
            }
            (Self::DisksLag(lag), _) if since_start.is_zero() => {
                servers.for_each(|server| sim.slow_disk(server, lag))
            }
            (Self::Spreads, Some(Duration::ZERO)) => _ = sim.operate(spread),
            _ => {}
        }
    }
}

/// Takes the steps that balancing takes for a busy ring, without its pauses.
async fn spread(operator: Operator<SimTransport>) {
    let administrators = vec![key("administrator", 0)];
    let split = operator.plan_split(&operator.survey().await, RING, None).expect("the ring has files");
    let split = keel_proof::Split { by_name: true, ..split };
    let halves = operator.split(&administrators, &[split]).await.and_then(|mut all| all.remove(0));
    let (upper, survey) = (halves.expect("the ring splits").upper, operator.survey().await);
    let leavers = Vec::from_iter(survey.rings[&upper].committee().servers());
    let mut moves = operator.plan_replacement(&survey, &leavers).expect("each site has a spare");
    moves.retain(|it| it.member_change.ring == upper);
    operator.carry_out(&administrators, &moves, |_| {}).await.expect("the upper half moves");
}

fn leaders(sim: &Sim) -> Vec<ServerId> {
    (1..=sim.shape.projects as u64).map(|ring| sim.leader(RingId(ring))).collect()
}

impl Run {
    /// Offers this share of the load, and the light user's saves, for one tick.
    fn tick(&mut self, share: f64) {
        let home = HOME.0 as usize;
        for _ in 0..self.arrivals(LIGHT_SAVES_PER_S.into()) {
            self.save(home);
        }
        match self.trial.load {
            Load::Steady { saves_per_s, reads_per_s } => {
                for _ in 0..self.arrivals(share * f64::from(saves_per_s)) {
                    let site = if self.sim.rng.percent(80) { home } else { self.any_site() };
                    let client = self.any_client(site);
                    self.save(client);
                }
                for _ in 0..self.arrivals(share * f64::from(reads_per_s)) {
                    let (site, file) = (self.any_site(), self.any_file());
                    let client = self.any_client(site);
                    self.sim.ask(client, Ask::read(file, PLAIN));
                }
            }
            Load::ManyRings { saves_per_s, rings } => {
                for _ in 0..self.arrivals(share * f64::from(saves_per_s)) {
                    let nth = self.sim.rng.below(rings);
                    let client = self.any_client((home + nth) % self.sim.shape.sites());
                    let file = Key { project: self.sim.projects[nth], ..self.any_file() };
                    self.save_as(client, file);
                }
            }
            Load::FromOneSite { saves_per_s, nth } => {
                for _ in 0..self.arrivals(share * f64::from(saves_per_s)) {
                    let client = self.any_client((home + nth) % self.sim.shape.sites());
                    self.save(client);
                }
            }
            Load::BulkCopy { open } => {
                self.open.retain(|call| self.sim.history.call(*call).ended.is_none());
                while (self.open.len() as f64) < share * open as f64 {
                    let client = self.any_client(home);
                    let call = self.save(client);
                    self.open.insert(call);
                }
            }
        }
        self.sim.run_for(TICK);
        let before = std::mem::replace(&mut self.leaders, leaders(&self.sim));
        let replaced = before.iter().zip(&self.leaders).filter(|(before, now)| before != now);
        self.replacements.extend(replaced.map(|_| self.sim.now()));
    }

    /// A random number of arrivals for one tick, at this mean rate a second.
    fn arrivals(&mut self, per_s: f64) -> u32 {
        let mean = per_s * TICK.as_secs_f64();
        mean as u32 + u32::from(self.sim.rng.fractional_percent(100.0 * mean.fract()))
    }

    fn save(&mut self, user: usize) -> CallId {
        let file = self.any_file();
        self.save_as(user, file)
    }

    fn save_as(&mut self, user: usize, file: Key) -> CallId {
        let save = Ask::Save(file, self.sim.rng.bytes(SAVE_BYTES).into(), Condition::Always);
        self.sim.ask(user, save)
    }

    fn any_file(&mut self) -> Key {
        let number = self.sim.rng.below(FILES);
        self.sim.file(&format!("file{number}"))
    }

    fn any_site(&mut self) -> usize {
        self.sim.rng.below(self.sim.shape.sites())
    }

    fn any_client(&mut self, site: usize) -> usize {
        site + self.sim.shape.sites() * (1 + self.sim.rng.below(self.trial.clients_a_site))
    }

    fn measure(&self, began: Duration) -> CongestionFigures {
        let (sim, length) = (&self.sim, self.trial.length);
        let saves = || sim.history.calls.iter().filter(|call| matches!(call.ask, Ask::Save(..)));
        let begun = |from: Duration, to: Duration| {
            saves().filter(move |call| (began + from..began + to).contains(&call.began.at))
        };
        let all = || begun(Duration::ZERO, length);
        let answered_in_time = |call: &&Call| matches!(&call.ended, Some((ended, Ok(_))) if (began..began + length).contains(&ended.at));
        let p99_excess = |from, to| p99(begun(from, to).map(|call| excess(sim, call)));
        let copies = |from, to| {
            let counts =
                Vec::from_iter(begun(from, to).map(|call| sim.copies(call)).filter(|count| *count > 0));
            f64::from(counts.iter().sum::<u32>()) / (counts.len().max(1) * sim.shape.sites()) as f64
        };
        let spans_from = |first: Duration| {
            let starts = (0..).map(move |nth| first + Duration::from_millis(500) * nth);
            starts.take_while(move |start| *start + SPAN <= length)
        };
        let recovery = |fault_ended: Duration| {
            let bar = 2 * p99_excess(Duration::ZERO, FAULT_AT - Duration::from_secs(1));
            Some(
                spans_from(fault_ended).find(|start| p99_excess(*start, *start + SPAN) <= bar)? - fault_ended,
            )
        };
        let overall_copies = copies(Duration::ZERO, length);
        CongestionFigures {
            goodput: saves().filter(answered_in_time).count() as f64 / length.as_secs_f64(),
            unanswered: all().filter(|call| call.outcome().is_none()).count(),
            excess: p99_excess(Duration::ZERO, length),
            light_excess: p99(all()
                .filter(|call| call.user == HOME.0 as usize)
                .map(|call| excess(sim, call))),
            leaders_replaced: self.replacements.len(),
            replaced_after: self.replacements.first().and_then(|at| at.checked_sub(began + FAULT_AT)),
            copies: overall_copies,
            worst_copies: spans_from(Duration::ZERO)
                .map(|start| copies(start, start + SPAN))
                .fold(overall_copies, f64::max),
            recovery: match self.trial.fault {
                Some(Disruption::AllServersPause(length) | Disruption::Burst(length)) => {
                    recovery(FAULT_AT + length)
                }
                _ => None,
            },
            ..CongestionFigures::default()
        }
    }
}
