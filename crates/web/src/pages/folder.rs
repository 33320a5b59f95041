//! One page of a folder's listing, and the means to add to the folder.

use axum::extract::Query;
use keel_admin::words::size;
use keel_client::{Certified, Paging};
use keel_proof::{Listed, Outcome, Right, Version, VersionNumber};
use maud::{Markup, html};
use serde::Deserialize;

use super::frame::{Tab, project_page};
use super::parts::image_type;
use super::parts::{Icon, People, icon, name, name_of, signers, time, verified};
use crate::account::Target;
use crate::failure::Result;
use crate::links::with;

const PAGE_NAMES: u32 = 250;

/// Where a page of a listing starts.
#[derive(Deserialize)]
pub struct Start {
    #[serde(default)]
    pub from: String,
}

pub async fn folder(target: Target, Query(start): Query<Start>) -> Result<Markup> {
    let (user, links) = (target.user(), target.links());
    let paging = Paging { delimiter: Some("/"), limit: PAGE_NAMES, ..Paging::starting_at(&start.from) };
    let (page, right) =
        tokio::try_join!(user.list(&target.key, paging, target.account.recency), target.right())?;
    let (mut folders, mut files) = (Vec::new(), Vec::new());
    for item in &page.items {
        match item {
            Listed::Folder { path } => folders.push(path.as_str()),
            // The empty file that marks this folder is not listed.
            Listed::File { path, version } if path == target.path() && version.size() == 0 => {}
            Listed::File { path, version } => files.push((path.as_str(), version)),
        }
    }
    let people = People::of(user, files.iter().map(|(_, version)| version.author)).await;
    let may_write = right >= Some(Right::Write);

    let main = html! {
        @if may_write { (tools(&target)) }
        div #listing data-live {
            @if folders.is_empty() && files.is_empty() && page.next.is_none() {
                p.card.empty {
                    "This folder is empty."
                    @if may_write { " Drop files anywhere on the page to save them here." }
                }
            } @else { (table(&target, &folders, &files, &people)) }
            @if let Some(next) = &page.next {
                p {
                    a.button rel="next" href=(with(&links.folder(target.path()), "from", next)) {
                        "Next page"
                    }
                }
            }
            (verified(user, "This listing", &page))
            // The time of this listing. The script does not overwrite a file that is newer.
            data #listed value=(page.certificate.header.time.0) {}
        }
    };
    Ok(project_page(&target, Tab::Files, main))
}

fn table(target: &Target, folders: &[&str], files: &[(&str, &Version)], people: &People) -> Markup {
    let links = target.links();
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
                                (name(name_of(path)))
                            }
                        }
                        td.wide colspan="3" {}
                    }
                }
                @for (path, version) in files {
                    tr {
                        td {
                            a.entry href=(links.file(path)) { (icon_of(path)) (name(name_of(path))) }
                        }
                        td.number { (size(version.size())) }
                        td.wide { (time(version.time)) }
                        td.wide { (people.show(&version.author)) }
                        td.wide.number { (version.number) }
                    }
                }
            }
        }
    }
}

/// The buttons that add to the folder. The script drives `#uploads`, and copies `#upload-row` for each file.
fn tools(target: &Target) -> Markup {
    let (links, folder) = (target.links(), target.path());
    html! {
        div.tools {
            button.primary data-opens="pick-files" { (icon(Icon::Upload)) "Upload files" }
            button data-opens="pick-folder" { (icon(Icon::Folder)) "Upload a folder" }
            button popovertarget="new-folder" { (icon(Icon::Plus)) "New folder" }
            input #pick-files type="file" multiple hidden;
            input #pick-folder type="file" webkitdirectory hidden;
        }
        form #new-folder.card popover method="post" action=(links.folder(folder)) {
            h2 { "New folder" }
            label for="folder-name" { "Name" }
            input #folder-name name="name" required autofocus pattern=r"[^\/]+";
            button.primary { "Create" }
        }
        section
            #uploads
            .card
            hidden
            aria-label="Uploads"
            data-content=(links.upload_into(folder))
            data-latest=(links.latest_in(folder))
        {
            p role="status" {}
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

/// What the script shows beside a file that it has saved.
pub fn receipt(target: &Target, number: VersionNumber, outcome: &Certified<Outcome>) -> Markup {
    html! {
        "Saved as version "
        (number)
        ". Signed by "
        (signers(target.user(), outcome).join(", "))
        "."
    }
}
