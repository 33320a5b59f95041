//! Names and counters, each of its own type so that one cannot be passed for another.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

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
/// Founded rings count from 0. A ring that split off keeps its founded ancestor's number in the low half,
/// and is written `3-9f04c2d1`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct RingId(pub u64);

id!(
    /// The number of the ring that first held the project, a bit that is set if the project is private, and 95
    /// bits of hash. The prefix is what puts the projects of one home in one contiguous range.
    ProjectId(u128)
);

counter!(
    /// One set of members and keys of a ring.
    Epoch
);
counter!(
    /// One leader's turn.
    View
);
counter!(
    /// A header's place in its ring's chain. Heights carry on across epochs.
    Height
);
id!(
    /// Rule T2: the [`Era`] in which a version was made times 10^9, plus its [count](Self::count). So numbers only rise,
    /// and one that a recovery dropped names nothing. 0 stands for a file that never existed.
    VersionNumber(u64)
);

id!(
    /// The number of the rules by which an epoch's blocks are executed and encoded. Only an epoch change raises it, so
    /// a block replays by the rules under which it was made (rule E5). The catalog's is the cluster's *level*.
    Ruleset(u32)
);
id!(
    /// Rule T1: tells apart a ring's histories before and after a recovery. It is 0 at the founding.
    Era(u64)
);
id!(
    /// Rule T3: names a stretch of a ring's chain that one leader built without a break. It is 0 under [`Ruleset::V0`].
    Term(u64)
);

impl VersionNumber {
    const PER_ERA: u64 = 1_000_000_000;

    /// `None` if the count or the era is too large for a number.
    pub fn new(era: Era, count: u64) -> Option<Self> {
        era.0.checked_mul(Self::PER_ERA)?.checked_add(count).filter(|_| count < Self::PER_ERA).map(Self)
    }

    /// The version's place in its file's history. Counts run from 1 without a gap, deletes included.
    pub fn count(self) -> u64 {
        self.0 % Self::PER_ERA
    }

    pub fn era(self) -> Era {
        Era(self.0 / Self::PER_ERA)
    }

    /// The next number if no recovery comes between. A ring numbers its versions by [`Self::next_in`].
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// The number of the version that a ring of this era makes after this one.
    pub fn next_in(self, era: Era) -> Option<Self> {
        Self::new(era, self.count() + 1)
    }

    /// Whether this version can have come straight after `previous`.
    pub fn follows(self, previous: Self) -> bool {
        self > previous && self.count() == previous.count() + 1
    }
}

impl Ruleset {
    /// The rules of Keel 0.1. `docs/reference/formats.md` lists what each later ruleset changes.
    pub const V0: Self = Self(0);
    pub const V1: Self = Self(1);
    pub const V2: Self = Self(2);
    /// The rules of Keel 0.3.
    pub const V3: Self = Self(3);
    /// The rules of Keel 0.4.
    pub const V4: Self = Self(4);
    /// The latest rules that this build knows, and so its level. A new cluster begins there.
    pub const NEWEST: Self = Self::V4;
    /// The lowest level of a cluster. A ring under earlier rules goes on to these with no order (rule E5).
    pub const FIRST_LEVEL: Self = Self::V3;
    /// The level after this build's, with which tests rehearse an upgrade. No release runs at it.
    pub const MADE_UP: Self = Self::NEWEST.next();

    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl RingId {
    pub const CATALOG: Self = Self(0);
    /// Every founded ring is below this.
    pub const FIRST_CHILD_RING: Self = Self(1 << 32);

    /// The founded ring that this one is, or descends from.
    pub fn founded(self) -> Self {
        Self(self.0 % Self::FIRST_CHILD_RING.0)
    }
}

impl fmt::Display for RingId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 >> 32 {
            0 => self.0.fmt(f),
            branch => f.pad(&format!("{}-{branch:08x}", self.founded().0)),
        }
    }
}

impl FromStr for RingId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        let (founded, branch) = text.split_once('-').unwrap_or((text, "0"));
        Ok(Self(u64::from(u32::from_str_radix(branch, 16)?) << 32 | u64::from(founded.parse::<u32>()?)))
    }
}

impl ProjectId {
    /// The project whose files are the catalog's records.
    pub const CATALOG: Self = Self(0);

    const PRIVATE: u128 = 1 << 95;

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
        Self(Self::first_in(ring).0 | u128::from_be_bytes(low) & !Self::PRIVATE)
    }

    /// Whether clients encrypt the project's files. The id says so, because no server can then hide it.
    pub fn is_private(self) -> bool {
        self.0 & Self::PRIVATE != 0
    }

    /// The id that the project has if it is created private.
    pub fn into_private(self) -> Self {
        Self(self.0 | Self::PRIVATE)
    }
}
