//! Who may send each kind of message. A new kind does not compile until it has a row here.

use std::time::Duration;

use keel_proof::content::CHUNK_BYTES;
use keel_proof::{Epoch, Op, Query, RingId};
use keel_wire::chunks::{Step, ToChunks, Transfer};
use keel_wire::consensus::{ToConsensus, ToMember};
use keel_wire::reads::{ToMirror, ToReads, Wanted};
use keel_wire::{FRAME_BYTES, Message};

use self::Sender::*;
use self::Topic::*;

/// The size limit that fits the largest request, list of hashes or set of votes, or a heartbeat for 6,000 rings.
const SMALL: usize = 256 * 1024;
/// The size limit for a message with one chunk.
const CHUNK: usize = CHUNK_BYTES as usize + SMALL;
/// The size limit for a message with blocks, several chunks, or a ring's epoch chain.
const LARGE: usize = FRAME_BYTES;

/// The cost of one more statement in the signer's next batch.
const A_BATCH_SIGNATURE: Duration = Duration::from_micros(20);
/// The cost of sending back a certificate and an epoch chain.
const A_CERTIFICATE: Duration = Duration::from_micros(40);

/// The cost of finding one node of a map, and sending it.
const A_NODE: Duration = Duration::from_micros(4);

/// The cost of one more request in a block, which every member executes.
const A_SAVE: Duration = Duration::from_micros(200);
/// The cost of a request that may carry certificates or orders, which every member must check.
const AN_OPERATION: Duration = Duration::from_millis(2);
/// The cost of sending back a page of a listing or a history, or a status report.
const A_PAGE: Duration = Duration::from_micros(200);

/// The rules for one kind of message.
pub(super) struct Row {
    pub sender: Sender,
    /// The largest size that the message may have on the wire.
    pub most_bytes: usize,
    /// When we send this message, we expect answers on this topic.
    pub asks: Option<Topic>,
    /// The message is admitted only from a server that we recently asked about this topic.
    pub answers: Option<Topic>,
    /// The processor time that the message causes after its handler has returned, which timing the handler would
    /// miss.
    pub deferred_work: Duration,
    /// Whether even a known user is limited in how many bytes of such messages they may send. These are rare
    /// requests, such as changes of rights. A single one can keep every member busy for longer than a leader's
    /// smallest window of requests is meant to.
    pub is_rationed: bool,
}

/// Who may send a kind of message.
#[derive(Clone, Copy)]
pub(super) enum Sender {
    /// Any peer that is not a server in the directory. A user's rights are in a ring's state, so the part that
    /// holds the state checks them. Until it has, the client is charged as a newcomer or a stranger.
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
    Carried,
    Chunks,
    Comparison,
    Countersignature,
    Feed,
    KeptChunk,
    Nodes,
    Pin,
    Possession,
    Receipts,
    SyncInfo,
    Takeover,
}

impl Row {
    pub fn of(message: &Message) -> Self {
        match message {
            Message::Consensus(message) => to_consensus(message),
            Message::Reads(message) => to_reads(message),
            Message::Chunks(message) => to_chunks(message),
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

fn to_consensus(message: &ToConsensus) -> Row {
    match message {
        // A request that is merely too large is let in, so that its author is told why it is invalid.
        ToConsensus::Submit { update, .. } => match update.entry.signed.request.op.plain() {
            Op::Save { .. } | Op::Delete { .. } | Op::Stage(_) => from(Client, CHUNK).causes(A_SAVE),
            Op::Call(_) | Op::Move(_) | Op::DeleteFiles(_) | Op::ClearName(_) | Op::Lease(_) => {
                from(Client, CHUNK).causes(AN_OPERATION)
            }
            Op::Publish(publish) if keel_proof::bundle::is_bundle(publish.publication) => {
                from(Client, CHUNK).causes(AN_OPERATION)
            }
            _ => from(Client, CHUNK).causes(AN_OPERATION).rationed(),
        },
        ToConsensus::Offer { .. }
        | ToConsensus::Await { .. }
        | ToConsensus::GetStatus(_)
        | ToConsensus::GetMoreStatus(..) => from(Client, SMALL),
        ToConsensus::GetLayout { .. } | ToConsensus::Seen(_) => from(Client, SMALL).causes(AN_OPERATION),
        ToConsensus::AdminOrder(..) => from(Client, LARGE).causes(A_PAGE),
        ToConsensus::Attest { .. } => from(Server, SMALL).asks(Attestation).causes(A_BATCH_SIGNATURE),
        ToConsensus::Carried { update: None, .. } => from(Secondary, SMALL).asks(Carried),
        ToConsensus::Carried { .. } => from(Secondary, SMALL).asks(Carried).causes(A_SAVE),
        ToConsensus::Followed { .. } => from(Secondary, LARGE).answers(SyncInfo),
        ToConsensus::Heartbeat(..) => from(Primary, SMALL),
        ToConsensus::Member { ring, epoch, message } => to_member(Member(*ring, *epoch), message),
    }
}

fn to_member(member: Sender, message: &ToMember) -> Row {
    match message {
        ToMember::Propose { .. } => from(member, LARGE),
        ToMember::Vote(_)
        | ToMember::Complain(_)
        | ToMember::Doubt(_)
        | ToMember::Starved
        | ToMember::MadeUp
        | ToMember::ViewChange { .. }
        | ToMember::NewView(_)
        | ToMember::RelayedVotes(_)
        | ToMember::Have(_)
        | ToMember::Wanted(_)
        | ToMember::Evidence(_) => from(member, SMALL),
        ToMember::Forward { .. } => from(Primary, SMALL),
        ToMember::Fetch { .. } | ToMember::FetchRange { .. } => from(Primary, SMALL).asks(Blocks),
        ToMember::Fetched { .. } | ToMember::Range { .. } => from(Primary, LARGE).answers(Blocks),
        ToMember::GetSyncInfo { .. } => from(Primary, SMALL).asks(SyncInfo).causes(A_CERTIFICATE),
        ToMember::SyncInfo(_) => from(Primary, LARGE).answers(SyncInfo),
        ToMember::GetPast(_) => from(Primary, SMALL).asks(SyncInfo).causes(A_CERTIFICATE),
        ToMember::Past { .. } => from(Primary, LARGE).answers(SyncInfo),
    }
}

fn to_reads(message: &ToReads) -> Row {
    match message {
        ToReads::Read(read)
            if matches!(
                read.query,
                Query::List { .. }
                    | Query::ListAt { .. }
                    | Query::ListForLink { .. }
                    | Query::Feed(_)
                    | Query::ListEarlier { .. }
                    | Query::Snapshots { limit: 2.., .. }
                    | Query::History { .. }
                    | Query::Keyring { .. }
                    | Query::News { .. }
                    | Query::NextChange { .. }
            ) =>
        {
            from(Client, SMALL).causes(A_PAGE)
        }
        ToReads::Read(_) | ToReads::ReadChunk { .. } | ToReads::GetStatus(_) => from(Client, SMALL),
        ToReads::Attested { ring, epoch, .. } => from(Member(*ring, *epoch), SMALL).answers(Attestation),
        ToReads::GetSyncInfo { .. } => from(Primary, SMALL).asks(SyncInfo).causes(A_CERTIFICATE),
        ToReads::Reserve(..) => from(Client, SMALL).causes(A_PAGE),
        ToReads::Keep(..) | ToReads::GetKept(..) | ToReads::GetKeptAs(..) => {
            from(Client, SMALL).causes(AN_OPERATION)
        }
        ToReads::Carry { .. } => from(Client, SMALL).causes(A_SAVE),
        ToReads::Carried(..) => from(Primary, SMALL).answers(Carried),
        ToReads::Countersign { .. } => from(Server, LARGE).asks(Countersignature).causes(A_BATCH_SIGNATURE),
        ToReads::Countersigned { .. } => from(Primary, SMALL).answers(Countersignature),
        ToReads::ShowLayout(_) => from(Client, LARGE),
        // A primary follows no ring but the catalog.
        ToReads::Mirror { ring: RingId::CATALOG, message } => to_mirror(Server, message),
        ToReads::Mirror { message, .. } => to_mirror(Secondary, message),
    }
}

fn to_mirror(follower: Sender, message: &ToMirror) -> Row {
    match message {
        ToMirror::Follow { .. } => from(follower, SMALL).asks(Feed),
        ToMirror::Hurry(_) => from(follower, SMALL),
        ToMirror::Push(_) => from(Server, LARGE).answers(Feed),
        ToMirror::Farewell => from(Server, SMALL).answers(Feed),
        ToMirror::Compare(_) => from(follower, SMALL).asks(Comparison).causes(A_CERTIFICATE),
        ToMirror::Compared(_) => from(Server, LARGE).answers(Comparison),
        ToMirror::Pin(_) => from(Server, SMALL).asks(Pin).causes(A_CERTIFICATE),
        ToMirror::Pinned(_) => from(Server, LARGE).answers(Pin),
        ToMirror::FetchNodes { .. } => from(Server, SMALL).asks(Nodes),
        ToMirror::Nodes { .. } => from(Server, LARGE).answers(Nodes),
        ToMirror::Fetch(fetch) => from(Secondary, SMALL).asks(Nodes).causes(match &fetch.wanted {
            Wanted::ForRead(read) => A_CERTIFICATE + to_reads(&ToReads::Read(read.clone())).deferred_work,
            Wanted::ForChunk(..) => A_CERTIFICATE,
            Wanted::Nodes(addresses) => A_CERTIFICATE + A_NODE * addresses.len() as u32,
        }),
        ToMirror::Fetched { .. } => from(Server, LARGE).answers(Nodes),
        ToMirror::FetchChunks(..) => from(Server, SMALL).asks(Chunks),
        ToMirror::Chunks(..) => from(Server, LARGE).answers(Chunks),
    }
}

/// These messages name no epoch, so the chunks part checks for itself whether the sender is a fellow member.
fn to_chunks(message: &ToChunks) -> Row {
    match message {
        ToChunks::Upload(_, Step::Offer { .. } | Step::GetReceipt { .. } | Step::RunErrand { .. }) => {
            from(Client, SMALL)
        }
        ToChunks::Upload(_, Step::Put { .. }) => from(Client, CHUNK),
        ToChunks::Member { message, .. } => match message {
            Transfer::Push { .. } => from(Primary, CHUNK),
            Transfer::Want { .. } | Transfer::Expect | Transfer::Refill => {
                from(Primary, SMALL).asks(KeptChunk)
            }
            Transfer::Here(_) => from(Server, CHUNK).answers(KeptChunk),
            Transfer::Lack => from(Server, SMALL).answers(KeptChunk),
            Transfer::Coming => from(Primary, SMALL).answers(KeptChunk),
            Transfer::SentBy(_) => from(Primary, SMALL),
            Transfer::Take => from(Primary, SMALL).asks(Takeover),
            Transfer::Taken => from(Primary, SMALL).answers(Takeover),
        },
        ToChunks::Challenge(..) => from(Primary, SMALL).asks(Possession),
        ToChunks::Response(..) => from(Primary, SMALL).answers(Possession),
        ToChunks::Errand { .. } => from(Primary, SMALL).asks(Receipts),
        ToChunks::Receipt(..) => from(Primary, SMALL).answers(Receipts),
    }
}
