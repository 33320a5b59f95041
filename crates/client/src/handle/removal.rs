//! Removing a project. Its rings and the catalog make the decisions, and the client carries proofs between them
//! (see [`keel_proof::removal`]).
//!
//! No step relies on this client's word, so the client may stop anywhere. Until the catalog commits the removal,
//! the project is intact, and the next writer who meets a frozen ring thaws it. Afterwards the project is gone.

use std::ops::RangeToInclusive;
use std::time::Duration;

use keel_proof::catalog::{Fact, Record, project_key, removal_key};
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::removal::{FreezeProof, History, Progress, Removal};
use keel_proof::{Hash, Key, KeyRange, Ledger, Op, Outcome, ProjectId, Query, Refusal};
use tokio::time::{Instant, sleep};

use super::{Pick, UPDATE_PATIENCE, User};
use crate::{Certified, Error, Recency};

/// How often a proof is tried. It is tried again only if the catalog did not know the ring's current epoch.
pub(super) const PROOF_ATTEMPTS: usize = 8;

/// The pause between two tries to freeze or thaw a ring.
const THAW_PAUSE: Duration = Duration::from_millis(500);

/// [`Op::Remove`] or [`Op::Close`].
type Commit = fn(Box<FreezeProof>) -> Op;

/// The token that marks a removal's call as one whose caller was told that it failed.
fn given_up(token: Hash) -> Hash {
    Hash::of("keel/removal/given-up/1", &token)
}

impl User {
    /// Removes a project that this user owns, and frees its name. After an error
    /// other than an outage, the project is as it was. With [`History::Keep`], [`Self::restore_project`] undoes it.
    pub async fn remove_project(&self, name: &str, history: History) -> Result<(), Error> {
        self.remove_project_if(name, history, async { Ok(()) }).await
    }

    /// As [`Self::remove_project`], for a caller with a condition of its own. `check` runs while every ring is
    /// frozen, so what it reads still holds if the removal commits.
    pub async fn remove_project_if<E: From<Error>>(
        &self,
        name: &str,
        history: History,
        check: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        self.remove_project_once(name, history, None, check).await
    }

    /// As [`Self::remove_project_if`], for one attempt of a call. Attempts with the same token remove at most one
    /// project between them, even if the name is used again meanwhile.
    pub async fn remove_project_once<E: From<Error>>(
        &self,
        name: &str,
        history: History,
        token: Option<Hash>,
        check: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let found = self.client.look_up_project(name, Recency::Fresh).await?;
        if found.is_none() {
            self.finish_earlier_removal(name).await?;
        }
        if let Some(token) = token {
            if self.effect_in_removed(name, "", token).await?.is_some() {
                return Ok(());
            }
            if self.effect_in_removed(name, "", given_up(token)).await?.is_some() {
                return Err(Error::Refused(Refusal::Cancelled).into());
            }
        }
        let project = found.ok_or_else(|| Error::no_project(name))?;
        self.bind(&project)?;
        let rings = KeyRange::of(project.id);
        // Some rings may not have heard that an earlier attempt was cancelled.
        let removal = self.import_removal(&rings).await.map_err(Error::unfinished_if_unknown)?;
        let commit = async {
            let decide =
                self.freeze_for(name, &rings, history).await.map_err(Error::unfinished_if_unknown)?;
            check.await?;
            if let Some(token) = token {
                let key = Key::new(project.id, "");
                self.use_up(key.clone(), token).await.map_err(Error::unfinished_if_unknown)?;
                if self.is_used_up(key, given_up(token)).await? {
                    return Err(Error::Refused(Refusal::Cancelled).into());
                }
            }
            Result::<(), E>::Ok(
                self.commit_removal(name, &removal, decide).await.map_err(Error::unfinished_if_unknown)?,
            )
        };
        let decided = match commit.await {
            Ok(()) => self.import_removal(&rings).await.map_err(Error::unfinished)?,
            // A commit that went unanswered may have applied, and then the cancellation comes too late.
            Err(error) => {
                self.cancel_removal(&rings).await.ok().filter(Removal::is_committed).ok_or(error)?
            }
        };
        if history.is_erased() && decided.progress == Progress::Closed {
            // Another owner's removal came first, and kept the versions.
            Box::pin(self.erase_closed(project.id)).await?;
        }
        // This only updates the client's cache of names.
        _ = self.client.look_up_project(name, Recency::NEVER_BACKWARD).await;
        Ok(())
    }

    /// Makes sure that no attempt with this token removes the project from now on. Returns whether one has removed
    /// it already.
    ///
    /// An attempt freezes the project, uses up its token, and then looks for the mark. So it either finds the mark,
    /// or has its freeze cancelled here.
    pub async fn give_up_removal(&self, name: &str, token: Hash) -> Result<bool, Error> {
        let Some(project) = self.client.known_project(name) else { return Ok(false) };
        let key = Key::new(project.id, "");
        match self.use_up(key.clone(), given_up(token)).await {
            Ok(()) | Err(Error::Refused(Refusal::NoProject)) => {}
            // No attempt of this user's can succeed.
            Err(Error::Refused(_)) => return Ok(false),
            Err(error) => return Err(error),
        }
        // An attempt that has not used up its token yet is not past its check either.
        if !self.is_used_up(key, token).await? {
            return Ok(false);
        }
        Ok(self.cancel_removal(&KeyRange::of(project.id)).await?.is_committed())
    }

    /// Fresh evidence of this user's own right in a project, for a [`FreezeProof`].
    pub async fn prove_right(&self, project: ProjectId) -> Result<Certified<()>, Error> {
        let query = Query::Right(project, self.key());
        Ok(self.ask(&Key::new(project, ""), query, None, Recency::Fresh).await?.1)
    }

    /// Ends the freeze of the ring that holds this key: the project is kept, unless it has been removed already.
    /// That takes several reads and requests, any of which may fail for a moment, so it is tried for as long as an
    /// update is.
    pub(super) async fn thaw(&self, key: &Key) -> Result<(), Error> {
        let ring = KeyRange { start: key.clone(), end: key.clone() };
        let until = Instant::now() + self.patience.unwrap_or(UPDATE_PATIENCE);
        loop {
            match self.cancel_removal(&ring).await {
                Err(_) if Instant::now() + THAW_PAUSE < until => sleep(THAW_PAUSE).await,
                ended => return ended.map(drop),
            }
        }
    }

    /// Freezes every ring, and returns the operation that commits. A project with no old version is never closed, since
    /// there would be nothing to restore.
    async fn freeze_for(&self, name: &str, rings: &KeyRange, history: History) -> Result<Commit, Error> {
        if history != History::Keep {
            return self.freeze(name, rings, history).await.map(|()| Op::Remove as Commit);
        }
        match self.freeze(name, rings, History::MustBeEmpty).await {
            Err(Error::Refused(Refusal::HasHistory)) => {
                self.freeze(name, rings, History::Keep).await.map(|()| Op::Close as Commit)
            }
            frozen => frozen.map(|()| Op::Remove as Commit),
        }
    }

    async fn freeze(&self, name: &str, rings: &KeyRange, history: History) -> Result<(), Error> {
        let mut frozen = self.submit_across(rings, Op::Freeze(history)).await?;
        if frozen.value == Outcome::Refused(Refusal::NoProject) {
            // The project's creation was cut short.
            self.import(self.prove(project_key(name), Recency::NEVER_BACKWARD).await?, rings).await?;
            frozen = self.submit_across(rings, Op::Freeze(history)).await?;
        }
        let until = Instant::now() + self.patience.unwrap_or(UPDATE_PATIENCE);
        while frozen.value == Outcome::Refused(Refusal::Shedding) && Instant::now() < until {
            sleep(THAW_PAUSE).await;
            frozen = self.submit_across(rings, Op::Freeze(history)).await?;
        }
        frozen.saved().map(drop)
    }

    /// Shows the catalog that every ring is frozen for this attempt. A freeze for a later attempt does not count,
    /// since it is someone else's and may not have passed the caller's check.
    async fn commit_removal(
        &self,
        name: &str,
        &Removal { project, attempt, .. }: &Removal,
        commit: Commit,
    ) -> Result<(), Error> {
        let mut next = Some(Key::new(project, ""));
        while let Some(key) = next {
            let shown = self.show_freeze(&key, ..=attempt, project_key(name), commit).await?;
            next = shown.ok_or(Error::Refused(Refusal::Cancelled))?.next_part(project);
        }
        Ok(())
    }

    /// Cancels the attempt for which the first of these rings is frozen, and tells them all what the catalog decided.
    async fn cancel_removal(&self, rings: &KeyRange) -> Result<Removal, Error> {
        let record = removal_key(rings.start.project);
        let cancelled = self.show_freeze(&rings.start, ..=u64::MAX, record, Op::CancelRemoval).await;
        let removal = self.import_removal(rings).await?;
        // Once any ring has closed or erased the project, no right can be proved and the cancellation fails. The decision can
        // still be read.
        if removal.is_committed() { Ok(removal) } else { cancelled.map(|_| removal) }
    }

    /// Proves to the catalog that the ring of `key` is frozen, and returns that ring's ledger. `None` unless the
    /// ring is frozen for one of these attempts.
    async fn show_freeze(
        &self,
        key: &Key,
        attempts: RangeToInclusive<u64>,
        record: Key,
        op: fn(Box<FreezeProof>) -> Op,
    ) -> Result<Option<Certified<Ledger>>, Error> {
        for _ in 0..PROOF_ATTEMPTS {
            let ledger = self.ledger_at(key, Recency::Fresh).await?;
            if !ledger.frozen || !attempts.contains(&ledger.removal_attempt) {
                return Ok(None);
            }
            let right = self.prove_right(key.project).await?;
            let proof = FreezeProof {
                project: key.project,
                ledger: ledger.certificate_and_proof(),
                right: right.certificate_and_proof(),
            };
            match self.submit_once(&self.prepare(record.clone(), op(Box::new(proof)))?).await?.saved() {
                Err(Error::Refused(Refusal::Outdated)) => {
                    self.announce(ledger.certificate.header.ring).await?;
                    self.announce(right.certificate.header.ring).await?;
                }
                outcome => return outcome.map(|_| Some(ledger)),
            }
        }
        Err(Error::Refused(Refusal::Outdated))
    }

    /// Brings the catalog's latest decision, if it has made one, into these rings of one project.
    pub(super) async fn import_removal(&self, rings: &KeyRange) -> Result<Removal, Error> {
        let Some((removal, fact)) = self.decision(rings.start.project).await? else {
            return Ok(Removal::begin(rings.start.project, 0));
        };
        self.import(fact, rings).await?;
        Ok(removal)
    }

    pub(super) async fn decision(&self, project: ProjectId) -> Result<Option<(Removal, Fact)>, Error> {
        let key = removal_key(project);
        let found = self.stat(&key, Pick::Latest, Recency::Fresh).await?;
        Ok(match found.as_ref().and_then(|version| Record::from_metadata(&version.metadata)) {
            Some(Record::Removal(removal)) => Some((removal, self.fact(key, found)?)),
            _ => None,
        })
    }

    /// Finishes removing the previous project of this name, in case its remover stopped before the rings had erased
    /// it. The name's latest version is that removal or a new project's claim, so the search starts one version
    /// earlier.
    pub(super) async fn finish_earlier_removal(&self, name: &str) -> Result<(), Error> {
        let versions = self.history(&project_key(name), None, 3, Recency::NEVER_BACKWARD).await?.value;
        if let Some(Record::Project(last)) =
            versions.iter().skip(1).find_map(|version| Record::from_metadata(&version.metadata))
        {
            self.import_removal(&KeyRange::of(last.id)).await?;
        }
        Ok(())
    }

    /// Finishes removing every plain project that has had this name. A project that came between may have been
    /// removed before its creation got that far, and a ring that still has an old one would confirm its name.
    pub(super) async fn finish_plain_removals(&self, name: &str) -> Result<(), Error> {
        let (record, mut before) = (project_key(name), None);
        loop {
            let versions = self.history(&record, before, PAGE_ITEMS, Recency::NEVER_BACKWARD).await?.value;
            for version in &versions {
                if let Some(Record::Project(project)) = Record::from_metadata(&version.metadata)
                    && !project.id.is_private()
                {
                    self.import_removal(&KeyRange::of(project.id)).await?;
                }
            }
            before = versions.last().map(|oldest| oldest.number).filter(|number| number.count() > 1);
            if before.is_none() {
                return Ok(());
            }
        }
    }
}
