//! The one place where staged content becomes a request.

use std::sync::atomic::{AtomicBool, Ordering};

use futures_util::TryFutureExt;
use keel_client::{Attributes, Certified, Error as Cause, Kind, Pick, Recency, Staged, User};
use keel_proof::{Certificate, Condition, Key, Metadata, Outcome, Refusal, VersionNumber};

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
    /// For the users of [`crate::raw`]. Any outcome but a new version is an error.
    pub fn of(outcome: Certified<Outcome>) -> Result<Self> {
        Ok(Self { version: outcome.saved()?, certificate: outcome.certificate.into_inner() })
    }
}

/// The certified outcome of one request.
type Answer = std::result::Result<Certified<Outcome>, Cause>;

/// Signs a save and sends it at once.
pub(crate) async fn send(
    user: &User,
    key: &Key,
    staged: &Staged,
    condition: Condition,
    labels: Metadata,
) -> Answer {
    user.submit(&user.prepare_staged(key, staged.clone(), condition, labels).await?).await
}

/// Saves a file, a link or a folder's marker of this size, and has `send` sign and send each request. `None` is a folder
/// that another writer has saved already.
pub async fn save_staged<Sent: Future<Output = Answer>>(
    user: &User,
    key: &Key,
    size: u64,
    labels: Metadata,
    mut condition: Condition,
    send: impl Fn(Condition, Metadata) -> Sent,
) -> Result<Option<Saved>> {
    let wanted = Attributes::of_labels(&key.path, size, &labels);
    let mut outcome = keeping_mode(user, key, labels.clone(), condition, &send).await?;
    // Whoever may only add cannot replace another's folder, but may still fill it.
    let is_denied = outcome.value == Outcome::Refused(Refusal::Denied);
    if is_denied && wanted.kind == Kind::Folder && condition != Condition::Absent {
        condition = Condition::Absent;
        outcome = send(condition, labels).await?;
    }
    // That is a real conflict only if this save was to change the folder's permissions.
    if wanted.kind == Kind::Folder
        && matches!(outcome.value, Outcome::Conflict { live: true, .. })
        && (condition == Condition::Absent || !has_other_mode(user, key, wanted).await?)
    {
        return Ok(None);
    }
    Saved::of(outcome).map(Some)
}

/// Saves staged content, where any conflict is an error.
pub(crate) async fn save(
    user: &User,
    key: &Key,
    staged: &Staged,
    labels: Metadata,
    condition: Condition,
) -> Result<Saved> {
    let send = |condition, labels| send(user, key, staged, condition, labels);
    Saved::of(keeping_mode(user, key, labels, condition, send).await?)
}

/// A save that brings no permissions keeps those of what it replaces.
async fn keeping_mode<Sent: Future<Output = Answer>>(
    user: &User,
    key: &Key,
    labels: Metadata,
    condition: Condition,
    send: impl Fn(Condition, Metadata) -> Sent,
) -> Result<Certified<Outcome>> {
    // Any other error is of a read of the permissions.
    let has_save_failed = &AtomicBool::new(false);
    let save = |condition, labels| {
        send(condition, labels).inspect_err(|_| has_save_failed.store(true, Ordering::Relaxed))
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
