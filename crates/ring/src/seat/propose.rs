//! Step 1, propose. The leader executes a batch on top of its last proposal and sends it with its head.
//!
//! It does not wait for earlier batches. When they are late it slows down instead, so that overload
//! queues at the leader, where users take turns, and not in the pipeline, where everyone would wait.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::map::MissingNode;
use keel_proof::{Blob, Hash, Height, Outcome};
use keel_rules::{Draft, Error};
use keel_wire::ring::{Parcel, ToMember};

use super::{Seat, WINDOW};
use crate::record::Tip;
use crate::step::Step;

/// An idle ring certifies an empty head this often, so that readers can tell idle from stale.
pub(super) const HEARTBEAT: Duration = Duration::from_secs(1);

/// A block costs every member some syncs and signature checks, so a busy leader spaces them out.
const BLOCK_SPACING: Duration = Duration::from_millis(5);

/// The spacing while the pipeline is late. Each new block also makes up for any votes that were lost.
const LATE_SPACING: Duration = Duration::from_millis(100);

/// How much longer than the network needs a block may be in flight before the pipeline is late.
const LATE_AFTER: Duration = Duration::from_millis(50);

/// Keeps one ring's block from holding up this server's other rings for long.
const BLOCK_ENTRIES: usize = 256;

pub(super) struct Lead {
    tip: Tip,
    last_proposal: Option<Instant>,
    /// When each block that is not yet final was proposed.
    in_flight: VecDeque<(Height, Instant)>,
    late_after: Duration,
}

impl Lead {
    pub fn certified(&mut self, height: Height) {
        self.in_flight.retain(|(of, _)| *of > height);
    }
}

impl Seat {
    pub(super) fn take_the_lead(&mut self, step: &Step, base: Tip) {
        let late_after = self.save_time(step) + LATE_AFTER;
        self.term.lead =
            Some(Lead { tip: base, last_proposal: None, in_flight: VecDeque::new(), late_after });
    }

    pub(super) fn next_proposal(&self) -> Option<Instant> {
        let lead = self.term.lead.as_ref()?;
        let parent = &self.chain.executed(&lead.tip.hash)?.head;
        let epoch_is_ending = parent.handover.is_some() && parent.epoch == self.term.committee.epoch;
        if epoch_is_ending || lead.in_flight.len() as u64 >= WINDOW || self.catch_up.is_damaged() {
            return None;
        }
        let Some(last) = lead.last_proposal else { return Some(Instant::default()) };
        let late_from = lead.in_flight.front().map(|(_, at)| *at + lead.late_after);
        Some(match late_from {
            Some(late) if self.pool.any_queued() && last < late => last + BLOCK_SPACING,
            Some(late) => late.max(last + LATE_SPACING).min(last + HEARTBEAT),
            None if self.pool.any_queued() => last + BLOCK_SPACING,
            None => last + HEARTBEAT,
        })
    }

    pub(super) fn propose(&mut self, step: &mut Step) {
        if self.next_proposal().is_none_or(|due| due > step.instant()) {
            return;
        }
        if !self.may_vote(step) {
            self.term.lead = None;
        } else if let Err(missing) = self.propose_block(step) {
            self.on_damage(step, missing);
        }
    }

    fn propose_block(&mut self, step: &mut Step) -> Result<(), MissingNode> {
        let view = self.term.view();
        let tip = self.term.lead.as_ref().expect("only a leader proposes").tip;
        let parent = self.chain.executed(&tip.hash).expect("a leader holds its tip");
        let mut draft =
            self.rules(step).draft(&parent.head, &parent.state, view, step.now.time.max(parent.head.time));
        let contents = self.fill(&mut draft)?;
        let (block, executed) = draft.finish()?;
        let tip = Tip::from(&block.head);
        let parcel = Parcel { block: Arc::new(block), contents };
        self.broadcast(step, ToMember::Propose { view, parcel: parcel.clone() });
        if let Some(lead) = &mut self.term.lead {
            lead.tip = tip;
            lead.last_proposal = Some(step.instant());
            lead.in_flight.push_back((tip.height, step.instant()));
        }
        self.note_proposal(tip.height, tip.hash);
        self.hold(step, tip.hash, parcel, executed, false);
        Ok(())
    }

    /// Executes waiting requests into the draft, and returns their content.
    fn fill(&mut self, draft: &mut Draft) -> Result<Vec<Blob>, MissingNode> {
        let mut contents = Vec::new();
        while !draft.is_closed()
            && contents.len() < BLOCK_ENTRIES
            && let Some(request) = self.pool.dequeue()
        {
            let Some(pending) = self.pool.get(&request) else { continue };
            match draft.push(pending.update.entry.clone()) {
                Ok(Outcome::Saved(_)) => contents.push(pending.update.content.clone()),
                Ok(_) => contents.push(Blob::default()),
                // It has expired, or is in an earlier block. If it still matters, it will be sent again.
                Err(Error::Invalid(_)) => self.pool.remove(&request),
                Err(Error::Missing(missing)) => return Err(missing),
            }
        }
        Ok(contents)
    }

    /// Returns whether this is the view's first proposal for the height.
    pub(super) fn note_proposal(&mut self, height: Height, hash: Hash) -> bool {
        *self.term.proposed.entry(height).or_insert(hash) == hash
    }
}
