//! Quorum certificates. A quorum of prepare votes proves that a header is prepared, and a quorum of commit votes is a
//! *certificate*, which makes the header final.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BatchSignature, Claim, Committee, Hash, Header, Invalid, Phase, Position, ServerId, VoteTarget};
use crate::{Verified, Verifier, View};

/// 2f+1 votes of one phase and one view for one header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuorumCert {
    pub phase: Phase,
    pub view: View,
    pub header: Header,
    /// The votes, sorted by server.
    pub votes: Vec<(ServerId, BatchSignature)>,
}

/// A quorum certificate that claims to hold commit votes. Only a `Verified<Certificate>` is known to hold them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate(pub Arc<QuorumCert>);

impl QuorumCert {
    pub fn position(&self) -> Position {
        Position { view: self.view, height: self.header.height }
    }

    pub fn vote_target(&self) -> VoteTarget {
        self.header.vote_target(self.view)
    }
}

impl std::ops::Deref for Certificate {
    type Target = QuorumCert;

    fn deref(&self) -> &QuorumCert {
        &self.0
    }
}

impl Verified<Certificate> {
    /// A certificate also proves that its header was prepared.
    pub fn as_quorum(&self) -> Verified<Arc<QuorumCert>> {
        Verified(Arc::clone(&self.0.0))
    }
}

impl Verified<Arc<QuorumCert>> {
    pub fn as_certificate(&self) -> Option<Verified<Certificate>> {
        (self.phase == Phase::Commit).then(|| Verified(Certificate(Arc::clone(&self.0))))
    }
}

impl Verifier {
    /// Rule Q1: verifies that 2f+1 members of this committee voted to commit the header.
    pub fn certificate(
        &self,
        committee: &Committee,
        certificate: Certificate,
    ) -> Result<Verified<Certificate>, Invalid> {
        self.quorum(committee, certificate.0)?.as_certificate().ok_or(Invalid::NotCommitted)
    }

    /// Verifies a quorum of prepare votes or of commit votes. Either kind proves that the header was prepared in that
    /// view.
    pub fn quorum(
        &self,
        committee: &Committee,
        quorum: Arc<QuorumCert>,
    ) -> Result<Verified<Arc<QuorumCert>>, Invalid> {
        check_shape(&quorum, committee)?;
        let subject = Hash::of("keel/memo/quorum", &(&committee.members, &quorum));
        self.once(subject, || self.votes(committee, &quorum)).map(|()| Verified(quorum))
    }

    /// Like [`Self::quorum`], for one that was put together here. It will not come again, so only its signatures are
    /// remembered.
    pub fn own_quorum(
        &self,
        committee: &Committee,
        quorum: Arc<QuorumCert>,
    ) -> Result<Verified<Arc<QuorumCert>>, Invalid> {
        check_shape(&quorum, committee)?;
        self.votes(committee, &quorum).map(|()| Verified(quorum))
    }

    fn votes(&self, committee: &Committee, quorum: &QuorumCert) -> Result<(), Invalid> {
        let digest = committee.statement(Claim::Vote(quorum.phase, quorum.vote_target())).digest();
        let claim = |(server, batch_signature): &(ServerId, BatchSignature)| {
            Ok(batch_signature.claim(committee.member(*server)?.voting, &digest))
        };
        self.signatures(quorum.votes.iter().map(claim).collect::<Result<_, Invalid>>()?)
    }
}

fn check_shape(quorum: &QuorumCert, committee: &Committee) -> Result<(), Invalid> {
    check_belongs(&quorum.header, committee)?;
    committee.check_signers(quorum.votes.iter().map(|(server, _)| *server))
}

fn check_belongs(header: &Header, committee: &Committee) -> Result<(), Invalid> {
    if header.cluster != committee.cluster {
        Err(Invalid::Cluster)
    } else if header.ring != committee.ring {
        Err(Invalid::Ring { expected: committee.ring, found: header.ring })
    } else if header.epoch != committee.epoch {
        Err(Invalid::Epoch { expected: committee.epoch, found: header.epoch })
    } else if header.range != committee.range {
        Err(Invalid::Range)
    } else if (header.ruleset, header.era) != (committee.ruleset, committee.era) {
        Err(Invalid::Malformed("a header's rules or era are not those of its committee"))
    } else {
        Ok(())
    }
}
