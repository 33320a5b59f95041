//! A recovery completes a handover that only a liar has seen certified. The catalog may have been told of it.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use keel_proof::catalog::{Announcement, Record};
use keel_proof::{Condition, Directory, Epoch, Hash, Phase, ServerId, SiteId};
use keel_sim::{Ask, Detail, Node, Shape, Sim, key};
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember};

use crate::{RING, secs};

const LIAR: Node = Node::Server(ServerId(1));

/// The liar alone gets the certificate of a handover, and tells no other server of it. A site is lost, and the
/// operator recovers the ring. Returns the epoch that the operator sees afterwards, and whether it takes the ring for
/// stopped.
fn survey_after_a_recovery(liar_announces: bool) -> (Epoch, bool) {
    let shape = Shape { spares: [3, 1, 2].map(SiteId).into(), ..Shape::tolerating(1) };
    let mut sim = Sim::new(1, shape, Detail::Nothing);
    let (mut handover, hides) = (None::<Hash>, Rc::new(Cell::new(true)));
    let hides_from_operator = Rc::clone(&hides);
    sim.lose(move |from, to, message| match message {
        Message::Consensus(ToConsensus::Member { message: ToMember::Propose { full_block, .. }, .. })
            if full_block.block.header.handover.is_some() && full_block.block.header.ring == RING =>
        {
            handover = Some(full_block.block.header.hash());
            false
        }
        Message::Consensus(ToConsensus::Member { message: ToMember::Vote(vote), .. })
            if Some(vote.vote_target.header) == handover =>
        {
            vote.phase == Phase::Commit && to != LIAR
        }
        _ => {
            let is_hidden = |node| matches!(node, Node::Server(_)) || hides_from_operator.get();
            handover.is_some() && (from == LIAR && is_hidden(to) || to == LIAR && is_hidden(from))
        }
    });
    sim.operate(async |operator| {
        let mut moves = operator.plan_replacement(&operator.survey().await, &[ServerId(3)])?;
        moves.retain(|planned| planned.member_change.ring == RING);
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    });
    assert!(sim.run_until(secs(60), |sim| !sim.members(RING).contains(&ServerId(3))));
    sim.cut_power(ServerId(2));
    if liar_announces {
        // Anyone may submit `Op::Announce` with a handover's certificate. This is the directory that the operator
        // then reads from the catalog, which in a real cluster has other members, and runs on.
        let mut directory = Directory::clone(&sim.directory);
        directory.amend(Record::Announcement(Box::new(Announcement {
            committee: sim.committee(RING).clone(),
            cuts: Vec::new(),
        })));
        sim.directory = Arc::new(directory);
    }

    let job = sim.operate(async |operator| {
        let plans = operator.plan_recovery(&operator.survey().await, &[ServerId(1), ServerId(2)]).await;
        let plans = Vec::from_iter(plans.into_values().map(Result::unwrap));
        operator.recover(&vec![key("administrator", 0)], &plans, |_| {}).await
    });
    // Once the order is on its way, the liar answers the operator again.
    assert!(
        sim.run_until(secs(60), |sim| sim.committee(RING).succeeds(Epoch(1))
            && sim.committee(RING).era.0 > 0)
    );
    hides.set(false);
    println!("the recovery: {:?}", sim.finish(&job, secs(400)).map(|all| all.map(|all| all.len())));
    assert!(sim.call(0, Ask::Save(sim.file("file"), vec![1].into(), Condition::Always)).outcome().is_some());

    let job = sim.operate(async |operator| {
        let watched = operator.watch(&operator.survey().await, &[RING], &[]).await;
        (watched.survey.rings[&RING].committee().epoch, watched.stopped.contains_key(&RING))
    });
    sim.finish(&job, secs(60)).unwrap()
}

#[test]
fn control_the_operator_sees_the_recovered_ring() {
    assert_eq!(survey_after_a_recovery(false), (Epoch(102), false));
}

#[test]
fn the_operator_sees_the_recovered_ring_though_the_skipped_epoch_was_announced() {
    assert_eq!(survey_after_a_recovery(true), (Epoch(102), false));
}
