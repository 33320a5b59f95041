//! A user's right in a project: the user's own grant, or the grant of a group that the user is in.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::reading::Entries;
use super::schema::{LOST_REMOVALS, MEMBERS_SINCE, MEMBERSHIPS, Part, WATERMARKS, section};
use super::{Changes, keys, long_values};
use crate::group::Membership;
use crate::map::MissingNode;
use crate::removal::Closure;
use crate::{Epoch, ProjectId, PublicKey, Right, VersionNumber};

/// The groups that a user is in or has left.
type Groups = BTreeMap<PublicKey, KnownMembership>;

/// The catalog's record of one membership, as a ring knows it.
#[derive(BorshSerialize, BorshDeserialize)]
struct KnownMembership {
    version: VersionNumber,
    /// The catalog's epoch that certified this version to the ring.
    shown_in: Epoch,
    is_member: bool,
}

/// The user's right in the project. Nobody has one while it is closed.
pub(super) fn right(
    map: &mut impl Entries,
    project: ProjectId,
    user: &PublicKey,
) -> Result<Option<Right>, MissingNode> {
    let right = right_while_open(map, project, user)?;
    let may_be_closed = right.is_some() && project != ProjectId::CATALOG;
    let is_closed = may_be_closed && closure(map, project)?.is_some_and(|closure| closure.owners.is_some());
    Ok(right.filter(|_| !is_closed))
}

pub(super) fn closure(map: &mut impl Entries, project: ProjectId) -> Result<Option<Closure>, MissingNode> {
    map.entry(&section(project, Part::Rights), &[])
}

/// A group gives at most the right to write. Otherwise the group's manager could take the project over. A recovery
/// key has no right at all here, so no read and no other operation needs to know of it (rule W25).
pub(super) fn right_while_open(
    map: &mut impl Entries,
    project: ProjectId,
    user: &PublicKey,
) -> Result<Option<Right>, MissingNode> {
    if project == ProjectId::CATALOG {
        return Ok(Some(Right::Read));
    }
    let Some(user) = keys::acts_as(map, project, user)? else { return Ok(None) };
    let grants = section(project, Part::Rights);
    let mut right = map.entry(&grants, &user.0)?;
    if right < Some(Right::Write) {
        for group in groups_of(map, &user)? {
            right = right.max(map.entry(&grants, &group.0)?.min(Some(Right::Write)));
        }
    }
    Ok(right.filter(|right| *right != Right::Recover))
}

/// The keys under which the project may have given this one something: her person's, and her groups'.
pub(super) fn names_of(
    map: &mut impl Entries,
    project: ProjectId,
    key: &PublicKey,
) -> Result<Vec<PublicKey>, MissingNode> {
    let Some(user) = keys::acts_as(map, project, key)? else { return Ok(Vec::new()) };
    Ok([vec![user], groups_of(map, &user)?].concat())
}

fn groups_of(map: &mut impl Entries, user: &PublicKey) -> Result<Vec<PublicKey>, MissingNode> {
    let mut groups: Groups = long_values::get(map, MEMBERSHIPS, &user.0)?.unwrap_or_default();
    let since = if groups.is_empty() { None } else { map.entry(WATERMARKS, MEMBERS_SINCE)? };
    groups.retain(|_, known| known.is_member && since <= Some(known.shown_in));
    Ok(groups.into_keys().collect())
}

impl Changes {
    /// As [`State::right`](super::State::right).
    pub fn right(&self, project: ProjectId, user: &PublicKey) -> Result<Option<Right>, MissingNode> {
        let look_up = || super::confirmed::usable_right(&mut &self.map, project, user);
        if self.map.has_written_watched() {
            look_up()
        } else {
            self.base.1.rights.get_or((project, *user), look_up)
        }
    }

    /// Ends every membership that the catalog has not shown the ring in this epoch or a later one.
    pub fn end_memberships_before(&mut self, epoch: Epoch) -> Result<(), MissingNode> {
        self.map.insert(WATERMARKS, MEMBERS_SINCE, &epoch)
    }

    /// Takes in this version of the catalog's record, unless the ring has seen a later one.
    ///
    /// A recovery of the catalog may lose versions, and use their numbers again. So what the catalog has decided in a
    /// later epoch than the ring last heard from counts whatever its number. Only an entry of the log says when it was
    /// decided. And a member stays one only as long as each later epoch that speaks of her says so.
    ///
    /// A removal that the catalog has lost still holds. It is noted, so that `keel status` can ask for it again.
    pub fn learn_membership(
        &mut self,
        news: Membership,
        version: VersionNumber,
        decided_in: Option<Epoch>,
        shown_in: Epoch,
    ) -> Result<(), MissingNode> {
        let mut groups: Groups =
            long_values::get(&mut &self.map, MEMBERSHIPS, &news.user.0)?.unwrap_or_default();
        let is_later = |known: &KnownMembership| {
            known.version < version
                || Some(known.shown_in) < decided_in
                || known.is_member && known.shown_in < shown_in
        };
        let pair = [news.group.0, news.user.0].concat();
        if let Some(known) = groups.get(&news.group).filter(|known| !is_later(known)) {
            return match decided_in {
                Some(_) if news.is_member && !known.is_member => self.map.insert(LOST_REMOVALS, &pair, &news),
                Some(_) => self.map.remove(LOST_REMOVALS, &pair),
                None => Ok(()),
            };
        }
        self.map.remove(LOST_REMOVALS, &pair)?;
        groups.insert(news.group, KnownMembership { version, shown_in, is_member: news.is_member });
        self.insert_long(MEMBERSHIPS, &news.user.0, &groups)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::Hash;
    use crate::map::MemoryNodes;
    use crate::state::State;

    #[test]
    fn a_user_may_be_in_more_groups_than_one_value_of_the_map_can_hold() {
        let mut changes = State::empty(Arc::new(MemoryNodes::default())).change();
        let (project, user) = (ProjectId(9), PublicKey([1; 32]));
        let groups = Vec::from_iter((0..1700).map(|number: u32| PublicKey(Hash::of("group", &number).0)));
        for group in groups.iter().copied() {
            let membership = Membership { group, user, is_member: true };
            changes.learn_membership(membership, VersionNumber(1), None, Epoch(0)).unwrap();
        }
        changes.set_grant(project, groups.iter().max().unwrap(), Some(Right::Read)).unwrap();
        assert_eq!(changes.finish().unwrap().right(project, &user), Ok(Some(Right::Read)));
    }
}
