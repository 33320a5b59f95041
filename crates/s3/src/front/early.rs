//! Checks the signature of a request before its body is read to learn its length.
//!
//! Until a connection has shown a signature, strangers can displace it, and s3s checks none before it has a length.
//! So s3s is first shown the request's head alone, in a service that has no operations.

use s3s::access::{S3Access, S3AccessContext};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpRequest, S3, S3Result, s3_error};

use super::keys::{AccessKey, Secrets};
use super::supported::ProjectNames;

#[derive(Clone)]
pub(super) struct EarlyCheck(S3Service);

impl EarlyCheck {
    pub fn new(keys: &[AccessKey]) -> Self {
        let mut service = S3ServiceBuilder::new(OnlySignatures);
        service.set_auth(Secrets::of(keys));
        service.set_access(OnlySignatures);
        service.set_validation(ProjectNames);
        Self(service.build())
    }

    /// Keeps the request's connection if its signature is valid. Any error is left for the real service to report.
    pub async fn keep_if_signed(&self, head: &http::request::Parts) {
        _ = self.0.call(HttpRequest::from_parts(head.clone(), Body::empty())).await;
    }
}

struct OnlySignatures;

impl S3 for OnlySignatures {}

#[async_trait::async_trait]
impl S3Access for OnlySignatures {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        if request.credentials().is_some() {
            keel_http::keep_connection(request.extensions_mut());
        }
        Err(s3_error!(AccessDenied))
    }
}
