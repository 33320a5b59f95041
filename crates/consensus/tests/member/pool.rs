//! What a member keeps, and what it tells the client.

use std::time::Duration;

use keel_machine::Action;
use keel_proof::Entry;
use keel_wire::Message;
use keel_wire::consensus::{Intent, ToMember};
use keel_wire::reply::{Declined, Reply};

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
fn a_member_with_no_quorum_says_so() {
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
    let is_answer =
        |action: &Action| matches!(action, Action::Send(_, Message::Reply(_, Reply::Answer { .. })));
    let witness = Intent::Witness { site: keel_proof::SiteId(0), leader: keel_proof::ServerId(0) };
    for intent in [witness, Intent::Forward] {
        stage.actions.clear();
        stage.submit_as(entry.clone(), intent);
        assert!(stage.actions.iter().any(is_answer), "{intent:?}");
    }
}
