//! What an operator's tools say to a server, and what it reports back.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{
    Certificate, Epoch, Evidence, Height, Mandate, OfferedKey, PublicKey, Quorum, RingId, ServerId,
    Succession, Time, View, VotingKeys,
};

/// A mandate for one ring, with what the server may need to know first.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Instruction {
    pub ring: RingId,
    pub mandate: Mandate,
    /// From the ring's founding.
    pub successions: Vec<Succession>,
    /// A prepared head for the server to fetch.
    pub prepared: Option<Arc<Quorum>>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// What it would bring to a new epoch.
    pub voting: VotingKeys<OfferedKey>,
    pub seats: Vec<SeatReport>,
    pub doubts: Vec<Doubt>,
}

/// One server's word on how another has met its challenges for content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Doubt {
    pub server: ServerId,
    /// Since it last passed many in a row.
    pub failed: u64,
    /// It has not answered many in a row, or only with excuses.
    pub evasive: bool,
}

/// The successions, quorums and evidence can be verified. The rest is the server's own word.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeatReport {
    pub ring: RingId,
    /// The key that it signs with in the newest epoch, or else the key that it offers.
    pub voting: PublicKey,
    /// From the ring's founding.
    pub successions: Vec<Succession>,
    /// Of the server's final head.
    pub certificate: Option<Certificate>,
    /// The highest prepared head of this epoch whose whole chain it holds.
    pub kept: Option<Arc<Quorum>>,
    pub evidence: Vec<Evidence>,
    pub view: View,
    pub activity: Activity,
    /// `None` while it is still comparing its chunks with the ring's versions.
    pub stocktaking: Option<Stocktaking>,
    /// How many requests it has seen certified since it started.
    pub updates: u64,
    /// The other members from which it has had no pulse lately.
    pub unheard: Vec<ServerId>,
}

/// What a member found when it last went through a ring's versions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stocktaking {
    /// It met every version that was saved before this epoch.
    pub epoch: Epoch,
    /// The sizes of all versions together, with those saved since.
    pub bytes: u64,
    /// The versions for which it could not get every chunk.
    pub lacking: u64,
}

/// What any server, primary or secondary, says that it holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    pub clock: Time,
    pub space: Option<Space>,
    pub rings: Vec<HeldRing>,
}

/// Of the file system that holds a server's data, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Space {
    pub free: u64,
    pub total: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldRing {
    pub ring: RingId,
    /// The height and stamp of the head that it serves, if it serves one.
    pub served: Option<(Height, Time)>,
    pub copy: Option<Copying>,
}

/// How far a copy of a ring's content has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Copying {
    pub bytes: u64,
    pub millis: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Activity {
    Voting,
    /// Waiting for the others to say where the ring stands, or fetching the blocks that it missed.
    Rejoining,
    /// Copying the ring's state and content.
    Copying,
    /// Caught up, and waiting for an epoch that admits its key.
    AwaitingEpoch,
    /// It will never vote in this epoch again, and has synced that.
    Fenced,
    /// It has no seat, and wants none.
    Retired,
}
