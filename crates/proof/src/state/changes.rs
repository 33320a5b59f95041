//! The state while a batch changes it. This module knows only the schema, and `keel_execution` decides what is
//! allowed.

use borsh::{BorshDeserialize, BorshSerialize};

use super::schema::{self, Note, OUTCOMES, Part, RING, section};
use super::{State, known_rights, long_values};
use crate::catalog::Record;
use crate::map::{Editor, MissingNode};
use crate::{Key, Outcome, ProjectId, PublicKey, RequestKey, Right, Takeover, Time, Version, encode};

/// A state with changes that are not hashed yet. Reads see the changes so far. After a write has failed, the value
/// must be dropped.
pub struct Changes {
    pub(super) base: State,
    /// Whether earlier batches' changes are not hashed either, so that `base` is older than the state before this
    /// batch.
    carried: bool,
    pub(super) map: Editor,
}

impl State {
    pub fn change(&self) -> Changes {
        Changes {
            base: self.clone(),
            carried: false,
            map: Editor::new(&self.0).watching(known_rights::depend_on),
        }
    }

    /// Changes that are never made: each only reads the nodes that it would change, and no later read sees it.
    pub fn rehearse(&self) -> Changes {
        Changes { base: self.clone(), carried: false, map: Editor::new(&self.0).rehearsing() }
    }
}

impl Changes {
    pub fn latest(&self, key: &Key) -> Result<Option<Version>, MissingNode> {
        super::latest::get(key.project, |section| self.map.get(section, key.path.as_bytes()))
    }

    /// Makes `version` the file's latest, and leaves even a delete among the files. `previous` is the latest version so
    /// far, if that should move into the file's history.
    pub fn add_version(
        &mut self,
        key: &Key,
        previous: Option<&Version>,
        version: &Version,
    ) -> Result<(), MissingNode> {
        if let Some(previous) = previous {
            self.set_old_version(key, previous)?;
        }
        self.copy_if_open(key, version)?;
        self.map.insert(&section(key.project, Part::Files), key.path.as_bytes(), version)
    }

    /// Writes a file's latest version again, with a field at its end that only a later level knows.
    pub fn add_field(&mut self, key: &Key, field: u64) -> Result<(), MissingNode> {
        let files = section(key.project, Part::Files);
        let Some(version) = self.map.get::<Version>(&files, key.path.as_bytes())? else { return Ok(()) };
        self.map.insert(&files, key.path.as_bytes(), &(version, field))
    }

    pub fn set_old_version(&mut self, key: &Key, version: &Version) -> Result<(), MissingNode> {
        let place = schema::history_key(&key.path, version.number);
        self.map.insert(&section(key.project, Part::History), &place, version)
    }

    /// The version that the file's latest replaced, in whatever era, if it is still in the history.
    pub fn replaced_version(&self, key: &Key) -> Result<Option<Version>, MissingNode> {
        let Some(latest) = self.latest(key)? else { return Ok(None) };
        let place =
            schema::history_key(&key.path, crate::VersionNumber(latest.number.count().saturating_sub(1)));
        self.map.get(&section(key.project, Part::History), &place)
    }

    pub fn outcome(&self, request: &RequestKey) -> Result<Option<Outcome>, MissingNode> {
        self.map.get(OUTCOMES, &schema::outcome_key(request))
    }

    pub fn set_outcome(&mut self, request: &RequestKey, outcome: Outcome) -> Result<(), MissingNode> {
        self.map.insert(OUTCOMES, &schema::outcome_key(request), &outcome)
    }

    /// Forgets the outcomes of earlier batches' requests that expired before `time`. If there are none,
    /// the root does not change.
    pub fn forget_outcomes(&mut self, time: Time) -> Result<(), MissingNode> {
        self.forget_before(OUTCOMES, &schema::expiry_key(time))
    }

    /// Removes a section's keys below `cutoff`, if earlier batches left any.
    pub(super) fn forget_before(&mut self, section: &[u8], cutoff: &[u8]) -> Result<(), MissingNode> {
        let mut reader = self.before().0.reader();
        let mut entries = reader.section(section)?;
        if entries.seek(&mut reader, &[])?.is_some_and(|oldest| oldest.key() < cutoff) {
            self.map.remove_before(section, cutoff)?;
        }
        Ok(())
    }

    /// What the project's owners gave this user, whether or not the user is revoked.
    pub fn grant(&self, project: ProjectId, user: &PublicKey) -> Result<Option<Right>, MissingNode> {
        self.map.get(&section(project, Part::Rights), &user.0)
    }

    pub fn set_grant(
        &mut self,
        project: ProjectId,
        user: &PublicKey,
        right: Option<Right>,
    ) -> Result<(), MissingNode> {
        let rights = section(project, Part::Rights);
        match right {
            Some(right) => self.map.insert(&rights, &user.0, &right),
            None => self.map.remove(&rights, &user.0),
        }
    }

    pub fn takeovers(&self, project: ProjectId) -> Result<Vec<Takeover>, MissingNode> {
        Ok(long_values::get(&mut &self.map, &section(project, Part::Ledger), schema::TAKEOVERS)?
            .unwrap_or_default())
    }

    pub fn add_takeover(&mut self, project: ProjectId, takeover: Takeover) -> Result<(), MissingNode> {
        let all = [self.takeovers(project)?, vec![takeover]].concat();
        self.insert_long(&section(project, Part::Ledger), schema::TAKEOVERS, &all)
    }

    /// Notes that files of the project were moved at this time, which listings need to know (rule Q5).
    pub fn note_move(&mut self, project: ProjectId, time: Time) -> Result<(), MissingNode> {
        self.map.insert(&section(project, Part::Ledger), schema::MOVED, &time)
    }

    /// [`State::layout`], as it was before this batch.
    pub fn layout(&self) -> Result<Vec<Record>, MissingNode> {
        self.before().layout()
    }

    pub fn note<T: BorshDeserialize>(&self, note: Note) -> Result<Option<T>, MissingNode> {
        long_values::get(&mut &self.map, RING, &encode(&note))
    }

    pub fn set_note(&mut self, note: Note, value: &impl BorshSerialize) -> Result<(), MissingNode> {
        self.insert_long(RING, &encode(&note), value)
    }

    /// Ends a batch without hashing its changes. The final root is the same. But the next batch cannot read the state
    /// that it began with, and [`Self::first_sweep`] goes on giving the same answer.
    pub fn carry_on(mut self) -> Result<Self, MissingNode> {
        self.map.number()?;
        Ok(Self { carried: true, ..self })
    }

    /// The state before this batch.
    pub(super) fn before(&self) -> &State {
        assert!(!self.carried, "a batch that looks back begins with a hashed state");
        &self.base
    }

    /// Hashes what changed.
    pub fn finish(self) -> Result<State, MissingNode> {
        let known_rights = if self.map.has_written_watched() { Default::default() } else { self.base.1 };
        Ok(State(self.map.finish()?, known_rights))
    }
}
