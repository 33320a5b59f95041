//! Notices that a bucket was removed or created anew.
//!
//! The client caches which project a name stands for. If that project has been removed, its ring denies every
//! request. So after a denial the gateway looks the name up in the catalog again.

use keel_client::Recency;
use s3s::S3Request;

use super::Forwarded;
use crate::bucket::{Account, Attempt};
use crate::failure::{Result, fail};

/// The bucket of a request, and that of its source if it is a copy.
pub struct NamedBuckets {
    names: [Option<String>; 2],
    is_read: bool,
    /// Whether the request is a write, of which another attempt may be in transit.
    is_retried_write: bool,
    is_creation: bool,
}

impl NamedBuckets {
    pub fn by<T>(request: &S3Request<T>) -> Self {
        let source = request.headers.get("x-amz-copy-source").and_then(|source| source.to_str().ok());
        let bucket = |path: &str| path.split('/').find(|part| !part.is_empty()).map(str::to_owned);
        let forwarded = request.extensions.get::<Forwarded>().and_then(|copy| copy.source_bucket.clone());
        Self {
            names: [bucket(request.uri.path()), forwarded.or(source.and_then(bucket))],
            is_read: request.method.is_safe(),
            is_creation: request.method == http::Method::PUT
                && request.uri.query().is_none()
                && !request.uri.path().trim_matches('/').contains('/'),
            is_retried_write: !request.method.is_safe() && Attempt::of(&request.headers, "").is_retry,
        }
    }

    /// Runs the operation, with [`Self::recheck_if_denied`].
    ///
    /// ⚠ Only a bucket's ring can cancel a call, and only for a user who may write there. Otherwise an attempt that is
    /// in transit may yet apply, once the bucket is made or the right is given. So a retry is told that its outcome is
    /// not known, and never that it has failed.
    pub async fn run<T>(self, account: &Account, operation: impl Future<Output = Result<T>>) -> Result<T> {
        let [bucket, _] = &self.names;
        let is_earlier = |bucket: &String| account.in_keel(&bucket.replace("%40", "@")).contains('@');
        if !self.is_read && bucket.as_ref().is_some_and(is_earlier) {
            fail!(AccessDenied, "a snapshot or an earlier time can only be read");
        }
        match self.recheck_if_denied(account, operation).await {
            Err(failure) if failure.is_denial() && self.is_retried_write => Err(failure.of_one_attempt()),
            Err(failure) if self.is_read => Err(failure.of_a_read()),
            result => result,
        }
    }

    /// Runs the operation. If it is denied because a bucket's name now stands for no project or for another,
    /// returns the error for that case.
    async fn recheck_if_denied<T>(
        &self,
        account: &Account,
        operation: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let client = account.user.client();
        let known = self.names.each_ref().map(|name| client.known_project(name.as_ref()?));
        let failure = match operation.await {
            Err(failure) if failure.is_denial() && !self.is_creation => failure,
            result => return result,
        };
        for known in known.into_iter().flatten() {
            match client.look_up_project(&known.name, Recency::Fresh).await {
                Ok(None) => fail!(NoSuchBucket, "the project {} has been removed", known.name),
                // The request's body has been consumed, so the SDK has to send the request again.
                Ok(Some(now)) if now.id != known.id => {
                    fail!(ServiceUnavailable, "the project was made anew; try again")
                }
                Ok(Some(_)) | Err(_) => {}
            }
        }
        Err(failure)
    }
}
