//! A ring's history is a chain of blocks. A block is a batch of requests, with the header that results from executing
//! it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ClusterId, Committee, Entry, Epoch, Hash, Height, KeyRange, Position, RingId, Time, View, VoteTarget,
};
use crate::{Era, Ruleset, Tail, Term, extension};

/// A block's header. It names its parent, its batch and the state after that batch, and it is what members vote on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub cluster: ClusterId,
    pub ring: RingId,
    pub range: KeyRange,
    pub epoch: Epoch,
    pub height: Height,
    pub parent: Hash,
    pub time: Time,
    pub batch: Hash,
    /// The root of the ring's Merkle map after the batch.
    pub root: Hash,
    /// Set on the last header of an epoch: the [`Header::digest_of_successors`] of what follows it.
    pub handover: Option<Hash>,
    /// The ruleset and the era are those of the epoch's committee.
    pub ruleset: Ruleset,
    pub era: Era,
    pub term: Term,
    /// How many updates of files the ring has applied, including those before a split. The difference between two
    /// certified headers proves the ring's load.
    pub updates: u64,
    pub tail: Tail,
}

impl BorshSerialize for Header {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            cluster,
            ring,
            range,
            epoch,
            height,
            parent,
            time,
            batch,
            root,
            handover,
            ruleset,
            era,
            term,
            updates,
            tail,
        } = self;
        (cluster, ring, range, epoch, height, parent, time, batch, root).serialize(writer)?;
        extension::write_with_tail(handover, (*ruleset, *era, *term), tail, writer)?;
        updates.serialize(writer)
    }
}

impl BorshDeserialize for Header {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (cluster, ring, range, epoch, height, parent, time, batch, root) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (handover, (ruleset, era, term), tail) = extension::read_with_tail(reader)?;
        let updates = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            cluster,
            ring,
            range,
            epoch,
            height,
            parent,
            time,
            batch,
            root,
            handover,
            ruleset,
            era,
            term,
            updates,
            tail,
        })
    }
}

/// The requests of one block, in the order in which they apply.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// The view in which the batch was first proposed.
    pub view: View,
    pub entries: Vec<Entry>,
}

/// A header with its batch. Content is not part of a block: the requests name it by hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub header: Header,
    pub batch: Batch,
}

impl Header {
    pub fn hash(&self) -> Hash {
        Hash::of("keel/head/1", self)
    }

    pub fn vote_target(&self, view: View) -> VoteTarget {
        VoteTarget { position: Position { view, height: self.height }, header: self.hash() }
    }

    /// The hash by which a handover names the next committees: one for a change of members or keys, and two for a
    /// split.
    pub fn digest_of_successors(successors: &[Committee]) -> Hash {
        Hash::of("keel/successors/1", successors)
    }
}

impl Block {
    /// About the memory that the decoded block takes. A small save takes four times its encoding, mostly for the tree
    /// that holds its labels. The block's own overhead counts as four entries.
    pub fn memory_bytes(&self) -> usize {
        const ENTRY_BYTES: usize = 1024;
        self.held_bytes() + ENTRY_BYTES * (4 + self.batch.entries.len())
    }

    /// The encoded size plus an allowance for each label of metadata, which may take ten bytes on the wire and a
    /// hundred in memory.
    pub fn held_bytes(&self) -> usize {
        const LABEL_BYTES: usize = 48;
        let metadata = self.batch.entries.iter().filter_map(|entry| entry.signed.request.metadata());
        let labels: usize = metadata.map(|metadata| metadata.len()).sum();
        borsh::object_length(self).expect("counting bytes cannot fail") + labels * LABEL_BYTES
    }
}

impl Batch {
    pub fn hash(&self) -> Hash {
        Hash::of("keel/batch/1", self)
    }
}
