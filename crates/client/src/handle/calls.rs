//! What an S3 gateway needs from a ring: calls, a project's versioning, and unfinished uploads.
//!
//! A call is an update with a token. Attempts that have the same token apply only once.

use std::sync::Arc;
use std::time::Duration;

use keel_proof::Time;
use keel_proof::call::{Action, CALL_RETENTION, Call, Effect};
use keel_proof::catalog::{Record, project_key, token_of_claim};
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::upload::{PartsPage, UploadId, UploadsPage};
use keel_proof::{Found, Hash, Invalid, Key, Op, Outcome, ProjectId, Query, Setting, Versioning};

use super::User;
use crate::{Certified, Error, Recency, SignedUpdate, Staged};

/// No ring remembers a call for this long.
const REMEMBERED: Duration = CALL_RETENTION.saturating_mul(2);

/// What a call did.
#[derive(Clone, Copy, Debug)]
pub struct Applied {
    pub effect: Effect,
    /// Whether an earlier attempt had already applied the call.
    pub is_repeat: bool,
}

impl User {
    /// Signs and submits one attempt of a call. `staged` is the content that its action names, if any.
    /// A conflict and a refusal are errors. After any error, another attempt with the same token is safe.
    pub async fn call(
        &self,
        key: &Key,
        call: Call,
        staged: Option<Staged>,
    ) -> Result<Certified<Applied>, Error> {
        let call = self.seal_call(key, call, staged.as_ref().map(Staged::roots)).await?;
        let (key, op) = (key.clone(), Op::Call(Box::new(call)));
        let signed_update = match staged {
            Some(staged) => self.sign_staged(key, op, staged)?,
            None => self.prepare(key, op)?,
        };
        applied(self.submit(&signed_update).await?)
    }

    /// The effect that an earlier attempt of a call had on this file, in a project that has since given up its name
    /// to this key's project.
    pub async fn effect_under_same_name(&self, key: &Key, token: Hash) -> Result<Option<Effect>, Error> {
        let project = self.client.name_of(key.project).and_then(|name| self.client.known_project(&name));
        // A project's salt is the time of its creation. Calls in an older project need not wait for the catalog.
        let project = project.filter(|project| Time(project.salt) >= keel_net::now() - REMEMBERED);
        let Some(project) = project.filter(|project| self.client.is_reused(&project.name)) else {
            return Ok(None);
        };
        // Any copy of the catalog that shows this project has all the earlier ones, so it needs no quorum.
        let shown = self.record(project_key(&project.name), Recency::NEVER_BACKWARD).await?;
        let is_shown = matches!(shown, Some(Record::Project(it)) if it.id == project.id);
        let recency = if is_shown { Recency::NEVER_BACKWARD } else { Recency::Fresh };
        self.effect_in_removed_as_of(&project.name, &key.path, token, recency).await
    }

    /// Asks each project of this name that was removed lately for a call's effect. Its rings still remember that.
    pub async fn effect_in_removed(
        &self,
        name: &str,
        path: &str,
        token: Hash,
    ) -> Result<Option<Effect>, Error> {
        self.effect_in_removed_as_of(name, path, token, Recency::Fresh).await
    }

    async fn effect_in_removed_as_of(
        &self,
        name: &str,
        path: &str,
        token: Hash,
        recency: Recency,
    ) -> Result<Option<Effect>, Error> {
        if !self.client.is_reused(name) {
            return Ok(None);
        }
        // Nothing is saved, so the user's pins need not keep these requests from the removed projects.
        let unpinned = Self { private: Arc::default(), ..self.clone() };
        let (record, mut before, mut is_removed) = (project_key(name), None, false);
        loop {
            let versions = self.history(&record, before, PAGE_ITEMS, recency).await?.value;
            let Some(oldest) = versions.last() else { return Ok(None) };
            before = Some(oldest.number);
            for version in &versions {
                if let (true, Some(Record::Project(project))) =
                    (is_removed, Record::from_metadata(&version.metadata))
                {
                    // The call that created the project may have stopped before the ring heard of it.
                    if version.author == self.key() && token_of_claim(&version.metadata) == Some(token) {
                        return Ok(Some(Effect::Cancelled));
                    }
                    let asked =
                        unpinned.submit_bare(Key::new(project.id, path), token, Action::Recall).await?;
                    if let Outcome::Repeated(effect) = asked.value {
                        return Ok(Some(effect));
                    }
                }
                if version.time < keel_net::now() - REMEMBERED || version.number.count() == 1 {
                    return Ok(None);
                }
                is_removed = true;
            }
        }
    }

    /// Whether the call with this token is among the latest that claimed this name.
    pub async fn has_claimed(&self, name: &str, token: Hash) -> Result<bool, Error> {
        let versions = self.history(&project_key(name), None, PAGE_ITEMS, Recency::Fresh).await?.value;
        Ok(versions.iter().any(|it| it.author == self.key() && token_of_claim(&it.metadata) == Some(token)))
    }

    /// Whether the ring remembers this token. It answers even while the project is frozen.
    pub async fn is_used_up(&self, key: Key, token: Hash) -> Result<bool, Error> {
        Ok(matches!(self.submit_bare(key, token, Action::Recall).await?.value, Outcome::Repeated(_)))
    }

    /// Has the ring remember this token, even while the project is frozen.
    pub async fn use_up(&self, key: Key, token: Hash) -> Result<(), Error> {
        self.submit_use_up(&self.prepare_use_up(key, token)?).await.map(drop)
    }

    /// Signs the request of [`Self::use_up`], and sends nothing.
    pub fn prepare_use_up(&self, key: Key, token: Hash) -> Result<SignedUpdate, Error> {
        self.prepare_bare(key, token, Action::Cancel)
    }

    /// Returns whether another request had used the token up before this one. It may be called again, and says the same.
    pub async fn submit_use_up(&self, request: &SignedUpdate) -> Result<bool, Error> {
        match self.submit_once(request).await?.value {
            Outcome::Refused(refusal) => Err(Error::Refused(refusal)),
            outcome => Ok(matches!(outcome, Outcome::Repeated(_))),
        }
    }

    async fn submit_bare(&self, key: Key, token: Hash, action: Action) -> Result<Certified<Outcome>, Error> {
        self.submit_once(&self.prepare_bare(key, token, action)?).await
    }

    /// Signs a call that carries nothing to encrypt.
    fn prepare_bare(&self, key: Key, token: Hash, action: Action) -> Result<SignedUpdate, Error> {
        self.prepare(key, Op::Call(Box::new(Call { token: Some(token), alias: None, action })))
    }

    /// The versioning state in the ring that holds this key. Each change reaches the project's first ring first.
    pub async fn versioning_at(&self, key: &Key, recency: Recency) -> Result<Versioning, Error> {
        Ok(self.ledger_at(key, recency).await?.settings.versioning)
    }

    /// The versioning state of the whole project. If a change has reached only some rings, this waits for the
    /// others.
    pub async fn versioning(&self, project: ProjectId, recency: Recency) -> Result<Versioning, Error> {
        let (parts, right) = tokio::try_join!(self.ledgers(project, recency), self.right(project, recency))?;
        // An administrator can read the ledger of any project, even a removed one, so the right is checked too.
        right.ok_or(Error::Denied)?;
        let decided = parts[0].settings.versioning;
        if parts.iter().any(|part| part.settings.versioning != decided) {
            self.await_rings(project).await?;
        }
        Ok(decided)
    }

    /// As [`Self::configure`], for one attempt of a call.
    pub async fn configure_once(
        &self,
        project: ProjectId,
        change: Setting,
        token: Option<Hash>,
    ) -> Result<(), Error> {
        let call = Call { token, alias: None, action: Action::Configure(change) };
        let op = Op::Call(Box::new(self.seal_call(&Key::new(project, ""), call, None).await?));
        if applied(self.submit_change(project, op).await?)?.next_part(project).is_some() {
            self.await_rings(project).await.map_err(Error::unfinished)?;
        }
        Ok(())
    }

    /// One page of the parts of an unfinished upload. `None` if the file has no such upload.
    pub async fn parts(
        &self,
        key: &Key,
        upload: UploadId,
        from: u16,
        limit: u32,
        recency: Recency,
    ) -> Result<Option<PartsPage>, Error> {
        let query = Query::Parts { key: key.clone(), upload, from, limit };
        let (reading, _) = self.ask(key, query, None, recency).await?;
        let Found::Parts(mut page) = reading.found else { unreachable!("parts were looked up") };
        if let Some(PartsPage { upload, parts, .. }) = &mut page {
            self.open_upload(key.project, upload).await??;
            self.open_all(key, parts.iter_mut().collect()).await?;
        }
        Ok(page)
    }

    /// One page of the unfinished uploads of the files whose path starts with `prefix.path`.
    pub async fn uploads(
        &self,
        prefix: &Key,
        from: (String, UploadId),
        recency: Recency,
    ) -> Result<UploadsPage, Error> {
        let query = Query::Uploads { prefix: prefix.clone(), from };
        let key = query.key().unwrap_or_else(|| prefix.clone());
        let (reading, _) = self.ask(&key, query, None, recency).await?;
        let Found::Uploads(mut page) = reading.found else { unreachable!("uploads were looked up") };
        for (_, upload) in &mut page.uploads {
            _ = self.open_upload(prefix.project, upload).await?;
        }
        Ok(page)
    }
}

/// What a call did, or why it did nothing.
fn applied(outcome: Certified<Outcome>) -> Result<Certified<Applied>, Error> {
    let applied = match outcome.value {
        Outcome::Applied(effect) => Applied { effect, is_repeat: false },
        Outcome::Repeated(effect) => Applied { effect, is_repeat: true },
        _ => {
            return Err(outcome
                .saved()
                .err()
                .unwrap_or(Error::Invalid(Invalid::Malformed("a call ended in no effect"))));
        }
    };
    Ok(outcome.split().1.with(applied))
}
