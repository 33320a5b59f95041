//! The interface through which a job reaches the cluster and the clock.

use std::time::Duration;

use keel_proof::{Delegation, Hash, Height, Key, Op, Order, ProjectId, ProvenOrder, ServerId, Time};
use keel_wire::admin::{Cursor, Instruction};
use keel_wire::consensus::ToConsensus;
use keel_wire::reads::{Read, ToReads};
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

pub trait Transport {
    fn now(&self) -> Time;

    /// Sends all the questions at once. Returns the replies in the same order, with `None` for each that did not
    /// come in time.
    fn ask(&self, questions: Vec<(ServerId, Question)>) -> impl Future<Output = Vec<Option<Heard>>>;

    /// Has the catalog carry out an operation that anyone may submit.
    fn submit(&self, op: Op) -> impl Future<Output = Result<(), keel_client::Error>> {
        async { self.submit_to(Key::new(ProjectId::CATALOG, ""), op).await.map(drop) }
    }

    /// The same, for the ring that holds this key. Gives the height of the header that shows the outcome.
    fn submit_to(&self, key: Key, op: Op) -> impl Future<Output = Result<Height, keel_client::Error>>;

    /// What lets this transport's links read.
    fn delegation(&self) -> Delegation;

    /// Whether the ring that holds this key certifies some outcome for this operation within [`crate::STOPPED_AFTER`].
    fn is_decided(&self, key: Key, op: Op) -> impl Future<Output = bool>;

    fn pause(&self, time: Duration) -> impl Future<Output = ()>;
}

#[derive(Clone)]
pub enum Question {
    Seats,
    MoreSeats(Cursor),
    Holdings,
    Layout {
        known: Hash,
        nth: u8,
    },
    AdminOrder(Box<Instruction>),
    /// Leaves a firm reservation, or an introduction, with a follower.
    Reserve(Box<ProvenOrder>),
    Read(Box<Read>),
    /// Leaves a revocation with a server.
    Keep(Box<Order>),
    /// What a server has kept, with the revocations from this date on. From level 4 it says who asks.
    Kept(Time, Option<Delegation>),
}

pub struct Heard {
    pub reply: Reply,
    pub took: Duration,
}

impl Question {
    pub fn into_message(self, tag: Tag) -> Message {
        match self {
            Self::Seats => Message::Consensus(ToConsensus::GetStatus(tag)),
            Self::MoreSeats(cursor) => Message::Consensus(ToConsensus::GetMoreStatus(tag, cursor)),
            Self::Layout { known, nth } => Message::Consensus(ToConsensus::GetLayout { tag, known, nth }),
            Self::Holdings => Message::Reads(ToReads::GetStatus(tag)),
            Self::Reserve(proven_order) => Message::Reads(ToReads::Reserve(tag, proven_order)),
            Self::Keep(order) => Message::Reads(ToReads::Keep(tag, order)),
            Self::Kept(date, None) => Message::Reads(ToReads::GetKept(tag, date)),
            Self::Kept(date, Some(asker)) => Message::Reads(ToReads::GetKeptAs(tag, date, asker)),
            Self::Read(read) => Message::Reads(ToReads::Read(Box::new(Read { tag, ..*read }))),
            Self::AdminOrder(instruction) => Message::Consensus(ToConsensus::AdminOrder(tag, instruction)),
        }
    }
}
