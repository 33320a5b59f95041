//! A sync: a comparison of the source, the destination, and the `record` of when they last agreed.
//!
//! `plan` lists both sides, and `judge` decides on each name. `doubt` stops a plan that would undo much. `apply` then
//! makes the changes.
//!
//! ⚠ Whatever a sync replaces or deletes still exists afterwards, as a version in Keel or among the
//! [kept](crate::Kept) files, unless [`Options::discard`] gives it up. That rests on no guess at what the user meant.

mod adding;
mod apply;
mod doubt;
mod judge;
mod logs;
mod places;
mod plan;
pub(crate) mod record;
mod shortcut;
mod steps;
mod survey;
mod watch;

use std::cell::RefCell;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel::Timestamp;

use crate::pass::{BUNDLED, InSteps};
use crate::turns::holds_back;
use crate::{Conflict, Done, Excludes, Kept, LinkRule, LocalPath, Outdated, Remote, Session};
use apply::Applier;
use judge::Action;
pub use plan::{Change, Plan};
use record::Record;
pub(crate) use shortcut::MOST_CHANGED;
use shortcut::Trail;
use steps::Steps;
pub use steps::Work;
pub use watch::{Round, Watch};

/// How often the record is written. A sync that is killed forgets at most the copies of one such period.
const FLUSH_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub enum Side {
    Local(PathBuf),
    Keel(Remote),
}

#[derive(Clone, Default)]
pub struct Options {
    /// Delete what only the destination has.
    pub delete: bool,
    /// Replace or delete what has changed at the destination, too. It implies `yes`.
    pub force: bool,
    /// Go on in spite of a [`Doubt`](crate::Doubt).
    pub yes: bool,
    /// Replace or delete even what then exists nowhere.
    pub discard: bool,
    /// Save each file as soon as it can be, and go on past those that cannot be copied.
    pub keep_going: bool,
    /// Read every local file, whatever its stamp says.
    pub checksum: bool,
    /// Copy what the links that lead out of a local source lead to.
    pub follow_links: bool,
    /// Make other authors' links, wherever they lead.
    pub trust_links: bool,
    /// First remove the files that have been kept for this long.
    pub prune_kept: Option<Duration>,
    pub excludes: Excludes,
    /// How many names a [step](Pair::plan_step) takes, in place of 10,000. Memory follows it.
    pub step_names: Option<NonZeroUsize>,
}

/// Two folders, of which at least one is in Keel. No other sync of this profile works on them while it is open.
pub struct Pair<'a> {
    session: Session<'a>,
    source: Side,
    destination: Side,
    /// The side that is local, if one is.
    top: Option<LocalPath>,
    options: Options,
    record: RefCell<Record>,
    /// Whether a [`Watch`] has it, so that its files may be growing.
    is_watched: bool,
    /// Only a watch answers these.
    edits: watch::Edits,
    /// Whether the destination cannot be read. See `adding`.
    may_only_add: bool,
    /// That of the latest plan, and how many files it found the same without listing them.
    trail: Option<Trail>,
    unlisted_files: usize,
    began: Timestamp,
    /// How many passes in a row have copied little, because a file was [`Outdated`].
    outdated_passes: usize,
    /// What is left after the latest plan, if that is a step.
    steps: Option<Steps>,
    may_step: bool,
    on_steps: Box<dyn Fn(InSteps) + 'a>,
}

/// What a sync did.
#[derive(Default)]
pub struct Report {
    pub copied: Step,
    pub deleted: Step,
    /// Each conflict and failure, those of the plan too.
    pub errors: Vec<anyhow::Error>,
    pub kept: Option<Kept>,
    /// Whether the sync needs another plan. If so, that takes up all that was not done, and its errors.
    pub goes_on: bool,
    /// Whether a file has failed that no later one may pass.
    is_held: bool,
}

#[derive(Default)]
pub struct Step {
    pub done: Vec<Done>,
    /// The jobs that failed, or were never started.
    pub undone: usize,
}

impl<'a> Pair<'a> {
    /// If another sync has the pair open, this calls `on_wait`, and waits for it.
    pub async fn open(
        session: Session<'a>,
        source: Side,
        destination: Side,
        options: Options,
        on_wait: impl FnOnce(),
    ) -> Result<Self> {
        match (&source, &destination) {
            (Side::Keel(from), Side::Keel(to)) => {
                ensure!(!from.overlaps(to), "neither folder may be inside the other")
            }
            (Side::Local(_), Side::Local(_)) => anyhow::bail!("one side of a sync is in Keel"),
            _ => {}
        }
        let record = Record::open(session.profile, &source, &destination, on_wait).await?.into();
        // The sync that this one waited for may have recorded saves, which no listing may be older than.
        session.profile.recall(session.user)?;
        let top = match (&source, &destination) {
            (Side::Local(top), _) | (_, Side::Local(top)) => Some(LocalPath::anchored(top)?),
            _ => None,
        };
        Ok(Self {
            session,
            source,
            destination,
            top,
            options,
            record,
            is_watched: false,
            edits: watch::Edits::default(),
            may_only_add: false,
            trail: None,
            unlisted_files: 0,
            began: keel_net::now().into(),
            outdated_passes: 0,
            steps: None,
            may_step: true,
            on_steps: Box::new(|_| {}),
        })
    }

    /// Has `tell` called before anything is saved of a plan that does not appear in Keel at once.
    pub fn on_steps(&mut self, tell: impl Fn(InSteps) + 'a) {
        self.on_steps = Box::new(tell);
    }

    /// Carries out the latest plan, unless it has a doubt. `on_job` is called as each of [`Plan::sizes`] ends.
    pub async fn apply(&mut self, mut plan: Plan, on_job: impl Fn()) -> Report {
        let (mut report, mut errors) = (Report::default(), std::mem::take(&mut plan.errors));
        let has_saved = !plan.is_idle && self.destination.remote().is_some();
        self.record.get_mut().remove_bookmark();
        report.is_held = plan.lacks_a_file || plan.doubt.is_some();
        if plan.doubt.is_none()
            && let Err(error) = self.carry_out(plan, &on_job, &mut report).await
        {
            report.errors.push(error);
            report.is_held = true;
        }
        report.kept = self.top.as_ref().and_then(LocalPath::review_kept);
        for path in report.kept.iter().flat_map(|kept| &kept.written_late) {
            report.errors.push(anyhow::Error::new(Conflict::WrittenLate).context(path.to_string()));
        }
        report.errors.append(&mut errors);
        if let Some(trail) = self.trail.take().filter(|_| report.errors.is_empty()) {
            self.leave_bookmark(trail, has_saved).await;
        }
        let made = report.copied.done.len() + self.steps.as_ref().map_or(0, Steps::made);
        if let Some(steps) = self.steps.take() {
            report.is_held |= report.errors.iter().any(holds_back);
            let ended = Box::pin(self.end_step(steps, &mut report)).await;
            report.errors.extend(ended.err());
        }
        if report.errors.iter().any(|error| error.is::<Outdated>()) {
            self.outdated_passes = if made < BUNDLED { self.outdated_passes + 1 } else { 0 };
            if self.outdated_passes < Outdated::TRIES {
                report.pass_on();
            }
        }
        report
    }

    async fn carry_out(&self, mut plan: Plan, on_job: &dyn Fn(), report: &mut Report) -> Result<()> {
        if let Some((top, age)) = self.top.as_ref().zip(self.options.prune_kept) {
            top.prune_kept(age);
        }
        for aside in &plan.asides {
            report.errors.extend(aside.keep_aside().with_context(|| aside.to_string()).err());
        }
        // A draft that cannot be removed is in use, or harmless.
        plan.abandoned_drafts.iter().for_each(|draft| _ = draft.remove_abandoned_draft());
        self.note_agreed(&mut plan);
        self.flush()?;
        if plan.is_idle {
            return Ok(());
        }
        let has_more_steps = self.steps.as_ref().is_some_and(Steps::has_more);
        if has_more_steps && self.destination.remote().is_some() && !self.options.keep_going {
            (self.on_steps)(InSteps::Many);
        }
        if !self.is_watched {
            self.give_places(&mut plan.updates).await?;
        }
        let links = LinkRule::new(self.options.trust_links);
        let applier = Applier {
            pair: self,
            user: self.user_for(&plan),
            on_job,
            links,
            line: RefCell::default(),
            syncing: Default::default(),
            is_unconditional: plan.is_unconditional,
            has_name_taken: false.into(),
            in_doubt: self.names_in_doubt(),
        };
        let keep_flushing = async {
            loop {
                tokio::time::sleep(FLUSH_EVERY).await;
                // On failure, the final flush tries again and reports the error.
                _ = self.flush();
            }
        };
        tokio::select! { () = applier.run(plan, report) => {}, never = keep_flushing => never };
        self.flush()
    }

    /// Notes what the plan found without changing anything.
    fn note_agreed(&self, plan: &mut Plan) {
        let mut record = self.record.borrow_mut();
        record.disks = std::mem::take(&mut plan.disks);
        // The user has now seen the folder's size.
        if self.options.yes || self.options.force || self.options.delete && !self.is_watched {
            record.holds.set_shrunk(0);
        }
        plan.forgotten.iter().for_each(|name| record.note(name, None));
        for update in &plan.updates {
            if let Action::Keep(agreed) = &update.action {
                record.note(&update.name, Some(**agreed));
            }
        }
    }

    /// ⚠ The floors are written first. If the record knew of a save that they lack, a later sync could be shown Keel as
    /// it was before that save.
    fn flush(&self) -> Result<()> {
        self.session.remember()?;
        self.record.borrow_mut().flush()
    }
}

impl Report {
    /// Leaves all that failed to the next plan.
    fn pass_on(&mut self) {
        self.errors.retain(|error| matches!(error.downcast_ref(), Some(Conflict::WrittenLate)));
        (self.copied.undone, self.deleted.undone, self.goes_on) = (0, 0, true);
    }
}

impl Side {
    fn remote(&self) -> Option<&Remote> {
        if let Self::Keel(folder) = self { Some(folder) } else { None }
    }
}
