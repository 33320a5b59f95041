//! Where a block is executed: a light block on the consensus part's own thread, and a heavy block on a worker.
//!
//! So rings execute in parallel, and votes do not wait for execution. A replica has one job at a time. Anything may
//! happen while the job runs, so `execute` and `propose` check again that its output still applies.

use std::time::Duration;

use keel_machine::{Action, Instant, Job};
use keel_proof::Hash;

use super::Replica;
use super::execute::Checked;
use super::propose::Drafted;
use crate::ctx::Ctx;
use crate::pool::window::AMPLE;

/// The replica's job that is under way.
pub(super) struct RunningJob {
    /// The blocks that the job executes, which are neither orphans nor held meanwhile.
    blocks: Vec<Hash>,
    pub is_on_replaced_state: bool,
    began: Instant,
    weight: usize,
}

impl RunningJob {
    /// How long the job has taken, with its wait for a worker (rule L4). A leader chooses what its blocks weigh, so only
    /// the time for the weight of a least window counts.
    pub fn lag(&self, now: Instant) -> Duration {
        now.since(self.began).mul_f64(AMPLE as f64 / self.weight.max(AMPLE) as f64)
    }
}

pub(crate) enum Output {
    Checked(Vec<Checked>),
    Drafted(Box<Drafted>),
}

impl Replica {
    /// Does light work at once, and returns its result. Heavy work becomes a job, whose result comes back as an input.
    pub(super) fn compute<T: 'static>(
        &mut self,
        ctx: &mut Ctx,
        weight: usize,
        blocks: Vec<Hash>,
        work: impl FnOnce() -> T + Send + 'static,
        as_output: fn(T) -> Output,
    ) -> Option<T> {
        assert!(self.job.is_none(), "a replica has one job at a time");
        if weight < ctx.offload_weight {
            return Some(work());
        }
        self.job = Some(RunningJob { blocks, is_on_replaced_state: false, began: ctx.instant(), weight });
        let ring = self.ring();
        ctx.out.push(Action::Compute(Job::new(ring, move || (ring, as_output(work())))));
        None
    }

    /// Marks any running job as obsolete. The state that it builds on may have lost nodes, even if the new state
    /// has the same header.
    pub(super) fn on_state_replaced(&mut self) {
        if let Some(job) = &mut self.job {
            job.is_on_replaced_state = true;
        }
    }

    pub(super) fn is_executing(&self, block: &Hash) -> bool {
        self.job.as_ref().is_some_and(|job| job.blocks.contains(block))
    }
}
