//! Creating and deleting a folder.

use axum::Form;
use axum::extract::Query;
use axum::http::StatusCode;
use axum::response::Redirect;
use keel::plan::{Consent, Plan, Removal};
use keel::{ErrorKind, Shown};
use serde::Deserialize;

use crate::account::Target;
use crate::failure::{Failure, Result};

/// The most files and folders that the site deletes in one go.
const MOST_DELETED: usize = 10_000;

#[derive(Deserialize)]
pub struct NewFolder {
    name: String,
}

/// The digest of the plan that the user agreed to.
#[derive(Deserialize)]
pub struct Agreed {
    contents: String,
}

/// The folder's page from which a request comes.
#[derive(Deserialize)]
pub struct Page {
    shown: Option<String>,
}

impl Page {
    pub fn shown(&self) -> Result<Option<Shown>> {
        self.shown.as_deref().map(str::parse).transpose().map_err(Failure::malformed)
    }
}

pub async fn create(target: Target, Form(form): Form<NewFolder>) -> Result<Redirect> {
    let target = target.into_folder();
    let name = form.name.trim();
    if matches!(name, "" | "." | "..") || name.contains('/') {
        return Err(Failure::malformed("a folder's name cannot be empty, be . or .., or hold a /"));
    }
    let path = format!("{}{name}/", target.path());
    target.project.make_folder(&path).await?;
    Ok(Redirect::to(&target.links().folder(&path)))
}

pub fn require_below_the_top(folder: &Target) -> Result<()> {
    if folder.path().is_empty() {
        return Err(Failure::malformed("this is the whole project; `keel rm -r` empties one"));
    }
    Ok(())
}

pub async fn plan_delete(folder: &Target, shown: Option<Shown>) -> keel::Result<Plan> {
    let removal = Removal::FoldersAsShown { shown, most: MOST_DELETED };
    folder.project.fresh().plan_removal(&[folder.path()], removal).await
}

/// Deletes a folder, if it holds just what the user was told of.
pub async fn delete(target: Target, Query(agreed): Query<Agreed>) -> Result<Redirect> {
    let target = target.into_folder();
    require_below_the_top(&target)?;
    match plan_delete(&target, None).await {
        Ok(plan) => run_as_agreed(plan, &agreed).await?,
        // The browser has sent the request again.
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) => return Err(error.into()),
    }
    let parent = target.path()[..target.path().len() - 1].rfind('/').map_or(0, |slash| slash + 1);
    Ok(Redirect::to(&target.links().folder(&target.path()[..parent])))
}

async fn run_as_agreed(plan: Plan, agreed: &Agreed) -> Result<()> {
    if plan.digest().to_string() != agreed.contents {
        let advice =
            "the folder has changed since you were asked, so nothing was deleted; look at it, and try again";
        return Err(Failure::new(StatusCode::CONFLICT, advice));
    }
    let total = plan.steps().len();
    // The task goes on if the browser leaves, which would otherwise leave half a folder.
    let report = tokio::spawn(plan.run(Consent::Given, || {})).await.expect("a delete does not panic")?;
    let left = total - report.done.len();
    match report.into_result() {
        Err(first) if left > 0 => {
            let report = format!("{left} of its {total} files and folders were not deleted: {first}");
            Err(Failure::new(Failure::status_of(&first), report))
        }
        result => Ok(result.map(drop)?),
    }
}
