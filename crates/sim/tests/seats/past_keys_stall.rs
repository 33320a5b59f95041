//! The keys of an epoch that has ended must have no power over members who know that it has.

use std::sync::Arc;
use std::time::Duration;

use keel_client::core::Recency;
use keel_proof::{
    BatchSignature, Certificate, Claim, Condition, Hash, Header, Height, Phase, QuorumCert, ServerId, SiteId,
    View,
};
use keel_sim::{Ask, Detail, Node, Shape, Sim, Told, key};
use keel_wire::Message;
use keel_wire::consensus::{Progress, Pulse, SyncInfo, ToConsensus, ToMember};

use crate::{RING, secs};

fn saves_within(sim: &mut Sim, limit: Duration) -> bool {
    let end = sim.now() + limit;
    while sim.now() < end {
        if sim.call(0, Ask::Save(sim.file("probe"), vec![1].into(), Condition::Always)).outcome().is_some() {
            return true;
        }
    }
    false
}

/// Servers 1, 2 and 3 are broken into one after another, and each is replaced before the next. So no epoch has more
/// than one faulty member. The thief then has a quorum of the first epoch's keys. Server 3, which has no seat, shows
/// each member one certificate of that epoch.
fn after_a_forged_past(forges: bool) -> Sim {
    let shape = Shape { spares: [1, 2, 3].map(SiteId).into(), ..Shape::tolerating(1) };
    let mut sim = Sim::new(1, shape, Detail::Nothing);
    let (first, robbed) = (sim.committee(RING).clone(), [1, 2, 3].map(ServerId));
    let save = sim.call(0, Ask::Save(sim.file("file"), vec![1].into(), Condition::Always));
    let Some(Told::Outcome(told)) = save.told().cloned() else { panic!() };
    for server in robbed {
        let job = sim.operate(async move |operator| {
            let moves = operator.plan_replacement(&operator.survey().await, &[server])?;
            operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
        });
        sim.finish(&job, secs(90)).expect("the job ends").unwrap();
    }
    assert!(robbed.iter().all(|server| !sim.members(RING).contains(server)));

    let real = told.certificate.header.clone();
    let header =
        Header { height: Height(1 << 40), time: real.time + secs(1 << 30), parent: Hash::default(), ..real };
    let statement = first.statement(Claim::Vote(Phase::Commit, header.vote_target(View(0))));
    let votes =
        robbed.map(|server| (server, BatchSignature::alone(&key("voting", server.0), &statement))).into();
    let certificate =
        Certificate(Arc::new(QuorumCert { phase: Phase::Commit, view: View(0), header, votes }));
    let epoch = sim.committee(RING).epoch;
    // A heartbeat from "a later epoch" makes a member send SYNC, and so admit the answer.
    let progress = Progress {
        ring: RING,
        epoch: epoch.next(),
        view: View(0),
        certified: Height(0),
        fit: false,
        busy: false,
        delay_ms: 0,
        has_content_before: None,
        is_nearly_full: false,
    };
    let sync_info = SyncInfo {
        nonce: Hash::default(),
        epoch_changes: Vec::new(),
        certificate: Some(certificate).filter(|_| forges),
        lock: None,
        your_votes: Vec::new(),
        your_view_change: None,
        is_in_touch: true,
        reservation: None,
    };
    let answer = ToConsensus::Member { ring: RING, epoch, message: ToMember::SyncInfo(sync_info.into()) };
    for message in [ToConsensus::Heartbeat(vec![progress], Pulse::default()), answer] {
        for member in sim.members(RING) {
            sim.forge(robbed[2], Node::Server(member), Message::Consensus(message.clone()));
        }
        sim.run_for(secs(1));
    }
    robbed.iter().for_each(|server| sim.cut_power(*server));
    sim.run_for(secs(10));
    sim
}

fn serves(mut sim: Sim) {
    let reads = (0..20).filter(|_| {
        sim.run_for(Duration::from_millis(330));
        sim.call(1, Ask::read(sim.file("file"), Recency::Fresh)).told().is_some()
    });
    println!("{} of 20 fresh reads", reads.count());
    println!("saves with every member up: {}", saves_within(&mut sim, secs(60)));
    sim.kill(sim.leader(RING));
    assert!(
        saves_within(&mut sim, secs(300)),
        "three honest members save nothing for 300 s after their leader crashed"
    );
}

#[test]
fn control_the_ring_serves_without_the_certificate() {
    serves(after_a_forged_past(false));
}

#[test]
fn a_certificate_past_the_end_of_its_epoch_is_ignored() {
    serves(after_a_forged_past(true));
}
