//! Saves and deletes. A delete is a version, so a file's numbers never restart.

use keel_proof::content::Content;
use keel_proof::{Condition, Metadata, Op, Outcome, ProjectId, Request, RequestId, Version, VersionNumber};

use crate::execution::{Execution, Step};

impl Execution {
    /// Makes the file's next version, which with no content is a delete.
    pub(crate) fn write(
        &mut self,
        id: RequestId,
        request: &Request,
        condition: Condition,
        content: Option<Content>,
        metadata: Metadata,
    ) -> Step<Outcome> {
        let previous = self.state.latest(&request.key)?;
        let latest = number_of(previous.as_ref());
        let live = previous.as_ref().is_some_and(|version| version.content.is_some());
        let holds = match condition {
            Condition::Always => true,
            Condition::Absent => !live,
            Condition::Version(expected) => latest == expected,
        };
        if !holds {
            return Ok(Outcome::Conflict { latest, live });
        }
        if content.is_none() && !live && !matches!(request.op, Op::Mark { again: true, .. }) {
            return Ok(Outcome::Absent(latest));
        }
        let number = latest.next();
        let version =
            Version { number, author: request.author, request: id, time: self.time, content, metadata };
        if request.key.project == ProjectId::CATALOG {
            // Its history is the record of who administered what, and is kept for good.
            self.state.add_version(&request.key, previous.as_ref(), &version)?;
        } else {
            self.supersede(&request.key, previous.as_ref(), &version)?;
        }
        Ok(Outcome::Saved(number))
    }
}

/// 0 for a file that never existed.
pub(crate) fn number_of(version: Option<&Version>) -> VersionNumber {
    version.map_or(VersionNumber(0), |version| version.number)
}
