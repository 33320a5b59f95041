//! Deleting many files of one ring in one request (rule X11).

use keel_proof::limits::{DELETED_FILES, ENTRY_BYTES, PATH_BYTES};
use keel_proof::{Deletion, Key, Op, Outcome, ProjectId};

use super::{Client, User};
use crate::{Certified, Error};

/// The bytes of deletions in one request. The rest is room for the request's own key, author and signature.
const DELETION_BYTES: usize = ENTRY_BYTES - 2 * PATH_BYTES;

/// What a deletion takes besides its path: the path's length, and a version's number.
const FIXED_BYTES: usize = 4 + 8;

impl Client {
    /// How many of the first of these sorted paths one request can delete, as far as this client knows their rings.
    pub fn deletions_that_fit<'a>(&self, project: ProjectId, paths: impl Iterator<Item = &'a str>) -> usize {
        let mut paths = paths.take(DELETED_FILES).peekable();
        let ring = paths.peek().and_then(|first| self.ring_of(&Key::new(project, *first)).ok());
        let Some(committee) = ring.map(|ring| self.committee(ring)) else { return 0 };
        let mut bytes = 0;
        let fits = |path: &&str| {
            bytes += path.len() + FIXED_BYTES;
            bytes <= DELETION_BYTES && committee.range.contains(&Key::new(project, *path))
        };
        paths.take_while(fits).count()
    }
}

impl User {
    /// Deletes all of these files or none. They must [fit](Client::deletions_that_fit).
    pub async fn delete_files(
        &self,
        project: ProjectId,
        files: Vec<Deletion>,
    ) -> Result<Certified<Outcome>, Error> {
        let key = Key::new(project, files.first().map_or("", |first| &first.path));
        self.submit(&self.prepare(key, Op::DeleteFiles(files))?).await
    }
}
