//! How an operation can fail.

use std::io;

use keel::exact::lease::Rival;
use keel::exact::{Cause, Refusal};
use rustix::io::Errno;

pub type Result<T> = std::result::Result<T, Error>;

/// Marks the refusal of a user who has yet to accept that a recovery dropped what she saw. Programs get `EIO`.
pub(crate) const LOSS: Errno = Errno::NOTRECOVERABLE;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// An ordinary answer of a file system, such as "no such file".
    #[error(transparent)]
    Posix(#[from] Errno),
    #[error("someone else's change came first")]
    Conflict,
    /// It reached the ring before the request that it names, or that one has failed. It will never apply.
    #[error("an earlier change has not been saved")]
    Early,
    /// Another holder's lease is in the way.
    #[error(transparent)]
    Leased(Rival),
    #[error("its lock has lapsed, so another site may have taken it")]
    Lapsed,
    /// The same call may succeed later. An update may have applied, or may yet.
    #[error("{0}")]
    Unavailable(String),
    /// The same call will fail until a person acts, as with a quota or a full disk.
    #[error("{1}")]
    Refused(Errno, String),
}

impl Error {
    /// Whether the user lacks a right, or the project has no room.
    pub fn is_denial(&self) -> bool {
        matches!(self.errno(), Errno::ACCESS | Errno::DQUOT)
    }

    /// For a caller to whom a change is over once it has met a conflict.
    pub(crate) fn unless_conflict(self) -> Result<()> {
        if self == Self::Conflict { Ok(()) } else { Err(self) }
    }

    pub(crate) fn errno(&self) -> Errno {
        match self {
            Self::Refused(LOSS, _) | Self::Unavailable(_) | Self::Early => Errno::IO,
            Self::Posix(errno) | Self::Refused(errno, _) => *errno,
            Self::Conflict => Errno::STALE,
            Self::Leased(_) => Errno::BUSY,
            Self::Lapsed => Errno::NOLCK,
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        let is_full = matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        let errno = if is_full { Errno::NOSPC } else { Errno::IO };
        Self::Refused(errno, format!("cannot use the mount's journal: {error}"))
    }
}

impl From<keel::Error> for Error {
    fn from(error: keel::Error) -> Self {
        use keel::ErrorKind::*;
        match error.as_raw() {
            Cause::Refused(Refusal::Early) => return Self::Early,
            Cause::Refused(Refusal::Leased(rival)) => return Self::Leased(*rival),
            Cause::Refused(Refusal::Lapsed) => return Self::Lapsed,
            Cause::Refused(Refusal::TooManyLeases) => return Self::Refused(Errno::NOLCK, error.to_string()),
            _ => {}
        }
        let errno = match error.kind() {
            Conflict => return Self::Conflict,
            CrossesRings => return Errno::XDEV.into(),
            Unavailable | OutcomeUnknown => return Self::Unavailable(error.to_string()),
            Denied => Errno::ACCESS,
            Quota => Errno::DQUOT,
            _ if matches!(error.as_raw(), Cause::Rewound { .. }) => LOSS,
            _ => Errno::IO,
        };
        Self::Refused(errno, error.to_string())
    }
}
