//! What the syncs between two folders have copied, kept in the user's profile.
//!
//! The record may lag behind the folders, as when a sync is killed: the next sync then finds the same bytes
//! on both sides, or at worst reports a conflict. It must never run ahead of them, or a sync would take an
//! old file for a new edit. So a copy is noted only when it is done, and written only when it is durable.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use keel_client::{Draft, Profile};
use keel_proof::{Hash, encode};

use super::Side;
use crate::listing::split;
use crate::local::Disks;
use crate::scope::Scope;
use crate::{State, on_disk, sync_folder};

mod bookmark;
mod holds;
mod index;
mod sent;
mod unmarked;

pub use bookmark::Bookmark;
use holds::Holds;
pub use index::Index;
use sent::Sent;
pub use sent::fetch_of;

/// The records' folder in the profile. A record's name is the hash of its two folders, with `NAME_DOMAIN`.
const FOLDER: &str = "syncs";
const NAME_DOMAIN: &str = "sync record 2";

/// A record begins with `MARK`, and then the number of its format and a line feed.
const MARK: &[u8] = b"keel sync record ";
const FORMAT: &[u8] = b"3\n";

/// How many outdated changes a small record may gather before a running sync writes it anew.
const SPARE_CHANGES: usize = 1000;

const SCAN_BYTES: usize = 256 * 1024;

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

/// After its mark, the file is a series of these, each with its checksum. `None` forgets a name.
type Changes = BTreeMap<String, Option<Noted>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Noted {
    states: [State; 2],
    /// The file system that had the local side.
    disk: Option<u64>,
}

/// One record serves both directions. It is locked for as long as it is open.
pub struct Record {
    path: PathBuf,
    _lock: File,
    /// Whether the source is the second of each pair of states.
    is_reversed: bool,
    /// A local destination, whose folders must be synced before a copy into them is written here.
    local_destination: Option<PathBuf>,
    /// The file systems that the local side is on now.
    pub disks: Disks,
    pub sent: Sent,
    pub holds: Holds,
    written: Changes,
    unwritten: Changes,
    /// How many changes the file has, outdated ones too.
    count: usize,
    /// Whether the file is missing, has a damaged end, or is mostly outdated.
    needs_rewrite: bool,
    /// Whether `written` has all the file's names. Until then the file is only added to.
    is_whole: bool,
}

impl Record {
    /// Waits until no other sync of this profile is at work on these two folders. It has no names until they are read.
    pub async fn open(
        profile: &Profile,
        source: &Side,
        destination: &Side,
        on_wait: impl FnOnce(),
    ) -> Result<Self> {
        let mut sides = [identity(source)?, identity(destination)?];
        let is_reversed = sides[0] > sides[1];
        sides.sort();
        let path = profile.folder().join(FOLDER).join(Hash::of(NAME_DOMAIN, &sides).to_string());
        let local_destination = if let Side::Local(top) = destination { Some(top.clone()) } else { None };
        let open =
            async { Self::unread(path.clone(), lock(&path, on_wait).await?, is_reversed, local_destination) };
        open.await.with_context(|| format!("cannot use {}", path.display()))
    }

    pub fn load(
        path: PathBuf,
        lock: File,
        is_reversed: bool,
        local_destination: Option<PathBuf>,
    ) -> Result<Self> {
        let mut record = Self::unread(path, lock, is_reversed, local_destination)?;
        record.read_whole()?;
        Ok(record)
    }

    fn unread(
        path: PathBuf,
        lock: File,
        is_reversed: bool,
        local_destination: Option<PathBuf>,
    ) -> Result<Self> {
        Ok(Self {
            sent: Sent::beside(&path)?,
            holds: Holds::beside(&path)?,
            path,
            _lock: lock,
            is_reversed,
            local_destination,
            disks: Disks::default(),
            written: Changes::new(),
            unwritten: Changes::new(),
            count: 0,
            needs_rewrite: false,
            is_whole: false,
        })
    }

    pub fn read_all(&mut self) -> Result<()> {
        if self.is_whole {
            return Ok(());
        }
        self.read_whole().with_context(|| format!("cannot use {}", self.path.display()))
    }

    fn read_whole(&mut self) -> io::Result<()> {
        let bytes = if self.path.try_exists()? { fs::read(&self.path)? } else { Vec::new() };
        let (marked, mut written, mut count) = (bytes.strip_prefix(MARK), Changes::new(), 0);
        let later =
            || io::Error::other("a later release of Keel wrote it; use that release, or remove the file");
        let mut rest = marked.map_or(Some(&bytes[..]), |rest| rest.strip_prefix(FORMAT)).ok_or_else(later)?;
        let parse =
            |body: &[u8]| if marked.is_some() { borsh::from_slice(body).ok() } else { unmarked::parse(body) };
        while let Some((changes, after)) = decode(rest, parse) {
            (count, rest) = (count + changes.len(), after);
            written.extend(changes);
        }
        written.retain(|_, noted| noted.is_some());
        self.needs_rewrite = marked.is_none() || !rest.is_empty() || count > 2 * written.len();
        (self.written, self.count, self.is_whole) = (written, count, true);
        Ok(())
    }

    /// Reads only the names that are `wanted`, from a file that is not damaged.
    pub fn read_some(&mut self, wanted: impl Fn(&str) -> bool) -> io::Result<()> {
        let mut written = Changes::new();
        scan(&self.path, |name, noted| {
            if wanted(&name) {
                written.insert(name, noted);
            }
        })?;
        written.retain(|_, noted| noted.is_some());
        (self.written, self.is_whole) = (written, false);
        Ok(())
    }

    /// Shows each change in the file, the oldest first, with the disk of its local side. Nothing is kept.
    pub fn each_change(&self, mut take: impl FnMut(&str, Option<(Agreed, Option<u64>)>)) -> io::Result<()> {
        scan(&self.path, |name, noted| {
            let noted = noted.map(|Noted { states, disk }| {
                let [source, destination] = self.orient(states);
                (Agreed { source, destination }, disk)
            });
            take(&name, noted);
        })
    }

    pub fn get(&self, name: &str) -> Option<Agreed> {
        let [source, destination] = self.orient(self.noted(name)?.states);
        Some(Agreed { source, destination })
    }

    /// The file system that had this name when the two sides last agreed on it.
    pub fn disk(&self, name: &str) -> Option<u64> {
        self.noted(name)?.disk
    }

    fn noted(&self, name: &str) -> Option<Noted> {
        *self.written.get(name)?
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.written.iter().filter(|(_, noted)| noted.is_some()).map(|(name, _)| name)
    }

    pub fn names_in(&self, scope: &Scope) -> impl Iterator<Item = &String> {
        scope.select(&self.written).into_iter().filter(|(_, noted)| noted.is_some()).map(|(name, _)| name)
    }

    /// Notes what the two sides now hold under this name. `None` forgets the name.
    pub fn note(&mut self, name: &str, agreed: Option<Agreed>) {
        self.holds.release(name);
        let states = agreed.map(|agreed| self.orient([agreed.source, agreed.destination]));
        let noted = states.map(|states| Noted { states, disk: self.disks.of(name) });
        if self.noted(name) != noted || self.unwritten.contains_key(name) {
            self.unwritten.insert(name.into(), noted);
        }
    }

    /// Makes what was noted durable.
    pub fn flush(&mut self) -> Result<()> {
        let flushed = self.sync_destination().and_then(|()| self.write());
        flushed.with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Forgets the requests of each name that has got no new state, other than these.
    pub fn forget_requests_but(&mut self, kept: &BTreeSet<String>) -> io::Result<()> {
        let failed =
            self.sent.names().filter(|name| !kept.contains(*name) && !self.unwritten.contains_key(*name));
        let failed = Vec::from_iter(failed.cloned());
        self.sent.settle(failed.iter())
    }

    fn sync_destination(&self) -> io::Result<()> {
        let Some(top) = &self.local_destination else { return Ok(()) };
        let parents = self.unwritten.keys().map(|name| split(name).0);
        parents.collect::<BTreeSet<_>>().into_iter().try_for_each(|parent| sync_folder(&top.join(parent)))
    }

    fn write(&mut self) -> io::Result<()> {
        self.holds.write()?;
        if self.needs_rewrite && !self.is_whole {
            self.read_whole()?;
        }
        self.written.extend(self.unwritten.clone());
        // After a write that fails part way, nothing may be appended.
        if std::mem::replace(&mut self.needs_rewrite, true) {
            self.written.retain(|_, noted| noted.is_some());
            self.count = self.written.len();
            let draft = self.path.with_extension("new");
            let mut file = File::create(&draft)?;
            file.write_all(&[MARK, FORMAT].concat())?;
            append(file, &self.written)?;
            fs::rename(draft, &self.path)?;
            sync_folder(&self.path.with_file_name(""))?;
        } else if !self.unwritten.is_empty() {
            append(File::options().append(true).open(&self.path)?, &self.unwritten)?;
            self.count += self.unwritten.len();
            let forgotten = self.unwritten.iter().filter(|(_, noted)| noted.is_none());
            forgotten.for_each(|(name, _)| _ = self.written.remove(name));
        }
        self.needs_rewrite = self.is_whole && self.count > 2 * self.written.len() + SPARE_CHANGES;
        self.sent.settle(std::mem::take(&mut self.unwritten).keys())
    }

    fn orient(&self, [first, second]: [State; 2]) -> [State; 2] {
        if self.is_reversed { [second, first] } else { [first, second] }
    }
}

/// Locks the record at `path`. On a file system without locks, two syncs may run at once. Each still changes only what
/// it listed, and a record that they tear ends early.
async fn lock(path: &Path, on_wait: impl FnOnce()) -> Result<File> {
    fs::create_dir_all(path.with_file_name(""))?;
    let lock = File::create(path.with_extension("lock"))?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => {
            on_wait();
            on_disk(move || Ok(lock.lock().map(|()| lock)?)).await
        }
        Err(TryLockError::Error(error)) if !Draft::lacks_locks(&error) => Err(error.into()),
        _ => Ok(lock),
    }
}

fn append(mut file: File, changes: &Changes) -> io::Result<()> {
    let body = encode(changes);
    file.write_all(&encode(&(Hash::of_bytes(&body), body)))?;
    file.sync_data()
}

/// Shows each change in a file of the present format. ⚠ Any damage is an error, which voids all that was shown.
fn scan(path: &Path, mut take: impl FnMut(String, Option<Noted>)) -> io::Result<()> {
    let sound_bytes = scan_batches(path, |name, noted, _| take(name, noted))?;
    if sound_bytes == Some(path.metadata()?.len()) { Ok(()) } else { Err(io::ErrorKind::InvalidData.into()) }
}

/// Shows each change with its offset, and returns where the file ends or is damaged. ⚠ What was shown from there on is
/// void. `None` if the file has another format.
fn scan_batches(path: &Path, mut take: impl FnMut(String, Option<Noted>, u64)) -> io::Result<Option<u64>> {
    let mut file = BufReader::new(File::open(path)?);
    let mut mark = Vec::new();
    let mut sound_bytes = (&mut file).take((MARK.len() + FORMAT.len()) as u64).read_to_end(&mut mark)? as u64;
    if mark != [MARK, FORMAT].concat() {
        return Ok(None);
    }
    while !file.fill_buf()?.is_empty() {
        match scan_batch(&mut file, |name, noted, offset| take(name, noted, sound_bytes + offset)) {
            Ok(bytes) => sound_bytes += bytes,
            Err(error) if error.raw_os_error().is_some() => return Err(error),
            Err(_) => break,
        }
    }
    Ok(Some(sound_bytes))
}

/// Returns its length. The offsets count from its start.
fn scan_batch(file: &mut impl Read, mut take: impl FnMut(String, Option<Noted>, u64)) -> io::Result<u64> {
    let (checksum, length) = <(Hash, u32)>::deserialize_reader(file)?;
    let end = size_of::<(Hash, u32)>() as u64 + u64::from(length);
    let hashed = Hashed { source: file.take(length.into()), hasher: blake3::Hasher::new() };
    let mut body = BufReader::with_capacity(SCAN_BYTES.min(length as usize), hashed);
    for _ in 0..u32::deserialize_reader(&mut body)? {
        let offset = end - body.get_ref().source.limit() - body.buffer().len() as u64;
        let (name, noted) = BorshDeserialize::deserialize_reader(&mut body)?;
        take(name, noted, offset);
    }
    if !body.fill_buf()?.is_empty() || body.get_ref().hasher.finalize() != checksum.0 {
        return Err(io::ErrorKind::InvalidData.into());
    }
    Ok(end)
}

struct Hashed<Source> {
    source: Source,
    hasher: blake3::Hasher,
}

impl<Source: Read> Read for Hashed<Source> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.source.read(buffer)?;
        self.hasher.update(&buffer[..length]);
        Ok(length)
    }
}

/// The first changes in `bytes`, unless they are torn or damaged, and the bytes after them.
fn decode(mut bytes: &[u8], parse: impl Fn(&[u8]) -> Option<Changes>) -> Option<(Changes, &[u8])> {
    let (checksum, body): (Hash, Vec<u8>) = BorshDeserialize::deserialize(&mut bytes).ok()?;
    Some((parse(&body).filter(|_| Hash::of_bytes(&body) == checksum)?, bytes))
}

/// What identifies one side of a sync. It is the same however the folder is spelt, and differs for a new project
/// with an old name.
fn identity(side: &Side) -> io::Result<Vec<u8>> {
    match side {
        Side::Keel(folder) => Ok(encode(&("keel", folder.join("").key()))),
        Side::Local(top) => local_identity(top, &fs::read(MACHINE_ID).unwrap_or_default()),
    }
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
    use keel::{Attributes, Kind};
    use keel_proof::content::Content;

    use super::*;

    pub fn load(path: &Path, is_reversed: bool) -> Result<Record> {
        Record::load(path.into(), tempfile::tempfile().unwrap(), is_reversed, None)
    }

    fn agreed(source: &[u8], destination: &[u8]) -> Option<Agreed> {
        let state = |bytes| State {
            stored_in: keel_proof::Era(7),
            attributes: Attributes::bare(Kind::File),
            content: Content::of_chunk(bytes),
            stamp: None,
            version: None,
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
    fn a_record_that_stays_open_does_not_grow_with_names_that_come_and_go() {
        let folder = tempfile::tempdir().unwrap();
        let (path, mut sizes) = (folder.path().join("record"), Vec::new());
        let mut record = load(&path, false).unwrap();
        record.note("stays", agreed(b"here", b"there"));
        for round in 0..12 {
            for agreed in [agreed(b"here", b"there"), None] {
                (0..SPARE_CHANGES / 4).for_each(|index| record.note(&format!("{round:02}/{index}"), agreed));
                record.flush().unwrap();
                sizes.push(fs::metadata(&path).unwrap().len());
            }
        }
        assert!(sizes[12..].iter().max() <= sizes[..12].iter().max());
        assert_eq!(record.written.len(), 1);
        assert_eq!(Vec::from_iter(load(&path, false).unwrap().names()), ["stays"]);
    }

    #[test]
    fn a_record_of_a_later_format_is_refused_and_left_alone() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "keel sync record 30\n").unwrap();
        assert!(load(file.path(), false).is_err_and(|error| error.to_string().contains("a later release")));
    }

    #[test]
    fn a_record_that_is_cut_anywhere_keeps_its_earlier_flushes_and_takes_more() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("record");
        let open = |is_reversed| load(&path, is_reversed).unwrap();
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
