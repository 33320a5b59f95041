//! Converts Keel's errors to S3's.

use keel_client::{Class, Error};
use keel_proof::Refusal;
use s3s::{S3Error, S3ErrorCode};

pub type Result<T, E = Failure> = std::result::Result<T, E>;

const UNREADABLE_LINK: &str = "UnreadableLink";

/// The error that a request is answered with.
#[derive(Debug)]
pub struct Failure(pub S3Error);

/// Returns one of S3's error codes, with a message.
macro_rules! fail {
    ($($error:tt)+) => {
        return Err(s3s::s3_error!($($error)+).into())
    };
}
pub(crate) use fail;

impl Failure {
    /// An error with a code that s3s has no name for.
    pub fn custom(code: &'static str, status: http::StatusCode, message: String) -> Self {
        let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message);
        error.set_status_code(status);
        Self(error)
    }

    pub fn sha256_mismatch() -> Self {
        let message = "the body does not match its x-amz-content-sha256";
        Self::custom("XAmzContentSHA256Mismatch", http::StatusCode::BAD_REQUEST, message.into())
    }

    /// Whether an SDK reports the error to its caller, and does not retry.
    pub fn is_final(&self) -> bool {
        self.0.status_code().is_some_and(|status| status.is_client_error())
    }

    pub fn is_of_a_link(&self) -> bool {
        self.0.code().as_str() == UNREADABLE_LINK
    }

    /// Whether the bucket is missing, or closed to this user.
    pub fn is_denial(&self) -> bool {
        matches!(self.0.code(), S3ErrorCode::AccessDenied | S3ErrorCode::NoSuchBucket)
    }

    /// What a read is told in place of this failure. Tools repeat a request that got 503 without a word, so a failure
    /// that lasts until a person acts must be a 4xx. A write keeps its 503, since it may have applied.
    pub fn of_a_read(self) -> Self {
        match self.0.source().and_then(|source| source.downcast_ref()) {
            Some(error @ (Error::Rewound { .. } | Error::BytesLost(_) | Error::RingDiffers(_))) => {
                Self::custom("NeedsAttention", http::StatusCode::CONFLICT, error.to_string())
            }
            _ => self,
        }
    }

    /// What a question about a bucket itself is told. Only then can a snapshot be called absent.
    pub fn of_a_bucket(mut self) -> Self {
        if let Some(Error::Refused(Refusal::NoSnapshot)) = self.0.source().and_then(|it| it.downcast_ref()) {
            self.0.set_status_code(http::StatusCode::NOT_FOUND);
        }
        self
    }

    /// What a bulk delete is told in place of one object's failure. "Not saved" would promise that it deleted nothing.
    pub fn of_one_object(mut self) -> Self {
        let why = self.0.message().unwrap_or_default().replace("not saved: ", "");
        self.0.set_message(format!("some of the objects may have been deleted, and one failed: {why}"));
        self
    }

    /// What a retry is told in place of this failure, if it could not cancel its call.
    pub fn of_one_attempt(self) -> Self {
        let why = self.0.message().unwrap_or_default();
        let message = format!("this attempt failed, and an earlier one may yet apply: {why}");
        Self(S3Error::with_message(S3ErrorCode::ServiceUnavailable, message))
    }
}

impl From<S3Error> for Failure {
    fn from(error: S3Error) -> Self {
        Self(error)
    }
}

impl From<keel::Error> for Failure {
    fn from(error: keel::Error) -> Self {
        Error::from(error).into()
    }
}

impl From<Error> for Failure {
    /// SDKs try again after a 503, which is right for an outage and for an outcome that is not known.
    fn from(error: Error) -> Self {
        let code = match (&error, error.class()) {
            (Error::Refused(Refusal::Quota), _) => {
                return Self::custom("QuotaExceeded", http::StatusCode::FORBIDDEN, error.to_string());
            }
            (Error::Refused(Refusal::NotEmpty | Refusal::HasHistory | Refusal::HasSnapshots), _) => {
                S3ErrorCode::BucketNotEmpty
            }
            // A tool would take 404 for a file that was absent, and leave it out.
            (
                Error::NotKept(_)
                | Error::SnapshotMissing(_)
                | Error::SnapshotReplaced
                | Error::Refused(Refusal::NoSnapshot),
                _,
            ) => {
                let mut gone = Self::custom("NoLongerKept", http::StatusCode::GONE, error.to_string());
                gone.0.set_source(Box::new(error));
                return gone;
            }
            (Error::Link(why), _) => {
                return Self::custom(UNREADABLE_LINK, http::StatusCode::CONFLICT, why.clone());
            }
            (Error::NoRing, _) => S3ErrorCode::ServiceUnavailable,
            // As for a version under S3's object lock.
            (Error::Refused(Refusal::InSnapshot), _) => S3ErrorCode::AccessDenied,
            (Error::Refused(Refusal::NoUpload), _) => S3ErrorCode::NoSuchUpload,
            (Error::NameTaken(_) | Error::Refused(Refusal::ProjectNameKept), _) => {
                S3ErrorCode::BucketAlreadyExists
            }
            (_, Class::Usage) => S3ErrorCode::InvalidArgument,
            (_, Class::NotFound) => S3ErrorCode::NoSuchBucket,
            (_, Class::Conflict) => S3ErrorCode::OperationAborted,
            // The profile refuses the project or its keys until a person acts.
            (_, Class::Denied) | (Error::Privacy(_), Class::Unverified) => S3ErrorCode::AccessDenied,
            (_, Class::Unavailable | Class::Unverified) => S3ErrorCode::ServiceUnavailable,
            (_, Class::Local) => S3ErrorCode::InternalError,
        };
        let mut failure = S3Error::with_message(code, error.to_string());
        failure.set_source(Box::new(error));
        Self(failure)
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::RingId;

    use super::*;

    #[test]
    fn a_failure_that_only_a_person_can_end_is_final_for_a_read_and_unknown_for_a_write() {
        let lasting = || Failure::from(Error::RingDiffers(RingId::CATALOG));
        assert!(lasting().of_a_read().is_final() && !lasting().is_final());
        assert!(!Failure::from(Error::Unavailable(Default::default())).of_a_read().is_final());
    }
}
