//! A recovery ends only once its new members have all the content that is to be had, however long that takes.

use std::cell::Cell;
use std::rc::Rc;

use keel_admin::Error;
use keel_proof::{ServerId, SiteId};
use keel_sim::{Detail, Node, Shape, Sim, key};
use keel_wire::Message;
use keel_wire::chunks::{ToChunks, Transfer};

use crate::{JOB, RING, save, secs, servers};

const FILES: usize = 6;

/// Server 2 alone has the files. Each spare gets as many of them as the returned cell says.
fn with_a_slow_survivor() -> (Sim, Rc<Cell<usize>>) {
    let shape = Shape { secondaries: Vec::new(), spares: [0, 1].map(SiteId).into(), ..Shape::tolerating(1) };
    let (mut sim, allowed) = (Sim::new(1, shape, Detail::Faults), Rc::new(Cell::new(0)));
    sim.kill(ServerId(3));
    (0..FILES).for_each(|_| _ = save(&mut sim, 0, 1 << 20));
    sim.run_for(secs(5));
    servers(0..2).into_iter().for_each(|server| sim.kill(server));
    let (most, mut sent) = (Rc::clone(&allowed), Vec::new());
    sim.lose(move |_, to, message| {
        let Message::Chunks(ToChunks::Member { chunk, message: Transfer::Here(_), .. }) = message else {
            return false;
        };
        if sent.len() < most.get() && !sent.contains(chunk) {
            sent.push(*chunk);
        }
        to == Node::Server(ServerId(3)) || !sent.contains(chunk)
    });
    sim.start(ServerId(3));
    sim.run_for(secs(3));
    (sim, allowed)
}

#[test]
fn a_recovery_waits_for_as_long_as_content_arrives() {
    let (mut sim, allowed) = with_a_slow_survivor();
    let job = sim.operate(async |operator| keel_sim::recover(&operator, &servers(0..2)).await);
    for files in 1..=FILES {
        sim.run_for(secs(70));
        allowed.set(files);
    }
    sim.finish(&job, JOB).expect("the job ends").unwrap();
    assert!((0..2).all(|nth| sim.holds_all(sim.shape.spare(nth))));
}

#[test]
fn a_second_run_waits_for_the_first_runs_content_and_counts_what_is_lost() {
    for arriving in [FILES, FILES - 2] {
        let (mut sim, allowed) = with_a_slow_survivor();
        sim.operate(async |operator| keel_sim::recover(&operator, &servers(0..2)).await);
        sim.run_for(JOB);
        let job = sim.operate(async |operator| {
            assert!(operator.plan_recovery(&operator.survey().await, &servers(0..2)).await.is_empty());
            operator
                .finish_recoveries(
                    &vec![key("administrator", 0)],
                    Default::default(),
                    |_| true,
                    &servers(0..2),
                    |_| {},
                )
                .await
        });
        assert!(sim.finish(&job, JOB).is_none());
        allowed.set(arriving);
        match sim.finish(&job, 3 * JOB).expect("the job ends") {
            Err(Error::Lacking { ring: RING, versions, .. }) => {
                assert_eq!(arriving + versions as usize, FILES)
            }
            ended => assert!(ended.unwrap().is_empty() && arriving == FILES),
        }
    }
}

#[test]
fn an_earlier_loss_does_not_excuse_a_later_recoverys_missing_content() {
    let spares = [0, 1, 2, 0, 1].map(SiteId).into();
    let shape = Shape { secondaries: Vec::new(), spares, ..Shape::tolerating(1) };
    let mut sim = Sim::new(1, shape, Detail::Faults);
    sim.run_for(secs(3));
    servers(0..3).into_iter().for_each(|server| sim.kill(server));
    let job = sim.operate(async |operator| keel_sim::recover(&operator, &servers(0..3)).await);
    assert!(sim.finish(&job, JOB).expect("the job ends").unwrap().iter().all(|it| it.is_provisional));
    save(&mut sim, 0, 1 << 20);
    sim.run_for(secs(15));

    let mut lost = sim.members(RING);
    lost.retain(|it| sim.directory.servers[it].site < SiteId(2));
    lost.iter().for_each(|server| sim.kill(*server));
    lost.extend(servers(0..3));
    sim.lose(|_, _, message| {
        matches!(message, Message::Chunks(ToChunks::Member { message: Transfer::Here(_), .. }))
    });
    let job = sim.operate(async move |operator| {
        let (keys, mut joiners) = (vec![key("administrator", 0)], Default::default());
        let plans = operator.plan_recovery(&operator.survey().await, &lost).await;
        let plans = Vec::from_iter(plans.into_values().map(Result::unwrap));
        assert!(plans.iter().all(|plan| plan.witnesses() > 0));
        operator.seat_successors(&keys, &plans, &mut joiners).await.unwrap();
        operator.finish_recoveries(&keys, joiners, |_| true, &lost, |_| {}).await
    });
    let ended = sim.finish(&job, 8 * JOB).expect("the job ends");
    assert!(matches!(ended, Err(Error::Lacking { ring: RING, .. })), "{ended:?}");
}
