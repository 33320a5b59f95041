//! All of a client's decisions, with no IO and no clock: operations and replies in, messages and
//! results out. [`crate::Client`] runs it over the network, and the simulator runs it over none.
//!
//! Each operation is an errand with one timer. The errands share what the client has learnt.

#![warn(clippy::disallowed_methods, clippy::iter_over_hash_type)]

mod content;
mod errand;
mod gate;
mod knowledge;
mod lateness;
mod read;
mod route;
mod search;
mod session;
mod suspicion;
mod tally;
mod update;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Instant, Now};
use keel_proof::content::{Chunk, Content, Need};
use keel_proof::{Blob, Directory, Found, Hash, Key, Outcome, Query, RequestKey, ServerId, SiteId, Verifier};
use keel_proof::{Receipt, RingId};
use keel_wire::reply::Reply;
use keel_wire::tree::Span;
use keel_wire::{Message, Tag};

use crate::{Certified, Error};
pub use content::Window;
use content::{Claim, Fetch, Save, Stock};
use errand::{Errand, Step, Turn};
use gate::AtTheGate;
pub use knowledge::Knowledge;
use read::Read;
pub use session::{Floor, Prepared, Session};
use update::Update;

/// An operation that takes this long may be asking members that have all been replaced.
const DOUBT_AFTER: Duration = Duration::from_secs(2);

pub enum Operation {
    Update(Prepared),
    /// `span` asks for those bytes of the version found too, if its content is a single chunk.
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
    Stock {
        key: Key,
        chunk: Chunk,
    },
    /// Gets receipts for content whose chunks are with the ring. An update does this itself if it must.
    Claim {
        key: Key,
        content: Content,
    },
    /// Reads what a walk of this file's content needs, with `queued` bytes of the same transfer under way.
    Fetch {
        key: Key,
        need: Need,
        queued: u64,
    },
}

/// How new a read's answer must be. Either way, it is never older than what its user has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recency {
    /// It reflects every update that was saved before the read began.
    Fresh,
    /// Its head was stamped at most this long before the read began.
    Within(Duration),
}

impl Recency {
    /// Any age. For what follows from an earlier answer, such as the next page of a listing.
    pub const NEVER_BACKWARD: Self = Self::Within(Duration::MAX);
}

#[derive(Debug)]
pub enum Done {
    Read(Certified<Reading>),
    /// To an update or a recall.
    Updated(Certified<Outcome>),
    Stocked,
    Claimed(Vec<Receipt>),
    Fetched(Blob),
}

#[derive(Clone, Debug)]
pub struct Reading {
    pub found: Found,
    /// The bytes of the span, if one was asked for and the version's content is a single chunk.
    pub bytes: Option<Blob>,
}

pub enum Output {
    /// Best effort.
    Send(ServerId, Message),
    Finished(Tag, Result<Done, Error>),
    /// A ring has a member that the directory lacks, or is so late that it may have moved. Read the
    /// catalog's layout, and [`Knowledge::amend`].
    LayoutOutdated,
}

pub struct Core {
    knowledge: Knowledge,
    pending: BTreeMap<Tag, Pending>,
    timers: BTreeSet<(Instant, Tag)>,
    last_tag: Tag,
    next_doubt: Instant,
}

struct Pending {
    errand: Box<dyn Errand>,
    began: Instant,
    timer: Instant,
    deadline: Instant,
    passage: Option<Passage>,
}

/// Where a small update stands with its ring's gate.
enum Passage {
    Waiting(Session, Prepared),
    Open(RingId),
}

impl Core {
    /// `entropy` must be secret, and different at every start: the nonces of fresh reads come from it.
    pub fn new(directory: Arc<Directory>, site: SiteId, verifier: Verifier, entropy: Hash) -> Self {
        Self {
            knowledge: Knowledge::new(directory, site, verifier, entropy),
            pending: BTreeMap::new(),
            timers: BTreeSet::new(),
            last_tag: Tag(0),
            next_doubt: Instant::default(),
        }
    }

    pub fn knowledge(&mut self) -> &mut Knowledge {
        &mut self.knowledge
    }

    /// Begins an operation, which is `Finished` under the tag returned within `patience`.
    pub fn start(
        &mut self,
        now: Now,
        session: &Session,
        operation: Operation,
        patience: Duration,
        out: &mut Vec<Output>,
    ) -> Tag {
        self.last_tag.0 += 1;
        let tag = self.last_tag;
        let passage = match &operation {
            Operation::Update(prepared) if prepared.request().large_content().is_none() => {
                Some(Passage::Waiting(session.clone(), prepared.clone()))
            }
            _ => None,
        };
        match Self::errand(&mut Turn { now, tag, knowledge: &mut self.knowledge, out }, session, operation) {
            Ok(errand) => {
                let deadline = now.instant + patience;
                self.pending
                    .insert(tag, Pending { errand, began: now.instant, timer: deadline, deadline, passage });
                self.timers.insert((deadline, tag));
                self.run(now, tag, out, |errand, turn| errand.advance(turn));
            }
            Err(error) => out.push(Output::Finished(tag, Err(error))),
        }
        self.admit(now, out);
        tag
    }

    /// Begins the updates that their gates now have room for.
    fn admit(&mut self, now: Now, out: &mut Vec<Output>) {
        while let Some(&ring) = self.knowledge.stirred.last() {
            let Some(tag) = self.knowledge.ring(ring).gate.admit() else {
                self.knowledge.stirred.pop();
                continue;
            };
            let waiting = self
                .pending
                .get_mut(&tag)
                .and_then(|pending| Some((pending.passage.replace(Passage::Open(ring))?, pending)));
            let Some((Passage::Waiting(session, prepared), pending)) = waiting else {
                self.knowledge.ring(ring).gate.left();
                continue;
            };
            let turn = &mut Turn { now, tag, knowledge: &mut self.knowledge, out };
            pending.errand = Box::new(
                Update::new(turn, session, prepared).expect("its ring was known when it was queued"),
            );
            self.run(now, tag, out, |errand, turn| errand.advance(turn));
        }
    }

    fn errand(turn: &mut Turn, session: &Session, operation: Operation) -> Result<Box<dyn Errand>, Error> {
        let session = session.clone();
        Ok(match operation {
            Operation::Update(prepared) => match prepared.request().large_content() {
                Some(content) => Box::new(Save::new(turn, session, prepared, content)?),
                None => {
                    let ring = turn.knowledge.ring_of(&prepared.request().key)?;
                    turn.knowledge.ring(ring).gate.queue(prepared.request().author, turn.tag);
                    turn.knowledge.stirred.push(ring);
                    Box::new(AtTheGate(prepared))
                }
            },
            Operation::Stock { key, chunk } => Box::new(Stock::new(turn, session, &key, chunk)?),
            Operation::Claim { key, content } => Box::new(Claim::new(turn, session, &key, content, None)?),
            Operation::Fetch { key, need, queued } => {
                Box::new(Fetch::new(turn, session, &key, need, queued)?)
            }
            Operation::Read { query, span, recency } => {
                let ring = turn.knowledge.ring_asked(&query)?;
                Box::new(Read::new(turn, session, ring, query, span, recency))
            }
            Operation::Recall { key, request } => {
                let ring = turn.knowledge.ring_of(&key)?;
                Box::new(Read::new(turn, session, ring, Query::Outcome(request), None, Recency::Fresh))
            }
        })
    }

    /// Forgets an operation. An update that was sent may still apply.
    pub fn cancel(&mut self, tag: Tag) {
        if let Some(pending) = self.pending.remove(&tag) {
            self.timers.remove(&(pending.timer, tag));
            if let Some(Passage::Open(ring)) = pending.passage {
                self.knowledge.ring(ring).gate.left();
                self.knowledge.stirred.push(ring);
            }
        }
    }

    pub fn receive(&mut self, now: Now, from: ServerId, tag: Tag, reply: Reply, out: &mut Vec<Output>) {
        self.run(now, tag, out, |errand, turn| errand.hear(turn, from, reply));
        self.admit(now, out);
    }

    /// Tells that the link to a server broke or came back. Links count as up until told otherwise.
    pub fn link(&mut self, now: Now, server: ServerId, up: bool, out: &mut Vec<Output>) {
        if self.knowledge.set_link(server, up) && !up {
            for tag in self.pending.keys().copied().collect::<Vec<_>>() {
                self.run(now, tag, out, |errand, turn| errand.lost(turn, server));
            }
        }
    }

    /// Fires the timers that are due.
    pub fn poll(&mut self, now: Now, out: &mut Vec<Output>) {
        let due: Vec<Tag> = self.timers.range(..=(now.instant, Tag(u64::MAX))).map(|(_, tag)| *tag).collect();
        for tag in due {
            if now.instant.since(self.pending[&tag].began) > DOUBT_AFTER && self.next_doubt <= now.instant {
                self.next_doubt = now.instant + DOUBT_AFTER;
                out.push(Output::LayoutOutdated);
            }
            if self.pending[&tag].deadline <= now.instant {
                self.run(now, tag, out, |errand, turn| Some(Err(errand.give_up(turn))));
            } else {
                self.run(now, tag, out, |errand, turn| errand.advance(turn));
            }
        }
        self.admit(now, out);
    }

    /// When to poll next.
    pub fn deadline(&self) -> Option<Instant> {
        let admission = self.knowledge.stirred.first().map(|_| Instant::default());
        admission.or(self.timers.first().map(|(at, _)| *at))
    }

    fn run(
        &mut self,
        now: Now,
        tag: Tag,
        out: &mut Vec<Output>,
        step: impl FnOnce(&mut dyn Errand, &mut Turn) -> Step,
    ) {
        let Some(pending) = self.pending.get_mut(&tag) else { return };
        let result = step(&mut *pending.errand, &mut Turn { now, tag, knowledge: &mut self.knowledge, out });
        if let Some(result) = result {
            self.cancel(tag);
            out.push(Output::Finished(tag, result));
        } else {
            self.timers.remove(&(pending.timer, tag));
            pending.timer = pending.errand.wake().min(pending.deadline);
            self.timers.insert((pending.timer, tag));
        }
    }
}
