//! Rule W28: a *grant* is a right that is limited to a folder, or in time. Whoever may not read the whole project is a *guest*.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::PATH_BYTES;
use crate::{Height, Invalid, PublicKey, Right, Time};

/// The most grants that one user or group has in a project.
pub const MOST_GRANTS: usize = 16;

/// For how long someone who may only add can replace her own version, as a growing file needs.
pub const OWN_FOR: Duration = Duration::from_secs(24 * 3600);

/// A file counts as at least this much against a drop box's limit, so that empty ones cannot be added for ever.
pub const LEAST_DROPPED_BYTES: u64 = 4096;

/// What an owner asks for. It takes the place of whatever `who` has for that very folder.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GrantChange {
    pub who: PublicKey,
    /// Empty for the whole project. Otherwise it ends in a slash, or is the path of a link's one file.
    pub folder: String,
    pub right: Option<Right>,
    pub until: Option<Time>,
    pub link: Option<Link>,
}

/// A grant, as a ring keeps it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    pub folder: String,
    pub right: Right,
    /// A whole second. The grant is in no header from then on.
    pub until: Option<Time>,
    /// The owner who gave it, and when. For a link that is the device which signed.
    pub by: PublicKey,
    pub at: Time,
    /// `None` if the ring took it under ruleset 3. It is stored beside the grant, and is in no answer.
    #[borsh(skip)]
    pub start: Option<Start>,
    pub link: Option<Link>,
}

/// Where in its own history a ring took a grant. ⚠ Times would not do: they may fall back, and each ring has its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Start {
    /// Of the block that took it.
    pub height: Height,
    /// The serial number of the map's root before that block.
    pub serial: u64,
}

/// Rule W29: marks a grant whose key strangers share. So no file is the key's own, and it is shown nothing that was
/// replaced or deleted before it was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    /// How much it may still add in this ring.
    pub bytes_left: u64,
}

impl GrantChange {
    /// Refuses a change that no ring would take, whatever its state.
    pub fn check(&self) -> Result<(), Invalid> {
        let is_of_a_file = !self.folder.is_empty() && !self.folder.ends_with('/');
        let is_link = self.link.is_some();
        let flaw = match self.right {
            _ if self.folder.len() > PATH_BYTES => "a folder's path may have at most 1024 bytes",
            _ if self.until.is_some_and(|until| until.0 % 1_000_000 != 0) => "a grant ends at a whole second",
            None => return Ok(()),
            Some(Right::Own | Right::Recover | Right::Guest) => {
                "an owner's right is for the whole project, and has no end"
            }
            Some(Right::Write) if is_link => "a link may read or add",
            Some(_) if is_link && self.until.is_none() => "a link needs an end",
            Some(Right::Read) if is_link => return Ok(()),
            Some(_) if is_of_a_file => "a folder's path ends in a slash",
            Some(Right::Read | Right::Write) if self.folder.is_empty() && self.until.is_none() => {
                "a grant to read or write the whole project needs an end"
            }
            Some(_) => return Ok(()),
        };
        Err(Invalid::Malformed(flaw))
    }
}

impl Grant {
    /// Whether this file is one of the grant's.
    pub fn covers(&self, path: &str) -> bool {
        path == self.folder || self.covers_all_of(path)
    }

    /// Whether every path that begins so is one of the grant's.
    pub fn covers_all_of(&self, prefix: &str) -> bool {
        (self.folder.is_empty() || self.folder.ends_with('/')) && prefix.starts_with(&self.folder)
    }

    /// Whether this is the name of the grant's folder, or of one above it, with or without the slash.
    pub fn is_below(&self, name: &str) -> bool {
        let rest = self.folder.strip_prefix(name);
        rest.is_some_and(|rest| name.ends_with('/') || rest.starts_with('/'))
    }

    pub fn lets_read(&self) -> bool {
        self.right >= Right::Read
    }

    /// Whether it lets her save some file.
    pub fn lets_save(&self) -> bool {
        matches!(self.right, Right::Add | Right::Write)
    }

    /// What it gives her in the whole project.
    pub fn right_in_project(&self) -> Right {
        match self.right {
            Right::Add => Right::Add,
            right if self.folder.is_empty() && self.link.is_none() => right,
            _ => Right::Guest,
        }
    }
}

/// Why no guest may save at this path, if some part would leave a folder on a disk, fits on none, or is a name that downloads
/// keep for themselves. ⚠ Execution goes by this.
pub fn odd_part_in(path: &str) -> Option<&'static str> {
    path.split_terminator('/').find_map(|part| match part {
        "" | "." | ".." => Some("no part of a path may be empty, . or .."),
        _ if part.len() > 255 => {
            Some("a name may have at most 255 bytes, and many letters take two or three")
        }
        _ if part.contains('\0') => Some("a name may hold no null character"),
        _ if part.starts_with(".keel-") => Some("no name may begin with .keel-"),
        _ => None,
    })
}

/// The most that the holder of these grants may still add, if only a drop box lets her save.
pub fn room_of(grants: &[Grant]) -> Option<u64> {
    let mut rooms = grants.iter().filter(|grant| grant.lets_save()).map(|grant| grant.link);
    let first = rooms.next()??;
    rooms.try_fold(first.bytes_left, |most, link| Some(most.max(link?.bytes_left)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn to_read(folder: &str) -> Grant {
        let by = PublicKey([1; 32]);
        Grant {
            folder: folder.into(),
            right: Right::Read,
            until: None,
            by,
            at: Time(0),
            start: None,
            link: None,
        }
    }

    #[test]
    fn a_grant_covers_no_name_that_only_begins_alike() {
        let paths = ["a", "a/", "a/b", "a/b/", "a/b/c", "a/bc", "a/b.txt"];
        let covered = |folder| Vec::from_iter(paths.into_iter().filter(|path| to_read(folder).covers(path)));
        assert_eq!(covered("a/b/"), ["a/b/", "a/b/c"]);
        assert_eq!(covered("a/b"), ["a/b"]);
        assert!(!to_read("a/b").covers_all_of("a/b"));
        let above = Vec::from_iter(paths.into_iter().filter(|path| to_read("a/bc/").is_below(path)));
        assert_eq!(above, ["a", "a/", "a/bc"]);
    }
}
