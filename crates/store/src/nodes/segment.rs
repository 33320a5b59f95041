//! A segment is a file of one ring's nodes, end to end. It is only appended to, and only by the process that
//! made it. Once it is synced for the last time, a table of its nodes is written beside it.
//!
//! ```text
//! segment = (size:u32 tag:u64 node | size:u32 "keelcert" certificate)*
//! table   = checksum:[u8; 32] length:u32 newest:u64 count:u32 (tag:u64 offset:u32 size:u32)*
//! ```
//!
//! A table only spares a restart from reading the whole segment. It can be rebuilt, so it is never synced.
//!
//! A server never reads the certificates. They prove the states of a backup whose list of checkpoints was copied at another time.

use std::cmp::Ordering;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::map::Node;
use keel_proof::{Certificate, Hash, encode};

use crate::device::{self, Device};

const FRAME_BYTES: usize = 12;

/// The first 8 bytes of a node's hash. Two nodes may share a tag, so a tag only says where to look.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tag(pub [u8; 8]);

/// The order of the bytes, without a call to `memcmp`.
impl Ord for Tag {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        u64::from_be_bytes(self.0).cmp(&u64::from_be_bytes(other.0))
    }
}

impl PartialOrd for Tag {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Where one node is in a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Label {
    pub tag: Tag,
    /// The offset of the node's own bytes, after its size and tag.
    pub offset: u32,
    pub size: u32,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Table {
    pub length: u32,
    /// The highest serial number of any node in the segment.
    pub newest: u64,
    pub labels: Vec<Label>,
    /// Whether some of the segment could not be read. Such a table is never stored, since the error may pass.
    #[borsh(skip)]
    pub is_partial: bool,
}

pub struct Writer {
    pub number: u32,
    pub table: Table,
    path: PathBuf,
    file: File,
    is_synced: bool,
    /// How a write or a sync failed. Several threads share a writer, and a second sync would report success for
    /// the bytes that the first one lost.
    failure: Option<io::ErrorKind>,
}

impl Tag {
    pub const CERTIFICATE: Self = Self(*b"keelcert");

    pub fn of(hash: &Hash) -> Self {
        Self(*hash.0.first_chunk().expect("a hash has eight bytes"))
    }
}

impl Label {
    /// `None` if the node is damaged.
    pub fn decode(self, bytes: Vec<u8>) -> Option<Node> {
        Node::decode(bytes.into()).ok().filter(|node| Tag::of(&node.hash()) == self.tag)
    }
}

impl Table {
    /// The table of a segment that is no longer written to. If the table is missing or damaged, it is rebuilt from
    /// the segment's intact nodes.
    pub fn of(segment: &Path, device: Device) -> io::Result<Self> {
        let stored = fs::read(table_path(segment)).unwrap_or_default();
        let checked = stored.split_first_chunk().filter(|(sum, rest)| Hash::of_bytes(rest).0 == **sum);
        if let Some(table) = checked.and_then(|(_, rest)| borsh::from_slice(rest).ok()) {
            return Ok(table);
        }
        let (bytes, first_bad) =
            device::read_around_damage(&device.open_as_stored(segment)?, 0..u32::MAX.into())?;
        let table = Self { is_partial: first_bad.is_some(), ..Self::scan(&bytes) };
        if !table.is_partial {
            table.store(segment);
        }
        Ok(table)
    }

    fn scan(segment: &[u8]) -> Self {
        let mut table = Self { length: segment.len() as u32, ..Self::default() };
        for (label, bytes) in frames(segment) {
            if let Some(node) = label.decode(bytes.to_vec()) {
                table.add(label, &node);
            }
        }
        table
    }

    fn add(&mut self, label: Label, node: &Node) {
        self.newest = self.newest.max(node.serial());
        self.labels.push(label);
    }

    fn store(&self, segment: &Path) {
        let bytes = encode(self);
        if let Err(error) = fs::write(table_path(segment), [&Hash::of_bytes(&bytes).0[..], &bytes].concat()) {
            tracing::warn!("cannot write the table of {}: {error}", segment.display());
        }
    }
}

impl Writer {
    pub fn create(folder: &Path, number: u32, device: Device) -> io::Result<Self> {
        let path = device::numbered(folder, number.into());
        remove_table(&path)?;
        let file = File::create_new(&path)?;
        device.sync_folder(folder)?;
        Ok(Self { number, table: Table::default(), path, file, is_synced: true, failure: None })
    }

    /// The nodes can be read at once.
    pub fn append(&mut self, nodes: &[&Node]) -> io::Result<&[Label]> {
        let before = self.table.labels.len();
        let mut frames = Vec::with_capacity(nodes.iter().map(|node| FRAME_BYTES + node.bytes().len()).sum());
        for node in nodes {
            let (tag, size) = (Tag::of(&node.hash()), node.bytes().len() as u32);
            (size, tag).serialize(&mut frames)?;
            self.table.add(Label { tag, offset: self.table.length + frames.len() as u32, size }, node);
            frames.extend_from_slice(node.bytes());
        }
        self.table.length += frames.len() as u32;
        self.is_synced = false;
        self.unless_failed(|mut file| file.write_all(&frames))?;
        Ok(&self.table.labels[before..])
    }

    pub fn append_certificate(&mut self, certificate: &Certificate) -> io::Result<()> {
        let bytes = encode(certificate);
        let frame = [encode(&(bytes.len() as u32, Tag::CERTIFICATE)), bytes].concat();
        self.table.length += frame.len() as u32;
        self.is_synced = false;
        self.unless_failed(|mut file| file.write_all(&frame))
    }

    pub fn sync(&mut self, device: Device) -> io::Result<()> {
        if !self.is_synced {
            self.unless_failed(|file| device.sync(file))?;
            self.is_synced = true;
        }
        Ok(())
    }

    pub fn close(&mut self, device: Device) -> io::Result<()> {
        self.sync(device).map(|()| self.table.store(&self.path))
    }

    fn unless_failed(&mut self, change: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        match self.failure {
            Some(kind) => Err(kind.into()),
            None => change(&self.file).inspect_err(|error| self.failure = Some(error.kind())),
        }
    }
}

/// What a segment holds, unchecked, up to the first size that is damaged.
pub fn frames(segment: &[u8]) -> impl Iterator<Item = (Label, &[u8])> {
    let mut rest = segment;
    std::iter::from_fn(move || {
        let (size, tag) = <(u32, Tag)>::deserialize(&mut rest).ok().filter(|(size, _)| *size > 0)?;
        let label = Label { tag, offset: (segment.len() - rest.len()) as u32, size };
        Some((label, rest.split_off(..size as usize)?))
    })
}

pub fn remove(segment: &Path) -> io::Result<()> {
    remove_table(segment).and_then(|()| fs::remove_file(segment))
}

fn remove_table(segment: &Path) -> io::Result<()> {
    match fs::remove_file(table_path(segment)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

fn table_path(segment: &Path) -> PathBuf {
    segment.with_extension("table")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_segment_that_failed_once_is_never_reported_as_synced() {
        let folder = tempfile::tempdir().unwrap();
        let mut writer = Writer::create(folder.path(), 1, Device::default()).unwrap();
        writer.append(&[&Node::decode(vec![0, 5, 0, 0, 0, 0, 0, 0, 0, 0].into()).unwrap()]).unwrap();
        let working = std::mem::replace(&mut writer.file, File::open("/dev/null").unwrap());
        assert!(writer.sync(Device::default()).is_err());
        writer.file = working;
        assert!(writer.close(Device::default()).is_err() && !table_path(&writer.path).exists());
    }

    /// These bytes are stored. If they must change, raise the data folder's format too.
    #[test]
    fn the_bytes_of_a_segment_and_of_its_table() {
        let (folder, bytes) = (tempfile::tempdir().unwrap(), [0, 5, 0, 0, 0, 0, 0, 0, 0, 0]);
        let node = Node::decode(bytes.to_vec().into()).unwrap();
        let mut writer = Writer::create(folder.path(), 1, Device::default()).unwrap();
        writer.append(&[&node]).unwrap();
        writer.close(Device::default()).unwrap();
        let [segment, table] =
            ["0000000001", "0000000001.table"].map(|name| fs::read(folder.path().join(name)).unwrap());
        let tag = Tag::of(&node.hash());
        assert_eq!(segment, encode(&(10u32, tag, bytes)));
        assert_eq!(table[32..], encode(&(22u32, 5u64, 1u32, tag, 12u32, 10u32)));
        assert_eq!(table[32..], encode(&Table::scan(&segment)));
    }
}
