//! Notices that a bucket was removed or created anew.
//!
//! The client caches which project a name stands for. If that project has been removed, its ring denies every
//! request. So after a denial the gateway looks the name up in the catalog again.

use keel_client::Recency;
use s3s::{S3ErrorCode, S3Request};

use crate::bucket::Account;
use crate::failure::{Result, fail};

/// The bucket of a request, and that of its source if it is a copy.
pub struct NamedBuckets([Option<String>; 2]);

impl NamedBuckets {
    pub fn by<T>(request: &S3Request<T>) -> Self {
        let source = request.headers.get("x-amz-copy-source").and_then(|source| source.to_str().ok());
        let bucket = |path: &str| path.split('/').find(|part| !part.is_empty()).map(str::to_owned);
        Self([bucket(request.uri.path()), source.and_then(bucket)])
    }

    /// Runs the operation. If it is denied because a bucket's name now stands for no project or for another,
    /// returns the error for that case.
    pub async fn recheck_if_denied<T>(
        self,
        account: &Account,
        operation: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let client = account.user.client();
        let known = self.0.map(|name| client.known_project(&name?));
        let failure = match operation.await {
            Err(failure)
                if matches!(failure.0.code(), S3ErrorCode::AccessDenied | S3ErrorCode::NoSuchBucket) =>
            {
                failure
            }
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
