//! Rule L10: what a member keeps, and what it tells the client.

use std::time::Duration;

use keel_machine::{Action, Event, Input};
use keel_proof::Entry;
use keel_wire::Message;
use keel_wire::consensus::{Intent, ToMember};
use keel_wire::reply::{Declined, Reply, Wait};

use crate::peers::futile;
use crate::stage::{MOMENT, Stage};
use crate::watch::{certify, lead, leading_with_a_full_window, request, settled};

fn reply_to(stage: &mut Stage, entry: Entry) -> Option<Reply> {
    stage.actions.clear();
    stage.submit(entry);
    stage.actions.iter().find_map(|action| match action {
        Action::Send(_, Message::Reply(_, reply)) => Some(reply.clone()),
        _ => None,
    })
}

#[test]
fn a_leader_that_stays_full_refuses_the_user_who_filled_it_unchecked_and_tells_another_to_wait() {
    let mut stage = leading_with_a_full_window();
    let entry = request(&mut stage);
    assert_eq!(reply_to(&mut stage, entry), None);
    stage.run_for(4 * MOMENT);
    let [mut forged, anothers] = [1, 2].map(|author| stage.peers.entry(author, stage.now.time, futile()));
    forged.signed.request.nonce += 1000;
    let refusal = reply_to(&mut stage, forged);
    assert!(
        matches!(refusal, Some(Reply::Declined(Declined::Busy(wait))) if !wait.retry().is_zero()),
        "{refusal:?}"
    );
    assert!(matches!(reply_to(&mut stage, anothers), Some(Reply::Kept(_))));
}

#[test]
fn a_member_with_no_quorum_says_so_whether_or_not_it_has_room() {
    let mut stage = leading_with_a_full_window();
    (0..10).for_each(|_| stage.run_alone(MOMENT));
    for author in [1, 2] {
        let entry = stage.peers.entry(author, stage.now.time, futile());
        assert_eq!(reply_to(&mut stage, entry), Some(Reply::Declined(Declined::NoQuorum)));
    }
}

#[test]
fn a_member_does_not_forward_what_nobody_still_waits_for() {
    for (patience_ms, forwarded) in [(500, 0), (5000, 3)] {
        let (mut stage, mut tip) = settled();
        stage.patience_ms = patience_ms;
        let requests = [(); 5].map(|()| request(&mut stage));
        requests.iter().for_each(|entry| stage.submit(entry.clone()));
        lead(&mut stage, &mut tip, Duration::from_millis(1700));
        stage.actions.clear();
        stage.hear(0, ToMember::Wanted(requests.map(|entry| entry.signed.request.request_key()).to_vec()));
        assert_eq!(stage.said().filter(|said| matches!(said, ToMember::Forward { .. })).count(), forwarded);
    }
}

/// A client whose first witness refused turns to another, perhaps only after the outcome.
#[test]
fn a_witness_answers_a_request_that_is_decided_already() {
    let (mut stage, tip) = settled();
    let entry = request(&mut stage);
    let tip = stage.peers.build_of(&tip, 0, stage.now.time, vec![entry.clone()]);
    certify(&mut stage, &tip);
    stage.run_for(MOMENT);
    stage.actions.clear();
    stage.submit_as(entry, Intent::Forward);
    let is_answer =
        |action: &Action| matches!(action, Action::Send(_, Message::Reply(_, Reply::Answer { .. })));
    assert!(stage.actions.iter().any(is_answer));
}

#[test]
fn a_member_tells_of_a_crowd_for_as_long_as_it_hears_of_one() {
    let (mut stage, mut tip) = settled();
    let wait = Wait::new(Duration::from_secs(4), Duration::from_secs(9));
    stage.handle(Input::Event(Event::Crowd(wait)));
    for word in [Some(Reply::Kept(wait)), None] {
        let entry = request(&mut stage);
        assert_eq!(reply_to(&mut stage, entry), word);
        lead(&mut stage, &mut tip, Duration::from_secs(1));
    }
}
