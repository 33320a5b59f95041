//! Changing a project's settings and rights.
//!
//! One request to the project's first ring decides a change. If the project has split, the first ring's result is
//! then copied to each other ring, on condition that nothing else was copied there meanwhile. So concurrent changes
//! leave every ring with what the first ring decided last.

use std::collections::BTreeMap;

use keel_proof::{Found, Key, Op, Outcome, ProjectId, PublicKey, Query, Refusal, Right, Setting, Settings};

use super::User;
use crate::{Certified, Error, Recency, Role};

/// How often a copy is tried. It is tried again only if another change or a split came first.
const COPY_ATTEMPTS: usize = 32;

/// The outcome of a conditional change when another change came first.
pub(super) const OVERTAKEN: Outcome = Outcome::Refused(Refusal::Outdated);

pub(super) type Grant = (PublicKey, Option<Right>);

impl User {
    /// Changes these settings, and leaves the others as they are. With no changes, it only copies the first ring's
    /// settings to the project's other rings, and divides the quota among them again.
    pub async fn configure(
        &self,
        project: ProjectId,
        changes: Vec<Setting>,
    ) -> Result<Certified<Outcome>, Error> {
        let decided = self.decide(project, Op::Configure(changes)).await?;
        if decided.saved().is_ok() && decided.next_part(project).is_some() {
            self.copy_settings(project).await.map_err(Error::unfinished)?;
        }
        Ok(decided)
    }

    /// Sets users' rights in a project that this user owns. `None` takes a right away.
    ///
    /// In a private project this also shares the project's key, and taking a right away changes that key, which
    /// takes a few seconds. ⚠ In a private project, get each user's public key from that user, and not from the
    /// catalog.
    pub async fn share(&self, project: ProjectId, grants: Vec<Grant>) -> Result<Certified<Outcome>, Error> {
        if project.is_private() {
            return Box::pin(self.change_holders(project, &grants, Role::Owner)).await;
        }
        let decided = self.decide(project, Op::Share { grants: grants.clone() }).await?;
        self.copy_grants(project, &decided, &grants).await?;
        Ok(decided)
    }

    /// If the first ring has made these changes of rights, copies them to the project's other rings.
    pub(super) async fn copy_grants(
        &self,
        project: ProjectId,
        decided: &Certified<Outcome>,
        grants: &[Grant],
    ) -> Result<(), Error> {
        if decided.saved().is_err() {
            return Ok(());
        }
        let mut next = decided.next_part(project);
        while let Some(key) = next {
            next = self.copy_rights(&key, grants).await.map_err(Error::unfinished)?.next_part(project);
        }
        Ok(())
    }

    /// Who has which right, in each of the project's rings. The rings differ only while a change is under way, or
    /// after a change was interrupted.
    pub async fn members(
        &self,
        project: ProjectId,
        recency: Recency,
    ) -> Result<Vec<BTreeMap<PublicKey, Right>>, Error> {
        let (mut next_ring, mut rings) = (Some(Key::new(project, "")), Vec::new());
        while let Some(key) = next_ring.take() {
            let (here, provenance) = self.members_at(&key, recency).await?.split();
            next_ring = provenance.next_part(project);
            rings.push(here);
        }
        Ok(rings)
    }

    /// The grants in the ring that holds `key`. The evidence is that of the last page.
    async fn members_at(
        &self,
        key: &Key,
        recency: Recency,
    ) -> Result<Certified<BTreeMap<PublicKey, Right>>, Error> {
        let (mut from, mut grants) = (PublicKey([0; 32]), BTreeMap::new());
        loop {
            let (reading, provenance) =
                self.ask(key, Query::Members { key: key.clone(), from }, None, recency).await?;
            let Found::Members { members, next } = reading.found else {
                unreachable!("members were looked up")
            };
            grants.extend(members);
            match next {
                Some(next) => from = next,
                None => return Ok(provenance.with(grants)),
            }
        }
    }

    /// Submits a change to the project's first ring.
    pub(super) async fn decide(&self, project: ProjectId, op: Op) -> Result<Certified<Outcome>, Error> {
        self.submit(&self.prepare(Key::new(project, ""), op)?).await.map_err(Error::unfinished_if_unknown)
    }

    /// Copies the first ring's settings to every ring of the project, with a share of the quota for each.
    ///
    /// The first ring gets a copy too. That gives it its share, and confirms that its settings were still current
    /// after the other rings' revisions had been read.
    pub(super) async fn copy_settings(&self, project: ProjectId) -> Result<(), Error> {
        'attempts: for _ in 0..COPY_ATTEMPTS {
            let parts = self.ledgers(project, Recency::Fresh).await?;
            let (decided, held) = (parts[0].settings, Vec::from_iter(parts.iter().map(|part| part.bytes())));
            let quota = decided.quota.unwrap_or(0);
            for (part, allowance) in parts.iter().zip(divide_quota(quota, &held)) {
                let key = part.certificate.header.range.start.clone().max(Key::new(project, ""));
                let settings = Settings { reserved: quota - allowance, ..decided };
                let op = Op::CopySettings { revision: part.revision, settings };
                let copied = self.submit(&self.prepare(key, op)?).await?;
                let has_split = copied.next_part(project) != part.next_part(project);
                if copied.value == OVERTAKEN || has_split {
                    continue 'attempts;
                }
                copied.saved()?;
            }
            return Ok(());
        }
        Err(Error::Refused(Refusal::Outdated))
    }

    /// Gives the ring that holds `key` the grants that these users now have in the first ring. A right that a user
    /// has through a group is not copied, since it would outlast the membership.
    async fn copy_rights(&self, key: &Key, asked: &[Grant]) -> Result<Certified<Outcome>, Error> {
        // An owner who has just left the project may no longer read the first ring.
        let has_left = asked.contains(&(self.key(), None));
        for _ in 0..COPY_ATTEMPTS {
            let revision = self.ledger_at(key, Recency::Fresh).await?.revision;
            let grants = match self.members_at(&Key::new(key.project, ""), Recency::Fresh).await {
                Ok(first) => asked.iter().map(|(user, _)| (*user, first.get(user).copied())).collect(),
                Err(Error::Denied) if has_left => asked.to_vec(),
                Err(error) => return Err(error),
            };
            let copied =
                self.submit(&self.prepare(key.clone(), Op::CopyRights { revision, grants })?).await?;
            if copied.value != OVERTAKEN {
                return copied.saved().map(|_| copied);
            }
        }
        Err(Error::Refused(Refusal::Outdated))
    }
}

/// Divides a quota among rings that hold these numbers of bytes. Each ring gets what it holds, and an equal share
/// of the rest. If the rings already hold more than the quota, it is divided in proportion.
pub fn divide_quota(quota: u64, held: &[u64]) -> impl Iterator<Item = u64> {
    let total: u128 = held.iter().copied().map(u128::from).sum();
    held.iter().map(move |bytes| match u128::from(quota).checked_sub(total) {
        Some(room) => bytes + room as u64 / held.len() as u64,
        None => (u128::from(*bytes) * u128::from(quota) / total) as u64,
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_parts_of_a_quota_add_up_to_it_at_most() {
        let divide = |quota, held| Vec::from_iter(super::divide_quota(quota, held));
        assert_eq!(divide(100, &[120]), [100]);
        assert_eq!(divide(100, &[0, 9, 50]), [13, 22, 63]);
        assert_eq!(divide(100, &[0, u64::MAX, u64::MAX]), [0, 50, 50]);
    }
}
