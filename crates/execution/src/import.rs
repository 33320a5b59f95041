//! Imports: how the catalog's records reach another ring. An entry carries a *fact*, which is a record with the
//! catalog's certificate and a Merkle proof.
//!
//! A ring tracks the catalog's epochs in its own state, from the founding document on. Execution never reads what
//! this server has heard of the catalog, since that differs between servers.
//!
//! Replaying an old fact undoes nothing. An import's effect is permanent, except that a later version of a
//! membership replaces an earlier one.

use keel_proof::catalog::{Fact, Record};
use keel_proof::state::Note;
use keel_proof::{
    Committee, Epoch, EpochChange, Found, Key, ProjectId, Query, Refusal, Request, RingId, Version,
};

use crate::execution::{Execution, Step, require};

impl Execution {
    pub(crate) fn import(&mut self, request: &Request, fact: &Fact) -> Step {
        let epoch = fact.answer.certificate.header.epoch;
        let catalog = self.catalog_after(&fact.answer.epoch_changes, epoch)?;
        // Refuse a fact from an epoch that we know to have ended, since that epoch's keys may have been stolen
        // since.
        require(epoch >= catalog.epoch, Refusal::Outdated)?;
        let version = self.proven_version(&catalog, fact).ok_or(Refusal::Invalid)?;
        match Record::from_metadata(&version.metadata) {
            Some(Record::Project(project)) if project.id == request.key.project => {
                self.create_project(project.id, project.owner)?;
            }
            Some(Record::Removal(removal)) if removal.project == request.key.project => {
                self.follow_removal(&removal)?;
            }
            Some(Record::User(user)) if user.revoked => self.state.revoke(&user.key)?,
            Some(Record::Membership(membership)) => {
                self.state.learn_membership(membership, version.number)?
            }
            _ => return Err(Refusal::Invalid.into()),
        }
        Ok(self.state.set_note(Note::Catalog, &catalog)?)
    }

    pub(crate) fn follow_catalog(&mut self, epoch_changes: &[EpochChange]) -> Step {
        let catalog = self.catalog_after(epoch_changes, Epoch(u64::MAX))?;
        Ok(self.state.set_note(Note::Catalog, &catalog)?)
    }

    /// The catalog's committee after these epoch changes, starting from the newest committee that this ring knows
    /// and stopping at epoch `until`.
    fn catalog_after(&self, epoch_changes: &[EpochChange], until: Epoch) -> Step<Committee> {
        require(self.rules.committee.ring != RingId::CATALOG, Refusal::Invalid)?;
        let mut catalog = self.state.note(Note::Catalog)?.unwrap_or_else(|| self.catalog_as_founded());
        for epoch_change in epoch_changes {
            if catalog.epoch < until {
                let next =
                    self.rules.verifier.epoch_change(&catalog, epoch_change).map_err(|_| Refusal::Invalid)?;
                catalog = next.map_or(catalog, |next| next.into_inner());
            }
        }
        Ok(catalog)
    }

    pub(crate) fn catalog_as_founded(&self) -> Committee {
        let plan = self.rules.directory.founding.rings.iter().find(|plan| plan.ring == RingId::CATALOG);
        plan.expect("a directory has a catalog").committee(self.rules.committee.cluster)
    }

    fn proven_version(&self, catalog: &Committee, Fact { path, answer }: &Fact) -> Option<Version> {
        let certificate = self.rules.verifier.certificate(catalog, answer.certificate.clone()).ok()?;
        let query = Query::Latest(Key::new(ProjectId::CATALOG, path));
        let Found::Version(version) = certificate.lookup(&query, &answer.proof).ok()?.into_inner() else {
            return None;
        };
        version
    }
}
