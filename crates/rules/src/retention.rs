//! Which old versions a project keeps, and how much it may hold.
//!
//! - Only a file's history is ever thinned. Its latest version stays, even a delete, so numbers never restart.
//! - The limit by count is applied by the save that crosses it, and the limit by age by a `sweep`.
//! - Rings never wait for each other, so each has a part of a project's quota. The parts add up to it at most.
//! - A ledger is written once a batch, however many of its project's files changed.

use keel_proof::limits::HIDDEN;
use keel_proof::map::MissingNode;
use keel_proof::state::Note;
use keel_proof::{Key, Ledger, Outcome, ProjectId, Refusal, Request, Right, Version, VersionNumber};

use crate::execution::{Execution, Step, require};

impl Execution {
    /// Makes `version` the latest, if the quota allows. A change that takes no more room always fits.
    pub(crate) fn supersede(&mut self, key: &Key, previous: Option<&Version>, version: &Version) -> Step {
        let before = self.ledger(key.project)?;
        let keep_versions = before.settings.keep_versions;
        let kept = previous.filter(|_| keep_versions != Some(0) && !key.path.starts_with(HIDDEN));
        let surplus = match kept.zip(keep_versions).and_then(|(kept, count)| kept.number.0.checked_sub(count))
        {
            Some(number) => self.state.old_version(key, VersionNumber(number))?,
            None => None,
        };
        let mut ledger = before;
        ledger.replace_latest(&key.path, previous, version);
        kept.iter().for_each(|kept| ledger.add_old(kept));
        surplus.iter().for_each(|surplus| ledger.remove_old(surplus));
        let fits = before.allowance().is_none_or(|most| ledger.bytes() <= most.max(before.bytes()));
        require(fits, Refusal::Quota)?;

        self.state.add_version(key, kept, version)?;
        if let Some(surplus) = &surplus {
            self.state.remove_old_version(key, surplus.number)?;
        }
        self.release(surplus.as_ref().or(previous.filter(|_| kept.is_none())).map_or(0, Version::size));
        if let (Some(_), None, Some(age)) = (kept, ledger.next_sweep, ledger.settings.keep_for()) {
            self.queue_sweep(key.project, &mut ledger, self.time + age, None)?;
        }
        self.ledgers.insert(key.project, ledger);
        Ok(())
    }

    pub(crate) fn erase(&mut self, request: &Request, number: VersionNumber) -> Step<Outcome> {
        self.authorize(request, Right::Own)?;
        let latest = crate::files::number_of(self.state.latest(&request.key)?.as_ref());
        require(number != latest, Refusal::Latest)?;
        let erased = self.drop_old_version(&request.key, number)?;
        Ok(if erased { Outcome::Saved(VersionNumber(0)) } else { Outcome::Absent(VersionNumber(0)) })
    }

    /// For a project that a split cuts in two. Each half gets half of the room that is left.
    pub(crate) fn halve_room(&mut self, project: ProjectId) -> Result<(), MissingNode> {
        let mut ledger = self.ledger(project)?;
        if let Some(most) = ledger.allowance() {
            ledger.cede(most.saturating_sub(ledger.bytes()).div_ceil(2));
            self.ledgers.insert(project, ledger);
        }
        Ok(())
    }

    /// False if it was not kept.
    pub(crate) fn drop_old_version(&mut self, key: &Key, number: VersionNumber) -> Result<bool, MissingNode> {
        let Some(version) = self.state.old_version(key, number)? else { return Ok(false) };
        let mut ledger = self.ledger(key.project)?;
        ledger.remove_old(&version);
        if !self.rules.committee.range.contains(key) {
            // The other half of a split expires it too, and the room is theirs.
            ledger.cede(version.size());
        }
        self.ledgers.insert(key.project, ledger);
        self.release(version.size());
        self.state.remove_old_version(key, number).map(|()| true)
    }

    pub(crate) fn ledger(&self, project: ProjectId) -> Result<Ledger, MissingNode> {
        self.ledgers.get(&project).map_or_else(|| self.state.ledger(project), |ledger| Ok(*ledger))
    }

    pub(crate) fn write_ledgers(&mut self) -> Result<(), MissingNode> {
        for (project, ledger) in std::mem::take(&mut self.ledgers) {
            self.state.set_ledger(project, &ledger)?;
        }
        if self.released > 0 {
            let earlier: u64 = self.state.note(Note::Released)?.unwrap_or(0);
            self.state.set_note(Note::Released, &earlier.wrapping_add(std::mem::take(&mut self.released)))?;
        }
        Ok(())
    }

    pub(crate) fn release(&mut self, bytes: u64) {
        self.released = self.released.saturating_add(bytes);
    }
}
