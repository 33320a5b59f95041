//! Expiry of old versions. Each batch ends by looking at a few old versions of the project that is first in a queue
//! of sweeps.
//!
//! A version's age runs from when it was replaced. That is the time of the next version that is still kept, which is
//! never too early. A version that was restored and then replaced again, or whose successor was erased, records the time
//! itself. So no version is dropped before its age limit.
//!
//! Ages and the queue go by the ring's steady time, so a leap of the clocks expires nothing (rule H5).

use std::time::Duration;

use keel_proof::map::MissingNode;
use keel_proof::state::{Reached, Sweep};
use keel_proof::{Key, Ledger, ProjectId, Ruleset, Settings, Time, Version, VersionNumber};

use crate::execution::Execution;

/// A batch looks at one version for each millisecond since the last batch, and at this many for each entry, which
/// is more than the entries can add.
const STEPS_PER_ENTRY: usize = 4;
/// The most versions that one batch looks at, which takes a few milliseconds.
const STEPS: usize = 512;

/// The pause between two sweeps of a project is its age limit divided by this.
const PASSES_PER_AGE: u32 = 8;
const LEAST_REST: Duration = Duration::from_secs(1);

impl Execution {
    /// Returns whether it has left a sweep unfinished.
    pub(crate) fn sweep(&mut self, elapsed: Duration, entries: usize) -> Result<bool, MissingNode> {
        let Some(Sweep { due, project, mut reached }) = self.state.first_sweep()? else { return Ok(false) };
        let now = self.steady_time();
        if due > now || self.requeued.contains(&project) {
            return Ok(false);
        }
        let mut steps = (elapsed.as_millis() as usize + STEPS_PER_ENTRY * entries).clamp(1, STEPS);
        let settings = self.ledger(project)?.settings;
        let versions = self.state.old_versions(project, reached.as_ref(), steps)?;
        let mut is_last = versions.len() < steps;
        for (path, version) in versions {
            let key = Key { project, path };
            while steps > 0
                && let Some(surplus) = self.surplus_version(&settings, &key)?
            {
                self.drop_old_version(&key, surplus)?;
                steps -= 1;
            }
            if steps == 0 {
                is_last = false;
                break;
            }
            steps -= 1;
            let replaced = reached.filter(|newer| newer.path == key.path).map(|newer| newer.time);
            if self.has_expired(&settings, &key, &version, version.replaced_at().or(replaced))?
                && !self.is_restored(&key, &version)?
                && !self.was_just_replaced(&key, &version)?
            {
                self.drop_old_version(&key, version.number)?;
            }
            reached = Some(Reached { path: key.path, number: version.number, time: version.time });
        }
        let mut ledger = Ledger { next_sweep: Some(due), ..self.ledger(project)? };
        match settings.keep_for().filter(|_| ledger.old_versions > 0) {
            // The sweep is not finished. Queue it behind the other due projects, so that a large project does not
            // hold them up.
            _ if !is_last => self.queue_sweep(project, &mut ledger, now, reached)?,
            Some(age) => {
                self.queue_sweep(project, &mut ledger, now + LEAST_REST.max(age / PASSES_PER_AGE), None)?;
            }
            None => self.cancel_sweep(project, &mut ledger)?,
        }
        self.ledgers.insert(project, ledger);
        Ok(!is_last)
    }

    pub(crate) fn queue_sweep(
        &mut self,
        project: ProjectId,
        ledger: &mut Ledger,
        due: Time,
        reached: Option<Reached>,
    ) -> Result<(), MissingNode> {
        self.cancel_sweep(project, ledger)?;
        ledger.next_sweep = Some(due);
        self.state.add_sweep(&Sweep { due, project, reached })
    }

    pub(crate) fn cancel_sweep(
        &mut self,
        project: ProjectId,
        ledger: &mut Ledger,
    ) -> Result<(), MissingNode> {
        self.requeued.insert(project);
        ledger.next_sweep.take().map_or(Ok(()), |due| self.state.remove_sweep(due, project))
    }

    /// Whether a rollback has made this version current again. Such a version never expires.
    fn is_restored(&self, key: &Key, old: &Version) -> Result<bool, MissingNode> {
        Ok(self.state.latest(key)?.is_some_and(|latest| latest.original_number() == old.number))
    }

    /// Whether this batch has replaced a restoration of the version. A sweep reads the history as it was before the batch.
    fn was_just_replaced(&self, key: &Key, old: &Version) -> Result<bool, MissingNode> {
        Ok(self.follows(Ruleset::V2)
            && self.state.old_version(key, old.number)?.is_some_and(|now| now.stack != old.stack))
    }

    /// The next version to drop, if the file has more old versions than the limit on number allows. A version that is
    /// current again is not old.
    fn surplus_version(&self, settings: &Settings, key: &Key) -> Result<Option<VersionNumber>, MissingNode> {
        let Some(count) = settings.keep_versions else { return Ok(None) };
        let length = self.state.history_length(key)?;
        if length <= count {
            return Ok(None);
        }
        let restored = self.state.latest(key)?.and_then(|latest| latest.stack.restores);
        let restored = restored.map(|restored| restored.number).filter(|number| number.0 > 0);
        if length - u64::from(restored.is_some()) <= count {
            return Ok(None);
        }
        Ok(self.least_recent_version(key, restored)?.map(|old| old.number))
    }

    /// Whether an old version is past the limit on age. `replaced` is the time of the next kept version, or `None`
    /// for the newest of a file's old versions.
    fn has_expired(
        &self,
        settings: &Settings,
        key: &Key,
        version: &Version,
        replaced: Option<Time>,
    ) -> Result<bool, MissingNode> {
        let not_before = version.stack.replaced_again.unwrap_or_default();
        let is_past = |time: Time| {
            let replaced = self.timeline.steady(time).max(self.timeline.steady(not_before));
            let Some(end) = settings.keep_for().map(|age| replaced + age) else { return Ok(false) };
            Ok(end <= self.steady_time() && end <= self.time_without_gaps(replaced)?)
        };
        if let Some(replaced) = replaced {
            return is_past(replaced);
        }
        // Decide without reading the latest version if possible, since that is in another part of the map.
        if !is_past(version.time)? {
            return Ok(false);
        }
        self.state.latest(key)?.map_or(Ok(false), |latest| is_past(latest.time))
    }
}
