//! Requests to other servers: a site's to its provider, and those of `keel login` to a site.

use std::error::Error;
use std::io;
use std::net::IpAddr;
use std::time::Duration;

use axum::http::{Request, Response};
use reqwest::redirect::Policy;
use reqwest::{Client, Url};

const PATIENCE: Duration = Duration::from_secs(15);

/// A cluster's directory is the largest thing that is fetched.
const ANSWER_BYTES: usize = 16 << 20;

/// It trusts the system's certificates, or those of `SSL_CERT_FILE`, and follows no redirect.
#[derive(Clone)]
pub struct Fetcher(Client);

/// Whether nobody on the way to this address can read or change what is sent.
pub fn is_safe(url: &Url) -> bool {
    url.scheme() == "https" || url.scheme() == "http" && is_loopback(url)
}

pub fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

impl Fetcher {
    pub fn towards(url: &Url) -> io::Result<Self> {
        let mut client = Client::builder().redirect(Policy::none()).timeout(PATIENCE);
        if is_loopback(url) {
            client = client.no_proxy();
        }
        if url.scheme() == "http" {
            // The machine need have no certificates then.
            client = client.tls_certs_only([]);
        }
        client.build().map(Self).map_err(with_causes)
    }

    pub async fn fetch(self, request: Request<Vec<u8>>) -> io::Result<Response<Vec<u8>>> {
        let request = reqwest::Request::try_from(request).map_err(with_causes)?;
        if !is_safe(request.url()) {
            return Err(io::Error::other(format!("{} does not use HTTPS", request.url())));
        }
        let mut answer = self.0.execute(request).await.map_err(with_causes)?;
        let mut whole = Response::new(Vec::new());
        *whole.status_mut() = answer.status();
        *whole.headers_mut() = answer.headers().clone();
        while let Some(bytes) = answer.chunk().await.map_err(with_causes)? {
            whole.body_mut().extend(bytes);
            if whole.body().len() > ANSWER_BYTES {
                return Err(io::Error::other("the answer is too long"));
            }
        }
        Ok(whole)
    }
}

/// An error whose text has all its causes. These crates' own text says only that a request failed.
pub fn with_causes(error: impl Error) -> io::Error {
    let causes = std::iter::successors(error.source(), |&cause| cause.source());
    io::Error::other(causes.fold(error.to_string(), |text, cause| format!("{text}: {cause}")))
}
