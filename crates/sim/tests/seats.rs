//! Changing a ring's members: handovers under load, recoveries, and what clients and secondaries make of them.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keel_admin::{Authority, Error as JobError, Exhibit};
use keel_adversary::Attack;
use keel_client::Error;
use keel_client::core::Recency;
use keel_proof::{Blob, Certificate, Claim, Condition, Document, Hash, Head, Outcome, Phase, Quorum, RingId};
use keel_proof::{Command, Order, Seal, ServerId, SiteId, VersionNumber};
use keel_sim::{Ask, CallId, DAWN, Detail, Job, Node, Shape, Sim, Told, key};
use keel_wire::Message;
use keel_wire::reply::{Declined, Reply};
use keel_wire::ring::{ToMember, ToRing};
use keel_wire::tree::ToTree;

const RING: RingId = RingId(1);
const LARGE: usize = 200_000;
const JOB: Duration = Duration::from_secs(90);

fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// With a spare at each of these sites.
fn cluster(faults: usize, spares: impl IntoIterator<Item = u16>) -> Sim {
    let shape = Shape { spares: spares.into_iter().map(SiteId).collect(), ..Shape::tolerating(faults) };
    Sim::new(1, shape, Detail::Faults)
}

fn servers(ids: impl IntoIterator<Item = u32>) -> Vec<ServerId> {
    ids.into_iter().map(ServerId).collect()
}

fn begin_save(sim: &mut Sim, user: usize, size: usize) -> CallId {
    let bytes = sim.dice.bytes(size).into();
    sim.ask(user, Ask::Save(sim.file("file"), bytes, Condition::Always))
}

#[track_caller]
fn saved(sim: &mut Sim, call: CallId) -> VersionNumber {
    match sim.wait(call).outcome() {
        Some(Outcome::Saved(number)) => number,
        _ => panic!("{:?}", sim.history.call(call).ended),
    }
}

#[track_caller]
fn save(sim: &mut Sim, user: usize, size: usize) -> VersionNumber {
    let call = begin_save(sim, user, size);
    saved(sim, call)
}

fn read(sim: &mut Sim, user: usize, recency: Recency) -> Result<(ServerId, Blob), &Error> {
    match &sim.call(user, Ask::read(sim.file("file"), recency)).ended.as_ref().unwrap().1 {
        Ok(Told::Found(found, bytes)) => Ok((found.server, bytes.clone())),
        other => Err(other.as_ref().unwrap_err()),
    }
}

/// Every version up to `latest` can be read, and the checkers find nothing wrong with what was.
#[track_caller]
fn audit(sim: &mut Sim, latest: VersionNumber) {
    let ask = |n| {
        let (version, range) = (Some(VersionNumber(n)), 0..u64::MAX);
        sim.ask(sim.auditor(), Ask::Read { key: sim.file("file"), version, range, recency: Recency::Fresh })
    };
    for call in Vec::from_iter((1..=latest.0).map(ask)) {
        let call = sim.wait(call);
        assert!(matches!(call.told(), Some(Told::Found(_, bytes)) if !bytes.is_empty()), "{call:?}");
    }
    assert_eq!(sim.check(), Ok(()));
}

fn begin_replacing(sim: &mut Sim, leavers: Vec<ServerId>) -> Job<Result<(), JobError>> {
    sim.operate(async move |operator| {
        let moves = operator.plan_replacement(&operator.survey().await, &leavers)?;
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    })
}

#[track_caller]
fn replace(sim: &mut Sim, leavers: Vec<ServerId>) {
    let job = begin_replacing(sim, leavers);
    sim.finish(&job, JOB).expect("the job ends").unwrap();
}

/// Gives the heads that the rings go on from.
fn recover(sim: &mut Sim, lost: &[ServerId]) -> Result<Vec<Head>, JobError> {
    let lost = lost.to_vec();
    let job = sim.operate(async move |operator| {
        let plans = operator.plan_recovery(&operator.survey().await, &lost);
        let plans: Vec<_> = plans.into_values().collect::<Result<_, _>>()?;
        operator.recover(&vec![key("administrator", 0)], &plans, |_| {}).await?.into_iter().collect()
    });
    sim.finish(&job, JOB).expect("the job ends")
}

fn between_members(message: &Message) -> Option<&ToMember> {
    match message {
        Message::Ring(ToRing::Member { ring: RING, message, .. }) => Some(message),
        _ => None,
    }
}

fn is_commit(message: &Message) -> bool {
    matches!(between_members(message), Some(ToMember::Vote(vote)) if vote.phase == Phase::Commit)
}

/// Saves ten times a second until `over`, and gives the longest wait. Every save must succeed.
fn keep_saving(sim: &mut Sim, sizes: &[usize], mut over: impl FnMut(&mut Sim) -> bool) -> Duration {
    let (mut calls, began) = (Vec::new(), sim.now());
    while !over(sim) {
        assert!(sim.now() < began + JOB, "it does not end");
        calls.push(begin_save(sim, 1, sizes[calls.len() % sizes.len()]));
        sim.run_for(Duration::from_millis(100));
    }
    let wait = |call| {
        saved(sim, call);
        let call = sim.history.call(call);
        call.ended.as_ref().unwrap().0.at - call.began.at
    };
    calls.into_iter().map(wait).max().unwrap_or_default()
}

#[test]
fn the_leaders_seats_move_under_load_and_its_data_goes_with_them() {
    for faults in [1, 2] {
        let mut sim = cluster(faults, [1]);
        let (leaver, joiner) = (ServerId(1), sim.shape.spare(0));
        keep_saving(&mut sim, &[100, 100, 100, 100, LARGE], |sim| sim.now() > secs(20));
        let job = begin_replacing(&mut sim, vec![leaver]);
        let over = |sim: &mut Sim| sim.finish(&job, Duration::ZERO).map(Result::unwrap).is_some();
        println!("f = {faults}: the longest wait was {:?}", keep_saving(&mut sim, &[100, LARGE], over));
        sim.run_for(secs(3));

        assert!(sim.rare["caught up by a copy"] > 0);
        assert!(sim.shape.rings().iter().all(|ring| sim.members(*ring).contains(&joiner)));
        assert!(sim.holds_all(joiner) && sim.holds_nothing_of(leaver, sim.projects[0]));
        assert_eq!(sim.rare["erased its key on retiring"], 1);
        let latest = save(&mut sim, 0, 100);
        audit(&mut sim, latest);
    }
}

#[test]
fn no_seat_is_taken_until_the_joiner_has_the_large_content() {
    let mut sim = cluster(1, [2]);
    let joiner = sim.shape.spare(0);
    save(&mut sim, 1, LARGE);
    sim.lose(move |_, to, message| to == Node::Server(joiner) && matches!(message, Message::Depot(_)));
    let job = begin_replacing(&mut sim, servers([2]));
    assert!(sim.finish(&job, secs(8)).is_none());
    assert!(sim.members(RingId::CATALOG).contains(&joiner) && !sim.members(RING).contains(&joiner));

    // The joiner crashes, and the job is interrupted and run again.
    sim.cut_power(joiner);
    sim.reconnect();
    sim.start(joiner);
    replace(&mut sim, servers([2]));
    assert!(sim.members(RING).contains(&joiner) && sim.holds_all(joiner));
}

#[test]
fn a_drained_server_is_seated_again_only_if_no_other_can_be() {
    let mut sim = cluster(1, [1, 2, 2]);
    let (drained, [first, second]) = (ServerId(2), [1, 2].map(|nth| sim.shape.spare(nth)));
    replace(&mut sim, vec![drained]);
    replace(&mut sim, vec![first]);
    assert!(sim.rings().iter().all(|ring| sim.members(*ring).contains(&second)));
    replace(&mut sim, vec![first, second]);
    assert!(sim.members(RING).contains(&drained));
}

#[test]
fn a_joiner_that_refuses_is_asked_again_for_a_while() {
    for (refusals, is_moved) in [(3, true), (usize::MAX, false)] {
        let mut sim = cluster(1, [2]);
        let (joiner, asked) = (sim.shape.spare(0), Rc::new(RefCell::new(Vec::new())));
        let (noted, mut refused) = (Rc::clone(&asked), 0);
        sim.lose(move |from, _, message| match message {
            Message::Ring(ToRing::Obey(tag, _)) if refused < refusals => {
                refused += 1;
                noted.borrow_mut().push((from, *tag));
                true
            }
            _ => false,
        });
        let job = begin_replacing(&mut sim, servers([2]));
        let result = loop {
            assert!(sim.now() < JOB);
            for (to, tag) in asked.take() {
                sim.forge(joiner, to, Message::Reply(tag, Reply::Declined(Declined::Busy)));
            }
            if let Some(result) = sim.finish(&job, Duration::from_millis(50)) {
                break result;
            }
        };
        assert!(matches!(result, Ok(()) | Err(JobError::Refused { .. })) && result.is_ok() == is_moved);
    }
}

#[test]
fn more_than_f_members_cannot_leave_at_once() {
    let mut sim = cluster(1, 0..4);
    let job = sim.operate(async |operator| {
        let mut moves = operator.plan_replacement(&operator.survey().await, &servers(0..4))?;
        moves[0].seating.to = moves[3].seating.to.clone();
        operator.carry_out(&vec![key("administrator", 0)], &moves[..1], |_| {}).await
    });
    assert!(sim.finish(&job, secs(10)).is_none() && sim.rare["asked to join"] > 4);
    assert_eq!(sim.members(RingId::CATALOG), servers(0..4));
}

#[test]
fn those_who_missed_every_handover_find_the_ring() {
    let mut sim = cluster(1, 0..4);
    let (secondaries, founders) = (servers([4, 5]), servers(0..4));
    save(&mut sim, 3, 100);
    secondaries.iter().for_each(|server| sim.kill(*server));
    replace(&mut sim, founders.clone());
    founders.iter().for_each(|server| sim.cut_power(*server));

    assert_eq!(save(&mut sim, 3, 100), VersionNumber(2));
    secondaries.iter().for_each(|server| sim.start(*server));
    sim.run_for(secs(15));
    let (server, _) = read(&mut sim, 0, Recency::Within(secs(2))).unwrap();
    assert!(secondaries.contains(&server), "{server}");

    // So does a member that joined later and has lost its disk.
    let wiped = sim.shape.spare(2);
    sim.wipe(wiped);
    sim.start(wiped);
    let since = sim.now();
    assert!(sim.run_until(secs(20), |sim| sim.has_voted_since(wiped, since)));
    audit(&mut sim, VersionNumber(2));
}

/// Answers a user's next read from `server` with an old state, under a new head that the founders' keys sign.
fn answer_with_stolen_keys(sim: &mut Sim, user: usize, mut answer: keel_proof::Answer) -> Option<Blob> {
    let asked = Rc::new(RefCell::new(None));
    let spy = Rc::clone(&asked);
    sim.lose(move |from, _, message| match message {
        Message::Tree(ToTree::Read(read)) if from == Node::User(user) && read.ring == RING => {
            spy.replace(Some(read.tag));
            true
        }
        _ => false,
    });
    let call = sim.ask(
        user,
        Ask::Read { key: sim.file("file"), version: None, range: 0..0, recency: Recency::Within(secs(1)) },
    );
    let head = Head { time: DAWN + sim.now(), ..answer.certificate.head.clone() };
    let view = answer.certificate.view;
    let statement = sim.directory.rings[&RING].statement(Claim::Vote(Phase::Commit, head.ballot(view)));
    let votes = (0..3).map(|n| (ServerId(n), Seal::alone(&key("voting", n), &statement))).collect();
    answer.certificate = Certificate(Arc::new(Quorum { phase: Phase::Commit, view, head, votes }));
    let reply = Reply::Answer { answer, freshness: None, slice: None };
    sim.forge(ServerId(0), Node::User(user), Message::Reply(asked.take().unwrap(), reply));
    let told = sim.wait(call).told().map(|_| Blob::default());
    sim.reconnect();
    told
}

#[test]
fn a_retired_ring_cannot_pass_as_current_with_stolen_keys() {
    let mut sim = cluster(1, 0..3);
    save(&mut sim, 0, 100);
    let Some(Told::Found(old, _)) = sim.call(0, Ask::read(sim.file("file"), Recency::Fresh)).told().cloned()
    else {
        panic!("it is read");
    };
    let old = keel_proof::Answer {
        successions: Vec::new(),
        certificate: old.certificate.into_inner(),
        proof: old.proof,
    };
    replace(&mut sim, servers(0..3));
    save(&mut sim, 0, 100);

    assert!(answer_with_stolen_keys(&mut sim, 2, old.clone()).is_some(), "the forgery is a good one");
    sim.confirm_epochs(3);
    assert!(answer_with_stolen_keys(&mut sim, 3, old).is_none());
}

/// Saves so that no member learns of the certificate, and only its 2f+1 signers have even seen the batch.
/// Gives the version and the signers.
fn save_known_only_to_its_user(sim: &mut Sim, size: usize) -> (VersionNumber, Vec<ServerId>) {
    let signers = sim.members(RING)[..2 * sim.shape.faults + 1].to_vec();
    let outsiders: Vec<_> =
        sim.members(RING).into_iter().filter(|server| !signers.contains(server)).collect();
    // A user whose own member is down gathers the votes itself.
    outsiders.iter().for_each(|server| sim.kill(*server));
    sim.run_for(secs(1));
    sim.lose(|_, _, message| is_commit(message));
    let number = save(sim, outsiders[0].0 as usize, size);
    signers.iter().for_each(|server| sim.cut_power(*server));
    sim.reconnect();
    outsiders.iter().for_each(|server| sim.start(*server));
    (number, signers)
}

#[test]
fn a_recovery_keeps_a_save_whose_signers_are_the_victims_and_whose_certificate_only_its_user_has() {
    for (faults, size) in [(1, 100), (1, LARGE), (2, 100), (2, LARGE)] {
        let mut sim = cluster(faults, 1..faults as u16 + 2);
        // Long enough that the new members cannot catch up by blocks.
        keep_saving(&mut sim, &[100], |sim| sim.now() > secs(20));
        let (number, signers) = save_known_only_to_its_user(&mut sim, size);
        let (victims, witnesses) = signers.split_at(faults + 1);
        witnesses.iter().for_each(|server| sim.start(*server));
        sim.run_for(secs(2));

        assert!(matches!(recover(&mut sim, &[]), Err(JobError::Unaccounted { .. })));
        let began = sim.now();
        let heads = recover(&mut sim, victims).unwrap();
        println!("f = {faults}: recovered in {:?}", sim.now() - began);
        assert_eq!(Vec::from_iter(heads.iter().map(|head| head.ring)), [RingId::CATALOG, RING]);
        assert_eq!(save(&mut sim, 0, 100), number.next());
        assert!(sim.holds_all(sim.shape.spare(0)));

        // The victims turn up after all, and neither disturb the ring nor keep its data.
        victims.iter().for_each(|server| sim.start(*server));
        sim.run_for(secs(10));
        assert!(sim.holds_nothing_of(victims[0], sim.projects[0]));
        audit(&mut sim, number.next());
    }
}

/// The servers that were given up for lost come back for a moment, between the plan and the fence.
#[test]
fn a_recovery_chooses_its_head_only_after_the_fence() {
    let mut sim = cluster(1, [2, 3]);
    let lost = servers([2, 3]);
    save(&mut sim, 0, 100);
    lost.iter().for_each(|server| sim.pause(*server));
    let named = lost.clone();
    let job = sim.operate(async move |operator| operator.plan_recovery(&operator.survey().await, &named));
    let plans = Vec::from_iter(sim.finish(&job, JOB).unwrap().into_values().map(Result::unwrap));

    lost.iter().for_each(|server| sim.resume(*server));
    let number = save(&mut sim, 2, 100);
    lost.iter().for_each(|server| sim.cut_power(*server));
    let job = sim.operate(async move |operator| {
        operator.recover(&vec![key("administrator", 0)], &plans, |_| {}).await
    });
    assert!(sim.finish(&job, JOB).expect("the job ends").unwrap().iter().all(Result::is_ok));
    assert_eq!(save(&mut sim, 0, 100), number.next());
    audit(&mut sim, number.next());
}

/// Remembers what it signs, as an administrator's profile does.
#[derive(Clone, Default)]
struct Archive(Arc<Mutex<Vec<Order>>>);

impl Authority for Archive {
    fn sign(&self, orders: Vec<Order>) -> Result<Vec<Order>, JobError> {
        let signed = vec![key("administrator", 0)].sign(orders)?;
        let recoveries = signed.iter().filter(|order| matches!(order.command, Command::Recover { .. }));
        self.0.lock().unwrap().extend(recoveries.cloned());
        Ok(signed)
    }

    fn recoveries(&self) -> Vec<Order> {
        self.0.lock().unwrap().clone()
    }
}

#[test]
fn a_recovery_that_is_run_again_signs_no_second_successor() {
    let (mut sim, archive) = (cluster(1, [1, 1, 2]), Archive::default());
    let begin = |sim: &mut Sim| {
        let archive = archive.clone();
        sim.operate(async move |operator| {
            let plans = operator.plan_recovery(&operator.survey().await, &servers([1, 2]));
            operator.recover(&archive, &Vec::from_iter(plans.into_values().flatten()), |_| {}).await
        })
    };
    save(&mut sim, 0, 100);
    let (late, chosen) = (sim.shape.spare(0), sim.shape.spare(1));
    [ServerId(1), ServerId(2), late].into_iter().for_each(|server| sim.kill(server));
    // For all that the operator knows, a liar has the signed order.
    sim.lose(|_, _, message| {
        matches!(message, Message::Ring(ToRing::Obey(_, it)) if matches!(it.mandate.order.command, Command::Recover { .. }))
    });
    begin(&mut sim);
    assert!(sim.run_until(JOB, |_| archive.recoveries().len() == 2));
    sim.operate(async |_| {});
    sim.run_for(secs(1));
    sim.reconnect();
    sim.start(late);

    let job = begin(&mut sim);
    assert!(sim.finish(&job, JOB).expect("the job ends").unwrap().iter().all(Result::is_ok));
    assert!(archive.recoveries().len() == 2 && sim.members(RING).contains(&chosen));
    assert_eq!(save(&mut sim, 0, 100), VersionNumber(2));
}

#[test]
fn a_ring_that_a_recovery_shrank_grows_again() {
    let mut sim = cluster(2, 1..4);
    let (lost, spares) = (servers(1..4), Vec::from_iter((0..3).map(|nth| sim.shape.spare(nth))));
    save(&mut sim, 0, LARGE);
    lost.iter().chain(&spares).for_each(|server| sim.cut_power(*server));
    recover(&mut sim, &lost).unwrap();
    assert_eq!(sim.members(RING).len(), 4);
    save(&mut sim, 0, LARGE);

    spares.iter().for_each(|server| sim.start(*server));
    let job = sim.operate(async |operator| {
        let moves = operator.plan_rebalance(&operator.survey().await, &[]);
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    });
    sim.finish(&job, JOB).expect("the job ends").unwrap();
    assert_eq!((sim.members(RING).len(), sim.members(RING)[0]), (7, spares[0]));
    assert!(spares.iter().all(|server| sim.holds_all(*server)));
    let latest = save(&mut sim, 0, 100);
    audit(&mut sim, latest);
}

#[test]
fn whoever_saw_a_handover_that_the_survivors_only_prepared_follows_the_recovery() {
    let mut sim = cluster(1, [3, 1, 2]);
    save(&mut sim, 0, 100);
    // Only server 1 gets commit votes for the handover, so only it and its secondaries learn of the new epoch.
    let mut handover = None::<Hash>;
    sim.lose(move |from, to, message| match between_members(message) {
        Some(ToMember::Propose { parcel, .. }) if parcel.block.head.handover.is_some() => {
            handover = Some(parcel.block.head.hash());
            false
        }
        Some(ToMember::Vote(vote)) if vote.phase == Phase::Commit => {
            Some(vote.ballot.head) == handover && to != Node::Server(ServerId(1))
        }
        _ => handover.is_some() && from == Node::Server(ServerId(1)) && matches!(to, Node::Server(_)),
    });
    begin_replacing(&mut sim, servers([3]));
    assert!(sim.run_until(JOB, |sim| !sim.members(RING).contains(&ServerId(3))));
    sim.cut_power(ServerId(2));
    sim.cut_power(ServerId(3));
    sim.operate(async |_| {});
    let (server, _) = read(&mut sim, 1, Recency::NEVER_BACKWARD).unwrap();
    assert_eq!(server, ServerId(1));
    sim.cut_power(ServerId(1));
    sim.reconnect();
    sim.start(ServerId(3));

    let heads = recover(&mut sim, &servers([1, 2])).unwrap();
    assert!(heads.last().unwrap().handover.is_some());
    assert_eq!(save(&mut sim, 1, 100), VersionNumber(2));
    audit(&mut sim, VersionNumber(2));
}

#[test]
fn a_user_who_saw_more_than_a_recovery_kept_is_told() {
    let mut sim = cluster(1, 1..4);
    save(&mut sim, 2, 100);
    sim.run_for(secs(1));
    // Beyond the promise: all three signers are lost.
    let (_, signers) = save_known_only_to_its_user(&mut sim, 100);
    recover(&mut sim, &signers).unwrap();

    assert!(matches!(read(&mut sim, 0, Recency::Fresh), Err(Error::Rewound { .. })));
    assert!(read(&mut sim, 2, Recency::Fresh).is_ok());
    assert_eq!(save(&mut sim, 2, 100), VersionNumber(2));
    assert!(matches!(read(&mut sim, 0, Recency::Fresh), Err(Error::Rewound { .. })));
}

#[test]
fn evidence_against_an_equivocator_outlives_a_restart_and_verifies() {
    let mut sim = cluster(1, []);
    let liar = sim.leader(RING);
    sim.attack(&[liar], Attack::Equivocate);
    keep_saving(&mut sim, &[100], |sim| sim.rare.get("kept evidence") >= Some(&3));
    // Past a checkpoint, which forgets the log's old records.
    sim.run_for(secs(25));
    sim.shape.servers().into_iter().for_each(|server| sim.cut_power(server));
    sim.shape.servers().into_iter().filter(|server| *server != liar).for_each(|server| sim.start(server));

    let job = sim.operate(async |operator| Vec::from_iter(operator.survey().await.exhibits()));
    let exhibits = sim.finish(&job, JOB).unwrap();
    assert!(exhibits.iter().all(|exhibit| exhibit.evidence.culprit == liar));
    let mut exhibit = Exhibit::from_text(exhibits[0].to_text().as_bytes()).unwrap();
    assert_eq!(exhibit.check(&sim.directory).unwrap().culprit, liar);
    exhibit.evidence.culprit = ServerId(2);
    assert!(exhibit.check(&sim.directory).is_err());
}

#[test]
fn a_ring_without_a_quorum_waits_and_harms_no_other() {
    for faults in [1, 2] {
        let mut sim = Sim::new(1, Shape { projects: 2, ..Shape::tolerating(faults) }, Detail::Faults);
        save(&mut sim, 0, 100);
        let absent: Vec<_> = servers(1..faults as u32 + 2).into_iter().map(Node::Server).collect();
        sim.lose(move |from, to, message| {
            let of_ring = between_members(message).is_some()
                || matches!(message, Message::Ring(ToRing::Attest { ring: RING, .. }));
            of_ring && (absent.contains(&from) || absent.contains(&to))
        });
        assert!(read(&mut sim, 0, Recency::Within(secs(30))).is_ok());
        assert!(matches!(read(&mut sim, 0, Recency::Fresh), Err(Error::Unavailable(_))));
        let call = begin_save(&mut sim, 0, 100);
        assert!(matches!(sim.wait(call).ended, Some((_, Err(Error::Unknown { .. })))));
        assert!(matches!(read(&mut sim, 0, Recency::Within(secs(30))), Err(Error::Unavailable(_))));
        let elsewhere =
            Ask::Save(keel_proof::Key::new(sim.projects[1], "file"), vec![1].into(), Condition::Always);
        assert!(matches!(sim.call(0, elsewhere).outcome(), Some(Outcome::Saved(_))));

        sim.reconnect();
        let began = sim.now();
        let latest = save(&mut sim, 0, 100);
        println!("f = {faults}: saves resumed after {:?}", sim.now() - began);
        audit(&mut sim, latest);
    }
}

#[test]
fn a_rolling_restart_hands_leadership_over_first() {
    for faults in [1, 2] {
        let mut sim = cluster(faults, []);
        let usual = keep_saving(&mut sim, &[100], |sim| sim.now() > secs(5));
        let mut longest = Duration::ZERO;
        for server in sim.shape.primaries() {
            sim.stop_gracefully(server);
            let stopped = |sim: &mut Sim| !sim.is_running(server);
            longest = longest.max(keep_saving(&mut sim, &[100], stopped));
            assert!(sim.shape.rings().iter().all(|ring| sim.leader(*ring) != server));
            sim.start(server);
            let since = sim.now();
            longest = longest.max(keep_saving(&mut sim, &[100], |sim| sim.has_voted_since(server, since)));
        }
        println!("f = {faults}: the longest wait was {longest:?}, and {usual:?} before");
        assert_eq!(sim.check(), Ok(()));
    }
}

#[test]
fn the_children_of_a_server_that_stops_have_left_it_by_then() {
    let mut sim = cluster(1, []);
    keep_saving(&mut sim, &[100], |sim| sim.now() > secs(5));
    let (parent, began, mut reads) = (ServerId(0), sim.now(), Vec::new());
    sim.rare.clear();
    sim.stop_gracefully(parent);
    keep_saving(&mut sim, &[100], |sim| {
        reads.push(sim.ask(0, Ask::read(sim.file("file"), Recency::Fresh)));
        sim.now() > began + secs(4)
    });
    assert!(!sim.is_running(parent));
    assert_eq!(sim.rare.get("left a parent that trailed"), None);
    for read in reads {
        let call = sim.wait(read);
        let (ended, told) = call.ended.as_ref().unwrap();
        assert!(told.is_ok() && ended.at - call.began.at < Duration::from_millis(500), "{call:?}");
    }
    assert_eq!(sim.check(), Ok(()));
}

/// The leaver is one of just 2f+1 that have the file when its seat moves.
fn hand_over_a_recent_file(leaver: ServerId) -> (Sim, VersionNumber) {
    let mut sim = cluster(1, [0]);
    let joiner = Node::Server(sim.shape.spare(0));
    let is_content = move |to, message: &Message| {
        matches!(message, Message::Depot(_)) && (to == Node::Server(ServerId(2)) || to == joiner)
    };
    begin_replacing(&mut sim, vec![leaver]);
    // The joiner takes stock, and its request to join is held back until the file is saved.
    sim.lose(move |from, to, message| {
        is_content(to, message)
            || from == joiner && matches!(between_members(message), Some(ToMember::Forward { .. }))
    });
    sim.run_for(secs(10));
    let latest = save(&mut sim, 1, LARGE);
    sim.reconnect();
    sim.lose(move |_, to, message| is_content(to, message));
    assert!(sim.run_until(JOB, |sim| !sim.members(RING).contains(&leaver)));
    sim.run_for(secs(10));
    assert_eq!(sim.check(), Ok(()));
    (sim, latest)
}

#[test]
fn a_save_that_is_told_of_after_a_handover_rests_on_the_members_that_ordered_it() {
    let (mut sim, _) = hand_over_a_recent_file(ServerId(0));
    let save = sim.history.calls.iter().rposition(|call| matches!(call.ask, Ask::Save(..))).unwrap();
    let told_in = |call: &keel_sim::Call| match call.told() {
        Some(Told::Outcome(told)) if matches!(told.value, Outcome::Saved(_)) => told.certificate.head.epoch,
        other => panic!("{other:?}"),
    };
    let ordered_in = told_in(sim.history.call(CallId(save)));
    assert!(told_in(sim.call(1, Ask::Recall(CallId(save)))) > ordered_in);
    assert_eq!(sim.check(), Ok(()));
    assert_eq!(sim.check_handed_on().unwrap_err().promise, "saved content is on 2f+1 disks");

    sim.reconnect();
    assert!(sim.run_until(JOB, |sim| sim.check_handed_on().is_ok()));
}

#[test]
fn leavers_keep_a_recent_file_until_their_successors_have_fetched_it() {
    let leaver = ServerId(0);
    let (mut sim, latest) = hand_over_a_recent_file(leaver);

    // Now only the leaver will give it to the others.
    sim.reconnect();
    let withholders = servers([1, 3]).into_iter().map(Node::Server).collect::<Vec<_>>();
    sim.lose(move |from, _, message| matches!(message, Message::Depot(_)) && withholders.contains(&from));
    assert!(sim.run_until(JOB, |sim| sim.holds_nothing_of(leaver, sim.projects[0])));
    audit(&mut sim, latest);
}
