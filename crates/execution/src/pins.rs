//! Rule N2: a version that a snapshot has is *pinned* when retention would drop it.
//!
//! So each version is in one place and counts once, and a save that only adds to the history does nothing for snapshots.
//! Pinned versions come last in the collector's walk, so none moves behind it.

use keel_proof::map::MissingNode;
use keel_proof::snapshot::SnapshotTotals;
use keel_proof::state::{Chore, ChoreKind, Reached};
use keel_proof::{Key, Ledger, ProjectId, Refusal, Version, VersionNumber};

use crate::execution::{Execution, Step, require};

impl Execution {
    /// Whether a snapshot has this kept version, which may be the file's latest.
    ///
    /// The next version that is kept stands in for its successor. No snapshot lies between those two, or the successor
    /// would be kept too. A version that has been restored must also outlast its restorations, whose bytes it counts for.
    pub(crate) fn is_in_a_snapshot(
        &self,
        ledger: &Ledger,
        key: &Key,
        version: &Version,
    ) -> Result<bool, MissingNode> {
        if ledger.snapshots.count == 0 {
            return Ok(false);
        }
        let Some(latest) = self.state.latest(key)? else { return Ok(false) };
        let until = if [latest.number, latest.original_number()].contains(&version.number) {
            self.born()
        } else if let Some(number) = version.last_current_as() {
            self.state.next_birth(key, number)?.unwrap_or(latest.born)
        } else {
            latest.born
        };
        self.state.has_snapshot_within(key.project, version.born..until)
    }

    /// Refuses to erase a version that a snapshot has.
    pub(crate) fn require_no_snapshot_of(&self, key: &Key, version: &Version) -> Step {
        require(!self.is_in_a_snapshot(&self.ledger(key.project)?, key, version)?, Refusal::InSnapshot)
    }

    /// Drops a pinned version, unless a snapshot has it. Returns the version if it was dropped.
    pub(crate) fn unpin(&mut self, key: &Key, number: VersionNumber) -> Result<Option<Version>, MissingNode> {
        let mut ledger = self.ledger(key.project)?;
        let Some(version) = self.state.pinned_version(key, number)? else { return Ok(None) };
        if self.is_in_a_snapshot(&ledger, key, &version)? {
            return Ok(None);
        }
        ledger.snapshots.unpin(&version);
        self.uncount_old(&mut ledger, key, &version)?;
        self.ledgers.insert(key.project, ledger);
        self.release(SnapshotTotals::cost(&version));
        self.state.unpin(key, number).map(|()| Some(version))
    }

    /// Has every pinned version looked at. A pass that is under way is finished first, so frequent removals starve no file.
    pub(crate) fn queue_unpinning(
        &mut self,
        project: ProjectId,
        ledger: &mut Ledger,
    ) -> Result<(), MissingNode> {
        if ledger.snapshots.passes_due == 0 {
            self.state.add_chore(&Chore {
                due: self.steady_time(),
                project,
                kind: ChoreKind::Unpin(None),
            })?;
        }
        ledger.snapshots.passes_due = ledger.snapshots.passes_due.min(1) + 1;
        Ok(())
    }

    /// Goes on with a pass, for at most `limit` versions. Returns how many it looked at.
    pub(crate) fn unpin_some(
        &mut self,
        project: ProjectId,
        mut reached: Option<Reached>,
        limit: usize,
    ) -> Result<usize, MissingNode> {
        let versions = self.state.pinned_versions(project, reached.as_ref(), limit)?;
        let steps = versions.len();
        for (path, Version { number, time, .. }) in versions {
            let key = Key { project, path };
            // The other half of a split is left to shedding, which keeps the shares of a quota right.
            if self.rules.committee.range.contains(&key) {
                self.unpin(&key, number)?;
            }
            reached = Some(Reached { path: key.path, number, time });
        }
        let mut ledger = self.ledger(project)?;
        if steps < limit {
            (ledger.snapshots.passes_due, reached) = (ledger.snapshots.passes_due.saturating_sub(1), None);
            self.ledgers.insert(project, ledger);
        }
        if ledger.snapshots.passes_due > 0 {
            self.state.add_chore(&Chore {
                due: self.steady_time(),
                project,
                kind: ChoreKind::Unpin(reached),
            })?;
        }
        Ok(steps)
    }
}
