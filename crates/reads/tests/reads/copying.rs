//! State transfer.

use std::sync::atomic::Ordering;
use std::time::Duration;

use keel_machine::{Disk, Event, Notice, RareEvent, Snapshot};
use keel_proof::catalog::{Project, Record};
use keel_proof::content::{CHUNK_BYTES, Chunk, ChunkId, Content, DistinctWalk, Visited};
use keel_proof::map::NodeSource;
use keel_proof::state::Bookmark;
use keel_proof::*;
use keel_wire::Message;
use keel_wire::chunks::{ToChunks, Transfer};
use keel_wire::reads::{ToMirror, ToReads};

use crate::ring::key;
use crate::world::{HOME, RING, World, between_mirrors, ms};

const MEMBER: ServerId = ServerId(1);

fn with_files() -> World {
    with_files_and(1)
}

pub fn with_files_and(secondaries_per_site: u32) -> World {
    let mut world = World::new(secondaries_per_site);
    let entries =
        (0..1000).map(|file| world.saving(&format!("file {file}"), file.to_string().as_bytes())).collect();
    world.certify(entries);
    let large: Vec<u8> = (0..100_000u32).flat_map(|at| Hash::of("large", &at).0).collect();
    world.save("large", &large);
    world.run(ms(200));
    world
}

fn nodes_sent_to(world: &World, server: ServerId) -> usize {
    let count = |(_, to, sent): (_, _, &ToMirror)| match sent {
        ToMirror::Nodes { nodes, .. } if to == server => nodes.len(),
        _ => 0,
    };
    world.traffic().map(count).sum()
}

/// Whether this answers a request for a chunk, with the chunk or with a denial.
fn is_chunk(message: &Message) -> bool {
    matches!(message, Message::Chunks(ToChunks::Member { message: Transfer::Here(_) | Transfer::Lack, .. }))
}

/// The chunks that were sent to the copier, each with its source.
fn chunks_sent(world: &World) -> impl Iterator<Item = (ServerId, ChunkId)> {
    world.sent.iter().filter_map(|sent| match sent {
        (from, MEMBER, Message::Chunks(ToChunks::Member { chunk, message: Transfer::Here(_), .. })) => {
            Some((*from, *chunk))
        }
        _ => None,
    })
}

/// Acts as a consensus part that is behind, until the reads part has copied a state. Checks that the state is whole
/// on disk.
fn copy(world: &mut World, damaged: bool) -> Snapshot {
    world.lagging.insert(MEMBER);
    world.told.clear();
    for _ in 0..40 {
        world.tell(
            MEMBER,
            Event::Behind {
                epoch_chain: world.directory.epoch_chain(RING).unwrap(),
                damaged,
                from_anyone: false,
                is_needed: false,
            },
        );
        world.run_busy(ms(500));
        if let Some((_, Event::Copied(copied))) = world.told.iter().find(|(server, _)| *server == MEMBER) {
            assert_whole(world, copied);
            return copied.clone();
        }
    }
    panic!("nothing was copied in 20 s");
}

fn assert_whole(world: &World, copied: &Snapshot) {
    let disk = &world.disks[&MEMBER];
    assert_eq!(disk.checkpoints.lock().unwrap()[&RING].certificate, copied.certificate);
    let (contents, _) = copied
        .state
        .contents(&keel_proof::KeyRange::born_in(RING), &Bookmark::default(), usize::MAX)
        .unwrap();
    assert!(contents.len() > 1000);
    let visited = &mut Visited::default();
    for (project, content) in contents {
        let mut walk = DistinctWalk::new(project, content).unwrap();
        while let Some((chunk, size)) = walk.need(visited) {
            assert!(disk.keeps(&chunk));
            if size.is_none() {
                walk.open(&disk.chunk(&chunk).unwrap()).unwrap();
            }
        }
    }
}

#[test]
fn a_wiped_member_copies_the_state_and_all_content_across_a_handover() {
    let mut world = with_files();
    world.rekey(ServerId(2));
    world.wipe(MEMBER);
    world.disks[&ServerId(0)].chunks.lock().unwrap().clear();
    assert_eq!(copy(&mut world, false).epoch_chain.committee().epoch, Epoch(1));
    assert_eq!(world.served(MEMBER), None, "it is for the consensus part to say when");
}

#[test]
fn a_second_copy_fetches_only_what_changed() {
    let mut world = with_files();
    world.wipe(MEMBER);
    copy(&mut world, false);
    let whole = nodes_sent_to(&world, MEMBER);
    world.sent.clear();
    world.restart(MEMBER);
    copy(&mut world, false);
    assert!(nodes_sent_to(&world, MEMBER) < whole / 5);
}

#[test]
fn a_new_member_of_the_catalog_takes_the_state_that_it_followed_if_nobody_offers_one() {
    let mut world = World::with_primaries(2, 0);
    let members = world.catalog.members();
    let joiner = *world.directory.servers.keys().find(|it| !members.contains(it)).unwrap();
    world.meddler = Box::new(move |_, to, _| (to != joiner).then_some(ms(0)));
    world.run(ms(500));
    world.told.clear();
    let epoch_chain = world.catalog.epoch_chain.clone();
    world.tell(joiner, Event::Behind { epoch_chain, damaged: false, from_anyone: false, is_needed: false });
    world.run(ms(10_000));
    assert!(world.told.iter().any(|(to, event)| {
        *to == joiner && matches!(event, Event::Copied(copied) if copied.ring() == RingId::CATALOG)
    }));
}

#[test]
fn a_copy_leaves_a_source_that_is_always_just_in_time() {
    let mut world = with_files();
    world.wipe(MEMBER);
    let mut slow = None;
    world.meddler = Box::new(move |from, to, message| {
        let is_nodes = to == MEMBER && matches!(between_mirrors(message), Some(ToMirror::Nodes { .. }));
        Some(ms(if is_nodes && *slow.get_or_insert(from) == from { 1900 } else { 0 }))
    });
    let began = world.now().time;
    copy(&mut world, false);
    // The source is timed by three answers, and the first round would need a fourth.
    let took = world.now().time.since(began);
    assert!(took < ms(4 * 1900), "the copy took {took:?}");
}

/// The catalog is the one ring that a secondary copies.
#[test]
fn a_secondarys_copy_leaves_a_parent_that_is_always_just_in_time() {
    let has_copied_in_time = |delay| {
        let mut world = World::new(1);
        let owner = key("owner", 0).public();
        for name in (0..2000).map(|number| format!("project-{number}")) {
            let id = ProjectId::new(RING, &name, &owner, 0);
            let project = Project { id, name, home: HOME, faults: 1, owner, salt: 0, restored: None };
            world.publish(Record::Project(project));
        }
        // The members drop those blocks.
        world.run(ms(20_000));
        let (secondary, mut slow) = (world.ranked(HOME)[0], None);
        world.wipe(secondary);
        world.meddler = Box::new(move |from, to, message| {
            let is_nodes = to == secondary
                && matches!(message, Message::Reads(ToReads::Mirror { message: ToMirror::Nodes { .. }, .. }));
            Some(ms(if is_nodes && *slow.get_or_insert(from) == from { delay } else { 0 }))
        });
        world.run_busy(ms(5 * 1900));
        let stored = world.disks[&secondary].checkpoints.lock().unwrap().get(&RingId::CATALOG).cloned();
        stored.is_some_and(|it| it.certificate.header.height > Height(2000))
    };
    assert!(has_copied_in_time(0));
    assert!(has_copied_in_time(1900), "the copy stays with its slow source");
}

#[test]
fn a_copy_goes_on_if_every_source_is_sluggish_or_only_a_sluggish_one_offers() {
    for others_offer in [true, false] {
        let mut world = with_files();
        world.wipe(MEMBER);
        world.meddler = Box::new(move |from, to, message| match between_mirrors(message) {
            Some(ToMirror::Nodes { .. }) if to == MEMBER => Some(ms(550)),
            Some(ToMirror::Pin(_)) if from == MEMBER && to != ServerId(0) && !others_offer => None,
            _ => Some(ms(0)),
        });
        copy(&mut world, false);
    }
}

#[test]
fn a_liar_whose_turn_comes_after_the_sluggish_sources_cannot_end_a_copy() {
    let mut world = with_files();
    world.wipe(MEMBER);
    let (liar, mut heard) = (ServerId(3), std::collections::BTreeSet::new());
    world.meddler = Box::new(move |from, to, message| match between_mirrors(message) {
        Some(ToMirror::Nodes { .. }) if to == MEMBER => {
            heard.insert(from);
            Some(ms(1100))
        }
        Some(ToMirror::Pinned(tip)) if from == liar => {
            let mut forged = QuorumCert::clone(&tip.certificate.0);
            forged.votes.pop();
            tip.certificate = Certificate(forged.into());
            (heard.len() == 2).then_some(ms(0))
        }
        _ => Some(ms(0)),
    });
    world.lagging.insert(MEMBER);
    let epoch_chain = world.directory.epoch_chain(RING).unwrap();
    world.tell(MEMBER, Event::Behind { epoch_chain, damaged: false, from_anyone: false, is_needed: false });
    world.run_busy(ms(60_000));
    assert_eq!(world.blamed(), [liar].into());
    let is_copied = world.told.iter().any(|told| matches!(told, (MEMBER, Event::Copied(_))));
    assert!(is_copied, "the copy was given up");
}

#[test]
fn a_copy_survives_a_source_that_lies_and_one_that_stalls() {
    let mut world = with_files();
    world.wipe(MEMBER);
    world.meddler = Box::new(|from, _, message| {
        if from.0 == 2 && is_chunk(message) {
            return None;
        }
        match (from.0, between_mirrors(message)) {
            (0, Some(ToMirror::Nodes { nodes, .. })) if nodes.len() > 1 => nodes[0].1 = nodes[1].1.clone(),
            (2, Some(ToMirror::Nodes { .. })) => return None,
            _ => {}
        }
        Some(ms(0))
    });
    copy(&mut world, false);
    assert_eq!(world.blamed(), [ServerId(0)].into());
}

#[test]
fn nodes_left_by_a_broken_copy_do_not_vouch_for_their_content() {
    let mut world = with_files();
    world.wipe(MEMBER);
    world.lagging.insert(MEMBER);
    world.meddler = Box::new(|_, _, message| (!is_chunk(message)).then_some(ms(0)));
    world.tell(
        MEMBER,
        Event::Behind {
            epoch_chain: world.ring.epoch_chain.clone(),
            damaged: false,
            from_anyone: false,
            is_needed: false,
        },
    );
    world.run(ms(10_000));
    assert!(world.told.iter().all(|(_, event)| !matches!(event, Event::Copied(_))));
    world.silence(&[]);
    world.restart(MEMBER);
    copy(&mut world, false);
}

/// How long a wiped member takes to copy 20,000 small files, if one source sends its chunks this late.
fn time_to_copy(delay: Duration) -> Duration {
    let mut world = World::new(1);
    for batch in 0..20 {
        let names = (0..1000).map(|file| format!("file {batch} {file}"));
        let entries = names.map(|name| world.saving(&name, name.as_bytes())).collect();
        world.certify(entries);
    }
    world.wipe(MEMBER);
    world.meddler = Box::new(move |from, _, message| {
        let is_chunks = is_chunk(message);
        Some(if is_chunks && from == ServerId(0) { delay } else { ms(0) })
    });
    let began = world.now().instant;
    copy(&mut world, false);
    world.now().instant.since(began)
}

#[test]
fn a_source_that_answers_just_in_time_gets_little_of_a_copy() {
    let [prompt, slowed] = [ms(0), ms(1400)].map(time_to_copy);
    assert!(slowed < prompt + ms(4000), "{slowed:?} in place of {prompt:?}");
}

#[test]
fn a_refill_uses_every_member_and_keeps_to_the_rate_at_either_end() {
    let sources = [0, 2, 3].map(ServerId);
    for (limited, rate) in [(&[MEMBER][..], 6_000_000u64), (&sources, 2_000_000)] {
        let mut world = with_files();
        world.periods.refill_bytes_per_second = rate.try_into().unwrap();
        limited.iter().for_each(|server| world.restart(*server));
        world.periods = if limited == sources { Default::default() } else { world.periods };
        world.save("larger", &Vec::from_iter((0..1_000_000u32).flat_map(|at| Hash::of("larger", &at).0)));
        world.wipe(MEMBER);
        let began = world.now().instant;
        copy(&mut world, false);
        // That is 35 MB, at 6 MB/s.
        let took = world.now().instant.since(began);
        assert!((ms(5000)..ms(9000)).contains(&took), "{took:?}");
        assert!(
            sources.iter().all(|source| chunks_sent(&world).filter(|(from, _)| from == source).count() > 10)
        );
    }
}

/// A source reads 100 nodes a second, one request after another.
#[test]
fn a_copy_drops_no_source_whose_disk_seeks() {
    let mut world = with_files();
    for batch in 0..6 {
        let entries = (0..1000).map(|file| world.saving(&format!("more {batch} {file}"), b"same")).collect();
        world.certify(entries);
    }
    world.wipe(MEMBER);
    world.meddler = Box::new(|_, _, message| match between_mirrors(message) {
        Some(ToMirror::FetchNodes { hashes, .. }) => Some(ms(10 * hashes.len() as u64)),
        _ => Some(ms(0)),
    });
    copy(&mut world, false);
    assert!(!world.notices.iter().any(|(_, it)| matches!(it, Notice::Rare(_, RareEvent::DroppedCopySource))));
}

/// 1.2 MB of chunks that make up a well-formed file of 3 GB.
fn repetitive_file() -> (Content, Vec<Chunk>) {
    let data = Chunk::new(vec![7; CHUNK_BYTES as usize].into());
    let (piece, mut chunks, mut parts) = ((data.hash, CHUNK_BYTES), vec![data], Vec::new());
    for children in 177..=192 {
        chunks.push(Chunk::new(encode(&vec![piece; children as usize]).into()));
        parts.push((chunks[chunks.len() - 1].hash, children * CHUNK_BYTES));
    }
    let root = Chunk::new(encode(&parts).into());
    let content = Content { size: parts.iter().map(|(_, size)| size).sum(), root: root.hash, depth: 2 };
    (content, [chunks, vec![root]].concat())
}

#[test]
fn a_copy_works_for_each_distinct_chunk_and_not_for_each_mention() {
    let (mut world, (content, chunks)) = (World::new(1), repetitive_file());
    for batch in 0..11 {
        let save = |file| world.saving_chunks(&format!("file {batch} {file}"), content, &chunks);
        let entries = (0..91).map(save).collect();
        world.certify(entries);
    }
    world.wipe(MEMBER);
    copy(&mut world, false);
    // The files mention 3 million chunks. Each file costs a few lookups of its root.
    assert!(world.disks[&MEMBER].lookups.load(Ordering::Relaxed) < 10_000);
    assert_eq!(chunks_sent(&world).filter(|(_, chunk)| chunk.hash == chunks[0].hash).count(), 1);
}

/// Has a wiped member copy for `seconds`, while some members `lack` one chunk and the `silent` send none.
fn copy_without_a_chunk(lack: &[u32], silent: &'static [u32], seconds: u64) -> (World, ChunkId) {
    let mut world = with_files();
    let chunk = ChunkId { project: world.project, hash: Hash::of_bytes(b"7") };
    lack.iter().for_each(|id| drop(world.disks[&ServerId(*id)].chunks.lock().unwrap().remove(&chunk)));
    world.wipe(MEMBER);
    world.lagging.insert(MEMBER);
    world.meddler = Box::new(|from, _, message| {
        let is_chunks = is_chunk(message);
        (!is_chunks || !silent.contains(&from.0)).then_some(ms(0))
    });
    world.tell(
        MEMBER,
        Event::Behind {
            epoch_chain: world.ring.epoch_chain.clone(),
            damaged: false,
            from_anyone: false,
            is_needed: false,
        },
    );
    world.run(ms(1000 * seconds));
    (world, chunk)
}

fn has_copied(world: &World) -> bool {
    world.told.iter().any(|(_, event)| matches!(event, Event::Copied(_)))
}

#[test]
fn a_chunk_that_all_but_f_silent_members_deny_is_left_to_the_reconciliation() {
    let (world, chunk) = copy_without_a_chunk(&[0, 2], &[3], 25);
    assert!(has_copied(&world));
    assert!(!world.disks[&MEMBER].keeps(&chunk));
    assert!(
        world.notices.iter().any(|it| matches!(it, (MEMBER, Notice::Rare(_, RareEvent::NoMemberHasChunk))))
    );
}

#[test]
fn a_copy_waits_for_a_chunk_while_its_only_holder_is_just_slow_or_more_than_f_are_silent() {
    for (lack, silent, seconds) in [(&[0, 2][..], &[3][..], 8), (&[0], &[2, 3], 40)] {
        let (mut world, _) = copy_without_a_chunk(lack, silent, seconds);
        assert!(!has_copied(&world));
        world.silence(&[]);
        copy(&mut world, false);
    }
}

/// Removes every leaf of a server's stored map.
fn damage(world: &World, server: ServerId) {
    let (disk, map) = (&world.disks[&server], world.disks[&server].map(RING));
    let mut hashes = vec![disk.checkpoints.lock().unwrap()[&RING].state.root()];
    while let Some(hash) = hashes.pop() {
        let children: Vec<_> = map.node(&hash).unwrap().children().collect();
        if children.is_empty() {
            map.remove(&hash);
        }
        hashes.extend(children);
    }
}

#[test]
fn a_member_mends_a_damaged_map() {
    let mut world = with_files();
    world.wipe(MEMBER);
    copy(&mut world, false);
    damage(&world, MEMBER);
    copy(&mut world, true);
}

#[test]
fn a_member_mends_its_map_from_members_that_are_damaged_too() {
    let mut world = with_files();
    let epoch_chain = world.directory.epoch_chain(RING).unwrap();
    let others = Vec::from_iter(epoch_chain.committee().servers().filter(|it| *it != MEMBER));
    // Only they can make the member an offer, and their own repairs do not end.
    let offering = others.clone();
    world.meddler = Box::new(move |from, to, message| {
        let is_offer = matches!(between_mirrors(message), Some(ToMirror::Pinned(_)));
        (!is_offer || to == MEMBER && offering.contains(&from)).then_some(ms(0))
    });
    world.checkpoint_time = ms(60_000);
    let behind = Event::Behind { epoch_chain, damaged: true, from_anyone: false, is_needed: false };
    world.lagging.extend(&others);
    others.into_iter().for_each(|other| world.tell(other, behind.clone()));
    world.run(ms(3000));
    world.checkpoint_time = ms(2);
    world.wipe(MEMBER);
    copy(&mut world, false);
}

#[test]
fn a_member_mends_damage_that_only_a_reader_meets() {
    let mut world = with_files();
    world.wipe(MEMBER);
    let snapshot = copy(&mut world, false);
    world.tell(MEMBER, Event::Certified { snapshot, blocks: Vec::new() });
    damage(&world, MEMBER);
    assert_eq!(world.served(MEMBER), None);
    world.run(ms(2000));
    assert_eq!(world.cat(MEMBER, "file 7"), b"7");
}

#[test]
fn a_secondary_serves_when_it_is_empty_or_damaged_or_far_behind() {
    let mut world = with_files();
    let server = world.ranked(HOME)[0];
    world.wipe(server);
    world.run(ms(300));
    assert_eq!(world.cat(server, "file 7"), b"7");

    damage(&world, server);
    assert_eq!(world.cat(server, "file 8"), b"8");

    world.silence(&[server]);
    world.run(ms(3000));
    world.save("file 9", b"changed");
    world.run(ms(20_000));
    world.silence(&[]);
    world.run(ms(1500));
    assert_eq!(world.cat(server, "file 9"), b"changed");
}

/// The state needs several answers, so a copy that began anew at each late one would never end.
#[test]
fn a_copy_waits_for_a_slow_source_if_no_other_is_quicker() {
    for others_answer in [true, false] {
        let mut world = with_files();
        world.wipe(MEMBER);
        world.meddler = Box::new(move |from, to, message| match between_mirrors(message) {
            Some(ToMirror::Nodes { .. }) if to == MEMBER => {
                (others_answer || from == ServerId(0)).then_some(ms(5000))
            }
            _ => Some(ms(0)),
        });
        world.lagging.insert(MEMBER);
        let epoch_chain = world.directory.epoch_chain(RING).unwrap();
        world.tell(
            MEMBER,
            Event::Behind { epoch_chain, damaged: false, from_anyone: false, is_needed: false },
        );
        world.run_busy(ms(120_000));
        let copied = world.told.iter().find_map(|told| match told {
            (MEMBER, Event::Copied(copied)) => Some(copied),
            _ => None,
        });
        assert_whole(&world, copied.expect("the copy was given up"));
    }
}

#[test]
fn a_copy_does_not_hold_its_own_slow_disk_against_the_source() {
    let mut world = with_files();
    world.wipe(MEMBER);
    world.disks[&MEMBER].is_never_quick.store(true, Ordering::Relaxed);
    world.job_time = ms(2500);
    world.lagging.insert(MEMBER);
    let epoch_chain = world.directory.epoch_chain(RING).unwrap();
    world.tell(MEMBER, Event::Behind { epoch_chain, damaged: false, from_anyone: false, is_needed: false });
    world.run_busy(ms(90_000));
    assert!(
        world.told.iter().any(|told| matches!(told, (MEMBER, Event::Copied(_)))),
        "the copy was given up"
    );
    let is_pin = |(from, _, sent): &(_, _, &ToMirror)| *from == MEMBER && matches!(sent, ToMirror::Pin(_));
    assert_eq!(world.traffic().filter(is_pin).count(), 3, "each other member is asked for one offer");
}
