//! Tells a member whose connection this is, before the first update goes over it.
//!
//! A server gives all strangers one small allowance, and knows a user by a pass. Updates carry no pass, so the
//! client also reads its user's own right in the project, which shows both the pass and the right.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Height, Query, RingId, ServerId, Time};
use keel_wire::depot::ToDepot;
use keel_wire::reply::Reply;
use keel_wire::ring::ToRing;
use keel_wire::tree::{Held, Read, ToTree};
use keel_wire::{Message, Tag};

use super::{Call, Operation, Output};

/// No errand has this tag.
pub const INTRODUCTION: Tag = Tag(0);

/// When to repeat an introduction that has had no answer, or only its first.
const RETRY: Duration = Duration::from_secs(2);
/// Each further answer doubles the wait, up to this. The user may have had no right yet, as while founding a project,
/// or may be only the first of several who share the connection.
const REFRESH: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Introductions {
    next: BTreeMap<(ServerId, RingId), Next>,
}

#[derive(Default)]
struct Next {
    due: Instant,
    /// The wait that followed the last answer.
    spacing: Duration,
}

impl Introductions {
    /// The introduction that must go ahead of this output of this call, if one is due.
    pub fn before(&mut self, now: Instant, call: &Call, output: &Output) -> Option<Output> {
        let Output::Send(server, message) = output else { return None };
        let (ring, epoch) = match message {
            Message::Ring(
                ToRing::Submit { asker, .. } | ToRing::Offer { asker, .. } | ToRing::Await { asker, .. },
            ) => (asker.ring, asker.epoch),
            Message::Depot(ToDepot::Upload(uploader, _)) => (uploader.ring, uploader.epoch),
            _ => return None,
        };
        let project = match &call.operation {
            Operation::Update(prepared) => prepared.request().key.project,
            Operation::Stock { key, .. } | Operation::Claim { key, .. } => key.project,
            Operation::Read { .. } | Operation::Recall { .. } | Operation::Fetch { .. } => return None,
        };
        let due = &mut self.next.entry((*server, ring)).or_default().due;
        if now < *due {
            return None;
        }
        *due = now + RETRY;
        let (tag, pass, floor, not_before) = (INTRODUCTION, call.session.pass(), Height(0), Time(0));
        let query = Query::Right(project, pass.user);
        let (patience_ms, held) = (RETRY.as_millis() as u16, Held::default());
        let read = Read {
            tag,
            pass,
            ring,
            epoch,
            floor,
            not_before,
            nonce: None,
            query,
            span: None,
            patience_ms,
            held,
        };
        Some(Output::Send(*server, Message::Tree(ToTree::Read(Box::new(read)))))
    }

    /// The answer is not verified, since it only decides when to ask this same server again.
    pub fn hear(&mut self, now: Instant, from: ServerId, reply: &Reply) {
        if let Reply::Answer { answer, .. } = reply
            && let Some(next) = self.next.get_mut(&(from, answer.certificate.head.ring))
        {
            next.spacing = (next.spacing * 2).clamp(RETRY, REFRESH);
            next.due = now + next.spacing;
        }
    }

    /// The server may have restarted.
    pub fn forget(&mut self, server: ServerId) {
        self.next.retain(|(known, _), _| *known != server);
    }
}
