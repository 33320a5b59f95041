//! Reading files, histories and listings. "Not found" is a certified answer like any other.

use std::ops::Range;

use bytes::Bytes;
use keel_proof::limits::{PAGE_ITEMS, QUERY_BYTES};
use keel_proof::{Found, Invalid, Key, Listed, ProjectId, PublicKey, Query, Right, Version, VersionNumber};
use keel_wire::reads::Span;

use super::private::stored_span;
use super::start::Start;
use super::{Mode, READ_PATIENCE, User};
use crate::core::{Done, Operation, Reading};
use crate::{Certified, Error, Recency};

/// The range that covers any file.
pub const WHOLE: Range<u64> = 0..u64::MAX;

/// Which version of a file to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pick {
    Latest,
    /// Reading a version that has expired gives [`Error::Gone`].
    Version(VersionNumber),
}

#[derive(Clone, Debug)]
pub struct File {
    /// `None` if there never was such a version. A delete is a version without content.
    pub version: Option<Version>,
    /// As much of the range as exists.
    pub bytes: Bytes,
}

/// Which page of a listing to read.
#[derive(Clone, Copy, Debug)]
pub struct Paging<'a> {
    /// The lowest path that the page may hold.
    pub from: &'a str,
    /// As in S3: files whose paths are the same up to the next delimiter appear as one folder.
    pub delimiter: Option<&'a str>,
    /// Whether to list files whose latest version is a delete, too.
    pub deleted: bool,
    pub limit: u32,
}

/// One page of a listing. A page may be short or empty without being the last.
#[derive(Clone, Debug)]
pub struct Page {
    pub items: Vec<Listed>,
    /// The `from` of the following page.
    pub next: Option<String>,
}

impl<'a> Paging<'a> {
    /// As many live files as a page can hold, with no folders.
    pub fn starting_at(from: &'a str) -> Self {
        Self { from, delimiter: None, deleted: false, limit: PAGE_ITEMS }
    }
}

impl Pick {
    pub(super) fn query(self, key: &Key) -> Query {
        match self {
            Self::Latest => Query::Latest(key.clone()),
            Self::Version(number) => Query::Version(key.clone(), number),
        }
    }
}

impl User {
    /// Reads a range of a file into memory. A file of one chunk takes one round trip.
    pub async fn read(
        &self,
        key: &Key,
        pick: Pick,
        range: Range<u64>,
        recency: Recency,
    ) -> Result<Certified<File>, Error> {
        let ((version, bytes), provenance) = self.peek(key, pick, range.clone(), recency).await?.split();
        let bytes = match (bytes, version.as_ref().and_then(|version| version.content)) {
            (Some(bytes), _) => bytes,
            (None, Some(content)) => self.fetch(key, content, range).await?,
            (None, None) => Bytes::new(),
        };
        Ok(provenance.with(File { version, bytes }))
    }

    /// A version, and this range of its bytes if they came in the same round trip. They do for a file of one chunk.
    pub async fn peek(
        &self,
        key: &Key,
        pick: Pick,
        range: Range<u64>,
        recency: Recency,
    ) -> Result<Certified<(Option<Version>, Option<Bytes>)>, Error> {
        let Range { start, end } = stored_span(key.project, &range);
        let span = Span { start, end };
        let (reading, provenance) = self.ask(key, pick.query(key), Some(span), recency).await?;
        let mut version = version_in(reading.found)?;
        self.open_all(key, Vec::from_iter(&mut version)).await?;
        let bytes = match (reading.bytes, &version) {
            (Some(stored), Some(version)) => {
                Some(self.decrypt_data(key.project, version.size(), range, stored).await?)
            }
            _ => None,
        };
        Ok(provenance.with((version, bytes)))
    }

    /// A version's size, metadata and content hash, without its bytes.
    pub async fn stat(
        &self,
        key: &Key,
        pick: Pick,
        recency: Recency,
    ) -> Result<Certified<Option<Version>>, Error> {
        let mut found = self.stat_stored(key, pick, recency).await?;
        self.open_all(key, Vec::from_iter(&mut found.value)).await?;
        Ok(found)
    }

    /// A version as the servers have it, which in a private project is encrypted.
    pub async fn stat_stored(
        &self,
        key: &Key,
        pick: Pick,
        recency: Recency,
    ) -> Result<Certified<Option<Version>>, Error> {
        let (reading, provenance) = self.ask(key, pick.query(key), None, recency).await?;
        let version = version_in(reading.found)?;
        Ok(provenance.with(version))
    }

    /// A page of versions, newest first, starting below `before`. A page may be short. The history ends at an empty
    /// page, or at version 1.
    pub async fn history(
        &self,
        key: &Key,
        before: Option<VersionNumber>,
        limit: u32,
        recency: Recency,
    ) -> Result<Certified<Vec<Version>>, Error> {
        Ok(self.history_and_pins(key, before, limit, recency).await?.0)
    }

    /// As [`Self::history`], without the versions that only snapshots keep. It is of any age, from this user's floor on.
    pub async fn retained_history(
        &self,
        key: &Key,
        mut before: Option<VersionNumber>,
        limit: u32,
    ) -> Result<Vec<Version>, Error> {
        loop {
            let (page, pinned) = self.history_and_pins(key, before, limit, Recency::NEVER_BACKWARD).await?;
            let mut versions = page.value;
            before = versions.last().map(|oldest| oldest.number);
            versions.retain(|version| !pinned.contains(&version.number));
            if !versions.is_empty() || before.is_none() {
                return Ok(versions);
            }
        }
    }

    /// As [`Self::history`], with the numbers of those versions that only snapshots keep.
    pub async fn history_and_pins(
        &self,
        key: &Key,
        before: Option<VersionNumber>,
        limit: u32,
        recency: Recency,
    ) -> Result<(Certified<Vec<Version>>, Vec<VersionNumber>), Error> {
        let query = Query::History { key: key.clone(), before, limit };
        let (reading, provenance) = self.ask(key, query, None, recency).await?;
        let Found::History(mut versions, pinned) = reading.found else {
            unreachable!("a history was looked up")
        };
        _ = self
            .open_each(key.project, versions.iter_mut().map(|version| (&*key.path, version)).collect())
            .await?;
        Ok((provenance.with(versions), pinned))
    }

    /// One page of the files whose path starts with `prefix.path`. Several such pages may show half of a move, which
    /// those of a [`Lister`](super::Lister) do not.
    pub async fn list(
        &self,
        prefix: &Key,
        paging: Paging<'_>,
        recency: Recency,
    ) -> Result<Certified<Page>, Error> {
        self.list_at(prefix, paging, None, recency).await
    }

    /// Like [`Self::list`]. With a `moment`, the files are as they were then, and the page may be
    /// [torn](Error::KeepsMoving).
    pub(super) async fn list_at(
        &self,
        prefix: &Key,
        paging: Paging<'_>,
        moment: Option<keel_proof::state::Moment>,
        recency: Recency,
    ) -> Result<Certified<Page>, Error> {
        let Paging { from, delimiter, deleted, limit } = paging;
        let (from, delimiter) = (from.to_owned(), delimiter.map(str::to_owned));
        let query = match moment {
            None => Query::List { prefix: prefix.clone(), from, delimiter, deleted, limit },
            Some(moment) => Query::ListAt { prefix: prefix.clone(), from, delimiter, deleted, limit, moment },
        };
        let key = query.key().unwrap_or_else(|| prefix.clone());
        let (reading, provenance) = self.ask(&key, query, None, recency).await?;
        if reading.found == Found::Torn {
            return Err(Error::KeepsMoving);
        }
        let Found::Page { mut items, next } = reading.found else { unreachable!("a page was looked up") };
        let versions = items.iter_mut().filter_map(|item| match item {
            Listed::File { path, version } => Some((&**path, version)),
            Listed::Folder { .. } => None,
        });
        _ = self.open_each(prefix.project, versions.collect()).await?;
        Ok(provenance.with(Page { items, next }))
    }

    /// This user's own right in a project.
    pub async fn right(&self, project: ProjectId, recency: Recency) -> Result<Option<Right>, Error> {
        self.right_of(self.key(), project, recency).await
    }

    /// This user's own right in the ring that holds this key. It needs no other ring.
    pub async fn right_at(&self, key: &Key, recency: Recency) -> Result<Option<Right>, Error> {
        let standing = self.standing(key, recency).await?.value;
        let open = standing.filter(|it| it.closure.is_none_or(|closure| closure.owners.is_none()));
        Ok(open.map(|it| it.right))
    }

    /// A user's right in the project's first ring, held directly or through a group. It is also `None` if the
    /// caller may not read the project.
    pub async fn right_of(
        &self,
        user: PublicKey,
        project: ProjectId,
        recency: Recency,
    ) -> Result<Option<Right>, Error> {
        match self.ask(&Key::new(project, ""), Query::Right(project, user), None, recency).await {
            Ok((Reading { found: Found::Right(right), .. }, _)) => Ok(right),
            Ok(_) => unreachable!("a right was looked up"),
            Err(Error::Denied) => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub(super) async fn ask(
        &self,
        key: &Key,
        query: Query,
        span: Option<Span>,
        recency: Recency,
    ) -> Result<(Reading, Certified<()>), Error> {
        let needs_name = is_of_files(&query)
            || matches!(
                query,
                Query::ListAt { .. } | Query::Feed(_) | Query::Snapshots { .. } | Query::Members { .. }
            );
        let answer = match self.mode.as_deref() {
            Some(Mode::Earlier(project, at)) if *project == key.project && is_of_files(&query) => {
                Box::pin(self.ask_earlier(key, query, at, span, recency)).await?
            }
            _ => self.send(key, query, span, recency).await?,
        };
        if needs_name {
            self.require_name_at(key, answer.1.certificate.header.time).await?;
        }
        Ok(answer)
    }

    /// Asks exactly this query, whichever state the user reads.
    pub(super) async fn send(
        &self,
        key: &Key,
        query: Query,
        span: Option<Span>,
        recency: Recency,
    ) -> Result<(Reading, Certified<()>), Error> {
        // Servers do not answer such a query, so waiting for one would look like an outage.
        if !borsh::object_length(&query).is_ok_and(|bytes| bytes <= QUERY_BYTES) {
            return Err(Error::Invalid(Invalid::Malformed("a path may have at most 1024 bytes")));
        }
        let start = self.start.as_ref().filter(|_| Start::applies_to(&query) && recency == Recency::Fresh);
        let recency = if start.is_some_and(|it| it.covers(key)) { Recency::NEVER_BACKWARD } else { recency };
        let (searches, is_newest) = (&self.client.0.searches, recency == Recency::Newest);
        let recency = if is_newest { searches.recency_for(key) } else { recency };
        let done = self.run(key, Operation::Read { query, span, recency }, READ_PATIENCE).await?;
        let Done::Read(reading) = done else { unreachable!("a read ends in a reading") };
        if let Some(start) = start.filter(|_| recency == Recency::Fresh) {
            start.cover(&reading.certificate.header.range);
        }
        if recency == Recency::Newest {
            searches.note(&reading);
        }
        if is_newest {
            searches.note_age(reading.age);
        }
        Ok(reading.split())
    }
}

fn is_of_files(query: &Query) -> bool {
    matches!(query, Query::Latest(_) | Query::Version(..) | Query::History { .. } | Query::List { .. })
}

fn version_in(found: Found) -> Result<Option<Version>, Error> {
    match found {
        Found::Version(version) => Ok(version),
        Found::Gone(number) => Err(Error::Gone(number)),
        _ => unreachable!("a version was looked up"),
    }
}
