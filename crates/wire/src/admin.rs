//! What an operator's tools say to a primary, and what it reports back.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Certificate, Evidence, Mandate, PublicKey, Quorum, RingId, Succession, View};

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
    pub voting: PublicKey,
    pub seats: Vec<SeatReport>,
}

/// The successions, quorums and evidence can be verified. The rest is the server's own word.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeatReport {
    pub ring: RingId,
    /// From the ring's founding.
    pub successions: Vec<Succession>,
    /// Of the server's final head.
    pub certificate: Option<Certificate>,
    /// The highest prepared head of this epoch whose whole chain it holds.
    pub kept: Option<Arc<Quorum>>,
    pub evidence: Vec<Evidence>,
    pub view: View,
    pub activity: Activity,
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
