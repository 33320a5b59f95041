//! A user's right in a project: the user's own grant, or the grant of a group that the user is in.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;

use super::Changes;
use super::schema::{MEMBERSHIPS, Part, REVOKED, section};
use crate::group::Membership;
use crate::map::{Editor, Fetch, MissingNode, Reader};
use crate::{ProjectId, PublicKey, Right, VersionNumber};

/// For each group that a user is in or has left: the version of the catalog's record, and whether the user is in.
type Groups = BTreeMap<PublicKey, (VersionNumber, bool)>;

/// Reading one entry, from a proof or from a batch's changes, so that both use the same [`right`].
pub(super) trait Entries {
    fn entry<T: BorshDeserialize>(&mut self, section: &[u8], key: &[u8]) -> Result<Option<T>, MissingNode>;
}

impl<F: Fetch> Entries for Reader<F> {
    fn entry<T: BorshDeserialize>(&mut self, section: &[u8], key: &[u8]) -> Result<Option<T>, MissingNode> {
        self.get(section, key)
    }
}

impl Entries for &Editor {
    fn entry<T: BorshDeserialize>(&mut self, section: &[u8], key: &[u8]) -> Result<Option<T>, MissingNode> {
        self.get(section, key)
    }
}

/// The user's right in the project. A group gives at most the right to write. Otherwise the group's manager could
/// take the project over.
pub(super) fn right(
    map: &mut impl Entries,
    project: ProjectId,
    user: &PublicKey,
) -> Result<Option<Right>, MissingNode> {
    if project == ProjectId::CATALOG {
        return Ok(Some(Right::Read));
    }
    if map.entry::<()>(REVOKED, &user.0)?.is_some() {
        return Ok(None);
    }
    let grants = section(project, Part::Rights);
    let mut right = map.entry(&grants, &user.0)?;
    if right < Some(Right::Write) {
        let groups: Groups = map.entry(MEMBERSHIPS, &user.0)?.unwrap_or_default();
        for (group, _) in groups.iter().filter(|(_, (_, is_member))| *is_member) {
            right = right.max(map.entry(&grants, &group.0)?.min(Some(Right::Write)));
        }
    }
    Ok(right)
}

impl Changes {
    /// The user's right in the project. `None` if the user has no right or is revoked, or if there is no such
    /// project.
    pub fn right(&self, project: ProjectId, user: &PublicKey) -> Result<Option<Right>, MissingNode> {
        right(&mut &self.map, project, user)
    }

    /// Takes in this version of the catalog's record, unless the ring has seen a later version.
    pub fn learn_membership(&mut self, news: Membership, version: VersionNumber) -> Result<(), MissingNode> {
        let mut groups: Groups = self.map.get(MEMBERSHIPS, &news.user.0)?.unwrap_or_default();
        if groups.get(&news.group).is_some_and(|(known, _)| *known >= version) {
            return Ok(());
        }
        groups.insert(news.group, (version, news.is_member));
        self.map.insert(MEMBERSHIPS, &news.user.0, &groups)
    }
}
