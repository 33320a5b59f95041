//! Where a block is executed: a light block on the consensus part's own thread, and a heavy block on a worker.
//!
//! So rings execute in parallel, and votes do not wait for execution. Anything may happen while a job runs, so `execute`
//! and `propose` check again that its output still applies.
//!
//! A ring's blocks execute one after another, and that bounds a busy ring. So a second job may wait behind the first, to
//! build on its [end](End), and the worker then never waits for the loop.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keel_execution::Executed;
use keel_machine::{Action, Instant, Job};
use keel_proof::Hash;

use super::Replica;
use super::output::Output;
use crate::ctx::Ctx;
use crate::pool::window::AMPLE;

/// The header and state in which a job ends. It stays empty if the job fails, or if nothing may be built on it yet.
pub(super) type End = Arc<OnceLock<Executed>>;

/// A job that has been started.
pub(super) struct RunningJob {
    /// The blocks that the job executes, which are neither orphans nor held meanwhile. A draft has none.
    pub blocks: Vec<Hash>,
    pub is_on_replaced_state: bool,
    began: Instant,
    pub weight: usize,
    /// `None` once the job is known to be in vain.
    end: Option<End>,
    next: Option<Box<Self>>,
}

impl RunningJob {
    /// How long the job has taken, with its wait for a worker (rule L4). A leader chooses what its blocks weigh, so only
    /// the time for the weight of a least window counts.
    pub fn lag(&self, now: Instant) -> Duration {
        now.since(self.began).mul_f64(AMPLE as f64 / self.weight.max(AMPLE) as f64)
    }
}

impl Replica {
    /// Does light work at once, and returns its result. Heavy work becomes a job, whose result comes back as an input. So
    /// does any work that [follows a job](Self::job_to_follow).
    pub(super) fn compute<T: 'static>(
        &mut self,
        ctx: &mut Ctx,
        weight: usize,
        blocks: Vec<Hash>,
        work: impl FnOnce(&End) -> T + Send + 'static,
        as_output: fn(T) -> Output,
    ) -> Option<T> {
        let (end, began) = (End::default(), ctx.instant());
        if weight < ctx.offload_weight && self.job.is_none() {
            return Some(work(&end));
        }
        let job = RunningJob {
            blocks,
            is_on_replaced_state: false,
            began,
            weight,
            end: Some(Arc::clone(&end)),
            next: None,
        };
        match &mut self.job {
            Some(first) => {
                assert!(first.next.replace(job.into()).is_none(), "a replica has two jobs at most")
            }
            None => self.job = Some(job),
        }
        let ring = self.ring();
        ctx.out.push(Action::Compute(Job::new(ring, move || (ring, as_output(work(&end))))));
        None
    }

    /// The running job and its end, if another may be started behind it.
    pub(super) fn job_to_follow(&self) -> Option<(&RunningJob, &End)> {
        let job = self.job.as_ref().filter(|job| job.next.is_none() && !job.is_on_replaced_state)?;
        Some((job, job.end.as_ref()?))
    }

    /// A block that we hold, in the form in which a job builds on it.
    pub(super) fn end_at(&self, block: &Hash) -> Option<End> {
        let Executed { header, state, .. } = self.blocks.executed(block)?;
        Some(Arc::new(Executed::at(header.clone(), state.clone()).into()))
    }

    /// Ends the first job, and has `take_output` apply its output.
    pub(super) fn end_job(&mut self, now: Instant, take_output: impl FnOnce(&mut Self, &RunningJob)) {
        let mut job = self.job.take().expect("only a running job has an output");
        self.job = job.next.take().map(|next| RunningJob { began: now, ..*next });
        take_output(self, &job);
        // ⚠ Otherwise jobs could follow each other for ever, on a block that was dropped.
        let end = job.end.as_ref().and_then(|end| end.get());
        if let Some(next) = &mut self.job
            && !end.is_some_and(|end| self.blocks.holds(&end.header.hash()))
        {
            next.end = None;
        }
    }

    /// Marks any running job as obsolete. The state that it builds on may have lost nodes, even if the new state
    /// has the same header.
    pub(super) fn on_state_replaced(&mut self) {
        if let Some(job) = &mut self.job {
            job.is_on_replaced_state = true;
            job.next.iter_mut().for_each(|next| next.is_on_replaced_state = true);
        }
    }

    /// The last block that a job executes.
    pub(super) fn last_executing(&self) -> Option<Hash> {
        let job = self.job.as_ref()?;
        job.next.as_deref().unwrap_or(job).blocks.last().copied()
    }

    pub(super) fn is_executing(&self, block: &Hash) -> bool {
        std::iter::successors(self.job.as_ref(), |job| job.next.as_deref())
            .any(|job| job.blocks.contains(block))
    }
}

/// Lets the next job build on this block, unless it ends its epoch.
pub(super) fn reach(end: &End, Executed { header, state, .. }: &Executed) {
    if header.handover.is_none() {
        end.get_or_init(|| Executed::at(header.clone(), state.clone()));
    }
}
