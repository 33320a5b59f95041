use std::time::Duration;

use keel_client::core::{Done, Operation};
use keel_client::{Error, SignedUpdate};
use keel_proof::*;
use keel_wire::Message;
use keel_wire::consensus::{Intent, ToConsensus};
use keel_wire::reply::{Declined, Reply};

use crate::ring::{FAR, HOME, Moment, Ring, batch_signature, owner, save_op};
use crate::stage::{PATIENCE, Stage, is_introduction};

pub const MEMBERS: [u32; 4] = [0, 10, 20, 30];
pub const LEADER: ServerId = ServerId(0);

/// Who was sent what.
#[derive(Debug, Default, PartialEq)]
pub struct Sent {
    pub submits: Vec<u32>,
    pub witnesses: Vec<u32>,
    pub offers: Vec<u32>,
    awaits: Vec<u32>,
    early: Vec<u32>,
}

fn submits(servers: &[u32]) -> Sent {
    Sent { submits: servers.to_vec(), ..Sent::default() }
}

pub fn witnessed(leader: u32, witness: u32) -> Sent {
    Sent { witnesses: vec![witness], ..submits(&[leader]) }
}

impl Stage {
    pub fn save(&mut self, ring: &Ring) -> SignedUpdate {
        let (op, bytes) = (save_op(b"one"), b"one".to_vec().into());
        let prepared = self.session.prepare(self.now.time, 0, ring.key("a"), op, bytes).unwrap();
        self.start(Operation::Update(prepared.clone()));
        prepared
    }

    /// Every message must be about this one request: a retry never signs anew.
    pub fn told(&mut self, prepared: &SignedUpdate) -> Sent {
        let mut sent = Sent::default();
        for (server, message) in self.sent() {
            let (list, key) = match message {
                Message::Consensus(ToConsensus::Offer { request, .. }) => (&mut sent.offers, request),
                Message::Consensus(ToConsensus::Submit { update, intent, .. }) => {
                    let is_held = matches!(intent, Intent::Witness { .. });
                    let list = if is_held { &mut sent.witnesses } else { &mut sent.submits };
                    (list, update.entry.signed.request.request_key())
                }
                Message::Consensus(ToConsensus::Await { request, early: false, .. }) => {
                    (&mut sent.awaits, request)
                }
                Message::Consensus(ToConsensus::Await { request, early: true, .. }) => {
                    (&mut sent.early, request)
                }
                other => panic!("{other:?}"),
            };
            assert_eq!(key, prepared.request_key());
            list.push(server.0);
        }
        sent
    }

    pub fn first_sends(&mut self, ring: &Ring) -> Sent {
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

pub fn order(ring: &mut Ring, stage: &Stage, prepared: &SignedUpdate) -> Moment {
    let signed = prepared.request().clone().sign(&owner());
    ring.certify(stage.now.time, Some(Entry { signed, receipts: Vec::new() }))
}

pub fn answer(moment: &Moment, prepared: &SignedUpdate) -> Reply {
    Reply::Answer {
        answer: moment.answer(&Query::Outcome(prepared.request_key())),
        freshness: None,
        slice: None,
    }
}

fn vote(moment: &Moment, prepared: &SignedUpdate, server: u32, phase: Phase, view: View) -> Reply {
    let header = Box::new(moment.certificate.header.clone());
    let batch_signature =
        batch_signature(&moment.committee, ServerId(server), Claim::Vote(phase, header.vote_target(view)));
    Reply::Vote {
        view,
        header,
        batch_signature,
        proof: moment.answer(&Query::Outcome(prepared.request_key())).proof,
    }
}

const SAVED: Option<Outcome> = Some(Outcome::Saved(VersionNumber(1)));

#[test]
fn a_save_goes_to_the_leader_and_the_nearest_witness_and_is_awaited_where_the_answer_comes_first() {
    let ring = Ring::new();
    let from = |site| Stage::new(&ring, site, owner()).first_sends(&ring);
    assert_eq!(from(HOME), witnessed(0, 10));
    assert_eq!(from(SiteId(2)), Sent { awaits: vec![20], ..witnessed(0, 20) });
    assert_eq!(from(FAR), Sent { early: MEMBERS.into(), ..witnessed(0, 30) });
}

#[test]
fn only_the_tiny_saves_of_a_client_that_goes_on_saving_begin_with_f_witnesses() {
    let mut ring = Ring::of_seven();
    let mut stage = Stage::new(&ring, HOME, owner());
    for (pause_s, size, witnesses) in [(0, 3, 1), (0, 8192, 2), (0, 8193, 1), (5, 4, 1), (0, 5, 2)] {
        stage.pass_time(std::time::Duration::from_secs(pause_s));
        let bytes = vec![7; size];
        let prepared =
            stage.session.prepare(stage.now.time, 0, ring.key("a"), save_op(&bytes), bytes.into()).unwrap();
        stage.start(Operation::Update(prepared.clone()));
        assert_eq!(stage.told(&prepared).witnesses, [10, 20][..witnesses], "{size}");
        let moment = order(&mut ring, &stage, &prepared);
        stage.reply(LEADER, answer(&moment, &prepared));
        assert!(stage.outcome().is_some());
    }
}

#[test]
fn a_large_save_begins_with_f_witnesses_once_two_saves_were_late() {
    let mut ring = Ring::of_seven();
    let mut stage = Stage::new(&ring, HOME, owner());
    for (nth, witnesses) in [(0, 1), (1, 1), (2, 2)] {
        let bytes = vec![nth; 16_384];
        let prepared =
            stage.session.prepare(stage.now.time, 0, ring.key("a"), save_op(&bytes), bytes.into()).unwrap();
        stage.start(Operation::Update(prepared.clone()));
        assert_eq!(stage.told(&prepared).witnesses.len(), witnesses, "save {nth}");
        stage.wait();
        stage.sent();
        let moment = order(&mut ring, &stage, &prepared);
        stage.reply(LEADER, answer(&moment, &prepared));
        assert!(stage.outcome().is_some());
    }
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
    assert_eq!(
        Vec::from_iter(stage.session.floors().iter()),
        [&keel_client::core::Floor::at(&moment.certificate.header)]
    );
    assert_eq!(stage.first_sends(&ring), Sent { awaits: vec![0], ..witnessed(20, 0) });
}

#[test]
fn only_commit_votes_of_one_view_from_distinct_members_make_a_certificate() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, FAR, owner());
    let prepared = stage.save(&ring);
    let moment = order(&mut ring, &stage, &prepared);
    let good = |server| vote(&moment, &prepared, server, Phase::Commit, View(0));
    let Reply::Vote { view, header, batch_signature, .. } = good(0) else { unreachable!() };
    for (from, reply) in [
        (0, Reply::Vote { view, header, batch_signature, proof: Proof::default() }),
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
fn a_late_save_goes_to_one_more_member_each_time_and_by_its_id_to_those_that_have_it() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let prepared = stage.save(&ring);
    stage.sent();
    let (network, waited) =
        (ring.directory.save_time(ring.epoch_chain.committee(), HOME, HOME, 3), stage.wait());
    assert!(network < waited && waited <= network + Duration::from_millis(350), "{waited:?}");
    assert_eq!(stage.told(&prepared), Sent { offers: vec![0, 10], ..Sent::default() });
    stage.wait();
    assert_eq!(stage.told(&prepared), Sent { offers: vec![0, 10], ..submits(&[20]) });
    stage.wait();
    assert_eq!(stage.told(&prepared), Sent { offers: vec![0, 10, 20], ..submits(&[30]) });
    stage.wait();
    assert_eq!(stage.told(&prepared), Sent { offers: MEMBERS.into(), ..Sent::default() });
}

#[test]
fn a_member_that_lacks_a_save_is_sent_it_once_for_each_offer() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let prepared = stage.save(&ring);
    for (is_offered, sent) in [(false, &[][..]), (true, &[0])] {
        if is_offered {
            stage.wait();
        }
        stage.sent();
        (0..3).for_each(|_| stage.reply(LEADER, Reply::Declined(Declined::Lacking)));
        assert_eq!(stage.told(&prepared), submits(sent));
    }
}

#[test]
fn an_update_that_has_spent_its_time_in_the_queue_is_not_sent() {
    for (waited, is_sent) in [(PATIENCE / 2, true), (PATIENCE * 31 / 32, false)] {
        let ring = Ring::new();
        let mut stage = Stage::new(&ring, HOME, owner());
        let prepared = stage.save(&ring);
        let first = stage.tag;
        while !stage.sent().is_empty() {
            stage.start_another(Operation::Update(prepared.clone()));
        }
        stage.pass_time(waited);
        stage.sent();
        stage.core.cancel(first);
        stage.pass_time(Duration::ZERO);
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
        stage.pass_time(Duration::from_secs(5));
        let moment = order(&mut ring, &stage, &prepared);
        stage.reply(LEADER, answer(&moment, &prepared));
    }
    stage.pass_time(Duration::from_secs(11));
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
    assert_eq!(stage.told(&prepared), submits(&[20]));
    assert_eq!(stage.first_sends(&ring), Sent { awaits: vec![10], ..submits(&[0, 10]) });
}

#[test]
fn busy_is_retried_and_does_not_stop_the_clock() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let prepared = stage.save(&ring);
    stage.sent();
    stage.reply(LEADER, Reply::Declined(Declined::Busy));
    assert_eq!(stage.told(&prepared), Sent::default());
    let (mut others_told, mut rounds) = (Vec::new(), 0);
    while !others_told.contains(&20) {
        assert!(stage.now.instant.0 < Duration::from_secs(2));
        stage.wait();
        let sent = stage.told(&prepared);
        assert!(sent.offers.contains(&0) && !sent.submits.contains(&0), "{sent:?}");
        others_told.extend(sent.submits);
        stage.reply(LEADER, Reply::Declined(Declined::Busy));
        rounds += 1;
    }
    assert_eq!(rounds, 2, "\"busy\" neither adds a retry nor puts one off");
    assert!(
        matches!(stage.wait_for_the_end(), Error::Unknown { request, .. } if request == prepared.ticket())
    );
}

#[test]
fn a_new_leader_is_offered_every_waiting_save_at_once() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let waiting = stage.save(&ring);
    let (op, bytes) = (save_op(b"two"), b"two".to_vec().into());
    let answered = stage.session.prepare(stage.now.time, 1, ring.key("b"), op, bytes).unwrap();
    stage.start_another(Operation::Update(answered.clone()));
    stage.sent();
    ring.view = View(2);
    let moment = order(&mut ring, &stage, &answered);
    stage.reply(LEADER, answer(&moment, &answered));
    assert_eq!(stage.told(&waiting), Sent { offers: vec![20], ..Sent::default() });
}

#[test]
fn one_servers_word_is_never_an_outcome() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let prepared = stage.save(&ring);
    stage.sent();
    stage.reply(LEADER, Reply::Declined(Declined::Invalid(Epoch(0), "\x1b[2Jno".into())));
    assert_eq!(stage.told(&prepared), submits(&[20]));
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
    stage.reply(LEADER, Reply::Declined(Declined::NotHere(ring.epoch_chain.since(Epoch(0)).to_vec())));
    assert_eq!(stage.told(&prepared), witnessed(0, 10));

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
        stage.save(&ring);
        is_introduction(&stage.sent_in_all().into_iter().find(|(to, _)| *to == LEADER).unwrap().1)
    };
    assert!(introduces_first(&mut stage));
    assert!(!introduces_first(&mut stage));
    stage.core.cancel(stage.tag);
    stage.link(LEADER, false);
    stage.link(LEADER, true);
    assert!(introduces_first(&mut stage));
}

#[test]
fn an_introduction_is_soon_repeated_only_until_its_user_has_shown_a_right() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let answer = ring.save("a", b"").answer(&Query::Right(ring.project, owner().public()));
    let denied = Reply::Denied { answer: answer.clone(), freshness: None };
    let shown = Reply::Answer { answer, freshness: None, slice: None };
    let steps = [(0, &denied), (1, &denied), (1, &denied), (2, &shown), (2, &shown), (600, &shown)];
    let introduced = steps.map(|(seconds, reply)| {
        stage.pass_time(Duration::from_secs(seconds));
        stage.save(&ring);
        let introduced = stage.sent_in_all().iter().any(|(to, sent)| *to == LEADER && is_introduction(sent));
        if introduced {
            stage.answer_introduction(LEADER, reply.clone());
        }
        stage.core.cancel(stage.tag);
        introduced
    });
    assert_eq!(introduced, [true, false, true, true, false, false]);
}

#[test]
fn a_server_is_told_who_reads_before_it_is_asked_for_a_page() {
    let ring = Ring::new();
    let history = Query::History { key: ring.key("a"), before: None, limit: 10 };
    for (query, is_page) in [(history, true), (Query::Latest(ring.key("a")), false)] {
        let mut stage = Stage::new(&ring, HOME, owner());
        stage.start(Operation::Read { query, span: None, recency: keel_client::Recency::Fresh });
        let sent = stage.sent_in_all();
        let (first, asked) = (&sent[0], sent.last().unwrap());
        assert_eq!((first.0, is_introduction(&first.1)), (asked.0, is_page));
    }
}

#[test]
fn a_server_is_told_who_reads_before_it_is_asked_for_a_page_of_the_catalog() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let query = Query::History { key: keel_proof::catalog::project_key("a"), before: None, limit: 10 };
    stage.start(Operation::Read { query, span: None, recency: keel_client::Recency::Fresh });
    assert!(is_introduction(&stage.sent_in_all()[0].1));
}
