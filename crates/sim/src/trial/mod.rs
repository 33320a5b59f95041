//! A trial runs a steady load and one fault on the lab's round trips. Its figures must meet a bar, which is a set
//! of limits.
//!
//! A storm checks that the answers are right, and a trial measures what a fault costs. In a [`Trial`] processors
//! and by default bandwidth are free, so the figures are those of the protocol alone. In a [`Congestion`] they are
//! the limit.

mod caches;
mod comparison;
mod congestion;
mod congestion_table;
mod figures;
mod flood;
mod map;
mod table;

use std::time::Duration;

use keel_adversary::Attack;
use keel_proof::{Condition, RingId, ServerId};

pub use caches::{CacheFigures, CacheTrial, Harm, Victims};
pub use comparison::comparison;
pub use congestion::{Congestion, CongestionFigures, Disruption, Load};
pub use congestion_table::{CongestionRow, congestion_rows, congestion_table};
pub use figures::Figures;
pub use flood::Flood;
pub use table::{Row, cache_table, rows, table};

use crate::{Ask, Capacity, Detail, NetworkFaults, Shape, Sim};

const RING: RingId = RingId(1);
const HOME: ServerId = ServerId(1);

/// Longer than the grace period that leaders have after a start.
const WARM_UP: Duration = Duration::from_secs(3);

const JITTER: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    None,
    /// An attack by the leader, and by the member that would lead next.
    Leaders(Attack),
    /// An attack by the two members nearest to an honest leader.
    Followers(Attack),
    /// The leader is down for the first half of the trial. So is a paused leader.
    LeaderKilled,
    LeaderPaused,
    /// The leader's site is lost, and the member that leads next equivocates.
    SiteLostAndLiar,
    /// One server is wiped and starts again, and another equivocates. Server 1 leads first, then server 2, and so
    /// on.
    WipedAndLiar {
        wiped: u32,
        liar: u32,
    },
    /// For one second in three, every sync is up to this much late, as when large files are stored.
    DisksStall(Duration),
    SlowSigners,
    Flood(Flood),
}

#[derive(Clone, Copy, Debug)]
pub struct Trial {
    pub fault: Fault,
    /// `None` for links that cost only their delay.
    pub links: Option<Capacity>,
    pub home: &'static str,
    /// The rate of saves. Four in five come from the home site.
    pub saves_per_s: u32,
    pub length: Duration,
    pub seed: u64,
}

impl Trial {
    /// Gives the trial these links, unless it has links of its own.
    pub fn or_on(self, links: Option<Capacity>) -> Self {
        Self { links: self.links.or(links), ..self }
    }

    pub fn run(self, detail: Detail) -> Figures {
        let mut shape = Shape { links: self.links, ..Shape::tidewater(self.home) };
        if matches!(self.fault, Fault::SlowSigners) {
            shape.sign_time = Duration::from_millis(80);
        }
        let mut sim = Sim::new(self.seed, shape, detail);
        sim.set_network_faults(NetworkFaults { jitter: JITTER, ..NetworkFaults::default() });
        if let Fault::Flood(flood) = self.fault {
            flood.enrol(&mut sim);
        }
        let warm_up = WARM_UP + sim.rng.millis(0..1000);
        self.load(&mut sim, warm_up, |_| {});

        let mut figures = Figures::default();
        let (began, mut leader, mut next_wave) = (sim.now(), HOME, sim.now());
        self.inject(&mut sim);
        self.load(&mut sim, self.length, |sim| {
            match self.fault {
                Fault::LeaderKilled | Fault::LeaderPaused if sim.now() > began + self.length / 2 => {
                    sim.start(HOME);
                    sim.resume(HOME);
                }
                Fault::Flood(flood) if sim.now() >= next_wave => next_wave += flood.wave(sim),
                Fault::DisksStall(lag) if sim.now() >= next_wave => {
                    let lag = lag * u32::from((next_wave - began).as_secs().is_multiple_of(3));
                    sim.shape.primaries().into_iter().for_each(|server| sim.slow_disk(server, lag));
                    next_wave += Duration::from_secs(1);
                }
                _ => {}
            }
            let last = std::mem::replace(&mut leader, sim.leader(RING));
            if last != leader {
                figures.replaced.get_or_insert(sim.now() - began);
                figures.honest_deposed += usize::from(last != HOME && leader != HOME && !sim.is_liar(last));
            }
        });
        figures.is_home = leader == HOME;
        let open: Vec<_> = (0..sim.history.calls.len()).map(crate::CallId).collect();
        open.into_iter().for_each(|call| _ = sim.wait(call));
        assert_eq!(sim.check(), Ok(()), "{self:?}");
        figures.measure(&sim, began)
    }

    fn inject(self, sim: &mut Sim) {
        let [next, after_next] = [ServerId(HOME.0 + 1), ServerId(HOME.0 + 2)];
        match self.fault {
            Fault::None | Fault::SlowSigners | Fault::DisksStall(_) | Fault::Flood(_) => {}
            Fault::Leaders(attack) => _ = sim.attack(&[HOME, next], attack),
            Fault::Followers(attack) => _ = sim.attack(&[next, after_next], attack),
            Fault::LeaderKilled => sim.kill(HOME),
            Fault::LeaderPaused => sim.pause(HOME),
            Fault::SiteLostAndLiar => {
                sim.attack(&[next], Attack::Equivocate);
                sim.cut_power(HOME);
            }
            Fault::WipedAndLiar { wiped, liar } => {
                sim.attack(&[ServerId(liar)], Attack::Equivocate);
                sim.wipe(ServerId(wiped));
                sim.start(ServerId(wiped));
            }
        }
    }

    fn load(self, sim: &mut Sim, time: Duration, mut after_each: impl FnMut(&mut Sim)) {
        let until = sim.now() + time;
        while sim.now() < until {
            let user = if sim.rng.percent(80) { HOME.0 as usize } else { sim.rng.below(sim.shape.sites()) };
            let file = format!("file{}", sim.rng.below(1000));
            let save = Ask::Save(sim.file(&file), sim.rng.bytes(64).into(), Condition::Always);
            sim.ask(user, save);
            let gap = sim.rng.up_to(Duration::from_secs(2) / self.saves_per_s);
            sim.run_for(gap);
            after_each(sim);
        }
    }
}
