//! The load on any one server does not grow with the cluster.

use std::collections::{BTreeMap, BTreeSet};

use keel_proof::{RingId, ServerId};
use keel_wire::Message;
use keel_wire::reads::ToReads;

use crate::world::{HOME, RING, World, ms};

/// For each server, the others that it sent to, or was sent to by, about these rings.
fn peers(world: &World, about: impl Fn(RingId) -> bool) -> BTreeMap<ServerId, BTreeSet<ServerId>> {
    let mut peers = BTreeMap::<_, BTreeSet<_>>::new();
    for (from, to, message) in &world.sent {
        if matches!(message, Message::Reads(ToReads::Mirror { ring, .. }) if about(*ring)) {
            peers.entry(*from).or_default().insert(*to);
            peers.entry(*to).or_default().insert(*from);
        }
    }
    peers
}

/// Only the catalog and one ring of this world ever certify a header, so the followers of all other rings keep
/// probing for one.
fn most_peers_while_rings_are_silent(primaries_per_site: u32) -> usize {
    let mut world = World::with_primaries(primaries_per_site, 3 * primaries_per_site);
    world.run(ms(15_000));
    peers(&world, |ring| ring != RingId::CATALOG).values().map(BTreeSet::len).max().unwrap()
}

#[test]
fn followers_of_silent_rings_do_not_call_on_every_primary() {
    let (small, large) = (most_peers_while_rings_are_silent(8), most_peers_while_rings_are_silent(24));
    assert!(large < small * 3 / 2, "{small} peers, and {large} in a cluster three times the size");
}

#[test]
fn few_ask_the_catalogs_members_when_all_start_at_once() {
    let mut world = World::new(90);
    world.run(ms(3000));
    let peers = peers(&world, |ring| ring == RingId::CATALOG);
    assert_eq!(peers.len(), world.directory.servers.len());
    let most = peers.values().map(BTreeSet::len).max().unwrap();
    assert!(most < 128, "one server of {} had {most} peers", peers.len());
}

// Known issue K44.
#[test]
#[should_panic(expected = "primaries were not asked")]
fn a_follower_soon_asks_every_primary_that_its_ring_could_have_moved_to() {
    let mut world = World::with_primaries(12, 1);
    let (members, follower) = (world.ring.members(), world.ranked(HOME)[0]);
    world.silence(&members);
    world.run(ms(30_000));
    let asked = peers(&world, |ring| ring == RING).remove(&follower).unwrap();
    let unasked = world.directory.primaries().filter(|primary| !asked.contains(&primary.id)).count();
    assert!(unasked < members.len(), "{unasked} primaries were not asked");
}
