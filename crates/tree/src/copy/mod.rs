//! Copies a certified state from a peer: for a secondary that is empty or too far behind, and with all its
//! content for a member.
//!
//! A round asks the sources to pin their newest state, picks one, and fetches the nodes that we lack. A long
//! round is followed by another, which fetches only what changed meanwhile, so that what we end with is recent
//! enough to go on from by blocks. A source that is slow or lies is dropped, and what it gave is kept.
//!
//! A member then goes through those nodes again, on its own disk, for their content. That may take hours, and
//! a source keeps an old state's nodes for minutes only.

mod descent;
mod refill;
mod supply;

use std::time::Duration;

use keel_machine::{Action, Instant, Pinned, RareEvent, Snapshot, Ticket, Write};
use keel_proof::content::ChunkId;
use keel_proof::state::State;
use keel_proof::{Blob, Epoch, Hash, Head, Height, Invalid, Lineage, ServerId, Succession, Time};
use keel_wire::admin::Copying;
use keel_wire::tree::{Tip, ToHolder};

use crate::chain::{epoch_after, progress, skips_epochs, verify_tip};
use crate::follow::Offence;
use crate::turn::Turn;
use descent::{Base, Descent};
use refill::Refill;

pub use descent::NODES_A_FETCH;
pub use supply::Supply;

/// How long to wait for offers, unless one is recent or all have come.
const OFFERS: Duration = Duration::from_millis(1500);
const RECENT: Duration = Duration::from_secs(2);
/// A round that takes longer is followed by another, up to this many.
const LONG_ROUND: Duration = Duration::from_secs(2);
const ROUNDS: u32 = 6;

pub struct Transfer {
    /// Those that have not failed us.
    sources: Vec<ServerId>,
    lineage: Lineage,
    /// No earlier state is taken.
    floor: (Epoch, Height),
    base: Option<Base>,
    /// A member's content.
    refill: Option<Refill>,
    /// Whether this round has its nodes, and is now after their content.
    is_refilling: bool,
    rounds: u32,
    began: Instant,
    round_began: Instant,
    stage: Stage,
}

enum Stage {
    Choosing { silent: Vec<ServerId>, best: Option<(ServerId, Snapshot)> },
    Fetching(Snapshot, Descent),
    Storing(Snapshot, Ticket),
    Failed(Offence),
}

impl Transfer {
    /// `held` is the state that we have. If it is `damaged`, none of it is taken on trust.
    pub fn new(
        turn: &mut Turn,
        sources: Vec<ServerId>,
        lineage: Lineage,
        held: Option<&Snapshot>,
        damaged: bool,
    ) -> Self {
        let base = held.filter(|_| !damaged).and_then(|held| base_of(&held.state));
        let floor = held.map(|held| progress(&held.certificate.head)).unwrap_or_default();
        let stage = ask_for_offers(turn, &sources, &lineage);
        turn.rare(RareEvent::CopiedState);
        let began = turn.now.instant;
        Self {
            sources,
            lineage,
            floor,
            base,
            refill: None,
            is_refilling: false,
            rounds: 0,
            began,
            round_began: began,
            stage,
        }
    }

    pub fn progress(&self, now: Instant) -> Copying {
        let bytes = self.refill.as_ref().map_or(0, Refill::bytes_kept);
        Copying { bytes, millis: now.since(self.began).as_millis() as u64 }
    }

    pub fn with_content(self) -> Self {
        Self { refill: Some(Refill::new()), ..self }
    }

    /// What the last source did, if none is left.
    pub fn failure(&self) -> Option<Offence> {
        if let Stage::Failed(offence) = self.stage { Some(offence) } else { None }
    }

    /// The copy, if this ticket makes it durable.
    pub fn stored(&self, done: Ticket) -> Option<Snapshot> {
        match &self.stage {
            Stage::Storing(snapshot, ticket) if *ticket <= done => Some(snapshot.clone()),
            _ => None,
        }
    }

    fn begin_round(&mut self, turn: &mut Turn) {
        (self.round_began, self.is_refilling) = (turn.now.instant, false);
        self.stage = ask_for_offers(turn, &self.sources, &self.lineage);
    }

    fn drop_source(&mut self, turn: &mut Turn, source: ServerId, offence: Offence) {
        turn.rare(RareEvent::DroppedCopySource);
        self.sources.retain(|other| *other != source);
        if self.sources.is_empty() {
            self.stage = Stage::Failed(offence);
        } else if matches!(self.stage, Stage::Fetching(..)) {
            self.begin_round(turn);
        }
    }

    pub fn on_pinned(&mut self, turn: &mut Turn, from: ServerId, tip: Tip) {
        let Stage::Choosing { silent, best } = &mut self.stage else { return };
        let Some(at) = silent.iter().position(|source| *source == from) else { return };
        if skips_epochs(&self.lineage, &tip) {
            return;
        }
        silent.swap_remove(at);
        let head = &tip.certificate.head;
        // If a recovery has dropped the head that we hold, the ring's state may be an earlier one.
        let floor = Some(self.floor).filter(|(epoch, height)| !self.lineage.has_lost(*epoch, *height));
        let lowest =
            best.as_ref().map_or(floor.unwrap_or_default(), |(_, best)| progress(&best.certificate.head));
        // An offer from an epoch that we know to have ended is old, not forged.
        let ended = epoch_after(head) < self.lineage.committee().epoch;
        if progress(head) < lowest
            || ended && !(self.refill.is_some() && leads_to_recovery(&self.lineage, head))
        {
            return;
        }
        let context = &turn.place.context;
        let verified = match self.lineage.committee_at(head.epoch).filter(|_| ended) {
            Some(signers) => {
                context.verifier.certificate(signers, tip.certificate).map(|it| (self.lineage.clone(), it))
            }
            None => verify_tip(&context.verifier, &self.lineage, tip),
        };
        match verified {
            Ok((lineage, certificate)) => {
                let state = State::stored(certificate.head.root, context.disk.nodes(turn.ring));
                *best = Some((from, Snapshot { lineage, certificate, state }));
            }
            Err(why) => self.catch(turn, from, why),
        }
    }

    fn catch(&mut self, turn: &mut Turn, liar: ServerId, why: Invalid) {
        turn.blame(liar, why);
        self.drop_source(turn, liar, Offence::Lied);
    }

    pub fn on_nodes(&mut self, turn: &mut Turn, from: ServerId, root: Hash, nodes: Vec<(Hash, Blob)>) {
        let Stage::Fetching(snapshot, descent) = &mut self.stage else { return };
        if from != descent.source || root != snapshot.certificate.head.root {
            return;
        }
        if nodes.is_empty() {
            return self.drop_source(turn, from, Offence::Slow);
        }
        let received = descent.receive(nodes, self.refill.as_mut().filter(|_| self.is_refilling));
        self.base = descent.base;
        if let Err(why) = received {
            self.catch(turn, from, why);
        }
    }

    pub fn on_chunk(&mut self, turn: &mut Turn, from: ServerId, chunk: ChunkId, bytes: Option<Blob>) {
        if let Some(refill) = &mut self.refill {
            refill.receive(turn, from, chunk, bytes);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let stage = match &self.stage {
            Stage::Choosing { .. } => Some(self.round_began + OFFERS),
            Stage::Fetching(_, descent) => {
                descent.deadline(self.refill.as_ref().filter(|_| self.is_refilling))
            }
            Stage::Storing(..) | Stage::Failed(_) => None,
        };
        stage.into_iter().chain(self.refill.as_ref().and_then(Refill::deadline)).min()
    }

    pub fn poll(&mut self, turn: &mut Turn) {
        self.choose(turn);
        if let Stage::Fetching(_, descent) = &mut self.stage {
            descent.poll(turn, self.refill.as_mut().filter(|_| self.is_refilling));
            if descent.is_late(turn) {
                let source = descent.source;
                self.drop_source(turn, source, Offence::Slow);
            }
        }
        if let Some(refill) = &mut self.refill {
            refill.poll(turn, self.lineage.committee());
        }
        self.end_round(turn);
    }

    /// The nearest source answers first, and is taken unless its state is old.
    fn choose(&mut self, turn: &mut Turn) {
        let Stage::Choosing { silent, best } = &mut self.stage else { return };
        let recent =
            best.as_ref().is_some_and(|(_, best)| turn.now.time.since(best.certificate.head.time) < RECENT);
        if !recent && !silent.is_empty() && !turn.passed(self.round_began + OFFERS) {
            return;
        }
        self.stage = match best.take() {
            Some((source, snapshot)) => {
                let head = &snapshot.certificate.head;
                let (epoch, height) = self.floor;
                // After a recovery that went back, serials are used a second time.
                if snapshot.lineage.has_lost(epoch, height) {
                    self.base = None;
                }
                (self.floor, self.lineage) = (progress(head), snapshot.lineage.clone());
                if self.refill.is_some() {
                    // ⚠ The collector knows only our older state, which needs none of what is about to come.
                    let pin = Write::Pin(turn.ring, head.time, Pinned::All(head.range.clone()));
                    turn.out.push(Action::Write(pin));
                }
                let descent = Descent::new(source, head.root, self.base);
                Stage::Fetching(snapshot, descent)
            }
            None => Stage::Failed(Offence::Slow),
        };
    }

    fn end_round(&mut self, turn: &mut Turn) {
        let Stage::Fetching(snapshot, descent) = &mut self.stage else { return };
        let (Some(serial), head) = (descent.finished(), &snapshot.certificate.head) else { return };
        match &self.refill {
            Some(_) if !self.is_refilling => {
                (*descent, self.is_refilling) = (Descent::new(descent.source, head.root, self.base), true);
                return;
            }
            Some(refill) if !refill.is_done() => return,
            _ => (self.base, self.rounds) = (Some(Base { serial, time: head.time }), self.rounds + 1),
        }
        if self.rounds < ROUNDS && turn.passed(self.round_began + LONG_ROUND) {
            self.begin_round(turn);
        } else {
            self.stage = Stage::Storing(snapshot.clone(), turn.checkpoint(snapshot.clone()));
        }
    }
}

fn ask_for_offers(turn: &mut Turn, sources: &[ServerId], lineage: &Lineage) -> Stage {
    turn.broadcast(sources.to_vec(), ToHolder::Pin(lineage.committee().epoch));
    Stage::Choosing { silent: sources.to_vec(), best: None }
}

/// A recovered ring certifies nothing until its new members have copied a state from before the recovery.
fn leads_to_recovery(lineage: &Lineage, head: &Head) -> bool {
    let mut cuts = lineage.since(head.epoch).iter().filter_map(Succession::cut);
    lineage.committee().recovered_from.is_some() && cuts.all(|cut| head.height <= cut.height)
}

fn base_of(state: &State) -> Option<Base> {
    state.map().pin().node(&state.root()).ok().map(|root| Base { serial: root.serial(), time: Time(0) })
}
