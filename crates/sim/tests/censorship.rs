//! Leaders that serve some requests, and hold back the rest.

use std::time::Duration;

use keel_admin::Stoppage;
use keel_adversary::Attack;
use keel_client::core::Recency;
use keel_machine::RareEvent;
use keel_machine::admission::Account;
use keel_proof::catalog::{Fact, Record, User};
use keel_proof::{Answer, Command, Condition, Op, Order, Outcome, Refusal, RingId, VersionNumber};
use keel_proof::{Entry, Epoch, PublicKey, Request, SecretKey, ServerId, SiteId};
use keel_sim::{Ask, Capacity, Detail, Job, Node, START_TIME, Shape, Sim, Told, key};
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember, Update};

const RING: RingId = RingId(1);
const LIAR: ServerId = ServerId(1);
/// It takes 2f+1 complaints to replace a leader, so the liar has to keep only this one honest member content.
const APPEASED: ServerId = ServerId(2);

fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Revokes a user, under a leader that may censor the revocation. Returns the revocation's outcome, the outcome of
/// a later save by that user, and the number of reports of a deposed leader.
fn revoke(censored: bool) -> (Option<Outcome>, Option<Outcome>, u64) {
    revoke_in(&mut Sim::new(1, Shape::tolerating(2), Detail::Nothing), censored)
}

fn revoke_in(sim: &mut Sim, censored: bool) -> (Option<Outcome>, Option<Outcome>, u64) {
    let (operator, revoked_user, leader) = (sim.auditor(), 1, sim.leader(RING));
    sim.enrol(operator);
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

#[test]
fn a_revoked_user_is_a_stranger_to_every_server() {
    let (mut sim, user) = (Sim::new(1, Shape::tolerating(1), Detail::Nothing), 1);
    let read = |sim: &mut Sim| _ = sim.call(user, Ask::read(sim.file("file"), Recency::Fresh));
    let is_known = |sim: &Sim| {
        let mut servers = sim.nodes().into_iter();
        servers.any(
            |it| matches!(it, Node::Server(it) if matches!(sim.account(it, user), Some(Account::User(_)))),
        )
    };
    read(&mut sim);
    assert!(is_known(&sim));
    assert_eq!(revoke_in(&mut sim, false).1, Some(Outcome::Refused(Refusal::Denied)));
    sim.run_for(secs(10));
    assert!(!is_known(&sim), "her open connections keep their account");
    sim.redial(user);
    read(&mut sim);
    assert!(!is_known(&sim), "she keeps her account");
}

/// The leader runs the honest code. It ignores every request but those that the appeased member guarantees, and keeps
/// that member's share full of junk.
struct Censor {
    sim: Sim,
    author: SecretKey,
}

impl Censor {
    fn new(author: SecretKey) -> Self {
        let mut sim = Sim::new(1, Shape { spares: vec![SiteId(1)], ..Shape::tolerating(1) }, Detail::Nothing);
        assert_eq!(sim.leader(RING), LIAR);

        sim.lose(move |from, to, message| {
            to == Node::Server(LIAR)
                && match message {
                    Message::Consensus(ToConsensus::Submit { reply_to, .. }) => reply_to.ring == RING,
                    Message::Consensus(ToConsensus::Member { ring: RING, message, .. }) => match message {
                        ToMember::Forward { guaranteed, .. } => {
                            !(*guaranteed && from == Node::Server(APPEASED))
                        }
                        other => matches!(other, ToMember::Have(_)),
                    },
                    _ => false,
                }
        });
        let mut censor = Self { sim, author };
        censor.run_for(secs(3));
        censor
    }

    /// A change of rights, which is refused, and weighs 2 MB.
    fn junk(&self) -> Message {
        let (author, sim) = (&self.author, &self.sim);
        let grants = vec![(PublicKey([1; 32]), None); 1900];
        let (cluster, expires) = (sim.directory.cluster, START_TIME + sim.now() + secs(60));
        let request = Request {
            cluster,
            author: author.public(),
            expires,
            nonce: 0,
            key: sim.file(""),
            op: Op::Share { grants },
        };
        let entry = Entry { signed: request.sign(author), receipts: Vec::new() };
        let message =
            ToMember::Forward { update: Update { entry, content: Default::default() }, guaranteed: false };
        Message::Consensus(ToConsensus::Member { ring: RING, epoch: Epoch(0), message })
    }

    /// Offers the member new junk every 10 ms, so that it takes some as soon as its share is free.
    fn run_for(&mut self, time: Duration) {
        let end = self.sim.now() + time;
        while self.sim.now() < end {
            self.sim.forge(LIAR, Node::Server(APPEASED), self.junk());
            self.sim.run_for(Duration::from_millis(10));
        }
    }

    fn finish<T>(&mut self, job: &Job<T>, limit: u64) -> Option<T> {
        (0..limit).find_map(|_| {
            self.run_for(secs(1));
            self.sim.finish(job, Duration::ZERO)
        })
    }

    /// Begins saves this far apart. Returns how many took under 5 s, and how many were ever saved.
    fn save(&mut self, saves: usize, spacing: Duration) -> (usize, usize) {
        let mut calls = Vec::new();
        for nth in 0..saves {
            let save = Ask::Save(self.sim.file(&format!("file{nth}")), vec![1].into(), Condition::Always);
            calls.push(self.sim.ask(nth % 4, save));
            self.run_for(spacing);
        }
        for _ in 0..30 {
            if calls.iter().any(|id| self.sim.history.call(*id).ended.is_none()) {
                self.run_for(secs(1));
            }
        }
        let saved = calls.iter().map(|id| self.sim.history.call(*id)).filter(|call| call.outcome().is_some());
        let waits = Vec::from_iter(saved.map(|call| call.ended.as_ref().unwrap().0.at - call.began.at));
        (waits.iter().filter(|wait| **wait < secs(5)).count(), waits.len())
    }
}

fn stranger() -> SecretKey {
    key("junk", 0)
}

/// A user who may write, so that the junk counts as hard work.
fn writer() -> SecretKey {
    key("user", 4)
}

#[test]
fn a_censor_that_keeps_one_members_share_full_is_replaced() {
    for author in [stranger(), writer()] {
        let mut censor = Censor::new(author);
        let (prompt, saved) = censor.save(1000, secs(1) / 80);
        assert!(
            prompt >= 917 && saved == 1000,
            "of 1000 saves, {prompt} took under 5 s and {saved} were saved"
        );
        assert!(censor.sim.rare.contains_key(&RareEvent::DeposedLeader));
    }
}

/// So few saves may all be served in time, and then the leader may stay.
#[test]
fn a_censor_cannot_starve_one_save_a_second() {
    for author in [stranger(), writer()] {
        let (prompt, saved) = Censor::new(author).save(60, secs(1));
        assert!(prompt >= 55 && saved == 60, "of 60 saves, {prompt} took under 5 s and {saved} were saved");
    }
}

#[test]
fn the_operator_can_replace_a_censor() {
    let mut censor = Censor::new(writer());
    let job = censor.sim.operate(async |operator| {
        let moves = operator.plan_replacement(&operator.survey().await, &[LIAR])?;
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    });
    assert!(matches!(censor.finish(&job, 30), Some(Ok(_))));
}

#[test]
fn a_leader_that_crowds_out_the_users_with_its_own_junk_is_replaced() {
    for faults in [1, 2] {
        let mut sim = Sim::new(1, Shape::tolerating(faults), Detail::Nothing);
        sim.run_for(secs(3));
        sim.attack(&Vec::from_iter((LIAR.0..).take(faults).map(ServerId)), Attack::CrowdOut);
        let calls = Vec::from_iter((0..1000).map(|nth| {
            sim.run_for(secs(1) / 80);
            sim.ask(nth % 4, Ask::Save(sim.file("file"), vec![1; 4096].into(), Condition::Always))
        }));
        assert!(calls.into_iter().all(|call| sim.wait(call).outcome().is_some()));
        assert_ne!(sim.leader(RING), LIAR);
        assert_eq!(sim.check(), Ok(()));
    }
}

#[test]
fn a_member_that_missed_a_censored_save_is_told_of_it_though_older_junk_is_overdue() {
    let mut sim = Sim::new(1, Shape::tolerating(1), Detail::Nothing);
    sim.run_for(secs(3));
    sim.attack(&[LIAR], Attack::CrowdOut);
    let request = Request {
        cluster: sim.directory.cluster,
        author: key("identity", LIAR.0).public(),
        expires: START_TIME + sim.now() + secs(30),
        nonce: 0,
        key: sim.file(""),
        op: Op::Share { grants: vec![(PublicKey([1; 32]), None); 75] },
    };
    let entry = Entry { signed: request.sign(&key("identity", LIAR.0)), receipts: Vec::new() };
    let message =
        ToMember::Forward { update: Update { entry, content: Default::default() }, guaranteed: false };
    let junk = Message::Consensus(ToConsensus::Member { ring: RING, epoch: Epoch(0), message });
    for member in [0, 3] {
        sim.forge(LIAR, Node::Server(ServerId(member)), junk.clone());
    }
    sim.run_for(secs(1));
    // The appeased member misses the save's first relay, as a joiner does that has yet to enter the epoch.
    sim.lose(|from, to, _| to == Node::Server(APPEASED) && from != Node::Server(LIAR));
    let began = sim.now();
    let call = sim.ask(0, Ask::Save(sim.file("file"), vec![1].into(), Condition::Always));
    sim.run_for(secs(1) / 5);
    sim.reconnect();
    // Nor do the client's retries reach it.
    sim.cut(&[Node::User(0)], &[Node::Server(APPEASED)]);
    sim.wait(call);
    let took = sim.now() - began;
    assert!(took < secs(5), "the save waited {took:?}");
}

/// Junk is no work, so it must not be able to keep an honest leader busy either.
#[test]
fn junk_gets_no_honest_leader_deposed() {
    let follower = ServerId(3);
    for (author, mbit_s, grants, is_guaranteed) in [
        (stranger(), None, 1900, false),
        (stranger(), None, 1, false),
        (stranger(), Some(20), 1, false),
        (stranger(), Some(20), 60, false),
        (stranger(), Some(20), 1900, false),
        (key("identity", follower.0), Some(20), 1, true),
        (key("identity", follower.0), Some(20), 1900, true),
    ] {
        let links = mbit_s.map(|mbit_s| Capacity { primary_mbit_s: Some(mbit_s), ..Capacity::campus() });
        let mut sim = Sim::new(1, Shape { links, ..Shape::tolerating(1) }, Detail::Nothing);
        sim.run_for(secs(3));
        let (leader, mut calls) = (sim.leader(RING), Vec::new());
        for tick in 0..800 {
            for nth in 0..if grants < 60 { 10 } else { usize::from(tick % (1 + grants / 300) == 0) } {
                let request = Request {
                    cluster: sim.directory.cluster,
                    author: author.public(),
                    expires: START_TIME + sim.now() + secs(60),
                    nonce: nth as u64,
                    key: sim.file(""),
                    op: Op::Share { grants: vec![(PublicKey([1; 32]), None); grants] },
                };
                let entry = Entry { signed: request.sign(&author), receipts: Vec::new() };
                let update = Update { entry, content: Default::default() };
                let message = ToMember::Forward { update, guaranteed: is_guaranteed };
                let junk = Message::Consensus(ToConsensus::Member { ring: RING, epoch: Epoch(0), message });
                sim.forge(follower, Node::Server(ServerId(((tick + nth) % 3) as u32)), junk);
            }
            if tick % 10 == 0 {
                calls.push(sim.ask(tick % 3, Ask::Save(sim.file("file"), vec![1].into(), Condition::Always)));
            }
            sim.run_for(Duration::from_millis(10));
        }
        assert!(calls.into_iter().all(|call| sim.wait(call).outcome().is_some()));
        let deposed = sim.rare.get(&RareEvent::DeposedLeader);
        assert_eq!((sim.leader(RING), deposed), (leader, None), "{mbit_s:?} Mbit/s, {grants} grants");
    }
}

#[test]
fn a_ring_is_recovered_if_its_leader_is_named_as_lost_however_well_it_serves() {
    let mut sim = Sim::new(1, Shape { spares: vec![SiteId(1)], ..Shape::tolerating(1) }, Detail::Nothing);
    recover(&mut sim, LIAR);
    assert!(sim.call(0, Ask::Save(sim.file("file"), vec![1].into(), Condition::Always)).outcome().is_some());
    assert_ne!(sim.leader(RING), LIAR);
}

#[track_caller]
fn recover(sim: &mut Sim, lost: ServerId) {
    let job = sim.operate(async move |operator| {
        let plan = operator.plan_recovery(&operator.survey().await, &[lost]).await.remove(&RING);
        operator
            .recover(&vec![key("administrator", 0)], &[plan.expect("there is nothing to recover")?], |_| {})
            .await
    });
    assert!(sim.finish(&job, secs(120)).unwrap().unwrap().iter().all(Result::is_ok));
}

/// With a site lost, the others cannot replace the leader at all. It orders the operator's test request, and nothing else.
#[test]
fn a_ring_is_recovered_if_its_leader_orders_only_the_test_request() {
    let mut sim = Sim::new(1, Shape { spares: vec![SiteId(3)], ..Shape::tolerating(1) }, Detail::Nothing);
    sim.cut_power(ServerId(3));
    sim.lose(|_, to, message| {
        let (Message::Consensus(ToConsensus::Submit { update, .. })
        | Message::Consensus(ToConsensus::Member { message: ToMember::Forward { update, .. }, .. })) =
            message
        else {
            return false;
        };
        to == Node::Server(LIAR) && !matches!(update.entry.signed.request.op, Op::Appoint(_))
    });
    assert_eq!(sim.call(0, Ask::Save(sim.file("file"), vec![1].into(), Condition::Always)).outcome(), None);

    let job =
        sim.operate(async |operator| operator.watch(&operator.survey().await, &[RING], &[]).await.stopped);
    assert_eq!(sim.finish(&job, secs(60)).unwrap(), [(RING, Stoppage::Censored)].into());
    recover(&mut sim, ServerId(3));
    assert!(sim.call(0, Ask::Save(sim.file("file"), vec![1].into(), Condition::Always)).outcome().is_some());
}
