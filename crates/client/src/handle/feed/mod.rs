//! Following the changes to the files under a prefix (rules Y1 to Y3).
//!
//! A *round* asks each ring that has some of those files what has changed since the cursor. While rounds find nothing, a
//! *vigil* takes their place: one fresh read of each ring, which the server holds until there is news or its beat comes.

pub(crate) mod cursor;

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::state::{FeedPage, FeedQuery, Mark, Position};
use keel_proof::{Found, Height, Key, KeyRange, ProjectId, Query, Version};
use tokio::time::{Instant, sleep, timeout_at};

use super::User;
use crate::{Certified, Error, Recency};
use cursor::Cursor;

/// The pause between two rounds.
const PAUSE: Duration = Duration::from_millis(200);

/// How often a round is fresh, so that no lying server can hold a change back for long. A vigil takes as long.
const FRESH_EVERY: Duration = Duration::from_secs(2);

const HISTORIES_AT_ONCE: usize = 32;

/// A call that fails or is dropped loses no change, and can be made again.
pub struct Feed {
    user: User,
    prefix: Key,
    cursor: Cursor,
    /// Whether to give also the kept versions that were replaced before a round saw them.
    pub gives_every_version: bool,
    /// Where the round goes on. `None` once it has ended.
    from: Option<String>,
    recency: Recency,
    last_fresh: Instant,
    stretch: Option<Stretch>,
    /// The heights of the versions that were given though they are past the cursor, since they came on a later page.
    early: BTreeMap<String, Height>,
    /// Whether the last round, or the vigil since, found nothing.
    is_quiet: bool,
    /// Whether the last vigil was brief. After two such the server does not hold reads, and plain rounds are cheaper.
    was_brief: bool,
    polls_until: Instant,
    /// The lock is only so that a feed may be shared.
    vigil: Mutex<Option<BoxFuture<'static, Vigil>>>,
}

/// How a vigil ends.
enum Vigil {
    /// Nothing had changed at this moment.
    Quiet(Instant),
    News,
    Failed,
}

/// A stretch whose first page has been read.
#[derive(Clone)]
struct Stretch {
    start: String,
    since: Option<Position>,
    position: Position,
    range: KeyRange,
}

/// One page of a round.
#[derive(Debug, Default)]
pub struct Changed {
    /// Saves and deletes, with their paths. The versions of one file are in their order.
    pub versions: Vec<(String, Version)>,
    /// If the ring's history no longer has the cursor's state: the paths from the first up to the second. Whatever is
    /// known of those is void, and the latest version of each is given again, from this page on.
    pub reset: Option<(String, Option<String>)>,
}

impl Feed {
    /// A feed whose first round gives the latest version of every file.
    pub fn from_start(user: &User, prefix: Key) -> Self {
        Self {
            user: user.clone(),
            from: Some(String::new()),
            prefix,
            cursor: Cursor::default(),
            gives_every_version: false,
            recency: Recency::Fresh,
            last_fresh: Instant::now(),
            stretch: None,
            early: BTreeMap::new(),
            is_quiet: false,
            was_brief: false,
            polls_until: Instant::now(),
            vigil: Mutex::default(),
        }
    }

    /// A feed of all the saves that begin after this call.
    pub async fn from_now(user: &User, prefix: Key) -> Result<Self, Error> {
        let (mut feed, mut from) = (Self::from_start(user, prefix), Some(String::new()));
        // Nothing is newer than this, so each ring answers with only its position.
        let never = Position { height: Height(u64::MAX), serial: u64::MAX, mark: Mark::default() };
        while let Some(start) = from {
            let page = feed.ask(&start, None, Some(never), Recency::Fresh).await?;
            feed.cursor.advance(start, page.next.clone(), Some(page.position(&page.certificate.header)));
            from = page.value.next;
        }
        Ok(feed)
    }

    /// A feed that goes on from an earlier one's [`Self::cursor`].
    pub fn resume(user: &User, prefix: Key, cursor: &str) -> Result<Self, Error> {
        Ok(Self { cursor: Cursor::from_text(cursor, &prefix)?, ..Self::from_start(user, prefix) })
    }

    /// A feed that resumes from this misses nothing that has not been given yet. It may give some versions again.
    pub fn cursor(&self) -> String {
        self.cursor.to_text(&self.prefix)
    }

    /// The cursor as of the last page's [`Changed::reset`], before any of that page's versions.
    pub fn cursor_at_reset(&self, (from, until): &(String, Option<String>)) -> String {
        let mut cursor = self.cursor.clone();
        cursor.advance(from.clone(), until.clone(), None);
        cursor.to_text(&self.prefix)
    }

    /// Pauses, and then begins the next round if the last has ended and there may be news.
    pub async fn pause(&mut self) {
        if self.from.is_some() || !self.is_quiet || Instant::now() < self.polls_until {
            sleep(PAUSE).await;
            return self.begin_round(self.last_fresh.elapsed() >= FRESH_EVERY);
        }
        let end = Instant::now() + PAUSE;
        let vigil = self.vigil.get_mut().unwrap_or_else(PoisonError::into_inner);
        let kept = vigil.get_or_insert_with(|| keep_vigil(self.user.clone(), &self.prefix, &self.cursor));
        let Ok(ended) = timeout_at(end, kept).await else { return };
        *vigil = None;
        match ended {
            Vigil::Quiet(began) => {
                let is_brief = began.elapsed() < FRESH_EVERY / 2;
                if is_brief && self.was_brief {
                    self.polls_until = Instant::now() + FRESH_EVERY;
                }
                (self.last_fresh, self.was_brief) = (began, is_brief);
            }
            Vigil::News => self.begin_round(self.last_fresh.elapsed() >= 3 * FRESH_EVERY),
            // The round tells the caller what is wrong.
            Vigil::Failed => self.begin_round(true),
        }
    }

    /// Begins the next round if the last has ended. A fresh one gives all that was saved before now.
    pub fn begin_round(&mut self, is_fresh: bool) {
        if self.from.is_none() {
            (self.from, self.is_quiet, self.vigil) = (Some(String::new()), true, Mutex::default());
            self.recency = if is_fresh { Recency::Fresh } else { Recency::NEVER_BACKWARD };
            self.last_fresh = if is_fresh { Instant::now() } else { self.last_fresh };
        }
    }

    /// The round's next page, which may be empty. `None` at the end of the round.
    pub async fn next(&mut self) -> Result<Option<Changed>, Error> {
        let Some(from) = self.from.clone() else { return Ok(None) };
        let (known, until) = self.cursor.at(&from);
        let (stretch, mut page) = match self.stretch.clone() {
            Some(mut stretch) => {
                let page = self.ask(&from, until.clone(), stretch.since, Recency::NEVER_BACKWARD).await?;
                if page.certificate.header.range != stretch.range {
                    // The ring has split, and a header of one half says nothing of the other.
                    self.cursor.advance(stretch.start, Some(from), Some(stretch.position));
                    self.stretch = None;
                    return Ok(Some(Changed::default()));
                }
                let mark = Mark::of(&page.certificate.header);
                if self.user.session().is_forgetful() && !mark.reaches(stretch.position.mark) {
                    // ⚠ Such a user gives up a lost floor silently, so this page may be of another history.
                    self.cursor.advance(stretch.start.clone(), until.clone(), None);
                    (self.from, self.stretch) = (Some(stretch.start.clone()), None);
                    return Ok(Some(Changed { versions: Vec::new(), reset: Some((stretch.start, until)) }));
                }
                stretch.position.mark = mark;
                (stretch, page.value)
            }
            None => self.begin_stretch(from, until.clone(), known).await?,
        };
        let latest = page.files.iter_mut().map(|(path, version)| (&**path, version));
        _ = self.user.open_each(self.prefix.project, latest.collect()).await?;
        let news = page.files.into_iter().map(|(path, latest)| self.news_of(path, latest, stretch.since));
        let mut versions: Vec<_> =
            stream::iter(Vec::from_iter(news)).buffered(HISTORIES_AT_ONCE).try_concat().await?;
        versions.sort_by_key(|(_, version)| version.born);
        let is_reset = self.stretch.is_none() && stretch.since != known;
        Ok(Some(self.go_past(stretch, until, is_reset, versions, page.next)))
    }

    /// Moves past a page that has been read whole.
    fn go_past(
        &mut self,
        stretch: Stretch,
        until: Option<String>,
        is_reset: bool,
        versions: Vec<(String, Version)>,
        next: Option<String>,
    ) -> Changed {
        let KeyRange { end, .. } = &stretch.range;
        let end =
            until.into_iter().chain((end.project == self.prefix.project).then(|| end.path.clone())).min();
        let reset = is_reset.then(|| (stretch.start.clone(), end.clone()));
        let is_inside = |path: &String| *path >= stretch.start && end.as_ref().is_none_or(|end| path < end);
        let height = stretch.position.height;
        if is_reset {
            self.early.retain(|path, _| !is_inside(path));
            self.cursor.advance(stretch.start.clone(), end.clone(), None);
        }
        let early = versions.iter().filter(|(_, version)| version.born > height);
        self.early.extend(early.map(|(path, version)| (path.clone(), version.born)));
        self.stretch = next.as_ref().is_some_and(is_inside).then(|| stretch.clone());
        if self.stretch.is_none() {
            self.early.retain(|path, born| *born > height || !is_inside(path));
            self.cursor.advance(stretch.start, next.clone(), Some(stretch.position));
        }
        self.is_quiet &= versions.is_empty() && !is_reset;
        self.from = next;
        Changed { versions, reset }
    }

    /// Reads a stretch's first page. Only a fresh answer shows that the ring has dropped the state `known`.
    async fn begin_stretch(
        &self,
        start: String,
        until: Option<String>,
        known: Option<Position>,
    ) -> Result<(Stretch, FeedPage), Error> {
        let (mut since, mut recency) = (known, self.recency);
        loop {
            let page = self.ask(&start, until.clone(), since, recency).await?;
            let header = &page.certificate.header;
            if since.is_none_or(|since| page.goes_on_from(header, since)) {
                let (position, range) = (page.position(header), header.range.clone());
                return Ok((Stretch { start, since, position, range }, page.value));
            }
            (since, recency) = (since.filter(|_| recency != Recency::Fresh), Recency::Fresh);
        }
    }

    async fn ask(
        &self,
        from: &str,
        until: Option<String>,
        since: Option<Position>,
        recency: Recency,
    ) -> Result<Certified<FeedPage>, Error> {
        let query =
            FeedQuery { prefix: self.prefix.clone(), from: from.to_owned(), until, since, may_wait: false };
        ask(&self.user, query, recency).await
    }

    /// The versions of a file up to `latest` that have not been given yet, oldest first.
    async fn news_of(
        &self,
        path: String,
        latest: Version,
        since: Option<Position>,
    ) -> Result<Vec<(String, Version)>, Error> {
        let Some(since) = since.filter(|_| self.prefix.project != ProjectId::CATALOG) else {
            return Ok(vec![(path, latest)]);
        };
        let given = since.height.max(self.early.get(&path).copied().unwrap_or_default());
        let (key, mut news) = (Key::new(self.prefix.project, &path), Vec::new());
        let (mut page, mut limit) = (vec![latest], 1);
        while let Some(oldest) = page.last() {
            let may_have_more = self.gives_every_version && oldest.born > given && oldest.number.count() > 1;
            let before = oldest.number;
            news.extend(page.drain(..).filter(|version| version.born > given));
            if may_have_more {
                page = self.user.history(&key, Some(before), limit, Recency::NEVER_BACKWARD).await?.value;
                limit = PAGE_ITEMS.min(8 * limit);
            }
        }
        Ok(news.into_iter().rev().map(|version| (path.clone(), version)).collect())
    }
}

/// Asks about every stretch at once, and ends at the first news.
fn keep_vigil(user: User, prefix: &Key, cursor: &Cursor) -> BoxFuture<'static, Vigil> {
    let query =
        |(from, since, until)| FeedQuery { prefix: prefix.clone(), from, until, since, may_wait: true };
    let queries = Vec::from_iter(cursor.stretches().map(query));
    async move {
        let (began, user) = (Instant::now(), &user);
        let mut answers = FuturesUnordered::from_iter(queries.into_iter().map(|query| async move {
            let page = ask(user, query.clone(), Recency::Fresh).await?;
            Ok::<_, Error>(page.is_empty_for(&page.certificate.header, &query))
        }));
        while let Some(is_empty) = answers.next().await {
            match is_empty {
                Ok(true) => {}
                Ok(false) => return Vigil::News,
                Err(_) => return Vigil::Failed,
            }
        }
        Vigil::Quiet(began)
    }
    .boxed()
}

async fn ask(user: &User, query: FeedQuery, recency: Recency) -> Result<Certified<FeedPage>, Error> {
    // Versions that are made under the first ruleset have no height.
    user.await_first_level(&query.key()).await?;
    let (reading, provenance) = user.ask(&query.key(), Query::Feed(query.into()), None, recency).await?;
    let Found::Feed(page) = reading.found else { unreachable!("changes were looked up") };
    Ok(provenance.with(page))
}
