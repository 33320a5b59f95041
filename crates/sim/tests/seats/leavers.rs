//! Rule M3: a leaver keeps its copy, and serves it, until enough of its successors have theirs.

use std::cell::RefCell;
use std::rc::Rc;

use keel_proof::{Blob, Condition, Hash, ServerId, SiteId};
use keel_sim::{Ask, Detail, Node, Shape, Sim, key};
use keel_wire::consensus::ToMember;
use keel_wire::{Lane, Message};

use crate::moves::hand_over_a_recent_file;
use crate::{JOB, LARGE, RING, audit, begin_replacing, between_members, cluster, save, secs, servers};

/// As in [`hand_over_a_recent_file`], but server 2 lags. It hears of the new epoch, then gets some blocks from before
/// the file was saved, and then no more for a while. No server is faulty: messages are only late.
fn hand_over_while_a_member_lags(gets_some_blocks: bool) {
    let (leaver, laggard) = (ServerId(0), Node::Server(ServerId(2)));
    let mut sim = cluster(1, [0]);
    let joiner = Node::Server(sim.shape.spare(0));
    begin_replacing(&mut sim, vec![leaver]);
    let (may_join, answers) = (Rc::new(RefCell::new(false)), Rc::new(RefCell::new(usize::MAX)));
    let (joins, left) = (Rc::clone(&may_join), Rc::clone(&answers));
    sim.lose(move |from, to, message| match (message, between_members(message)) {
        (Message::Chunks(_), _) => to == laggard || to == joiner,
        (_, Some(ToMember::Forward { .. })) => from == joiner && !*joins.borrow(),
        _ if to != laggard || *left.borrow() == usize::MAX => false,
        (Message::Reads(_), _) | (_, Some(ToMember::Propose { .. })) => true,
        (_, Some(ToMember::Fetched { .. })) => left.replace_with(|left| left.saturating_sub(1)) == 0,
        _ => false,
    });
    sim.run_for(secs(10));
    answers.replace(0);
    sim.run_for(secs(2));
    save(&mut sim, 1, LARGE);
    may_join.replace(true);
    assert!(sim.run_until(JOB, |sim| !sim.members(RING).contains(&leaver)));
    sim.run_for(secs(1));
    answers.replace(gets_some_blocks.into());
    sim.run_for(secs(10));

    assert!(sim.check_current_members_hold_saves().is_err(), "only servers 1 and 3 were to have the file");
    assert!(!sim.holds_nothing_of(leaver, sim.projects[0]), "the leaver has deleted the third copy");
}

#[test]
fn a_member_that_lags_does_not_say_that_it_has_all_content_control() {
    hand_over_while_a_member_lags(false);
}

// Known issue C8.
#[test]
#[should_panic(expected = "the leaver has deleted the third copy")]
fn a_member_that_lags_does_not_say_that_it_has_all_content_after_a_few_blocks() {
    hand_over_while_a_member_lags(true);
}

/// The file is on the leaver and on servers 1 and 3. Server 1 lies and withholds it, and server 3's site is lost.
fn only_the_leaver_has_it(is_restarted: bool) {
    let leaver = ServerId(0);
    let (mut sim, latest) = hand_over_a_recent_file(leaver);
    if is_restarted {
        sim.kill(leaver);
        sim.start(leaver);
        sim.run_for(secs(5));
    }
    sim.reconnect();
    let withholders = servers([1, 3]).into_iter().map(Node::Server).collect::<Vec<_>>();
    sim.lose(move |from, _, message| matches!(message, Message::Chunks(_)) && withholders.contains(&from));
    let is_handed_over = sim.run_until(secs(600), |sim| sim.holds_all(ServerId(2)));
    assert!(is_handed_over, "after ten minutes, the leaver has not given the file to the honest members");
    audit(&mut sim, latest);
}

#[test]
fn a_leaver_gives_a_recent_file_to_its_successors_control() {
    only_the_leaver_has_it(false);
}

// Known issue C3.
#[test]
#[should_panic(expected = "the leaver has not given the file")]
fn a_leaver_gives_a_recent_file_to_its_successors_after_a_restart() {
    only_the_leaver_has_it(true);
}

/// A large file is saved on the receipts of servers 1, 2 and 3, while server 3 is being replaced. Server 0 and the
/// joiner are slow to get its bytes. Returns the servers that have them half a minute after the move.
fn holders_after_a_move(splits: bool) -> Vec<ServerId> {
    let mut sim = Sim::new(1, Shape { spares: vec![SiteId(3)], ..Shape::tolerating(1) }, Detail::Nothing);
    let (leaver, joiner) = (ServerId(3), sim.shape.spare(0));
    sim.call(0, Ask::Save(sim.file("a small file"), vec![1].into(), Condition::Always));
    sim.lose(move |_, to, message| {
        let is_large = borsh::object_length(message).unwrap() > 100_000;
        is_large && message.lane() == Lane::Bulk && [ServerId(0), joiner].map(Node::Server).contains(&to)
    });
    // The joiner's request is held up until the file is saved.
    let is_held_up = std::rc::Rc::new(std::cell::Cell::new(true));
    let held_up = is_held_up.clone();
    sim.lose(move |from, _, message| {
        use keel_wire::consensus::{ToConsensus::Member, ToMember::Forward};
        let asks = matches!(message, Message::Consensus(Member { message: Forward { .. }, .. }));
        held_up.get() && from == Node::Server(joiner) && asks
    });
    sim.operate(async move |operator| {
        let mut moves = operator.plan_replacement(&operator.survey().await, &[leaver])?;
        moves.retain(|planned| planned.member_change.ring == RING);
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    });
    assert!(sim.run_until(secs(30), |sim| sim.rare.contains_key(&keel_machine::RareEvent::AskedToJoin)));
    let bytes = Blob::from(sim.rng.bytes(200_000));
    assert!(sim.call(1, Ask::Save(sim.file("upper"), bytes.clone(), Condition::Always)).outcome().is_some());
    is_held_up.set(false);
    assert!(sim.run_until(secs(30), |sim| !sim.members(RING).contains(&leaver)));

    if splits {
        let at = sim.file("m");
        let job = sim.operate(async move |operator| {
            let split = operator.plan_split(&operator.survey().await, RING, Some(at))?;
            operator.split(&vec![key("administrator", 0)], &[split]).await
        });
        sim.finish(&job, secs(30)).expect("the job ends").unwrap().remove(0).unwrap();
    }
    sim.run_for(secs(30));
    let has_it = |server: &ServerId| sim.holds(*server, sim.projects[0], Hash::of_bytes(&bytes));
    sim.shape.primaries().into_iter().filter(has_it).collect()
}

#[test]
fn control_the_leaver_keeps_its_copy() {
    assert_eq!(holders_after_a_move(false), [1, 2, 3].map(ServerId));
}

// Known issue B17.
#[test]
#[should_panic(expected = "f faults and a site would now lose the file")]
fn the_leaver_keeps_its_copy_though_the_ring_splits() {
    assert_eq!(
        holders_after_a_move(true),
        [1, 2, 3].map(ServerId),
        "f faults and a site would now lose the file"
    );
}
