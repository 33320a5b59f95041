//! Proving that an upload extends its file's latest version, so that a quota counts only its new chunks (rule W20).

use std::collections::VecDeque;

use keel_proof::content::{CommonStart, Content, Need};
use keel_proof::{Blob, Hash, Key};

use crate::private::encoder::Outgoing;
use crate::{Error, Pick, Recency, User};

/// No index is larger, and hardly any data chunk is as small.
const INDEX_BYTES: u64 = 8 * 1024;

/// These cover the last hundred gigabytes or so. A file that has grown by more proves less.
const INDEXES: usize = 2048;

/// The last indexes of an upload.
#[derive(Default)]
pub(super) struct NewIndexes(VecDeque<(Hash, Blob)>);

impl NewIndexes {
    pub fn note(&mut self, chunks: &[Outgoing]) {
        let indexes = chunks.iter().filter(|chunk| chunk.size() <= INDEX_BYTES).map(Outgoing::chunk);
        self.0.extend(indexes.map(|index| (index.hash, index.bytes.clone())));
        self.0.drain(..self.0.len().saturating_sub(INDEXES));
    }
}

impl User {
    /// Joining uploads needs their indexes.
    pub(super) fn keep_indexes(&self, key: &Key, NewIndexes(indexes): &NewIndexes) {
        indexes.iter().for_each(|(hash, index)| _ = self.keep_index(key, *hash, index));
    }

    /// The stored content that a save of this file could extend.
    pub(super) async fn extensible(&self, key: &Key, recency: Recency) -> Result<Option<Content>, Error> {
        if self.mode.is_some() {
            return Ok(None);
        }
        let latest = match Box::pin(self.stat_stored(key, Pick::Latest, recency)).await {
            Ok(latest) if !latest.is_countersigned() => latest,
            // A guest is served an index only on the way to a chunk.
            Ok(_) | Err(Error::Denied) => return Ok(None),
            Err(error) => return Err(error),
        };
        Ok(latest.value.and_then(|latest| latest.content).filter(|old| old.depth > 0))
    }

    /// `None` if `new` does not begin as the file's latest version does.
    pub(super) async fn common_start(
        &self,
        key: &Key,
        new: Content,
        NewIndexes(ours): &NewIndexes,
        recency: Recency,
    ) -> Result<Option<CommonStart>, Error> {
        let Some(old) = self.extensible(key, recency).await? else { return Ok(None) };
        let mut start = CommonStart { old, indexes: Vec::new() };
        while let Some(hash) = start.need(new) {
            start.indexes.push(match ours.iter().rfind(|(ours, _)| *ours == hash) {
                // The file's next save will need it.
                Some((_, index)) => self.keep_index(key, hash, index),
                None => Box::pin(self.fetch_index(key, Need::Index(hash), None)).await?,
            });
        }
        Ok((start.saving(new) > 0).then_some(start))
    }
}
