//! The log of requests, and the metrics.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use http::{Extensions, HeaderMap, HeaderValue, Method, Request, StatusCode};
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use s3s::HttpResponse;
use s3s::header::X_AMZ_REQUEST_ID;

/// The operation of a request that was refused before its signature was accepted.
const UNKNOWN: &str = "Unknown";

type Labelled<const COUNT: usize> = [(&'static str, String); COUNT];

pub(super) struct Observer {
    registry: Registry,
    requests: Family<Labelled<2>, Counter>,
    waits: Family<Labelled<1>, Histogram, fn() -> Histogram>,
    sent: Counter,
}

/// A request that has not been answered yet.
pub(super) struct Visit {
    began: Instant,
    method: Method,
    /// The query is left out, since a presigned URL's is a secret.
    path: String,
    caller: Caller,
}

/// The operation and the access key of a request, once its signature has been accepted.
#[derive(Clone, Default)]
pub(super) struct Caller(Arc<OnceLock<(String, String)>>);

impl Caller {
    pub fn note(request: &Extensions, operation: &str, access_key: &str) {
        if let Some(Self(caller)) = request.get() {
            caller.get_or_init(|| (operation.into(), access_key.into()));
        }
    }
}

impl Visit {
    pub fn begin<B>(request: &mut Request<B>) -> Self {
        let caller = Caller::default();
        request.extensions_mut().insert(caller.clone());
        Self {
            began: Instant::now(),
            method: request.method().clone(),
            path: request.uri().path().into(),
            caller,
        }
    }
}

impl Observer {
    pub fn new() -> Self {
        let mut observer = Self {
            registry: Registry::with_prefix("keel_s3"),
            requests: Family::default(),
            waits: Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.0, 16))),
            sent: Counter::default(),
        };
        let Self { registry, requests, waits, sent } = &mut observer;
        registry.register(
            "requests",
            "Requests that were answered, by operation and status",
            requests.clone(),
        );
        registry.register("request_seconds", "From a request's first byte to its answer's", waits.clone());
        registry.register(
            "served_bytes",
            "The lengths of the objects and ranges that were asked for",
            sent.clone(),
        );
        observer
    }

    pub fn end(&self, visit: Visit, response: &HttpResponse) {
        let (operation, access_key) =
            visit.caller.0.get().map_or((UNKNOWN, ""), |(operation, key)| (operation, key));
        let (status, seconds) = (response.status().as_u16(), visit.began.elapsed().as_secs_f64());
        self.requests.get_or_create(&[("operation", operation.into()), ("status", status.to_string())]).inc();
        self.waits.get_or_create(&[("operation", operation.into())]).observe(seconds);
        if operation == "GetObject" && response.status().is_success() {
            self.sent.inc_by(text(response.headers(), CONTENT_LENGTH).parse().unwrap_or(0));
        }
        // A line for each request shows what a tool really sends. It is off by default, since it names files: turn it on
        // with KEEL_LOG=keel_s3=debug. See journal/s3-beside-keel.md.
        tracing::debug!(
            id = text(response.headers(), X_AMZ_REQUEST_ID),
            access_key,
            operation,
            method = visit.method.as_str(),
            path = visit.path,
            status,
            error = super::errors::message(response),
            seconds,
            "request"
        );
    }

    /// Answers a request to the metrics' own address.
    pub fn page<B>(&self, request: &Request<B>) -> Result<http::Response<String>, Infallible> {
        let mut page = http::Response::new(String::new());
        page.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("text/plain; version=0.0.4"));
        if request.uri().path() == "/metrics" {
            prometheus_text::encode(page.body_mut(), &self.registry).expect("every value can be encoded");
        } else {
            (*page.status_mut(), *page.body_mut()) =
                (StatusCode::NOT_FOUND, "there is only /metrics\n".into());
        }
        Ok(page)
    }
}

fn text(headers: &HeaderMap, name: http::HeaderName) -> &str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}
