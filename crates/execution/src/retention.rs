//! Which old versions a project keeps, and how much it may store. A project's *ledger* has its settings and its
//! totals.
//!
//! - Only a file's older versions are ever dropped. Its latest version stays, even a delete, so numbers never
//!   restart.
//! - The limit on the number of versions is applied by the save that crosses it. It counts the versions that are
//!   still kept, and drops the one that was current longest ago. The limit on age, and a limit on number that has been
//!   lowered, are applied by `sweep`.
//! - Rings never wait for each other, so each ring has its own part of a project's quota. The parts add up to no
//!   more than the quota, and [a writer can move room between them](crate::room).
//! - A ledger is written once for each batch, however many of its project's files changed.

use keel_proof::map::MissingNode;
use keel_proof::overlap::Overlap;
use keel_proof::state::Note;
use keel_proof::upload::Upload;
use keel_proof::{Key, Ledger, ProjectId, Refusal, Request, Right, Ruleset, Version, VersionNumber, records};

use crate::execution::{Execution, Step, require};

/// Bounds the search for the version that was current longest ago, among versions that have all been restored. S3's
/// rollbacks pass over only replaced `null` versions, which never come back, so there it is one of the first two.
const MOST_COMPARED: usize = 16;

/// The changes that one new version makes to its file. They are worked out before anything is written, so that a
/// refusal changes nothing.
pub(crate) struct Replacement<'a> {
    key: &'a Key,
    previous: Option<&'a Version>,
    version: &'a Version,
    /// The version that was the latest, if it goes into the history.
    kept: Option<&'a Version>,
    /// If the latest version was a [restoration](crate::rollback), the old version that it stood for.
    restored: Option<Version>,
    /// The old version that the limit on the number of versions now drops.
    surplus: Option<Version>,
    /// The versions that would be dropped, if no snapshot had them.
    pinned: Vec<Version>,
    overlaps: Vec<Overlap>,
    released_bytes: u64,
}

impl Execution {
    /// Makes `version` the latest, if the quota allows. If it `completes` an upload, the upload ends, and its bytes
    /// no longer count.
    pub(crate) fn supersede(
        &mut self,
        key: &Key,
        previous: Option<&Version>,
        version: &Version,
        overlap: Option<Overlap>,
        completes: Option<&Upload>,
    ) -> Step {
        let mut ledger = self.ledger(key.project)?;
        let replacement = self.plan_replacement(&mut ledger, key, previous, version, overlap)?;
        completes.iter().for_each(|upload| ledger.remove_upload(upload));
        self.apply_replacements(key.project, ledger, [replacement])?;
        if let Some(upload) = completes {
            self.state.remove_upload(key, upload.id)?;
            self.release(upload.bytes.saturating_sub(version.size()));
        }
        Ok(())
    }

    /// Makes all of these versions the latest, or none. Each comes after its file's key and its latest version so far.
    pub(crate) fn supersede_all(
        &mut self,
        project: ProjectId,
        writes: &[(Key, Option<Version>, Version)],
    ) -> Step {
        let mut ledger = self.ledger(project)?;
        let mut replacements = Vec::new();
        for (key, previous, version) in writes {
            replacements.push(self.plan_replacement(&mut ledger, key, previous.as_ref(), version, None)?);
        }
        self.apply_replacements(project, ledger, replacements)
    }

    /// Works out the changes for a new version, and counts them in `ledger`. Nothing is written to the state.
    pub(crate) fn plan_replacement<'a>(
        &self,
        ledger: &mut Ledger,
        key: &'a Key,
        previous: Option<&'a Version>,
        version: &'a Version,
        overlap: Option<Overlap>,
    ) -> Step<Replacement<'a>> {
        let keep_versions = ledger.settings.keep_versions;
        // A restoration is dropped, since the version that it stands for is in the history already.
        let replaced = previous.filter(|previous| !previous.is_restoration());
        let kept = replaced.filter(|_| keep_versions != Some(0));
        let mut restored = match previous.and_then(|previous| previous.stack.restores) {
            Some(restored) => self.state.old_version(key, restored.number)?,
            None => None,
        };
        if let Some((restored, restoration)) = restored.as_mut().zip(previous) {
            restored.stack.replaced_again = Some(self.time);
            if self.follows(Ruleset::V2) {
                restored.stack.last_current_as = restoration.number;
            }
        }
        let surplus = match keep_versions {
            Some(count) if self.state.history_length(key)? + u64::from(kept.is_some()) > count => {
                let current = restored.as_ref().filter(|_| self.follows(Ruleset::V2));
                self.least_recent_version(key, current.map(|it| it.number))?.or_else(|| current.cloned())
            }
            _ => None,
        };
        ledger.replace_latest(previous, version);
        kept.iter().for_each(|kept| ledger.add_old(kept));
        surplus.iter().for_each(|surplus| ledger.remove_old(surplus));
        let path = key.path.len();
        let name = if version.is_of_first_rules() { 0 } else { records::of_entry(path) };
        let aged = |previous| records::of_old(path, previous) - records::of_latest(path, previous);
        ledger.records.count(previous.map_or(name, aged) + records::of_latest(path, version));
        let (mut pinned, mut gone, mut released_bytes) = (Vec::new(), [None; 2], 0_u64);
        for (dropped, gone) in surplus.iter().chain(previous.filter(|_| kept.is_none())).zip(&mut gone) {
            if self.is_in_a_snapshot(ledger, key, dropped)? {
                ledger.snapshots.pin(dropped);
                pinned.push(
                    restored.as_ref().filter(|it| it.number == dropped.number).unwrap_or(dropped).clone(),
                );
            } else if !dropped.is_restoration() {
                released_bytes = released_bytes.saturating_add(dropped.size());
                ledger.records.uncount(records::of_old(path, dropped));
                *gone = Some(dropped.number);
            }
        }
        let overlaps = self.plan_overlaps(ledger, key, overlap, gone.into_iter().flatten())?;
        Ok(Replacement { key, previous, version, kept, restored, surplus, pinned, overlaps, released_bytes })
    }

    /// The version in the file's history that was current longest ago, which the limit on number drops first. `restored`
    /// is current now, and is passed over.
    pub(crate) fn least_recent_version(
        &self,
        key: &Key,
        restored: Option<VersionNumber>,
    ) -> Result<Option<Version>, MissingNode> {
        let (mut least, mut above) = (None, VersionNumber(0));
        for _ in 0..MOST_COMPARED {
            let Some(old) = self.state.oldest_version(key, above)? else { break };
            above = old.number;
            if Some(old.number) == restored {
                continue;
            }
            // All that follows a version which was never restored was current later. Earlier rules went by numbers.
            let ends_search = old.last_current_as() == Some(old.number) || !self.follows(Ruleset::V2);
            if least.as_ref().is_none_or(|least| old.was_current_before(least)) {
                least = Some(old);
            }
            if ends_search {
                break;
            }
        }
        Ok(least)
    }

    /// Applies all of the replacements that `ledger` counts, or none if together they exceed the quota.
    pub(crate) fn apply_replacements<'a>(
        &mut self,
        project: ProjectId,
        mut ledger: Ledger,
        replacements: impl AsRef<[Replacement<'a>]>,
    ) -> Step {
        self.require_room(project, &self.ledger(project)?, &ledger)?;
        let replacements = replacements.as_ref();
        self.note_writes(project, &mut ledger, replacements.iter().map(|it| it.key))?;
        for Replacement {
            key,
            previous,
            version,
            kept,
            restored,
            surplus,
            pinned,
            overlaps,
            released_bytes,
        } in replacements
        {
            self.state.replace_latest(key, *previous, version)?;
            overlaps.iter().try_for_each(|overlap| self.state.set_overlap(key, overlap))?;
            restored.iter().try_for_each(|restored| self.state.set_old_version(key, restored))?;
            self.state.change_history(key, *kept, surplus.as_ref().map(|surplus| surplus.number))?;
            pinned.iter().try_for_each(|pinned| self.state.pin(key, pinned))?;
            self.release(*released_bytes);
        }
        if let (1.., None, Some(age)) = (ledger.old_versions, ledger.next_sweep, ledger.settings.keep_for()) {
            self.queue_sweep(project, &mut ledger, self.steady_time() + age, None)?;
        }
        self.ledgers.insert(project, ledger);
        Ok(())
    }

    /// Ends the publications whose folders have any of these files (rule U2), and notes the height for rule N4.
    pub(crate) fn note_writes<'a>(
        &mut self,
        project: ProjectId,
        ledger: &mut Ledger,
        files: impl Iterator<Item = &'a Key> + Clone,
    ) -> Result<(), MissingNode> {
        if ledger.snapshots.count > 0 {
            ledger.snapshots.written = self.born();
        }
        self.end_publications(project, ledger, |it| {
            !keel_proof::bundle::is_bundle(it.id)
                && files.clone().any(|file| file.path.starts_with(&it.folder))
        })
    }

    /// Erases one old version at an owner's request, unless a snapshot has it. Returns that version, or `None` if it was
    /// not kept.
    pub(crate) fn erase(&mut self, request: &Request, number: VersionNumber) -> Step<Option<Version>> {
        self.authorize(request, Right::Own)?;
        let is_current =
            |latest: Version| number.0 > 0 && [latest.number, latest.original_number()].contains(&number);
        require(!self.state.latest(&request.key)?.is_some_and(is_current), Refusal::Latest)?;
        if self.state.pinned_version(&request.key, number)?.is_some() {
            let pinned = self.unpin(&request.key, number)?.ok_or(Refusal::InSnapshot)?;
            self.note_erasure(&request.key, &pinned)?;
            return Ok(Some(pinned));
        }
        let old = self.state.old_version(&request.key, number)?;
        old.iter().try_for_each(|old| self.require_no_snapshot_of(&request.key, old))?;
        old.iter().try_for_each(|old| self.date_predecessor(&request.key, old))?;
        old.iter().try_for_each(|old| self.note_erasure(&request.key, old))?;
        Ok(self.drop_old_version(&request.key, number)?)
    }

    /// Rule F10: lets a member that has seen no request tell this version from one that has expired.
    pub(crate) fn note_erasure(&mut self, key: &Key, erased: &Version) -> Result<(), MissingNode> {
        if self.follows(Ruleset::V3) && erased.size() > 0 {
            self.state.note_erasure(key, erased.original_number())?;
        }
        Ok(())
    }

    /// Has the version before `erased` note when it was replaced, since no kept version will tell.
    pub(crate) fn date_predecessor(&mut self, key: &Key, erased: &Version) -> Result<(), MissingNode> {
        if self.follows(Ruleset::V2)
            && let Some(mut before) = self.state.predecessor(key, erased.number)?
            && before.stack.replaced_again.is_none()
        {
            (before.stack.replaced_again, before.stack.last_current_as) = (Some(erased.time), before.number);
            self.state.set_old_version(key, &before)?;
        }
        Ok(())
    }

    /// Takes one version out of the history, and pins it if a snapshot has it. Returns that version, or `None` if it was not kept.
    pub(crate) fn drop_old_version(
        &mut self,
        key: &Key,
        number: VersionNumber,
    ) -> Result<Option<Version>, MissingNode> {
        let Some(version) = self.state.old_version(key, number)? else { return Ok(None) };
        let mut ledger = self.ledger(key.project)?;
        let unshed = ledger;
        let before = ledger.bytes();
        ledger.remove_old(&version);
        let mut released = version.size();
        if !self.rules.committee.range.contains(key) {
            // This key went to the other half of a split, which expires the version too. The freed room belongs to
            // that half.
            ledger.records.uncount(records::of_old(key.path.len(), &version));
            self.state.shed_overlap(&mut ledger, key, number)?;
            let freed = if self.follows(Ruleset::V1) {
                before.saturating_sub(ledger.bytes())
            } else {
                Ledger::cost(&version)
            };
            self.shed_share(&mut ledger, key, freed)?;
            ledger.note_shed_since(&unshed);
        } else if self.is_in_a_snapshot(&ledger, key, &version)? {
            ledger.snapshots.pin(&version);
            self.state.pin(key, &version)?;
            released = 0;
        } else {
            self.uncount_old(&mut ledger, key, &version)?;
        }
        self.ledgers.insert(key.project, ledger);
        self.release(released);
        self.state.change_history(key, None, Some(number)).map(|()| Some(version))
    }

    /// Rules W19 and W20, for an old or a pinned version that is no longer kept anywhere.
    pub(crate) fn uncount_old(
        &mut self,
        ledger: &mut Ledger,
        key: &Key,
        version: &Version,
    ) -> Result<(), MissingNode> {
        ledger.records.uncount(records::of_old(key.path.len(), version));
        self.end_overlaps(ledger, key, version)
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

    /// Counts bytes that are no longer needed. The running total tells the chunks part when collecting is
    /// worthwhile.
    pub(crate) fn release(&mut self, bytes: u64) {
        self.released = self.released.saturating_add(bytes);
    }
}
