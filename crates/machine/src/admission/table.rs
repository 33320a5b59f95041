//! Who may send each kind of message. A new kind does not compile until it has a row here.

use std::time::Duration;

use keel_proof::content::CHUNK_BYTES;
use keel_proof::{Epoch, Op, Query, RingId};
use keel_wire::depot::{Step, ToDepot, Transfer};
use keel_wire::ring::{ToMember, ToRing};
use keel_wire::tree::{ToHolder, ToTree};
use keel_wire::{FRAME_BYTES, Message};

use self::Sender::*;
use self::Topic::*;

/// Holds the largest request, list of hashes or set of votes, and a pulse for 6,000 rings.
const SMALL: usize = 256 * 1024;
/// Holds one chunk.
const CHUNK: usize = CHUNK_BYTES as usize + SMALL;
/// For messages with blocks, several chunks, or a ring's chain of epochs.
const LARGE: usize = FRAME_BYTES;

/// A place in the signer's next batch.
const A_SEAL: Duration = Duration::from_micros(20);
/// A certificate and a chain of epochs, on the link back.
const A_CERTIFICATE: Duration = Duration::from_micros(40);

/// A place in a block, which every member executes.
const A_SAVE: Duration = Duration::from_micros(200);
/// The same, for a request that may carry certificates or orders to check.
const AN_OPERATION: Duration = Duration::from_millis(2);
/// A page of a listing or a history, or a report on a seat, on the link back.
const A_PAGE: Duration = Duration::from_micros(200);

pub(super) struct Row {
    pub sender: Sender,
    /// On the wire.
    pub most_bytes: usize,
    pub asks: Option<Topic>,
    /// The message is taken only from a server that we lately asked about this topic.
    pub answers: Option<Topic>,
    /// The processor time that the message causes after it has been handled, where no timing sees it.
    pub deferred_work: Duration,
    /// Even a known user may send only so many bytes of these. They are rare, such as changes of rights, and one
    /// can keep every member busy for longer than a leader's smallest window is meant to.
    pub is_rationed: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Sender {
    /// Whoever is not a listed server. A user's rights are in a ring's state, so the part that holds the
    /// state judges them. Until then the client is charged as a stranger.
    Client,
    /// Any listed server.
    Server,
    Secondary,
    /// Any listed primary, since any may be about to join a ring, or may just have left it.
    Primary,
    Member(RingId, Epoch),
    Nobody,
}

/// What one server can ask another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Topic {
    Attestation,
    Blocks,
    Chunks,
    Comparison,
    Feed,
    KeptChunk,
    Nodes,
    Pin,
    Possession,
    Standing,
    Takeover,
}

impl Row {
    pub fn of(message: &Message) -> Self {
        match message {
            Message::Ring(message) => to_ring(message),
            Message::Tree(message) => to_tree(message),
            Message::Depot(message) => to_depot(message),
            Message::Reply(..) => from(Nobody, LARGE),
        }
    }

    fn asks(self, topic: Topic) -> Self {
        Self { asks: Some(topic), ..self }
    }

    fn answers(self, topic: Topic) -> Self {
        Self { answers: Some(topic), ..self }
    }

    fn rationed(self) -> Self {
        Self { is_rationed: true, ..self }
    }

    fn causes(self, deferred_work: Duration) -> Self {
        Self { deferred_work, ..self }
    }
}

fn from(sender: Sender, most_bytes: usize) -> Row {
    Row { sender, most_bytes, asks: None, answers: None, deferred_work: Duration::ZERO, is_rationed: false }
}

fn to_ring(message: &ToRing) -> Row {
    match message {
        // A request that is merely too large is let in, so that its author is told why it is invalid.
        ToRing::Submit { update, .. } => match update.entry.signed.request.op {
            Op::Save { .. } | Op::Delete { .. } => from(Client, CHUNK).causes(A_SAVE),
            Op::Call(_) | Op::Move(_) => from(Client, CHUNK).causes(AN_OPERATION),
            _ => from(Client, CHUNK).causes(AN_OPERATION).rationed(),
        },
        ToRing::Offer { .. } | ToRing::Await { .. } | ToRing::Survey(_) => from(Client, SMALL),
        ToRing::Obey(..) => from(Client, LARGE).causes(A_PAGE),
        ToRing::Attest { .. } => from(Server, SMALL).asks(Attestation).causes(A_SEAL),
        ToRing::Pulse(..) => from(Primary, SMALL),
        ToRing::Member { ring, epoch, message } => to_member(Member(*ring, *epoch), message),
    }
}

fn to_member(member: Sender, message: &ToMember) -> Row {
    match message {
        ToMember::Propose { .. } => from(member, LARGE),
        ToMember::Vote(_)
        | ToMember::Complain(_)
        | ToMember::ViewChange { .. }
        | ToMember::NewView(_)
        | ToMember::Hearsay(_)
        | ToMember::Holding(_)
        | ToMember::Wanted(_)
        | ToMember::Evidence(_) => from(member, SMALL),
        ToMember::Forward { .. } => from(Primary, SMALL),
        ToMember::Fetch { .. } | ToMember::FetchRange { .. } => from(Primary, SMALL).asks(Blocks),
        ToMember::Fetched { .. } | ToMember::Range { .. } => from(Primary, LARGE).answers(Blocks),
        ToMember::Inquire { .. } => from(Primary, SMALL).asks(Standing).causes(A_CERTIFICATE),
        ToMember::Standing(_) => from(Primary, LARGE).answers(Standing),
    }
}

fn to_tree(message: &ToTree) -> Row {
    match message {
        ToTree::Read(read)
            if matches!(read.query, Query::List { .. } | Query::History { .. } | Query::Keyring { .. }) =>
        {
            from(Client, SMALL).causes(A_PAGE)
        }
        ToTree::Read(_) | ToTree::ReadChunk { .. } | ToTree::Survey(_) => from(Client, SMALL),
        ToTree::Attested { ring, epoch, .. } => from(Member(*ring, *epoch), SMALL).answers(Attestation),
        // A primary follows no ring but the catalog.
        ToTree::Holder { ring: RingId::CATALOG, message } => to_holder(Server, message),
        ToTree::Holder { message, .. } => to_holder(Secondary, message),
    }
}

fn to_holder(follower: Sender, message: &ToHolder) -> Row {
    match message {
        ToHolder::Follow { .. } => from(follower, SMALL).asks(Feed),
        ToHolder::Hurry(_) => from(follower, SMALL),
        ToHolder::Push(_) => from(Server, LARGE).answers(Feed),
        ToHolder::Farewell => from(Server, SMALL).answers(Feed),
        ToHolder::Compare(_) => from(follower, SMALL).asks(Comparison).causes(A_CERTIFICATE),
        ToHolder::Compared(_) => from(Server, LARGE).answers(Comparison),
        ToHolder::Pin(_) => from(Server, SMALL).asks(Pin).causes(A_CERTIFICATE),
        ToHolder::Pinned(_) => from(Server, LARGE).answers(Pin),
        ToHolder::FetchNodes { .. } => from(Server, SMALL).asks(Nodes),
        ToHolder::Nodes { .. } => from(Server, LARGE).answers(Nodes),
        ToHolder::FetchChunks(..) => from(Server, SMALL).asks(Chunks),
        ToHolder::Chunks(..) => from(Server, LARGE).answers(Chunks),
    }
}

/// These name no epoch, so the depot itself checks who shares a project with it.
fn to_depot(message: &ToDepot) -> Row {
    match message {
        ToDepot::Upload(_, Step::Offer { .. } | Step::Claim { .. }) => from(Client, SMALL),
        ToDepot::Upload(_, Step::Put { .. }) => from(Client, CHUNK),
        ToDepot::Member { message, .. } => match message {
            Transfer::Push { .. } => from(Primary, CHUNK),
            Transfer::Want { .. } => from(Primary, SMALL).asks(KeptChunk),
            Transfer::Here(_) => from(Primary, CHUNK).answers(KeptChunk),
            Transfer::Lack | Transfer::Coming => from(Primary, SMALL).answers(KeptChunk),
            Transfer::Take => from(Primary, SMALL).asks(Takeover),
            Transfer::Taken => from(Primary, SMALL).answers(Takeover),
        },
        ToDepot::Challenge(..) => from(Primary, SMALL).asks(Possession),
        ToDepot::Response(..) => from(Primary, SMALL).answers(Possession),
    }
}
