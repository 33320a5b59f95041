//! Applying an SDK's call once, however often it is sent and through whichever gateways.
//!
//! The attempts of a call share a token, made from the SDK's id for it. The ring applies the first attempt that
//! reaches it, and gives the others that one's effect. So the gateway remembers nothing.

use http::HeaderMap;
use keel_client::{Applied, Error, Staged};
use keel_proof::call::{Action, Call, Effect};
use keel_proof::{Hash, Key};
use s3s::s3_error;

use super::Bucket;
use crate::failure::{Failure, Result};

/// One of the times that a call is sent.
#[derive(Clone, Copy)]
pub struct Attempt {
    /// The same each time, if the SDK gives us the means.
    pub token: Option<Hash>,
    /// The same for other calls too, which get this one's answer if it succeeds.
    alias: Option<Hash>,
    /// Whether another attempt with this token may have been sent.
    pub is_retry: bool,
}

impl Attempt {
    /// `what` tells the call from any other that a careless SDK gives the same id.
    pub fn of(headers: &HeaderMap, what: &str) -> Self {
        let text = |name| headers.get(name).and_then(|value| value.to_str().ok());
        let is_first =
            text("amz-sdk-request").is_some_and(|it| it.split(';').any(|it| it.trim() == "attempt=1"));
        let token = text("amz-sdk-invocation-id").map(|id| Hash::of("keel/s3/call/1", &(id, what)));
        Self { token, alias: None, is_retry: token.is_some() && !is_first }
    }

    /// Once an upload is complete, every request to complete it with the same parts gets the same answer.
    pub fn to_complete(headers: &HeaderMap, upload: &str, etag: &str) -> Self {
        let alias = Some(Hash::of("keel/s3/completion/1", &(upload, etag)));
        Self { alias, ..Self::of(headers, &format!("complete {upload} {etag}")) }
    }
}

/// For an effect that the action does not have. That is a cancellation, by another attempt that failed.
pub(super) fn cancelled() -> Failure {
    s3_error!(OperationAborted, "another attempt of this call failed, so it will not apply").into()
}

impl Bucket<'_> {
    pub(super) async fn call(
        &self,
        key: &Key,
        attempt: Attempt,
        action: Action,
        staged: Option<Staged>,
    ) -> Result<Applied, Error> {
        Ok(self
            .user
            .call(key, Call { token: attempt.token, alias: attempt.alias, action }, staged)
            .await?
            .value)
    }

    /// Runs an attempt that may fail before it reaches the ring. An earlier attempt's success may be the very
    /// cause, as when it made a condition false, so the ring is asked before the failure is reported.
    pub async fn once(
        &self,
        key: &Key,
        attempt: Attempt,
        work: impl Future<Output = Result<Applied>>,
    ) -> Result<Applied> {
        let (failure, action) = match work.await {
            // The failure is the call's last word, so no attempt that is still on its way may apply.
            Err(failure) if failure.is_final() && attempt.is_retry => (failure, Action::Cancel),
            Err(failure) if failure.is_final() && attempt.alias.is_some() => (failure, Action::Recall),
            result => return result,
        };
        match self.call(key, attempt, action, None).await {
            Ok(Applied { effect: Effect::Cancelled, .. }) | Err(Error::Refused(_)) => Err(failure),
            earlier => Ok(earlier?),
        }
    }
}
