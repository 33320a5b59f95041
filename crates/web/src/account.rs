//! One user of the site, and the project or file that a request of theirs names.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use axum::extract::{FromRequestParts, Path, Query, Request, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use keel::raw::Handle;
use keel_client::{Certified, Error, Pick, Recency, User};
use keel_http::Budget;
use keel_proof::catalog::Project;
use keel_proof::limits::PATH_BYTES;
use keel_proof::{Key, Right, Version, VersionNumber};
use serde::Deserialize;

use super::credentials::Credentials;
use crate::failure::{Failure, Result};
use crate::links::{Links, ProjectLinks};
use crate::monitor::Monitor;

pub struct Account {
    pub keel: Handle,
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
    pub project: Project,
    /// The project's name, with its `@` if the address names an earlier state.
    pub name: String,
    reader: User,
    pub key: Key,
    pub pick: Pick,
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

impl Deref for Account {
    type Target = Handle;

    fn deref(&self) -> &Handle {
        &self.keel
    }
}

impl Account {
    /// Reads the user's name from the catalog. If the catalog does not answer, the pages show no name.
    pub async fn learn_name(self: Arc<Self>) {
        if let Ok(Some(enrolment)) = self.user.enrolment(Recency::NEVER_BACKWARD).await {
            self.name.get_or_init(|| enrolment.name);
        }
    }

    pub fn links(&self) -> Links<'_> {
        Links::under(self.credentials.prefix())
    }
}

/// Loads the user's floors from the profile before a request, and stores them afterwards. So the site, the user's
/// commands and the user's gateways never show an older state than one of them has shown.
pub async fn never_backward(
    State(account): State<Arc<Account>>,
    request: Request,
    next: Next,
) -> Result<Response> {
    account.remembering(async { Ok(next.run(request).await) }).await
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
        let recency = if parts.method.is_safe() { account.recency } else { Recency::Fresh };
        let (reader, project) = account.user.open_project(&name, recency).await?;
        if reader.earlier().is_some() && !parts.method.is_safe() {
            return Err(Error::ReadOnly.into());
        }
        if id.is_some_and(|id| id != project.id.to_string()) {
            let advice = "this name has passed to another project since the page was shown, so nothing was changed; reload the page";
            return Err(Failure::new(StatusCode::CONFLICT, advice));
        }
        let pick = version.map(VersionNumber).map_or(Pick::Latest, Pick::Version);
        Ok(Self {
            account: Arc::clone(account),
            key: Key::new(project.id, path),
            project,
            name,
            reader,
            pick,
        })
    }
}

impl Target {
    /// The folder of this name. Someone who types its address may leave out the last slash.
    pub fn into_folder(mut self) -> Self {
        if !self.key.path.is_empty() && !self.key.path.ends_with('/') {
            self.key.path.push('/');
        }
        self
    }

    pub fn user(&self) -> &User {
        &self.reader
    }

    pub fn path(&self) -> &str {
        &self.key.path
    }

    pub fn links(&self) -> ProjectLinks<'_> {
        self.account.links().project(&self.name).showing(self.project.id)
    }

    /// The user's right in the target's ring. It only decides which buttons are shown: the ring enforces it.
    pub async fn right(&self) -> Result<Option<Right>, Error> {
        if self.reader.earlier().is_some() {
            return Ok(Some(Right::Read));
        }
        self.reader.right_at(&self.key, self.account.recency).await
    }

    /// The version that the address names, which may be a delete, and the certified answer that it came in.
    pub async fn version(&self) -> Result<(Version, Certified<Option<Version>>), Error> {
        let found = self.user().stat(&self.key, self.pick, self.account.recency).await?;
        let version =
            found.value.clone().ok_or_else(|| Error::NotFound("there is no such file or version".into()))?;
        Ok((version, found))
    }
}
