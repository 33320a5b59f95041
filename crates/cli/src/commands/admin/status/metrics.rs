//! `keel status --metrics`: what this machine has verified of every ring, for one site's Prometheus. `deploy/alerts.yml`
//! depends on the names here.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use keel_admin::status::{Ring, Status};
use keel_http::Listener;
use tokio::sync::watch;

use crate::commands::admin::admin_ctx::AdminCtx;
use crate::commands::admin::signing::Signing;
use crate::commands::user::Options;
use crate::commands::user::exit::note;

/// The pause between two looks. Each asks every server.
const PAUSE: Duration = Duration::from_secs(15);

const SAVING: &str = "keel_status_ring_saving";

/// The page's lines about the rings, and when they were found.
type Look = Option<(String, Instant)>;

pub async fn serve(address: SocketAddr, full_percent: u64, options: &Options) -> Result<ExitCode> {
    let listener = Listener::bind(address, None)?;
    let mut admin_ctx = AdminCtx::open(options, &Signing::default()).await?;
    note!("Serving metrics at {}/metrics", listener.url());
    let (latest, looks) = watch::channel(None);
    let service = service_fn(move |request: hyper::Request<_>| {
        std::future::ready(Ok::<_, Infallible>(answer(request.uri().path(), &looks.borrow())))
    });
    tokio::spawn(listener.serve(service));
    loop {
        let (status, _) = Status::look(&admin_ctx.operator, full_percent).await;
        latest.send_replace(Some((gauges(&status), Instant::now())));
        tokio::time::sleep(PAUSE).await;
        // If the catalog does not answer, the next look shows that.
        _ = admin_ctx.refresh().await;
    }
}

fn answer(path: &str, look: &Look) -> Response<String> {
    let (status, text) = match (path, look) {
        ("/metrics", Some((gauges, at))) => {
            let age = at.elapsed().as_secs();
            (
                StatusCode::OK,
                format!("{gauges}# TYPE keel_status_age_seconds gauge\nkeel_status_age_seconds {age}\n"),
            )
        }
        ("/metrics", None) => (StatusCode::SERVICE_UNAVAILABLE, "the first look has not ended\n".into()),
        _ => (StatusCode::NOT_FOUND, "there is only /metrics\n".into()),
    };
    let response = Response::builder().status(status).header("content-type", "text/plain; version=0.0.4");
    response.body(text).expect("the header is valid")
}

fn gauges(status: &Status) -> String {
    let mut lost = status.stopped_rings();
    lost.retain(|ring| status.rings.iter().all(|known| known.ring != *ring));
    [
        format!("# TYPE keel_status_exit_code gauge\nkeel_status_exit_code {}\n", super::exit_code(status)),
        gauge(SAVING, status, |ring| ring.saving.into()),
        lost.into_iter().map(|ring| sample(SAVING, ring, 0)).collect(),
        gauge("keel_status_ring_spare", status, |ring| ring.claimed.spare),
        gauge("keel_status_ring_liars", status, |ring| ring.proven_liars.len() as isize),
    ]
    .concat()
}

fn gauge(name: &str, status: &Status, value: fn(&Ring) -> isize) -> String {
    let samples = status.rings.iter().map(|ring| sample(name, &ring.ring, value(ring)));
    format!("# TYPE {name} gauge\n{}", String::from_iter(samples))
}

fn sample(name: &str, ring: &str, value: isize) -> String {
    format!("{name}{{ring=\"{ring}\"}} {value}\n")
}
