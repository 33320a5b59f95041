//! View changes that storms once got stuck in. See `journal/bugs-found.md`.

#[path = "views/sick_leaders.rs"]
mod sick_leaders;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use keel_machine::RareEvent;
use keel_proof::{Condition, Key, Phase, RingId, ServerId};
use keel_sim::{Ask, CallId, Capacity, Detail, NetworkFaults, Node, Processors, Shape, Sim};
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember};
use keel_wire::reply::Reply;

const RING: RingId = RingId(1);

/// Loses each message of the ring for which `filter` returns true, given the receiver.
fn lose(sim: &mut Sim, filter: impl Fn(ServerId, &ToMember) -> bool + 'static) {
    sim.lose(move |_, to, message| match (to, message) {
        (Node::Server(to), Message::Consensus(ToConsensus::Member { ring: RING, message, .. })) => {
            filter(to, message)
        }
        _ => false,
    });
}

fn timed_save(sim: &mut Sim) -> Duration {
    let began = sim.now();
    assert!(sim.call(0, Ask::Save(sim.file("a"), vec![1].into(), Condition::Always)).outcome().is_some());
    sim.now() - began
}

/// A cluster whose view timeout has backed off, because lost votes made many leaders fail in a row.
fn with_long_backoff() -> Sim {
    let mut sim = Sim::new(0, Shape::tolerating(1), Detail::Faults);
    lose(&mut sim, |_, message| matches!(message, ToMember::Vote(vote) if vote.phase == Phase::Prepare));
    sim.run_for(Duration::from_secs(30));
    sim.reconnect();
    sim
}

#[test]
fn a_leader_that_restarts_before_its_view_begins_helps_to_give_it_up() {
    let mut sim = Sim::new(0, Shape::tolerating(1), Detail::Faults);
    sim.cut_power(ServerId(1));
    lose(&mut sim, |to, message| to == ServerId(2) && matches!(message, ToMember::ViewChange { .. }));
    assert!(sim.run_until(Duration::from_secs(5), |sim| sim.rare.get(&RareEvent::DeposedLeader) == Some(&3)));
    sim.run_for(Duration::from_millis(10));
    sim.kill(ServerId(2));
    sim.start(ServerId(2));
    timed_save(&mut sim);
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn a_member_that_is_alone_in_a_later_view_is_fetched_back() {
    let (mut sim, stray) = (Sim::new(0, Shape::tolerating(1), Detail::Faults), ServerId(3));
    let others_complaint =
        move |to, message: &ToMember| to != stray && matches!(message, ToMember::Complain(_));
    lose(&mut sim, move |to, message| {
        others_complaint(to, message) || matches!(message, ToMember::Propose { .. })
    });
    assert!(sim.run_until(Duration::from_secs(5), |sim| sim.rare.contains_key(&RareEvent::DeposedLeader)));
    sim.reconnect();
    lose(&mut sim, others_complaint);
    let strayed = sim.now() + Duration::from_millis(10);
    sim.run_for(Duration::from_secs(6));
    assert!(!sim.has_voted_since(stray, strayed));

    let deposed = sim.rare[&RareEvent::DeposedLeader];
    sim.reconnect();
    assert!(sim.run_until(Duration::from_secs(5), |sim| sim.has_voted_since(stray, strayed)));
    assert_eq!((sim.leader(RING), sim.rare[&RareEvent::DeposedLeader]), (ServerId(1), deposed));
    assert_eq!(sim.check(), Ok(()));
}

/// Leaves `stray` alone in the next view: only it hears the complaints of a leader whose proposals are lost.
fn make_a_stray(sim: &mut Sim, stray: ServerId) {
    let others_complaint =
        move |to, message: &ToMember| to != stray && matches!(message, ToMember::Complain(_));
    let deposed = sim.rare.get(&RareEvent::DeposedLeader).copied();
    lose(sim, move |to, message| {
        others_complaint(to, message) || matches!(message, ToMember::Propose { .. })
    });
    assert!(
        sim.run_until(Duration::from_secs(5), |sim| sim.rare.get(&RareEvent::DeposedLeader).copied()
            > deposed)
    );
    sim.reconnect();
    lose(sim, others_complaint);
    let strayed = sim.now() + Duration::from_millis(10);
    sim.run_for(Duration::from_secs(6));
    assert!(!sim.has_voted_since(stray, strayed));
    sim.reconnect();
}

#[test]
fn a_member_that_strays_twice_in_a_minute_is_fetched_back_both_times() {
    let (mut sim, stray) = (Sim::new(0, Shape::tolerating(1), Detail::Faults), ServerId(3));
    for _ in 0..2 {
        make_a_stray(&mut sim, stray);
        let healed = sim.now();
        assert!(sim.run_until(Duration::from_secs(5), |sim| sim.has_voted_since(stray, healed)));
    }
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn saves_resume_however_far_the_locks_have_run_past_the_certificates() {
    let mut sim = Sim::new(0, Shape::tolerating(1), Detail::Faults);
    lose(&mut sim, |_, message| matches!(message, ToMember::Vote(vote) if vote.phase == Phase::Commit));
    sim.run_for(Duration::from_secs(120));
    sim.reconnect();
    assert!(timed_save(&mut sim) < Duration::from_secs(5));
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn timeouts_shrink_as_soon_as_votes_flow() {
    let mut sim = with_long_backoff();
    (0..10).for_each(|_| _ = timed_save(&mut sim));
    sim.cut_power(sim.leader(RING));
    assert!(timed_save(&mut sim) < Duration::from_millis(1500));
}

#[test]
fn even_the_longest_timeout_lets_saves_resume_within_five_seconds() {
    let mut sim = with_long_backoff();
    sim.cut_power(sim.leader(RING));
    assert!(timed_save(&mut sim) < Duration::from_secs(5));
}

/// Drops the leader's consensus messages but not its heartbeats, so the members wait out their whole timeout.
fn mute_the_leader(sim: &mut Sim) {
    let leader = Node::Server(sim.leader(RING));
    sim.lose(move |from, _, message| {
        from == leader && matches!(message, Message::Consensus(ToConsensus::Member { .. }))
    });
}

#[test]
fn a_leader_that_only_seems_alive_is_held_to_the_same_times() {
    for (saves_before, most_ms) in [(0, 5000), (10, 1500)] {
        let mut sim = with_long_backoff();
        (0..saves_before).for_each(|_| _ = timed_save(&mut sim));
        mute_the_leader(&mut sim);
        assert!(timed_save(&mut sim) < Duration::from_millis(most_ms));
    }
}

#[test]
fn a_leader_cannot_keep_its_backoff_by_making_some_blocks_slow() {
    for one_in in [5, 7, 9, 11] {
        let mut sim = with_long_backoff();
        sim.lose(move |from, to, message| match (from, message) {
            (
                Node::Server(leader),
                Message::Consensus(ToConsensus::Member {
                    message: ToMember::Propose { full_block, .. }, ..
                }),
            ) => {
                to != Node::Server(ServerId((leader.0 + 1) % 4))
                    && full_block.block.header.height.0 % one_in == 0
            }
            _ => false,
        });
        for _ in 0..60 {
            sim.ask(0, Ask::Save(sim.file("a"), vec![1].into(), Condition::Always));
            sim.run_for(Duration::from_millis(50));
        }
        mute_the_leader(&mut sim);
        assert!(timed_save(&mut sim) < Duration::from_millis(1500));
    }
}

/// A server that finds three leaders late must not conclude that it is slow itself: there may be a liar in each
/// ring.
#[test]
fn leaders_that_stall_together_do_not_excuse_each_other_for_long() {
    let mut sim = Sim::new(0, Shape { projects: 6, ..Shape::tolerating(2) }, Detail::Faults);
    sim.run_for(Duration::from_secs(3));
    sim.lose(|from, _, message| match message {
        Message::Consensus(ToConsensus::Member {
            ring,
            message: ToMember::Propose { .. } | ToMember::Complain(_),
            ..
        }) => from == Node::Server(ServerId(ring.0 as u32)),
        _ => false,
    });
    sim.run_for(Duration::from_secs(6));
    assert!(sim.shape.rings().iter().all(|ring| sim.leader(*ring) != ServerId(ring.0 as u32)));
    timed_save(&mut sim);
}

/// From seed 61716. Only one follower gets every proposal, and the others' fetches often fail, so that follower
/// never sees votes flow. The leader does not complain about itself, so all three followers must.
#[test]
fn a_leader_cannot_keep_its_backoff_by_making_every_block_slow() {
    let mut sim = with_long_backoff();
    let (mut leader, mut fetches) = (None, [0; 4]);
    sim.lose(move |from, to, message| match (from, message) {
        (Node::Server(from), Message::Consensus(ToConsensus::Member { ring: RING, message, .. })) => {
            match message {
                ToMember::Propose { full_block, .. } => {
                    leader = Some(from);
                    to != Node::Server(ServerId((from.0 + 1) % 4))
                        && full_block.block.header.height.0 % 2 == 0
                }
                ToMember::Fetch { .. } => {
                    fetches[from.0 as usize] += 1;
                    fetches[from.0 as usize] % 2 == 1
                }
                ToMember::Complain(_) => leader == Some(from),
                _ => false,
            }
        }
        // Otherwise the ring would change its view merely to return to its home leader.
        (Node::Server(ServerId(1)), Message::Consensus(ToConsensus::Heartbeat(..))) => true,
        _ => false,
    });
    timed_save(&mut sim);
    let (began, leader) = (sim.now(), sim.leader(RING));
    while sim.leader(RING) == leader {
        assert!(sim.now() < began + Duration::from_secs(6), "it has had twice its backoff");
        timed_save(&mut sim);
    }
}

/// The leader sends its proposals to one follower, its votes to all, and nothing else. So it answers no fetch.
#[test]
fn a_leader_cannot_keep_its_backoff_by_ignoring_fetches() {
    let mut sim = with_long_backoff();
    timed_save(&mut sim);
    let leader = sim.leader(RING);
    let favoured = Node::Server(ServerId((leader.0 + 1) % 4));
    sim.lose(move |from, to, message| match message {
        Message::Consensus(ToConsensus::Member { ring: RING, message, .. })
            if from == Node::Server(leader) =>
        {
            match message {
                ToMember::Propose { .. } => to != favoured,
                other => !matches!(other, ToMember::Vote(_)),
            }
        }
        _ => false,
    });
    let began = sim.now();
    while sim.now() < began + Duration::from_secs(8) {
        timed_save(&mut sim);
    }
    assert_ne!(sim.leader(RING), leader);
}

#[test]
fn a_home_member_that_trails_is_not_asked_to_lead() {
    let (mut sim, home) = (Sim::new(0, Shape::tolerating(1), Detail::Faults), ServerId(1));
    sim.pause(home);
    assert!(sim.run_until(Duration::from_secs(5), |sim| sim.leader(RING) != home));
    lose(&mut sim, move |to, message| {
        to == home && matches!(message, ToMember::Propose { .. } | ToMember::Fetched { .. })
    });
    sim.lose(move |_, to, message| to == Node::Server(home) && matches!(message, Message::Reads(_)));
    sim.resume(home);
    // Each of the four members counts the change of leader that the pause caused.
    let deposed_again = |sim: &Sim| sim.rare[&RareEvent::DeposedLeader] > 4;
    assert!(!sim.run_until(Duration::from_secs(8), |sim| sim.leader(RING) == home || deposed_again(sim)));
    sim.reconnect();
    assert!(sim.run_until(Duration::from_secs(5), |sim| sim.leader(RING) == home));
}

#[test]
fn a_leader_that_stops_for_a_moment_keeps_its_place() {
    let mut sim = Sim::new(0, Shape::tolerating(2), Detail::Faults);
    sim.run_for(Duration::from_secs(3));
    sim.pause(ServerId(1));
    let save = sim.ask(0, Ask::Save(sim.file("a"), vec![1].into(), Condition::Always));
    sim.run_for(Duration::from_millis(240));
    sim.resume(ServerId(1));
    sim.wait(save);
    sim.run_for(Duration::from_secs(1));
    assert_eq!(sim.rare.get(&RareEvent::DeposedLeader), None);
}

#[test]
fn a_network_that_is_slower_than_configured_deposes_nobody() {
    let mut sim = Sim::new(0, Shape::tolerating(2), Detail::Faults);
    sim.set_network_faults(NetworkFaults { jitter: Duration::from_millis(200), ..NetworkFaults::default() });
    for _ in 0..100 {
        sim.ask(0, Ask::Save(sim.file("a"), vec![1].into(), Condition::Always));
        sim.run_for(Duration::from_millis(100));
    }
    assert_eq!(sim.rare.get(&RareEvent::DeposedLeader), None);
}

/// A member's own stall resets its timers. At f = 1 with the leader dead, every other member's complaint is
/// needed.
#[test]
fn a_member_that_keeps_stalling_still_complains_of_a_dead_leader() {
    let mut sim = Sim::new(0, Shape::tolerating(1), Detail::Faults);
    timed_save(&mut sim);
    sim.kill(sim.leader(RING));
    let save = sim.ask(0, Ask::Save(sim.file("a"), vec![1].into(), Condition::Always));
    let is_saved = |sim: &Sim| sim.history.calls.last().is_some_and(|call| call.ended.is_some());
    for _ in 0..18 {
        sim.pause(ServerId(3));
        sim.run_for(Duration::from_millis(270));
        sim.resume(ServerId(3));
        sim.run_for(Duration::from_millis(200));
    }
    assert!(is_saved(&sim), "{save:?} still waits");
    assert_eq!(sim.check(), Ok(()));
}

/// The slow network and the members' stalls both lengthen each deadline.
#[test]
fn strained_members_that_keep_stalling_still_replace_a_dead_leader() {
    let mut sim = Sim::new(0, Shape::tolerating(1), Detail::Nothing);
    sim.run_for(Duration::from_secs(2));
    slow_network(&mut sim, 300);
    let stall_for_a_while = |sim: &mut Sim, members: &[ServerId]| {
        for _ in 0..6 {
            members.iter().for_each(|member| sim.pause(*member));
            sim.run_for(Duration::from_millis(300));
            members.iter().for_each(|member| sim.resume(*member));
            sim.run_for(Duration::from_millis(2700));
        }
    };
    let mut members = sim.members(RING);
    stall_for_a_while(&mut sim, &members);
    let leader = sim.leader(RING);
    sim.kill(leader);
    members.retain(|member| *member != leader);
    let save = sim.ask(0, Ask::Save(sim.file("a"), vec![1].into(), Condition::Always));
    stall_for_a_while(&mut sim, &members);
    assert!(sim.history.call(save).outcome().is_some(), "the dead leader keeps its place");
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn a_copy_behind_links_of_15_mbit_s_replaces_no_leader() {
    (0..20).for_each(copy_behind_links_of_15_mbit_s);
}

fn copy_behind_links_of_15_mbit_s(seed: u64) {
    let links = Some(Capacity { primary_mbit_s: Some(15), ..Capacity::default() });
    let mut sim = Sim::new(seed, Shape { links, ..Shape::tolerating(1) }, Detail::Nothing);
    sim.run_for(Duration::from_secs(2));
    let save = Ask::Save(sim.file("a"), vec![1; 64 * 1024].into(), Condition::Always);
    for call in Vec::from_iter((0..100).map(|_| sim.ask(1, save.clone()))) {
        assert!(sim.wait(call).outcome().is_some());
    }
    assert!(!sim.rare.contains_key(&RareEvent::DeposedLeader), "an honest leader was replaced");
}

#[test]
fn a_ring_settles_on_a_leader_though_its_network_is_far_slower_than_configured() {
    settles_on_a_leader(Duration::from_millis(1200));
}

#[test]
fn a_ring_settles_on_a_leader_though_its_network_is_slower_than_any_overload_excuses() {
    settles_on_a_leader(Duration::from_millis(2500));
}

fn settles_on_a_leader(delay: Duration) {
    let mut sim = Sim::new(0, Shape::tolerating(1), Detail::Nothing);
    timed_save(&mut sim);
    sim.set_network_faults(NetworkFaults { delay, ..NetworkFaults::default() });
    sim.run_for(Duration::from_secs(120));
    let before = sim.final_position(ServerId(0), RING).view;
    // While leaders keep changing a save may time out too, so the cause is checked first.
    let save = |_| sim.call(0, Ask::Save(sim.file("a"), vec![1].into(), Condition::Always)).outcome();
    let outcomes = Vec::from_iter((0..10).map(save));
    assert_eq!(sim.final_position(ServerId(0), RING).view, before, "leaders keep changing");
    assert!(outcomes.iter().all(Option::is_some), "{outcomes:?}");
}

fn slow_network(sim: &mut Sim, delay_ms: u64) {
    let delay = Duration::from_millis(delay_ms);
    sim.set_network_faults(NetworkFaults { delay, ..NetworkFaults::default() });
}

/// One user begins this many saves, this far apart.
fn begin_saves(sim: &mut Sim, count: usize, spacing_ms: u64) {
    for _ in 0..count {
        let file = sim.file(&sim.history.calls.len().to_string());
        sim.ask(0, Ask::Save(file, vec![1].into(), Condition::Always));
        sim.run_for(Duration::from_millis(spacing_ms));
    }
}

fn assert_all_are_answered(mut sim: Sim) {
    sim.run_until(Duration::from_secs(40), |sim| sim.history.calls.iter().all(|call| call.ended.is_some()));
    let failed = sim.history.calls.iter().filter(|call| call.told().is_none()).count();
    assert!(failed == 0, "{failed} saves failed");
}

/// The leader serves what the witness forwards, and so keeps its place.
#[test]
fn a_leader_that_ignores_a_client_cannot_make_a_moments_overload_fail_its_saves() {
    let mut sim = Sim::new(0, Shape::tolerating(1), Detail::Nothing);
    sim.run_for(Duration::from_secs(2));
    slow_network(&mut sim, 150);
    begin_saves(&mut sim, 5, 200);
    slow_network(&mut sim, 0);
    let leader = Node::Server(sim.leader(RING));
    sim.lose(move |_, to, message| {
        to == leader
            && matches!(message, Message::Consensus(ToConsensus::Submit { .. } | ToConsensus::Offer { .. }))
    });
    begin_saves(&mut sim, 300, 100);
    assert_all_are_answered(sim);
}

/// A cluster whose users have just been told of an overload, which is over.
fn after_a_moments_overload() -> Sim {
    let mut sim = Sim::new(0, Shape { projects: 2, ..Shape::tolerating(1) }, Detail::Nothing);
    sim.run_for(Duration::from_secs(2));
    slow_network(&mut sim, 150);
    for _ in 0..5 {
        (0..4).for_each(|user| _ = begin_a_save(&mut sim, user));
        sim.run_for(Duration::from_millis(200));
    }
    assert!(
        sim.run_until(Duration::from_secs(5), |sim| sim.history.calls.iter().all(|it| it.ended.is_some()))
    );
    slow_network(&mut sim, 0);
    sim.run_for(Duration::from_secs(6));
    sim
}

fn begin_a_save(sim: &mut Sim, user: usize) -> CallId {
    let file = sim.file(&sim.history.calls.len().to_string());
    sim.ask(user, Ask::Save(file, vec![1].into(), Condition::Always))
}

/// A retry offers the save to each member at most once.
#[track_caller]
fn assert_is_answered_at_the_next_retry(sim: &mut Sim, call: CallId) {
    let (began, mut offered) = (sim.history.call(call).began.at, BTreeSet::new());
    sim.lose(move |_, to, message| {
        let is_offer = matches!(message, Message::Consensus(ToConsensus::Offer { .. }));
        assert!(!is_offer || offered.insert(to), "the save needed a further retry");
        false
    });
    assert!(sim.wait(call).outcome().is_some());
    let took = sim.now() - began;
    assert!(took < Duration::from_secs(5), "{took:?}");
}

#[test]
fn a_witness_answers_a_save_whose_outcome_the_client_has_missed() {
    let mut sim = after_a_moments_overload();
    sim.lose(|_, to, _| to == Node::User(0));
    let call = begin_a_save(&mut sim, 0);
    sim.run_for(Duration::from_secs(1));
    sim.reconnect();
    assert_is_answered_at_the_next_retry(&mut sim, call);
}

#[test]
fn a_client_whose_own_member_leads_and_ignores_it_asks_a_witness_for_the_outcome() {
    let mut sim = after_a_moments_overload();
    let leader = sim.leader(RING);
    sim.cut(&[Node::User(leader.0 as usize)], &[Node::Server(leader)]);
    let call = begin_a_save(&mut sim, leader.0 as usize);
    assert_is_answered_at_the_next_retry(&mut sim, call);
}

#[test]
fn a_lost_save_does_not_sit_out_an_overloads_pause_once_a_later_save_is_prompt() {
    for project in [0, 1] {
        let mut sim = after_a_moments_overload();
        sim.lose(|from, _, _| from == Node::User(0));
        let lost = begin_a_save(&mut sim, 0);
        sim.run_for(Duration::from_millis(100));
        sim.reconnect();
        sim.call(0, Ask::Save(Key::new(sim.projects[project], "later"), vec![1].into(), Condition::Always));
        assert!(sim.run_until(Duration::from_secs(1), |sim| sim.history.call(lost).outcome().is_some()));
    }
}

#[test]
fn a_leader_that_ignores_a_client_costs_it_little_once_an_overload_is_over() {
    let mut sim = after_a_moments_overload();
    sim.cut(&[Node::User(0)], &[Node::Server(sim.leader(RING))]);
    let took = timed_save(&mut sim);
    assert!(took < Duration::from_secs(1), "the save waited {took:?}");
}

#[test]
fn a_save_that_an_overloaded_leader_kept_is_soon_asked_for_again_if_its_answer_is_lost() {
    let mut sim = Sim::new(0, Shape::tolerating(1), Detail::Nothing);
    sim.run_for(Duration::from_secs(2));
    slow_network(&mut sim, 150);
    for _ in 0..10 {
        (1..4).for_each(|user| _ = begin_a_save(&mut sim, user));
        sim.run_for(Duration::from_millis(200));
    }
    slow_network(&mut sim, 0);
    let began = sim.now();
    sim.lose(|_, to, message| {
        to == Node::User(0) && matches!(message, Message::Reply(_, Reply::Answer { .. }))
    });
    let call = begin_a_save(&mut sim, 0);
    sim.run_for(Duration::from_secs(1));
    sim.reconnect();
    assert!(sim.wait(call).outcome().is_some());
    let took = sim.now() - began;
    assert!(took < Duration::from_secs(3), "the save waited {took:?}");
}

/// A cluster whose users have saved until f+1 members named a rate to each of them. The last of those saves has just ended.
fn after_refusals(seed: u64, delay_ms: u64) -> Sim {
    let mut sim = Sim::new(seed, Shape::tolerating(1), Detail::Nothing);
    sim.run_for(Duration::from_secs(2));
    let refusals = Rc::new(RefCell::new(BTreeSet::new()));
    let noted = Rc::clone(&refusals);
    sim.lose(move |from, to, message| {
        if matches!(message, Message::Reply(_, Reply::Rate { weight_per_s: 1.., .. })) {
            noted.borrow_mut().insert((to, from));
        }
        false
    });
    let is_refused = |user| refusals.borrow().iter().filter(|(to, _)| *to == Node::User(user)).count() > 1;
    slow_network(&mut sim, delay_ms);
    while !(0..4).all(is_refused) {
        assert!(sim.history.calls.len() < 8000, "the ring was never overloaded");
        (0..4).for_each(|user| _ = begin_a_save(&mut sim, user));
        sim.run_for(Duration::from_millis(4));
    }
    slow_network(&mut sim, 0);
    while sim.history.calls.iter().any(|call| call.ended.is_none()) {
        sim.run_for(Duration::from_millis(10));
    }
    sim
}

#[test]
fn a_leader_that_ignores_a_client_costs_it_little_once_refusals_have_ended() {
    for (seed, delay_ms) in [(0, 500), (1, 1000), (2, 2000)] {
        let mut sim = after_refusals(seed, delay_ms);
        sim.run_for(Duration::from_secs(6));
        sim.cut(&[Node::User(0)], &[Node::Server(sim.leader(RING))]);
        let took = timed_save(&mut sim);
        assert!(took < Duration::from_secs(1), "the save waited {took:?}");
    }
}

#[test]
fn a_save_that_follows_refusals_is_soon_asked_for_again_if_its_answer_is_lost() {
    for (seed, delay_ms) in [(0, 500), (1, 1000), (2, 2000)] {
        let mut sim = after_refusals(seed, delay_ms);
        sim.lose(|_, to, message| {
            to == Node::User(0) && matches!(message, Message::Reply(_, Reply::Answer { .. }))
        });
        let (began, call) = (sim.now(), begin_a_save(&mut sim, 0));
        sim.run_for(Duration::from_secs(1));
        sim.reconnect();
        assert!(sim.wait(call).outcome().is_some());
        let took = sim.now() - began;
        assert!(took < Duration::from_secs(3), "the save waited {took:?}");
    }
}

/// The members count as overloaded throughout, though they have nothing else to do.
#[test]
fn slow_saves_that_the_leader_has_room_for_do_not_hold_back_a_later_copy() {
    let mut sim = Sim::new(0, Shape::tolerating(1), Detail::Nothing);
    sim.run_for(Duration::from_secs(2));
    slow_network(&mut sim, 700);
    begin_saves(&mut sim, 10, 3000);
    begin_saves(&mut sim, 200, 1);
    assert_all_are_answered(sim);
}

#[test]
fn an_idle_ring_whose_round_trips_are_four_seconds_late_takes_two_saves_a_second() {
    let mut sim = Sim::new(0, Shape::tolerating(1), Detail::Nothing);
    sim.run_for(Duration::from_secs(2));
    slow_network(&mut sim, 2000);
    begin_saves(&mut sim, 120, 500);
    assert_all_are_answered(sim);
}

#[test]
fn a_ring_that_is_slow_and_idle_takes_two_saves_a_second() {
    let mut sim = Sim::new(0, Shape::tolerating(1), Detail::Nothing);
    sim.run_for(Duration::from_secs(2));
    slow_network(&mut sim, 1200);
    begin_saves(&mut sim, 120, 500);
    assert_all_are_answered(sim);
}

/// Five idle rings take a fifth of a consensus thread that is 256 times slower than usual, and so should take
/// four fifths of this one. Whatever is late must then make no more work.
#[test]
fn an_idle_cluster_saves_on_processors_that_can_carry_its_idle_work() {
    assert!(saves_when_slowed_by(256));
    assert!(saves_when_slowed_by(1024), "an idle cluster has no time for a save");
}

fn saves_when_slowed_by(slowdown: u32) -> bool {
    let processors = |slowdown| Some(Processors { slowdown });
    let shape = Shape { projects: 4, processors: processors(1), ..Shape::tolerating(1) };
    let mut sim = Sim::new(0, shape, Detail::Nothing);
    sim.shape.processors = processors(slowdown);
    for server in sim.shape.servers() {
        sim.kill(server);
        sim.start(server);
    }
    sim.run_for(Duration::from_secs(90));
    sim.call(0, Ask::Save(sim.file("a"), vec![1].into(), Condition::Always)).outcome().is_some()
}
