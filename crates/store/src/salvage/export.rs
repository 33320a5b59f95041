//! Writes a state's files into a new folder.
//!
//! ```text
//! latest/PROJECT/PATH   a file's latest version
//! older/PROJECT/PATH    the newest whole version of a file whose latest has no bytes here
//! other/HASH            either of those, if its path cannot be a local file's
//! private/              private versions, with their chunks and keys, as in a folder that is set aside
//! versions.tsv, labels.tsv
//! ```

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use keel_machine::{Disk, Fallback, chunks_of, is_whole};
use keel_proof::content::{ChunkId, Content};
use keel_proof::map::MissingNode;
use keel_proof::state::{Reached, State};
use keel_proof::{Document, Key, KeyRange, ProjectId, SealedKeys, SealedVersion, Version};

use super::Remains;
use crate::plain_copy::{Lists, chunk_name, keys_of, sealed_name, write_content};

/// How many of a file's old versions are searched for one that has its bytes.
const LOOK_BACK: u64 = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wanted {
    All,
    /// Only the older versions of the files whose latest has no bytes.
    Older,
}

/// How many files have been exported.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub latest: u64,
    pub older: u64,
    /// The files whose latest version has no bytes here. [`Wanted::Older`] does not count them.
    pub lacking: u64,
}

pub struct Export<'a> {
    remains: &'a Remains,
    folder: &'a Path,
    /// The folder's name for each project. Any other goes by its id.
    names: &'a BTreeMap<ProjectId, String>,
    wanted: Wanted,
    lists: Lists,
}

impl<'a> Export<'a> {
    /// `folder` must be empty.
    pub fn begin(
        remains: &'a Remains,
        folder: &'a Path,
        names: &'a BTreeMap<ProjectId, String>,
        wanted: Wanted,
    ) -> io::Result<Self> {
        Ok(Self { remains, folder, names, wanted, lists: Lists::create(folder)? })
    }

    /// Exports the files in the range, as far as the state can be read.
    pub fn add(&mut self, state: &State, range: &KeyRange, counts: &mut Counts) -> io::Result<()> {
        let mut older = Vec::new();
        for (key, version) in state.readable_files(range) {
            if self.wanted == Wanted::All && version.content.is_some() {
                if self.write("latest", state, &key, &version)? {
                    counts.latest += 1;
                    continue;
                }
                counts.lacking += 1;
                self.lists.add(&key, &version, "no bytes")?;
            }
            older.extend(self.whole_in_history(state, &key, &version).ok().flatten().map(|it| (key, it)));
        }
        for Fallback { key, version, .. } in
            self.remains.fallbacks.iter().filter(|it| range.contains(&it.key))
        {
            let has_latest = state.latest(key).is_ok_and(|it| it.is_some_and(|it| self.has_whole(key, &it)));
            if !has_latest && state.is_erased(key, version.number) == Ok(false) {
                older.push((key.clone(), version.clone()));
            }
        }
        older.sort_by(|one, other| (&one.0, other.1.number).cmp(&(&other.0, one.1.number)));
        for newest_first in older.chunk_by(|one, other| one.0 == other.0) {
            for (key, version) in newest_first {
                if self.write("older", state, key, version)? {
                    counts.older += 1;
                    break;
                }
            }
        }
        Ok(())
    }

    fn has_whole(&self, key: &Key, version: &Version) -> bool {
        version.content.is_some_and(|it| is_whole(self.remains, key.project, it))
    }

    /// If the file's newest content is missing: the newest version in its history that is whole.
    fn whole_in_history(
        &self,
        state: &State,
        key: &Key,
        latest: &Version,
    ) -> Result<Option<Version>, MissingNode> {
        let changes = state.change();
        let length = changes.history_length(key)?.min(LOOK_BACK) as usize;
        if length == 0 || self.has_whole(key, latest) {
            return Ok(None);
        }
        let after = Reached { path: key.path.clone(), number: latest.number, time: latest.time };
        let history = changes.old_versions(key.project, Some(&after), length)?;
        let mut has_passed_content = latest.content.is_some();
        for (_, version) in history.into_iter().take_while(|(path, _)| *path == key.path) {
            if self.has_whole(key, &version) {
                return Ok(Some(version).filter(|_| has_passed_content));
            }
            has_passed_content |= version.content.is_some();
        }
        Ok(None)
    }

    /// Makes all that has been exported durable.
    pub fn finish(self) -> io::Result<()> {
        let [list, _] = self.lists.finish()?;
        Ok(rustix::fs::syncfs(list)?)
    }

    /// Exports and lists the version, unless some of its bytes are missing.
    fn write(&mut self, tree: &str, state: &State, key: &Key, version: &Version) -> io::Result<bool> {
        let Some(content) = version.content else { return Ok(false) };
        let name = match sealed_name(key, version) {
            Some(name) if is_whole(self.remains, key.project, content) => {
                let sealed = SealedVersion { key: key.clone(), version: version.clone() };
                self.write_private(state, &name, &sealed, content)?;
                Some(Path::new("private").join(name))
            }
            Some(_) => None,
            None => self.write_plain(tree, key, content)?,
        };
        let Some(name) = name else { return Ok(false) };
        self.lists.add(key, version, &name.to_string_lossy().escape_debug().to_string()).map(|()| true)
    }

    /// Returns the file's name.
    fn write_plain(
        &self,
        tree: &str,
        Key { project, path }: &Key,
        content: Content,
    ) -> io::Result<Option<PathBuf>> {
        let draft = self.folder.join("unfinished");
        let read = |hash| Ok(self.remains.chunk(&ChunkId { project: *project, hash }));
        if !write_content(&mut File::create(&draft)?, content, read)? {
            return fs::remove_file(draft).map(|()| None);
        }
        let project = self.names.get(project).cloned().unwrap_or_else(|| project.to_string());
        let name = format!("{tree}/{project}/{path}");
        // ⚠ A path is any user's text. It may also be too long, or be taken by a folder or by another ring's file.
        let marked_folder = name.strip_suffix('/').filter(|_| content.size == 0);
        let is_plain = marked_folder.unwrap_or(&name).split('/').all(|part| !["", ".", ".."].contains(&part));
        if is_plain && marked_folder.is_some() && fs::create_dir_all(self.folder.join(&name)).is_ok() {
            return fs::remove_file(draft).map(|()| Some(name.into()));
        }
        if is_plain && !self.folder.join(&name).exists() && self.rename(&draft, &name).is_ok() {
            return Ok(Some(name.into()));
        }
        let name = format!("other/{}", content.root);
        self.rename(&draft, &name).map(|()| Some(name.into()))
    }

    fn rename(&self, draft: &Path, name: &str) -> io::Result<()> {
        let path = self.folder.join(name);
        fs::create_dir_all(path.parent().unwrap_or(self.folder))?;
        fs::rename(draft, path)
    }

    fn write_private(
        &self,
        state: &State,
        name: &str,
        sealed: &SealedVersion,
        content: Content,
    ) -> io::Result<()> {
        let folder = self.folder.join("private");
        fs::create_dir_all(&folder)?;
        let project = sealed.key.project;
        for id in chunks_of(self.remains, project, content) {
            let bytes =
                self.remains.chunk(&id).ok_or_else(|| io::Error::other("a chunk can no longer be read"))?;
            fs::write(folder.join(chunk_name(id.hash)), &bytes[..])?;
        }
        // Each ring of a split project has a copy of the keyring, and one may lag.
        let keys = keys_of(state, project).0.to_text();
        let path = folder.join(SealedKeys::file_name(project));
        if path.metadata().map_or(0, |it| it.len()) < keys.len() as u64 {
            fs::write(path, keys)?;
        }
        fs::write(folder.join(name), sealed.to_text())
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::Blob;
    use keel_proof::content::split;

    use super::*;

    #[test]
    fn no_path_leaves_the_folder_or_replaces_another_file() {
        let top = tempfile::tempdir().unwrap();
        let [data, out] = ["data", "out"].map(|name| top.path().join(name));
        [&data, &out].into_iter().try_for_each(fs::create_dir).unwrap();
        let remains = Remains::open(&data, &[], &out).unwrap();
        let names = BTreeMap::from([(ProjectId(1), "p".to_owned())]);
        let export = Export::begin(&remains, &out, &names, Wanted::All).unwrap();
        let empty = split(Blob::default()).0;
        let place =
            |path| export.write_plain("latest", &Key::new(ProjectId(1), path), empty).unwrap().unwrap();
        assert_eq!(["a", "d/"].map(place), ["latest/p/a", "latest/p/d/"].map(PathBuf::from));
        for path in ["a", "a/b", "a/", "d", "../../../x", "../../../x/", "/x", "./x", "x\0"] {
            assert!(place(path).starts_with("other"), "{path:?}");
        }
        assert_eq!(fs::read_dir(top.path()).unwrap().count(), 2);
    }
}
