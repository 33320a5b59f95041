//! Groups of users, such as a lab, as the catalog records them.
//!
//! A project's rights name a group by its [key](Group::key_of), just as they name a user. Every ring imports each
//! [`Membership`], so a ring decides a user's right from its own state.

use std::collections::BTreeSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::catalog::is_plain_name;
use crate::{Hash, Invalid, PublicKey};

/// The longest that a manager's invitation may stay open.
pub const INVITATION_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);

/// The administrators publish this record. A manager's invitation only lowers `invitations`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Group {
    pub name: String,
    /// The users who may add and remove members, and invite new users.
    pub managers: BTreeSet<PublicKey>,
    /// How many more users the managers may invite.
    pub invitations: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Membership {
    pub group: PublicKey,
    pub user: PublicKey,
    /// A user who has left keeps a record, so that rings can be shown proof of the departure.
    pub is_member: bool,
}

/// The manager who issued an invitation, and the group that the new user joins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inviter {
    pub group: PublicKey,
    pub manager: PublicKey,
}

impl Group {
    /// The key by which rights name a group. It is a hash of the group's name, so nobody can sign with it.
    pub fn key_of(name: &str) -> PublicKey {
        PublicKey(Hash::of("keel/group/1", &name).0)
    }

    pub fn key(&self) -> PublicKey {
        Self::key_of(&self.name)
    }

    /// Checks the group's name. It may have no dot, so the `NAME@GROUP` of an invitee is never the mail address of
    /// another user.
    pub fn check(&self) -> Result<(), Invalid> {
        (is_plain_name(&self.name) && !self.name.contains('.')).then_some(()).ok_or(Invalid::Malformed(
            "a group's name has 1 to 63 of a-z, 0-9, '_' and '-', and starts with a letter or digit",
        ))
    }

    /// Checks that an invitee's name has the form `NAME@GROUP`, so that a manager cannot imitate someone from another
    /// group.
    pub fn check_invitee(&self, name: &str) -> Result<(), Invalid> {
        let is_ours =
            name.split_once('@').is_some_and(|(user, group)| is_plain_name(user) && group == self.name);
        is_ours.then_some(()).ok_or(Invalid::Malformed(
            "an invited user's name has 1 to 63 of a-z, 0-9, '.', '_' and '-', and then '@' and the group's name",
        ))
    }
}
