//! What a journal keeps until its user has been told.

use borsh::{BorshDeserialize, BorshSerialize};

/// A change that did not end as its program meant.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Notice {
    #[error("{path}: someone else saved it first, so yours is kept as {copy}")]
    BothKept { path: String, copy: String },
    #[error("{path}: someone else removed it while you changed it, so yours is saved there again")]
    SavedAgain { path: String },
    #[error("{path}: not removed: {why}")]
    NotRemoved { path: String, why: String },
    #[error("{path}: someone else changed it first, so its permissions and time were not set")]
    NotDescribed { path: String },
    #[error("{path}: the machine stopped before the last writes to it reached the disk, so they may be lost")]
    CutShort { path: String },
    #[error("{path}: you replaced a version that you had not read, so that is kept as {copy}")]
    TheirsKept { path: String, copy: String },
    #[error("{path}: not moved to {to}, since one of the two was saved before its folder's rename had ended")]
    NotMoved { path: String, to: String },
    #[error("{path}: a file and a folder were both made with this name; rename the file to see the folder")]
    Hidden { path: String },
    #[error(
        "{path}: saved, perhaps for the second time: someone may have moved or removed it while the mount was stopped"
    )]
    MaybeSavedAgain { path: String },
    #[error(
        "a recovery or a restore has dropped saves, and this mount's may be among them; keep your own copies, and run \
         `keel accept-loss` to see what is left"
    )]
    MaybeDropped,
    #[error(
        "{path}: not changed, since a file that was closed before it did not reach the disk{}",
        kept_as(copy)
    )]
    AfterLoss { path: String, copy: Option<String> },
}

fn kept_as(copy: &Option<String>) -> String {
    copy.as_ref().map(|copy| format!("; yours is kept as {copy}")).unwrap_or_default()
}
