//! A key's versions as S3 shows them. That follows wholly from what the ring records in each version.
//!
//! - A version made while versioning was enabled has its Keel number as its id.
//! - Of the others, S3 shows only the newest, with the id `null`.
//! - A delete is a delete marker, unless the bucket had never been versioned.

use std::collections::VecDeque;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use keel_client::{Error, Pick, Recency};
use keel_proof::content::Content;
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::{Key, Listed, PublicKey, Time, Version, VersionNumber, Versioning};

use super::{Bucket, LOST_ETAG, Labels, Listing};
use crate::failure::{Failure, Result, fail};

/// The size of the first page of a history. It is small, since most requests need only the newest versions.
const FIRST_PAGE: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VersionId {
    Null,
    Number(VersionNumber),
}

/// One version of an object, or a delete marker.
#[derive(Clone, Debug)]
pub struct Object {
    pub id: VersionId,
    /// The version's number in Keel.
    pub number: VersionNumber,
    pub time: Time,
    pub author: PublicKey,
    /// See [`keel_client::origin_of`].
    pub origin: Option<PublicKey>,
    /// `None` for a delete marker.
    pub content: Option<Content>,
    pub labels: Labels,
}

/// Iterates over the versions of a file that S3 shows, newest first.
pub struct Stack<'a> {
    bucket: Bucket<'a>,
    key: &'a Key,
    null: Option<VersionNumber>,
    page: VecDeque<Version>,
    /// The next page has the versions below this number.
    reached: VersionNumber,
    page_size: u32,
    /// The time of the file's latest version.
    newest: Time,
    /// In a listing of Keel's [history](Bucket::shows_history), the count of the oldest version that it has so far.
    history_above: Option<u64>,
    /// In a listing, the count of the version that was current just before the oldest that it has so far.
    previous: Option<u64>,
}

impl Object {
    /// `None` if S3 does not show the version. `null` is the number of the file's null version, as its latest
    /// version records it.
    fn of(version: Version, null: Option<VersionNumber>) -> Option<Self> {
        let (number, versioning) = (version.original_number(), version.stack.versioning);
        let is_shown = match versioning {
            Versioning::Enabled => true,
            Versioning::Suspended => null == Some(number),
            Versioning::Never => null == Some(number) && version.content.is_some(),
        };
        is_shown.then(|| Self::with_id(version, VersionId::of(number, versioning)))
    }

    pub fn with_id(version: Version, id: VersionId) -> Self {
        let (number, time) = (version.original_number(), version.original_time());
        let origin = keel_client::origin_of(&version);
        let Version { author, content, metadata, .. } = version;
        Self { id, number, time, author, origin, content, labels: Labels::of_version(metadata) }
    }

    /// Stands for the versions after `below` that are not kept, and cannot be read. Nothing says when the first was saved.
    /// So it is dated just after `below`, and a tool that reads at a time fails wherever rule N5 has no answer.
    fn gap(below: Option<&Version>, newest: Time) -> Self {
        let number = below.map_or(VersionNumber(1), |below| below.number.next());
        Self {
            id: VersionId::Number(number),
            number,
            time: below.map_or(Time(0), |below| newest.min(below.time + Duration::from_millis(1))),
            author: PublicKey([0; 32]),
            origin: None,
            // Tools make an empty file without reading it.
            content: Some(Content::of_chunk(b"?")),
            labels: Labels::default().with_digests(LOST_ETAG, None),
        }
    }

    /// The current version, if S3 shows any.
    pub fn current(latest: Version) -> Option<Self> {
        let number = latest.original_number();
        Self::of(latest, Some(number))
    }
}

impl VersionId {
    pub fn of(number: VersionNumber, versioning: Versioning) -> Self {
        if versioning == Versioning::Enabled { Self::Number(number) } else { Self::Null }
    }

    /// The Keel number of the version with this id. That version may be gone.
    fn number(self, latest: &Version) -> Option<VersionNumber> {
        match self {
            Self::Null => latest.null_version(),
            Self::Number(number) => Some(number),
        }
    }
}

impl fmt::Display for VersionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => f.write_str("null"),
            Self::Number(number) => number.fmt(f),
        }
    }
}

impl FromStr for VersionId {
    type Err = Failure;

    fn from_str(text: &str) -> Result<Self> {
        match text.parse() {
            Ok(number) => Ok(Self::Number(VersionNumber(number))),
            Err(_) if text == "null" => Ok(Self::Null),
            Err(_) => fail!(InvalidArgument, "a version id is a number, or null"),
        }
    }
}

impl Stack<'_> {
    /// A listing has a version that only a snapshot keeps only if it has the very next one too. A tool that reads at a
    /// time would otherwise take it for those that have expired above it.
    pub fn for_listing(self) -> Self {
        Self { previous: Some(self.reached.count().saturating_sub(1)), ..self }
    }

    /// Shows every version that Keel keeps, and an unreadable one in each gap.
    pub fn for_history(self) -> Self {
        Self { history_above: Some(self.reached.count()), ..self }
    }

    async fn next_in_history(&mut self, above: u64) -> Result<Option<Object>> {
        let version = self.next_version().await?;
        let count = version.as_ref().map_or(0, |version| version.number.count());
        if count + 1 < above {
            let gap = Object::gap(version.as_ref(), self.newest);
            self.history_above = Some(count + 1);
            version.into_iter().for_each(|version| self.page.push_front(version));
            return Ok(Some(gap));
        }
        self.history_above = Some(count);
        let Some(version) = version else { return Ok(None) };
        let id = VersionId::Number(version.number);
        Ok(Some(Object::with_id(version, id)))
    }

    pub async fn next(&mut self) -> Result<Option<Object>> {
        if let Some(above) = self.history_above {
            return self.next_in_history(above).await;
        }
        while let Some(version) = self.next_version().await? {
            if version.stack.versioning == Versioning::Never {
                // Every older version was a null version too, and has been replaced, so the iteration ends here.
                (self.page, self.reached) = Default::default();
            }
            if let Some(object) = Object::of(version, self.null) {
                return Ok(Some(object));
            }
        }
        Ok(None)
    }

    async fn next_version(&mut self) -> Result<Option<Version>> {
        while self.page.is_empty() && self.reached.count() > 1 {
            let (user, before) = (self.bucket.user, Some(self.reached));
            let (page, pinned) =
                user.history_and_pins(self.key, before, self.page_size, Recency::NEVER_BACKWARD).await?;
            (self.page, self.page_size) = (page.value.into(), PAGE_ITEMS);
            self.reached = self.page.back().map_or(VersionNumber(0), |oldest| oldest.number);
            if let Some(previous) = &mut self.previous {
                self.page.retain(|version| {
                    let (count, original) = (version.number.count(), version.original_number().count());
                    let stays = !pinned.contains(&version.number) || count == *previous;
                    if stays {
                        *previous = if version.is_restoration() { original } else { count.saturating_sub(1) };
                    }
                    stays
                });
            }
            // A snapshot may keep a restoration, besides the version that it stands for.
            self.page.retain(|version| !version.is_restoration());
        }
        Ok(self.page.pop_front())
    }
}

impl<'a> Bucket<'a> {
    /// The versions that are older than `after`, which may itself be gone. With `None`, all versions.
    pub fn stack(&self, key: &'a Key, latest: &Version, after: Option<VersionId>) -> Stack<'a> {
        let after = after.and_then(|after| after.number(latest)).unwrap_or(VersionNumber(u64::MAX));
        // A restoration is not shown itself, because the version that it restores is in the history. An earlier state has no history.
        let is_shown = !latest.is_restoration() || self.user.earlier().is_some();
        let top = (latest.number < after && is_shown).then(|| latest.clone());
        let (null, reached) = (latest.null_version(), after.min(latest.number));
        Stack {
            bucket: *self,
            key,
            null,
            page: top.into_iter().collect(),
            reached,
            page_size: FIRST_PAGE,
            newest: latest.time,
            history_above: None,
            previous: None,
        }
    }

    pub async fn find(&self, key: &Key, latest: &Version, id: VersionId) -> Result<Option<Object>> {
        let version = match id.number(latest) {
            Some(number) if number == latest.original_number() => Some(latest.clone()),
            Some(number) if number < latest.number => self.kept(key, number).await?,
            _ => None,
        };
        Ok(version
            .and_then(|version| Object::of(version, latest.null_version()))
            .filter(|object| object.id == id))
    }

    /// Reads a version that this request knows was made. `None` if it has been erased or has expired since.
    pub(super) async fn kept(&self, key: &Key, number: VersionNumber) -> Result<Option<Version>> {
        match self.user.stat(key, Pick::Version(number), Recency::NEVER_BACKWARD).await {
            Err(Error::Gone(_)) => Ok(None),
            version => Ok(version?.value),
        }
    }

    /// Whether S3 shows any version or delete marker under a prefix.
    pub async fn shows_versions(&self, prefix: &str) -> Result<bool> {
        let mut files = Listing::new(*self, self.key(prefix), "");
        (files.deleted, files.wanted) = (true, 1);
        while let Some(Listed::File { version, .. }) = files.next().await? {
            if Object::current(version).is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
