//! Finding what a folder held earlier, and restoring it. A restore saves a new version, so it loses nothing.

use futures_util::{StreamExt, TryStreamExt, stream};
use keel_proof::{Condition, Key, Listed, Outcome, ProjectId, Time, Version, VersionNumber};

use super::User;
use crate::{Certified, Error, Page, Paging, Recency};

const HISTORIES_AT_ONCE: usize = 256;
/// The versions in a search's first page. Most searches end within it, and each further page is twice as long.
const FIRST_HISTORY_PAGE: u32 = 8;

#[derive(Clone, Debug)]
pub struct DeletedFile {
    pub path: String,
    /// The file's latest version, which says who deleted it and when.
    pub delete: Version,
    /// The newest version that has content. `None` if all of those have expired or been erased.
    pub last_kept: Option<Version>,
}

/// One page of deleted files. A page may be short or empty without being the last.
#[derive(Clone, Debug)]
pub struct DeletedPage {
    pub files: Vec<DeletedFile>,
    /// The `from` of the following page.
    pub next: Option<String>,
}

/// A file that differs, or may differ, from what it was at some earlier moment.
#[derive(Clone, Debug)]
pub struct Change {
    pub path: String,
    pub latest: Version,
    pub earlier: Earlier,
}

/// What a file was at some moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Earlier {
    /// This version, which has content, was the latest.
    Live(Box<Version>),
    /// The file had not been created yet, or was deleted.
    Absent,
    /// A version that may have been the latest then has expired or been erased.
    Unknown,
}

impl User {
    /// One page of the deleted files whose path starts with `prefix.path`, from the path `from` on.
    pub async fn deleted_files(
        &self,
        prefix: &Key,
        from: &str,
        recency: Recency,
    ) -> Result<DeletedPage, Error> {
        let paging = Paging { deleted: true, ..Paging::starting_at(from) };
        let Page { items, next } = self.list(prefix, paging, recency).await?.value;
        Ok(DeletedPage { files: self.deleted_among(prefix.project, items).await?, next })
    }

    /// The deleted files among items that this user has listed.
    pub async fn deleted_among(
        &self,
        project: ProjectId,
        items: Vec<Listed>,
    ) -> Result<Vec<DeletedFile>, Error> {
        let mut files = files_among(items);
        files.retain(|(_, latest)| latest.content.is_none());
        let search = |(path, delete): (String, Version)| async move {
            let last_kept = self.last_kept(&Key::new(project, &path), &delete).await?;
            Ok::<_, Error>(DeletedFile { path, delete, last_kept })
        };
        stream::iter(files).map(search).buffered(HISTORIES_AT_ONCE).try_collect().await
    }

    /// The newest kept version below `latest` that has content. This user must have read `latest`.
    pub async fn last_kept(&self, key: &Key, latest: &Version) -> Result<Option<Version>, Error> {
        Ok(self.search_history(key, latest, |version| version.content.is_some()).await?.0)
    }

    /// The files that are not as they were at `moment`, among items that this user has listed, deletes included.
    pub async fn changes_since(
        &self,
        project: ProjectId,
        items: Vec<Listed>,
        moment: Time,
    ) -> Result<Vec<Change>, Error> {
        let mut files = files_among(items);
        files.retain(|(_, latest)| latest.time > moment);
        let search = |(path, latest): (String, Version)| async move {
            let key = Key::new(project, &path);
            let earlier = self.file_at(&key, &latest, moment).await?;
            let is_unchanged = match (&earlier, latest.content) {
                (Earlier::Live(then), Some(now)) if then.metadata == latest.metadata => {
                    self.have_same_bytes((&key, then.content.unwrap_or(now)), (&key, now)).await?
                        && self.is_kept(&key, latest.number, now).await?
                }
                (earlier, now) => *earlier == Earlier::Absent && now.is_none(),
            };
            Ok::<_, Error>((!is_unchanged).then_some(Change { path, latest, earlier }))
        };
        let changes: Vec<_> =
            stream::iter(files).map(search).buffered(HISTORIES_AT_ONCE).try_collect().await?;
        Ok(changes.into_iter().flatten().collect())
    }

    /// What the file was at `moment`, by its ring's clock. This user must have read `latest`.
    pub async fn file_at(&self, key: &Key, latest: &Version, moment: Time) -> Result<Earlier, Error> {
        let (found, successor) = if latest.time <= moment {
            (Some(latest.clone()), latest.number.next())
        } else {
            self.search_history(key, latest, |version| version.time <= moment).await?
        };
        // Versions are numbered consecutively. So a gap means that a version is gone, and its time is unknown.
        if found.as_ref().map_or(VersionNumber(0), |version| version.number).next() != successor {
            return Ok(Earlier::Unknown);
        }
        Ok(found
            .filter(|version| version.content.is_some())
            .map_or(Earlier::Absent, |version| Earlier::Live(version.into())))
    }

    /// Saves `old` again as the file's next version, on condition that `latest` is still the latest.
    pub async fn restore(
        &self,
        key: &Key,
        old: &Version,
        latest: VersionNumber,
    ) -> Result<Certified<Outcome>, Error> {
        let condition = Condition::Version(latest);
        let Some(content) = old.content else { return self.delete(key, condition).await };
        let staged = self.stage_copy(key, content, key).await?;
        self.submit(&self.prepare_staged(key, staged, condition, old.metadata.clone()).await?).await
    }

    /// The newest kept version below `latest` that is `wanted`, and the number of the oldest version that was
    /// skipped.
    async fn search_history(
        &self,
        key: &Key,
        latest: &Version,
        wanted: impl Fn(&Version) -> bool,
    ) -> Result<(Option<Version>, VersionNumber), Error> {
        let (mut passed, mut limit) = (latest.number, FIRST_HISTORY_PAGE);
        while passed > VersionNumber(1) {
            // Reading `latest` raised this user's floor, so any age will do.
            let page = self.history(key, Some(passed), limit, Recency::NEVER_BACKWARD).await?.value;
            if page.is_empty() {
                break;
            }
            for version in page {
                if wanted(&version) {
                    return Ok((Some(version), passed));
                }
                passed = version.number;
            }
            limit = limit.saturating_mul(2);
        }
        Ok((None, passed))
    }
}

fn files_among(items: Vec<Listed>) -> Vec<(String, Version)> {
    let file = |item| if let Listed::File { path, version } = item { Some((path, version)) } else { None };
    items.into_iter().filter_map(file).collect()
}
