//! Who has changed what in a folder and below it, the latest first.

use std::cmp::Reverse;

use axum::extract::Query;
use futures_util::{StreamExt, TryStreamExt, stream};
use keel::raw::is_named_like_a_lease;
use keel::{Project, Scan, Version};
use keel_proof::Listed;
use maud::{Markup, html};

use super::frame::{Tab, project_page};
use super::parts::{Icon, People, icon, name, time};
use super::window::{View, path_of};
use crate::account::Target;
use crate::failure::Result;
use crate::links::with;

const CHANGES: usize = 100;
const HISTORIES_AT_ONCE: usize = 16;

/// The latest changes are all in the histories of as many files, whose last changes are the latest.
fn keep_latest(items: &mut Vec<Listed>) {
    items.retain(|item| !is_named_like_a_lease(path_of(item)));
    items.sort_by_key(|item| {
        if let Listed::File { version, .. } = item { Reverse(Some(version.time)) } else { Reverse(None) }
    });
    items.truncate(CHANGES);
}

pub async fn activity(target: Target, Query(view): Query<View>) -> Result<Markup> {
    let target = target.into_folder();
    let (mut window, turn) = view.read(&target, Scan::BelowWithDeleted, keep_latest).await?;
    let project = target.project.nearby();
    let histories =
        Vec::from_iter(std::mem::take(&mut window.items).into_iter().map(|item| changes_of(&project, item)));
    let mut changes: Vec<_> = stream::iter(histories).buffered(HISTORIES_AT_ONCE).try_concat().await?;
    changes.sort_by_key(|(_, version)| Reverse(version.time));
    let has_more = changes.len() >= CHANGES;
    changes.truncate(CHANGES);
    drop(turn);
    let people = People::of(target.keel(), changes.iter().map(|(_, version)| version.author).collect()).await;
    let links = target.links();

    let main = html! {
        div.tools {
            span.faint {
                @if has_more { "The latest " (CHANGES) " changes. Open a subfolder, or search, for earlier ones. " }
                "A move shows as a save and a delete."
            }
            (view.search_form(&target))
        }
        @if !view.has_all(&window) {
            p.notice.warn {
                "This folder is very long, so these are the changes in only a part of it. "
                @if let Some(from) = &window.next {
                    a href=(with(&with(&links.activity(target.path()), "name", &view.name), "from", from)) { "Next part" }
                }
            }
        }
        @if changes.is_empty() {
            p.card.empty { "There are no changes here." }
        } @else {
            table #changes.card.list {
                thead { tr { th { "Name" } th { "Change" } th.wide { "By" } th.wide { "When" } } }
                tbody {
                    @for (path, version) in &changes { (row(&target, path, version, &people)) }
                }
            }
        }
    };
    Ok(project_page(&target, Tab::Activity, main))
}

async fn changes_of(project: &Project, item: Listed) -> keel::Result<Vec<(String, Version)>> {
    let Listed::File { path, version } = item else { return Ok(Vec::new()) };
    let mut versions = vec![version];
    while let Some(oldest) = versions.last().filter(|it| it.number.count() > 1 && versions.len() < CHANGES) {
        let earlier = project.versions(&path, Some(oldest.number), (CHANGES - versions.len()) as u32).await?;
        if earlier.is_empty() {
            break;
        }
        versions.extend(earlier);
    }
    Ok(versions
        .into_iter()
        .map(|version| (path.clone(), Version { metadata: Default::default(), ..version }))
        .collect())
}

fn row(target: &Target, path: &str, version: &Version, people: &People) -> Markup {
    let (symbol, link) = match path.ends_with('/') {
        true => (Icon::Folder, target.links().folder(path)),
        false => (Icon::File, target.links().version(path, version.number)),
    };
    let change = match version.content {
        None => "Deleted",
        Some(_) if version.number.count() == 1 => "Added",
        Some(_) => "Saved",
    };
    html! {
        tr {
            td {
                a.entry href=(link) {
                    (icon(symbol))
                    (name(path.strip_prefix(target.path()).filter(|it| !it.is_empty()).unwrap_or(path)))
                }
                div.faint.narrow { (people.show(&version.author)) ", " (time(version.time)) }
            }
            td { span.tag { (change) } }
            td.wide { (people.show(&version.author)) }
            td.wide { (time(version.time)) }
        }
    }
}
