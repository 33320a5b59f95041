//! Restarts: those that storms once broke on (see `journal/bugs-found.md`), those with a cold disk, and those
//! under a heavy load.

use std::time::Duration;

use keel_client::core::Recency;
use keel_machine::RareEvent;
use keel_proof::{Condition, RingId, ServerId};
use keel_sim::{Ask, CallId, Capacity, Damage, Detail, Shape, Sim};

fn start_and_vote(sim: &mut Sim, server: ServerId) {
    sim.start(server);
    let started = sim.now();
    assert!(sim.run_until(Duration::from_secs(20), |sim| sim.has_voted_since(server, started)));
}

/// The member's next checkpoint could repair its log by chance, so several seeds are tried.
#[test]
fn an_epoch_learnt_from_a_copied_state_outlives_that_state() {
    for seed in 0..4 {
        let (mut sim, server) = (Sim::new(seed, Shape::tolerating(1), Detail::Faults), ServerId(3));
        sim.wipe(ServerId(2));
        start_and_vote(&mut sim, ServerId(2));
        sim.wipe(server);
        sim.run_for(Duration::from_secs(90));
        sim.start(server);
        assert!(
            sim.run_until(Duration::from_secs(20), |sim| sim.rare.contains_key(&RareEvent::CaughtUpByCopy))
        );

        sim.kill(server);
        start_and_vote(&mut sim, server);
        sim.damage(server, Damage::Index);
        start_and_vote(&mut sim, server);
        assert_eq!(sim.check(), Ok(()));
    }
}

#[test]
fn a_new_key_outlives_a_crash_just_after_it_was_asked_for() {
    for seed in 0..4 {
        let (mut sim, server) = (Sim::new(seed, Shape::tolerating(1), Detail::Faults), ServerId(3));
        sim.wipe(server);
        sim.start(server);
        assert!(
            sim.run_until(Duration::from_secs(20), |sim| sim.rare.contains_key(&RareEvent::EnteredEpoch))
        );
        sim.cut_power(server);
        start_and_vote(&mut sim, server);
        assert_eq!(sim.rare[&RareEvent::StartedWithoutVoteLog], 1);
    }
}

/// A server's page cache holds 256 nodes and chunks, and the map has about three times as many nodes.
#[test]
fn saves_reads_and_catching_up_do_not_wait_for_a_cold_disk() {
    const FILES: usize = 2000;
    let shape = Shape { cold_disks: Some(Duration::from_millis(2)), ..Shape::tolerating(1) };
    let mut sim = Sim::new(0, shape, Detail::Faults);
    let path = |nth: usize| format!("{:04}", nth * 7919 % FILES);
    let save =
        |sim: &Sim, nth| Ask::Save(sim.file(&path(nth)), path(nth).into_bytes().into(), Condition::Always);
    let in_bursts =
        |sim: &mut Sim, files: std::ops::Range<usize>, burst, ask: &dyn Fn(&Sim, usize) -> Ask| {
            for files in Vec::from_iter(files).chunks(burst) {
                let calls = Vec::from_iter(files.iter().map(|nth| sim.ask(nth % 4, ask(sim, *nth))));
                calls.into_iter().for_each(|call| assert!(sim.wait(call).told().is_some()));
            }
        };
    let read = |sim: &Sim, nth| Ask::read(sim.file(&path(nth)), Recency::Within(Duration::from_secs(5)));
    in_bursts(&mut sim, 0..1, 1, &read);
    in_bursts(&mut sim, 0..FILES, 200, &save);
    sim.run_for(Duration::from_secs(21));
    for server in sim.shape.servers() {
        sim.kill(server);
        sim.start(server);
    }
    in_bursts(&mut sim, 0..200, 10, &save);
    in_bursts(&mut sim, 200..400, 10, &read);

    // This member replays its log, and then fetches the blocks that it has missed.
    sim.kill(ServerId(3));
    in_bursts(&mut sim, 400..430, 10, &save);
    start_and_vote(&mut sim, ServerId(3));
    let misses = Vec::from_iter(sim.shape.servers().into_iter().map(|server| sim.disk_misses(server)));
    // A start reads the few nodes that every lookup shares.
    assert!(misses.iter().all(|misses| misses.stalls <= 30), "{misses:?}");
    assert!(misses[..4].iter().all(|misses| misses.prefetched > 50), "{misses:?}");
    assert_eq!(sim.check(), Ok(()));
}

const FAR: ServerId = ServerId(3);

/// Three members are 10 ms apart, and [`FAR`] is 90 ms from them. Each has a link of 1 Gbit/s.
fn with_a_far_member() -> Sim {
    let round_trips_ms = Some(vec![vec![], vec![10], vec![10, 10], vec![90, 90, 90]]);
    let links = Some(Capacity { primary_mbit_s: Some(1000), ..Capacity::default() });
    let shape = Shape { round_trips_ms, links, secondaries: Vec::new(), ..Shape::tolerating(1) };
    let mut sim = Sim::new(0, shape, Detail::Faults);
    sim.run_for(Duration::from_secs(3));
    sim
}

/// Saves 28 MB a second of inline content, until `is_done` or for at most `limit`. Returns `is_done`.
fn save_heavily(sim: &mut Sim, limit: Duration, is_done: impl Fn(&Sim) -> bool) -> bool {
    let until = sim.now() + limit;
    while sim.now() < until && !is_done(sim) {
        let mut content = vec![0; 56_000];
        content[..16].copy_from_slice(&sim.now().as_micros().to_le_bytes());
        let file = sim.file(&format!("file{}", sim.now().as_millis() % 1000));
        sim.ask(1, Ask::Save(file, content.into(), Condition::Always));
        sim.run_for(Duration::from_millis(2));
    }
    is_done(sim)
}

/// Under the load, [`FAR`] comes within half a second's blocks of the leader, and votes.
fn assert_catches_up(sim: &mut Sim, limit: Duration) {
    let height = |sim: &Sim, server| sim.final_position(server, RingId(1)).height.0;
    assert!(save_heavily(sim, limit, |sim| height(sim, FAR) + 100 > height(sim, ServerId(1))));
    let level = sim.now();
    assert!(save_heavily(sim, Duration::from_secs(2), |sim| sim.has_voted_since(FAR, level)));
    assert_eq!(sim.check_servers(), Ok(()));
}

/// The member misses more blocks than its buffer for waiting blocks can hold.
#[test]
fn a_far_member_that_restarts_catches_up_with_a_busy_ring_without_a_copy() {
    let mut sim = with_a_far_member();
    sim.kill(FAR);
    save_heavily(&mut sim, Duration::from_millis(2500), |_| false);
    sim.start(FAR);
    assert_catches_up(&mut sim, Duration::from_secs(5));
    assert_eq!(sim.rare.get(&RareEvent::CopiedState), None);
}

#[test]
fn one_copy_brings_a_far_member_back_to_a_busy_ring() {
    let mut sim = with_a_far_member();
    sim.kill(FAR);
    for nth in 0..80 {
        sim.call(1, Ask::Save(sim.file("file"), vec![nth].into(), Condition::Always));
        sim.run_for(Duration::from_millis(200));
    }
    save_heavily(&mut sim, Duration::from_millis(500), |_| false);
    sim.start(FAR);
    assert_catches_up(&mut sim, Duration::from_secs(10));
    assert_eq!(sim.rare.get(&RareEvent::CopiedState), Some(&1));
}

fn save_text(sim: &mut Sim, user: usize, text: &str) -> CallId {
    sim.ask(user, Ask::Save(sim.file("file"), text.as_bytes().to_vec().into(), Condition::Always))
}

#[test]
fn a_ring_resumes_within_seconds_of_a_power_cut_that_one_member_does_not_survive() {
    let mut sim = Sim::new(1, Shape::tolerating(1), Detail::Faults);
    sim.run_for(Duration::from_secs(3));
    sim.shape.primaries().into_iter().for_each(|server| sim.cut_power(server));
    [1, 2, 3].into_iter().for_each(|id| sim.start(ServerId(id)));
    let call = save_text(&mut sim, 1, "one");
    let is_saved = |sim: &Sim| sim.history.call(call).outcome().is_some();
    assert!(sim.run_until(Duration::from_secs(15), is_saved), "the ring does not save within seconds");
    assert_eq!(sim.check(), Ok(()));
}

/// Only three honest members never stopped, but the others can tell that they have lost nothing.
#[test]
fn a_ring_resumes_within_seconds_if_fewer_than_half_restart_while_a_liar_answers_no_sync() {
    let mut sim = Sim::new(1, Shape::tolerating(2), Detail::Faults);
    sim.run_for(Duration::from_secs(3));
    sim.attack(&[ServerId(1)], keel_adversary::Attack::WithholdCommits);
    let restarted = [2, 5, 6].map(ServerId);
    restarted.into_iter().for_each(|server| sim.kill(server));
    restarted.into_iter().for_each(|server| sim.start(server));
    let call = save_text(&mut sim, 1, "one");
    let is_saved = |sim: &Sim| sim.history.call(call).outcome().is_some();
    assert!(sim.run_until(Duration::from_secs(15), is_saved), "the ring does not save within seconds");
}

#[test]
fn a_ring_resumes_within_seconds_if_all_its_members_are_killed_and_one_stays_down() {
    let mut sim = Sim::new(1, Shape::tolerating(1), Detail::Faults);
    // The second time, checkpoints have replaced the log's first records.
    for pause in [3, 30] {
        sim.run_for(Duration::from_secs(pause));
        sim.shape.primaries().into_iter().for_each(|server| sim.kill(server));
        [1, 2, 3].into_iter().for_each(|id| sim.start(ServerId(id)));
        let call = save_text(&mut sim, 1, "one");
        assert!(sim.run_until(Duration::from_secs(15), |sim| sim.history.call(call).outcome().is_some()));
    }
    assert_eq!(sim.check(), Ok(()));
}

/// Only their machines' memory can show that the logs are whole.
#[test]
fn killed_members_resume_with_one_down_and_no_follower() {
    let mut sim = Sim::new(1, Shape { secondaries: Vec::new(), ..Shape::tolerating(1) }, Detail::Nothing);
    sim.run_for(Duration::from_secs(30));
    sim.shape.primaries().into_iter().for_each(|server| sim.kill(server));
    [1, 2, 3].into_iter().for_each(|id| sim.start(ServerId(id)));
    let call = save_text(&mut sim, 1, "one");
    assert!(sim.run_until(Duration::from_secs(15), |sim| sim.history.call(call).outcome().is_some()));
}
