//! One version of a file.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::content::Content;
use crate::{Blob, PublicKey, RequestId, Time, VersionNumber};

/// The user's own labels, which servers never interpret outside the catalog.
pub type Metadata = BTreeMap<String, Blob>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Version {
    pub number: VersionNumber,
    pub author: PublicKey,
    pub request: RequestId,
    pub time: Time,
    /// `None` for a delete.
    pub content: Option<Content>,
    pub metadata: Metadata,
}

impl Version {
    /// 0 for a delete.
    pub fn size(&self) -> u64 {
        self.content.map_or(0, |content| content.size)
    }
}
