//! All of a client's decisions, with no IO and no clock. Operations and replies go in, and messages and results
//! come out. [`crate::Client`] runs the core over the network, and the simulator runs the same code.
//!
//! Each operation runs as a task with one timer. The tasks share a [`ClusterView`].

#![warn(clippy::disallowed_methods, clippy::iter_over_hash_type)]

mod ahead;
mod cluster_view;
mod content;
mod floors;
mod lateness;
mod operation;
mod owed;
mod past_eras;
mod read;
mod reroute;
mod save;
mod servers;
mod session;
mod task;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Instant, Now};
use keel_proof::RingId;
use keel_proof::{Directory, Hash, Query, ServerId, SiteId, Verifier};
use keel_wire::Tag;
use keel_wire::reply::Reply;

use crate::Error;
pub use ahead::{CheckAhead, Hashed};
pub use cluster_view::ClusterView;
pub use content::{Direction, Flight, Transfer, Windows};
use content::{Fetch, GetReceipts, PutChunk, Save};
pub use floors::{Floor, Floors};
use operation::Call;
pub use operation::{Done, Operation, Output, Reading, Recency, Stored};
use owed::Owed;
use read::query::Read;
use save::introduction::Introductions;
pub use save::introduction::{INTRODUCTION, introduction};
use save::update::Update;
use save::words::Word;
pub use session::{Session, SignedUpdate};
use task::{Ctx, Step, Task};

/// An operation that takes this long may be asking members that have all been replaced, so the layout is read
/// again.
const CHECK_LAYOUT_AFTER: Duration = Duration::from_secs(2);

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
    owed: Owed,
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
        let ctx = &mut Ctx { now, tag, deadline: call.deadline, cluster_view: &mut self.cluster_view, out };
        let ring = call.operation.ring(ctx.cluster_view);
        match ring.and_then(|ring| Ok((ring, Self::task(ctx, &call.session, call.operation.clone())?))) {
            Ok((ring, task)) => {
                self.timers.insert((call.deadline, tag));
                let (timer, owed) = (call.deadline, Owed::default());
                self.pending.insert(tag, Pending { timer, call, ring, task, owed });
                self.run(now, tag, out, |task, ctx| task.advance(ctx));
            }
            Err(error) => out.push(Output::Finished(call.tag, Err(error))),
        }
    }

    /// Runs after each input. It restarts the operations that a split has moved, tells updates of a new leader, and
    /// sends the updates whose turn has come.
    fn admit(&mut self, now: Now, out: &mut Vec<Output>) {
        self.reroute(now, out);
        self.tell_of_new_leaders(now, out);
        for ring in Vec::from_iter(self.cluster_view.with_lines.iter().copied()) {
            while let Some(tag) = self.cluster_view.ring(ring).turns.next(now.instant) {
                self.run(now, tag, out, |task, ctx| task.on_turn(ctx));
            }
            if !self.cluster_view.ring(ring).turns.has_lines() {
                self.cluster_view.with_lines.remove(&ring);
            }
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
        }
    }

    fn task(ctx: &mut Ctx, session: &Session, operation: Operation) -> Result<Box<dyn Task>, Error> {
        let session = session.clone();
        Ok(match operation {
            Operation::Update(signed_update) => match signed_update.request().large_content() {
                Some(content) => Box::new(Save::new(ctx, session, signed_update, content)?),
                None => {
                    let ring = ctx.cluster_view.ring_of(&signed_update.request().key)?;
                    Box::new(Update::new(ctx, session, signed_update, ring))
                }
            },
            Operation::PutChunk { key, chunk } => Box::new(PutChunk::new(ctx, session, &key, chunk)?),
            Operation::GetReceipts { key, content, began, chunk } => {
                Box::new(GetReceipts::new(ctx, session, &key, content, began, chunk)?)
            }
            Operation::Fetch { key, need, within } => {
                Box::new(Fetch::hedged_request(ctx, session, &key, need, within)?)
            }
            Operation::Read { query, span, recency: Recency::Newest } => {
                Box::new(read::newest::Newest::new(ctx, session, reroute::key_of(&query)?, query, span)?)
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

    /// Removes a task, and its place in line.
    fn end(&mut self, tag: Tag) -> Option<Call> {
        let Pending { call, ring, timer, .. } = self.pending.remove(&tag)?;
        self.timers.remove(&(timer, tag));
        self.rerouted.remove(&call.tag);
        self.cluster_view.uplink.end_all(tag);
        self.cluster_view.downlink.end_all(tag);
        self.cluster_view.ring(ring).push_window.end(tag);
        self.cluster_view.ring(ring).turns.end(tag);
        Some(call)
    }

    /// The work on this reply that can be done without the core, if the reply is wanted.
    pub fn check_ahead(&self, from: ServerId, tag: Tag, reply: &Reply) -> Option<CheckAhead> {
        let ring = self.pending.get(&tag).filter(|pending| pending.owed.has(from))?.ring;
        let view = &self.cluster_view;
        let signers = matches!(reply, Reply::Answer { .. })
            .then(|| (view.verifier().clone(), Arc::clone(view.committee(ring))));
        Some(CheckAhead { signers, slice: CheckAhead::slice_of(reply) })
    }

    /// As [`Self::receive`], with the result of [`CheckAhead::run`].
    pub fn receive_checked(
        &mut self,
        now: Now,
        from: ServerId,
        tag: Tag,
        (reply, hashed): (Reply, Hashed),
        out: &mut Vec<Output>,
    ) {
        self.cluster_view.hashed = hashed;
        self.receive(now, from, tag, reply, out);
        self.cluster_view.hashed = Hashed::default();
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
        if let Reply::Rate { ring, project, weight_per_s } = reply {
            self.cluster_view.on_rate(now.instant, ring, Word { member: from, project, weight_per_s });
            return self.admit(now, out);
        }
        self.cluster_view.servers.hedges.heard(from);
        if tag == INTRODUCTION {
            return self.introductions.hear(from, &reply);
        }
        if !matches!(reply, Reply::Declined(_)) {
            self.cluster_view.overtaken.answered(from, tag);
        }
        if self.pending.get_mut(&tag).is_some_and(|pending| pending.owed.take(from, &reply)) {
            self.run(now, tag, out, |task, ctx| task.hear(ctx, from, reply));
        }
        self.admit(now, out);
    }

    /// Reports that a connection has ended, perhaps only because it was idle. The next one begins anew.
    pub fn on_closed(&mut self, now: Now, server: ServerId) {
        self.introductions.forget(server);
        self.cluster_view.forget_rates_of(now.instant, server);
    }

    /// Reports that the link to a server broke or came back. A link counts as up until it is reported down.
    pub fn link(&mut self, now: Now, server: ServerId, up: bool, out: &mut Vec<Output>) {
        if !up {
            self.on_closed(now, server);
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
            let Pending { call, task, .. } = &self.pending[&tag];
            let (age, deadline) = (now.instant.since(call.began), call.deadline);
            if age > CHECK_LAYOUT_AFTER && self.next_layout_check <= now.instant {
                // Every client's reads of the layout would add to an overload. But members that have left may be lying.
                let ctx = &mut Ctx { now, tag, deadline, cluster_view: &mut self.cluster_view, out };
                let is_long_ago = self.next_layout_check + age / 2 <= now.instant;
                if age > deadline.since(now.instant) && is_long_ago || !task.is_held_up(ctx) {
                    self.next_layout_check = now.instant + CHECK_LAYOUT_AFTER;
                    self.introductions.doubt();
                    out.push(Output::LayoutOutdated);
                }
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
        let rings = self.cluster_view.with_lines.iter().map(|ring| &self.cluster_view.rings[ring]);
        rings.filter_map(|ring| ring.turns.deadline()).chain(self.timers.first().map(|(at, _)| *at)).min()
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
        let (first, deadline) = (out.len(), pending.call.deadline);
        let was_spreading = pending.task.is_spreading();
        let ctx = &mut Ctx { now, tag, deadline, cluster_view: &mut self.cluster_view, out };
        let result = step(&mut *pending.task, ctx);
        pending.call.deadline = ctx.deadline;
        pending.owed.add(&out[first..]);
        if !was_spreading && pending.task.is_spreading() {
            out.push(Output::Spreading(pending.call.tag));
        }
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
