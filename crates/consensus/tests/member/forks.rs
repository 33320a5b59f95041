//! More than f liars: members 0 and 1 both lie. They commit a header, and then begin a view whose base leaves it
//! out.

use std::time::Duration;

use keel_machine::{Action, Notice, RareEvent};
use keel_proof::Phase::{Commit, Prepare};
use keel_proof::{Certificate, Epoch, EpochChain, EpochChange, Header, ServerId, Verifier, View};
use keel_wire::consensus::{SyncInfo, ToConsensus, ToMember};

use crate::peers::{RING, key};
use crate::stage::Stage;

/// The members against which the member has sent evidence that anyone can check.
fn culprits(stage: &Stage) -> Vec<u32> {
    let epoch_chain = EpochChain::new(stage.peers.rules.committee.clone());
    let proven = |message: &ToMember| match message {
        ToMember::Evidence(proof) => Verifier::default().evidence(&epoch_chain, (**proof).clone()).ok(),
        _ => None,
    };
    let mut culprits = Vec::from_iter(stage.said().filter_map(proven).map(|proof| proof.culprit.0));
    culprits.dedup();
    culprits
}

fn with_a_certificate() -> (Stage, Header) {
    let mut stage = Stage::new(3);
    let [saved] = stage.chain(0);
    stage.propose(0, &saved);
    stage.votes(&[0, 1], Prepare, 0, &saved);
    stage.votes(&[0, 1], Commit, 0, &saved);
    assert_eq!(stage.final_header().as_ref(), Some(&saved));
    (stage, saved)
}

fn begin_a_view_from_nothing(stage: &mut Stage) {
    stage.hear(1, stage.peers.new_view(1, &[(0, None), (1, None), (2, None)], None));
}

#[test]
fn a_view_that_drops_a_certified_header_names_those_who_committed_it() {
    let (mut stage, _) = with_a_certificate();
    begin_a_view_from_nothing(&mut stage);
    assert_eq!(culprits(&stage), [0, 1]);
}

#[test]
fn an_honest_change_of_view_names_nobody() {
    let (mut stage, saved) = with_a_certificate();
    let lock = stage.lock(0, &saved);
    stage.hear(1, stage.peers.new_view(1, &[(0, lock.clone()), (1, lock.clone()), (2, None)], lock));
    let later = stage.child(&saved, 1);
    let votes = [(2, stage.peers.vote(2, Prepare, 0, &saved)), (2, stage.peers.vote(2, Commit, 1, &later))];
    stage.hear(0, ToMember::RelayedVotes(votes.map(|(by, vote)| (ServerId(by), vote)).into()));
    assert_eq!(culprits(&stage), []);
}

#[test]
fn the_two_sides_of_a_fork_name_the_liars_when_they_meet() {
    let (mut this_side, _) = with_a_certificate();
    let mut that_side = Stage::new(2);
    begin_a_view_from_nothing(&mut that_side);

    let [rival, _] = this_side.chain(1);
    let mut sync_info = this_side.sync_info();
    sync_info.lock = Some(this_side.peers.quorum(&[0, 1, 2], Prepare, 1, &rival));
    this_side.answer(&[2], sync_info);
    let relayed_votes = this_side.said().find(|message| matches!(message, ToMember::RelayedVotes(_)));
    that_side.hear(3, relayed_votes.expect("it shows its certificate").clone());
    assert_eq!(culprits(&that_side), [0, 1]);
}

/// Evidence applies only to the key that signed it, and the catalog's keys change with every epoch.
#[test]
fn a_liar_is_convicted_again_in_a_later_epoch_and_only_once_in_each() {
    let mut stage = Stage::new(3);
    let headers = [(); 3].map(|()| stage.child(&stage.peers.genesis.clone(), 0));
    let vote_for_each = |stage: &mut Stage, epoch| {
        for header in &headers {
            let message = ToMember::Vote(stage.peers.vote(1, Prepare, 0, header));
            stage.receive(1, ToConsensus::Member { ring: RING, epoch, message });
        }
    };
    vote_for_each(&mut stage, Epoch(0));

    let next = stage.peers.rules.committee.successor(View(0));
    let successors = vec![next.clone()];
    let last = Header { handover: Some(Header::digest_of_successors(&successors)), ..headers[0].clone() };
    let certificate = Certificate(stage.peers.quorum(&[0, 1, 2], Commit, 0, &last));
    let epoch_changes = vec![EpochChange::Handover { certificate, successors, order: None }];
    stage.answer(&[0], SyncInfo { epoch_changes, ..stage.sync_info() });
    stage.peers.rules.committee = next.into();
    vote_for_each(&mut stage, Epoch(1));

    let shown = stage.said().filter_map(|message| match message {
        ToMember::Evidence(proof) => Some(proof.epoch),
        _ => None,
    });
    assert_eq!(Vec::from_iter(shown), [Epoch(0), Epoch(1)]);

    // Otherwise a ring whose keys were stolen could use a run of made-up epochs to get an honest server throttled
    // in its other rings.
    let blamed = stage.actions.iter().filter(|it| matches!(it, Action::Notice(Notice::Misbehaved { .. })));
    assert_eq!(blamed.count(), 1);
}

/// The thief shows one honest member a handover with a false key for the other, and then changes the view again and again.
// Known issue K39.
#[test]
#[should_panic(expected = "an honest server is throttled in all its rings")]
fn a_stolen_ring_gets_no_honest_member_throttled() {
    let [mut sender, mut hearer] = [2, 3].map(|me| {
        let mut stage = Stage::new(me);
        let mut successors = vec![stage.peers.rules.committee.successor(View(0))];
        if me == 3 {
            successors[0].members[2].voting = key("false", 2).public();
        }
        let [header] = stage.chain(0);
        let last = Header { handover: Some(Header::digest_of_successors(&successors)), ..header };
        let certificate = Certificate(stage.peers.quorum(&[0, 1, 5 - me], Commit, 0, &last));
        let epoch_changes = vec![EpochChange::Handover { certificate, successors, order: None }];
        stage.answer(&[0], SyncInfo { epoch_changes, ..stage.sync_info() });
        assert!(stage.noticed(RareEvent::EnteredEpoch));
        stage
    });
    let in_next_epoch = |message| ToConsensus::Member { ring: RING, epoch: Epoch(1), message };
    sender.peers.rules.committee = sender.peers.rules.committee.successor(View(0)).into();
    for view in 1..200 {
        sender.actions.clear();
        for liar in [0, 1] {
            sender.receive(liar, in_next_epoch(sender.peers.view_change(liar, view, None)));
        }
        let step = Duration::from_millis(2);
        [&mut sender, &mut hearer].into_iter().for_each(|stage| stage.run_in_steps(step, step));
        sender.said().for_each(|message| hearer.receive(2, in_next_epoch(message.clone())));
        assert!(!hearer.throttles(2), "an honest server is throttled in all its rings");
    }
}
