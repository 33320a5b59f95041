//! What the syncs between two folders have copied, kept in the user's profile.
//!
//! The record may lag behind the folders, as when a sync is killed: the next sync then finds the same bytes
//! on both sides, or at worst reports a conflict. It must never run ahead of them, or a sync would take an
//! old file for a new edit. So a copy is noted only when it is done, and written only when it is durable.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::content::Content;
use keel_proof::{Hash, encode};

use crate::commands::user::address::Place;
use crate::commands::user::exit::note;
use crate::commands::user::folder::{State, folders_above};
use crate::commands::user::user_ctx::UserCtx;

/// The records' folder in the profile. A record's name is hashed with `NAME_DOMAIN`, which changes with the format,
/// so a record in another format is not found.
const FOLDER: &str = "syncs";
const NAME_DOMAIN: &str = "sync record 2";

const MACHINE_ID: &str = "/etc/machine-id";
/// The `statfs` types of ext2 to ext4, XFS, Btrfs, ZFS, F2FS, tmpfs and overlayfs. Any other may be shared between
/// machines.
const LOCAL_FILE_SYSTEMS: [u32; 7] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0x2fc1_2fc1, 0xf2f5_2010, 0x0102_1994, 0x794c_7630];

/// What the two sides held under one name when they last agreed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Agreed {
    pub source: State,
    pub destination: State,
}

/// The file is a series of these, each with its checksum.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Changes {
    /// Names with the states of the two sides, or `None` for a name that is forgotten.
    names: BTreeMap<String, Option<[State; 2]>>,
    /// Every content that a name has had before its present one, as digests of the name with the size, and of the
    /// content. They outlive the name, since a backup may be of any age. The marks of [`Record::doubt`] are here too.
    former: BTreeSet<(u64, u64)>,
}

/// One record serves both directions. It is locked for as long as it is open.
pub struct Record {
    path: PathBuf,
    _lock: File,
    /// Whether the source is the second of each pair of states.
    is_reversed: bool,
    /// A local destination, whose folders must be synced before a copy into them is written here.
    local_destination: Option<PathBuf>,
    written: Changes,
    unwritten: Changes,
    /// Whether the file is missing, has a damaged end, or is mostly outdated.
    needs_rewrite: bool,
}

impl Record {
    /// Waits until no other sync of this profile is at work on these two folders.
    pub async fn open(user_ctx: &UserCtx, source: &Place, destination: &Place) -> Result<Self> {
        let mut sides = [identity(user_ctx, source).await?, identity(user_ctx, destination).await?];
        let is_reversed = sides[0] > sides[1];
        sides.sort();
        let path = user_ctx.profile.folder().join(FOLDER).join(Hash::of(NAME_DOMAIN, &sides).to_string());
        let local_destination = if let Place::Local(top) = destination { Some(top.clone()) } else { None };
        let record = Self::load(path.clone(), is_reversed, local_destination);
        record.with_context(|| format!("cannot use {}", path.display()))
    }

    fn load(path: PathBuf, is_reversed: bool, local_destination: Option<PathBuf>) -> io::Result<Self> {
        fs::create_dir_all(path.with_file_name(""))?;
        let lock = File::create(path.with_extension("lock"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                note!("keel: waiting for another sync of these folders");
                lock.lock()?;
            }
            locked => locked?,
        }
        let is_missing = !path.try_exists()?;
        let bytes = if is_missing { Vec::new() } else { fs::read(&path)? };
        let (mut rest, mut written, mut count) = (&bytes[..], Changes::default(), 0);
        while let Some((changes, after)) = decode(rest) {
            (count, rest) = (count + changes.names.len(), after);
            written.extend(&changes);
        }
        written.names.retain(|_, states| states.is_some());
        Ok(Self {
            path,
            _lock: lock,
            is_reversed,
            local_destination,
            needs_rewrite: is_missing || !rest.is_empty() || count > 2 * written.names.len(),
            written,
            unwritten: Changes::default(),
        })
    }

    /// Whether this name has had a content of this size before its present one. If not, its file need not be read.
    pub fn had_size(&self, name: &str, size: u64) -> bool {
        let sized = digest(&(name, size));
        self.written.former.range((sized, 0)..=(sized, u64::MAX)).next().is_some()
    }

    /// Whether this name has had this content before its present one.
    pub fn had(&self, name: &str, content: Content) -> bool {
        self.written.former.contains(&former(name, content))
    }

    /// Notes that the source has gone back in this name. That holds until the two sides agree on it anew.
    pub fn doubt(&mut self, name: &str) {
        let mark = self.mark_of_doubt(name).filter(|mark| !self.written.former.contains(mark));
        self.unwritten.former.extend(mark);
    }

    pub fn is_doubted(&self, name: &str) -> bool {
        self.mark_of_doubt(name).is_some_and(|mark| self.written.former.contains(&mark))
    }

    fn mark_of_doubt(&self, name: &str) -> Option<(u64, u64)> {
        Some((digest(&(name, self.is_reversed)), digest(self.written.names.get(name)?)))
    }

    pub fn get(&self, name: &str) -> Option<Agreed> {
        let [source, destination] = self.orient((*self.written.names.get(name)?)?);
        Some(Agreed { source, destination })
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.written.names.keys()
    }

    /// Notes what the two sides now hold under this name. `None` forgets the name.
    pub fn note(&mut self, name: &str, agreed: Option<Agreed>) {
        let contents = |agreed: Option<Agreed>| {
            agreed.into_iter().flat_map(|agreed| [agreed.source.content, agreed.destination.content])
        };
        let replaced = contents(self.get(name)).filter(|old| contents(agreed).all(|new| new != *old));
        self.unwritten.former.extend(replaced.map(|content| former(name, content)));
        if self.get(name) != agreed || self.unwritten.names.contains_key(name) {
            let states = agreed.map(|agreed| self.orient([agreed.source, agreed.destination]));
            self.unwritten.names.insert(name.into(), states);
        }
    }

    /// Makes what was noted durable.
    pub fn flush(&mut self) -> Result<()> {
        let flushed = self.sync_destination().and_then(|()| self.write());
        flushed.with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn sync_destination(&self) -> io::Result<()> {
        let Some(top) = &self.local_destination else { return Ok(()) };
        let parents = self.unwritten.names.keys().map(|name| folders_above(name).last().unwrap_or_default());
        for parent in parents.collect::<BTreeSet<_>>() {
            // A folder that has been removed since has nothing left to sync. The dot rules out a pipe.
            if let Ok(folder) = File::open(top.join(parent).join(".")) {
                folder.sync_all().or_else(ignore_unsupported)?;
            }
        }
        Ok(())
    }

    fn write(&mut self) -> io::Result<()> {
        self.written.extend(&self.unwritten);
        // After a write that fails part way, nothing may be appended.
        if std::mem::replace(&mut self.needs_rewrite, true) {
            let draft = self.path.with_extension("new");
            append(File::create(&draft)?, &self.written)?;
            fs::rename(draft, &self.path)?;
            File::open(self.path.with_file_name(""))?.sync_all()?;
        } else if !(self.unwritten.names.is_empty() && self.unwritten.former.is_empty()) {
            append(File::options().append(true).open(&self.path)?, &self.unwritten)?;
        }
        self.needs_rewrite = false;
        self.unwritten = Changes::default();
        Ok(())
    }

    fn orient(&self, [first, second]: [State; 2]) -> [State; 2] {
        if self.is_reversed { [second, first] } else { [first, second] }
    }
}

impl Changes {
    fn extend(&mut self, later: &Self) {
        self.names.extend(later.names.clone());
        self.former.extend(&later.former);
    }
}

fn former(name: &str, content: Content) -> (u64, u64) {
    (digest(&(name, content.size)), digest(&content))
}

/// A short hash. A collision at worst makes a sync report a conflict.
fn digest(value: &impl BorshSerialize) -> u64 {
    u64::from_le_bytes(*Hash::of(NAME_DOMAIN, value).0.first_chunk().expect("a hash has eight bytes"))
}

fn append(mut file: File, changes: &Changes) -> io::Result<()> {
    let body = encode(changes);
    file.write_all(&encode(&(Hash::of_bytes(&body), body)))?;
    file.sync_data()
}

/// The first changes in `bytes`, unless they are torn or damaged, and the bytes after them.
fn decode(mut bytes: &[u8]) -> Option<(Changes, &[u8])> {
    let (checksum, body): (Hash, Vec<u8>) = BorshDeserialize::deserialize(&mut bytes).ok()?;
    let changes = borsh::from_slice(&body).ok().filter(|_| Hash::of_bytes(&body) == checksum)?;
    Some((changes, bytes))
}

/// Some network file systems cannot sync a folder.
fn ignore_unsupported(error: io::Error) -> io::Result<()> {
    match error.kind() {
        io::ErrorKind::InvalidInput | io::ErrorKind::Unsupported => Ok(()),
        _ => Err(error),
    }
}

/// What identifies one side of a sync. It is the same however the folder is spelt, and differs for a new project
/// with an old name.
async fn identity(user_ctx: &UserCtx, place: &Place) -> Result<Vec<u8>> {
    Ok(match place {
        Place::Keel(folder) => encode(&("keel", user_ctx.key(&folder.join("")).await?)),
        Place::Local(top) => local_identity(top, &fs::read(MACHINE_ID).unwrap_or_default())?,
        Place::Standard => unreachable!("a sync is between folders"),
    })
}

/// Machines that share a profile have different folders at one path, unless the path is on a shared file system.
fn local_identity(top: &Path, machine: &[u8]) -> io::Result<Vec<u8>> {
    let top = resolve(&std::path::absolute(top)?);
    let file_system = top.ancestors().find_map(|folder| rustix::fs::statfs(folder).ok());
    let is_local = file_system.is_some_and(|stat| LOCAL_FILE_SYSTEMS.contains(&(stat.f_type as u32)));
    Ok(encode(&("local", is_local.then_some(machine), top.as_os_str().as_encoded_bytes())))
}

/// Resolves the links in as much of an absolute path as exists.
fn resolve(path: &Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| match path.parent().zip(path.file_name()) {
        Some((parent, name)) => resolve(parent).join(name),
        None => path.into(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::user::folder::{Attributes, Kind};

    fn agreed(source: &[u8], destination: &[u8]) -> Option<Agreed> {
        let state = |bytes| State {
            attributes: Attributes::bare(Kind::File),
            content: Content::of_chunk(bytes),
            stamp: None,
            changed: None,
        };
        Some(Agreed { source: state(source), destination: state(destination) })
    }

    #[test]
    fn two_machines_share_a_record_only_of_a_folder_that_they_may_share() {
        let differs = |top: &str| {
            let [here, there] = [b"1", b"2"].map(|machine| local_identity(Path::new(top), machine).unwrap());
            here != there
        };
        // A tmpfs, and a file system that is not known to be local.
        assert_eq!(["/dev/shm/not/made/yet", "/proc"].map(differs), [true, false]);
    }

    #[test]
    fn a_record_that_is_cut_anywhere_keeps_its_earlier_flushes_and_takes_more() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("record");
        let open = |is_reversed| Record::load(path.clone(), is_reversed, None).unwrap();
        let note = |name| {
            let mut record = open(false);
            record.note(name, agreed(b"here", b"there"));
            record.flush().unwrap();
            fs::read(&path).unwrap()
        };
        let (first, both) = (note("a"), note("b"));
        for length in (first.len()..both.len()).step_by(13) {
            fs::write(&path, &both[..length]).unwrap();
            note("c");
            let record = open(true);
            assert_eq!(record.names().collect::<Vec<_>>(), ["a", "c"]);
            assert_eq!(record.get("a"), agreed(b"there", b"here"));
        }
    }
}
