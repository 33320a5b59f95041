//! A ring's books under a split project's limit. See [`crate::room`].

use super::reading::Entries;
use super::schema::{BOOKS, Part, section};
use super::{Changes, long_values};
use crate::ProjectId;
use crate::map::MissingNode;
use crate::room::{Account, Books};

impl Changes {
    pub fn books(&self, project: ProjectId) -> Result<Books, MissingNode> {
        books(&mut &self.map, project)
    }

    pub fn set_books(&mut self, project: ProjectId, books: &Books) -> Result<(), MissingNode> {
        self.insert_long(&section(project, Part::Decisions), BOOKS, books)
    }
}

fn books(map: &mut impl Entries, project: ProjectId) -> Result<Books, MissingNode> {
    Ok(long_values::get(map, &section(project, Part::Decisions), BOOKS)?.unwrap_or_default())
}

pub(super) fn account(map: &mut impl Entries, project: ProjectId) -> Result<Account, MissingNode> {
    let ledger = map.entry(&section(project, Part::Ledger), &[])?.unwrap_or_default();
    Ok(Account { ledger, books: books(map, project)? })
}
