//! Splitting a ring in the middle of a project, and how clients, secondaries and operators follow the split.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use keel_admin::{Error as JobError, Halves, Limits, Survey};
use keel_adversary::Attack;
use keel_client::core::Recency;
use keel_machine::RareEvent;
use keel_proof::{Condition, Found, Key, Listed, Outcome, RingId, ServerId, SiteId, VersionNumber};
use keel_proof::{Epoch, Hash, Op, Phase, Setting, encode};
use keel_sim::{Ask, CallId, Detail, Job, Node, Shape, Sim, Told, key};
use keel_wire::admin::{Cursor, PAGE_ITEMS, Report};
use keel_wire::consensus::{ToConsensus, ToMember, Update};
use keel_wire::reply::{Declined, Reply};
use keel_wire::{FRAME_BYTES, Message};

const RING: RingId = RingId(1);
const JOB: Duration = Duration::from_secs(90);
const FILES: [&str; 4] = ["a", "f", "m", "t"];
const SIZES: [usize; 5] = [100, 100, 200_000, 100, 100];

fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// A cluster with one version of each file, and a spare primary at each of these sites.
fn cluster(faults: usize, spares: impl IntoIterator<Item = u16>) -> Sim {
    let shape = Shape { spares: spares.into_iter().map(SiteId).collect(), ..Shape::tolerating(faults) };
    let mut sim = Sim::new(1, shape, Detail::Faults);
    FILES.iter().zip(SIZES).for_each(|(path, size)| _ = save(&mut sim, 1, path, size));
    sim
}

fn begin_save(sim: &mut Sim, user: usize, path: &str, size: usize) -> CallId {
    let bytes = sim.rng.bytes(size).into();
    sim.ask(user, Ask::Save(sim.file(path), bytes, Condition::Always))
}

#[track_caller]
fn saved(sim: &mut Sim, call: CallId) -> VersionNumber {
    let call = sim.wait(call);
    let Some(Outcome::Saved(number)) = call.outcome() else { panic!("{:?}", call.ended) };
    number
}

#[track_caller]
fn save(sim: &mut Sim, user: usize, path: &str, size: usize) -> VersionNumber {
    let call = begin_save(sim, user, path, size);
    saved(sim, call)
}

/// The latest version, and the ring and server that showed it.
fn read(
    sim: &mut Sim,
    user: usize,
    path: &str,
    recency: Recency,
) -> Option<(VersionNumber, RingId, ServerId)> {
    let Told::Found(found, _) = sim.call(user, Ask::read(sim.file(path), recency)).told()? else {
        return None;
    };
    let Found::Version(Some(version)) = &found.value else { panic!("{path} is absent") };
    Some((version.number, found.certificate.header.ring, found.server))
}

fn begin_split(sim: &mut Sim, ring: RingId, at: Option<&str>) -> Job<Result<Halves, JobError>> {
    let at = at.map(|path| sim.file(path));
    sim.operate(async move |operator| {
        let split = operator.plan_split(&operator.survey().await, ring, at)?;
        let split = keel_proof::Split { by_name: true, ..split };
        operator.split(&vec![key("administrator", 0)], &[split]).await?.remove(0)
    })
}

/// Splits the ring at this path, and returns the child ring.
#[track_caller]
fn split(sim: &mut Sim, ring: RingId, at: &str) -> RingId {
    let job = begin_split(sim, ring, Some(at));
    sim.finish(&job, JOB).expect("the job ends").unwrap().upper
}

/// Gives one ring's seats at the sites that have a spare to those spares.
fn move_away(sim: &mut Sim, ring: RingId) {
    let leavers = Vec::from_iter(sim.shape.spares.iter().map(|site| ServerId(site.0.into())));
    let job = sim.operate(async move |operator| {
        let mut moves = operator.plan_replacement(&operator.survey().await, &leavers)?;
        moves.retain(|it| it.member_change.ring == ring);
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    });
    sim.finish(&job, JOB).expect("the job ends").unwrap();
}

/// Has a user who knows of no split list every file, and read every version that was saved.
#[track_caller]
fn audit(sim: &mut Sim, user: usize) {
    let list = sim.call(user, Ask::List(sim.projects[0], Recency::Fresh));
    let Some(Told::Found(found, _)) = list.told() else { panic!("{list:?}") };
    let Found::Page { items, .. } = found.value.clone() else { panic!("{found:?}") };
    let mut paths = Vec::new();
    for item in items {
        let Listed::File { path, version } = item else { panic!("{item:?}") };
        // A version is from before the ring's one recovery, if it had any, or from after it.
        let eras = std::collections::BTreeSet::from([keel_proof::Era(0), version.number.era()]);
        let ask = |count| {
            let read = |era| {
                let (key, version) = (sim.file(&path), VersionNumber::new(era, count));
                sim.ask(user, Ask::Read { key, version, range: 0..u64::MAX, recency: Recency::Fresh })
            };
            Vec::from_iter(eras.iter().copied().map(read))
        };
        for calls in Vec::from_iter((1..=version.number.count()).map(ask)) {
            let has_bytes = |call: &&_| matches!(sim.wait(**call).told(), Some(Told::Found(_, bytes)) if !bytes.is_empty());
            assert_eq!(calls.iter().filter(has_bytes).count(), 1, "{path}: {calls:?}");
        }
        paths.push(path);
    }
    assert_eq!(paths, FILES);
    assert_eq!(sim.check(), Ok(()));
    assert_eq!(keel_sim::finish_backfill(sim), Ok(()));
}

fn is_of(ring: RingId, message: &Message) -> bool {
    matches!(message, Message::Consensus(ToConsensus::Member { ring: of, .. }) if *of == ring)
}

/// Two members have no power, and two liars do all but tell clients of rejections. The ring saves all the while.
#[test]
fn a_large_save_whose_receipts_a_split_has_voided_gets_new_ones_beside_liars_and_a_power_cut() {
    let mut sim = cluster(2, []);
    let is_large = |update: &Update| !update.entry.receipts.is_empty();
    sim.lose(move |_, _, message| {
        matches!(message, Message::Consensus(ToConsensus::Submit { update, .. }) if is_large(update))
    });
    let call = begin_save(&mut sim, 1, "t", 65_537);
    sim.run_for(secs(1));
    split(&mut sim, RING, "m");
    sim.reconnect();
    [0, 3].into_iter().for_each(|server| sim.cut_power(ServerId(server)));
    sim.lose(|from, _, message| {
        matches!(from, Node::Server(ServerId(5 | 6)))
            && matches!(message, Message::Reply(_, Reply::Declined(Declined::Invalid(..))))
    });
    save(&mut sim, 1, "t", 100);
    saved(&mut sim, call);
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn a_split_fails_if_another_has_cut_the_ring_elsewhere_first() {
    let mut sim = cluster(1, []);
    let boundaries = ["f", "t"].map(|path| sim.file(path));
    let job = sim.operate(async move |operator| {
        let survey = operator.survey().await;
        let splits = boundaries.map(|at| operator.plan_split(&survey, RING, Some(at)).unwrap());
        operator.split(&vec![key("administrator", 0)], &splits).await
    });
    let results = sim.finish(&job, JOB).expect("the job ends").unwrap();
    assert!(matches!(results[..], [Ok(_), Err(JobError::Unsplittable { .. })]), "{results:?}");
}

#[test]
fn a_ring_splits_under_load_and_no_save_fails_or_waits_long() {
    for (faults, down) in [(1, None), (2, None), (2, Some(ServerId(3)))] {
        let mut sim = cluster(faults, []);
        down.into_iter().for_each(|server| sim.kill(server));
        let (job, mut calls) = (begin_split(&mut sim, RING, None), Vec::new());
        while sim.is_operating() {
            let nth = calls.len();
            calls.push(begin_save(&mut sim, nth % 3, FILES[nth % FILES.len()], 100));
            sim.run_for(Duration::from_millis(20));
        }
        assert_eq!(sim.finish(&job, JOB).unwrap().unwrap().at, sim.file("m"));
        let wait = |call| {
            saved(&mut sim, call);
            let call = sim.history.call(call);
            call.ended.as_ref().unwrap().0.at - call.began.at
        };
        let longest = calls.into_iter().map(wait).max().unwrap();
        println!("f = {faults}, {down:?} down: the longest save took {longest:?}");
        assert!(longest < secs(1), "{longest:?}");
        assert!(
            !sim.rare.contains_key(&RareEvent::CaughtUpByCopy)
                && !sim.rare.contains_key(&RareEvent::DeposedLeader)
        );
        audit(&mut sim, 3);
    }
}

#[test]
fn the_saves_that_wait_at_a_split_share_a_proof_of_it() {
    let (mut sim, proofs, is_proposed) = (cluster(1, []), Rc::new(Cell::new(0)), Rc::new(Cell::new(false)));
    let (counted, seen) = (Rc::clone(&proofs), Rc::clone(&is_proposed));
    sim.lose(move |_, _, message| {
        match message {
            Message::Reply(_, Reply::Declined(Declined::NotHere(epoch_changes))) => {
                counted.set(counted.get() + epoch_changes.len())
            }
            Message::Consensus(ToConsensus::Member {
                message: ToMember::Propose { full_block, .. }, ..
            }) => seen.set(seen.get() || full_block.block.header.handover.is_some()),
            _ => {}
        }
        false
    });
    let job = begin_split(&mut sim, RING, Some("m"));
    while !is_proposed.get() {
        sim.run_for(Duration::from_millis(1));
    }
    let calls = [(); 50].map(|()| begin_save(&mut sim, 0, "t", 100));
    sim.finish(&job, JOB).unwrap().unwrap();
    for call in calls {
        saved(&mut sim, call);
        let call = sim.history.call(call);
        assert!(call.ended.as_ref().unwrap().0.at - call.began.at < secs(1));
    }
    assert!((1..=4).contains(&proofs.get()), "at most one from each member: {proofs:?}");
}

#[test]
fn a_retry_across_a_split_gets_its_first_outcome() {
    let mut sim = cluster(1, []);
    let calls = [100, 200_000].map(|size| begin_save(&mut sim, 2, "t", size));
    let numbers = calls.map(|call| saved(&mut sim, call));
    split(&mut sim, RING, "m");
    for (call, number) in calls.into_iter().zip(numbers) {
        assert_eq!(sim.call(2, Ask::Retry(call)).outcome(), Some(Outcome::Saved(number)));
    }
    assert_eq!(save(&mut sim, 2, "t", 100), VersionNumber(4));
    audit(&mut sim, 3);
}

#[test]
fn the_old_half_cannot_say_that_a_request_of_the_new_one_never_applied() {
    let mut sim = cluster(1, []);
    split(&mut sim, RING, "m");
    let call = begin_save(&mut sim, 2, "t", 100);
    let number = saved(&mut sim, call);
    sim.run_for(secs(65));
    assert_eq!(sim.call(3, Ask::Recall(call)).outcome(), Some(Outcome::Saved(number)));
}

#[test]
fn servers_that_replay_the_undivided_ring_fool_no_reader() {
    let mut sim = cluster(1, []);
    sim.attack(&[0, 4, 5].map(ServerId), Attack::ReplayOld);
    sim.run_for(secs(2));
    let child_ring = split(&mut sim, RING, "m");
    let number = save(&mut sim, 0, "t", 100);
    for (user, recency) in [(0, Recency::NEVER_BACKWARD), (3, Recency::Fresh)] {
        let (found, ring, _) = read(&mut sim, user, "t", recency).unwrap();
        assert_eq!((found, ring), (number, child_ring));
    }
    audit(&mut sim, 2);
}

#[test]
fn secondaries_go_on_with_both_halves_without_a_copy() {
    let mut sim = cluster(1, []);
    let copies = sim.rare[&RareEvent::CopiedState];
    let child_ring = split(&mut sim, RING, "m");
    // The member would otherwise take the reads that follow a save.
    let crowded = keel_wire::reply::Reply::Crowded(RING);
    sim.forge(ServerId(0), keel_sim::Node::User(0), keel_wire::Message::Reply(keel_wire::Tag(0), crowded));
    for (path, ring) in [("a", RING), ("t", child_ring)] {
        let number = save(&mut sim, 0, path, 100);
        let (found, from, server) = read(&mut sim, 0, path, Recency::NEVER_BACKWARD).unwrap();
        assert_eq!((found, from, sim.shape.primaries().contains(&server)), (number, ring, false));
    }
    assert_eq!(sim.rare[&RareEvent::CopiedState], copies);
}

#[test]
fn a_power_cut_everywhere_at_any_moment_of_a_split_loses_nothing() {
    for millis in (0..600).step_by(25) {
        let mut sim = cluster(1, []);
        begin_split(&mut sim, RING, Some("m"));
        assert!(sim.run_until(JOB, |sim| sim.rings().len() == 3));
        begin_save(&mut sim, 1, "t", 100);
        sim.run_for(Duration::from_millis(millis));
        sim.shape.servers().into_iter().for_each(|server| sim.cut_power(server));
        sim.shape.servers().into_iter().for_each(|server| sim.start(server));
        FILES.iter().for_each(|path| _ = save(&mut sim, 2, path, 100));
        assert!(!sim.rare.contains_key(&RareEvent::FoundDiskRolledBack), "at {millis} ms");
        audit(&mut sim, 3);
    }
}

#[test]
fn a_member_that_slept_through_a_split_is_needed_for_the_child_rings_first_header() {
    let mut sim = cluster(1, []);
    let child_ring = RING.child_ring(sim.range(RING));
    sim.wipe(ServerId(3));
    sim.lose(move |from, _, message| from == Node::Server(ServerId(2)) && is_of(child_ring, message));
    begin_split(&mut sim, RING, Some("m"));
    assert!(sim.run_until(JOB, |sim| sim.rings().len() == 3));
    // By now the parent has dropped the upper half, and no server keeps the blocks that led to the split.
    sim.run_for(secs(80));
    sim.start(ServerId(3));
    assert!(sim.run_until(secs(20), |sim| sim.holds_all(ServerId(3))));
    sim.reconnect();
    save(&mut sim, 1, "t", 100);
    audit(&mut sim, 3);
}

#[test]
fn a_half_moves_to_other_servers_and_splits_again_there() {
    let mut sim = cluster(1, 0..4);
    let child_ring = split(&mut sim, RING, "f");
    move_away(&mut sim, child_ring);
    assert!(sim.members(child_ring).iter().all(|server| !sim.members(RING).contains(server)));
    let youngest = split(&mut sim, child_ring, "t");
    FILES.iter().zip(SIZES).for_each(|(path, size)| _ = save(&mut sim, 2, path, size));

    let (wiped, at) = (sim.shape.spare(2), sim.now());
    sim.wipe(wiped);
    sim.start(wiped);
    assert!(sim.run_until(secs(30), |sim| sim.has_voted_since(wiped, at)));
    sim.kill(sim.shape.spare(3));
    let number = save(&mut sim, 2, "t", 100);
    assert_eq!(
        read(&mut sim, 0, "t", Recency::Fresh).map(|(n, ring, _)| (n, ring)),
        Some((number, youngest))
    );
    sim.confirm_epochs(1);
    audit(&mut sim, 1);
    audit(&mut sim, 3);
}

fn survey(sim: &mut Sim) -> Survey {
    let job = sim.operate(async |operator| operator.survey().await);
    sim.finish(&job, JOB).expect("a survey ends")
}

/// Each child ring repeats its parent's epochs, so these rings' chains come to more than a frame.
#[test]
fn a_report_has_each_epoch_change_once() {
    let mut sim = Sim::new(1, Shape { secondaries: Vec::new(), ..Shape::tolerating(1) }, Detail::Nothing);
    let mut ring = RING;
    for nth in 100..146 {
        ring = split(&mut sim, ring, &format!("{nth}{}", "x".repeat(1000)));
    }
    let found = survey(&mut sim);
    let chains = found.rings.values().flat_map(|ring| ring.epoch_chain.since(Epoch(0)));
    assert!(chains.map(|change| encode(change).len()).sum::<usize>() > FRAME_BYTES);
    assert!(found.rings.len() == 48 && found.rings.values().all(|ring| ring.survivors(&[]).len() == 4));
}

#[test]
fn a_report_on_many_rings_comes_in_pages() {
    let shape = Shape { projects: PAGE_ITEMS, secondaries: Vec::new(), ..Shape::tolerating(1) };
    let mut sim = Sim::new(1, shape, Detail::Nothing);
    sim.lose(|_, _, message| matches!(message, Message::Reply(_, Reply::Report(page)) if page.seats.len() > PAGE_ITEMS));
    let found = survey(&mut sim);
    assert!(
        found.rings.len() > PAGE_ITEMS && found.rings.values().all(|ring| ring.survivors(&[]).len() == 4)
    );
}

#[test]
fn a_liar_that_always_has_another_page_does_not_hold_up_a_survey() {
    let (mut sim, liar, lies) = (cluster(1, []), ServerId(3), Rc::new(RefCell::new(Vec::new())));
    split(&mut sim, RING, "m");
    let (unsent, mut first) = (Rc::clone(&lies), None);
    sim.lose(move |from, to, message| match message {
        Message::Reply(tag, Reply::Report(page)) if from == Node::Server(liar) && page.next.is_none() => {
            let again =
                Report { next: Some(Cursor::Seat(RING)), ..*first.get_or_insert(page.clone()).clone() };
            unsent.borrow_mut().push((to, Message::Reply(*tag, Reply::Report(again.into()))));
            true
        }
        _ => false,
    });
    let job = sim.operate(async |operator| operator.survey().await.voting.len());
    let answered = (0..500).find_map(|_| {
        lies.take().into_iter().for_each(|(to, lie)| sim.forge(liar, to, lie));
        sim.finish(&job, Duration::from_millis(10))
    });
    assert_eq!(answered, Some(3));
}

/// Orders moves that keep the ring's members, each padded with signatures, until their handovers fill more than a frame.
/// Nobody announces them.
fn fill_a_frame_with_epochs(sim: &mut Sim, ring: RingId) {
    use keel_proof::{Command, MemberChange, Order, ProvenOrder, Time, limits};
    let mut bytes = 0;
    while bytes <= FRAME_BYTES {
        let old = sim.committee(ring).clone();
        let (from, to) = (old.servers().collect(), old.next_members());
        let change = MemberChange { ring, seating: old.seating(), from, to, expires: Time(u64::MAX) };
        let mut order =
            Order::new(old.cluster, Command::ChangeMembers(change)).signed_by(&key("administrator", 0));
        order.signatures.resize(limits::ORDER_SIGNATURES, order.signatures[0]);
        let proven_order = ProvenOrder::new(sim.directory.founding.founding_summary(), Vec::new(), order);
        bytes += encode(&(&proven_order, &old)).len();
        let instruction =
            keel_wire::admin::Instruction { ring, proven_order, epoch_changes: Vec::new(), prepared: None };
        let message = Message::Consensus(ToConsensus::AdminOrder(keel_wire::Tag(0), instruction.into()));
        let is_done = (0..10).any(|_| {
            sim.inject_from_user(3, old.members[0].server, message.clone());
            sim.run_until(secs(1), |sim| sim.committee(ring).epoch > old.epoch)
        });
        assert!(is_done, "epoch {} does not end", old.epoch);
        sim.run_for(Duration::from_millis(100));
    }
}

#[test]
fn a_ring_whose_epoch_chain_outgrows_a_frame_takes_new_clients_members_and_followers() {
    let mut sim = cluster(1, [3]);
    let is_secondary = |server: &&keel_proof::Server| server.role == keel_proof::Role::Secondary;
    let secondary = sim.directory.servers.values().find(is_secondary).unwrap().id;
    sim.wipe(secondary);
    fill_a_frame_with_epochs(&mut sim, RING);
    let number = save(&mut sim, 1, "t", 100);
    assert_eq!(read(&mut sim, 2, "t", Recency::Fresh).map(|(found, ..)| found), Some(number));

    let child_ring = split(&mut sim, RING, "f");
    sim.operate(async move |operator| {
        let mut moves = operator.plan_replacement(&operator.survey().await, &[ServerId(3)])?;
        moves.retain(|it| it.member_change.ring == child_ring);
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    });
    let (joiner, at) = (sim.shape.spare(0), sim.now());
    assert!(sim.run_until(JOB, |sim| sim.has_voted_since(joiner, at)));
    let at = sim.now();
    sim.wipe(joiner);
    sim.start(joiner);
    assert!(sim.run_until(secs(30), |sim| sim.has_voted_since(joiner, at)));
    sim.kill(ServerId(2));
    save(&mut sim, 0, "t", 100);

    sim.start(secondary);
    let height = sim.final_position(ServerId(0), RING).height;
    assert!(sim.run_until(secs(60), |sim| sim.has_checkpoint(secondary, RING)), "nothing follows {height}");
    assert_eq!(sim.check(), Ok(()));
}

/// The operator looks for each seat's epoch chain among all of a report's changes, so their number must be bounded.
#[test]
fn a_page_with_too_many_items_is_no_answer() {
    let (mut sim, liar, lies) = (cluster(1, []), ServerId(3), Rc::new(RefCell::new(Vec::new())));
    let unsent = Rc::clone(&lies);
    sim.lose(move |from, to, message| match message {
        Message::Reply(tag, Reply::Report(page)) if from == Node::Server(liar) && page.seats.len() < 9 => {
            let padded = Report { seats: vec![page.seats[0].clone(); PAGE_ITEMS + 1], ..*page.clone() };
            unsent.borrow_mut().push((to, Message::Reply(*tag, Reply::Report(padded.into()))));
            true
        }
        _ => false,
    });
    let job = sim.operate(async |operator| operator.survey().await.voting.len());
    let answered = (0..500).find_map(|_| {
        lies.take().into_iter().for_each(|(to, lie)| sim.forge(liar, to, lie));
        sim.finish(&job, Duration::from_millis(10))
    });
    assert_eq!(answered, Some(3));
}

#[test]
fn a_liar_cannot_open_a_replica_of_a_child_ring_at_a_server_that_never_sat_in_it() {
    let mut sim = cluster(1, [0]);
    let (ring, liar, spare) = (split(&mut sim, RING, "m"), ServerId(3), sim.shape.spare(0));
    let epoch_changes = survey(&mut sim).rings[&ring].epoch_chain.since(Epoch(0)).to_vec();
    let heard = Rc::new(RefCell::new((None, None)));
    let kept = Rc::clone(&heard);
    sim.lose(move |_, _, message| {
        match message {
            Message::Consensus(ToConsensus::Heartbeat(..)) if kept.borrow().0.is_none() => {
                kept.borrow_mut().0 = Some(message.clone())
            }
            Message::Consensus(ToConsensus::Member { message: ToMember::SyncInfo(it), .. }) => {
                kept.borrow_mut().1 = Some(it.clone())
            }
            _ => {}
        }
        false
    });
    sim.kill(liar);
    sim.start(liar);
    sim.run_for(secs(2));
    let (Some(heartbeat), Some(mut sync_info)) = heard.take() else { panic!() };
    sync_info.epoch_changes = epoch_changes;
    let answer = ToConsensus::Member { ring, epoch: Epoch(0), message: ToMember::SyncInfo(sync_info) };
    for message in [heartbeat, Message::Consensus(answer)] {
        sim.forge(liar, Node::Server(spare), message);
        sim.run_for(Duration::from_millis(200));
    }
    assert!(!survey(&mut sim).rings[&ring].seats.contains_key(&spare));
}

#[test]
fn a_child_ring_that_never_had_a_quorum_is_recovered_from_its_parents_header() {
    let mut sim = cluster(1, [2, 3]);
    let child_ring = RING.child_ring(sim.range(RING));
    sim.lose(move |_, _, message| is_of(child_ring, message));
    begin_split(&mut sim, RING, Some("m"));
    assert!(sim.run_until(JOB, |sim| sim.rings().len() == 3));
    sim.run_for(secs(3));
    let lost = [ServerId(2), ServerId(3)];
    lost.into_iter().for_each(|server| sim.kill(server));
    sim.reconnect();
    let job = sim.operate(async move |operator| {
        let plans = operator.plan_recovery(&operator.survey().await, &lost).await;
        let plans: Vec<_> = plans.into_values().collect::<Result<_, _>>()?;
        operator.recover(&vec![key("administrator", 0)], &plans, |_| {}).await?.into_iter().collect()
    });
    let headers: Result<Vec<_>, JobError> = sim.finish(&job, JOB).expect("the job ends");
    assert_eq!(headers.unwrap().len(), 3);
    FILES.iter().for_each(|path| _ = save(&mut sim, 1, path, 100));
    audit(&mut sim, 0);
}

#[test]
fn only_the_rings_over_a_limit_are_to_split() {
    let mut sim = Sim::new(1, Shape { projects: 2, ..Shape::tolerating(1) }, Detail::Faults);
    save(&mut sim, 1, "large", 200_000);
    let busy = Key::new(sim.projects[1], "busy");
    let mut over = |limits| {
        let job = sim.operate(async move |operator| operator.plan_growth(limits).await);
        while sim.is_operating() {
            sim.ask(1, Ask::Save(busy.clone(), vec![1].into(), Condition::Always));
            sim.run_for(Duration::from_millis(50));
        }
        Vec::from_iter(sim.finish(&job, JOB).unwrap().unwrap().into_iter().map(|split| split.ring.0))
    };
    assert_eq!(over(Limits { updates_a_second: Some(10), bytes: None }), [2]);
    assert_eq!(over(Limits { updates_a_second: None, bytes: Some(100_000) }), [1]);
    assert_eq!(over(Limits { updates_a_second: Some(40), bytes: Some(300_000) }), [0; 0]);
}

#[test]
fn a_listing_of_the_undivided_ring_is_refused_once_the_upper_half_has_moved_on() {
    let mut sim = cluster(1, []);
    begin_split(&mut sim, RING, Some("m"));
    assert!(sim.run_until(JOB, |sim| sim.rings().len() == 3));
    let lower = |message: &Message| {
        matches!(
            message,
            Message::Consensus(ToConsensus::Member { ring: RING, message: ToMember::Propose { .. }, .. })
        )
    };
    sim.lose(move |_, _, message| lower(message));
    save(&mut sim, 0, "t", 100);
    let list = sim.ask(0, Ask::List(sim.projects[0], Recency::NEVER_BACKWARD));
    sim.run_for(secs(1));
    sim.reconnect();
    assert!(sim.wait(list).told().is_some());
    assert_eq!(sim.check(), Ok(()));
}

/// Makes the project keep no history, saves the files, and splits at "m". Returns the child ring.
fn split_with(sim: &mut Sim, files: &[(&str, &str)]) -> RingId {
    let settings = vec![Setting::KeepVersions(Some(0))];
    sim.call(0, Ask::Administer(sim.file(""), Op::Configure(settings)));
    files.iter().for_each(|(path, text)| write(sim, path, text));
    split(sim, RING, "m")
}

fn write(sim: &mut Sim, path: &str, text: &str) {
    let call = sim.ask(1, Ask::Save(sim.file(path), text.as_bytes().to_vec().into(), Condition::Always));
    saved(sim, call);
}

fn holds(sim: &Sim, server: u32, text: &str) -> bool {
    sim.holds(ServerId(server), sim.projects[0], Hash::of_bytes(text.as_bytes()))
}

/// Asserts that the server keeps these contents. It checks after every event, since a member that dropped a chunk
/// would soon fetch it again.
#[track_caller]
fn keeps_for(sim: &mut Sim, time: Duration, server: u32, texts: &[&str]) {
    let lost = sim.run_until(time, |sim| texts.iter().any(|text| !holds(sim, server, text)));
    assert!(!lost, "a needed chunk was collected at {:?}", sim.now());
}

#[test]
fn a_chunk_goes_once_neither_half_needs_it() {
    let mut sim = cluster(1, []);
    split_with(&mut sim, &[("a", "both"), ("t", "both"), ("f", "lower"), ("m", "upper")]);
    write(&mut sim, "a", "new");
    write(&mut sim, "m", "new");
    keeps_for(&mut sim, secs(60), 1, &["both", "lower", "new"]);
    assert!(!holds(&sim, 1, "upper"));
    write(&mut sim, "t", "new");
    keeps_for(&mut sim, secs(60), 1, &["lower", "new"]);
    assert!(!holds(&sim, 1, "both"));
}

#[test]
fn a_server_that_leaves_one_half_frees_what_only_that_half_needed() {
    let mut sim = cluster(1, [2]);
    let child_ring = split_with(&mut sim, &[("a", "both"), ("t", "both"), ("f", "lower"), ("m", "upper")]);
    move_away(&mut sim, RING);
    keeps_for(&mut sim, secs(60), 2, &["both", "upper"]);
    assert!(!holds(&sim, 2, "lower"));
    move_away(&mut sim, child_ring);
    assert!(sim.run_until(JOB, |sim| !holds(sim, 2, "both") && !holds(sim, 2, "upper")));
}

#[test]
fn a_half_that_is_slow_to_come_back_after_a_restart_keeps_its_content() {
    for slow_is_lower in [true, false] {
        let mut sim = cluster(1, []);
        let child_ring = split_with(&mut sim, &[("a", "lower"), ("t", "upper")]);
        sim.run_for(secs(30));
        sim.kill(ServerId(2));
        let slow = if slow_is_lower { RING } else { child_ring };
        sim.lose(move |_, to, message| to == Node::Server(ServerId(2)) && is_of(slow, message));
        sim.start(ServerId(2));
        keeps_for(&mut sim, secs(60), 2, &["lower", "upper"]);
    }
}

/// The chunks part has a thread of its own, and may purge as soon as it hears that the parent's range has shrunk.
#[test]
fn a_child_rings_chunks_are_pinned_before_the_chunks_part_hears_of_the_split() {
    let mut sim = cluster(1, []);
    split_with(&mut sim, &[("t", "upper")]);
    assert_eq!(sim.unpinned_children, [].into());
}

#[test]
fn a_member_that_has_not_seen_the_parent_split_keeps_what_the_child_ring_saves() {
    let mut sim = cluster(1, []);
    sim.lose(|_, to, message| to == Node::Server(ServerId(2)) && is_of(RING, message));
    split_with(&mut sim, &[]);
    write(&mut sim, "t", "upper");
    assert!(sim.run_until(JOB, |sim| holds(sim, 2, "upper")));
    keeps_for(&mut sim, secs(120), 2, &["upper"]);
}

/// The next epoch's first view is that of the handover's proposal, so its leader is the one that was deposed meanwhile.
#[test]
fn a_leader_that_was_deposed_during_a_handover_does_not_keep_the_next_epoch() {
    let mut sim = cluster(1, []);
    let (deposed, mut handover) = (sim.leader(RING), None);
    sim.lose(move |_, _, message| match message {
        Message::Consensus(ToConsensus::Member {
            message: ToMember::Propose { view, full_block }, ..
        }) if full_block.block.header.handover.is_some() => {
            handover.get_or_insert(full_block.block.header.vote_target(*view));
            false
        }
        Message::Consensus(ToConsensus::Member { message: ToMember::Vote(vote), .. }) => {
            vote.phase == Phase::Commit && Some(vote.vote_target) == handover
        }
        _ => false,
    });
    begin_split(&mut sim, RING, Some("m"));
    assert!(sim.run_until(JOB, |sim| sim.rings().len() == 3));
    assert!(sim.rare.contains_key(&RareEvent::DeposedLeader));
    sim.run_for(Duration::from_millis(500));
    let halves = Vec::from_iter(sim.rings().into_iter().filter(|ring| *ring != RingId::CATALOG));
    assert!(halves.into_iter().all(|ring| sim.leader(ring) != deposed));
    FILES.iter().for_each(|path| _ = save(&mut sim, 1, path, 100));
    audit(&mut sim, 0);
}
