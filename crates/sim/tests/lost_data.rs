//! Data that is lost while nobody reads it. The scrub and the challenges must find the loss, and blame only the
//! member that lost it.

use std::cell::Cell;
use std::num::NonZero;
use std::rc::Rc;
use std::time::Duration;

use keel_chunks::Periods;
use keel_machine::RareEvent;
use keel_proof::{Condition, Hash, Op, Outcome, RingId, ServerId, Setting, SiteId};
use keel_sim::{Ask, Capacity, Damage, Detail, Node, Shape, Sim, SiteLink};
use keel_wire::Message;
use keel_wire::admin::Doubt;
use keel_wire::chunks::{Response, ToChunks};

const HOLDER: ServerId = ServerId(2);
const FAILED: RareEvent = RareEvent::MemberFailedChallenge;

fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn cluster(adjust: impl FnOnce(&mut Periods)) -> Sim {
    let mut shape = Shape { secondaries: Vec::new(), ..Shape::tolerating(1) };
    adjust(&mut shape.periods);
    let mut sim = Sim::new(1, shape, Detail::Faults);
    sim.run_for(secs(3));
    sim
}

/// Sets the periods so that only a challenge can find a lost chunk in time.
fn challenging(periods: &mut Periods) {
    (periods.rest, periods.spread, periods.challenge) = (secs(3600), secs(5), Duration::from_millis(100));
}

#[track_caller]
fn save(sim: &mut Sim, path: &str, seed: usize, length: usize) {
    let bytes = Vec::from_iter((0..length / 32).flat_map(|at| Hash::of("noise", &(seed, at)).0));
    let call = sim.call(1, Ask::Save(sim.file(path), bytes.into(), Condition::Always));
    assert!(matches!(call.outcome(), Some(Outcome::Saved(_))), "{:?}", call.ended);
}

fn save_files(sim: &mut Sim, lengths: impl IntoIterator<Item = usize>) {
    lengths.into_iter().enumerate().for_each(|(nth, length)| save(sim, &format!("file{nth}"), nth, length));
}

/// Whether the member has all content again in time. It checks once a second, since each check hashes every file.
fn is_whole_within(sim: &mut Sim, seconds: u64) -> bool {
    (0..seconds).any(|_| {
        sim.run_for(secs(1));
        sim.holds_all(HOLDER)
    })
}

/// Each member that a survey would report to the operator, with the number of members that doubt it.
fn doubted(sim: &mut Sim, kind: fn(&Doubt) -> bool) -> Vec<(ServerId, usize)> {
    let job = sim.operate(async |operator| operator.survey().await);
    let survey = sim.finish(&job, secs(20)).unwrap();
    let doubters = |server| (server, survey.doubters(&survey.rings[&RingId(1)], server, kind).len());
    sim.shape.primaries().into_iter().map(doubters).filter(|(_, doubters)| *doubters > 0).collect()
}

#[test]
fn a_member_that_dropped_its_chunks_is_found_and_reported_and_mends_itself() {
    let mut sim = cluster(challenging);
    save_files(&mut sim, [3_000_000, 100_000].into_iter().chain([4096; 30]));
    sim.run_for(secs(15));
    assert_eq!(doubted(&mut sim, |_| true), []);

    sim.drop_chunks(HOLDER);
    sim.run_for(secs(5));
    assert_eq!(doubted(&mut sim, |doubt| doubt.failed > 0), [(HOLDER, 3)]);
    assert!(sim.rare[&FAILED] >= 3 && is_whole_within(&mut sim, 40));

    sim.run_for(secs(45));
    assert_eq!(doubted(&mut sim, |_| true), []);
    sim.trust_disk_again(HOLDER);
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn a_failed_challenge_wakes_the_scrub() {
    let mut sim = cluster(challenging);
    save_files(&mut sim, [64; 200]);
    sim.run_for(secs(15));
    sim.rot_chunks(HOLDER);
    assert!(is_whole_within(&mut sim, 20) && sim.rare.contains_key(&RareEvent::ChunkDamaged));
}

#[test]
fn a_member_that_ignores_challenges_is_reported() {
    let mut sim = cluster(challenging);
    save_files(&mut sim, [4096]);
    sim.lose(|from, _, message| {
        from == Node::Server(HOLDER) && matches!(message, Message::Chunks(ToChunks::Response(..)))
    });
    sim.run_for(secs(30));
    assert_eq!(doubted(&mut sim, |doubt| doubt.evasive.is_some()), [(HOLDER, 3)]);
    assert!(!sim.rare.contains_key(&FAILED));
}

#[test]
fn a_member_that_refills_one_ring_is_not_doubted_in_its_others() {
    let mut sim = cluster(challenging);
    save_files(&mut sim, [4096]);
    sim.run_for(secs(80));
    sim.wipe(HOLDER);
    sim.lose(|_, to, message| {
        to == Node::Server(HOLDER) && matches!(message, Message::Chunks(ToChunks::Member { .. }))
    });
    sim.start(HOLDER);
    sim.run_for(secs(40));
    let job = sim.operate(async |operator| operator.survey().await);
    let survey = sim.finish(&job, secs(20)).unwrap();
    let catalog = &survey.rings[&RingId::CATALOG];
    assert!(survey.doubts.values().flatten().any(|doubt| doubt.evasive == Some(RingId(1))));
    assert_eq!((survey.doubters(catalog, HOLDER, |_| true), catalog.seats[&HOLDER].handicap), (vec![], None));
}

#[test]
fn a_member_that_was_away_is_not_blamed_while_it_catches_up() {
    let mut sim = cluster(challenging);
    sim.isolate(&[Node::Server(HOLDER)]);
    save_files(&mut sim, [4096, 100_000, 100_000, 100_000]);
    sim.run_for(secs(8));
    sim.reconnect();
    assert!(is_whole_within(&mut sim, 30));
    sim.wipe(HOLDER);
    sim.start(HOLDER);
    assert!(is_whole_within(&mut sim, 30));
    sim.run_for(secs(5));
    assert!(!sim.rare.contains_key(&FAILED));
}

#[test]
fn a_challenger_that_is_behind_blames_nobody_for_what_has_expired() {
    let mut sim = cluster(|periods| (periods.spread, periods.challenge) = (secs(1), secs(1)));
    let no_history = vec![Setting::KeepVersions(Some(0))];
    sim.call(0, Ask::Administer(sim.file(""), Op::Configure(no_history)));
    save(&mut sim, "file", 0, 4096);
    sim.run_for(secs(3));
    let lacks = Rc::new(Cell::new(0));
    let seen = Rc::clone(&lacks);
    sim.lose(move |_, to, message| {
        let lack = matches!(message, Message::Chunks(ToChunks::Response(_, Response::Lack(_))));
        seen.set(seen.get() + usize::from(lack));
        to == Node::Server(HOLDER) && !matches!(message, Message::Chunks(ToChunks::Response(..)))
    });
    save(&mut sim, "file", 1, 4096);
    assert!(sim.run_until(secs(120), |_| lacks.get() >= 5));
    sim.reconnect();
    sim.run_for(secs(15));
    assert!(!sim.rare.contains_key(&FAILED));
}

#[test]
fn the_scrub_keeps_its_pace_and_its_place_through_restarts() {
    // A step of 16 chunks takes 4 s, so no run of the server is long enough for a round.
    let pace = NonZero::new((16 << 20) / 80).unwrap();
    let mut sim = cluster(|periods| (periods.scrub_bytes_per_second, periods.spread) = (pace, secs(3600)));
    save_files(&mut sim, [64; 100]);
    sim.run_for(secs(25));
    sim.damage(HOLDER, Damage::Chunks);
    let mut runs = 0;
    while !sim.holds_all(HOLDER) && runs < 6 {
        sim.start(HOLDER);
        sim.run_for(secs(16));
        sim.kill(HOLDER);
        runs += 1;
    }
    assert!(sim.holds_all(HOLDER) && runs > 1, "after {runs} runs");
}

#[test]
fn the_scrub_mends_a_node_that_nobody_reads() {
    let mut sim = cluster(|_| {});
    save(&mut sim, "seldom-read", 0, 64);
    sim.run_for(secs(25));
    assert!(sim.drop_nodes_with(HOLDER, "seldom-read") > 0);
    sim.run_for(secs(20));
    assert_eq!(sim.rare.get(&RareEvent::LostMapNode), Some(&1));
    assert_eq!(sim.check(), Ok(()));
    assert!(sim.drop_nodes_with(HOLDER, "seldom-read") > 0);
}

#[test]
fn a_large_file_is_challenged_more_often_than_a_small_one() {
    use keel_wire::{Message, chunks::ToChunks};
    let mut sim = Sim::new(1, Shape::tolerating(1), Detail::Faults);
    sim.run_for(Duration::from_secs(3));
    for (nth, size) in [5_000_000].into_iter().chain([100; 50]).enumerate() {
        let bytes = sim.rng.bytes(size).into();
        sim.call(0, Ask::Save(sim.file(&format!("file-{nth}")), bytes, keel_proof::Condition::Always));
    }
    let offsets = std::rc::Rc::<std::cell::RefCell<Vec<u64>>>::default();
    let seen = offsets.clone();
    sim.lose(move |_, _, message| {
        if let Message::Chunks(ToChunks::Challenge(_, challenge)) = message {
            seen.borrow_mut().push(challenge.offset);
        }
        false
    });
    sim.run_for(Duration::from_secs(120));
    let (large, all) = (offsets.borrow().iter().filter(|at| **at >= 100).count(), offsets.borrow().len());
    assert!(all > 50);
    assert!(large > all / 4, "{large} of {all} challenges were for the file that has nearly all the bytes");
}

#[test]
fn no_check_or_repair_reads_content_on_the_thread_that_takes_in_uploads() {
    let cold_disks = Some(Duration::from_millis(10));
    let mut shape = Shape { secondaries: Vec::new(), cold_disks, ..Shape::tolerating(1) };
    shape.periods.spread = secs(1);
    let mut sim = Sim::new(1, shape, Detail::Faults);
    sim.run_for(secs(3));
    save_files(&mut sim, [3_000_000, 100_000].into_iter().chain([4096; 30]));
    sim.run_for(secs(15));
    sim.drop_chunks(HOLDER);
    sim.run_for(secs(45));
    let misses = Vec::from_iter(sim.shape.primaries().into_iter().map(|server| sim.disk_misses(server)));
    assert!(misses.iter().all(|misses| misses.beside_uploads == 0 && misses.prefetched > 30), "{misses:?}");
    assert!(sim.holds_all(HOLDER));
}

#[test]
fn a_member_that_has_lost_its_content_or_its_whole_disk_shows_how_long_its_refill_will_take() {
    for is_wiped in [false, true] {
        let mut sim = cluster(|periods| periods.refill_bytes_per_second = NonZero::new(2_000_000).unwrap());
        save_files(&mut sim, [2_000_000; 20]);
        sim.run_for(secs(60));
        if is_wiped {
            sim.wipe(HOLDER)
        } else {
            sim.kill(HOLDER)
        }
        sim.drop_chunks(HOLDER);
        sim.start(HOLDER);
        sim.run_for(secs(10));
        let job = sim.operate(async |operator| (operator.survey().await, operator.holdings(&[HOLDER]).await));
        let ((survey, holdings), ring) = (sim.finish(&job, secs(20)).unwrap(), RingId(1));
        let stage = survey.stage(ring, HOLDER, Some(&holdings[&HOLDER].0));
        let progress =
            keel_admin::Progress { ring, server: HOLDER, stage, bytes: survey.rings[&ring].bytes() };
        let left = progress.time_left().unwrap_or_else(|| panic!("{progress:?}")).as_secs();
        assert!(
            left > 5 && !is_whole_within(&mut sim, left - 4) && is_whole_within(&mut sim, 8),
            "{progress:?}"
        );
    }
}

#[test]
fn a_member_is_not_blamed_for_content_that_its_full_disk_declined() {
    let mut sim = cluster(challenging);
    sim.resize_disk(HOLDER, 20_000_000);
    save_files(&mut sim, [30_000_000]);
    sim.run_for(secs(70));
    assert!(!sim.holds_all(HOLDER));
    sim.resize_disk(HOLDER, 100_000_000);
    assert!(is_whole_within(&mut sim, 60));
    sim.run_for(secs(5));
    assert!(!sim.rare.contains_key(&FAILED), "it has failed a challenge");
    assert_eq!(doubted(&mut sim, |_| true), []);
}

/// A ring whose last save is in every member's log, and in no checkpoint. Its other files are in nodes that are only on disk.
fn with_a_save_in_the_logs() -> (Sim, Vec<ServerId>) {
    let mut sim = cluster(|_| ());
    save_files(&mut sim, [64; 150]);
    sim.run_for(secs(25));
    save(&mut sim, "zz", 999, 64);
    let members = sim.members(RingId(1));
    (sim, members)
}

/// Every member fails to read its map, for a second.
fn fail_every_map(sim: &mut Sim, members: &[ServerId]) {
    let (leader, others) = members.split_first().unwrap();
    for (servers, path) in [(others, "file1"), (&[*leader], "file50")] {
        servers.iter().for_each(|server| sim.hide_nodes(*server, true));
        sim.ask(1, Ask::Save(sim.file(path), vec![1; 64].into(), Condition::Always));
        sim.run_for(Duration::from_millis(500));
    }
    assert!(sim.rare[&RareEvent::FoundStateDamaged] >= 4);
}

#[track_caller]
fn restart_and_find_the_save(sim: &mut Sim, members: &[ServerId]) {
    members.iter().for_each(|server| sim.kill(*server));
    members.iter().for_each(|server| sim.hide_nodes(*server, false));
    members.iter().for_each(|server| sim.start(*server));
    sim.run_for(secs(20));
    let call = sim.call(1, Ask::Save(sim.file("zz"), vec![2; 64].into(), Condition::Always));
    assert!(matches!(call.outcome(), Some(Outcome::Saved(number)) if number.0 == 2), "{:?}", call.ended);
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn a_ring_goes_on_after_every_member_has_failed_to_read_its_map() {
    let (mut sim, members) = with_a_save_in_the_logs();
    fail_every_map(&mut sim, &members);
    members.iter().for_each(|server| sim.hide_nodes(*server, false));
    sim.run_for(secs(20));
    save(&mut sim, "later", 0, 64);
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn no_log_is_forgotten_without_the_checkpoint_of_a_damaged_state() {
    let (mut sim, members) = with_a_save_in_the_logs();
    members[1..].iter().for_each(|server| sim.hide_nodes(*server, true));
    sim.ask(1, Ask::Save(sim.file("file1"), vec![1; 64].into(), Condition::Always));
    // Too short to copy the leader's state, which would store the save with it.
    sim.run_for(Duration::from_millis(60));
    sim.hide_nodes(members[0], true);
    sim.ask(1, Ask::Save(sim.file("file50"), vec![1; 64].into(), Condition::Always));
    sim.run_for(secs(40));
    assert!(sim.rare[&RareEvent::FoundStateDamaged] >= 4);
    restart_and_find_the_save(&mut sim, &members);
}

#[test]
fn a_save_outlasts_maps_that_fail_one_after_another_and_a_restart() {
    let (mut sim, members) = with_a_save_in_the_logs();
    fail_every_map(&mut sim, &members);
    sim.run_for(secs(40));
    restart_and_find_the_save(&mut sim, &members);
}

#[test]
fn blocks_that_a_start_could_not_replay_stay_in_the_log() {
    let (mut sim, members) = with_a_save_in_the_logs();
    members.iter().for_each(|server| sim.kill(*server));
    members.iter().for_each(|server| sim.hide_nodes(*server, true));
    members.iter().for_each(|server| sim.start(*server));
    sim.run_for(secs(40));
    restart_and_find_the_save(&mut sim, &members);
}

#[test]
fn a_ring_goes_on_by_itself_once_its_members_can_replay_their_logs() {
    let (mut sim, members) = with_a_save_in_the_logs();
    members.iter().for_each(|server| sim.kill(*server));
    members.iter().for_each(|server| sim.hide_nodes(*server, true));
    members.iter().for_each(|server| sim.start(*server));
    sim.run_for(secs(40));
    members.iter().for_each(|server| sim.hide_nodes(*server, false));
    sim.run_for(secs(20));
    let call = sim.call(1, Ask::Save(sim.file("zz"), vec![2; 64].into(), Condition::Always));
    assert!(matches!(call.outcome(), Some(Outcome::Saved(number)) if number.0 == 2), "{:?}", call.ended);
    assert_eq!(sim.check(), Ok(()));
}

/// The holder is back from a cut, and needs minutes for the content that it has missed.
fn with_a_slow_copy() -> Sim {
    let mut sim = cluster(|periods| periods.refill_bytes_per_second = NonZero::new(200_000).unwrap());
    save(&mut sim, "old", 99, 64);
    sim.run_for(secs(5));
    sim.isolate(&[Node::Server(HOLDER)]);
    save_files(&mut sim, [2_000_000; 15].into_iter().chain([64; 300]));
    sim.run_for(secs(60));
    sim.reconnect();
    sim.run_for(secs(4));
    assert!(sim.rare.contains_key(&RareEvent::CopiedState) && !sim.holds_all(HOLDER));
    sim
}

#[test]
fn a_ring_that_needs_a_members_vote_does_not_wait_for_its_content() {
    let mut sim = with_a_slow_copy();
    sim.kill(ServerId(3));
    let began = sim.now();
    save(&mut sim, "later", 0, 64);
    assert!(sim.now() - began < secs(15) && !sim.holds_all(HOLDER));
    sim.run_for(secs(300));
    assert!(sim.holds_all(HOLDER));
}

#[test]
fn a_ring_with_a_full_member_does_not_wait_for_anothers_content() {
    let mut sim = with_a_slow_copy();
    sim.fill_disk(ServerId(3));
    sim.run_for(secs(5));
    let activity = survey(&mut sim).rings[&RingId(1)].seats[&HOLDER].activity;
    assert_eq!(activity, keel_wire::admin::Activity::Voting);
    let began = sim.now();
    save(&mut sim, "large", 77, 200_000);
    sim.resize_disk(ServerId(3), 0);
    save(&mut sim, "small", 78, 64);
    assert!(sim.now() - began < secs(5) && !sim.holds_all(HOLDER));
    sim.run_for(secs(300));
    assert!(sim.holds_all(HOLDER));
}

/// The member needs 80 s for the content, and a chunk from each source takes longer than a source of nodes is given.
#[test]
fn content_neither_floods_a_slow_link_nor_keeps_a_needed_member_from_voting() {
    for (seed, fills_after) in [(1, 0), (2, 0), (3, 0), (1, 10), (2, 10), (3, 10)] {
        let links = Some(Capacity::default());
        let mut sim =
            Sim::new(seed, Shape { links, secondaries: Vec::new(), ..Shape::tolerating(1) }, Detail::Faults);
        save(&mut sim, "old", 99, 64);
        sim.run_for(secs(12));
        sim.kill(HOLDER);
        let bytes = sim.rng.bytes(100 << 20).into();
        assert!(sim.call(1, Ask::Save(sim.file("large"), bytes, Condition::Always)).outcome().is_some());
        save_files(&mut sim, [64; 80]);
        sim.run_for(secs(60));
        sim.degrade(SiteId(2), Some(SiteLink { mbit_s: Some(10), loss_percent: 0.0 }));
        let sent = Rc::new(Cell::new(0));
        let count = Rc::clone(&sent);
        sim.lose(move |_, to, message| {
            count.update(|it| it + if to == Node::Server(HOLDER) { message.save_content_bytes() } else { 0 });
            false
        });
        sim.start(HOLDER);
        sim.run_for(secs(fills_after));
        sim.resize_disk(ServerId(3), 0);
        let began = sim.now();
        save(&mut sim, "small", 78, 64);
        assert!(sim.now() - began < secs(15), "a save took {:?}, with seed {seed}", sim.now() - began);
        sim.run_for(secs(130));
        assert!(sent.get() < 120 << 20, "{} MiB were sent for 100", sent.get() >> 20);
        assert_eq!(sim.rare.get(&RareEvent::ChunkOverdue), None, "a source was given up for our own link");
        assert!(sim.holds_all(HOLDER));
    }
}

#[test]
fn a_member_that_is_cut_off_during_its_copy_answers_plain_reads() {
    let mut sim = with_a_slow_copy();
    sim.isolate(&[Node::Server(HOLDER), Node::User(2)]);
    sim.run_for(secs(30));
    let recency = keel_client::Recency::NEVER_BACKWARD;
    let call = sim.call(2, Ask::Read { key: sim.file("old"), version: None, range: 0..64, recency });
    assert!(matches!(call.ended, Some((_, Ok(_)))), "{:?}", call.ended);
}

#[test]
fn a_member_that_nobody_helps_reads_its_own_state_again() {
    let (mut sim, _) = with_a_save_in_the_logs();
    sim.hide_nodes(HOLDER, true);
    save(&mut sim, "file1", 0, 64);
    sim.isolate(&[Node::Server(HOLDER)]);
    sim.run_for(secs(20));
    assert!(sim.rare.contains_key(&RareEvent::FoundStateDamaged));
    let before = sim.rare.get(&RareEvent::CaughtUpByCopy).copied();
    sim.hide_nodes(HOLDER, false);
    sim.run_for(secs(20));
    assert!(sim.rare.get(&RareEvent::CaughtUpByCopy).copied() > before);
}

fn survey(sim: &mut Sim) -> keel_admin::Survey {
    let job = sim.operate(async |operator| operator.survey().await);
    sim.finish(&job, secs(20)).unwrap()
}

fn counts(survey: &keel_admin::Survey) -> bool {
    survey.counts(&survey.rings[&RingId(1)], HOLDER)
}

#[test]
fn a_member_that_fails_challenges_says_so_and_does_not_count_whatever_it_says() {
    let mut sim = cluster(|periods| {
        challenging(periods);
        periods.scrub_bytes_per_second = NonZero::new(1).unwrap();
    });
    save_files(&mut sim, [4096; 100]);
    sim.run_for(secs(30));
    sim.rot_chunks(HOLDER);
    sim.run_for(secs(5));
    let mut surveyed = survey(&mut sim);
    let seat = surveyed.rings.get_mut(&RingId(1)).unwrap().seats.get_mut(&HOLDER).unwrap();
    assert_eq!(seat.handicap.take(), Some(keel_wire::admin::Handicap::ContentDoubted));
    assert!(!counts(&surveyed));
    sim.run_for(secs(300));
    assert!(counts(&survey(&mut sim)));
}

#[test]
fn a_member_does_not_count_while_it_fetches_saves_that_it_missed() {
    let mut sim = cluster(|_| ());
    sim.run_for(secs(5));
    sim.lose(|_, to, message| to == Node::Server(HOLDER) && matches!(message, Message::Chunks(_)));
    save_files(&mut sim, [200_000]);
    sim.run_for(Duration::from_millis(2500));
    assert!(!counts(&survey(&mut sim)));
    sim.reconnect();
    sim.run_for(secs(40));
    assert!(sim.holds_all(HOLDER) && counts(&survey(&mut sim)));
}

#[test]
fn a_doubted_member_counts_again_once_nothing_is_left_to_challenge() {
    let mut sim = cluster(challenging);
    sim.call(0, Ask::Administer(sim.file(""), Op::Configure(vec![Setting::KeepVersions(Some(0))])));
    save(&mut sim, "file", 0, 4096);
    sim.lose(|_, to, message| {
        to == Node::Server(HOLDER) && matches!(message, Message::Chunks(ToChunks::Challenge(..)))
    });
    sim.run_for(secs(60));
    assert!(!counts(&survey(&mut sim)));
    sim.call(1, Ask::Delete(sim.file("file"), Condition::Always));
    sim.run_for(secs(60));
    assert!(counts(&survey(&mut sim)));
}
