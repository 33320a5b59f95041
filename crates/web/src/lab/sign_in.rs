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

use super::members::Way;
use super::provider::{Attempt, Visitor};
use super::sessions::Signed;
use super::{Cookie, Lab};
use crate::credentials::is_same;
use crate::failure::{Failure, Result};
use crate::pages;

/// The session's cookie after signing out. The next person at that browser must not get in on the provider's memory.
const SIGNED_OUT: &str = "signed-out";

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

impl Lab {
    fn attempt(&self, cookie: &str) -> Attempt {
        let [state, nonce, verifier] =
            ["state", "nonce", "verifier"].map(|it| self.derive(it, cookie).to_string());
        Attempt { state, nonce, verifier }
    }

    fn newcomer(&self, headers: &HeaderMap) -> Option<Visitor> {
        if let Some(Signed::Newcomer(visitor)) = self.signed(headers) { Some(visitor) } else { None }
    }

    async fn let_in(&self, visitor: Visitor, way: Way, next: &str) -> Result<Response> {
        self.has_visitors.notify_one();
        let (who, next) = match self.members.admit(&visitor, way).await? {
            Some(member) => (Signed::Member(member), next.to_owned()),
            None => (Signed::Newcomer(visitor), pages::join_address(next)),
        };
        Ok(self.redirect(&format!("{}{next}", self.address()), Cookie::Session, &self.sessions.begin(who)))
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
    let cookie = format!("{}.{}", new_secret(), hex::encode(own_page(&wanted.next)));
    let has_signed_out = lab.cookies(Cookie::Session, &headers).any(|it| it == SIGNED_OUT);
    let provider = lab.provider.address_for(lab.attempt(&cookie), has_signed_out).await?;
    Ok(lab.redirect(&provider, Cookie::Attempt, &cookie))
}

/// Only the browser that began an attempt can finish it, so nobody can sign another in as himself.
pub async fn finish(
    State(lab): State<Arc<Lab>>,
    Extension(peer): Extension<Peer>,
    Query(returned): Query<Returned>,
    headers: HeaderMap,
) -> Result<Response> {
    let cookie =
        lab.cookies(Cookie::Attempt, &headers).find(|it| is_same(&returned.state, &lab.attempt(it).state));
    let Some((cookie, code)) = cookie.zip(returned.code) else {
        let why = "that sign-in was cancelled, or was not the last one begun in this browser; start again";
        return Err(Failure::new(StatusCode::FORBIDDEN, why));
    };
    let turn = lab.exchanges.turn_of(peer).await;
    let visitor = lab.provider.visitor(lab.attempt(cookie), code).await?;
    drop(turn);
    let next = cookie.split_once('.').and_then(|(_, next)| hex::decode(next).ok()).unwrap_or_default();
    lab.let_in(visitor, Way::Return, own_page(&String::from_utf8_lossy(&next))).await
}

pub async fn offer(
    State(lab): State<Arc<Lab>>,
    Query(wanted): Query<Wanted>,
    headers: HeaderMap,
) -> Result<Response> {
    let Some(visitor) = lab.newcomer(&headers) else { return Ok(Redirect::to("/").into_response()) };
    let name = lab.members.name_for(&visitor).await?;
    Ok(pages::join(lab.members.group(), &name, own_page(&wanted.next)).into_response())
}

/// The form may be large, so it is read only after the session.
pub async fn join(
    State(lab): State<Arc<Lab>>,
    Query(wanted): Query<Wanted>,
    request: Request,
) -> Result<Response> {
    let Some(visitor) = lab.newcomer(request.headers()) else { return Ok(Redirect::to("/").into_response()) };
    let _turn = lab.members.turn_to_join(&visitor)?;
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

/// Ends her session in every browser.
pub async fn sign_out(State(lab): State<Arc<Lab>>, headers: HeaderMap) -> Response {
    if let Some(who) = lab.signed(&headers) {
        lab.sessions.end_all_of(who.account());
    }
    lab.redirect("/", Cookie::Session, SIGNED_OUT)
}
