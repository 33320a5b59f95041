//! One page of a folder's listing, and the means to add to the folder.

use axum::extract::Query;
use axum::http::StatusCode;
use keel::{Attributes, Kind, Scan, Shown, Version};
use keel_admin::words::size;
use keel_proof::{Listed, Right};
use maud::{Markup, html};

use super::frame::{Tab, project_page};
use super::parts::image_type;
use super::parts::{Icon, People, icon, name, saved_by, time, verified};
use super::private::accept_form;
use super::sharing::{for_a_guest, share_button};
use super::window::{ROWS_IN_SIGHT, View};
use crate::account::Target;
use crate::failure::Result;
use crate::links::with;
use crate::retention::Retention;

pub async fn folder(target: Target, Query(view): Query<View>) -> Result<Markup> {
    let target = target.into_folder();
    match listing(&target, &view).await {
        Err(denied) if denied.status == StatusCode::FORBIDDEN => {
            let grants = target.project.own_grants().await.unwrap_or_default();
            if grants.is_empty() { Err(denied) } else { Ok(for_a_guest(&target, &grants)) }
        }
        page => page,
    }
}

async fn listing(target: &Target, view: &View) -> Result<Markup> {
    let links = target.links();
    let path = target.path();
    let scan = if view.is_a_search() { Scan::Below } else { Scan::Level };
    let ((mut window, turn), right, retention) =
        tokio::try_join!(view.read(target, scan, |_| {}), target.right(), Retention::of(target))?;
    let exists = path.is_empty() || !window.items.is_empty() || !view.has_all(&window) || view.is_a_search();
    if !exists {
        target.project.require_no_link_above(path).await?;
    }
    // The empty file that marks this folder is not listed.
    window.items.retain(
        |item| !matches!(item, Listed::File { path: own, version } if own == path && version.size() == 0),
    );
    let is_empty = window.items.is_empty() && view.has_all(&window) && !view.is_a_search();
    let pager = view.turn(&mut window, &links.folder(path), "item");
    drop(turn);
    let (mut folders, mut files) = (Vec::new(), Vec::new());
    for item in &window.items {
        match item {
            Listed::Folder { path } => folders.push(path.as_str()),
            Listed::File { path: marker, .. } if marker.ends_with('/') && marker != path => {
                folders.push(marker)
            }
            Listed::File { path, version } => files.push((path.as_str(), version)),
        }
    }
    let people = People::of(target.keel(), files.iter().map(|(_, version)| version.author).collect()).await;
    let must_accept = right >= Some(Right::Write) && is_unaccepted(target).await?;
    let may_write = right >= Some(Right::Write) && !must_accept;
    // ⚠ This stays outside the live part, since a refresh shows nothing of subfolders or of other pages.
    let shown = if may_write { Some(target.project.shown(path, &window).await) } else { None };

    let main = html! {
        @if must_accept { (accept_form(&target.account, target.project.name())) }
        div.tools {
            @if may_write {
                (adding_buttons())
                button popovertarget="new-folder" { (icon(Icon::Plus)) "New folder" }
            }
            @if exists && right == Some(Right::Own) { (share_button(target)) }
            @if exists { (folder_buttons(target, shown.as_ref())) }
            (view.search_form(target))
        }
        @if view.is_a_search() && !path.is_empty() {
            p.notice {
                "This looked in this folder and below it. "
                a href=(with(&links.folder(""), "name", &view.name)) { "Search the whole project" }
            }
        }
        @if let Some(shown) = &shown { (tools(target, &retention, shown)) }
        div #listing data-live {
            @if !exists {
                p.card.empty {
                    "There is no folder of this name. If there was one, its files are under Deleted."
                    @if may_write { " An upload here creates it." }
                }
            } @else if is_empty {
                p.card.empty {
                    "This folder is empty."
                    @if may_write { " Drop files anywhere on the page to save them here." }
                }
            } @else {
                (pager)
                @if !window.items.is_empty() { (table(target, &folders, &files, &people)) }
                @if window.items.len() > ROWS_IN_SIGHT { (pager) }
            }
            (verified(target.keel(), "This listing", &window.evidence.certificate))
        }
    };
    Ok(project_page(target, Tab::Files, main))
}

async fn is_unaccepted(target: &Target) -> Result<bool> {
    if !target.project.is_private() {
        return Ok(false);
    }
    Ok(target.project.nearby().key_holders().await?.fingerprint.is_none())
}

fn table(target: &Target, folders: &[&str], files: &[(&str, &Version)], people: &People) -> Markup {
    let links = target.links();
    let name_of = |path: &str| {
        name(path[target.path().len()..].strip_suffix('/').unwrap_or(&path[target.path().len()..]))
    };
    let icon_of = |path| icon(if image_type(path).is_some() { Icon::Image } else { Icon::File });
    html! {
        table.card.list {
            thead {
                tr {
                    th { "Name" }
                    th.number { "Size" }
                    th.wide { "Saved" }
                    th.wide { "By" }
                    th.wide.number { "Version" }
                }
            }
            tbody {
                @for path in folders {
                    tr {
                        td colspan="2" {
                            a.entry.folder href=(links.folder(path)) {
                                (icon(Icon::Folder))
                                (name_of(path))
                            }
                        }
                        td.wide colspan="3" {}
                    }
                }
                @for (path, version) in files {
                    @let is_link = Attributes::of_version(path, version).kind == Kind::Link;
                    tr data-path=(hex::encode(path)) data-version=(version.number.0) {
                        td {
                            a.entry href=(links.file(path)) { (icon_of(path)) (name_of(path)) }
                            @if is_link { span.tag { "Link" } }
                        }
                        td.number { @if !is_link { (size(version.size())) } }
                        td.wide { (time(version.time)) }
                        td.wide { (people.show(&version.author)) }
                        td.wide.number { (version.number) }
                    }
                }
            }
        }
    }
}

pub fn adding_buttons() -> Markup {
    html! {
        button.primary data-opens="pick-files" { (icon(Icon::Upload)) "Upload files" }
        button data-opens="pick-folder" { (icon(Icon::Folder)) "Upload a folder" }
        input #pick-files type="file" multiple hidden;
        input #pick-folder type="file" webkitdirectory hidden;
    }
}

/// `shown` is there if the user may write.
fn folder_buttons(target: &Target, shown: Option<&Shown>) -> Markup {
    html! {
        a.button href=(target.links().zip(target.path())) { (icon(Icon::Download)) "Download as zip" }
        @if let Some(shown) = shown.filter(|_| !target.path().is_empty()) {
            a.button href=(target.links().rename(target.path(), Some(shown))) { (icon(Icon::Move)) "Rename or move" }
            a.button href=(with(&target.links().delete_folder(target.path()), "shown", shown)) {
                (icon(Icon::Bin))
                "Delete this folder"
            }
        }
    }
}

/// What the buttons open.
fn tools(target: &Target, retention: &Retention, shown: &Shown) -> Markup {
    let (links, folder) = (target.links(), target.path());
    html! {
        form #new-folder.card popover method="post" action=(links.create_in(folder)) {
            h2 { "New folder" }
            label for="folder-name" { "Name" }
            input #folder-name name="name" required autofocus pattern=r"[^\/]+";
            button.primary { "Create" }
        }
        (upload_panel(&links.upload_into(folder), &links.upload_many_into(folder), Some((target, retention, shown))))
    }
}

/// The script drives `#uploads`, and copies `#upload-row` for each file. It sends a large file to the address `one`, and
/// small ones to `many`. Unless the user has been shown the folder, it replaces nothing.
pub fn upload_panel(one: &str, many: &str, seen: Option<(&Target, &Retention, &Shown)>) -> Markup {
    let target = seen.map(|(target, ..)| target);
    html! {
        section
            #uploads
            .card
            hidden
            aria-label="Uploads"
            data-content=(one)
            data-files=(many)
            data-folder=[target.map(|it| hex::encode(it.path()))]
            data-latest=[target.map(|it| it.links().latest_in(it.path()))]
            data-author=[target.map(|it| it.links().author_in(it.path()))]
            data-retention=[seen.map(|(_, retention, _)| retention.in_words())]
            data-shown=[seen.map(|(.., shown)| shown)]
        {
            p role="status" {}
            div #picked.faint hidden {
                "The browser's dialog leaves out empty folders. To keep those, drop the folder on this page."
            }
            ul {}
        }
        template #upload-row {
            li {
                bdi {}
                progress aria-label="Progress" {}
                span.state { "Waiting" }
                button { "Cancel" }
            }
        }
    }
}

/// What the script says of a file before it saves over it.
pub async fn author(target: Target) -> Result<Markup> {
    let version = target.project.fresh().find(target.path(), target.number).await?;
    Ok(saved_by(target.keel(), &version).await)
}
