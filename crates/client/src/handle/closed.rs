//! Closed projects, which a removal has left with their old versions: finding them, restoring them and erasing them
//! (rule W18).
//!
//! A project may be restored under another name. A client that still has the old one cached is then no longer denied. So
//! a ring confirms one record of the project, and not just that it exists.

use std::collections::BTreeSet;
use std::sync::Arc;

use keel_proof::catalog::{Project, Record, Restoration, project_key, removal_key, token_of_claim};
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::removal::{History, Settlement, Standing};
use keel_proof::{Found, Key, KeyRange, Ledger, Op, ProjectId, PublicKey, Query, Refusal, Right, Time};
use tokio::time::sleep;

use super::names::NAME_LEASE;
use super::removal::PROOF_ATTEMPTS;
use super::{Pick, User};
use crate::{Certified, Error, PrivacyError, Recency};

/// A closed project of which this user is a member.
#[derive(Clone, Debug)]
pub struct ClosedProject {
    /// Its last record under the name that was asked for.
    pub project: Project,
    /// When it lost that name.
    pub removed: Time,
    /// Who gave it that name, by creating or restoring it.
    pub named_by: PublicKey,
    /// The user's right, once it is restored.
    pub right: Right,
    /// Summed over its rings.
    pub ledger: Ledger,
    /// Whether it has been restored under another name since, and was closed under that.
    pub was_renamed: bool,
}

impl User {
    /// The closed projects that have had this name, and of which this user is a member, the last first.
    pub async fn closed_projects(&self, name: &str) -> Result<Vec<ClosedProject>, Error> {
        let mut closed = Vec::new();
        for (project, named_by, removed) in self.former_records(name).await? {
            if let [first, rest @ ..] = &self.closed_parts(project.id).await?[..] {
                let ledger = first.ledger.plus(rest.iter().map(|part| &part.ledger));
                let was_renamed = self.was_closed_again(&project, first, removed).await?;
                closed.push(ClosedProject {
                    project,
                    removed,
                    named_by,
                    right: first.right,
                    ledger,
                    was_renamed,
                });
            }
        }
        Ok(closed)
    }

    /// The projects that have had this name and that the catalog has closed, whoever their members are, the last first.
    /// Each comes with the time at which it lost the name.
    pub async fn restorable_projects(&self, name: &str) -> Result<Vec<(Project, Time)>, Error> {
        let mut restorable = Vec::new();
        for (project, _, removed) in self.former_records(name).await? {
            if self.decision(project.id).await?.is_some_and(|(it, _)| it.is_committed() && !it.erases()) {
                restorable.push((project, removed));
            }
        }
        Ok(restorable)
    }

    /// The last record of each project that has lost this name, with who gave it the name, and when it lost it.
    async fn former_records(&self, name: &str) -> Result<Vec<(Project, PublicKey, Time)>, Error> {
        let (record, mut before, mut removed) = (project_key(name), None, None);
        let (mut seen, mut records) = (BTreeSet::new(), Vec::new());
        loop {
            let versions = self.history(&record, before, PAGE_ITEMS, Recency::Fresh).await?.value;
            for version in &versions {
                if let Some(Record::Project(project)) = Record::from_metadata(&version.metadata)
                    && project.check().is_ok()
                    && seen.insert(project.id)
                    && let Some(removed) = removed
                {
                    records.push((project, version.author, removed));
                }
                removed = Some(version.time);
            }
            before = versions.last().map(|oldest| oldest.number).filter(|number| number.count() > 1);
            if before.is_none() {
                return Ok(records);
            }
        }
    }

    /// Whether the claim that created this project had a call's token. The record of a restoration has none.
    pub async fn was_created_by_a_call(&self, project: &Project) -> Result<bool, Error> {
        let (record, mut before) = (project_key(project.first_name()), None);
        loop {
            let versions = self.history(&record, before, PAGE_ITEMS, Recency::Fresh).await?.value;
            let mut claims = versions.iter().map(|it| &it.metadata).filter(|it| token_of_claim(it).is_some());
            if claims.any(
                |it| matches!(Record::from_metadata(it), Some(Record::Project(it)) if it.id == project.id),
            ) {
                return Ok(true);
            }
            before = versions.last().map(|oldest| oldest.number).filter(|number| number.count() > 1);
            if before.is_none() {
                return Ok(false);
            }
        }
    }

    /// Whether the catalog has decided on the project again, since it lost this record at the time `removed`.
    async fn was_closed_again(
        &self,
        record: &Project,
        standing: &Standing,
        removed: Time,
    ) -> Result<bool, Error> {
        let first_attempt = record.restored.as_ref().map_or(0, |it| it.closed_in.saturating_add(1));
        let decision = self.stat(&removal_key(record.id), Pick::Latest, Recency::NEVER_BACKWARD).await?;
        Ok(standing.ledger.removal_attempt > first_attempt
            && decision.as_ref().is_some_and(|it| it.time != removed))
    }

    /// ⚠ Which of the closed projects of one name this user may mean by the name alone: the one that it has meant to her,
    /// and those that she gave it to. Being an owner counts for nothing, since anyone can make her one. If she has
    /// never used the name and there is just one, this is her first use of it.
    pub fn meant_among<'a>(&self, closed: &'a [ClosedProject]) -> Vec<&'a ClosedProject> {
        let is_meant = |ClosedProject { project, named_by, was_renamed, .. }: &&ClosedProject| {
            let is_bound = self.means(&project.name).map_or(closed.len() == 1, |bound| bound == project.id);
            !was_renamed && (is_bound || *named_by == self.key() || self.has_named(project))
        };
        closed.iter().filter(is_meant).collect()
    }

    /// Gives a closed project that this user owns the name `name`, which must be free. It comes back with its members,
    /// its settings and the versions that have not expired. If this is cut short, call [`Self::finish_restoration`].
    pub async fn restore_project(&self, closed: &ClosedProject, name: &str) -> Result<Project, Error> {
        let ClosedProject { project: old, removed, .. } = closed;
        let record = |closed_in| {
            let restored = Some(Restoration { first_name: old.first_name().into(), closed_in });
            Project { name: name.into(), restored, ..old.clone() }
        };
        record(0).check().map_err(Error::Invalid)?;
        // An earlier call's request may apply at any moment, even if its process was killed.
        let has_the_name = async || match self.client.look_up_project(name, Recency::Fresh).await? {
            Some(holder) if holder.id != old.id => Err(Error::NameTaken(name.into())),
            holder => Ok(holder.is_some()),
        };
        has_the_name().await?;
        if self.pinned_project(name).is_some_and(|pinned| pinned != old.id) {
            return Err(PrivacyError::NameChanged(name.into()).into());
        }
        if name != old.name {
            // Until then someone may take the old name for confirmed, and would save under it in this project.
            sleep((*removed + NAME_LEASE).since(keel_net::now()).min(NAME_LEASE)).await;
        }
        match self.settle(old.id, |closed_in| Some(record(closed_in))).await {
            Err(Error::Refused(Refusal::Overtaken)) if has_the_name().await? => {}
            settled => settled.map_err(Error::unfinished_if_unknown)?,
        }
        let restored = self.finish_restoration(&old.name, name).await.map_err(Error::unfinished)?;
        restored.filter(|it| it.id == old.id).ok_or(Error::Refused(Refusal::Overtaken))
    }

    /// Does all that follows the catalog's decision to restore a project, and returns the project. `None` unless this is
    /// the name of a restored project that this user owns. If someone else restored it, the name must not mean another
    /// project to this user. `old_name` is the name by which she asked for it.
    pub async fn finish_restoration(&self, old_name: &str, name: &str) -> Result<Option<Project>, Error> {
        let found = self.client.look_up_project(name, Recency::Fresh).await?;
        let Some(project) = found.filter(|project| project.restored.is_some()) else { return Ok(None) };
        let unpinned = self.unpinned();
        let record = self.stat(&project_key(name), Pick::Latest, Recency::Fresh).await?;
        let is_own_act = record.as_ref().is_some_and(|version| {
            version.author == self.key()
                && Record::from_metadata(&version.metadata) == Some(Record::Project(project.clone()))
        });
        let (rings, claim) = (KeyRange::of(project.id), self.fact(project_key(name), record));
        unpinned.import_removal(&rings).await?;
        if unpinned.right(project.id, Recency::Fresh).await? != Some(Right::Own) {
            return Ok(None);
        }
        // As for a new project of this name.
        unpinned.import(claim?, &rings).await?;
        Box::pin(unpinned.finish_earlier_removal(name)).await?;
        if project.id.is_private() && self.client.is_reused(name) {
            Box::pin(unpinned.finish_plain_removals(name)).await?;
            sleep(NAME_LEASE).await;
        }
        // ⚠ Only the catalog says who restored it, and which later names it has had. Its id vouches for the first.
        let is_meant = !project.id.is_private()
            || project.first_name() == old_name
            || self.pinned_project(old_name) == Some(project.id);
        if is_own_act && is_meant { self.take_back(&project) } else { self.bind(&project) }?;
        Ok(Some(project))
    }

    /// Erases a closed project that this user owns. It must have no live files.
    pub async fn erase_closed(&self, project: ProjectId) -> Result<(), Error> {
        let unpinned = self.unpinned();
        for part in unpinned.closed_parts(project).await? {
            let key = part.certificate.header.range.first_key(project);
            let left = unpinned.submit_once(&unpinned.prepare(key, Op::Freeze(History::Erase))?).await;
            left.map_err(Error::unfinished_if_unknown)?.saved()?;
        }
        self.settle(project, |_| None).await.map_err(Error::unfinished_if_unknown)?;
        unpinned.import_removal(&KeyRange::of(project)).await.map_err(Error::unfinished)?;
        // A ring that has restored and closed the project meanwhile has forgotten the leave to erase it.
        let left = unpinned.closed_parts(project).await.map_err(Error::unfinished)?;
        if left.is_empty() { Ok(()) } else { Err(Error::Refused(Refusal::Overtaken)) }
    }

    /// What the ring of this key shows this user of its project, even of a closed one.
    pub async fn standing(&self, key: &Key, recency: Recency) -> Result<Certified<Option<Standing>>, Error> {
        let (reading, provenance) =
            self.send(key, Query::Standing(key.clone(), self.key()), None, recency).await?;
        let Found::Standing(standing) = reading.found else { unreachable!("a standing was looked up") };
        Ok(provenance.with(standing))
    }

    /// What each ring that has closed the project shows this user, once all have the catalog's decision.
    async fn closed_parts(&self, project: ProjectId) -> Result<Vec<Certified<Standing>>, Error> {
        let (unpinned, mut parts) = (self.unpinned(), Vec::new());
        let Some((removal, fact)) = self.decision(project).await?.filter(|(it, _)| it.is_committed()) else {
            return Ok(parts);
        };
        let mut next = Some(Key::new(project, ""));
        while let Some(key) = next {
            let mut found = unpinned.standing(&key, Recency::Fresh).await?;
            if found.is_some_and(|it| !it.is_closed() || it.ledger.removal_attempt < removal.attempt) {
                // A ring that refuses the decision is not closed, and is left out.
                match unpinned.import(fact.clone(), &KeyRange { start: key.clone(), end: key.clone() }).await
                {
                    Err(Error::Refused(Refusal::Invalid)) => {}
                    imported => imported?,
                }
                found = unpinned.standing(&key, Recency::Fresh).await?;
            }
            next = found.next_part(project);
            let (standing, provenance) = found.split();
            parts.extend(standing.filter(Standing::is_closed).map(|standing| provenance.with(standing)));
        }
        Ok(parts)
    }

    /// Has the catalog restore the project under the record that `restores` makes, or else have it erased.
    async fn settle(
        &self,
        project: ProjectId,
        restores: impl Fn(u64) -> Option<Project>,
    ) -> Result<(), Error> {
        for _ in 0..PROOF_ATTEMPTS {
            let parts = self.closed_parts(project).await?;
            let first = parts.first().ok_or(Error::Refused(Refusal::Overtaken))?;
            let restores = first.closure.and_then(|closure| restores(closure.attempt));
            let op = Op::Settle(Box::new(Settlement {
                project,
                standing: first.certificate_and_proof(),
                restores,
            }));
            match self.submit_once(&self.prepare(removal_key(project), op)?).await?.saved() {
                Err(Error::Refused(Refusal::Outdated)) => {
                    self.announce(first.certificate.header.ring).await?
                }
                outcome => return outcome.map(drop),
            }
        }
        Err(Error::Refused(Refusal::Outdated))
    }

    /// This user, whose pins keep no request from a project that has lost its name. Nothing is saved with it.
    pub(super) fn unpinned(&self) -> Self {
        Self { private: Arc::default(), ..self.clone() }
    }
}
