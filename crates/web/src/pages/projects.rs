//! The projects that the user may open, and the form for a new one.

use std::sync::Arc;

use axum::extract::{Query, State};
use futures_util::future::join_all;
use keel::{Catalog, Error, ErrorKind, printable};
use keel_admin::words::size;
use keel_proof::catalog::Project;
use keel_proof::{Ledger, Right};
use maud::{Markup, html};
use serde::Deserialize;

use super::frame::{Section, page};
use super::parts::{self, Icon, count, icon};
use crate::account::Account;
use crate::failure::Result;
use crate::links::with;

/// The most projects on a page. Only a project's own ring knows who may use it, so each project costs a read.
const PAGE_PROJECTS: usize = 60;

#[derive(Deserialize)]
pub struct Search {
    #[serde(default)]
    name: String,
    #[serde(default)]
    skip: usize,
}

enum Access {
    Granted(Right, Ledger),
    Denied,
    Unknown(Error),
}

pub async fn projects(State(account): State<Arc<Account>>, Query(search): Query<Search>) -> Result<Markup> {
    let links = account.links();
    let Catalog { projects: mut all, is_current, .. } = account.keel.catalog().await?;
    all.retain(|project| project.name.contains(&search.name.trim().to_lowercase()));
    let shown = Vec::from_iter(all.iter().skip(search.skip).take(PAGE_PROJECTS));
    let accesses = join_all(shown.iter().map(|project| access(&account, project))).await;
    let (closed, open): (Vec<_>, Vec<_>) =
        shown.iter().zip(&accesses).partition(|(_, access)| matches!(access, Access::Denied));
    let next = search.skip.saturating_add(PAGE_PROJECTS);
    let next_page = format!("{}?skip={next}", links.projects());

    let main = html! {
        div.heading {
            h1 { "Projects" }
            form.inline role="search" {
                input
                    type="search"
                    name="name"
                    value=(search.name)
                    placeholder="Find a project"
                    aria-label="Find a project";
            }
            button.primary popovertarget="new-project" { (icon(Icon::Plus)) "New project" }
        }
        (new_project(&account))
        @if !is_current {
            p.notice.warn { "The catalog did not answer in time, so new projects may be missing here." }
        }
        @if all.is_empty() && !search.name.trim().is_empty() {
            p.card.empty { "No project has “" (printable(search.name.trim())) "” in its name." }
        } @else if open.is_empty() {
            p.card.empty {
                "No project here is open to you. Create one, or ask an owner to share theirs with your key: "
                code { (account.keel.key()) }
            }
        }
        ul.cards {
            @for (project, access) in open {
                li { (card(&account, project, access)) }
            }
        }
        @if !closed.is_empty() {
            h2 { "Not shared with you" }
            ul.chips {
                @for (project, _) in closed {
                    li { (project.name) }
                }
            }
        }
        @if next < all.len() {
            p {
                a.button href=(with(&next_page, "name", &search.name)) { "More projects" }
            }
        }
    };
    Ok(page(&account, Section::Projects, "Projects", main))
}

async fn access(account: &Account, project: &Project) -> Access {
    match account.keel.overview(project).await {
        Ok(Some((right, ledger))) => Access::Granted(right, ledger),
        Ok(None) => Access::Denied,
        Err(error) => Access::Unknown(error),
    }
}

fn card(account: &Account, project: &Project, access: &Access) -> Markup {
    let home = printable(&account.keel.directory().site_name(project.home));
    let sites = 3 * u64::from(project.faults) + 1;
    html! {
        a.card.project href=(account.links().project(&project.name).folder("")) {
            span.title {
                (icon(Icon::Folder))
                strong { (project.name) }
                @if project.id.is_private() {
                    span.tag.good { "Private" }
                }
                @if let Access::Granted(right, _) = access {
                    span.tag { (parts::right(*right)) }
                }
            }
            @if let Access::Granted(_, ledger) = access {
                span {
                    (count(ledger.files, "item")) ", " (size(ledger.live_bytes))
                    @if ledger.is_publishing || ledger.upload_records > 0 { ", with uploads that have not ended" }
                }
                @if let Some(quota) = ledger.settings.quota {
                    progress value=(ledger.bytes()) max=(quota) aria-label="Quota used" {}
                    span.faint { (size(ledger.bytes())) " of " (size(quota)) " used, with old versions" }
                }
            }
            @if let Access::Unknown(error) = access {
                span.warn {
                    @if error.kind() == ErrorKind::Unavailable {
                        "Its servers did not answer in time"
                    } @else {
                        (printable(&error.to_string()))
                    }
                }
            }
            span.faint { "At home in " (home) ", with copies at " (sites) " sites" }
        }
    }
}

fn new_project(account: &Account) -> Markup {
    html! {
        form #new-project.card popover method="post" action=(account.links().projects()) {
            h2 { "New project" }
            label for="project-name" { "Name" }
            input
                #project-name
                name="name"
                required
                autofocus
                maxlength="63"
                autocapitalize="none"
                pattern=r"[a-z0-9][a-z0-9._\-]*"
                aria-describedby="name-rule";
            p #name-rule.faint { "Small letters, digits, dots, dashes and underscores." }
            p.faint {
                "Unless the list then marks it Private, the operator of any server can read it, and so can its members. "
                code { "keel project create NAME --private --recovery-key FILE" } " makes a private one."
            }
            label for="home" { "Home, where saves are quickest" }
            select #home name="home" {
                @for site in account.keel.directory().sites.values() {
                    option value=(site.name) selected[site.id == account.keel.site()] { (printable(&site.name)) }
                }
            }
            button.primary { "Create" }
        }
    }
}
