//! A storm is one seed's run of random faults. It founds a cluster, runs a load while it injects faults, undoes
//! all faults but the liars, demands progress, may cut all power, and reads everything back. In a storm of
//! disasters, a loss and its recovery come before the demand for progress, and half end with a restore from old disks.

mod disaster;
mod handover;
mod healed;
mod injector;
mod load;
mod restore;
mod upgrade;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::time::Duration;

use keel_machine::RareEvent;
use keel_proof::{Op, Setting, SiteId};

use crate::check::{Verdict, Violation};
use crate::{Ask, Capacity, Detail, Processors, SeededRng, Shape, Sim, SiteLink};
use disaster::Disaster;
pub use disaster::recover;
pub use healed::finish_backfill;
use injector::FaultInjector;
pub use injector::Faults;
use load::Load;

/// Each storm has at least this many new updates.
const UPDATES: usize = 200;

/// The result of one storm.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub verdict: Verdict,
    pub digest: u64,
    /// The rare events that servers reported, and how often.
    pub rare: BTreeMap<RareEvent, u64>,
    pub updates: usize,
    /// The time from the end of the faults until every ring had saved again.
    pub recovery: Duration,
}

/// Runs one storm. The same seed gives the same report. A panic anywhere is a violation.
pub fn storm(seed: u64, faults: Faults, detail: Detail) -> Report {
    storm_with_audit(seed, faults, detail, healed::audit)
}

/// The same, but the power is always cut before the audit. Any change to the servers' messages may turn that coin.
pub fn storm_with_a_last_power_cut(seed: u64, faults: Faults) -> Report {
    storm_with_audit(seed, faults, Detail::Nothing, healed::audit_after_a_power_cut)
}

fn storm_with_audit(seed: u64, faults: Faults, detail: Detail, audit: fn(&mut Sim) -> Verdict) -> Report {
    let mut report =
        Report { verdict: Ok(()), digest: 0, rare: BTreeMap::new(), updates: 0, recovery: Duration::ZERO };
    report.verdict = without_panic(|| {
        let mut rng = SeededRng::new(seed);
        let cold_disks = seed.is_multiple_of(3).then(|| Duration::from_millis(1 + seed % 20));
        // Few of a storm's blocks are heavy enough for the worker threads, so a quarter of storms send them every
        // block.
        let offload_weight = if seed % 4 == 1 { 0 } else { keel_consensus::OFFLOAD_WEIGHT };
        // No storm's chain fills the real room for orphans, so a fifth of storms have little.
        let orphan_bytes = if seed % 5 == 2 { 32 * 1024 } else { keel_consensus::ORPHAN_BYTES };
        // No storm outlasts the blocks that members keep, so in most of them a short absence calls for a copy.
        let blocks_kept_for = if seed % 7 < 3 { keel_consensus::BLOCKS_KEPT_FOR } else { Duration::ZERO };
        let mut sim = Sim::new(
            rng.within(0..u64::MAX),
            Shape { blocks_kept_for, cold_disks, offload_weight, orphan_bytes, ..shape(faults, &mut rng) },
            detail,
        );
        maybe_limit_history(&mut sim, &mut SeededRng::new(!seed));
        if faults == Faults::Handovers {
            let handed_over = handover::hand_over(&mut sim, &mut rng);
            sim.check().and(handed_over)?;
        }
        let (injector, mut load) = run_load_and_faults(&mut sim, faults, &mut rng);
        let ended = if faults == Faults::Disasters {
            survive(Disaster::strike(&mut sim, injector, &mut load, &mut rng), &mut sim, &mut rng)
        } else {
            injector.end(&mut sim);
            sim.check()
        };
        let after_healing = ended.and_then(|()| healed::recover(&mut sim)).and_then(|recovery| {
            report.recovery = recovery;
            if faults == Faults::Upgrades {
                healed::finish_upgrade(&mut sim)?;
                healed::recover(&mut sim)?;
            }
            healed::sustain_saves(&mut sim)
                // This comes before the audit, whose reads would make members fetch what they lack.
                .and_then(|()| healed::finish_backfill(&mut sim))
                .and_then(|()| audit(&mut sim))
        });
        let checked = sim.check().and(after_healing);
        let is_restored = faults == Faults::Disasters && seed % 2 == 1;
        let verdict =
            checked.and_then(|()| if is_restored { restore::restore(&mut sim, &mut rng) } else { Ok(()) });
        report.updates = sim.history.calls.iter().filter(|call| call.signed.is_some()).count();
        (report.digest, report.rare) = (sim.digest(), std::mem::take(&mut sim.rare));
        verdict
    });
    report
}

/// Checks that after a recovery the rings save, and have every saved version, while the dead are still away.
fn survive(disaster: Disaster, sim: &mut Sim, rng: &mut SeededRng) -> Verdict {
    disaster.recover(sim, rng)?;
    healed::recover(sim)?;
    healed::read_back(sim)?;
    disaster.end(sim);
    sim.check()
}

fn shape(faults: Faults, rng: &mut SeededRng) -> Shape {
    let mut shape = Shape::tolerating(rng.pick(&[1, 1, 2]));
    shape.projects = rng.pick(&[1, 1, 1, 2]);
    shape.secondaries = (0..rng.within(1..4)).map(|_| SiteId(rng.pick(&[0, 0, 2]))).collect();
    shape.sign_time = Duration::from_millis(rng.pick(&[0, 0, 0, 10, 80]));
    shape.sync_time = Duration::from_millis(rng.pick(&[1, 1, 10, 40]));
    if rng.percent(20) {
        // Server 1 leads the first project, and a leader's twin does the most harm.
        let others = rng.shuffled(shape.primaries());
        let twins = [shape.primaries()[1]].into_iter().filter(|_| rng.percent(60)).chain(others);
        shape.twins = twins.take(shape.faults).collect();
        shape.twins.dedup();
    }
    if rng.percent(25) {
        let sites = rng.shuffled((0..shape.sites() as u16).map(SiteId).collect());
        shape.spares = sites.into_iter().take(rng.pick(&[1, 1, 2])).collect();
    }
    if faults == Faults::Handovers {
        // The handover leaves no fault to spare for a twin.
        shape.twins.clear();
        shape.spares = vec![SiteId(rng.below(shape.sites()) as u16)];
    }
    if faults == Faults::FullDisks {
        shape.unstored_updates = rng.pick(&[10, 100]);
    }
    if faults == Faults::Disasters {
        shape.spares = (0..shape.sites() as u16).map(SiteId).collect();
    }
    if rng.percent(30) {
        let primary_mbit_s = rng.pick(&[None, Some(1000), Some(100)]);
        let site = SiteLink { mbit_s: None, loss_percent: rng.pick(&[0.0, 0.01, 0.1]) };
        shape.links = Some(Capacity { primary_mbit_s, site, ..Capacity::default() });
    }
    if rng.percent(30) {
        shape.processors = Some(Processors { slowdown: rng.pick(&[1, 4, 16]) });
    }
    shape
}

/// In a fifth of storms, sets retention limits, so that old versions expire and are collected during the run.
fn maybe_limit_history(sim: &mut Sim, rng: &mut SeededRng) {
    if rng.percent(20) {
        let limits = [(None, Some(0)), (None, Some(3)), (Some(2), None), (Some(30), Some(20))];
        let (keep_seconds, keep_versions) = rng.pick(&limits);
        let settings = vec![Setting::KeepSeconds(keep_seconds), Setting::KeepVersions(keep_versions)];
        sim.call(0, Ask::Administer(sim.file(""), Op::Configure(settings)));
    }
}

/// Starts bursts of load and faults at random times, until there have been enough of both.
fn run_load_and_faults(sim: &mut Sim, faults: Faults, rng: &mut SeededRng) -> (FaultInjector, Load) {
    let length = rng.millis(3_000..8_000) * rng.pick(&[1, 1, 1, 3]);
    let least_faults = if faults == Faults::Upgrades { 8 } else { 1 };
    let (mut load, mut injector) = (Load::new(sim, rng.fork()), FaultInjector::new(sim, faults, rng.fork()));
    let (mut next_burst, mut next_fault) = (sim.now(), sim.now() + rng.millis(0..500));
    let (burst_gap, fault_gap) = (length / 20, length / rng.within(2..12) as u32);
    while load.updates < UPDATES || injector.done < least_faults {
        let next = injector.next_undo().into_iter().chain([next_burst, next_fault]).min();
        sim.run_for(next.unwrap_or_default().saturating_sub(sim.now()));
        injector.undo_due(sim);
        if next_burst <= sim.now() {
            load.burst(sim);
            next_burst = sim.now() + rng.up_to(burst_gap);
        }
        if next_fault <= sim.now() {
            injector.inject(sim, length);
            next_fault = sim.now() + rng.up_to(fault_gap);
        }
    }
    sim.run_for(rng.millis(0..500));
    (injector, load)
}

/// Turns a panic in `run` into a violation, without printing the panic.
fn without_panic(run: impl FnOnce() -> Verdict) -> Verdict {
    thread_local! {
        /// The panic's message. It is `Some` while a run is under way on this thread.
        static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
    }
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            PANIC.with_borrow_mut(|words| {
                words.as_mut().map_or_else(|| usual(panic), |words| *words = panic.to_string())
            });
        }));
    });
    PANIC.set(Some(String::new()));
    let result = panic::catch_unwind(AssertUnwindSafe(run));
    let evidence = PANIC.take().unwrap_or_default().replace('\n', " ");
    result.unwrap_or(Err(Violation { promise: "no panic", evidence }))
}
