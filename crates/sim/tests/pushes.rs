//! Files of several chunks that are sent all at once: their round trips, their bytes, and what faulty members cost them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use keel_adversary::Attack;
use keel_proof::{Blob, Condition, Outcome, ServerId, SiteId};
use keel_sim::{Ask, Capacity, Detail, Node, SeededRng, Shape, Sim};
use keel_wire::Message;
use keel_wire::chunks::{ToChunks, Transfer};

const USER: usize = 1;
const MB: usize = 1_000_000;

fn cluster(seed: u64, shape: Shape) -> Sim {
    let mut sim = Sim::new(seed, shape, Detail::Faults);
    sim.run_for(Duration::from_secs(3));
    sim.send_chunks_at_once(USER);
    sim
}

#[track_caller]
fn save(sim: &mut Sim, length: usize) -> Duration {
    let bytes = Blob::from(SeededRng::new(sim.history.calls.len() as u64).bytes(length));
    let began = sim.now();
    let call = sim.call(USER, Ask::Save(sim.file("large"), bytes, Condition::Always));
    assert!(matches!(call.outcome(), Some(Outcome::Saved(_))), "{:?}", call.ended);
    sim.now() - began
}

/// The bytes of chunks from now on, by the member that receives them and by whether they were pushed.
fn count_bytes(sim: &mut Sim) -> Rc<RefCell<BTreeMap<(Node, bool), usize>>> {
    let counts = Rc::<RefCell<BTreeMap<_, usize>>>::default();
    let seen = Rc::clone(&counts);
    sim.lose(move |_, to, message| {
        if let Message::Chunks(ToChunks::Member { message, .. }) = message
            && let Transfer::Push { bytes, .. } | Transfer::Here(bytes) = message
        {
            *seen.borrow_mut().entry((to, matches!(message, Transfer::Push { .. }))).or_default() +=
                bytes.len();
        }
        false
    });
    counts
}

#[test]
fn several_chunks_cost_under_two_round_trips_to_the_quorum_more_than_a_small_save() {
    let mut sim = cluster(1, Shape::tolerating(2));
    let mut round_trips = Vec::from_iter((0..7).map(|site| 2 * sim.directory.delay(SiteId(1), SiteId(site))));
    round_trips.sort();
    let small = save(&mut sim, 4096);
    for length in [1_100_000, 4 * MB, 16 * MB] {
        let took = save(&mut sim, length);
        assert!(took < small + 2 * round_trips[4], "{length} bytes took {took:?}, and few {small:?}");
    }
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn over_narrow_links_each_member_gets_each_byte_once_and_the_next_file_goes_by_the_chain() {
    for (mbit_s, length) in [(30, 2 * MB), (200, 16 * MB)] {
        let links = Some(Capacity { primary_mbit_s: Some(mbit_s), ..Capacity::default() });
        let mut sim = cluster(1, Shape { links, ..Shape::tolerating(2) });
        let counts = count_bytes(&mut sim);
        let pushed = [0, 1].map(|_| {
            save(&mut sim, length);
            sim.run_for(Duration::from_secs(5));
            let counts = counts.take();
            assert!(counts.values().sum::<usize>() < 6 * (length + 2000), "{mbit_s} Mbit/s: {counts:?}");
            counts.iter().filter(|((_, was_pushed), _)| *was_pushed).map(|(_, bytes)| bytes).sum::<usize>()
                / 6
        });
        assert!(pushed[0] >= length && pushed[1] <= length / 2, "{mbit_s} Mbit/s: {pushed:?}");
    }
}

/// Each limit is at most what the same saves took in all when every chunk was pulled, and receipts were asked for afterwards.
#[test]
fn faulty_members_cost_pushed_files_no_more_than_pulled_ones() {
    let limits_ms = [(Attack::Lie, 33_000), (Attack::Silent, 85_927), (Attack::Mutate, 84_070)];
    let times_ms = limits_ms.map(|(attack, _)| {
        let mut total = Duration::ZERO;
        for faulty in [&[1][..], &[0, 2], &[3, 5], &[1, 4]] {
            for seed in 1..=4 {
                let mut sim = cluster(seed, Shape { secondaries: Vec::new(), ..Shape::tolerating(2) });
                sim.attack(&Vec::from_iter(faulty.iter().copied().map(ServerId)), attack);
                sim.run_for(Duration::from_secs(5));
                total += save(&mut sim, 4 * MB) + save(&mut sim, 4 * MB);
                assert_eq!(sim.check(), Ok(()));
            }
        }
        total.as_millis()
    });
    assert!(times_ms.iter().zip(limits_ms).all(|(took, (_, limit))| *took <= limit), "{times_ms:?}");
}

/// Two large files are saved at the leader's site, and 20 small ones a second meanwhile. The waits are of those beside the second.
#[test]
fn large_files_delay_few_small_saves_once_a_link_has_been_found_full() {
    for (mbit_s, length) in [(100, 16 * MB), (500, 64 * MB)] {
        let links = Some(Capacity { primary_mbit_s: Some(mbit_s), ..Capacity::default() });
        let mut sim = cluster(1, Shape { links, secondaries: Vec::new(), ..Shape::tolerating(2) });
        let small = Ask::Save(sim.file("small"), vec![1; 4096].into(), Condition::Always);
        let wait = |call: &keel_sim::Call| call.ended.as_ref().unwrap().0.at - call.began.at;
        let usual = wait(sim.call(2, small.clone()));
        let [_, excess] = [0, 1].map(|_| {
            let large = Ask::Save(sim.file("large"), sim.rng.bytes(length).into(), Condition::Always);
            let (large, mut calls) = (sim.ask(1, large), Vec::new());
            while sim.history.call(large).ended.is_none() {
                calls.push(sim.ask(2, small.clone()));
                sim.run_for(Duration::from_millis(50));
            }
            assert!(sim.history.call(large).outcome().is_some());
            let mut waits = Vec::from_iter(calls.into_iter().map(|call| wait(sim.wait(call))));
            waits.sort();
            waits[waits.len() * 9 / 10].saturating_sub(usual)
        });
        assert!(
            excess < Duration::from_millis(80),
            "one save in ten waited {excess:?} more at {mbit_s} Mbit/s"
        );
    }
}
