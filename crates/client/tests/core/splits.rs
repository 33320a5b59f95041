//! Reads of the file "a", which goes to the offshoot when the ring splits there.

use std::sync::Arc;

use keel_client::core::{Done, Floor, Output};
use keel_client::{Error, Recency};
use keel_proof::catalog::{Announcement, Record};
use keel_proof::*;
use keel_wire::Message;
use keel_wire::reply::{Declined, Reply};
use keel_wire::tree::ToTree;

use crate::reads::{PLAIN, honest};
use crate::ring::{HOME, Ring, START, owner};
use crate::stage::Stage;

fn successions(ring: &Ring) -> Vec<Succession> {
    ring.lineage.since(Epoch(0)).to_vec()
}

#[test]
fn a_fresh_read_that_meets_a_split_asks_again_in_the_offshoot() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let old = ring.save("a", b"one");
    let mut offshoot = ring.split("a");
    let new = offshoot.save("a", b"two");

    let (server, first) = stage.read(&ring, Recency::Fresh);
    stage.reply(server, Reply::Declined(Declined::NotHere(successions(&ring))));
    let Some((server, Message::Tree(ToTree::Read(again)))) = stage.sent().pop() else { panic!("no read") };
    assert_eq!(again.ring, offshoot.lineage.ring());
    assert_ne!(again.nonce, first.nonce);

    // The old ring's late answer is neither believed nor held against it.
    stage.reply(server, honest(&old, &first, b"one"));
    assert!(stage.result().is_none() && stage.liars().is_empty());
    let mut out = Vec::new();
    stage.core.receive(stage.now, server, again.tag, honest(&new, &again, b"two"), &mut out);
    assert!(matches!(out[..], [Output::Finished(tag, Ok(Done::Read(_)))] if tag == stage.tag));
}

#[test]
fn a_floor_in_an_unknown_offshoot_makes_the_read_fresh() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    assert_eq!(stage.read(&ring, PLAIN).1.nonce, None);
    let offshoot = ring.split("a").lineage.ring();
    stage.session.raise(offshoot, Floor { epoch: Epoch(1), height: Height(9) });
    assert_ne!(stage.read(&ring, PLAIN).1.nonce, None);
}

#[test]
fn the_catalog_undoes_a_split_that_was_made_with_stolen_keys() {
    let mut ring = Ring::new();
    let (mut stage, mut thief, id) = (Stage::new(&ring, HOME, owner()), ring.fork(), ring.lineage.ring());
    let forged = thief.split("a").lineage.ring();
    stage.core.knowledge().follow(id, &successions(&thief)).unwrap();
    assert_eq!(stage.core.knowledge().ring_of(&ring.key("a")).unwrap(), forged);

    ring.hand_over();
    let (mut directory, committee) = ((*ring.directory).clone(), (**ring.lineage.committee()).clone());
    directory.amend(Record::Announcement(Announcement { committee, cuts: Vec::new() }));
    stage.core.knowledge().amend(Arc::new(directory));
    assert_eq!(stage.core.knowledge().ring_of(&ring.key("a")).unwrap(), id);
}

#[test]
fn a_user_is_told_in_the_offshoot_of_what_its_parent_lost() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    ring.save("a", b"one");
    let lost = ring.fork().save("a", b"two");
    let (server, read) = stage.read(&ring, PLAIN);
    stage.reply(server, honest(&lost, &read, b"two"));

    ring.recover();
    let kept = ring.split("a").certify(START, None);
    stage.core.knowledge().follow(ring.lineage.ring(), &successions(&ring)).unwrap();
    let (server, read) = stage.read(&ring, PLAIN);
    stage.reply(server, honest(&kept, &read, b"one"));
    assert!(matches!(stage.result(), Some(Err(Error::Rewound { .. }))));
}
