//! Signing out, which also works from a page whose session has ended.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Redirect, Response};
use keel_proof::Hash;

use super::{Cookie, Lab};
use crate::credentials::is_same;
use crate::pages;

/// The cookies after signing out. The next person at that browser must not get in on the provider's memory.
pub const SIGNED_OUT: &str = "signed-out";

impl Lab {
    /// The site's own key seals it, so it outlasts a restart.
    pub(super) fn account_cookie(&self, account: Hash, authenticated: Option<i64>) -> String {
        let secret = self.host.handle.profile.key().seed();
        let seal = Hash::of("keel web account cookie", &(secret, account, authenticated));
        format!("{account}.{}.{seal}", authenticated.map(|it| it.to_string()).unwrap_or_default())
    }

    /// One whose authentication counts no more is refused, so a lost browser cannot sign her out again and again.
    fn account_in(&self, cookie: &str) -> Option<(Hash, Option<i64>)> {
        let [account, authenticated, _] = Vec::from_iter(cookie.split('.'))[..] else { return None };
        let (account, authenticated) = (account.parse().ok()?, authenticated.parse().ok());
        let is_sealed = is_same(cookie, &self.account_cookie(account, authenticated));
        (is_sealed && self.sessions.counts(account, authenticated)).then_some((account, authenticated))
    }

    async fn sign_out(&self, account: Hash, authenticated: Option<i64>) -> Response {
        if let Err(error) = self.sessions.sign_out(account, authenticated).await {
            tracing::warn!("a sign-out holds only until the site stops, since it cannot be written: {error}");
        }
        let Err(failure) = self.members.sign_out(account).await else {
            return Redirect::to("/").into_response();
        };
        let flaw = format!(
            "You are signed out everywhere, but a machine that was invited in the last hour may still join ({}). Sign in and \
             out again, or look at your devices in an hour.",
            failure.detail
        );
        (failure.status, pages::signed_out_in_part(&flaw)).into_response()
    }
}

/// Ends her session in every browser.
pub async fn sign_out(State(lab): State<Arc<Lab>>, headers: HeaderMap) -> Response {
    let live = lab.session(&headers).map(|session| (session.visitor.account, session.visitor.authenticated));
    let who = live.or_else(|| lab.cookies(Cookie::Account, &headers).find_map(|it| lab.account_in(it)));
    let answer = match who {
        // It goes on if she closes the page.
        Some((account, authenticated)) => {
            let lab = Arc::clone(&lab);
            let task = tokio::spawn(async move { lab.sign_out(account, authenticated).await });
            task.await.unwrap_or_else(|_| StatusCode::INTERNAL_SERVER_ERROR.into_response())
        }
        None => {
            let flaw = "This browser was signed out already, so no other was. To sign out everywhere, sign in and out again.";
            (StatusCode::FORBIDDEN, pages::signed_out_in_part(flaw)).into_response()
        }
    };
    lab.with_cookies(&[(Cookie::Session, SIGNED_OUT), (Cookie::Account, SIGNED_OUT)], answer)
}
