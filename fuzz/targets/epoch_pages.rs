//! A ring's epoch changes give the same chain however they are cut into pages, and that chain can be asked anything.
//! The target signs as the members and the administrator, so that the checks behind the signatures are reached.
#![no_main]

use std::sync::Arc;

use keel_fuzz::{CLUSTER, decode, key, write_seeds};
use keel_proof::*;

/// Each epoch change, and whether a page ends with it.
type Input = Vec<(EpochChange, bool)>;

fn last_header(committee: &Committee) -> Header {
    let Committee { ring, range, epoch, era, ruleset, .. } = committee.clone();
    Header { ring, range, epoch, era, ruleset, ..CLUSTER.ring.tip.header.clone() }
}

fn handover(from: &Committee, successors: Vec<Committee>, command: Option<Command>) -> EpochChange {
    let order = command.map(|command| CLUSTER.order(command).into());
    EpochChange::Handover { certificate: CLUSTER.ring.certify(last_header(from)), successors, order }
}

fn recovery(from: &Committee) -> EpochChange {
    let last = last_header(from);
    let next = from.successor(View(0)).recovering_from(last.hash()).into();
    EpochChange::Recovery(CLUSTER.order(Command::Recover { last: last.into(), next, position: None }).into())
}

/// A handover and a split, and then a recovery of either half, or one that drops the split.
fn seeds() -> [Vec<u8>; 3] {
    let first = CLUSTER.handover();
    let EpochChange::Handover { successors, .. } = &first else { unreachable!("it is a handover") };
    let (whole, at) = (&successors[0], CLUSTER.steps[2].1.clone());
    let halves = whole.halves(&at, View(0)).expect("the ring has that file");
    let (ring, range) = (whole.ring, whole.range.clone());
    let order = Command::Split(Split { ring, range, at: Some(at), by_name: false, expires: Time(u64::MAX) });
    let split = handover(whole, halves.to_vec(), Some(order));
    [&halves[0], &halves[1], whole].map(|recovered| {
        let input = [first.clone(), split.clone(), recovery(recovered)].map(|it| (it, true)).to_vec();
        assert_eq!(check(input.clone()).map(|chain| chain.committees().len()), Ok(4));
        encode(&input)
    })
}

fn sign(epoch_change: &mut EpochChange) {
    match epoch_change {
        EpochChange::Handover { certificate, successors, order } => {
            let handover = Some(Header::digest_of_successors(successors));
            let header = Header { handover, ..certificate.header.clone() };
            let (Header { cluster, ring, epoch, era, .. }, view) = (header.clone(), View(0));
            let claim = Claim::Vote(Phase::Commit, header.vote_target(view));
            let statement = Statement { cluster, ring, epoch, era, claim };
            let votes = (0..3).map(|n: u8| (ServerId(n.into()), BatchSignature::alone(&key(n), &statement)));
            certificate.0 =
                Arc::new(QuorumCert { phase: Phase::Commit, view, header, votes: votes.collect() });
            order.iter_mut().for_each(|order| **order = CLUSTER.order(order.order.command.clone()));
        }
        EpochChange::Recovery(order) => {
            let mut command = order.order.command.clone();
            if let Command::Recover { last, next, .. } = &mut command {
                match &mut next.recovered_from {
                    Some(hash) => *hash = last.hash(),
                    None => last.handover = Some(Header::digest_of_successors(std::slice::from_ref(next))),
                }
            }
            **order = CLUSTER.order(command);
        }
    }
}

fn ask_anything(chain: &EpochChain) {
    assert!(chain.committees().is_sorted_by(|one, next| one.epoch < next.epoch && one.era <= next.era));
    assert!(!chain.conflicts_with(chain));
    drop((chain.ancestors(), chain.former_members()));
    for (at, committee) in chain.committees().iter().enumerate() {
        let epoch = committee.epoch;
        assert_eq!(chain.committee_at(epoch), Some(committee));
        assert_eq!(chain.page(epoch), &chain.since(Epoch(0))[at..]);
        assert!(chain.unchanged_since(epoch) <= epoch);
        _ = (
            chain.has_lost(epoch, Height(1)),
            chain.agrees_with(committee),
            chain.child_rings(epoch).count(),
        );
    }
}

fn check(mut input: Input) -> Result<EpochChain, Invalid> {
    input.iter_mut().for_each(|(epoch_change, _)| sign(epoch_change));
    let (all, ends_a_page): (Vec<_>, Vec<_>) = input.into_iter().unzip();
    let rules = &CLUSTER.ring.rules;
    let founders = EpochChain::new(Arc::clone(&rules.committee));
    let whole = founders.clone().trace_page(&rules.verifier, &all);

    // Each page repeats the last epoch change of the one before.
    let (mut ends, mut start) = ((0..all.len()).filter(|at| ends_a_page[*at] || at + 1 == all.len()), 0);
    let paged = ends.try_fold(founders.clone(), |chain, end| {
        chain
            .trace_page(&rules.verifier, &all[std::mem::replace(&mut start, end)..=end])
            .inspect(ask_anything)
    });
    assert_eq!(paged.as_ref().map(EpochChain::committees), whole.as_ref().map(EpochChain::committees));

    let chain = whole?;
    let passed_on = founders.trace(&rules.verifier, chain.ring(), chain.since(Epoch(0)));
    assert_eq!(passed_on.as_ref().map(EpochChain::committees), Ok(chain.committees()));
    Ok(chain)
}

libfuzzer_sys::fuzz_target!(init: write_seeds("epoch_pages", seeds()), |bytes: &[u8]| drop(decode(bytes).map(check)));
