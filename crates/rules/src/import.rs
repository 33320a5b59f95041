//! How the catalog's records reach another ring: as entries that carry their own proof.
//!
//! The proof starts from the founding document, and never from what this server has heard of the catalog,
//! which differs between servers. Both effects are for good, so an old fact undoes nothing.

use std::sync::Arc;

use keel_proof::catalog::{Fact, Record};
use keel_proof::state::Note;
use keel_proof::{Epoch, Found, Invalid, Key, Lineage, ProjectId, Query, Refusal, Request, RingId};

use crate::Rules;
use crate::execution::{Execution, Step, require};

/// The record that a fact proves.
pub(crate) fn verify(rules: &Rules, Fact { path, answer }: &Fact) -> Result<Record, Invalid> {
    let founders = rules.directory.founding.rings.iter().find(|plan| plan.ring == RingId::CATALOG);
    let founders = founders.expect("a directory has a catalog").committee(rules.directory.cluster);
    let mut lineage = Lineage::new(Arc::new(founders));
    lineage.extend(&rules.verifier, &answer.successions)?;
    let committee = lineage.committee_at(answer.certificate.head.epoch).unwrap_or(lineage.committee());
    let certificate = rules.verifier.certificate(committee, answer.certificate.clone())?;
    let found = certificate.lookup(&Query::Latest(Key::new(ProjectId::CATALOG, path)), &answer.proof)?;
    match found.into_inner() {
        Found::Version(Some(version)) => Record::from_metadata(&version.metadata),
        _ => None,
    }
    .ok_or(Invalid::Malformed("the catalog has no such record"))
}

impl Execution {
    pub(crate) fn import(&mut self, request: &Request, fact: &Fact) -> Step {
        require(self.rules.committee.ring != RingId::CATALOG, Refusal::Invalid)?;
        let record = verify(&self.rules, fact).map_err(|_| Refusal::Invalid)?;
        // The keys of an epoch that has ended may have been stolen since.
        let (epoch, newest) =
            (fact.answer.certificate.head.epoch, self.state.note::<Epoch>(Note::CatalogEpoch)?);
        require(Some(epoch) >= newest, Refusal::Outdated)?;
        match record {
            Record::Project(project) if project.id == request.key.project => {
                self.create_project(project.id, project.owner)?;
            }
            Record::User(user) if user.revoked => self.state.revoke(&user.key)?,
            _ => return Err(Refusal::Invalid.into()),
        }
        Ok(self.state.set_note(Note::CatalogEpoch, &epoch)?)
    }
}
