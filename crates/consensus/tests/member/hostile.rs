//! Attacks that once worked. See `journal/bugs-found.md`.

use std::sync::Arc;

use keel_machine::{Action, Event, Input, Peer, RareEvent, Snapshot};
use keel_proof::catalog::{Record, User};
use keel_proof::map::MemoryNodes;
use keel_proof::state::State;
use keel_proof::{Block, Command, Epoch, EpochChange, Height, Op, Order, ServerId, VersionNumber, View};
use keel_proof::{Certificate, EpochChain, Header, Phase, Verifier};
use keel_wire::Message;
use keel_wire::consensus::{FullBlock, Progress, SyncInfo, ToConsensus, ToMember, Update};

use crate::peers::{RING, SECONDARY, SPARE, futile, key, rekey};
use crate::stage::{MOMENT, Stage};
use crate::views::proposal;

#[test]
fn a_recovery_that_rests_on_some_other_order_crashes_nobody() {
    let mut stage = Stage::new(3);
    let epoch_changes = vec![EpochChange::Recovery(Box::new(stage.peers.fence()))];
    stage.answer(&[SECONDARY, 0], SyncInfo { epoch_changes, ..stage.sync_info() });
    assert!(stage.attestation().is_some());
}

/// Nobody has the block of the header that the fence is replayed with.
#[test]
fn f3_a_replayed_fence_does_not_take_the_place_of_the_header_that_was_chosen() {
    let mut stage = Stage::new(3);
    let [first, chosen] = stage.chain(0);
    let withheld = Header { batch: Default::default(), ..first };
    stage.instruct(stage.peers.fence());
    stage.blocks_are_withheld = true;
    stage.send_order(stage.peers.fence(), stage.lock(1, &chosen));
    stage.send_order(stage.peers.fence(), stage.lock(0, &withheld));
    stage.run_for(MOMENT);
    stage.blocks_are_withheld = false;
    stage.run_for(MOMENT * 100);
    stage.blocks_are_withheld = true;
    stage.send_order(stage.peers.fence(), stage.lock(1, &chosen));
    stage.run_for(MOMENT);
    let report = stage.send_order(stage.peers.fence(), None).unwrap();
    assert_eq!(report.seats[0].held_lock.as_ref().map(|lock| lock.header.clone()), Some(chosen));
}

/// The liar's own VIEW-CHANGE completes its quorum, so the liar has 2f+1 statements before the leader does.
#[test]
fn a_liar_cannot_begin_a_view_ahead_of_its_leader_and_so_make_it_resign() {
    let mut stage = Stage::new(1);
    stage.complain(&[0, 2, 3], 1);
    stage.hear(0, stage.peers.new_view(1, &[(0, None), (1, None), (2, None)], None));
    for honest in [2, 3] {
        stage.hear(honest, stage.peers.view_change(honest, 1, None));
    }
    stage.run_for(MOMENT);
    assert!(proposal(&stage).is_some());
}

/// A handover's view becomes the next epoch's first view, and the highest possible view can never be left. The
/// leader proposes the header with a false batch, so that the members fetch the true one.
#[test]
fn a_leader_cannot_begin_the_next_epoch_in_a_view_of_its_choosing() {
    let mut stage = Stage::new(3);
    let header = stage.block_of(&stage.peers.genesis.clone(), u64::MAX, vec![rekey()]);
    let block = Arc::new(Block { header: header.clone(), batch: Default::default() });
    stage.hear(0, ToMember::Propose { view: View(0), full_block: FullBlock { block, contents: Vec::new() } });
    stage.run_for(MOMENT);
    assert!(!stage.prepared(0, &header));
}

/// Rule H4. Only the lowest block can be found wrong. If the others were kept, each would cost a fetch of its own.
#[test]
fn one_wrong_block_has_all_that_its_sender_sent_fetched_again_at_once() {
    let mut stage = Stage::new(3);
    stage.blocks_are_withheld = true;
    let [chain @ .., tip] = stage.chain::<6>(0);
    stage.propose(0, &tip);
    for lies in [true, false] {
        let fetch = stage.actions.iter().rev().find_map(|action| match action {
            Action::Send(
                Peer::Server(peer),
                Message::Consensus(ToConsensus::Member { message: ToMember::Fetch { header, .. }, .. }),
            ) => Some((peer.0, *header)),
            _ => None,
        });
        let (peer, header) = fetch.expect("the member fetches");
        let asked = chain.iter().rev().skip_while(|it| it.hash() != header);
        let mut full_blocks = Vec::from_iter(asked.map(|it| stage.peers.full_block(&it.hash()).unwrap()));
        if lies {
            full_blocks.iter_mut().for_each(|it| Arc::make_mut(&mut it.block).batch.entries.clear());
        }
        stage.hear(peer, ToMember::Fetched { header, full_blocks });
        stage.run_for(MOMENT);
        assert!(stage.noticed(RareEvent::FetchedInvalidBlock));
        assert_eq!(stage.prepared(0, &tip), !lies);
    }
}

/// Any number of such servers may lie, and each would take a turn away from the member that really is ahead.
#[test]
fn a_secondary_cannot_draw_a_members_inquiries() {
    let mut stage = Stage::new(3);
    let boast = Progress {
        ring: RING,
        epoch: Epoch(9),
        view: View(0),
        certified: Height(9),
        fit: true,
        busy: false,
        delay_ms: 0,
        has_content_before: None,
        is_nearly_full: false,
    };
    stage.heartbeat(SECONDARY, boast);
    stage.run_for(MOMENT);
    let liar = Peer::Server(ServerId(SECONDARY));
    assert!(!stage.actions.iter().any(|action| matches!(action, Action::Send(to, _) if *to == liar)));
}

/// Only the last block is proposed. The others are fetched, and claim to be of another view.
#[test]
fn a_leader_cannot_fill_memory_with_blocks_that_it_never_proposes() {
    let mut stage = Stage::new(3);
    let user = User { key: key("user", 0).public(), name: "x".repeat(64_000), revoked: false };
    let publish = Command::Publish(vec![(VersionNumber(0), Record::User(user))]);
    let bulky = Op::Order(Box::new(Order::new(stage.peers.rules.committee.cluster, publish)));
    let (mut tip, mut taken) = (stage.peers.genesis.clone(), Vec::new());
    for _ in 0..8 {
        (0..60).for_each(|_| tip = stage.block_of(&tip, 7, vec![bulky.clone(); 5]));
        tip = stage.child(&tip, 0);
        stage.propose(0, &tip);
        taken.push(stage.prepared(0, &tip));
    }
    assert!(taken[0] && !taken[7], "{taken:?}");
}

/// The count is the server's, so the same holds for another ring of that leader as for another view.
#[test]
fn a_leader_that_has_filled_its_share_of_memory_gets_little_more_in_a_later_view() {
    let mut stage = Stage::new(3);
    let user = User { key: key("user", 0).public(), name: "x".repeat(64_000), revoked: false };
    let publish = Command::Publish(vec![(VersionNumber(0), Record::User(user))]);
    let bulky = Op::Order(Box::new(Order::new(stage.peers.rules.committee.cluster, publish)));
    let takes = |stage: &mut Stage, view, tip: &mut keel_proof::Header, blocks| {
        (0..blocks).for_each(|_| *tip = stage.block_of(tip, 7, vec![bulky.clone(); 5]));
        *tip = stage.child(tip, view);
        stage.propose(view, tip);
        stage.prepared(view, tip)
    };
    let genesis = stage.peers.genesis.clone();
    let mut tip = genesis.clone();
    (0..8).for_each(|_| _ = takes(&mut stage, 0, &mut tip, 60));
    let later = [(4, 20), (5, 20), (8, 1)].map(|(view, blocks)| {
        stage.begin_view(view, None);
        takes(&mut stage, view, &mut genesis.clone(), blocks)
    });
    assert_eq!(later, [false, true, true], "the same leader, another, and the first with a small block");
}

/// Otherwise the leader would drop a request that an honest member is timing it on, and would be deposed.
#[test]
fn a_liar_cannot_take_all_the_room_that_a_leader_keeps_for_guaranteed_requests() {
    let mut stage = Stage::new(0);
    let mut forward = |member| {
        let entry = stage.peers.entry(member, stage.now.time, futile());
        let update = Update { entry: entry.clone(), content: Default::default() };
        stage.hear(member, ToMember::Forward { update, guaranteed: true });
        entry
    };
    (0..1000).for_each(|_| drop(forward(1)));
    let timed = forward(2);
    stage.run_for(MOMENT);
    assert!(stage.said().any(|message| {
        matches!(message, ToMember::Propose { full_block, .. } if full_block.block.batch.entries.contains(&timed))
    }));
}

/// Guaranteed requests need no room in the window, which a flood has filled here.
#[test]
fn a_liar_gets_only_its_share_of_guaranteed_requests_past_a_full_window() {
    let mut stage = Stage::leading_users();
    for _ in 0..500 {
        let entry = stage.peers.entry(2, stage.now.time, futile());
        stage.submit(entry);
    }
    stage.run_for(MOMENT / 2);
    let before = stage.proposed().len();
    assert!(before < 500, "the window is not full");
    for _ in 0..200 {
        let entry = stage.peers.entry(1, stage.now.time, futile());
        let update = Update { entry, content: Default::default() };
        stage.hear(1, ToMember::Forward { update, guaranteed: true });
    }
    stage.run_for(MOMENT / 2);
    let hurried = stage.proposed().len() - before;
    // It gets twice its share, some more that are promoted, and a fifth goes to the fair queue.
    assert!((4..60).contains(&hurried), "{hurried} requests");
}

/// Both kinds of request wait for the same block. The flood's requests have as many bytes as saves do, and take far
/// more work.
#[test]
fn a_flood_of_costly_requests_gets_one_share_of_the_work_and_not_of_the_requests() {
    let mut stage = Stage::leading_users();
    let grants = Vec::from_iter((0..1900).map(|_| (key("user", 0).public(), None)));
    for _ in 0..20 {
        let costly = stage.peers.entry(1, stage.now.time, Op::Share { grants: grants.clone() });
        stage.submit(costly);
    }
    let light = Vec::from_iter((0..50).map(|_| stage.peers.entry(2, stage.now.time, futile())));
    light.iter().for_each(|entry| stage.submit(entry.clone()));
    stage.run_for(MOMENT);
    let proposed = Vec::from_iter(stage.said().flat_map(|message| match message {
        ToMember::Propose { full_block, .. } => full_block.block.batch.entries.clone(),
        _ => Vec::new(),
    }));
    assert!(light.iter().all(|entry| proposed.contains(entry)));
    assert!(proposed.len() <= light.len() + 2, "{} costly requests", proposed.len() - light.len());
}

#[test]
fn only_an_order_that_gives_a_server_a_seat_opens_a_replica() {
    let mut stage = Stage::starting(SPARE);
    let mut unsigned = stage.peers.member_change();
    unsigned.order.signatures.clear();
    for (proven_order, replicas) in
        [(unsigned, 0), (stage.peers.fence(), 0), (stage.peers.member_change(), 1)]
    {
        stage.send_order(proven_order, None);
        assert_eq!(stage.replicas(), replicas);
    }
}

/// Only more than f liars can make two chains of epochs. A crash would stop the server's other rings too.
#[test]
fn a_copy_from_a_fork_of_the_epochs_crashes_nobody() {
    let mut stage = Stage::new(3);
    let founders = Arc::clone(&stage.peers.rules.committee);
    let (mut ours, theirs) = (founders.successor(View(0)), founders.successor(View(0)));
    ours.members[0].voting = key("second voting", 0).public();
    let [to_ours, to_theirs, onward] =
        [(&*founders, &ours), (&*founders, &theirs), (&theirs, &theirs.successor(View(0)))].map(
            |(from, to)| {
                let successors = vec![to.clone()];
                let (height, handover) =
                    (Height(to.epoch.0), Some(Header::digest_of_successors(&successors)));
                let last = Header {
                    epoch: from.epoch,
                    ruleset: from.ruleset,
                    height,
                    handover,
                    ..stage.peers.genesis.clone()
                };
                stage.peers.rules.committee = Arc::new(from.clone());
                let certificate = Certificate(stage.peers.quorum(&[0, 1, 2], Phase::Commit, 0, &last));
                EpochChange::Handover { certificate, successors, order: None }
            },
        );
    stage.answer(&[0], SyncInfo { epoch_changes: vec![to_ours], ..stage.sync_info() });

    let (verifier, mut epoch_chain) = (Verifier::default(), EpochChain::new(founders));
    let EpochChange::Handover { certificate, .. } = onward.clone() else { unreachable!() };
    epoch_chain.extend(&verifier, &[to_theirs, onward]).unwrap();
    let certificate = verifier.certificate(&theirs, certificate).unwrap();
    let state = State::empty(Arc::new(MemoryNodes::default()));
    stage.handle(Input::Event(Event::Copied(Snapshot { epoch_chain, certificate, state })));
    assert_eq!(stage.final_header(), None);
}
