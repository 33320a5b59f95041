//! Deleting one version for good. As in Keel, only an owner may.
//!
//! A restatement hides it, in one conditional update. Then Keel's own versions that held it are erased.
//! If that is cut short, the next such delete of the same key finishes it.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Pick, Recency};
use keel_proof::{Condition, Key, Outcome, Right, VersionNumber, encode};

use super::commit::{ROUNDS, TOKEN, contended, done_or_absent};
use super::stack::{RESTATES, Restatement};
use super::{Bucket, Change, Object, VersionId};
use crate::failure::Result;

const AT_ONCE: usize = 64;

impl Bucket<'_> {
    /// Returns the version, if there was one.
    pub async fn erase(&self, key: &Key, id: VersionId) -> Result<Option<Object>> {
        self.require(Right::Own).await?;
        let erased = self.hide(key, id).await?;
        self.purge(key).await?;
        Ok(erased)
    }

    async fn hide(&self, key: &Key, id: VersionId) -> Result<Option<Object>> {
        for _ in 0..ROUNDS {
            let Some(latest) = self.user.stat(key, Pick::Latest, Recency::Fresh).await?.value else {
                return Ok(None);
            };
            let (number, timeline) = (latest.number, self.timeline_until(latest.time).await?);
            let mut stack = self.stack(key, latest, &timeline);
            let (hidden, top) = match stack.next().await? {
                Some(top) if top.id == id => (Some(top), stack.next().await?),
                top => (stack.find(id).await?, top),
            };
            let is_settled = match hidden {
                Some(_) => self.restate(key, number, id, top).await?,
                // Another delete may have moved it to the top while we looked for it below.
                None => self.latest_number(key).await? == Some(number),
            };
            if is_settled {
                return Ok(hidden);
            }
        }
        Err(contended())
    }

    async fn latest_number(&self, key: &Key) -> Result<Option<VersionNumber>> {
        let latest = self.user.stat(key, Pick::Latest, Recency::NEVER_BACKWARD).await?.value;
        Ok(latest.map(|latest| latest.number))
    }

    /// False if `latest` is no longer the latest version.
    async fn restate(
        &self,
        key: &Key,
        latest: VersionNumber,
        hides: VersionId,
        top: Option<Object>,
    ) -> Result<bool> {
        let shows = top.as_ref().map(|top| (top.id, top.time));
        let (content, mut labels) = top.map(|top| (top.content, top.labels)).unwrap_or_default();
        labels.0.remove(TOKEN);
        labels.set(RESTATES, encode(&Restatement { number: latest.next(), hides, shows }));
        let change = match content {
            Some(content) => Change::Save(self.user.stage_copy(key, content, key).await?),
            None => Change::Delete { again: true },
        };
        let outcome =
            self.user.submit(&self.sign(key, &change, Condition::Version(latest), &labels)?).await?;
        match outcome.value {
            Outcome::Conflict { .. } => Ok(false),
            _ => Ok(outcome.saved().map(|_| true)?),
        }
    }

    /// Erases the versions that are hidden, and the restatements that later ones repeat. A restatement goes
    /// only after all that it hides, or they would be seen again.
    async fn purge(&self, key: &Key) -> Result<()> {
        let Some(latest) = self.user.stat(key, Pick::Latest, Recency::NEVER_BACKWARD).await?.value else {
            return Ok(());
        };
        let timeline = self.timeline_until(latest.time).await?;
        let mut history = self.history(key, latest);
        let (mut hidden, mut restated) = (BTreeSet::new(), BTreeSet::new());
        let (mut originals, mut restatements) = (Vec::new(), Vec::new());
        while let Some(version) = history.next().await? {
            let (number, restatement) = (version.number, Restatement::of(&version));
            let id = Object::of(version, &timeline).map(|object| object.id);
            let is_hidden = id.is_some_and(|id| hidden.contains(&id));
            match restatement {
                Some(restatement) => {
                    restatements.extend((!restated.insert(id) || is_hidden).then_some(number));
                    hidden.insert(restatement.hides);
                }
                None => originals.extend(is_hidden.then_some(number)),
            }
        }
        let originals = stream::iter(originals).map(|number| self.erase_number(key, number));
        originals.buffer_unordered(AT_ONCE).try_collect::<()>().await?;
        for number in restatements.into_iter().rev() {
            self.erase_number(key, number).await?;
        }
        Ok(())
    }

    async fn erase_number(&self, key: &Key, number: VersionNumber) -> Result<()> {
        done_or_absent(&self.user.erase(key, number).await?)
    }
}
