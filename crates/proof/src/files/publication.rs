//! A *publication* changes many files of one folder in one block (rules U1 to U4). Its author begins it, stages each
//! change by a request of its own, and then publishes them all.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::content::Content;
use crate::{Era, Key, KeyRange, Metadata, PublicKey, RequestId, Time};

/// A publication that has begun, and has not ended.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Publication {
    /// The request that began it.
    pub id: RequestId,
    pub author: PublicKey,
    /// The prefix of all the paths that it may change, unless it [has none](Self::has_no_folder).
    pub folder: String,
    /// The steady time of its last request.
    pub touched: Time,
    pub changes: u32,
    /// The staged content.
    pub bytes: u64,
    /// What publishing will write to the map. See [`crate::limits::PUBLISHED_RECORD_BYTES`].
    pub record_bytes: u64,
    /// What its changes have added to [`crate::Ledger::records`].
    pub counted_records: u64,
}

/// The next version of the request's file, once the publication is published.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stage {
    pub publication: RequestId,
    /// `None` for a delete.
    pub content: Option<Content>,
    pub metadata: Metadata,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Publish {
    pub publication: RequestId,
    /// How many changes its author has staged.
    pub changes: u32,
    /// The ring's era before its author listed the folder.
    pub era: Era,
}

impl KeyRange {
    /// Whether every key that starts with `prefix` is in this range.
    pub fn has_all_below(&self, prefix: &Key) -> bool {
        let is_cut = self.end.project == prefix.project && self.end.path.starts_with(&prefix.path);
        self.contains(prefix) && !is_cut
    }
}
