//! An upload that is under way while its ring changes members. The writer cannot send a chunk twice, as when it
//! reads from a pipe.

use keel_machine::RareEvent;
use keel_proof::content::{ChunkId, Content, split};
use keel_proof::{Condition, Delegation, Epoch, Metadata, Op, ServerId};
use keel_sim::{Ask, Node, Sim, key};
use keel_wire::chunks::{Step, ToChunks, Transfer, Uploader};
use keel_wire::{Message, Tag};

use crate::{RING, cluster, replace, saved, secs, servers};

const USER: usize = 1;

/// Puts the chunks of a large file on the ring's members, and saves nothing.
fn upload(sim: &mut Sim) -> Content {
    upload_to(sim, &sim.members(RING))
}

fn upload_to(sim: &mut Sim, members: &[ServerId]) -> Content {
    sim.run_for(secs(3));
    let (content, chunks) = split(sim.rng.bytes(3_000_000).into());
    let delegation =
        Delegation::new(&key("user", USER as u32), sim.directory.cluster, &key("link", USER as u32).public());
    let uploader =
        Uploader { tag: Tag(0), delegation, ring: RING, epoch: Epoch(0), project: sim.projects[0], file: 0 };
    for chunk in chunks {
        let put =
            Message::Chunks(ToChunks::Upload(uploader, Step::Put { bytes: chunk.bytes, relays: Vec::new() }));
        members.iter().for_each(|member| sim.inject_from_user(USER, *member, put.clone()));
    }
    sim.run_for(secs(2));
    content
}

#[track_caller]
fn finish(sim: &mut Sim, content: Content) {
    sim.confirm_epochs(USER);
    let op = Op::Save { condition: Condition::Always, content, metadata: Metadata::new() };
    let call = sim.ask(USER, Ask::Administer(sim.file("file"), op));
    saved(sim, call);
    assert_eq!(sim.check(), Ok(()));
}

fn lose_handoffs(sim: &mut Sim) {
    sim.lose(|_, _, message| {
        matches!(message, Message::Chunks(ToChunks::Member { message: Transfer::Take, .. }))
    });
}

#[test]
fn an_upload_outlives_all_the_members_that_took_it_while_a_successor_is_silent() {
    let mut sim = cluster(1, 0..4);
    let (content, silent) = (upload(&mut sim), Node::Server(sim.shape.spare(0)));
    sim.lose(move |from, _, message| {
        from == silent
            && matches!(message, Message::Chunks(ToChunks::Member { message: Transfer::Taken, .. }))
    });
    replace(&mut sim, servers(0..4));
    sim.run_for(secs(10));
    for leaver in servers(0..4) {
        assert!(sim.holds_nothing_of(leaver, sim.projects[0]));
        sim.kill(leaver);
    }
    finish(&mut sim, content);
}

#[test]
fn a_leaver_hands_off_an_upload_that_no_other_member_has() {
    let mut sim = cluster(1, [2]);
    let (content, joiner) = (upload_to(&mut sim, &servers([2])), Node::Server(sim.shape.spare(0)));
    // The joiner would get the upload as a newcomer.
    sim.lose(move |_, to, message| {
        to == joiner && matches!(message, Message::Chunks(ToChunks::Member { message: Transfer::Take, .. }))
    });
    replace(&mut sim, servers([2]));
    sim.run_for(secs(10));
    assert!(sim.holds_nothing_of(ServerId(2), sim.projects[0]));
    finish(&mut sim, content);
}

#[test]
fn members_fetch_an_upload_from_a_leaver_that_has_not_yet_handed_it_off() {
    let mut sim = cluster(1, 0..4);
    let content = upload(&mut sim);
    lose_handoffs(&mut sim);
    replace(&mut sim, servers(0..4));
    sim.run_for(secs(5));
    servers(1..4).into_iter().for_each(|leaver| sim.kill(leaver));
    finish(&mut sim, content);
}

#[test]
fn a_leaver_does_not_wait_for_ever_to_hand_an_upload_off() {
    let mut sim = cluster(1, [2]);
    upload(&mut sim);
    lose_handoffs(&mut sim);
    replace(&mut sim, servers([2]));
    assert!(sim.run_until(secs(70), |sim| sim.rare.contains_key(&RareEvent::DroppedUnfinishedUploads)));
    sim.run_for(secs(1));
    assert!(sim.holds_nothing_of(ServerId(2), sim.projects[0]));
}

#[test]
fn only_a_recent_member_can_hand_a_ring_an_upload() {
    let mut sim = cluster(1, [2]);
    let (stranger, member) = (sim.shape.spare(0), ServerId(1));
    let chunk = ChunkId { project: sim.projects[0], hash: Default::default() };
    sim.run_for(secs(3));
    sim.lose(|_, _, message| {
        assert!(!matches!(message, Message::Chunks(ToChunks::Member { message: Transfer::Want { .. }, .. })));
        false
    });
    let take = Message::Chunks(ToChunks::Member { ring: RING, chunk, message: Transfer::Take });
    sim.forge(stranger, Node::Server(member), take);
    sim.run_for(secs(1));
}
