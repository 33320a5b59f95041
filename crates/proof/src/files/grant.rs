//! Rule W28: a *grant* is a right that is limited to a folder, or in time.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::PATH_BYTES;
use crate::{Invalid, PublicKey, Right, Time};

/// The most grants that one user or group has in a project.
pub const MOST_GRANTS: usize = 16;

/// For how long someone who may only add can replace her own version, as a growing file needs.
pub const OWN_FOR: Duration = Duration::from_secs(24 * 3600);

/// What an owner asks for. It takes the place of whatever `who` has for that very folder.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GrantChange {
    pub who: PublicKey,
    /// Empty for the whole project. Otherwise it ends in a slash.
    pub folder: String,
    pub right: Option<Right>,
    pub until: Option<Time>,
}

/// A grant, as a ring keeps it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    pub folder: String,
    pub right: Right,
    /// A whole second. The grant is in no header from then on.
    pub until: Option<Time>,
    /// The owner who gave it, and when.
    pub by: PublicKey,
    pub at: Time,
}

impl GrantChange {
    /// Refuses a change that no ring would take, whatever its state.
    pub fn check(&self) -> Result<(), Invalid> {
        let is_whole = self.folder.is_empty();
        let flaw = match self.right {
            _ if self.folder.len() > PATH_BYTES => "a folder's path may have at most 1024 bytes",
            _ if !is_whole && !self.folder.ends_with('/') => "a folder's path ends in a slash",
            _ if self.until.is_some_and(|until| until.0 % 1_000_000 != 0) => "a grant ends at a whole second",
            None | Some(Right::Add) => return Ok(()),
            Some(Right::Own | Right::Recover) => "an owner's right is for the whole project, and has no end",
            Some(_) if !is_whole => "only the right to add can be given for one folder",
            Some(_) if self.until.is_none() => "a grant to read or write needs an end",
            Some(_) => return Ok(()),
        };
        Err(Invalid::Malformed(flaw))
    }
}

impl Grant {
    pub fn lets_add(&self, path: &str) -> bool {
        self.right == Right::Add && path.starts_with(&self.folder)
    }
}
