//! Rule Y3: a server holds the reads of watchers that would find nothing.

use keel_proof::state::{FeedPage, FeedQuery, Position};
use keel_proof::*;
use keel_wire::Message;
use keel_wire::consensus::ToConsensus;
use keel_wire::reads::{Read, WATCH_BEAT};
use keel_wire::reply::Reply;

use crate::ring::key;
use crate::world::{World, ms};

const MEMBER: ServerId = ServerId(0);

fn watching(world: &mut World, folder: &str, since: Option<Position>) -> Read {
    let query =
        FeedQuery { prefix: world.file(folder), from: String::new(), until: None, since, may_wait: true };
    Read { query: Query::Feed(query.into()), span: None, ..world.fresh_reading("") }
}

/// Waits for a started read, and checks that its answer is fresh.
fn page(world: &mut World, read: &Read) -> (FeedPage, Position) {
    let Reply::Answer { answer, freshness, .. } = world.reply(read.tag) else { panic!() };
    let certificate = world.verify(read, answer.clone(), freshness);
    let Found::Feed(page) = certificate.lookup(&read.query, &answer.proof).unwrap().into_inner() else {
        panic!()
    };
    let position = page.position(&certificate.header);
    (page, position)
}

/// A world just after a beat, and the position of its feed.
fn quiet() -> (World, Option<Position>) {
    let mut world = World::new(1);
    let first = watching(&mut world, "", None);
    world.start(MEMBER, &first);
    let (_, position) = page(&mut world, &first);
    (world, Some(position))
}

#[test]
fn idle_watchers_share_one_round_at_the_beat() {
    let (mut world, since) = quiet();
    world.sent.clear();
    let mut reads = Vec::new();
    for _ in 0..30 {
        reads.push(watching(&mut world, "in/", since));
        world.start(MEMBER, reads.last().unwrap());
        world.run_busy(ms(50));
    }
    assert!(reads.iter().all(|read| !world.replies.contains_key(&read.tag)));
    world.run(WATCH_BEAT - ms(1400));
    assert!(reads.iter().all(|read| world.replies.contains_key(&read.tag)));
    assert!(reads.iter().all(|read| page(&mut world, read).0.files.is_empty()));
    let is_attest = |message: &Message| matches!(message, Message::Consensus(ToConsensus::Attest { .. }));
    assert_eq!(world.sent.iter().filter(|(from, _, it)| *from == MEMBER && is_attest(it)).count(), 4);
}

#[test]
fn a_change_ends_the_wait_of_its_watchers_only() {
    let (mut world, since) = quiet();
    let reads = ["a/", "b/"].map(|folder| watching(&mut world, folder, since));
    reads.iter().for_each(|read| world.start(MEMBER, read));
    world.run(ms(300));
    world.save("a/file", b"news");
    world.run(ms(100));
    assert_eq!(reads.each_ref().map(|read| world.replies.contains_key(&read.tag)), [true, false]);
    assert_eq!(page(&mut world, &reads[0]).0.files.len(), 1);
}

#[test]
fn the_time_of_a_denial_tells_a_stranger_of_no_change() {
    let (mut world, since) = quiet();
    let read = Read { delegation: world.delegation(&key("stranger", 0)), ..watching(&mut world, "", since) };
    world.start(MEMBER, &read);
    world.run(ms(100));
    assert!(matches!(world.replies.get(&read.tag), Some(Reply::Denied { .. })));
}
