//! Assembles a certificate from the members' commit votes. A client with no member at its site gets its certificate
//! sooner this way than by waiting for a member to assemble one.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_proof::{
    BatchSignature, Certificate, Claim, Committee, Header, Invalid, Phase, Proof, QuorumCert, ServerId,
};
use keel_proof::{Verifier, View};

pub(crate) struct Vote {
    pub view: View,
    pub header: Box<Header>,
    pub batch_signature: BatchSignature,
    /// The proof of the update's outcome under `header`. It can be checked only once the header is certified.
    pub proof: Proof,
}

/// Each member's latest vote, so that a faulty member can take up only one entry.
#[derive(Default)]
pub(crate) struct Tally(BTreeMap<ServerId, Vote>);

impl Tally {
    /// Verifies and counts a vote. Returns the certificate once 2f+1 members have voted for one header in one view.
    pub fn add(
        &mut self,
        verifier: &Verifier,
        committee: &Committee,
        from: ServerId,
        vote: Vote,
    ) -> Result<Option<Certificate>, Invalid> {
        let statement = committee.statement(Claim::Vote(Phase::Commit, vote.header.vote_target(vote.view)));
        verifier.batch_signature(&committee.member(from)?.voting, &statement, &vote.batch_signature)?;
        self.0.insert(from, vote);
        let vote = &self.0[&from];
        if self.alike(vote).count() < committee.quorum() {
            return Ok(None);
        }
        let votes = self.alike(vote).map(|(server, vote)| (*server, vote.batch_signature.clone())).collect();
        let quorum =
            QuorumCert { phase: Phase::Commit, view: vote.view, header: (*vote.header).clone(), votes };
        Ok(Some(Certificate(Arc::new(quorum))))
    }

    /// The proofs that came with the votes of a certificate.
    pub fn proofs<'a>(&'a self, certificate: &'a Certificate) -> impl Iterator<Item = (ServerId, &'a Proof)> {
        certificate.votes.iter().map(|(server, _)| (*server, &self.0[server].proof))
    }

    pub fn has_voted(&self, server: ServerId) -> bool {
        self.0.contains_key(&server)
    }

    /// The most votes that any one header has.
    pub fn best(&self) -> usize {
        self.0.values().map(|vote| self.alike(vote).count()).max().unwrap_or(0)
    }

    fn alike<'a>(&'a self, vote: &'a Vote) -> impl Iterator<Item = (&'a ServerId, &'a Vote)> {
        self.0.iter().filter(|(_, other)| other.view == vote.view && other.header == vote.header)
    }
}
