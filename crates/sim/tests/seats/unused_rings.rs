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
