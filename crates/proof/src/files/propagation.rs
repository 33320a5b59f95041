//! How a change that one ring has decided reaches the other rings that it concerns.
//!
//! The deciding ring writes the change into a numbered log in its state, in the step that decides it. Each other
//! ring keeps a *watermark*: the number of the last entry that it has applied. Its members compare the two, and
//! submit what is missing. So no change depends on the command that asked for it (rules W1 to W6).
//!
//! The catalog's log holds [`News`], for every ring. The log of a split project's first ring holds
//! [`ProjectChange`]s, for the project's other rings.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::device::Device;
use crate::group::Membership;
use crate::removal::Removal;
use crate::{
    Blob, Epoch, Era, Hash, KeyRange, ProjectId, PublicKey, RingId, Ruleset, SignedRequest, Time,
    VersionNumber,
};

/// An owner may change a split project this often in the long run (rule W9). A later ring needs a read and a request for
/// each change, which take less.
pub const CHANGE_PERIOD: Duration = Duration::from_secs(2);

/// How many changes an owner may be ahead of that pace.
pub const CHANGE_BURST: u32 = 32;

/// An entry of the catalog's log. A later entry on the same record takes its place.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum News {
    /// The key of a user who was revoked, or of a server that was removed.
    Revoked(PublicKey),
    /// With the version of the catalog's record.
    Membership(Membership, VersionNumber),
    /// A removal was committed or cancelled.
    Removal(Removal),
    /// The catalog was recovered into this epoch, and may have lost memberships that rings have applied (rule W11).
    Recovered(Epoch),
    /// This ring has everything that it may have lost in the recovery which began this era (rule W16).
    Reopens(RingId, Era),
    /// The project was restored from the closing in this attempt, whose own entry the log no longer has (rule W18).
    Restored(ProjectId, u64),
    /// A person has a new device (rule W27). Its end is an entry of its own, so this one keeps its place.
    Device(Box<Device>),
    DeviceEnded {
        person: PublicKey,
        key: PublicKey,
    },
}

/// A change of a split project's rights, settings or cap, as its first ring applied it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProjectChange {
    pub number: u64,
    pub time: Time,
    /// The [`crate::SignedRequest`] that asked for it. It is kept encoded, since a request may hold a change, and
    /// decoding must not nest without bound. It is empty if the entry only begins a recount (rule W15), or it is
    /// [`Self::DOUBTS_MEMBERS`] or a [`Self::lowering`]. If a device signed it, the first ring's watermark in the catalog's log follows it.
    pub request: Blob,
    /// A digest of the first ring's rights, settings and cap after the change.
    pub result: Hash,
}

/// How far a ring has got in one log. In the ring that writes the log, it is the log's end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Watermark {
    pub number: u64,
    /// Whether the ring had to pass over that entry, or came to another result than the first ring.
    pub differs: bool,
}

/// A ring's watermarks in the catalog's log, and in the log of one project.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Watermarks {
    pub news: u64,
    pub project: Watermark,
    /// A membership that the catalog's log has, though this ring has seen it ended. If the ring is level with the log,
    /// a recovery of the catalog has lost the removal (rule W11).
    pub lost_removal: Option<Membership>,
}

/// No request begins so, since it would have to be the id of its cluster.
const LOWERS: [u8; 32] = [1; 32];

impl ProjectChange {
    /// In place of a request: the first ring may have lost changes, so the project is unconfirmed (rule W24).
    pub const DOUBTS_MEMBERS: &[u8] = &[0];

    /// In place of a request: these recovery keys of earlier rules lose an owner's right (rule W25).
    pub fn lowering(keys: &[PublicKey]) -> Blob {
        crate::encode(&(LOWERS, keys)).into()
    }

    /// Whether a ring under these rules can apply it. ⚠ One that cannot would pass over it for good, so its members wait.
    pub fn is_known_under(&self, ruleset: Ruleset) -> bool {
        ruleset >= Ruleset::V4 || self.lowered().is_none()
    }

    /// The keys in a [`Self::lowering`].
    pub fn lowered(&self) -> Option<Vec<PublicKey>> {
        borsh::from_slice(self.request.strip_prefix(&LOWERS)?).ok()
    }

    /// The request, and how far a ring must have read the catalog's log to know whose its author is.
    pub fn signed(&self) -> Option<(SignedRequest, u64)> {
        let mut rest = &self.request[..];
        let signed = SignedRequest::deserialize(&mut rest).ok()?;
        let news = if rest.is_empty() { 0 } else { borsh::from_slice(rest).ok()? };
        Some((signed, news))
    }
}

impl Watermark {
    /// The number of the log's next entry. Its upper half is the epoch, so that an entry which a recovery has lost,
    /// and which another ring may have applied, never shares its number with a later one.
    pub fn next(self, epoch: Epoch) -> Self {
        Self { number: self.number.saturating_add(1).max(epoch.0 << 32), differs: false }
    }

    /// The epoch in which the entry with this number was decided.
    pub fn epoch_of(number: u64) -> Epoch {
        Epoch(number >> 32)
    }
}

impl KeyRange {
    /// The project whose first ring is another, though part of it is in this range. Only the range's first can be.
    pub fn continued_project(&self) -> Option<ProjectId> {
        (!self.start.path.is_empty()).then_some(self.start.project)
    }
}
