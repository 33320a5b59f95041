//! Starting a user's own site or a lab's, and the table of their routes.

use std::sync::Arc;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::{from_fn, from_fn_with_state, map_request, map_response};
use axum::routing::{MethodRouter, get, post};
use hyper_util::service::TowerToHyperService;
use keel::Error;
use keel::raw::Profile;
use keel_http::{Listener, Options};
use tokio::task::JoinSet;

use crate::account::Host;
use crate::credentials::Credentials;
use crate::lab::{self, Lab, LabSettings};
use crate::routes::routes_of;
use crate::{bounds, guard, pages, visits};

/// The most that a form may hold. An upload is streamed, and has no limit.
const FORM_BYTES: usize = 16_000;

/// A browser opens six connections, so a lab's site takes more than a gateway does. Each may buffer less.
const LAB_CONNECTIONS: usize = 4000;
const LAB_BUFFER_BYTES: usize = 32 * 1024;

/// A running site. It serves until it is dropped.
pub struct Site {
    url: String,
    entrance: String,
    _tasks: JoinSet<()>,
}

impl Site {
    /// Serves the user of `profile`, and nobody else. Must be called within a tokio runtime.
    pub fn start(profile: &Profile, options: &Options) -> Result<Self, Error> {
        let listener = Listener::bind(options.listen, options.tls.as_ref())?;
        let host = Host::connect(profile, options)?;
        let credentials = Arc::new(Credentials::new(options.tls.is_some()));
        let entrance = format!("{}/?token={}", listener.url(), credentials.token());
        let account = Arc::new(host.account(host.handle.clone(), credentials.prefix().into(), None));

        let mut tasks = JoinSet::new();
        tasks.spawn(Arc::clone(&account).learn_name());
        tasks.spawn(host.handle.clone().keep_warm());
        let own = routes_of(account)
            .route("/sign-out", post(guard::sign_out).with_state(Arc::clone(&credentials)))
            .route_layer(from_fn_with_state(Arc::clone(&credentials), guard::require_session));
        let routes = Router::new()
            .route("/", get(guard::sign_in).post(guard::sign_in))
            .with_state(Arc::clone(&credentials))
            .nest(credentials.prefix(), own)
            .fallback(pages::not_found);
        Ok(Self::serve(listener, &host, routes, entrance, tasks))
    }

    /// Serves whoever signs in with the lab's provider. `profile` is the site's own, which the lab's charter names.
    pub fn start_for_lab(profile: &Profile, options: &Options, settings: LabSettings) -> Result<Self, Error> {
        let listener = Listener::bind(options.listen, options.tls.as_ref())?;
        let host = Host::connect(profile, options)?;
        let lab = Arc::new(Lab::new(host.clone(), settings, listener.url())?);
        let entrance = lab.address().to_owned();
        let mut tasks = JoinSet::new();
        tasks.spawn(Arc::clone(&lab).run());
        let listener = listener.with_limits(LAB_CONNECTIONS, LAB_BUFFER_BYTES);
        Ok(Self::serve(listener, &host, lab::routes(lab), entrance, tasks))
    }

    fn serve(
        listener: Listener,
        host: &Host,
        routes: Router,
        entrance: String,
        mut tasks: JoinSet<()>,
    ) -> Self {
        let url = listener.url().to_owned();
        let routes = routes
            .merge(assets())
            .layer(DefaultBodyLimit::max(FORM_BYTES))
            .layer(from_fn(guard::refuse_other_origins))
            .merge(visits::routes(host))
            .layer(map_response(guard::confine));
        // A site with no certificate is reached from elsewhere only through a proxy.
        let routes = match url.starts_with("https:") {
            true => routes,
            false => routes.layer(map_request(bounds::as_the_proxy_reports)),
        };
        tasks.spawn(listener.serve(TowerToHyperService::new(routes)));
        let monitor = Arc::clone(&host.monitor);
        tasks.spawn(async move { monitor.run().await });
        Self { url, entrance, _tasks: tasks }
    }

    /// Where it listens.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// The address at which to sign in. That of a user's own site holds her token.
    pub fn entrance(&self) -> &str {
        &self.entrance
    }
}

fn assets() -> Router {
    Router::new()
        .route("/keel.css", asset("text/css; charset=utf-8", crate::document::STYLE))
        .route("/keel.js", asset("text/javascript; charset=utf-8", include_str!("../assets/keel.js")))
        .route("/keel.svg", asset("image/svg+xml", include_str!("../assets/keel.svg")))
}

fn asset(media_type: &'static str, text: &'static str) -> MethodRouter {
    get(async move || ([(CONTENT_TYPE, media_type)], text))
}
