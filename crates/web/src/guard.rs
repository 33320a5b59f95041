//! Who may use the site, and what a browser may do with its answers.
//!
//! On a user's own site, she presents her token once, and gets a session cookie. Browsers send a host's cookies to every port of
//! that host, and on a login node other people own the other ports. So each user's pages lie under a prefix that
//! only the token reveals, and the cookie is confined to that prefix.
//!
//! Over plain HTTP a browser cannot tell the site from a program that took its port after it stopped. It would
//! hand that program the token from a bookmark, and the prefix and the cookie from an open tab. So
//! all three are new at each start.

use std::sync::Arc;

use axum::Form;
use axum::extract::{Request, State};
use axum::http::header::{self, HeaderMap, HeaderName, HeaderValue};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Redirect, Response};
use serde::Deserialize;

use crate::credentials::Credentials;
use crate::failure::Failure;
use crate::links::Links;
use crate::pages;

/// A page runs the site's one script and nothing else, so markup that escaped the templates would still be inert.
const PAGE_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
                           form-action 'self'; base-uri 'none'; frame-ancestors 'none'";

/// If a browser shows stored bytes as a document, that document runs no script, loads nothing and has no origin.
pub const CONTENT_POLICY: &str =
    "sandbox; default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'";

#[derive(Deserialize)]
pub struct SignIn {
    token: Option<String>,
}

/// Exchanges a token, from the address or from the form, for a cookie. The redirect takes the token out of the
/// address bar.
pub async fn sign_in(State(credentials): State<Arc<Credentials>>, Form(form): Form<SignIn>) -> Response {
    let Some(pasted) = form.token else { return pages::sign_in(None).into_response() };
    // People may paste the whole address, which ends in the token.
    let token = pasted.trim().rsplit('=').next().unwrap_or_default();
    let Some(cookie) = credentials.cookie_for(token) else {
        return (StatusCode::FORBIDDEN, pages::sign_in(Some("That token is not this site's.")))
            .into_response();
    };
    ([(header::SET_COOKIE, cookie)], Redirect::to(&Links::under(credentials.prefix()).projects()))
        .into_response()
}

/// Ends the user's session in every browser, and the token.
pub async fn sign_out(State(credentials): State<Arc<Credentials>>) -> Redirect {
    credentials.end_session();
    Redirect::to("/")
}

pub async fn require_session(
    State(credentials): State<Arc<Credentials>>,
    request: Request,
    next: Next,
) -> Response {
    if !credentials.has_session(request.headers()) {
        return (StatusCode::FORBIDDEN, pages::sign_in(Some("You are signed out."))).into_response();
    }
    next.run(request).await
}

/// Refuses a change that does not come from the site's own pages. `SameSite` is not enough, since it counts every
/// port of a host as one site.
pub async fn refuse_other_origins(request: Request, next: Next) -> Response {
    let is_read = matches!(*request.method(), Method::GET | Method::HEAD);
    if is_read || is_same_origin(request.headers()) {
        return next.run(request).await;
    }
    Failure::new(StatusCode::FORBIDDEN, "this request did not come from one of the site's own pages")
        .into_response()
}

/// Browsers send `Sec-Fetch-Site` only over HTTPS and to loopback. Elsewhere `Origin` must name this host.
fn is_same_origin(headers: &HeaderMap) -> bool {
    let text = |name| headers.get(name).and_then(|value| value.to_str().ok());
    if let Some(site) = text("sec-fetch-site") {
        return site == "same-origin";
    }
    let origin = text("origin").and_then(|origin| origin.split_once("://"));
    origin.is_some_and(|(_, authority)| Some(authority) == text("host"))
}

/// Adds the security headers that keep other sites from framing, embedding or reading a response. A header that
/// the response already has is kept.
pub async fn confine(mut response: Response) -> Response {
    let headers = [
        ("content-security-policy", PAGE_POLICY),
        ("x-content-type-options", "nosniff"),
        ("cross-origin-resource-policy", "same-origin"),
        ("cross-origin-opener-policy", "same-origin"),
        ("referrer-policy", "same-origin"),
        // A cached page could show an older version than the user has since seen.
        ("cache-control", "no-store"),
    ];
    for (name, value) in headers {
        response
            .headers_mut()
            .entry(HeaderName::from_static(name))
            .or_insert(HeaderValue::from_static(value));
    }
    response
}
