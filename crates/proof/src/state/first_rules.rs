//! The parts of the state that only [old blocks](crate::first_rules) read and write.

use super::reading::Entries;
use super::schema::{self, Note, Part, section, transfers_key};
use super::{Changes, long_values};
use crate::first_rules::{Cuts, Limit, Transfers};
use crate::map::MissingNode;
use crate::{KeyRange, ProjectId};

type Lookup<T> = Result<T, MissingNode>;

impl Changes {
    pub fn transfers(&self, project: ProjectId, limit: Limit) -> Lookup<Transfers> {
        transfers(&mut &self.map, project, limit)
    }

    pub fn set_transfers(&mut self, project: ProjectId, limit: Limit, transfers: &Transfers) -> Lookup<()> {
        self.insert_long(&section(project, Part::Decisions), &transfers_key(limit), transfers)
    }

    /// See [`Note::Overdrawn`].
    pub fn set_overdrawn(
        &mut self,
        project: ProjectId,
        limit: Limit,
        is_overdrawn: bool,
    ) -> Result<(), MissingNode> {
        let note = Note::Overdrawn(project, limit);
        if is_overdrawn { self.set_note(note, &true) } else { self.set_note(note, &()) }
    }

    /// Removes the notes by which the first rules divided a project's limits. An empty value has no pieces.
    pub fn forget_division(&mut self, project: ProjectId) -> Lookup<()> {
        self.set_note(Note::Cuts(project), &())?;
        self.set_note(Note::Holds(project), &())?;
        Limit::BOTH.into_iter().try_for_each(|limit| self.set_overdrawn(project, limit, false))
    }

    pub fn forget_transfers(&mut self, project: ProjectId) -> Lookup<()> {
        let decisions = section(project, Part::Decisions);
        Limit::BOTH.into_iter().try_for_each(|limit| self.insert_long(&decisions, &transfers_key(limit), &()))
    }

    pub(super) fn shed_by_cuts(
        &mut self,
        range: &KeyRange,
        project: ProjectId,
        name: &[u8],
        keys: &[Vec<u8>],
    ) -> Lookup<()> {
        let (mut cuts, first): (Cuts, _) =
            (self.note(Note::Cuts(project))?.unwrap_or_default(), range.first_key(project));
        for key in keys {
            let is_below = |path: &str| schema::place_of(path, name).is_some_and(|place| *key < place);
            self.shed_entry(project, name, key, |ledger, bytes| {
                cuts.shed(ledger, bytes, &first.path, is_below)
            })?;
        }
        self.set_note(Note::Cuts(project), &cuts)
    }
}

pub(super) fn transfers(map: &mut impl Entries, project: ProjectId, limit: Limit) -> Lookup<Transfers> {
    Ok(long_values::get(map, &section(project, Part::Decisions), &transfers_key(limit))?.unwrap_or_default())
}
