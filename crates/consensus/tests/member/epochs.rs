//! Taking a seat, leaving one, and being fenced.

use std::time::Duration;

use keel_consensus::keys_in;
use keel_machine::{Event, Input, RareEvent};
use keel_proof::{Certificate, Epoch, EpochChange, Header, Member, Phase, ServerId, View};
use keel_wire::admin::{Activity, Inventory};
use keel_wire::consensus::{Progress, SyncInfo, ToMember};

use crate::peers::{RING, SPARE, key, rekey};
use crate::stage::{MOMENT, Stage};

/// Whether the spare server asks for its seat, when its state has this age and this many versions lack content.
fn asks_to_join(age: Duration, lacking: u64, disk_is_stuck: bool) -> bool {
    let mut stage = Stage::new(SPARE);
    stage.disk_is_stuck = disk_is_stuck;
    let [header] = stage.chain(0);
    stage.run_for(age);
    stage.instruct(stage.peers.member_change());
    let certificate = Some(Certificate(stage.peers.quorum(&[0, 1, 2], Phase::Commit, 0, &header)));
    stage.answer(&[0], SyncInfo { certificate, ..stage.sync_info() });
    stage.run_for(MOMENT);
    assert_eq!(stage.final_header(), Some(header.clone()));
    let inventory = Inventory { lacking, ..Inventory::default() };
    stage.handle(Input::Event(Event::Counted(RING, keel_machine::Count::Found(inventory))));
    stage.run_for(Duration::from_secs(2));
    stage.noticed(RareEvent::AskedToJoin)
}

#[test]
fn m1_a_joiner_asks_for_its_seat_only_with_a_recent_state_and_all_content() {
    assert!(asks_to_join(Duration::ZERO, 0, false));
    assert!(!asks_to_join(Duration::ZERO, 1, false));
    assert!(!asks_to_join(Duration::from_secs(10), 0, false));
}

#[test]
fn m1_a_joiner_offers_its_key_only_once_it_cannot_forget_that_it_is_joining() {
    assert!(!asks_to_join(Duration::ZERO, 0, true));
}

#[test]
fn m2_m3_a_leaver_keeps_its_data_and_key_until_the_next_epoch_has_a_header_and_all_content() {
    let mut stage = Stage::new(1);
    let mut next = stage.peers.rules.committee.successor(View(0));
    next.members[1] =
        Member { server: ServerId(SPARE), voting: key("voting", SPARE).public(), ..next.members[1] };
    let successors = vec![next.clone()];
    let [header] = stage.chain(0);
    let last = Header { handover: Some(Header::digest_of_successors(&successors)), ..header };
    let certificate = Certificate(stage.peers.quorum(&[0, 2, 3], Phase::Commit, 0, &last));
    let epoch_changes = vec![EpochChange::Handover {
        certificate: certificate.clone(),
        successors,
        order: stage.peers.move_to(&next),
    }];
    let has_first_key = |stage: &Stage| {
        let newest = stage.log.iter().map(|record| keys_in(record)).rfind(|keys| !keys.is_empty());
        newest.unwrap().iter().any(|held| held.public() == key("voting", 1).public())
    };

    let epoch = next.epoch;
    let has_content = Progress {
        ring: RING,
        epoch,
        view: View(0),
        certified: last.height,
        fit: true,
        busy: false,
        delay_ms: 0,
        has_content_before: Some(epoch),
        is_nearly_full: false,
    };
    [0, 2, 3].into_iter().for_each(|member| stage.heartbeat(member, has_content));
    stage.answer(&[0], SyncInfo { epoch_changes, certificate: Some(certificate), ..stage.sync_info() });
    stage.run_for(MOMENT);
    assert!(
        stage.noticed(RareEvent::EnteredEpoch)
            && !stage.noticed(RareEvent::LeftRing)
            && has_first_key(&stage)
    );

    let first = Header { epoch: next.epoch, height: last.height.next(), handover: None, ..last };
    stage.peers.rules.committee = next.into();
    let certificate = Some(Certificate(stage.peers.quorum(&[0, 2, 3], Phase::Commit, 0, &first)));
    // Heartbeats do not count once they are old, nor from an epoch that may have begun with a split.
    let later = Progress { epoch: epoch.next(), ..has_content };
    for (progress, age) in [(has_content, Duration::from_secs(1)), (later, Duration::ZERO)] {
        [0, 2, 3].into_iter().for_each(|member| stage.heartbeat(member, progress));
        stage.run_for(age);
        stage.answer(&[0], SyncInfo { certificate: certificate.clone(), ..stage.sync_info() });
        stage.run_for(MOMENT);
        assert!(!stage.noticed(RareEvent::LeftRing));
    }
    for (members, leaves) in [(&[0, 2][..], false), (&[0, 2, 3], true)] {
        members.iter().for_each(|member| stage.heartbeat(*member, has_content));
        stage.answer(&[0], SyncInfo { certificate: certificate.clone(), ..stage.sync_info() });
        stage.run_for(MOMENT);
        assert_eq!((stage.noticed(RareEvent::LeftRing), has_first_key(&stage)), (leaves, !leaves));
    }
}

#[test]
fn a_fence_is_reported_once_it_is_synced_and_then_holds_for_good() {
    let mut stage = Stage::new(3);
    stage.disk_is_stuck = true;
    assert_ne!(stage.instruct(stage.peers.fence()), Activity::Fenced);
    stage.disk_is_stuck = false;
    stage.run_for(MOMENT);
    assert_eq!(stage.instruct(stage.peers.fence()), Activity::Fenced);
    stage.restart();
    stage.answer_the_roll();
    let [a] = stage.chain(0);
    stage.propose(0, &a);
    assert!(!stage.prepared(0, &a) && stage.attestation().is_none());
}

#[test]
fn a_fence_that_was_held_back_for_a_day_stops_nobody() {
    let mut stage = Stage::new(3);
    let mut fence = stage.peers.fence();
    let planned = stage.now.time - keel_proof::limits::ORDER_LIFETIME - MOMENT;
    fence.order =
        stage.peers.rules.directory.order(planned, fence.order.command).signed_by(&key("administrator", 0));
    assert!(stage.send_order(fence, None).is_none() && !stage.noticed(RareEvent::WasFenced));
}

/// Anyone who has seen a fence order can replay it, together with any prepared header.
#[test]
fn a_repeated_fence_cannot_lower_a_lock_below_the_header_that_the_member_has_kept() {
    let mut stage = Stage::new(3);
    let [a1, a2] = stage.chain(0);
    stage.propose(0, &a1);
    stage.propose(0, &a2);
    stage.votes(&[0, 1], Phase::Prepare, 0, &a2);
    stage.send_order(stage.peers.fence(), stage.lock(0, &a1));
    stage.hear(0, ToMember::GetSyncInfo { nonce: Default::default() });
    let Some(ToMember::SyncInfo(sync_info)) = stage.said().next_back() else { panic!("it answers") };
    assert_eq!(sync_info.lock.as_ref().unwrap().header, a2);
}

/// The last VIEW-CHANGE that a leader waits for carries a handover's certificate. Counted in the next epoch too, it
/// would let f liars send the member into a view alone.
#[test]
fn a_view_change_that_ends_its_epoch_does_not_count_in_the_next() {
    let mut stage = Stage::new(1);
    let genesis = stage.peers.genesis.clone();
    let last = stage.block_of(&genesis, 0, vec![rekey()]);
    stage.propose(0, &last);
    stage.complain(&[0, 2, 3], 1);
    let certificate = Some(stage.peers.quorum(&[0, 2, 3], Phase::Commit, 0, &last));
    for member in [0, 2] {
        stage.hear(member, stage.peers.view_change(member, 1, certificate.clone()));
    }
    assert!(stage.noticed(RareEvent::EnteredEpoch));

    stage.actions.clear();
    let (epoch, certified) = (Epoch(1), last.height);
    stage.heartbeat(
        3,
        Progress {
            ring: RING,
            epoch,
            view: View(1),
            certified,
            fit: true,
            busy: false,
            delay_ms: 0,
            has_content_before: None,
            is_nearly_full: false,
        },
    );
    stage.run_for(MOMENT);
    assert!(stage.view_change().is_none());
}

#[test]
fn e1_a_certificate_past_the_end_of_its_epoch_is_forgotten_once_that_end_is_known() {
    let mut stage = Stage::new(1);
    let successors = vec![stage.peers.rules.committee.successor(View(0))];
    let [header] = stage.chain(0);
    let forged = Header { height: keel_proof::Height(1 << 40), ..header.clone() };
    let last = Header { handover: Some(Header::digest_of_successors(&successors)), ..header };
    let [forged, certificate] =
        [forged, last].map(|header| Certificate(stage.peers.quorum(&[0, 2, 3], Phase::Commit, 0, &header)));
    stage.answer(&[0], SyncInfo { certificate: Some(forged), ..stage.sync_info() });
    let handover = EpochChange::Handover { certificate: certificate.clone(), successors, order: None };
    stage.answer(&[2], SyncInfo { epoch_changes: vec![handover], ..stage.sync_info() });
    stage.hear(3, ToMember::GetSyncInfo { nonce: Default::default() });
    let shown = stage.said().rev().find_map(|message| match message {
        ToMember::SyncInfo(sync_info) => sync_info.certificate.clone(),
        _ => None,
    });
    assert_eq!(shown, Some(certificate));
}

/// A member cannot tell a certificate by a quorum of stolen keys from a true one, unless it knows where the epoch ends.
#[test]
fn e1_stolen_keys_lead_only_a_member_that_has_not_heard_of_the_end_past_it_and_it_builds_nothing_there() {
    for is_thief_first in [false, true] {
        show_a_handover_and_a_fork(is_thief_first);
    }
}

fn show_a_handover_and_a_fork(is_thief_first: bool) {
    let mut stage = Stage::new(1);
    let successors = vec![stage.peers.rules.committee.successor(View(0))];
    let ([below, fork], [header]) = (stage.chain(0), stage.chain(0));
    stage.propose(0, &below);
    stage.propose(0, &fork);
    let last = Header { handover: Some(Header::digest_of_successors(&successors)), ..header };
    let [forged, certificate] =
        [&fork, &last].map(|header| Certificate(stage.peers.quorum(&[0, 2, 3], Phase::Commit, 0, header)));
    let handover = EpochChange::Handover { certificate, successors, order: None };
    if is_thief_first {
        stage.answer(&[0], SyncInfo { certificate: Some(forged.clone()), ..stage.sync_info() });
    }
    stage.answer(&[2], SyncInfo { epoch_changes: vec![handover], ..stage.sync_info() });
    stage.answer(&[0], SyncInfo { certificate: Some(forged), ..stage.sync_info() });
    assert_eq!(stage.final_header() == Some(fork.clone()), is_thief_first);
    let further = stage.child(&fork, 0);
    stage.propose(0, &further);
    stage.run_for(MOMENT);
    assert!(!stage.prepared(0, &further), "it builds on the fork");
}
