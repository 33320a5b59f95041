//! Calls: the updates that S3's operations become, and their effects as the ring records them.
//!
//! A request applies at most once, but only its signer can send it again. An SDK's retry may reach another
//! gateway, which signs a new request. So the attempts of one call share a token, and the ring remembers the
//! effect of the first attempt that applies.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::content::Content;
use crate::upload::UploadId;
use crate::{Condition, Hash, Metadata, RequestId, Setting, Time, VersionNumber, Versioning};

/// A ring remembers a call's effect for at least this long, and for at most half as long again.
pub const CALL_RETENTION: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Call {
    /// Of one author's calls on one file with the same token, at most one has an effect.
    pub token: Option<Hash>,
    /// A second token, shared by different calls that count as the same once one of them has succeeded. A
    /// cancellation does not use it up.
    pub alias: Option<Hash>,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// Saves a version. With `completes`, it ends that upload too, and is refused if the upload has ended.
    Save {
        condition: Condition,
        content: Content,
        metadata: Metadata,
        completes: Option<UploadId>,
    },
    /// Once a project has versioning, a delete makes a version even of a file that is absent.
    Delete {
        condition: Condition,
    },
    /// An owner removes one old version.
    Erase(VersionNumber),
    /// An owner removes the current version, and makes the old version `to` current again. With `to` 0, the
    /// file becomes absent. It is a conflict unless `latest` is the latest version and `to` is still kept.
    RollBack {
        latest: VersionNumber,
        to: VersionNumber,
    },
    BeginUpload {
        metadata: Metadata,
    },
    /// Replaces any earlier part of that number. Only the upload's author may add to it or complete it.
    SavePart {
        upload: UploadId,
        number: u16,
        content: Content,
        metadata: Metadata,
    },
    /// Ends an upload without saving a file. The upload's author or an owner may do so.
    AbortUpload(UploadId),
    /// As [`crate::Op::Configure`].
    Configure(Setting),
    /// Asks for the token's effect, and changes nothing.
    Recall,
    /// Asks for the token's effect. If there is none yet, no later attempt will have one.
    Cancel,
    /// Deletes the file. If the project has versioning, where a delete would make a delete marker, it is refused as
    /// outdated.
    DeleteUnversioned {
        condition: Condition,
    },
    /// As a `Save` that completes the upload. It is refused as outdated unless that request saved the upload's part of this
    /// number, so the part need not be read fresh.
    CompleteFromPart {
        condition: Condition,
        content: Content,
        metadata: Metadata,
        upload: UploadId,
        number: u16,
        saved_by: RequestId,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Effect {
    /// A save or a delete made this version.
    Version {
        number: VersionNumber,
        versioning: Versioning,
        time: Time,
    },
    Erased {
        was_delete: bool,
    },
    UploadBegun(UploadId),
    PartSaved(Time),
    UploadAborted,
    Configured,
    /// There was nothing to delete, or to erase.
    Nothing,
    Cancelled,
}

impl Action {
    pub fn content(&self) -> Option<Content> {
        match self {
            Self::Save { content, .. }
            | Self::SavePart { content, .. }
            | Self::CompleteFromPart { content, .. } => Some(*content),
            _ => None,
        }
    }

    pub(crate) fn metadata(&self) -> Option<&Metadata> {
        match self {
            Self::Save { metadata, .. }
            | Self::BeginUpload { metadata }
            | Self::SavePart { metadata, .. }
            | Self::CompleteFromPart { metadata, .. } => Some(metadata),
            _ => None,
        }
    }
}
