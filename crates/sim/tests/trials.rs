//! Rows of `cargo xtask sim trials` and `sim caches` that once missed their bar. See
//! `journal/a-leader-must-earn-its-place.md` and `journal/reading-past-bad-caches.md`. Then faults under a load that
//! leaves little to spare: see `journal/bugs/K67.md`.

#[path = "trials/rate.rs"]
mod rate;

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;

use keel_adversary::Attack;
use keel_client::core::{Recency, Session};
use keel_machine::RareEvent;
use keel_proof::content::Content;
use keel_proof::limits::INLINE_BYTES;
use keel_proof::{Blob, Condition, Epoch, Hash, Metadata, Op, Query, RingId, ServerId, Time};
use keel_proof::{Key, SiteId};
use keel_sim::trial::{
    CacheTrial, Congestion, Disruption, Harm, Load, Trial, Victims, congestion_rows, rows,
};
use keel_sim::{Ask, Call, CallId, Capacity, Detail, Node, Processors, START_TIME, Shape, Sim, Told, key};
use keel_wire::consensus::{Intent, ReplyTo, ToConsensus};
use keel_wire::reads::{Held, Read, Span, ToReads};
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

const RING: RingId = RingId(1);

fn meets_its_bar(name: &str, seed: u64, seconds: u64) {
    let row = rows().into_iter().find(|row| row.name == name).unwrap();
    let figures = Trial { length: Duration::from_secs(seconds), ..row.trial(40, seed) }.run(Detail::Nothing);
    assert!((row.bar)(&figures), "{figures:?}");
}

#[test]
fn a_flood_that_the_leader_must_turn_away_does_not_depose_it() {
    meets_its_bar("flood, small saves", 0, 4);
}

#[test]
fn a_flood_within_many_keys_guaranteed_shares_does_not_depose_it() {
    meets_its_bar("flood, 200 keys", 0, 4);
}

#[test]
fn a_leader_gets_to_sit_on_under_one_save_in_a_hundred() {
    meets_its_bar("slow, searching", 1, 15);
}

/// In seed 0 the leader is deposed, and its accomplice takes over.
#[test]
fn so_does_one_that_searches_rashly() {
    (0..2).for_each(|seed| meets_its_bar("slow, searching rashly", seed, 15));
}

/// These seeds once missed the bar. `sim trials rashly --seeds 300` tries more.
#[test]
fn a_rash_leader_is_held_to_the_bar_in_every_seed() {
    [42, 261, 282, 292].into_iter().for_each(|seed| meets_its_bar("slow, searching rashly", seed, 15));
}

#[test]
fn a_leader_that_imitates_a_full_link_gains_no_more_than_the_bar() {
    meets_its_bar("imitate a full link", 0, 6);
}

#[test]
fn four_times_what_a_link_holds_replaces_no_leader() {
    let row = congestion_rows().into_iter().find(|row| row.name.contains("four times what 100")).unwrap();
    let figures = Congestion { length: Duration::from_secs(2), ..row.trial }.run("tokyo", 0, Detail::Nothing);
    assert!((row.bar)(&figures), "{figures:?}");
}

#[test]
fn the_loss_of_one_packet_in_a_hundred_replaces_no_leader() {
    assert_eq!(shortage("links: 1% lost").run("tokyo", 0, Detail::Nothing).leaders_replaced, 0);
}

fn shortage(name: &str) -> Congestion {
    congestion_rows().into_iter().find(|row| row.name == name).unwrap().trial
}

/// The ring's thread is a tenth busy here, so holding the project back does not lessen the lag.
#[test]
fn a_lag_that_a_busy_project_does_not_cause_does_not_starve_it() {
    let trial = Congestion { length: Duration::from_secs(4), ..shortage("project: busy, on disks that lag") };
    let figures = trial.run("tokyo", 0, Detail::Nothing);
    assert!(figures.excess < Duration::from_millis(150) && figures.leaders_replaced == 0, "{figures:?}");
}

#[test]
fn servers_that_are_short_of_cores_make_larger_blocks_and_keep_up() {
    let trial =
        Congestion { length: Duration::from_secs(2), ..shortage("cores: six rings on very slow cores") };
    let figures = trial.run("tokyo", 0, Detail::Nothing);
    assert!(figures.excess < Duration::from_millis(150) && figures.leaders_replaced == 0, "{figures:?}");
}

#[test]
fn a_burst_by_one_client_waits_no_longer_than_the_leader_takes_to_speed_up() {
    let trial = Congestion { length: Duration::from_millis(800), ..shortage("burst: one user at home") };
    let figures = trial.run("tokyo", 0, Detail::Nothing);
    assert!(figures.excess < Duration::from_millis(1000) && figures.leaders_replaced == 0, "{figures:?}");
}

#[test]
fn a_leaders_first_overload_of_a_narrow_link_does_not_depose_it() {
    let trial =
        Congestion { length: Duration::from_secs(2), ..shortage("long: four times what 40 Mbit/s hold") };
    assert_eq!(trial.run("tokyo", 0, Detail::Nothing).leaders_replaced, 0);
}

/// The clients have a backlog of 4 s. If they or the members sent all of it to the new leader, its link would carry
/// little else.
#[test]
fn the_successor_of_an_overloaded_leader_keeps_its_place_and_its_pace() {
    let trial =
        Congestion { length: Duration::from_secs(8), ..shortage("long: 40 Mbit/s, and the leader paused") };
    for (home, seed) in [("tokyo", 0), ("singapore", 1)] {
        let figures = trial.run(home, seed, Detail::Nothing);
        assert!(figures.leaders_replaced == 1 && figures.goodput >= 0.8 * 140.0, "{figures:?}");
    }
}

/// Hundreds of separate clients save to four rings, at a rate that is carried with ease.
fn a_crowd(saves_per_s: u32, fault: Disruption, seconds: u64) -> Congestion {
    Congestion {
        faults: 1,
        links: Capacity::default(),
        processors: Processors { slowdown: 1 },
        disk_mib_s: None,
        clients_a_site: 60,
        load: Load::ManyRings { saves_per_s, rings: 4 },
        ramps_up: true,
        fault: Some(fault),
        length: Duration::from_secs(seconds),
    }
}

#[test]
fn the_stampede_after_a_pause_ends_behind_narrow_links() {
    let links = Capacity { primary_mbit_s: Some(25), ..Capacity::default() };
    let trial = Congestion { links, ..a_crowd(300, Disruption::AllServersPause(Duration::from_secs(2)), 16) };
    let figures = trial.run("tokyo", 0, Detail::Nothing);
    assert!(figures.unanswered == 0 && figures.leaders_replaced == 0, "{figures:?}");
}

#[test]
fn a_burst_leaves_no_lasting_overload_on_slow_processors() {
    let (processors, burst) = (Processors { slowdown: 100 }, Disruption::Burst(Duration::from_secs(5)));
    let figures = Congestion { processors, clients_a_site: 100, ..a_crowd(60, burst, 28) }.run(
        "tokyo",
        0,
        Detail::Nothing,
    );
    assert!(figures.unanswered == 0 && figures.leaders_replaced == 0, "{figures:?}");
}

#[test]
fn a_long_overload_of_slow_processors_replaces_no_leader() {
    let (processors, burst) = (Processors { slowdown: 200 }, Disruption::Burst(Duration::from_secs(40)));
    let trial = Congestion { processors, clients_a_site: 100, ..a_crowd(30, burst, 55) };
    assert!(trial.run("tokyo", 0, Detail::Nothing).leaders_replaced == 0, "an honest leader was replaced");
}

#[test]
fn a_crowds_burst_on_one_ring_behind_a_narrow_link_replaces_no_leader() {
    let links = Capacity { primary_mbit_s: Some(25), ..Capacity::default() };
    let (load, burst) =
        (Load::ManyRings { saves_per_s: 70, rings: 1 }, Disruption::Burst(Duration::from_secs(5)));
    let trial = Congestion { links, load, clients_a_site: 100, ..a_crowd(70, burst, 12) };
    assert!(trial.run("tokyo", 0, Detail::Nothing).leaders_replaced == 0, "an honest leader was replaced");
}

/// Server 2 leads ring 2, and is next in line in ring 1.
#[test]
fn a_leader_that_failed_in_one_ring_is_passed_over_in_another() {
    let mut sim = Sim::new(0, Shape { projects: 2, ..Shape::tidewater("tokyo") }, Detail::Nothing);
    sim.run_for(Duration::from_secs(3));
    sim.attack(&[ServerId(2)], Attack::SlowLeader { delay: Some(Duration::from_secs(2)) });
    assert!(sim.run_until(Duration::from_secs(5), |sim| sim.leader(RingId(2)) != ServerId(2)));
    sim.run_for(Duration::from_secs(1));
    sim.kill(ServerId(1));
    assert!(sim.run_until(Duration::from_secs(5), |sim| sim.leader(RING) != ServerId(1)));
    assert_eq!(sim.leader(RING), ServerId(3));
}

#[test]
fn an_equivocators_honest_successor_keeps_its_place() {
    meets_its_bar("equivocate", 1, 4);
}

/// At this rate the ring counts as overloaded, so members time only the requests within a guaranteed share.
#[test]
fn a_user_who_always_has_saves_waiting_still_has_a_guaranteed_share() {
    let row = rows().into_iter().find(|row| row.name == "slow by 300 ms").unwrap();
    let trial = Trial { length: Duration::from_millis(1500), ..row.trial(1000, 0) };
    assert!(trial.run(Detail::Nothing).replaced.is_some());
}

#[test]
fn two_censors_in_a_row_cost_under_two_seconds() {
    meets_its_bar("censor", 0, 5);
}

#[test]
fn a_site_with_no_member_gets_past_two_followers_that_fetch_late() {
    let harm = Harm::Attack(Attack::SlowFeed { delay: Duration::from_millis(300) });
    let trial = CacheTrial { victims: Victims::First(2), harm };
    let figures = trial.run("tokyo", Duration::from_secs(6), 0);
    assert!(trial.is_met_by(figures), "{figures:?}");
}

/// The nearest follower abroad is late too, and only a hedge to a member can show that.
#[test]
fn a_site_with_no_member_gets_past_a_late_follower_abroad() {
    let harm = Harm::Attack(Attack::SlowFeed { delay: Duration::from_millis(300) });
    let trial = CacheTrial { victims: Victims::First(2), harm };
    let figures = trial.run("miami", Duration::from_secs(5), 2);
    assert!(trial.is_met_by(figures), "{figures:?}");
}

#[test]
fn members_caught_lying_get_no_change_of_view_and_keep_no_children() {
    let trial = CacheTrial { victims: Victims::Members, harm: Harm::Attack(Attack::Lie) };
    let figures = trial.run("miami", Duration::from_secs(4), 2);
    assert!(figures.current_after < Duration::from_secs(2), "{figures:?}");
}

#[test]
fn a_secondary_that_replays_or_feeds_late_slows_no_reader_of_its_child() {
    for attack in [Attack::ReplayOld, Attack::SlowFeed { delay: Duration::from_millis(300) }] {
        let trial = CacheTrial { victims: Victims::First(1), harm: Harm::Attack(attack) };
        let figures = trial.run("tokyo", Duration::from_secs(5), 0);
        assert!(trial.is_met_by(figures), "{trial}: {figures:?}");
    }
}

/// The follower at the site without a member tries the liar again from time to time, and must then return to a far member.
#[test]
fn a_follower_that_leaves_a_parent_asks_the_next_for_its_blocks_at_once() {
    let trial = CacheTrial { victims: Victims::First(1), harm: Harm::Attack(Attack::Lie) };
    let figures = trial.run("miami", Duration::from_secs(13), 2);
    assert!(trial.is_met_by(figures), "{figures:?}");
}

/// A burst of saves needs a tenth of a second of the leader's processor, and as much of its link. The last of
/// several bursts is timed, since the pacer starts at the speed of this link even where links are free.
#[test]
fn finite_links_and_processors_each_delay_a_burst_and_replay_exactly() {
    let burst = |links, processors| {
        let mut sim = Sim::new(0, Shape { links, processors, ..Shape::tolerating(1) }, Detail::Nothing);
        let mut began = sim.now();
        for _ in 0..6 {
            began = sim.now();
            let save =
                |nth| Ask::Save(sim.file(&format!("{nth}")), vec![nth; 4096].into(), Condition::Always);
            let saves: Vec<_> = (0..100).map(save).collect();
            let calls: Vec<_> = saves.into_iter().map(|save| sim.ask(1, save)).collect();
            assert!(calls.into_iter().all(|call| sim.wait(call).outcome().is_some()));
        }
        assert_eq!(sim.check(), Ok(()));
        (sim.now() - began, sim.digest())
    };
    let (free, _) = burst(None, None);
    let links = Some(Capacity { primary_mbit_s: Some(100), ..Capacity::default() });
    let processors = Some(Processors { slowdown: 20 });
    for (links, processors) in [(links, None), (None, processors), (links, processors)] {
        let (time, digest) = burst(links, processors);
        assert!(time > free + Duration::from_millis(50), "{time:?} against {free:?}");
        assert_eq!(burst(links, processors), (time, digest));
    }
}

/// Submits requests of user 0 that its client knows nothing of, and so never retries.
fn submit_once(sim: &mut Sim, to: &[ServerId], nonces: Range<u64>) {
    let session = Session::new(key("user", 0), sim.directory.cluster, &key("link", 0).public());
    let reply_to = ReplyTo { tag: Tag(u32::MAX.into()), ring: RING, epoch: Epoch(0), mark: None };
    for nonce in nonces {
        let op = Op::Delete { condition: Condition::Always };
        let delete =
            session.prepare(START_TIME + sim.now(), nonce, sim.file("a"), op, Blob::default()).unwrap();
        for member in to {
            let submit = ToConsensus::Submit {
                reply_to,
                update: delete.update(),
                intent: Intent::Order,
                patience_ms: u16::MAX,
                sent_ms: 0,
            };
            sim.inject_from_user(0, *member, Message::Consensus(submit));
        }
    }
}

#[test]
fn a_writers_flood_of_half_a_link_delays_no_other_users_save_by_a_second() {
    let links = Some(Capacity { primary_mbit_s: Some(100), ..Capacity::campus() });
    let processors = Some(Processors { slowdown: 1 });
    let mut sim = Sim::new(1, Shape { links, processors, ..Shape::tolerating(2) }, Detail::Nothing);
    sim.run_for(Duration::from_secs(3));
    let session = Session::new(key("user", 0), sim.directory.cluster, &key("link", 0).public());
    let reply_to = ReplyTo { tag: Tag(u32::MAX.into()), ring: RING, epoch: Epoch(0), mark: None };
    let (bytes, mut calls) = (Blob::from(vec![1; 60_000]), Vec::new());
    let content = Content::of_chunk(&bytes);
    let op = Op::Save { condition: Condition::Always, content, metadata: Metadata::new() };
    for tick in 0..1200 {
        for (nonce, member) in (0..).zip(sim.members(RING)) {
            let (now, file) = (START_TIME + sim.now(), sim.file("flood"));
            let update = session.prepare(now, nonce, file, op.clone(), bytes.clone()).unwrap().update();
            let submit = ToConsensus::Submit {
                reply_to,
                update,
                intent: Intent::Order,
                patience_ms: u16::MAX,
                sent_ms: 0,
            };
            sim.inject_from_user(0, member, Message::Consensus(submit));
        }
        if tick % 10 == 0 {
            calls.push(sim.ask(1, Ask::Save(sim.file("a"), vec![1].into(), Condition::Always)));
        }
        sim.run_for(Duration::from_millis(10));
    }
    for call in calls {
        let call = sim.wait(call);
        let wait = call.ended.as_ref().unwrap().0.at - call.began.at;
        assert!(wait < Duration::from_secs(1), "another user's save waited for {wait:?}");
    }
}

/// The burst makes the leader busy for a moment, and a busy leader does not fetch the requests that the members
/// announce.
#[test]
fn requests_that_only_the_members_hold_do_not_depose_a_leader_that_was_busy() {
    let mut sim = Sim::new(0, Shape::tolerating(1), Detail::Faults);
    sim.run_for(Duration::from_secs(3));
    let (leader, members) = (sim.leader(RING), sim.members(RING));
    submit_once(&mut sim, &[leader], 0..400);
    sim.run_for(Duration::from_millis(200));
    submit_once(&mut sim, &members[1..], 400..500);
    sim.run_for(Duration::from_secs(5));
    assert_eq!(sim.rare.get(&RareEvent::DeposedLeader), None);
}

/// Otherwise anyone could use up the pacer's rate with refused saves, and so teach the pacer a rate that the link
/// lacks.
#[test]
fn the_content_of_a_refused_save_is_not_paced_since_it_is_not_sent() {
    let time_for_a_burst = |condition| {
        let mut sim = Sim::new(0, Shape::tolerating(1), Detail::Nothing);
        let (file, content) = (sim.file("a"), Blob::from(vec![1; INLINE_BYTES as usize]));
        sim.call(1, Ask::Save(file.clone(), content.clone(), Condition::Always));
        let began = sim.now();
        let calls = [(); 30].map(|()| sim.ask(1, Ask::Save(file.clone(), content.clone(), condition)));
        assert!(calls.into_iter().all(|call| sim.wait(call).outcome().is_some()));
        sim.now() - began
    };
    let [applied, refused] = [Condition::Always, Condition::Absent].map(time_for_a_burst);
    assert!(refused + Duration::from_millis(150) < applied, "{refused:?} against {applied:?}");
}

/// An idle cluster in which each primary has a link of this speed.
fn behind_links(faults: usize, mbit_s: u64) -> Sim {
    let links = Some(Capacity { primary_mbit_s: Some(mbit_s), ..Capacity::default() });
    let mut sim = Sim::new(0, Shape { links, ..Shape::tolerating(faults) }, Detail::Nothing);
    sim.run_for(Duration::from_secs(2));
    sim
}

/// Begins all the saves at once, at the leader's site, and waits for their outcomes.
fn copy(sim: &mut Sim, saves: usize, bytes: usize) {
    let save = Ask::Save(sim.file("a"), vec![1; bytes].into(), Condition::Always);
    for call in Vec::from_iter((0..saves).map(|_| sim.ask(1, save.clone()))) {
        assert!(sim.wait(call).outcome().is_some());
    }
}

/// `keel status` prints these figures.
#[test]
fn a_leader_reports_a_full_link_and_its_rate_only_while_the_link_is_full() {
    let mut sim = behind_links(1, 50);
    let full_links = |sim: &mut Sim| {
        let job = sim.operate(async |operator| operator.survey().await);
        let survey = sim.finish(&job, Duration::from_secs(30)).unwrap();
        let seats = survey.rings[&RING].seats.iter();
        Vec::from_iter(seats.filter_map(|(server, seat)| Some((*server, seat.full_link_mbit_s?))))
    };
    assert_eq!(full_links(&mut sim), []);
    copy(&mut sim, 200, 16 * 1024);
    let (during, leader) = (full_links(&mut sim), sim.leader(RING));
    assert!(matches!(during[..], [(server, 40..=55)] if server == leader), "{during:?}");
    sim.run_for(Duration::from_secs(3));
    assert_eq!(full_links(&mut sim), []);
}

#[test]
fn small_bursts_on_a_narrow_link_depose_no_leader() {
    let mut sim = behind_links(1, 40);
    copy(&mut sim, 200, 16 * 1024);
    let save = Ask::Save(sim.file("a"), vec![1; 16 * 1024].into(), Condition::Always);
    for _ in 0..15 {
        (0..8).for_each(|_| _ = sim.ask(1, save.clone()));
        sim.run_for(Duration::from_millis(400));
    }
    assert_eq!(sim.rare.get(&RareEvent::DeposedLeader), None);
}

/// Each of these saves takes the leader's link for 47 ms, so all of them take 9.4 s at best.
#[test]
fn a_copy_of_the_largest_inline_saves_fills_a_narrow_link_and_deposes_no_leader() {
    let mut sim = behind_links(2, 70);
    let began = sim.now();
    copy(&mut sim, 200, INLINE_BYTES as usize);
    assert_eq!(sim.rare.get(&RareEvent::DeposedLeader), None);
    assert!(sim.now() - began < Duration::from_secs(14), "{:?}", sim.now() - began);
}

/// These saves are 100 MiB, and a connection queues 64 MiB.
#[test]
fn a_copy_of_many_of_the_largest_inline_saves_does_not_overflow_the_clients_connections() {
    let mut sim = behind_links(1, 1000);
    copy(&mut sim, 1600, INLINE_BYTES as usize);
    assert_eq!(sim.rare.get(&RareEvent::DroppedMessage), None);
}

/// For 8 s, a user at the leader's site asks the leader for four times what its link of 100 Mbit/s carries. Another
/// user there saves and reads 20 times a second. The site has no secondary. The figures are of the last 4 s.
#[test]
fn a_flood_of_reads_gets_the_room_on_a_members_link_and_delays_no_other_user() {
    const FLOODER: u32 = 5;
    const FLOOD_TAG: Tag = Tag(u32::MAX as u64);
    let links = Some(Capacity { primary_mbit_s: Some(100), ..Capacity::default() });
    let mut sim = Sim::new(
        0,
        Shape { links, users_a_site: 2, secondaries: Vec::new(), ..Shape::tolerating(1) },
        Detail::Nothing,
    );
    let save = Ask::Save(sim.file("small"), vec![1; 4096].into(), Condition::Always);
    let read = Ask::read(sim.file("small"), Recency::NEVER_BACKWARD);
    sim.call(1, Ask::Save(sim.file("large"), vec![1; INLINE_BYTES as usize].into(), Condition::Always));
    sim.run_for(Duration::from_secs(2));
    let wait = |call: &Call| call.ended.as_ref().unwrap().0.at - call.began.at;
    let (usual_save, leader) = (wait(sim.call(1, save.clone())), sim.leader(RING));

    let flood_answers = Rc::new(Cell::new(0));
    let counted = Rc::clone(&flood_answers);
    sim.lose(move |_, to, message| {
        let is_answer = matches!(message, Message::Reply(FLOOD_TAG, Reply::Answer { .. }));
        counted.update(|count| count + u64::from(is_answer && to == Node::User(FLOODER as usize)));
        false
    });
    let session = Session::new(key("user", FLOODER), sim.directory.cluster, &key("link", FLOODER).public());
    let mut calls = Vec::new();
    for tick in 0..160_u32 {
        if tick == 80 {
            (calls, _) = (Vec::new(), flood_answers.take());
        }
        // Fresh reads wait for a round, and are then answered all at once.
        for nonce in [None, Some(Hash::of("nonce", &tick))].repeat(20) {
            let read = Read {
                tag: FLOOD_TAG,
                delegation: session.delegation(),
                ring: RING,
                epoch: Epoch(0),
                floor: Default::default(),
                not_before: Time(0),
                nonce,
                query: Query::Latest(sim.file("large")),
                span: Some(Span { start: 0, end: u64::MAX }),
                patience_ms: u16::MAX,
                held: Held::default(),
            };
            sim.inject_from_user(FLOODER as usize, leader, Message::Reads(ToReads::Read(Box::new(read))));
        }
        calls.push([sim.ask(1, save.clone()), sim.ask(1, read.clone())]);
        sim.run_for(Duration::from_millis(50));
    }
    let flood_mbit_s = flood_answers.get() * INLINE_BYTES * 8 / 4_000_000;
    assert_eq!(sim.rare.get(&RareEvent::DeposedLeader), None);
    assert!((70..100).contains(&flood_mbit_s), "{flood_mbit_s} Mbit/s");
    for [save, read] in calls {
        let (save, read) = (wait(sim.wait(save)), sim.wait(read));
        assert!(matches!(read.told(), Some(Told::Found(found, _)) if found.server == leader), "{read:?}");
        assert!(save < usual_save + Duration::from_millis(60), "{save:?} against {usual_save:?}");
        assert!(wait(read) < Duration::from_millis(60), "{read:?}");
    }
}

/// Separate clients that save and read at a steady rate, whatever becomes of their calls. Each site has a secondary.
struct SteadyLoad {
    sim: Sim,
    saves_per_s: u64,
    reads_per_s: u64,
}

/// How long each call of some period waited for its answer, shortest first. One that got none counts as `NEVER`.
struct Waits {
    saves: Vec<Duration>,
    reads: Vec<Duration>,
}

const NEVER: Duration = Duration::MAX;
const SECOND: Duration = Duration::from_secs(1);

impl SteadyLoad {
    /// In each project.
    const FILES: usize = 100;

    fn new(shape: Shape, saves_per_s: u64, reads_per_s: u64) -> Self {
        let secondaries = (0..shape.all_sites() as u16).map(SiteId).collect();
        let mut sim = Sim::new(0, Shape { secondaries, ..shape }, Detail::Nothing);
        sim.run_for(3 * SECOND);
        Self { sim, saves_per_s, reads_per_s }
    }

    /// Four rings on processors that are this many times slower than usual.
    fn on_slow_processors(faults: usize, slowdown: u32, saves_per_s: u64, reads_per_s: u64) -> Self {
        let (processors, shape) =
            (Some(Processors { slowdown }), Shape::tidewater_tolerating(faults, "tokyo"));
        Self::new(Shape { processors, projects: 4, users_a_site: 50, ..shape }, saves_per_s, reads_per_s)
    }

    /// Offers the load for this long, and returns the calls that it began.
    fn run(&mut self, seconds: u64) -> Range<usize> {
        let first = self.sim.history.calls.len();
        for tick in 0..100 * seconds {
            let due = |per_s| tick * per_s / 100..(tick + 1) * per_s / 100;
            for _ in due(self.saves_per_s) {
                let bytes = self.sim.rng.bytes(4096).into();
                self.ask("saved", |file| Ask::Save(file, bytes, Condition::Always));
            }
            for _ in due(self.reads_per_s) {
                let recency =
                    if self.sim.rng.percent(10) { Recency::Fresh } else { Recency::Within(10 * SECOND) };
                self.ask("read", |file| Ask::read(file, recency));
            }
            self.sim.run_for(Duration::from_millis(10));
        }
        first..self.sim.history.calls.len()
    }

    /// Has a random user ask about a random file in this folder.
    fn ask(&mut self, folder: &str, ask: impl FnOnce(Key) -> Ask) {
        let sim = &mut self.sim;
        let (user, project) = (sim.rng.below(sim.auditor()), sim.projects[sim.rng.below(sim.projects.len())]);
        let file = Key::new(project, format!("{folder}/{}", sim.rng.below(Self::FILES)));
        sim.ask(user, ask(file));
    }

    /// Lets these calls end, with no further load.
    fn waits(&mut self, calls: Range<usize>) -> Waits {
        let mut waits = Waits { saves: Vec::new(), reads: Vec::new() };
        for call in calls {
            let call = self.sim.wait(CallId(call));
            let wait = call.told().and(call.ended.as_ref()).map_or(NEVER, |(end, _)| end.at - call.began.at);
            if matches!(call.ask, Ask::Save(..)) { &mut waits.saves } else { &mut waits.reads }.push(wait);
        }
        assert_eq!(self.sim.check_servers(), Ok(()));
        waits.saves.sort();
        waits.reads.sort();
        waits
    }

    /// Checks that these calls were all answered promptly, so that a later failure is not the load's alone.
    #[track_caller]
    fn assert_is_carried(&mut self, calls: Range<usize>) {
        let Waits { saves, reads } = self.waits(calls);
        assert!(saves.iter().chain(&reads).all(|wait| *wait < 2 * SECOND), "the load is not carried");
    }
}

fn unanswered(waits: &[Duration]) -> usize {
    waits.iter().filter(|wait| **wait == NEVER).count()
}

fn median(waits: &[Duration]) -> Duration {
    waits[waits.len() / 2]
}

/// The doubled load goes on until the saves that are counted have all but ended.
#[test]
fn a_crowd_that_doubles_its_load_gets_as_many_saves_answered_as_before() {
    let mut load = SteadyLoad::on_slow_processors(1, 250, 30, 30);
    let before = load.run(6);
    load.run(2);
    (load.saves_per_s, load.reads_per_s) = (60, 60);
    load.run(15);
    let doubled = load.run(10);
    load.run(20);
    load.assert_is_carried(before);
    let saves = load.waits(doubled).saves;
    let answered_per_s = (saves.len() - unanswered(&saves)) / 10;
    assert!(answered_per_s >= 30, "the cluster has collapsed to {answered_per_s} saves a second");
}

/// Five times, two sites of four lose their primaries' power for 3 s in 4. Returns the waits of the calls from then
/// on, and of those that began once every primary ran again.
fn power_cuts(slowdown: u32) -> [Waits; 2] {
    let mut load = SteadyLoad::on_slow_processors(1, slowdown, 30, 30);
    let before = load.run(6);
    let first = load.run(2).end;
    for nth in 1..=5 {
        let primaries = [nth, nth + 1].map(|site| ServerId(site % 4));
        primaries.iter().for_each(|primary| load.sim.cut_power(*primary));
        load.run(3);
        primaries.iter().for_each(|primary| load.sim.start(*primary));
        load.run(1);
    }
    let after = load.run(12);
    load.assert_is_carried(before);
    [first..after.end, after].map(|calls| load.waits(calls))
}

static STARVED_POWER_CUTS: LazyLock<[Waits; 2]> = LazyLock::new(|| power_cuts(250));

#[test]
fn calls_are_answered_once_power_cuts_on_fast_processors_are_over() {
    let [all, after] = power_cuts(1);
    assert_eq!((unanswered(&after.saves), unanswered(&after.reads)), (0, 0));
    assert!(all.saves.iter().all(|wait| *wait < 16 * SECOND));
}

/// Only some runs lose a call, so one alone would pass or fail by chance.
const STARVED_SLOWDOWNS: Range<u32> = 250..262;

#[test]
fn saves_are_answered_once_power_cuts_on_starved_processors_are_over() {
    for slowdown in STARVED_SLOWDOWNS {
        let count = unanswered(&power_cuts(slowdown)[1].saves);
        assert!(count == 0, "{count} saves got no answer, at a slowdown of {slowdown}");
    }
}

// Known issue K70.
#[test]
#[should_panic(expected = "a save waited")]
fn power_cuts_on_starved_processors_delay_no_answer_by_16_s() {
    let longest = STARVED_POWER_CUTS[0].saves.iter().rfind(|wait| **wait != NEVER).unwrap();
    assert!(*longest < 16 * SECOND, "a save waited for {longest:?}");
}

#[test]
fn reads_are_answered_once_power_cuts_on_starved_processors_are_over() {
    for slowdown in STARVED_SLOWDOWNS {
        let count = unanswered(&power_cuts(slowdown)[1].reads);
        assert!(count == 0, "{count} reads failed, at a slowdown of {slowdown}");
    }
}

/// These are the faults of the audit's `pause-f2`.
#[test]
fn no_save_waits_out_a_pause_of_two_leaders_on_starved_processors() {
    let mut load = SteadyLoad::on_slow_processors(2, 170, 15, 20);
    load.run(3);
    load.saves_per_s = 30;
    let before = load.run(4);
    let first = load.run(2).end;
    let leaders = [RING, RingId(2)].map(|ring| load.sim.leader(ring));
    leaders.iter().for_each(|leader| load.sim.pause(*leader));
    load.run(9);
    leaders.iter().for_each(|leader| load.sim.resume(*leader));
    let end = load.run(12).end;
    load.assert_is_carried(before);
    let count = load.waits(first..end).saves.iter().filter(|wait| **wait > 9 * SECOND).count();
    assert!(count == 0, "{count} saves waited for longer than the pause");
}

/// The map outgrows the page cache, and every member's disk is equally slow, so no other leader could do better.
#[test]
fn a_preload_onto_slow_and_cold_disks_replaces_no_leader() {
    let shape =
        Shape { cold_disks: Some(Duration::from_millis(200)), ..Shape::tidewater_tolerating(1, "tokyo") };
    let mut sim = Sim::new(0, shape, Detail::Nothing);
    sim.run_for(3 * SECOND);
    assert_eq!(sim.rare.get(&RareEvent::DeposedLeader), None);
    for nth in 0..500 {
        let bytes = sim.rng.bytes(64).into();
        sim.ask(nth % 4, Ask::Save(sim.file(&format!("{nth}")), bytes, Condition::Always));
        sim.run_for(Duration::from_millis(20));
    }
    assert!(!sim.rare.contains_key(&RareEvent::DeposedLeader), "an honest leader was replaced");
}

/// Pauses every server for 2 s, and checks that reads are about as quick as before in one of this many spans of 3 s,
/// which begin 10 s later. The secondaries' caches hold few of the files, so most reads are pulled over the primaries'
/// links.
fn reads_behind_narrow_links_recover(reads_per_s: u64, spans: usize) {
    let links = Some(Capacity { primary_mbit_s: Some(25), ..Capacity::default() });
    let (processors, shape) = (Some(Processors { slowdown: 1 }), Shape::tidewater_tolerating(1, "tokyo"));
    let mut load =
        SteadyLoad::new(Shape { links, processors, projects: 2, users_a_site: 150, ..shape }, 30, 0);
    for project in load.sim.projects.clone() {
        for nth in 0..SteadyLoad::FILES {
            let bytes = load.sim.rng.bytes(20_000).into();
            load.sim.ask(1, Ask::Save(Key::new(project, format!("read/{nth}")), bytes, Condition::Always));
            load.sim.run_for(Duration::from_millis(25));
        }
    }
    load.run(3);
    for step in 1..=5 {
        load.reads_per_s = reads_per_s * step / 5;
        load.run(1);
    }
    let before = load.run(3);
    load.run(2);
    let servers = load.sim.shape.servers();
    servers.iter().for_each(|server| load.sim.pause(*server));
    load.run(2);
    servers.iter().for_each(|server| load.sim.resume(*server));
    load.run(10);
    let after = Vec::from_iter((0..spans).map(|_| load.run(3)));
    load.run(1);
    let (before, after) =
        (load.waits(before), Vec::from_iter(after.into_iter().map(|span| load.waits(span))));
    let quickest = |of: fn(&Waits) -> &[Duration]| after.iter().map(|span| median(of(span))).min().unwrap();
    assert!(quickest(|span| &span.saves) < 2 * median(&before.saves), "the saves have not recovered");
    let (before, after) = (median(&before.reads), quickest(|span| &span.reads));
    assert!(after < 3 * before, "reads are still slow: {after:?} against {before:?}");
}

#[test]
fn reads_behind_narrow_links_recover_from_a_pause_as_soon_as_saves_do() {
    reads_behind_narrow_links_recover(350, 1);
}

/// With a fifth more reads, they stay slow.
#[test]
fn reads_behind_narrow_links_recover_from_a_pause_within_a_minute() {
    reads_behind_narrow_links_recover(420, 17);
}
