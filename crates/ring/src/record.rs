//! What the vote log holds. Replaying a record twice changes nothing.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Blob, Block, Epoch, Hash, Head, Height, Position, Quorum, RingId, SecretKey};
use keel_proof::{Evidence, Mandate, Succession, View, encode};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    /// The seed of the voting key. It lives here so that the key and the votes are lost together.
    Key([u8; 32]),
    Seat(RingId, SeatRecord),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum SeatRecord {
    /// Its content was written just before.
    Block(Arc<Block>),
    Promise(Promise),
    /// A lock, or a certificate.
    Quorum(Arc<Quorum>),
    Succession(Succession),
    Evidence(Box<Evidence>),
    /// The mandate under which we are copying the ring, to join it.
    Joining(Box<Mandate>),
}

/// What a member's signatures have bound it to, beside its lock.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Promise {
    pub epoch: Epoch,
    /// It votes in no lower view.
    pub view: View,
    /// In this view it prepares only descendants of this head. `None` until the view has a base.
    pub tip: Option<Tip>,
    /// Its highest prepare vote.
    pub prepared: Option<Position>,
    /// It votes no more in this epoch.
    pub fenced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tip {
    pub height: Height,
    pub hash: Hash,
}

impl From<&Head> for Tip {
    fn from(head: &Head) -> Self {
        Self { height: head.height, hash: head.hash() }
    }
}

/// The record that a newly founded primary's log must start with.
pub fn first_record(voting: &SecretKey) -> Blob {
    encode(&Record::Key(voting.seed())).into()
}
