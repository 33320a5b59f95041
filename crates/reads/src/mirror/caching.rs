//! What a secondary does for a project's ring, in place of copying its map (rule Q10).
//!
//! It takes any certified header that it cannot reach by blocks, and fetches the nodes that it then lacks. One secondary at
//! each site is the ring's *keeper*. That one always replays the blocks, and [fills](crate::cache::fill) what it has skipped.
//! So it has the ring's latest changes for a recovery, and for a site that is cut off.

use std::collections::BTreeSet;
use std::time::Duration;

use keel_machine::{Action, Dropped, Instant, Link, RareEvent, Snapshot, Write};
use keel_proof::map::{Address, Node};
use keel_proof::state::State;
use keel_proof::{Blob, Hash, Invalid, Role, ServerId};
use keel_wire::reads::{Fetch, Pace, Purpose, Read, Share, Tip, ToMirror, Wanted, Wish};
use keel_wire::reply::Declined;

use super::{CUT_OFF, Kept, Mirror};
use crate::cache::fill::Fill;
use crate::cache::lender::{Loan, Offer};
use crate::chain::{Chain, epoch_after, progress, skips_epochs, take_page, verify_tip};
use crate::ctx::Ctx;
use crate::follow::Offence;
use crate::serve::{ChunkRead, Miss};
use crate::trails::on_a_trail;

/// How many fetches a ring may have under way, besides those of readers in its reserve.
const MOST_FETCHES: usize = 1024;
/// No honest list of terms takes more fetches.
const MOST_ROUNDS: usize = 32;

/// How long, beyond the round trip, the first reads of a ring wait for the parent's newest header, and how many may.
const WAKING: Duration = Duration::from_millis(40);
const MOST_WAKERS: usize = 1024;

/// What a fetch is for.
pub enum Errand {
    Read(Box<Miss>),
    Child(ServerId, Box<Fetch>),
    /// The oldest push that waits, which lacks these nodes.
    Replay(Vec<Address>),
    /// A header that may be on another branch than ours, with the nodes that were fetched for it so far.
    Skip(Box<(ServerId, Tip)>, Vec<Vec<Blob>>),
    Fill(u64),
}

/// The reads that have found the ring unread, and so perhaps behind.
pub struct Waking {
    pub until: Instant,
    reads: Vec<(Link, Waker)>,
}

pub enum Waker {
    Read(Box<Read>),
    Chunk(ChunkRead),
}

/// Headers.
impl Mirror {
    /// What to ask of the parent.
    pub(super) fn wish(&self, ctx: &Ctx) -> Wish {
        if !ctx.is_cache() {
            return Wish::EVERYTHING;
        }
        let mut wish = self.demand.wish(ctx.now.instant);
        if self.is_keeper {
            wish.share = Share::Blocks;
            // A request to hurry would come too late.
            if self.epoch_chain.committee().members.iter().all(|member| member.site != ctx.topology.site) {
                wish.pace = Pace::Prompt;
            }
        }
        if ctx.topology.context.disk.is_exhausted() {
            wish.share = Share::Headers;
        }
        wish
    }

    pub fn follow_headers(&mut self, ctx: &mut Ctx) {
        self.demand.insist(ctx.now.instant, Wish { share: Share::Headers, pace: Pace::Slow });
    }

    /// Takes a certified header without the blocks that led to it.
    pub(super) fn skip_to(&mut self, ctx: &mut Ctx, from: ServerId, tip: Tip, fetched: Vec<Vec<Blob>>) {
        let Some(snapshot) = self.verify_pushed(ctx, from, tip.clone()) else { return };
        let mut dropped = None;
        if let Some(ours) = self.kept().map(|chain| &chain.snapshot) {
            // ⚠ A state whose terms cannot be read passes for a fork.
            let (theirs, trail) = on_a_trail(&snapshot, fetched.concat());
            dropped = Dropped::beside(ours, &theirs).or_else(|| Dropped::of(ours, &snapshot.epoch_chain));
            let lacking = trail.lacking();
            if !lacking.is_empty() {
                if fetched.len() < MOST_ROUNDS {
                    let errand = Errand::Skip(Box::new((from, tip)), fetched);
                    let fetch = self.fetches.send(
                        ctx,
                        from,
                        Purpose::Read,
                        theirs.state.root(),
                        Wanted::Nodes(lacking),
                        errand,
                    );
                    self.following.iter_mut().for_each(|following| following.pushes.wait_for(from, fetch));
                }
                return;
            }
        }
        if let Some(dropped) = dropped {
            ctx.out.push(Action::Write(Write::SetAside(dropped)));
            self.kept = Kept::Nothing;
        }
        self.take_header(ctx, snapshot);
    }

    /// Whether a tip is of the newest epoch that we know, or leads on from there.
    fn can_verify(&self, tip: &Tip) -> bool {
        !skips_epochs(&self.epoch_chain, tip)
            && epoch_after(&tip.certificate.header) >= self.epoch_chain.committee().epoch
    }

    fn ask_for_tip(&mut self, ctx: &mut Ctx, parent: ServerId) {
        self.asked_for_tip = Some(parent);
        ctx.send(parent, ToMirror::Compare(self.epoch_chain.committee().epoch));
    }

    /// `None` if the header is no news, is false, or is of an epoch that we must first ask about.
    fn verify_pushed(&mut self, ctx: &mut Ctx, from: ServerId, tip: Tip) -> Option<Snapshot> {
        if !self.can_verify(&tip) {
            self.ask_for_tip(ctx, from);
            return None;
        }
        if self.chain.as_ref().is_some_and(|ours| progress(&tip.certificate.header) < progress(ours.header()))
        {
            return None;
        }
        let context = &ctx.topology.context;
        match verify_tip(context, &self.epoch_chain, tip) {
            Ok((epoch_chain, certificate)) => {
                let state = State::stored(certificate.header.root, context.disk.nodes(ctx.ring));
                Some(Snapshot { epoch_chain, certificate, state })
            }
            Err(why) => {
                self.catch(ctx, from, why);
                None
            }
        }
    }

    pub(super) fn catch(&mut self, ctx: &mut Ctx, liar: ServerId, why: Invalid) {
        ctx.blame(liar, why);
        if let Some(following) = self.following.as_mut().filter(|it| it.parent.server() == liar) {
            following.parent.leave(ctx, Offence::Lied);
        }
    }

    pub(super) fn on_parents_tip(&mut self, ctx: &mut Ctx, from: ServerId, tip: Tip) {
        if self.can_verify(&tip) {
            return self.skip_to(ctx, from, tip, Vec::new());
        }
        match take_page(&ctx.topology.context, &mut self.epoch_chain, &tip) {
            Ok(true) => self.ask_for_tip(ctx, from),
            Ok(false) => {}
            Err(why) => self.catch(ctx, from, why),
        }
    }

    fn take_header(&mut self, ctx: &mut Ctx, mut snapshot: Snapshot) {
        let Some(following) = &mut self.following else { return };
        let ours = self.chain.as_ref().map(|chain| &chain.snapshot);
        let is_idle =
            ours.is_some_and(|it| it.certificate.header.updates == snapshot.certificate.header.updates);
        following.parent.on_header(ctx, &snapshot, is_idle);
        following.cut_off_at = ctx.after(CUT_OFF);
        if ours.is_none() || following.parent.wish().share == Share::Blocks {
            ctx.rare(RareEvent::SkippedBlocks);
            following.parent.on_skipped(ctx);
        }
        if ours.is_none_or(|ours| ours.epoch() != snapshot.epoch()) {
            ctx.out.push(Action::Write(Write::BeginCopy(snapshot.epoch_chain.clone())));
            following.checkpoint_at = ctx.now.instant;
        }
        match ours {
            Some(ours) if ours.state.root() == snapshot.state.root() => snapshot.state = ours.state.clone(),
            _ => {
                // The new state finds the nodes that we have made only once they are stored.
                if let Some(ours) = ours.filter(|_| following.updates > 0 && following.storing.is_none())
                    && !ctx.topology.context.disk.is_exhausted()
                {
                    following.storing_updates = std::mem::take(&mut following.updates);
                    following.storing = Some(self.kept.checkpoint(ctx, ours));
                }
                self.kept.on_skip(ctx, ours, &snapshot, self.is_keeper);
                following.fill = None;
            }
        }
        self.current = true;
        self.advance(ctx, snapshot, Vec::new());
        self.on_awake(ctx);
    }
}

/// The first reads of a ring.
impl Mirror {
    /// Begins to wait for the parent's newest header, if we have let it take its time.
    pub(super) fn wake(&mut self, ctx: &Ctx) {
        let parent = self.following.as_ref().map(|following| &following.parent);
        if ctx.is_cache() && self.waking.is_none() && parent.is_none_or(|it| it.wish().pace == Pace::Slow) {
            let round_trip = parent.map(|it| ctx.topology.round_trip(it.server())).unwrap_or_default();
            self.waking = Some(Waking { until: ctx.after(WAKING + round_trip), reads: Vec::new() });
        }
    }

    /// Serves a read, at once or when the ring is awake.
    pub(super) fn serve(&mut self, ctx: &mut Ctx, link: Link, read: Waker) {
        match (self.waking.as_mut().filter(|it| it.reads.len() < MOST_WAKERS), read) {
            (Some(waking), read) => waking.reads.push((link, read)),
            (None, Waker::Read(read)) => self.serve_read(ctx, link, read),
            (None, Waker::Chunk(read)) => self.serve_chunk(ctx, link, read),
        }
    }

    pub(super) fn on_awake(&mut self, ctx: &mut Ctx) {
        for (link, read) in self.waking.take().into_iter().flat_map(|waking| waking.reads) {
            self.serve(ctx, link, read);
        }
    }
}

/// Nodes.
impl Mirror {
    pub(super) fn poll_cache(&mut self, ctx: &mut Ctx) {
        self.lender.expire(ctx.now.instant);
        while let Some((source, number)) = self.fetches.late(ctx.now.instant) {
            self.on_late_fetch(ctx, source, number);
        }
        if let Some(following) = &self.following
            && following.pushes.awaited.is_some_and(|(source, _)| source != following.parent.server())
        {
            self.stop_waiting_for_nodes();
        }
        for mut miss in std::mem::take(&mut self.reads.misses) {
            match &self.following {
                None => miss.decline(ctx, Declined::Behind(None)),
                Some(_) if self.fetches.count() >= MOST_FETCHES && !self.reads.make_room_for(&mut miss) => {
                    miss.decline(ctx, Declined::Busy)
                }
                Some(following) => {
                    let (root, wanted) = miss.wanted();
                    let errand = Errand::Read(Box::new(miss));
                    self.fetches.send(ctx, following.parent.server(), Purpose::Read, root, wanted, errand);
                }
            }
        }
        if let (Some(following), Some(chain)) = (&mut self.following, &self.chain) {
            if !self.is_keeper {
                following.fill = None;
            } else if following.fill.is_none() {
                let base = if let Kept::Earlier(kept, _) = &self.kept { Some(&kept.snapshot) } else { None };
                following.fill = Some(Fill::new(ctx, base.filter(|_| self.has_filled)));
            }
            following.fill.iter_mut().for_each(|fill| fill.poll(ctx, &chain.snapshot));
        }
    }

    /// Fetches nodes that the oldest push lacks.
    pub(super) fn fetch_for_replay(&mut self, ctx: &mut Ctx, lacking: Vec<Address>) {
        let (Some(following), Some(chain)) = (&mut self.following, &self.chain) else { return };
        let parent = following.parent.server();
        let (root, wanted) = (chain.header().root, Wanted::Nodes(lacking.clone()));
        let fetch = self.fetches.send(ctx, parent, Purpose::Read, root, wanted, Errand::Replay(lacking));
        following.pushes.wait_for(parent, fetch);
    }

    /// A secondary that has held up our pushes by its silence is left at once. Any answer would clear its count of failures.
    fn on_late_fetch(&mut self, ctx: &mut Ctx, source: ServerId, number: u64) {
        let has_held_up =
            self.following.as_ref().is_some_and(|it| it.pushes.awaited == Some((source, number)));
        self.on_fetched(ctx, source, number, Vec::new());
        if let Some(following) = self.following.as_mut().filter(|it| it.parent.server() == source)
            && has_held_up
            && !ctx.topology.is_primary(source)
        {
            following.parent.leave(ctx, Offence::Slow);
        }
    }

    /// Forgets the fetch that the pushes wait for. The oldest push is tried again, unless its sender has been left.
    pub(super) fn stop_waiting_for_nodes(&mut self) {
        if let Some((source, number)) = self.following.as_ref().and_then(|it| it.pushes.awaited) {
            self.fetches.finish(source, number);
            self.resume_pushes();
        }
    }

    /// `nodes` is empty if the source is late.
    pub(super) fn on_fetched(&mut self, ctx: &mut Ctx, from: ServerId, number: u64, nodes: Vec<Blob>) {
        let Some(errand) = self.fetches.finish(from, number) else { return };
        let has_helped = match errand {
            Errand::Read(miss) => {
                let newest = self.chain.as_ref().filter(|_| self.current).map(|chain| &chain.snapshot);
                let Some(has_helped) = self.reads.on_fetched(ctx, newest, *miss, nodes) else { return };
                has_helped
            }
            // What a child asks for need not exist.
            Errand::Child(child, fetch) => return self.lend(ctx, child, fetch, Offer::Of(nodes)),
            Errand::Replay(lacking) => {
                let nodes = among(&lacking, nodes);
                let has_helped = !nodes.is_empty();
                ctx.store_nodes(nodes);
                self.on_fetched_for_replay(ctx, has_helped);
                has_helped
            }
            Errand::Skip(pushed, mut fetched) => {
                self.resume_pushes();
                let has_helped = !nodes.is_empty() && fetched.len() + 1 < MOST_ROUNDS;
                if has_helped {
                    fetched.push(nodes);
                    self.skip_to(ctx, pushed.0, pushed.1, fetched);
                } else if let Some(following) =
                    self.following.as_mut().filter(|it| it.parent.server() == from)
                {
                    following.parent.leave(ctx, Offence::Slow);
                }
                return;
            }
            Errand::Fill(number) => {
                if let Some(fill) = self.fill(number) {
                    fill.on_fetched(ctx, nodes);
                }
                return;
            }
        };
        if let Some(following) = self.following.as_mut().filter(|it| it.parent.server() == from) {
            following.parent.on_fetched(ctx, has_helped);
        }
    }

    fn fill(&mut self, number: u64) -> Option<&mut Fill> {
        self.following.as_mut()?.fill.as_mut().filter(|fill| fill.number == number)
    }

    pub fn on_walked(&mut self, ctx: &mut Ctx, number: u64) {
        let Some(following) = &mut self.following else { return };
        let Some(fill) = following.fill.as_mut().filter(|fill| fill.number == number) else { return };
        if let Some((root, lacking)) = fill.on_walked(ctx) {
            let members = ctx.topology.members(self.epoch_chain.committee());
            let source = fill.choose_source(ctx, following.parent.server(), members);
            self.fetches.send(
                ctx,
                source,
                Purpose::Stream,
                root,
                Wanted::Nodes(lacking),
                Errand::Fill(number),
            );
        } else if fill.is_done() {
            self.has_filled = true;
            if !matches!(std::mem::replace(&mut self.kept, Kept::Newest), Kept::Newest) {
                following.checkpoint_at = ctx.now.instant;
            }
        }
    }

    /// Begins to answer a child's fetch.
    pub(super) fn lend(&mut self, ctx: &mut Ctx, child: ServerId, fetch: Box<Fetch>, offer: Offer) {
        let (number, purpose) = (fetch.number, fetch.purpose);
        let is_fit =
            |_: &&Chain| !matches!(&fetch.wanted, Wanted::ForRead(read) if !crate::serve::fits(read));
        let has_begun = self.chain.as_ref().filter(is_fit).is_some_and(|chain| {
            let directory = &ctx.topology.context.directory;
            let (loan, lookup) =
                self.lender.lend(ctx.now.instant, directory, &chain.snapshot, (child, fetch), offer);
            ctx.shared.prefetches.lend(ctx.ring, loan, lookup, ctx.out)
        });
        if !has_begun {
            ctx.send(child, ToMirror::Fetched { number, purpose, nodes: Vec::new() });
        }
    }

    /// Another thread has looked for a child's nodes. A site's secondaries share what any of them has fetched, since each
    /// asks through its parent.
    pub fn on_lent(&mut self, ctx: &mut Ctx, loan: Loan) {
        let found = loan.take();
        let Loan { child, fetch, is_relayed, .. } = loan;
        ctx.store_nodes(found.used);
        if let Some(following) =
            self.following.as_ref().filter(|_| found.is_short && !is_relayed && ctx.is_cache())
            && self.fetches.count() < MOST_FETCHES / 2
        {
            let (purpose, root, wanted) = (fetch.purpose, fetch.root, fetch.wanted.clone());
            let errand = Errand::Child(child, fetch);
            self.fetches.send(ctx, following.parent.server(), purpose, root, wanted, errand);
            return;
        }
        let answer = ToMirror::Fetched { number: fetch.number, purpose: fetch.purpose, nodes: found.nodes };
        if ctx.topology.role == Role::Primary && fetch.purpose == Purpose::Read {
            let is_at_our_site = ctx.topology.site_of(child) == Some(ctx.topology.site);
            ctx.shared.answers.send_pulled(ctx.now.instant, ctx.ring, child, is_at_our_site, answer, ctx.out);
        } else {
            ctx.send(child, answer);
        }
    }
}

/// Those of the nodes that were asked for, or that come after a parent which was.
fn among(asked: &[Address], nodes: Vec<Blob>) -> Vec<(Hash, Blob)> {
    let (mut wanted, mut taken) = (BTreeSet::from_iter(asked.iter().map(|address| address.hash)), Vec::new());
    for node in nodes.into_iter().filter_map(|bytes| Node::decode(bytes).ok()) {
        if wanted.remove(&node.hash()) {
            wanted.extend(node.children());
            taken.push((node.hash(), node.bytes().to_vec().into()));
        }
    }
    taken
}
