//! The changes that a form asks for. Each ends in a redirect to the page that shows its result.

use std::sync::Arc;
use std::time::Duration;

use axum::Form;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Redirect, Response};
use keel::plan::{Consent, Intent, Plan, Removal, Restore};
use keel::raw::{Cause, PrivacyError};
use keel::{AddedKeys, Condition, ErrorKind, Fingerprint, LinkRight, VersionNumber};
use keel_proof::{Right, Setting, Time};
use maud::Markup;
use serde::Deserialize;

use crate::account::{Account, Target};
use crate::failure::{Failure, Result};
use crate::folders::Agreed;
use crate::links::with;
use crate::pages;

/// The file's latest version when the user chose to change it. The change applies only while that version is still
/// the latest, so it neither undoes a colleague's save nor applies twice if the browser sends it again.
#[derive(Deserialize)]
pub struct Seen {
    /// Whoever may only add has seen none, and replaces nothing.
    pub latest: Option<u64>,
}

#[derive(Deserialize)]
pub struct NewProject {
    name: String,
    home: String,
}

#[derive(Deserialize)]
pub struct NewDevice {
    code: String,
}

#[derive(Deserialize)]
pub struct Ended {
    key: String,
}

#[derive(Deserialize)]
pub struct Grant {
    who: String,
    right: Level,
    /// The right that the user has agreed to lower.
    had: Option<String>,
    added: Option<Added>,
    /// For how long. Zero means with no end.
    #[serde(default)]
    days: u16,
}

/// What becomes of the keys that a removed member had brought into a private project.
#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Added {
    Remove,
    Keep,
}

#[derive(Deserialize)]
pub struct NewLink {
    right: Level,
    days: u16,
    gigabytes: Option<f64>,
}

#[derive(Deserialize)]
pub struct Acceptance {
    /// It may be the whole command, which ends in the fingerprint.
    fingerprint: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Level {
    None,
    Add,
    Read,
    Write,
    Own,
}

impl Level {
    fn right(&self) -> Option<Right> {
        match self {
            Self::None => None,
            Self::Add => Some(Right::Add),
            Self::Read => Some(Right::Read),
            Self::Write => Some(Right::Write),
            Self::Own => Some(Right::Own),
        }
    }
}

impl Seen {
    pub fn condition(&self) -> Condition {
        self.latest.map_or(Condition::Absent, |latest| Condition::Version(VersionNumber(latest)))
    }
}

pub async fn create_project(
    State(account): State<Arc<Account>>,
    Form(form): Form<NewProject>,
) -> Result<Redirect> {
    let home = account.keel.directory().site_named(&form.home);
    let home = home.ok_or_else(|| Failure::malformed("there is no such site"))?;
    let create = async move {
        let created = account.keel.create_project(form.name.trim(), home).await?;
        if let Some(terms) = &account.terms {
            created.configure(vec![Setting::Quota(Some(terms.quota))], Consent::Withheld).await?;
        }
        Ok(Redirect::to(&account.links().project(created.name()).folder("")))
    };
    // The task goes on if the browser leaves, which would otherwise leave a project with no quota.
    tokio::spawn(create).await.expect("a creation does not panic")
}

/// Invites the machine on which `keel login` has printed this code.
pub async fn add_device(
    State(account): State<Arc<Account>>,
    Form(form): Form<NewDevice>,
) -> Result<Redirect> {
    let terms = account.terms.as_ref().ok_or_else(|| Failure::malformed("use `keel device invite`"))?;
    let ticket = String::from_iter(form.code.split_whitespace()).parse();
    let ticket =
        ticket.map_err(|_| Failure::malformed("the code has 64 digits and letters; copy all of it"))?;
    let welcome = account.keel.welcome(ticket).await?;
    account.invitations.note(ticket)?;
    terms.offer(welcome)?;
    Ok(Redirect::to(&format!("{}?invited", account.links().devices())))
}

pub async fn end_device(State(account): State<Arc<Account>>, Form(form): Form<Ended>) -> Result<Redirect> {
    let key = account.keel.device_named(&form.key).await?;
    account.keel.end_device(key).await?;
    Ok(Redirect::to(&format!("{}?ended={key}", account.links().devices())))
}

pub async fn delete(
    target: Target,
    Query(seen): Query<Seen>,
    Query(agreed): Query<Agreed>,
) -> Result<Response> {
    let links = target.links();
    let path = target.path();
    let plan = target.project.plan_removal(&[path], Removal::Files(seen.condition())).await?;
    let needs = plan.needs().await?;
    if !needs.is_empty() && !agreed.is_to(&plan) {
        let address = links.delete(path, VersionNumber(seen.latest.unwrap_or(0)));
        return Ok(pages::before_a_delete(&target, &address, &plan, &needs).into_response());
    }
    unless_repeated(&target, run_one(plan, Consent::Given).await, None).await?;
    Ok(Redirect::to(&links.file(path)).into_response())
}

/// Returns the version that the plan's only step has made.
async fn run_one(plan: Plan, consent: Consent) -> keel::Result<VersionNumber> {
    let done = plan.run(consent, || {}).await?.into_result()?;
    Ok(done.into_iter().find_map(|done| done.saved).expect("the step makes a version").version)
}

/// Saves an old version again, as the newest.
pub async fn restore(target: Target, Query(seen): Query<Seen>) -> Result<Redirect> {
    let number = target.number.ok_or_else(|| Failure::malformed("name the version to restore"))?;
    let restore = Restore::Version { number, replaces: Some(VersionNumber(seen.latest.unwrap_or(0))) };
    let restored = async {
        let plan = target.project.plan_restore(target.path(), restore).await?;
        run_one(plan, Consent::Withheld).await
    };
    let new = unless_repeated(&target, restored.await, Some(number)).await?;
    Ok(Redirect::to(&with(&target.links().version(target.path(), new), "restored", number)))
}

/// Turns a conflict into a success if the user's own latest version has the bytes of the `wanted` one, which is `None`
/// for a delete. A browser shows only the answer to the last of two clicks, and that one conflicts with the first.
async fn unless_repeated(
    target: &Target,
    saved: keel::Result<VersionNumber>,
    wanted: Option<VersionNumber>,
) -> Result<VersionNumber> {
    if saved.as_ref().is_err_and(|error| error.latest().is_some()) {
        let wanted = match wanted {
            Some(number) => Some(target.project.find(target.path(), Some(number)).await?.value),
            None => None,
        };
        if let Some(latest) = target.project.own_latest_like(target.path(), wanted.as_ref()).await? {
            return Ok(latest);
        }
    }
    match saved {
        Ok(number) => Ok(number),
        Err(error) => Err(target.explain(target.path(), error).await),
    }
}

pub async fn share(target: Target, Form(form): Form<Grant>) -> Result<Response> {
    let target = target.into_folder();
    let who = form.who.trim();
    let right = form.right.right();
    let mut grant = match target.project.plan_grant(who, right, Intent::Unknowing).await {
        Err(error) if error.claimed_key().is_some() => return Err(error.into()),
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Invalid) => {
            let slip = pages::Slip { who, right, days: form.days, error: &error };
            // The page of people has only the form for the whole project, with no end and no right only to add.
            let page = match target.path().is_empty() && form.days == 0 && right != Some(Right::Add) {
                true => pages::people_after_a_slip(&target, slip).await?,
                false => pages::sharing_after_a_slip(&target, slip).await?,
            };
            return Ok((Failure::status_of(&error), page).into_response());
        }
        grant => grant?.in_folder(target.path()),
    };
    grant.until = in_days(form.days);
    if grant.lowers() && form.had != Some(pages::form_word(grant.had())) {
        return Ok(pages::lower_right(&target, &grant, form.days).await.into_response());
    }
    grant.added_keys = form.added.map(|added| match added {
        Added::Remove => AddedKeys::Remove,
        Added::Keep => AddedKeys::Keep,
    });
    if let Err(error) = grant.run(Consent::Given).await {
        let Cause::Privacy(PrivacyError::AddedKeys(keys)) = error.as_raw() else { return Err(error.into()) };
        return Ok(pages::added_keys(&target, &grant, keys).await.into_response());
    }
    if target.keel().is_mine(&grant.key) && right.is_none() && target.path().is_empty() {
        return Ok(Redirect::to(&target.account.links().projects()).into_response());
    }
    Ok(Redirect::to(&with(&target.links().people(), "changed", grant.key)).into_response())
}

pub async fn accept(
    State(account): State<Arc<Account>>,
    Path(project): Path<String>,
    Form(form): Form<Acceptance>,
) -> Response {
    let accepted = match form.fingerprint.split_whitespace().last().unwrap_or_default().parse::<Fingerprint>()
    {
        Ok(fingerprint) => account.keel.accept(&project, Some(&fingerprint)).await.map_err(Failure::from),
        Err(_) => Err(Failure::malformed("that is not a whole fingerprint")),
    };
    match accepted {
        Ok(()) => Redirect::to(&account.links().project(&project).folder("")).into_response(),
        Err(failure) => {
            (StatusCode::FORBIDDEN, pages::accept_again(&account, &project, &failure.detail)).into_response()
        }
    }
}

fn in_days(days: u16) -> Option<Time> {
    if days == 0 { None } else { Some(keel_net::now() + Duration::from_secs(86_400) * days.into()) }
}

/// The answer is the only page that ever shows the link.
pub async fn create_link(target: Target, Form(form): Form<NewLink>) -> Result<Markup> {
    let right = match (form.right, form.gigabytes) {
        (Level::Read, _) => LinkRight::Read,
        (Level::Add, Some(gigabytes)) if gigabytes > 0.0 => LinkRight::Add((gigabytes * 1e9) as u64),
        _ => return Err(Failure::malformed("a link may read, or add up to some size")),
    };
    let until = in_days(form.days).ok_or_else(|| Failure::malformed("a link needs an end"))?;
    Ok(pages::new_link(&target, &target.project.create_link(target.path(), right, until).await?))
}

pub async fn end_link(target: Target, Form(form): Form<Ended>) -> Result<Redirect> {
    let links = target.project.share_links().await?;
    // If it is not there, it has ended already.
    if let Some(link) = links.iter().find(|link| link.key.to_string() == form.key) {
        target.project.end_link(link.key).await?;
    }
    Ok(Redirect::to(&target.links().people()))
}
