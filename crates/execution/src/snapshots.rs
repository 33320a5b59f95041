//! Taking, citing and removing snapshots. The project's first ring decides, and [its others follow](crate::project_changes).
//!
//! A snapshot is only a name for a height (rule N1). What keeps its versions is in `pins`.

use keel_proof::snapshot::{Cite, Cited, Snapshot, SnapshotId, TakeSnapshot, Timing, check_name, era_at};
use keel_proof::{ProjectId, Refusal, Request, RequestId, Right, Ruleset, Time};

use crate::execution::{Execution, Step, require};

/// The first ring's side.
impl Execution {
    pub(crate) fn take_snapshot(&mut self, id: RequestId, request: &Request, take: &TakeSnapshot) -> Step {
        self.authorize_decision(request)?;
        self.require_unused(request.key.project, &take.name)?;
        self.require_confirmed(request.key.project)?;
        self.record_snapshot(id, request, take, self.time)
    }

    fn require_unused(&self, project: ProjectId, name: &str) -> Step {
        let is_used = self.state.snapshot(project, name)?.is_some()
            || self.state.has_removed_snapshot(project, name)?;
        require(!is_used, Refusal::SnapshotNameUsed)
    }

    /// Rule N7. The first confirmation stands.
    pub(crate) fn confirm_snapshot(
        &mut self,
        request: &Request,
        id: &SnapshotId,
        is_one_instant: bool,
    ) -> Step {
        let snapshot = self.snapshot_for_owner(request, id)?;
        require(snapshot.author == request.author, Refusal::Denied)?;
        self.record_confirmation(request.key.project, id, is_one_instant)
    }

    fn snapshot_for_owner(&self, request: &Request, id: &SnapshotId) -> Step<Snapshot> {
        self.authorize(request, Right::Own)?;
        self.require_first_ring(request)?;
        let taken = self.state.snapshot(request.key.project, &id.name)?;
        Ok(taken.filter(|it| it.id == *id).ok_or(Refusal::NoSnapshot)?)
    }

    pub(crate) fn remove_snapshot(&mut self, request: &Request, name: &str) -> Step {
        self.authorize_decision(request)?;
        let project = request.key.project;
        // Another ring may have a snapshot that a recovery of this one has lost.
        require(
            self.has_split(project) || self.state.snapshot(project, name)?.is_some(),
            Refusal::NoSnapshot,
        )?;
        self.forget_snapshot(project, name)
    }

    pub(crate) fn retire_snapshot_names(&mut self, request: &Request, names: &[String]) -> Step {
        self.require_right(request, Right::Own)?;
        self.require_first_ring(request)?;
        require(names.iter().all(|name| check_name(name).is_ok()), Refusal::Invalid)?;
        Ok(names.iter().try_for_each(|name| self.state.retire_snapshot_name(request.key.project, name))?)
    }

    /// Rule N6. A folder's first citation stands, so a second changes nothing.
    pub(crate) fn cite(
        &mut self,
        request: &Request,
        Cite { snapshot, folder, files, digest }: &Cite,
    ) -> Step {
        let (project, name) = (request.key.project, &snapshot.name);
        let Snapshot { time: taken, timing, .. } = self.snapshot_for_owner(request, snapshot)?;
        require(timing != Timing::Unconfirmed, Refusal::NoSnapshot)?;
        if self.state.cited(project, name, folder)?.is_none() {
            let cited =
                Cited { taken, author: request.author, time: self.time, files: *files, digest: *digest };
            self.state.set_cited(project, name, folder, &cited)?;
        }
        Ok(())
    }
}

/// What every ring of the project does.
impl Execution {
    pub(crate) fn record_snapshot(
        &mut self,
        id: RequestId,
        request: &Request,
        take: &TakeSnapshot,
        time: Time,
    ) -> Step {
        let (project, committee) = (request.key.project, &self.rules.committee);
        // The first ring may have raised its rules before this one, whose versions would all be born at 0.
        require(self.follows(Ruleset::V1), Refusal::Invalid)?;
        // Rule N4: a recovery may have lost this snapshot, and the files have changed since.
        require(
            era_at(&take.eras, &committee.range.first_key(project).path) == Some(committee.era),
            Refusal::Outdated,
        )?;
        // A later ring may have an older one of this name, which the first ring has lost. Earlier rules replaced that.
        let mut timing = Timing::Unrecorded;
        if self.follows(Ruleset::V2) {
            self.require_unused(project, &take.name)?;
            timing = if self.has_split(project) { Timing::Unconfirmed } else { Timing::OneInstant };
        } else {
            self.forget_snapshot(project, &take.name)?;
        }
        let id = SnapshotId { name: take.name.clone(), request: id };
        let (author, serial) = (request.author, self.state.serial()?);
        self.state
            .add_snapshot(project, &Snapshot { id, author, time, height: self.born(), serial, timing })?;
        let mut ledger = self.ledger(project)?;
        ledger.snapshots.count += 1;
        self.ledgers.insert(project, ledger);
        self.has_changed_project = true;
        Ok(())
    }

    /// Each ring notes it, so that its part can be read even if a recovery takes the snapshot from the first.
    pub(crate) fn record_confirmation(
        &mut self,
        project: ProjectId,
        id: &SnapshotId,
        is_one_instant: bool,
    ) -> Step {
        let snapshot = self.state.snapshot(project, &id.name)?;
        if let Some(snapshot) = snapshot.filter(|it| it.id == *id && it.timing == Timing::Unconfirmed) {
            let timing = if is_one_instant { Timing::OneInstant } else { Timing::InTurn };
            self.state.add_snapshot(project, &Snapshot { timing, ..snapshot })?;
            self.has_changed_project = true;
        }
        Ok(())
    }

    pub(crate) fn forget_snapshot(&mut self, project: ProjectId, name: &str) -> Step {
        if let Some(snapshot) = self.state.snapshot(project, name)? {
            self.state.remove_snapshot(project, &snapshot)?;
            let mut ledger = self.ledger(project)?;
            ledger.snapshots.count = ledger.snapshots.count.saturating_sub(1);
            self.queue_unpinning(project, &mut ledger)?;
            self.ledgers.insert(project, ledger);
        } else if self.follows(Ruleset::V2) && check_name(name).is_ok() {
            // A recovery has lost the snapshot here, but its address may have been handed out.
            self.state.retire_snapshot_name(project, name)?;
        }
        self.has_changed_project = true;
        Ok(())
    }
}
