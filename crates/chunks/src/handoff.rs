//! Passing the chunks of unfinished uploads from a server that has left a ring to the ring's members.
//!
//! No version refers to these chunks yet, so a new member's state transfer does not include them. The client may be
//! unable to send them again, for example if it reads from a pipe. So the leaving server asks every member to take
//! each chunk, until a quorum has it. Nothing here was confirmed as saved, so the leaving server gives up once the
//! members make no progress.
//!
//! A server that has died, or lost its disk, hands nothing on. So the members that stay do the same for each
//! *newcomer*: a member with a new seat or a new voting key.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::{Action, Instant};
use keel_proof::content::ChunkId;
use keel_proof::{Committee, Hash, RingId, ServerId};
use keel_wire::chunks::Transfer;

use crate::aside::Pager;
use crate::ctx::Ctx;
use crate::fetch::transfer;
use crate::periods::LEASE_MARGIN;

const AT_ONCE: usize = 512;
const ASK_EVERY: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(60);

/// The search for uploads to hand to newcomers looks at [`STEPS`] chunks in two ticks.
const TICK: Duration = Duration::from_millis(25);
const STEPS: usize = 256;

#[derive(Default)]
pub struct Handoff {
    /// Each chunk with the servers that have said that they hold it.
    pending: BTreeMap<ChunkId, BTreeSet<ServerId>>,
    asks_at: Instant,
    gives_up_at: Instant,
    has_given_up: bool,
}

impl Handoff {
    pub fn has_room(&self) -> bool {
        self.pending.len() < AT_ONCE
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn has_given_up(&self) -> bool {
        self.has_given_up
    }

    pub fn add(&mut self, now: Instant, chunk: ChunkId) {
        if self.pending.is_empty() {
            self.gives_up_at = now + PATIENCE;
        }
        self.pending.entry(chunk).or_default();
    }

    pub fn on_taken(&mut self, member: ServerId, chunk: ChunkId) {
        self.pending.entry(chunk).and_modify(|holders| _ = holders.insert(member));
    }

    /// Repeats the requests to the `takers`, and returns the chunks that `enough` of them have, or that were given up.
    pub fn poll(
        &mut self,
        now: Instant,
        ring: RingId,
        takers: &[ServerId],
        enough: usize,
        out: &mut Vec<Action>,
    ) -> Vec<ChunkId> {
        let is_taken = |_: &ChunkId, holders: &mut BTreeSet<_>| {
            self.has_given_up || takers.iter().filter(|member| holders.contains(*member)).count() >= enough
        };
        let taken = Vec::from_iter(self.pending.extract_if(.., is_taken).map(|(chunk, _)| chunk));
        if !taken.is_empty() {
            self.gives_up_at = now + PATIENCE;
        }
        if self.pending.is_empty() || now < self.asks_at {
            return taken;
        }
        if self.gives_up_at <= now {
            self.has_given_up = true;
        }
        self.asks_at = now + ASK_EVERY;
        for (chunk, holders) in &self.pending {
            let lacking = takers.iter().filter(|member| !holders.contains(member));
            out.extend(lacking.map(|member| transfer(*member, ring, *chunk, Transfer::Take)));
        }
        taken
    }
}

/// Hands our unfinished uploads to the newcomers of our rings.
#[derive(Default)]
pub struct Newcomers {
    /// For each newcomer: the last chunk that the search looked at, or `None` once that has finished.
    searches: BTreeMap<(RingId, ServerId), (Option<ChunkId>, Pager, Handoff)>,
    /// The search that was polled last, so that they take turns.
    polled_last: Option<(RingId, ServerId)>,
    next_tick: Instant,
}

impl Newcomers {
    /// Begins a search for each newcomer, if we were a member before it came.
    pub fn on_committee(&mut self, me: ServerId, before: &Committee, now: &Committee) {
        if before.epoch == now.epoch || before.member(me).is_err() {
            return;
        }
        let start = ChunkId { project: now.range.start.project, hash: Hash::default() };
        for member in
            now.members.iter().filter(|member| member.server != me && !before.members.contains(member))
        {
            self.searches
                .insert((now.ring, member.server), (Some(start), Pager::default(), Handoff::default()));
        }
    }

    pub fn on_taken(&mut self, member: ServerId, ring: RingId, chunk: ChunkId) {
        self.searches.entry((ring, member)).and_modify(|(.., handoff)| handoff.on_taken(member, chunk));
    }

    pub fn poll(&mut self, now: Instant, ctx: &Ctx, out: &mut Vec<Action>) {
        let next = self.searches.iter_mut().min_by_key(|(key, _)| Some(**key) <= self.polled_last);
        let Some((&(ring, newcomer), (after, pager, handoff))) = next.filter(|_| self.next_tick <= now)
        else {
            return;
        };
        (self.polled_last, self.next_tick) = (Some((ring, newcomer)), now + TICK);
        if let Some(mut page) =
            after.filter(|_| handoff.has_room()).and_then(|after| pager.page(after, STEPS, out))
        {
            page.retain(|(chunk, _)| ctx.seats.shares(newcomer, ring, chunk.project));
            *after = page.last().map(|(last, _)| *last);
            let uploads =
                page.iter().filter(|(_, kept)| kept.lease > Some(ctx.receipt_end(ring) + LEASE_MARGIN));
            uploads.for_each(|(chunk, _)| handoff.add(now, *chunk));
        }
        handoff.poll(now, ring, &[newcomer], 1, out);
        if after.is_none() && handoff.is_idle() || handoff.has_given_up() {
            self.searches.remove(&(ring, newcomer));
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.searches.is_empty()).then_some(self.next_tick)
    }
}
