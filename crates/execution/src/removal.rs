//! Removing a project, by two-phase commit with the catalog as the coordinator.
//!
//! - A ring freezes its part of a project only while that part has no live files, unless the owner has those erased. It then
//!   refuses every change.
//! - The catalog commits only on certified proof that frozen rings cover the whole project, all in the same
//!   attempt.
//! - Until then, any writer can have the catalog cancel the attempt. So an owner who stops halfway blocks nobody.
//! - A ring erases the project, closes it or opens it again only on the catalog's certified decision. It erases only
//!   what an owner has let this very ring erase.
//! - The catalog also decides between restoring a closed project and erasing it. Either begins a new attempt, so
//!   only one of them happens (rule W18).

use std::collections::BTreeSet;

use keel_proof::catalog::{Record, Restoration, removal_key};
use keel_proof::removal::{Closure, FreezeProof, History, Progress, Removal, Settlement};
use keel_proof::state::Note;
use keel_proof::{
    Certificate, Found, Hash, Height, Key, Ledger, ProjectId, Proof, Query, Refusal, Request, RequestId,
    Right, RingId, Ruleset, ServerId,
};

use crate::execution::{Execution, Step, require};

/// The most attempts that one decision may pass over. A forged one could otherwise leave none for a restoration.
const LONGEST_LEAP: u64 = 1 << 24;

/// The participants' side, which runs in the project's rings.
impl Execution {
    pub(crate) fn freeze(&mut self, request: &Request, history: History) -> Step {
        let project = request.key.project;
        let standing = self.state.standing(project, &request.author)?;
        if !(history == History::Erase && standing.is_some_and(|it| it.is_closed() && it.right == Right::Own))
        {
            self.require_right(request, Right::Own)?;
        }
        let mut ledger = self.ledger(project)?;
        require(ledger.snapshots.count == 0, Refusal::HasSnapshots)?;
        let has_history = ledger.old_versions > 0 && history == History::MustBeEmpty;
        let has_files = ledger.files > 0 && history != History::EraseFiles;
        if self.follows(Ruleset::V2) && (has_files || has_history) {
            require(!self.state.has_yet_to_shed(&self.rules.committee.range, project)?, Refusal::Shedding)?;
        }
        require(!has_files, Refusal::NotEmpty)?;
        require(!has_history, Refusal::HasHistory)?;
        if self.follows(Ruleset::V2) && self.state.has_removed_any_snapshot(project)? {
            ledger.snapshots.written = self.born();
        }
        // An owner's leave to erase holds for the whole attempt, since the catalog may be about to decide so.
        if !(ledger.frozen && history == History::Keep) {
            self.state.set_kept(project, history == History::Keep)?;
        }
        self.ledgers.insert(project, Ledger { frozen: true, ..ledger });
        Ok(())
    }

    /// Applies the catalog's decision. A decision that the ring has applied before changes nothing, so an old
    /// cancellation cannot undo a later freeze.
    pub(crate) fn follow_removal(&mut self, removal: &Removal, may_lack_freeze: bool) -> Step {
        let (project, ledger) = (removal.project, self.ledger(removal.project)?);
        let closed = self.state.closure(project)?.filter(|closure| closure.owners.is_some());
        // Under the first rules a commit was final, so it applied whatever its attempt.
        let is_news = removal.attempt > ledger.removal_attempt
            || removal.is_committed()
                && closed.is_none()
                && (removal.attempt == ledger.removal_attempt || !self.follows(Ruleset::V1));
        if !is_news || self.owners(project)? == 0 && closed.is_none() {
            return Ok(());
        }
        let leap = removal.attempt.saturating_sub(ledger.removal_attempt);
        require(leap <= LONGEST_LEAP || !self.follows(Ruleset::V1), Refusal::Invalid)?;
        let ledger = Ledger { removal_attempt: removal.attempt, ..ledger };
        if !removal.is_committed() {
            return self.open_project(project, ledger, closed);
        }
        // ⚠ The catalog's certificate may be forged. So a ring that has not frozen the project never erases it, and closes it
        // only after a recovery (rule W16).
        require(ledger.frozen || may_lack_freeze, Refusal::Invalid)?;
        if removal.erases() && ledger.frozen && !self.state.is_kept(project)? {
            self.erase_project(project, ledger)
        } else {
            self.close_project(project, ledger, closed)
        }
    }

    /// Hides a project as if it were erased: it has no owner, and nobody has a right. Only its unfinished uploads go,
    /// which nobody could complete or abort.
    fn close_project(&mut self, project: ProjectId, mut ledger: Ledger, closed: Option<Closure>) -> Step {
        if closed.is_none() {
            self.keep_confirmation(project)?;
        }
        // A ring that is closed already may have missed a restoration, whose record names the earlier attempt.
        let owners = closed.and_then(|closed| closed.owners).or(Some(self.owners(project)?));
        self.state.set_closure(project, Closure { attempt: ledger.removal_attempt, owners })?;
        self.state.set_note(Note::Owners(project), &0_u64)?;
        self.end_publications(project, &mut ledger, |_| true)?;
        // With live files, the ledger does not tell the uploads' bytes from theirs.
        if ledger.files == 0 {
            self.state.clear_uploads(project)?;
            self.release(ledger.live_bytes);
            (ledger.live_bytes, ledger.upload_records) = (0, 0);
        }
        self.ledgers.insert(project, Ledger { frozen: true, ..ledger });
        Ok(self.state.set_kept(project, true)?)
    }

    /// Notes that this attempt closed the project, unless the ring knows of a later closing.
    pub(crate) fn note_closing(&mut self, project: ProjectId, attempt: u64) -> Step {
        let known = self.state.closure(project)?.unwrap_or(Closure { attempt, owners: None });
        Ok(self.state.set_closure(project, Closure { attempt: attempt.max(known.attempt), ..known })?)
    }

    /// Ends a freeze, or restores a closed project.
    fn open_project(&mut self, project: ProjectId, ledger: Ledger, closed: Option<Closure>) -> Step {
        if let Some(closure @ Closure { owners: Some(owners), .. }) = closed {
            self.state.set_closure(project, Closure { owners: None, ..closure })?;
            self.state.set_note(Note::Owners(project), &owners)?;
            self.doubt_restored_members(project)?;
        }
        self.ledgers.insert(project, Ledger { frozen: false, ..ledger });
        Ok(self.state.set_kept(project, false)?)
    }

    /// Deletes all of a project. Its count of owners stays as 0, so its id cannot be used again.
    fn erase_project(&mut self, project: ProjectId, mut ledger: Ledger) -> Step {
        self.cancel_sweep(project, &mut ledger)?;
        self.release(ledger.bytes());
        self.ledgers.insert(project, Ledger::default());
        self.state.clear_project(project)?;
        if self.follows(Ruleset::V1) {
            self.state.clear_later_sections(project)?;
        }
        if self.follows(Ruleset::V3) {
            self.state.clear_grants(project)?;
            self.state.clear_leases(project)?;
        }
        Ok(self.state.set_note(Note::Owners(project), &0_u64)?)
    }
}

/// The coordinator's side, which runs in the catalog. Each request brings one ring's proof, so the work for a
/// request does not grow with the project.
impl Execution {
    /// Counts one more frozen ring, in the order of their key ranges. The last ring's proof commits the removal,
    /// with this decision.
    pub(crate) fn remove(
        &mut self,
        id: RequestId,
        request: &Request,
        proof: &FreezeProof,
        decision: Progress,
    ) -> Step {
        let (frozen, removal) =
            (self.frozen_in(request, proof, Right::Own)?, self.removal_of(proof.project)?);
        let Progress::FrozenBelow(path) = removal.progress else { return Ok(()) };
        require(frozen.removal_attempt == removal.attempt, Refusal::Cancelled)?;
        let named = matches!(self.record(&request.key)?, Some(Record::Project(it)) if it.id == proof.project);
        require(named, Refusal::NoProject)?;

        let (range, reached) = (&proof.ledger.0.header.range, Key::new(proof.project, path));
        require(range.start <= reached, Refusal::Invalid)?;
        if range.end <= reached {
            return Ok(());
        }
        if self.follows(Ruleset::V2) && frozen.snapshots.written > Height(0) {
            self.state.set_note(Note::kept_name(&request.key.path), &proof.project)?;
        }
        let progress = if range.end.project == proof.project {
            Progress::FrozenBelow(range.end.path.clone())
        } else {
            self.unpublish(id, request)?;
            decision
        };
        self.publish(id, request, &Record::Removal(Removal { progress, ..removal }))
    }

    /// Cancels the present attempt. If the attempt is already committed or cancelled, this succeeds and writes
    /// nothing.
    pub(crate) fn cancel_removal(&mut self, id: RequestId, request: &Request, proof: &FreezeProof) -> Step {
        let (attempt, removal) =
            (self.frozen_in(request, proof, Right::Write)?.removal_attempt, self.removal_of(proof.project)?);
        if removal.is_committed() || attempt != removal.attempt {
            return Ok(());
        }
        self.publish(id, request, &Record::Removal(Removal::begin(proof.project, attempt + 1)))
    }

    /// Restores a closed project or has it erased, for an owner whom a ring has shown it closed since the last decision.
    pub(crate) fn settle(&mut self, id: RequestId, request: &Request, settlement: &Settlement) -> Step {
        let Settlement { project, standing, restores } = settlement;
        let key = standing.0.header.range.start.clone().max(Key::new(*project, ""));
        require(request.key.project == ProjectId::CATALOG && key.project == *project, Refusal::Invalid)?;
        let Found::Standing(Some(standing)) = self.proven(standing, &Query::Standing(key, request.author))?
        else {
            return Err(Refusal::Denied.into());
        };
        require(standing.right == Right::Own, Refusal::Denied)?;
        let removal = self.removal_of(*project)?;
        let is_latest = removal.is_committed() && standing.ledger.removal_attempt == removal.attempt;
        require(standing.is_closed() && is_latest, Refusal::Overtaken)?;

        let mut next = Removal::begin(*project, removal.attempt.saturating_add(1));
        if let Some(restored) = restores {
            let closed_in = restored.restored.as_ref().map(|Restoration { closed_in, .. }| *closed_in);
            let is_sound = restored.id == *project && restored.check().is_ok();
            require(is_sound && closed_in == standing.closure.map(|it| it.attempt), Refusal::Invalid)?;
            let record = Record::Project(restored.clone());
            // Under these rules a recovery key restored its project itself, though it was not enrolled.
            let is_rescue = self.rules.committee.ruleset == Ruleset::V2
                && project.is_private()
                && self.was_last_at(&record.key(), *project)?;
            if !is_rescue {
                self.person_behind(request)?;
            }
            require(self.record(&record.key())?.is_none(), Refusal::Overtaken)?;
            self.require_not_kept(&record.key(), *project)?;
            self.publish(id, request, &record)?;
        } else {
            next.progress = Progress::Committed;
        }
        self.publish(id, request, &Record::Removal(next))
    }

    /// Whether this project is the last to have had a name that is now free.
    fn was_last_at(&self, name: &Key, project: ProjectId) -> Step<bool> {
        let last = self.state.replaced_version(name)?.and_then(|it| Record::from_metadata(&it.metadata));
        Ok(matches!(last, Some(Record::Project(last)) if last.id == project))
    }

    /// Rule N8, for a name that no removal has kept: earlier rules freed it, or a recovery. An enrolled user could as well
    /// take the name for good. A ring speaks only for its own projects, by f+1 of its members.
    pub(crate) fn keep_name(&mut self, request: &Request, project: ProjectId, ring: Option<RingId>) -> Step {
        let Request { key: name, author, .. } = request;
        require(name.project == ProjectId::CATALOG, Refusal::Invalid)?;
        let keeper = self.state.note::<ProjectId>(Note::kept_name(&name.path))?;
        require(keeper.is_none() && self.record(name)?.is_none(), Refusal::Overtaken)?;
        if let Some(ring) = ring {
            let committee = self.announcement_of(ring)?.ok_or(Refusal::Denied)?.committee;
            let member = committee.members.iter().find(|it| it.identity == *author).ok_or(Refusal::Denied)?;
            require(committee.range.meets(project), Refusal::Denied)?;
            require(self.was_last_at(name, project)?, Refusal::Overtaken)?;
            let note = || Note::NameVouchers(Hash::of("keel/name-vouchers/1", &(&name.path, ring)));
            let mut vouchers: BTreeSet<ServerId> = self.state.note(note())?.unwrap_or_default();
            vouchers.retain(|server| committee.member(*server).is_ok());
            vouchers.insert(member.server);
            if vouchers.len() <= committee.faults() {
                return Ok(self.state.set_note(note(), &vouchers)?);
            }
        } else {
            require(self.is_enrolled(author)?, Refusal::Denied)?;
        }
        Ok(self.state.set_note(Note::kept_name(&name.path), &project)?)
    }

    /// Rule N8: refuses to give this project a free name under which another has had snapshots.
    pub(crate) fn require_not_kept(&self, name: &Key, project: ProjectId) -> Step {
        let keeper = self.state.note::<ProjectId>(Note::kept_name(&name.path))?;
        require(
            keeper.is_none_or(|it| it == project) || self.record(name)?.is_some(),
            Refusal::ProjectNameKept,
        )
    }

    pub(crate) fn removal_of(&self, project: ProjectId) -> Step<Removal> {
        Ok(match self.record(&removal_key(project))? {
            Some(Record::Removal(removal)) => removal,
            _ => Removal::begin(project, 0),
        })
    }

    /// Checks the proof that a ring has frozen the project, and that the author has the needed right. Returns that
    /// ring's ledger.
    fn frozen_in(&self, request: &Request, proof: &FreezeProof, needed: Right) -> Step<Ledger> {
        require(request.key.project == ProjectId::CATALOG, Refusal::Invalid)?;
        let query = if self.follows(Ruleset::V1) { Query::Right } else { Query::RightUnderFirstRules };
        let right = self.proven(&proof.right, &query(proof.project, request.author))?;
        require(matches!(right, Found::Right(right) if right >= Some(needed)), Refusal::Denied)?;
        let first_key = proof.ledger.0.header.range.start.clone().max(Key::new(proof.project, ""));
        require(first_key.project == proof.project, Refusal::Invalid)?;
        match self.proven(&proof.ledger, &Query::Ledger(first_key))? {
            Found::Ledger(ledger) if ledger.frozen => Ok(ledger),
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
