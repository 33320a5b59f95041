//! All of a client's decisions, with no IO and no clock: operations and replies in, messages and
//! results out. [`crate::Client`] runs it over the network, and the simulator runs it over none.
//!
//! Each operation is a task with one timer. The tasks share what the client has learnt.

#![warn(clippy::disallowed_methods, clippy::iter_over_hash_type)]

mod cluster_view;
mod content;
mod lateness;
mod read;
mod reroute;
mod save;
mod session;
mod task;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Instant, Now};
use keel_proof::content::{Chunk, Content, Need};
use keel_proof::{Blob, Directory, Found, Hash, Key, Outcome, Query, RequestKey, ServerId, SiteId, Verifier};
use keel_proof::{Receipt, RingId};
use keel_wire::reads::Span;
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

use crate::{Certified, Error};
pub use cluster_view::ClusterView;
use content::{Fetch, GetReceipts, PutChunk, Save};
pub use content::{Window, Windows};
use read::query::Read;
pub use save::introduction::INTRODUCTION;
use save::introduction::Introductions;
use save::update::Update;
use save::window::QueuedUpdate;
pub use session::{Floor, Session, SignedUpdate};
use task::{Ctx, Step, Task};

/// An operation that takes this long may be asking members that have all been replaced.
const CHECK_LAYOUT_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub enum Operation {
    Update(SignedUpdate),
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
    PutChunk {
        key: Key,
        chunk: Chunk,
    },
    /// Gets receipts for content whose chunks are with the ring. An update does this itself if it must.
    GetReceipts {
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
    /// Its header was stamped at most this long before the read began.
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
    ChunkStored,
    Receipts(Vec<Receipt>),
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
    /// catalog's layout, and [`ClusterView::amend`].
    LayoutOutdated,
}

pub struct Core {
    cluster_view: ClusterView,
    pending: BTreeMap<Tag, Pending>,
    timers: BTreeSet<(Instant, Tag)>,
    /// For each operation that has begun again in another ring: the tag of its present task.
    rerouted: BTreeMap<Tag, Tag>,
    last_tag: Tag,
    next_layout_check: Instant,
    introductions: Introductions,
}

struct Pending {
    call: Call,
    ring: RingId,
    task: Box<dyn Task>,
    timer: Instant,
    /// Whether it is a small update that has passed its ring's gate.
    admitted: bool,
}

/// What the caller asked for, and under which tag it hears of the end.
struct Call {
    tag: Tag,
    session: Session,
    operation: Operation,
    began: Instant,
    deadline: Instant,
}

impl Call {
    /// Such an update stays at the gate. In a long overload, the ring would otherwise work only on those that
    /// time out before their answer comes.
    fn is_nearly_over(&self, now: Instant) -> bool {
        self.deadline.since(now) < self.deadline.since(self.began) / 16
    }
}

impl Core {
    /// `entropy` must be secret, and different at every start: the nonces of fresh reads come from it.
    pub fn new(directory: Arc<Directory>, site: SiteId, verifier: Verifier, entropy: Hash) -> Self {
        Self {
            cluster_view: ClusterView::new(directory, site, verifier, entropy),
            pending: BTreeMap::new(),
            timers: BTreeSet::new(),
            rerouted: BTreeMap::new(),
            last_tag: Tag(0),
            next_layout_check: Instant::default(),
            introductions: Introductions::default(),
        }
    }

    pub fn cluster_view(&mut self) -> &mut ClusterView {
        &mut self.cluster_view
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
        let (tag, began) = (self.last_tag, now.instant);
        let call = Call { tag, session: session.clone(), operation, began, deadline: began + patience };
        self.begin(now, tag, call, out);
        self.admit(now, out);
        tag
    }

    fn begin(&mut self, now: Now, tag: Tag, call: Call, out: &mut Vec<Output>) {
        let ctx = &mut Ctx { now, tag, cluster_view: &mut self.cluster_view, out };
        let ring = call.operation.ring(ctx.cluster_view);
        match ring.and_then(|ring| Ok((ring, Self::task(ctx, &call.session, call.operation.clone())?))) {
            Ok((ring, task)) => {
                self.timers.insert((call.deadline, tag));
                self.pending.insert(tag, Pending { timer: call.deadline, call, ring, task, admitted: false });
                self.run(now, tag, out, |task, ctx| task.advance(ctx));
            }
            Err(error) => out.push(Output::Finished(call.tag, Err(error))),
        }
    }

    /// Begins again what a split has moved, and begins the updates that their gates now have room for.
    fn admit(&mut self, now: Now, out: &mut Vec<Output>) {
        self.reroute(now, out);
        self.tell_of_new_leaders(now, out);
        while let Some(&ring) = self.cluster_view.windows_to_check.last() {
            let Some(tag) = self.cluster_view.ring(ring).update_window.admit() else {
                self.cluster_view.windows_to_check.pop();
                continue;
            };
            let Some(Pending {
                call: Call { session, operation: Operation::Update(prepared), .. },
                task,
                admitted,
                ..
            }) = self.pending.get_mut(&tag).filter(|pending| !pending.call.is_nearly_over(now.instant))
            else {
                self.cluster_view.ring(ring).update_window.left();
                continue;
            };
            let ctx = &mut Ctx { now, tag, cluster_view: &mut self.cluster_view, out };
            (*task, *admitted) = (Box::new(Update::new(ctx, session.clone(), prepared.clone(), ring)), true);
            self.run(now, tag, out, |task, ctx| task.advance(ctx));
        }
    }

    fn tell_of_new_leaders(&mut self, now: Now, out: &mut Vec<Output>) {
        while let Some(ring) = self.cluster_view.new_leaders.pop() {
            let of_ring = self.pending.iter().filter(|(_, pending)| pending.ring == ring);
            for tag in Vec::from_iter(of_ring.map(|(tag, _)| *tag)) {
                self.run(now, tag, out, |task, ctx| {
                    task.on_new_leader(ctx);
                    None
                });
            }
            self.cluster_view.windows_to_check.push(ring);
        }
    }

    fn task(ctx: &mut Ctx, session: &Session, operation: Operation) -> Result<Box<dyn Task>, Error> {
        let session = session.clone();
        Ok(match operation {
            Operation::Update(prepared) => match prepared.request().large_content() {
                Some(content) => Box::new(Save::new(ctx, session, prepared, content)?),
                None => {
                    let ring = ctx.cluster_view.ring_of(&prepared.request().key)?;
                    ctx.cluster_view.ring(ring).update_window.queue(prepared.request().author, ctx.tag);
                    ctx.cluster_view.windows_to_check.push(ring);
                    Box::new(QueuedUpdate(prepared))
                }
            },
            Operation::PutChunk { key, chunk } => Box::new(PutChunk::new(ctx, session, &key, chunk)?),
            Operation::GetReceipts { key, content } => {
                Box::new(GetReceipts::new(ctx, session, &key, content, None)?)
            }
            Operation::Fetch { key, need, queued } => {
                Box::new(Fetch::hedged_request(ctx, session, &key, need, queued)?)
            }
            Operation::Read { query, span, recency } => {
                Box::new(Read::hedged_request(ctx, session, reroute::key_of(&query)?, query, span, recency)?)
            }
            Operation::Recall { key, request } => Box::new(Read::hedged_request(
                ctx,
                session,
                key,
                Query::Outcome(request),
                None,
                Recency::Fresh,
            )?),
        })
    }

    /// Forgets an operation. An update that was sent may still apply.
    pub fn cancel(&mut self, tag: Tag) {
        self.end(self.rerouted.get(&tag).copied().unwrap_or(tag));
    }

    fn end(&mut self, tag: Tag) -> Option<Call> {
        let Pending { call, ring, timer, admitted, .. } = self.pending.remove(&tag)?;
        self.timers.remove(&(timer, tag));
        self.rerouted.remove(&call.tag);
        if admitted {
            self.cluster_view.ring(ring).update_window.left();
            self.cluster_view.windows_to_check.push(ring);
        }
        Some(call)
    }

    pub fn receive(&mut self, now: Now, from: ServerId, tag: Tag, reply: Reply, out: &mut Vec<Output>) {
        if let Reply::Outcomes(outcomes) = reply {
            for (tag, answer) in outcomes.answers() {
                self.receive(now, from, tag, Reply::Answer { answer, freshness: None, slice: None }, out);
            }
            return;
        }
        if let Reply::Crowded(ring) = reply {
            return self.cluster_view.on_crowded(now.instant, ring, from);
        }
        self.cluster_view.servers.hedges.heard(from);
        if tag == INTRODUCTION {
            return self.introductions.hear(now.instant, from, &reply);
        }
        if !matches!(reply, Reply::Declined(_)) {
            self.cluster_view.overtaken.answered(from, tag);
        }
        self.run(now, tag, out, |task, ctx| task.hear(ctx, from, reply));
        self.admit(now, out);
    }

    /// Tells that the link to a server broke or came back. Links count as up until told otherwise.
    pub fn link(&mut self, now: Now, server: ServerId, up: bool, out: &mut Vec<Output>) {
        if !up {
            self.introductions.forget(server);
        }
        if !self.cluster_view.set_link(server, up) {
            return;
        }
        if up {
            self.cluster_view.servers.hedges.heard(server);
        } else {
            for tag in self.pending.keys().copied().collect::<Vec<_>>() {
                self.run(now, tag, out, |task, ctx| task.lost(ctx, server));
            }
        }
    }

    /// Fires the timers that are due.
    pub fn poll(&mut self, now: Now, out: &mut Vec<Output>) {
        let due: Vec<Tag> = self.timers.range(..=(now.instant, Tag(u64::MAX))).map(|(_, tag)| *tag).collect();
        for tag in due {
            if now.instant.since(self.pending[&tag].call.began) > CHECK_LAYOUT_AFTER
                && self.next_layout_check <= now.instant
            {
                self.next_layout_check = now.instant + CHECK_LAYOUT_AFTER;
                out.push(Output::LayoutOutdated);
            }
            if self.pending[&tag].call.deadline <= now.instant {
                self.run(now, tag, out, |task, ctx| Some(Err(task.give_up(ctx))));
            } else {
                self.run(now, tag, out, |task, ctx| task.advance(ctx));
            }
        }
        self.admit(now, out);
    }

    /// When to poll next.
    pub fn deadline(&self) -> Option<Instant> {
        let admission = self.cluster_view.windows_to_check.first().map(|_| Instant::default());
        admission.or(self.timers.first().map(|(at, _)| *at))
    }

    fn run(
        &mut self,
        now: Now,
        tag: Tag,
        out: &mut Vec<Output>,
        step: impl FnOnce(&mut dyn Task, &mut Ctx) -> Step,
    ) {
        let Some(pending) = self.pending.get_mut(&tag) else { return };
        let first = out.len();
        let result =
            step(&mut *pending.task, &mut Ctx { now, tag, cluster_view: &mut self.cluster_view, out });
        let introduce = |output| self.introductions.before(now.instant, &pending.call, output);
        let introductions = Vec::from_iter(out[first..].iter().filter_map(introduce));
        out.splice(first..first, introductions);
        if let Some(result) = result {
            out.extend(self.end(tag).map(|call| Output::Finished(call.tag, result)));
        } else {
            self.timers.remove(&(pending.timer, tag));
            pending.timer = pending.task.wake().min(pending.call.deadline);
            self.timers.insert((pending.timer, tag));
        }
    }
}
