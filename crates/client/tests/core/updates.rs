use std::time::Duration;

use keel_client::core::{Done, Operation};
use keel_client::{Error, SignedUpdate};
use keel_proof::*;
use keel_wire::consensus::{Intent, ToConsensus};
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Message, Tag};

use crate::ring::{FAR, HOME, Moment, Ring, batch_signature, owner, save_op};
use crate::stage::{PATIENCE, Stage, is_introduction};

const MEMBERS: [u32; 4] = [0, 10, 20, 30];
const LEADER: ServerId = ServerId(0);

/// Who was sent what.
#[derive(Debug, Default, PartialEq)]
struct Sent {
    submits: Vec<u32>,
    witnesses: Vec<u32>,
    offers: Vec<u32>,
    awaits: Vec<u32>,
    early: Vec<u32>,
}

fn submits(servers: &[u32]) -> Sent {
    Sent { submits: servers.to_vec(), ..Sent::default() }
}

fn witnessed(leader: u32, witness: u32) -> Sent {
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
    fn told(&mut self, prepared: &SignedUpdate) -> Sent {
        let mut sent = Sent::default();
        for (server, message) in self.sent() {
            let (list, key) = match message {
                Message::Consensus(ToConsensus::Offer { request, .. }) => (&mut sent.offers, request),
                Message::Consensus(ToConsensus::Submit { update, intent, .. }) => {
                    let list = if intent == Intent::Order { &mut sent.submits } else { &mut sent.witnesses };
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
fn it_takes_f_plus_one_members_word_that_the_leader_is_busy_to_stop_a_save_from_spreading() {
    let [leader, witness] = [LEADER, ServerId(10)].map(|member| (member, Declined::LeaderIsBusy));
    for (replies, further_members) in [
        (vec![leader.clone()], 2),
        (vec![witness.clone()], 2),
        (vec![leader, witness.clone()], 1),
        (vec![(LEADER, Declined::Busy), witness], 1),
    ] {
        let ring = Ring::new();
        let mut stage = Stage::new(&ring, HOME, owner());
        let (prepared, mut given_to) = (stage.save(&ring), Vec::new());
        stage.sent();
        for _ in 0..50 {
            for (member, word) in &replies {
                stage.reply(*member, Reply::Declined(word.clone()));
            }
            stage.pass_time(Duration::from_millis(100));
            given_to.extend(stage.told(&prepared).submits);
        }
        assert_eq!(given_to.len(), further_members, "{replies:?}: {given_to:?}");
    }
}

/// Lets this long pass, in which these members answer all that they are sent in this way. Returns what was sent.
fn declined_for(
    stage: &mut Stage,
    members: &[u32],
    word: &Declined,
    time: Duration,
) -> Vec<(ServerId, Message)> {
    let (until, mut all) = (stage.now.instant + time, Vec::new());
    while stage.now.instant < until {
        for (to, message) in stage.sent() {
            if members.contains(&to.0) {
                stage.reply(to, Reply::Declined(word.clone()));
            }
            all.push((to, message));
        }
        stage.pass_time(Duration::from_millis(100));
    }
    all
}

#[test]
fn a_save_that_overloaded_members_have_queued_is_not_offered_to_them_again() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    stage.save(&ring);
    let sent = declined_for(&mut stage, &MEMBERS, &Declined::Overloaded, Duration::from_secs(4));
    assert_eq!(Vec::from_iter(sent.iter().map(|(to, _)| to.0)), [0, 10]);
}

#[test]
fn it_takes_f_plus_one_overloaded_members_to_put_off_a_saves_witness_and_then_only_for_seconds() {
    for (members, is_put_off) in [(&[0][..], false), (&[0, 10], true)] {
        let ring = Ring::new();
        let mut stage = Stage::new(&ring, HOME, owner());
        stage.save(&ring);
        declined_for(&mut stage, members, &Declined::Overloaded, Duration::from_millis(100));
        let prepared = stage.save(&ring);
        assert_eq!(stage.told(&prepared), if is_put_off { submits(&[0]) } else { witnessed(0, 10) });
        if is_put_off {
            stage.reply(LEADER, Reply::Declined(Declined::Overloaded));
            assert!((Duration::from_secs(2)..Duration::from_secs(4)).contains(&stage.wait()));
            assert_eq!(stage.told(&prepared), Sent { witnesses: vec![10], ..Sent::default() });
        }
    }
}

#[test]
fn an_overload_is_over_when_a_save_is_prompt_and_not_when_the_members_fall_silent() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    stage.save(&ring);
    declined_for(&mut stage, &MEMBERS, &Declined::Overloaded, Duration::from_millis(100));
    stage.pass_time(Duration::from_secs(15));
    let prepared = stage.save(&ring);
    assert_eq!(stage.told(&prepared), submits(&[0]));
    let moment = order(&mut ring, &stage, &prepared);
    stage.reply(LEADER, answer(&moment, &prepared));
    assert_eq!(stage.first_sends(&ring), witnessed(0, 10));
}

#[test]
fn a_save_fails_before_its_timeout_only_if_the_leader_and_f_others_go_on_turning_it_away() {
    for (members, fails) in [(&[0][..], false), (&[10, 20, 30], false), (&MEMBERS, true)] {
        let ring = Ring::new();
        let mut stage = Stage::new(&ring, HOME, owner());
        stage.save(&ring);
        declined_for(&mut stage, members, &Declined::TurnedAway, Duration::from_secs(4));
        assert!(stage.result().is_none());
        declined_for(&mut stage, members, &Declined::TurnedAway, Duration::from_millis(5500));
        let error = stage.result().map(|result| result.unwrap_err().to_string());
        assert_eq!(error.is_some_and(|error| error.contains("too busy to take the update")), fails);
    }
}

#[test]
fn in_an_overload_a_client_keeps_its_saves_to_itself_while_the_leader_does_not_even_reply() {
    for leader_replies in [true, false] {
        let ring = Ring::new();
        let mut stage = Stage::new(&ring, HOME, owner());
        stage.save(&ring);
        declined_for(&mut stage, &MEMBERS, &Declined::Overloaded, Duration::from_millis(100));
        let prepared = stage.save(&ring);
        let members = &MEMBERS[usize::from(!leader_replies)..];
        declined_for(&mut stage, members, &Declined::Overloaded, Duration::from_secs(5));
        stage.start_another(Operation::Update(prepared));
        assert_eq!(stage.sent().is_empty(), !leader_replies);
    }
}

#[test]
fn only_the_leaders_late_word_that_it_kept_the_first_copy_undoes_a_throttling() {
    let (kept, refused) = (Declined::Overloaded, Declined::TurnedAway);
    for (from, word, opens) in
        [(LEADER, &kept, true), (LEADER, &refused, false), (ServerId(10), &kept, false)]
    {
        let ring = Ring::new();
        let mut stage = Stage::new(&ring, HOME, owner());
        stage.save(&ring);
        declined_for(&mut stage, &MEMBERS, &kept, Duration::from_millis(100));
        let (prepared, late) = (stage.save(&ring), stage.tag);
        declined_for(&mut stage, &[], &kept, Duration::from_secs(4));
        stage.sent();
        stage.start_another(Operation::Update(prepared.clone()));
        stage.tag = late;
        stage.reply(from, Reply::Declined(word.clone()));
        assert_eq!(stage.told(&prepared).submits.len(), usize::from(opens));
    }
}

#[test]
fn a_save_that_a_witness_turned_away_does_not_show_that_an_overload_is_over() {
    for is_turned_away in [false, true] {
        let mut ring = Ring::new();
        let mut stage = Stage::new(&ring, HOME, owner());
        stage.save(&ring);
        declined_for(&mut stage, &MEMBERS, &Declined::Overloaded, Duration::from_millis(100));
        stage.core.cancel(stage.tag);
        let prepared = stage.save(&ring);
        stage.wait();
        if is_turned_away {
            stage.reply(ServerId(10), Reply::Declined(Declined::TurnedAway));
        }
        let moment = order(&mut ring, &stage, &prepared);
        stage.reply(LEADER, answer(&moment, &prepared));
        stage.sent();
        assert_eq!(stage.first_sends(&ring), if is_turned_away { submits(&[0]) } else { witnessed(0, 10) });
    }
}

#[test]
fn a_throttled_client_offers_an_overtaken_save_to_the_leader_once() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    stage.save(&ring);
    declined_for(&mut stage, &MEMBERS, &Declined::Overloaded, Duration::from_millis(100));
    let prepared = stage.save(&ring);
    (0..2).for_each(|_| stage.start_another(Operation::Update(prepared.clone())));
    stage.sent();
    // The leader is silent, and the witness keeps each save at its first retry.
    let retried = [(); 3].map(|()| {
        stage.wait();
        let Message::Consensus(ToConsensus::Submit { reply_to, .. }) = stage.sent()[0].1 else { panic!() };
        stage.tag = reply_to.tag;
        stage.reply(ServerId(10), Reply::Declined(Declined::Overloaded));
        reply_to.tag
    });
    let moment = order(&mut ring, &stage, &prepared);
    for (tag, offers) in [(retried[1], vec![0]), (retried[2], vec![])] {
        stage.tag = tag;
        stage.reply(ServerId(10), answer(&moment, &prepared));
        assert_eq!(stage.told(&prepared), Sent { offers, ..Sent::default() });
    }
}

#[test]
fn a_client_that_has_no_save_left_open_is_throttled_no_longer() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let prepared = stage.save(&ring);
    declined_for(&mut stage, &MEMBERS[1..], &Declined::Overloaded, Duration::from_secs(9));
    stage.wait_for_the_end();
    stage.sent();
    (0..20).for_each(|_| stage.start_another(Operation::Update(prepared.clone())));
    let sent = stage.told(&prepared);
    assert_eq!((sent.submits.len(), sent.witnesses.len()), (20, 0));
}

#[test]
fn a_throttled_window_widens_while_the_leader_keeps_its_saves_however_slow_they_are() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let prepared = stage.save(&ring);
    declined_for(&mut stage, &MEMBERS[1..], &Declined::Overloaded, Duration::from_secs(9));
    let tags = [(); 4].map(|()| {
        stage.start_another(Operation::Update(prepared.clone()));
        stage.tag
    });
    // The first save times out, and the next takes its place.
    stage.tag = tags[0];
    let sent = declined_for(&mut stage, &MEMBERS, &Declined::Overloaded, Duration::from_secs(6));
    assert_eq!(sent.iter().filter(|(to, _)| *to == LEADER).count(), 1);
    let moment = order(&mut ring, &stage, &prepared);
    stage.reply(LEADER, answer(&moment, &prepared));
    assert_eq!(stage.told(&prepared).submits.len(), 2);
}

#[test]
fn a_copy_of_many_files_waits_for_members_that_turn_it_away() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let prepared = stage.save(&ring);
    (0..20).for_each(|_| stage.start_another(Operation::Update(prepared.clone())));
    declined_for(&mut stage, &MEMBERS, &Declined::TurnedAway, Duration::from_millis(9500));
    assert!(stage.result().is_none());
}

#[test]
fn the_last_file_of_a_copy_waits_for_members_that_turn_it_away() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let prepared = stage.save(&ring);
    for _ in 0..20 {
        stage.start_another(Operation::Update(prepared.clone()));
    }
    (0..stage.tag.0).for_each(|earlier| stage.core.cancel(Tag(earlier)));
    declined_for(&mut stage, &MEMBERS, &Declined::TurnedAway, Duration::from_millis(9500));
    assert!(stage.result().is_none());
}

#[test]
fn a_save_that_times_out_at_a_busy_leader_says_so() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    stage.save(&ring);
    stage.reply(ServerId(10), Reply::Declined(Declined::LeaderIsBusy));
    let error = stage.wait_for_the_end().to_string();
    assert!(error.contains("server10 at site1 says that the leader is busy"), "{error}");
}

#[test]
fn a_save_that_times_out_unsent_behind_others_says_that_the_leader_is_busy() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let prepared = stage.save(&ring);
    let first = stage.tag;
    while !stage.sent().is_empty() {
        stage.start_another(Operation::Update(prepared.clone()));
    }
    let queued = std::mem::replace(&mut stage.tag, first);
    stage.pass_time(PATIENCE - Duration::from_millis(100));
    stage.reply(ServerId(10), Reply::Declined(Declined::LeaderIsBusy));
    (first.0..queued.0).for_each(|open| stage.core.cancel(Tag(open)));
    let error = stage.wait_for_the_end().to_string();
    assert!(error.contains("server10 at site1 says that the leader is busy"), "{error}");
}

#[test]
fn a_leader_that_is_busy_is_sent_no_content_unasked_for_a_while() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    stage.save(&ring);
    [0, 10].into_iter().for_each(|member| stage.reply(ServerId(member), Reply::Declined(Declined::Busy)));
    assert_eq!(stage.first_sends(&ring), Sent { offers: vec![0], witnesses: vec![10], ..Sent::default() });
    stage.core.cancel(stage.tag);
    stage.pass_time(Duration::from_secs(6));
    assert_eq!(stage.first_sends(&ring), witnessed(0, 10));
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
fn an_introduction_is_soon_repeated_since_its_user_may_have_had_no_right_yet() {
    let mut ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let answer = ring.save("a", b"").answer(&Query::Right(ring.project, owner().public()));
    let introduced = [0, 1, 1, 2, 2].map(|seconds| {
        stage.pass_time(Duration::from_secs(seconds));
        stage.save(&ring);
        let introduced = stage.sent_in_all().iter().any(|(to, sent)| *to == LEADER && is_introduction(sent));
        if introduced {
            stage.answer_introduction(
                LEADER,
                Reply::Answer { answer: answer.clone(), freshness: None, slice: None },
            );
        }
        stage.core.cancel(stage.tag);
        introduced
    });
    assert_eq!(introduced, [true, false, true, false, true]);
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
