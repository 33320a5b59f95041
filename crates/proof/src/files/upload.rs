//! An unfinished multipart upload. It is kept with its parts in the ring of the file that it will become, so
//! that one request can end it and save the file.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Metadata, PublicKey, Time, Version};

/// As in S3. Parts are numbered from 1.
pub const MOST_PARTS: u16 = 10_000;

/// Names an upload. The ring chooses the id, so an upload that has ended can never be begun again. Ids sort by time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct UploadId {
    pub begun: Time,
    /// The start of the id of the request that began the upload.
    pub request: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Upload {
    pub id: UploadId,
    pub author: PublicKey,
    pub metadata: Metadata,
    /// The sizes of its parts together.
    pub bytes: u64,
    /// How many parts it has.
    pub parts: u16,
}

/// One page of an upload's parts. Each part is a [`Version`] with the part's number.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartsPage {
    pub upload: Upload,
    pub parts: Vec<Version>,
    /// The `from` of the following page.
    pub next: Option<u16>,
}

/// One page of a project's uploads, each with its file's path. It may be short, or empty, and not the last.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UploadsPage {
    pub uploads: Vec<(String, Upload)>,
    /// The `from` of the following page.
    pub next: Option<(String, UploadId)>,
}

impl fmt::Display for UploadId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}{:016x}", self.begun.0, self.request)
    }
}

impl FromStr for UploadId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let both = u128::from_str_radix(text, 16)?;
        Ok(Self { begun: Time((both >> 64) as u64), request: both as u64 })
    }
}
