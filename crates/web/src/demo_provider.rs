//! A provider of OpenID Connect for `keel demo`. It listens only on loopback, and takes any name with its one password.

use std::collections::VecDeque;
use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use axum::{Form, Json, Router};
use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};
use futures_util::future::BoxFuture;
use headers::authorization::Basic;
use headers::{Authorization, HeaderMapExt};
use hyper_util::service::TowerToHyperService;
use keel_http::{Listener, new_secret};
use maud::{DOCTYPE, Markup, html};
use openidconnect::core::{CoreEdDsaPrivateSigningKey, CoreJwsSigningAlgorithm};
use openidconnect::{PkceCodeChallenge, PkceCodeVerifier, PrivateSigningKey};
use parking_lot::Mutex;
use reqwest::Url;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::credentials::is_same;
use crate::document::STYLE;
use crate::failure::{Failure, Result};
use crate::lab::ProviderSettings;

const CLIENT: &str = "keel-demo";
const OPEN_CODES: usize = 1000;

/// What stands before an Ed25519 seed in PKCS #8 (RFC 8410).
const KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// It is awaited before anyone is sent back to a site.
pub type Prepare = Box<dyn Fn() -> BoxFuture<'static, std::result::Result<(), String>> + Send + Sync>;

/// It serves until it is dropped.
pub struct DemoProvider {
    provider: Arc<Provider>,
    _task: JoinSet<()>,
}

struct Provider {
    issuer: String,
    /// It is the client's secret too.
    password: String,
    key: CoreEdDsaPrivateSigningKey,
    /// Each with the name and the request that it was given for.
    codes: Mutex<VecDeque<(String, String, Asked)>>,
    prepare: Prepare,
}

#[derive(Deserialize)]
struct Asked {
    redirect_uri: String,
    state: String,
    nonce: String,
    code_challenge: String,
}

#[derive(Deserialize)]
struct Typed {
    username: String,
    password: String,
}

#[derive(Deserialize)]
struct Exchange {
    code: String,
    code_verifier: String,
    redirect_uri: String,
}

impl DemoProvider {
    pub fn start(prepare: Prepare) -> std::result::Result<Self, keel::Error> {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None)?;
        let der = BASE64_STANDARD.encode([KEY_PREFIX, &keel_net::entropy().0].concat());
        let pem = format!("-----BEGIN PRIVATE KEY-----\n{der}\n-----END PRIVATE KEY-----\n");
        let provider = Arc::new(Provider {
            issuer: listener.url().into(),
            password: new_secret()[..12].into(),
            key: CoreEdDsaPrivateSigningKey::from_ed25519_pem(&pem, None).expect("any seed is a key"),
            codes: Mutex::default(),
            prepare,
        });
        let routes = Router::new()
            .route("/.well-known/openid-configuration", get(describe))
            .route("/keys", get(keys))
            .route("/authorize", get(async || form(None)).post(authorize))
            .route("/token", post(token))
            .route("/keel.css", get(async || ([(header::CONTENT_TYPE, "text/css")], STYLE)))
            .with_state(Arc::clone(&provider));
        let mut task = JoinSet::new();
        task.spawn(listener.serve(TowerToHyperService::new(routes)));
        Ok(Self { provider, _task: task })
    }

    pub fn password(&self) -> &str {
        &self.provider.password
    }

    /// Its port is new at each start, and its people stay the same.
    pub fn settings(&self) -> ProviderSettings {
        ProviderSettings {
            issuer: self.provider.issuer.clone(),
            first_issuer: Some(CLIENT.into()),
            client_id: CLIENT.into(),
            client_secret: self.provider.password.clone(),
            scopes: Vec::new(),
            require: Default::default(),
        }
    }
}

async fn describe(State(provider): State<Arc<Provider>>) -> Json<Value> {
    let issuer = &provider.issuer;
    Json(json!({
        "issuer": issuer,
        "authorization_endpoint": format!("{issuer}/authorize"),
        "token_endpoint": format!("{issuer}/token"),
        "jwks_uri": format!("{issuer}/keys"),
        "response_types_supported": ["code"],
        "subject_types_supported": ["public"],
        "id_token_signing_alg_values_supported": ["EdDSA"],
    }))
}

async fn keys(State(provider): State<Arc<Provider>>) -> Json<Value> {
    Json(json!({ "keys": [provider.key.as_verification_key()] }))
}

fn form(complaint: Option<&str>) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            meta charset="utf-8";
            meta name="viewport" content="width=device-width, initial-scale=1";
            title { "The demo's institution" }
            link rel="stylesheet" href="/keel.css";
            main {
                form.card.alone method="post" {
                    h1 { "The demo's institution" }
                    @if let Some(complaint) = complaint { p.notice.bad role="alert" { (complaint) } }
                    p { "This stands in for your institution's sign-in. Give any name, and the password that the demo printed." }
                    label for="username" { "Name" }
                    input #username name="username" required autofocus autocapitalize="none";
                    label for="password" { "Password" }
                    input #password name="password" type="password" required;
                    button.primary { "Sign in" }
                }
            }
        }
    }
}

async fn authorize(
    State(provider): State<Arc<Provider>>,
    Query(asked): Query<Asked>,
    Form(typed): Form<Typed>,
) -> Result<Response> {
    let back = Url::parse(&asked.redirect_uri).ok().filter(|url| url.host_str() == Some("127.0.0.1"));
    let mut back =
        back.ok_or_else(|| Failure::malformed("the demo signs people in only to sites on 127.0.0.1"))?;
    if !is_same(typed.password.trim(), &provider.password) {
        return Ok((StatusCode::FORBIDDEN, form(Some("That is not the demo's password."))).into_response());
    }
    (provider.prepare)().await.map_err(|why| Failure::new(StatusCode::SERVICE_UNAVAILABLE, why))?;
    let code = new_secret();
    back.query_pairs_mut().append_pair("code", &code).append_pair("state", &asked.state);
    let mut codes = provider.codes.lock();
    codes.truncate(OPEN_CODES);
    codes.push_front((code, typed.username.trim().into(), asked));
    Ok(Redirect::to(back.as_str()).into_response())
}

async fn token(
    State(provider): State<Arc<Provider>>,
    headers: HeaderMap,
    Form(exchange): Form<Exchange>,
) -> Response {
    let client = headers.typed_get::<Authorization<Basic>>();
    let is_client = client.is_some_and(|it| is_same(it.password(), &provider.password));
    let mut codes = provider.codes.lock();
    let place = codes.iter().position(|(code, ..)| is_client && is_same(&exchange.code, code));
    match place.and_then(|place| codes.remove(place)) {
        Some((_, name, asked)) if exchange.answers(&asked) => {
            let token = provider.token_for(&name, &asked.nonce);
            Json(json!({ "access_token": new_secret(), "token_type": "Bearer", "id_token": token }))
                .into_response()
        }
        _ => (StatusCode::BAD_REQUEST, Json(json!({ "error": "invalid_grant" }))).into_response(),
    }
}

impl Exchange {
    fn answers(&self, asked: &Asked) -> bool {
        let verifier = PkceCodeVerifier::new(self.code_verifier.clone());
        // The library panics at any other length.
        (43..=128).contains(&self.code_verifier.len())
            && PkceCodeChallenge::from_code_verifier_sha256(&verifier).as_str() == asked.code_challenge
            && self.redirect_uri == asked.redirect_uri
    }
}

impl Provider {
    fn token_for(&self, name: &str, nonce: &str) -> String {
        let now = chrono::Utc::now().timestamp();
        let claims = json!({
            "iss": self.issuer, "aud": CLIENT, "sub": name, "preferred_username": name, "nonce": nonce,
            "iat": now, "auth_time": now, "exp": now + 300,
        });
        let signed = [json!({ "alg": "EdDSA" }), claims]
            .map(|it| BASE64_URL_SAFE_NO_PAD.encode(it.to_string()))
            .join(".");
        let signature = self.key.sign(&CoreJwsSigningAlgorithm::EdDsa, signed.as_bytes());
        format!(
            "{signed}.{}",
            BASE64_URL_SAFE_NO_PAD.encode(signature.expect("the key is for this algorithm"))
        )
    }
}
