//! The listening end: access keys, and what is refused before any operation runs.

mod keys;
mod quirks;
mod signed;
mod supported;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;
use std::{io, thread};

use http::{Request, StatusCode};
use hyper::body::Incoming;
use hyper::service::service_fn;
use keel_client::{Error, Keeper, Profile, Recency};
use keel_http::{Listener, Tls};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpResponse};
use tokio::runtime::Runtime;

use crate::api::{Api, Backlog};
use crate::bucket::Account;
pub use keys::AccessKey;
use quirks::Quirks;

/// Any region is accepted. This one is suggested because, with `us-east-1`, boto3 presigns the old way.
pub const REGION: &str = "keel";

const MOST_THREADS: usize = 8;

pub struct Options {
    pub listen: SocketAddr,
    pub tls: Option<Tls>,
    pub recency: Recency,
    /// How long a request waits for the cluster, if not the client's usual.
    pub patience: Option<Duration>,
}

/// It serves, on threads of its own, until it is dropped.
pub struct Gateway {
    runtime: Option<Runtime>,
    url: String,
    keys: Vec<AccessKey>,
}

impl Default for Options {
    /// Fresh reads over HTTP, on any free port of the loopback address.
    fn default() -> Self {
        Self { listen: ([127, 0, 0, 1], 0).into(), tls: None, recency: Recency::Fresh, patience: None }
    }
}

impl Gateway {
    /// Serves the user of `profile`, from that profile's site, and the users of the `others`.
    pub fn start(profile: &Profile, others: &[Profile], options: &Options) -> Result<Self, Error> {
        let threads = thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build();
        let mut gateway = Self {
            runtime: Some(runtime.map_err(Error::io("cannot start the gateway"))?),
            url: String::new(),
            keys: Vec::new(),
        };
        let runtime = gateway.runtime.as_ref().expect("it was just put there").handle().clone();
        let _inside = runtime.enter();

        let listener = Listener::bind(options.listen, options.tls.as_ref())?;
        gateway.url = listener.url().to_owned();

        let client = profile.connect()?.client().clone();
        let mut accounts = Vec::new();
        for theirs in [profile].into_iter().chain(others) {
            if theirs.directory().cluster != profile.directory().cluster {
                let why = io::Error::other("it is a profile of another cluster");
                return Err(Error::io(format!("cannot serve {}", theirs.folder().display()))(why));
            }
            let (key, user) = (AccessKey::of(theirs)?, client.user(theirs.key().clone()));
            let user = options.patience.map_or(user.clone(), |patience| user.with_patience(patience));
            let keeper = Keeper::new(theirs.clone(), user.clone())?;
            accounts.push((key.id.clone(), Account::new(user, keeper, options.recency)));
            gateway.keys.push(key);
        }

        let mut service = S3ServiceBuilder::new(Api::new(accounts));
        service.set_auth(keys::Secrets::of(&gateway.keys));
        service.set_access(supported::Supported);
        service.set_validation(supported::ProjectNames);
        let service = service.build();
        runtime.spawn(listener.serve(service_fn(move |request| answer(service.clone(), request))));
        runtime.spawn(async move { client.warm(&[]).await });
        Ok(gateway)
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    /// One for each profile, in their order.
    pub fn keys(&self) -> &[AccessKey] {
        &self.keys
    }

    /// The variables that point S3 tools at this gateway, as the holder of this key.
    pub fn environment(&self, key: &AccessKey) -> [(&'static str, String); 5] {
        [
            ("AWS_ENDPOINT_URL", self.url.clone()),
            ("AWS_ACCESS_KEY_ID", key.id.clone()),
            ("AWS_SECRET_ACCESS_KEY", key.secret.clone()),
            ("AWS_REGION", REGION.into()),
            ("AWS_DEFAULT_REGION", REGION.into()),
        ]
    }

    /// rclone ignores `AWS_ENDPOINT_URL`. These give it a remote `keel:`, which takes its key from the others.
    pub fn rclone_environment(&self) -> [(&'static str, &str); 4] {
        [
            ("RCLONE_CONFIG_KEEL_TYPE", "s3"),
            ("RCLONE_CONFIG_KEEL_PROVIDER", "Other"),
            ("RCLONE_CONFIG_KEEL_ENDPOINT", &self.url),
            ("RCLONE_CONFIG_KEEL_ENV_AUTH", "true"),
        ]
    }
}

impl Drop for Gateway {
    /// Without waiting, so that async code may drop it.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

async fn answer(service: S3Service, request: Request<Incoming>) -> Result<HttpResponse, Infallible> {
    let quirks = Quirks::of(request.headers());
    let response = match signed::check(request.method(), request.uri(), request.headers()) {
        Ok(()) => service.call(Backlog::watch(request.map(Body::from))).await.ok(),
        Err(refusal) => refusal.to_http_response().ok(),
    };
    let mut response = response.unwrap_or_else(|| {
        let mut response = HttpResponse::default();
        *response.status_mut() = StatusCode::INTERNAL_SERVER_ERROR;
        response
    });
    quirks.mend(&mut response);
    Ok(response)
}
