//! Creating a folder, and the changes to many files: deleting, restoring and moving.

use axum::Form;
use axum::extract::Query;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Redirect, Response};
use keel::plan::{Consent, Existing, Plan, Removal, Restore, Source};
use keel::raw::is_plain_path;
use keel::{ErrorKind, Scan, Shown};
use serde::Deserialize;

use crate::account::Target;
use crate::bounds::LongJob;
use crate::failure::{Failure, Result};
use crate::pages::{self, folder_of, name_of};
use crate::zip;

/// The most files and folders that the site changes in one go.
const MOST_CHANGED: usize = 10_000;

#[derive(Deserialize)]
pub struct NewFolder {
    name: String,
}

#[derive(Deserialize)]
pub struct Destination {
    pub name: String,
    pub folder: String,
}

/// The digest of the plan that the user agreed to, if she has been asked.
#[derive(Deserialize)]
pub struct Agreed {
    contents: Option<String>,
}

/// The page of a folder or a file from which a request comes.
#[derive(Deserialize)]
pub struct Page {
    shown: Option<String>,
}

/// A plan, with the turn that covers its memory.
pub struct Planned {
    pub plan: Plan,
    _turn: LongJob,
}

impl Agreed {
    pub fn is_to(&self, plan: &Plan) -> bool {
        self.contents == Some(plan.digest().to_string())
    }
}

impl Page {
    pub fn shown(&self) -> Result<Option<Shown>> {
        self.shown.as_deref().map(str::parse).transpose().map_err(Failure::malformed)
    }
}

fn require_a_name(name: &str) -> Result<()> {
    if matches!(name, "" | "." | "..") || name.contains('/') {
        return Err(Failure::malformed("a name cannot be empty, be . or .., or hold a /"));
    }
    Ok(())
}

pub async fn create(target: Target, Form(form): Form<NewFolder>) -> Result<Redirect> {
    let target = target.into_folder();
    require_a_name(form.name.trim())?;
    let path = format!("{}{}/", target.path(), form.name.trim());
    target.project.make_folder(&path).await?;
    Ok(Redirect::to(&target.links().folder(&path)))
}

pub async fn download(target: Target) -> Result<Response> {
    let target = target.into_folder();
    let account = &target.account;
    zip::of_folder(target.project.clone(), target.path().into(), &account.turns, &account.budget).await
}

pub fn require_below_the_top(folder: &Target) -> Result<()> {
    if folder.path().is_empty() {
        return Err(Failure::malformed("this is the whole project; `keel rm -r` empties one"));
    }
    Ok(())
}

pub async fn plan_delete(folder: &Target, shown: Option<Shown>) -> keel::Result<Planned> {
    let _turn = folder.account.turns.long_job().await;
    let removal = Removal::FoldersAsShown { shown, most: MOST_CHANGED };
    Ok(Planned { plan: folder.project.fresh().plan_removal(&[folder.path()], removal).await?, _turn })
}

/// Deletes a folder, if it holds just what the user was told of.
pub async fn delete(target: Target, Query(agreed): Query<Agreed>) -> Result<Redirect> {
    let target = target.into_folder();
    require_below_the_top(&target)?;
    match plan_delete(&target, None).await {
        Ok(planned) => planned.if_agreed(&agreed, "deleted")?.run(Consent::Given, "deleted").await?,
        // The browser has sent the request again.
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) => return Err(error.into()),
    }
    Ok(Redirect::to(&target.links().folder(folder_of(target.path()))))
}

pub async fn plan_restore(folder: &Target) -> Result<Planned> {
    let _turn =
        turn_for(folder, Scan::BelowWithDeleted, "restore its subfolders, or use `keel restore -r`").await?;
    Ok(Planned {
        plan: folder.project.fresh().plan_restore(folder.path(), Restore::DeletedInFolder).await?,
        _turn,
    })
}

/// Brings back the deleted files in a folder, if they are just those that the user was told of.
pub async fn restore(target: Target, Query(agreed): Query<Agreed>) -> Result<Redirect> {
    let target = target.into_folder();
    let planned = plan_restore(&target).await?;
    // If there is nothing to do, the browser has sent the request again.
    if !planned.plan.steps().is_empty() {
        planned.if_agreed(&agreed, "restored")?.run(Consent::Withheld, "restored").await?;
    }
    Ok(Redirect::to(&target.links().folder(target.path())))
}

/// Renames or moves a file or a folder within its project. It replaces nothing.
pub async fn rename(
    target: Target,
    Query(page): Query<Page>,
    Query(agreed): Query<Agreed>,
    Form(form): Form<Destination>,
) -> Result<Response> {
    require_below_the_top(&target)?;
    let from = target.path();
    let is_folder = from.ends_with('/');
    let to = format!("{}{}", form.folder_for(from)?, form.name_for(from)?) + if is_folder { "/" } else { "" };
    if to != from {
        let (source, _turn) = match is_folder {
            true => (
                Source::Folder(from),
                turn_for(&target, Scan::Below, "move its subfolders, or use `keel mv -r`").await?,
            ),
            false => (Source::File(from), LongJob::default()),
        };
        let plan = target.project.plan_move(source, &target.project, &to, Existing::Refuse).await;
        let plan = plan.map_err(Failure::of_a_plan)?;
        if let Some(shown) = page.shown()?
            && let Err(error) = plan.require_moved_as_shown(&shown)
        {
            return pages::has_changed(&target, error, "moved").await;
        }
        let needs = plan.needs().await?;
        if !needs.is_empty() && !agreed.is_to(&plan) {
            return Ok(pages::before_a_move(&target, &form, page.shown()?, &plan, &needs).into_response());
        }
        Planned { plan, _turn }.run(Consent::Given, "moved").await?;
    }
    Ok(Redirect::to(&target.links().page_of(&to)).into_response())
}

impl Destination {
    fn name_for<'a>(&'a self, from: &'a str) -> Result<&'a str> {
        if is_unchanged(&self.name, name_of(from)) {
            return Ok(name_of(from));
        }
        require_a_name(self.name.trim()).map(|()| self.name.trim())
    }

    fn folder_for(&self, from: &str) -> Result<String> {
        if is_unchanged(self.folder.strip_prefix('/').unwrap_or(&self.folder), folder_of(from)) {
            return Ok(folder_of(from).into());
        }
        match self.folder.trim().trim_matches('/') {
            "" => Ok(String::new()),
            folder if is_plain_path(folder) => Ok(format!("{folder}/")),
            _ => Err(Failure::malformed("give the folder's whole path, with no //, . or .. in it")),
        }
    }
}

/// A browser drops the line breaks from a field.
fn is_unchanged(field: &str, shown: &str) -> bool {
    field == shown.replace(['\r', '\n'], "")
}

/// Waits for a long job's turn, and refuses a folder that has too many names for a plan.
async fn turn_for(folder: &Target, scan: Scan, advice: &str) -> Result<LongJob> {
    let turn = folder.account.turns.long_job().await;
    if folder.project.nearby().scan(folder.path(), scan).window(1, MOST_CHANGED + 1).await?.items.len()
        > MOST_CHANGED
    {
        return Err(Failure::malformed(format!("this folder has over {MOST_CHANGED} names; {advice}")));
    }
    Ok(turn)
}

impl Planned {
    fn if_agreed(self, agreed: &Agreed, done: &str) -> Result<Self> {
        if !agreed.is_to(&self.plan) {
            let advice = format!(
                "the folder has changed since you were asked, so nothing was {done}; look at it, and try again"
            );
            return Err(Failure::new(StatusCode::CONFLICT, advice));
        }
        Ok(self)
    }

    async fn run(self, consent: Consent, done: &str) -> Result<()> {
        // The task goes on if the browser leaves, which would otherwise leave half a folder.
        let run = tokio::spawn(async move {
            let Self { plan, _turn } = self;
            plan.run(consent, || {}).await
        });
        let report = run.await.expect("a plan does not panic")?;
        let failed: usize = report.failed.iter().map(|failure| failure.steps.len().max(1)).sum();
        let left = failed + report.not_begun.len() + report.held.len();
        let total = left + report.done.len();
        match report.into_result() {
            Err(first) if left > 0 && total > 1 => {
                let Failure { status, detail, .. } = Failure::of_a_plan(first);
                Err(Failure::new(
                    status,
                    format!("{left} of its {total} files and folders were not {done}: {detail}"),
                ))
            }
            result => result.map(drop).map_err(Failure::of_a_plan),
        }
    }
}
