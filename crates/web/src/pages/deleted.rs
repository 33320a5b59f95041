//! The deleted files in a folder and below it, the latest first.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use axum::extract::Query;
use keel::{DeletedFile, Scan};
use keel_admin::words::size;
use keel_proof::{Listed, Right};
use maud::{Markup, html};

use super::frame::{Tab, project_page};
use super::parts::{Icon, People, count, icon, name, name_of, time};
use super::window::{ROWS_IN_SIGHT, View, path_of};
use crate::account::Target;
use crate::failure::Result;
use crate::retention::Retention;

/// The most subfolders that are offered for restoring.
const FOLDERS: usize = 20;

/// A folder's marker is not listed, since restoring any of its files brings the folder back.
fn keep_deleted(items: &mut Vec<Listed>) {
    let deleted_at = |item: &Listed| match item {
        Listed::File { path, version } if version.content.is_none() && !path.ends_with('/') => {
            Some(version.time)
        }
        _ => None,
    };
    items.retain(|item| deleted_at(item).is_some());
    items.sort_by_key(|item| Reverse(deleted_at(item)));
}

/// The subfolders that hold these files, in the order of their first, each with how many it holds.
fn subfolders(folder: &str, files: &[Listed]) -> Vec<(String, u64)> {
    let mut found = BTreeMap::new();
    for (place, path) in files.iter().map(path_of).enumerate() {
        if let Some(slash) = path[folder.len()..].find('/') {
            found.entry(&path[..=folder.len() + slash]).or_insert((place, 0)).1 += 1;
        }
    }
    let mut found = Vec::from_iter(found);
    found.sort_by_key(|(_, (place, _))| *place);
    found.into_iter().take(FOLDERS).map(|(path, (_, files))| (path.into(), files)).collect()
}

pub async fn deleted(target: Target, Query(view): Query<View>) -> Result<Markup> {
    let target = target.into_folder();
    let ((mut window, turn), right, retention) = tokio::try_join!(
        view.read(&target, Scan::BelowWithDeleted, keep_deleted),
        target.right(),
        Retention::of(&target)
    )?;
    let may_write = right >= Some(Right::Write);
    let has_none = window.items.is_empty() && view.has_all(&window) && !view.is_a_search();
    let folders = if view.is_a_search() { Vec::new() } else { subfolders(target.path(), &window.items) };
    let pager = view.turn(&mut window, &target.links().deleted(target.path()), "deleted file");
    drop(turn);
    let files = target.project.deleted_among(window.items).await?;
    let people = People::of(target.keel(), files.iter().map(|file| file.delete.author).collect()).await;

    let main = html! {
        div.tools {
            @if may_write && !files.is_empty() && !view.is_a_search() {
                a.button href=(target.links().restore_folder(target.path())) { (icon(Icon::Restore)) "Restore all" }
            }
            span.faint { (retention.in_words()) }
            (view.search_form(&target))
        }
        @if !folders.is_empty() {
            table #folders.card.list {
                @for (folder, files) in &folders { (folder_row(&target, folder, *files, may_write)) }
            }
        }
        @if has_none {
            p.card.empty { "There are no deleted files here." }
        } @else { (pager) }
        @if !files.is_empty() {
            table #files.card.list {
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
                    @for file in &files { (row(&target, file, &people, may_write)) }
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

fn folder_row(target: &Target, folder: &str, files: u64, may_write: bool) -> Markup {
    html! {
        tr {
            td {
                a.entry.folder href=(target.links().deleted(folder)) { (icon(Icon::Folder)) (name(name_of(folder))) }
            }
            td.wide.number { (count(files, "file")) }
            td.number {
                @if may_write {
                    a.button href=(target.links().restore_folder(folder)) { (icon(Icon::Restore)) "Restore folder" }
                }
            }
        }
    }
}
