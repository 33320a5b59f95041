//! What an owner decides about a project: what it keeps, how much it may hold, and when it ends.

use keel_proof::catalog::{self, Record};
use keel_proof::{Condition, Found, Key, Ledger, Op, Outcome, ProjectId, Query, Refusal, VersionNumber};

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
            let part = self.ledger_at(&key, recency).await?;
            next = part.next_part(project);
            parts.push(part);
        }
        Ok(parts)
    }

    /// The ledger of the project's part in the ring that holds this key.
    pub(super) async fn ledger_at(&self, key: &Key, recency: Recency) -> Result<Certified<Ledger>, Error> {
        let (reading, evidence) = self.ask(key, Query::Ledger(key.clone()), None, recency).await?;
        let Found::Ledger(ledger) = reading.found else { unreachable!("a ledger was looked up") };
        Ok(evidence.with(ledger))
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
