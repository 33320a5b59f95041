//! What servers send to clients. A client believes only what it can verify, and takes the rest as advice.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::content::Slice;
use keel_proof::{
    Answer, BatchSignature, Certificate, Epoch, EpochChange, Freshness, Hash, Header, ProjectId, Proof,
    Receipt, RingId, ServerId, Time, View,
};

use crate::outcomes::Outcomes;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// The answer to a read. It also answers an update, as if the client had asked for that request's outcome.
    Answer {
        answer: Answer,
        freshness: Option<Freshness>,
        slice: Option<Slice>,
    },
    /// The sender's commit vote for the header that holds an awaited outcome, and the proof of that outcome.
    Vote {
        view: View,
        header: Box<Header>,
        batch_signature: BatchSignature,
        proof: Proof,
    },
    /// The sender's word that the reader has no right in the project, under the answer's header (rule Q9). The proof shows
    /// only that header's past.
    Denied {
        answer: Answer,
        freshness: Option<Freshness>,
    },
    /// The answer to `ReadChunk`.
    Slice(Slice),
    /// Which of an upload's chunks the sender holds, and which it does not. It may not have synced them.
    HeldChunks {
        held: Vec<Hash>,
        lacking: Vec<Hash>,
    },
    /// The receipt that an upload asked for.
    Receipt(Receipt),
    Declined(Declined),
    /// The consensus part's status, for an operator.
    Report(Box<crate::admin::Report>),
    /// The reads part's status, for an operator.
    Holdings(crate::admin::Holdings),
    /// The answer to a read of one version that is not a fresh read. It leaves out what the client has cached.
    Abridged {
        /// `None` if the answer is under the certificate that the client holds.
        certificate: Option<Certificate>,
        proof: Proof,
        slice: Option<Slice>,
    },
    /// Advice, ahead of a reply to a read: the client should spread its reads of this ring over the site's secondaries.
    /// From a member: the client should take its fresh reads to them too.
    Crowded(RingId),
    /// The answers to several updates, each with its own tag. The reply's tag is ignored.
    Outcomes(Outcomes),
    /// Advice: each user should send this project no more weight a second than this. Zero lifts the limit (rule L10).
    Rate {
        ring: RingId,
        project: ProjectId,
        weight_per_s: u32,
    },
    /// The answer to `GetLayout`.
    Layout(Option<keel_proof::LayoutProof>),
    /// The answer to `GetKept`.
    KeptOrders(Vec<keel_proof::Order>),
    /// The reader is a member, and the answer proves that her right is suspended (rule W24).
    Unconfirmed {
        answer: Answer,
        freshness: Option<Freshness>,
    },
    /// Advice from a witness: the member that was sent the update as leader no longer leads, and may not answer. The
    /// outcome's certificate will prove who does.
    LeaderReplaced,
    /// From a courier (rule L13).
    Carried(CarriedVote),
    /// The sender's word on the reader's projects, under the answer's header (rule Q11). It is a denial of all the others.
    OwnProjects {
        answer: Answer,
        freshness: Option<Freshness>,
        own: keel_proof::state::OwnProjects,
    },
    /// The answer to a guest's read (rule Q12). The proof shows only the header's past.
    Countersigned {
        answer: Answer,
        freshness: Option<Freshness>,
        countersigned: keel_proof::countersigned::Countersigned,
        slice: Option<Slice>,
    },
}

/// A member's [`Reply::Vote`], on its way through a courier.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CarriedVote {
    pub voter: ServerId,
    pub view: View,
    pub header: Box<Header>,
    pub batch_signature: BatchSignature,
    pub proof: Proof,
}

/// A time as messages carry it. One of over 65 s is cut to that.
pub fn millis(time: Duration) -> u16 {
    time.as_millis().try_into().unwrap_or(u16::MAX)
}

/// A server's reason for giving no answer. It is not proven, and is never a request's outcome.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Declined {
    /// The sender has no room, and has not kept the request.
    #[error("is busy")]
    Busy,
    /// It gives the time of the newest header that the server holds, if any.
    #[error("is behind the ring")]
    Behind(Option<Time>),
    #[error("cannot reach a quorum of the ring")]
    NoQuorum,
    /// It gives the epoch changes that the client lacks, which may show who does.
    #[error("does not serve this ring")]
    NotHere(Vec<EpochChange>),
    #[error("could not get the content")]
    NoContent,
    #[error("is out of disk space")]
    Full,
    #[error("says that you may not write to this project")]
    NotWriter,
    /// It gives the epoch in which the server checked the request.
    #[error("says that the request is invalid: {1}")]
    Invalid(Epoch, String),
    /// In answer to an `Offer`: the sender does not have the update, and has room for it.
    #[error("has not been sent the update")]
    Lacking,
    #[error(
        "holds more unsaved uploads than the project's quota, and drops them after two minutes without any"
    )]
    OverQuota,
    /// The sender has not kept the update, which must wait until the ring has reopened (rule W16).
    #[error(
        "has not finished a recovery; if that lasts, ask an administrator to run `keel admin recover` again"
    )]
    Provisional,
}
