//! Finding what a folder held earlier, and restoring it. A restore saves a new version, so it loses nothing.

use futures_util::{StreamExt, TryStreamExt, stream};
use keel_proof::limits::LEAP;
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
    /// A version that may have been the latest then has expired or been erased, or was saved under wrong clocks.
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
        let mut search = DateSearch::new(moment, keel_net::now());
        let (found, successor) = if search.ends_at(latest.time) {
            (Some(latest.clone()), latest.number.count() + 1)
        } else {
            let (found, passed) =
                self.search_history(key, latest, |version| search.ends_at(version.time)).await?;
            (found, passed.count())
        };
        if search.is_in_doubt {
            return Ok(Earlier::Unknown);
        }
        // Versions are counted consecutively. So a gap means that a version is gone, and its time is unknown.
        if found.as_ref().map_or(0, |version| version.number.count()) + 1 != successor {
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
        mut wanted: impl FnMut(&Version) -> bool,
    ) -> Result<(Option<Version>, VersionNumber), Error> {
        let (mut passed, mut limit) = (latest.number, FIRST_HISTORY_PAGE);
        while passed.count() > 1 {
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

/// A search of a file's versions, newest first, for the first that is dated at or before a moment.
struct DateSearch {
    moment: Time,
    /// The next version cannot truly be later than this: than now, or than any newer version.
    bound: Time,
    /// Whether the last version that was passed over has a date from wrong clocks (rule H5). It may then have been saved
    /// before the moment.
    is_in_doubt: bool,
}

impl DateSearch {
    fn new(moment: Time, now: Time) -> Self {
        Self { moment, bound: now + LEAP, is_in_doubt: false }
    }

    fn ends_at(&mut self, date: Time) -> bool {
        if date > self.moment {
            self.is_in_doubt = date > self.bound;
            self.bound = self.bound.min(date);
        }
        date <= self.moment
    }
}

fn files_among(items: Vec<Listed>) -> Vec<(String, Version)> {
    let file = |item| if let Listed::File { path, version } = item { Some((path, version)) } else { None };
    items.into_iter().filter_map(file).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_with_a_wrong_date_may_have_been_the_latest_at_an_earlier_moment() {
        // The moment is on day 5, and it is now day 10.
        let is_in_doubt = |newest_first: &[u64]| {
            let day = |nth: u64| Time(nth * 86_400_000_000);
            let mut search = DateSearch::new(day(5), day(10));
            newest_first.iter().any(|date| search.ends_at(day(*date)));
            search.is_in_doubt
        };
        assert!(is_in_doubt(&[400, 1]) && is_in_doubt(&[401, 400]) && is_in_doubt(&[6, 9, 1]));
        assert!(!is_in_doubt(&[9, 6, 6, 1]) && !is_in_doubt(&[400, 6, 1]) && !is_in_doubt(&[4, 400]));
    }
}
