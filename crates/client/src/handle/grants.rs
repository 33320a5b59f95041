//! Rights that are limited to a folder, to adding files, or in time (rule W28).

use std::collections::BTreeSet;

use keel_proof::grant::{Grant, GrantChange};
use keel_proof::{Found, Invalid, Key, Op, Outcome, ProjectId, PublicKey, Query, Refusal, Right};

use super::{PlaceOfRight, User};
use crate::{Certified, Error, Recency};

impl User {
    /// As an owner, gives or takes away one grant, in all the project's rings.
    pub async fn grant(&self, project: ProjectId, change: GrantChange) -> Result<Certified<Outcome>, Error> {
        change.check().map_err(Error::Invalid)?;
        if project.is_private() {
            let why = "a private project has one key, so a right in it is for all its files, and has no end";
            return Err(Error::Invalid(Invalid::Malformed(why)));
        }
        let decided = self.decide(project, Op::Grant(Box::new(change.clone()))).await?;
        let mut made = Vec::new();
        // It has taken the place of her lasting right, which a recovery could bring back.
        if decided.value.is_applied() && change.folder.is_empty() {
            made.push((change.who, None));
        }
        let noted = self.note_rights(PlaceOfRight::Project(project), made, &decided.certificate.header).await;
        self.await_decision(project, &decided).await?;
        noted.map(|()| decided)
    }

    /// The grants in the ring that holds this key, each with its holder.
    pub async fn grants_at(&self, key: &Key, recency: Recency) -> Result<Vec<(PublicKey, Grant)>, Error> {
        let mut all = Vec::new();
        let mut page = Some(PublicKey([0; 32]));
        while let Some(from) = page {
            let (reading, _) = self.ask(key, Query::Grants { key: key.clone(), from }, None, recency).await?;
            let Found::Grants { grants, next } = reading.found else { unreachable!("grants were looked up") };
            all.extend(grants);
            page = next;
        }
        Ok(all)
    }

    /// The links that work in each ring in turn, read fresh.
    pub async fn links_in_all_rings(&self, project: ProjectId) -> Result<Vec<(PublicKey, Grant)>, Error> {
        let mut all = Vec::new();
        let mut next = Some(Key::new(project, ""));
        while let Some(key) = next {
            let mut makers = BTreeSet::new();
            for (holder, grant) in self.grants_at(&key, Recency::Fresh).await? {
                let works = grant.link.is_some()
                    && (makers.contains(&grant.by) || self.link_works(&key, holder).await?);
                if works {
                    makers.insert(grant.by);
                    all.push((holder, grant));
                }
            }
            next = self.members_at(&key, Recency::Fresh).await?.next_part(project);
        }
        Ok(all)
    }

    /// A ring keeps the links of a key that has been revoked or ended, though none of them works.
    pub async fn link_works(&self, key: &Key, link: PublicKey) -> Result<bool, Error> {
        Ok(!self.grants_usable_by(key, link, Recency::NEVER_BACKWARD).await?.is_empty())
    }

    /// The grants that this user may use in the ring that holds this key.
    pub async fn own_grants(&self, key: &Key, recency: Recency) -> Result<Vec<Grant>, Error> {
        self.grants_usable_by(key, self.key(), recency).await
    }

    /// The present era of each ring that has paths with this prefix, by a read that any guest may make.
    pub async fn fresh_eras_below(&self, prefix: &Key) -> Result<Vec<keel_proof::Era>, Error> {
        let mut next = Some(prefix.clone());
        while let Some(key) = next {
            self.own_grants(&key, Recency::Fresh).await?;
            next = self.client.next_ring(&key)?.filter(|next| next.path.starts_with(&prefix.path));
        }
        self.client.eras_below(prefix)
    }

    async fn grants_usable_by(
        &self,
        key: &Key,
        who: PublicKey,
        recency: Recency,
    ) -> Result<Vec<Grant>, Error> {
        let (reading, _) = self.ask(key, Query::GrantsOf(key.clone(), who), None, recency).await?;
        let Found::Grants { grants, .. } = reading.found else { unreachable!("grants were looked up") };
        Ok(grants.into_iter().map(|(_, grant)| grant).collect())
    }

    pub(super) async fn is_guest_at(&self, key: &Key) -> bool {
        let right = Box::pin(self.right_at(key, Recency::NEVER_BACKWARD)).await;
        right.is_ok_and(|right| right.is_some_and(Right::is_a_guests))
    }

    /// The highest right that any of the project's rings gives this member of her own, apart from grants.
    pub async fn lasting_right_of(&self, project: ProjectId, who: PublicKey) -> Result<Option<Right>, Error> {
        let mut highest = None;
        let mut next = Some(Key::new(project, ""));
        while let Some(key) = next {
            // In this order, a grant that ends in between is not taken for a lasting right.
            let grants = self.grants_at(&key, Recency::Fresh).await?;
            let members = self.members_at(&key, Recency::Fresh).await?;
            if !grants.iter().any(|(holder, grant)| *holder == who && grant.folder.is_empty()) {
                highest = highest.max(members.rights.get(&who).copied().filter(|right| !right.is_a_guests()));
            }
            next = members.next_part(project);
        }
        Ok(highest)
    }

    /// Why the user may not save this file, if a fresh read proves that. Otherwise its ring decides.
    pub(super) async fn refusal_to_write(&self, key: &Key) -> Result<Option<Refusal>, Error> {
        let right = self.right(key.project, Recency::Fresh).await?;
        if right.is_some_and(|it| it != Right::Own) && !self.is_confirmed_at(key, Recency::Fresh).await?.value
        {
            return Ok(Some(Refusal::Unconfirmed));
        }
        let may_be_allowed = match right {
            None => false,
            Some(Right::Write | Right::Own) => true,
            Some(_) => {
                let grants = self.own_grants(key, Recency::Fresh).await?;
                grants.iter().any(|grant| grant.lets_save() && grant.covers(&key.path))
            }
        };
        Ok(if may_be_allowed { None } else { Some(Refusal::Denied) })
    }
}
