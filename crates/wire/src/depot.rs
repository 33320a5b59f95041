//! Messages to the part of a primary that takes in large content and gives receipts for it.

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::content::ChunkId;
use keel_proof::{Blob, Pass, RingId};

use crate::Tag;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToDepot {
    Put { tag: Tag, pass: Pass, ring: RingId, chunk: ChunkId, bytes: Blob },
}
