//! What guards ask of the state: whether anything lives below a name (rules X7 to X9).

use super::Changes;
use super::schema::{self, Part, section};
use crate::map::MissingNode;
use crate::{Key, KeyRange, ProjectId, PublicKey, RequestId, Version};

/// A search passes over so many of the deletes that are still among the files (rule Q7). One more counts as live, so that
/// the work is bounded, and a guard never holds wrongly.
const PASSED_DELETES: usize = 32;

impl Changes {
    /// Whether a live file in this range has a path that starts with the prefix.
    pub fn lives_below(&self, range: &KeyRange, prefix: &Key) -> Result<bool, MissingNode> {
        self.lives_below_but_for(range, prefix, None)
    }

    /// As [`Self::lives_below`], and this key's versions are passed over like deletes.
    pub fn lives_below_but_for(
        &self,
        range: &KeyRange,
        prefix: &Key,
        author: Option<PublicKey>,
    ) -> Result<bool, MissingNode> {
        // No path has the byte 255.
        let mut past = [prefix.path.as_bytes(), &[u8::MAX]].concat();
        for _ in 0..=PASSED_DELETES {
            match self.last_file_before(range, prefix.project, &past)? {
                Some((path, _)) if !path.starts_with(prefix.path.as_bytes()) => return Ok(false),
                Some((_, version)) if version.content.is_some() && Some(version.author) != author => {
                    return Ok(true);
                }
                Some((path, _)) => past = path,
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    /// The last of a project's files that is in this range and before `past`. It may be a delete.
    pub fn last_file_before(
        &self,
        range: &KeyRange,
        project: ProjectId,
        past: &[u8],
    ) -> Result<Option<(Vec<u8>, Version)>, MissingNode> {
        let first = if range.start.project == project { range.start.path.as_bytes() } else { &[] };
        let past = if range.end.project == project { past.min(range.end.path.as_bytes()) } else { past };
        self.map.last_entry_in_range(&section(project, Part::Files), first, past)
    }

    /// The request that last cleared one of the project's names here.
    pub fn last_clearing(&self, project: ProjectId) -> Result<Option<RequestId>, MissingNode> {
        self.map.get(&section(project, Part::Ledger), schema::CLEARED)
    }

    pub fn note_clearing(&mut self, project: ProjectId, request: RequestId) -> Result<(), MissingNode> {
        self.map.insert(&section(project, Part::Ledger), schema::CLEARED, &request)
    }
}
