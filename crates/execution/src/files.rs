//! Saves and deletes. A delete is a version too, so a file's version numbers never restart.

use keel_proof::content::Content;
use keel_proof::{Condition, Metadata, Outcome, ProjectId, Refusal, Request, RequestId, StackInfo};
use keel_proof::{Deletion, Key, Right, Ruleset, Version, VersionNumber};

use crate::execution::{Execution, Step, require};
use crate::overlaps;
use crate::write::Write;

impl Execution {
    /// Makes the file's next version, if the write's condition holds. The caller has checked the author's right.
    pub(crate) fn write(&mut self, id: RequestId, request: &Request, write: Write) -> Step<Outcome> {
        let (key, Write { condition, content, metadata, even_if_absent, completes }) = (&request.key, write);
        let upload = completes.map(|upload| self.own_upload(request, upload)).transpose()?;
        let previous = self.state.latest(key)?;
        let (latest, live) = (number_of(previous.as_ref()), is_live(previous.as_ref()));
        if !holds(condition, previous.as_ref()) {
            return Ok(conflict_with(previous.as_ref()));
        }
        if content.is_none() && !live && !even_if_absent {
            return Ok(Outcome::Absent(latest));
        }
        // She is answered as if the folder had a record.
        if !live && self.follows(Ruleset::V4) && self.adds_anothers_folder(request)? {
            require(condition == Condition::Absent, Refusal::Denied)?;
            return Ok(Outcome::Conflict { latest, live: true });
        }
        let version = self.next_version(id, request, previous.as_ref(), content, metadata)?;
        if let Some(bundled) = request.bundled() {
            let overlap = overlaps::proven(request, previous.as_ref(), &version);
            return self.add_to_bundle(request, bundled, version, overlap);
        }
        if key.project == ProjectId::CATALOG {
            // The catalog's history shows who administered what, so no limit ever drops a version from it.
            self.state.add_version(key, previous.as_ref(), &version)?;
        } else {
            let overlap = overlaps::proven(request, previous.as_ref(), &version);
            self.supersede(key, previous.as_ref(), &version, overlap, upload.as_ref())?;
        }
        Ok(Outcome::Saved(version.number))
    }

    /// Rule X11. The outcome is the first file's new version, or a conflict with the first file that has changed.
    pub(crate) fn delete_files(
        &mut self,
        id: RequestId,
        request: &Request,
        files: &[Deletion],
    ) -> Step<Outcome> {
        self.authorize(request, Right::Write)?;
        let project = request.key.project;
        let mut deletes = Vec::new();
        for Deletion { path, version } in files {
            let key = Key::new(project, path);
            require(self.rules.committee.range.contains(&key), Refusal::SpansRings)?;
            let latest = self.state.latest(&key)?;
            if number_of(latest.as_ref()) != *version || !is_live(latest.as_ref()) {
                return Ok(conflict_with(latest.as_ref()));
            }
            let delete = self.next_version(id, request, latest.as_ref(), None, Metadata::new())?;
            deletes.push((key, latest, delete));
        }
        self.supersede_all(project, &deletes)?;
        Ok(Outcome::Saved(deletes.first().map(|(.., delete)| delete.number).unwrap_or_default()))
    }

    /// Rule T2: the number of the version that follows `previous`.
    pub(crate) fn number_after(&self, previous: Option<&Version>) -> Step<VersionNumber> {
        Ok(number_of(previous).next_in(self.rules.committee.era).ok_or(Refusal::TooManyVersions)?)
    }

    /// The version that this request makes after `previous`. Nothing is written.
    pub(crate) fn next_version(
        &self,
        id: RequestId,
        request: &Request,
        previous: Option<&Version>,
        content: Option<Content>,
        metadata: Metadata,
    ) -> Step<Version> {
        let (number, time) = (self.number_after(previous)?, self.time);
        let stack = StackInfo::after(previous, self.ledger(request.key.project)?.settings.versioning);
        Ok(Version {
            number,
            author: request.author,
            request: id,
            time,
            content,
            born: self.born(),
            metadata,
            stack,
        })
    }
}

/// The version's number, or 0 for a file that never existed.
pub(crate) fn number_of(version: Option<&Version>) -> VersionNumber {
    version.map_or(VersionNumber(0), |version| version.number)
}

pub(crate) fn holds(condition: Condition, latest: Option<&Version>) -> bool {
    match condition {
        Condition::Always => true,
        Condition::Absent => !is_live(latest),
        Condition::Version(expected) => number_of(latest) == expected,
    }
}

pub(crate) fn conflict_with(latest: Option<&Version>) -> Outcome {
    Outcome::Conflict { latest: number_of(latest), live: is_live(latest) }
}

pub(crate) fn is_live(latest: Option<&Version>) -> bool {
    latest.is_some_and(|version| version.content.is_some())
}
