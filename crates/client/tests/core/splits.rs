//! Reads of the file "a", which goes to the child ring when the ring splits there.

use std::sync::Arc;

use keel_client::Recency;
use keel_client::core::{Done, Floor, Operation, Output};
use keel_proof::catalog::{Announcement, Record};
use keel_proof::*;
use keel_wire::Message;
use keel_wire::reads::ToReads;
use keel_wire::reply::{Declined, Reply};

use crate::reads::{PLAIN, honest};
use crate::ring::{HOME, Ring, START, owner};
use crate::stage::Stage;

pub fn epoch_changes(ring: &Ring) -> Vec<EpochChange> {
    ring.epoch_chain.since(Epoch(0)).to_vec()
}

#[test]
fn a_fresh_read_that_meets_a_split_asks_again_in_the_child_ring() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let old = ring.save("a", b"one");
    let mut child_ring = ring.split("a");
    let new = child_ring.save("a", b"two");

    let (server, first) = stage.read(&ring, Recency::Fresh);
    stage.reply(server, Reply::Declined(Declined::NotHere(epoch_changes(&ring))));
    let Some((server, Message::Reads(ToReads::Read(again)))) = stage.sent().pop() else { panic!("no read") };
    assert_eq!(again.ring, child_ring.epoch_chain.ring());
    assert_ne!(again.nonce, first.nonce);

    // The old ring's late answer is neither believed nor held against it.
    stage.reply(server, honest(&old, &first, b"one"));
    assert!(stage.result().is_none() && stage.liars().is_empty());
    let mut out = Vec::new();
    stage.core.receive(stage.now, server, again.tag, honest(&new, &again, b"two"), &mut out);
    assert!(matches!(out[..], [Output::Finished(tag, Ok(Done::Read(_)))] if tag == stage.tag));
}

#[test]
fn a_floor_in_an_unknown_child_ring_counts_for_its_keys() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    ring.save("a", b"one");
    let mut undivided = ring.fork();
    let newer = ring.split("a").save("a", b"two");
    stage.session.raise(Floor::at(&newer.certificate.header));
    // Even a header that is high enough, and fresh by the keys of the epoch that has ended, is no answer.
    let old = (0..9).map(|_| undivided.certify(START, None)).last().unwrap();
    for recency in [PLAIN, Recency::Fresh] {
        let (server, read) = stage.read(&ring, recency);
        assert_eq!(read.floor.height, newer.certificate.header.height);
        stage.reply(server, honest(&old, &read, b"one"));
        assert!(stage.result().is_none());
    }
}

#[test]
fn the_catalog_undoes_a_split_that_was_made_with_stolen_keys() {
    let mut ring = Ring::new();
    let (mut stage, mut thief, id) = (Stage::new(&ring, HOME, owner()), ring.fork(), ring.epoch_chain.ring());
    let forged = thief.split("a").epoch_chain.ring();
    stage.core.cluster_view().follow(id, &epoch_changes(&thief)).unwrap();
    assert_eq!(stage.core.cluster_view().ring_of(&ring.key("a")).unwrap(), forged);

    ring.hand_over();
    let (mut directory, committee) = ((*ring.directory).clone(), (**ring.epoch_chain.committee()).clone());
    directory.amend(Record::Announcement(Box::new(Announcement { committee, cuts: Vec::new() })));
    stage.core.cluster_view().amend(Arc::new(directory));
    assert_eq!(stage.core.cluster_view().ring_of(&ring.key("a")).unwrap(), id);
}

/// The user's floor in the lower half is no higher than the split, so only the header's range gives the answer away.
#[test]
fn a_listing_from_before_a_split_is_refused_once_the_upper_half_is_known() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    ring.save("a", b"one");
    let (mut child_ring, undivided) = ring.split_and_certify("a");
    stage.core.cluster_view().follow(ring.epoch_chain.ring(), &epoch_changes(&ring)).unwrap();
    let newer = child_ring.save("a", b"two");
    let (server, read) = stage.read(&ring, PLAIN);
    stage.reply(server, honest(&newer, &read, b"two"));
    assert!(matches!(stage.result(), Some(Ok(_))));

    let query =
        Query::List { prefix: ring.key(""), from: String::new(), delimiter: None, deleted: false, limit: 9 };
    stage.start(Operation::Read { query, span: None, recency: PLAIN });
    let (server, read) = stage.asked();
    stage
        .reply(server, Reply::Answer { answer: undivided.answer(&read.query), freshness: None, slice: None });
    assert!(stage.result().is_none(), "it lists the first version of the file");
    let (server, read) = stage.asked();
    let answer = ring.certify(START, None).answer_about(&read.query, &read.floor.marks);
    stage.reply(server, Reply::Answer { answer, freshness: None, slice: None });
    assert!(matches!(stage.result(), Some(Ok(_))));
}

/// Rule F5. Those who hold the split's certificate and those who follow the order must be in the same two rings.
#[test]
fn an_order_completes_only_the_split_that_its_header_names() {
    let mut ring = Ring::new();
    let mut unaware = ring.fork();
    let (child_ring, split) = ring.split_and_certify("m");
    let (last, lower) = (&split.certificate.header, Committee::clone(ring.epoch_chain.committee()));
    let elsewhere =
        Committee { range: KeyRange { end: ring.key("t"), ..lower.range.clone() }, ..lower.clone() };
    assert!(unaware.follow_recovery(last.clone(), elsewhere).is_err());

    unaware.follow_recovery(last.clone(), lower).unwrap();
    assert_eq!(unaware.epoch_chain.committee(), ring.epoch_chain.committee());
    let ordered = unaware.epoch_chain.child_rings(Epoch(0)).next().unwrap();
    assert_eq!(ordered.committee(), child_ring.epoch_chain.committee());
}
