//! A name for one of a ring's earlier states, at which the later pages of a listing are read (rule Q5).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Header, Height, Time, Version};

/// The time and the height of a header. The time alone would not do, since several blocks may share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Moment {
    pub time: Time,
    pub height: Height,
}

impl Moment {
    pub fn of(header: &Header) -> Self {
        Self { time: header.time, height: header.height }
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
