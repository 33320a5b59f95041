//! A busy secondary executes several pushes at once, and no reader or child can tell.

use std::sync::atomic::Ordering::Relaxed;

use keel_machine::{Event, Tick};
use keel_proof::*;
use keel_wire::reads::{Floor, Read, ToMirror};
use keel_wire::reply::Reply;

use crate::ring::key;
use crate::world::{HOME, World, between_mirrors, ms};

/// Every secondary at the home site is busy. Returns the last that follows the ring.
fn busy(secondaries: u32) -> (World, ServerId) {
    let mut world = World::new(secondaries);
    world.run_busy(ms(500));
    world.tell_all(world.ranked(HOME), &Event::Tick(Tick { busy_percent: 50, is_starved: false }));
    let leaf = world.ranked(HOME)[usize::from(secondaries > 2)];
    world.heat(&[leaf]);
    (world, leaf)
}

/// Runs a step at each point of several periods of gathering.
fn at_any_moment(step: impl Fn(&mut World, ServerId, u64)) {
    let (mut world, server) = busy(1);
    (0..40).for_each(|number| step(&mut world, server, number));
    assert!(world.blamed().is_empty());
}

/// How many different headers a server answers under, during 40 saves in 2 s.
fn headers_shown(world: &mut World, server: ServerId) -> usize {
    let mut heights = Vec::from_iter((0..40).map(|_| {
        world.run_busy(ms(50));
        world.served(server).unwrap()
    }));
    heights.dedup();
    heights.len()
}

#[test]
fn only_a_busy_secondary_with_no_child_gathers_pushes_and_only_briefly() {
    let (mut world, leaf) = busy(3);
    let root = world.ranked(HOME)[0];
    assert!((8..=20).contains(&headers_shown(&mut world, leaf)));
    assert!(headers_shown(&mut world, root) >= 39);
    world.tell(leaf, Event::Tick(Tick::default()));
    assert!(headers_shown(&mut world, leaf) >= 39);
}

#[test]
fn a_gathered_save_is_read_at_once_even_from_a_cold_disk() {
    at_any_moment(|world, server, number| {
        if number == 20 {
            world.disks[&server].is_never_quick.store(true, Relaxed);
        }
        world.save("a", &number.to_le_bytes());
        world.run(ms(55));
        assert_eq!(world.cat(server, "a"), number.to_le_bytes());
    });
}

#[test]
fn a_gathered_save_is_listed_at_once() {
    at_any_moment(|world, server, number| {
        world.save(&format!("folder/{number}"), b"");
        world.run(ms(55));
        let (prefix, from) = (world.file("folder/"), String::new());
        let query = Query::List { prefix, from, delimiter: None, deleted: false, limit: 100 };
        let read = Read { query, ..world.reading("") };
        let Reply::Answer { answer, .. } = world.read(server, &read) else { panic!("no answer") };
        let found = world.verify(&read, answer.clone(), None).lookup(&read.query, &answer.proof).unwrap();
        assert!(matches!(&*found, Found::Page { items, .. } if items.len() as u64 == number + 1));
    });
}

#[test]
fn a_change_of_rights_is_not_gathered() {
    at_any_moment(|world, server, number| {
        world.share_with(key("reader", number).public());
        world.run(ms(55));
        let read = Read { delegation: world.delegation(&key("reader", number)), ..world.reading("absent") };
        assert!(matches!(world.read(server, &read), Reply::Answer { .. }));
    });
}

#[test]
fn a_read_does_not_wait_for_a_floor_that_has_been_pushed() {
    at_any_moment(|world, server, _| {
        world.save("a", b"");
        let read = Read { floor: Floor::at(world.ring.height()), ..world.reading("absent") };
        world.start(server, &read);
        world.run(ms(10));
        assert!(matches!(world.replies.get(&read.tag), Some(Reply::Answer { .. })));
        world.run_busy(ms(50));
    });
}

#[test]
fn gathering_is_not_held_against_the_parent_and_a_forgery_still_is() {
    let (mut world, server) = busy(1);
    world.sent.clear();
    for _ in 0..4 {
        world.run_busy(ms(5000));
        world.heat(&[server]);
    }
    let mut followed = Vec::from_iter(world.traffic().filter_map(|(from, to, message)| match message {
        ToMirror::Follow { mend, .. } if from == server => Some((to, *mend)),
        _ => None,
    }));
    followed.dedup();
    assert_eq!(followed, [(ServerId(0), false)]);

    world.meddler = Box::new(move |from, to, message| {
        if let (true, Some(ToMirror::Push(push))) =
            ((from, to) == (ServerId(0), server), between_mirrors(message))
        {
            std::sync::Arc::make_mut(&mut push.tip.certificate.0).view.0 += 1;
        }
        Some(ms(0))
    });
    world.run_busy(ms(350));
    assert_eq!(world.blamed(), [ServerId(0)].into());
}

#[test]
fn every_reader_of_a_gathered_save_waits_for_its_job() {
    at_any_moment(|world, server, number| {
        world.disks[&server].is_never_quick.store(true, Relaxed);
        world.save("a", &number.to_le_bytes());
        world.run(ms(55));
        let reads = [(); 3].map(|()| world.reading("a"));
        reads.iter().for_each(|read| world.start(server, read));
        reads.iter().for_each(|read| assert_eq!(world.bytes(read), number.to_le_bytes()));
    });
}

#[test]
fn a_fresh_read_and_a_bound_on_staleness_get_a_gathered_header() {
    at_any_moment(|world, server, number| {
        world.disks[&server].is_never_quick.store(number >= 20, Relaxed);
        world.save("a", b"");
        let saved = world.ring.last.header.clone();
        world.run(ms(55));
        let read = match number % 2 {
            0 => world.fresh_reading("absent"),
            _ => Read { not_before: saved.time, ..world.reading("absent") },
        };
        let began = world.now().instant;
        let Reply::Answer { answer, freshness, .. } = world.read(server, &read) else { panic!("no answer") };
        assert!(world.verify(&read, answer, freshness).header.height >= saved.height);
        assert!(read.nonce.is_some() || world.now().instant.since(began) < ms(50));
    });
}
