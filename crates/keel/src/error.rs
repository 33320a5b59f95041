//! How a call can fail.

use std::io;

use keel_client::{Class, Error as Cause, Ticket};
use keel_proof::{Invalid, Refusal};

/// The result of any call.
pub type Result<T> = std::result::Result<T, Error>;

/// A failure, with a message for a person and a [kind](Self::kind) for a program.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct Error(Box<Cause>);

/// What a program needs to know of an [`Error`]. Only after [`Self::OutcomeUnknown`] or [`Self::Local`] may a file have
/// been changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum ErrorKind {
    /// The call makes no sense, as with a path that is too long.
    Invalid,
    /// There is no such project, file or version, or no longer.
    NotFound,
    /// There is no such snapshot, or part of one or of an earlier time is not kept. The file may well have existed then.
    NoLongerKept,
    /// A snapshot or an earlier time cannot be changed.
    ReadOnly,
    /// A condition did not hold, or someone else's change came first.
    Conflict,
    /// The two paths of a rename are in different rings, so it cannot be atomic. Copy the file, and remove it.
    CrossesRings,
    /// The user lacks the right, or the project's name has passed to someone else.
    Denied,
    /// The save would take the project over its quota.
    Quota,
    /// Too few servers answered in time. It is safe to try again.
    Unavailable,
    /// The update was sent, and may yet apply. [`Error::ticket`] lets the caller find out.
    OutcomeUnknown,
    /// No answer could be verified, or a recovery has dropped what the user had seen.
    Unverified,
    /// A fault on this machine. If the profile could not be written after an update, the update may be saved all the same.
    Local,
}

impl Error {
    /// The kind of failure.
    pub fn kind(&self) -> ErrorKind {
        match (&*self.0, self.0.class()) {
            (Cause::Unknown { .. }, _) => ErrorKind::OutcomeUnknown,
            (Cause::Refused(Refusal::Quota), _) => ErrorKind::Quota,
            (Cause::Refused(Refusal::SpansRings), _) => ErrorKind::CrossesRings,
            // ⚠ Readers such as zarr take `NotFound` for a file that was never written, and fill in zeros.
            (
                Cause::NotKept(_)
                | Cause::SnapshotMissing(_)
                | Cause::SnapshotReplaced
                | Cause::Refused(Refusal::NoSnapshot),
                _,
            ) => ErrorKind::NoLongerKept,
            (Cause::NoRing, _) => ErrorKind::Unavailable,
            (Cause::ReadOnly, _) => ErrorKind::ReadOnly,
            (_, Class::Usage) => ErrorKind::Invalid,
            (_, Class::NotFound) => ErrorKind::NotFound,
            (_, Class::Conflict) => ErrorKind::Conflict,
            (_, Class::Unavailable) => ErrorKind::Unavailable,
            (_, Class::Denied) => ErrorKind::Denied,
            (_, Class::Unverified) => ErrorKind::Unverified,
            (_, Class::Local) => ErrorKind::Local,
        }
    }

    /// If an update's outcome is unknown, the ticket for [`Project::outcome`](crate::Project::outcome).
    pub fn ticket(&self) -> Option<Ticket> {
        if let Cause::Unknown { request, .. } = *self.0 { Some(request) } else { None }
    }

    /// The client's own error, for the users of [`crate::raw`].
    pub fn as_raw(&self) -> &Cause {
        &self.0
    }

    pub(crate) fn invalid(why: &'static str) -> Self {
        Cause::Invalid(Invalid::Malformed(why)).into()
    }

    pub(crate) fn not_found(why: String) -> Self {
        Cause::NotFound(why).into()
    }
}

impl From<Cause> for Error {
    fn from(cause: Cause) -> Self {
        Self(Box::new(cause))
    }
}

impl From<Error> for Cause {
    fn from(error: Error) -> Self {
        *error.0
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        let kind = match error.kind() {
            ErrorKind::Invalid => io::ErrorKind::InvalidInput,
            ErrorKind::NotFound => io::ErrorKind::NotFound,
            ErrorKind::CrossesRings => io::ErrorKind::CrossesDevices,
            ErrorKind::Denied => io::ErrorKind::PermissionDenied,
            ErrorKind::Quota => io::ErrorKind::QuotaExceeded,
            ErrorKind::Unavailable | ErrorKind::OutcomeUnknown => io::ErrorKind::TimedOut,
            ErrorKind::Unverified => io::ErrorKind::InvalidData,
            ErrorKind::ReadOnly => io::ErrorKind::ReadOnlyFilesystem,
            ErrorKind::NoLongerKept | ErrorKind::Conflict | ErrorKind::Local => io::ErrorKind::Other,
        };
        Self::new(kind, error)
    }
}
