//! Deleting files and folders, and erasing old versions.

use std::collections::BTreeSet;

use keel_client::Erased;
use keel_client::{Certified, Error as Cause, Pick};
use keel_proof::{Condition, Deletion, Listed, Outcome, Refusal, VersionNumber};

use super::needs::{Intent, Need};
use super::report::{Action, Failure, Report, Step};
use super::rights::{Names, Rights};
use crate::entry::folder_prefix;
use crate::error::About;
use crate::raw::run_jobs;
use crate::{Error, Project, Result, Saved, Scan, Shown};

/// What each file of a run counts as in [`run_jobs`], which then has up to 32 full runs under way.
const PACED_BYTES: u64 = 4096;

/// What [`Project::plan_removal`] removes.
#[derive(Clone, Debug)]
pub enum Removal {
    /// Each path is a file, a link or an empty folder, which is deleted if the condition holds.
    Files(Condition),
    /// Each path is a folder, and all that is in it now is deleted.
    Folders,
    /// As `Folders`, for a user who has only looked at them. It fails if they hold more than `most` files and folders,
    /// or one that [was saved](Error::changed) after she looked.
    FoldersAsShown {
        /// When she looked. `None` is now.
        shown: Option<Shown>,
        /// The most files and folders in each.
        most: usize,
    },
    /// This old version of each file is erased for good. Only an owner may.
    Version(VersionNumber),
}

pub(super) struct Removing {
    /// The paths that the user named as folders, each with its files. Any other path has no such name.
    groups: Vec<(Option<String>, Vec<Item>)>,
}

struct Item {
    path: String,
    size: u64,
    fate: Fate,
}

#[derive(Clone, Copy)]
enum Fate {
    Delete(Condition),
    Erase(VersionNumber),
}

impl Removing {
    pub async fn plan(project: &Project, paths: &[&str], removal: Removal) -> Result<Self> {
        let (shown, most) = match removal {
            Removal::Files(condition) => {
                return Self::of_files(project, paths, Fate::Delete(condition)).await;
            }
            Removal::Version(number) => return Self::of_files(project, paths, Fate::Erase(number)).await,
            Removal::Folders => (None, usize::MAX),
            Removal::FoldersAsShown { shown, most } => (shown, most),
        };
        let mut groups = Vec::new();
        for folder in paths {
            let mut items = Vec::new();
            for file in project.keel.remembering(project.at_most_in(folder, most)).await? {
                if shown.as_ref().is_some_and(|shown| shown.is_before(&file.path, &file.version)) {
                    return Err(Error::changed_since_shown(project.address(&file.path), &file.version));
                }
                let fate = Fate::Delete(Condition::Version(file.version.number));
                items.push(Item { path: file.path, size: file.content.size, fate });
            }
            groups.push((Some((*folder).to_owned()), items));
        }
        Ok(Self { groups })
    }

    async fn of_files(project: &Project, paths: &[&str], fate: Fate) -> Result<Self> {
        let named = BTreeSet::from_iter(paths.iter().copied());
        for path in paths {
            let address = project.address(path);
            if path.is_empty() {
                return Err(Error::usage(format!("{address} is a whole project; -r deletes all its files")));
            }
            if path.ends_with('/')
                && matches!(fate, Fate::Delete(_))
                && has_others(project, path, &named).await?
            {
                let why = format!("{address} is a folder that is not empty; -r deletes all that is in it");
                return Err(Error::usage(why));
            }
        }
        let items = paths.iter().map(|path| Item { path: (*path).to_owned(), size: 0, fate });
        Ok(Self { groups: vec![(None, items.collect())] })
    }

    fn items(&self) -> impl Iterator<Item = &Item> {
        self.groups.iter().flat_map(|(_, items)| items)
    }

    pub fn steps(&self) -> Vec<Step> {
        self.items().map(Item::step).collect()
    }

    pub fn seen(&self) -> Vec<(&str, VersionNumber)> {
        let mut seen = Vec::new();
        for item in self.items() {
            if let Fate::Delete(Condition::Version(number)) | Fate::Erase(number) = item.fate {
                seen.push((&*item.path, number));
            }
        }
        seen
    }

    pub fn names(&self) -> Names<'_> {
        let mut given_up = Vec::new();
        for (folder, items) in &self.groups {
            match folder {
                Some(folder) => given_up.push(folder_prefix(folder)),
                None => {
                    let deleted = items.iter().filter(|item| matches!(item.fate, Fate::Delete(_)));
                    given_up.extend(deleted.map(|item| item.path.clone()));
                }
            }
        }
        Names { given_up, arrival: None }
    }

    pub async fn needs(&self, project: &Project) -> Result<Vec<Need>> {
        let mut needs = Vec::new();
        for (folder, items) in &self.groups {
            let (what, intent) = match folder.as_deref() {
                None => {
                    needs.extend(need_to_erase(project, items).await);
                    continue;
                }
                Some("") => (format!("this deletes all of {}", project.name()), Intent::Named),
                Some(folder) => (format!("this deletes all of {}", project.address(folder)), Intent::Usual),
            };
            let files = Vec::from_iter(items.iter().map(|item| (&*item.path, item.size)));
            needs.extend(project.need_to_lose(&files, what, intent).await?);
        }
        Ok(needs)
    }

    /// Fails if a file that the user named cannot be removed as things stand.
    pub async fn check(&self, project: &Project) -> Result<()> {
        for (folder, items) in &self.groups {
            for item in if folder.is_none() { &items[..] } else { &[] } {
                item.check(project).await.about(project.address(&item.path))?;
            }
        }
        Ok(())
    }

    pub async fn run(self, project: &Project, rights: &Rights, count_one: &impl Fn()) -> Result<Report> {
        if !rights.seen().is_empty() {
            // No right ends for a delete that is bound to fail.
            self.check(project).await?;
        }
        rights.end(project, self.names()).await?;
        let mut report = Report::default();
        let mut alone = Vec::new();
        let mut runs = Vec::new();
        for (folder, items) in self.groups {
            if folder.is_some() {
                runs.extend(in_runs(project, items));
            } else {
                alone.extend(items);
            }
        }
        alone.extend(runs.extract_if(.., |run| run.len() == 1).flatten());
        alone.extend(delete_runs(project, runs, &mut report, count_one).await);
        report.run(alone, Item::step, |item| item.apply(project), count_one).await;
        Ok(report)
    }
}

/// Cuts a folder's files into runs that each fit in a request.
fn in_runs(project: &Project, items: Vec<Item>) -> Vec<Vec<Item>> {
    let client = project.keel.user.client();
    let mut runs = Vec::new();
    let mut rest = items.into_iter();
    while rest.len() > 0 {
        let count = client.deletions_that_fit(project.id(), rest.as_slice().iter().map(|item| &*item.path));
        runs.push(rest.by_ref().take(count.max(1)).collect());
    }
    runs
}

/// Returns the files of the runs that were refused. One changed file stops its whole run, so each is then tried alone.
async fn delete_runs(
    project: &Project,
    runs: Vec<Vec<Item>>,
    report: &mut Report,
    count_one: &impl Fn(),
) -> Vec<Item> {
    let mut refused = Vec::new();
    let mut runs = runs.into_iter();
    let mut jobs = runs.by_ref().map(|run| {
        let files = Vec::from_iter(run.iter().filter_map(Item::as_deletion));
        let size = run.len() as u64 * PACED_BYTES;
        (size, async move { (project.keel.user.delete_files(project.id(), files).await, run) })
    });
    run_jobs(&mut jobs, |(result, run)| match result {
        Ok(Certified { value: Outcome::Saved(first), certificate, .. }) => {
            let certificate = certificate.into_inner();
            for item in run {
                let version = item.as_deletion().and_then(|it| it.version.next_in(first.era()));
                count_one();
                report.add(
                    item.step(),
                    Ok(version.map(|version| Saved { version, certificate: certificate.clone() })),
                );
            }
            None
        }
        Ok(_) => {
            refused.extend(run);
            None
        }
        Err(cause) => {
            let class = cause.class();
            let what = format!("deleting {}, with {} more", project.address(&run[0].path), run.len() - 1);
            run.iter().for_each(|_| count_one());
            let steps = run.iter().map(Item::step).collect();
            report.failed.push(Failure { error: Error::from(cause).about(what), steps });
            Some(class)
        }
    })
    .await;
    report.not_begun.extend(runs.flatten().map(|item| item.step()));
    refused
}

impl Item {
    fn as_deletion(&self) -> Option<Deletion> {
        match self.fate {
            Fate::Delete(Condition::Version(version)) => Some(Deletion { path: self.path.clone(), version }),
            _ => None,
        }
    }

    fn step(&self) -> Step {
        match self.fate {
            Fate::Delete(_) => Step::new(&self.path, Action::Delete, self.size),
            Fate::Erase(number) => Step::new(&self.path, Action::Erase(number), self.size),
        }
    }

    async fn check(&self, project: &Project) -> Result<()> {
        match self.fate {
            Fate::Delete(condition) => {
                let latest = project.live(&self.path, None).await?.version.number;
                if matches!(condition, Condition::Version(expected) if expected != latest) {
                    return Err(Cause::Conflict { latest, live: true }.into());
                }
            }
            Fate::Erase(number) => {
                let found = project.as_stored(&self.path, Pick::Version(number)).await?;
                if found.is_none() {
                    return Err(not_kept(number));
                } else if project.as_stored(&self.path, Pick::Latest).await? == found {
                    return Err(Cause::Refused(Refusal::Latest).into());
                }
            }
        }
        Ok(())
    }

    async fn apply(self, project: &Project) -> Result<Option<Saved>> {
        let result = match self.fate {
            Fate::Delete(condition) => project.delete(&self.path, condition).await.map(Some),
            Fate::Erase(number) => erase(project, &self.path, number).await.map(|()| None),
        };
        result.about(project.address(&self.path))
    }
}

/// Whether a folder has anything that is not `named`, as its own marker is.
async fn has_others(project: &Project, folder: &str, named: &BTreeSet<&str>) -> Result<bool> {
    let mut pages = project.scan(folder, Scan::Below);
    while let Some(items) = pages.next().await.about(project.address(folder))? {
        if items.iter().any(|(Listed::File { path, .. } | Listed::Folder { path })| !named.contains(&**path))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn need_to_erase(project: &Project, items: &[Item]) -> Option<Need> {
    let mut sizes = Vec::new();
    for item in items {
        // Whatever stands in the way of this lookup is reported by the erasure.
        if let Fate::Erase(number) = item.fate
            && let Ok(Some(version)) = project.as_stored(&item.path, Pick::Version(number)).await
        {
            sizes.push(version.size());
        }
    }
    if sizes.is_empty() {
        return None;
    }
    Some(Need::Erasure {
        versions: sizes.len() as u64,
        bytes: sizes.into_iter().fold(0, u64::saturating_add),
    })
}

async fn erase(project: &Project, path: &str, number: VersionNumber) -> Result<()> {
    let outcome = project.keel.user.erase(&project.key(path)?, number).await?;
    if let Outcome::Absent(_) = outcome.value {
        return Err(not_kept(number));
    }
    outcome.saved()?;
    project.note_erasure(Erased::Version(path.into(), number)).await
}

fn not_kept(number: VersionNumber) -> Error {
    Error::not_found(format!("no version {number} is kept"))
}
