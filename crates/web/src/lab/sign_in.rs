//! The steps of signing in: to the provider, back from it, and for a newcomer the choice of how to join.

use std::sync::Arc;

use axum::extract::{FromRequest, Query, Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Redirect, Response};
use axum::{Extension, Form};
use keel::DeviceInvite;
use keel_http::{Peer, new_secret};
use keel_proof::Document;
use serde::Deserialize;

use super::members::{Offer, Way};
use super::provider::{Attempt, Visitor};
use super::sessions::{STEP_LIFETIME, Session, this_second};
use super::sign_out::SIGNED_OUT;
use super::{Cookie, Lab};
use crate::credentials::is_same;
use crate::failure::{Failure, Result};
use crate::pages;

/// The page to come back to goes into a cookie, in hex.
const NEXT_BYTES: usize = 1800;

#[derive(Deserialize)]
pub struct Wanted {
    #[serde(default)]
    next: String,
}

#[derive(Deserialize)]
pub struct Returned {
    #[serde(default)]
    state: String,
    code: Option<String>,
}

#[derive(Deserialize)]
pub struct Choice {
    /// The text of a file that `keel device invite` wrote.
    invitation: Option<String>,
}

/// What the cookie of an attempt says. The attempt's secrets come from the whole cookie, so nobody can change it.
struct Begun {
    /// The second since 1970.
    at: i64,
    /// Whether the provider was told not to go by its memory.
    asks_again: bool,
    next: String,
}

impl Begun {
    fn to_cookie(&self) -> String {
        format!("{}.{}.{}.{}", new_secret(), self.at, self.asks_again, hex::encode(&self.next))
    }

    fn from_cookie(cookie: &str) -> Option<Self> {
        let [_, at, asks_again, next] = Vec::from_iter(cookie.split('.'))[..] else { return None };
        let next = String::from_utf8(hex::decode(next).ok()?).ok()?;
        Some(Self { at: at.parse().ok()?, asks_again: asks_again.parse().ok()?, next })
    }

    fn is_recent(&self) -> bool {
        this_second().abs_diff(self.at) < STEP_LIFETIME.as_secs()
    }
}

impl Lab {
    fn attempt(&self, cookie: &str) -> Attempt {
        let [state, nonce, verifier] =
            ["state", "nonce", "verifier"].map(|it| self.derive(it, cookie).to_string());
        Attempt { state, nonce, verifier }
    }

    async fn send_to_provider(&self, next: &str, asks_again: bool) -> Result<Response> {
        let cookie = Begun { at: this_second(), asks_again, next: next.into() }.to_cookie();
        let provider = self.provider.address_for(self.attempt(&cookie), asks_again).await?;
        Ok(self.with_cookies(&[(Cookie::Attempt, &cookie)], Redirect::to(&provider)))
    }

    fn newcomer(&self, headers: &HeaderMap) -> Option<Visitor> {
        self.session(headers).filter(|session| session.member.is_none()).map(|session| session.visitor)
    }

    async fn let_in(&self, visitor: Visitor, way: Way, next: &str) -> Result<Response> {
        self.has_visitors.notify_one();
        let account = visitor.account;
        let member = self
            .members
            .admit(&visitor, way, |ended| async move { self.sessions.end_with(account, &ended).await })
            .await?;
        let page = if member.is_some() { next.to_owned() } else { pages::join_address(next) };
        let seal = self.account_cookie(account, visitor.authenticated);
        let Some(session) = self.sessions.begin(Session { visitor, member }).await else {
            return self.send_to_provider(next, true).await;
        };
        let cookies = [(Cookie::Session, &*session), (Cookie::Account, &*seal)];
        Ok(self.with_cookies(&cookies, Redirect::to(&format!("{}{page}", self.address()))))
    }
}

/// A path on this site. It is put after the site's own address, so it can name no other.
fn own_page(next: &str) -> &str {
    let is_plain = next.len() <= NEXT_BYTES && next.bytes().all(|byte| byte.is_ascii_graphic());
    if is_plain && next.starts_with("/projects") || next == "/devices" { next } else { "/projects" }
}

pub async fn begin(
    State(lab): State<Arc<Lab>>,
    Query(wanted): Query<Wanted>,
    headers: HeaderMap,
) -> Result<Response> {
    let has_signed_out = lab.cookies(Cookie::Session, &headers).any(|it| it == SIGNED_OUT);
    lab.send_to_provider(own_page(&wanted.next), has_signed_out).await
}

/// Only the browser that began an attempt can finish it, so nobody can sign another in as himself. It works once, so
/// the provider's address in her browser's history is of no use.
pub async fn finish(
    State(lab): State<Arc<Lab>>,
    Extension(peer): Extension<Peer>,
    Query(returned): Query<Returned>,
    headers: HeaderMap,
) -> Result<Response> {
    let cookie =
        lab.cookies(Cookie::Attempt, &headers).find(|it| is_same(&returned.state, &lab.attempt(it).state));
    let begun = cookie.and_then(Begun::from_cookie).filter(Begun::is_recent);
    let (Some(cookie), Some(begun), Some(code)) = (cookie, begun, returned.code) else {
        return Err(start_again(
            "was cancelled, took too long, or was not the last one begun in this browser",
        ));
    };
    let turn = lab.exchanges.turn_of(peer).await?;
    let visitor = lab.provider.visitor(lab.attempt(cookie), code).await?;
    drop(turn);
    if !lab.sessions.finish_attempt(cookie) {
        return Err(start_again("has been used"));
    }
    match (lab.sessions.counts(visitor.account, visitor.authenticated), begun.asks_again) {
        (true, _) => lab.let_in(visitor, Way::Return, &begun.next).await,
        (false, false) => lab.send_to_provider(&begun.next, true).await,
        (false, true) => {
            Err(start_again("does not show that you have proved who you are since you signed out"))
        }
    }
}

fn start_again(flaw: &str) -> Failure {
    Failure::new(StatusCode::FORBIDDEN, format!("that sign-in {flaw}; start again"))
}

pub async fn offer(
    State(lab): State<Arc<Lab>>,
    Query(wanted): Query<Wanted>,
    headers: HeaderMap,
) -> Result<Response> {
    let Some(visitor) = lab.newcomer(&headers) else { return Ok(Redirect::to("/").into_response()) };
    let _turn = lab.members.newcomers_turn(&visitor)?;
    let next = own_page(&wanted.next);
    let page = match lab.members.offer(&visitor).await? {
        Offer::New(name) => pages::join(lab.members.group(), &name, next),
        Offer::Known(name) => pages::invite_again(&name, next),
    };
    Ok(page.into_response())
}

/// The form may be large, so it is read only after the session.
pub async fn join(
    State(lab): State<Arc<Lab>>,
    Query(wanted): Query<Wanted>,
    request: Request,
) -> Result<Response> {
    let Some(visitor) = lab.newcomer(request.headers()) else { return Ok(Redirect::to("/").into_response()) };
    let _turn = lab.members.newcomers_turn(&visitor)?;
    let Form(choice) = Form::<Choice>::from_request(request, &()).await.map_err(Failure::malformed)?;
    let way = match choice.invitation.map(|text| DeviceInvite::from_text(text.as_bytes())) {
        Some(Ok(invite)) => Way::Invited(invite.into()),
        Some(Err(why)) => {
            return Err(Failure::malformed(format!("that is no invitation for a device: {why}")));
        }
        None => Way::Enrol,
    };
    lab.let_in(visitor, way, own_page(&wanted.next)).await
}
