//! What an owner decides about a project: what it keeps, how much it may hold, and when it ends.

use keel_proof::catalog::{self, Record};
use keel_proof::{
    Condition, Found, Key, Ledger, Op, Outcome, ProjectId, Query, Refusal, Settings, VersionNumber,
};

use super::{Pick, User};
use crate::{Certified, Error, Recency};

impl User {
    /// A project's settings, and how much it holds in all its rings. The evidence is that of the last.
    pub async fn ledger(&self, project: ProjectId, recency: Recency) -> Result<Certified<Ledger>, Error> {
        let mut parts = self.ledgers(project, recency).await?;
        let mut whole = parts.pop().expect("a project is in some ring");
        parts.iter().for_each(|part| whole.value.add(part));
        Ok(whole)
    }

    /// One for each of the project's rings, in the order of their keys.
    pub async fn ledgers(
        &self,
        project: ProjectId,
        recency: Recency,
    ) -> Result<Vec<Certified<Ledger>>, Error> {
        let (mut next, mut parts) = (Some(Key::new(project, "")), Vec::new());
        while let Some(key) = next {
            let (reading, evidence) = self.ask(&key, Query::Ledger(key.clone()), None, recency).await?;
            let Found::Ledger(ledger) = reading.found else { unreachable!("a ledger was looked up") };
            next = evidence.next_part(project);
            parts.push(evidence.with(ledger));
        }
        Ok(parts)
    }

    /// A quota is divided among the project's rings: each gets what it holds, and an equal part of the rest.
    pub async fn configure(
        &self,
        project: ProjectId,
        settings: Settings,
    ) -> Result<Certified<Outcome>, Error> {
        let Some(quota) = settings.quota else {
            return self.submit_to_project(project, Op::Configure(settings)).await;
        };
        loop {
            let parts = self.ledgers(project, Recency::Fresh).await?;
            let held = Vec::from_iter(parts.iter().map(|part| part.bytes()));
            for (part, allowance) in parts.iter().zip(divide(quota, &held)) {
                let range = &part.certificate.head.range;
                let key = range.start.clone().max(Key::new(project, ""));
                let op = Op::Configure(Settings { reserved: quota - allowance, ..settings });
                let outcome = self.submit(&self.prepare(key, op)?).await?;
                let is_saved = matches!(outcome.value, Outcome::Saved(_));
                if !is_saved || outcome.next_part(project).is_none() {
                    return Ok(outcome);
                } else if outcome.next_part(project) != part.next_part(project) {
                    // It has split since it was read.
                    break;
                }
            }
        }
    }

    /// Removes one old version for good. The outcome is `Absent` if it was not kept.
    pub async fn erase(&self, key: &Key, version: VersionNumber) -> Result<Certified<Outcome>, Error> {
        self.submit(&self.prepare(key.clone(), Op::Erase(version))?).await
    }

    /// Ends a project that this user created and that has no live files, with all its old versions, and then
    /// frees its name. If it was cut short between the two, calling it again finishes the job.
    pub async fn remove_project(&self, name: &str) -> Result<(), Error> {
        let key = catalog::project_key(name);
        let found = self.stat(&key, Pick::Latest, Recency::Fresh).await?.value;
        let record = found.and_then(|found| Some((found.number, Record::from_metadata(&found.metadata)?)));
        let Some((number, Record::Project(project))) = record else { return Err(Error::no_project(name)) };
        if project.owner != self.key() {
            return Err(Error::Refused(Refusal::Denied));
        }
        // Or a project of several rings would be closed in those that come before its files.
        if self.ledger(project.id, Recency::Fresh).await.is_ok_and(|ledger| ledger.files > 0) {
            return Err(Error::Refused(Refusal::NotEmpty));
        }
        let closed = self.submit_to_project(project.id, Op::Close).await?;
        if closed.value != Outcome::Refused(Refusal::NoProject) {
            closed.saved()?;
        }
        self.delete(&key, Condition::Version(number)).await?.saved()?;
        self.client.look_up_project(name, Recency::NEVER_BACKWARD).await.map(drop)
    }
}

/// Parts that hold too much together are all cut down alike.
fn divide(quota: u64, held: &[u64]) -> impl Iterator<Item = u64> {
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
        let divide = |quota, held| Vec::from_iter(super::divide(quota, held));
        assert_eq!(divide(100, &[120]), [100]);
        assert_eq!(divide(100, &[0, 9, 50]), [13, 22, 63]);
        assert_eq!(divide(100, &[0, u64::MAX, u64::MAX]), [0, 50, 50]);
    }
}
