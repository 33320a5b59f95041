//! Rule R5: a caller that the directory does not list shows a layout.

use std::sync::Arc;

use keel_machine::*;
use keel_proof::catalog::Record;
use keel_proof::*;
use keel_reads::ReadServer;
use keel_wire::Message;
use keel_wire::reads::ToReads;

use crate::ring::key;
use crate::world::{World, ms};

const ME: ServerId = ServerId(0);

fn secondary(id: u32, identity: u64) -> Server {
    let (name, identity) = (identity.to_string(), key("identity", identity).public());
    Server {
        id: ServerId(id),
        name,
        site: SiteId(0),
        role: Role::Secondary,
        address: "new:1".into(),
        identity,
    }
}

fn catalog(world: &World) -> Snapshot {
    world.catalog.snapshot.clone().unwrap()
}

fn publish(world: &mut World, record: Record) -> Snapshot {
    world.publish(record);
    catalog(world)
}

fn later(world: &mut World, blocks: usize) -> Snapshot {
    (0..blocks).for_each(|_| _ = world.catalog.certify(world.now().time, Vec::new()));
    catalog(world)
}

fn proof_of(Snapshot { epoch_chain, certificate, state }: &Snapshot) -> LayoutProof {
    ProvenLayout::from_state(epoch_chain.clone(), certificate, state).unwrap().proof()
}

pub fn context(world: &World) -> Context {
    Context {
        me: ME,
        identity: key("identity", 0),
        directory: Arc::clone(&world.directory),
        verifier: Verifier::default(),
        disk: world.disks[&ME].clone(),
        uplink: Default::default(),
        entropy: Hash::default(),
        sign_time: ms(0),
        sync_time: ms(0),
    }
}

/// Whether a primary with this copy of the catalog lists the caller once it is shown the proof. If not, nothing changes.
fn lets_in(world: &World, ours: &Snapshot, caller: &Server, proof: LayoutProof) -> bool {
    lets_in_after(world, &[ours], caller, proof)
}

fn lets_in_after(world: &World, states: &[&Snapshot], caller: &Server, proof: LayoutProof) -> bool {
    let (mut server, mut out) =
        (ReadServer::new(context(world), &Recovered::default(), world.now()), Vec::new());
    for &ours in states {
        let certified = Event::Certified { snapshot: ours.clone(), blocks: Vec::new() };
        server.handle(world.now(), Input::Event(certified), &mut Vec::new());
        server.poll(world.now(), &mut Vec::new());
    }
    let from = Peer::Client(Link { number: 0, key: caller.identity });
    server.handle(
        world.now(),
        Input::Message(from, Message::Reads(ToReads::ShowLayout(proof.into()))),
        &mut out,
    );
    let lists = |action: &Action| matches!(action, Action::Tell(_, Event::Directory(it)) if it.servers.get(&caller.id) == Some(caller));
    assert!(out.iter().all(lists));
    !out.is_empty()
}

#[test]
fn r5_only_a_whole_certified_layout_that_lists_the_caller_lets_it_in() {
    let (mut world, new) = (World::new(0), secondary(50, 50));
    let (old, listing) = (catalog(&world), publish(&mut world, Record::Server(new.clone())));
    assert!(lets_in(&world, &old, &new, proof_of(&listing)));
    assert!(!lets_in(&world, &old, &secondary(50, 51), proof_of(&listing)));
    assert!(!lets_in(&world, &old, &new, LayoutProof { pages: Vec::new(), ..proof_of(&listing) }));
    let mut short = proof_of(&listing);
    Arc::make_mut(&mut short.pages[0].0.0).votes.truncate(2);
    assert!(!lets_in(&world, &old, &new, short));
}

#[test]
fn r5_a_retired_epoch_lists_nobody() {
    let ([mut ours, mut forged], new) = ([0, 0].map(World::new), secondary(50, 50));
    let old = catalog(&ours);
    ours.catalog.recover(ours.catalog.last.clone());
    let recovered = later(&mut ours, 1);
    let mut proof = proof_of(&publish(&mut forged, Record::Server(new.clone())));
    assert!(!lets_in(&ours, &recovered, &new, proof.clone()));
    proof.epoch_changes = recovered.epoch_chain.since(Epoch(0)).to_vec();
    assert!(!lets_in(&ours, &old, &new, proof));
}

#[test]
fn r5_a_lost_history_that_ours_has_passed_lists_nobody() {
    let ([mut ours, mut lost], new) = ([0, 0].map(World::new), secondary(50, 50));
    let (passed, listing) = (later(&mut ours, 5), publish(&mut lost, Record::Server(new.clone())));
    assert!(!lets_in(&ours, &passed, &new, proof_of(&listing)));
}

#[test]
fn r5_nor_does_one_that_is_newer_than_our_last_change_of_layout() {
    let ([mut ours, mut lost], new) = ([0, 0].map(World::new), secondary(50, 50));
    let (changed, passed) = (publish(&mut ours, Record::Server(secondary(60, 60))), later(&mut ours, 5));
    later(&mut lost, 2);
    let listing = publish(&mut lost, Record::Server(new.clone()));
    assert!(lets_in_after(&ours, &[&changed], &new, proof_of(&listing)));
    assert!(!lets_in_after(&ours, &[&changed, &passed], &new, proof_of(&listing)));
}

#[test]
fn a_member_learns_of_servers_from_its_stored_catalog_before_that_is_current() {
    let (mut world, new, mut out) = (World::new(0), secondary(50, 50), Vec::new());
    let snapshots = vec![publish(&mut world, Record::Server(new.clone()))];
    let mut server =
        ReadServer::new(context(&world), &Recovered { snapshots, ..Default::default() }, world.now());
    server.poll(world.now(), &mut out);
    assert!(out.iter().any(
        |it| matches!(it, Action::Tell(_, Event::Directory(it)) if it.servers.get(&new.id) == Some(&new))
    ));
}

#[test]
fn r5_a_longer_lost_history_takes_no_id_and_brings_back_no_removed_server() {
    let (first, second) = (secondary(50, 50), secondary(50, 51));
    let longer = |server: &Server| {
        let mut lost = World::new(0);
        lost.publish(Record::Server(server.clone()));
        proof_of(&later(&mut lost, 9))
    };
    let mut ours = World::new(0);
    let listing = publish(&mut ours, Record::Server(first.clone()));
    assert!(!lets_in(&ours, &listing, &second, longer(&second)));

    let removal = Command::Publish(vec![(VersionNumber(1), Record::Departure(first.clone()))]);
    let order = Order::new(ours.directory.cluster, removal).signed_by(&key("administrator", 0));
    let entry =
        ours.entry(&key("administrator", 0), Key::new(ProjectId::CATALOG, ""), Op::Order(order.into()));
    ours.catalog.certify(ours.now().time, vec![entry]);
    let removed = catalog(&ours);
    assert!(removed.state.layout().unwrap().contains(&Record::Departure(first.clone())));
    assert!(!lets_in(&ours, &removed, &first, proof_of(&listing)));
    assert!(!lets_in(&ours, &removed, &first, longer(&first)));
}
