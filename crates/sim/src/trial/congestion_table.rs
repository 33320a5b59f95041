//! Each shortage of a link, a processor or a disk, with its bar.

use std::ops::Range;
use std::time::Duration;

use super::congestion::SAVE_BYTES;
use super::table::{HOMES, ms};
use super::{Congestion, CongestionFigures, Disruption, Load};
use crate::batch::each_seed;
use crate::{Capacity, Detail, Processors, SiteLink};

/// With these, a ring holds about [`SLOW_PROCESSORS_HOLD`] saves a second.
const SLOW_PROCESSORS: Processors = Processors { slowdown: 8 };
const SLOW_PROCESSORS_HOLD: u32 = 2000;
/// What a ring holds with processors of full speed.
const PROCESSORS_HOLD: u32 = 16_000;

/// Each save is written twice, to the log and to a pack. So a ring holds about [`SLOW_DISKS_HOLD`] saves a second.
const SLOW_DISKS_MIB_S: u64 = 4;
const SLOW_DISKS_HOLD: u32 = 400;

/// The saves a second that 14 rings hold together, on processors that are 16 times slower.
const MANY_RINGS_HOLD: u32 = 500;

/// Longer than a client waits for a save.
const LONG: Duration = Duration::from_secs(45);

#[derive(Clone, Copy)]
pub struct CongestionRow {
    pub name: &'static str,
    pub trial: Congestion,
    pub bar: fn(&CongestionFigures) -> bool,
}

/// The saves a second that a leader's link allows, if it sends each one's content to six members and nothing else.
fn link_holds(mbit_s: u64) -> f64 {
    (mbit_s * 1_000_000 / 8) as f64 / (6 * SAVE_BYTES) as f64
}

fn is_calm(it: &CongestionFigures) -> bool {
    it.leaders_replaced == 0 && it.unanswered == 0
}

/// In an overload of a ring that can carry this many saves a second.
fn holds_up(best: u32, it: &CongestionFigures) -> bool {
    it.leaders_replaced == 0 && it.goodput >= 0.8 * f64::from(best)
}

fn copies_at(mbit_s: u64, it: &CongestionFigures) -> bool {
    is_calm(it) && it.goodput >= 0.6 * link_holds(mbit_s) && it.light_excess <= ms(200)
}

fn absorbs_a_burst(it: &CongestionFigures) -> bool {
    is_calm(it) && it.excess <= ms(300)
}

fn recovers(it: &CongestionFigures) -> bool {
    it.recovery.is_some_and(|time| time <= ms(10_000)) && it.worst_copies <= 2.5 && it.unanswered == 0
}

pub fn congestion_rows() -> Vec<CongestionRow> {
    let saves = |saves_per_s| Load::Steady { saves_per_s, reads_per_s: 0 };
    let narrow = |mbit_s| Capacity { primary_mbit_s: Some(mbit_s), ..Capacity::default() };
    let lossy =
        |loss_percent| Capacity { site: SiteLink { mbit_s: None, loss_percent }, ..Capacity::default() };
    let usual = Congestion {
        faults: 2,
        links: Capacity::default(),
        processors: Processors { slowdown: 1 },
        disk_mib_s: None,
        clients_a_site: 4,
        load: saves(1000),
        ramps_up: true,
        fault: None,
        length: Duration::from_secs(10),
    };
    let campus = Congestion { links: Capacity::campus(), ..usual };
    let bulk_copy =
        |mbit_s| Congestion { links: narrow(mbit_s), load: Load::BulkCopy { open: 2048 }, ..usual };
    let full_link = |saves_per_s| Congestion { links: narrow(100), load: saves(saves_per_s), ..usual };
    let full_cores =
        |saves_per_s| Congestion { processors: SLOW_PROCESSORS, load: saves(saves_per_s), ..usual };
    let full_disks =
        |saves_per_s| Congestion { disk_mib_s: Some(SLOW_DISKS_MIB_S), load: saves(saves_per_s), ..usual };
    let many_rings = |saves_per_s| Congestion {
        processors: Processors { slowdown: 16 },
        clients_a_site: 1,
        load: Load::ManyRings { saves_per_s, rings: 14 },
        length: ms(15_000),
        ..usual
    };
    let for_long = |faults, mbit_s, saves_per_s| Congestion {
        faults,
        links: narrow(mbit_s),
        load: saves(saves_per_s),
        ramps_up: false,
        length: LONG,
        ..usual
    };
    let crowd = Congestion {
        clients_a_site: 170,
        load: Load::Steady { saves_per_s: 500, reads_per_s: 1000 },
        ..campus
    };
    let stampede =
        Congestion { fault: Some(Disruption::AllServersPause(ms(2000))), length: ms(21_000), ..crowd };
    // These clients get 1,900 saves a second out of the slow processors, which is 20% more than they ask for.
    let load = Load::Steady { saves_per_s: 1600, reads_per_s: 1000 };
    let short_of_cores = Congestion { processors: SLOW_PROCESSORS, load, ..stampede };
    let degraded = Disruption::HomeDegraded(SiteLink { mbit_s: Some(100), loss_percent: 1.0 });
    // These processors cannot keep up with a block for each save, and can with a block for every five.
    let six_rings = Congestion {
        load: Load::ManyRings { saves_per_s: 1200, rings: 6 },
        processors: Processors { slowdown: 20 },
        length: ms(5000),
        ..usual
    };
    let burst = |nth, clients_a_site| Congestion {
        load: Load::FromOneSite { saves_per_s: PROCESSORS_HOLD / 2, nth },
        clients_a_site,
        ramps_up: false,
        length: ms(2000),
        ..usual
    };
    let lagging = Congestion {
        load: saves(2000),
        fault: Some(Disruption::DisksLag(ms(40))),
        length: ms(6000),
        ..usual
    };
    let spreading =
        Congestion { load: saves(2000), fault: Some(Disruption::Spreads), length: ms(25_000), ..usual };
    let row = |name, trial, bar| CongestionRow { name, trial, bar };
    vec![
        row(
            "links: campus",
            campus,
            (|it| is_calm(it) && it.excess <= ms(100)) as fn(&CongestionFigures) -> bool,
        ),
        row("links: 0.1% lost", Congestion { links: lossy(0.1), ..usual }, |it| {
            is_calm(it) && it.excess <= ms(150)
        }),
        row("links: 1% lost", Congestion { links: lossy(1.0), ..usual }, |it| {
            is_calm(it) && it.excess <= ms(300)
        }),
        row("links: bulk copy at 500 Mbit/s", bulk_copy(500), |it| copies_at(500, it)),
        row("links: bulk copy at 100 Mbit/s", bulk_copy(100), |it| copies_at(100, it)),
        row("links: what 100 Mbit/s hold", full_link(300), is_calm),
        row("links: four times what 100 Mbit/s hold", full_link(1200), |it| {
            it.leaders_replaced == 0 && it.goodput >= 0.8 * 300.0
        }),
        row("long: four times what 100 Mbit/s hold", for_long(2, 100, 1500), |it| holds_up(370, it)),
        row("long: four times what 40 Mbit/s hold", for_long(2, 40, 600), |it| holds_up(140, it)),
        row(
            "long: 40 Mbit/s, and the leader paused",
            Congestion { fault: Some(Disruption::LeaderPaused), ..for_long(2, 40, 600) },
            |it| it.leaders_replaced == 1 && it.goodput >= 0.8 * 140.0,
        ),
        row("long: 40 Mbit/s at f = 1", for_long(1, 40, 1200), |it| holds_up(300, it)),
        row(
            "long: four times what the disks hold",
            Congestion { length: LONG, ..full_disks(4 * SLOW_DISKS_HOLD) },
            |it| holds_up(SLOW_DISKS_HOLD, it),
        ),
        row(
            "links: step from idle",
            Congestion { load: saves(2000), ramps_up: false, length: ms(2000), ..usual },
            |it| is_calm(it) && it.excess <= ms(300),
        ),
        row(
            "links: home degraded",
            Congestion { fault: Some(degraded), length: ms(15_000), ..campus },
            |it| {
                it.leaders_replaced == 1
                    && it.replaced_after.is_some_and(|time| time <= ms(5000))
                    && it.unanswered == 0
            },
        ),
        row("cores: what they hold", full_cores(SLOW_PROCESSORS_HOLD), is_calm),
        row("cores: four times what they hold", full_cores(4 * SLOW_PROCESSORS_HOLD), |it| {
            it.leaders_replaced == 0 && it.goodput >= 0.8 * f64::from(SLOW_PROCESSORS_HOLD)
        }),
        row("cores: six rings on very slow cores", six_rings, |it| is_calm(it) && it.excess <= ms(150)),
        row("burst: one user at home", burst(0, 1), absorbs_a_burst),
        row("burst: 100 users at home", burst(0, 100), absorbs_a_burst),
        row("burst: one user at the farthest site", burst(6, 1), absorbs_a_burst),
        row("burst: 100 users at the farthest site", burst(6, 100), absorbs_a_burst),
        row("project: busy, on disks that lag", lagging, |it| is_calm(it) && it.excess <= ms(150)),
        row("project: busy, while it splits and moves", spreading, |it| is_calm(it) && it.excess <= ms(150)),
        row("cores: what they hold in 14 rings", many_rings(MANY_RINGS_HOLD), is_calm),
        row("cores: four times that in 14 rings", many_rings(4 * MANY_RINGS_HOLD), |it| {
            holds_up(MANY_RINGS_HOLD, it)
        }),
        row("disks: what they hold", full_disks(SLOW_DISKS_HOLD), is_calm),
        row("clients: 1,200", crowd, |it| is_calm(it) && it.copies <= 1.2),
        row("clients: 1,200 and a pause", stampede, recovers),
        row("clients: 1,200 and a pause, on slow cores", short_of_cores, recovers),
    ]
}

impl CongestionRow {
    pub fn run(&self, seed: u64, detail: Detail) -> CongestionFigures {
        self.trial.run(HOMES[seed as usize % HOMES.len()], seed, detail)
    }
}

/// A line for each row and seed. Returns whether every trial met its bar.
pub fn congestion_table(rows: &[CongestionRow], seeds: Range<u64>, threads: usize) -> bool {
    println!(
        "| | seed | saves a second | unanswered | p99 excess, ms | the light user's | leaders replaced \
         | copies, times the least; in the worst 5 s | recovery, s | ring thread | |"
    );
    println!("|---|---|---|---|---|---|---|---|---|---|---|");
    let trials: Vec<_> = rows.iter().flat_map(|row| seeds.clone().map(move |seed| (row, seed))).collect();
    let run = |nth| {
        let (row, seed) = trials[nth as usize];
        row.run(seed, Detail::Nothing)
    };
    let mut met = true;
    for ((row, seed), (_, figures)) in trials.iter().zip(each_seed(0..trials.len() as u64, threads, run)) {
        met &= (row.bar)(&figures);
        println!("| {} | {seed} | {}", row.name, cells(row, &figures));
    }
    met
}

fn cells(row: &CongestionRow, figures: &CongestionFigures) -> String {
    let CongestionFigures { goodput, unanswered, leaders_replaced, copies, worst_copies, .. } = figures;
    let [excess, light_excess] = [figures.excess, figures.light_excess].map(|it| it.as_millis());
    let recovery = match (figures.recovery, row.trial.fault) {
        (Some(time), _) => format!("{:.1}", time.as_secs_f64()),
        (None, Some(Disruption::AllServersPause(_))) => "none".into(),
        (None, _) => String::new(),
    };
    format!(
        "{goodput:.0} | {unanswered} | {excess} | {light_excess} | {leaders_replaced} | {copies:.2}; {worst_copies:.2} \
         | {recovery} | {:.0}% | {} |",
        100.0 * figures.ring_thread,
        if (row.bar)(figures) { "" } else { "missed" },
    )
}
