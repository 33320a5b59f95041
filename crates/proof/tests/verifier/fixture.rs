//! A ring whose every key the tests hold.

use std::sync::Arc;

use keel_proof::content::Content;
use keel_proof::*;

pub fn key(seed: u32) -> SecretKey {
    SecretKey::from_seed(Hash::of("test", &seed).0)
}

/// Server n votes with `key(n)`.
pub fn committee(faults: u32) -> Committee {
    let member = |n: u32| Member {
        server: ServerId(n),
        site: SiteId(n as u16),
        identity: key(100 + n).public(),
        voting: key(n).public(),
    };
    RingPlan {
        ring: RingId(1),
        appointment: None,
        ruleset: Ruleset::V0,
        members: (0..=3 * faults).map(member).collect(),
    }
    .committee(ClusterId(Hash([7; 32])))
}

pub fn header(committee: &Committee) -> Header {
    Header {
        cluster: committee.cluster,
        ring: committee.ring,
        range: committee.range.clone(),
        epoch: committee.epoch,
        height: Height(5),
        parent: Hash([1; 32]),
        time: Time(1000),
        batch: Hash([2; 32]),
        root: Hash([3; 32]),
        handover: None,
        updates: 0,
        era: committee.era,
        ruleset: committee.ruleset,
        term: Default::default(),
        tail: Default::default(),
    }
}

pub fn vote(
    committee: &Committee,
    phase: Phase,
    vote_target: VoteTarget,
    server: u32,
) -> (ServerId, BatchSignature) {
    (
        ServerId(server),
        BatchSignature::alone(&key(server), &committee.statement(Claim::Vote(phase, vote_target))),
    )
}

/// The votes are in view 2.
pub fn quorum(committee: &Committee, phase: Phase, header: Header, signers: &[u32]) -> QuorumCert {
    let votes =
        signers.iter().map(|server| vote(committee, phase, header.vote_target(View(2)), *server)).collect();
    QuorumCert { phase, view: View(2), header, votes }
}

/// The first three members of a ring of four sign.
pub fn certificate(committee: &Committee, header: Header) -> Certificate {
    Certificate(Arc::new(quorum(committee, Phase::Commit, header, &[0, 1, 2])))
}

pub fn verified(committee: &Committee, header: Header) -> Verified<Certificate> {
    Verifier::default().certificate(committee, certificate(committee, header)).unwrap()
}

pub fn version(number: u64, live: bool) -> Version {
    Version {
        number: VersionNumber(number),
        author: PublicKey([4; 32]),
        request: RequestId(Hash([5; 32])),
        time: Time(6),
        content: live.then(|| Content::of_chunk(&number.to_le_bytes())),
        metadata: Metadata::new(),
        stack: StackInfo::default(),
        born: Default::default(),
    }
}
