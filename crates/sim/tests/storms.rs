//! Runs the storms of a fixed batch of seeds. `cargo xtask sim --seed S` prints the trace of a seed that fails.

use std::sync::LazyLock;

use keel_machine::RareEvent;
use keel_sim::{Detail, Faults, LATE_FOR_A_SILENT_MEMBER, Summary, batch, storm};

/// Events that the batch must reach. If it stops reaching one, the storms no longer test enough.
const PATHS: [RareEvent; 11] = [
    RareEvent::AskedForNewKey,
    RareEvent::CaughtUpByCopy,
    RareEvent::DeposedLeader,
    RareEvent::EnteredEpoch,
    RareEvent::FetchedInvalidBlock,
    RareEvent::FoundDiskRolledBack,
    RareEvent::JoinedViewByVotes,
    RareEvent::KeptEvidence,
    RareEvent::LeftTrailingParent,
    RareEvent::SplitOff,
    RareEvent::VotedAgainForHandover,
];

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8))
}

static ANY_FAULTS: LazyLock<Summary> = LazyLock::new(|| batch(0..180, Faults::Any, threads(), |_, _| {}));

/// Once B13a is fixed, this should allow no failure at all.
#[track_caller]
fn assert_only_known_issues(summary: &Summary) {
    let is_known = summary.failures.values().all(|failure| failure.promise == LATE_FOR_A_SILENT_MEMBER);
    assert!(is_known, "{:#?}", summary.failures);
}

// Known issue B13a.
#[test]
#[should_panic(expected = "a silent member holds up no restart")]
fn every_ring_resumes_in_time_after_a_storm() {
    assert!(ANY_FAULTS.failures.is_empty(), "{:#?}", ANY_FAULTS.failures);
}

#[test]
fn no_storm_breaks_a_promise() {
    let summary = &*ANY_FAULTS;
    assert_only_known_issues(summary);
    assert!(summary.updates >= 180 * 200);
    PATHS
        .iter()
        .for_each(|path| assert!(summary.rare.contains_key(path), "no seed reached {path:?}:\n{summary}"));
}

#[test]
fn a_seed_replays_exactly() {
    let reports = |()| (0..6).map(|seed| storm(seed, Faults::Any, Detail::Nothing)).collect::<Vec<_>>();
    let [first, second] = [(); 2].map(reports);
    assert_eq!(first, second);
    assert_ne!(first[0].digest, first[1].digest);
}

#[test]
fn no_forgery_breaks_a_promise_while_rings_split() {
    let summary = batch(0..64, Faults::Forgeries, threads(), |_, _| {});
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert!(summary.rare[&RareEvent::SplitOff] >= 32, "{summary}");
}

#[test]
fn every_recovery_from_a_disaster_ends_and_loses_nothing() {
    let summary = batch(0..32, Faults::Disasters, threads(), |_, _| {});
    assert_only_known_issues(&summary);
    // If a faulty primary has no seat, every ring may keep its quorum.
    assert!(summary.rare[&RareEvent::WasFenced] >= 16, "{summary}");
}

#[test]
fn no_leaver_lets_go_too_soon_or_denies_its_copy() {
    let summary = batch(0..24, Faults::Handovers, threads(), |_, _| {});
    assert_only_known_issues(&summary);
    assert!(summary.rare[&RareEvent::DeletedRingContent] >= 24, "{summary}");
}

#[test]
fn no_full_disk_breaks_a_promise() {
    let summary = batch(0..32, Faults::FullDisks, threads(), |_, _| {});
    assert_only_known_issues(&summary);
    for path in [RareEvent::CopyWaitsForRoom, RareEvent::WaitedForCheckpoint] {
        assert!(summary.rare.contains_key(&path), "no seed reached {path:?}:\n{summary}");
    }
}
