//! 2f+1 votes of one phase and one view on one head. With commit votes, that is a certificate.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Ballot, Claim, Committee, Hash, Head, Invalid, Phase, Position, Seal, ServerId};
use crate::{Verified, Verifier, View};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Quorum {
    pub phase: Phase,
    pub view: View,
    pub head: Head,
    /// In rising order of server.
    pub votes: Vec<(ServerId, Seal)>,
}

/// A quorum that claims to be of commit votes. Only a `Verified<Certificate>` is known to be.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate(pub Arc<Quorum>);

impl Quorum {
    pub fn position(&self) -> Position {
        Position { view: self.view, height: self.head.height }
    }

    pub fn ballot(&self) -> Ballot {
        self.head.ballot(self.view)
    }
}

impl std::ops::Deref for Certificate {
    type Target = Quorum;

    fn deref(&self) -> &Quorum {
        &self.0
    }
}

impl Verified<Certificate> {
    /// A certificate also proves that its head was prepared.
    pub fn as_quorum(&self) -> Verified<Arc<Quorum>> {
        Verified(Arc::clone(&self.0.0))
    }
}

impl Verified<Arc<Quorum>> {
    pub fn as_certificate(&self) -> Option<Verified<Certificate>> {
        (self.phase == Phase::Commit).then(|| Verified(Certificate(Arc::clone(&self.0))))
    }
}

impl Verifier {
    pub fn certificate(
        &self,
        committee: &Committee,
        certificate: Certificate,
    ) -> Result<Verified<Certificate>, Invalid> {
        self.quorum(committee, certificate.0)?.as_certificate().ok_or(Invalid::NotCommitted)
    }

    /// Verifies a quorum of prepare votes or of commit votes. Either kind proves that the head was prepared in that
    /// view.
    pub fn quorum(
        &self,
        committee: &Committee,
        quorum: Arc<Quorum>,
    ) -> Result<Verified<Arc<Quorum>>, Invalid> {
        check_belongs(&quorum.head, committee)?;
        committee.check_signers(quorum.votes.iter().map(|(server, _)| *server))?;
        self.once(Hash::of("keel/memo/quorum", &(&committee.members, &quorum)), || {
            let digest = committee.statement(Claim::Vote(quorum.phase, quorum.ballot())).digest();
            let claim = |(server, seal): &(ServerId, Seal)| {
                Ok(seal.claim(committee.member(*server)?.voting, &digest))
            };
            self.signatures(quorum.votes.iter().map(claim).collect::<Result<_, Invalid>>()?)
        })?;
        Ok(Verified(quorum))
    }
}

fn check_belongs(head: &Head, committee: &Committee) -> Result<(), Invalid> {
    if head.cluster != committee.cluster {
        Err(Invalid::Cluster)
    } else if head.ring != committee.ring {
        Err(Invalid::Ring { expected: committee.ring, found: head.ring })
    } else if head.epoch != committee.epoch {
        Err(Invalid::Epoch { expected: committee.epoch, found: head.epoch })
    } else if head.range != committee.range {
        Err(Invalid::Range)
    } else {
        Ok(())
    }
}
