//! Filling in the content of saves that were certified on other members' receipts.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Instant, Lease, Snapshot};
use keel_proof::content::Content;
use keel_proof::{Block, Outcome, ProjectId, RingId};

use crate::gather::{Failure, Gathering, Progress, Shift, Terms};
use crate::yard::Yard;

const QUEUED: usize = 64 * 1024;
const AT_ONCE: usize = 16;
const TICK: Duration = Duration::from_millis(20);
const STEPS: usize = 64;

/// The upload may still be on its way to us.
const GRACE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Fill {
    queued: VecDeque<(RingId, ProjectId, Content)>,
    gatherings: Vec<Gathering>,
    next_tick: Instant,
}

impl Fill {
    /// False if there was no room for all of it.
    pub fn queue(&mut self, snapshot: &Snapshot, blocks: &[Arc<Block>]) -> bool {
        let entries = blocks.iter().flat_map(|block| &block.batch.entries);
        for request in entries.map(|entry| &entry.signed.request) {
            let Some(content) = request.large_content() else { continue };
            // An outcome too old to be remembered may have been a save.
            let unsaved =
                |outcome| matches!(outcome, Ok(Some(outcome)) if !matches!(outcome, Outcome::Saved(_)));
            if unsaved(snapshot.state.outcome(&request.request_key())) {
                continue;
            }
            if self.queued.len() == QUEUED {
                return false;
            }
            self.queued.push_back((snapshot.ring(), request.key.project, content));
        }
        true
    }

    /// The rings in which something could not be had.
    pub fn poll(&mut self, now: Instant, yard: &mut Yard, out: &mut Vec<Action>) -> Vec<RingId> {
        let mut failed = Vec::new();
        if self.deadline().is_none_or(|at| now < at) {
            return failed;
        }
        self.next_tick = now + TICK;
        while self.gatherings.len() < AT_ONCE
            && let Some((ring, project, content)) = self.queued.pop_front()
        {
            // The lease guards against a census that passed this version's place before it was saved.
            let terms = Terms {
                lease: Some(Lease::Saved(yard.receipt_end(ring))),
                source: None,
                fetch_from: now + GRACE,
            };
            self.gatherings.extend(Gathering::new(ring, project, content, terms));
        }
        self.gatherings.retain_mut(|gathering| {
            match gathering.advance(now, &mut Shift::of(STEPS), yard, out) {
                Ok(progress) => progress != Progress::Complete,
                Err(Failure::Malformed(_)) => false,
                Err(_) => {
                    failed.push(gathering.ring);
                    false
                }
            }
        });
        failed
    }

    pub fn is_filling(&self, ring: RingId) -> bool {
        self.gatherings.iter().any(|it| it.ring == ring) || self.queued.iter().any(|(of, ..)| *of == ring)
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.queued.is_empty() || !self.gatherings.is_empty()).then_some(self.next_tick)
    }
}
