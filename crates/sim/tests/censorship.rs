//! A leader that serves everything but the administrators' requests.

use std::time::Duration;

use keel_client::core::Recency;
use keel_machine::RareEvent;
use keel_proof::catalog::{Fact, Record, User};
use keel_proof::{Answer, Command, Condition, Op, Order, Outcome, Refusal, RingId, VersionNumber};
use keel_sim::{Ask, Detail, Node, Shape, Sim, Told, key};
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember};

const RING: RingId = RingId(1);

/// Revokes a user, under a leader that may censor the revocation. Returns the revocation's outcome, the outcome of
/// a later save by that user, and the number of reports of a deposed leader.
fn revoke(censored: bool) -> (Option<Outcome>, Option<Outcome>, u64) {
    let mut sim = Sim::new(1, Shape::tolerating(2), Detail::Nothing);
    let (operator, revoked_user, leader) = (sim.auditor(), 1, sim.leader(RING));
    // As in real life, the administrator has no right in the project.
    let unshare = Op::Share { grants: vec![(key("user", operator as u32).public(), None)] };
    assert!(sim.call(0, Ask::Administer(sim.file(""), unshare)).outcome().is_some());

    let record =
        Record::User(User { key: key("user", revoked_user).public(), name: "mallory".into(), revoked: true });
    let order = Order::new(sim.directory.cluster, Command::Publish(vec![(VersionNumber(0), record.clone())]));
    let publish =
        Ask::Administer(record.key(), Op::Order(Box::new(order.signed_by(&key("administrator", 0)))));
    assert!(matches!(sim.call(operator, publish).outcome(), Some(Outcome::Saved(_))));
    let read = sim.call(operator, Ask::read(record.key(), Recency::Fresh));
    let Some(Told::Found(found, _)) = read.told().cloned() else { panic!("{read:?}") };
    let answer =
        Answer { epoch_changes: Vec::new(), certificate: found.certificate.into_inner(), proof: found.proof };
    let import = Op::Import(Box::new(Fact { path: record.key().path, answer }));

    // The leader ignores imports, whoever sends them, and is otherwise honest.
    sim.lose(move |_, to, message| {
        let (Message::Consensus(ToConsensus::Submit { update, .. })
        | Message::Consensus(ToConsensus::Member { message: ToMember::Forward { update, .. }, .. })) =
            message
        else {
            return false;
        };
        censored && to == Node::Server(leader) && matches!(update.entry.signed.request.op, Op::Import(_))
    });
    let began = sim.now();
    let mut outcome = None;
    while outcome.is_none() && sim.now() < began + Duration::from_secs(20) {
        outcome = sim.call(operator, Ask::Administer(sim.file(""), import.clone())).outcome();
    }
    let save = Ask::Save(sim.file("loot"), vec![1].into(), Condition::Always);
    let by_the_revoked = sim.call(revoked_user as usize, save).outcome();
    (outcome, by_the_revoked, sim.rare.get(&RareEvent::DeposedLeader).copied().unwrap_or(0))
}

#[test]
fn a_leader_that_sits_on_a_revocation_is_deposed() {
    let denied = Some(Outcome::Refused(Refusal::Denied));
    assert_eq!(revoke(false), (Some(Outcome::Saved(VersionNumber(0))), denied, 0));
    let (revocation, by_the_revoked, deposed) = revoke(true);
    assert!(
        by_the_revoked == denied,
        "after 20 s of tries: revocation {revocation:?}, leaders deposed {deposed}, \
         a save by the revoked user {by_the_revoked:?}"
    );
}
