//! Reads a data folder that no server is using, and changes nothing in it.
//!
//! The folder may be a backup whose files were copied at different times. So nothing here relies on one file agreeing with
//! another: chunks and nodes are found by reading the packs and segments, and each is checked against its hash.

mod export;
mod places;

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use keel_machine::{Disk, Fallback, Kept};
use keel_proof::content::ChunkId;
use keel_proof::map::{MissingNode, Node, NodeSource};
use keel_proof::{Blob, Certificate, Hash, PublicKey, RingId};

use crate::checkpoint_file::CheckpointFile;
use crate::device::{self, Device};
use crate::index::{Index, Table};
use crate::nodes::segment::{self, Tag};
use crate::owner::owners_of;
use crate::{Checkpoint, Error, chunks, content_folders, format, log};
use places::Places;

pub use export::{Counts, Export, Wanted};

const INDEX_MEMORY: u64 = 64 << 20;
const CACHED_NODES: usize = 4096;

/// What is left in a data folder. Its checkpoints, certificates and records are yet to be verified.
pub struct Remains {
    /// The id of the cluster that the folder says it belongs to.
    pub cluster: Option<String>,
    pub server: Option<PublicKey>,
    pub checkpoints: BTreeMap<RingId, Checkpoint>,
    /// Those of earlier and later checkpoints, which stand among each ring's nodes from format 11 on.
    pub certificates: BTreeMap<RingId, Vec<Certificate>>,
    /// The vote log.
    pub records: Vec<Blob>,
    /// What could not be read, in words.
    pub troubles: Vec<String>,
    fallbacks: Vec<Fallback>,
    /// The chunks that only the vote log has.
    logged: BTreeMap<Hash, Blob>,
    chunks: Places,
    nodes: Arc<Nodes>,
    /// Keeps a server from starting in the folder.
    _lock: Option<File>,
}

/// The nodes of all rings together, since a child ring may have left some of its own with its parent.
struct Nodes {
    places: Places,
    cache: quick_cache::sync::Cache<Hash, Arc<Node>>,
}

impl Remains {
    /// `content` names content folders that are no longer where the data folder last found them. The index is opened
    /// in a copy under `scratch`, since its library writes to whatever it opens.
    pub fn open(data: &Path, content: &[PathBuf], scratch: &Path) -> Result<Self, Error> {
        let at = |error| Error::at(data, error);
        format::check(data, keel_proof::Ruleset::NEWEST).map_err(at)?;
        let _lock = device::if_found(File::open(data.join("lock"))).map_err(at)?;
        if let Some(Err(TryLockError::WouldBlock)) = _lock.as_ref().map(File::try_lock_shared) {
            return Err(Error::InUse(data.into()));
        }
        let mut troubles = Troubles::default();
        let server = owners_of(data, "server").map_err(at)?.pop().and_then(|it| it.parse().ok());
        let logged = troubles.past(&data.join("log"), read_log(data, server));
        let (mut checkpoints, mut fallbacks) = troubles.past(&data.join("index"), read_index(data, scratch));
        fallbacks.extend(troubles.past(data, crate::fallbacks::copied_in(data)));
        fallbacks.sort_by_cached_key(Fallback::id);
        fallbacks.dedup_by_key(|it| it.id());
        let stored = CheckpointFile::new(data, Device::default()).read();
        checkpoints.extend(troubles.past(data, stored).unwrap_or_default().checkpoints);

        let mut folders = troubles.past(data, content_folders::recorded(data));
        let expected = if content.is_empty() { &folders } else { content };
        for folder in expected.iter().filter(|it| !it.join("packs").is_dir()) {
            troubles.0.push(format!("the content folder {} has no packs", folder.display()));
        }
        folders.extend_from_slice(content);
        let packs =
            folders.iter().map(|it| it.join("packs")).chain(["packs", "cache"].map(|it| data.join(it)));
        let chunks = find_chunks(packs, &mut troubles);
        let (places, certificates) = find_nodes(&data.join("nodes"), &mut troubles);
        Ok(Self {
            cluster: owners_of(data, "cluster").map_err(at)?.pop(),
            server,
            checkpoints,
            certificates,
            records: logged.records,
            troubles: troubles.0,
            fallbacks,
            logged: logged.chunks.into_iter().map(|(id, bytes)| (id.hash, bytes)).collect(),
            chunks,
            nodes: Arc::new(Nodes { places, cache: quick_cache::sync::Cache::new(CACHED_NODES) }),
            _lock,
        })
    }
}

#[derive(Default)]
struct Troubles(Vec<String>);

impl Troubles {
    /// Goes on without what cannot be read.
    fn past<T: Default>(&mut self, path: &Path, read: io::Result<T>) -> T {
        read.unwrap_or_else(|why| {
            self.0.push(format!("cannot read {}: {why}", path.display()));
            T::default()
        })
    }

    fn numbers_in(&mut self, folder: &Path) -> Vec<u64> {
        self.past(folder, device::if_found(device::numbers_in(folder))).unwrap_or_default()
    }
}

/// A secondary has none.
fn read_log(data: &Path, server: Option<PublicKey>) -> io::Result<log::Contents> {
    if !data.join("log").is_dir() && !data.join("checkpoints").exists() {
        return Ok(log::Contents::default());
    }
    let server = server.ok_or_else(|| io::Error::other("no file `server-KEY` says whose it is"))?;
    let found = log::scan(&log::Folder::existing(data.join("log"), server))?.map_err(io::Error::other)?;
    if found.contents.records.is_empty() {
        return Err(io::Error::other("it is empty"));
    }
    Ok(found.contents)
}

fn read_index(data: &Path, scratch: &Path) -> io::Result<(BTreeMap<RingId, Checkpoint>, Vec<Fallback>)> {
    let scratch = tempfile::tempdir_in(scratch)?;
    let copy = scratch.path().join("index");
    copy_folder(&data.join("index"), &copy)?;
    let index = Index::open(copy, Device::default(), INDEX_MEMORY)?;
    let fallbacks = index.intact::<Hash, Fallback>(Table::Fallbacks)?;
    Ok((index.intact(Table::Checkpoints)?, fallbacks.into_values().collect()))
}

/// The copies can be written to, even if a backup's files cannot.
fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let copy = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &copy)?;
        } else {
            io::copy(&mut File::open(entry.path())?, &mut File::create(copy)?)?;
        }
    }
    Ok(())
}

fn find_chunks(folders: impl Iterator<Item = PathBuf>, troubles: &mut Troubles) -> Places {
    let mut places = Places::default();
    for folder in folders {
        for number in troubles.numbers_in(&folder) {
            let pack = device::numbered(&folder, number);
            places.begin_file(&pack);
            let read = chunks::each_label(&pack, |id, it| {
                places.add(Tag::of(&id.hash), it.content().start, it.size)
            });
            troubles.past(&pack, read);
        }
    }
    places.sorted()
}

fn find_nodes(folder: &Path, troubles: &mut Troubles) -> (Places, BTreeMap<RingId, Vec<Certificate>>) {
    let mut places = Places::default();
    let mut certificates = BTreeMap::<_, Vec<_>>::new();
    for ring in troubles.numbers_in(folder) {
        let archive = device::numbered(folder, ring);
        for number in troubles.numbers_in(&archive) {
            let path = device::numbered(&archive, number);
            let read = File::open(&path).and_then(|it| device::read_around_damage(&it, 0..u32::MAX.into()));
            let (bytes, _) = troubles.past(&path, read);
            places.begin_file(&path);
            for (label, bytes) in segment::frames(&bytes) {
                if label.tag == Tag::CERTIFICATE {
                    certificates.entry(RingId(ring)).or_default().extend(borsh::from_slice(bytes).ok());
                } else {
                    places.add(label.tag, label.offset.into(), label.size);
                }
            }
        }
    }
    (places.sorted(), certificates)
}

impl NodeSource for Nodes {
    fn node(&self, hash: &Hash) -> Result<Arc<Node>, MissingNode> {
        self.cache.get_or_insert_with(hash, || {
            let mut copies = self.places.read(hash).filter_map(|bytes| Node::decode(bytes).ok());
            copies.find(|node| node.hash() == *hash).map(Arc::new).ok_or(MissingNode(*hash))
        })
    }
}

impl Disk for Remains {
    fn nodes(&self, _: RingId) -> Arc<dyn NodeSource> {
        self.nodes.clone()
    }

    fn chunk(&self, ChunkId { hash, .. }: &ChunkId) -> Option<Blob> {
        let mut copies = self.logged.get(hash).cloned().into_iter().chain(self.chunks.read(hash));
        copies.find(|bytes| Hash::of_bytes(bytes) == *hash)
    }

    /// A chunk that has been discarded keeps its label, so only its bytes can tell.
    fn kept(&self, id: &ChunkId) -> Option<Kept> {
        self.chunk(id).map(|bytes| Kept::new(bytes.len() as u64, None))
    }

    fn kept_after(&self, _: Option<ChunkId>, _: usize) -> Vec<(ChunkId, Kept)> {
        Vec::new()
    }

    fn nearly_full(&self) -> bool {
        false
    }
}
