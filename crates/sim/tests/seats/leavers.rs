//! Rule M3: a leaver keeps its copy, and serves it, until enough of its successors have theirs.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use keel_admin::Error as JobError;
use keel_machine::RareEvent;
use keel_proof::{Blob, Condition, Hash, Key, ProjectId, ServerId, SiteId};
use keel_sim::{Ask, Detail, Job, Node, Shape, Sim, key};
use keel_wire::consensus::ToMember;
use keel_wire::{Lane, Message};

use crate::moves::hand_over_a_recent_file;
use crate::{
    JOB, LARGE, RING, audit, begin_replacing, between_members, cluster, replace, save, secs, servers,
};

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

#[test]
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

#[test]
fn a_leaver_gives_a_recent_file_to_its_successors_after_a_restart() {
    only_the_leaver_has_it(true);
}

/// A large file is saved on the receipts of servers 1, 2 and 3, while server 3 is being replaced. Server 0 and the
/// joiner are slow to get its bytes.
fn move_just_after_a_save() -> (Sim, Blob) {
    let mut sim = Sim::new(1, Shape { spares: vec![SiteId(3)], ..Shape::tolerating(1) }, Detail::Nothing);
    let (leaver, joiner) = (ServerId(3), sim.shape.spare(0));
    sim.call(0, Ask::Save(sim.file("a small file"), vec![1].into(), Condition::Always));
    sim.lose(move |_, to, message| {
        let is_large = borsh::object_length(message).unwrap() > 100_000;
        is_large && message.lane() == Lane::Bulk && [ServerId(0), joiner].map(Node::Server).contains(&to)
    });
    // The joiner's request is held up until the file is saved.
    let is_held_up = Rc::new(Cell::new(true));
    let held_up = Rc::clone(&is_held_up);
    sim.lose(move |from, _, message| {
        let asks = matches!(between_members(message), Some(ToMember::Forward { .. }));
        held_up.get() && from == Node::Server(joiner) && asks
    });
    sim.operate(async move |operator| {
        let mut moves = operator.plan_replacement(&operator.survey().await, &[leaver])?;
        moves.retain(|planned| planned.member_change.ring == RING);
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    });
    assert!(sim.run_until(secs(30), |sim| sim.rare.contains_key(&RareEvent::AskedToJoin)));
    let bytes = Blob::from(sim.rng.bytes(200_000));
    assert!(sim.call(1, Ask::Save(sim.file("upper"), bytes.clone(), Condition::Always)).outcome().is_some());
    is_held_up.set(false);
    assert!(sim.run_until(secs(30), |sim| !sim.members(RING).contains(&leaver)));
    (sim, bytes)
}

/// Splits the ring that has this path, there.
pub fn split_at(sim: &mut Sim, path: &str) {
    split_at_key(sim, sim.file(path));
}

fn split_at_key(sim: &mut Sim, at: Key) {
    let ring = sim.rings().into_iter().find(|ring| sim.range(*ring).contains(&at)).unwrap();
    let job = sim.operate(async move |operator| {
        let split = operator.plan_split(&operator.survey().await, ring, Some(at))?;
        operator.split(&vec![key("administrator", 0)], &[split]).await
    });
    sim.finish(&job, secs(30)).expect("the job ends").unwrap().remove(0).unwrap();
}

fn holders(sim: &Sim, bytes: &Blob) -> Vec<ServerId> {
    let has_it = |server: &ServerId| sim.holds(*server, sim.projects[0], Hash::of_bytes(bytes));
    sim.shape.primaries().into_iter().filter(has_it).collect()
}

fn await_release(sim: &mut Sim, leaver: ServerId) -> Job<Result<(), JobError>> {
    sim.operate(async move |operator| operator.await_release(&[leaver], Duration::MAX, || {}).await)
}

#[test]
fn the_leaver_keeps_its_copy_though_the_ring_splits() {
    for cuts in [&[][..], &["m"], &["m", "t"]] {
        let (mut sim, bytes) = move_just_after_a_save();
        cuts.iter().for_each(|at| split_at(&mut sim, at));
        sim.run_for(secs(30));
        assert_eq!(sim.check_servers(), Ok(()));
        assert_eq!(holders(&sim, &bytes), servers(1..4), "f faults and a site would now lose the file");
    }
}

#[test]
fn a_leaver_that_missed_the_splits_serves_their_rings_and_then_deletes_everything() {
    let ((mut sim, bytes), leaver) = (move_just_after_a_save(), ServerId(3));
    sim.kill(leaver);
    ["m", "t"].iter().for_each(|at| split_at(&mut sim, at));
    for _ in 0..2 {
        sim.start(leaver);
        sim.run_for(secs(30));
        assert_eq!(holders(&sim, &bytes), servers(1..4));
        sim.kill(leaver);
    }
    sim.start(leaver);

    sim.reconnect();
    let withholders = [1, 2].map(ServerId).map(Node::Server);
    sim.lose(move |from, _, message| matches!(message, Message::Chunks(_)) && withholders.contains(&from));
    assert!(sim.run_until(JOB, |sim| sim.holds_nothing_of(leaver, sim.projects[0])));
    assert!(holders(&sim, &bytes).len() >= 3);
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn a_leaver_deletes_the_projects_of_a_ring_that_split_off() {
    let ((mut sim, bytes), leaver) = (move_just_after_a_save(), ServerId(3));
    // The leaver hears of the split, and then no more of the parent. So the child ring lets it go first.
    let is_news_of_the_parent = move |_, to, message: &Message| {
        to == Node::Server(leaver)
            && matches!(between_members(message), Some(ToMember::SyncInfo(info)) if info.epoch_changes.is_empty())
    };
    sim.lose(is_news_of_the_parent);
    // The parent keeps nothing of the project.
    split_at(&mut sim, "");
    sim.run_for(secs(30));
    assert!(holders(&sim, &bytes).contains(&leaver));

    sim.reconnect();
    sim.lose(is_news_of_the_parent);
    assert!(sim.run_until(JOB, |sim| sim.rare.contains_key(&RareEvent::DeletedRingContent)));
    sim.reconnect();
    assert!(sim.run_until(JOB, |sim| sim.holds_nothing_of(leaver, sim.projects[0])));
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn an_operator_is_not_told_that_a_leaver_can_go_while_any_ring_needs_its_copy() {
    for splits in [false, true] {
        let ((mut sim, bytes), leaver) = (move_just_after_a_save(), ServerId(3));
        if splits {
            split_at(&mut sim, "m");
        }
        let job = await_release(&mut sim, leaver);
        let refusal =
            sim.finish(&job, secs(400)).expect("the job ends").expect_err("the leaver may be wiped");
        assert!(refusal.to_string().contains("lacks the content of 1 versions"), "{refusal}");

        sim.reconnect();
        let job = await_release(&mut sim, leaver);
        sim.finish(&job, JOB).expect("the job ends").unwrap();
        assert!(holders(&sim, &bytes).iter().filter(|holder| **holder != leaver).count() >= 3);
    }
}

#[test]
fn a_member_whose_chunks_have_rotted_does_not_let_the_leaver_go() {
    let mut shape = Shape { spares: vec![SiteId(0)], ..Shape::tolerating(1) };
    shape.periods.rest = secs(3600);
    let (mut sim, leaver, rotten) = (Sim::new(1, shape, Detail::Faults), ServerId(0), ServerId(1));
    // The scrub finishes its round, and rests.
    sim.run_for(secs(10));
    (0..20).for_each(|_| _ = save(&mut sim, 1, LARGE));
    sim.run_for(secs(5));
    sim.kill(ServerId(2));
    // No challenge finds the damage, and the member cannot mend it yet.
    sim.lose(move |_, to, message| to == Node::Server(rotten) && matches!(message, Message::Chunks(_)));
    sim.lose(move |from, _, message| from == Node::Server(rotten) && message.lane() == Lane::Bulk);
    let job = begin_replacing(&mut sim, vec![leaver]);
    assert!(sim.run_until(JOB, |sim| sim.holds_all(sim.shape.spare(0))));
    sim.rot_chunks(rotten);
    assert!(sim.members(RING).contains(&leaver) && !sim.holds_all(rotten));
    sim.finish(&job, JOB).expect("the job ends").unwrap();
    sim.run_for(secs(60));
    assert!(sim.holds_all(leaver), "some files are on two sound disks, and one that is down");

    sim.reconnect();
    assert!(sim.run_until(JOB, |sim| sim.holds_nothing_of(leaver, sim.projects[0])));
    assert!(sim.holds_all(rotten));
}

#[test]
fn a_member_reads_a_ring_back_once_for_a_leaver_and_not_after_each_start() {
    let (mut sim, member) = (cluster(1, [0]), ServerId(1));
    replace(&mut sim, servers([0]));
    sim.run_for(secs(5));
    sim.kill(member);
    sim.start(member);
    let job = sim.operate(async move |operator| {
        loop {
            if let Some(first) =
                operator.survey().await.rings[&RING].seats.get(&member).and_then(|it| it.inventory)
            {
                return first;
            }
        }
    });
    let first = sim.finish(&job, JOB).expect("the job ends");
    assert_eq!(first.has_content_before(), Some(sim.committee(RING).epoch));
}

fn assert_is_released(sim: &mut Sim, leaver: ServerId) {
    let job = await_release(sim, leaver);
    sim.finish(&job, JOB).expect("the job ends").unwrap();
    assert!(
        sim.run_until(JOB, |sim| sim.holds_nothing_of(leaver, sim.projects[0])),
        "s{leaver} keeps chunks"
    );
    assert_eq!(sim.check(), Ok(()));
}

fn save_at(sim: &mut Sim, paths: &[&str]) {
    for path in paths {
        let bytes = sim.rng.bytes(LARGE).into();
        assert!(sim.call(1, Ask::Save(sim.file(path), bytes, Condition::Always)).outcome().is_some());
    }
}

#[test]
fn a_former_member_comes_back_after_many_splits_and_leaves_again() {
    let (mut sim, first) = (cluster(1, [0]), ServerId(0));
    let second = sim.shape.spare(0);
    save_at(&mut sim, &["a", "g", "n", "u"]);
    replace(&mut sim, vec![first]);
    ["m", "t", "f"].iter().for_each(|at| split_at(&mut sim, at));
    assert_is_released(&mut sim, first);

    replace(&mut sim, vec![second]);
    save_at(&mut sim, &["b", "h", "o", "v"]);
    ["c", "w"].iter().for_each(|at| split_at(&mut sim, at));
    assert_is_released(&mut sim, second);
    assert!(sim.holds_all(first));

    sim.kill(first);
    replace(&mut sim, vec![first]);
    split_at(&mut sim, "p");
    sim.start(first);
    assert_is_released(&mut sim, first);
}

#[test]
fn a_former_member_lets_go_of_child_rings_that_were_recovered_while_it_was_away() {
    let (mut sim, leaver) = (cluster(1, [0, 1, 2]), ServerId(0));
    save_at(&mut sim, &["a", "n", "u"]);
    sim.kill(leaver);
    replace(&mut sim, vec![leaver]);
    ["m", "t"].iter().for_each(|at| split_at(&mut sim, at));
    sim.run_for(secs(10));
    let lost = servers([1, 2]);
    lost.iter().for_each(|server| sim.cut_power(*server));
    sim.run_for(secs(3));
    crate::recoveries::recover(&mut sim, &lost).unwrap();
    sim.start(leaver);
    assert_is_released(&mut sim, leaver);
}

#[test]
fn a_joiner_whose_ring_splits_deletes_what_it_had_copied() {
    let mut sim = cluster(1, [0]);
    let joiner = sim.shape.spare(0);
    save_at(&mut sim, &["a", "n"]);
    sim.lose(move |from, _, message| {
        from == Node::Server(joiner) && matches!(between_members(message), Some(ToMember::Forward { .. }))
    });
    let job = begin_replacing(&mut sim, servers([0]));
    assert!(sim.run_until(JOB, |sim| !sim.holds_nothing_of(joiner, sim.projects[0])));
    sim.finish(&job, secs(1000)).expect("the job ends").expect_err("the joiner was to get no seat");
    // The parent's range ends before the project.
    let at = Key::new(ProjectId(sim.projects[0].0 - 1), "");
    split_at_key(&mut sim, at);
    let is_empty = sim.run_until(secs(600), |sim| sim.holds_nothing_of(joiner, sim.projects[0]));
    assert!(is_empty, "the joiner keeps what it had copied");
}

#[test]
fn a_leaver_lets_go_although_the_whole_cluster_is_paused_for_days_just_after_the_handover() {
    for after_ms in [0, 20, 50, 100, 200, 300, 500, 800, 1100] {
        let (mut sim, leaver) = (cluster(1, [0]), ServerId(0));
        (0..5).for_each(|_| _ = save(&mut sim, 1, LARGE));
        begin_replacing(&mut sim, vec![leaver]);
        assert!(sim.run_until(JOB, |sim| !sim.members(RING).contains(&leaver)));
        sim.run_for(Duration::from_millis(after_ms));
        sim.operate(async |_| ());
        let all = Vec::from_iter(sim.directory.servers.keys().copied());
        all.iter().for_each(|server| sim.pause(*server));
        sim.run_for(secs(2 * 24 * 3600));
        all.iter().for_each(|server| sim.resume(*server));
        assert!(
            sim.run_until(secs(30), |sim| sim.holds_nothing_of(leaver, sim.projects[0])),
            "after {after_ms} ms"
        );
    }
}

#[test]
fn a_leaver_gives_up_its_copy_though_the_cluster_stops_for_two_days_just_after_its_handover() {
    let leaver = ServerId(3);
    for millis in [0, 100, 500, 2000] {
        let mut sim = cluster(1, [3]);
        save(&mut sim, 1, LARGE);
        let _job = begin_replacing(&mut sim, vec![leaver]);
        assert!(sim.run_until(JOB, |sim| !sim.members(RING).contains(&leaver)));
        sim.run_for(Duration::from_millis(millis));
        for server in servers(0..=sim.shape.spare(0).0) {
            sim.kill(server);
            sim.set_clock(server, 2 * 24 * 3600 * 1000);
            sim.start(server);
        }
        let is_free = sim.run_until(secs(100), |sim| sim.holds_nothing_of(leaver, sim.projects[0]));
        assert!(is_free, "it keeps its copy after a stop at {millis} ms");
    }
}
