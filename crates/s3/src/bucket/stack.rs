//! A key's versions as S3 shows them, worked out from the file's history, newest first.
//!
//! - A version made while versioning was enabled has its Keel number as its id. Any other is `null`.
//! - Of several with one id, the newest counts. So a null version replaces the null version before it.
//! - A delete is a delete marker, unless the bucket had never been versioned.
//! - Keel's latest version only moves forward, so deleting one version adds a [`Restatement`]: it hides that
//!   id, and says again what is now on top. That is one conditional update, so it is atomic.

use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_client::Recency;
use keel_proof::content::Content;
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::{Key, Listed, PublicKey, Time, Version, VersionNumber};

use super::{Bucket, Labels, Listing, Timeline, Versioning};
use crate::failure::{Failure, Result, fail};

pub(super) const RESTATES: &str = "s3.restates";

/// Most readers of a history want only its top.
const FIRST_PAGE: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum VersionId {
    Null,
    Number(VersionNumber),
}

/// One version of an object, or a delete marker.
#[derive(Clone, Debug)]
pub struct Object {
    pub id: VersionId,
    pub time: Time,
    pub author: PublicKey,
    /// `None` for a delete marker.
    pub content: Option<Content>,
    pub labels: Labels,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Restatement {
    /// The version that this is a label of. On a copy of the metadata, it means nothing.
    pub number: VersionNumber,
    pub hides: VersionId,
    /// The id and time of what is now on top, if anything is left.
    pub shows: Option<(VersionId, Time)>,
}

/// Walks down a file's history.
pub struct History<'a> {
    bucket: Bucket<'a>,
    key: &'a Key,
    page: VecDeque<Version>,
    /// The number of the last version that was handed out.
    reached: VersionNumber,
    pages: u32,
}

/// Walks down what S3 shows of it.
pub struct Stack<'a> {
    history: History<'a>,
    timeline: &'a Timeline,
    /// The ids that newer versions have taken or hidden.
    spent: BTreeSet<VersionId>,
}

impl Object {
    /// `None` for a delete that S3 does not show.
    pub fn of(version: Version, timeline: &Timeline) -> Option<Self> {
        let (id, time) = match (Restatement::of(&version), timeline.at(version.time)) {
            (Some(restatement), _) => restatement.shows?,
            (None, Versioning::Never) if version.content.is_none() => return None,
            (None, state) => (VersionId::made(version.number, state), version.time),
        };
        Some(Self {
            id,
            time,
            author: version.author,
            content: version.content,
            labels: Labels(version.metadata),
        })
    }

    /// When S3 says that a version was written.
    pub fn time_of(version: &Version) -> Time {
        Restatement::of(version)
            .and_then(|restatement| restatement.shows)
            .map_or(version.time, |(_, time)| time)
    }
}

impl Restatement {
    pub fn of(version: &Version) -> Option<Self> {
        borsh::from_slice(version.metadata.get(RESTATES)?)
            .ok()
            .filter(|this: &Self| this.number == version.number)
    }
}

impl VersionId {
    pub fn made(number: VersionNumber, state: Versioning) -> Self {
        if state == Versioning::Enabled { Self::Number(number) } else { Self::Null }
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

impl History<'_> {
    pub async fn next(&mut self) -> Result<Option<Version>> {
        if self.page.is_empty() && self.reached > VersionNumber(1) {
            let limit = if self.pages == 0 { FIRST_PAGE } else { PAGE_ITEMS };
            let page = self.bucket.user.history(self.key, Some(self.reached), limit, Recency::NEVER_BACKWARD);
            (self.page, self.pages) = (page.await?.value.into(), self.pages + 1);
        }
        let version = self.page.pop_front();
        self.reached = version.as_ref().map_or(VersionNumber(0), |version| version.number);
        Ok(version)
    }
}

impl Stack<'_> {
    pub async fn next(&mut self) -> Result<Option<Object>> {
        while let Some(version) = self.history.next().await? {
            if self.timeline.at(version.time) == Versioning::Never {
                // All below it are null too.
                (self.history.page, self.history.reached) = Default::default();
            }
            let restatement = Restatement::of(&version);
            self.spent.extend(restatement.as_ref().map(|restatement| restatement.hides));
            let Some(object) = Object::of(version, self.timeline) else { continue };
            if !self.spent.contains(&object.id) {
                if restatement.is_some() || object.id == VersionId::Null {
                    self.spent.insert(object.id);
                }
                return Ok(Some(object));
            }
        }
        Ok(None)
    }

    pub async fn find(&mut self, id: VersionId) -> Result<Option<Object>> {
        while let Some(object) = self.next().await? {
            if object.id == id {
                return Ok(Some(object));
            }
            if matches!(id, VersionId::Number(number) if self.history.reached <= number) {
                break;
            }
        }
        Ok(None)
    }
}

impl<'a> Bucket<'a> {
    pub(super) fn history(&self, key: &'a Key, latest: Version) -> History<'a> {
        History { bucket: *self, key, reached: latest.number, page: [latest].into(), pages: 0 }
    }

    pub fn stack(&self, key: &'a Key, latest: Version, timeline: &'a Timeline) -> Stack<'a> {
        Stack { history: self.history(key, latest), timeline, spent: BTreeSet::new() }
    }

    /// Whether S3 shows any version or delete marker under a prefix.
    pub async fn shows_versions(&self, prefix: &str) -> Result<bool> {
        let mut files = Listing::new(*self, self.key(prefix)?, "");
        (files.deleted, files.wanted) = (true, 1);
        while let Some(Listed::File { version, .. }) = files.next().await? {
            let timeline = self.timeline_until(version.time).await?;
            if Object::of(version, &timeline).is_some() {
                return Ok(true);
            }
            files.wanted = u32::MAX;
        }
        Ok(false)
    }
}
