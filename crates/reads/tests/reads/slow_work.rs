//! Cold reads and heavy pushes hold up no other read.

use keel_machine::Link;
use keel_proof::content::ChunkId;
use keel_proof::*;
use keel_wire::reads::{Read, ToMirror, ToReads};

use crate::ring::key;
use crate::world::{HOME, World, between_mirrors, ms};

const MEMBER: ServerId = ServerId(0);

fn with_cold_file() -> World {
    let mut world = World::new(1);
    world.save("cold", b"cold");
    world.save("warm", b"warm");
    world.run(ms(200));
    let chunk = ChunkId { project: world.project, hash: Hash::of_bytes(b"cold") };
    world.disks[&MEMBER].cold.lock().unwrap().insert(chunk);
    world.job_time = ms(100);
    world
}

#[test]
fn a_cold_read_is_answered_without_a_stall_and_a_warm_one_passes_it() {
    let mut world = with_cold_file();
    let [plain, fresh] = [world.reading("cold"), world.fresh_reading("cold")];
    world.start(MEMBER, &plain);
    world.start(MEMBER, &fresh);
    assert_eq!(world.cat(MEMBER, "warm"), b"warm");
    assert!(!world.replies.contains_key(&plain.tag));
    assert_eq!([world.bytes(&plain), world.bytes(&fresh)], [b"cold"; 2]);
    assert_eq!(world.stalls, 0);

    let began = world.now().instant;
    assert_eq!(world.cat(world.ranked(HOME)[0], "cold"), b"cold");
    assert!(world.now().instant.since(began) >= world.job_time, "a secondary's pull is prefetched for");
}

#[test]
fn a_flood_of_cold_reads_stalls_nothing_and_leaves_room_for_another_users() {
    let mut world = with_cold_file();
    let (other, link) = (key("other", 0), Link { number: 1, key: key("link", 1).public() });
    world.share_with(other.public());
    for _ in 0..10_000 {
        let read = world.reading("cold");
        world.start(MEMBER, &read);
    }
    let delegation = Delegation::new(&other, world.directory.cluster, &link.key);
    let read = Read { delegation, ..world.reading("cold") };
    world.ask_over(link, MEMBER, ToReads::Read(Box::new(read.clone())));
    assert_eq!(world.bytes(&read), b"cold");
    assert_eq!(world.stalls, 0);
}

fn save_many(world: &mut World, round: u32) {
    let saves =
        (0..150u32).map(|file| world.saving(&format!("{file:01000}"), &round.to_le_bytes())).collect();
    world.certify(saves);
}

#[test]
fn reads_go_on_while_a_heavy_push_is_executed_and_later_pushes_keep_their_order() {
    let mut world = with_cold_file();
    let (follower, before) = (world.ranked(HOME)[0], world.ring.height());
    save_many(&mut world, 0);
    world.run(ms(10));
    world.save("warm", b"later");
    world.run(ms(70));
    assert_eq!(world.served(follower), Some(before));
    assert!(world.is_current(follower));
    assert_eq!(world.cat(follower, "warm"), b"later");
    assert!(world.jobs > 0 && world.blamed().is_empty());
}

/// The parent pads its pushes with blocks that the follower has already.
#[test]
fn pushes_that_find_no_room_behind_a_job_are_asked_for_again() {
    let mut world = with_cold_file();
    let (follower, mut old) = (world.ranked(HOME)[0], None);
    world.heat(&[follower]);
    world.meddler = Box::new(move |_, to, message| {
        if let Some(ToMirror::Push(push)) = between_mirrors(message).filter(|_| to == follower) {
            match &old {
                None => old = push.blocks.last().cloned(),
                Some(old) => _ = push.blocks.splice(..0, vec![old.clone(); 100]),
            }
        }
        Some(ms(0))
    });
    world.job_time = ms(200);
    world.sent.clear();
    save_many(&mut world, 0);
    world.run(ms(10));
    world.run_busy(ms(150));
    assert!(world.is_current(follower));
    let asks = world.traffic().filter(|(from, ..)| *from == follower);
    assert_eq!(asks.filter(|(.., sent)| matches!(sent, ToMirror::Follow { mend: true, .. })).count(), 1);
}

#[test]
fn a_follower_takes_no_more_saves_into_memory_until_a_late_checkpoint_is_stored() {
    let mut world = World::new(1);
    let follower = world.ranked(HOME)[0];
    world.store_after(follower, 5);
    assert!(world.is_current(follower));
    world.checkpoint_time = ms(3000);
    let mut heights = Vec::new();
    for file in 0..40 {
        world.save(&file.to_string(), b"x");
        heights.push(world.ring.height());
        world.run(ms(30));
    }
    assert!(world.served(follower) < Some(heights[15]), "it follows on without a bound");
    world.checkpoint_time = ms(2);
    world.run(ms(5000));
    assert!(world.is_current(follower) && world.blamed().is_empty());
}
