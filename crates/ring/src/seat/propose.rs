//! Step 1, propose. The leader executes a batch on top of its last proposal and sends it with its head.
//!
//! It does not wait for earlier batches, as long as there is room in flight.

use std::sync::Arc;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::map::MissingNode;
use keel_proof::{Blob, Height, Time, View};
use keel_rules::{Draft, ENTRY_WEIGHT, Error};
use keel_wire::ring::{Parcel, ToMember};

use super::Seat;
use crate::blocks::Tip;
use crate::pacemaker::HEARTBEAT;
use crate::pbft::PIPELINE_DEPTH;
use crate::pool::window::{self, Path, Window};
use crate::step::Step;

/// The spacing of empty blocks while the pipeline is late. They make up for any votes that were lost.
const LATE_SPACING: Duration = Duration::from_millis(100);

/// Keeps one ring's block from holding up this server's other rings for long.
const BLOCK_WEIGHT: usize = 128 * ENTRY_WEIGHT;

/// A leader says that it is busy for this long after it last had a backlog.
const BUSY_FOR: Duration = Duration::from_millis(300);

pub(super) struct Lead {
    tip: Tip,
    last_proposal: Option<Instant>,
    spacing: Duration,
    next_heartbeat: Instant,
    window: Window,
    /// The requests of [heavy](crate::pool::Pool::is_heavy) users need room in this as well. It closes first when processors are short,
    /// and so leaves `window` open for everyone else.
    heavy_window: Window,
    path: Path,
    busy_until: Instant,
}

/// The weight of a block's requests, or the room for them.
#[derive(Default)]
struct Weights {
    all: usize,
    heavy: usize,
}

impl Seat {
    pub(super) fn take_the_lead(&mut self, step: &Step, view: View, base: Tip) {
        let is_first_view = view == self.pbft.committee().first_view;
        let size = if is_first_view { window::FIRST } else { window::FIRST_AFTER_A_FAILURE };
        self.lead = Some(Lead {
            tip: base,
            last_proposal: None,
            spacing: Duration::ZERO,
            next_heartbeat: step.instant(),
            window: Window::new(size),
            heavy_window: Window::new(size),
            path: self.pacemaker.path(&self.pacemaker_ctx(step)),
            busy_until: Instant::default(),
        });
    }

    pub(super) fn on_proposals_certified(&mut self, step: &Step, height: Height) {
        if let Some(mut lead) = self.lead.take() {
            let (now, ctx) = (step.instant(), self.pacemaker_ctx(step));
            lead.path = self.pacemaker.path(&ctx);
            lead.window.on_certified(now, height, lead.path);
            lead.heavy_window.on_certified(now, height, self.pacemaker.path_for_heavy_users(&ctx, lead.path));
            self.lead = Some(lead);
        }
    }

    /// Whether we lead, and have lately had more requests than we could propose.
    pub fn is_busy(&self, now: Instant) -> bool {
        self.lead.as_ref().is_some_and(|lead| now < lead.busy_until)
    }

    pub(super) fn next_proposal(&self) -> Option<Instant> {
        let lead = self.lead.as_ref()?;
        let parent = &self.chain.executed(&lead.tip.hash)?.head;
        let epoch_is_ending = parent.handover.is_some() && parent.epoch == self.pbft.committee().epoch;
        if epoch_is_ending || lead.window.blocks() as u64 >= PIPELINE_DEPTH || self.catch_up.is_damaged() {
            return None;
        }
        let Some(last) = lead.last_proposal else { return Some(Instant::default()) };
        let any_ready =
            self.pool.any_queued() && lead.heavy_window.room() > 0 || self.pool.any_light_queued();
        if any_ready && lead.window.room() > 0 || self.pool.any_urgent() {
            return Some(last + lead.spacing);
        }
        let late = lead.window.late_from(lead.path.expected).map(|late| late.max(last + LATE_SPACING));
        Some(late.map_or(lead.next_heartbeat, |late| late.min(lead.next_heartbeat)))
    }

    pub(super) fn propose(&mut self, step: &mut Step) {
        if self.next_proposal().is_some_and(|due| due <= step.instant()) {
            if !self.may_vote(step) {
                self.lead = None;
            } else if self.propose_block(step).is_err() {
                self.on_damage(step);
            }
        }
        if let Some(lead) = &mut self.lead
            && (self.pool.any_queued() && lead.window.room() == 0 || self.pool.has_a_long_queue())
        {
            lead.busy_until = step.instant() + BUSY_FOR;
        }
    }

    fn propose_block(&mut self, step: &mut Step) -> Result<(), MissingNode> {
        let view = self.pbft.view();
        let lead = self.lead.as_ref().expect("only a leader proposes");
        let (tip, room) = (lead.tip, Weights { all: lead.window.room(), heavy: lead.heavy_window.room() });
        let parent = self.chain.executed(&tip.hash).expect("a leader holds its tip");
        let mut draft =
            self.rules(step).draft(&parent.head, &parent.state, view, step.now.time.max(parent.head.time));
        let (contents, weight) = self.fill(&mut draft, room)?;
        let (block, executed) = draft.finish()?;
        let tip = Tip::from(&block.head);
        let parcel = Parcel { block: Arc::new(block), contents };
        self.broadcast(step, ToMember::Propose { view, parcel: parcel.clone() });
        if let Some(lead) = &mut self.lead {
            lead.tip = tip;
            lead.last_proposal = Some(step.instant());
            lead.next_heartbeat = step.instant() + until_heartbeat(step.now.time);
            lead.spacing = step.pace.block_spacing();
            lead.window.on_proposed(step.instant(), tip.height, weight.all);
            lead.heavy_window.on_proposed(step.instant(), tip.height, weight.heavy);
        }
        self.pbft.note_proposal(tip);
        self.hold(step, tip.hash, parcel, executed, false);
        Ok(())
    }

    /// Executes waiting requests into the draft, and returns their content and weight. Those that a member
    /// is timing us on need no room in flight, since there are few of them.
    fn fill(&mut self, draft: &mut Draft, room: Weights) -> Result<(Vec<Blob>, Weights), MissingNode> {
        let (mut contents, mut weight) = (Vec::new(), Weights::default());
        while !draft.is_closed()
            && weight.all < BLOCK_WEIGHT
            && (weight.all < room.all || self.pool.any_urgent())
            && let Some(request) = self.pool.dequeue(weight.heavy < room.heavy)
        {
            let pending = self.pool.get(&request).expect("only a pooled request is dequeued");
            weight.all += pending.weight;
            if self.pool.is_heavy(&pending.account) {
                weight.heavy += pending.weight;
            }
            match draft.push(pending.update.entry.clone()) {
                Ok(outcome) if outcome.is_applied() => contents.push(pending.update.content.clone()),
                Ok(_) => contents.push(Blob::default()),
                // It has expired, or is in an earlier block. If it still matters, it will be sent again.
                Err(Error::Invalid(_)) => self.pool.remove(&request),
                Err(Error::Missing(missing)) => return Err(missing),
            }
        }
        Ok((contents, weight))
    }
}

/// Heartbeats fall on the clock's whole seconds, so that those of many rings share syncs, signatures and packets.
fn until_heartbeat(time: Time) -> Duration {
    let past = Duration::from_micros(time.0 % HEARTBEAT.as_micros() as u64);
    (HEARTBEAT - past).max(HEARTBEAT / 2)
}
