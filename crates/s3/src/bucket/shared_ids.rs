//! Tells apart calls to which an SDK has given the same id, as the one for C++ does in processes that were forked.
//!
//! A call has one first attempt. So the ring notes each first attempt before it is tried, and one that finds such a note
//! begins a new call. That call gets a random token, which only this gateway knows, until it has answered the call.
//! The ring also notes that the id is shared. Any other retry with it could then be of either call, and gets 503.
//!
//! Two requests could be of an earlier call or of a new one: a retry whose first attempt this gateway does not have open,
//! and a first attempt that comes through a proxy and was signed in the same second as an earlier one. Neither applies
//! again. See [`Attempt::accept_earlier`].

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use http::HeaderMap;
use keel_client::{Error, Recency, SignedUpdate, User};
use keel_proof::{Hash, Key, Refusal};
use s3s::{S3ErrorCode, S3Request};
use tokio::sync::Mutex;

use super::{Account, Attempt, Bucket};
use crate::failure::{Failure, Result, fail};

const OPEN_CALLS: usize = 16_384;

/// The calls whose id may be shared, whose first attempt came to this gateway, and which have had no answer but 503.
#[derive(Clone)]
pub(super) struct OpenCalls(Arc<quick_cache::sync::Cache<Hash, Arc<OpenCall>>>);

pub(super) struct OpenCall {
    name: Hash,
    /// Whether another call was open under this name, whose retries look the same.
    has_twin: AtomicBool,
    /// When its first attempt was signed, if a proxy may have sent that twice.
    signed: Option<String>,
    /// By path and by the token that the id gives. Only a bulk delete has several.
    notes: Mutex<BTreeMap<(String, Hash), SharedNote>>,
}

type SharedNote = Arc<Mutex<Note>>;

/// How far the note of a call's first attempt has got.
#[derive(Default)]
struct Note {
    /// A retry submits this same request again, since a new one would take this one's note for another call's.
    request: Option<SignedUpdate>,
    /// Whether such a request expired unanswered, so that a note which is found may be this call's own.
    is_in_doubt: bool,
    /// The token under which the call applies, once the ring has answered.
    token: Option<Hash>,
}

/// Where a call's notes are kept.
#[derive(Clone, Copy)]
enum Place<'a> {
    File(&'a Key),
    /// A bucket's name, and the top of the project that has it, if any.
    Bucket(&'a str, Option<&'a Key>),
}

fn first_attempt(token: Hash) -> Hash {
    Hash::of("keel/s3/first-attempt/1", &token)
}

fn shared_id(token: Hash) -> Hash {
    Hash::of("keel/s3/shared-id/1", &token)
}

impl Default for OpenCalls {
    fn default() -> Self {
        Self(Arc::new(quick_cache::sync::Cache::new(OPEN_CALLS)))
    }
}

impl Account {
    /// This request's own clone of the account.
    pub fn for_request<T>(&self, request: &S3Request<T>) -> Result<Self> {
        let attempt = Attempt::of(&request.headers, "");
        let call = attempt.token_if_shareable().filter(|_| !request.method.is_safe()).and_then(|id| {
            let [source, body] = ["x-amz-copy-source", "x-amz-content-sha256"]
                .map(|name| request.headers.get(name).map(|value| value.as_bytes()));
            let line = (request.method.as_str(), request.uri.path(), request.uri.query());
            let name = Hash::of("keel/s3/open-call/1", &(id, line, source, body));
            let open = self.open_calls.0.get(&name);
            if attempt.is_retry {
                return open;
            }
            let signed = request.headers.get("x-amz-date").filter(|_| !self.is_direct(&request.headers));
            let signed = signed.and_then(|date| date.to_str().ok()).map(str::to_owned);
            let call =
                Arc::new(OpenCall { name, has_twin: open.is_some().into(), signed, notes: Mutex::default() });
            self.open_calls.0.insert(name, Arc::clone(&call));
            Some(call)
        });
        if attempt.is_retry && call.as_ref().is_some_and(|call| call.has_twin.load(Ordering::Relaxed)) {
            return unknown_call();
        }
        Ok(Self { call, ..self.clone() })
    }

    /// Whether the SDK itself dialled this gateway. It signs the address that it dials.
    fn is_direct(&self, headers: &HeaderMap) -> bool {
        let dialled = headers.get("host").and_then(|host| host.to_str().ok()?.parse::<SocketAddr>().ok());
        dialled.is_some_and(|it| it.ip().is_loopback() && it.port() == self.port)
            && !headers.contains_key("via")
    }

    /// Forgets the request's call, if this answer ends it. A later retry may be of a new call, whose first attempt
    /// was lost.
    pub fn note_answer(&self, failure: Option<&Failure>) {
        // After a body that broke off, the SDK tries again.
        let ends = |it: &Failure| {
            it.is_final() && !matches!(it.0.code(), S3ErrorCode::IncompleteBody | S3ErrorCode::RequestTimeout)
        };
        if let Some(call) = self.call.as_ref().filter(|_| failure.is_none_or(ends)) {
            self.open_calls.0.remove_if(&call.name, |open| Arc::ptr_eq(open, call));
        }
    }

    /// As [`Bucket::attempt`], for a call that creates, configures or deletes the bucket of this name.
    pub async fn attempt_on_bucket(&self, name: &str, headers: &HeaderMap, what: &str) -> Result<Attempt> {
        let attempt = Attempt::of(headers, what);
        if attempt.token_if_shareable().is_none() {
            return Ok(attempt);
        }
        let project = self.user.client().look_up_project(name, Recency::Fresh).await?;
        let top = project.map(|project| Key::new(project.id, ""));
        let (place, call) = (Place::Bucket(name, top.as_ref()), self.call.as_deref());
        let attempt = place.tell_apart(&self.user, call, attempt).await?;
        // Such a call carries no alias to the ring, so its first attempt notes it.
        if let Some((alias, call)) = attempt.alias.zip(call).filter(|_| !attempt.is_retry) {
            let is_noted = match &top {
                Some(top) => Note::default().finds_another(&self.user, top, alias).await,
                None => Ok(false),
            };
            let is_noted = match is_noted {
                Ok(false) | Err(Error::Refused(_)) => place.is_in_removed(&self.user, alias).await,
                is_noted => is_noted,
            };
            if is_noted? {
                call.has_twin.store(true, Ordering::Relaxed);
                return unknown_call();
            }
        }
        Ok(attempt)
    }

    /// Notes the first attempt of a call that has created a bucket. Until then, no ring could.
    pub async fn note_creation(&self, name: &str, headers: &HeaderMap, what: &str) -> Result<()> {
        let Some((token, call)) = Attempt::of(headers, what).token.zip(self.call.as_ref()) else {
            return Ok(());
        };
        let Some(project) = self.user.client().known_project(name) else { return Ok(()) };
        for note in [first_attempt(token)].into_iter().chain(call.alias(token)) {
            match self.user.use_up(Key::new(project.id, ""), note).await {
                // The bucket has been deleted already.
                Err(Error::Refused(Refusal::NoProject)) => {}
                noted => noted?,
            }
        }
        Ok(())
    }
}

impl OpenCall {
    /// What every copy of the call's first attempt has in common.
    fn alias(&self, token: Hash) -> Option<Hash> {
        self.signed.as_ref().map(|signed| Hash::of("keel/s3/signed/1", &(token, signed)))
    }
}

impl Bucket<'_> {
    /// The attempt that a request makes on this key. `what` is as in [`Attempt::of`].
    pub async fn attempt(&self, key: &Key, headers: &HeaderMap, what: &str) -> Result<Attempt> {
        Place::File(key).tell_apart(self.user, self.call, Attempt::of(headers, what)).await
    }
}

impl<'a> Place<'a> {
    async fn tell_apart(self, user: &User, call: Option<&OpenCall>, mut attempt: Attempt) -> Result<Attempt> {
        if let Some(token) = attempt.token_if_shareable() {
            let own = Box::pin(self.token_of(user, call, token)).await?;
            (attempt.token, attempt.alias) = (Some(own), call.and_then(|call| call.alias(token)));
            attempt.may_be_anothers = call.is_none() || (attempt.alias.is_some() && own != token);
        }
        Ok(attempt)
    }

    /// The token under which a call applies. `token` is the one that its id gives.
    async fn token_of(self, user: &User, call: Option<&OpenCall>, token: Hash) -> Result<Hash> {
        let Some(call) = call else {
            let is_shared = match self.key() {
                Some(key) => user.is_used_up(key.clone(), shared_id(token)).await?,
                None => false,
            };
            if is_shared || self.is_in_removed(user, shared_id(token)).await? {
                return unknown_call();
            }
            return Ok(token);
        };
        let path = self.key().map(|key| key.path.clone()).unwrap_or_default();
        let note = Arc::clone(call.notes.lock().await.entry((path, token)).or_default());
        let mut note = note.lock().await;
        if let Some(token) = note.token {
            return Ok(token);
        }
        let is_noted = match self.key() {
            Some(key) => note.finds_another(user, key, first_attempt(token)).await,
            None => Ok(false),
        };
        let is_shared = match is_noted {
            // The call itself will be refused too, and knows what to say.
            Err(Error::Refused(Refusal::Denied | Refusal::NoProject)) => return Ok(token),
            is_noted => is_noted? || self.is_in_removed(user, first_attempt(token)).await?,
        };
        if !is_shared {
            // A retry has come before this attempt. It is of this call, or of one whose first attempt was lost.
            if let Some(key) = self.key()
                && user.is_used_up(key.clone(), token).await?
            {
                user.use_up(key.clone(), shared_id(token)).await?;
                return unknown_call();
            }
            return Ok(*note.token.insert(token));
        }
        if let Some(key) = self.key() {
            if note.is_in_doubt {
                let has_effect =
                    user.is_used_up(key.clone(), token).await? || self.is_in_removed(user, token).await?;
                return if has_effect { unknown_call() } else { Ok(*note.token.insert(token)) };
            }
            user.use_up(key.clone(), shared_id(token)).await?;
        }
        Ok(*note.token.insert(Attempt::random_token()))
    }

    fn key(self) -> Option<&'a Key> {
        match self {
            Self::File(key) => Some(key),
            Self::Bucket(_, top) => top,
        }
    }

    /// Whether a bucket of the same name has this note, and has been removed.
    async fn is_in_removed(self, user: &User, note: Hash) -> Result<bool, Error> {
        Ok(match self {
            Self::File(key) => user.effect_under_same_name(key, note).await?.is_some(),
            Self::Bucket(name, _) => user.effect_in_removed(name, "", note).await?.is_some(),
        })
    }
}

impl Note {
    /// Makes the note, and returns whether another call had made it before.
    async fn finds_another(&mut self, user: &User, key: &Key, note: Hash) -> Result<bool, Error> {
        self.is_in_doubt |=
            self.request.take_if(|earlier| earlier.request().expires < keel_net::now()).is_some();
        if let Some(earlier) = self.request.as_ref().filter(|earlier| earlier.request().key == *key) {
            match user.submit_use_up(earlier).await {
                Err(Error::Expired | Error::Refused(_)) => {}
                was_used_up => return was_used_up,
            }
        }
        user.submit_use_up(self.request.insert(user.prepare_use_up(key.clone(), note)?)).await
    }
}

pub(super) fn unknown_call<T>() -> Result<T> {
    fail!(
        ServiceUnavailable,
        "several calls may have had this amz-sdk-invocation-id, as in processes that were forked, so it is not known \
         whether this one has applied; look at the object, and call again"
    )
}
