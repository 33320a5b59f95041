//! Names and counters, each of its own type so that one cannot be passed for another.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, PublicKey};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

macro_rules! counter {
    ($(#[$doc:meta])* $name:ident) => {
        id!($(#[$doc])* $name(u64));

        impl $name {
            /// Saturates, so that a peer's number cannot overflow.
            pub fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }
    };
}

id!(
    /// The hash of the founding document.
    ClusterId(Hash)
);
id!(
    /// The hash of a request's signed bytes.
    RequestId(Hash)
);
id!(SiteId(u16));
id!(ServerId(u32));
id!(RingId(u64));
id!(
    /// The number of the ring that first held the project, then 96 bits of hash. The prefix is what
    /// puts the projects of one home in one contiguous range.
    ProjectId(u128)
);

counter!(
    /// One set of members and keys of a ring.
    Epoch
);
counter!(
    /// One leader's term.
    View
);
counter!(
    /// A head's place in its ring's chain. Heights carry on across epochs.
    Height
);
counter!(
    /// A file's versions count from 1, deletes included. 0 stands for a file that never existed.
    VersionNumber
);

impl RingId {
    pub const CATALOG: Self = Self(0);
}

impl ProjectId {
    /// The project whose files are the catalog's records.
    pub const CATALOG: Self = Self(0);

    /// The lowest id of the projects that are born in this ring.
    pub fn first_in(ring: RingId) -> Self {
        Self(u128::from(ring.0) << 96)
    }

    /// The ring that first held the project.
    pub fn born_in(self) -> RingId {
        RingId((self.0 >> 96) as u64)
    }

    /// `salt` tells apart the projects that have held one name.
    pub fn new(ring: RingId, name: &str, owner: &PublicKey, salt: u64) -> Self {
        let mut low = [0; 16];
        low[4..].copy_from_slice(&Hash::of("keel/project/1", &(name, owner, salt)).0[..12]);
        Self(Self::first_in(ring).0 | u128::from_be_bytes(low))
    }
}
