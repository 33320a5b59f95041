//! The questions that come before a folder is deleted or restored, and before anything is moved.

use axum::extract::Query;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use keel::plan::{Need, Plan, Step};
use keel::{Scan, SharedName, Shown};
use keel_admin::words::size;
use keel_proof::Listed;
use maud::{Markup, html};

use super::frame::{Tab, project_page};
use super::parts::{Icon, count, folder_of, icon, name, name_of, saved_by};
use crate::account::Target;
use crate::failure::Result;
use crate::folders::{Destination, Page, plan_delete, plan_restore, require_below_the_top};
use crate::links::with;
use crate::retention::Retention;

/// The most subfolders of one folder that are suggested as a destination.
const SUGGESTIONS: usize = 200;

pub async fn delete_folder(target: Target, Query(page): Query<Page>) -> Result<Response> {
    let target = target.into_folder();
    require_below_the_top(&target)?;
    let (plan, retention) =
        tokio::try_join!(plan_delete(&target, page.shown()?).map(Ok), Retention::of(&target))?;
    let plan = match plan {
        Ok(planned) => planned.plan,
        Err(error) => return has_changed(&target, error, "deleted").await,
    };
    let links = target.links();
    let path = target.path();
    let needs = plan.needs().await?;
    let main = html! {
        form.card method="post" action=(with(&links.delete_folder(path), "contents", plan.digest())) {
            h2 { "Delete " (name(name_of(path))) ", with " (amount(&plan.steps())) "?" }
            p.notice.bad[retention.keeps_nothing()] { (retention.in_words()) }
            (consequences(&needs))
            div.tools {
                button.primary { (icon(Icon::Bin)) "Delete the folder" }
                a.button href=(links.folder(path)) { "Keep it" }
            }
        }
    };
    Ok(project_page(&target, Tab::Files, main).into_response())
}

/// For a file that has a link. `address` is where the request went.
pub fn before_a_delete(target: &Target, address: &str, plan: &Plan, needs: &[Need]) -> Markup {
    let main = html! {
        form.card method="post" action=(with(address, "contents", plan.digest())) {
            h2 { "Delete " (name(name_of(target.path()))) "?" }
            (consequences(needs))
            div.tools {
                button.primary { (icon(Icon::Bin)) "Delete the file" }
                a.button href=(target.links().file(target.path())) { "Keep it" }
            }
        }
    };
    project_page(target, Tab::Files, main)
}

pub fn before_a_move(
    target: &Target,
    to: &Destination,
    shown: Option<Shown>,
    plan: &Plan,
    needs: &[Need],
) -> Markup {
    let links = target.links();
    let path = target.path();
    let main = html! {
        form.card method="post" action=(with(&links.rename(path, shown.as_ref()), "contents", plan.digest())) {
            h2 { "Move " (name(name_of(path))) ", with " (amount(&plan.steps())) "?" }
            input type="hidden" name="name" value=(to.name);
            input type="hidden" name="folder" value=(to.folder);
            (consequences(needs))
            div.tools {
                button.primary { "Move it" }
                a.button href=(links.page_of(path)) { "Leave it" }
            }
        }
    };
    project_page(target, Tab::Files, main)
}

fn consequences(needs: &[Need]) -> Markup {
    let rights = |words: &str, shared: &[SharedName]| {
        html! {
            div.notice.warn { (words) ul { @for right in shared { li { (name(&right.to_string())) } } } }
        }
    };
    html! {
        @for need in needs {
            @match need {
                Need::EndOfRights(shared) => {
                    (rights("This ends these rights for good, or they would open whatever next takes the name:", shared))
                }
                Need::NewReaders(shared) => (rights("This shows the files to others:", shared)),
                Need::RightsStay(shared) => (rights("These rights stay with the name:", shared)),
                Need::Merge(folder) => {
                    p.notice.warn { (name(&folder.path)) " exists, so this merges the two folders." }
                }
                Need::OddPath(to) => {
                    p.notice.warn { (name(&to.path)) " has a part that is empty, . or .., so a download leaves it out." }
                }
                // The site replaces and erases nothing, stays in one project, and says what a project keeps.
                Need::Exposure { .. } | Need::Loss(_) | Need::Erasure { .. } | Need::Expiry { .. } => {}
            }
        }
    }
}

/// The page for an error that names a save which the user has not seen. Any other is passed on.
pub async fn has_changed(target: &Target, error: keel::Error, done: &str) -> Result<Response> {
    let Some((path, version)) = error.changed() else { return Err(error.into()) };
    let links = target.links();
    let kind = if target.path().ends_with('/') { "folder" } else { "file" };
    let main = html! {
        div.card {
            h2 { "This " (kind) " has changed since it was shown, so nothing was " (done) }
            p #failure.notice.warn role="alert" {
                a href=(links.page_of(path)) { (name(path)) }
                " was "
                (saved_by(target.keel(), version).await)
                ". There may be other changes."
            }
            div.tools { a.button href=(links.page_of(target.path())) { "Look at the " (kind) } }
        }
    };
    Ok((StatusCode::CONFLICT, project_page(target, Tab::Files, main)).into_response())
}

fn amount(steps: &[Step]) -> String {
    let files = steps.iter().filter(|step| !step.path.ends_with('/')).count();
    let bytes = steps.iter().map(|step| step.size).fold(0, u64::saturating_add);
    format!("{} of {}", count(files as u64, "file"), size(bytes))
}

pub async fn restore_folder(target: Target) -> Result<Markup> {
    let target = target.into_folder();
    let planned = plan_restore(&target).await?;
    let steps = planned.plan.steps();
    let links = target.links();
    let main = html! {
        form.card method="post" action=(with(&links.restore_folder(target.path()), "contents", planned.plan.digest())) {
            @if steps.is_empty() {
                h2 { "Nothing here can be restored" }
                p { "No version of a deleted file is kept, or other files have taken their names." }
            } @else {
                h2 { "Restore " (amount(&steps)) "?" }
                p { "That is every deleted file in this folder and below it, whenever it was deleted or moved away. No other file changes." }
            }
            div.tools {
                @if !steps.is_empty() { button.primary { (icon(Icon::Restore)) "Restore them" } }
                a.button href=(links.deleted(target.path())) { "Look at them" }
            }
        }
    };
    Ok(project_page(&target, Tab::Deleted, main))
}

pub async fn rename(target: Target, Query(page): Query<Page>) -> Result<Markup> {
    require_below_the_top(&target)?;
    let path = target.path();
    let mut folders = Vec::from_iter(
        std::iter::successors(Some(folder_of(path)), |it| Some(folder_of(it)).filter(|_| !it.is_empty()))
            .map(String::from),
    );
    for folder in [folder_of(path), folder_of(folder_of(path))] {
        folders.extend(subfolders(&target, folder).await);
    }
    folders.retain(|folder| !(path.ends_with('/') && folder.starts_with(path)));
    folders.sort();
    folders.dedup();
    let links = target.links();
    let main = html! {
        form.card.question method="post" action=(links.rename(path, page.shown()?.as_ref())) {
            h2 { "Rename or move " (name(name_of(path))) }
            label for="name" { "Name" }
            input #name name="name" value=(name_of(path)) required autofocus pattern=r"[^\/]+";
            label for="folder" { "In the folder" }
            input #folder name="folder" value={ "/" (folder_of(path)) } list="folders" autocomplete="off" autocapitalize="none";
            datalist #folders { @for folder in &folders { option value={ "/" (folder) } {} } }
            p.faint { "A folder that does not exist is made. Nothing is replaced, and earlier versions stay under the old name." }
            div.tools {
                button.primary { "Rename or move" }
                a.button href=(links.page_of(path)) { "Cancel" }
            }
        }
    };
    Ok(project_page(&target, Tab::Files, main))
}

/// They are only suggestions, so a folder that cannot be listed has none.
async fn subfolders(target: &Target, folder: &str) -> Vec<String> {
    let listed = target.project.nearby().scan(folder, Scan::Level).window(SUGGESTIONS, SUGGESTIONS).await;
    let items = listed.map(|window| window.items).unwrap_or_default();
    items
        .into_iter()
        .filter_map(|item| if let Listed::Folder { path } = item { Some(path) } else { None })
        .collect()
}
