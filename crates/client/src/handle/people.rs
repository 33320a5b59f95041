//! Whose a key is, and who has access to a project. Names come from the catalog, and are verified like any file.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use keel_proof::catalog::{INVITATIONS, Invitation, Record, group_key, invitation_key, user_key};
use keel_proof::grant::Grant;
use keel_proof::{Key, OfferedKey, Op, ProjectId, PublicKey, Right};

use super::User;
use crate::{Error, Recency, Role, printable};

/// The longest wait for names. It is short, since projects must keep working while the catalog is unreachable.
const NAME_PATIENCE: Duration = Duration::from_secs(2);
const LOOKUPS_AT_ONCE: usize = 256;
/// How many characters of a name are shown.
const SHOWN_LENGTH: usize = 128;

/// A key, and whose it is. Its `Display` is safe on a terminal. Names need not be unique, so a user's name is shown
/// with the start of the key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub key: PublicKey,
    /// The key that names the person, if this one is a device that she has added. Otherwise it is this key.
    pub person: PublicKey,
    pub kind: IdentityKind,
}

/// What the catalog says of a key. Names are not escaped, and may hold any character.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IdentityKind {
    User {
        name: String,
        revoked: bool,
    },
    Group {
        name: String,
    },
    /// The catalog has no record of the key. An owner may still share a project with it.
    NotEnrolled,
    /// The catalog did not answer in time.
    Unknown,
}

/// One user's or group's right in a project.
#[derive(Clone, Debug)]
pub struct Access {
    pub who: Identity,
    /// The highest right in any of the project's rings. `None` for someone who only holds a private project's key.
    pub right: Option<Right>,
    /// The role in a private project's keyring. `None` for someone who does not hold the project's key.
    pub role: Option<Role>,
    /// Those of her rights that are for one folder, or that end.
    pub grants: Vec<Grant>,
    /// False while a change has reached only some of the project's rings.
    pub in_step: bool,
}

impl Identity {
    /// The name, in the form that [`User::key_named`] takes.
    pub fn name(&self) -> Option<String> {
        match &self.kind {
            IdentityKind::User { name, .. } => Some(name.clone()),
            IdentityKind::Group { name } => Some(format!("@{name}")),
            IdentityKind::NotEnrolled | IdentityKind::Unknown => None,
        }
    }

    pub fn is_revoked(&self) -> bool {
        matches!(self.kind, IdentityKind::User { revoked: true, .. })
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let key = self.key;
        f.pad(&match &self.kind {
            IdentityKind::User { name, revoked } => {
                let name = printable(&String::from_iter(name.chars().take(SHOWN_LENGTH)));
                let device = if key == self.person { String::new() } else { format!(", device {key:.8}") };
                format!("{name} (key {:.8}{device}{})", self.person, if *revoked { ", revoked" } else { "" })
            }
            IdentityKind::Group { name } => format!("@{} (a group)", printable(name)),
            IdentityKind::NotEnrolled => format!("key {key:.8} (not enrolled)"),
            IdentityKind::Unknown => format!("key {key:.8} (name unknown)"),
        })
    }
}

impl User {
    /// Enrols this user under the name in an invitation. `bearer` signs with that invitation's ticket.
    pub async fn enrol(&self, name: &str, bearer: &User) -> Result<(), Error> {
        let op = Op::Enrol(OfferedKey::new(self.session.secret(), bearer.key()));
        bearer.submit(&bearer.prepare(invitation_key(name), op)?).await?.saved().map(drop)
    }

    /// The latest invitation for this name, which may have ended.
    pub async fn invitation(&self, name: &str) -> Result<Option<Invitation>, Error> {
        Ok(match self.record(invitation_key(name), Recency::Fresh).await? {
            Some(Record::Invitation(invitation)) => Some(*invitation),
            _ => None,
        })
    }

    /// The invitations that are [open](Invitation::is_open), sorted by name.
    pub async fn open_invitations(&self, recency: Recency) -> Result<Vec<Invitation>, Error> {
        let (records, _) =
            tokio::try_join!(self.roster(INVITATIONS, recency), self.client.read_layout(recency))?;
        let (now, appointment) = (keel_net::now(), self.client.directory().appointment());
        let mut open = Vec::from_iter(records.into_iter().filter_map(|record| match record {
            Record::Invitation(invitation) if invitation.is_open(now, appointment) => Some(*invitation),
            _ => None,
        }));
        open.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(open)
    }

    /// Looks up all of these keys. The result has an entry for each, even if its lookup failed.
    pub async fn identities(
        &self,
        keys: impl IntoIterator<Item = PublicKey>,
    ) -> BTreeMap<PublicKey, Identity> {
        let deadline = tokio::time::Instant::now() + NAME_PATIENCE;
        let identify = |key| async move {
            let found = tokio::time::timeout_at(deadline, self.identify(key)).await;
            let unknown = Identity { key, person: key, kind: IdentityKind::Unknown };
            (key, found.ok().and_then(Result::ok).unwrap_or(unknown))
        };
        stream::iter(BTreeSet::from_iter(keys))
            .map(identify)
            .buffer_unordered(LOOKUPS_AT_ONCE)
            .collect()
            .await
    }

    /// Projects must keep working while the catalog has no quorum. So if no fresh answer comes soon, a copy will do
    /// that has all that this user has seen, which includes any group that the user has named.
    pub(super) async fn is_any_a_group(&self, keys: Vec<PublicKey>) -> Result<bool, Error> {
        let is_group = |Identity { key, kind, .. }| async move {
            Ok(match kind {
                IdentityKind::Unknown => {
                    self.record(group_key(&key), Recency::NEVER_BACKWARD).await?.is_some()
                }
                kind => matches!(kind, IdentityKind::Group { .. }),
            })
        };
        let identities = stream::iter(self.identities(keys).await.into_values());
        identities.map(is_group).buffer_unordered(LOOKUPS_AT_ONCE).try_any(std::future::ready).await
    }

    /// Any copy of the catalog can prove a name. Only a fresh read can prove that a key has no name.
    pub(super) async fn identify(&self, key: PublicKey) -> Result<Identity, Error> {
        for recency in [Recency::NEVER_BACKWARD, Recency::Fresh] {
            let (user, group, device) = tokio::try_join!(
                self.record(user_key(&key), recency),
                self.record(group_key(&key), recency),
                self.device(key, recency)
            )?;
            let person = device.map_or(key, |device| device.person());
            let user = match user {
                None if person != key => self.record(user_key(&person), Recency::NEVER_BACKWARD).await?,
                user => user,
            };
            let kind = match (user, group) {
                // The administrators can publish a user's record for any key, and that must not hide a group.
                (_, Some(Record::Group(group))) => IdentityKind::Group { name: group.name },
                (Some(Record::User(user)), _) => {
                    IdentityKind::User { name: user.name, revoked: user.revoked }
                }
                _ => continue,
            };
            return Ok(Identity { key, person, kind });
        }
        Ok(Identity { key, person: key, kind: IdentityKind::NotEnrolled })
    }

    /// Everyone who has a right in the project, or holds its key: owners first, and then by name.
    pub async fn access(&self, project: ProjectId, recency: Recency) -> Result<Vec<Access>, Error> {
        let first = Key::new(project, "");
        let (rings, grants) =
            tokio::try_join!(self.members(project, recency), self.grants_at(&first, recency))?;
        let holders =
            if project.is_private() { self.key_holders(project).await?.holders } else { BTreeMap::new() };
        let keys = Vec::from_iter(rings.iter().flat_map(BTreeMap::keys).chain(holders.keys()).copied());
        let identities = self.identities(keys).await;
        let access = |who: Identity| {
            let rights = BTreeSet::from_iter(rings.iter().map(|ring| ring.get(&who.key).copied()));
            let role = holders.get(&who.key).map(|holder| holder.role);
            let grants = grants.iter().filter(|(key, _)| *key == who.key).map(|(_, it)| it.clone()).collect();
            Access { who, right: rights.last().copied().flatten(), role, grants, in_step: rights.len() == 1 }
        };
        let mut all = Vec::from_iter(identities.into_values().map(access));
        all.sort_by_cached_key(|access| (std::cmp::Reverse(access.right), access.who.name()));
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hostile_name_is_shown_short_and_visible_and_with_its_key() {
        let shown = |name: &str| {
            let kind = IdentityKind::User { name: name.into(), revoked: false };
            Identity { key: PublicKey([0xab; 32]), person: PublicKey([0xab; 32]), kind }.to_string()
        };
        assert_eq!(
            shown("Zoë\n\x1b[2J\u{202e}\u{200b}"),
            "Zoë\\n\\u{1b}[2J\\u{202e}\\u{200b} (key abababab)"
        );
        assert_eq!(shown(&"a".repeat(4000)), format!("{} (key abababab)", "a".repeat(SHOWN_LENGTH)));
    }
}
