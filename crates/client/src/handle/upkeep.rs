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
        let (mut key, mut earlier) = (Key::new(project, ""), Ledger::default());
        loop {
            let (reading, evidence) = self.ask(&key, Query::Ledger(key.clone()), None, recency).await?;
            let Found::Ledger(mut ledger) = reading.found else { unreachable!("a ledger was looked up") };
            ledger.add(&earlier);
            let Some(next) = evidence.next_part(project) else { return Ok(evidence.with(ledger)) };
            (key, earlier) = (next, ledger);
        }
    }

    pub async fn configure(
        &self,
        project: ProjectId,
        settings: Settings,
    ) -> Result<Certified<Outcome>, Error> {
        self.submit_to_project(project, Op::Configure(settings)).await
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
