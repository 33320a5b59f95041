//! The names that a large sync has to judge, oldest first. They wait on disk, with 16 bytes of memory for each.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_client::Timestamp;
use keel_proof::content::Content;
use keel_proof::{Era, Height, Metadata, PublicKey, RequestId, Time, VersionNumber, encode};

use crate::order::Rank;
use crate::{Entry, Remote, Stored};

/// An item's offset has this many bits, and its rank's tie-breaker the others.
const OFFSET_BITS: u32 = 40;

/// One name, as it was listed.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Row {
    pub name: String,
    in_keel: InKeel,
    /// The change time of the local entry, if there is one.
    pub changed: Option<Timestamp>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum InKeel {
    Nothing,
    Implied,
    Stored(Box<Version>),
}

/// A [`Stored`] without its address.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Version {
    number: VersionNumber,
    request: RequestId,
    origin: Option<PublicKey>,
    content: Content,
    stored_in: Era,
    time: Time,
    born: Height,
    metadata: Metadata,
}

/// A file with its logs, or a folder.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Item {
    pub rows: Vec<Row>,
    /// The offset of the item of the folder that holds it.
    pub folder: Option<u64>,
}

pub struct Queue {
    file: BufWriter<File>,
    bytes: u64,
    /// Once it is sorted, the next is last.
    waiting: Vec<Spot>,
    /// The items that may be the same on both sides. They wait only once they are found to differ.
    unread: Vec<Spot>,
}

/// An item's time, and then its tie-breaker and offset.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Spot(u64, u64);

/// What is known of an item before its bytes are read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Likeness {
    MayBeSame,
    Differs,
}

impl Row {
    pub fn new(name: String, in_keel: Option<Entry>, local: Option<&Entry>) -> Self {
        let in_keel = match in_keel {
            Some(Entry::Keel(Stored {
                number,
                request,
                origin,
                content,
                stored_in,
                time,
                born,
                metadata,
                ..
            })) => InKeel::Stored(Box::new(Version {
                number,
                request,
                origin,
                content,
                stored_in,
                time,
                born,
                metadata,
            })),
            Some(_) => InKeel::Implied,
            None => InKeel::Nothing,
        };
        Self { name, in_keel, changed: local.and_then(Entry::changed) }
    }

    pub fn version(&self) -> Option<VersionNumber> {
        if let InKeel::Stored(version) = &self.in_keel { Some(version.number) } else { None }
    }

    pub fn into_entry(self, top: &Remote) -> Option<(String, Entry)> {
        let entry = match self.in_keel {
            InKeel::Nothing => return None,
            InKeel::Implied => Entry::Implied,
            InKeel::Stored(version) => {
                let Version { number, request, origin, content, stored_in, time, born, metadata } = *version;
                let file = top.join(&self.name);
                let (key, address) = (file.key(), file.address);
                Entry::Keel(Stored {
                    address,
                    key,
                    number,
                    request,
                    origin,
                    content,
                    stored_in,
                    time,
                    born,
                    metadata,
                })
            }
        };
        Some((self.name, entry))
    }
}

impl Queue {
    pub fn new(file: File) -> Self {
        Self { file: BufWriter::new(file), bytes: 0, waiting: Vec::new(), unread: Vec::new() }
    }

    /// Returns the item's offset. It does not wait for a step until it is [entered](Self::enter).
    pub fn write(&mut self, item: &Item) -> io::Result<u64> {
        let (offset, bytes) = (self.bytes, encode(&encode(item)));
        self.file.write_all(&bytes)?;
        self.bytes += bytes.len() as u64;
        Ok(offset)
    }

    pub fn enter(&mut self, offset: u64, rank: Rank, likeness: Likeness) {
        let tie = u64::from(rank.tie).min(u64::MAX >> OFFSET_BITS);
        let spot = Spot(rank.time, tie << OFFSET_BITS | offset);
        match likeness {
            Likeness::MayBeSame => self.unread.push(spot),
            Likeness::Differs => self.waiting.push(spot),
        }
    }

    /// Has these items wait, which were [unread](Self::pop_unread).
    pub fn enter_again(&mut self, spots: impl Iterator<Item = Spot>) {
        self.waiting.extend(spots);
        if self.unread.is_empty() {
            self.sort();
        }
    }

    pub fn close(&mut self) -> io::Result<()> {
        self.sort();
        self.file.flush()
    }

    fn sort(&mut self) {
        self.waiting.sort_unstable_by(|one, other| other.cmp(one));
        self.waiting.shrink_to_fit();
        self.unread.shrink_to_fit();
    }

    pub fn len(&self) -> usize {
        self.waiting.len() + self.unread.len()
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    pub fn pop_unread(&mut self) -> io::Result<Option<(Spot, Item)>> {
        self.unread.pop().map(|spot| Ok((spot, self.read_at(spot)?))).transpose()
    }

    /// The oldest that waits, and after those any that is unread.
    pub fn pop(&mut self) -> io::Result<Option<Item>> {
        self.waiting.pop().or_else(|| self.unread.pop()).map(|spot| self.read_at(spot)).transpose()
    }

    fn read_at(&self, Spot(_, place): Spot) -> io::Result<Item> {
        self.read(place & ((1 << OFFSET_BITS) - 1))
    }

    pub fn read(&self, offset: u64) -> io::Result<Item> {
        let mut length = [0; size_of::<u32>()];
        self.file.get_ref().read_exact_at(&mut length, offset)?;
        let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
        self.file.get_ref().read_exact_at(&mut bytes, offset + length.len() as u64)?;
        borsh::from_slice(&bytes)
    }
}
