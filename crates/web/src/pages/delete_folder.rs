//! The question that comes before a folder is deleted.

use axum::extract::Query;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use keel::Version;
use keel_admin::words::size;
use maud::{Markup, html};

use super::frame::{Tab, project_page};
use super::parts::{Icon, count, icon, name, name_of, saved_by};
use crate::account::Target;
use crate::failure::Result;
use crate::folders::{Page, plan_delete, require_below_the_top};
use crate::links::with;
use crate::retention::Retention;

pub async fn delete_folder(target: Target, Query(page): Query<Page>) -> Result<Response> {
    let target = target.into_folder();
    require_below_the_top(&target)?;
    let (plan, retention) =
        tokio::try_join!(plan_delete(&target, page.shown()?).map(Ok), Retention::of(&target))?;
    if let Some((path, version)) = plan.as_ref().err().and_then(keel::Error::changed) {
        return Ok((StatusCode::CONFLICT, has_changed(&target, path, version).await).into_response());
    }
    let plan = plan?;
    let steps = plan.steps();
    let files = steps.iter().filter(|step| !step.path.ends_with('/')).count();
    let bytes = steps.iter().map(|step| step.size).fold(0, u64::saturating_add);
    let links = target.links();
    let path = target.path();
    let main = html! {
        form.card method="post" action=(with(&links.delete_folder(path), "contents", plan.digest())) {
            h2 { "Delete " (name(name_of(path))) ", with " (count(files as u64, "file")) " of " (size(bytes)) "?" }
            p.notice.bad[retention.keeps_nothing()] { (retention.in_words()) }
            div.tools {
                button.primary { (icon(Icon::Bin)) "Delete the folder" }
                a.button href=(links.folder(path)) { "Keep it" }
            }
        }
    };
    Ok(project_page(&target, Tab::Files, main).into_response())
}

async fn has_changed(target: &Target, path: &str, version: &Version) -> Markup {
    let links = target.links();
    let link = if path.ends_with('/') { links.folder(path) } else { links.file(path) };
    let main = html! {
        div.card {
            h2 { "This folder has changed since it was shown, so nothing was deleted" }
            p #failure.notice.warn role="alert" {
                a href=(link) { (name(path)) }
                " was "
                (saved_by(target.keel(), version).await)
                ". There may be other changes."
            }
            div.tools { a.button href=(links.folder(target.path())) { "Look at the folder" } }
        }
    };
    project_page(target, Tab::Files, main)
}
