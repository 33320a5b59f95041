//! A project's snapshots, their citations, and the versions that only they keep.

use std::ops::Range;

use super::Changes;
use super::reading::is_full;
use super::schema::{self, Part, section};
use crate::map::{Fetch, MissingNode, Reader};
use crate::snapshot::{Cited, Snapshot};
use crate::{Found, Height, Key, ProjectId, Version, VersionNumber};

type Lookup<T> = Result<T, MissingNode>;

/// The first bytes of the keys in a project's section of snapshots.
const BY_NAME: u8 = 0;
const BY_HEIGHT: u8 = 1;
const REMOVED: u8 = 2;
const CITED: u8 = 3;

fn named(kind: u8, name: &str) -> Vec<u8> {
    [&[kind], name.as_bytes()].concat()
}

fn by_height(height: Height, name: &str) -> Vec<u8> {
    [&[BY_HEIGHT][..], &height.0.to_be_bytes(), name.as_bytes()].concat()
}

fn cited_key(name: &str, folder: &[u8]) -> Vec<u8> {
    [&named(CITED, name)[..], &[0], folder].concat()
}

impl Changes {
    pub fn snapshot(&self, project: ProjectId, name: &str) -> Lookup<Option<Snapshot>> {
        self.map.get(&section(project, Part::Snapshots), &named(BY_NAME, name))
    }

    /// The serial number of the map's root before this batch.
    pub fn serial(&self) -> Lookup<u64> {
        let mut reader = self.before().0.reader();
        reader.section(schema::RING).map(|_| reader.serial())
    }

    pub fn has_removed_snapshot(&self, project: ProjectId, name: &str) -> Lookup<bool> {
        Ok(self.map.get::<()>(&section(project, Part::Snapshots), &named(REMOVED, name))?.is_some())
    }

    pub fn has_removed_any_snapshot(&self, project: ProjectId) -> Lookup<bool> {
        Ok(self
            .map
            .last_in_range::<()>(&section(project, Part::Snapshots), &[REMOVED], &[REMOVED + 1])?
            .is_some())
    }

    pub fn has_snapshot_within(&self, project: ProjectId, heights: Range<Height>) -> Lookup<bool> {
        let [first, past] = [heights.start, heights.end].map(|height| by_height(height, ""));
        Ok(self.map.last_in_range::<()>(&section(project, Part::Snapshots), &first, &past)?.is_some())
    }

    pub fn add_snapshot(&mut self, project: ProjectId, snapshot: &Snapshot) -> Lookup<()> {
        let (snapshots, name) = (section(project, Part::Snapshots), &snapshot.id.name);
        self.map.insert(&snapshots, &named(BY_NAME, name), snapshot)?;
        self.map.insert(&snapshots, &by_height(snapshot.height, name), &())
    }

    /// Removes a snapshot and its citations, and notes that its name has been used.
    pub fn remove_snapshot(&mut self, project: ProjectId, snapshot: &Snapshot) -> Lookup<()> {
        let (snapshots, name) = (section(project, Part::Snapshots), &snapshot.id.name);
        self.map.remove(&snapshots, &named(BY_NAME, name))?;
        self.map.remove(&snapshots, &by_height(snapshot.height, name))?;
        self.map.remove_range(&snapshots, &cited_key(name, &[]), &cited_key(name, schema::PAST_ALL))?;
        self.retire_snapshot_name(project, name)
    }

    pub fn retire_snapshot_name(&mut self, project: ProjectId, name: &str) -> Lookup<()> {
        self.map.insert(&section(project, Part::Snapshots), &named(REMOVED, name), &())
    }

    pub fn cited(&self, project: ProjectId, name: &str, folder: &str) -> Lookup<Option<Cited>> {
        self.map.get(&section(project, Part::Snapshots), &cited_key(name, folder.as_bytes()))
    }

    pub fn set_cited(&mut self, project: ProjectId, name: &str, folder: &str, cited: &Cited) -> Lookup<()> {
        self.map.insert(&section(project, Part::Snapshots), &cited_key(name, folder.as_bytes()), cited)
    }

    pub fn pinned_version(&self, key: &Key, number: VersionNumber) -> Lookup<Option<Version>> {
        let pinned: Option<Version> =
            self.map.get(&section(key.project, Part::Pinned), &schema::history_key(&key.path, number))?;
        Ok(pinned.filter(|pinned| pinned.number == number))
    }

    /// When the file's first version after this one was born, of those in its history and those that are pinned.
    pub fn next_birth(&self, key: &Key, number: VersionNumber) -> Lookup<Option<Height>> {
        let [first, past] = [schema::history_prefix(&key.path), schema::history_key(&key.path, number)];
        let next = |part| self.map.last_in_range::<Version>(&section(key.project, part), &first, &past);
        Ok([next(Part::History)?, next(Part::Pinned)?].into_iter().flatten().map(|next| next.born).min())
    }

    pub fn pin(&mut self, key: &Key, version: &Version) -> Lookup<()> {
        let place = schema::history_key(&key.path, version.number);
        self.map.insert(&section(key.project, Part::Pinned), &place, version)
    }

    pub fn unpin(&mut self, key: &Key, number: VersionNumber) -> Lookup<()> {
        self.map.remove(&section(key.project, Part::Pinned), &schema::history_key(&key.path, number))
    }
}

pub(super) fn snapshot(
    map: &mut Reader<impl Fetch>,
    project: ProjectId,
    name: &str,
) -> Lookup<Option<Snapshot>> {
    map.get(&section(project, Part::Snapshots), &named(BY_NAME, name))
}

pub(super) fn cited(
    map: &mut Reader<impl Fetch>,
    project: ProjectId,
    name: &str,
    folder: &str,
) -> Lookup<Found> {
    map.get(&section(project, Part::Snapshots), &cited_key(name, folder.as_bytes())).map(Found::Cited)
}

pub(super) fn page(
    map: &mut Reader<impl Fetch>,
    project: ProjectId,
    from: &str,
    limit: u32,
) -> Lookup<Found> {
    let (mut snapshots, mut cursor) = (Vec::new(), map.section(&section(project, Part::Snapshots))?);
    let mut item = cursor.seek(map, &named(BY_NAME, from))?;
    while let Some(entry) = item.filter(|item| item.key().first() == Some(&BY_NAME)) {
        let snapshot: Snapshot = entry.decode()?;
        if is_full(map, snapshots.len(), limit) {
            return Ok(Found::Snapshots { snapshots, next: Some(snapshot.id.name) });
        }
        snapshots.push(snapshot);
        item = cursor.next(map)?;
    }
    Ok(Found::Snapshots { snapshots, next: None })
}
