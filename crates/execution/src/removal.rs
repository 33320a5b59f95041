//! Removing a project, by two-phase commit with the catalog as the coordinator.
//!
//! - A ring freezes its part of a project only while that part has no live files, and then refuses every change.
//! - The catalog commits only on certified proof that frozen rings cover the whole project, all in the same
//!   attempt.
//! - Until then, any writer can have the catalog cancel the attempt. So an owner who stops halfway blocks nobody.
//! - A ring erases the project, or unfreezes it, only on the catalog's certified decision.

use keel_proof::catalog::{Record, removal_key};
use keel_proof::removal::{FreezeProof, History, Progress, Removal};
use keel_proof::state::Note;
use keel_proof::{
    Certificate, Found, Key, Ledger, ProjectId, Proof, Query, Refusal, Request, RequestId, Right,
};

use crate::execution::{Execution, Step, require};

/// The participants' side, which runs in the project's rings.
impl Execution {
    pub(crate) fn freeze(&mut self, request: &Request, history: History) -> Step {
        self.require_right(request, Right::Own)?;
        let project = request.key.project;
        let ledger = self.ledger(project)?;
        require(ledger.files == 0, Refusal::NotEmpty)?;
        require(ledger.old_versions == 0 || history == History::Erase, Refusal::HasHistory)?;
        self.ledgers.insert(project, Ledger { frozen: true, ..ledger });
        Ok(())
    }

    /// Applies the catalog's decision. A decision that the ring has applied before changes nothing, so an old
    /// cancellation cannot undo a later freeze.
    pub(crate) fn follow_removal(&mut self, removal: &Removal) -> Step {
        let (project, ledger) = (removal.project, self.ledger(removal.project)?);
        if self.owners(project)? == 0 {
            return Ok(());
        }
        if removal.is_committed() {
            // The ring must have frozen the project. Otherwise whoever forged a catalog certificate could erase any
            // project.
            require(ledger.frozen, Refusal::Invalid)?;
            return self.erase_project(project, ledger);
        }
        if removal.attempt > ledger.removal_attempt {
            self.ledgers
                .insert(project, Ledger { removal_attempt: removal.attempt, frozen: false, ..ledger });
        }
        Ok(())
    }

    /// Deletes all of a project. Its count of owners stays as 0, so its id cannot be used again.
    fn erase_project(&mut self, project: ProjectId, mut ledger: Ledger) -> Step {
        self.cancel_sweep(project, &mut ledger)?;
        self.release(ledger.bytes());
        self.ledgers.insert(project, Ledger::default());
        self.state.clear_project(project)?;
        Ok(self.state.set_note(Note::Owners(project), &0_u64)?)
    }
}

/// The coordinator's side, which runs in the catalog. Each request brings one ring's proof, so the work for a
/// request does not grow with the project.
impl Execution {
    /// Counts one more frozen ring, in the order of their key ranges. The last ring's proof commits the removal.
    pub(crate) fn remove(&mut self, id: RequestId, request: &Request, proof: &FreezeProof) -> Step {
        let (attempt, removal) =
            (self.frozen_in(request, proof, Right::Own)?, self.removal_of(proof.project)?);
        let Progress::FrozenBelow(path) = removal.progress else { return Ok(()) };
        require(attempt == removal.attempt, Refusal::Cancelled)?;
        let named = matches!(self.record(&request.key)?, Some(Record::Project(it)) if it.id == proof.project);
        require(named, Refusal::NoProject)?;

        let (range, reached) = (&proof.ledger.0.header.range, Key::new(proof.project, path));
        require(range.start <= reached, Refusal::Invalid)?;
        if range.end <= reached {
            return Ok(());
        }
        let progress = if range.end.project == proof.project {
            Progress::FrozenBelow(range.end.path.clone())
        } else {
            self.unpublish(id, request)?;
            Progress::Committed
        };
        self.publish(id, request, &Record::Removal(Removal { progress, ..removal }))
    }

    /// Cancels the present attempt. If the attempt is already committed or cancelled, this succeeds and writes
    /// nothing.
    pub(crate) fn cancel_removal(&mut self, id: RequestId, request: &Request, proof: &FreezeProof) -> Step {
        let (attempt, removal) =
            (self.frozen_in(request, proof, Right::Write)?, self.removal_of(proof.project)?);
        if removal.is_committed() || attempt != removal.attempt {
            return Ok(());
        }
        self.publish(id, request, &Record::Removal(Removal::begin(proof.project, attempt + 1)))
    }

    pub(crate) fn removal_of(&self, project: ProjectId) -> Step<Removal> {
        Ok(match self.record(&removal_key(project))? {
            Some(Record::Removal(removal)) => removal,
            _ => Removal::begin(project, 0),
        })
    }

    /// Checks the proof that a ring has frozen the project, and that the author has the needed right. Returns the
    /// attempt in which the ring froze.
    fn frozen_in(&self, request: &Request, proof: &FreezeProof, needed: Right) -> Step<u64> {
        require(request.key.project == ProjectId::CATALOG, Refusal::Invalid)?;
        let right = self.proven(&proof.right, &Query::Right(proof.project, request.author))?;
        require(matches!(right, Found::Right(right) if right >= Some(needed)), Refusal::Denied)?;
        let first_key = proof.ledger.0.header.range.start.clone().max(Key::new(proof.project, ""));
        require(first_key.project == proof.project, Refusal::Invalid)?;
        match self.proven(&proof.ledger, &Query::Ledger(first_key))? {
            Found::Ledger(ledger) if ledger.frozen => Ok(ledger.removal_attempt),
            _ => Err(Refusal::Invalid.into()),
        }
    }

    /// Verifies another ring's answer to a query. Only that ring's announced epoch counts, since the keys of an
    /// earlier epoch may have been stolen since.
    fn proven(&self, (certificate, proof): &(Certificate, Proof), query: &Query) -> Step<Found> {
        let known = self.announcement_of(certificate.header.ring)?.map(|known| known.committee);
        let committee =
            known.filter(|known| known.epoch == certificate.header.epoch).ok_or(Refusal::Outdated)?;
        let verified = self.rules.verifier.certificate(&committee, certificate.clone());
        let found = verified.and_then(|certificate| certificate.lookup(query, proof));
        Ok(found.map_err(|_| Refusal::Invalid)?.into_inner())
    }
}
