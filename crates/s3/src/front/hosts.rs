//! Refuses a request whose host name may begin with a bucket. Taken by its path alone, it would act on another project.
//!
//! Nothing in `trial.s3.lab.org` says where the gateway's own name begins. So a name with a dot must be a known one.

use std::net::IpAddr;
use std::sync::Arc;

use http::Request;
use http::header::HOST;
use http::uri::Authority;
use keel_client::Error;
use keel_http::Tls;
use s3s::S3Result;

use crate::failure::fail;

/// The gateway's own names, in lower case.
#[derive(Clone)]
pub(super) struct Hosts(Arc<[String]>);

impl Hosts {
    /// The names that were given, and those of the certificate. One of these that ends in another may be a bucket's.
    pub fn new(given: &[String], tls: Option<&Tls>) -> Result<Self, Error> {
        let certified = tls.map(Tls::names).transpose()?.unwrap_or_default();
        let certified = Vec::from_iter(certified.iter().map(|name| plain(name)));
        let own = certified.iter().filter(|name| !certified.iter().any(|other| is_below(name, other)));
        Ok(Self(own.cloned().chain(given.iter().map(|name| plain(name))).collect()))
    }

    pub fn check<Body>(&self, request: &Request<Body>) -> S3Result<()> {
        let in_headers = request.headers().get_all(HOST).iter().map(|host| host.as_bytes());
        for host in in_headers.chain(request.uri().authority().map(|host| host.as_str().as_bytes())) {
            let name = plain(&String::from_utf8_lossy(host));
            if name.contains('.') && name.parse::<IpAddr>().is_err() && !self.0.contains(&name) {
                fail!(
                    InvalidRequest,
                    "the host name {name:?} may begin with a bucket; set your tool to put the bucket in the path \
                     (path style). If that is the gateway's own name, start it with `--host {name}`"
                );
            }
        }
        Ok(())
    }
}

fn is_below(name: &str, other: &str) -> bool {
    name.strip_suffix(other).is_some_and(|start| start.ends_with('.'))
}

/// A host without its port, its brackets or a final dot.
fn plain(host: &str) -> String {
    let authority = host.parse::<Authority>();
    let name = authority.as_ref().map_or(host, Authority::host);
    name.trim_matches(['[', ']']).trim_end_matches('.').to_ascii_lowercase()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_host_that_cannot_have_a_bucket_is_taken() {
        let hosts = Hosts::new(&["S3.lab.test:9443".into()], None).unwrap();
        let takes = |host| hosts.check(&Request::get("/").header(HOST, host).body(()).unwrap()).is_ok();
        for host in ["127.0.0.1:9000", "[::ffff:127.0.0.1]:1", "localhost.", "login:9000", "s3.LAB.test."] {
            assert!(takes(host), "{host}");
        }
        for host in
            ["trial.localhost:9000", "trial.127.0.0.1", "trial.s3.lab.test", "other.test", "a b.login"]
        {
            assert!(!takes(host), "{host}");
        }
    }
}
