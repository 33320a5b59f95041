//! The site's side of OpenID Connect: the code flow, with PKCE. No token leaves this module.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{Request, StatusCode, header};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use keel_proof::Hash;
use openidconnect::OAuth2TokenResponse;
use openidconnect::core::{
    CoreAuthPrompt, CoreAuthenticationFlow, CoreClient, CoreIdToken, CoreProviderMetadata,
};
use openidconnect::{
    AccessToken, AuthorizationCode, ClientId, ClientSecret, CsrfToken, EndpointMaybeSet, EndpointNotSet,
};
use openidconnect::{EndpointSet, IssuerUrl, Nonce, PkceCodeChallenge, PkceCodeVerifier, RedirectUrl, Scope};
use serde_json::{Map, Value};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::names::plain_name;
use super::settings::ProviderSettings;
use crate::failure::{Failure, Result};
use crate::fetch::{Fetcher, with_causes};

/// How long the provider's addresses and keys are kept.
const KEPT_FOR: Duration = Duration::from_secs(300);

/// The provider is asked for them no more often than this, whatever strangers do.
const PAUSE: Duration = Duration::from_secs(2);

/// With any `max_age`, a provider must say when it last authenticated her. This one asks for nothing else.
const MAX_AGE: Duration = Duration::from_secs(365 * 24 * 3600);

/// The claims from which her name is made. The first that gives one counts.
const NAME_CLAIMS: [&str; 3] = ["preferred_username", "email", "name"];

type Claims = Map<String, Value>;

type Client = CoreClient<
    EndpointSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointMaybeSet,
    EndpointMaybeSet,
>;

pub struct Provider {
    settings: ProviderSettings,
    issuer: IssuerUrl,
    callback: RedirectUrl,
    fetcher: Fetcher,
    /// The last attempt to read the provider's addresses and keys, and when it ended.
    discovered: Mutex<Option<(Instant, Option<Arc<Client>>)>>,
}

/// The secrets of one browser's attempt to sign in.
pub struct Attempt {
    pub state: String,
    pub nonce: String,
    pub verifier: String,
}

/// Someone for whom the provider has vouched.
#[derive(Clone)]
pub struct Visitor {
    /// A hash of the issuer and of her subject there. Names and mail addresses can pass to others.
    pub account: Hash,
    /// The nearest to what she is called there that a group may give.
    pub name: Option<String>,
    /// The second, since 1970, in which she last proved to the provider who she is. Some providers do not say.
    pub authenticated: Option<i64>,
    /// When the provider vouched for her.
    pub arrived: Instant,
}

impl Provider {
    pub fn new(settings: ProviderSettings, callback: String) -> io::Result<Self> {
        let issuer = IssuerUrl::new(settings.issuer.clone()).map_err(with_causes)?;
        let callback = RedirectUrl::new(callback).map_err(with_causes)?;
        let fetcher = Fetcher::towards(issuer.url())?;
        Ok(Self { settings, issuer, callback, fetcher, discovered: Mutex::default() })
    }

    /// Where the browser goes to sign in. With `asks_again`, a session that the provider remembers is not enough.
    pub async fn address_for(&self, attempt: Attempt, asks_again: bool) -> Result<String> {
        let client = self.client(KEPT_FOR).await?;
        let challenge =
            PkceCodeChallenge::from_code_verifier_sha256(&PkceCodeVerifier::new(attempt.verifier));
        let scopes = ["profile".into(), "email".into()].into_iter().chain(self.settings.scopes.clone());
        let mut request = client
            .authorize_url(
                CoreAuthenticationFlow::AuthorizationCode,
                || CsrfToken::new(attempt.state),
                || Nonce::new(attempt.nonce),
            )
            .add_scopes(scopes.map(Scope::new))
            .set_max_age(MAX_AGE)
            .set_pkce_challenge(challenge);
        if asks_again {
            request = request.add_prompt(CoreAuthPrompt::Login);
        }
        Ok(request.url().0.into())
    }

    /// Exchanges the code that the browser has brought back, and verifies the token.
    pub async fn visitor(&self, attempt: Attempt, code: String) -> Result<Visitor> {
        let client = self.client(KEPT_FOR).await?;
        let exchange = client.exchange_code(AuthorizationCode::new(code)).map_err(refused)?;
        let exchange = exchange.set_pkce_verifier(PkceCodeVerifier::new(attempt.verifier));
        let fetch = |request| self.fetcher.clone().fetch(request);
        let answer = exchange.request_async(&fetch).await.map_err(refused)?;
        let token =
            answer.extra_fields().id_token().ok_or_else(|| refused(io::Error::other("no ID token")))?;
        let nonce = Nonce::new(attempt.nonce);
        let verified = token.claims(&client.id_token_verifier(), &nonce);
        let claims = match verified {
            Ok(claims) => claims,
            // The provider may have changed its keys.
            Err(_) => {
                token.claims(&self.client(PAUSE).await?.id_token_verifier(), &nonce).map_err(refused)?
            }
        };
        let subject = claims.subject().as_str();
        let mut all = claims_in(token)?;
        // In the code flow a provider may give all other claims only at UserInfo (OpenID Connect Core, section 5.4).
        if name_in(&all).is_none() || self.settings.require.keys().any(|name| !all.contains_key(name)) {
            for (name, value) in self.user_info(&client, answer.access_token(), subject).await? {
                all.entry(name).or_insert(value);
            }
        }
        self.require_claims(&all)?;
        let issuer = self.settings.first_issuer.as_ref().unwrap_or(&self.settings.issuer);
        Ok(Visitor {
            account: Hash::of("keel/account/1", &(issuer, subject)),
            name: name_in(&all),
            authenticated: claims.auth_time().map(|time| time.timestamp()),
            arrived: Instant::now(),
        })
    }

    /// It is empty only if the provider has no such endpoint. The library's own call would refuse a flaw in any claim.
    async fn user_info(&self, client: &Client, token: &AccessToken, subject: &str) -> Result<Claims> {
        let Some(address) = client.user_info_url() else { return Ok(Claims::new()) };
        let request = Request::get(address.as_str())
            .header(header::AUTHORIZATION, format!("Bearer {}", token.secret()))
            .header(header::ACCEPT, "application/json");
        let request = request.body(Vec::new()).map_err(refused)?;
        let answer = self.fetcher.clone().fetch(request).await.map_err(refused)?;
        if !answer.status().is_success() {
            return Err(refused(io::Error::other(format!("UserInfo has answered {}", answer.status()))));
        }
        let claims: Claims = serde_json::from_slice(answer.body())
            .map_err(|_| refused(io::Error::other("UserInfo must answer with plain JSON")))?;
        if claims.get("sub").and_then(Value::as_str) != Some(subject) {
            return Err(refused(io::Error::other("UserInfo has answered for another account")));
        }
        Ok(claims)
    }

    fn require_claims(&self, claims: &Claims) -> Result<()> {
        let is_met =
            |name: &String, wanted: &String| claims.get(name).is_some_and(|it| has_value(it, wanted));
        match self.settings.require.iter().find(|(name, wanted)| !is_met(name, wanted)) {
            Some((name, wanted)) => {
                let why = format!(
                    "this site is only for accounts whose {name:?} has {wanted:?}; ask whoever runs it"
                );
                Err(Failure::new(StatusCode::FORBIDDEN, why))
            }
            None => Ok(()),
        }
    }

    /// Says in the log if the provider cannot be used.
    pub async fn check(&self) {
        _ = self.client(KEPT_FOR).await;
    }

    async fn client(&self, oldest: Duration) -> Result<Arc<Client>> {
        let mut discovered = self.discovered.lock().await;
        let is_due = match &*discovered {
            Some((when, Some(_))) => when.elapsed() > oldest,
            Some((when, None)) => when.elapsed() > PAUSE,
            None => true,
        };
        if is_due {
            let client = self.discover().await;
            let client = client.inspect_err(|error| tracing::warn!("cannot use {}: {error}", *self.issuer));
            *discovered = Some((Instant::now(), client.ok().map(Arc::new)));
        }
        let why = "the site cannot reach your institution's sign-in service; try again soon";
        discovered
            .as_ref()
            .and_then(|it| it.1.clone())
            .ok_or_else(|| Failure::new(StatusCode::FAILED_DEPENDENCY, why))
    }

    async fn discover(&self) -> io::Result<Client> {
        let fetch = |request| self.fetcher.clone().fetch(request);
        let metadata =
            CoreProviderMetadata::discover_async(self.issuer.clone(), &fetch).await.map_err(with_causes)?;
        let id = ClientId::new(self.settings.client_id.clone());
        let secret = ClientSecret::new(self.settings.client_secret.clone());
        Ok(CoreClient::from_provider_metadata(metadata, id, Some(secret))
            .set_redirect_uri(self.callback.clone()))
    }
}

/// The token must have been verified.
fn claims_in(token: &CoreIdToken) -> Result<Claims> {
    let text = token.to_string();
    let payload =
        BASE64_URL_SAFE_NO_PAD.decode(text.split('.').nth(1).unwrap_or_default()).map_err(refused)?;
    serde_json::from_slice(&payload).map_err(refused)
}

fn name_in(claims: &Claims) -> Option<String> {
    NAME_CLAIMS.iter().find_map(|claim| plain_name(claims.get(*claim)?.as_str()?))
}

fn has_value(claim: &Value, wanted: &str) -> bool {
    match claim {
        Value::String(text) => text == wanted,
        Value::Array(all) => all.iter().any(|it| has_value(it, wanted)),
        Value::Bool(is_true) => is_true.to_string() == wanted,
        _ => false,
    }
}

fn refused(error: impl std::error::Error) -> Failure {
    let why = format!("your sign-in could not be confirmed; start again ({})", with_causes(error));
    Failure::new(StatusCode::FORBIDDEN, why)
}
