//! A save or a delete, whichever operation asks for it.

use keel_proof::content::Content;
use keel_proof::upload::UploadId;
use keel_proof::{Condition, Metadata};

/// What a request asks a file's next version to be.
pub(crate) struct Write {
    pub condition: Condition,
    /// `None` for a delete.
    pub content: Option<Content>,
    pub metadata: Metadata,
    /// Whether a delete makes a version even if the file is absent, as an S3 delete marker does.
    pub even_if_absent: bool,
    /// The multipart upload that this version completes.
    pub completes: Option<UploadId>,
}

impl Write {
    pub(crate) fn save(condition: Condition, content: Content, metadata: &Metadata) -> Self {
        Self { content: Some(content), metadata: metadata.clone(), ..Self::delete(condition) }
    }

    pub(crate) fn delete(condition: Condition) -> Self {
        Self { condition, content: None, metadata: Metadata::new(), even_if_absent: false, completes: None }
    }
}
