//! Rules R4 and Q8: what can be read of a ring that has no quorum.

use keel_client::core::Recency;
use keel_proof::{ServerId, SiteId};
use keel_sim::{Ask, Detail, Node, Shape, Sim, Told};

use crate::{LARGE, cluster, read, save, secs};

const ANY_AGE: Recency = Recency::NEVER_BACKWARD;

fn without_secondaries() -> Sim {
    Sim::new(1, Shape { secondaries: Vec::new(), ..Shape::tolerating(1) }, Detail::Faults)
}

#[test]
fn r4_a_member_that_restarts_alone_answers_plain_reads_and_nothing_else() {
    for size in [100, LARGE] {
        let mut sim = without_secondaries();
        save(&mut sim, 0, size);
        sim.run_for(secs(2));
        (0..4).for_each(|id| sim.cut_power(ServerId(id)));
        let restart = sim.now();
        sim.start(ServerId(0));
        assert_eq!(read(&mut sim, 0, ANY_AGE).unwrap().1.len(), size);
        let refusal = read(&mut sim, 0, Recency::Fresh).unwrap_err().to_string();
        assert!(refusal.contains("the ring has no quorum"), "{refusal}");
        assert!(read(&mut sim, 0, Recency::Within(secs(5))).is_err());
        assert!(!sim.has_voted_since(ServerId(0), restart));
        assert_eq!(sim.check(), Ok(()));
    }
}

/// Server 0 comes back alone, with a disk that lacks the save which user 0 has seen.
fn restored_alone(is_marked: bool) -> Sim {
    let mut sim = without_secondaries();
    save(&mut sim, 0, 100);
    sim.run_for(secs(2));
    let backup = sim.back_up(ServerId(0));
    save(&mut sim, 0, 200);
    (0..4).for_each(|id| sim.cut_power(ServerId(id)));
    sim.roll_back(&backup);
    if is_marked {
        sim.mark_as_restored(ServerId(0));
    }
    sim.start(ServerId(0));
    sim.run_for(secs(20));
    sim
}

#[test]
fn r4_a_disk_that_is_known_to_be_old_answers_nobody() {
    assert!(read(&mut restored_alone(true), 1, ANY_AGE).is_err());
}

#[test]
fn r4_an_old_disk_that_nobody_has_noticed_takes_no_reader_backward() {
    let mut sim = restored_alone(false);
    assert!(read(&mut sim, 0, ANY_AGE).is_err());
    assert_eq!(read(&mut sim, 1, ANY_AGE).unwrap().1.len(), 100);
}

#[test]
fn a_secondary_that_is_stopped_comes_back_with_the_header_that_its_readers_have_seen() {
    let mut sim = Sim::new(1, Shape { secondaries: vec![SiteId(0)], ..Shape::tolerating(1) }, Detail::Faults);
    let secondary = ServerId(4);
    sim.run_for(secs(3));
    save(&mut sim, 0, 100);
    sim.run_for(secs(3));
    assert_eq!(read(&mut sim, 0, ANY_AGE).unwrap().0, secondary);
    (0..4).for_each(|id| sim.kill(ServerId(id)));
    sim.stop_gracefully(secondary);
    assert!(sim.run_until(secs(5), |sim| !sim.is_running(secondary)));
    sim.start(secondary);
    // A simulated disk keeps no cached bytes across a stop.
    let version = Ask::Read { key: sim.file("file"), version: None, range: 0..0, recency: ANY_AGE };
    assert!(sim.call(0, version).told().is_some());
}

#[test]
fn q8_the_newest_state_is_fresh_if_it_can_be_and_otherwise_the_highest_in_reach() {
    let newest = |sim: &mut Sim| match sim.call(0, Ask::read(sim.file("file"), Recency::Newest)).told() {
        Some(Told::Found(found, bytes)) => (bytes.len(), found.age),
        other => panic!("{other:?}"),
    };
    let mut sim = cluster(1, []);
    save(&mut sim, 1, 100);
    sim.run_for(secs(2));
    assert_eq!(newest(&mut sim), (100, secs(0)));

    // The reader's own site misses the second save.
    let here = sim.directory.servers.values().filter(|server| server.site == SiteId(0));
    let here = Vec::from_iter(here.map(|server| Node::Server(server.id)));
    sim.lose(move |from, to, _| matches!(from, Node::Server(_)) && here.contains(&to));
    save(&mut sim, 1, 200);
    sim.run_for(secs(2));
    [2, 3].into_iter().for_each(|id| sim.cut_power(ServerId(id)));
    sim.run_for(secs(60));
    let (size, age) = newest(&mut sim);
    assert!(size == 200 && (secs(60)..secs(65)).contains(&age), "{size} bytes, {age:?}");
}

/// The age that a read of the newest state tells, if it succeeds.
fn newest_age(sim: &mut Sim, user: usize) -> Option<std::time::Duration> {
    match sim.call(user, Ask::read(sim.file("file"), Recency::Newest)).told()? {
        Told::Found(found, _) => Some(found.age),
        other => panic!("{other:?}"),
    }
}

#[test]
fn q8_the_age_includes_the_wait_for_silent_servers() {
    let mut sim = without_secondaries();
    save(&mut sim, 0, 100);
    [2, 3].into_iter().for_each(|id| sim.pause(ServerId(id)));
    let stopped = sim.now();
    let age = newest_age(&mut sim, 0).unwrap();
    assert!(
        age >= sim.now() - stopped,
        "{age:?}, though nothing was certified for {:?}",
        sim.now() - stopped
    );
}

#[test]
fn q8_a_header_from_wrong_clocks_does_not_pass_for_a_new_one() {
    let mut sim = without_secondaries();
    save(&mut sim, 0, 100);
    (0..4).for_each(|id| sim.set_clock(ServerId(id), 6 * 3600 * 1000));
    (0..4).for_each(|id| sim.kill(ServerId(id)));
    (0..4).for_each(|id| sim.start(ServerId(id)));
    sim.run_for(secs(10));
    [2, 3].into_iter().for_each(|id| sim.kill(ServerId(id)));
    sim.run_for(secs(60));
    let age = newest_age(&mut sim, 1);
    assert!(age.is_none_or(|age| age >= secs(60)), "{age:?}");
}

/// User 0 is away from the ring's home.
#[test]
fn a_busy_ring_is_read_at_the_sites_member_and_at_a_secondary_once_that_dies() {
    let mut sim = Sim::new(1, Shape::tolerating(1), Detail::Faults);
    sim.run_for(secs(3));
    save(&mut sim, 1, 100);
    let server_after_saves = |sim: &mut Sim, per_second: u32| {
        for nth in 0..3 * per_second {
            let other = sim.file(&nth.to_string());
            sim.ask(1, Ask::Save(other, vec![1].into(), keel_proof::Condition::Always));
            sim.ask(0, Ask::read(sim.file("file"), ANY_AGE));
            sim.run_for(secs(1) / per_second);
        }
        read(sim, 0, Recency::Within(secs(1))).unwrap().0
    };
    assert!(server_after_saves(&mut sim, 10) >= ServerId(4));
    assert_eq!(server_after_saves(&mut sim, 100), ServerId(0));
    sim.run_for(secs(12));
    sim.kill(ServerId(0));
    assert!(server_after_saves(&mut sim, 100) >= ServerId(4));
    assert_eq!(sim.check(), Ok(()));
}
