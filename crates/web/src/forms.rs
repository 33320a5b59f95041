//! The changes that a form asks for. Each ends in a redirect to the page that shows its result.

use std::sync::Arc;

use axum::Form;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Redirect, Response};
use keel_client::{Class, Error, Pick, Recency};
use keel_proof::content::Content;
use keel_proof::{Condition, PublicKey, Refusal, Right, VersionNumber};
use serde::Deserialize;

use crate::account::{Account, Target};
use crate::failure::{Failure, Result};
use crate::folders::require_no_clash;
use crate::links::with;
use crate::pages;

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

impl Level {
    fn as_str(&self) -> &'static str {
        match self {
            Self::None => "none",
            Self::Read => "read",
            Self::Write => "write",
            Self::Own => "own",
        }
    }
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
    let (user, name, faults) = (&account.user, form.name.trim(), directory.usual_faults(home));
    let claimed = user.client().look_up_project(name, Recency::Fresh).await?;
    if let Some(project) = &claimed {
        // With no right, the name is another's, or the user's own creation was cut short and goes on.
        if user.right(project.id, Recency::Fresh).await?.is_some() {
            return Err(Failure::new(StatusCode::CONFLICT, "you already have a project of this name"));
        }
    } else if let Some(advice) = account.why_only_the_command_creates(name).await? {
        return Err(Failure::new(StatusCode::FORBIDDEN, advice));
    }
    let is_private = claimed.is_some_and(|project| project.id.is_private());
    match user.create_project_once(name, home, faults, is_private, None, Condition::Absent).await {
        Err(Error::Refused(Refusal::Denied)) => Err(Failure::new(
            StatusCode::FORBIDDEN,
            "only users whom the administrators enrolled create projects",
        )),
        created => Ok(Redirect::to(&account.links().project(&created?.name).folder(""))),
    }
}

pub async fn delete(target: Target, Query(seen): Query<Seen>) -> Result<Redirect> {
    let outcome = target.user().delete(&target.key, seen.condition()).await?;
    unless_repeated(&target, outcome.saved(), None).await?;
    Ok(Redirect::to(&target.links().file(target.path())))
}

/// Saves an old version again, as the newest.
pub async fn restore(target: Target, Query(seen): Query<Seen>) -> Result<Redirect> {
    let (old, _) = target.version().await?;
    let latest = target.user().stat(&target.key, Pick::Latest, Recency::Fresh).await?.value;
    if old.content.is_some()
        && latest.is_some_and(|it| it.content.is_none() && it.number == VersionNumber(seen.latest))
    {
        require_no_clash(&target, target.path()).await?;
        target.account.restore_folders_above(&target.key, &old).await?;
    }
    let outcome = target.user().restore(&target.key, &old, VersionNumber(seen.latest)).await?;
    let new = unless_repeated(&target, outcome.saved(), old.content).await?;
    Ok(Redirect::to(&with(&target.links().version(target.path(), new), "restored", old.number)))
}

/// Turns a conflict into a success if the user's own latest version has the `wanted` content, which is `None` for a
/// delete. A browser shows only the answer to the last of two clicks, and that one conflicts with the first.
async fn unless_repeated(
    target: &Target,
    saved: Result<VersionNumber, Error>,
    wanted: Option<Content>,
) -> Result<VersionNumber, Error> {
    let (user, key) = (target.user(), &target.key);
    if matches!(saved, Err(Error::Conflict { .. }))
        && let Some(latest) = user.stat(key, Pick::Latest, Recency::NEVER_BACKWARD).await?.value
        && latest.author == user.key()
        && match (latest.content, wanted) {
            (Some(now), Some(wanted)) => user.have_same_bytes((key, now), (key, wanted)).await?,
            (now, wanted) => now == wanted,
        }
    {
        return Ok(latest.number);
    }
    saved
}

pub async fn share(target: Target, Form(grant): Form<Grant>) -> Result<Response> {
    let who = grant.who.trim();
    // A name is not accepted, because whoever controls the catalog could put their own key under a colleague's
    // name.
    if target.project.id.is_private() && who.parse::<PublicKey>().is_err() {
        return Err(Failure::malformed(
            "share a private project by the key that your colleague's `keel whoami` shows",
        ));
    }
    let key = match target.user().key_named(who).await {
        Err(error) if matches!(error.class(), Class::NotFound | Class::Usage) => {
            let page = pages::people_after_a_slip(&target, who, grant.right.as_str(), &error).await?;
            return Ok((Failure::status_of(&error), page).into_response());
        }
        key => key?,
    };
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
            Ok(Redirect::to(&target.account.links().projects()).into_response())
        }
        Ok(_) => Ok(Redirect::to(&with(&target.links().people(), "changed", key)).into_response()),
    }
}
