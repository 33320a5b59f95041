//! Every primary follows the catalog, so a new member's copy of it may be newer than any survivor's certificate.

use keel_proof::{Phase, RingId, ServerId, SiteId};
use keel_sim::{Detail, Node, Shape, Sim, key};
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember};
use keel_wire::reads::{ToMirror, ToReads};

use crate::secs;

/// Servers 0 and 1 are lost: f faults and a site. They may have pushed one last certificate to their followers, whose
/// commit votes never reached the survivors.
fn recover_the_catalog(followers_are_ahead: bool) {
    let shape = Shape { spares: [0, 1].map(SiteId).into(), ..Shape::tolerating(1) };
    let (mut sim, lost) = (Sim::new(1, shape, Detail::Nothing), [0, 1].map(ServerId));
    // Long enough that the new members cannot catch up by blocks.
    sim.run_for(secs(80) + secs(1) * 9 / 10 - (sim.now() - secs(sim.now().as_secs())));
    if followers_are_ahead {
        sim.lose(move |from, to, message| {
            let Message::Consensus(ToConsensus::Member { message, .. }) = message else { return false };
            lost.map(Node::Server).contains(&from)
                && matches!(to, Node::Server(ServerId(2 | 3)))
                && (matches!(message, ToMember::Vote(vote) if vote.phase == Phase::Commit)
                    || matches!(message, ToMember::SyncInfo(_)))
        });
    }
    sim.run_for(secs(1));
    lost.iter().for_each(|server| sim.cut_power(*server));
    sim.reconnect();
    sim.run_for(secs(10));

    // A new member must not depend on another follower's copy, since it may be the only one that is ahead.
    let survivors = [2, 3].map(|id| Node::Server(ServerId(id)));
    sim.lose(move |from, _, message| {
        !survivors.contains(&from)
            && matches!(message, Message::Reads(ToReads::Mirror { message: ToMirror::Pinned(_), .. }))
    });
    for attempt in 1..=2 {
        let job = sim.operate(async move |operator| {
            let plans = operator.plan_recovery(&operator.survey().await, &lost).await;
            let plans: Vec<_> = plans.into_values().collect::<Result<_, _>>()?;
            operator.recover(&vec![key("administrator", 0)], &plans, |_| {}).await.map(|all| all.len())
        });
        println!("recovery {attempt}: {:?}", sim.finish(&job, secs(400)));
    }
    let job = sim.operate(async |operator| {
        operator.watch(&operator.survey().await, &[RingId::CATALOG], &[]).await.stopped
    });
    assert_eq!(sim.finish(&job, secs(60)).unwrap(), [].into(), "the catalog is still stopped");
}

#[test]
fn control_the_catalog_is_recovered() {
    recover_the_catalog(false);
}

#[test]
fn the_catalog_is_recovered_though_its_new_members_have_seen_one_more_certificate() {
    recover_the_catalog(true);
}
