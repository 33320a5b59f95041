//! The messages that clients and servers exchange. The network may lose, repeat or reorder any of them.
//!
//! No type here is recursive, so decoding takes memory in proportion to the frame.

pub mod admin;
pub mod depot;
pub mod reply;
pub mod ring;
pub mod tree;

use borsh::{BorshDeserialize, BorshSerialize};

/// Changes with any change to these types. Links between different versions are refused.
pub const VERSION: u16 = 1;

pub const FRAME_BYTES: usize = 8 * 1024 * 1024;

/// Sorted by who handles it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Ring(ring::ToRing),
    Tree(tree::ToTree),
    Depot(depot::ToDepot),
    Reply(Tag, reply::Reply),
}

/// Chosen by a client to match replies to what it asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Tag(pub u64);

/// Each lane is a connection of its own, so that a vote never queues behind content. A reply to a
/// client goes back on the connection that asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Lane {
    Votes,
    Batches,
    Bulk,
}

impl Message {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Ring(message) => message.lane(),
            Self::Tree(message) => message.lane(),
            Self::Depot(message) => message.lane(),
            Self::Reply(..) => Lane::Batches,
        }
    }
}
