//! A project's snapshots, each a link to its files.

use keel::ListedSnapshot;
use maud::{Markup, html};

use super::frame::{Tab, project_page};
use super::parts::{Icon, People, icon, time};
use crate::account::Target;
use crate::failure::Result;

pub async fn snapshots(target: Target) -> Result<Markup> {
    let project = target.project.present_name();
    let links = target.account.links();
    let all = target.project.snapshots().await?;
    let people = People::of(target.keel(), Vec::from_iter(all.iter().map(|it| it.snapshot.author))).await;
    let main = html! {
        @if all.is_empty() {
            p.card.empty { "This project has no snapshots." }
        } @else {
            table #snapshots.card.list {
                thead { tr { th { "Name" } th { "Taken" } th.wide { "By" } } }
                tbody {
                    @for ListedSnapshot { snapshot, is_whole } in all.iter().rev() {
                        tr {
                            td {
                                a.entry.folder href=(links.project(&format!("{project}@{}", snapshot.id.name)).folder("")) {
                                    (icon(Icon::Folder))
                                    (snapshot.id.name)
                                }
                                @if !is_whole {
                                    span.warn { "Incomplete: some of the project's rings lack it, or may have taken it late." }
                                } @else if snapshot.timing.is_one_instant() == Some(false) {
                                    span.faint { "Not of one instant." }
                                }
                            }
                            td { (time(snapshot.time)) }
                            td.wide { (people.show(&snapshot.author)) }
                        }
                    }
                }
            }
        }
        p.faint {
            "A snapshot keeps the project's files as they were, and never changes. An owner takes one with "
            code { "keel snapshot create keel://" (project) " NAME" }
        }
    };
    Ok(project_page(&target, Tab::Snapshots, main))
}
