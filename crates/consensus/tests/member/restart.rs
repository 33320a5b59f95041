//! Rules R1 to R3: restarting with a good disk, an old disk, or an empty one.

use std::time::Duration;

use keel_machine::{Action, RareEvent};
use keel_proof::Phase::{Commit, Prepare};
use keel_proof::{Certificate, Command, Epoch, EpochChange, Hash, Header, Order, ProvenOrder};
use keel_proof::{Reservation, RingId, View};
use keel_wire::consensus::SyncInfo;

use crate::peers::key;
use crate::stage::{MOMENT, Stage};

const ROLLED_BACK: RareEvent = RareEvent::FoundDiskRolledBack;
const ASKED: RareEvent = RareEvent::AskedForNewKey;

#[test]
fn r1_a_member_neither_votes_nor_attests_until_2f_have_answered_its_own_nonce() {
    let mut stage = Stage::new(3);
    stage.restart();
    stage.answer(&[0], stage.sync_info());
    stage.answer(&[1, 2], SyncInfo { nonce: Hash::default(), ..stage.sync_info() });
    let [a] = stage.chain(0);
    stage.propose(0, &a);
    stage.run_for(Duration::from_millis(1500));
    assert!(!stage.prepared(0, &a) && stage.attestation().is_none());
    stage.answer(&[1], stage.sync_info());
    stage.run_for(Duration::from_secs(1));
    assert!(stage.prepared(0, &a) && stage.attestation().is_some());
}

#[test]
fn r1_a_member_adopts_the_highest_lock_that_it_is_shown() {
    let mut stage = Stage::new(3);
    let [a] = stage.chain(0);
    stage.restart();
    stage.answer(&[0, 1], stage.sync_info());
    stage.run_for(MOMENT);
    assert_eq!(stage.attestation(), None, "the third gets a short grace");
    stage.answer(&[2], SyncInfo { lock: stage.lock(0, &a), ..stage.sync_info() });
    assert_eq!(stage.attestation().unwrap().position, a.vote_target(View(0)).position);
}

#[test]
fn r1_a_member_catches_up_with_what_it_is_shown_before_it_answers() {
    let mut stage = Stage::new(3);
    let [_, a2] = stage.chain(0);
    let certificate = Some(Certificate(stage.peers.quorum(&[0, 1, 2], Commit, 0, &a2)));
    stage.blocks_are_withheld = true;
    stage.restart();
    stage.answer(&[0, 1, 2], SyncInfo { certificate, ..stage.sync_info() });
    assert_eq!(stage.attestation(), None);
    stage.blocks_are_withheld = false;
    stage.run_for(Duration::from_secs(1));
    assert_eq!(stage.final_header(), Some(a2));
    assert!(stage.attestation().is_some());
}

/// The member signs a prepare vote, a commit vote and a VIEW-CHANGE. Its log is rolled back to before statement
/// number `lost`, and it is then shown statement number `shown`. Returns whether it still uses its key.
fn keeps_its_key(lost: usize, shown: usize) -> bool {
    let mut stage = Stage::new(3);
    let [a] = stage.chain(0);
    let mut lengths = vec![stage.log.len()];
    stage.propose(0, &a);
    lengths.push(stage.log.len());
    stage.votes(&[0, 1], Prepare, 0, &a);
    lengths.push(stage.log.len());
    stage.complain(&[0, 1, 2], 1);
    lengths.push(stage.log.len());
    let your_votes = [Prepare, Commit].get(shown).and_then(|phase| stage.vote(*phase, 0, &a));
    let your_view_change = stage.view_change().filter(|_| shown == 2);

    stage.log.truncate(lengths[lost]);
    stage.restart();
    let your_votes = Vec::from_iter(your_votes);
    stage.answer(&[0], SyncInfo { your_votes, your_view_change, ..stage.sync_info() });
    stage.answer(&[1, 2], stage.sync_info());
    stage.run_for(Duration::from_secs(2));
    let keeps = stage.attestation().is_some();
    assert_eq!((stage.noticed(ROLLED_BACK), stage.noticed(ASKED)), (!keeps, !keeps));
    keeps
}

#[test]
fn r2_a_member_gives_up_its_key_when_it_is_shown_a_signature_that_its_log_lacks() {
    (0..3).for_each(|nth| assert!(!keeps_its_key(nth, nth), "signature {nth}"));
}

/// Otherwise any liar could make the member give up its key at every start.
#[test]
fn r2_signatures_that_the_log_accounts_for_and_forged_ones_prove_nothing() {
    (0..3).for_each(|nth| assert!(keeps_its_key(nth + 1, nth), "signature {nth}"));

    let mut stage = Stage::new(3);
    let [a] = stage.chain(0);
    stage.restart();
    let your_votes = vec![stage.peers.vote(0, Prepare, 0, &a)];
    stage.answer(&[0, 1, 2], SyncInfo { your_votes, ..stage.sync_info() });
    assert!(stage.attestation().is_some());
}

/// A recovery has a fenced member fetch the header that it has chosen, which may be below the member's last commit
/// vote.
#[test]
fn r2_a_lock_that_a_recovery_has_lowered_does_not_make_a_vote_look_lost() {
    [true, false].into_iter().for_each(restart_with_a_lowered_lock);
}

fn restart_with_a_lowered_lock(log_keeps_the_higher_one: bool) {
    let mut stage = Stage::new(3);
    let [a1, a2] = stage.chain(0);
    stage.propose(0, &a1);
    stage.propose(0, &a2);
    stage.votes(&[0, 1], Prepare, 0, &a2);
    let your_votes = Vec::from_iter(stage.vote(Commit, 0, &a2));
    stage.instruct(stage.peers.fence());

    // Damage to the blocks leaves the member holding no prepared header.
    stage.log.retain(|record| !is_block(record));
    stage.blocks_are_withheld = true;
    stage.restart();
    stage.send_order(stage.peers.fence(), stage.lock(0, &a1));
    let before_checkpoint = stage.log.len();
    stage.run_for(Duration::from_secs(11));
    stage.log.drain(..before_checkpoint);
    let higher = keel_proof::encode(&a2);
    stage
        .log
        .retain(|record| log_keeps_the_higher_one || !record.windows(higher.len()).any(|it| *it == *higher));
    stage.restart();
    stage.answer(&[0, 1, 2], SyncInfo { your_votes, ..stage.sync_info() });
    assert!(!stage.noticed(ROLLED_BACK));
}

/// A replica's record is a tag, a ring's number, and the record's kind.
fn is_block(record: &[u8]) -> bool {
    record[0] == 1 && record[9] == 0
}

#[test]
fn r3_a_member_without_its_log_signs_nothing_and_asks_for_a_new_epoch() {
    let mut stage = Stage::new(3);
    assert!(stage.says_it_is_fit());
    stage.log.clear();
    stage.restart();
    stage.answer_the_roll();
    let [a] = stage.chain(0);
    stage.propose(0, &a);
    assert!(!stage.prepared(0, &a) && stage.attestation().is_none() && stage.noticed(ASKED));
    assert!(!stage.says_it_is_fit(), "or the others would count on its vote, and ask it to lead");
}

#[test]
fn r1_an_answer_counts_sooner_once_its_sender_is_in_touch() {
    let mut stage = Stage::new(3);
    stage.restart();
    stage.answer(&[0], stage.sync_info());
    stage.answer(&[1], SyncInfo { is_in_touch: false, ..stage.sync_info() });
    stage.run_for(Duration::from_secs(5));
    assert!(stage.attestation().is_none() && stage.noticed(RareEvent::WaitedForSilentServers));
    stage.answer(&[1], stage.sync_info());
    assert!(stage.attestation().is_some());
}

/// The member loses a prepare vote of view 0, goes on without server 2, and signs again in view 1.
#[test]
fn r2_a_late_answer_shows_a_lost_vote_too_and_a_new_vote_does_not_look_lost() {
    let mut stage = Stage::new(3);
    let ([a], length) = (stage.chain(0), stage.log.len());
    stage.propose(0, &a);
    let your_votes = Vec::from_iter(stage.vote(Prepare, 0, &a));
    stage.log.truncate(length);
    stage.restart();
    let empty = stage.sync_info();
    stage.answer(&[0, 1], empty.clone());
    stage.run_for(Duration::from_secs(1));
    stage.complain(&[0, 1, 2], 1);
    let your_view_change = Some(stage.view_change().unwrap());
    stage.actions.clear();
    stage.run_for(MOMENT);
    assert_eq!(stage.sync_info().nonce, empty.nonce, "server 2 is still asked");

    stage.answer(&[0], SyncInfo { your_view_change, ..empty.clone() });
    assert!(!stage.noticed(ROLLED_BACK));
    stage.answer(&[2], SyncInfo { your_votes, ..empty });
    assert!(stage.noticed(ROLLED_BACK) && stage.attestation().is_none());
}

/// A member restarts, and every answer to its SYNC has a firm reservation that `alter` has changed before it was signed.
fn votes_after_a_relayed_reservation(signer: &str, alter: impl FnOnce(&mut Reservation)) -> bool {
    let mut stage = Stage::new(3);
    let [a] = stage.chain(0);
    let (last, next) = (a.clone(), stage.peers.rules.committee.successor(View(0)));
    let mut reserved =
        Reservation { attempt: 0, is_firm: true, last, next, position: None, may_lose_saves: true };
    alter(&mut reserved);
    let directory = &stage.peers.rules.directory;
    let order = Order::new(directory.cluster, Command::Reserve(reserved.into())).signed_by(&key(signer, 0));
    let reservation = Some(ProvenOrder::new(directory.founding.founding_summary(), Vec::new(), order).into());
    stage.restart();
    stage.answer(&[0, 1, 2], SyncInfo { reservation, ..stage.sync_info() });
    stage.propose(0, &a);
    stage.run_for(Duration::from_secs(1));
    stage.prepared(0, &a)
}

#[test]
fn f4_an_answer_to_a_sync_fences_a_member_only_with_a_firm_reservation_that_the_administrators_signed() {
    assert!(!votes_after_a_relayed_reservation("administrator", |_| {}));
    assert!(votes_after_a_relayed_reservation("administrator", |it| it.is_firm = false));
    assert!(votes_after_a_relayed_reservation("thief", |_| {}));
}

#[test]
fn f4_a_relayed_reservation_for_another_ring_or_epoch_fences_nobody() {
    assert!(votes_after_a_relayed_reservation("administrator", |it| it.next.ring = RingId(77)));
    for epoch in [Epoch(0), Epoch(2)] {
        assert!(votes_after_a_relayed_reservation("administrator", |it| it.next.epoch = epoch));
    }
}

/// The member loses a VIEW-CHANGE for view 3, goes on without server 2, and has so far signed only for view 1.
#[test]
fn r2_a_late_answer_shows_a_lost_vote_above_all_that_were_signed_since() {
    let mut stage = Stage::new(3);
    let length = stage.log.len();
    stage.complain(&[0, 1, 2], 3);
    let your_view_change = Some(stage.view_change().unwrap());
    stage.log.truncate(length);
    stage.restart();
    let empty = stage.sync_info();
    stage.answer(&[0, 1], empty.clone());
    stage.run_for(Duration::from_secs(1));
    stage.actions.clear();
    stage.complain(&[0, 1, 2], 1);
    assert!(stage.view_change().is_some());

    stage.answer(&[2], SyncInfo { your_view_change, ..empty });
    assert!(stage.noticed(ROLLED_BACK));
}

/// A vote whose epoch ends while it waits for the disk is signed, and never sent. But a liar can work out its signature
/// from that of any other statement in its batch.
#[test]
fn r2_a_vote_that_was_signed_too_late_to_be_sent_does_not_look_lost() {
    let mut stage = Stage::new(3);
    let ([a1, a2], empty) = (stage.chain(0), stage.sync_info());
    stage.propose(0, &a1);
    stage.disk_is_stuck = true;
    stage.propose(0, &a2);
    let your_votes = vec![stage.peers.vote(3, Prepare, 0, &a2)];

    let successors = vec![stage.peers.rules.committee.successor(View(0))];
    let last = Header { handover: Some(Header::digest_of_successors(&successors)), ..stage.child(&a2, 0) };
    let certificate = Certificate(stage.peers.quorum(&[0, 1, 2], Commit, 0, &last));
    let epoch_changes = vec![EpochChange::Handover { certificate, successors, order: None }];
    stage.answer(&[0], SyncInfo { epoch_changes, ..empty.clone() });
    assert!(stage.noticed(RareEvent::EnteredEpoch));
    stage.actions.clear();
    stage.disk_is_stuck = false;
    stage.run_for(MOMENT);
    assert!(stage.actions.iter().any(|action| matches!(action, Action::Sign(..))));
    assert!(!stage.prepared(0, &a2));

    stage.answer(&[0], SyncInfo { your_votes, ..empty });
    assert!(!stage.noticed(ROLLED_BACK));
}

/// The member's disk may be a minute old. If it prepared the last header, that would have the term and the height of one
/// that the ring certified during that minute, and its readers would not be told of the loss.
#[test]
fn t3_a_leader_cannot_carry_a_term_across_a_members_outage() {
    let mut stage = Stage::new(3);
    let [first] = stage.chain(0);
    stage.propose(0, &first);
    stage.now.time = stage.now.time + Duration::from_secs(60);
    stage.restart();
    stage.answer_the_roll();
    let mut top = first.clone();
    while top.time < stage.now.time {
        top = stage.peers.build(&top, 0, top.time + Duration::from_secs(2), Vec::new());
        stage.propose(0, &top);
    }
    assert!(top.term == first.term && !stage.prepared(0, &top));
    let after_a_gap = stage.peers.build(&top, 0, top.time + Duration::from_secs(6), Vec::new());
    stage.now.time = after_a_gap.time;
    stage.propose(0, &after_a_gap);
    assert!(after_a_gap.term != first.term && stage.prepared(0, &after_a_gap));
}

#[test]
fn f4_a_reservation_outlasts_a_power_cut_though_no_other_member_repeats_it() {
    let mut stage = Stage::new(3);
    let last = stage.peers.genesis.clone();
    let next = stage.peers.rules.committee.successor(View(0)).recovering_from(last.hash());
    let firm = Reservation { attempt: 0, is_firm: true, last, next, position: None, may_lose_saves: false };
    let directory = &stage.peers.rules.directory;
    let order =
        directory.order(stage.now.time, Command::Reserve(firm.into())).signed_by(&key("administrator", 0));
    let order = ProvenOrder::new(directory.founding.founding_summary(), Vec::new(), order);
    stage.instruct(stage.peers.fence());
    let before = stage.send_order(order, None).unwrap().seats.remove(0);
    stage.run_for(MOMENT);
    stage.restart();
    let after = stage.send_order(stage.peers.fence(), None).unwrap().seats.remove(0);
    assert!(!before.reservations.is_empty() && after.reservations == before.reservations);
}
