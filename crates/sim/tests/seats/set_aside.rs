//! Rule F6: whatever a server has voted to commit is set aside before it is dropped.

use keel_admin::LastCopies;
use keel_client::Recency;
use keel_machine::RareEvent;
use keel_proof::{Blob, Condition, Hash, Op, Outcome, ServerId, Setting, VersionNumber};
use keel_sim::{Ask, Damage, Node, Sim, Told};
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember};
use keel_wire::reads::ToReads;

use crate::recoveries::{is_commit, recover, save_known_only_to_its_user};
use crate::{JOB, RING, cluster, save, secs, servers};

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

/// Only server 0 survives a split at this path that it has not heard of. Returns the others, and their saves.
fn drop_a_split(sim: &mut Sim, at: &str, saves: usize) -> (Vec<ServerId>, Vec<(VersionNumber, Blob)>) {
    let lost = Vec::from_iter(sim.members(RING).into_iter().filter(|it| *it != ServerId(0)));
    let others = sim.directory.servers.keys().filter(|it| !lost.contains(it));
    sim.isolate(&Vec::from_iter(others.map(|it| Node::Server(*it))));
    let mut numbers = vec![save(sim, 1, 100)];
    crate::leavers::split_at(sim, at);
    numbers.extend((0..saves).map(|_| save(sim, 1, 100)));
    sim.run_for(secs(12));
    lost.iter().for_each(|server| sim.cut_power(*server));
    sim.reconnect();
    recover(sim, &lost).unwrap();
    lost.iter().for_each(|server| sim.start(*server));
    sim.run_for(secs(20));
    (lost, numbers.into_iter().map(|number| (number, bytes_of(sim, number))).collect())
}

fn restart_primaries(sim: &mut Sim) {
    sim.shape.primaries().into_iter().for_each(|server| sim.kill(server));
    sim.run_for(secs(1));
    sim.shape.primaries().into_iter().for_each(|server| sim.start(server));
    sim.run_for(secs(10));
}

/// The dropped child ring may be higher than the new split, have other members, and still be in the checkpoint.
#[test]
fn a_child_ring_with_the_id_of_a_dropped_one_keeps_its_files_through_a_restart() {
    for (saves, moves_back, stalls) in
        [(1, true, false), (1, true, true), (400, true, false), (1, false, false)]
    {
        let mut sim = cluster(1, 1..4);
        let ask = Ask::Save(sim.file("old"), vec![7; 100].into(), Condition::Always);
        sim.call(2, ask);
        sim.run_for(secs(2));
        drop_a_split(&mut sim, "a", saves);
        if moves_back {
            let spares = sim.members(RING).into_iter().filter(|it| *it != ServerId(0));
            spares.for_each(|spare| crate::replace(&mut sim, vec![spare]));
        }
        let number = save(&mut sim, 2, 100);
        sim.run_for(secs(12));
        for server in sim.shape.primaries().into_iter().filter(|_| stalls) {
            sim.stall_checkpoints(server, secs(20));
        }
        crate::leavers::split_at(&mut sim, "b");
        sim.run_for(secs(2));
        restart_primaries(&mut sim);
        let bytes = bytes_of(&sim, number);
        for (path, bytes) in [("file", bytes), ("old", vec![7; 100].into())] {
            let told = sim.call(3, Ask::read(sim.file(path), Recency::Fresh)).told();
            assert!(
                matches!(told, Some(Told::Found(_, it)) if *it == bytes),
                "{saves} {moves_back} {stalls}"
            );
        }
        save(&mut sim, 2, 100);
    }
}

#[test]
fn the_saves_of_two_dropped_child_rings_with_one_id_are_set_aside() {
    let mut sim = cluster(1, 1..4);
    sim.run_for(secs(2));
    for at in ["a", "b"] {
        let (lost, dropped) = drop_a_split(&mut sim, at, 1);
        dropped.iter().for_each(|(number, bytes)| assert_set_aside(&sim, &lost, *number, bytes));
        restart_primaries(&mut sim);
        let spares = sim.members(RING).into_iter().filter(|it| *it != ServerId(0));
        spares.for_each(|spare| crate::replace(&mut sim, vec![spare]));
    }
}

/// Two signers are put back, and go on for so many seconds with the member that missed the save. No order shows where the
/// histories part. Server 0, the third signer, is still off.
fn with_a_save_that_old_disks_have_dropped(
    age: u64,
    away: u64,
    is_replaced: bool,
) -> (Sim, VersionNumber, Blob) {
    let mut sim = cluster(1, [0]);
    sim.run_for(secs(age));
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
    (sim, number, bytes)
}

#[test]
fn a_signer_sets_aside_a_save_that_was_not_final_when_restored_members_went_on_without_it() {
    for (away, is_replaced) in [(20, true), (10, false), (100, false)] {
        let (mut sim, number, bytes) = with_a_save_that_old_disks_have_dropped(3, away, is_replaced);
        sim.start(ServerId(0));
        sim.run_for(secs(30));
        assert_eq!(sim.rare.contains_key(&RareEvent::LeftRing), is_replaced);
        assert_set_aside(&sim, &[ServerId(0)], number, &bytes);
    }
}

#[test]
fn a_signer_without_its_state_sets_aside_the_chunks_that_restored_members_went_on_without() {
    for (away, is_replaced) in [(20, true), (10, false), (100, false)] {
        let (mut sim, _, bytes) = with_a_save_that_old_disks_have_dropped(30, away, is_replaced);
        sim.damage(ServerId(0), Damage::Index);
        sim.start(ServerId(0));
        sim.run_for(secs(30));
        assert_eq!(sim.rare.contains_key(&RareEvent::LeftRing), is_replaced);
        assert_eq!(sim.set_aside_chunks(ServerId(0)), [Hash::of_bytes(&bytes)], "after {away} s");
    }
}

#[test]
fn a_server_without_its_state_sets_nothing_aside_if_its_ring_has_dropped_nothing() {
    for is_replaced in [false, true] {
        let mut sim = cluster(1, [0]);
        sim.run_for(secs(30));
        save(&mut sim, 3, 100);
        sim.cut_power(ServerId(0));
        sim.damage(ServerId(0), Damage::Index);
        sim.run_for(secs(20));
        if is_replaced {
            crate::replace(&mut sim, servers([0]));
        }
        sim.start(ServerId(0));
        sim.run_for(secs(30));
        assert_eq!(sim.rare.contains_key(&RareEvent::LeftRing), is_replaced);
        assert_eq!(sim.rare.get(&RareEvent::SetStateAside), None);
    }
}

/// The secondary copies a state of a later term. So does the spare primary, which follows the catalog.
#[test]
fn a_follower_that_copies_a_state_across_a_change_of_leader_sets_nothing_aside() {
    let mut sim = cluster(1, [0]);
    let followers = Vec::from_iter(sim.shape.servers().into_iter().filter(|it| it.0 >= 4));
    save(&mut sim, 0, 100);
    for user in 0..4 {
        crate::read(&mut sim, user, Recency::Within(secs(3600))).unwrap();
    }
    sim.run_for(secs(25));
    followers.iter().for_each(|server| sim.kill(*server));
    for member in servers(0..4) {
        sim.kill(member);
        save(&mut sim, 0, 100);
        sim.start(member);
        sim.run_for(secs(25));
    }
    sim.rare.clear();
    followers.iter().for_each(|server| sim.start(*server));
    for user in 0..4 {
        crate::read(&mut sim, user, Recency::Within(secs(3600))).unwrap();
    }
    sim.run_for(secs(10));
    assert!(sim.rare.contains_key(&RareEvent::CopiedState));
    assert_eq!(Vec::from_iter(followers.into_iter().filter(|it| sim.has_set_anything_aside(*it))), []);
}

/// Rule S2. Nobody else answers for the child ring, and the parent's new state lacks the file.
#[test]
fn a_member_that_skips_a_split_keeps_the_child_rings_files_until_it_has_copied_them() {
    let mut sim = cluster(1, []);
    sim.call(1, Ask::Save(sim.file("a-name-to-look-for"), vec![7; 100].into(), Condition::Always));
    sim.run_for(secs(3));
    sim.kill(ServerId(0));
    crate::leavers::split_at(&mut sim, "a");
    sim.run_for(secs(100));
    let child = sim.rings().into_iter().find(|ring| *ring != ring.founded()).unwrap();
    sim.lose(move |_, to, message| {
        to == Node::Server(ServerId(0))
            && matches!(message, Message::Reads(ToReads::Mirror { ring, .. }) if *ring == child)
    });
    for _ in 0..2 {
        sim.start(ServerId(0));
        sim.run_for(secs(30));
        assert!(sim.rare.contains_key(&RareEvent::CaughtUpByCopy));
        assert!(sim.has_checkpoint(ServerId(0), child), "the child ring has no state");
        sim.cut_power(ServerId(0));
    }
    sim.reconnect();
    sim.start(ServerId(0));
    sim.run_for(secs(30));
    sim.kill(ServerId(1));
    save(&mut sim, 0, 100);
    assert_eq!((sim.rare.get(&RareEvent::FoundStateDamaged).copied(), sim.check()), (None, Ok(())));
}

/// The last split leaves no ring that has all the keys of the second dropped one.
#[test]
fn a_dropped_child_ring_stays_stopped_after_a_split_within_its_keys() {
    let mut sim = cluster(1, 1..4);
    sim.run_for(secs(2));
    sim.isolate(&[0, 4, 5, 6, 7, 8].map(|id| Node::Server(ServerId(id))));
    let before = sim.rings();
    ["e", "j"].into_iter().for_each(|at| crate::leavers::split_at(&mut sim, at));
    let dropped =
        sim.rings().into_iter().find(|it| !before.contains(it) && sim.range(*it).start.path == "j").unwrap();
    sim.run_for(secs(12));
    servers(1..4).into_iter().for_each(|server| sim.cut_power(server));
    sim.reconnect();
    recover(&mut sim, &servers(1..4)).unwrap();
    servers(1..4).into_iter().for_each(|server| sim.start(server));
    sim.run_for(secs(20));
    let stopped_at = sim.final_position(ServerId(1), dropped);
    crate::leavers::split_at(&mut sim, "p");
    let job = sim.operate(async |operator| operator.announce(&operator.survey().await.rings[&RING]).await);
    sim.finish(&job, JOB).unwrap().unwrap();
    sim.run_for(secs(20));
    assert_eq!(sim.final_position(ServerId(1), dropped), stopped_at, "the dropped ring certifies again");
}

#[test]
fn a_member_of_a_dropped_child_ring_goes_on_collecting_its_projects_garbage() {
    for is_alone in [false, true] {
        let mut sim = cluster(1, 1..4);
        sim.run_for(secs(2));
        sim.call(0, Ask::Administer(sim.file(""), Op::Configure(vec![Setting::KeepVersions(Some(0))])));
        drop_a_split(&mut sim, "m", 1);
        let (old, spare) = (ServerId(1), sim.shape.spare(0));
        crate::replace(&mut sim, vec![spare]);
        assert!(sim.members(RING).contains(&old));
        if is_alone {
            servers(1..4).into_iter().for_each(|server| sim.kill(server));
            sim.start(old);
            sim.run_for(secs(20));
        }
        save(&mut sim, 2, 5_000_000);
        sim.run_for(secs(5));
        assert!(sim.disk_used(old) > 5_000_000);
        save(&mut sim, 2, 100);
        assert!(
            sim.run_until(secs(800), |sim| [old, ServerId(0)]
                .iter()
                .all(|it| sim.disk_used(*it) < 1_000_000)),
            "it never collects: {is_alone}"
        );
    }
}

/// Only server 3 holds the lock, and the next leader does not hear of it.
#[test]
fn a_save_that_applies_again_after_a_slow_view_change_is_not_set_aside() {
    let (mut sim, holder) = (cluster(1, []), Node::Server(ServerId(3)));
    sim.run_for(secs(3));
    let height = |sim: &Sim| sim.final_position(ServerId(3), RING);
    let before = height(&sim);
    assert!(sim.run_until(secs(5), |sim| height(sim) != before));
    let is_vote = |it: &Message| {
        matches!(
            it,
            Message::Consensus(ToConsensus::Member {
                message: ToMember::Vote(_) | ToMember::RelayedVotes(_),
                ..
            })
        )
    };
    sim.lose(move |from, to, it| {
        from == holder && !is_vote(it) || is_commit(it) || is_vote(it) && to != holder
    });
    sim.ask(0, Ask::Save(sim.file("file"), vec![7; 100].into(), Condition::Always));
    sim.run_for(secs(1));
    sim.lose(move |from, _, it| from == holder || is_vote(it));
    sim.run_for(secs(6));
    sim.reconnect();
    sim.lose(move |from, _, _| from == holder);
    sim.run_for(secs(20));
    assert_eq!(sim.history.calls.last().unwrap().outcome(), Some(Outcome::Saved(VersionNumber(1))));
    assert!(sim.rare.contains_key(&RareEvent::SetStateAside));
    assert_eq!(sim.set_aside(ServerId(3), &sim.file("file"), VersionNumber(1)), None);
}
