//! A member that is far behind fetches final blocks in ranges, from peers that may lie or say nothing.

use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Peer};
use keel_proof::{Block, Certificate, Head, Height, Phase};
use keel_wire::Message;
use keel_wire::ring::{Parcel, Standing, ToMember, ToRing};

use crate::stage::{MOMENT, Stage};

fn certificate(stage: &Stage, voters: &[u32], head: &Head) -> Option<Certificate> {
    Some(Certificate(stage.peers.quorum(voters, Phase::Commit, 0, head)))
}

fn parcel(stage: &Stage, head: &Head) -> Parcel {
    stage.peers.parcel(&head.hash()).unwrap()
}

/// The peer that was last sent such a message.
fn last_asked(stage: &Stage, is_it: impl Fn(&ToMember) -> bool) -> u32 {
    let peer = stage.actions.iter().rev().find_map(|action| match action {
        Action::Send(Peer::Server(to), Message::Ring(ToRing::Member { message, .. })) => {
            is_it(message).then_some(to.0)
        }
        _ => None,
    });
    peer.expect("the member has asked")
}

fn asked_for_the_first_range(stage: &Stage) -> u32 {
    last_asked(stage, |message| matches!(message, ToMember::FetchRange { above: Height(0), .. }))
}

/// The member has learnt that the last of these blocks is final, and that block alone has filled an answer.
fn far_behind() -> (Stage, [Head; 4]) {
    let mut stage = Stage::new(3);
    let chain: [Head; 4] = stage.chain(0);
    stage.blocks_are_withheld = true;
    stage.answer(
        &[0],
        Standing { certificate: certificate(&stage, &[0, 1, 2], &chain[3]), ..stage.standing() },
    );
    stage.run_for(MOMENT);
    let full = Parcel { contents: vec![vec![0; 2 << 20].into()], ..parcel(&stage, &chain[3]) };
    let peer = last_asked(&stage, |message| matches!(message, ToMember::Fetch { .. }));
    stage.hear(peer, ToMember::Fetched { head: chain[3].hash(), parcels: vec![full] });
    (stage, chain)
}

/// Gives the peer that was asked.
fn send_first_range(stage: &mut Stage, parcel: Parcel, certificate: Option<Certificate>) -> u32 {
    let peer = asked_for_the_first_range(stage);
    stage.hear(peer, ToMember::Range { above: Height(0), parcels: vec![parcel], certificate });
    stage.run_for(MOMENT);
    peer
}

fn assert_another_peer_serves_the_first_range(stage: &mut Stage, first: &Head, failed: u32) {
    let (parcel, certificate) = (parcel(stage, first), certificate(stage, &[0, 1, 2], first));
    assert_ne!(send_first_range(stage, parcel, certificate), failed);
    assert_eq!(stage.final_head().as_ref(), Some(first));
}

#[test]
fn a_range_is_taken_only_if_it_leads_to_a_certificate() {
    for lie in ["another block", "no quorum", "another batch", "no certificate"] {
        let (mut stage, [first, ..]) = far_behind();
        let [fork] = stage.chain(0);
        let (real, forked) = (parcel(&stage, &first), parcel(&stage, &fork));
        let certified = certificate(&stage, &[0, 1, 2], &first);
        let (parcel, certificate) = match lie {
            "another block" => (forked, certified),
            "no quorum" => (forked, certificate(&stage, &[0, 1], &fork)),
            "another batch" => {
                let block = Block { head: first.clone(), batch: forked.block.batch.clone() };
                (Parcel { block: Arc::new(block), ..real }, certified)
            }
            _ => (real, None),
        };
        let records = stage.log.len();
        let liar = send_first_range(&mut stage, parcel, certificate);
        assert_eq!((stage.final_head(), stage.log.len()), (None, records), "{lie}");
        assert_another_peer_serves_the_first_range(&mut stage, &first, liar);
    }
}

#[test]
fn a_range_that_does_not_come_is_asked_of_another_peer() {
    let (mut stage, [first, second, third, _]) = far_behind();
    let silent = asked_for_the_first_range(&stage);
    for (above, head) in [(Height(1), second), (Height(2), third)] {
        let is_it =
            |message: &_| matches!(message, ToMember::FetchRange { above: asked, .. } if *asked == above);
        let peer = last_asked(&stage, is_it);
        let (parcels, certificate) = (vec![parcel(&stage, &head)], certificate(&stage, &[0, 1, 2], &head));
        stage.hear(peer, ToMember::Range { above, parcels, certificate });
    }
    stage.run_for(Duration::from_millis(2200));
    let (parcel, certificate) = (parcel(&stage, &first), certificate(&stage, &[0, 1, 2], &first));
    assert_ne!(send_first_range(&mut stage, parcel, certificate), silent);
    assert_eq!(stage.final_head().map(|head| head.height), Some(Height(4)));
}
