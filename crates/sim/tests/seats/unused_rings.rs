//! A ring with no project certifies a header only every four seconds.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use keel_machine::RareEvent;
use keel_proof::{RingId, ServerId};
use keel_sim::{Detail, Shape, Sim};
use keel_wire::consensus::ToConsensus;
use keel_wire::reads::{ToMirror, ToReads};
use keel_wire::{Message, Tag};

const USED: RingId = RingId(1);
const UNUSED: RingId = RingId(2);
const LEADER: ServerId = ServerId(2);

fn resting_cluster() -> Sim {
    let mut sim =
        Sim::new(0, Shape { projects: 2, unused_rings: 1, ..Shape::tolerating(1) }, Detail::Nothing);
    sim.run_for(Duration::from_millis(20_500) - sim.now());
    sim
}

fn headers_in(sim: &mut Sim, ring: RingId, seconds: u64) -> u64 {
    let before = sim.final_position(ServerId(0), ring).height.0;
    sim.run_for(Duration::from_secs(seconds));
    sim.final_position(ServerId(0), ring).height.0 - before
}

#[test]
fn an_unused_ring_rests_unsuspected_until_its_first_project_comes() {
    let (mut sim, probes) = (resting_cluster(), Rc::new(Cell::new(0)));
    let counted = Rc::clone(&probes);
    sim.lose(move |_, _, message| {
        let is_probe = matches!(
            message,
            Message::Reads(ToReads::Mirror { ring: UNUSED, message: ToMirror::Compare(_) })
        );
        counted.update(|count| count + u32::from(is_probe));
        false
    });
    assert_eq!([USED, UNUSED].map(|ring| headers_in(&mut sim, ring, 40)), [40, 10]);
    assert!(probes.get() <= 2 * 10, "{} probes by two followers in 80 s", probes.get());

    let began = sim.now();
    sim.create_project(UNUSED);
    assert!(sim.now() - began < Duration::from_millis(1500), "three updates and a read");
    assert_eq!(headers_in(&mut sim, UNUSED, 2).min(2) + headers_in(&mut sim, UNUSED, 10), 12);
    assert_eq!(sim.rare.get(&RareEvent::ComplainedNoProgress), None);
    assert_eq!((sim.leader(UNUSED), sim.check()), (LEADER, Ok(())));
}

#[test]
fn an_unused_ring_wakes_for_a_survey_and_for_a_member_that_starts() {
    let mut sim = resting_cluster();
    sim.inject_from_user(0, LEADER, Message::Consensus(ToConsensus::GetStatus(Tag(0))));
    assert_eq!(headers_in(&mut sim, UNUSED, 2), 2);

    sim.run_for(Duration::from_secs(10));
    let began = sim.now();
    sim.kill(ServerId(3));
    sim.start(ServerId(3));
    assert_eq!(headers_in(&mut sim, UNUSED, 3), 3);
    assert!(sim.has_voted_since(ServerId(3), began));
    assert_eq!(sim.leader(UNUSED), LEADER);
}

#[test]
fn an_unused_ring_replaces_a_dead_leader_at_once_and_one_that_proposes_nothing_in_time() {
    let mut sim = resting_cluster();
    sim.kill(LEADER);
    assert!(sim.run_until(Duration::from_secs(1), |sim| sim.leader(UNUSED) != LEADER));

    let mut sim = resting_cluster();
    sim.lose(|from, _, message| {
        let Message::Consensus(ToConsensus::Member { ring: UNUSED, message, .. }) = message else {
            return false;
        };
        from == keel_sim::Node::Server(LEADER)
            && matches!(message, keel_wire::consensus::ToMember::Propose { .. })
    });
    assert!(sim.run_until(Duration::from_secs(5), |sim| sim.leader(UNUSED) != LEADER));
}

/// The unused ring's members are in no other ring.
fn with_a_resting_group() -> Sim {
    let spares = (0..4).map(keel_proof::SiteId).collect();
    let shape =
        Shape { projects: 2, unused_rings: 1, unused_on_spares: true, spares, ..Shape::tolerating(1) };
    let mut sim = Sim::new(0, shape, Detail::Nothing);
    sim.run_for(Duration::from_millis(20_500) - sim.now());
    sim
}

#[test]
fn a_group_with_no_project_sends_few_heartbeats_and_suspects_nobody_as_it_rests_and_wakes() {
    for phase_ms in (0..1000).step_by(170) {
        let (mut sim, heartbeats) = (with_a_resting_group(), Rc::new(Cell::new(0)));
        let (counted, leader) = (Rc::clone(&heartbeats), sim.leader(UNUSED));
        sim.lose(move |from, _, message| {
            let is_heartbeat = matches!(message, Message::Consensus(ToConsensus::Heartbeat(..)));
            counted.update(|count| count + u32::from(is_heartbeat && from == keel_sim::Node::Server(leader)));
            false
        });
        sim.run_for(Duration::from_secs(20));
        assert_eq!(heartbeats.get(), 3 * 20);

        sim.run_for(Duration::from_millis(phase_ms));
        let began = sim.now();
        sim.create_project(UNUSED);
        assert!(sim.now() - began < Duration::from_millis(1500), "three updates and a read");
        heartbeats.set(0);
        sim.run_for(Duration::from_secs(5));
        assert!(heartbeats.get() >= 3 * 49);
        assert_eq!(sim.rare.get(&RareEvent::ComplainedLeaderGone), None);
        assert_eq!((sim.leader(UNUSED), sim.check()), (leader, Ok(())));
    }
}

#[test]
fn a_group_with_no_project_replaces_a_paused_leader_and_gives_it_the_lead_back() {
    let mut sim = with_a_resting_group();
    let leader = sim.leader(UNUSED);
    sim.pause(leader);
    assert!(sim.run_until(Duration::from_secs(2), |sim| sim.leader(UNUSED) != leader));
    sim.kill(leader);
    sim.start(leader);
    assert!(sim.run_until(Duration::from_secs(120), |sim| sim.leader(UNUSED) == leader));
    assert_eq!(sim.check(), Ok(()));
}
