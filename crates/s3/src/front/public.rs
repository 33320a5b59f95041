//! The front end of a public gateway, which takes no key and answers anyone.
//!
//! ⚠ It passes on a request of its own making, with only the method, parameters and headers that a read needs.

use std::convert::Infallible;
use std::sync::Arc;

use http::header::*;
use http::{Method, Request, StatusCode};
use hyper::body::Incoming;
use hyper::service::service_fn;
use keel_client::{Error, Profile};
use keel_http::Options;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpRequest, HttpResponse, S3Result, s3_error};

use super::hosts::Hosts;
use super::observe::{Caller, Observer, Visit};
use super::quirks::Quirks;
use super::{Gateway, errors, internal_error, page, supported};
use crate::api::{PublicApi, escape_controls};
use crate::bucket::Account;
use crate::failure::fail;
use crate::serving::Serving;

const PARAMETERS: &str = "continuation-token delimiter encoding-type fetch-owner list-type location marker max-keys \
                          partNumber prefix start-after x-id";

const HEADERS: [&str; 7] = [
    "if-match",
    "if-modified-since",
    "if-none-match",
    "if-range",
    "if-unmodified-since",
    "range",
    "x-amz-checksum-mode",
];

/// A document from this gateway, stored or its own, runs no script, loads nothing and has no origin.
const POLICY: &str =
    "sandbox allow-downloads; default-src 'none'; style-src 'unsafe-inline'; img-src data:; media-src 'self'";

/// Any page may read the answers, since they depend on no credentials.
const ON_EVERY_ANSWER: [(HeaderName, &str); 5] = [
    (ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
    (ACCESS_CONTROL_EXPOSE_HEADERS, "*"),
    (CONTENT_SECURITY_POLICY, POLICY),
    (X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (VARY, "Accept"),
];

const ON_A_PREFLIGHT: [(HeaderName, &str); 3] = [
    (ACCESS_CONTROL_ALLOW_METHODS, "GET, HEAD"),
    (ACCESS_CONTROL_ALLOW_HEADERS, "*, Authorization"),
    (ACCESS_CONTROL_MAX_AGE, "86400"),
];

/// A folder that a gateway serves to anyone.
pub struct PublicFolder {
    pub bucket: String,
    /// Its page, and the start of its files' URLs.
    pub url: String,
}

impl Gateway {
    /// Serves these folders to anyone, and nothing else. Each is a project's name, which may have an `@`, and a path that
    /// is empty or ends in a slash. It blocks until it has found them all. It serves nothing, and returns `None`, if one is
    /// of a private project that it may not decrypt.
    pub fn start_public(
        serving: &Serving,
        profile: &Profile,
        folders: &[(String, String)],
        may_decrypt: bool,
        options: &Options,
    ) -> Result<Option<(Self, Vec<PublicFolder>)>, Error> {
        let (gateway, runtime, listener) = Self::bind(options)?;
        let api = runtime.block_on(async {
            let (keel, budget) = options.connect(profile, &[])?.swap_remove(0);
            let (client, account) =
                (keel.user.client().clone(), Account::new(keel, budget, serving, listener.port()));
            let api = account.remembering(PublicApi::new(&account, folders)).await;
            tokio::spawn(async move { client.warm(&[]).await });
            api
        })?;
        if !may_decrypt && api.buckets().any(|(_, folder)| folder.project.is_private()) {
            return Ok(None);
        }
        let served = Vec::from_iter(api.buckets().map(|(bucket, folder)| PublicFolder {
            url: format!("{}{}", gateway.url, page::link(&bucket, &folder.path)),
            bucket,
        }));
        let mut service = S3ServiceBuilder::new(api.clone());
        service.set_validation(supported::ProjectNames);
        let (service, observer) = (service.build(), Arc::clone(&gateway.observer));
        let hosts = Hosts::new(&serving.hosts, options.tls.as_ref())?;
        let answer =
            move |request| answer(service.clone(), hosts.clone(), api.clone(), observer.clone(), request);
        runtime.spawn(listener.serve(service_fn(answer)));
        Ok(Some((gateway, served)))
    }
}

async fn answer(
    service: S3Service,
    hosts: Hosts,
    api: PublicApi,
    observer: Arc<Observer>,
    mut request: Request<Incoming>,
) -> Result<HttpResponse, Infallible> {
    let (visit, quirks) = (Visit::begin(&mut request), Quirks::of(&request));
    let request = request.map(drop);
    let (operation, answer) = if request.method() == Method::OPTIONS {
        let mut response = HttpResponse::default();
        *response.status_mut() = StatusCode::NO_CONTENT;
        add(&mut response, ON_A_PREFLIGHT);
        ("Preflight", Ok(response))
    } else if let Err(refusal) = hosts.check(&request) {
        ("WrongHost", Err(refusal))
    } else if page::is_wanted(&request) {
        ("Page", Ok(page::answer(&api, request.uri()).await))
    } else {
        let names_an_object = request.uri().path().splitn(3, '/').nth(2).is_some_and(|path| !path.is_empty());
        let call = async { service.call(plain_read(&request)?).await.map_err(|_| s3_error!(InternalError)) };
        let of_object = if request.method() == Method::GET { "GetObject" } else { "HeadObject" };
        (if names_an_object { of_object } else { "List" }, call.await)
    };
    let mut response = answer.or_else(|error| error.to_http_response()).unwrap_or_else(|_| internal_error());
    quirks.mend(&mut response);
    escape_controls(&mut response);
    errors::complete(&mut response, request.uri().path());
    add(&mut response, ON_EVERY_ANSWER);
    // Tools would ask for the version by this id.
    response.headers_mut().remove(s3s::header::X_AMZ_VERSION_ID);
    // A browser would otherwise guess for how long a file stays as it is.
    response.headers_mut().entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-cache"));
    Caller::note(request.extensions(), operation, "");
    observer.end(visit, &response);
    Ok(response)
}

/// A signature is ignored, since many tools cannot leave theirs out.
fn plain_read(request: &Request<()>) -> S3Result<HttpRequest> {
    if ![Method::GET, Method::HEAD].contains(request.method()) {
        fail!(AccessDenied, "this gateway is public, and can only be read");
    }
    for (name, _) in form_urlencoded::parse(request.uri().query().unwrap_or_default().as_bytes()) {
        if !PARAMETERS.split_whitespace().any(|taken| taken == name) {
            fail!(AccessDenied, "this gateway is public, and does not take {name:?} in a URL");
        }
    }
    let mut read = HttpRequest::new(Body::empty());
    (*read.method_mut(), *read.uri_mut()) = (request.method().clone(), request.uri().clone());
    let taken = request.headers().iter().filter(|(name, _)| HEADERS.contains(&name.as_str()));
    read.headers_mut().extend(taken.map(|(name, value)| (name.clone(), value.clone())));
    Ok(read)
}

fn add<const COUNT: usize>(response: &mut HttpResponse, headers: [(HeaderName, &'static str); COUNT]) {
    for (name, value) in headers {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
}
