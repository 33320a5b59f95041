//! Rule F10: a member frees an expired version only once it has every file's latest bytes, and an erased one at once.

use keel_proof::content::{ChunkId, split};
use keel_proof::publication::Publish;
use keel_proof::{
    Blob, Condition, Era, Hash, Key, Move, Op, RingId, ServerId, Setting, SiteId, VersionNumber,
};
use keel_sim::{Ask, Detail, Node, Shape, Sim};
use keel_wire::Message;
use keel_wire::chunks::ToChunks;

use crate::{LARGE, cluster, save, saved, secs, servers};

const SURVIVOR: ServerId = ServerId(0);
const FIRST: VersionNumber = VersionNumber(1);

/// Larger than all else on a disk together, so that the disk's use shows whether it is kept.
const OLD_BYTES: usize = 3_000_000;

/// The project's owner asks for this.
fn administer(sim: &mut Sim, path: &str, op: Op) {
    let outcome = sim.call(0, Ask::Administer(sim.file(path), op)).outcome();
    assert!(outcome.is_some_and(|it| it.is_applied()), "{outcome:?}");
}

fn keep_versions(sim: &mut Sim, count: Option<u64>) {
    administer(sim, "", Op::Configure(vec![Setting::KeepVersions(count)]));
}

/// Every member has the file's first version.
fn with_a_first_version(spares: impl IntoIterator<Item = u16>) -> Sim {
    let mut sim = cluster(1, spares);
    sim.run_for(secs(3));
    assert_eq!(save(&mut sim, 1, OLD_BYTES), FIRST);
    sim.run_for(secs(3));
    sim
}

/// The survivor has its key, and was only off during the second save, and during `meanwhile`. It is still off.
fn with_a_lagging_survivor(meanwhile: impl FnOnce(&mut Sim)) -> Sim {
    let mut sim = with_a_first_version(1..4);
    sim.kill(SURVIVOR);
    save(&mut sim, 1, LARGE);
    meanwhile(&mut sim);
    sim.run_for(secs(100));
    sim
}

fn expire(sim: &mut Sim) {
    keep_versions(sim, Some(0));
}

/// It takes minutes, since the members search three times for what nobody has. It may end by saying so.
fn recover(sim: &mut Sim, lost: Vec<ServerId>) -> bool {
    let job = sim.operate(async move |operator| keel_sim::recover(&operator, &lost).await);
    sim.finish(&job, secs(360)).expect("the job ends").is_ok()
}

/// Only the survivor and the followers are left.
fn lose_the_others(sim: &mut Sim) {
    servers(1..4).into_iter().for_each(|server| sim.kill(server));
    sim.start(SURVIVOR);
    assert!(recover(sim, servers(1..4)));
}

/// Gives the collector its time, and then tells whether these servers keep the first version.
#[track_caller]
fn keep_the_first_version(sim: &mut Sim, keepers: &[ServerId]) -> bool {
    let is_freed = |sim: &Sim, server| sim.disk_used(server) < OLD_BYTES as u64;
    let are_freed = sim.run_until(secs(800), |sim| keepers.iter().all(|it| is_freed(sim, *it)));
    for server in keepers {
        assert_eq!(sim.has_fallback(*server, &sim.file("file"), FIRST), !are_freed, "on s{server}");
        assert!(!sim.has_set_anything_aside(*server));
    }
    !are_freed
}

/// Members are put back to before a split. The recovery goes on from the followers' states, whose later save has no bytes.
#[test]
fn a_backups_version_stays_in_whichever_ring_has_split_off_with_it() {
    for splits in [&["a"][..], &["a", "b", "z"]] {
        let mut sim = with_a_first_version([]);
        expire(&mut sim);
        let backups = [0, 1, 2, 3].map(|id| sim.back_up(ServerId(id)));
        splits.iter().for_each(|at| crate::leavers::split_at(&mut sim, at));
        save(&mut sim, 1, LARGE);
        sim.run_for(secs(14));
        backups.iter().for_each(|backup| sim.roll_back(backup));
        servers(0..4).into_iter().for_each(|server| sim.start(server));
        sim.run_for(secs(8));
        assert!(recover(&mut sim, Vec::new()));
        assert!(keep_the_first_version(&mut sim, &servers(0..4)));
    }
}

#[test]
fn a_lagging_survivor_keeps_an_expired_version_only_if_the_later_one_has_no_bytes() {
    for (lost, has_bytes) in [(servers(1..4), false), (servers(2..4), true)] {
        let mut sim = with_a_lagging_survivor(expire);
        lost.iter().for_each(|server| sim.kill(*server));
        sim.start(SURVIVOR);
        assert!(recover(&mut sim, lost));
        assert_eq!(keep_the_first_version(&mut sim, &[SURVIVOR]), !has_bytes);
    }
}

/// A start from the copy's checkpoint could not find the version, so it must be noted before that is stored.
#[test]
fn a_lagging_survivor_notes_its_version_before_it_stores_the_copy() {
    let mut sim = with_a_lagging_survivor(expire);
    servers(1..4).into_iter().for_each(|server| sim.kill(server));
    sim.start(SURVIVOR);
    sim.stall_checkpoints(SURVIVOR, secs(3600));
    let job = sim.operate(async move |operator| keel_sim::recover(&operator, &servers(1..4)).await);
    _ = sim.finish(&job, secs(160));
    assert!(sim.has_fallback(SURVIVOR, &sim.file("file"), FIRST));
}

#[test]
fn a_nearly_full_survivor_keeps_its_version_too() {
    let mut sim = with_a_lagging_survivor(expire);
    sim.fill_disk(SURVIVOR);
    lose_the_others(&mut sim);
    assert!(keep_the_first_version(&mut sim, &[SURVIVOR]));
}

/// Rule R6 lets it take the state. The only other member that is left has lost its content.
#[test]
fn a_survivor_that_took_a_state_without_its_content_before_the_recovery_keeps_its_version() {
    let mut sim = with_a_lagging_survivor(expire);
    servers(1..4).into_iter().for_each(|server| sim.kill(server));
    sim.drop_chunks(ServerId(1));
    servers(0..2).into_iter().for_each(|server| sim.start(server));
    sim.run_for(secs(30));
    recover(&mut sim, servers(2..4));
    assert!(keep_the_first_version(&mut sim, &[SURVIVOR]));
}

/// Every server loses its bytes, just after `meanwhile`.
fn lose_a_second_version(sim: &mut Sim, meanwhile: impl FnOnce(&mut Sim)) {
    let bytes = vec![7; 100];
    let chunk = ChunkId { project: sim.projects[0], hash: Hash::of_bytes(&bytes) };
    sim.call(1, Ask::Save(sim.file("file"), bytes.into(), Condition::Always));
    sim.run_for(secs(60));
    meanwhile(sim);
    lose_everywhere(sim, chunk);
}

fn lose_everywhere(sim: &mut Sim, chunk: ChunkId) {
    for server in sim.shape.servers() {
        sim.kill(server);
        sim.drop_chunk(server, chunk);
    }
    sim.shape.servers().into_iter().for_each(|server| sim.start(server));
    sim.run_for(secs(20));
}

/// No state is copied, and no ring is recovered.
#[test]
fn members_that_all_lose_a_versions_bytes_keep_the_one_before_it_when_that_expires() {
    let mut sim = with_a_first_version([]);
    lose_a_second_version(&mut sim, |_| {});
    expire(&mut sim);
    assert!(keep_the_first_version(&mut sim, &servers(0..4)));
}

#[test]
fn a_version_stays_through_longer_limits_and_a_restart_and_goes_once_its_file_is_saved_again() {
    let mut sim = with_a_lagging_survivor(expire);
    lose_the_others(&mut sim);
    keep_versions(&mut sim, None);
    sim.cut_power(SURVIVOR);
    sim.start(SURVIVOR);
    assert!(keep_the_first_version(&mut sim, &[SURVIVOR]));
    save(&mut sim, 0, 100);
    assert!(!keep_the_first_version(&mut sim, &[SURVIVOR]));
}

#[test]
fn an_erased_version_is_not_kept_whether_it_was_erased_before_the_loss_or_after() {
    let erase = |sim: &mut Sim| administer(sim, "file", Op::Erase(FIRST));
    let mut before = with_a_lagging_survivor(erase);
    lose_the_others(&mut before);
    assert!(!keep_the_first_version(&mut before, &[SURVIVOR]));

    let mut after = with_a_lagging_survivor(|_| {});
    lose_the_others(&mut after);
    after.run_for(secs(800));
    assert!(after.disk_used(SURVIVOR) >= OLD_BYTES as u64);
    erase(&mut after);
    assert!(!keep_the_first_version(&mut after, &[SURVIVOR]));
}

/// The survivor runs throughout and takes every block, but none of the second version's chunks.
#[test]
fn a_member_that_follows_by_blocks_keeps_a_version_that_expires_before_the_next_has_reached_it() {
    let mut sim = with_a_first_version([]);
    expire(&mut sim);
    sim.run_for(secs(800));
    sim.lose(|_, to, message| to == Node::Server(SURVIVOR) && matches!(message, Message::Chunks(_)));
    save(&mut sim, 1, LARGE);
    assert!(keep_the_first_version(&mut sim, &[SURVIVOR]));
    sim.reconnect();
    assert!(!keep_the_first_version(&mut sim, &[SURVIVOR]));
}

#[test]
fn a_version_that_was_erased_before_it_was_due_is_not_kept_however_long_the_member_was_away() {
    for later_saves in [1, 2] {
        let mut sim = with_a_first_version(1..4);
        administer(&mut sim, "", Op::Configure(vec![Setting::KeepSeconds(Some(1000))]));
        sim.run_for(secs(3));
        sim.kill(SURVIVOR);
        sim.run_for(secs(1000));
        (0..later_saves).for_each(|nth| _ = save(&mut sim, 1, LARGE + nth));
        administer(&mut sim, "file", Op::Erase(FIRST));
        sim.run_for(secs(100));
        lose_the_others(&mut sim);
        assert!(!keep_the_first_version(&mut sim, &[SURVIVOR]));
    }
}

#[test]
fn members_that_all_lose_a_versions_bytes_keep_the_one_before_it_that_has_just_expired() {
    let mut sim = with_a_first_version([]);
    lose_a_second_version(&mut sim, expire);
    assert!(keep_the_first_version(&mut sim, &servers(0..4)), "the last bytes are freed");
}

#[test]
fn a_version_that_was_erased_is_not_kept_though_it_would_have_expired_since() {
    let mut sim = with_a_lagging_survivor(|sim| {
        administer(sim, "file", Op::Erase(FIRST));
        expire(sim);
    });
    lose_the_others(&mut sim);
    assert!(!keep_the_first_version(&mut sim, &[SURVIVOR]), "the erased version stays");
}

fn ask(sim: &mut Sim, ask: Ask) {
    let call = sim.ask(0, ask);
    saved(sim, call);
}

fn save_at(sim: &mut Sim, key: Key, bytes: &Blob) {
    ask(sim, Ask::Save(key, bytes.clone(), Condition::Always));
}

fn delete_the_file(sim: &mut Sim) {
    ask(sim, Ask::Delete(sim.file("file"), Condition::Always));
}

fn move_file(sim: &mut Sim, from: (&str, u64), to: (&str, u64), bytes: &Blob) {
    let moved = Move {
        from: from.0.into(),
        version: VersionNumber(from.1),
        content: split(bytes.clone()).0,
        to: to.0.into(),
        replaces: VersionNumber(to.1),
        path_tag: None,
    };
    ask(sim, Ask::Administer(sim.file(to.0), Op::Move(vec![moved])));
}

/// Two rings, whose first keeps old versions for 2 s. The survivor takes every block, and no chunk of the second ring.
/// It takes those of the first only if `has_first_ring`.
fn with_a_starved_member(has_first_ring: bool) -> Sim {
    let mut sim = Sim::new(1, Shape { projects: 2, ..Shape::tolerating(1) }, Detail::Faults);
    sim.run_for(secs(3));
    save(&mut sim, 1, OLD_BYTES);
    administer(&mut sim, "", Op::Configure(vec![Setting::KeepSeconds(Some(2))]));
    sim.run_for(secs(800));
    let first = sim.projects[0];
    sim.lose(move |_, to, message| match message {
        Message::Chunks(ToChunks::Member { chunk, .. }) if has_first_ring && chunk.project == first => false,
        _ => to == Node::Server(SURVIVOR) && matches!(message, Message::Chunks(_)),
    });
    sim
}

/// The first version stays until the bytes that `replace` saves have reached the member.
#[track_caller]
fn stays_until_the_new_bytes_come(mut sim: Sim, replace: impl FnOnce(&mut Sim, &Blob)) {
    let bytes = sim.rng.bytes(LARGE).into();
    replace(&mut sim, &bytes);
    assert!(keep_the_first_version(&mut sim, &[SURVIVOR]));
    assert!(!keep_the_first_version(&mut sim, &servers(1..4)));
    sim.reconnect();
    assert!(!keep_the_first_version(&mut sim, &[SURVIVOR]));
}

#[test]
fn a_version_stays_if_another_file_was_moved_onto_it() {
    stays_until_the_new_bytes_come(with_a_starved_member(false), |sim, bytes| {
        save_at(sim, sim.file("tmp"), bytes);
        sim.run_for(secs(100));
        move_file(sim, ("tmp", 1), ("file", 1), bytes);
    });
}

#[test]
fn a_version_stays_if_its_file_was_deleted_and_saved_anew() {
    stays_until_the_new_bytes_come(with_a_starved_member(false), |sim, bytes| {
        delete_the_file(sim);
        save_at(sim, sim.file("file"), bytes);
    });
}

#[test]
fn a_version_stays_if_a_staged_save_has_replaced_it() {
    stays_until_the_new_bytes_come(with_a_starved_member(false), |sim, bytes| {
        let publication = crate::snapshots::apply(sim, "", Op::BeginPublication);
        sim.call(0, Ask::Stage(sim.file("file"), Some(bytes.clone()), publication));
        sim.run_for(secs(100));
        crate::snapshots::apply(sim, "", Op::Publish(Publish { publication, changes: 1, era: Era(0) }));
    });
}

#[test]
fn a_version_stays_if_the_next_was_moved_away_and_a_whole_file_has_taken_its_name() {
    stays_until_the_new_bytes_come(with_a_starved_member(false), |sim, bytes| {
        save_at(sim, sim.file("file"), bytes);
        move_file(sim, ("file", 2), ("other", 0), bytes);
        save(sim, 0, 100);
    });
}

#[test]
fn a_version_stays_if_the_next_was_moved_to_another_ring() {
    stays_until_the_new_bytes_come(with_a_starved_member(true), |sim, bytes| {
        save_at(sim, Key::new(sim.projects[1], "file"), bytes);
        delete_the_file(sim);
    });
}

#[test]
fn missing_bytes_hold_back_nothing_that_was_saved_after_them_and_no_deleted_file_on_a_full_disk() {
    let mut sim = with_a_starved_member(true);
    let bytes = sim.rng.bytes(LARGE).into();
    let lacking = Key::new(sim.projects[1], "file");
    save_at(&mut sim, lacking, &bytes);
    sim.run_for(secs(1));
    let is_below = |versions: usize| move |sim: &Sim| sim.disk_used(SURVIVOR) < (versions * OLD_BYTES) as u64;
    save(&mut sim, 0, OLD_BYTES);
    assert!(sim.run_until(secs(100), |sim| !is_below(2)(sim)));
    delete_the_file(&mut sim);
    assert!(sim.run_until(secs(800), is_below(2)));
    assert!(keep_the_first_version(&mut sim, &[SURVIVOR]));
    sim.fill_disk(SURVIVOR);
    assert!(!keep_the_first_version(&mut sim, &[SURVIVOR]));
}

/// The survivor executes the blocks before it may vote again, and its chunks part is told of none of them.
#[test]
fn a_version_stays_that_expired_while_the_member_was_catching_up_by_blocks() {
    stays_until_the_new_bytes_come(with_a_starved_member(false), |sim, bytes| {
        sim.cut_power(SURVIVOR);
        save_at(sim, sim.file("file"), bytes);
        expire(sim);
        sim.run_for(secs(2));
        sim.start(SURVIVOR);
    });
}

// Known issue NO8a. The survivor has no seat in the second ring, whose members all lose the bytes.
#[test]
#[should_panic(expected = "the last bytes are freed")]
fn a_version_stays_if_the_next_was_moved_to_a_ring_on_other_servers() {
    let shape = Shape { projects: 2, spares: vec![SiteId(0)], ..Shape::tolerating(1) };
    let mut sim = Sim::new(1, shape, Detail::Faults);
    sim.run_for(secs(3));
    save(&mut sim, 1, OLD_BYTES);
    let job = sim.operate(async move |operator| {
        let mut moves = operator.plan_replacement(&operator.survey().await, &[SURVIVOR])?;
        moves.retain(|it| it.member_change.ring == RingId(2));
        operator.carry_out(&vec![keel_sim::key("administrator", 0)], &moves, |_| {}).await
    });
    sim.finish(&job, crate::JOB).expect("the job ends").unwrap();
    let bytes = Blob::from(vec![7; 100]);
    let copy = Key::new(sim.projects[1], "file");
    let chunk = ChunkId { project: copy.project, hash: Hash::of_bytes(&bytes) };
    let original = sim.file("file");
    save_at(&mut sim, original, &bytes);
    save_at(&mut sim, copy, &bytes);
    delete_the_file(&mut sim);
    sim.run_for(secs(60));
    lose_everywhere(&mut sim, chunk);
    expire(&mut sim);
    assert!(keep_the_first_version(&mut sim, &servers(1..4)));
    assert!(keep_the_first_version(&mut sim, &[SURVIVOR]), "the last bytes are freed");
}
