//! What a member does once for all the work of a tick, and how seldom it wakes.

use std::time::Duration;

use keel_machine::{Action, Event, Input, Tick};
use keel_proof::Phase::{Commit, Prepare};
use keel_proof::{Header, View};
use keel_wire::consensus::ToMember;

use crate::peers::futile;
use crate::stage::Stage;

#[test]
fn the_blocks_of_one_tick_share_one_sync_and_one_signature_and_wait_for_no_timer() {
    let mut stage = Stage::new(3);
    let headers: [Header; 6] = stage.chain(0);
    for headers in headers.chunks(3) {
        let propose = |header: &Header| {
            (
                0,
                ToMember::Propose {
                    view: View(0),
                    full_block: stage.peers.full_block(&header.hash()).unwrap(),
                },
            )
        };
        let proposals = Vec::from_iter(headers.iter().map(propose));
        stage.actions.clear();
        stage.hear_together(proposals);
        assert!(headers.iter().all(|header| stage.prepared(0, header)));
        stage.actions.retain(|action| matches!(action, Action::Sync(_) | Action::Sign(..)));
        assert!(matches!(stage.actions[..], [Action::Sync(_), Action::Sign(..)]));
    }
}

#[test]
fn a_forged_vote_in_a_batch_counts_for_nothing_and_spoils_no_other_quorum() {
    let mut stage = Stage::new(3);
    let [a, b] = stage.chain(0);
    [&a, &b].into_iter().for_each(|header| stage.propose(0, header));
    let mut votes = [(0, &a), (1, &a), (0, &b), (1, &b)]
        .map(|(by, header)| (by, stage.peers.vote(by, Prepare, 0, header)));
    // The batch takes a signature once, so the forgery that it would miss is a good signature on another vote.
    votes[3].1.batch_signature = votes[1].1.batch_signature.clone();
    stage.hear_together(votes.map(|(by, vote)| (by, ToMember::Vote(vote))));
    assert_eq!((stage.committed(0, &a), stage.committed(0, &b)), (true, false));
    stage.votes(&[2], Prepare, 0, &b);
    assert!(stage.committed(0, &b));
}

#[test]
fn a_member_that_hurries_certifies_before_it_executes_the_next_block() {
    let mut stage = Stage::new(3);
    let [a, b] = stage.chain(0);
    stage.propose(0, &a);
    stage.only_hurries = true;
    stage.propose(0, &b);
    stage.votes(&[0, 1, 2], Commit, 0, &a);
    let is_final = |action: &Action| matches!(action, Action::Tell(_, Event::Certified { blocks, .. }) if blocks.iter().any(|block| block.header == a));
    assert!(stage.actions.iter().any(is_final) && !stage.prepared(0, &b));
    stage.only_hurries = false;
    stage.wake();
    assert!(stage.prepared(0, &b));
}

#[test]
fn a_leader_that_hurries_proposes_and_votes_only_after_the_polls_sync() {
    let (mut stage, gap) = (Stage::leading_users(), Duration::from_millis(10));
    stage.run_in_steps(gap, gap);
    stage.actions.clear();
    stage.only_hurries = true;
    let entry = stage.peers.entry(0, stage.now.time, futile());
    stage.submit(entry);
    assert!(matches!(Vec::from_iter(stage.said())[..], [ToMember::Propose { .. }]));
    stage.only_hurries = false;
    stage.wake();
    assert!(matches!(Vec::from_iter(stage.said())[..], [ToMember::Propose { .. }, ToMember::Vote(_)]));
}

#[test]
fn an_idle_member_wakes_ten_times_a_second() {
    let mut stage = Stage::new(3);
    // Nobody answers for the catalog, and the member gives up on that in the end.
    stage.run_alone(Duration::from_secs(20));
    stage.wake();
    let began = stage.now.instant;
    (0..20).for_each(|_| stage.wake());
    assert_eq!(stage.now.instant.since(began), Duration::from_secs(2));
}

#[test]
fn a_leader_proposes_at_once_unless_its_loop_is_busy() {
    for (busy_percent, blocks) in [(0, 4), (90, 1)] {
        let (mut stage, gap) = (Stage::leading_users(), Duration::from_millis(10));
        stage.handle(Input::Event(Event::Tick(Tick { busy_percent, is_starved: false })));
        for _ in 0..4 {
            stage.run_in_steps(gap, gap);
            let entry = stage.peers.entry(0, stage.now.time, futile());
            stage.submit(entry);
        }
        let has_entries = |message: &&ToMember| matches!(message, ToMember::Propose { full_block, .. } if !full_block.contents.is_empty());
        assert_eq!(stage.said().filter(has_entries).count(), blocks);
    }
}

/// The others measure a delay of a second, and have certified only the first block.
#[test]
fn late_blocks_get_larger_and_fewer() {
    let (mut stage, gap) = (Stage::leading_users(), Duration::from_millis(10));
    stage.say_delayed = vec![1, 2];
    for _ in 0..150 {
        stage.run_in_steps(gap, gap);
        let entry = stage.peers.entry(0, stage.now.time, futile());
        stage.submit(entry);
    }
    let sizes = Vec::from_iter(stage.said().filter_map(|said| match said {
        ToMember::Propose { full_block, .. } => Some(full_block.contents.len()),
        _ => None,
    }));
    assert!(sizes.len() < 50 && sizes.last() > Some(&20), "{sizes:?}");
}
