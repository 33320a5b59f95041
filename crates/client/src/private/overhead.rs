//! What encryption adds to a version, and so to a quota.

use keel_proof::{ProjectId, Version, records};

use super::chunker::USUAL_BYTES;
use super::cipher::{SEGMENT_BYTES, stored_size};
use super::envelope::sealed_bytes;

/// How much more the servers store than readers see.
#[derive(Clone, Copy, Default)]
pub struct Overhead {
    /// It is exact for one chunk. For more it allows for the most padding in each chunk of the usual size.
    pub content_bytes: u64,
    pub metadata_bytes: u64,
}

impl Overhead {
    /// If this version, as readers see it, is stored in this project.
    pub fn of(project: ProjectId, version: &Version) -> Self {
        let Some(content) = version.content.filter(|_| project.is_private()) else { return Self::default() };
        let more_chunks = if content.depth == 0 { 0 } else { content.size / USUAL_BYTES as u64 };
        let plain_metadata = records::metadata_bytes(&version.metadata) as u64;
        Self {
            content_bytes: stored_size(content.size).saturating_sub(content.size)
                + more_chunks * SEGMENT_BYTES,
            metadata_bytes: sealed_bytes(content, &version.metadata) - plain_metadata,
        }
    }
}
