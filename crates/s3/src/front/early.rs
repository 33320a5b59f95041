//! Checks the signature of a request before its body is read to learn its length.
//!
//! Until a connection has shown a signature, strangers can displace it, and s3s checks none before it has a length.
//! So s3s is first shown the request's head alone, in a service that has no operations.

use std::sync::{Arc, OnceLock};

use keel_http::Budget;
use s3s::access::{S3Access, S3AccessContext};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpRequest, S3, S3Result, s3_error};

use super::keys::{AccessKey, Secrets};
use super::supported::ProjectNames;
use crate::api::Api;

#[derive(Clone)]
pub(super) struct EarlyCheck {
    service: S3Service,
    api: Api,
    of_strangers: Budget,
}

impl EarlyCheck {
    pub fn new(keys: &[AccessKey], api: Api, of_strangers: Budget) -> Self {
        let mut service = S3ServiceBuilder::new(OnlySignatures);
        service.set_auth(Secrets::of(keys));
        service.set_access(OnlySignatures);
        service.set_validation(ProjectNames);
        Self { service: service.build(), api, of_strangers }
    }

    /// Keeps the request's connection if its signature is valid, and returns the budget that pays for its body. Any error
    /// is left for the real service to report.
    pub async fn keep_if_signed(&self, head: &http::request::Parts) -> &Budget {
        let (mut request, signer) = (HttpRequest::from_parts(head.clone(), Body::empty()), Signer::default());
        request.extensions_mut().insert(signer.clone());
        _ = self.service.call(request).await;
        let account = signer.0.get().and_then(|key| self.api.account_of(key).ok());
        account.map_or(&self.of_strangers, |account| &account.budget)
    }
}

/// The access key whose signature was accepted.
#[derive(Clone, Default)]
struct Signer(Arc<OnceLock<String>>);

struct OnlySignatures;

impl S3 for OnlySignatures {}

#[async_trait::async_trait]
impl S3Access for OnlySignatures {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        if let Some(key) = request.credentials().map(|signer| signer.access_key.clone()) {
            _ = request.extensions_mut().get().map(|Signer(signer)| signer.set(key));
            keel_http::keep_connection(request.extensions_mut());
        }
        Err(s3_error!(AccessDenied))
    }
}
