//! The deleted files in a folder and below it.

use axum::extract::Query;
use keel_admin::words::size;
use keel_client::DeletedFile;
use keel_proof::Right;
use maud::{Markup, html};

use super::folder::Start;
use super::frame::{Tab, project_page};
use super::parts::{Icon, People, icon, name, time};
use crate::account::Target;
use crate::failure::Result;
use crate::links::with;

pub async fn deleted(target: Target, Query(start): Query<Start>) -> Result<Markup> {
    let (user, links) = (target.user(), target.links());
    let (mut page, right) = tokio::try_join!(
        user.deleted_files(&target.key, &start.from, target.account.recency),
        target.right()
    )?;
    // A folder's marker is not listed, since restoring any of its files brings the folder back.
    page.files.retain(|file| !file.path.ends_with('/'));
    let people = People::of(user, page.files.iter().map(|file| file.delete.author)).await;

    let main = html! {
        @if page.files.is_empty() {
            p.card.empty {
                @if page.next.is_some() { "No deleted file is among these names, but more names follow." } @else {
                    "There are no deleted files here."
                }
            }
        } @else {
            table.card.list {
                thead {
                    tr {
                        th { "Name" }
                        th.wide.number { "Size" }
                        th.wide { "Deleted" }
                        th.wide { "By" }
                        td {}
                    }
                }
                tbody {
                    @for file in &page.files { (row(&target, file, &people, right >= Some(Right::Write))) }
                }
            }
        }
        @if let Some(next) = &page.next {
            p {
                a.button rel="next" href=(with(&links.deleted(target.path()), "from", next)) { "Next page" }
            }
        }
    };
    Ok(project_page(&target, Tab::Deleted, main))
}

fn row(target: &Target, file: &DeletedFile, people: &People, may_write: bool) -> Markup {
    let (links, DeletedFile { path, delete, last_kept }) = (target.links(), file);
    let name_in_folder = path.strip_prefix(target.path()).unwrap_or(path);
    html! {
        tr {
            td {
                a.entry href=(links.file(path)) { (icon(Icon::File)) (name(name_in_folder)) }
            }
            td.wide.number {
                @if let Some(kept) = last_kept { (size(kept.size())) }
            }
            td.wide { (time(delete.time)) }
            td.wide { (people.show(&delete.author)) }
            td.number {
                @if let Some(kept) = last_kept {
                    @if may_write {
                        form method="post" action=(links.restore(path, kept.number, delete.number)) {
                            button { (icon(Icon::Restore)) "Restore" }
                        }
                    }
                } @else {
                    span.faint { "No version is kept" }
                }
            }
        }
    }
}
