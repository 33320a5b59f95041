//! A name for one of a ring's earlier states, at which the later pages of a listing are read (rule Q5).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::map::Node;
use crate::{Header, Height, Proof, Time, Version};

/// The time and the height of a header. The time alone would not do, since several blocks may share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Moment {
    pub time: Time,
    pub height: Height,
    /// The serial number of its map's root, or any less.
    pub serial: u64,
}

impl Moment {
    /// `proof` is that of a listing which was verified under the header, and so begins with the root.
    pub fn of(header: &Header, proof: &Proof) -> Self {
        let root = proof.0.first().and_then(|root| Node::decode(root.clone()).ok());
        Self { time: header.time, height: header.height, serial: root.map_or(0, |root| root.serial()) }
    }

    /// Whether the state under this header can show the moment. It cannot if it is older, or if the ring's time has
    /// fallen back since.
    pub fn is_reached_by(self, header: &Header) -> bool {
        header.height >= self.height && header.time >= self.time
    }

    /// Whether the version is dated after the moment, or was made by a later block of the same time.
    pub(super) fn precedes(self, version: &Version) -> bool {
        (self.time, self.height) < (version.time, version.born)
    }
}
