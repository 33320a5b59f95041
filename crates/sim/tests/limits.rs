//! What happens at and beyond the limits of the promises. Beyond them, the checkers must report a violation.

use std::time::Duration;

use keel_client::Error;
use keel_client::core::Recency;
use keel_proof::{Condition, Hash, Outcome, ServerId, VersionNumber};
use keel_sim::{Ask, Detail, Node, Shape, Sim};
use keel_wire::Message;
use keel_wire::consensus::ToConsensus;

fn save(sim: &Sim, bytes: impl Into<Vec<u8>>) -> Ask {
    Ask::Save(sim.file("a"), bytes.into().into(), Condition::Always)
}

fn servers(ids: &[u32]) -> Vec<Node> {
    ids.iter().map(|id| Node::Server(ServerId(*id))).collect()
}

#[test]
fn without_a_quorum_updates_wait_and_fresh_reads_fail_until_it_is_back() {
    for faults in [1, 2] {
        let mut sim = Sim::new(0, Shape::tolerating(faults), Detail::Faults);
        sim.call(0, save(&sim, "before"));
        let lost = &sim.shape.primaries()[1..faults + 2];
        lost.iter().for_each(|server| sim.cut_power(*server));

        assert!(
            sim.call(0, Ask::read(sim.file("a"), Recency::Within(Duration::from_secs(5)))).told().is_some()
        );
        assert!(sim.call(0, Ask::read(sim.file("a"), Recency::Fresh)).told().is_none());
        let during = sim.ask(0, save(&sim, "during"));
        assert!(matches!(sim.wait(during).ended, Some((_, Err(Error::Unknown { .. })))));

        sim.start(lost[1]);
        let back = sim.now();
        assert_eq!(sim.call(0, Ask::Retry(during)).outcome(), Some(Outcome::Saved(VersionNumber(2))));
        assert!(sim.now() - back < Duration::from_secs(5));
        assert_eq!(sim.check(), Ok(()));
    }
}

/// Two of four members are twins, and each honest member sees one pair.
#[test]
fn more_than_f_liars_fork_a_ring_and_the_checkers_say_so() {
    let twins = vec![ServerId(1), ServerId(2)];
    let mut sim = Sim::new(0, Shape { twins, ..Shape::tolerating(1) }, Detail::Faults);
    let side = [servers(&[3]), vec![Node::User(3)]].concat();
    let others = [servers(&[0, 4, 5]), vec![Node::User(0)]].concat();
    sim.split_twins(&side);
    sim.cut(&side, &others);
    sim.cut(&others, &side);
    for user in [0, 3] {
        assert_eq!(
            sim.call(user, save(&sim, [user as u8])).outcome(),
            Some(Outcome::Saved(VersionNumber(1)))
        );
    }
    assert_eq!(sim.check().unwrap_err().promise, "never a fork");
}

#[test]
fn more_than_f_lost_disks_lose_copies_and_the_checkers_say_so() {
    let mut sim = Sim::new(0, Shape::tolerating(1), Detail::Faults);
    sim.call(0, save(&sim, "precious"));
    for server in [ServerId(0), ServerId(1)] {
        sim.wipe(server);
        sim.trust_disk_again(server);
    }
    assert_eq!(sim.check().unwrap_err().promise, "saved content is on 2f+1 disks");
}

#[test]
fn an_abandoned_upload_is_collected_after_its_lease_and_a_saved_one_never() {
    let mut sim = Sim::new(0, Shape::tolerating(1), Detail::Faults);
    let (saved, abandoned) = (vec![1; 100_000], vec![2; 100_000]);
    assert!(sim.call(0, save(&sim, &saved[..])).outcome().is_some());
    sim.lose(|_, _, message| matches!(message, Message::Consensus(ToConsensus::Submit { .. })));
    assert!(sim.call(0, save(&sim, &abandoned[..])).outcome().is_none());
    sim.reconnect();

    let copies = |sim: &Sim, bytes: &[u8]| {
        let holds = |server: &ServerId| sim.holds(*server, sim.projects[0], Hash::of_bytes(bytes));
        sim.shape.primaries().into_iter().filter(holds).count()
    };
    // Neither a crash nor a new epoch ends a lease, and the member that lost its disk is handed the upload.
    sim.wipe(ServerId(3));
    sim.shape.primaries().into_iter().for_each(|server| sim.cut_power(server));
    sim.shape.primaries().into_iter().for_each(|server| sim.start(server));
    sim.run_for(Duration::from_secs(300));
    assert_eq!((copies(&sim, &saved), copies(&sim, &abandoned)), (4, 4));
    sim.run_for(Duration::from_secs(400));
    assert_eq!((copies(&sim, &saved), copies(&sim, &abandoned)), (4, 0));
    assert_eq!(sim.check(), Ok(()));
}
