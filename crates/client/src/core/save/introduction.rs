//! Tells a server which user is on this connection, before the first update or read of a page is sent over it.
//!
//! A server gives all unknown clients together one small allowance, and recognises a user by a delegation. Updates
//! carry no delegation. So the client also reads the user's own right in the project, which shows the server both
//! the delegation and the right. A read of a page has a delegation, but would wait among the strangers' before anyone
//! looked at it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::Instant;
use keel_machine::admission::is_costly;
use keel_proof::{Delegation, Epoch, ProjectId, PublicKey, Query, RingId, ServerId, Time};
use keel_wire::chunks::ToChunks;
use keel_wire::consensus::ToConsensus;
use keel_wire::reads::{Held, Read, ToReads};
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

use crate::core::operation::{Call, Operation, Output};

/// The tag of every introduction. No task has this tag.
pub const INTRODUCTION: Tag = Tag(0);

/// The wait before an introduction is repeated, unless its answer showed a right. The user may have had none yet, as while
/// creating a project.
const RETRY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Introductions {
    /// The users who have shown a right on the present connection to each server.
    known: BTreeSet<(ServerId, PublicKey)>,
    /// The last user who was introduced by way of each ring, and when the next may be.
    asked: BTreeMap<(ServerId, RingId), (PublicKey, Instant)>,
    /// The last user who was not anonymous. The catalog's pages are often read anonymously on her behalf.
    last_user: Option<Delegation>,
}

impl Introductions {
    /// The introduction to send before `output`, if one is due.
    pub fn before(&mut self, now: Instant, call: &Call, output: &Output) -> Option<Output> {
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
            )
            | Message::Reads(ToReads::Carry { reply_to, .. }) => (reply_to.ring, reply_to.epoch),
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
        let is_asked = self.asked.get(&(*server, ring)).is_some_and(|(_, until)| now < *until);
        if is_asked || self.known.contains(&(*server, delegation.user)) {
            return None;
        }
        self.asked.insert((*server, ring), (delegation.user, now + RETRY));
        Some(Output::Send(*server, introduction(delegation, ring, epoch, project)))
    }

    /// Notes an answer. It is not verified, since it only decides when to ask the same server again.
    /// Any key gets an answer from the catalog, so that shows nothing.
    pub fn hear(&mut self, from: ServerId, reply: &Reply) {
        if let Reply::Answer { answer, .. } = reply
            && answer.certificate.header.ring != RingId::CATALOG
            && let Some((user, _)) = self.asked.get(&(from, answer.certificate.header.ring))
        {
            self.known.insert((from, *user));
        }
    }

    /// Called when a connection ends, since the server may know nothing of the user on the next.
    pub fn forget(&mut self, server: ServerId) {
        self.known.retain(|(at, _)| *at != server);
        self.asked.retain(|(at, _), _| *at != server);
    }

    /// Called when an operation is late for no known reason. The users whom a server knew us by may have been revoked.
    pub fn doubt(&mut self) {
        self.known.clear();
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
