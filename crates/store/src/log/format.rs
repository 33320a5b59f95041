//! The format of a log segment: a header in the first sector, and then groups from the second page on.
//!
//! Each group's checksum also covers the previous group's checksum. So the old contents of a reused file can never
//! be mistaken for a group, and neither can any bytes that a user put in a record.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::content::ChunkId;
use keel_proof::{Blob, Hash, PublicKey, encode};

pub const SECTOR: usize = 512;
pub const PAGE: u64 = 4096;
pub const FIRST_GROUP: u64 = PAGE;

const FORMAT: u32 = 2;
const CHECKSUM: usize = size_of::<Hash>();
/// A group starts with its checksum and its length.
const PREFIX: usize = CHECKSUM + size_of::<u32>();

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub number: u64,
    pub first_record: u64,
    /// The checksum of the previous segment's last group.
    pub chain: Hash,
    /// The groups before this offset are known to have been synced.
    pub synced: u64,
    /// Whether a later segment is known to exist.
    pub continued: bool,
    /// The server that wrote the segment.
    pub owner: Option<PublicKey>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Group {
    /// The number of the first record that is still needed.
    pub floor: u64,
    /// The first record of the oldest group whose chunks are not yet flushed.
    pub unflushed_from: Option<u64>,
    pub chunks: Vec<(ChunkId, Blob)>,
    pub records: Vec<Blob>,
}

impl Header {
    pub fn encode(&self) -> Vec<u8> {
        let mut sector = encode(&(FORMAT, self));
        sector.resize(SECTOR - CHECKSUM, 0);
        sector.extend(Hash::of_bytes(&sector).0);
        sector
    }

    /// `None` if it is damaged. An intact header of another format is an error.
    pub fn decode(segment: &[u8]) -> io::Result<Option<Self>> {
        let Some(sector) = segment.get(..SECTOR) else { return Ok(None) };
        let (mut fields, checksum) = sector.split_at(SECTOR - CHECKSUM);
        if Hash::of_bytes(fields).0 != checksum {
            return Ok(None);
        }
        match u32::deserialize(&mut fields)? {
            FORMAT => Ok(Self::deserialize(&mut fields).ok()),
            other => Err(io::Error::new(
                io::ErrorKind::Unsupported,
                format!("its vote log is in format {other}, and this version of Keel reads format {FORMAT}"),
            )),
        }
    }
}

impl Group {
    /// The first record that recovery needs, for its own sake or for its group's chunks. Segments that end before
    /// it can be dropped.
    pub fn needed_from(&self) -> u64 {
        self.unflushed_from.map_or(self.floor, |unflushed| unflushed.min(self.floor))
    }

    /// The group's bytes and its checksum.
    pub fn encode(&self, previous: Hash) -> (Vec<u8>, Hash) {
        let size = borsh::object_length(self).expect("a group has a size");
        let mut bytes = Vec::with_capacity(PREFIX + size + PAGE as usize);
        bytes.resize(PREFIX, 0);
        self.serialize(&mut bytes).expect("writing to memory cannot fail");
        let length = u32::try_from(bytes.len() - PREFIX).expect("a group is far smaller than 4 GiB");
        let checksum = checksum(previous, &bytes[PREFIX..]);
        bytes[..PREFIX].copy_from_slice(&encode(&(checksum, length)));
        (bytes, checksum)
    }

    /// The group at the start of `bytes`, with its checksum and its size.
    pub fn decode(mut bytes: &[u8], previous: Hash) -> Option<(Self, Hash, u64)> {
        let (claimed, length) = <(Hash, u32)>::deserialize(&mut bytes).ok()?;
        let body = bytes.get(..length as usize).filter(|body| checksum(previous, body) == claimed)?;
        Some((borsh::from_slice(body).ok()?, claimed, (PREFIX + body.len()) as u64))
    }
}

fn checksum(previous: Hash, body: &[u8]) -> Hash {
    Hash(*blake3::keyed_hash(&previous.0, body).as_bytes())
}

/// The name of a new file until it becomes a segment. Segments are numbered from 1.
pub const SCRATCH: u64 = 0;
