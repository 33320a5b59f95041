//! State transfer: copying a certified state from a peer, for a server that is empty or too far behind. A follower
//! of the catalog copies only the map. A member copies all the content too.
//!
//! We ask the sources to pin their newest state, pick one of those offers, and fetch the nodes that we lack. The blocks
//! that the ring certifies meanwhile are replayed afterwards (rule R7). A lying source is dropped, and the verified
//! nodes that it sent are kept. A slow one is compared with the others, since all may be as slow, or our link may be to blame.
//! So a member waits for a source twice as long as the best other has taken.
//!
//! A member lists the content to its chunks part in a second pass over the nodes, on its own disk. Fetching that may take
//! hours, for which no source should have to keep an old state's nodes.

mod descent;
mod refill;
mod supply;

use std::time::Duration;

use keel_machine::{Action, Instant, Pinned, RareEvent, Refilled, Snapshot, Ticket, Write};
use keel_proof::state::State;
use keel_proof::{Blob, Epoch, EpochChain, Hash, Header, Height, Invalid, RingId, ServerId};
use keel_wire::admin::{Copying, Space};
use keel_wire::reads::{Tip, ToMirror};

use crate::chain::{epoch_after, progress, skips_epochs, take_page, verify_tip};
use crate::ctx::Ctx;
use crate::delays::{Delays, SLUGGISH};
use crate::follow::Offence;
use descent::{Base, Descent};
use refill::Refill;

pub use descent::NODES_A_FETCH;
pub use supply::Supply;

/// How long to wait for offers. The wait ends early if an offer is younger than `RECENT`, or all sources have
/// answered.
const OFFERS: Duration = Duration::from_millis(1500);
const RECENT: Duration = Duration::from_secs(2);
/// The least and the most that a source is given for each answer, beyond its round trip.
const PATIENCE: Duration = Duration::from_secs(2);
const MOST_PATIENCE: Duration = Duration::from_secs(30);
/// An urgent transfer waits only this long for the content, which is enough for a short absence.
const URGENT_REFILL: Duration = Duration::from_secs(1);
/// How often a transfer that has no room on the disk looks again.
const ROOM_EVERY: Duration = Duration::from_secs(1);

pub struct Transfer {
    /// The sources that have not been dropped.
    sources: Vec<ServerId>,
    /// More sources, which are asked only once one has been sluggish.
    spares: Vec<ServerId>,
    delays: Delays,
    epoch_chain: EpochChain,
    /// No state older than this is accepted.
    floor: (Epoch, Height),
    base: Option<Base>,
    /// The state to end with if nobody offers one.
    fallback: Option<Snapshot>,
    /// Our own damaged state, to be read again if nobody offers one. The error may have passed.
    own: Option<Snapshot>,
    /// Whether content that is slow to come is left to the reconciliation that follows (rule R6).
    pub is_urgent: bool,
    /// Fetches the content. Only a member has it.
    refill: Option<Refill>,
    /// Since when the state has had all its nodes, and its content is being fetched.
    refilling: Option<Instant>,
    /// If the copy has ended with the content of every version: their number and size.
    pub whole: Option<(u64, u64)>,
    nodes_fetched: u64,
    began: Instant,
    /// When the sources were last asked for offers.
    asked: Instant,
    stage: Stage,
}

enum Stage {
    Choosing {
        asked: Vec<ServerId>,
        silent: Vec<ServerId>,
        best: Option<(ServerId, Snapshot)>,
    },
    Fetching(Snapshot, Descent),
    /// The disk has no room for more nodes. No source is asked meanwhile, so none is taken for slow.
    WaitingForRoom {
        next_look: Instant,
        /// The size of the nodes that did not fit.
        unwritten: u64,
    },
    /// The copy is complete. It is stored once we know what it displaces.
    Ready {
        snapshot: Snapshot,
        is_announced: bool,
    },
    Storing(Snapshot, Ticket),
    Failed(Offence),
}

impl Transfer {
    /// `held` is the state that we have. If it is `damaged`, every part of it is checked again.
    pub fn new(
        ctx: &mut Ctx,
        sources: Vec<ServerId>,
        epoch_chain: EpochChain,
        held: Option<&Snapshot>,
        damaged: bool,
    ) -> Self {
        let base = held.filter(|_| !damaged).and_then(|held| base_of(&held.state));
        let floor = held.map(|held| progress(&held.certificate.header)).unwrap_or_default();
        let stage = ask_for_offers(ctx, &sources, &epoch_chain);
        ctx.rare(RareEvent::CopiedState);
        let began = ctx.now.instant;
        Self {
            sources,
            spares: Vec::new(),
            delays: Delays::default(),
            epoch_chain,
            floor,
            base,
            fallback: None,
            own: None,
            is_urgent: false,
            refill: None,
            refilling: None,
            whole: None,
            nodes_fetched: 0,
            began,
            asked: began,
            stage,
        }
    }

    /// Each node counts as a byte, which shows that the copy moves, and hardly adds to the size of its content.
    pub fn progress(&self, now: Instant) -> Copying {
        let bytes = self.refill.as_ref().map_or(0, Refill::bytes_kept).saturating_add(self.nodes_fetched);
        Copying { bytes, millis: now.since(self.began).as_millis() as u64 }
    }

    pub fn with_spares(self, spares: Vec<ServerId>) -> Self {
        Self { spares, ..self }
    }

    pub fn with_content(self, is_recovering: bool) -> Self {
        Self { refill: Some(Refill::new(self.began, is_recovering)), ..self }
    }

    /// A new member of the catalog has followed it, and so may have a newer state than any that the members can offer.
    /// It then takes that state, and leaves the content to the chunks part.
    pub fn or_else(self, followed: Option<Snapshot>) -> Self {
        let is_kept = |followed: &Snapshot| {
            let header = &followed.certificate.header;
            !self.epoch_chain.has_lost(header.epoch, header.height)
        };
        Self { fallback: followed.filter(is_kept), ..self }
    }

    pub fn or_read_again(self, own: Option<&Snapshot>) -> Self {
        let is_kept = |own: &&Snapshot| {
            let header = &own.certificate.header;
            !self.epoch_chain.has_lost(header.epoch, header.height)
        };
        let own =
            own.filter(is_kept).map(|own| Snapshot { epoch_chain: self.epoch_chain.clone(), ..own.clone() });
        Self { own, ..self }
    }

    /// Once every source has been dropped: what the last source did wrong.
    pub fn failure(&self) -> Option<Offence> {
        if let Stage::Failed(offence) = self.stage { Some(offence) } else { None }
    }

    /// The copied state, once, when it only remains to [store](Self::store) it.
    pub fn take_ready(&mut self) -> Option<Snapshot> {
        let Stage::Ready { snapshot, is_announced } = &mut self.stage else { return None };
        (!std::mem::replace(is_announced, true)).then(|| snapshot.clone())
    }

    /// Checkpoints the copied state, if it has this root.
    ///
    /// ⚠ Rule F6: what it displaces is set aside first. The store keeps that order, and stops if the first fails.
    pub fn store(&mut self, ctx: &mut Ctx, root: Hash, displaced: Vec<Write>) {
        if let Stage::Ready { snapshot, .. } = &self.stage
            && snapshot.certificate.header.root == root
        {
            ctx.out.extend(displaced.into_iter().map(Action::Write));
            self.stage = Stage::Storing(snapshot.clone(), ctx.checkpoint(snapshot.clone()));
        }
    }

    /// The copied state, if the checkpoint with this ticket has made it durable.
    pub fn stored(&self, done: Ticket) -> Option<Snapshot> {
        match &self.stage {
            Stage::Storing(snapshot, ticket) if *ticket <= done => Some(snapshot.clone()),
            _ => None,
        }
    }

    fn choose_again(&mut self, ctx: &mut Ctx) {
        (self.asked, self.refilling) = (ctx.now.instant, None);
        self.stage = ask_for_offers(ctx, &self.delays.quick(&self.sources), &self.epoch_chain);
    }

    /// Notes the present source's delay, and begins to leave it if another may do better.
    fn compare(&mut self, source: ServerId, delay: Duration) {
        self.delays.note(source, delay);
        if delay > SLUGGISH {
            self.sources.append(&mut self.spares);
        }
        let is_quick = self.delays.quick(&self.sources).contains(&source);
        if let Stage::Fetching(_, descent) = &mut self.stage {
            descent.is_leaving |= !is_quick;
        }
    }

    /// How long to wait for each of this source's answers. A follower can turn to another parent.
    fn patience_with(&self, source: ServerId) -> Duration {
        if self.refill.is_none() {
            return PATIENCE;
        }
        let best_other = self.delays.least(self.sources.iter().filter(|other| **other != source));
        best_other.map_or(MOST_PATIENCE, |delay| delay.saturating_mul(2).clamp(PATIENCE, MOST_PATIENCE))
    }

    /// Turns from a source that has sent no answer in this time. A member comes back to it if the others are no better.
    fn on_late(&mut self, ctx: &mut Ctx, source: ServerId, waited: Duration) {
        if self.refill.is_some() && (PATIENCE..MOST_PATIENCE).contains(&waited) {
            self.delays.note(source, waited * 2);
            self.choose_again(ctx);
        } else {
            self.drop_source(ctx, source, Offence::Slow);
        }
    }

    fn drop_source(&mut self, ctx: &mut Ctx, source: ServerId, offence: Offence) {
        ctx.rare(RareEvent::DroppedCopySource);
        self.sources.retain(|other| *other != source);
        if self.sources.is_empty() {
            self.stage = Stage::Failed(offence);
        } else if matches!(self.stage, Stage::Fetching(..)) {
            self.choose_again(ctx);
        }
    }

    pub fn on_pinned(&mut self, ctx: &mut Ctx, from: ServerId, tip: Tip) {
        let Stage::Choosing { silent, best, .. } = &mut self.stage else { return };
        let Some(at) = silent.iter().position(|source| *source == from) else { return };
        if skips_epochs(&self.epoch_chain, &tip) {
            return match take_page(&ctx.topology.context, &mut self.epoch_chain, &tip) {
                Ok(true) => self.choose_again(ctx),
                Ok(false) => {}
                Err(why) => self.catch(ctx, from, why),
            };
        }
        silent.swap_remove(at);
        let header = &tip.certificate.header;
        // If a recovery has dropped the header that we hold, the ring's state may be at a lower height.
        let floor = Some(self.floor).filter(|(epoch, height)| !self.epoch_chain.has_lost(*epoch, *height));
        let lowest =
            best.as_ref().map_or(floor.unwrap_or_default(), |(_, best)| progress(&best.certificate.header));
        // An offer from an epoch that we know has ended is merely old, and is not a lie.
        let ended = epoch_after(header) < self.epoch_chain.committee().epoch;
        if progress(header) < lowest
            || ended && !(self.refill.is_some() && leads_to_recovery(&self.epoch_chain, header))
        {
            return;
        }
        let context = &ctx.topology.context;
        let verified = match self.epoch_chain.committee_at(header.epoch).filter(|_| ended) {
            Some(signers) => context
                .verifier
                .certificate(signers, tip.certificate)
                .map(|certificate| (self.epoch_chain.clone(), certificate)),
            None => verify_tip(context, &self.epoch_chain, tip),
        };
        match verified {
            Ok((epoch_chain, certificate)) => {
                let state = State::stored(certificate.header.root, context.disk.nodes(ctx.ring));
                *best = Some((from, Snapshot { epoch_chain, certificate, state }));
            }
            Err(why) => self.catch(ctx, from, why),
        }
    }

    fn catch(&mut self, ctx: &mut Ctx, liar: ServerId, why: Invalid) {
        ctx.blame(liar, why);
        self.drop_source(ctx, liar, Offence::Lied);
    }

    pub fn on_nodes(&mut self, ctx: &mut Ctx, from: ServerId, root: Hash, nodes: Vec<(Hash, Blob)>) {
        let Stage::Fetching(snapshot, descent) = &mut self.stage else { return };
        if from != descent.source || root != snapshot.certificate.header.root {
            return;
        }
        if nodes.is_empty() {
            return self.drop_source(ctx, from, Offence::Slow);
        }
        self.nodes_fetched += nodes.len() as u64;
        let received = descent.receive(nodes, self.refill.as_mut().filter(|_| self.refilling.is_some()));
        self.base = descent.base;
        if let Err(why) = received {
            self.catch(ctx, from, why);
        }
    }

    pub fn on_refilled(&mut self, refilled: Refilled) {
        self.refill.iter_mut().for_each(|refill| refill.on_refilled(refilled));
    }

    pub fn deadline(&self) -> Option<Instant> {
        match &self.stage {
            Stage::Choosing { .. } => Some(self.asked + OFFERS),
            Stage::Fetching(_, descent) => {
                let cut_short = self.cut_short_at().into_iter();
                cut_short
                    .chain(descent.deadline(self.refill.as_ref().filter(|_| self.refilling.is_some())))
                    .min()
            }
            Stage::WaitingForRoom { next_look, .. } => Some(*next_look),
            Stage::Ready { is_announced: false, .. } => Some(Instant::default()),
            Stage::Ready { .. } | Stage::Storing(..) | Stage::Failed(_) => None,
        }
    }

    pub fn poll(&mut self, ctx: &mut Ctx) {
        self.wait_for_room(ctx);
        if let Stage::Fetching(_, descent) = &mut self.stage {
            let source = descent.source;
            if let Err(why) = descent.poll(ctx, self.refill.as_mut().filter(|_| self.refilling.is_some())) {
                self.catch(ctx, source, why);
            } else if descent.is_late(ctx) {
                let waited = descent.patience;
                self.on_late(ctx, source, waited);
            } else if descent.has_left() {
                self.choose_again(ctx);
            } else if let Some(delay) = descent.take_delay(ctx) {
                self.compare(source, delay);
            }
        } else {
            // ⚠ A new descent begins only at the next poll. By then the store has handled `Write::BeginCopy`, and
            // will not delete the nodes that the descent finds.
            self.choose(ctx);
        }
        if let Some(refill) = &mut self.refill {
            refill.poll(ctx, &self.epoch_chain);
        }
        self.finish(ctx);
    }

    /// Rule X3: stops fetching nodes before the disk is full, which would stop the server, and chooses a source again once
    /// there is room. The nodes that were written are kept.
    fn wait_for_room(&mut self, ctx: &mut Ctx) {
        let (is_waiting, unwritten) = match &self.stage {
            Stage::Choosing { .. } => (false, 0),
            Stage::Fetching(_, descent) if self.refilling.is_none() => (false, descent.unwritten_bytes()),
            Stage::WaitingForRoom { next_look, unwritten } if ctx.passed(*next_look) => (true, *unwritten),
            _ => return,
        };
        // A member can collect its garbage only with the newest state, and every server needs the catalog.
        let is_needed = ctx.ring == RingId::CATALOG || ctx.topology.has_seat_in(self.epoch_chain.committee());
        let disk = &ctx.topology.context.disk;
        let left = |space: Space| Space { free: space.free.saturating_sub(unwritten), ..space };
        if disk.nearly_full() && disk.space().is_some_and(|space| !left(space).has_room_for_state(is_needed))
            || disk.is_stuck()
        {
            if !is_waiting {
                ctx.rare(RareEvent::CopyWaitsForRoom);
            }
            self.stage = Stage::WaitingForRoom { next_look: ctx.after(ROOM_EVERY), unwritten };
        } else if is_waiting {
            self.choose_again(ctx);
        }
    }

    /// Picks an offer. The nearest source answers first, and is taken unless its state is old.
    fn choose(&mut self, ctx: &mut Ctx) {
        let Stage::Choosing { asked, silent, best } = &mut self.stage else { return };
        let recent =
            best.as_ref().is_some_and(|(_, best)| ctx.now.time.since(best.certificate.header.time) < RECENT);
        if !recent && !silent.is_empty() && !ctx.passed(self.asked + OFFERS) {
            return;
        }
        let best = best.take();
        if best.is_none() && self.sources.iter().any(|source| !asked.contains(source)) {
            // A sluggish source is better than none.
            asked.iter().for_each(|source| self.delays.note(*source, Duration::MAX));
            return self.choose_again(ctx);
        }
        self.stage = match best.or(self.own.take().map(|own| (ctx.topology.context.me, own))) {
            Some((source, snapshot)) => {
                self.fallback = None;
                let header = &snapshot.certificate.header;
                let (epoch, height) = self.floor;
                // After a recovery that went back, serial numbers are reused, so the base proves nothing.
                if snapshot.epoch_chain.has_lost(epoch, height) {
                    self.base = None;
                }
                (self.floor, self.epoch_chain) = (progress(header), snapshot.epoch_chain.clone());
                ctx.out.push(Action::Write(Write::BeginCopy(self.epoch_chain.clone())));
                if self.refill.is_some() {
                    // ⚠ Pin the content. The garbage collector knows only our older state, which refers to none of
                    // the content that is about to arrive.
                    let pin = Write::Pin(ctx.ring, header.time, Pinned::All(header.range.clone()));
                    ctx.out.push(Action::Write(pin));
                }
                let descent = Descent::new(source, header.root, self.base, self.patience_with(source));
                Stage::Fetching(snapshot, descent)
            }
            None => match self.fallback.take() {
                Some(snapshot) => Stage::Ready { snapshot, is_announced: false },
                None => Stage::Failed(Offence::Slow),
            },
        };
    }

    fn cut_short_at(&self) -> Option<Instant> {
        self.refilling.filter(|_| self.is_urgent).map(|since| since + URGENT_REFILL)
    }

    /// Goes on from the nodes to the content, and from that to the checkpoint.
    fn finish(&mut self, ctx: &mut Ctx) {
        let is_cut_short = self.cut_short_at().is_some_and(|at| ctx.passed(at));
        let Stage::Fetching(snapshot, descent) = &mut self.stage else { return };
        if !descent.is_finished() && !is_cut_short {
            return;
        }
        match &mut self.refill {
            Some(refill) if self.refilling.is_none() => {
                refill.begin_walk();
                *descent = Descent::new(
                    descent.source,
                    snapshot.certificate.header.root,
                    self.base,
                    descent.patience,
                );
                self.refilling = Some(ctx.now.instant);
            }
            Some(refill) if !refill.is_done() && !is_cut_short => {}
            refill => {
                // A base is only presumed to have its content.
                let is_all_listed = descent.is_finished() && self.base.is_none();
                self.whole = refill.as_ref().and_then(Refill::whole).filter(|_| is_all_listed);
                self.stage = Stage::Ready { snapshot: snapshot.clone(), is_announced: false };
            }
        }
    }
}

fn ask_for_offers(ctx: &mut Ctx, sources: &[ServerId], epoch_chain: &EpochChain) -> Stage {
    ctx.broadcast(sources.to_vec(), ToMirror::Pin(epoch_chain.committee().epoch));
    Stage::Choosing { asked: sources.to_vec(), silent: sources.to_vec(), best: None }
}

/// Whether the recovered ring builds on this header from an earlier epoch. Such a ring certifies nothing until its
/// new members have copied a state from before the recovery.
fn leads_to_recovery(epoch_chain: &EpochChain, header: &Header) -> bool {
    epoch_chain.committee().recovered_from.is_some() && !epoch_chain.has_lost(header.epoch, header.height)
}

fn base_of(state: &State) -> Option<Base> {
    state.map().pin().node(&state.root()).ok().map(|root| Base { serial: root.serial() })
}
