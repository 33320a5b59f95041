//! Rule X12: a *lease* keeps other holders from a file, or from a folder with all that is in it.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::PATH_BYTES;
use crate::{Invalid, PublicKey, Time};

/// A lease keeps others out for this long after it was taken or renewed.
pub const LASTS: Duration = Duration::from_secs(60);

/// One that has lapsed can be renewed for this long, unless a rival has passed it.
pub const RENEWABLE_FOR: Duration = Duration::from_secs(24 * 3600);

/// The most leases that a ring keeps for one project.
pub const MOST_LEASES: u32 = 1 << 16;

/// Tells apart the programs of one user that hold leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holder(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum LeaseKind {
    Exclusive,
    /// Only a file's can be.
    Shared,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Want {
    Take,
    /// It is refused if a rival may have had the path since the lease was taken.
    Renew,
    End,
}

/// The request's key is the file, or picks one of the rings that hold part of the folder.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeaseChange {
    /// See [`is_folder`].
    pub path: String,
    pub kind: LeaseKind,
    pub holder: Holder,
    /// It rises with each of a holder's requests, so that one which was held up cannot undo a later one.
    pub serial: u64,
    pub want: Want,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lease {
    pub kind: LeaseKind,
    pub author: PublicKey,
    pub holder: Holder,
    pub serial: u64,
    /// When it lapses, in the ring's [steady time](crate::state::Timeline::steady).
    pub until: Time,
}

/// Whose lease is in the way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Rival {
    #[error("a program in a mount has locked a file there; try again once it has ended")]
    File,
    #[error("someone is moving a folder there; try again")]
    Folder,
}

/// A folder's path ends in a slash, and that of a project's top is empty.
pub fn is_folder(path: &str) -> bool {
    path.is_empty() || path.ends_with('/')
}

impl LeaseChange {
    pub(crate) fn check_shape(&self, path_of_request: &str) -> Result<(), Invalid> {
        let is_sound = if is_folder(&self.path) {
            self.kind == LeaseKind::Exclusive && path_of_request.starts_with(&self.path)
        } else {
            self.path == path_of_request
        };
        if !is_sound || self.path.len() > PATH_BYTES {
            return Err(Invalid::Malformed("a lease is of the request's file, or of a folder above that"));
        }
        Ok(())
    }
}
