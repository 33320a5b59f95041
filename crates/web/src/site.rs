//! Starting the site, and the table of its routes.

use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::{from_fn, from_fn_with_state, map_response};
use axum::routing::{MethodRouter, get, post};
use hyper_util::service::TowerToHyperService;
use keel::Error;
use keel::raw::Profile;
use keel_http::{Listener, Options, cannot_serve};
use tokio::task::JoinSet;

use super::credentials::Credentials;
use crate::account::Account;
use crate::guard;
use crate::{content, folders, forms, pages};
use keel_admin::monitor::Monitor;

/// The most that a form may hold. An upload is streamed, and has no limit.
const FORM_BYTES: usize = 16_000;

/// A running site. It serves until it is dropped.
pub struct Site {
    url: String,
    tokens: Vec<String>,
    _tasks: JoinSet<()>,
}

impl Site {
    /// Serves the user of `profile`, from that profile's site, and the users of the `others`. Must be called within
    /// a tokio runtime.
    pub fn start(profile: &Profile, others: &[Profile], options: &Options) -> Result<Self, Error> {
        let listener = Listener::bind(options.listen, options.tls.as_ref())?;
        // The site outlasts any job.
        let users = Options { is_fresh_once: false, tls: None, ..*options }.connect(profile, others)?;
        let first = users[0].0.clone();
        let monitor = Arc::new(Monitor::new(first.prober()));

        let (mut accounts, mut tokens) = (Vec::<Arc<Account>>::new(), Vec::new());
        for (keel, budget) in users {
            let credentials = Credentials::of(&keel.profile, options.tls.is_some())?;
            let token = credentials.token()?;
            if tokens.contains(&token) {
                return Err(cannot_serve(&keel.profile, "an earlier profile has the same web.token").into());
            }
            tokens.push(token);
            let (name, monitor) = (OnceLock::new(), Arc::clone(&monitor));
            accounts.push(Arc::new(Account { keel: keel.into(), budget, credentials, name, monitor }));
        }

        let url = listener.url().to_owned();
        let mut tasks = JoinSet::new();
        for account in &accounts {
            tasks.spawn(Arc::clone(account).learn_name());
        }
        tasks.spawn(listener.serve(TowerToHyperService::new(routes(accounts))));
        tasks.spawn(async move { monitor.run().await });
        tasks.spawn(first.keep_warm());
        Ok(Self { url, tokens, _tasks: tasks })
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    /// For each profile in turn, the address that signs its user in. Each holds that user's token.
    pub fn sign_in_urls(&self) -> Vec<String> {
        self.tokens.iter().map(|token| format!("{}/?token={token}", self.url)).collect()
    }
}

fn routes(accounts: Vec<Arc<Account>>) -> Router {
    let mut router = Router::new()
        .route("/", get(guard::sign_in).post(guard::sign_in))
        .route("/keel.css", asset("text/css; charset=utf-8", include_str!("../assets/keel.css")))
        .route("/keel.js", asset("text/javascript; charset=utf-8", include_str!("../assets/keel.js")))
        .route("/keel.svg", asset("image/svg+xml", include_str!("../assets/keel.svg")))
        .fallback(pages::not_found)
        .with_state(Arc::from(accounts.as_slice()));
    for account in accounts {
        router = router.nest(account.credentials.prefix(), routes_of(Arc::clone(&account)));
    }
    router
        .layer(DefaultBodyLimit::max(FORM_BYTES))
        .layer(from_fn(guard::refuse_other_origins))
        .layer(map_response(guard::confine))
}

/// One user's routes. No GET changes a file or a right.
fn routes_of(account: Arc<Account>) -> Router {
    Router::new()
        .route("/projects", get(pages::projects).post(forms::create_project))
        .route("/projects/{project}", get(pages::folder).post(folders::create))
        .route("/projects/{project}/file", get(pages::file))
        .route("/projects/{project}/content", get(content::download).put(content::upload))
        .route("/projects/{project}/latest", get(content::latest))
        .route("/projects/{project}/author", get(pages::author))
        .route("/projects/{project}/certificate", get(content::certificate))
        .route("/projects/{project}/deleted", get(pages::deleted))
        .route("/projects/{project}/delete", post(forms::delete))
        .route("/projects/{project}/delete-folder", get(pages::delete_folder).post(folders::delete))
        .route("/projects/{project}/restore", post(forms::restore))
        .route("/projects/{project}/snapshots", get(pages::snapshots))
        .route("/projects/{project}/people", get(pages::people).post(forms::share))
        .route("/cluster", get(pages::cluster))
        .route("/cluster/evidence", get(content::evidence))
        .route("/sign-out", post(guard::sign_out))
        .route_layer(from_fn_with_state(Arc::clone(&account), guard::require_session))
        .with_state(account)
}

fn asset<S: Clone + Send + Sync + 'static>(media_type: &'static str, text: &'static str) -> MethodRouter<S> {
    get(async move || ([(CONTENT_TYPE, media_type)], text))
}
