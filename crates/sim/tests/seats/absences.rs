//! Members that stop, go missing or are caught lying, while the committee stays as it is.

use std::time::Duration;

use keel_admin::EvidenceFile;
use keel_adversary::Attack;
use keel_client::Error;
use keel_client::core::Recency;
use keel_machine::RareEvent;
use keel_proof::{Condition, Document, Outcome, ServerId};
use keel_sim::{Ask, Detail, Node, Shape, Sim};
use keel_wire::Message;
use keel_wire::consensus::ToConsensus;

use crate::{JOB, LARGE, RING, audit, begin_save, between_members, cluster};
use crate::{keep_saving, read, replace, save, secs, servers};

#[test]
fn evidence_against_an_equivocator_outlives_a_restart_and_verifies() {
    let mut sim = cluster(1, []);
    let liar = sim.leader(RING);
    sim.attack(&[liar], Attack::Equivocate);
    keep_saving(&mut sim, &[100], |sim| sim.rare.get(&RareEvent::KeptEvidence) >= Some(&3));
    // Runs past a checkpoint, which drops the log's old records.
    sim.run_for(secs(25));
    sim.shape.servers().into_iter().for_each(|server| sim.cut_power(server));
    sim.shape.servers().into_iter().filter(|server| *server != liar).for_each(|server| sim.start(server));

    let job = sim.operate(async |operator| Vec::from_iter(operator.survey().await.evidence_files()));
    let evidence_files = sim.finish(&job, JOB).unwrap();
    assert!(evidence_files.iter().all(|evidence_file| evidence_file.evidence.culprit == liar));
    let mut evidence_file = EvidenceFile::from_text(evidence_files[0].to_text().as_bytes()).unwrap();
    assert_eq!(evidence_file.check(&sim.directory).unwrap().culprit, liar);
    evidence_file.evidence.culprit = ServerId(2);
    assert!(evidence_file.check(&sim.directory).is_err());
}

#[test]
fn a_ring_without_a_quorum_waits_and_harms_no_other() {
    for faults in [1, 2] {
        let mut sim = Sim::new(1, Shape { projects: 2, ..Shape::tolerating(faults) }, Detail::Faults);
        save(&mut sim, 0, 100);
        let absent: Vec<_> = servers(1..faults as u32 + 2).into_iter().map(Node::Server).collect();
        sim.lose(move |from, to, message| {
            let of_ring = between_members(message).is_some()
                || matches!(message, Message::Consensus(ToConsensus::Attest { ring: RING, .. }));
            of_ring && (absent.contains(&from) || absent.contains(&to))
        });
        assert!(read(&mut sim, 0, Recency::Within(secs(30))).is_ok());
        assert!(matches!(read(&mut sim, 0, Recency::Fresh), Err(Error::Unavailable(_))));
        let call = begin_save(&mut sim, 0, 100);
        assert!(matches!(sim.wait(call).ended, Some((_, Err(Error::Unknown { .. })))));
        assert!(matches!(read(&mut sim, 0, Recency::Within(secs(30))), Err(Error::Unavailable(_))));
        let elsewhere =
            Ask::Save(keel_proof::Key::new(sim.projects[1], "file"), vec![1].into(), Condition::Always);
        assert!(matches!(sim.call(0, elsewhere).outcome(), Some(Outcome::Saved(_))));

        sim.reconnect();
        let began = sim.now();
        let latest = save(&mut sim, 0, 100);
        println!("f = {faults}: saves resumed after {:?}", sim.now() - began);
        audit(&mut sim, latest);
    }
}

#[test]
fn a_member_that_was_replaced_while_it_was_cut_off_finds_out_and_can_join_again() {
    let mut sim = cluster(1, [3]);
    let (absent, spare) = (ServerId(3), sim.shape.spare(0));
    save(&mut sim, 0, LARGE);
    sim.isolate(&[Node::Server(absent)]);
    replace(&mut sim, vec![absent]);
    sim.run_for(secs(10));
    sim.reconnect();
    assert!(sim.run_until(JOB, |sim| sim.holds_nothing_of(absent, sim.projects[0])));

    replace(&mut sim, vec![spare]);
    assert!(sim.members(RING).contains(&absent) && sim.holds_all(absent));
    let latest = save(&mut sim, 0, 100);
    audit(&mut sim, latest);
}

#[test]
fn a_rolling_restart_hands_leadership_over_first() {
    for faults in [1, 2] {
        let mut sim = cluster(faults, []);
        let usual = keep_saving(&mut sim, &[100], |sim| sim.now() > secs(5));
        let mut longest = Duration::ZERO;
        for server in sim.shape.primaries() {
            sim.stop_gracefully(server);
            let stopped = |sim: &mut Sim| !sim.is_running(server);
            longest = longest.max(keep_saving(&mut sim, &[100], stopped));
            assert!(sim.shape.rings().iter().all(|ring| sim.leader(*ring) != server));
            sim.start(server);
            let since = sim.now();
            longest = longest.max(keep_saving(&mut sim, &[100], |sim| sim.has_voted_since(server, since)));
        }
        println!("f = {faults}: the longest wait was {longest:?}, and {usual:?} before");
        assert!(longest < Duration::from_millis(500));
        assert_eq!(sim.check(), Ok(()));
    }
}

#[test]
fn the_children_of_a_server_that_stops_have_left_it_by_then() {
    let mut sim = cluster(1, []);
    keep_saving(&mut sim, &[100], |sim| sim.now() > secs(5));
    let (parent, began, mut reads) = (ServerId(0), sim.now(), Vec::new());
    sim.rare.clear();
    sim.stop_gracefully(parent);
    keep_saving(&mut sim, &[100], |sim| {
        reads.push(sim.ask(0, Ask::read(sim.file("file"), Recency::Fresh)));
        sim.now() > began + secs(4)
    });
    assert!(!sim.is_running(parent));
    assert_eq!(sim.rare.get(&RareEvent::LeftTrailingParent), None);
    for read in reads {
        let call = sim.wait(read);
        let (ended, told) = call.ended.as_ref().unwrap();
        assert!(told.is_ok() && ended.at - call.began.at < Duration::from_millis(500), "{call:?}");
    }
    assert_eq!(sim.check(), Ok(()));
}

/// Rule L7. With one member off, every quorum needs the one whose syncs take seconds.
#[test]
fn a_ring_that_needs_a_member_with_a_slow_disk_keeps_its_leader() {
    for seed in 0..6 {
        let mut sim = Sim::new(seed, Shape::tolerating(1), Detail::Nothing);
        sim.run_for(secs(3));
        sim.slow_disk(ServerId(0), secs(2));
        sim.run_for(secs(10));
        sim.kill(ServerId(1 + seed as u32 % 3));
        sim.run_for(secs(20));
        sim.rare.clear();
        for _ in 0..15 {
            save(&mut sim, 2, 100);
            read(&mut sim, 2, Recency::Fresh).unwrap();
        }
        assert_eq!(sim.rare.get(&RareEvent::DeposedLeader), None, "seed {seed}");
    }
}
