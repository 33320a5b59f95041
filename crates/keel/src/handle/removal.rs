//! Removing a project, and bringing back one that an S3 tool has removed.

use keel_client::{Class, ClosedProject, Error as Cause, Feed, LeftBehind, Recency};
use keel_client::{Erased, Erasure};
use keel_proof::guard::Moment;
use keel_proof::removal::History;
use keel_proof::{Key, Ledger, ProjectId, Refusal, Time, catalog};

use super::Keel;
use crate::error::About;
use crate::{Error, Result};

/// The result of a call on a name that removed projects may have had. The user can name each of those as `NAME~ID`.
pub enum Choice<T> {
    /// It was clear which project is meant.
    Made(T),
    /// None of these is sure to be the one that the user knows by that name.
    NoneIsSure(Vec<ClosedProject>),
    /// Any of these may be meant.
    Several(Vec<ClosedProject>),
}

/// The removal of a project, which has been worked out and not yet made. It cannot be undone.
#[must_use = "nothing changes without `run`"]
pub struct ProjectRemoval {
    keel: Keel,
    name: String,
    history: History,
    seen: Seen,
    /// What the project holds, if that is files or old versions which would be erased.
    pub erases: Option<Ledger>,
}

/// The state that the user is asked about. A removal erases no other.
enum Seen {
    /// Nothing is to be erased, and the rings refuse the removal unless that is so.
    Nothing,
    /// A project in use. `cursor` is a feed's, from before `ledger` was read.
    Live { project: ProjectId, cursor: String, ledger: Box<Ledger> },
    /// A project that has been removed already, and only keeps its history.
    Closed { project: ProjectId, removed: Time },
}

/// A project that is back.
#[non_exhaustive]
pub struct Restored {
    /// Its record.
    pub project: catalog::Project,
    /// What it keeps.
    pub ledger: Ledger,
    /// The other removed projects that have had its name.
    pub others: Vec<ClosedProject>,
}

impl Keel {
    /// The user's removed projects that `NAME` or `NAME~ID` may mean, and that can still be brought back.
    pub async fn closed_projects(&self, name: &str) -> Result<Vec<ClosedProject>> {
        let by_id = LeftBehind::parse(name);
        let mut closed = self.0.user.closed_projects(by_id.as_ref().map_or(name, |it| &it.name)).await?;
        closed.retain(|it| by_id.as_ref().is_none_or(|by_id| by_id.project == it.project.id));
        Ok(closed)
    }

    /// Plans to remove a project that the user owns. It must have no files, unless those are to be erased.
    pub async fn plan_project_removal(&self, name: &str, history: History) -> Result<Choice<ProjectRemoval>> {
        self.0.recall()?;
        let user = &self.0.user;
        let is_by_id = LeftBehind::parse(name).is_some();
        let live = if is_by_id { None } else { user.client().look_up_project(name, Recency::Fresh).await? };
        let closed = if live.is_none() { self.closed_projects(name).await? } else { Vec::new() };
        let mut plan = ProjectRemoval {
            keel: self.clone(),
            name: name.into(),
            history,
            seen: Seen::Nothing,
            erases: None,
        };
        match &closed[..] {
            [_] if !is_by_id && user.meant_among(&closed).is_empty() => {
                return Ok(Choice::NoneIsSure(closed));
            }
            [only] if history.is_erased() || only.ledger.old_versions == 0 => {
                plan.seen = Seen::Closed { project: only.project.id, removed: only.removed };
                plan.erases = Some(only.ledger);
            }
            [_] => return Err(has_history(name)),
            [_, ..] => return Ok(Choice::Several(closed)),
            [] if is_by_id => return Err(Error::not_found(format!("no removed project of yours is {name}"))),
            [] if history == History::EraseFiles => {
                let project = live.ok_or_else(|| Cause::no_project(name))?;
                plan.count(project.id).await?;
                return Ok(Choice::Made(plan));
            }
            [] => {
                if let Some(project) = live.filter(|_| history == History::Erase) {
                    match plan.count(project.id).await {
                        // Its creation was cut short, or the removal is refused too.
                        Err(error) if matches!(error.class(), Class::Denied | Class::NotFound) => {}
                        counted => counted?,
                    }
                }
            }
        }
        plan.erases.take_if(|ledger| ledger.files > 0 || ledger.old_versions == 0);
        Ok(Choice::Made(plan))
    }

    /// Brings back a removed project that the user owns, under its old name or a new one. Of those that she has used under
    /// `name`, it is the last that keeps anything.
    pub async fn restore_project(&self, name: &str, new_name: Option<&str>) -> Result<Choice<Restored>> {
        self.0.updating(Box::pin(self.choose_and_restore(name, new_name))).await
    }

    async fn choose_and_restore(&self, typed: &str, new_name: Option<&str>) -> Result<Choice<Restored>> {
        let user = &self.0.user;
        let mut closed = self.closed_projects(typed).await?;
        let by_id = LeftBehind::parse(typed);
        let old_name = by_id.as_ref().map_or(typed, |by_id| &by_id.name);
        let name = new_name.unwrap_or(old_name);
        let meant = if by_id.is_some() { Vec::from_iter(&closed) } else { user.meant_among(&closed) };
        // Of equals the first is taken, which is the last to have had the name.
        let chosen =
            meant.into_iter().min_by_key(|it| it.ledger.files == 0 && it.ledger.old_versions == 0).cloned();
        // An earlier call may have been cut short.
        if chosen.is_none()
            && let Some(project) = user.finish_restoration(old_name, name).await?
            && by_id.as_ref().is_none_or(|by_id| by_id.project == project.id)
        {
            return self.restored(project, Vec::new()).await;
        }
        if closed.is_empty() {
            return Err(Error::not_found(format!(
                "no removed project of yours has had the name {typed:?}. One that was removed by `keel project rm`, or with no \
                 old versions, is gone for good"
            )));
        }
        let Some(chosen) = chosen else { return Ok(Choice::NoneIsSure(closed)) };
        closed.retain(|other| other.project.id != chosen.project.id);
        match user.restore_project(&chosen, name).await {
            Err(error @ Cause::NameTaken(_)) => Err(error).about(format!(
                "give the removed project another name, as in `keel project restore {typed} --as {name}-restored`"
            )),
            project => self.restored(project?, closed).await,
        }
    }

    async fn restored(
        &self,
        project: catalog::Project,
        others: Vec<ClosedProject>,
    ) -> Result<Choice<Restored>> {
        let ledger = self.0.user.ledger(project.id, Recency::Fresh).await?.value;
        Ok(Choice::Made(Restored { project, ledger, others }))
    }
}

impl ProjectRemoval {
    async fn count(&mut self, project: ProjectId) -> std::result::Result<(), Cause> {
        let user = &self.keel.0.user;
        let cursor = Feed::from_now(user, Key::new(project, "")).await?.cursor();
        let ledger = user.ledger(project, Recency::Fresh).await?.value;
        self.erases = Some(ledger);
        self.seen = Seen::Live { project, cursor, ledger: Box::new(ledger) };
        Ok(())
    }

    /// Whether the project is in use, and not one that has been removed and only keeps its history.
    pub fn is_of_a_live_project(&self) -> bool {
        !matches!(self.seen, Seen::Closed { .. })
    }

    /// The project is either removed or left whole, even if this is cut short.
    pub async fn run(&self) -> Result<()> {
        let user = &self.keel.0.user;
        let remove = async {
            let erasure = self.as_erasure().await?;
            let removed = match self.seen {
                Seen::Closed { project, removed } => {
                    let closed = self.keel.closed_projects(&self.name).await?;
                    if !closed.iter().any(|it| it.project.id == project && it.removed == removed) {
                        return Err(Cause::Refused(Refusal::Cancelled).into());
                    }
                    user.erase_closed(project).await
                }
                _ => user.remove_project_if(&self.name, self.history, self.require_as_seen()).await,
            };
            match removed {
                Err(Cause::Refused(Refusal::HasHistory)) => return Err(has_history(&self.name)),
                removed => removed?,
            }
            if let Some(erasure) = erasure {
                user.note_erasure(erasure).await?;
            }
            Ok(())
        };
        self.keel.0.updating(Box::pin(remove)).await
    }

    /// What the profile is to note, if the project is known. One that is empty now may not be in a backup.
    async fn as_erasure(&self) -> Result<Option<Erasure>> {
        let user = &self.keel.0.user;
        let name = LeftBehind::parse(&self.name).map_or(self.name.clone(), |by_id| by_id.name);
        let project = match self.seen {
            // That can be undone on purpose.
            _ if self.history == History::Keep => return Ok(None),
            Seen::Live { project, .. } | Seen::Closed { project, .. } => project,
            Seen::Nothing => match user.client().known_project(&name) {
                Some(project) => project.id,
                None => return Ok(None),
            },
        };
        let state = user.past_losses().is_confirmed_at(&Key::new(project, ""), Recency::Fresh).await?;
        Ok(Some(Erasure { project, name, what: Erased::Project(Moment::of(&state.certificate.header)) }))
    }

    /// It runs while every ring is frozen.
    async fn require_as_seen(&self) -> std::result::Result<(), Cause> {
        let Seen::Live { project, cursor, ledger } = &self.seen else { return Ok(()) };
        let user = &self.keel.0.user;
        let changed = Err(Cause::Refused(Refusal::Cancelled));
        if user.client().known_project(&self.name).is_none_or(|it| it.id != *project) {
            return changed;
        }
        let mut feed = Feed::resume(user, Key::new(*project, ""), cursor)?;
        while let Some(page) = feed.next().await? {
            if page.reset.is_some() || !page.versions.is_empty() {
                return changed;
            }
        }
        // The parts of unfinished uploads are in no feed.
        let now = user.ledger(*project, Recency::Fresh).await?.value;
        if now.live_bytes == ledger.live_bytes { Ok(()) } else { changed }
    }
}

fn has_history(name: &str) -> Error {
    Error::usage(format!("{name} still keeps old versions; --erase-history removes them too"))
}
