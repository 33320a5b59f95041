//! What readers get.

use std::collections::BTreeSet;

use keel_machine::{Event, Link, Notice};
use keel_proof::content::ChunkId;
use keel_proof::*;
use keel_wire::consensus::ToConsensus;
use keel_wire::reads::{Held, Purpose, Read, Span, ToMirror, ToReads};
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Message, Tag};

use crate::ring::key;
use crate::world::{HOME, MEMBERLESS, Meddler, RING, World, between_mirrors, ms};

fn with_file(secondaries_per_site: u32) -> World {
    let mut world = World::new(secondaries_per_site);
    world.save("a", b"first");
    world.run(ms(200));
    world
}

fn chunk(world: &World, bytes: &[u8]) -> ChunkId {
    ChunkId { project: world.project, hash: Hash::of_bytes(bytes) }
}

#[test]
fn members_and_followers_serve_and_other_primaries_do_not() {
    let mut world = with_file(2);
    world.save("empty", b"");
    world.run(ms(200));
    for server in [ServerId(0), world.ranked(HOME)[0], world.ranked(MEMBERLESS)[0]] {
        assert_eq!(world.cat(server, "a"), b"first");
        assert_eq!(world.cat(server, "empty"), b"");
    }
    let read = world.reading("a");
    assert!(matches!(world.read(ServerId(4), &read), Reply::Declined(Declined::NotHere(_))));
    assert!(world.blamed().is_empty());
}

#[test]
fn a_stranger_is_denied_with_no_proof_and_a_borrowed_delegation_is_refused() {
    let mut world = with_file(1);
    let (server, stranger) = (world.ranked(HOME)[0], key("stranger", 0));
    let file = world.fresh_reading("a").query;
    let standing = Query::Standing(file.key().unwrap(), stranger.public());
    for query in [file, standing, Query::Right(world.project, stranger.public())] {
        let read = Read { delegation: world.delegation(&stranger), query, ..world.fresh_reading("a") };
        let Reply::Denied { answer, freshness } = world.read(server, &read) else { panic!("not denied") };
        world.verify(&read, answer.clone(), freshness);
        assert!(answer.proof.0.is_empty(), "{:?}", read.query);
    }

    let delegation = Delegation::new(&key("owner", 0), world.directory.cluster, &key("link", 1).public());
    let read = Read { delegation, ..world.reading("a") };
    assert!(matches!(world.read(server, &read), Reply::Declined(Declined::Invalid(..))));
}

#[test]
fn a_chunk_goes_only_to_a_reader_of_its_project_and_by_its_own_ring() {
    let mut world = with_file(1);
    let (chunk, span) = (chunk(&world, b"first"), Span { start: 0, end: u64::MAX });
    let mut read = |tag, user, ring| {
        let (tag, delegation) = (Tag(tag), world.delegation(&key(user, 0)));
        world.ask(ServerId(0), ToReads::ReadChunk { tag, delegation, ring, chunk, span, place: None });
        world.reply(tag)
    };
    assert!(matches!(read(1, "owner", RING), Reply::Slice(_)));
    assert!(matches!(read(2, "stranger", RING), Reply::Denied { answer, .. } if answer.proof.0.is_empty()));
    assert!(matches!(read(3, "stranger", RingId::CATALOG), Reply::Declined(Declined::NotHere(_))));
}

#[test]
fn a_read_waits_briefly_for_its_floor() {
    let mut world = with_file(1);
    let server = world.ranked(MEMBERLESS)[0];
    world.save("a", b"second");
    let read = Read { floor: keel_wire::reads::Floor::at(world.ring.height()), ..world.reading("a") };
    world.start(server, &read);
    assert_eq!(world.bytes(&read), b"second");

    let read = Read { floor: keel_wire::reads::Floor::at(Height(u64::MAX)), ..world.reading("a") };
    assert!(matches!(world.read(server, &read), Reply::Declined(Declined::Behind(Some(_)))));
}

/// Reads "a" for a client that holds this header. Returns the header that the answer is proved under.
fn header_after(
    world: &mut World,
    server: ServerId,
    held: (Epoch, Height),
    floor: Height,
) -> (Epoch, Height) {
    let (epoch, nodes) = (world.ring.epoch_chain.committee().epoch, Vec::new());
    let read = Read {
        epoch,
        floor: keel_wire::reads::Floor::at(floor),
        held: Held { header: Some(held), nodes },
        ..world.reading("a")
    };
    let Reply::Abridged { certificate, .. } = world.read(server, &read) else { panic!("no abridged answer") };
    certificate.map_or(held, |it| (it.header.epoch, it.header.height))
}

#[test]
fn a_client_is_sent_a_new_header_only_when_a_read_needs_it() {
    let mut world = with_file(1);
    let (server, mut held) = (world.ranked(HOME)[0], (Epoch(0), Height(0)));
    let mut read_after_saving = |path, to_the_floor, wait| {
        world.save(path, b"later");
        world.run(ms(wait));
        let newest = world.ring.height();
        held = header_after(&mut world, server, held, if to_the_floor { newest } else { Height(0) });
        newest.0 - held.1.0
    };
    let behind = [("b", false), ("b", false), ("a", false), ("a", false), ("b", false), ("b", true)]
        .map(|(path, to_the_floor)| read_after_saving(path, to_the_floor, 30));
    assert_eq!(behind, [0, 1, 0, 0, 1, 0]);
    assert_eq!(read_after_saving("b", false, 300), 0);
}

#[test]
fn a_client_is_not_answered_under_the_header_that_ended_an_epoch_once_the_next_has_one() {
    let mut world = with_file(1);
    let server = world.ranked(HOME)[0];
    world.rekey(ServerId(1));
    world.run(ms(30));
    let handover = header_after(&mut world, server, (Epoch(0), Height(0)), Height(0));
    assert_eq!(handover, (Epoch(0), world.ring.height()));
    world.save("b", b"later");
    world.run(ms(30));
    assert_eq!(header_after(&mut world, server, handover, Height(0)), (Epoch(1), world.ring.height()));

    // A client that has not heard of the next epoch needs the epoch change, whatever it holds.
    let held = Held { header: Some(handover), nodes: Vec::new() };
    let read = Read { epoch: Epoch(0), held, ..world.reading("a") };
    let Reply::Answer { answer, .. } = world.read(server, &read) else { panic!("no whole answer") };
    assert_eq!((answer.epoch_changes.len(), answer.certificate.header.height), (1, world.ring.height()));
}

#[test]
fn a_read_just_after_a_save_does_not_wait_out_the_members_pace() {
    let mut world = with_file(1);
    world.save("a", b"second");
    world.run(ms(1));
    world.save("a", b"third");
    let (read, began) = (
        Read { floor: keel_wire::reads::Floor::at(world.ring.height()), ..world.reading("a") },
        world.now().instant,
    );
    world.start(world.ranked(HOME)[0], &read);
    assert_eq!(world.bytes(&read), b"third");
    assert!(world.now().instant.since(began) < ms(10), "a few simulated hops within the site");
}

/// Reads 400 cold files, one each millisecond, and counts the chunks asked of the site's member and of others.
fn pulls_under(meddler: Meddler) -> [usize; 2] {
    let mut world = World::new(1);
    let saves = (0..400u32).map(|file| world.saving(&file.to_string(), &file.to_le_bytes())).collect();
    world.certify(saves);
    world.run(ms(200));
    world.meddler = meddler;
    let reads = Vec::from_iter((0..400).map(|file| world.reading(&file.to_string())));
    for read in &reads {
        world.start(world.ranked(HOME)[0], read);
        world.run(ms(1));
    }
    reads.iter().for_each(|read| drop(world.bytes(read)));
    let mut asked = [0; 2];
    for (_, to, message) in world.traffic() {
        if let ToMirror::FetchChunks(_, chunks) = message {
            asked[usize::from(to != ServerId(0))] += chunks.len();
        }
    }
    asked
}

#[test]
fn when_every_member_is_slow_few_pulls_are_sent_twice() {
    let slow = |message: &mut Message| matches!(between_mirrors(message), Some(ToMirror::Chunks(..)));
    let [near, far] =
        pulls_under(Box::new(move |_, _, message| Some(ms(if slow(message) { 140 } else { 0 }))));
    assert!(near == 400 && far < 100, "{near} and {far}");
}

/// The readers ask for 26 MB at once. A member's pacer starts at 12.5 MB a second.
#[test]
fn a_member_paces_the_content_that_a_secondary_pulls_for_its_readers() {
    let mut world = World::new(1);
    for files in Vec::from_iter(0..400u32).chunks(10) {
        let saves =
            files.iter().map(|file| world.saving(&file.to_string(), &file.to_le_bytes().repeat(16_000)));
        let saves = saves.collect();
        world.certify(saves);
    }
    world.run(ms(500));
    for file in 0..400 {
        let read = world.reading(&file.to_string());
        world.start(world.ranked(HOME)[0], &read);
    }
    world.run(ms(100));
    let sent = world.traffic().map(|(from, _, message)| match message {
        ToMirror::Chunks(_, chunks) if from == ServerId(0) => chunks.len(),
        _ => 0,
    });
    assert!((1..50).contains(&sent.sum::<usize>()));
}

#[test]
fn while_attestations_are_late_fresh_reads_share_fewer_rounds() {
    let mut world = with_file(1);
    let is_attested = |message: &Message| matches!(message, Message::Reads(ToReads::Attested { .. }));
    world.meddler = Box::new(move |_, _, message| Some(ms(if is_attested(message) { 1000 } else { 0 })));
    let mut reads = Vec::new();
    for _ in 0..300 {
        let read = world.fresh_reading("a");
        world.start(world.ranked(HOME)[0], &read);
        reads.push(read);
        world.run(ms(10));
    }
    reads.iter().for_each(|read| assert_eq!(world.bytes(read), b"first"));
    let rounds = world.sent.iter().filter_map(|(_, _, sent)| match sent {
        Message::Consensus(ToConsensus::Attest { nonce, .. }) => Some(*nonce),
        _ => None,
    });
    assert!(BTreeSet::from_iter(rounds).len() < 50);
}

#[test]
fn a_member_that_drops_half_of_the_pulls_is_soon_passed_over() {
    let mut answers = 0;
    let [near, _] = pulls_under(Box::new(move |from, _, message| {
        let content = from == ServerId(0) && matches!(between_mirrors(message), Some(ToMirror::Chunks(..)));
        answers += u32::from(content);
        (!content || answers % 2 == 0).then_some(ms(0))
    }));
    assert!(near < 250, "{near}");
}

#[test]
fn a_cold_file_crosses_to_a_site_once() {
    let mut world = World::new(4);
    let bytes: Vec<u8> = (0..200_000u32).map(|at| (at % 251) as u8).collect();
    world.save("a", &bytes);
    world.run(ms(200));
    let mut reads = Vec::new();
    for (start, server) in (0..40).zip(world.ranked(MEMBERLESS)[..2].iter().cycle()) {
        reads.push(Read { span: Some(Span { start, end: start + 100 }), ..world.reading("a") });
        world.start(*server, &reads[start as usize]);
        world.run(ms(3));
    }
    for (start, read) in reads.iter().enumerate() {
        assert_eq!(world.bytes(read), bytes[start..start + 100]);
    }
    let from_members =
        world.traffic().filter(|(from, _, sent)| from.0 < 5 && matches!(sent, ToMirror::Chunks(..)));
    assert_eq!(from_members.count(), 1);
}

#[test]
fn content_comes_from_another_member_when_one_lies_and_one_is_silent() {
    let mut world = with_file(1);
    world.meddler = Box::new(|from, _, message| {
        if let Some(ToMirror::Chunks(_, chunks)) = between_mirrors(message) {
            match from.0 {
                0 => chunks[0].1 = Some(b"forged".to_vec().into()),
                1 => return None,
                _ => {}
            }
        }
        Some(ms(0))
    });
    assert_eq!(world.cat(world.ranked(HOME)[0], "a"), b"first");
    assert_eq!(world.blamed(), [ServerId(0)].into());
}

#[test]
fn a_member_that_lost_a_chunk_fetches_it_and_tells_its_chunks_part() {
    let mut world = with_file(1);
    let lost = chunk(&world, b"first");
    world.disks[&ServerId(0)].chunks.lock().unwrap().clear();
    assert_eq!(world.cat(world.ranked(HOME)[0], "a"), b"first");
    assert!(matches!(world.told[..], [.., (ServerId(0), Event::Lacking(RING, told))] if told == lost));

    world.disks.values().for_each(|disk| disk.chunks.lock().unwrap().clear());
    let read = world.reading("a");
    assert_eq!(world.read(world.ranked(HOME)[0], &read), Reply::Declined(Declined::NoContent));
}

#[test]
fn fresh_reads_share_only_rounds_that_begin_after_them() {
    let mut world = with_file(1);
    let (server, mut reads) = (world.ranked(MEMBERLESS)[0], Vec::new());
    for version in 0..50u8 {
        world.save("a", &[version]);
        for _ in 0..4 {
            let read = world.fresh_reading("a");
            world.start(server, &read);
            reads.push((version, read));
        }
        world.run(ms(2));
    }
    for (saved, read) in reads {
        assert!(world.bytes(&read)[0] >= saved);
    }
    let asked = world
        .sent
        .iter()
        .filter(|(_, to, sent)| to.0 == 0 && matches!(sent, Message::Consensus(ToConsensus::Attest { .. })));
    assert!(asked.count() <= 11);
}

#[test]
fn a_fresh_read_waits_for_a_slow_feed_and_leaves_out_a_member_that_attests_too_high() {
    let mut world = with_file(1);
    world.attesting.insert(ServerId(0), Position { view: View(9), height: Height(0) });
    world.meddler =
        Box::new(|_, _, message| Some(ms(if between_mirrors(message).is_some() { 300 } else { 0 })));
    world.save("a", b"second");
    let read = world.fresh_reading("a");
    world.start(world.ranked(HOME)[0], &read);
    assert_eq!(world.bytes(&read), b"second");
}

#[test]
fn far_from_any_member_a_fresh_read_pulls_its_content_during_its_round() {
    let mut world = with_file(1);
    let (read, began) = (world.fresh_reading("a"), world.now().instant);
    world.start(world.ranked(MEMBERLESS)[0], &read);
    assert_eq!(world.bytes(&read), b"first");
    assert!(world.now().instant.since(began) < ms(90), "one simulated round trip, not two");
}

#[test]
fn a_forged_attestation_is_left_out() {
    let mut world = with_file(1);
    world.meddler = Box::new(|from, _, message| {
        if let (ServerId(0), Message::Reads(ToReads::Attested { attestation, .. })) = (from, message) {
            attestation.position = Position::default();
        }
        Some(ms(0))
    });
    let read = world.fresh_reading("a");
    world.start(world.ranked(HOME)[0], &read);
    assert_eq!(world.bytes(&read), b"first");
    assert_eq!(world.blamed(), [ServerId(0)].into());
}

#[test]
fn a_fresh_read_outlives_a_loss_and_a_handover_but_not_the_quorum() {
    let mut world = with_file(1);
    let server = world.ranked(HOME)[0];
    world.silence(&[ServerId(1), ServerId(2)]);
    let read = world.fresh_reading("a");
    assert_eq!(world.read(server, &read), Reply::Declined(Declined::NoQuorum));

    let read = world.fresh_reading("a");
    world.start(server, &read);
    world.run(ms(100));
    world.rekey(ServerId(3));
    world.save("a", b"second");
    world.silence(&[]);
    assert_eq!(world.bytes(&read), b"second");
}

#[test]
fn a_header_that_a_new_view_certifies_again_reaches_followers() {
    let mut world = with_file(1);
    let height = world.ring.height();
    world.ring.view = View(1);
    let event = Event::Certified { snapshot: world.ring.sign(), blocks: Vec::new() };
    world.tell_all(world.ring.members(), &event);
    let read = world.fresh_reading("a");
    world.start(world.ranked(HOME)[0], &read);
    assert_eq!(world.bytes(&read), b"first");
    assert_eq!(world.ring.height(), height);
}

#[test]
fn one_message_makes_a_source_read_only_a_few_chunks() {
    let mut world = World::new(1);
    world.save("a", b"one");
    world.run(ms(200));
    world.meddler = Box::new(|_, _, message| {
        if let Some(ToMirror::FetchChunks(_, chunks)) = between_mirrors(message) {
            *chunks = vec![chunks[0]; 1000];
        }
        Some(ms(0))
    });
    assert_eq!(world.cat(world.ranked(HOME)[0], "a"), b"one");
    let carried =
        |(.., sent): (_, _, &ToMirror)| if let ToMirror::Chunks(_, sent) = sent { sent.len() } else { 0 };
    assert_eq!(world.traffic().map(carried).sum::<usize>(), 8);
}

#[test]
fn one_reader_cannot_take_every_place_for_reads_that_wait() {
    let mut world = with_file(1);
    let (server, link) = (world.ranked(HOME)[0], Link { number: 1, key: key("link", 1).public() });
    let delegation = Delegation::new(&key("flooder", 0), world.directory.cluster, &link.key);
    let endless =
        Read { delegation, floor: keel_wire::reads::Floor::at(Height(u64::MAX)), ..world.reading("a") };
    for number in 0..20_000 {
        let read = Read { tag: Tag(1_000_000 + number), ..endless.clone() };
        world.ask_over(link, server, ToReads::Read(Box::new(read)));
    }
    let read = world.fresh_reading("a");
    let reply = world.read(server, &read);
    assert!(!matches!(reply, Reply::Declined(Declined::Busy)), "the owner's fresh read was refused");
    assert_eq!(world.bytes(&read), b"first");
}

/// Any primary may be about to join any ring. So a project that is not private is no secret from a listed server.
#[test]
fn any_listed_primary_can_fetch_a_projects_stored_content() {
    let mut world = with_file(1);
    let (outsider, chunk) = (ServerId(4), chunk(&world, b"first"));
    assert!(!world.ring.members().contains(&outsider));
    let message = ToMirror::FetchChunks(Purpose::Read, vec![chunk]);
    world.send(outsider, ServerId(0), Message::Reads(ToReads::Mirror { ring: RING, message }), ms(0));
    world.run(ms(1000));
    let has_bytes = |sent: &ToMirror| matches!(sent, ToMirror::Chunks(_, chunks) if chunks.iter().any(|(_, bytes)| bytes.is_some()));
    let was_sent = world.traffic().any(|(_, to, sent)| to == outsider && has_bytes(sent));
    assert!(was_sent);
}

#[test]
fn an_enrolled_user_is_known_by_her_introduction_though_she_has_no_right() {
    let mut world = with_file(1);
    let [enrolled, revoked, stranger] = ["enrolled", "revoked", "stranger"].map(|name| key(name, 0));
    for (user, name, revoked) in [(&enrolled, "una", false), (&revoked, "rev", true)] {
        let user = catalog::User { key: user.public(), name: name.into(), revoked };
        world.publish(catalog::Record::User(user));
    }
    world.run(ms(1000));
    let borrowed = Delegation::new(&enrolled, world.directory.cluster, &key("link", 1).public());
    let [enrolled, revoked, stranger] = [enrolled, revoked, stranger].map(|user| world.delegation(&user));
    // The last server has no seat in the ring, and cannot answer.
    for server in [ServerId(0), world.ranked(HOME)[0], ServerId(4)] {
        for (delegation, is_known) in
            [(enrolled, true), (revoked, false), (stranger, false), (borrowed, false)]
        {
            let query = Query::Right(world.project, delegation.user);
            let read = Read { delegation, query, span: None, ..world.reading("") };
            world.notices.clear();
            world.read(server, &read);
            let is_recognised = |(_, notice): &_| matches!(notice, &Notice::Recognised { .. });
            assert_eq!(world.notices.iter().any(is_recognised), is_known, "at {server}");
        }
    }
}

#[test]
fn an_idle_server_finds_the_last_revocation_of_a_long_log_soon_after_a_restart() {
    let mut world = with_file(1);
    let keys = Vec::from_iter((0..4000).map(|number| key("revoked", number).public()));
    for &key in &keys {
        world.publish(catalog::Record::User(catalog::User { key, name: "rev".into(), revoked: true }));
    }
    world.run(ms(5000));
    let server = world.ranked(HOME)[0];
    world.notices.clear();
    world.restart(server);
    world.run(ms(1000));
    let found = world.notices.iter().filter_map(|(at, notice)| match notice {
        Notice::Revoked(keys) if *at == server => Some(keys.clone()),
        _ => None,
    });
    let found = Vec::from_iter(found.flatten());
    assert!(found == keys, "it has found {} of them", found.len());
}

/// A link is closed after a minute without use, and a fresh read that has to open the links takes five round trips.
#[test]
fn only_a_secondary_that_stands_in_for_a_member_keeps_its_links_to_the_members_open() {
    let mut world = with_file(4);
    for time in [1000, 50_000, 50_000] {
        world.run(ms(time));
        let is_attest =
            |sent: &_| matches!(sent, &Message::Consensus(ToConsensus::Attest { ring: RING, .. }));
        let attests = std::mem::take(&mut world.sent).into_iter().filter(|sent| is_attest(&sent.2));
        let expected = world.ring.members().into_iter().map(|member| (world.ranked(MEMBERLESS)[0], member));
        assert_eq!(Vec::from_iter(attests.map(|(from, to, _)| (from, to))), Vec::from_iter(expected));
    }
}

#[test]
fn a_fresh_read_at_a_secondary_does_not_wait_out_the_members_pace() {
    let mut world = with_file(1);
    for round in 0..10u8 {
        // The members attest a save that is certified only as their attestations arrive, just after a push.
        let position = Position { view: View(0), height: world.ring.height().next().next() };
        world.attesting.extend(world.ring.members().into_iter().map(|member| (member, position)));
        let (read, began) = (world.fresh_reading("a"), world.now().instant);
        world.start(world.ranked(HOME)[0], &read);
        world.run(ms(58));
        world.save("b", &[round]);
        world.run(ms(1));
        world.save("a", &[round]);
        world.bytes(&read);
        assert!(world.now().instant.since(began) < ms(70), "one simulated round trip");
        world.run(ms(40));
    }
}

#[test]
fn a_member_whose_answers_keep_queueing_sends_its_readers_to_the_secondaries() {
    let mut world = with_file(1);
    world.save("large", &[7; 64_000]);
    let mut read_for = |each_ms, time_ms| {
        for _ in 0..time_ms / each_ms {
            let read = world.fresh_reading("large");
            world.start(ServerId(0), &read);
            world.run(ms(each_ms));
        }
        world.crowded.contains(&ServerId(0))
    };
    assert_eq!([read_for(20, 1000), read_for(1, 1000)], [false, true]);
}
