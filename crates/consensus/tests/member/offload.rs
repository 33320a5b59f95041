//! Heavy blocks are executed on worker threads, and anything may happen meanwhile.

use std::sync::Arc;

use keel_consensus::OFFLOAD_WEIGHT;
use keel_execution::ENTRY_WEIGHT;
use keel_machine::{Action, Event, Input, Notice, RareEvent, Tick};
use keel_proof::Phase::{Commit, Prepare};
use keel_proof::{Certificate, EpochChange, Hash, Header, View};
use keel_wire::consensus::{SyncInfo, ToMember};

use crate::peers::futile;
use crate::stage::{MOMENT, Stage};

const HEAVY_ENTRIES: usize = OFFLOAD_WEIGHT / ENTRY_WEIGHT;

fn heavy_child(stage: &mut Stage, parent: &Header) -> Header {
    stage.block_of(parent, 0, vec![futile(); HEAVY_ENTRIES])
}

fn jobs(stage: &Stage) -> usize {
    stage.actions.iter().filter(|action| matches!(action, Action::Compute(_))).count()
}

#[test]
fn a_member_votes_while_a_block_is_executed_and_does_not_fetch_that_block() {
    let mut stage = Stage::new(3);
    let [a] = stage.chain(0);
    let b = heavy_child(&mut stage, &a);
    stage.workers_are_stuck = true;
    [&a, &b].into_iter().for_each(|header| stage.propose(0, header));
    [Prepare, Commit].into_iter().for_each(|phase| stage.votes(&[0, 1], phase, 0, &a));
    assert_eq!((stage.final_header(), stage.prepared(0, &b)), (Some(a), false));
    assert!(!stage.said().any(|message| matches!(message, ToMember::Fetch { .. })));
    stage.free_the_workers();
    assert!(stage.prepared(0, &b));
}

#[test]
fn a_busy_loop_executes_a_block_itself_unless_that_is_far_heavier() {
    for (times, expected) in [(1, 0), (4, 1)] {
        let mut stage = Stage::new(3);
        stage.handle(Input::Event(Event::Tick(Tick { busy_percent: 70, is_starved: false })));
        let genesis = stage.peers.genesis.clone();
        let header = stage.block_of(&genesis, 0, vec![futile(); times * HEAVY_ENTRIES]);
        stage.propose(0, &header);
        assert_eq!((jobs(&stage), stage.prepared(0, &header)), (expected, true));
    }
}

#[test]
fn the_blocks_that_wait_for_a_job_share_the_next_job() {
    let mut stage = Stage::new(3);
    let (mut tip, mut headers) = (stage.peers.genesis.clone(), Vec::new());
    stage.workers_are_stuck = true;
    for _ in 0..4 {
        tip = heavy_child(&mut stage, &tip);
        stage.propose(0, &tip);
        headers.push(tip.clone());
    }
    stage.free_the_workers();
    assert!(headers.iter().all(|header| stage.prepared(0, header)));
    assert_eq!(jobs(&stage), 2);
}

#[test]
fn a_block_is_executed_again_if_its_parents_state_is_replaced_meanwhile() {
    let mut stage = Stage::new(3);
    let [a] = stage.chain(0);
    let b = heavy_child(&mut stage, &a);
    stage.workers_are_stuck = true;
    [&a, &b].into_iter().for_each(|header| stage.propose(0, header));
    stage.handle(Input::Event(Event::Copied(stage.peers.snapshot(&a))));
    stage.free_the_workers();
    assert_eq!((jobs(&stage), stage.prepared(0, &b)), (2, true));
}

fn long_chain(stage: &mut Stage, parent: &Header, blocks: usize) -> Vec<Header> {
    let child = |parent: &Header| Some(stage.block_of(parent, 0, vec![futile(); 4 * HEAVY_ENTRIES]));
    std::iter::successors(Some(parent.clone()), child).skip(1).take(blocks).collect()
}

#[test]
fn one_job_waits_behind_a_long_one_and_both_are_repeated_if_their_state_is_replaced() {
    for replaced in [None, Some(0), Some(1)] {
        let mut stage = Stage::new(3);
        let [a] = stage.chain(0);
        let chain = long_chain(&mut stage, &a, 2);
        stage.workers_are_stuck = true;
        [&a].into_iter().chain(&chain).for_each(|header| stage.propose(0, header));
        assert_eq!((jobs(&stage), stage.prepared(0, &chain[0])), (2, false));
        if let Some(at) = replaced {
            stage.handle(Input::Event(Event::Copied(stage.peers.snapshot([&a, &chain[0]][at]))));
        }
        stage.free_the_workers();
        // A block that was copied is final, and needs no vote.
        assert!(chain[replaced.unwrap_or(0)..].iter().all(|header| stage.prepared(0, header)));
        assert_eq!(jobs(&stage) > 2, replaced.is_some());
    }
}

#[test]
fn the_child_of_an_invalid_block_gets_no_vote_though_its_job_has_begun() {
    let mut stage = Stage::new(3);
    let genesis = stage.peers.genesis.clone();
    let chain = long_chain(&mut stage, &genesis, 2);
    let mut full_block = stage.peers.full_block(&chain[0].hash()).unwrap();
    Arc::make_mut(&mut full_block.block).batch.entries[0].signed.signature.0[0] ^= 1;
    (stage.workers_are_stuck, stage.blocks_are_withheld) = (true, true);
    stage.hear(0, ToMember::Propose { view: View(0), full_block });
    stage.propose(0, &chain[1]);
    assert_eq!(jobs(&stage), 2);
    stage.free_the_workers();
    assert!(!chain.iter().any(|header| stage.prepared(0, header)));
}

#[test]
fn a_leader_drafts_one_large_block_ahead_and_proposes_each_request_once_even_if_its_view_ends() {
    for view in [0, 4] {
        let (mut stage, mut entries) = (Stage::leading_users(), Vec::new());
        let proposals = |stage: &Stage| {
            Vec::from_iter(stage.said().filter_map(|message| match message {
                ToMember::Propose { full_block, .. } => Some(full_block.block.clone()),
                _ => None,
            }))
        };
        let entry = stage.peers.entry(0, stage.now.time, futile());
        stage.submit(entry);
        stage.run_for(MOMENT);
        let mut tip = proposals(&stage).last().unwrap().header.clone();
        stage.actions.clear();
        stage.workers_are_stuck = true;
        for expected in [1, 2] {
            let count = if expected == 1 { HEAVY_ENTRIES } else { 4 * HEAVY_ENTRIES };
            for _ in 0..count {
                entries.push(stage.peers.entry(0, stage.now.time, futile()));
                stage.submit(entries[entries.len() - 1].clone());
            }
            stage.run_for(MOMENT);
            assert_eq!(jobs(&stage), expected);
        }
        if view > 0 {
            let last = proposals(&stage).last().map_or(tip.clone(), |block| block.header.clone());
            let lock = stage.lock(0, &last);
            stage.complain(&[1, 2, 3], view);
            [1, 2].into_iter().for_each(|by| stage.hear(by, stage.peers.view_change(by, view, lock.clone())));
        }
        stage.free_the_workers();
        (0..10).for_each(|_| stage.run_for(MOMENT));
        for block in proposals(&stage) {
            assert_eq!(std::mem::replace(&mut tip, block.header.clone()).hash(), block.header.parent);
            for entry in &block.batch.entries {
                entries.swap_remove(entries.iter().position(|it| it == entry).expect("it is proposed once"));
            }
        }
        assert_eq!(entries.len(), 0);
    }
}

/// Rules H4 and X5. A copy and a late checkpoint wait for the same disk, and so tend to end together.
#[test]
fn a_member_whose_checkpoint_is_late_keeps_its_candidates_through_a_copy() {
    let mut stage = Stage::keeping_unstored(3, 1);
    while !stage.actions.iter().any(|action| matches!(action, Action::Checkpoint(..))) {
        stage.run_for(MOMENT);
    }
    let [a, b, c] = stage.chain(0);
    [&a, &b, &c].into_iter().for_each(|header| stage.propose(0, header));
    stage.votes(&[0, 1], Prepare, 0, &c);
    stage.votes(&[0, 1, 2], Commit, 0, &a);
    assert!(stage.committed(0, &c) && stage.noticed(RareEvent::WaitedForCheckpoint));

    stage.blocks_are_withheld = true;
    stage.handle(Input::Event(Event::Copied(stage.peers.snapshot(&b))));
    stage.hear(2, ToMember::Fetch { header: c.hash(), above: b.height });
    let full_blocks = vec![stage.peers.full_block(&c.hash()).unwrap()];
    let served = ToMember::Fetched { header: c.hash(), full_blocks };
    assert!(
        stage.said().any(|message| *message == served),
        "a block that the member voted to commit is gone"
    );
}

#[test]
fn a_block_that_was_drafted_in_an_earlier_view_is_not_proposed_and_its_requests_are_kept() {
    let mut stage = Stage::new(0);
    stage.workers_are_stuck = true;
    let entries =
        Vec::from_iter((0..2 * HEAVY_ENTRIES).map(|_| stage.peers.entry(1, stage.now.time, futile())));
    entries.iter().for_each(|entry| stage.submit(entry.clone()));
    stage.run_for(MOMENT);
    assert_eq!(jobs(&stage), 1);

    // The same member leads view 4, on the block that the draft extends.
    let proposals = |stage: &Stage| {
        Vec::from_iter(stage.said().filter_map(|message| match message {
            ToMember::Propose { view, full_block } => Some((*view, full_block.block.clone())),
            _ => None,
        }))
    };
    let earlier = proposals(&stage);
    let lock = stage.lock(0, &earlier.last().unwrap().1.header);
    stage.complain(&[1, 2, 3], 4);
    [1, 2].into_iter().for_each(|by| stage.hear(by, stage.peers.view_change(by, 4, lock.clone())));
    stage.free_the_workers();
    stage.run_for(MOMENT);
    let all = proposals(&stage);
    assert!(all[earlier.len()..].iter().all(|(view, block)| *view == View(4) && block.batch.view == View(4)));
    assert!(entries.iter().all(|entry| all.iter().any(|(_, block)| block.batch.entries.contains(entry))));
}

#[test]
fn an_invalid_block_of_an_epoch_that_has_ended_is_not_blamed_on_the_next_epochs_leader() {
    let mut stage = Stage::new(3);
    let genesis = stage.peers.genesis.clone();
    let header = heavy_child(&mut stage, &genesis);
    let mut full_block = stage.peers.full_block(&header.hash()).unwrap();
    Arc::make_mut(&mut full_block.block).header.root = Hash::default();
    stage.workers_are_stuck = true;
    stage.hear(0, ToMember::Propose { view: View(0), full_block });
    assert_eq!(jobs(&stage), 1);

    // The next epoch has a view 0 too, which another member leads.
    let mut next = stage.peers.rules.committee.successor(View(0));
    next.members.swap(0, 1);
    let (order, successors) = (stage.peers.move_to(&next), vec![next]);
    let last = Header { handover: Some(Header::digest_of_successors(&successors)), ..header };
    let certificate = Certificate(stage.peers.quorum(&[0, 1, 2], Commit, 0, &last));
    let epoch_changes = vec![EpochChange::Handover { certificate, successors, order }];
    stage.answer(&[1], SyncInfo { epoch_changes, ..stage.sync_info() });
    assert!(stage.noticed(RareEvent::EnteredEpoch));
    stage.free_the_workers();
    assert!(!stage.actions.iter().any(|it| matches!(it, Action::Notice(Notice::Misbehaved { .. }))));
    assert_eq!(stage.complaint(), None);
}
