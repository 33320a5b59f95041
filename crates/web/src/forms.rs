//! The changes that a form asks for. Each ends in a redirect to the page that shows its result.

use std::sync::Arc;

use axum::Form;
use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::Redirect;
use keel_client::Error;
use keel_proof::{Condition, Key, Outcome, PublicKey, Refusal, Right, VersionNumber};
use serde::Deserialize;

use crate::account::{Account, Target};
use crate::failure::{Failure, Result};
use crate::links::with;

/// The file's latest version when the user chose to change it. The change applies only while that version is still
/// the latest, so it neither undoes a colleague's save nor applies twice if the browser sends it again.
#[derive(Deserialize)]
pub struct Seen {
    latest: u64,
}

#[derive(Deserialize)]
pub struct NewProject {
    name: String,
    home: String,
}

#[derive(Deserialize)]
pub struct NewFolder {
    name: String,
}

#[derive(Deserialize)]
pub struct Grant {
    who: String,
    right: Level,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Level {
    None,
    Read,
    Write,
    Own,
}

impl Seen {
    pub fn condition(&self) -> Condition {
        Condition::Version(VersionNumber(self.latest))
    }
}

pub async fn create_project(
    State(account): State<Arc<Account>>,
    Form(form): Form<NewProject>,
) -> Result<Redirect> {
    let directory = account.user.client().directory();
    let home = directory.site_named(&form.home).ok_or_else(|| Failure::malformed("there is no such site"))?;
    match account.user.create_project(form.name.trim(), home, directory.usual_faults(home)).await {
        Err(Error::Refused(Refusal::Denied)) => Err(Failure::new(
            StatusCode::FORBIDDEN,
            "only users whom the administrators enrolled create projects",
        )),
        created => Ok(Redirect::to(&account.links().project(&created?.name).folder(""))),
    }
}

/// Saves the empty file that marks a folder.
pub async fn create_folder(target: Target, Form(form): Form<NewFolder>) -> Result<Redirect> {
    let name = form.name.trim();
    if matches!(name, "" | "." | "..") || name.contains('/') {
        return Err(Failure::malformed("a folder's name cannot be empty, be . or .., or hold a /"));
    }
    let marker = Key::new(target.project.id, format!("{}{name}/", target.path()));
    let outcome = target.user().save(&marker, Bytes::new(), Condition::Absent).await?;
    let is_there_already = matches!(outcome.value, Outcome::Conflict { .. });
    if !is_there_already {
        outcome.saved()?;
    }
    Ok(Redirect::to(&target.links().folder(&marker.path)))
}

pub async fn delete(target: Target, Query(seen): Query<Seen>) -> Result<Redirect> {
    target.user().delete(&target.key, seen.condition()).await?.saved()?;
    Ok(Redirect::to(&target.links().file(target.path())))
}

/// Saves an old version again, as the newest.
pub async fn restore(target: Target, Query(seen): Query<Seen>) -> Result<Redirect> {
    let (old, _) = target.version().await?;
    let new = target.user().restore(&target.key, &old, VersionNumber(seen.latest)).await?.saved()?;
    Ok(Redirect::to(&with(&target.links().version(target.path(), new), "restored", old.number)))
}

pub async fn share(target: Target, Form(grant): Form<Grant>) -> Result<Redirect> {
    let who = grant.who.trim();
    // A name is not accepted, because whoever controls the catalog could put their own key under a colleague's
    // name.
    if target.project.id.is_private() && who.parse::<PublicKey>().is_err() {
        return Err(Failure::malformed(
            "share a private project by the key that your colleague's `keel whoami` shows",
        ));
    }
    let key = target.user().key_named(who).await?;
    let right = match grant.right {
        Level::None => None,
        Level::Read => Some(Right::Read),
        Level::Write => Some(Right::Write),
        Level::Own => Some(Right::Own),
    };
    match target.user().share(target.project.id, vec![(key, right)]).await?.saved() {
        Err(Error::Refused(Refusal::Invalid)) => Err(Failure::malformed(
            "a project must keep an owner, a group cannot be one, and a key must not be revoked",
        )),
        Err(error) => Err(error.into()),
        Ok(_) if key == target.user().key() && right.is_none() => {
            Ok(Redirect::to(&target.account.links().projects()))
        }
        Ok(_) => Ok(Redirect::to(&target.links().people())),
    }
}
