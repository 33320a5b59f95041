//! Rule W24: opening a project to its members again, after a recovery that may have lost changes to them.

use std::collections::BTreeMap;

use keel_proof::catalog::group_key;
use keel_proof::guard::Moment;
use keel_proof::{Era, Found, Key, Op, ProjectId, PublicKey, Query, Refusal, Right};

use super::User;
use super::settings::{Grant, Members};
use super::snapshots::unless_a_ring_only_differs;
use crate::{Certified, Error, Identity, IdentityKind, LiveDevice, Recency, Role};

/// So many changes of rights fit in any request.
const GRANTS_AT_ONCE: usize = 1024;

/// The members of a project, for an owner to look at before she confirms them.
#[derive(Clone, Debug)]
pub struct MemberList {
    project: ProjectId,
    /// Each has the least right that any of the project's rings, or its keyring, gives her.
    pub members: Vec<(Identity, Right)>,
    /// Who is in each of the groups among them.
    pub groups: BTreeMap<PublicKey, Vec<Identity>>,
    /// In a plain project, the devices of each member who has added any. The recovery may have lost the end of one.
    pub devices: BTreeMap<PublicKey, Vec<LiveDevice>>,
    /// Whoever has been revoked, has a right in some of the rings only, or holds the key and has no right. Each comes with
    /// her role in a private project's keyring.
    pub dropped: Vec<(Identity, Option<Role>)>,
    /// What makes every ring's list this one. It only lowers rights.
    changes: Vec<Grant>,
    /// The era of each ring, by its first path.
    eras: Vec<(String, Era)>,
    /// When the first ring was read.
    seen: Moment,
}

impl User {
    /// Whether the ring that holds this key lets the members of the key's project use their rights. Anyone may ask.
    pub async fn is_confirmed_at(&self, key: &Key, recency: Recency) -> Result<Certified<bool>, Error> {
        let (reading, provenance) = self.ask(key, Query::IsConfirmed(key.clone()), None, recency).await?;
        let Found::Holds(is_confirmed) = reading.found else { unreachable!("a confirmation was looked up") };
        Ok(provenance.with(is_confirmed))
    }

    /// Whether all of the project's rings do.
    pub async fn is_confirmed(&self, project: ProjectId, recency: Recency) -> Result<bool, Error> {
        let mut next = Some(Key::new(project, ""));
        while let Some(key) = next {
            let here = self.is_confirmed_at(&key, recency).await?;
            if !here.value {
                return Ok(false);
            }
            next = here.next_part(project);
        }
        Ok(true)
    }

    /// The list that [`Self::confirm_members`] would leave in a project that this user owns. A private one's lost entries
    /// are put back first.
    pub async fn members_to_confirm(&self, project: ProjectId) -> Result<MemberList, Error> {
        let holders = if project.is_private() {
            Box::pin(self.holders_with_lost_entries(project)).await?
        } else {
            BTreeMap::new()
        };
        let seen =
            Moment::of(&self.watermarks(&Key::new(project, ""), Recency::Fresh).await?.certificate.header);
        // A ring that is level with the first takes nothing more from the dropped history.
        self.await_level(project).await?;
        let (mut rings, mut eras) = (Vec::new(), Vec::new());
        let mut next = Some(Key::new(project, ""));
        while let Some(key) = next {
            let here = self.members_at(&key, Recency::Fresh).await?;
            if here.rights.get(&self.key_in(project)) != Some(&Right::Own) {
                return Err(Error::Refused(Refusal::Denied));
            }
            next = here.next_part(project);
            eras.push((key.path, here.certificate.header.era));
            rings.push(here.value);
        }
        eras.dedup_by_key(|(_, era)| *era);
        let keys = rings.iter().flat_map(|ring| ring.rights.keys()).chain(holders.keys()).copied();
        let mut list = MemberList {
            project,
            members: Vec::new(),
            groups: BTreeMap::new(),
            devices: BTreeMap::new(),
            dropped: Vec::new(),
            changes: Vec::new(),
            eras,
            seen,
        };
        for who in self.past_losses().identities(Vec::from_iter(keys)).await.into_values() {
            let role = holders.get(&who.key).map(|holder| holder.role);
            list.add(who, role, &rings);
        }
        for (who, _) in &list.members {
            if let Some(people) = self.people_in(who).await? {
                list.groups.insert(who.key, people);
            }
        }
        if !project.is_private() {
            let people = list.members.iter().map(|(who, _)| who).chain(list.groups.values().flatten());
            list.devices = self.past_losses().added_devices(people.map(|who| who.key).collect()).await?;
        }
        Ok(list)
    }

    /// Who can use this member's right, if it is a group. The recovery may have lost a removal from that too.
    async fn people_in(&self, member: &Identity) -> Result<Option<Vec<Identity>>, Error> {
        let user = self.past_losses();
        let is_group = match member.kind {
            IdentityKind::Group { .. } => true,
            IdentityKind::Unknown => {
                user.record(group_key(&member.key), Recency::NEVER_BACKWARD).await?.is_some()
            }
            IdentityKind::User { .. } | IdentityKind::NotEnrolled => false,
        };
        if !is_group {
            return Ok(None);
        }
        let memberships = user.memberships(Some(member.key), Recency::Fresh).await?;
        let keys = Vec::from_iter(memberships.iter().filter(|it| it.is_member).map(|it| it.user));
        Ok(Some(user.identities(keys).await.into_values().collect()))
    }

    /// Makes this the list in each of the project's rings, gives a private project a new key, and ends the wait.
    pub async fn confirm_members(&self, list: &MemberList) -> Result<(), Error> {
        let project = list.project;
        if project.is_private() {
            Box::pin(self.change_key_for(list)).await?;
        } else {
            for grants in list.changes.chunks(GRANTS_AT_ONCE) {
                let op = Op::Share { grants: grants.to_vec() }.guarded(list.seen);
                self.submit(&self.prepare(Key::new(project, ""), op)?).await?.saved()?;
            }
        }
        self.decide(project, Op::ConfirmMembers { eras: list.eras.clone() }).await?.saved()?;
        self.await_level(project).await.map_err(Error::unfinished)?;
        // A later ring may have been recovered again since it was read.
        if self.is_confirmed(project, Recency::Fresh).await? {
            Ok(())
        } else {
            Err(Error::Refused(Refusal::Overtaken))
        }
    }

    /// Whoever holds the key and is not on the list loses it. That goes for those whom the lost entries add, too.
    async fn change_key_for(&self, list: &MemberList) -> Result<(), Error> {
        let holders = self.holders_with_lost_entries(list.project).await?;
        let is_listed = |key: &PublicKey| list.members.iter().any(|(who, _)| who.key == *key);
        let mut changes =
            BTreeMap::from_iter(holders.keys().filter(|it| !is_listed(it)).map(|it| (*it, None)));
        for (key, right) in &list.changes {
            changes.insert(*key, right.filter(|_| holders.contains_key(key)));
        }
        self.change_key(list.project, Vec::from_iter(changes)).await.or_else(unless_a_ring_only_differs)
    }

    /// As [`Self::await_rings`]. The rings may differ, since the first may have lost changes.
    async fn await_level(&self, project: ProjectId) -> Result<(), Error> {
        match self.await_rings(project).await {
            Err(Error::RingDiffers(_)) => Ok(()),
            level => level,
        }
    }
}

impl MemberList {
    fn add(&mut self, who: Identity, role: Option<Role>, rings: &[Members]) {
        let rights = Vec::from_iter(rings.iter().map(|ring| ring.rights.get(&who.key).copied()));
        // ⚠ The catalog may not have answered, so its word alone would not do.
        let is_revoked = who.is_revoked() || rings.iter().any(|ring| ring.revoked.contains(&who.key));
        let least = match (rights.iter().copied().min().flatten(), role) {
            _ if is_revoked => None,
            // A restored entry shows a demotion that the rings have lost, though not whether she may still write.
            (Some(Right::Own), Some(Role::Member)) => Some(Right::Read),
            (least, _) => least,
        };
        if rights.iter().any(|right| *right != least) {
            self.changes.push((who.key, least));
        }
        match least {
            Some(right) => self.members.push((who, right)),
            None => self.dropped.push((who, role)),
        }
    }
}
