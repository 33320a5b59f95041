//! A project's ledger of usage, its takeovers by the administrators, and erasing old versions.

use keel_proof::{Found, Key, Ledger, Op, Outcome, ProjectId, Query, Takeover, VersionNumber};

use super::User;
use crate::{Certified, Error, Recency};

impl User {
    /// A project's settings, and how much it holds in all its rings together. The evidence is from the last ring.
    pub async fn ledger(&self, project: ProjectId, recency: Recency) -> Result<Certified<Ledger>, Error> {
        let mut parts = self.ledgers(project, recency).await?;
        let mut whole = parts.pop().expect("a project is in some ring");
        whole.value = whole.value.plus(parts.iter().map(|part| &part.value));
        Ok(whole)
    }

    /// The ledger in each of the project's rings, in the order of their key ranges.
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
    pub async fn ledger_at(&self, key: &Key, recency: Recency) -> Result<Certified<Ledger>, Error> {
        let (reading, provenance) = self.ask(key, Query::Ledger(key.clone()), None, recency).await?;
        let Found::Ledger(ledger) = reading.found else { unreachable!("a ledger was looked up") };
        Ok(provenance.with(ledger))
    }

    /// Each time that the administrators gave the project an owner, in any of its rings, oldest first.
    pub async fn takeovers(&self, project: ProjectId, recency: Recency) -> Result<Vec<Takeover>, Error> {
        let (mut next, mut all) = (Some(Key::new(project, "")), Vec::<Takeover>::new());
        while let Some(key) = next {
            let (reading, provenance) = self.ask(&key, Query::Takeovers(key.clone()), None, recency).await?;
            let Found::Takeovers(mut here) = reading.found else { unreachable!("takeovers were looked up") };
            here.retain(|takeover| all.iter().all(|known| known.order != takeover.order));
            all.extend(here);
            next = provenance.next_part(project);
        }
        all.sort_by_key(|takeover| takeover.time);
        Ok(all)
    }

    /// Removes one old version for good. The outcome is `Absent` if it was not kept.
    pub async fn erase(&self, key: &Key, version: VersionNumber) -> Result<Certified<Outcome>, Error> {
        self.submit(&self.prepare(key.clone(), Op::Erase(version))?).await
    }
}
