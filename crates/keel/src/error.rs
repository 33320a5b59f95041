//! How a call can fail.

use std::{fmt, io};

use keel_client::{Class, Error as Cause, Ticket};
use keel_proof::{Invalid, PublicKey, Refusal, Version, VersionNumber};

use crate::Address;

/// The result of any call.
pub type Result<T> = std::result::Result<T, Error>;

/// A failure, with a message for a person and a [kind](Self::kind) for a program.
#[derive(Debug, thiserror::Error)]
pub struct Error(Box<Details>);

#[derive(Debug)]
struct Details {
    cause: Cause,
    /// What the message begins with, such as a file's address and a colon.
    about: String,
    /// The rest of the message, if the cause's own words will not do.
    words: Option<String>,
    culprit: Option<Culprit>,
}

/// The file, folder or user that an error is about.
#[derive(Debug)]
enum Culprit {
    Changed(String, Version),
    /// The key that the catalog has for a name which a private project will not go by.
    Claimed(PublicKey),
}

/// Says what an error is about, as in "keel://demo/a: there is no such file".
pub(crate) trait About<T> {
    fn about(self, what: impl fmt::Display) -> Result<T>;
}

impl<T, E: Into<Error>> About<T> for std::result::Result<T, E> {
    fn about(self, what: impl fmt::Display) -> Result<T> {
        self.map_err(|error| error.into().about(what))
    }
}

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
        match (&self.0.cause, self.0.cause.class()) {
            (Cause::Unknown { .. }, _) => ErrorKind::OutcomeUnknown,
            (Cause::Refused(Refusal::Quota | Refusal::LinkFull), _) => ErrorKind::Quota,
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

    /// Whether too few servers answered, so that the same call may succeed later.
    pub fn may_pass(&self) -> bool {
        self.0.cause.class() == Class::Unavailable
    }

    /// If an update's outcome is unknown, the ticket for [`Project::outcome`](crate::Project::outcome).
    pub fn ticket(&self) -> Option<Ticket> {
        if let Cause::Unknown { request, .. } = self.0.cause { Some(request) } else { None }
    }

    /// The client's own error, for the users of [`crate::raw`].
    pub fn as_raw(&self) -> &Cause {
        &self.0.cause
    }

    /// If a save would have given a file and a folder one name, the path of the one that is there.
    pub fn obstacle(&self) -> Option<&str> {
        if let Cause::InTheWay { obstacle, .. } = &self.0.cause { Some(obstacle) } else { None }
    }

    /// If a folder is no longer as it was [shown](crate::Shown), a path in it and the version that was saved there since.
    pub fn changed(&self) -> Option<(&str, &Version)> {
        if let Some(Culprit::Changed(path, version)) = &self.0.culprit { Some((path, version)) } else { None }
    }

    /// If a private project was to be shared by name, the key that the servers have for that name.
    pub fn claimed_key(&self) -> Option<PublicKey> {
        if let Some(Culprit::Claimed(key)) = self.0.culprit { Some(key) } else { None }
    }

    /// If a condition on a version did not hold, the number of the latest.
    pub fn latest(&self) -> Option<VersionNumber> {
        match (&self.0.cause, &self.0.culprit) {
            (Cause::Conflict { latest, .. }, None) => Some(*latest),
            _ => None,
        }
    }

    pub(crate) fn about(mut self, what: impl fmt::Display) -> Self {
        self.0.about.insert_str(0, &format!("{what}: "));
        self
    }

    /// The same failure, in other words.
    pub(crate) fn saying(mut self, words: impl Into<String>) -> Self {
        self.0.words = Some(words.into());
        self
    }

    /// For a step whose own outcome says nothing of the whole change: it is then only [unavailable](ErrorKind::Unavailable).
    pub fn without_ticket(self) -> Self {
        Self(Box::new(Details { cause: self.0.cause.without_ticket(), ..*self.0 }))
    }

    pub(crate) fn usage(why: String) -> Self {
        Self::invalid("the call makes no sense").saying(why)
    }

    pub(crate) fn in_the_way(wanted: &Address, obstacle: String) -> Self {
        Self::from(Cause::InTheWay { project: wanted.project.clone(), obstacle })
            .about(format!("not saved: {wanted}"))
    }

    pub(crate) fn changed_since_shown(file: Address, version: &Version) -> Self {
        let words = format!("{file} was saved after its folder was shown, so nothing was changed");
        Self::conflict_with(Culprit::Changed(file.path, version.clone())).saying(words)
    }

    pub(crate) fn needs_a_key(claimed: PublicKey) -> Self {
        let mut error =
            Self::invalid("share a private project by the key that your colleague's `keel whoami` shows");
        error.0.culprit = Some(Culprit::Claimed(claimed));
        error
    }

    fn conflict_with(culprit: Culprit) -> Self {
        let mut error = Self::from(Cause::Refused(Refusal::Overtaken));
        error.0.culprit = Some(culprit);
        error
    }

    pub(crate) fn invalid(why: &'static str) -> Self {
        Cause::Invalid(Invalid::Malformed(why)).into()
    }

    pub(crate) fn not_found(why: String) -> Self {
        Cause::NotFound(why).into()
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Details { cause, about, words, .. } = &*self.0;
        match words {
            Some(words) => write!(f, "{about}{words}"),
            None => write!(f, "{about}{cause}"),
        }
    }
}

impl From<Cause> for Error {
    fn from(cause: Cause) -> Self {
        Self(Box::new(Details { cause, about: String::new(), words: None, culprit: None }))
    }
}

impl From<Error> for Cause {
    fn from(error: Error) -> Self {
        error.0.cause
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
