//! The deleted files in a folder and below it, the latest first.

use std::cmp::Reverse;

use axum::extract::Query;
use keel::{DeletedFile, Scan};
use keel_admin::words::size;
use keel_proof::{Listed, Right};
use maud::{Markup, html};

use super::frame::{Tab, project_page};
use super::parts::{Icon, People, icon, name, time};
use super::window::{ROWS_IN_SIGHT, View};
use crate::account::Target;
use crate::failure::Result;
use crate::retention::Retention;

pub async fn deleted(target: Target, Query(view): Query<View>) -> Result<Markup> {
    let target = target.into_folder();
    let (mut window, right, retention) =
        tokio::try_join!(view.read(&target, Scan::BelowWithDeleted), target.right(), Retention::of(&target))?;
    // A folder's marker is not listed, since restoring any of its files brings the folder back.
    let deleted_at = |item: &Listed| match item {
        Listed::File { path, version } if version.content.is_none() && !path.ends_with('/') => {
            Some(version.time)
        }
        _ => None,
    };
    window.items.retain(|item| deleted_at(item).is_some());
    window.items.sort_by_key(|item| Reverse(deleted_at(item)));
    let has_none = window.items.is_empty() && view.has_all(&window);
    let pager = view.turn(&target, &mut window, &target.links().deleted(target.path()), "deleted file");
    let files = target.project.deleted_among(window.items).await?;
    let people = People::of(target.keel(), files.iter().map(|file| file.delete.author).collect()).await;

    let main = html! {
        div.tools {
            span.faint { (retention.in_words()) }
            (view.search_form(&target))
        }
        @if has_none {
            p.card.empty { "There are no deleted files here." }
        } @else { (pager) }
        @if !files.is_empty() {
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
                    @for file in &files { (row(&target, file, &people, right >= Some(Right::Write))) }
                }
            }
        }
        @if files.len() > ROWS_IN_SIGHT { (pager) }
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
