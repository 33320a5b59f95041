//! Rule F6: whatever a server has voted to commit is set aside before it is dropped.

use keel_admin::LastCopies;
use keel_machine::RareEvent;
use keel_proof::{Blob, Outcome, ServerId, VersionNumber};
use keel_sim::{Ask, Node, Sim};
use keel_wire::Message;
use keel_wire::reads::ToReads;

use crate::recoveries::{is_commit, recover, save_known_only_to_its_user};
use crate::{JOB, cluster, save, secs, servers};

fn bytes_of(sim: &Sim, number: VersionNumber) -> Blob {
    let call = sim.history.calls.iter().rfind(|call| call.outcome() == Some(Outcome::Saved(number)));
    let Ask::Save(_, bytes, _) = &call.unwrap().ask else { unreachable!() };
    bytes.clone()
}

#[track_caller]
fn assert_set_aside(sim: &Sim, keepers: &[ServerId], number: VersionNumber, bytes: &Blob) {
    for server in keepers {
        let kept = sim.set_aside(*server, &sim.file("file"), number);
        assert!(kept.as_ref() == Some(bytes), "s{server} has not set the save aside");
    }
}

fn last_copies(sim: &mut Sim, leaver: ServerId) -> Option<LastCopies> {
    let job = sim.operate(async move |operator| operator.last_copies(&[leaver]).await);
    sim.finish(&job, JOB).unwrap().pop().map(|(_, copies)| copies)
}

#[test]
fn signers_that_come_back_after_a_recovery_set_aside_a_save_that_was_final_at_none() {
    let mut sim = cluster(1, 1..4);
    let (number, signers) = save_known_only_to_its_user(&mut sim, 100);
    let bytes = bytes_of(&sim, number);
    sim.run_for(secs(2));
    recover(&mut sim, &signers).unwrap();
    assert_eq!(last_copies(&mut sim, signers[0]), Some(LastCopies::NotSetAside));
    // One at a time, so that they make no certificate among themselves.
    for server in &signers {
        sim.start(*server);
        sim.run_for(secs(10));
    }
    assert!(sim.holds_nothing_of(signers[0], sim.projects[0]));
    assert_set_aside(&sim, &signers, number, &bytes);
    assert_eq!(last_copies(&mut sim, signers[0]), Some(LastCopies::SetAside));
}

#[test]
fn the_saves_of_a_child_ring_are_set_aside_if_a_recovery_drops_its_split() {
    let (mut sim, lost) = (cluster(1, 1..4), servers(1..4));
    let kept = save(&mut sim, 1, 100);
    sim.run_for(secs(2));
    sim.isolate(&[0, 4, 5].map(|id| Node::Server(ServerId(id))));
    let before = save(&mut sim, 1, 100);
    crate::leavers::split_at(&mut sim, "a");
    let dropped = [before, save(&mut sim, 1, 100)].map(|number| (number, bytes_of(&sim, number)));
    sim.run_for(secs(2));
    lost.iter().for_each(|server| sim.cut_power(*server));
    sim.reconnect();
    recover(&mut sim, &lost).unwrap();
    lost.iter().for_each(|server| sim.start(*server));
    sim.run_for(secs(20));
    dropped.iter().for_each(|(number, bytes)| assert_set_aside(&sim, &lost, *number, bytes));
    assert_eq!(sim.set_aside(lost[0], &sim.file("file"), kept), None);
}

/// Two signers are put back, and go on with the member that missed the save. No order shows where the histories part.
#[test]
fn a_signer_sets_aside_a_save_that_was_not_final_when_restored_members_went_on_without_it() {
    for (away, is_replaced) in [(20, true), (10, false), (100, false)] {
        let mut sim = cluster(1, [0]);
        sim.run_for(secs(3));
        let is_followed = |to, it: &Message| {
            matches!((to, it), (Node::Server(ServerId(4..)), Message::Reads(ToReads::Mirror { .. })))
        };
        sim.lose(move |_, to, message| is_followed(to, message));
        sim.run_for(secs(1));
        sim.kill(ServerId(3));
        sim.run_for(secs(1));
        let backups = [1, 2].map(|id| sim.back_up(ServerId(id)));
        sim.lose(move |_, to, message| is_followed(to, message) || is_commit(message));
        let number = save(&mut sim, 3, 100);
        let bytes = bytes_of(&sim, number);
        sim.cut_power(ServerId(0));
        backups.iter().for_each(|backup| sim.roll_back(backup));
        sim.run_for(secs(1));
        sim.reconnect();
        servers(1..4).into_iter().for_each(|server| sim.start(server));
        sim.run_for(secs(away));
        assert_eq!(save(&mut sim, 2, 100), number);
        if is_replaced {
            crate::replace(&mut sim, servers([0]));
        }
        sim.start(ServerId(0));
        sim.run_for(secs(30));
        assert_eq!(sim.rare.contains_key(&RareEvent::LeftRing), is_replaced);
        assert_set_aside(&sim, &[ServerId(0)], number, &bytes);
    }
}
