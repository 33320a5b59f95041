//! The one place where staged content becomes a request.

use std::sync::atomic::{AtomicBool, Ordering};

use keel_client::{Attributes, Certified, Error as Cause, Kind, Pick, Recency, Staged, User};
use keel_proof::{Certificate, Condition, Key, Metadata, Outcome, RequestId, VersionNumber};

use crate::Result;
use crate::error::About;

/// An update that is saved.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Saved {
    /// The version that it made.
    pub version: VersionNumber,
    /// The verified signatures of 2f+1 members of the file's ring. [`Project::certificate`](crate::Project::certificate)
    /// gives a proof that anyone can check.
    pub certificate: Certificate,
}

impl Saved {
    pub(crate) fn of(outcome: Certified<Outcome>) -> Result<Self> {
        Ok(Self { version: outcome.saved()?, certificate: outcome.certificate.into_inner() })
    }
}

pub(crate) async fn unnoted(_: RequestId) -> std::result::Result<(), Cause> {
    Ok(())
}

/// Saves a file, a link or a folder's marker, and calls `note` before each request is sent. `None` is a folder that
/// another writer has saved already.
pub async fn save_staged<Noted: Future<Output = std::result::Result<(), Cause>>>(
    user: &User,
    key: &Key,
    staged: &Staged,
    labels: Metadata,
    condition: Condition,
    note: impl Fn(RequestId) -> Noted,
) -> Result<Option<Saved>> {
    let wanted = Attributes::of_labels(&key.path, staged.content.size, &labels);
    let outcome = submit(user, key, staged, labels, condition, note).await?;
    // That is a real conflict only if this save was to change the folder's permissions.
    if wanted.kind == Kind::Folder
        && matches!(outcome.value, Outcome::Conflict { live: true, .. })
        && (condition == Condition::Absent || !has_other_mode(user, key, wanted).await?)
    {
        return Ok(None);
    }
    Saved::of(outcome).map(Some)
}

/// A save that brings no permissions keeps those of what it replaces.
pub(crate) async fn submit<Noted: Future<Output = std::result::Result<(), Cause>>>(
    user: &User,
    key: &Key,
    staged: &Staged,
    labels: Metadata,
    condition: Condition,
    note: impl Fn(RequestId) -> Noted,
) -> Result<Certified<Outcome>> {
    // Any other error is of a read of the permissions.
    let has_save_failed = &AtomicBool::new(false);
    let note = &note;
    let save = |condition, labels| async move {
        let request = async {
            let update = user.prepare_staged(key, staged.clone(), condition, labels).await?;
            note(update.request_key().id).await?;
            user.submit(&update).await
        };
        request.await.inspect_err(|_| has_save_failed.store(true, Ordering::Relaxed))
    };
    match user.keeping_mode(key, condition, labels, save).await {
        outcome if has_save_failed.load(Ordering::Relaxed) => Ok(outcome?),
        outcome => outcome.about("not saved"),
    }
}

async fn has_other_mode(user: &User, key: &Key, wanted: Attributes) -> Result<bool> {
    let latest = user.stat(key, Pick::Latest, Recency::Fresh).await.about("not saved")?.value;
    let found = latest.and_then(|latest| Attributes::of_version(&key.path, &latest).mode);
    Ok(wanted.mode.is_some() && wanted.mode != found)
}
