//! One user of the site, and the project or file that a request of theirs names.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::{FromRequestParts, Path, Query};
use axum::http::StatusCode;
use axum::http::request::Parts;
use keel::{Certified, IdentityKind, Keel, Project, Version, VersionNumber};
use keel_http::Budget;
use keel_proof::Right;
use keel_proof::limits::PATH_BYTES;
use serde::Deserialize;

use super::credentials::Credentials;
use crate::failure::{Failure, Result};
use crate::links::{Links, ProjectLinks};
use keel_admin::monitor::Monitor;

/// The pause before the catalog is asked again for the user's name.
const NAME_PAUSE: Duration = Duration::from_secs(5);

pub struct Account {
    pub keel: Keel,
    pub budget: Budget,
    pub credentials: Credentials,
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
        Links::under(self.credentials.prefix())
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

    /// The user's right in the target's ring. It only decides which buttons are shown: the ring enforces it.
    pub async fn right(&self) -> Result<Option<Right>> {
        Ok(self.project.right_at(&self.path).await?)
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
