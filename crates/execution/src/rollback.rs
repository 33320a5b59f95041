//! Rollback: removing a file's current version, so that an old version is current again. Only an owner may do this.
//!
//! A file's latest version number never falls, or reads would go backward. So a rollback makes a *restoration*: a
//! version with the next number that stands for an old version. The old version stays in the history, where the
//! collector of chunks expects it. A restoration takes no room, counts towards no limit, and is dropped when it is
//! replaced. A [pinned](crate::pins) version returns to the history first.

use keel_proof::call::Effect;
use keel_proof::{Outcome, Refusal, Request, RequestId, Right, Ruleset, Version, VersionNumber, records};

use crate::execution::{Execution, Step, require};
use crate::files::conflict_with;

impl Execution {
    pub(crate) fn roll_back(
        &mut self,
        id: RequestId,
        request: &Request,
        expected: VersionNumber,
        to: VersionNumber,
    ) -> Step<Outcome> {
        self.authorize(request, Right::Own)?;
        let key = &request.key;
        let pinned = if self.follows(Ruleset::V2) { self.state.pinned_version(key, to)? } else { None };
        let pinned = pinned.filter(|pinned| !pinned.is_restoration());
        let (latest, old) = (self.state.latest(key)?, self.state.old_version(key, to)?.or(pinned.clone()));
        let is_there = old.is_some() || to == VersionNumber(0);
        let Some(latest) = latest.as_ref().filter(|latest| latest.number == expected && is_there) else {
            return Ok(conflict_with(latest.as_ref()));
        };
        require(to < latest.original_number(), Refusal::Invalid)?;
        let restored = self.state.old_version(key, latest.original_number())?;
        self.require_no_snapshot_of(key, restored.as_ref().unwrap_or(latest))?;
        let restoration = Version {
            number: self.number_after(Some(latest))?,
            author: request.author,
            request: id,
            time: self.time,
            born: self.born(),
            stack: latest.stack_of_restoration(old.as_ref()),
            content: old.as_ref().and_then(|old| old.content),
            metadata: old.as_ref().map(|old| old.metadata.clone()).unwrap_or_default(),
        };
        let restoration = old.iter().fold(restoration, Version::taken_from);
        let mut ledger = self.ledger(key.project)?;
        if let Some(pinned) = &pinned {
            ledger.snapshots.unpin(pinned);
            ledger.add_old(pinned);
            self.state.unpin(key, to)?;
            self.state.change_history(key, Some(pinned), None)?;
        }
        ledger.replace_latest(Some(latest), &restoration);
        ledger.records.uncount(records::of_latest(key.path.len(), latest));
        self.end_overlaps(&mut ledger, key, latest)?;
        self.note_writes(key.project, &mut ledger, [key].into_iter())?;
        self.ledgers.insert(key.project, ledger);
        self.state.replace_latest(key, Some(latest), &restoration)?;
        self.date_predecessor(key, restored.as_ref().unwrap_or(latest))?;
        self.note_erasure(key, latest)?;
        if latest.is_restoration() {
            self.drop_old_version(key, latest.original_number())?;
        } else {
            self.release(latest.size());
        }
        Ok(Outcome::Applied(Effect::Erased { was_delete: latest.content.is_none() }))
    }
}
