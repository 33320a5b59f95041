//! Rules V1 to V4, and handovers across a change of view.

use std::time::Duration;

use keel_machine::RareEvent;
use keel_proof::Phase::{Commit, Prepare};
use keel_proof::{Header, Height, View, VoteTarget};
use keel_wire::consensus::ToMember;

use crate::peers::rekey;
use crate::stage::{MOMENT, Stage};

fn entered(stage: &Stage) -> Option<u64> {
    stage.view_change().map(|signed| signed.view.0)
}

/// The base of the view that the member has begun as its leader.
fn base(stage: &Stage) -> Option<Option<VoteTarget>> {
    stage.said().find_map(|message| match message {
        ToMember::NewView(new_view) => Some(new_view.base.as_ref().map(|base| base.vote_target())),
        _ => None,
    })
}

pub fn proposal(stage: &Stage) -> Option<Header> {
    stage.said().find_map(|message| match message {
        ToMember::Propose { full_block, .. } => Some(full_block.block.header.clone()),
        _ => None,
    })
}

#[test]
fn v1_a_liar_and_one_hiccup_depose_nobody() {
    let mut stage = Stage::new(3);
    stage.complain(&[1, 2], 1);
    assert_eq!(entered(&stage), None);
    stage.complain(&[0], 2);
    assert_eq!(entered(&stage), Some(1));
}

#[test]
fn v1_a_liar_among_the_complainers_does_not_pick_the_next_view() {
    for (liars_wish, others_wish) in [(401, 2), (1, 2)] {
        let mut stage = Stage::new(3);
        stage.complain(&[1], liars_wish);
        stage.complain(&[2, 0], others_wish);
        assert_eq!(entered(&stage), Some(others_wish));
    }
}

#[test]
fn v1_a_member_follows_f_plus_1_into_a_view_and_never_f() {
    let mut stage = Stage::new(3);
    for (member, follows) in [(1, None), (2, Some(5))] {
        stage.hear(member, stage.peers.view_change(member, 5, None));
        stage.run_for(MOMENT);
        assert_eq!(entered(&stage), follows);
    }
}

#[test]
fn v2_a_view_change_names_the_members_lock() {
    let mut stage = Stage::new(3);
    let [a] = stage.chain(0);
    stage.propose(0, &a);
    stage.votes(&[0, 1], Prepare, 0, &a);
    stage.complain(&[0, 1, 2], 1);
    assert_eq!(stage.view_change().unwrap().lock, Some(a.vote_target(View(0))));
}

#[test]
fn v2_a_power_cut_does_not_take_a_member_back_to_the_view_that_it_left() {
    let mut stage = Stage::new(3);
    stage.complain(&[0, 1, 2], 1);
    assert_eq!(entered(&stage), Some(1));
    stage.restart();
    stage.answer_the_roll();
    let [a] = stage.chain(0);
    stage.propose(0, &a);
    assert!(!stage.prepared(0, &a));
}

#[test]
fn v3_the_leader_builds_on_the_highest_lock_by_view_first() {
    let mut stage = Stage::new(2);
    let ([_, long], [late]) = (stage.chain(0), stage.chain(1));
    stage.hear(0, stage.peers.view_change(0, 2, stage.lock(0, &long)));
    stage.hear(1, stage.peers.view_change(1, 2, stage.lock(1, &late)));
    stage.run_for(MOMENT * 2);
    assert_eq!(base(&stage), Some(Some(late.vote_target(View(1)))));
    assert_eq!(proposal(&stage).unwrap().parent, late.hash());
}

#[test]
fn v3_a_leader_cannot_leave_a_lock_out_of_its_new_view() {
    let mut stage = Stage::new(3);
    let ([saved], [rival]) = (stage.chain(0), stage.chain(1));
    let (peers, lock) = (&stage.peers, stage.lock(0, &saved));
    let ToMember::NewView(mut replayed) = peers.new_view(1, &[(0, None), (1, None), (2, None)], None) else {
        unreachable!()
    };
    replayed.view = View(5);
    let too_few = peers.new_view(1, &[(0, None), (1, None)], None);
    let passed_over = peers.new_view(1, &[(0, None), (1, None), (2, lock)], None);
    for new_view in [too_few, passed_over, ToMember::NewView(replayed)] {
        stage.hear(1, new_view);
    }
    let [later_rival] = stage.chain(5);
    stage.propose(1, &rival);
    stage.propose(5, &later_rival);
    assert!(!stage.prepared(1, &rival) && !stage.prepared(5, &later_rival));
}

#[test]
fn v4_a_lock_whose_chain_is_withheld_does_not_hold_up_the_leader() {
    let mut stage = Stage::new(1);
    let [withheld] = stage.chain(0);
    stage.blocks_are_withheld = true;
    stage.hear(0, stage.peers.view_change(0, 1, stage.lock(0, &withheld)));
    stage.hear(2, stage.peers.view_change(2, 1, None));
    stage.run_for(MOMENT / 2);
    assert_eq!(base(&stage), None);
    stage.hear(3, stage.peers.view_change(3, 1, None));
    assert_eq!(proposal(&stage).unwrap().parent, stage.peers.genesis.hash());
}

/// The member never learns that `a` was prepared, yet a later view may have `a` as its base.
#[test]
fn a_block_that_got_a_vote_is_kept_through_view_changes_and_restarts() {
    let mut stage = Stage::new(3);
    let [a] = stage.chain(0);
    stage.propose(0, &a);
    stage.restart();
    stage.answer_the_roll();
    stage.begin_view(1, None);
    stage.hear(2, ToMember::Fetch { header: a.hash(), above: Height(0) });
    let served =
        ToMember::Fetched { header: a.hash(), full_blocks: vec![stage.peers.full_block(&a.hash()).unwrap()] };
    assert!(stage.said().any(|message| *message == served));
}

#[test]
fn a_view_whose_base_is_a_handover_votes_for_it_again_however_old_it_is() {
    let mut stage = Stage::new(3);
    let handover = stage.block_of(&stage.peers.genesis.clone(), 0, vec![rekey()]);
    stage.run_for(Duration::from_secs(10));
    stage.begin_view(1, stage.lock(0, &handover));
    stage.votes(&[0, 1], Prepare, 1, &handover);
    stage.votes(&[0, 1], Commit, 1, &handover);
    assert!(stage.noticed(RareEvent::EnteredEpoch));
}
