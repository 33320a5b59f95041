//! Applies an SDK's call once, however often it is sent and through whichever gateways.
//!
//! The attempts of a call share a token, made from the SDK's id for the call. The ring applies the first attempt
//! that reaches it, and answers the others with the first one's effect. Where two calls may have one id,
//! [`shared_ids`](super::shared_ids) tells them apart.

use std::collections::BTreeSet;

use http::HeaderMap;
use keel_client::{Applied, Error, Pick, Recency, Staged};
use keel_proof::call::{Action, Call, Effect};
use keel_proof::{Hash, Key};
use s3s::s3_error;

use super::shared_ids::unknown_call;
use super::{Bucket, STANDARD_HEADERS};
use crate::failure::{Failure, Result};

/// How the SDK that repeats its ids after a fork names itself in `User-Agent`. If any other's first attempt comes twice, a
/// proxy has sent it again.
const REPEATS_IDS: &str = "aws-sdk-cpp/";

/// One sending of an SDK's call. A retry is another attempt of the same call.
#[derive(Clone, Copy)]
pub struct Attempt {
    /// The same for every attempt of the call. `None` if the SDK sends no id for its calls.
    pub token: Option<Hash>,
    /// A second token that other calls share too. If this call succeeds, they get its answer.
    pub(super) alias: Option<Hash>,
    /// Whether another attempt with this token may have been sent.
    pub is_retry: bool,
    /// Whether the SDK may give this id to another call too, and numbers its attempts.
    may_share_id: bool,
    /// Whether a success that the ring remembers for this attempt may be another call's.
    pub(super) may_be_anothers: bool,
}

impl Attempt {
    /// `what` describes the call, and tells it apart from any other call to which an SDK gives the same id. An attempt
    /// that is to be applied comes from [`Bucket::attempt`], which tells equal calls apart too.
    pub fn of(headers: &HeaderMap, what: &str) -> Self {
        let text = |name| headers.get(name).and_then(|value| value.to_str().ok());
        let is_first =
            text("amz-sdk-request").is_some_and(|it| it.split(';').any(|it| it.trim() == "attempt=1"));
        let may_share_id = text("user-agent").is_some_and(|agent| agent.contains(REPEATS_IDS))
            && text("amz-sdk-request").is_some();
        let what = if may_share_id { &format!("{what} {:?}", labels_and_conditions(headers)) } else { what };
        let token = text("amz-sdk-invocation-id").map(|id| Hash::of("keel/s3/call/1", &(id, what)));
        let is_retry = token.is_some() && !is_first;
        Self { token, alias: None, is_retry, may_share_id, may_be_anothers: false }
    }

    /// Lets an earlier success answer this attempt. One that may be another call's does so only if it `stands`, so that
    /// applying this attempt would leave things as they are.
    pub async fn accept_earlier(&self, stands: impl Future<Output = Result<bool>>) -> Result<()> {
        if self.may_be_anothers && !Box::pin(stands).await? {
            return unknown_call();
        }
        Ok(())
    }

    pub(super) fn token_if_shareable(&self) -> Option<Hash> {
        self.token.filter(|_| self.may_share_id)
    }

    pub(super) fn random_token() -> Hash {
        Hash::of("keel/s3/call/1", &keel_http::new_secret())
    }

    /// The token for the claim of a new bucket's name. A call with no id gets one too, since a token is what marks a
    /// project as made by S3.
    pub fn token_of_claim(&self) -> Hash {
        self.token.unwrap_or_else(Self::random_token)
    }

    /// An attempt to complete an upload. Once the upload is complete, every request to complete it with the same
    /// parts gets the same answer.
    pub fn to_complete(headers: &HeaderMap, upload: &str, etag: &str) -> Self {
        let alias = Some(Hash::of("keel/s3/completion/1", &(upload, etag)));
        Self { alias, ..Self::of(headers, &format!("complete {upload} {etag}")) }
    }
}

fn labels_and_conditions(headers: &HeaderMap) -> BTreeSet<(&str, &[u8])> {
    let starts = ["if-", "x-amz-copy-source", "x-amz-if-", "x-amz-meta"];
    let all = headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
    all.filter(|(name, _)| {
        STANDARD_HEADERS.contains(name) || starts.iter().any(|start| name.starts_with(start))
    })
    .collect()
}

/// The error for a call whose effect is not its action's. That happens only if another attempt failed and
/// cancelled it.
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

    /// What the call did in a bucket of this name that has been removed since. Even a first attempt asks, since it
    /// may arrive after its retry.
    pub async fn applied_in_removed(&self, key: &Key, attempt: Attempt) -> Result<Option<Applied>> {
        let Some(token) = attempt.token else { return Ok(None) };
        let effect = self.user.effect_under_same_name(key, token).await?;
        Ok(effect.map(|effect| Applied { effect, is_repeat: true }))
    }

    /// Runs an attempt, which may fail before it reaches the ring.
    ///
    /// The cause of such a failure may be that an earlier attempt succeeded, and so made a condition false. So
    /// before a final failure is reported, the ring is asked for an earlier attempt's effect, which is then
    /// returned instead.
    pub async fn once(
        &self,
        key: &Key,
        attempt: Attempt,
        work: impl Future<Output = Result<Applied>>,
    ) -> Result<Applied> {
        let applied = self.first_success(key, attempt, work).await?;
        if applied.is_repeat {
            attempt.accept_earlier(self.stands(key, applied.effect)).await?;
        }
        Ok(applied)
    }

    /// Whether the object is still as this effect left it.
    async fn stands(&self, key: &Key, effect: Effect) -> Result<bool> {
        let latest = self.user.stat(key, Pick::Latest, Recency::Fresh).await?.value;
        Ok(match effect {
            Effect::Version { number, time, .. } => {
                latest.is_some_and(|it| (it.number, it.time) == (number, time))
            }
            Effect::Nothing => latest.is_none_or(|it| it.content.is_none()),
            // The others name a version or an upload, whose id is never used again.
            _ => true,
        })
    }

    async fn first_success(
        &self,
        key: &Key,
        attempt: Attempt,
        work: impl Future<Output = Result<Applied>>,
    ) -> Result<Applied> {
        if let Some(earlier) = self.applied_in_removed(key, attempt).await? {
            return Ok(earlier);
        }
        let (failure, action) = match work.await {
            // The SDK will report this failure, so any attempt that is still in transit must be cancelled.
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
