//! Rule F10: a member never frees a file's older bytes while it lacks those of the version that replaced them, unless they
//! were erased.
//!
//! A ring expires versions without knowing whose disks have their bytes. So a member notes the older version as a
//! *fallback*, outside the state, and its collector spares that version's chunks.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::content::{ChunkId, Content, DistinctWalk, Visited};
use keel_proof::map::MissingNode;
use keel_proof::state::{Reached, State};
use keel_proof::{Hash, Key, KeyRange, ProjectId, Settings, Time, Version, VersionNumber};

use crate::{Branch, Disk, Snapshot};

/// How many of a file's old versions are searched for one that has its bytes.
const LOOK_BACK: usize = 64;

/// An older version of a file, which a member keeps in place of a later one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fallback {
    pub key: Key,
    pub version: Version,
    /// It was replaced no earlier than this.
    replaced: Time,
    /// Whether it has left the state when it was due to expire. Later settings must not make that look like an erasure.
    has_expired: bool,
}

impl Fallback {
    pub fn id(&self) -> Hash {
        Hash::of("keel/fallback/1", &(&self.key, self.version.number))
    }

    /// The file's latest version in `before`, if it has content, and this content has taken its place by `after`.
    pub fn replaced_by(content: Content, key: &Key, before: &Snapshot, after: &State) -> Option<Self> {
        let version = before.state.latest(key).ok()??;
        if version.content? == content || after.latest(key).ok()??.content != Some(content) {
            return None;
        }
        Some(Self { key: key.clone(), version, replaced: before.certificate.header.time, has_expired: false })
    }

    /// If this disk lacks the file's newest content: the newest version in its history that the disk has whole.
    pub fn of_file(state: &State, disk: &dyn Disk, key: &Key) -> Result<Option<Self>, MissingNode> {
        let Some(latest) = state.latest(key)? else { return Ok(None) };
        let changes = state.change();
        let length = changes.history_length(key)?.min(LOOK_BACK as u64) as usize;
        if length == 0 || latest.content.is_some_and(|it| is_whole(disk, key.project, it)) {
            return Ok(None);
        }
        let after = Reached { path: key.path.clone(), number: latest.number, time: latest.time };
        let history = changes.old_versions(key.project, Some(&after), length)?;
        let mut has_passed_content = latest.content.is_some();
        let mut replaced = latest.time;
        for (_, version) in history.into_iter().take_while(|(path, _)| *path == key.path) {
            if version.content.is_some_and(|it| is_whole(disk, key.project, it)) {
                let fallback = Self { key: key.clone(), version, replaced, has_expired: false };
                return Ok(Some(fallback).filter(|_| has_passed_content));
            }
            has_passed_content |= version.content.is_some();
            replaced = version.time;
        }
        Ok(None)
    }

    /// This fallback, unless it is no longer needed in a state of this time.
    ///
    /// A file that has been deleted may have been moved, and nothing says where. So its fallback stays while its project
    /// `may_have_lost_content`.
    pub fn reviewed(
        mut self,
        state: &State,
        time: Time,
        disk: &dyn Disk,
        may_have_lost_content: bool,
    ) -> Result<Option<Self>, MissingNode> {
        // Only the erasure of its project takes a file's latest version away.
        let Some(latest) = state.latest(&self.key)? else { return Ok(None) };
        if !self.has_expired && !self.is_listed(state, &latest)? {
            // An erasure leaves no record. But nothing else removes a version before it is due.
            if !self.is_due(state.ledger(self.key.project)?.settings, &latest, time) {
                return Ok(None);
            }
            self.has_expired = true;
        }
        let is_needed = match latest.content {
            Some(content) => !is_whole(disk, self.key.project, content),
            None => may_have_lost_content,
        };
        Ok(Some(self).filter(|it| is_needed && it.has_bytes(disk)))
    }

    /// Whether the disk still has anything of it. It has not if the server has left the ring.
    pub fn has_bytes(&self, disk: &dyn Disk) -> bool {
        let project = self.key.project;
        self.version.content.is_some_and(|content| disk.keeps(&ChunkId { project, hash: content.root }))
    }

    /// Its chunks, but for those below an index that the disk lacks.
    pub fn chunks(&self, disk: &dyn Disk) -> impl Iterator<Item = ChunkId> {
        self.version.content.into_iter().flat_map(move |content| chunks_of(disk, self.key.project, content))
    }

    fn is_listed(&self, state: &State, latest: &Version) -> Result<bool, MissingNode> {
        let number = self.version.original_number();
        let changes = state.change();
        Ok(latest.number == number
            || changes.old_version(&self.key, number)?.is_some()
            || changes.pinned_version(&self.key, number)?.is_some())
    }

    /// Whether these settings may have expired the version by this time.
    fn is_due(&self, settings: Settings, latest: &Version, time: Time) -> bool {
        let later = latest.number.count().saturating_sub(self.version.original_number().count());
        settings.keep_for().is_some_and(|age| time.since(self.replaced) >= age)
            || settings.keep_versions.is_some_and(|count| later > count)
    }
}

/// A member's state, and the later one that it has copied. That may list none of its versions any more.
#[derive(Clone)]
pub struct Jump {
    range: KeyRange,
    from: State,
    from_time: Time,
    to: State,
    to_time: Time,
}

impl Jump {
    pub fn new(ours: Branch, copy: &Snapshot) -> Box<Self> {
        let header = &copy.certificate.header;
        Box::new(Self {
            range: header.range.clone(),
            from: ours.state.clone(),
            from_time: ours.header.time,
            to: copy.state.clone(),
            to_time: header.time,
        })
    }

    /// Visits the fallbacks that the earlier state has, as far as it can be read. A copy that has all its content needs none.
    pub fn each_fallback(&self, disk: &dyn Disk, mut visit: impl FnMut(Fallback)) {
        let mut lacks_content = false;
        _ = self.to.each_change(&self.range, &self.from, |key, latest| {
            lacks_content =
                lacks_content || latest.content.is_some_and(|it| !is_whole(disk, key.project, it));
        });
        if lacks_content {
            _ = self.to.each_change(&self.range, &self.from, |key, latest| {
                if let Ok(Some(fallback)) = self.fallback_for(key, &latest, disk) {
                    visit(fallback);
                }
            });
        }
    }

    fn fallback_for(
        &self,
        key: Key,
        latest: &Version,
        disk: &dyn Disk,
    ) -> Result<Option<Fallback>, MissingNode> {
        let Some(version) = self.from.latest(&key)?.filter(|ours| ours.content != latest.content) else {
            return Ok(None);
        };
        let settings = self.from.ledger(key.project)?.settings;
        let replaced = self.time_of_next(&key, &version, latest)?.unwrap_or(self.from_time);
        let mut fallback = Fallback { key, version, replaced, has_expired: false };
        fallback.has_expired =
            !fallback.is_listed(&self.to, latest)? && fallback.is_due(settings, latest, self.to_time);
        fallback.reviewed(&self.to, self.to_time, disk, true)
    }

    /// When this version was replaced, if the later state still lists the next.
    fn time_of_next(
        &self,
        key: &Key,
        version: &Version,
        latest: &Version,
    ) -> Result<Option<Time>, MissingNode> {
        if latest.number.count() == version.number.count() + 1 {
            return Ok(Some(latest.time));
        }
        Ok(self.to.change().old_version(key, VersionNumber(version.number.0 + 1))?.map(|next| next.time))
    }
}

impl fmt::Debug for Jump {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a jump from the state {} to {}", self.from.root(), self.to.root())
    }
}

/// Whether the disk keeps every chunk of this content.
pub fn is_whole(disk: &dyn Disk, project: ProjectId, content: Content) -> bool {
    let Ok(mut walk) = DistinctWalk::new(project, content) else { return false };
    let mut visited = Visited::default();
    while let Some((chunk, size)) = walk.need(&mut visited) {
        if !disk.keeps(&chunk)
            || size.is_none() && disk.chunk(&chunk).is_none_or(|it| walk.open(&it).is_err())
        {
            return false;
        }
    }
    true
}

/// A content's distinct chunks, but for those below an index that the disk lacks.
pub fn chunks_of(disk: &dyn Disk, project: ProjectId, content: Content) -> impl Iterator<Item = ChunkId> {
    let mut walk = DistinctWalk::new(project, content).ok();
    let mut visited = Visited::default();
    std::iter::from_fn(move || {
        let walk = walk.as_mut()?;
        let (chunk, size) = walk.need(&mut visited)?;
        if size.is_none() && disk.chunk(&chunk).is_none_or(|index| walk.open(&index).is_err()) {
            walk.skip();
        }
        Some(chunk)
    })
}
