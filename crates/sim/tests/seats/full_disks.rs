//! Disks that are nearly full, and servers that try to fill them.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use keel_machine::RareEvent;
use keel_proof::content::{Chunk, ChunkId, split};
use keel_proof::{Blob, Condition, Deletion, Hash, Op, Outcome, ServerId, Setting, SiteId, VersionNumber};
use keel_sim::{Ask, Capacity, Damage, Detail, Node, Shape, Sim, SiteLink};
use keel_wire::Message;
use keel_wire::chunks::{Relay, Step, ToChunks, Transfer};
use keel_wire::consensus::{ToConsensus, ToMember};

use crate::{JOB, RING, begin_replacing, cluster, replace, save, saved, secs, servers};

const MB: u64 = 1_000_000;
const SMALL: ServerId = ServerId(3);

/// A cluster whose project keeps no history.
fn without_history(spares: &[u16]) -> Sim {
    drop_history(cluster(1, spares.iter().copied()))
}

fn drop_history(mut sim: Sim) -> Sim {
    sim.run_for(secs(3));
    let call = sim.ask(0, Ask::Administer(sim.file(""), Op::Configure(vec![Setting::KeepVersions(Some(0))])));
    saved(&mut sim, call);
    sim
}

fn save_as(sim: &mut Sim, name: &str, bytes: &Blob) {
    let call = sim.ask(1, Ask::Save(sim.file(name), bytes.clone(), Condition::Always));
    saved(sim, call);
}

fn save_new(sim: &mut Sim, name: &str, size: u64) -> Blob {
    let bytes = sim.rng.bytes(size as usize).into();
    save_as(sim, name, &bytes);
    bytes
}

fn delete(sim: &mut Sim, name: &str) {
    let call = sim.ask(1, Ask::Delete(sim.file(name), Condition::Always));
    saved(sim, call);
}

fn held_chunks(sim: &Sim, server: ServerId, bytes: &Blob) -> Vec<Hash> {
    let hashes = split(bytes.clone()).1.into_iter().map(|chunk| chunk.hash);
    hashes.filter(|hash| sim.holds(server, sim.projects[0], *hash)).collect()
}

#[test]
fn a_copy_stops_at_the_reserve_and_the_member_catches_up_once_there_is_room() {
    let mut sim = without_history(&[]);
    sim.resize_disk(SMALL, 20 * MB);
    sim.kill(SMALL);
    save_new(&mut sim, "large", 30 * MB);
    for _ in 0..60 {
        save(&mut sim, 1, 100);
        sim.run_for(secs(1));
    }
    let (copies, started) = (sim.rare.get(&RareEvent::CopiedState).copied(), sim.now());
    sim.start(SMALL);
    sim.run_for(secs(70));
    save(&mut sim, 1, 100);
    assert!(sim.rare.get(&RareEvent::CopiedState).copied() > copies && sim.has_voted_since(SMALL, started));
    assert!(sim.disk_used(SMALL) < 20 * MB, "{} bytes are on a disk of 20 MB", sim.disk_used(SMALL));
    sim.resize_disk(SMALL, 40 * MB);
    assert!(sim.run_until(secs(60), |sim| sim.holds_all(SMALL)));
    assert_eq!(sim.check(), Ok(()));
}

/// Each proposal is logged with its content, and no checkpoint trims the log while nothing becomes final.
#[test]
fn a_leader_with_an_exhausted_disk_proposes_no_save_that_it_had_pooled() {
    let mut sim = without_history(&[]);
    let proposed = Rc::new(Cell::new(0));
    let count = Rc::clone(&proposed);
    sim.lose(move |_, _, message| match message {
        Message::Consensus(ToConsensus::Member { message: ToMember::Propose { full_block, .. }, .. }) => {
            count.set(count.get() + full_block.block.batch.entries.len());
            true
        }
        _ => false,
    });
    sim.ask(1, Ask::Save(sim.file("file"), vec![7; 100].into(), Condition::Always));
    sim.run_for(secs(3));
    servers(0..4).into_iter().for_each(|server| sim.resize_disk(server, 1));
    sim.run_for(Duration::from_millis(100));
    assert!(proposed.take() > 0);
    sim.run_for(secs(20));
    assert_eq!(proposed.get(), 0);
}

#[test]
fn a_backfill_stops_at_the_reserve_though_it_has_asked_for_more() {
    let mut sim = without_history(&[]);
    sim.resize_disk(SMALL, 20 * MB);
    sim.lose(|_, to, message| to == Node::Server(SMALL) && matches!(message, Message::Chunks(_)));
    save_new(&mut sim, "large", 30 * MB);
    sim.reconnect();
    sim.run_for(secs(20));
    let used = sim.disk_used(SMALL);
    assert!((17 * MB..20 * MB).contains(&used), "{used} bytes are on a disk of 20 MB");
}

#[test]
fn a_joiner_without_room_takes_no_seat_until_it_has_room() {
    let mut sim = without_history(&[3]);
    let joiner = sim.shape.spare(0);
    sim.resize_disk(joiner, 20 * MB);
    save_new(&mut sim, "large", 30 * MB);
    let job = begin_replacing(&mut sim, servers([3]));
    sim.finish(&job, 4 * JOB).expect("the job ends").unwrap_err();
    sim.run_for(secs(120));
    assert!(!sim.members(RING).contains(&joiner), "a server has a seat that it has no room for");
    assert!(sim.disk_used(joiner) < 20 * MB);
    sim.resize_disk(joiner, 40 * MB);
    assert!(sim.run_until(secs(60), |sim| sim.members(RING).contains(&joiner) && sim.holds_all(joiner)));
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn a_plan_passes_over_a_server_without_room() {
    let mut sim = without_history(&[3, 3]);
    save_new(&mut sim, "large", 5 * MB);
    sim.run_for(secs(15));
    for (small, large) in [(0, 1), (1, 0)].map(|(a, b)| (sim.shape.spare(a), sim.shape.spare(b))) {
        sim.resize_disk(small, 5 * MB);
        sim.resize_disk(large, 50 * MB);
        let job = sim.operate(async |operator| {
            let mut survey = operator.survey().await;
            operator.measure_room(&mut survey).await;
            operator.plan_replacement(&survey, &[SMALL]).unwrap()
        });
        let moves = sim.finish(&job, JOB).unwrap();
        let planned = moves.iter().find(|planned| planned.member_change.ring == RING).unwrap();
        assert!(planned.member_change.joiners().all(|joiner| joiner.server == large));
    }
}

#[test]
fn a_recovery_passes_over_a_server_without_room() {
    for (bytes, small, large) in [(5 * MB, 0, 1), (5 * MB, 1, 0), (0, 0, 1), (0, 1, 0)] {
        let mut sim = without_history(&[3, 3, 2]);
        let (small, large) = (sim.shape.spare(small), sim.shape.spare(large));
        save_new(&mut sim, "file", bytes);
        sim.run_for(secs(15));
        sim.resize_disk(large, 50 * MB);
        sim.resize_disk(small, bytes);
        servers([2, 3]).into_iter().for_each(|server| sim.kill(server));
        let job = sim.operate(async |operator| {
            operator.plan_recovery(&operator.survey().await, &servers([2, 3])).await.remove(&RING).unwrap()
        });
        let plan = sim.finish(&job, JOB).unwrap().unwrap();
        assert!(plan.next.member(large).is_ok() && plan.next.member(small).is_err(), "{bytes}");
    }
}

#[test]
fn a_plan_passes_over_a_server_whose_disk_hangs() {
    let mut sim = without_history(&[3, 3]);
    for (hung, sound) in [(0, 1), (1, 0)].map(|(a, b)| (sim.shape.spare(a), sim.shape.spare(b))) {
        let job = sim.operate(async move |operator| {
            // No simulated disk hangs, so the survey is given that server's word.
            let mut survey = operator.survey().await;
            let catalog = &mut survey.rings.get_mut(&keel_proof::RingId::CATALOG).unwrap().seats;
            let handicap = Some(keel_wire::admin::Handicap::DiskStalled);
            catalog.insert(hung, keel_admin::Seat { handicap, ..catalog[&SMALL].clone() });
            operator.plan_replacement(&survey, &[SMALL]).unwrap()
        });
        let moves = sim.finish(&job, JOB).unwrap();
        let joiners = moves.iter().flat_map(|planned| planned.member_change.joiners());
        assert_eq!(Vec::from_iter(joiners.map(|joiner| joiner.server)), [sound; 2]);
    }
}

/// The member lacks the index of `edited`, most of whose chunks it has from a file that is deleted. Large saves go on
/// all the while.
#[test]
fn a_full_member_that_lacks_content_collects_its_garbage_and_nothing_else() {
    let mut sim = without_history(&[]);
    let garbage = save_new(&mut sim, "garbage", 3 * MB);
    let original = save_new(&mut sim, "original", 5 * MB);
    sim.run_for(secs(5));
    sim.fill_disk(SMALL);
    let edited: Blob = [&sim.rng.bytes(2 * MB as usize)[..], &original].concat().into();
    save_as(&mut sim, "edited", &edited);
    let shared = held_chunks(&sim, SMALL, &edited);
    assert!(!shared.is_empty());
    ["garbage", "original"].into_iter().for_each(|name| delete(&mut sim, name));
    for _ in 0..35 {
        save_new(&mut sim, "busy", 100_000);
        sim.run_for(secs(10));
    }
    assert_eq!(held_chunks(&sim, SMALL, &garbage), [], "a full member has freed nothing");
    assert_eq!(held_chunks(&sim, SMALL, &edited), shared);
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn nothing_is_collected_that_a_missing_index_may_list() {
    let mut sim = without_history(&[]);
    let original = save_new(&mut sim, "original", 5 * MB);
    sim.run_for(secs(5));
    sim.lose(|_, to, message| to == Node::Server(SMALL) && matches!(message, Message::Chunks(_)));
    let edited: Blob = [&original[..], b"more"].concat().into();
    save_as(&mut sim, "edited", &edited);
    let shared = held_chunks(&sim, SMALL, &edited);
    delete(&mut sim, "original");
    sim.run_for(secs(400));
    assert!(!shared.is_empty() && held_chunks(&sim, SMALL, &edited) == shared, "needed chunks are gone");
}

/// A cluster whose uploads have their real lease, and whose project has this quota.
fn with_quota(bytes: u64, spares: &[u16]) -> Sim {
    let mut shape = Shape { spares: spares.iter().copied().map(SiteId).collect(), ..Shape::tolerating(1) };
    shape.periods.lease = secs(48 * 3600);
    let mut sim = drop_history(Sim::new(1, shape, Detail::Faults));
    set_quota(&mut sim, bytes);
    sim
}

/// Sends a file's chunks, and gets no further.
fn upload_only(sim: &mut Sim, size: u64) -> Blob {
    let bytes: Blob = sim.rng.bytes(size as usize).into();
    sim.lose(|_, _, message| {
        matches!(message, Message::Chunks(ToChunks::Upload(_, Step::GetReceipt { .. })))
    });
    sim.call(2, Ask::Save(sim.file("upload"), bytes.clone(), Condition::Always));
    sim.reconnect();
    bytes
}

fn set_quota(sim: &mut Sim, bytes: u64) {
    let call = sim.ask(0, Ask::Administer(sim.file(""), Op::Configure(vec![Setting::Quota(Some(bytes))])));
    saved(sim, call);
    sim.run_for(secs(1));
}

/// The simulator's client does not look at the quota before it uploads.
#[test]
fn unsaved_uploads_are_bounded_by_the_quota_and_then_make_way() {
    let mut shape = Shape::tolerating(1);
    shape.periods.lease = secs(48 * 3600);
    let mut sim = drop_history(Sim::new(1, shape, Detail::Faults));
    set_quota(&mut sim, 2 * MB);
    let kept = save_new(&mut sim, "kept", MB);
    for round in 0..8 {
        let bytes = sim.rng.bytes(6 * MB as usize).into();
        sim.call(1, Ask::Save(sim.file("refused"), bytes, Condition::Always));
        let most = servers(0..4).into_iter().map(|server| sim.disk_used(server)).max();
        assert!(most < Some(32 * MB), "a member keeps {most:?} bytes after {round} refused saves");
    }
    sim.run_for(secs(130));
    save_new(&mut sim, "fits", MB / 2);
    sim.run_for(secs(330));
    assert!(servers(0..4).into_iter().all(|server| !held_chunks(&sim, server, &kept).is_empty()));
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn saved_uploads_do_not_count_as_unsaved() {
    let mut sim = without_history(&[]);
    set_quota(&mut sim, 4 * MB);
    (0..12).for_each(|_| _ = save_new(&mut sim, "replaced", 4 * MB));
    assert!(sim.now() < secs(60), "the saves waited until {:?}", sim.now());
}

/// A member's count still includes the last large upload, which has been saved since.
#[test]
fn an_upload_that_pauses_loses_nothing_while_its_project_is_within_the_bound() {
    // The paused upload is user 2's.
    [1, 2].into_iter().for_each(save_twice_beside_a_paused_upload);
}

fn save_twice_beside_a_paused_upload(user: usize) {
    let mut sim = with_quota(60 * MB, &[]);
    let paused = upload_only(&mut sim, 15 * MB);
    let sent = held_chunks(&sim, SMALL, &paused);
    sim.run_for(secs(130));
    for _ in 0..2 {
        let bytes = sim.rng.bytes(58 * MB as usize).into();
        let call = sim.ask(user, Ask::Save(sim.file("replaced"), bytes, Condition::Always));
        saved(&mut sim, call);
    }
    sim.run_for(secs(60));
    assert!(held_chunks(&sim, SMALL, &paused) == sent, "an upload within the bound has lost chunks");
}

/// With its index, a member has lost the leases of its receipts, and takes their chunks for uploads.
#[test]
fn the_bound_on_uploads_ends_no_lease_that_may_be_a_receipts() {
    let mut sim = with_quota(2 * MB, &[]);
    let bytes = upload_only(&mut sim, 4 * MB);
    let sent = held_chunks(&sim, SMALL, &bytes);
    sim.kill(SMALL);
    sim.damage(SMALL, Damage::Index);
    sim.start(SMALL);
    let started = sim.now();
    sim.run_for(secs(30));
    upload_only(&mut sim, 20 * MB);
    while sim.now() < started + secs(200) {
        upload_only(&mut sim, MB / 2);
    }
    assert!(sim.now() < started + secs(290));
    assert!(held_chunks(&sim, SMALL, &bytes) == sent, "chunks are gone within a receipt's lifetime");
}

#[test]
fn a_leaver_cannot_keep_a_project_at_its_bound() {
    let mut sim = with_quota(2 * MB, &[3]);
    replace(&mut sim, vec![SMALL]);
    sim.kill(SMALL);
    save_new(&mut sim, "before", MB / 2);
    for _ in 0..12 {
        sim.run_for(secs(45));
        for _ in 0..25 {
            let (chunk, bytes) = junk(&mut sim);
            for member in servers(0..2) {
                forge(&mut sim, member, chunk, Transfer::Take);
                forge(&mut sim, member, chunk, Transfer::Here(bytes.clone()));
            }
        }
    }
    let began = sim.now();
    save_new(&mut sim, "after", MB / 2);
    assert!(sim.now() - began < secs(5), "a leaver's junk has held up a save");
}

#[test]
fn a_writer_cannot_keep_a_project_at_its_bound() {
    let mut sim = with_quota(2 * MB, &[]);
    save_new(&mut sim, "before", MB / 2);
    let mut is_saved = false;
    for _ in 0..4 {
        upload_only(&mut sim, 20 * MB);
        let bytes = sim.rng.bytes(MB as usize / 2).into();
        let call = sim.call(1, Ask::Save(sim.file("fits"), bytes, Condition::Always));
        is_saved |= matches!(call.outcome(), Some(Outcome::Saved(_)));
        // That is long enough for the uploads to make way.
        sim.run_for(secs(130));
    }
    save_new(&mut sim, "after", MB / 2);
    assert!(is_saved, "another writer's uploads have kept out every save");
}

fn junk(sim: &mut Sim) -> (ChunkId, Blob) {
    let Chunk { hash, bytes, .. } = Chunk::new(sim.rng.bytes(MB as usize).into());
    (ChunkId { project: sim.projects[0], hash }, bytes)
}

fn forge(sim: &mut Sim, to: ServerId, chunk: ChunkId, message: Transfer) {
    sim.forge(SMALL, Node::Server(to), Message::Chunks(ToChunks::Member { ring: RING, chunk, message }));
    sim.run_for(secs(1) / 5);
}

#[test]
fn a_push_that_no_writer_names_is_not_stored() {
    let mut sim = without_history(&[]);
    for _ in 0..5 {
        let ((chunk, bytes), relays) = (junk(&mut sim), vec![Relay { from: ServerId(0), to: ServerId(1) }]);
        forge(&mut sim, ServerId(0), chunk, Transfer::Push { bytes, relays });
    }
    assert!(servers(0..2).into_iter().all(|server| sim.disk_used(server) < MB));
}

#[test]
fn only_a_newcomer_takes_uploads_on_a_members_word() {
    let (mut sim, member) = (without_history(&[]), ServerId(0));
    let (chunk, bytes) = junk(&mut sim);
    forge(&mut sim, member, chunk, Transfer::Take);
    forge(&mut sim, member, chunk, Transfer::Here(bytes));
    assert!(sim.disk_used(member) < MB);
}

#[test]
fn a_leaver_hands_over_only_its_share_of_a_disk() {
    let (mut sim, member) = (without_history(&[3]), ServerId(0));
    sim.resize_disk(member, 100 * MB);
    replace(&mut sim, vec![SMALL]);
    sim.kill(SMALL);
    for _ in 0..20 {
        let (chunk, bytes) = junk(&mut sim);
        forge(&mut sim, member, chunk, Transfer::Take);
        forge(&mut sim, member, chunk, Transfer::Here(bytes));
    }
    assert!((MB..7 * MB).contains(&sim.disk_used(member)), "it keeps {} bytes", sim.disk_used(member));
}

/// Gives these members new disks, one after another, and then stops [`SMALL`], which is to lie to them.
fn make_newcomers(sim: &mut Sim, members: &[ServerId]) {
    for member in members {
        sim.wipe(*member);
        sim.start(*member);
        sim.run_for(secs(30));
    }
    sim.kill(SMALL);
}

#[test]
fn a_member_hands_a_newcomer_only_its_share_of_a_disk() {
    let (mut sim, member) = (with_quota(1000 * MB, &[]), ServerId(0));
    make_newcomers(&mut sim, &[member]);
    sim.resize_disk(member, 100 * MB);
    for _ in 0..20 {
        let (chunk, bytes) = junk(&mut sim);
        forge(&mut sim, member, chunk, Transfer::Take);
        forge(&mut sim, member, chunk, Transfer::Here(bytes));
    }
    assert!((MB..7 * MB).contains(&sim.disk_used(member)), "it keeps {} bytes", sim.disk_used(member));
}

#[test]
fn a_member_cannot_keep_a_newcomer_at_a_projects_bound() {
    let mut sim = with_quota(2 * MB, &[]);
    make_newcomers(&mut sim, &servers(0..2));
    save_new(&mut sim, "before", MB / 2);
    for _ in 0..12 {
        sim.run_for(secs(45));
        for _ in 0..25 {
            let (chunk, bytes) = junk(&mut sim);
            for member in servers(0..2) {
                forge(&mut sim, member, chunk, Transfer::Take);
                forge(&mut sim, member, chunk, Transfer::Here(bytes.clone()));
            }
        }
    }
    let began = sim.now();
    save_new(&mut sim, "after", MB / 2);
    assert!(sim.now() - began < secs(5), "a member's junk has held up a save");
}

#[test]
fn a_ring_with_no_space_at_all_deletes_and_collects() {
    let mut sim = without_history(&[]);
    save_new(&mut sim, "garbage", 2 * MB);
    sim.run_for(secs(5));
    servers(0..4).into_iter().for_each(|member| sim.resize_disk(member, sim.disk_used(member)));
    servers(0..4).into_iter().for_each(|member| sim.cut_power(member));
    servers(0..4).into_iter().for_each(|member| sim.start(member));
    delete(&mut sim, "garbage");
    // A power cut may bring back the upload's lease.
    let limit = sim.shape.periods.lease + secs(100);
    assert!(sim.run_until(limit, |sim| servers(0..4).iter().all(|member| sim.disk_used(*member) < MB)));
    save_new(&mut sim, "after", 100_000);
    assert_eq!(sim.check(), Ok(()));
}

/// A cluster with this many empty files, whose names take a kilobyte each. Returns those too.
fn with_long_names(files: usize) -> (Sim, Vec<String>) {
    let mut sim = without_history(&[]);
    let names = Vec::from_iter((0..files).map(|nth| format!("{nth:01000}")));
    for names in names.chunks(100) {
        let ask = |name: &String| sim.ask(1, Ask::Save(sim.file(name), Blob::default(), Condition::Always));
        Vec::from_iter(names.iter().map(ask)).into_iter().for_each(|call| _ = saved(&mut sim, call));
    }
    sim.run_for(secs(25));
    (sim, names)
}

#[test]
fn deletes_make_no_more_nodes_than_a_disk_has_room_for() {
    for small in [servers(0..4), servers([3])] {
        let (mut sim, names) = with_long_names(1500);
        small.iter().for_each(|member| sim.resize_disk(*member, sim.disk_used(*member) + MB));
        for names in names.chunks(100) {
            let ask = |name: &String| sim.ask(1, Ask::Delete(sim.file(name), Condition::Always));
            Vec::from_iter(names.iter().map(ask)).into_iter().for_each(|call| _ = saved(&mut sim, call));
        }
        sim.run_for(secs(25));
        let since = sim.now();
        save(&mut sim, 1, 100);
        sim.run_for(secs(2));
        for member in small {
            let bytes = sim.largest_checkpoint(member);
            assert!(bytes < MB, "a checkpoint of {bytes} bytes does not fit");
            assert!(sim.has_voted_since(member, since));
        }
        assert_eq!(sim.check(), Ok(()));
    }
}

#[test]
fn the_last_margin_of_a_disk_takes_deletes_only_one_by_one() {
    let (mut sim, names) = with_long_names(3);
    servers(0..4).into_iter().for_each(|member| sim.resize_disk(member, sim.disk_used(member)));
    let deletion = |path: &String| Deletion { path: path.clone(), version: VersionNumber(1) };
    let both = Op::DeleteFiles(names[..2].iter().map(deletion).collect());
    let call = sim.call(1, Ask::Administer(sim.file(&names[0]), both));
    assert!(matches!(call.ended, Some((_, Err(_)))), "the last margin has taken a delete of many files");
    delete(&mut sim, &names[2]);
}

// Known issue KC2c.
#[test]
#[should_panic(expected = "the member never collects")]
fn a_member_that_is_behind_and_has_almost_no_space_collects_what_the_others_have_deleted() {
    let mut sim = without_history(&[]);
    save_new(&mut sim, "garbage", 20 * MB);
    sim.run_for(secs(5));
    sim.resize_disk(SMALL, sim.disk_used(SMALL) + 50_000);
    save_new(&mut sim, "small", 1000);
    delete(&mut sim, "garbage");
    assert!(sim.run_until(secs(800), |sim| sim.disk_used(SMALL) < MB), "the member never collects");
}

/// It refuses each block that adds a name, and so goes on only by copying the state.
#[test]
fn a_full_member_collects_while_its_ring_takes_small_saves() {
    let mut sim = without_history(&[]);
    save_new(&mut sim, "garbage", 20 * MB);
    sim.run_for(secs(5));
    sim.resize_disk(SMALL, sim.disk_used(SMALL) + 400_000);
    for round in 0..100 {
        if round == 3 {
            delete(&mut sim, "garbage");
        }
        save_new(&mut sim, "log", 30);
        sim.run_for(secs(3));
    }
    assert!(sim.disk_used(SMALL) < MB, "the member keeps {} bytes", sim.disk_used(SMALL));
    assert_eq!(sim.check(), Ok(()));
}

/// Small files come inside blocks, so a member cannot decline them.
#[test]
fn small_files_do_not_take_the_last_of_a_members_disk() {
    for member in [SMALL, ServerId(1)] {
        let mut sim = without_history(&[]);
        sim.resize_disk(member, 4 * MB);
        for nth in 0..100 {
            save_new(&mut sim, &format!("small-{nth}"), 50_000);
            sim.run_for(secs(1) / 4);
        }
        assert!(sim.disk_used(member) < 4 * MB, "{} bytes are on a disk of 4 MB", sim.disk_used(member));
        (0..90).for_each(|nth| delete(&mut sim, &format!("small-{nth}")));
        let collected = sim.run_until(secs(400), |sim| sim.disk_used(member) < MB && sim.holds_all(member));
        assert!(collected, "it keeps {} bytes", sim.disk_used(member));
        let since = sim.now();
        save(&mut sim, 1, 50_000);
        sim.run_for(secs(5));
        assert!(sim.has_voted_since(member, since));
        assert_eq!(sim.check(), Ok(()));
    }
}

/// One block, or one backlog of them, is far larger than the whole reserve.
#[test]
fn a_burst_of_small_files_does_not_take_the_last_of_a_members_disk() {
    for member in servers(0..4) {
        let mut sim = without_history(&[]);
        sim.resize_disk(member, 4 * MB);
        for nth in 0..200 {
            let bytes = sim.rng.bytes(50_000).into();
            sim.ask(1 + nth % 2, Ask::Save(sim.file(&format!("small-{nth}")), bytes, Condition::Always));
        }
        assert!(!sim.run_until(secs(30), |sim| sim.disk_used(member) >= 4 * MB), "s{member} has overflowed");
        assert!(sim.disk_used(member) > 2 * MB);
    }
}

/// No quorum has room for a small file, and one user keeps sending them.
#[test]
fn a_ring_deletes_while_too_many_members_have_no_space_for_small_files() {
    for full in [[0, 1], [2, 3], [1, 3], [0, 2]].map(servers) {
        let mut sim = without_history(&[]);
        (0..20).for_each(|nth| _ = save_new(&mut sim, &format!("garbage-{nth}"), 50_000));
        let size = sim.disk_used(full[0]) + 10_000;
        full.iter().for_each(|member| sim.resize_disk(*member, size));
        let mut deletes = Vec::new();
        for nth in 0..240 {
            let bytes = sim.rng.bytes(1000).into();
            sim.ask(2, Ask::Save(sim.file(&format!("small-{}", nth % 60)), bytes, Condition::Always));
            if (60..80).contains(&nth) {
                let garbage = sim.file(&format!("garbage-{}", nth - 60));
                deletes.push(sim.ask(1, Ask::Delete(garbage, Condition::Always)));
            }
            sim.run_for(secs(1));
            assert!(full.iter().all(|member| sim.disk_used(*member) < size), "a disk has overflowed");
        }
        deletes.into_iter().for_each(|call| _ = saved(&mut sim, call));
        save(&mut sim, 1, 1000);
        assert_eq!(sim.check(), Ok(()));
    }
}

/// The upload begins with the bytes of a file that another user saves, and then deletes.
#[test]
fn an_upload_keeps_the_chunks_that_it_shares_with_a_version_that_expires() {
    let mut sim = without_history(&[]);
    let shared: Blob = sim.rng.bytes(3 * MB as usize).into();
    let upload: Blob = [&shared[..], b"more"].concat().into();
    sim.lose(|_, _, message| {
        matches!(message, Message::Chunks(ToChunks::Upload(_, Step::GetReceipt { .. })))
    });
    sim.call(2, Ask::Save(sim.file("upload"), upload.clone(), Condition::Always));
    sim.reconnect();
    let sent = held_chunks(&sim, SMALL, &upload);
    save_as(&mut sim, "shared", &shared);
    delete(&mut sim, "shared");
    sim.run_for(secs(400));
    assert!(held_chunks(&sim, SMALL, &upload) == sent, "an upload has lost chunks before its lease was over");
}

/// Each member loses its disk only once the one before votes again, so the ring never has more than one fault.
#[test]
fn an_upload_keeps_its_chunks_while_the_members_lose_their_disks_in_turn() {
    let mut sim = without_history(&[]);
    let upload: Blob = sim.rng.bytes(3 * MB as usize).into();
    sim.lose(|_, _, message| {
        matches!(message, Message::Chunks(ToChunks::Upload(_, Step::GetReceipt { .. })))
    });
    sim.call(2, Ask::Save(sim.file("upload"), upload.clone(), Condition::Always));
    sim.reconnect();
    let members = [0, 1, 2, 3].map(ServerId);
    let is_held = |sim: &Sim| members.iter().any(|member| !held_chunks(sim, *member, &upload).is_empty());
    assert!(is_held(&sim), "nothing was sent");
    for member in members {
        sim.wipe(member);
        sim.start(member);
        let started = sim.now();
        sim.run_for(secs(30));
        assert!(sim.has_voted_since(member, started), "the member is not back");
    }
    assert!(is_held(&sim), "no member has the upload's chunks, though their lease is not over");
}

#[test]
fn a_joiner_gets_the_uploads_of_a_leaver_that_is_dead() {
    let mut sim = with_quota(20 * MB, &[3]);
    let (upload, joiner) = (upload_only(&mut sim, 3 * MB), sim.shape.spare(0));
    let sent = held_chunks(&sim, SMALL, &upload);
    sim.kill(SMALL);
    let _job = begin_replacing(&mut sim, servers([3]));
    assert!(!sent.is_empty() && sim.run_until(secs(60), |sim| held_chunks(sim, joiner, &upload) == sent));
}

// Known issue K26. On a single seed, the member may catch up by chance.
#[test]
#[should_panic(expected = "has not caught up")]
fn a_member_whose_link_is_faster_than_its_ring_catches_up() {
    (1..=6).for_each(catches_up_over_a_narrow_link);
}

fn catches_up_over_a_narrow_link(seed: u64) {
    let shape = Shape { links: Some(Capacity::default()), ..Shape::tolerating(1) };
    let mut sim = drop_history(Sim::new(seed, shape, Detail::Faults));
    // The ring keeps 6 MB, and replaces them at 2.1 Mbit/s, which is less than the member's link carries.
    let save_many = |sim: &mut Sim, round: usize| {
        let ask = |nth| {
            let bytes = sim.rng.bytes(60_000).into();
            sim.ask(1, Ask::Save(sim.file(&format!("file-{}-{nth}", round % 20)), bytes, Condition::Always))
        };
        Vec::from_iter((0..5).map(ask)).into_iter().for_each(|call| _ = saved(sim, call));
        sim.run_for(secs(1));
    };
    sim.kill(SMALL);
    (0..60).for_each(|round| save_many(&mut sim, round));
    sim.degrade(SiteId(3), Some(SiteLink { mbit_s: Some(3), loss_percent: 0.0 }));
    sim.start(SMALL);
    let started = sim.now();
    (0..200).for_each(|round| save_many(&mut sim, round));
    assert!(sim.has_voted_since(SMALL, started), "the member has not caught up");
    // A few votes between two copies are not enough.
    for _ in 0..10 {
        let since = sim.now();
        (0..20).for_each(|round| save_many(&mut sim, round));
        assert!(sim.has_voted_since(SMALL, since), "the member has not caught up for good");
    }
}

#[test]
fn a_joiner_with_no_space_at_all_copies_no_state() {
    let mut sim = without_history(&[3]);
    let joiner = sim.shape.spare(0);
    save_new(&mut sim, "a-name-to-look-for", 100);
    sim.run_for(secs(60));
    sim.resize_disk(joiner, 0);
    let _job = begin_replacing(&mut sim, servers([3]));
    sim.run_for(secs(30));
    assert_eq!(sim.drop_nodes_with(joiner, "a-name-to-look-for"), 0, "a full disk takes a state");
    sim.resize_disk(joiner, 20 * MB);
    assert!(sim.run_until(secs(60), |sim| sim.members(RING).contains(&joiner)));
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn a_member_with_no_space_at_all_copies_the_state_only_once_it_has_some() {
    let mut sim = without_history(&[]);
    sim.kill(SMALL);
    save_new(&mut sim, "a-name-to-look-for", 100);
    sim.run_for(secs(60));
    sim.wipe(SMALL);
    sim.resize_disk(SMALL, 0);
    sim.start(SMALL);
    sim.run_for(secs(30));
    assert_eq!(sim.drop_nodes_with(SMALL, "a-name-to-look-for"), 0, "a full disk takes a state");
    assert!(!sim.rare.contains_key(&RareEvent::DroppedCopySource));
    sim.resize_disk(SMALL, 20 * MB);
    let since = sim.now();
    assert!(sim.run_until(secs(60), |sim| sim.has_voted_since(SMALL, since) && sim.holds_all(SMALL)));
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn saves_without_content_do_not_take_the_last_of_the_disks() {
    let mut sim = without_history(&[]);
    save_new(&mut sim, "garbage", 2 * MB);
    sim.run_for(secs(5));
    servers(0..4).into_iter().for_each(|member| sim.resize_disk(member, sim.disk_used(member) + 10_000));
    let empty = |sim: &Sim| Ask::Save(sim.file("empty"), Blob::default(), Condition::Always);
    assert!(sim.call(1, empty(&sim)).outcome().is_none(), "an exhausted disk takes more names");
    delete(&mut sim, "garbage");
    assert!(sim.run_until(secs(400), |sim| servers(0..4).iter().all(|member| sim.disk_used(*member) < MB)));
    save_as(&mut sim, "empty", &Blob::default());
    assert_eq!(sim.check(), Ok(()));
}

/// A cluster in which these members store no checkpoint for 100 s, and 50 updates may wait for one.
fn with_late_checkpoints(late: &[ServerId]) -> Sim {
    let mut sim = Sim::new(1, Shape { unstored_updates: 50, ..Shape::tolerating(1) }, Detail::Faults);
    sim.run_for(secs(3));
    late.iter().for_each(|member| sim.stall_checkpoints(*member, secs(100)));
    sim.run_for(secs(12));
    sim
}

#[test]
fn a_member_executes_only_so_much_while_its_checkpoint_is_late() {
    for late in [SMALL, ServerId(1)] {
        let mut sim = with_late_checkpoints(&[late]);
        (0..60).for_each(|_| _ = save(&mut sim, 1, 100));
        let since = sim.now();
        (0..20).for_each(|_| _ = save(&mut sim, 1, 100));
        assert!(sim.now() < secs(100));
        assert!(!sim.has_voted_since(late, since), "a member executes updates that it cannot store");
        sim.run_for(secs(100) - sim.now());
        let since = sim.now();
        assert!(sim.run_until(secs(30), |sim| sim.has_voted_since(late, since)));
        assert_eq!(sim.check(), Ok(()));
    }
}

#[test]
fn a_ring_waits_while_all_its_checkpoints_are_late() {
    let mut sim = with_late_checkpoints(&servers(0..4));
    (0..50).for_each(|_| _ = save(&mut sim, 1, 100));
    sim.run_for(secs(90) - sim.now());
    save(&mut sim, 1, 100);
    assert!((secs(100)..secs(120)).contains(&sim.now()), "a save was done at {:?}", sim.now());
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn a_member_with_no_space_at_all_stores_no_more_names() {
    let mut sim = without_history(&[]);
    sim.resize_disk(SMALL, 0);
    save_new(&mut sim, "a-name-to-look-for", 0);
    sim.run_for(secs(30));
    assert_eq!(sim.drop_nodes_with(SMALL, "a-name-to-look-for"), 0, "a full disk takes a checkpoint");
}

#[test]
fn a_secondary_with_no_space_at_all_stores_no_more_names_until_it_has_room() {
    let mut sim = without_history(&[]);
    let secondaries =
        Vec::from_iter(sim.shape.servers().into_iter().filter(|it| !sim.shape.primaries().contains(it)));
    let names = |sim: &mut Sim| {
        (0..4).for_each(|user| {
            _ = sim.call(
                user,
                Ask::History(sim.file("a-name-to-look-for"), keel_client::Recency::NEVER_BACKWARD),
            )
        });
        sim.run_for(secs(150));
        secondaries.iter().map(|server| sim.drop_nodes_with(*server, "a-name-to-look-for")).sum::<usize>()
    };
    names(&mut sim);
    secondaries.iter().for_each(|server| sim.resize_disk(*server, 0));
    save_new(&mut sim, "a-name-to-look-for", 0);
    assert_eq!(names(&mut sim), 0, "a full disk takes a checkpoint");
    secondaries.iter().for_each(|server| sim.resize_disk(*server, 20 * MB));
    assert!(names(&mut sim) > 0, "no secondary catches up");
}
