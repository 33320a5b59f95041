//! Measures the figures by which agreement engines are commonly compared, on seven members led from Hamburg.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use keel_adversary::Attack;
use keel_proof::{Condition, Height, ServerId};
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember};

use super::{HOME, RING, WARM_UP};
use crate::{Ask, Detail, Node, Shape, Sim};

/// The time between saves, and so between blocks.
const SPACING: Duration = Duration::from_millis(50);
const LENGTH: Duration = Duration::from_secs(5);
const SEEDS: u64 = 8;

/// The member that is observed. It is the third nearest to Hamburg, so no fault here makes it the leader.
const LISBON: ServerId = ServerId(3);

/// When something first happened to each height of the ring.
type Times = BTreeMap<Height, Duration>;

#[derive(Default)]
struct Run {
    proposed: Times,
    final_at_home: Times,
    final_at_lisbon: Times,
    /// The time from the fault until Lisbon holds a final block from another leader.
    replaced: Option<Duration>,
    syncs: u64,
}

/// Returns the figures as the rows of a Markdown table.
pub fn comparison() -> String {
    let span = |figure: &dyn Fn(u64) -> Duration| {
        let figures: Vec<_> = (0..SEEDS).map(|seed| figure(seed).as_millis()).collect();
        format!("{} to {} ms", figures.iter().min().unwrap_or(&0), figures.iter().max().unwrap_or(&0))
    };
    let [free, slow] = [0, 5].map(|sync_ms| run(0, sync_ms, |_| {}));
    let slow_leader = |sim: &mut Sim| {
        sim.attack(&[HOME, ServerId(0)], Attack::SlowLeader { delay: Some(Duration::from_millis(380)) });
    };
    let censor = |sim: &mut Sim| _ = sim.attack(&[HOME, ServerId(0)], Attack::FalseBusy);
    let replaced = |fault: &dyn Fn(&mut Sim)| span(&|seed| run(seed, 0, fault).replaced.unwrap_or(LENGTH));
    let rows = [
        ("proposal to certificate, free syncs (median, worst)", free.latency()),
        ("proposal to certificate, 5 ms syncs (median, worst)", slow.latency()),
        ("syncs for each block and member", format!("{:.1}", slow.syncs as f64 / slow.proposed.len() as f64)),
        (
            "gap in final blocks when the leader dies",
            span(&|seed| run(seed, 0, |sim| sim.cut_power(HOME)).gap()),
        ),
        ("a leader that is 380 ms slow is replaced after", replaced(&slow_leader)),
        ("a leader that proposes only empty blocks is replaced after", replaced(&censor)),
    ];
    rows.map(|(what, figure)| format!("| {what} | {figure} |\n")).concat()
}

fn run(seed: u64, sync_ms: u64, fault: impl FnOnce(&mut Sim)) -> Run {
    let shape = Shape { sync_time: Duration::from_millis(sync_ms), ..Shape::tidewater("hamburg") };
    let mut sim = Sim::new(seed, shape, Detail::Nothing);
    sim.make_syncs_exact();
    let newest = Rc::new(RefCell::new(None));
    let seen = Rc::clone(&newest);
    sim.lose(move |from, _, message| {
        if let Message::Consensus(ToConsensus::Member {
            ring: RING,
            message: ToMember::Propose { full_block, .. },
            ..
        }) = message
            && from == Node::Server(HOME)
        {
            *seen.borrow_mut() = Some(full_block.block.header.height);
        }
        false
    });
    let warm_up = WARM_UP + sim.rng.millis(0..1000);
    save_for(&mut sim, warm_up, |_| {});

    let (mut run, began, syncs) = (Run::default(), sim.now(), sim.syncs(LISBON));
    newest.take();
    fault(&mut sim);
    save_for(&mut sim, LENGTH, |sim| {
        run.proposed.extend(newest.take().map(|height| (height, sim.now())));
        let [at_home, at_lisbon] = [HOME, LISBON].map(|server| sim.final_position(server, RING));
        run.final_at_home.entry(at_home.height).or_insert(sim.now());
        run.final_at_lisbon.entry(at_lisbon.height).or_insert(sim.now());
        run.replaced = run.replaced.or((at_lisbon.view.0 > 0).then(|| sim.now() - began));
    });
    Run { syncs: sim.syncs(LISBON) - syncs, ..run }
}

fn save_for(sim: &mut Sim, time: Duration, mut look: impl FnMut(&Sim)) {
    let until = sim.now() + time;
    while sim.now() < until {
        sim.ask(HOME.0 as usize, Ask::Save(sim.file("file"), vec![1].into(), Condition::Always));
        sim.run_until(SPACING, |sim| {
            look(sim);
            false
        });
    }
}

impl Run {
    fn latency(&self) -> String {
        let took =
            |(height, at): (&Height, &Duration)| Some(*self.final_at_home.range(height..).next()?.1 - *at);
        let mut times: Vec<_> = self.proposed.iter().filter_map(took).collect();
        times.sort_unstable();
        format!("{:.1?}, {:.1?}", times[times.len() / 2], times[times.len() - 1])
    }

    /// The longest time between two final blocks at Lisbon.
    fn gap(&self) -> Duration {
        let times = || self.final_at_lisbon.values();
        times().zip(times().skip(1)).map(|(earlier, later)| *later - *earlier).max().unwrap_or(LENGTH)
    }
}
