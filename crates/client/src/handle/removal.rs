//! Removing a project: carrying proofs between its rings and the catalog, which decide (see [`keel_proof::removal`]).
//!
//! No step rests on this client's word, so it may stop anywhere. Before the catalog commits, the project is whole,
//! and the next writer who meets a frozen ring thaws it. Afterwards the project is gone.

use keel_proof::catalog::{Record, project_key, removal_key};
use keel_proof::removal::{FreezeProof, History};
use keel_proof::{Key, KeyRange, Ledger, Op, Outcome, ProjectId, Query, Refusal};

use super::{Pick, User};
use crate::{Certified, Error, Recency};

/// A proof is made again only when its ring has begun a new epoch meanwhile.
const PROOF_ATTEMPTS: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Kept,
    Removed,
}

impl User {
    /// Removes a project that this user owns and that has no live files, and frees its name. After an error
    /// other than an outage, the project is as it was.
    pub async fn remove_project(&self, name: &str, history: History) -> Result<(), Error> {
        let Some(project) = self.client.look_up_project(name, Recency::Fresh).await? else {
            self.finish_earlier_removal(name).await?;
            return Err(Error::no_project(name));
        };
        let (project, rings) = (project.id, KeyRange::of(project.id));
        match self.freeze_and_commit(name, project, history).await {
            Ok(()) => _ = self.import_removal(&rings).await.map_err(Error::unfinished)?,
            // A commit that went unanswered may have applied, and then the cancellation comes too late.
            Err(error) if self.cancel_removal(&rings).await.ok() != Some(Fate::Removed) => {
                return Err(error.unfinished_if_unknown());
            }
            Err(_) => {}
        }
        self.client.look_up_project(name, Recency::NEVER_BACKWARD).await.map(drop)
    }

    /// Fresh evidence of this user's own right in a project, for a [`FreezeProof`].
    pub async fn prove_right(&self, project: ProjectId) -> Result<Certified<()>, Error> {
        let query = Query::Right(project, self.key());
        Ok(self.ask(&Key::new(project, ""), query, None, Recency::Fresh).await?.1)
    }

    /// Ends the freeze of the ring that holds this key: the project is kept, unless it has been removed already.
    pub(super) async fn thaw(&self, key: &Key) -> Result<(), Error> {
        let ring = KeyRange { start: key.clone(), end: key.clone() };
        self.cancel_removal(&ring).await.map(drop)
    }

    async fn freeze_and_commit(&self, name: &str, project: ProjectId, history: History) -> Result<(), Error> {
        let rings = KeyRange::of(project);
        // Some rings may not have heard that an earlier attempt was cancelled.
        self.import_removal(&rings).await?;
        let mut frozen = self.submit_across(&rings, Op::Freeze(history)).await?;
        if frozen.value == Outcome::Refused(Refusal::NoProject) {
            // The project's creation was cut short.
            self.import(self.prove(project_key(name), Recency::NEVER_BACKWARD).await?, &rings).await?;
            frozen = self.submit_across(&rings, Op::Freeze(history)).await?;
        }
        frozen.saved()?;
        let mut next = Some(rings.start);
        while let Some(key) = next {
            let shown = self.show_freeze(&key, project_key(name), Op::Remove).await?;
            next = shown.ok_or(Error::Refused(Refusal::Cancelled))?.next_part(project);
        }
        Ok(())
    }

    /// Cancels the attempt for which the first of these rings is frozen, and tells them all what the catalog decided.
    async fn cancel_removal(&self, rings: &KeyRange) -> Result<Fate, Error> {
        let record = removal_key(rings.start.project);
        let cancelled = self.show_freeze(&rings.start, record, Op::CancelRemoval).await;
        // Once any ring has erased the project, no right can be proved, but the decision can still be read.
        match self.import_removal(rings).await? {
            Fate::Kept => cancelled.map(|_| Fate::Kept),
            Fate::Removed => Ok(Fate::Removed),
        }
    }

    /// Proves to the catalog that the ring of `key` is frozen, and gives that ring's ledger. `None` if it is not frozen.
    async fn show_freeze(
        &self,
        key: &Key,
        record: Key,
        op: fn(Box<FreezeProof>) -> Op,
    ) -> Result<Option<Certified<Ledger>>, Error> {
        for _ in 0..PROOF_ATTEMPTS {
            let ledger = self.ledger_at(key, Recency::Fresh).await?;
            if !ledger.frozen {
                return Ok(None);
            }
            let right = self.prove_right(key.project).await?;
            let proof =
                FreezeProof { project: key.project, ledger: ledger.evidence(), right: right.evidence() };
            match self.submit_once(&self.prepare(record.clone(), op(Box::new(proof)))?).await?.saved() {
                Err(Error::Refused(Refusal::Outdated)) => {
                    self.announce(ledger.certificate.head.ring).await?;
                    self.announce(right.certificate.head.ring).await?;
                }
                outcome => return outcome.map(|_| Some(ledger)),
            }
        }
        Err(Error::Refused(Refusal::Outdated))
    }

    /// Brings the catalog's latest decision, if it has made one, into these rings of one project.
    async fn import_removal(&self, rings: &KeyRange) -> Result<Fate, Error> {
        let key = removal_key(rings.start.project);
        let found = self.stat(&key, Pick::Latest, Recency::Fresh).await?;
        let Some(Record::Removal(removal)) =
            found.as_ref().and_then(|it| Record::from_metadata(&it.metadata))
        else {
            return Ok(Fate::Kept);
        };
        self.import(self.fact(key, found), rings).await?;
        Ok(if removal.is_committed() { Fate::Removed } else { Fate::Kept })
    }

    /// If the name's last project was removed by a client that stopped before the rings had erased it.
    async fn finish_earlier_removal(&self, name: &str) -> Result<(), Error> {
        let versions = self.history(&project_key(name), None, 2, Recency::NEVER_BACKWARD).await?.value;
        if let Some(Record::Project(last)) =
            versions.get(1).and_then(|it| Record::from_metadata(&it.metadata))
        {
            self.import_removal(&KeyRange::of(last.id)).await?;
        }
        Ok(())
    }
}
