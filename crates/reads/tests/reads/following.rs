//! Dissemination trees that build and repair themselves.

use std::collections::BTreeSet;
use std::sync::Arc;

use keel_machine::{Event, Notice, RareEvent};
use keel_proof::catalog::Record;
use keel_proof::*;
use keel_wire::Message;
use keel_wire::reads::{ToMirror, ToReads};

use crate::world::{HOME, MEMBERLESS, RING, World, between_mirrors, ms};

fn edges(world: &World) -> BTreeSet<(ServerId, ServerId)> {
    world
        .traffic()
        .filter(|(.., sent)| matches!(sent, ToMirror::Push(_)))
        .map(|(from, to, _)| (from, to))
        .collect()
}

#[test]
fn a_hot_ring_spreads_without_loading_the_members_and_shrinks_again() {
    let mut world = World::new(12);
    let all = world.ranked(HOME);
    assert!(!edges(&world).iter().any(|(_, to)| *to == all[11]));
    world.heat(&all);
    world.run_busy(ms(6000));
    world.sent.clear();
    world.run_busy(ms(1000));
    assert!(all.iter().all(|server| world.is_current(*server)));
    let tree = edges(&world);
    assert_eq!(tree.iter().filter(|(from, _)| from.0 < 5).count(), 5, "once to each site");
    assert!(all.iter().all(|parent| tree.iter().filter(|(from, _)| from == parent).count() <= 4));

    world.run(ms(62_000));
    world.sent.clear();
    world.run(ms(2000));
    assert_eq!(edges(&world).len(), 10, "two followers at each site");
}

#[test]
fn followers_get_through_loss_reordering_and_handovers_without_skipping() {
    let mut world = World::new(4);
    let followers = [HOME, MEMBERLESS].map(|site| world.ranked(site)[1]);
    world.heat(&followers);
    world.notices.clear();
    let mut count = 0;
    world.meddler = Box::new(move |_, _, _| {
        count += 1;
        let [lost, late, ..] = Hash::of("dice", &count).0;
        (lost > 50).then_some(ms(u64::from(late) / 2))
    });
    for member in 0..3 {
        world.rekey(ServerId(member));
        world.run_busy(ms(2000));
    }
    world.silence(&[]);
    world.run_busy(ms(1000));
    assert!(followers.iter().all(|server| world.is_current(*server)));
    assert!((0..5).all(|site| world.skips(world.ranked(SiteId(site))[0]) == 0), "no keeper skips");
    assert!(world.blamed().is_empty());
}

/// Has each possible parent of the home site's second follower, in turn, apply `spoil` to its pushes.
fn survives(spoil: fn(&mut keel_wire::reads::Push) -> Option<u64>) -> [World; 2] {
    [false, true].map(|member| {
        let mut world = World::new(4);
        let ranked = world.ranked(HOME);
        world.heat(&ranked[1..2]);
        let bad = if member { ServerId(0) } else { ranked[0] };
        world.meddler = Box::new(move |from, _, message| match between_mirrors(message) {
            Some(ToMirror::Push(push)) if from == bad => spoil(push).map(ms),
            _ => Some(ms(0)),
        });
        world.run_busy(ms(2850));
        assert!(world.is_current(ranked[1]));
        world
    })
}

#[test]
fn a_parent_that_withholds_or_trails_is_left_within_three_seconds() {
    survives(|_| None);
    survives(|_| Some(1200));
}

#[test]
fn a_parent_that_always_trails_a_little_or_skips_pushes_is_left_too() {
    let skip =
        |push: &mut keel_wire::reads::Push| (push.tip.certificate.header.hash().0[0] < 128).then_some(0);
    let cases = [
        (survives(|_| Some(300)), RareEvent::LeftTrailingParent),
        (survives(skip), RareEvent::LeftSkippingParent),
    ];
    for (world, moves) in cases {
        let left = |(_, notice): &(_, Notice)| matches!(notice, Notice::Rare(RING, why) if *why == moves);
        assert!(world.iter().all(|world| world.notices.iter().any(left)), "{moves}");
    }
}

#[test]
fn one_slow_moment_moves_nobody() {
    let mut world = World::new(4);
    world.meddler = Box::new(|_, _, message| {
        Some(ms(if let Some(ToMirror::Push(_)) = between_mirrors(message) { 250 } else { 0 }))
    });
    world.run_busy(ms(100));
    world.silence(&[]);
    world.run_busy(ms(3000));
    assert!(!world.notices.iter().any(|(_, notice)| matches!(
        notice,
        Notice::Rare(RING, RareEvent::LeftTrailingParent | RareEvent::LeftSkippingParent)
    )));
}

#[test]
fn a_parent_that_alters_a_block_is_blamed_and_left() {
    let worlds = survives(|push| {
        push.blocks.iter_mut().for_each(|block| Arc::make_mut(block).batch.entries.clear());
        Some(0)
    });
    assert!(worlds.iter().all(|world| world.blamed().len() == 1));
}

#[test]
fn a_keeper_leaves_a_member_that_withholds_the_blocks() {
    let [_, world] = survives(|push| Some(0).inspect(|_| push.blocks.clear()));
    assert!(world.skips(world.ranked(HOME)[0]) <= 2);
}

#[test]
fn a_parent_that_would_have_us_skip_and_then_stall_holds_nobody_up() {
    let mut world = World::new(1);
    world.run(ms(10_000));
    world.heat(&world.ranked(HOME));
    world.run_busy(ms(200));
    world.meddler = Box::new(|from, _, message| {
        match between_mirrors(message).filter(|_| from == ServerId(0)) {
            Some(ToMirror::Push(push)) => push.blocks.clear(),
            Some(ToMirror::Fetched { .. }) => return None,
            _ => {}
        }
        Some(ms(0))
    });
    world.run_busy(ms(300));
    assert!(world.is_current(world.ranked(HOME)[0]));
}

#[test]
fn a_parent_that_forges_a_chunk_is_left_though_its_pushes_are_true() {
    let mut world = World::new(1);
    let (parent, child) = (ServerId(0), world.ranked(HOME)[0]);
    world.save("a", b"true");
    world.run(ms(100));
    world.meddler = Box::new(move |from, _, message| {
        if let Some(ToMirror::Chunks(_, chunks)) = between_mirrors(message).filter(|_| from == parent) {
            chunks[0].1 = Some(b"false".to_vec().into());
        }
        Some(ms(0))
    });
    assert_eq!(world.cat(child, "a"), b"true");
    world.run_busy(ms(2500));
    world.sent.clear();
    world.run_busy(ms(2000));
    assert!(world.is_current(child) && !edges(&world).contains(&(parent, child)));
}

#[test]
fn a_child_mends_from_the_blocks_that_its_parent_has_room_for_and_else_skips() {
    for (room, skips) in [(1 << 20, false), (2000, true)] {
        let mut world = World::new(4);
        let [parent, child] = [0, 1].map(|rank| world.ranked(HOME)[rank]);
        world.keep(parent, room);
        world.run(ms(10_000));
        world.heat(&[child]);
        world.run(ms(1000));
        world.notices.clear();
        world.meddler = Box::new(move |_, to, _| (to != child).then_some(ms(0)));
        world.run_busy(ms(1200));
        world.sent.clear();
        let is_witness = |message: &mut _| matches!(between_mirrors(message), Some(ToMirror::Compared(_)));
        world.meddler = Box::new(move |_, _, message| (!is_witness(message)).then_some(ms(0)));
        world.run_busy(ms(1000));
        assert!(world.is_current(child));
        assert_eq!(world.skips(child) > 0, skips);
    }
}

#[test]
fn followers_settle_down_when_every_parent_is_slow() {
    let mut world = World::new(1);
    world.meddler = Box::new(|_, _, message| {
        Some(ms(if let Some(ToMirror::Push(_)) = between_mirrors(message) { 1200 } else { 0 }))
    });
    world.run_busy(ms(30_000));
    let moved =
        |(_, notice): &&(_, Notice)| matches!(notice, Notice::Rare(RING, RareEvent::LeftTrailingParent));
    let moves = world.notices.iter().filter(moved).count();
    assert!(moves <= 5 * 8, "{moves} moves by five followers");
}

#[test]
fn a_follower_returns_to_a_parent_that_recovers() {
    let mut world = World::new(4);
    let ranked = world.ranked(HOME);
    world.silence(&ranked[..1]);
    world.run_busy(ms(3000));
    world.silence(&[]);
    world.run_busy(ms(6000));
    world.sent.clear();
    world.run_busy(ms(500));
    assert_eq!(
        edges(&world).iter().filter(|(_, to)| *to == ranked[1]).collect::<Vec<_>>(),
        [&(ranked[0], ranked[1])]
    );
}

#[test]
fn a_probed_peer_that_forges_a_higher_header_moves_nobody() {
    let mut world = World::new(2);
    let before = edges(&world);
    world.meddler = Box::new(|from, _, message| {
        if let (ServerId(2), Some(ToMirror::Compared(tip))) = (from, between_mirrors(message)) {
            Arc::make_mut(&mut tip.certificate.0).header.height.0 += 1000;
        }
        Some(ms(0))
    });
    world.run_busy(ms(4000));
    assert_eq!(edges(&world), before);
    assert_eq!(world.blamed(), [ServerId(2)].into());
}

#[test]
fn an_answer_to_what_was_asked_before_a_restart_blames_nobody() {
    for copying in [false, true] {
        let mut world = World::new(1);
        let server = world.ranked(MEMBERLESS)[0];
        world.rekey(ServerId(0));
        world.run_busy(ms(500));
        // The follower gets answers as if it still knew of the handover. Without pushes, it probes other peers.
        world.meddler = Box::new(move |_, to, message| {
            match between_mirrors(message) {
                Some(ToMirror::Compare(known) | ToMirror::Pin(known)) => *known = Epoch(1),
                Some(ToMirror::Push(_)) if to == server && !copying => return None,
                _ => {}
            }
            Some(ms(0))
        });
        world.wipe(server);
        world.run_busy(ms(3000));
        assert!(world.blamed().is_empty());
        world.silence(&[]);
        world.run_busy(ms(6000));
        assert!(world.is_current(server));
    }
}

/// A server that joins or leaves a ring may store a state together with later epochs, and follow from there. Its parent
/// then pushes a header of an epoch that it knows has ended: the parent lags, or the blocks do not fit in one push.
#[test]
fn a_follower_that_knows_of_a_later_epoch_than_a_push_blames_nobody() {
    for is_cut_short in [false, true] {
        let mut world = World::new(1);
        let server = world.ranked(MEMBERLESS)[0];
        world.run_busy(ms(500));
        let mut stored = world.ring.snapshot.clone().unwrap();
        world.meddler = Box::new(move |_, to, _| (to != server).then_some(ms(0)));
        for nth in 0..if is_cut_short { 700 } else { 1 } {
            world.save(&format!("{nth:0900}"), b"in the old epoch");
        }
        if !is_cut_short {
            world.lagging.extend(world.ring.members());
        }
        world.rekey(ServerId(0));
        world.run(ms(1100));
        stored.epoch_chain = world.ring.epoch_chain.clone();
        world.disks[&server].checkpoints.lock().unwrap().insert(RING, stored);
        world.restart(server);
        world.silence(&[]);
        world.run(ms(1000));
        assert_eq!(world.blamed(), BTreeSet::new(), "cut short: {is_cut_short}");
        assert!(!is_cut_short || world.is_current(server));
        world.lagging.clear();
        world.run_busy(ms(3000));
        assert!(world.is_current(server) && world.blamed().is_empty());
    }
}

#[test]
fn a_restarted_secondary_catches_up_before_it_answers_unless_it_is_cut_off() {
    let mut world = World::new(1);
    let server = world.ranked(MEMBERLESS)[0];
    world.run_busy(ms(1000));
    let stored = world.disks[&server].checkpoints.lock().unwrap()[&RING].certificate.header.height;
    world.restart(server);
    let height = world.ring.height();
    assert!(world.served(server).is_none_or(|served| served >= height));
    assert!(world.is_current(server));

    world.silence(&[server]);
    world.run(ms(3000));
    world.restart(server);
    world.run(ms(3600));
    assert_eq!(world.served(server), Some(stored));
}

/// The store sweeps its cache only by a checkpoint of this life.
#[test]
fn a_restarted_secondary_takes_a_checkpoint_though_its_ring_is_idle() {
    let mut world = World::new(1);
    let server = world.ranked(MEMBERLESS)[0];
    world.run_busy(ms(1000));
    world.run(ms(25_000));
    world.restart(server);
    world.disks[&server].checkpoints.lock().unwrap().remove(&RING).unwrap();
    world.run(ms(25_000));
    assert!(world.disks[&server].checkpoints.lock().unwrap().contains_key(&RING));
}

#[test]
fn a_restarted_member_answers_nothing_until_its_ring_is_in_touch() {
    let mut world = World::new(1);
    let member = ServerId(1);
    world.disks[&member].checkpoints.lock().unwrap().insert(RING, world.ring.snapshot.clone().unwrap());
    world.lagging.insert(member);
    world.restart(member);
    world.run(ms(5000));
    assert_eq!(world.served(member), None);
    world.lagging.clear();
    world.save("a", b"new");
    assert!(world.is_current(member));
}

#[test]
fn followers_go_through_a_recovery_even_one_that_loses_their_header() {
    let mut world = World::new(4);
    let server = world.ranked(HOME)[1];
    world.ring.recover(world.ring.last.clone());
    world.save("a", b"kept");
    assert!(world.is_current(server));

    let kept = world.ring.last.clone();
    world.save("a", b"lost");
    world.run_busy(ms(500));
    world.ring.recover(kept);
    world.run_busy(ms(1500));
    assert!(world.is_current(server));
    assert_eq!(world.cat(server, "a"), b"kept");
    assert!(world.blamed().is_empty());
}

/// A primary with no seat in the catalog follows it through a secondary. A recovery drops the secondary's last three
/// blocks, and the secondary copies a state that is lower than its own, as high, or higher.
#[test]
fn a_secondary_pushes_no_block_that_a_recovery_has_dropped() {
    fn certify(world: &mut World, blocks: usize) {
        for _ in 0..blocks {
            let event = world.catalog.certify(world.now().time, Vec::new());
            world.tell_all(world.catalog.members(), &event);
        }
    }
    for blocks_since in 1..=5 {
        let mut world = World::new(1);
        let members = world.catalog.members();
        let primary = world.directory.primaries().map(|it| it.id).find(|it| !members.contains(it)).unwrap();
        world.run(ms(100));
        let kept = world.catalog.last.clone();
        world.meddler = Box::new(move |_, to, _| (to != primary).then_some(ms(0)));
        certify(&mut world, 3);
        world.run(ms(100));
        world.catalog.recover(kept);
        certify(&mut world, blocks_since);
        world.run(ms(600));
        world.silence(&[]);
        world.run(ms(3000));
        let blame = world.notices.iter().find(|(_, notice)| matches!(notice, Notice::Misbehaved { .. }));
        assert!(blame.is_none(), "with {blocks_since} blocks since the recovery: {blame:?}");
    }
}

#[test]
fn everyone_learns_a_new_layout() {
    let mut world = World::new(6);
    world.publish(Record::Site(Site { id: SiteId(9), name: "nairobi".into(), round_trips_ms: Vec::new() }));
    world.run(ms(500));
    let knows = |(server, event): &(ServerId, Event)| match event {
        Event::Directory(directory) => directory.site_named("nairobi").map(|_| *server),
        _ => None,
    };
    assert_eq!(
        world.told.iter().filter_map(knows).collect::<BTreeSet<_>>().len(),
        world.directory.servers.len()
    );
}

#[test]
fn a_secondary_with_little_memory_checkpoints_sooner() {
    let mut world = World::new(1);
    let server = world.ranked(MEMBERLESS)[0];
    let stored =
        |world: &World| world.disks[&server].checkpoints.lock().unwrap()[&RING].certificate.header.height;
    world.store_after(server, 5);
    assert!(world.is_current(server));
    let before = stored(&world);
    (0..6).for_each(|file| world.save(&file.to_string(), b"x"));
    world.run(ms(1000));
    assert!(stored(&world) > before);
}

#[test]
fn the_followers_of_an_idle_ring_ask_seldom_and_still_leave_a_parent_that_hides_a_save() {
    let mut world = World::new(4);
    world.run(ms(2000));
    world.sent.clear();
    world.run(ms(16_000));
    let [parent, child, ..] = world.ranked(HOME)[..] else { unreachable!() };
    let asks = |(from, _, message): &&(ServerId, ServerId, Message)| {
        *from == child && matches!(message, Message::Reads(ToReads::Mirror { ring: RING, .. }))
    };
    assert_eq!(world.sent.iter().filter(asks).count(), 4, "its parent and a witness, twice each");

    world.save("a", b"first");
    assert!(world.is_current(child), "it has kept its seat");
    world.run(ms(4000));
    world.sent.clear();
    while !world.sent.iter().any(|sent| asks(&sent)) {
        world.run(ms(10));
    }
    world.run(ms(200));
    world.silence(&[parent]);
    world.save("a", b"second");
    world.run(ms(2500));
    assert!(world.is_current(child));
}

/// The follower's first two candidates are at its own site, a millisecond away.
#[test]
fn a_follower_that_leaves_two_parents_in_a_row_asks_the_third_at_once() {
    let mut world = World::new(2);
    let follower = world.ranked(HOME)[1];
    world.heat(&[follower]);
    world.run_busy(ms(3000));
    world.meddler = Box::new(move |_, to, message| {
        if let Some(push @ ToMirror::Push(_)) = between_mirrors(message).filter(|_| to == follower) {
            *push = ToMirror::Farewell;
        }
        Some(ms(0))
    });
    let asked = |world: &World| {
        let is_ask = |sent: &ToMirror| matches!(sent, ToMirror::Follow { mend: true, .. });
        let asks = world.traffic().filter(|(from, _, sent)| *from == follower && is_ask(sent));
        BTreeSet::from_iter(asks.map(|(_, to, _)| to)).len()
    };
    world.sent.clear();
    world.save("file", b"new");
    for _ in 0..1000 {
        if asked(&world) == 0 {
            world.run(ms(1));
        }
    }
    world.run(ms(20));
    assert_eq!(asked(&world), 2);
}

/// Labels are what grows most for its weight. The blocks wait behind a lost link, so that a push could take several.
#[test]
fn blocks_that_grow_most_when_decoded_come_in_pushes_that_a_secondary_decodes() {
    let mut world = World::new(4);
    let names =
        (0..409u32).map(|nth| String::from_iter([nth / 26, nth % 26].map(|it| char::from(b'a' + it as u8))));
    let metadata = Metadata::from_iter(names.map(|name| (name, Blob::default())));
    let op = Op::Save { condition: Condition::Always, content: content::Content::of_chunk(&[]), metadata };
    world.meddler = Box::new(|_, _, _| None);
    for saves in [110, 162, 162] {
        let save =
            |nth| world.entry(&crate::ring::key("owner", 0), world.file(&format!("{nth}")), op.clone());
        let entries = Vec::from_iter((0..saves).map(save));
        world.certify(entries);
        world.run(ms(10));
    }
    world.sent.clear();
    world.silence(&[]);
    world.run_busy(ms(4000));
    assert!(world.is_current(world.ranked(HOME)[1]));
    assert_eq!(world.skips(world.ranked(HOME)[0]), 1, "only to its first header");
    let largest = world.sent.iter().map(|(.., message)| message).max_by_key(|it| it.memory_bytes()).unwrap();
    assert!((12 << 20..keel_wire::BLOCK_MEMORY).contains(&largest.memory_bytes()));
    assert!(Message::decode_within(&encode(largest), keel_wire::PUSH_MEMORY).unwrap().is_some());
}
