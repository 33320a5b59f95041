//! Calls: operations that stay idempotent when a client retries with a new request, as an S3 client does through a
//! gateway.
//!
//! All attempts that carry the same token have at most one effect between them, whoever sends them and in whatever
//! order. A conflict or a refusal does not count as an effect, so a later attempt is executed afresh.

use keel_proof::call::{Action, Call, Effect};
use keel_proof::{Hash, Outcome, Refusal, Request, RequestId, Right, Versioning};

use crate::execution::{Execution, Step, Stop, require};
use crate::write::Write;

impl Execution {
    pub(crate) fn call(&mut self, id: RequestId, request: &Request, call: &Call) -> Step<Outcome> {
        match (self.authorize(request, Right::Write), &call.action) {
            // Neither changes the project. They let a retry find out that its call ended in a project which has
            // been removed since, so that it does not apply again in the next project of that name.
            (Err(Stop::Refused(Refusal::Frozen)), Action::Recall | Action::Cancel)
            | (Err(Stop::Refused(Refusal::NoProject)), Action::Recall) => {}
            (authorized, _) => authorized?,
        }
        // The stored name includes the author and the file, so nobody can use up another user's token.
        let name = |token: Hash| Hash::of("keel/call/1", &(request.author, &request.key, token));
        let (token, alias) = (call.token.map(name), call.alias.map(name));
        for name in alias.iter().chain(&token) {
            if let Some(effect) = self.state.effect(name, self.steady_time())? {
                return Ok(Outcome::Repeated(effect));
            }
        }
        let outcome = self.act(id, request, &call.action)?;
        if let Outcome::Applied(effect) = outcome {
            for name in token.iter().chain(&alias.filter(|_| effect != Effect::Cancelled)) {
                self.state.set_effect(name, self.steady_time(), effect)?;
            }
        }
        Ok(outcome)
    }

    fn act(&mut self, id: RequestId, request: &Request, action: &Action) -> Step<Outcome> {
        let effect = match action {
            Action::Save { condition, content, metadata, completes } => {
                let write = Write { completes: *completes, ..Write::save(*condition, *content, metadata) };
                return self.write_for_call(id, request, write);
            }
            Action::CompleteFromPart { condition, content, metadata, upload, number, saved_by } => {
                let part = self.state.part(&request.key, *upload, *number)?;
                require(part.is_some_and(|part| part.request == *saved_by), Refusal::Outdated)?;
                let write = Write { completes: Some(*upload), ..Write::save(*condition, *content, metadata) };
                return self.write_for_call(id, request, write);
            }
            Action::Delete { condition } => {
                let even_if_absent =
                    self.ledger(request.key.project)?.settings.versioning != Versioning::Never;
                return self.write_for_call(
                    id,
                    request,
                    Write { even_if_absent, ..Write::delete(*condition) },
                );
            }
            Action::DeleteUnversioned { condition } => {
                let versioning = self.ledger(request.key.project)?.settings.versioning;
                require(versioning == Versioning::Never, Refusal::Outdated)?;
                return self.write_for_call(id, request, Write::delete(*condition));
            }
            Action::Erase(number) => match self.erase(request, *number)? {
                Some(erased) => Effect::Erased { was_delete: erased.content.is_none() },
                None => Effect::Nothing,
            },
            Action::RollBack { latest, to } => return self.roll_back(id, request, *latest, *to),
            Action::BeginUpload { metadata } => {
                Effect::UploadBegun(self.begin_upload(id, request, metadata)?)
            }
            Action::SavePart { upload, number, content, metadata } => {
                self.save_part(id, request, *upload, *number, *content, metadata)?;
                Effect::PartSaved(self.time)
            }
            Action::AbortUpload(upload) => {
                self.abort_upload(request, *upload)?;
                Effect::UploadAborted
            }
            Action::Configure(setting) => {
                self.configure(request, &[*setting], None)?;
                Effect::Configured
            }
            Action::Recall => return Err(Refusal::Outdated.into()),
            Action::Cancel => Effect::Cancelled,
        };
        Ok(Outcome::Applied(effect))
    }

    fn write_for_call(&mut self, id: RequestId, request: &Request, write: Write) -> Step<Outcome> {
        let versioning = self.ledger(request.key.project)?.settings.versioning;
        Ok(match self.write(id, request, write)? {
            Outcome::Saved(number) => {
                Outcome::Applied(Effect::Version { number, versioning, time: self.time })
            }
            Outcome::Absent(_) => Outcome::Applied(Effect::Nothing),
            outcome => outcome,
        })
    }
}
