//! Tells a server which user is on this connection, before the first update or read of a page is sent over it.
//!
//! A server gives all unknown clients together one small allowance, and recognises a user by a delegation. Updates
//! carry no delegation. So the client also reads the user's own right in the project, which shows the server both
//! the delegation and the right. A read of a page has a delegation, but would wait among the strangers' before anyone
//! looked at it.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_machine::admission::is_costly;
use keel_proof::{Delegation, Epoch, ProjectId, Query, RingId, ServerId, Time};
use keel_wire::chunks::ToChunks;
use keel_wire::consensus::ToConsensus;
use keel_wire::reads::{Held, Read, ToReads};
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

use crate::core::operation::{Call, Operation, Output};

/// The tag of every introduction. No task has this tag.
pub const INTRODUCTION: Tag = Tag(0);

/// The wait before an introduction is repeated, if it has had no answer or only one.
const RETRY: Duration = Duration::from_secs(2);
/// Each further answer doubles the wait, up to this limit. Introductions are repeated because the user may have had
/// no right yet, as while creating a project, and because several users may share the connection.
const REFRESH: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Introductions {
    next: BTreeMap<(ServerId, RingId), Next>,
    /// The last user who was not anonymous. The catalog's pages are often read anonymously on her behalf.
    last_user: Option<Delegation>,
}

#[derive(Default)]
struct Next {
    due: Instant,
    /// The wait that followed the last answer.
    spacing: Duration,
}

impl Introductions {
    /// The introduction to send before `output`, if one is due. A server that a crowd waits for is sent no more, once it has
    /// answered one.
    pub fn before(&mut self, now: Instant, call: &Call, output: &Output, is_crowded: bool) -> Option<Output> {
        let Output::Send(server, message) = output else { return None };
        if !call.session.is_anonymous() {
            self.last_user = Some(call.session.delegation());
        }
        let mut delegation = call.session.delegation();
        let (ring, epoch) = match message {
            Message::Consensus(
                ToConsensus::Submit { reply_to, .. }
                | ToConsensus::Offer { reply_to, .. }
                | ToConsensus::Await { reply_to, .. },
            ) => (reply_to.ring, reply_to.epoch),
            Message::Chunks(ToChunks::Upload(uploader, _)) => (uploader.ring, uploader.epoch),
            Message::Reads(ToReads::Read(read)) if is_costly(message) => (read.ring, read.epoch),
            _ => return None,
        };
        let project = match &call.operation {
            Operation::Update(signed_update) => signed_update.request().key.project,
            Operation::PutChunk { key, .. } | Operation::GetReceipts { key, .. } => key.project,
            Operation::Read { query, .. } if query.project() == Some(ProjectId::CATALOG) => {
                delegation = self.last_user?;
                ProjectId::CATALOG
            }
            Operation::Read { query, .. } => query.project()?,
            Operation::Recall { .. } | Operation::Fetch { .. } => return None,
        };
        let is_answered =
            |((known, _), next): (&(ServerId, RingId), &Next)| known == server && !next.spacing.is_zero();
        if is_crowded && self.next.iter().any(is_answered) {
            return None;
        }
        let due = &mut self.next.entry((*server, ring)).or_default().due;
        if now < *due {
            return None;
        }
        *due = now + RETRY;
        Some(Output::Send(*server, introduction(delegation, ring, epoch, project)))
    }

    /// Notes an answer. It is not verified, since it only decides when to ask the same server again.
    pub fn hear(&mut self, now: Instant, from: ServerId, reply: &Reply) {
        if let Reply::Answer { answer, .. } | Reply::Denied { answer, .. } = reply
            && let Some(next) = self.next.get_mut(&(from, answer.certificate.header.ring))
        {
            next.spacing = (next.spacing * 2).clamp(RETRY, REFRESH);
            next.due = now + next.spacing;
        }
    }

    /// Called when a link breaks, since the server knows nothing of the user on the next connection.
    pub fn forget(&mut self, server: ServerId) {
        self.next.retain(|(known, _), _| *known != server);
    }
}

/// A read of the user's own right in a project. For the catalog, it shows the server whether the user is enrolled.
pub fn introduction(delegation: Delegation, ring: RingId, epoch: Epoch, project: ProjectId) -> Message {
    Message::Reads(ToReads::Read(Box::new(Read {
        tag: INTRODUCTION,
        delegation,
        ring,
        epoch,
        floor: Default::default(),
        not_before: Time(0),
        nonce: None,
        query: Query::Right(project, delegation.user),
        span: None,
        patience_ms: RETRY.as_millis() as u16,
        held: Held::default(),
    })))
}
