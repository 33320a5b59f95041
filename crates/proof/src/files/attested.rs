//! Rule W23: how a certificate file proves one entry of a ring's state, and shows no other.
//!
//! A lookup's proof has whole leaves, and so other files' versions. A reader therefore states the entry in a request, which
//! succeeds only if the ring has it. The file has that request, and the proof of its outcome.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::snapshot::Cited;
use crate::{Certificate, Found, Invalid, Key, Op, Outcome, Proof, Query, Request, Verified, Version};

/// What a reader has her ring confirm.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Attested {
    /// The request's file has this version.
    Version(Version),
    /// The request's project has this citation.
    Cited { snapshot: String, folder: String, cited: Cited },
}

impl Attested {
    /// The lookup that it stands for in a request for this key, and that lookup's result.
    fn into_lookup(self, key: &Key) -> (Query, Found) {
        match self {
            Self::Version(version) => {
                (Query::Version(key.clone(), version.number), Found::Version(Some(version)))
            }
            Self::Cited { snapshot, folder, cited } => {
                (Query::Cited { project: key.project, snapshot, folder }, Found::Cited(Some(cited)))
            }
        }
    }
}

/// What a certificate file shows of `query`. One of an earlier format has no request, and proves the lookup itself.
pub(super) fn shown(
    certificate: &Verified<Certificate>,
    query: &Query,
    request: Option<&Request>,
    proof: &Proof,
) -> Result<Found, Invalid> {
    let Some(request) = request else { return Ok(certificate.lookup(query, proof)?.into_inner()) };
    let Op::Attest(attested) = &request.op else { return Err(Invalid::Proof) };
    // An outcome is in every range, so any ring could otherwise speak for this project.
    if !query.within(&certificate.header.range) {
        return Err(Invalid::Range);
    }
    let outcome = certificate.lookup(&Query::Outcome(request.request_key()), proof)?.into_inner();
    let is_confirmed = matches!(outcome, Found::Outcome(Some(Outcome::Saved(_))));
    let (asked, found) = attested.clone().into_lookup(&request.key);
    (is_confirmed && asked == *query).then_some(found).ok_or(Invalid::Proof)
}
