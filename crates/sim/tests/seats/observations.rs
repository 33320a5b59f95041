//! What a member of the catalog reports for balancing, when servers lie or cannot be asked.

use keel_admin::Survey;
use keel_admin::balance::Observer;
use keel_adversary::Attack;
use keel_proof::balance::Observation;
use keel_proof::{ServerId, Time};
use keel_sim::{Node, Sim};
use keel_wire::Message;
use keel_wire::consensus::ToConsensus;

use crate::{JOB, RING, between_members, cluster, save, secs};

/// The survey gets no answer from `unreachable`, as under a flood of strangers' requests.
fn observe(sim: &mut Sim, observer: &mut Observer, unreachable: Option<ServerId>) -> Observation {
    let (asked, job) = (Time(0) + sim.now(), sim.operate(async |operator| operator.survey().await));
    let mut survey = sim.finish(&job, JOB).unwrap();
    survey.voting.retain(|server, _| Some(*server) != unreachable);
    observer.observe(&sim.directory, (asked, &survey), &Default::default())
}

#[test]
fn a_primary_is_silent_only_if_its_fellow_members_miss_it_too() {
    let (mut sim, mut observer, victim) = (cluster(1, []), Observer::default(), ServerId(2));
    sim.attack(&[ServerId(1)], Attack::FalseLoad);
    sim.run_for(secs(3));
    assert_eq!(observe(&mut sim, &mut observer, Some(victim)).silent, [].into());
    sim.cut_power(victim);
    sim.run_for(secs(3));
    assert_eq!(observe(&mut sim, &mut observer, None).silent, [victim].into());
}

#[test]
fn a_lying_member_bends_neither_the_rate_nor_the_size_of_its_ring() {
    let (mut sim, mut observer) = (cluster(1, []), Observer::default());
    sim.attack(&[sim.leader(RING)], Attack::FalseLoad);
    sim.run_for(secs(3));
    let end = sim.now() + secs(10);
    assert!(observe(&mut sim, &mut observer, None).rings.is_empty(), "a rate takes two surveys");
    (0..25).for_each(|_| _ = save(&mut sim, 1, 100));
    sim.run_for(end - sim.now());
    let load = observe(&mut sim, &mut observer, None).rings[&RING].load;
    assert_eq!((load.updates_per_s, load.bytes), (2, 2500));
}

fn survey(sim: &mut Sim) -> Survey {
    let job = sim.operate(async |operator| operator.survey().await);
    sim.finish(&job, JOB).unwrap()
}

fn spare_faults(survey: &Survey) -> isize {
    survey.spare_faults(&survey.rings[&RING])
}

#[test]
fn a_primary_that_nobody_can_reach_is_silent_though_it_sends_heartbeats() {
    let (mut sim, mut observer, victim) = (cluster(1, []), Observer::default(), ServerId(2));
    sim.run_for(secs(3));
    sim.lose(move |_, to, _| to == Node::Server(victim));
    sim.run_for(secs(15));
    assert_eq!(observe(&mut sim, &mut observer, Some(victim)).silent, [victim].into());
}

/// As `observe`, with what each primary says of its clock.
fn silent_by_survey_and_clocks(sim: &mut Sim) -> Vec<ServerId> {
    let primaries = Vec::from_iter(sim.directory.primaries().map(|server| server.id));
    let (asked, job) = (
        keel_sim::START_TIME + sim.now(),
        sim.operate(async move |operator| operator.holdings(&primaries).await),
    );
    let (holdings, survey) = (sim.finish(&job, JOB).unwrap(), survey(sim));
    Vec::from_iter(Observer::default().observe(&sim.directory, (asked, &survey), &holdings).silent)
}

#[test]
fn a_primary_that_answers_and_never_votes_is_reported_for_replacement() {
    let (mut sim, idler) = (cluster(1, []), ServerId(2));
    for (offset_ms, silent) in [(-8000, vec![idler]), (0, vec![]), (8000, vec![idler])] {
        sim.set_clock(idler, offset_ms);
        sim.run_for(secs(60));
        assert_eq!(silent_by_survey_and_clocks(&mut sim), silent, "at {offset_ms} ms");
    }
}

#[test]
fn a_leader_cannot_have_a_member_replaced_by_keeping_it_from_voting() {
    let mut sim = cluster(1, []);
    sim.run_for(secs(3));
    let (leader, victim) = (sim.leader(RING), ServerId(2));
    sim.lose(move |from, to, message| {
        (from, to) == (Node::Server(leader), Node::Server(victim)) && between_members(message).is_some()
    });
    sim.run_for(secs(20));
    assert_eq!(silent_by_survey_and_clocks(&mut sim), []);
}

#[test]
fn a_member_whose_clock_keeps_it_from_voting_is_no_spare_and_says_so() {
    for offset_ms in [-8000, 8000] {
        let (mut sim, member) = (cluster(1, []), ServerId(2));
        let says_so = |survey: &Survey| survey.rings[&RING].seats[&member].absent.contains(&member);
        for (offset_ms, spare) in [(0, 1), (offset_ms, 0), (0, 1)] {
            sim.set_clock(member, offset_ms);
            sim.run_for(secs(10));
            let survey = survey(&mut sim);
            assert_eq!((spare_faults(&survey), says_so(&survey)), (spare, spare == 0), "at {offset_ms} ms");
        }
    }
}

#[test]
fn a_member_whose_votes_reach_nobody_is_no_spare_but_one_liar_cannot_say_that_of_it() {
    let (mut sim, member) = (cluster(1, []), ServerId(2));
    sim.run_for(secs(3));
    let mut slandered = survey(&mut sim);
    slandered.rings.get_mut(&RING).unwrap().seats.get_mut(&ServerId(1)).unwrap().absent = vec![member];
    assert_eq!(spare_faults(&slandered), 1);
    sim.lose(move |from, _, message| from == Node::Server(member) && between_members(message).is_some());
    sim.run_for(secs(10));
    assert_eq!(spare_faults(&survey(&mut sim)), 0);
}

/// Two members' answers are from just before a handover, and the others' from after it.
#[test]
fn a_handover_that_some_members_have_yet_to_hear_of_is_no_lost_quorum() {
    let mut sim = cluster(1, [3]);
    sim.run_for(secs(3));
    let (leaver, epoch, before) = (ServerId(3), sim.committee(RING).epoch, survey(&mut sim));
    let _job = sim.operate(async move |operator| {
        let mut moves = operator.plan_replacement(&operator.survey().await, &[leaver])?;
        moves.retain(|planned| planned.member_change.ring == RING);
        operator.carry_out(&vec![keel_sim::key("administrator", 0)], &moves, |_| {}).await
    });
    assert!(sim.run_until(JOB, |sim| sim.committee(RING).epoch > epoch));
    for (wait, spare) in [(1, 1), (5, -1)] {
        sim.run_for(secs(wait));
        let mut mixed = survey(&mut sim);
        for late in [ServerId(1), ServerId(2)] {
            mixed.rings.get_mut(&RING).unwrap().seats.insert(late, before.rings[&RING].seats[&late].clone());
        }
        assert_eq!(spare_faults(&mixed), spare, "after {wait} s more");
    }
}

/// As above, but the late members do not yet know of the child ring at all.
#[test]
fn a_split_that_some_members_have_yet_to_hear_of_is_no_lost_quorum_in_either_half() {
    let mut sim = cluster(1, []);
    sim.run_for(secs(3));
    let (at, before) = (sim.file("m"), survey(&mut sim));
    let _job = sim.operate(async move |operator| {
        let split = operator.plan_split(&operator.survey().await, RING, Some(at))?;
        operator.split(&vec![keel_sim::key("administrator", 0)], &[split]).await
    });
    assert!(sim.run_until(JOB, |sim| sim.rings().len() > before.rings.len()));
    let child = sim.rings().into_iter().find(|ring| !before.rings.contains_key(ring)).unwrap();
    for (wait, spare) in [(1, 1), (5, -1)] {
        sim.run_for(secs(wait));
        let mut mixed = survey(&mut sim);
        for late in [ServerId(1), ServerId(2)] {
            mixed.rings.get_mut(&RING).unwrap().seats.insert(late, before.rings[&RING].seats[&late].clone());
            mixed.rings.get_mut(&child).unwrap().seats.remove(&late);
        }
        let spares = [RING, child].map(|ring| mixed.spare_faults(&mixed.rings[&ring]));
        assert_eq!(spares, [spare; 2], "after {wait} s more");
    }
}

#[test]
fn no_healthy_member_stays_absent_in_an_idle_ring_or_after_a_move_or_a_restart() {
    let mut sim = cluster(2, [3]);
    let steps: [fn(&mut Sim); 3] = [
        |sim| sim.run_for(secs(60)),
        |sim| crate::replace(sim, vec![ServerId(3)]),
        |sim| {
            let leader = sim.leader(RING);
            sim.kill(leader);
            sim.run_for(secs(10));
            sim.start(leader);
        },
    ];
    for (nth, step) in steps.into_iter().enumerate() {
        step(&mut sim);
        sim.run_for(secs(4));
        for ring in survey(&mut sim).rings.values() {
            for member in ring.committee().servers() {
                assert_eq!(ring.seats[&member].absent, [], "s{member}, after step {nth}");
            }
        }
    }
}

#[test]
fn a_member_that_comes_back_without_content_is_no_spare_until_it_has_it() {
    let (mut sim, member) = (cluster(1, []), ServerId(2));
    save(&mut sim, 0, crate::LARGE);
    sim.run_for(secs(25));
    sim.kill(member);
    sim.drop_chunks(member);
    sim.start(member);
    let mut voted_without = false;
    while !sim.holds_all(member) {
        let survey = survey(&mut sim);
        voted_without |= survey.rings[&RING].is(member, keel_wire::admin::Activity::Voting);
        assert!(spare_faults(&survey) == 0 || sim.holds_all(member));
    }
    sim.run_for(secs(5));
    assert!(voted_without && spare_faults(&survey(&mut sim)) == 1);
}

#[test]
fn a_full_member_is_no_spare_and_two_stop_an_idle_ring() {
    let mut sim = cluster(1, []);
    save(&mut sim, 0, crate::LARGE);
    sim.run_for(secs(5));
    for (member, expected) in [(3, (0, false)), (2, (-1, true))] {
        sim.resize_disk(ServerId(member), crate::LARGE as u64);
        sim.run_for(secs(2));
        let survey = survey(&mut sim);
        assert_eq!((spare_faults(&survey), survey.is_out_of_space(&survey.rings[&RING])), expected);
    }
}

#[test]
fn a_member_is_no_spare_from_the_moment_that_it_is_cut_off_either_way() {
    let (member, others) = ([Node::Server(ServerId(2))], [0, 1, 3].map(|id| Node::Server(ServerId(id))));
    for (from, to) in [(&member[..], &others[..]), (&others[..], &member[..])] {
        let mut sim = cluster(1, []);
        save(&mut sim, 0, 100);
        sim.run_for(secs(5));
        assert_eq!(spare_faults(&survey(&mut sim)), 1);
        sim.cut(from, to);
        let job = sim.operate(async |operator| operator.survey_from_now().await);
        let survey = sim.finish(&job, JOB).unwrap();
        assert_eq!(spare_faults(&survey), 0);
        assert!(!survey.counts(&survey.rings[&RING], ServerId(2)));
    }
}

#[test]
fn of_two_members_that_do_not_hear_each_other_only_one_counts() {
    let (mut sim, [a, b]) = (cluster(1, []), [2, 3].map(|id| [Node::Server(ServerId(id))]));
    save(&mut sim, 0, 100);
    sim.run_for(secs(5));
    sim.cut(&a, &b);
    sim.cut(&b, &a);
    sim.run_for(secs(2));
    let survey = survey(&mut sim);
    assert_eq!([0, 3].map(|id| survey.spare_without(&survey.rings[&RING], &[ServerId(id)])), [-1, 0]);
}

#[test]
fn a_primary_whose_votes_no_leader_gets_is_reported_for_replacement_whatever_it_says() {
    let (mut sim, idler) = (cluster(1, []), ServerId(3));
    sim.run_for(secs(3));
    sim.lose(move |from, _, message| {
        from == Node::Server(idler) && matches!(message, Message::Consensus(ToConsensus::Member { .. }))
    });
    sim.run_for(secs(30));
    assert_eq!(silent_by_survey_and_clocks(&mut sim), [idler]);
}
