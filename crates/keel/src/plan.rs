//! Changes to many files: a move, a removal or a restore.
//!
//! Each is first planned, which only reads. The [`Plan`] says what it would do, and what that [needs](Plan::needs) the
//! user's consent for. Every step is on condition of the version that the plan saw, so a plan that is run later never
//! replaces or deletes what was saved meanwhile.
//!
//! ```no_run
//! use keel::plan::{Consent, Removal};
//!
//! # async fn example(project: keel::Project) -> keel::Result<()> {
//! let plan = project.plan_removal(&["scratch"], Removal::Folders).await?;
//! let done = plan.run(Consent::Withheld, || {}).await?.into_result()?;
//! # Ok(()) }
//! ```

mod logs;
mod moving;
mod needs;
mod noted;
mod removing;
mod report;
mod restoring;
mod rights;
mod room;

use keel_client::Recency;
use keel_proof::Hash;
use tokio_util::sync::CancellationToken;

use crate::{Error, Project, Result, Shown};
use moving::Moving;
pub use moving::{Existing, Source};
pub use needs::{Consent, Intent, Loss, Need};
pub use removing::Removal;
use removing::Removing;
pub use report::{Action, Done, Failure, Report, Step};
use restoring::Restoring;
pub use restoring::{Newer, Restore};
use rights::{Names, Rights};

/// A change that has been worked out, and not yet made.
#[must_use = "nothing changes without `run`"]
pub struct Plan {
    project: Project,
    work: Work,
    rights: Rights,
    stop: CancellationToken,
}

enum Work {
    Move(Box<Moving>),
    Remove(Removing),
    Restore(Restoring),
}

impl Project {
    /// Plans to move a file, or what is in a folder, to `to` in `destination`, which may be this project. If `to` is empty
    /// or ends in a slash, a file goes into that folder.
    pub async fn plan_move(
        &self,
        source: Source<'_>,
        destination: &Self,
        to: &str,
        existing: Existing,
    ) -> Result<Plan> {
        let destination = destination.to_change(to)?;
        let project = match self.to_change(source.path())? {
            // One fresh round then serves both ends.
            own if own.name() == destination.name() && own.id() == destination.id() => destination.clone(),
            own => own,
        };
        let moving = Moving::plan(project.clone(), source, destination, to, existing);
        let moving = self.keel.remembering(Box::pin(moving)).await?;
        Plan::of(project, Work::Move(Box::new(moving))).await
    }

    /// Plans to delete these files or folders, or to erase one version of each.
    pub async fn plan_removal(&self, paths: &[&str], removal: Removal) -> Result<Plan> {
        let project = self.to_change(paths.first().unwrap_or(&""))?;
        let removing = Box::pin(Removing::plan(&project, paths, removal)).await?;
        Plan::of(project, Work::Remove(removing)).await
    }

    /// Plans to save old versions again, as the newest.
    pub async fn plan_restore(&self, path: &str, restore: Restore) -> Result<Plan> {
        let project = self.to_change(path)?;
        let restoring = self.keel.remembering(Box::pin(Restoring::plan(&project, path, restore))).await?;
        Plan::of(project, Work::Restore(restoring)).await
    }
}

impl Work {
    fn names(&self) -> Names<'_> {
        match self {
            Self::Move(moving) => moving.names(),
            Self::Remove(removing) => removing.names(),
            Self::Restore(_) => Names::default(),
        }
    }
}

impl Plan {
    async fn of(project: Project, work: Work) -> Result<Self> {
        let rights = Box::pin(Rights::of(&project, work.names(), Recency::NEVER_BACKWARD));
        let rights = project.keel.remembering(rights).await?;
        Ok(Self { project, work, rights, stop: CancellationToken::new() })
    }

    /// All that it would do.
    pub fn steps(&self) -> Vec<Step> {
        match &self.work {
            Work::Move(moving) => moving.steps(),
            Work::Remove(removing) => removing.steps(),
            Work::Restore(restoring) => restoring.steps(),
        }
    }

    /// Two plans for one change have the same digest only if they saw the same versions and rights. So a program that cannot hold a
    /// plan while it asks can plan again, and run that only if it is what the user was shown.
    pub fn digest(&self) -> Hash {
        let seen = match &self.work {
            Work::Move(moving) => moving.seen(),
            Work::Remove(removing) => removing.seen(),
            Work::Restore(restoring) => restoring.seen(),
        };
        Hash::of("keel/plan/1", &(seen, self.rights.seen()))
    }

    /// For a move by a user who has only looked at the source. It fails if a file [was saved](Error::changed) after she
    /// looked: under its new name that version would seem to be hers.
    pub fn require_moved_as_shown(&self, shown: &Shown) -> Result<()> {
        if let Work::Move(moving) = &self.work { moving.require_as_shown(shown) } else { Ok(()) }
    }

    /// How many requests move files within a ring. Readers see each of them whole or not at all.
    pub fn atomic_moves(&self) -> usize {
        if let Work::Move(moving) = &self.work { moving.requests() } else { 0 }
    }

    /// How many files a restore leaves in place that were not there at its time.
    pub fn newer_files(&self) -> usize {
        if let Work::Restore(restoring) = &self.work { restoring.newer } else { 0 }
    }

    /// What the user should be told or asked first.
    pub async fn needs(&self) -> Result<Vec<Need>> {
        let mut needs = match &self.work {
            Work::Move(moving) => moving.needs().await?,
            Work::Remove(removing) => removing.needs(&self.project).await?,
            Work::Restore(restoring) => restoring.needs(&self.project).await?,
        };
        needs.extend(self.rights.needs());
        Ok(needs)
    }

    /// Returns a call that cuts a move short. Its run then frees the folder, and fails. A run that is only dropped keeps
    /// locks out of the folder until its [lease](crate::FolderLease) lapses.
    pub fn move_stopper(&self) -> impl FnOnce() + use<> {
        let stop = self.stop.clone();
        move || stop.cancel()
    }

    /// Changes nothing, and fails where a run now would. Each step that a run would begin is reported as not begun.
    pub async fn rehearse(self) -> Result<Report> {
        let not_begun = self.steps();
        match self.work {
            Work::Move(_) => {}
            Work::Remove(removing) => self.project.keel.remembering(removing.check(&self.project)).await?,
            Work::Restore(restoring) => return Ok(restoring.rehearse()),
        }
        Ok(Report { not_begun, ..Report::default() })
    }

    /// Makes the change. `count_one` is called as each step ends. After an error no step has begun.
    pub async fn run(self, consent: Consent, count_one: impl Fn()) -> Result<Report> {
        if consent == Consent::Withheld && self.needs().await?.iter().any(Need::is_required) {
            return Err(Error::invalid("this needs consent, so nothing was changed; see `Plan::needs`"));
        }
        let project = &self.project;
        project.keel.recall()?;
        let mut report = match self.work {
            Work::Move(moving) => Box::pin(moving.run(&self.rights, &self.stop, &count_one)).await?,
            Work::Remove(removing) => Box::pin(removing.run(project, &self.rights, &count_one)).await?,
            Work::Restore(restoring) => Box::pin(restoring.run(project, &count_one)).await?,
        };
        report.unrecorded = project.keel.remember().await.err().map(Error::from);
        Ok(report)
    }
}
