//! Runs every attack under a steady load, by a leader, its f-1 accomplices and a secondary.
//!
//! No promise may break, every call must be answered, and saves must stay within their limits. The time is
//! simulated, so the figures are exact; `--nocapture` shows them.

#[path = "attacks/own_member.rs"]
mod own_member;

use std::time::Duration;

use keel_adversary::{Attack, Tally};
use keel_client::core::Recency;
use keel_machine::RareEvent;
use keel_proof::{Condition, Key, Op, Outcome, RingId, ServerId, Setting, SiteId, VersionNumber};
use keel_sim::{Ask, Call, Detail, Identity, Shape, Sim, Told};

const RING: RingId = RingId(1);
const STEP: Duration = Duration::from_millis(50);

/// The time that the ring and the clients have to adapt. After it, a save's excess must be within `EXCESS_BAR`.
const ONSET: Duration = Duration::from_secs(3);
const EXCESS_BAR: Duration = Duration::from_millis(400);
const WAIT_BAR: Duration = Duration::from_secs(2);

/// Longer than a client distrusts the leader after one late save.
const LONG: Duration = Duration::from_secs(15);
const SHORT: Duration = Duration::from_secs(6);

fn slow_leader(delay_ms: u64) -> Attack {
    Attack::SlowLeader { delay: Some(Duration::from_millis(delay_ms)) }
}

/// Runs one attack. Returns the longest excess after the onset, and whether the leader was deposed.
fn withstand(seed: u64, attack: Attack, faults: usize, time: Duration) -> (Duration, bool) {
    let secondaries = vec![SiteId(0), SiteId(0), SiteId(1)];
    let shape = Shape { projects: 3, secondaries, ..Shape::tolerating(faults) };
    let mut sim = Sim::new(seed, shape.clone(), Detail::Nothing);
    sim.run_for(ONSET);
    let leader = sim.leader(RING);
    let liars: Vec<_> = (leader.0..).take(faults).chain([shape.sites() as u32]).map(ServerId).collect();
    let (tallies, began, earlier) = (sim.attack(&liars, attack), sim.now(), sim.history.calls.len());

    let mut deposed = false;
    for turn in 0..time.div_duration_f64(STEP) as usize {
        let user = turn % (shape.sites() + 1);
        // A fifth of the work goes to a ring that has an honest leader.
        let file = Key::new(sim.projects[if turn % 5 == 0 { 2 } else { 0 }], format!("file{}", turn % 7));
        sim.ask(user, Ask::Save(file.clone(), turn.to_string().into_bytes().into(), Condition::Always));
        let recency = if turn % 3 == 0 { Recency::Fresh } else { Recency::Within(Duration::from_secs(5)) };
        sim.ask(user, Ask::read(file, recency));
        sim.run_for(STEP);
        deposed |= sim.leader(RING) != leader;
    }
    sim.run_until(WAIT_BAR, |sim| sim.history.calls.iter().all(|call| call.ended.is_some()));
    assert_eq!(sim.check(), Ok(()));
    assert!(tallies.iter().map(Tally::acted).sum::<u64>() > 0, "{attack:?} never acted");

    let calls = &sim.history.calls[earlier..];
    let longest = calls.iter().map(wait).max().unwrap();
    let settled = calls.iter().filter(|call| call.began.at >= began + ONSET);
    let excess = settled.filter_map(|call| excess(&sim, call)).max().unwrap();
    let [longest_ms, excess_ms] = [longest, excess].map(|time| time.as_millis());
    println!(
        "{attack:?}, f = {faults}: longest wait {longest_ms} ms, excess {excess_ms} ms, deposed: {deposed}"
    );
    assert!(longest <= WAIT_BAR && excess <= EXCESS_BAR);
    (excess, deposed)
}

fn wait(call: &Call) -> Duration {
    let Some((ended, Ok(_))) = &call.ended else { panic!("{call:?} got no answer") };
    ended.at - call.began.at
}

/// A save's wait, less what the network alone costs under the home leader.
fn excess(sim: &Sim, call: &Call) -> Option<Duration> {
    let Ask::Save(file, ..) = &call.ask else { return None };
    let committee = &sim.directory.rings[&sim.directory.ring_of(file)?];
    let site = SiteId((call.user % committee.members.len()) as u16);
    let path = sim.directory.save_time(committee, committee.members[0].site, site, committee.quorum());
    Some(wait(call).saturating_sub(path))
}

fn withstand_each(attacks: &[Attack]) {
    for attack in attacks {
        withstand(1, *attack, 1, SHORT);
        withstand(1, *attack, 2, SHORT);
    }
}

#[test]
fn a_leader_that_searches_keeps_its_place_only_by_staying_within_the_bar() {
    for faults in [1, 2] {
        let (excess, deposed) = withstand(1, Attack::SlowLeader { delay: None }, faults, LONG);
        assert!(!deposed && excess > Duration::from_millis(100), "the search is no real opponent");
    }
}

/// A rash leader uses up the grace that the members allow it, so it may be deposed.
#[test]
fn a_leader_that_searches_rashly_stays_within_the_bar_too() {
    for faults in [1, 2] {
        withstand(1, Attack::RashLeader, faults, LONG);
    }
}

#[test]
fn no_fixed_delay_gets_past_the_bar() {
    withstand_each(&[100, 150, 200, 2000].map(slow_leader));
}

#[test]
fn withholding_costs_time_only() {
    let slow_feed = Attack::SlowFeed { delay: Duration::from_secs(2) };
    withstand_each(&[Attack::Silent, Attack::Censor, Attack::Starve, Attack::FalseBusy, slow_feed]);
}

/// With these seeds, the liar's resignation arrives before it is deposed.
#[test]
fn a_liar_that_resigns_is_not_soon_back() {
    withstand(8, Attack::Lie, 1, SHORT);
    withstand(11, Attack::Lie, 1, SHORT);
}

#[test]
fn deceit_costs_time_only() {
    withstand_each(&[Attack::Lie, Attack::Equivocate, Attack::ReplayOld, Attack::Mutate]);
}

#[test]
fn every_kind_of_message_is_forged_from_every_role_and_does_no_harm() {
    let shape = Shape { spares: vec![SiteId(0)], ..Shape::tolerating(1) };
    let [member, secondary, other_primary] = [ServerId(2), ServerId(4), shape.spare(0)].map(Identity::Server);
    let identities = [member, secondary, other_primary, Identity::Writer, Identity::Stranger];
    let mut sim = Sim::new(0, shape, Detail::Nothing);
    sim.forge_as(&identities);
    for round in 0..1000 {
        let save = Ask::Save(sim.file("notes"), sim.rng.bytes(100).into(), Condition::Always);
        assert!(matches!(sim.call(round % 4, save).outcome(), Some(Outcome::Saved(_))));
        assert!(sim.call(round % 4, Ask::read(sim.file("notes"), Recency::Fresh)).told().is_some());
        if identities.iter().all(|identity| sim.kinds_unforged(*identity) == 0) {
            return assert_eq!(sim.check(), Ok(()));
        }
    }
    panic!("kinds that were never forged: {:?}", identities.map(|identity| sim.kinds_unforged(identity)));
}

/// One honest member is down for a moment in the second attack, so that the liar's votes are needed.
#[test]
fn blocks_that_are_hard_to_fetch_cost_time_only() {
    for attack in [Attack::FalseSizes, Attack::WithholdCommits] {
        let mut sim = Sim::new(1, Shape::tolerating(1), Detail::Faults);
        let save = |sim: &mut Sim, size| {
            let save = Ask::Save(sim.file("file"), sim.rng.bytes(size).into(), Condition::Always);
            assert!(matches!(sim.call(1, save).outcome(), Some(Outcome::Saved(_))), "{attack:?}");
        };
        save(&mut sim, 200_000);
        let liar = sim.leader(RING);
        let tallies = sim.attack(&[liar], attack);
        if attack == Attack::WithholdCommits {
            sim.kill(ServerId(3));
        }
        (0..5).for_each(|_| save(&mut sim, 100));
        sim.start(ServerId(3));
        sim.attack(&[liar], Attack::Silent);
        save(&mut sim, 100);
        assert!(tallies[0].acted() > 0 && sim.rare.contains_key(&RareEvent::FetchedBlocks), "{attack:?}");
        assert_eq!(sim.check(), Ok(()));
    }
}

/// The hidden stamps would bar the true time from 10 s after the attack begins.
#[test]
fn h3_a_leader_that_hides_wrong_stamps_stops_no_ring() {
    for (seed, faults) in (0..8).zip([1, 2].into_iter().cycle()) {
        let (_, deposed) = withstand(seed, Attack::HideStamps, faults, LONG);
        assert!(deposed);
    }
}

/// Hidden steps of 420 s would add 11 hours to every age. They need a pause of 7 minutes first.
#[test]
fn h3_a_leader_that_hides_wrong_stamps_expires_no_version_early() {
    for seed in 0..8 {
        let mut sim = Sim::new(seed, Shape::tolerating(1), Detail::Nothing);
        let key = sim.file("notes");
        let keep = Ask::Administer(sim.file(""), Op::Configure(vec![Setting::KeepSeconds(Some(3600))]));
        let save = |text: &str| Ask::Save(key.clone(), text.as_bytes().to_vec().into(), Condition::Always);
        for ask in [keep, save("first"), save("second")] {
            assert!(matches!(sim.call(0, ask).outcome(), Some(Outcome::Saved(_))));
        }
        sim.shape.servers().into_iter().for_each(|server| sim.pause(server));
        sim.run_for(Duration::from_secs(430));
        let tallies = sim.attack(&[sim.leader(RING)], Attack::HideStamps);
        sim.shape.servers().into_iter().for_each(|server| sim.resume(server));
        sim.run_for(SHORT);
        let version = Some(VersionNumber(1));
        let read = sim.call(2, Ask::Read { key, version, range: 0..5, recency: Recency::Fresh });
        let Some(Told::Found(_, bytes)) = read.told() else { panic!("seed {seed}: {:?}", read.ended) };
        assert_eq!(bytes[..], *b"first", "seed {seed}: the old version has expired");
        assert!(tallies[0].acted() > 0);
        assert_eq!(sim.check(), Ok(()));
    }
}
