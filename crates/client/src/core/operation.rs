//! What goes into the core, and what comes out.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::content::{Chunk, Content, Need};
use keel_proof::{Blob, Found, Key, Outcome, Query, Receipt, RequestKey, ServerId, Time};
use keel_wire::reads::Span;
use keel_wire::{Message, Tag};

use super::session::{Session, SignedUpdate};
use crate::{Certified, Error};

/// What a caller can ask the core to do.
#[derive(Clone)]
pub enum Operation {
    Update(SignedUpdate),
    /// If the version found has a single chunk, `span` asks for that range of its bytes too.
    Read {
        query: Query,
        span: Option<Span>,
        recency: Recency,
    },
    /// Asks what became of a request on this file, without submitting it.
    Recall {
        key: Key,
        request: RequestKey,
    },
    /// Puts one chunk of this file's next content on a quorum of its ring.
    PutChunk {
        key: Key,
        chunk: Chunk,
    },
    /// Gets receipts for content whose chunks are stored or spreading. An update does this itself if it has none.
    GetReceipts {
        key: Key,
        content: Content,
        /// When its upload began, or its copy. The members read back whatever they have had for longer.
        began: Time,
        /// Its only chunk, if that has yet to be stored.
        chunk: Option<Blob>,
    },
    /// Reads an index or a piece of this file's content.
    Fetch {
        key: Key,
        need: Need,
        /// The root of the version's content, and the chunk's offset in it. A guest is served only if she names them.
        within: Option<(keel_proof::Hash, u64)>,
    },
}

/// How new a read's answer must be. Either way, it is never older than what its user has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recency {
    /// The answer reflects every update that was saved before the read began.
    Fresh,
    /// The answer's header was stamped at most this long before the read began.
    Within(Duration),
    /// Fresh if a quorum answers soon, and otherwise the newest that any server in reach can prove (rule Q8). The answer's
    /// age is zero only if it is fresh.
    Newest,
}

impl Recency {
    /// Any age. Use it for a read that follows from an earlier answer, such as the next page of a listing.
    pub const NEVER_BACKWARD: Self = Self::Within(Duration::MAX);
}

/// The result of an [`Operation`].
#[derive(Debug)]
pub enum Done {
    Read(Certified<Reading>),
    /// The outcome of an update or of a recall.
    Updated(Certified<Outcome>),
    ChunkStored(Stored),
    Receipts(Vec<Receipt>),
    Fetched(Blob),
}

/// How a chunk reached a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stored {
    /// The entry member had it already.
    Unsent,
    Sent,
    /// It took more than one round. Members that were asked for a receipt meanwhile may have given up.
    Retried,
}

#[derive(Clone, Debug)]
pub struct Reading {
    pub found: Found,
    /// The bytes of the span, if one was asked for and the version's content is a single chunk.
    pub bytes: Option<Blob>,
}

/// What the core asks its driver to do.
pub enum Output {
    /// The message may be lost. Tasks retry by themselves.
    Send(ServerId, Message),
    /// A chunk has reached its entry member, and the others are getting it. A receipt that they are asked for from now
    /// on waits for it.
    Spreading(Tag),
    Finished(Tag, Result<Done, Error>),
    /// A ring has a member that the directory lacks, or is so late that it may have moved. The driver should read
    /// the catalog's layout, and call [`ClusterView::amend`](super::ClusterView::amend).
    LayoutOutdated,
}

/// What the caller asked for, and the tag under which the result is reported.
pub(crate) struct Call {
    pub tag: Tag,
    pub session: Session,
    pub operation: Operation,
    pub began: Instant,
    pub deadline: Instant,
}
