//! What an S3 gateway needs from a ring: calls, a project's versioning, and unfinished uploads.
//!
//! A call is an update with a token. Attempts that have the same token apply only once.

use keel_proof::call::{Action, Call, Effect};
use keel_proof::upload::{PartsPage, UploadId, UploadsPage};
use keel_proof::{Found, Hash, Invalid, Key, Op, Outcome, ProjectId, Query, Setting, Versioning};

use super::User;
use crate::{Certified, Error, Recency, Staged};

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
        let call = self.seal_call(key.project, call, staged.as_ref().map(Staged::roots)).await?;
        let (key, op) = (key.clone(), Op::Call(Box::new(call)));
        let signed_update = match staged {
            Some(staged) => self.sign_staged(key, op, staged)?,
            None => self.prepare(key, op)?,
        };
        let outcome = self.submit(&signed_update).await?;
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
        if self.call(&Key::new(project, ""), call, None).await?.next_part(project).is_some() {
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
            self.open_all(key.project, parts.iter_mut().collect()).await?;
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
