//! Bringing back a deleted file, an old version, or a folder as it was. Each is saved as a new version.

use std::collections::{BTreeMap, BTreeSet};

use keel_client::{Change, Earlier, Error as Cause, Pick, Recency, is_named_like_a_lease};
use keel_proof::{Condition, Key, Listed, Time, Version, VersionNumber};

use super::logs;
use super::needs::{Intent, Need};
use super::noted;
use super::report::{Action, Report, Step};
use super::room::{self, Charge, Write};
use crate::entry::folder_prefix;
use crate::error::About;
use crate::live::Live;
use crate::raw::{database_of, first_in};
use crate::{Error, Project, Result, Saved, Scan};

/// What [`Project::plan_restore`] brings back.
#[derive(Clone, Copy, Debug)]
pub enum Restore {
    /// A deleted file, as it was last.
    DeletedFile,
    /// One version of a file.
    Version {
        /// Its number.
        number: VersionNumber,
        /// The version that the user has seen as the latest. Any other is a conflict.
        replaces: Option<VersionNumber>,
    },
    /// A file, as it was at this time.
    FileAt(Time),
    /// Every deleted file in a folder that is still kept.
    DeletedInFolder,
    /// Every file in a folder, as it was at this time.
    FolderAt(Time, Newer),
}

/// What becomes of the files that were not there at the time to which a folder goes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Newer {
    /// They stay.
    Keep,
    /// They are deleted, once every other file has come back.
    Delete,
}

pub(super) struct Restoring {
    /// The file, or the folder with its slash.
    top: String,
    restore: Restore,
    items: Vec<Item>,
    /// The newer files to delete, each with its latest version.
    deletes: Vec<(String, VersionNumber)>,
    left_out: Vec<Error>,
    /// How many newer files stay.
    pub newer: usize,
}

/// A version to bring back, which applies only while `latest` is still the file's latest version.
struct Item {
    old: Live,
    latest: VersionNumber,
    replaced: Charge,
    is_deleted: bool,
}

impl Restore {
    fn moment(self) -> Option<Time> {
        if let Self::FileAt(moment) | Self::FolderAt(moment, _) = self { Some(moment) } else { None }
    }
}

impl Restoring {
    pub async fn plan(project: &Project, path: &str, restore: Restore) -> Result<Self> {
        let is_folder = matches!(restore, Restore::DeletedInFolder | Restore::FolderAt(..));
        let top = if is_folder { folder_prefix(path) } else { path.into() };
        let mut plan =
            Self { top, restore, items: Vec::new(), deletes: Vec::new(), left_out: Vec::new(), newer: 0 };
        match restore {
            Restore::DeletedInFolder => plan.add_deleted(project).await?,
            Restore::FolderAt(moment, newer) => plan.add_changed(project, moment, newer).await?,
            _ => plan.items.push(plan_file(project, path, restore).await?),
        }
        let paths = Vec::from_iter(plan.items.iter().map(|item| &*item.old.path));
        let mut clashes = BTreeMap::new();
        // What is in the way within the folder is then deleted, unless it was there at that time too.
        let clears_the_way =
            matches!(restore, Restore::FolderAt(_, Newer::Delete)) && plan.left_out.is_empty();
        for (path, obstacle) in project.obstacles(&paths).await? {
            if !(clears_the_way && obstacle.starts_with(&plan.top)) {
                clashes.insert(path.to_owned(), obstacle);
            }
        }
        plan.leave_alone(project, clashes);
        if plan.items.len() > 1 {
            room::require(project, &Vec::from_iter(plan.items.iter().map(Item::as_save))).await?;
        }
        Ok(plan)
    }

    async fn add_deleted(&mut self, project: &Project) -> Result<()> {
        let mut pages = project.scan(&self.top, Scan::BelowWithDeleted);
        let mut lives = BTreeMap::new();
        let mut count = 0;
        while let Some(items) = pages.next().await? {
            count += items.len();
            for file in project.keel.user.deleted_among(project.id(), without_leases(items)).await? {
                if let Some(item) =
                    file.last_kept.and_then(|kept| Item::of(project, file.path, kept, &file.delete))
                    && !Box::pin(logs::is_spent(project, &item.old, file.delete.time)).await?
                {
                    lives.insert(item.old.path.clone(), (item.old.version.time, file.delete.time));
                    self.items.push(item);
                }
            }
        }
        self.leave_alone(project, outlived(&lives));
        self.require_folder(project, count)
    }

    /// A file whose version of that moment is no longer known is left out.
    async fn add_changed(&mut self, project: &Project, moment: Time, newer: Newer) -> Result<()> {
        let mut pages = project.scan(&self.top, Scan::BelowWithDeleted);
        let restored = noted::read(project, moment)?;
        let mut newer_logs = Vec::new();
        let mut count = 0;
        while let Some(items) = pages.next().await? {
            count += items.len();
            let changes =
                project.keel.user.changes_since(project.id(), without_leases(items), moment).await?;
            for Change { path, latest, earlier } in changes {
                match earlier {
                    Earlier::Live(old) => self.items.extend(Item::of(project, path, *old, &latest)),
                    Earlier::Absent if newer == Newer::Delete => self.deletes.push((path, latest.number)),
                    Earlier::Absent if database_of(&path).is_some() => newer_logs.push((path, latest.number)),
                    Earlier::Absent => self.newer += 1,
                    Earlier::Unknown if restored.contains(&noted::digest(&path, &latest)) => {}
                    Earlier::Unknown => self.left_out.push(no_longer_known().about(project.address(&path))),
                }
            }
        }
        for (log, latest) in newer_logs {
            if logs::had_its_database(project, &log, moment).await? {
                self.deletes.push((log, latest));
            } else {
                self.newer += 1;
            }
        }
        self.require_folder(project, count)
    }

    /// Fails unless the folder has ever had a file. `count` is that of its names, live or deleted.
    fn require_folder(&self, project: &Project, count: usize) -> Result<()> {
        if count == 0 && !self.top.is_empty() {
            let why = "there has never been such a folder; without -r, a file is restored";
            return Err(Error::not_found(why.into()).about(project.address(&self.top)));
        }
        Ok(())
    }

    /// Leaves out these paths, each of which comes with what is in its way.
    fn leave_alone(&mut self, project: &Project, clashes: BTreeMap<String, String>) {
        self.items.retain(|item| !clashes.contains_key(&item.old.path));
        self.left_out.extend(clashes.into_iter().map(|(path, obstacle)| project.in_the_way(&path, obstacle)));
    }

    pub fn steps(&self) -> Vec<Step> {
        self.items.iter().map(Item::step).chain(self.deletes.iter().map(delete_of)).collect()
    }

    pub fn seen(&self) -> Vec<(&str, VersionNumber)> {
        let restored = self.items.iter().map(|item| (&*item.old.path, item.latest));
        restored.chain(self.deletes.iter().map(|(path, latest)| (&**path, *latest))).collect()
    }

    pub async fn needs(&self, project: &Project) -> Result<Vec<Need>> {
        if !matches!(self.restore, Restore::FolderAt(..)) {
            return Ok(Vec::new());
        }
        let deletes = if self.left_out.is_empty() { &self.deletes[..] } else { &[] };
        let may_empty = self.top.is_empty() && self.items.is_empty() && !deletes.is_empty();
        let files = match may_empty {
            true => project.keel.remembering(project.files_in("")).await?,
            false => project.keel.remembering(project.irreplaceable(&self.top)).await?,
        };
        let mut changed = BTreeSet::from_iter(self.items.iter().map(|item| &item.old.path));
        changed.extend(deletes.iter().map(|(path, _)| path));
        let lost =
            Vec::from_iter(files.iter().filter(|it| changed.contains(&it.path)).map(Live::path_and_size));
        let (what, intent) = match may_empty && lost.len() == files.len() {
            true => (format!("this deletes all of {}", project.name()), Intent::Named),
            false => {
                (format!("this replaces or deletes files in {}", project.address(&self.top)), Intent::Usual)
            }
        };
        Ok(Vec::from_iter(project.need_to_lose(&lost, what, intent).await?))
    }

    pub fn rehearse(self) -> Report {
        let mut report = Report::leaving_out(self.left_out);
        report.not_begun.extend(self.items.iter().map(Item::step));
        let deletes = if report.has_failed() { &mut report.held } else { &mut report.not_begun };
        deletes.extend(self.deletes.iter().map(delete_of));
        report
    }

    pub async fn run(self, project: &Project, count_one: &impl Fn()) -> Result<Report> {
        let restored = self.items.iter().map(|item| &*item.old.path);
        let project = &project.keeping_pairs(restored.chain(self.deletes.iter().map(|(path, _)| &**path)));
        let folders = match self.restore_folders_above(project).await {
            // Those above a guest's folder are not hers.
            Err(Cause::Denied) => Ok(()),
            restored => restored.map_err(Cause::without_ticket),
        };
        folders.about(format!("the folders above {}", project.address(&self.top)))?;
        let moment = self.restore.moment();
        if let Some(moment) = moment {
            let digests = self.items.iter().map(|item| noted::digest(&item.old.path, &item.old.version));
            let digests = Vec::from_iter(digests);
            noted::add(project, &self.top, moment, digests).await?;
        }
        let mut report = Report::leaving_out(self.left_out);
        report.run(self.items, Item::step, |item| item.apply(project, moment), count_one).await;
        // A file that was moved since that time may be the only copy of a file that did not come back.
        if report.has_failed() {
            report.held.extend(self.deletes.iter().map(delete_of));
        } else {
            report
                .run(self.deletes, delete_of, |(path, latest)| delete(project, path, latest), count_one)
                .await;
        }
        Ok(report)
    }

    /// A file that comes back into a deleted folder must not lose the protection of that folder's permissions. So this
    /// brings back the deleted folders that held it. A folder that exists stays as it is.
    async fn restore_folders_above(&self, project: &Project) -> std::result::Result<(), Cause> {
        let user = &project.keel.user;
        let oldest = self.items.iter().map(|item| item.old.version.time).min();
        let (Some(oldest), Some(slash)) = (oldest, self.top.rfind('/')) else { return Ok(()) };
        if self.items.iter().any(|item| !item.is_deleted)
            || first_in(user, Key::new(project.id(), &self.top[..=slash]), project.keel.recency)
                .await?
                .is_some()
        {
            return Ok(());
        }
        for (slash, _) in self.top.trim_end_matches('/').match_indices('/') {
            let marker = Key::new(project.id(), &self.top[..=slash]);
            let latest = user.stat(&marker, Pick::Latest, Recency::Fresh).await?.value;
            if let Some(delete) = latest.filter(|it| it.content.is_none() && it.time >= oldest)
                && first_in(user, marker.clone(), Recency::Fresh).await?.is_none()
                && let Some(kept) = user.last_kept(&marker, &delete).await?
            {
                match user.restore(&marker, &kept, delete.number).await?.saved() {
                    Ok(_) | Err(Cause::Conflict { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }
}

impl Item {
    fn of(project: &Project, path: String, old: Version, latest: &Version) -> Option<Self> {
        let replaced = Charge::of(project.id(), &path, latest);
        Some(Self {
            old: Live::of(path, old)?,
            latest: latest.number,
            replaced,
            is_deleted: latest.content.is_none(),
        })
    }

    fn as_save(&self) -> Write<'_> {
        Write { path: &self.old.path, replaces: Some(self.replaced), saves: Some(&self.old.version) }
    }

    fn step(&self) -> Step {
        Step::new(&self.old.path, Action::Restore(self.old.version.number), self.old.content.size)
    }

    async fn apply(self, project: &Project, moment: Option<Time>) -> Result<Option<Saved>> {
        let Live { path, version, content } = &self.old;
        let user = &project.keel.user;
        let key = Key::new(project.id(), path);
        let staged = user.stage_copy(&key, *content, &key).await.about(project.address(path))?;
        // The same bytes have another root under a private project's next key.
        if let Some(moment) = moment.filter(|_| staged.content != *content) {
            let copy = Version { content: Some(staged.content), ..version.clone() };
            noted::add(project, path, moment, vec![noted::digest(path, &copy)]).await?;
        }
        let outcome = user.restore_staged(&key, version, self.latest, staged).await;
        outcome.map_err(Error::from).and_then(Saved::of).map(Some).about(project.address(path))
    }
}

async fn plan_file(project: &Project, path: &str, restore: Restore) -> Result<Item> {
    let address = project.address(path);
    if address.is_folder() && !matches!(restore, Restore::Version { .. }) {
        return Err(Error::usage(format!("{address} is a folder; -r restores it")));
    }
    let latest = match restore {
        // Only its number is needed, and a private version that does not open must not stand in the way.
        Restore::Version { .. } => project.as_stored(path, Pick::Latest).await,
        _ => project.look_up(path, None).await.map(|found| found.value),
    };
    let no_file = || Error::not_found("there is no such file; -r restores a folder".into());
    let latest = latest.and_then(|latest| latest.ok_or_else(no_file)).about(&address)?;
    if matches!(restore, Restore::DeletedFile) && latest.content.is_some() {
        return Err(Error::usage(format!("{address} is not deleted; choose a --version from `keel log`")));
    }
    let old = version_to_restore(project, path, &latest, restore).await.about(&address)?;
    let is_gone = || Error::not_found("all its versions have expired or been erased".into()).about(&address);
    old.and_then(|old| Item::of(project, path.into(), old, &latest)).ok_or_else(is_gone)
}

async fn version_to_restore(
    project: &Project,
    path: &str,
    latest: &Version,
    restore: Restore,
) -> Result<Option<Version>> {
    let user = &project.keel.user;
    let key = project.key(path)?;
    match restore {
        Restore::Version { replaces: Some(seen), .. } if seen != latest.number => {
            Err(Cause::Conflict { latest: latest.number, live: latest.content.is_some() }.into())
        }
        Restore::Version { number, .. } => Ok(Some(project.live(path, Some(number)).await?.version)),
        Restore::FileAt(moment) => match user.file_at(&key, latest, moment).await? {
            Earlier::Live(old) => Ok(Some(*old)),
            Earlier::Absent => Err(Error::not_found("there was no such file at that time".into())),
            Earlier::Unknown => Err(no_longer_known()),
        },
        _ => Ok(user.last_kept(&key, latest).await?),
    }
}

/// Of a deleted file and a deleted folder that had one name in turn, only the later comes back. `lives` has when each path
/// was last saved and deleted. Returns the others, each with what is in its way.
fn outlived(lives: &BTreeMap<String, (Time, Time)>) -> BTreeMap<String, String> {
    let mut clashes = BTreeMap::new();
    for (file, (saved, deleted)) in lives.iter().filter(|(path, _)| !path.ends_with('/')) {
        // "0" is the character after the slash.
        let inside = lives.range(format!("{file}/")..format!("{file}0"));
        if inside.clone().any(|(_, life)| life.0 > *deleted) {
            clashes.insert(file.clone(), format!("{file}/"));
        } else {
            clashes.extend(
                inside.filter(|(_, life)| life.1 < *saved).map(|(path, _)| (path.clone(), file.clone())),
            );
        }
    }
    clashes
}

/// A restore neither brings back a mount's lock, nor ends one.
fn without_leases(mut items: Vec<Listed>) -> Vec<Listed> {
    items.retain(|(Listed::File { path, .. } | Listed::Folder { path })| !is_named_like_a_lease(path));
    items
}

fn no_longer_known() -> Error {
    Error::not_found(
        "left alone: its version of that time may have expired or been erased, or has a wrong date, or a recovery may \
         have lost it; see `keel log`"
            .into(),
    )
}

fn delete_of((path, _): &(String, VersionNumber)) -> Step {
    Step::new(path, Action::Delete, 0)
}

async fn delete(project: &Project, path: String, latest: VersionNumber) -> Result<Option<Saved>> {
    project.delete(&path, Condition::Version(latest)).await.map(Some).about(project.address(&path))
}
