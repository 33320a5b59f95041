//! Moving files. All the saves and deletes of one request are in one block, so a reader sees all of them or none.

use keel_proof::{Hash, Key, Metadata, Move, Outcome, PATH_LABEL, Refusal, Request, RequestId, Right};

use crate::execution::{Execution, Step, require};
use crate::files::{conflict_with, number_of};

impl Execution {
    /// The outcome is the first destination's new version, or a conflict with the first file that has changed.
    pub(crate) fn move_files(&mut self, id: RequestId, request: &Request, moves: &[Move]) -> Step<Outcome> {
        self.authorize(request, Right::Write)?;
        let project = request.key.project;
        // Each element is a file's key, its latest version, and its next version.
        let mut writes = Vec::new();
        for Move { from, version, content, to, replaces, path_tag } in moves {
            let (from, to) = (Key::new(project, from), Key::new(project, to));
            let range = &self.rules.committee.range;
            require(range.contains(&from) && range.contains(&to), Refusal::SpansRings)?;
            let (source, target) = (self.state.latest(&from)?, self.state.latest(&to)?);
            let Some(moved) = source.as_ref().filter(|latest| latest.number == *version) else {
                return Ok(conflict_with(source.as_ref()));
            };
            if number_of(target.as_ref()) != *replaces {
                return Ok(conflict_with(target.as_ref()));
            }
            require(moved.content == Some(*content), Refusal::Invalid)?;
            let mut metadata = moved.metadata.clone();
            // With its old tag, nobody could read the file at its new path.
            if let Some(tag) = metadata
                .get_mut(PATH_LABEL)
                .filter(|tag| project.is_private() && tag.len() == size_of::<Hash>())
            {
                *tag = path_tag.ok_or(Refusal::Invalid)?.0.to_vec().into();
            }
            let saved =
                self.next_version(id, request, target.as_ref(), moved.content, metadata)?.taken_from(moved);
            let deleted = self.next_version(id, request, Some(moved), None, Metadata::new())?;
            writes.extend([(to, target, saved), (from, source, deleted)]);
        }
        let lapsed = self.require_movable(request, moves)?;
        self.supersede_all(project, &writes)?;
        self.pass(lapsed)?;
        self.state.note_move(project, self.time)?;
        Ok(Outcome::Saved(writes.first().map(|(.., saved)| saved.number).unwrap_or_default()))
    }
}
