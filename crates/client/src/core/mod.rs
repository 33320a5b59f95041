//! All of a client's decisions, with no IO and no clock. Operations and replies go in, and messages and results
//! come out. [`crate::Client`] runs the core over the network, and the simulator runs the same code.
//!
//! Each operation runs as a task with one timer. The tasks share a [`ClusterView`].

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

/// An operation that takes this long may be asking members that have all been replaced, so the layout is read
/// again.
const CHECK_LAYOUT_AFTER: Duration = Duration::from_secs(2);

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
    /// Gets receipts for content whose chunks the ring already holds. An update does this itself if it has none.
    GetReceipts {
        key: Key,
        content: Content,
    },
    /// Reads an index or a piece of this file's content. `queued` bytes of the same transfer are in flight.
    Fetch {
        key: Key,
        need: Need,
        queued: u64,
    },
}

/// How new a read's answer must be. Either way, it is never older than what its user has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recency {
    /// The answer reflects every update that was saved before the read began.
    Fresh,
    /// The answer's header was stamped at most this long before the read began.
    Within(Duration),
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

/// What the core asks its driver to do.
pub enum Output {
    /// The message may be lost. Tasks retry by themselves.
    Send(ServerId, Message),
    Finished(Tag, Result<Done, Error>),
    /// A ring has a member that the directory lacks, or is so late that it may have moved. The driver should read
    /// the catalog's layout, and call [`ClusterView::amend`].
    LayoutOutdated,
}

/// The open operations of one client, and their timers.
pub struct Core {
    cluster_view: ClusterView,
    pending: BTreeMap<Tag, Pending>,
    timers: BTreeSet<(Instant, Tag)>,
    /// For each operation that was restarted in another ring: the caller's tag, and the tag of the current task.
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
    /// Whether this is an update that holds a place in its ring's update window.
    admitted: bool,
}

/// What the caller asked for, and the tag under which the result is reported.
struct Call {
    tag: Tag,
    session: Session,
    operation: Operation,
    began: Instant,
    deadline: Instant,
}

impl Call {
    /// Whether less than a sixteenth of the timeout is left. Such an update is not sent. Otherwise, in a long
    /// overload, the ring would work only on updates that time out before their answers arrive.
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

    /// Begins an operation. Within `patience`, it ends in an [`Output::Finished`] with the returned tag.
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

    /// Runs after each input. It restarts the operations that a split has moved, tells updates of a new leader, and
    /// sends the queued updates for which their ring's window now has room.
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

    /// Removes a task, and frees its place in the update window.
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

    /// Reports that the link to a server broke or came back. A link counts as up until it is reported down.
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

    /// Runs one step of a task, and then either finishes the task or resets its timer.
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
