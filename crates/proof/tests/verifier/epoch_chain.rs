use std::sync::Arc;

use keel_proof::*;

use crate::fixture::{certificate, committee, header, key};

/// The last member has a new key in each epoch.
fn epoch(number: u32) -> Committee {
    let mut ring = Committee { epoch: Epoch(number.into()), ..committee(1) };
    ring.members[3].voting = key(50 + number).public();
    ring
}

fn handover(from: &Committee, to: Committee) -> EpochChange {
    let successors = vec![to];
    let header = Header { handover: Some(Header::digest_of_successors(&successors)), ..header(from) };
    EpochChange::Handover { certificate: certificate(from, header), successors, order: None }
}

/// Follows these epoch changes from the founders. Returns the epoch reached, and the error that stopped it, if any.
fn follow(epoch_changes: &[EpochChange]) -> (u64, Result<(), Invalid>) {
    let mut epoch_chain = EpochChain::new(Arc::new(epoch(0)));
    let result = epoch_chain.extend(&Verifier::default(), epoch_changes);
    (epoch_chain.committee().epoch.0, result)
}

#[test]
fn handovers_lead_to_the_present_and_old_ones_lead_nowhere() {
    let chain = [0, 1, 0, 2, 1].map(|from| handover(&epoch(from), epoch(from + 1)));
    let mut epoch_chain = EpochChain::new(Arc::new(epoch(0)));
    epoch_chain.extend(&Verifier::default(), &chain).unwrap();
    assert_eq!(**epoch_chain.committee(), epoch(3));
    assert_eq!(epoch_chain.since(Epoch(2)), &chain[3..4]);
    assert!(epoch_chain.since(Epoch(u64::MAX)).is_empty());
}

#[test]
fn no_epoch_can_be_skipped() {
    let gap = [handover(&epoch(0), epoch(1)), handover(&epoch(2), epoch(3))];
    assert_eq!(follow(&gap), (1, Err(Invalid::Epoch { expected: Epoch(1), found: Epoch(2) })));
    assert!(matches!(follow(&[handover(&epoch(0), epoch(2))]), (0, Err(Invalid::Malformed(_)))));
}

#[test]
fn only_the_certified_successors_follow() {
    let usurpers = vec![Committee { epoch: Epoch(1), ..committee(2) }];
    let true_handover = handover(&epoch(0), epoch(1)).last_header().clone();
    for header in [true_handover, header(&epoch(0))] {
        let forged = EpochChange::Handover {
            certificate: certificate(&epoch(0), header),
            successors: usurpers.clone(),
            order: None,
        };
        assert!(matches!(follow(&[forged]), (0, Err(Invalid::Malformed(_)))));
    }
}

#[test]
fn successors_must_be_a_sound_ring() {
    let flaws: [fn(&mut Vec<Member>); 4] = [
        |members| members.clear(),
        |members| members[1].site = members[0].site,
        |members| members[1].voting = members[0].voting,
        |members| members[1].voting = PublicKey([0; 32]),
    ];
    for flaw in flaws {
        let mut next = epoch(1);
        flaw(&mut next.members);
        assert!(matches!(follow(&[handover(&epoch(0), next)]), (0, Err(Invalid::Malformed(_)))));
    }
}
