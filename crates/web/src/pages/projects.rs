//! The projects that the user may open, and the form for a new one.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use futures_util::future::join_all;
use keel_admin::words::size;
use keel_client::{Class, Error, Recency, printable};
use keel_proof::catalog::Project;
use keel_proof::{Ledger, Right};
use maud::{Markup, html};
use serde::Deserialize;
use tokio::time::timeout;

use super::frame::{Section, page};
use super::parts::{self, Icon, count, icon};
use crate::account::Account;
use crate::failure::Result;
use crate::links::with;

/// The most projects on a page. Only a project's own ring knows who may use it, so each project costs a read.
const PAGE_PROJECTS: usize = 60;

/// How long each read may take, so that one ring that is down does not hold up the list.
const PATIENCE: Duration = Duration::from_secs(3);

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
    let (client, links) = (account.user.client(), account.links());
    let (mut all, is_current) = list(&account).await?;
    all.retain(|project| project.name.contains(&search.name.trim().to_lowercase()));
    // The projects that the user created or has opened before come first.
    all.sort_by_key(|project| {
        project.owner != account.user.key() && client.known_project(&project.name).is_none()
    });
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
                code { (account.user.key()) }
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

/// All projects, and whether the list is as recent as was wanted. Projects still work while the catalog has no
/// quorum, so a stale list is shown rather than an error.
async fn list(account: &Account) -> Result<(Vec<Project>, bool), Error> {
    match timeout(PATIENCE, account.user.projects(account.recency)).await {
        Ok(Ok(projects)) => Ok((projects, true)),
        _ => Ok((account.user.projects(Recency::NEVER_BACKWARD).await?, false)),
    }
}

async fn access(account: &Account, project: &Project) -> Access {
    let user = account.user.with_patience(PATIENCE);
    let read = async {
        let Some(right) = user.right(project.id, account.recency).await? else { return Ok(Access::Denied) };
        Ok::<_, Error>(Access::Granted(right, user.ledger(project.id, account.recency).await?.value))
    };
    read.await.unwrap_or_else(Access::Unknown)
}

fn card(account: &Account, project: &Project, access: &Access) -> Markup {
    let home = printable(&account.user.client().directory().site_name(project.home));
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
                span { (count(ledger.files, "item")) ", " (size(ledger.live_bytes)) }
                @if let Some(quota) = ledger.settings.quota {
                    progress value=(ledger.bytes()) max=(quota) aria-label="Quota used" {}
                    span.faint { (size(ledger.bytes())) " of " (size(quota)) " used, with old versions" }
                }
            }
            @if let Access::Unknown(error) = access {
                span.warn {
                    @if error.class() == Class::Unavailable {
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
    let client = account.user.client();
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
                @for site in client.directory().sites.values() {
                    option value=(site.name) selected[site.id == client.site()] { (printable(&site.name)) }
                }
            }
            button.primary { "Create" }
        }
    }
}
