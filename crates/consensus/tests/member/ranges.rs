//! A member that is far behind fetches final blocks in ranges, from peers that may lie or say nothing.

use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Peer};
use keel_proof::{Block, Certificate, Header, Height, Phase};
use keel_wire::Message;
use keel_wire::consensus::{FullBlock, SyncInfo, ToConsensus, ToMember};

use crate::stage::{MOMENT, Stage};

fn certificate(stage: &Stage, voters: &[u32], header: &Header) -> Option<Certificate> {
    Some(Certificate(stage.peers.quorum(voters, Phase::Commit, 0, header)))
}

fn full_block(stage: &Stage, header: &Header) -> FullBlock {
    stage.peers.full_block(&header.hash()).unwrap()
}

/// The peer that was last sent a message which `is_it` accepts.
fn last_asked(stage: &Stage, is_it: impl Fn(&ToMember) -> bool) -> u32 {
    let peer = stage.actions.iter().rev().find_map(|action| match action {
        Action::Send(Peer::Server(to), Message::Consensus(ToConsensus::Member { message, .. })) => {
            is_it(message).then_some(to.0)
        }
        _ => None,
    });
    peer.expect("the member has asked")
}

fn asked_for_the_first_range(stage: &Stage) -> u32 {
    last_asked(stage, |message| matches!(message, ToMember::FetchRange { above: Height(0), .. }))
}

/// A member that has learnt that the last of these blocks is final. That block alone filled the answer to its
/// fetch.
fn far_behind() -> (Stage, [Header; 4]) {
    let mut stage = Stage::new(3);
    let chain: [Header; 4] = stage.chain(0);
    stage.blocks_are_withheld = true;
    stage.answer(
        &[0],
        SyncInfo { certificate: certificate(&stage, &[0, 1, 2], &chain[3]), ..stage.sync_info() },
    );
    stage.run_for(MOMENT);
    let full = FullBlock { contents: vec![vec![0; 2 << 20].into()], ..full_block(&stage, &chain[3]) };
    let peer = last_asked(&stage, |message| matches!(message, ToMember::Fetch { .. }));
    stage.hear(peer, ToMember::Fetched { header: chain[3].hash(), full_blocks: vec![full] });
    (stage, chain)
}

/// Answers the first request for a range, and returns the peer that was asked.
fn send_first_range(stage: &mut Stage, full_block: FullBlock, certificate: Option<Certificate>) -> u32 {
    let peer = asked_for_the_first_range(stage);
    stage.hear(peer, ToMember::Range { above: Height(0), full_blocks: vec![full_block], certificate });
    stage.run_for(MOMENT);
    peer
}

fn assert_another_peer_serves_the_first_range(stage: &mut Stage, first: &Header, failed: u32) {
    let (full_block, certificate) = (full_block(stage, first), certificate(stage, &[0, 1, 2], first));
    assert_ne!(send_first_range(stage, full_block, certificate), failed);
    assert_eq!(stage.final_header().as_ref(), Some(first));
}

#[test]
fn a_range_is_taken_only_if_it_leads_to_a_certificate() {
    for lie in ["another block", "no quorum", "another batch", "no certificate"] {
        let (mut stage, [first, ..]) = far_behind();
        let [fork] = stage.chain(0);
        let (real, forked) = (full_block(&stage, &first), full_block(&stage, &fork));
        let certified = certificate(&stage, &[0, 1, 2], &first);
        let (full_block, certificate) = match lie {
            "another block" => (forked, certified),
            "no quorum" => (forked, certificate(&stage, &[0, 1], &fork)),
            "another batch" => {
                let block = Block { header: first.clone(), batch: forked.block.batch.clone() };
                (FullBlock { block: Arc::new(block), ..real }, certified)
            }
            _ => (real, None),
        };
        let records = stage.log.len();
        let liar = send_first_range(&mut stage, full_block, certificate);
        assert_eq!((stage.final_header(), stage.log.len()), (None, records), "{lie}");
        assert_another_peer_serves_the_first_range(&mut stage, &first, liar);
    }
}

#[test]
fn a_range_that_does_not_come_is_asked_of_another_peer() {
    let (mut stage, [first, second, third, _]) = far_behind();
    let silent = asked_for_the_first_range(&stage);
    for (above, header) in [(Height(1), second), (Height(2), third)] {
        let is_it =
            |message: &_| matches!(message, ToMember::FetchRange { above: asked, .. } if *asked == above);
        let peer = last_asked(&stage, is_it);
        let (full_blocks, certificate) =
            (vec![full_block(&stage, &header)], certificate(&stage, &[0, 1, 2], &header));
        stage.hear(peer, ToMember::Range { above, full_blocks, certificate });
    }
    stage.run_for(Duration::from_millis(2200));
    let (full_block, certificate) = (full_block(&stage, &first), certificate(&stage, &[0, 1, 2], &first));
    assert_ne!(send_first_range(&mut stage, full_block, certificate), silent);
    assert_eq!(stage.final_header().map(|header| header.height), Some(Height(4)));
}

/// Labels are what grows most for its weight. Each block has its own certificate, and all three fit in a frame.
#[test]
fn blocks_that_grow_most_when_decoded_come_in_answers_that_a_member_decodes() {
    use keel_proof::{Blob, Condition, Metadata, Op, content::Content};
    let names =
        (0..409u32).map(|nth| String::from_iter([nth / 26, nth % 26].map(|it| char::from(b'a' + it as u8))));
    let metadata = Metadata::from_iter(names.map(|name| (name, Blob::default())));
    let op = Op::Save { condition: Condition::Always, content: Content::of_chunk(&[]), metadata };
    let mut stage = Stage::new(3);
    let mut tip = stage.peers.genesis.clone();
    for _ in 0..3 {
        let entries = Vec::from_iter((0..160).map(|_| {
            let mut entry = stage.peers.entry(0, stage.now.time, op.clone());
            let key = keel_proof::Key::new(entry.signed.request.key.project, "file");
            entry.signed = keel_proof::Request { key, ..entry.signed.request.clone() }
                .sign(&crate::peers::key("identity", 0));
            entry
        }));
        tip = stage.peers.build_of(&tip, 0, stage.now.time, entries);
        stage.propose(0, &tip);
        stage.votes(&[0, 1, 2], Phase::Commit, 0, &tip);
    }
    assert_eq!(stage.final_header(), Some(tip.clone()));
    let above = Height(0);
    for request in
        [ToMember::Fetch { header: tip.hash(), above }, ToMember::FetchRange { above, up_to: tip.height }]
    {
        stage.actions.clear();
        stage.hear(1, request);
        stage.run_for(MOMENT);
        let is_answer = |it: &&ToMember| matches!(it, ToMember::Fetched { .. } | ToMember::Range { .. });
        let message = stage.said().find(is_answer).unwrap().clone();
        let message = Message::Consensus(ToConsensus::Member { ring: tip.ring, epoch: tip.epoch, message });
        assert!(message.memory_bytes() > 8 << 20, "the answer has no block");
        assert!(
            Message::decode_within(&keel_proof::encode(&message), keel_wire::PUSH_MEMORY).unwrap().is_some()
        );
    }
}
