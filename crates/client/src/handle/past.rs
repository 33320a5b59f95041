//! Finding what a folder held earlier, and restoring it. A restore saves a new version, so it loses nothing.

use futures_util::{StreamExt, TryStreamExt, stream};
use keel_proof::limits::LEAP;
use keel_proof::state::Timeline;
use keel_proof::{Condition, Found, Key, Listed, Outcome, ProjectId, Query, Time, Version, VersionNumber};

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
    /// The version with content that was current last. `None` if all of those have expired or been erased.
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
    /// A version that may have been the latest then has expired, been erased or been lost, or was saved under wrong clocks.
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

    /// Of the kept versions below `latest` that have content, the one that was current last. This user must have read
    /// `latest`.
    pub async fn last_kept(&self, key: &Key, latest: &Version) -> Result<Option<Version>, Error> {
        let (mut last, mut above, mut has_gap) = (None::<Version>, latest.number, false);
        let is_settled = |version: &Version| {
            // A restoration leaves a gap in the counts, and may have stood for any version below it.
            has_gap |= !std::mem::replace(&mut above, version.number).follows(version.number);
            if version.content.is_some() && last.as_ref().is_none_or(|last| last.was_current_before(version))
            {
                last = Some(version.clone());
            }
            last.is_some() && !has_gap
        };
        self.search_history(key, latest, is_settled).await?;
        Ok(last)
    }

    /// The files that are not as they were at `moment`, among items that this user has listed, deletes included.
    pub async fn changes_since(
        &self,
        project: ProjectId,
        items: Vec<Listed>,
        moment: Time,
    ) -> Result<Vec<Change>, Error> {
        let files = files_among(items);
        let (mut timelines, mut places) = (Vec::<Certified<Timeline>>::new(), Vec::new());
        for (path, _) in &files {
            let key = Key::new(project, path);
            if timelines.last().is_none_or(|last| !last.certificate.header.range.contains(&key)) {
                timelines.push(self.timeline_at(&key).await?);
            }
            places.push(timelines.len() - 1);
        }
        let timelines = &timelines;
        let search = |((path, latest), place): ((String, Version), usize)| async move {
            let key = Key::new(project, &path);
            let earlier = self.search_by_date(&key, &latest, moment, &timelines[place]).await?;
            let is_unchanged = match (&earlier, latest.content) {
                (Earlier::Live(then), Some(now)) if then.metadata == latest.metadata => {
                    self.have_same_bytes((&key, then.content.unwrap_or(now)), (&key, now)).await?
                        && self.is_kept(&key, latest.number, now).await?
                }
                (earlier, now) => *earlier == Earlier::Absent && now.is_none(),
            };
            Ok::<_, Error>((!is_unchanged).then_some(Change { path, latest, earlier }))
        };
        let mut files = Vec::from_iter(files.into_iter().zip(places));
        files.retain(|((_, latest), place)| latest.time > moment || timelines[*place].has_lost(moment));
        let changes: Vec<_> =
            stream::iter(files).map(search).buffered(HISTORIES_AT_ONCE).try_collect().await?;
        Ok(changes.into_iter().flatten().collect())
    }

    /// What the file was at `moment`, by its ring's clock. This user must have read `latest`.
    pub async fn file_at(&self, key: &Key, latest: &Version, moment: Time) -> Result<Earlier, Error> {
        self.search_by_date(key, latest, moment, &self.timeline_at(key).await?.value).await
    }

    /// Whether a recovery may have lost saves since this time, in any ring that holds paths with this prefix.
    pub async fn has_lost_since(&self, prefix: &Key, since: Time) -> Result<bool, Error> {
        let mut next = Some(prefix.clone());
        while let Some(key) = next {
            let timeline = self.timeline_at(&key).await?;
            if timeline.has_lost_any(since, Time(u64::MAX)) {
                return Ok(true);
            }
            next = timeline.next_part(prefix.project).filter(|key| key.path.starts_with(&prefix.path));
        }
        Ok(false)
    }

    /// The timeline of the ring that holds this key. It covers every version that this user has read there.
    async fn timeline_at(&self, key: &Key) -> Result<Certified<Timeline>, Error> {
        let (reading, provenance) =
            self.ask(key, Query::Timeline(key.clone()), None, Recency::NEVER_BACKWARD).await?;
        let Found::Timeline(timeline) = reading.found else { unreachable!("a timeline was looked up") };
        Ok(provenance.with(timeline))
    }

    async fn search_by_date(
        &self,
        key: &Key,
        latest: &Version,
        moment: Time,
        timeline: &Timeline,
    ) -> Result<Earlier, Error> {
        if timeline.has_lost(moment) {
            return Ok(Earlier::Unknown);
        }
        let mut search = DateSearch::new(moment, keel_net::now(), timeline);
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
        let Some(content) = old.content else { return self.delete(key, Condition::Version(latest)).await };
        self.restore_staged(key, old, latest, self.stage_copy(key, content, key).await?).await
    }

    /// As [`Self::restore`], with a copy of the content of `old`.
    pub async fn restore_staged(
        &self,
        key: &Key,
        old: &Version,
        latest: VersionNumber,
        staged: crate::Staged,
    ) -> Result<Certified<Outcome>, Error> {
        let (condition, mut metadata) = (Condition::Version(latest), old.metadata.clone());
        self.label_copy(crate::origin_of(old), old.size(), &mut metadata);
        self.submit(&self.prepare_staged(key, staged, condition, metadata).await?).await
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

/// A search of a file's versions, newest first, for the first that was surely saved at or before a moment.
struct DateSearch<'a> {
    moment: Time,
    /// No version can truly be later than this.
    now: Time,
    timeline: &'a Timeline,
    /// Whether the last version that was passed over may have been saved before the moment after all, since its date is
    /// from wrong clocks (rule H5).
    is_in_doubt: bool,
}

impl<'a> DateSearch<'a> {
    fn new(moment: Time, now: Time, timeline: &'a Timeline) -> Self {
        Self { moment, now, timeline, is_in_doubt: false }
    }

    fn ends_at(&mut self, date: Time) -> bool {
        let (earliest, latest) = self.timeline.true_time(date).into_inner();
        if latest > self.moment {
            self.is_in_doubt = earliest <= self.moment || latest > self.now + LEAP;
        }
        latest <= self.moment
    }
}

fn files_among(items: Vec<Listed>) -> Vec<(String, Version)> {
    let file = |item| if let Listed::File { path, version } = item { Some((path, version)) } else { None };
    items.into_iter().filter_map(file).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn day(nth: u64) -> Time {
        Time(nth * 86_400_000_000)
    }

    /// The day of the version that was the latest on day 5, or `None` if that is in doubt. It is now day 10. The ring
    /// has run for a minute on each of the days `lived`, in that order, and has been off in between.
    fn latest_on_day_5(lived: &[u64], newest_first: &[u64]) -> Option<u64> {
        let (mut timeline, mut now) = (Timeline::default(), Time(1));
        for time in lived.iter().flat_map(|nth| [day(*nth), day(*nth) + std::time::Duration::from_secs(60)]) {
            (timeline, now) = (timeline.then(now, time).unwrap(), time);
        }
        let mut search = DateSearch::new(day(5), day(10), &timeline);
        let found = newest_first.iter().find(|date| search.ends_at(day(**date)));
        (!search.is_in_doubt).then_some(*found.unwrap_or(&0))
    }

    #[test]
    fn a_version_with_a_wrong_date_may_have_been_the_latest_at_an_earlier_moment() {
        assert_eq!(latest_on_day_5(&[1, 400], &[400, 1]), None);
        assert_eq!(latest_on_day_5(&[400, 401], &[401, 400]), None);
        assert_eq!(latest_on_day_5(&[1, 9, 6], &[6, 9, 1]), None);
        assert_eq!(latest_on_day_5(&[1, 6, 9], &[9, 6, 6, 1]), Some(1));
        assert_eq!(latest_on_day_5(&[1, 6, 400], &[400, 6, 1]), Some(1));
        assert_eq!(latest_on_day_5(&[400, 4], &[4, 400]), Some(4));
    }

    /// The file was not saved again, so only the ring's timeline shows that day 9 was a wrong date.
    #[test]
    fn a_wrong_date_is_not_believed_once_it_has_passed() {
        assert_eq!(latest_on_day_5(&[1, 9, 2, 10], &[9, 1]), Some(9));
        assert_eq!(latest_on_day_5(&[1, 9, 6, 10], &[9, 1]), None);
        assert_eq!(latest_on_day_5(&[1, 6, 9, 7, 10], &[9, 1]), Some(1));
    }
}
