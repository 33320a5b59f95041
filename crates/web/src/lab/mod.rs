//! A lab's site, which signs people in by OpenID Connect and holds a key for each (rule W30).
//!
//! `sign_in` and `sign_out` have the steps, `provider` checks who someone is, and `sessions` has the cookies. `members` finds whose an
//! account is, with `names` and `held_keys`. `repairs` looks after those keys when a ring has been recovered.

mod held_keys;
mod members;
mod names;
mod provider;
mod repairs;
mod sessions;
mod settings;
mod sign_in;
mod sign_out;

use std::io;
use std::sync::Arc;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::{DefaultBodyLimit, Path, Request, State};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use axum::middleware::map_response;
use axum::response::{AppendHeaders, IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use futures_util::{TryStreamExt, stream};
use keel::Error;
use keel_http::{cannot_serve, new_secret};
use keel_proof::{Hash, Verifier};
use tokio::sync::Notify;
use tower::ServiceExt;

use crate::account::{Host, Terms};
use crate::bounds::Queues;
use crate::credentials::cookies_named;
use crate::failure::{Failure, Result};
use crate::pages;
use members::{Member, Members};
use provider::Provider;
use sessions::{Session, Sessions};
pub use settings::{LabSettings, ProviderSettings};

/// A device's invitation holds the cluster's directory.
const INVITATION_BYTES: usize = 2 << 20;

pub struct Lab {
    host: Host,
    terms: Arc<Terms>,
    provider: Provider,
    members: Members,
    sessions: Sessions,
    /// From this and a browser's cookie come the secrets of its attempt to sign in, so a stranger costs no memory.
    secret: String,
    /// For exchanging a code with the provider, which anyone can ask for.
    exchanges: Queues,
    has_visitors: Notify,
}

#[derive(Clone, Copy)]
enum Cookie {
    Session,
    Attempt,
    /// Says who last signed in at this browser. It is good only for signing her out.
    Account,
}

impl Lab {
    pub fn new(host: Host, settings: LabSettings, listens_at: &str) -> Result<Self, Error> {
        let LabSettings { address, charter, quota, provider } = settings;
        let profile = &host.handle.profile;
        let is_signed = Verifier::default().charter(profile.directory().cluster, &charter).is_ok();
        if !is_signed || charter.site != profile.key().public() {
            return Err(cannot_serve(profile, "the charter is for another key, or another cluster").into());
        }
        let terms = Arc::new(Terms::new(address.unwrap_or(listens_at.into()), quota));
        let provider = Provider::new(provider, format!("{}/signed-in", terms.address));
        let cannot_use = keel::raw::Cause::io(format!("cannot use {}", profile.folder().display()));
        let sessions = Sessions::open(profile.folder()).map_err(cannot_use)?;
        Ok(Self {
            provider: provider.map_err(cannot_start)?,
            members: Members::new(host.clone(), charter, Arc::clone(&terms)),
            host,
            terms,
            sessions,
            secret: new_secret(),
            exchanges: Queues::default(),
            has_visitors: Notify::new(),
        })
    }

    pub fn address(&self) -> &str {
        &self.terms.address
    }

    pub async fn run(self: Arc<Self>) {
        let warm_up = async {
            self.provider.check().await;
            self.has_visitors.notified().await;
            self.host.handle.clone().keep_warm().await;
        };
        tokio::join!(warm_up, repairs::keep_repairing(&self.members));
    }

    fn is_https(&self) -> bool {
        self.address().starts_with("https:")
    }

    /// A browser lets only this very host, over HTTPS, set a cookie whose name has that prefix.
    fn name_of(&self, cookie: Cookie) -> &'static str {
        match (cookie, self.is_https()) {
            (Cookie::Session, true) => "__Host-keel",
            (Cookie::Attempt, true) => "__Host-keel-attempt",
            (Cookie::Account, true) => "__Host-keel-account",
            (Cookie::Account, false) => "keel-lab-account",
            (Cookie::Session, false) => "keel-lab",
            (Cookie::Attempt, false) => "keel-lab-attempt",
        }
    }

    fn cookies<'a>(&self, cookie: Cookie, headers: &'a HeaderMap) -> impl Iterator<Item = &'a str> + use<'a> {
        cookies_named(self.name_of(cookie), headers)
    }

    /// Answers with cookies that last until the browser closes.
    fn with_cookies(&self, cookies: &[(Cookie, &str)], answer: impl IntoResponse) -> Response {
        let secure = if self.is_https() { "; Secure" } else { "" };
        let header = |(cookie, value): &(Cookie, &str)| {
            let name = self.name_of(*cookie);
            (header::SET_COOKIE, format!("{name}={value}; Path=/; HttpOnly; SameSite=Lax{secure}"))
        };
        (AppendHeaders(cookies.iter().map(header)), answer).into_response()
    }

    fn session(&self, headers: &HeaderMap) -> Option<Session> {
        self.cookies(Cookie::Session, headers).find_map(|cookie| self.sessions.find(cookie))
    }

    fn derive(&self, purpose: &str, from: &str) -> Hash {
        Hash::of("keel web sign-in", &(&self.secret, purpose, from))
    }
}

fn cannot_start(error: io::Error) -> Error {
    keel::raw::Cause::io("cannot use the provider")(error).into()
}

pub fn routes(lab: Arc<Lab>) -> Router {
    let is_https = lab.is_https();
    Router::new()
        .route("/sign-in", get(sign_in::begin))
        .route("/signed-in", get(sign_in::finish))
        .route(
            "/join",
            get(sign_in::offer).post(sign_in::join).layer(DefaultBodyLimit::max(INVITATION_BYTES)),
        )
        .route("/sign-out", post(sign_out::sign_out))
        .route("/welcome/{ticket}", get(welcome))
        .fallback(to_her_pages)
        .with_state(lab)
        .layer(map_response(move |mut response: Response| async move {
            if is_https {
                let year = HeaderValue::from_static("max-age=31536000");
                response.headers_mut().insert(header::STRICT_TRANSPORT_SECURITY, year);
            }
            response
        }))
}

async fn to_her_pages(State(lab): State<Arc<Lab>>, request: Request) -> Response {
    let is_top = request.uri().path() == "/";
    match lab.session(request.headers()) {
        Some(Session { member: Some(_), .. }) if is_top => Redirect::to("/projects").into_response(),
        Some(Session { member: Some(member), visitor }) => {
            if member.take_check() {
                tokio::spawn(end_if_ended(Arc::clone(&lab), visitor.account, Arc::clone(&member)));
            }
            let mut signed_out = Box::pin(Arc::clone(&member.signed_out).notified_owned());
            // A sign-out since the first look has not woken that.
            if lab.session(request.headers()).is_some() {
                let only_reads = request.method().is_safe();
                let answer = tokio::select! {
                    biased;
                    () = &mut signed_out => None,
                    answer = member.routes.clone().oneshot(request) => Some(answer.into_response()),
                };
                match answer {
                    Some(answer) => return answer.map(|body| until(signed_out, member, body)),
                    None if only_reads => {}
                    // Its update may be with a ring already.
                    None => return Failure::cut_off().into_response(),
                }
            }
            (StatusCode::FORBIDDEN, pages::entrance(lab.members.group(), Some("/"))).into_response()
        }
        _ if is_top => pages::entrance(lab.members.group(), None).into_response(),
        _ => {
            let wanted = request.uri().path_and_query().filter(|_| request.method() == Method::GET);
            let page = pages::entrance(lab.members.group(), Some(wanted.map_or("/", |it| it.as_str())));
            (StatusCode::FORBIDDEN, page).into_response()
        }
    }
}

/// A download breaks off at a sign-out. It keeps `member` alive, since the sign-out finds her requests through that.
fn until(
    signed_out: impl Future<Output = ()> + Send + Unpin + 'static,
    member: Arc<Member>,
    body: Body,
) -> Body {
    if body.size_hint().exact().is_some() {
        return body;
    }
    let state = (signed_out, member, body.into_data_stream());
    Body::from_stream(stream::try_unfold(state, |(mut signed_out, member, mut chunks)| async move {
        let chunk = tokio::select! {
            biased;
            () = &mut signed_out => return Err(axum::Error::new("she has signed out")),
            chunk = chunks.try_next() => chunk?,
        };
        Ok(chunk.map(|chunk| (chunk, (signed_out, member, chunks))))
    }))
}

/// No request waits for this, since projects work while the catalog does not.
async fn end_if_ended(lab: Arc<Lab>, account: Hash, member: Arc<Member>) {
    if let Ok(false) = member.is_live().await {
        lab.sessions.end_with(account, &member).await;
    }
}

/// What `keel login` waits for. It is of no use without the ticket's secret.
async fn welcome(State(lab): State<Arc<Lab>>, Path(ticket): Path<String>) -> Result<Response> {
    Ok(match lab.terms.welcome_for(ticket.parse().map_err(|_| Failure::malformed("that is no ticket"))?) {
        Some(text) => text.into_response(),
        None => StatusCode::NO_CONTENT.into_response(),
    })
}
