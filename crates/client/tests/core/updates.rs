use std::time::Duration;

use keel_client::core::{Done, Operation};
use keel_client::{Error, Prepared};
use keel_proof::*;
use keel_wire::Message;
use keel_wire::reply::{Declined, Reply};
use keel_wire::ring::ToRing;

use crate::ring::{FAR, HOME, Moment, Ring, owner, save_op, seal};
use crate::stage::{PATIENCE, Stage, is_introduction};

const MEMBERS: [u32; 4] = [0, 10, 20, 30];
const LEADER: ServerId = ServerId(0);

/// Who was sent what.
#[derive(Debug, Default, PartialEq)]
struct Sent {
    submits: Vec<u32>,
    awaits: Vec<u32>,
    early: Vec<u32>,
}

fn submits(servers: &[u32]) -> Sent {
    Sent { submits: servers.to_vec(), ..Sent::default() }
}

impl Stage {
    /// A save that follows another closely, as those of a busy client do.
    fn save(&mut self, ring: &Ring) -> Prepared {
        self.lone_save(ring);
        self.core.cancel(self.tag);
        self.sent();
        self.lone_save(ring)
    }

    fn lone_save(&mut self, ring: &Ring) -> Prepared {
        let (op, bytes) = (save_op(b"one"), b"one".to_vec().into());
        let prepared = self.session.prepare(self.now.time, 0, ring.key("a"), op, bytes).unwrap();
        self.start(Operation::Update(prepared.clone()));
        prepared
    }

    /// Every message must be about this one request: a retry never signs anew.
    fn told(&mut self, prepared: &Prepared) -> Sent {
        let mut sent = Sent::default();
        for (server, message) in self.sent() {
            let (list, key) = match message {
                Message::Ring(ToRing::Submit { update, .. }) => {
                    (&mut sent.submits, update.entry.signed.request.request_key())
                }
                Message::Ring(ToRing::Await { request, early: false, .. }) => (&mut sent.awaits, request),
                Message::Ring(ToRing::Await { request, early: true, .. }) => (&mut sent.early, request),
                other => panic!("{other:?}"),
            };
            assert_eq!(key, prepared.request_key());
            list.push(server.0);
        }
        sent
    }

    fn first_sends(&mut self, ring: &Ring) -> Sent {
        let prepared = self.save(ring);
        self.told(&prepared)
    }

    fn outcome(&mut self) -> Option<Outcome> {
        match self.result()? {
            Ok(Done::Updated(outcome)) => Some(outcome.value),
            other => panic!("{other:?}"),
        }
    }
}

fn order(ring: &mut Ring, stage: &Stage, prepared: &Prepared) -> Moment {
    let signed = prepared.request().clone().sign(&owner());
    ring.certify(stage.now.time, Some(Entry { signed, receipts: Vec::new() }))
}

fn answer(moment: &Moment, prepared: &Prepared) -> Reply {
    Reply::Answer {
        answer: moment.answer(&Query::Outcome(prepared.request_key())),
        freshness: None,
        slice: None,
    }
}

fn vote(moment: &Moment, prepared: &Prepared, server: u32, phase: Phase, view: View) -> Reply {
    let head = Box::new(moment.certificate.head.clone());
    let seal = seal(&moment.committee, ServerId(server), Claim::Vote(phase, head.ballot(view)));
    Reply::Vote { view, head, seal, proof: moment.answer(&Query::Outcome(prepared.request_key())).proof }
}

const SAVED: Option<Outcome> = Some(Outcome::Saved(VersionNumber(1)));

#[test]
fn a_save_goes_to_the_leader_and_is_awaited_where_the_answer_comes_first() {
    let ring = Ring::new();
    let from = |site| Stage::new(&ring, site, owner()).first_sends(&ring);
    assert_eq!(from(HOME), submits(&[0]));
    assert_eq!(from(SiteId(2)), Sent { awaits: vec![20], ..submits(&[0]) });
    assert_eq!(from(FAR), Sent { early: MEMBERS.into(), ..submits(&[0]) });
}

#[test]
fn a_save_after_a_quiet_spell_goes_to_every_member() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let prepared = stage.lone_save(&ring);
    assert_eq!(stage.told(&prepared), submits(&MEMBERS));
}

#[test]
fn a_certificate_ends_a_save_raises_the_floor_and_names_the_leader() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let prepared = stage.save(&ring);
    ring.view = View(2);
    let moment = order(&mut ring, &stage, &prepared);
    stage.reply(LEADER, answer(&moment, &prepared));
    assert_eq!(stage.outcome(), SAVED);
    assert_eq!(stage.session.floor(moment.committee.ring).height, moment.certificate.head.height);

    // It is not the home's, so it is doubted at first.
    assert_eq!(stage.first_sends(&ring), submits(&MEMBERS));
    for _ in 0..8 {
        stage.pass(Duration::from_millis(1));
        let prepared = stage.lone_save(&ring);
        let moment = order(&mut ring, &stage, &prepared);
        stage.reply(ServerId(20), answer(&moment, &prepared));
    }
    stage.pass(Duration::from_secs(3));
    assert_eq!(stage.first_sends(&ring), Sent { awaits: vec![0], ..submits(&[20]) });
}

#[test]
fn only_commit_votes_of_one_view_from_distinct_members_make_a_certificate() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, FAR, owner());
    let prepared = stage.save(&ring);
    let moment = order(&mut ring, &stage, &prepared);
    let good = |server| vote(&moment, &prepared, server, Phase::Commit, View(0));
    let Reply::Vote { view, head, seal, .. } = good(0) else { unreachable!() };
    for (from, reply) in [
        (0, Reply::Vote { view, head, seal, proof: Proof::default() }),
        (10, good(10)),
        (10, good(10)),
        (20, good(10)),
        (20, vote(&moment, &prepared, 20, Phase::Prepare, View(0))),
        (30, vote(&moment, &prepared, 30, Phase::Commit, View(1))),
    ] {
        stage.reply(ServerId(from), reply);
        assert_eq!(stage.outcome(), None);
    }
    stage.reply(ServerId(30), good(30));
    assert_eq!(stage.outcome(), SAVED);
    assert_eq!(stage.liars(), [ServerId(0), ServerId(20)]);
}

#[test]
fn one_late_save_sends_the_next_ones_to_all_for_a_while() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let prepared = stage.save(&ring);
    stage.sent();
    let (network, waited) = (ring.directory.save_time(ring.lineage.committee(), HOME, HOME, 3), stage.wait());
    assert!(network < waited && waited <= network + Duration::from_millis(350), "{waited:?}");
    assert_eq!(stage.told(&prepared), submits(&MEMBERS));

    assert_eq!(stage.first_sends(&ring), submits(&MEMBERS));
    let prepared = stage.save(&ring);
    let moment = order(&mut ring, &stage, &prepared);
    stage.reply(LEADER, answer(&moment, &prepared));
    stage.pass(Duration::from_secs(11));
    assert_eq!(stage.first_sends(&ring), submits(&[0]));
}

/// A late save makes the leader suspect, and ten more use up the ration.
fn save_beyond_the_ration(ring: &Ring, stage: &mut Stage) -> Prepared {
    stage.save(ring);
    stage.wait();
    (0..10).for_each(|_| drop(stage.save(ring)));
    stage.save(ring)
}

#[test]
fn beyond_a_ration_a_suspects_saves_go_to_one_witness_and_then_to_all_if_late() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let prepared = save_beyond_the_ration(&ring, &mut stage);
    assert_eq!(stage.told(&prepared), submits(&[0, 10]));
    stage.wait();
    assert_eq!(stage.told(&prepared), submits(&MEMBERS));
}

#[test]
fn a_witness_that_did_not_help_is_not_asked_again() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let prepared = save_beyond_the_ration(&ring, &mut stage);
    (0..4).for_each(|_| stage.start_another(Operation::Update(prepared.clone())));
    assert_eq!(stage.told(&prepared), submits(&[0, 10].repeat(5)));
    stage.wait();
    // What the ration has regained goes to the first few.
    assert!(stage.told(&prepared).submits.ends_with(&[20, 20]));
}

fn answer_and_pause(ring: &mut Ring, stage: &mut Stage, prepared: &Prepared, sits_on_it: bool) {
    if sits_on_it {
        let until_shown = stage.wait();
        stage.pass(until_shown);
    }
    let moment = order(ring, stage, prepared);
    stage.reply(LEADER, answer(&moment, prepared));
    stage.pass(Duration::from_secs(60));
}

#[test]
fn a_save_that_was_sat_on_is_not_forgotten_with_time() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let prepared = stage.save(&ring);
    answer_and_pause(&mut ring, &mut stage, &prepared, true);
    assert_eq!(stage.first_sends(&ring), submits(&MEMBERS));
}

#[test]
fn probation_ends_only_if_the_save_that_goes_alone_is_not_sat_on() {
    for (sits_on_it, told_next) in [(true, &MEMBERS[..]), (false, &[0])] {
        let mut ring = Ring::new();
        let mut stage = Stage::new(&ring, HOME, owner());
        let prepared = stage.save(&ring);
        answer_and_pause(&mut ring, &mut stage, &prepared, true);
        let alone = (0..200).find_map(|_| {
            Some(stage.lone_save(&ring)).filter(|prepared| stage.told(prepared) == submits(&[0]))
        });
        answer_and_pause(&mut ring, &mut stage, &alone.unwrap(), sits_on_it);
        assert_eq!(stage.first_sends(&ring), submits(told_next));
    }
}

#[test]
fn an_update_that_has_spent_its_time_at_the_gate_is_not_sent() {
    for (waited, is_sent) in [(PATIENCE / 2, true), (PATIENCE * 31 / 32, false)] {
        let ring = Ring::new();
        let mut stage = Stage::new(&ring, HOME, owner());
        let prepared = stage.save(&ring);
        let first = stage.tag;
        while !stage.sent().is_empty() {
            stage.start_another(Operation::Update(prepared.clone()));
        }
        stage.pass(waited);
        stage.sent();
        stage.core.cancel(first);
        stage.pass(Duration::ZERO);
        assert_eq!(!stage.sent().is_empty(), is_sent);
    }
}

#[test]
fn slow_answers_earn_slack_only_up_to_a_cap() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    stage.save(&ring);
    let at_first = stage.wait();
    for _ in 0..100 {
        let prepared = stage.save(&ring);
        stage.pass(Duration::from_secs(5));
        let moment = order(&mut ring, &stage, &prepared);
        stage.reply(LEADER, answer(&moment, &prepared));
    }
    stage.pass(Duration::from_secs(11));
    stage.save(&ring);
    assert!((at_first * 2..at_first + Duration::from_millis(300)).contains(&stage.wait()));
}

#[test]
fn a_leader_whose_link_is_down_is_late_at_once() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, SiteId(1), owner());
    let prepared = stage.save(&ring);
    stage.sent();
    stage.link(LEADER, false);
    assert_eq!(stage.told(&prepared), submits(&MEMBERS));
    assert_eq!(stage.first_sends(&ring), submits(&MEMBERS));
}

#[test]
fn busy_is_retried_and_does_not_stop_the_clock() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let prepared = stage.save(&ring);
    let mut rounds = 0;
    while stage.told(&prepared) == submits(&[0]) {
        stage.reply(LEADER, Reply::Declined(Declined::Busy));
        assert_eq!(stage.told(&prepared), Sent::default());
        stage.wait();
        rounds += 1;
    }
    assert!((2..6).contains(&rounds));
    assert!(
        matches!(stage.wait_for_the_end(), Error::Unknown { request, .. } if request == prepared.ticket())
    );
}

#[test]
fn one_servers_word_is_never_an_outcome() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let prepared = stage.save(&ring);
    stage.sent();
    stage.reply(LEADER, Reply::Declined(Declined::Invalid(Epoch(0), "\x1b[2Jno".into())));
    assert_eq!(stage.told(&prepared), submits(&MEMBERS));
    stage.reply(ServerId(10), answer(&ring.save("b", b"another request"), &prepared));
    assert_eq!((stage.outcome(), stage.liars()), (None, vec![ServerId(10)]));
    let error = stage.wait_for_the_end().to_string();
    assert!(error.contains("may yet apply") && error.contains("invalid: [2Jno"), "{error}");
}

#[test]
fn an_unknown_end_counts_the_signatures() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, FAR, owner());
    let prepared = stage.save(&ring);
    let moment = order(&mut ring, &stage, &prepared);
    for server in [0, 10] {
        stage.reply(ServerId(server), vote(&moment, &prepared, server, Phase::Commit, View(0)));
    }
    stage.link(ServerId(20), false);
    let error = stage.wait_for_the_end().to_string();
    let expected = "2 of 3 signatures; server20 at site2 is unreachable; server30 at site3 timed out";
    assert!(error.ends_with(expected), "{error}");
}

#[test]
fn a_save_follows_a_handover_and_then_distrusts_the_old_keys() {
    let mut ring = Ring::new();
    let mut thieves = ring.fork();
    let mut stage = Stage::new(&ring, HOME, owner());
    ring.hand_over();
    let prepared = stage.save(&ring);
    stage.sent();
    stage.reply(LEADER, Reply::Declined(Declined::NotHere(ring.lineage.since(Epoch(0)).to_vec())));
    assert_eq!(stage.told(&prepared), submits(&MEMBERS));

    let forged = order(&mut thieves, &stage, &prepared);
    stage.reply(LEADER, answer(&forged, &prepared));
    assert_eq!(stage.outcome(), None);
    let moment = order(&mut ring, &stage, &prepared);
    stage.reply(ServerId(10), answer(&moment, &prepared));
    assert_eq!(stage.outcome(), SAVED);
}

#[test]
fn only_a_quorum_of_members_can_talk_a_client_out_of_waiting() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    stage.save(&ring);
    for server in [1, 2, 11, 12, 0, 10, 20] {
        assert!(stage.result().is_none());
        stage.reply(ServerId(server), Reply::Declined(Declined::Invalid(Epoch(0), "no".into())));
    }
    assert!(matches!(stage.result(), Some(Err(Error::Unknown { .. }))));
}

#[test]
fn a_client_introduces_its_user_once_on_each_connection_that_carries_updates() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let introduces_first = |stage: &mut Stage| {
        stage.lone_save(&ring);
        is_introduction(&stage.sent_in_all().into_iter().find(|(to, _)| *to == LEADER).unwrap().1)
    };
    assert!(introduces_first(&mut stage));
    assert!(!introduces_first(&mut stage));
    stage.core.cancel(stage.tag);
    stage.link(LEADER, false);
    stage.link(LEADER, true);
    assert!(introduces_first(&mut stage));
}
