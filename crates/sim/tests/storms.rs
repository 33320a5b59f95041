//! Runs the storms of a fixed batch of seeds. `cargo xtask sim --seed S` prints the trace of a seed that fails.

use keel_machine::RareEvent;
use keel_sim::{Detail, Faults, Summary, batch, storm};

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

#[track_caller]
fn assert_no_failure(summary: &Summary) {
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
}

#[test]
fn no_storm_breaks_a_promise() {
    let summary = &batch(0..180, Faults::Any, threads(), |_, _| {});
    assert_no_failure(summary);
    assert!(summary.updates >= 180 * 200);
    PATHS
        .iter()
        .for_each(|path| assert!(summary.rare.contains_key(path), "no seed reached {path:?}:\n{summary}"));
}

/// Runs these storms, and returns the seeds in which the audit's listing got no answer. Any other failure is an error.
fn unanswered_listings(faults: Faults, seeds: &[u64]) -> Vec<u64> {
    let (listings, others): (Vec<_>, Vec<_>) = seeds
        .iter()
        .filter_map(|&seed| Some((seed, storm(seed, faults, Detail::Nothing).verdict.err()?)))
        .partition(|(_, broken)| {
            broken.promise == "what is saved can be read" && broken.evidence.contains("ask: List(")
        });
    assert!(others.is_empty(), "{others:#?}");
    listings.into_iter().map(|(seed, _)| seed).collect()
}

fn assert_listings_are_answered(faults: Faults, seeds: &[u64]) {
    let unanswered = unanswered_listings(faults, seeds);
    assert!(unanswered.is_empty(), "the audit's listing got no answer: {unanswered:?}");
}

/// The ring resumes some 5 s after a power cut, and the listing must not spend the rest of its time on faulty servers.
#[test]
fn a_listing_that_begins_at_a_power_cut_is_answered_past_a_faulty_member_and_secondary() {
    assert_listings_are_answered(Faults::Any, &[53_195, 870_371, 870_375]);
}

/// After a power cut, rule R1 leaves one ring to the operator. Rule R2 then holds its members' other rings for a while,
/// which may outlast a listing. That is one of the manual's limits.
#[test]
fn a_ring_that_holds_up_the_others_after_a_power_cut_costs_at_most_a_listing() {
    unanswered_listings(Faults::Any, &[870_212]);
    unanswered_listings(Faults::Handovers, &[9_300_432, 9_300_459]);
}

#[test]
fn a_ring_with_a_damaged_index_votes_in_time_for_a_listing() {
    assert_eq!(keel_sim::storm_with_a_last_power_cut(9_101_309, Faults::Any).verdict, Ok(()));
}

#[test]
fn a_member_goes_on_voting_after_it_lost_power_beside_a_wiped_one() {
    assert_eq!(storm(9_101_857, Faults::Any, Detail::Nothing).verdict, Ok(()));
}

#[test]
fn a_recovery_ends_once_the_secondary_that_it_blames_is_named() {
    assert_eq!(storm(9_000_001, Faults::Disasters, Detail::Nothing).verdict, Ok(()));
}

#[test]
fn an_upgrade_is_finished_once_the_catalog_that_waits_for_the_operator_is_recovered() {
    assert_eq!(storm(20_008_194, Faults::Upgrades, Detail::Nothing).verdict, Ok(()));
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
    assert_no_failure(&summary);
    // If a faulty primary has no seat, every ring may keep its quorum.
    assert!(summary.rare[&RareEvent::WasFenced] >= 16, "{summary}");
}

#[test]
fn no_leaver_lets_go_too_soon_or_denies_its_copy() {
    let summary = batch(0..24, Faults::Handovers, threads(), |_, _| {});
    assert_no_failure(&summary);
    assert!(summary.rare[&RareEvent::DeletedRingContent] >= 24, "{summary}");
}

#[test]
fn no_full_disk_breaks_a_promise() {
    let summary = batch(0..32, Faults::FullDisks, threads(), |_, _| {});
    assert_no_failure(&summary);
    for path in [RareEvent::CopyWaitsForRoom, RareEvent::WaitedForCheckpoint] {
        assert!(summary.rare.contains_key(&path), "no seed reached {path:?}:\n{summary}");
    }
}

#[test]
fn no_upgrade_breaks_a_promise() {
    assert_no_failure(&batch(0..24, Faults::Upgrades, threads(), |_, _| {}));
}
