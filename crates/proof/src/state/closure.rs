//! What a ring keeps about a project that is being closed, is closed, or once was (see [`crate::removal`]).
//!
//! The closure is in the section of rights, under a key that is no user's. So every check of a right meets it, and it
//! goes when the rights do.

use super::Changes;
use super::reading::Entries;
use super::rights::{closure, right_while_open};
use super::schema::{KEPT, PAST_ALL, Part, section};
use crate::map::MissingNode;
use crate::removal::{Closure, Standing};
use crate::{ProjectId, PublicKey};

pub(super) fn standing(
    map: &mut impl Entries,
    project: ProjectId,
    user: &PublicKey,
) -> Result<Option<Standing>, MissingNode> {
    let Some(right) = right_while_open(map, project, user)? else { return Ok(None) };
    let ledger = map.entry(&section(project, Part::Ledger), &[])?.unwrap_or_default();
    Ok(Some(Standing { right, ledger, closure: closure(map, project)? }))
}

impl Changes {
    pub fn closure(&self, project: ProjectId) -> Result<Option<Closure>, MissingNode> {
        closure(&mut &self.map, project)
    }

    pub fn set_closure(&mut self, project: ProjectId, closure: Closure) -> Result<(), MissingNode> {
        self.map.insert(&section(project, Part::Rights), &[], &closure)
    }

    pub fn standing(&self, project: ProjectId, user: &PublicKey) -> Result<Option<Standing>, MissingNode> {
        standing(&mut &self.map, project, user)
    }

    /// Whether the project is frozen here, and no owner has let this ring erase it.
    pub fn is_kept(&self, project: ProjectId) -> Result<bool, MissingNode> {
        Ok(self.map.get::<()>(&section(project, Part::Ledger), KEPT)?.is_some())
    }

    /// The map is touched only for a change, so the blocks of the first rules give the roots that they gave.
    pub fn set_kept(&mut self, project: ProjectId, is_kept: bool) -> Result<(), MissingNode> {
        match (self.is_kept(project)?, is_kept) {
            (false, true) => self.map.insert(&section(project, Part::Ledger), KEPT, &()),
            (true, false) => self.map.remove(&section(project, Part::Ledger), KEPT),
            _ => Ok(()),
        }
    }

    pub fn clear_uploads(&mut self, project: ProjectId) -> Result<(), MissingNode> {
        let parts = [Part::Uploads, Part::UploadParts];
        parts.into_iter().try_for_each(|part| self.map.remove_before(&section(project, part), PAST_ALL))
    }
}
