//! The gateway's HTTP front end: the listener, the access keys, and the checks that come before any operation.

mod chunked_xml;
mod detour;
mod early;
mod errors;
mod hosts;
mod keys;
mod length;
mod long_copy;
mod observe;
mod page;
mod public;
mod quirks;
mod signed;
mod supported;
mod xml_limit;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;

use http::{Request, StatusCode};
use hyper::body::Incoming;
use hyper::service::service_fn;
use keel_client::{Error, Profile};
use keel_http::{Listener, Options};
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::header::{X_AMZ_CONTENT_SHA256, X_AMZ_COPY_SOURCE};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpRequest, HttpResponse, S3Result, s3_error};
use tokio::runtime::{Handle, Runtime};

use crate::api::{Api, ChunkLimit, Underway, XmlBody, escape_controls};
use crate::bucket::{Account, Attempt};
use crate::failure::Failure;
use crate::serving::Serving;
use chunked_xml::ChunkedXml;
use early::EarlyCheck;
use hosts::Hosts;
pub use keys::AccessKey;
pub use keys::REGION;
use observe::{Observer, Visit};
pub use public::PublicFolder;
use quirks::Quirks;
use xml_limit::{ReadFailure, Tags};

const MOST_THREADS: usize = 8;

/// A running gateway. It serves on threads of its own until it is dropped.
pub struct Gateway {
    runtime: Option<Runtime>,
    url: String,
    keys: Vec<AccessKey>,
    observer: Arc<Observer>,
}

impl Gateway {
    /// Serves the user of `profile`, from that profile's site, and the users of the `others`.
    pub fn start(profile: &Profile, others: &[Profile], options: &Options) -> Result<Self, Error> {
        Self::start_with(&Serving::default(), profile, others, options)
    }

    /// As [`Self::start`], with other than the default of what is served.
    pub fn start_with(
        serving: &Serving,
        profile: &Profile,
        others: &[Profile],
        options: &Options,
    ) -> Result<Self, Error> {
        let (mut gateway, runtime, listener) = Self::bind(options)?;
        let _inside = runtime.enter();
        let (users, mut accounts) = (options.connect(profile, others)?, Vec::new());
        let (client, of_strangers) = (users[0].0.user.client().clone(), users[0].1.for_another());
        client.act_as_gateway();
        for (keel, budget) in users {
            let key = AccessKey::of(&keel.profile)?;
            accounts.push((key.id.clone(), Account::new(keel, budget, serving, listener.port())));
            gateway.keys.push(key);
        }

        let (api, mut config) = (Api::new(accounts), S3Config::default());
        config.xml_max_body_size = xml_limit::MOST_BYTES;
        let config = Arc::new(StaticConfigProvider::new(Arc::new(config)));
        let builder = || {
            let mut service = S3ServiceBuilder::new(api.clone());
            service.set_config(config.clone());
            service.set_auth(keys::Secrets::of(&gateway.keys));
            service.set_access(supported::Supported(api.clone()));
            service.set_validation(supported::ProjectNames);
            service
        };
        let mut service = builder();
        service.set_route(detour::Detour(builder().build()));
        let (service, early) = (service.build(), EarlyCheck::new(&gateway.keys, api, of_strangers));
        let chunked = ChunkedXml::new(&gateway.keys);
        let observer = Arc::clone(&gateway.observer);
        let hosts = Hosts::new(&serving.hosts, options.tls.as_ref())?;
        let answer = move |request| {
            answer(service.clone(), hosts.clone(), early.clone(), chunked.clone(), observer.clone(), request)
        };
        runtime.spawn(listener.serve(service_fn(answer)));
        runtime.spawn(async move { client.warm(&[]).await });
        Ok(gateway)
    }

    fn bind(options: &Options) -> Result<(Self, Handle, Listener), Error> {
        let threads = thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build();
        let runtime = runtime.map_err(Error::io("cannot start the gateway"))?;
        let (handle, observer) = (runtime.handle().clone(), Arc::new(Observer::new()));
        let mut gateway = Self { runtime: Some(runtime), url: String::new(), keys: Vec::new(), observer };
        let _inside = handle.enter();
        let listener = Listener::bind(options.listen, options.tls.as_ref())?;
        gateway.url = listener.url().to_owned();
        Ok((gateway, handle.clone(), listener))
    }

    /// Serves Prometheus's metrics at another address, to anyone, and returns their URL. They name no user or file.
    pub fn serve_metrics(&self, address: SocketAddr) -> Result<String, Error> {
        let runtime = self.runtime.as_ref().expect("it is taken only by `drop`");
        let _inside = runtime.enter();
        let (listener, observer) = (Listener::bind(address, None)?, Arc::clone(&self.observer));
        let url = format!("{}/metrics", listener.url());
        runtime.spawn(listener.serve(service_fn(move |request| std::future::ready(observer.page(&request)))));
        Ok(url)
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    /// The access key of each profile, in the order of the profiles.
    pub fn keys(&self) -> &[AccessKey] {
        &self.keys
    }

    /// The environment variables that point S3 tools at this gateway, with this key.
    pub fn environment(&self, key: &AccessKey) -> [(&'static str, String); 5] {
        [
            ("AWS_ENDPOINT_URL", self.url.clone()),
            ("AWS_ACCESS_KEY_ID", key.id.clone()),
            ("AWS_SECRET_ACCESS_KEY", key.secret.clone()),
            ("AWS_REGION", REGION.into()),
            ("AWS_DEFAULT_REGION", REGION.into()),
        ]
    }

    /// The options of an rclone remote. rclone ignores `AWS_ENDPOINT_URL`, and takes only its key from the variables.
    ///
    /// Each request waits for a wide-area round trip, so rclone's usual four transfers leave the cluster idle. A PUT's
    /// reply is certified and has the MD5, so the HEAD with which rclone follows each PUT shows nothing new.
    ///
    /// ⚠ By default rclone creates a bucket that is missing, so a wrong name would save private data in the clear.
    pub fn rclone_options(&self) -> [(&'static str, &str); 8] {
        [
            ("provider", "Other"),
            ("endpoint", &self.url),
            ("region", REGION),
            ("env_auth", "true"),
            ("no_check_bucket", "true"),
            ("no_head", "true"),
            ("global.transfers", "64"),
            ("global.checkers", "64"),
        ]
    }

    /// The variables that give rclone a remote `keel:` with no file of configuration.
    pub fn rclone_environment(&self) -> impl Iterator<Item = (String, &str)> {
        let variable = |name: &str| match name.strip_prefix("global.") {
            Some(flag) => format!("RCLONE_{flag}").to_uppercase(),
            None => format!("RCLONE_CONFIG_KEEL_{name}").to_uppercase(),
        };
        [("type", "s3")]
            .into_iter()
            .chain(self.rclone_options())
            .map(move |(name, value)| (variable(name), value))
    }
}

impl Drop for Gateway {
    /// Shuts the runtime down without waiting, so that async code may drop a gateway.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

async fn answer(
    service: S3Service,
    hosts: Hosts,
    early: EarlyCheck,
    chunked: ChunkedXml,
    observer: Arc<Observer>,
    mut request: Request<Incoming>,
) -> Result<HttpResponse, Infallible> {
    let visit = Visit::begin(&mut request);
    let (quirks, resource) = (Quirks::of(&request), request.uri().path().to_owned());
    let response = match admit(request.map(Body::from), &hosts, &early).await {
        Ok(mut request) if request.headers().contains_key(X_AMZ_COPY_SOURCE) => {
            let underway = Underway::default();
            request.extensions_mut().insert(underway.clone());
            let copy = async move { call(service, &chunked, request).await.unwrap_or_else(internal_error) };
            long_copy::answer(copy, underway).await
        }
        Ok(request) => call(service, &chunked, request).await,
        Err(refusal) => refusal.to_http_response().ok(),
    };
    let mut response = response.unwrap_or_else(internal_error);
    quirks.mend(&mut response);
    escape_controls(&mut response);
    errors::complete(&mut response, &resource);
    observer.end(visit, &response);
    Ok(response)
}

fn internal_error() -> HttpResponse {
    s3_error!(InternalError).to_http_response().expect("an error with no details can be written")
}

async fn call(service: S3Service, chunked: &ChunkedXml, request: HttpRequest) -> Option<HttpResponse> {
    let unread = ReadFailure::default();
    let request = match chunked.decode(request, &unread).await {
        Ok(request) => XmlBody::watch(request),
        Err(refusal) => return refusal.map(|refusal| *refusal),
    };
    let (tags, xml) = (Tags::default(), request.extensions().get::<XmlBody>().cloned());
    let is_retry = Attempt::of(request.headers(), "").is_retry;
    let length = xml_limit::length(request.headers());
    let sha256 = request.headers().get(X_AMZ_CONTENT_SHA256).and_then(|text| hex::decode(text).ok());
    let response = service.call(tags.watch(request, &unread)).await.ok();
    let is_refused = response.as_ref().is_some_and(|response| response.status() == StatusCode::BAD_REQUEST);
    let error = if tags.are_too_many() {
        s3_error!(MalformedXML, "name at most 10,000 parts, or 1,000 objects")
    } else if let Some(failure) = unread.take() {
        if is_retry { failure.of_one_attempt().0 } else { failure.0 }
    } else if response.as_ref().is_some_and(errors::is_unexplained)
        && sha256.is_some_and(|sha256| xml.clone().unwrap_or_default().contradicts(length, &sha256))
    {
        let mismatch = Failure::sha256_mismatch();
        if is_retry { mismatch.of_one_attempt().0 } else { mismatch.0 }
    } else if is_retry && is_refused && xml.is_some_and(|xml| !xml.is_sound()) {
        // Without its XML, a retry does not know what to cancel.
        Failure(s3_error!(MalformedXML, "its XML is damaged, malformed or too long")).of_one_attempt().0
    } else {
        return response;
    };
    error.to_http_response().ok()
}

async fn admit(request: HttpRequest, hosts: &Hosts, early: &EarlyCheck) -> S3Result<HttpRequest> {
    hosts.check(&request)?;
    signed::check(request.method(), request.uri(), request.headers())?;
    Ok(ChunkLimit::watch(length::supply(request, early).await?))
}
