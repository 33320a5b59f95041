//! One user of the site, and the project or file that a request of theirs names.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::{FromRequestParts, Path, Query};
use axum::http::StatusCode;
use axum::http::request::Parts;
use keel::raw::{Handle, Profile};
use keel::{Certified, IdentityKind, Keel, Project, Version, VersionNumber, Welcome};
use keel_http::{Budget, Options};
use keel_proof::limits::PATH_BYTES;
use keel_proof::{Document, PublicKey, Right};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::bounds::Turns;
use crate::failure::{Failure, Result};
use crate::invitations::Invitations;
use crate::links::{Links, ProjectLinks};
use keel_admin::monitor::Monitor;

/// The pause before the catalog is asked again for the user's name.
const NAME_PAUSE: Duration = Duration::from_secs(5);

/// What all the accounts of one site share.
#[derive(Clone)]
pub struct Host {
    /// The site's own user, on whose connections all accounts run.
    pub handle: Handle,
    pub monitor: Arc<Monitor>,
    pub budget: Budget,
    pub turns: Arc<Turns>,
}

/// What an account at a lab's site has beside one at a user's own.
pub struct Terms {
    /// Where people reach the site, with no final slash.
    pub address: String,
    /// The quota of a new project.
    pub quota: u64,
    /// For each of the site's keys, the last machine that it has invited.
    welcomes: Mutex<HashMap<PublicKey, Welcome>>,
}

pub struct Account {
    pub keel: Keel,
    pub budget: Budget,
    pub turns: Arc<Turns>,
    /// The start of the path of all her pages.
    prefix: String,
    pub terms: Option<Arc<Terms>>,
    pub invitations: Invitations,
    /// The name under which the user is enrolled, once it has been read from the catalog.
    pub name: OnceLock<String>,
    /// The cluster's monitor, which all accounts share.
    pub monitor: Arc<Monitor>,
}

/// What a request's address names: a project, a path in it, and perhaps a version.
pub struct Target {
    pub account: Arc<Account>,
    /// The project, or the earlier state of it that the address names.
    pub project: Project,
    path: String,
    pub number: Option<VersionNumber>,
}

#[derive(Deserialize)]
struct TargetQuery {
    #[serde(default)]
    path: String,
    /// The path in hex, from a form. A browser changes the line breaks of a form's text.
    hex: Option<String>,
    version: Option<u64>,
    /// The id of the project that the page showed.
    id: Option<String>,
}

impl Host {
    pub fn connect(profile: &Profile, options: &Options) -> Result<Self, keel::Error> {
        // The site outlasts any job.
        let (handle, budget) =
            Options { is_fresh_once: false, tls: None, ..*options }.connect(profile, &[])?.remove(0);
        Ok(Self { monitor: Monitor::new(handle.prober()).into(), handle, budget, turns: Arc::default() })
    }

    pub fn account(&self, handle: Handle, prefix: String, terms: Option<Arc<Terms>>) -> Account {
        Account {
            invitations: Invitations::of(&handle.profile),
            keel: handle.into(),
            budget: self.budget.for_another(),
            turns: self.turns.for_another().into(),
            prefix,
            terms,
            name: OnceLock::new(),
            monitor: Arc::clone(&self.monitor),
        }
    }
}

impl Terms {
    pub fn new(address: String, quota: u64) -> Self {
        Self { address, quota, welcomes: Mutex::default() }
    }

    /// Keeps this until its machine fetches it. Whoever has seen the machine's code cannot then put his own in its place.
    pub fn offer(&self, welcome: Welcome) -> Result<()> {
        let mut welcomes = self.welcomes.lock();
        let new = welcome.invitation;
        welcomes.retain(|inviter, it| *inviter != new.inviter && it.invitation.expires > keel_net::now());
        if welcomes.values().any(|it| it.invitation.ticket == new.ticket) {
            let why = "someone else has used that code, so do not let the machine join; start again there";
            return Err(Failure::new(StatusCode::CONFLICT, why));
        }
        welcomes.insert(new.inviter, welcome);
        Ok(())
    }

    /// Drops what this key has offered.
    pub fn withdraw(&self, inviter: PublicKey) {
        self.welcomes.lock().remove(&inviter);
    }

    pub fn welcome_for(&self, ticket: PublicKey) -> Option<String> {
        self.welcomes.lock().values().find(|it| it.invitation.ticket == ticket).map(Welcome::to_text)
    }
}

impl Account {
    /// Reads the user's name from the catalog. Until that answers, the pages show no name.
    pub async fn learn_name(self: Arc<Self>) {
        let me = self.keel.key();
        loop {
            match self.keel.identities(vec![me]).await.remove(&me).map(|identity| identity.kind) {
                Some(IdentityKind::Unknown) => tokio::time::sleep(NAME_PAUSE).await,
                Some(IdentityKind::User { name, .. }) => {
                    _ = self.name.set(name);
                    return;
                }
                _ => return,
            }
        }
    }

    pub fn links(&self) -> Links<'_> {
        Links::under(&self.prefix)
    }
}

impl FromRequestParts<Arc<Account>> for Target {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, account: &Arc<Account>) -> Result<Self> {
        let Path(name) =
            Path::<String>::from_request_parts(parts, account).await.map_err(Failure::malformed)?;
        let Query(TargetQuery { path, hex, version, id }) =
            Query::try_from_uri(&parts.uri).map_err(Failure::malformed)?;
        let path = match hex.map(hex::decode) {
            Some(bytes) => {
                String::from_utf8(bytes.map_err(Failure::malformed)?).map_err(Failure::malformed)?
            }
            None => path,
        };
        // A page links to each folder on the path, so its size grows with the square of the path's length.
        if path.len() > PATH_BYTES {
            return Err(Failure::malformed(format!("a path may have at most {PATH_BYTES} bytes")));
        }
        let project = match parts.method.is_safe() {
            true => account.keel.project(&name).await?,
            false => account.keel.project_to_save(&name).await?,
        };
        if id.is_some_and(|id| id != project.id().to_string()) {
            let advice = "this name has passed to another project since the page was shown, so nothing was changed; reload the page";
            return Err(Failure::new(StatusCode::CONFLICT, advice));
        }
        Ok(Self { account: Arc::clone(account), project, path, number: version.map(VersionNumber) })
    }
}

impl Target {
    /// The folder of this name. Someone who types its address may leave out the last slash.
    pub fn into_folder(mut self) -> Self {
        if !self.path.is_empty() && !self.path.ends_with('/') {
            self.path.push('/');
        }
        self
    }

    pub fn keel(&self) -> &Keel {
        &self.account.keel
    }

    pub fn path(&self) -> &str {
        &self.path
    }

    pub fn links(&self) -> ProjectLinks<'_> {
        self.account.links().project(self.project.name()).showing(self.project.id())
    }

    /// The user's right at the target, by its ring. It only decides which buttons are shown: the ring enforces it.
    pub async fn right(&self) -> Result<Option<Right>> {
        let right = self.project.right_at(&self.path).await?;
        if right.is_none() || right >= Some(Right::Write) || self.project.is_read_only() {
            return Ok(right);
        }
        let grants = self.project.nearby().own_grants().await?;
        Ok(right.max(grants.iter().filter(|grant| grant.covers(&self.path)).map(|grant| grant.right).max()))
    }

    /// After a conflict, says who has changed the file.
    pub async fn explain(&self, path: &str, error: keel::Error) -> Failure {
        let Some(number) = error.latest() else { return error.into() };
        let Ok(Certified { value: Some(version), .. }) =
            self.project.nearby().look_up(path, Some(number)).await
        else {
            return error.into();
        };
        let who = &self.keel().identities(vec![version.author]).await[&version.author];
        let who = if who.person == self.keel().person() { "you".into() } else { who.to_string() };
        let done = if version.content.is_some() { "saved" } else { "deleted" };
        let advice = format!(
            "the file is now at version {number}, {done} by {who}, so nothing was changed; look at it, and try again"
        );
        Failure::new(StatusCode::CONFLICT, advice)
    }

    /// The version that the address names, which may be a delete, and the certified answer that it came in.
    pub async fn version(&self) -> Result<(Version, Certified<Option<Version>>)> {
        let found = self.project.look_up(&self.path, self.number).await?;
        if found.value.is_none() {
            self.project.require_no_link_above(&self.path).await?;
        }
        let absent = || Failure::new(StatusCode::NOT_FOUND, "there is no such file or version");
        Ok((found.value.clone().ok_or_else(absent)?, found))
    }
}
