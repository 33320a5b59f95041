//! Rule X10: a member remembers that its content is whole, and never wrongly.

use keel_proof::content::{ChunkId, split};
use keel_proof::{Blob, Condition, Hash, ServerId, SiteId, VersionNumber};
use keel_sim::{Ask, Damage, Detail, Node, Shape, Sim, key};
use keel_wire::Message;

use crate::{LARGE, RING, saved, secs};

const MEMBER: ServerId = ServerId(3);

/// A full pass takes at least half a minute here, so whatever comes sooner rests on the mark.
fn with_marks() -> Sim {
    let mut shape = Shape {
        blocks_kept_for: secs(3600),
        secondaries: Vec::new(),
        spares: vec![SiteId(3)],
        ..Shape::tolerating(1)
    };
    (shape.periods.tick, shape.periods.rest) = (secs(240), secs(3600));
    let mut sim = Sim::new(1, shape, Detail::Faults);
    save_as(&mut sim, "small", 100);
    save_as(&mut sim, "large", LARGE);
    assert!(counts_within(&mut sim, MEMBER, 300));
    sim.run_for(secs(25));
    sim
}

fn save_as(sim: &mut Sim, name: &str, size: usize) -> Blob {
    let bytes = Blob::from(sim.rng.bytes(size));
    let call = sim.ask(1, Ask::Save(sim.file(name), bytes.clone(), Condition::Always));
    saved(sim, call);
    bytes
}

/// Whether the member comes to say that it has all content. It must then be right.
fn counts_within(sim: &mut Sim, server: ServerId, seconds: u64) -> bool {
    let until = sim.now() + secs(seconds);
    while sim.now() < until {
        sim.run_for(secs(1));
        let job = sim.operate(async |operator| operator.survey().await);
        let survey = sim.finish(&job, secs(20)).unwrap();
        if survey.rings[&RING].seats.get(&server).is_some_and(|seat| seat.handicap.is_none()) {
            sim.run_for(secs(2));
            assert!(sim.holds_all(server), "it counts without all content");
            return true;
        }
    }
    false
}

fn withhold_chunks(sim: &mut Sim) {
    sim.lose(|_, to, message| to == Node::Server(MEMBER) && matches!(message, Message::Chunks(_)));
}

#[test]
fn a_start_checks_only_what_was_saved_since_the_mark() {
    let mut sim = with_marks();
    for absence in [0, 100] {
        sim.kill(MEMBER);
        save_as(&mut sim, "small", 100);
        save_as(&mut sim, "large", LARGE);
        let refused = Ask::Save(sim.file("small"), vec![1; 50].into(), Condition::Version(VersionNumber(99)));
        assert!(!sim.call(1, refused).outcome().unwrap().is_applied());
        sim.run_for(secs(absence));
        sim.start(MEMBER);
        assert!(counts_within(&mut sim, MEMBER, 10), "after {absence} s");
        sim.run_for(secs(25));
    }
}

#[test]
fn the_mark_does_not_pass_a_save_that_the_member_has_yet_to_fetch() {
    for wait in [1, 5, 9, 13, 25] {
        let mut sim = with_marks();
        withhold_chunks(&mut sim);
        save_as(&mut sim, "missed", LARGE);
        sim.run_for(secs(wait));
        sim.kill(MEMBER);
        sim.start(MEMBER);
        assert!(!counts_within(&mut sim, MEMBER, 30));
        sim.reconnect();
        assert!(counts_within(&mut sim, MEMBER, 900));
    }
}

#[test]
fn a_lost_chunk_or_index_voids_the_mark() {
    for loses_index in [false, true] {
        let mut sim = with_marks();
        let hash: Hash = split(save_as(&mut sim, "other", LARGE)).1[0].hash;
        sim.run_for(secs(25));
        if loses_index {
            sim.kill(MEMBER);
            sim.damage(MEMBER, Damage::Index);
        }
        withhold_chunks(&mut sim);
        sim.drop_chunk(MEMBER, ChunkId { project: sim.projects[0], hash });
        sim.run_for(secs(25));
        sim.kill(MEMBER);
        sim.start(MEMBER);
        assert!(!counts_within(&mut sim, MEMBER, 30));
        sim.reconnect();
        assert!(counts_within(&mut sim, MEMBER, 900));
    }
}

#[test]
fn a_whole_copy_sets_the_mark_and_a_move_needs_no_full_pass() {
    let mut sim = with_marks();
    sim.run_for(secs(60));
    sim.wipe(MEMBER);
    sim.start(MEMBER);
    assert!(counts_within(&mut sim, MEMBER, 15));
    sim.run_for(secs(25));
    let (began, joiner) = (sim.now(), sim.shape.spare(0));
    let job = sim.operate(async |operator| {
        let mut moves = operator.plan_replacement(&operator.survey().await, &[MEMBER])?;
        moves.retain(|planned| planned.member_change.ring == RING);
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    });
    sim.finish(&job, secs(25)).expect("the job ends").unwrap();
    assert!(counts_within(&mut sim, joiner, 5));
    assert!(sim.run_until(secs(30), |sim| !sim.has_checkpoint(MEMBER, RING)), "the leaver is released");
    assert!(sim.now() - began < secs(45), "{:?}", sim.now() - began);
    assert_eq!(sim.check(), Ok(()));
}
