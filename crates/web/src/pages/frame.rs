//! What surrounds every page, and the pages that need no account.

use axum::http::StatusCode;
use keel::printable;
use maud::{Markup, html};

use super::parts::{Icon, icon, name, name_of};
use crate::account::{Account, Target};
use crate::document::document;
use crate::failure::Failure;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Section {
    Projects,
    Devices,
    Cluster,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tab {
    Files,
    Activity,
    Deleted,
    Snapshots,
    People,
}

pub fn page(account: &Account, section: Section, title: &str, main: Markup) -> Markup {
    let links = account.links();
    let directory = account.keel.directory();
    let navigation = html! {
        nav aria-label="Sections" {
            a href=(links.projects()) aria-current=[(section == Section::Projects).then_some("true")] {
                "Projects"
            }
            a href=(links.devices()) aria-current=[(section == Section::Devices).then_some("true")] {
                "Devices"
            }
            a href=(links.cluster()) aria-current=[(section == Section::Cluster).then_some("true")] {
                "Cluster"
            }
        }
        span.place {
            @if let Some(user) = account.name.get() { (name(user)) " · " }
            (printable(&directory.founding.name))
            ", from "
            (printable(&directory.site_name(account.keel.site())))
        }
        form method="post" action=(links.sign_out()) {
            button { "Sign out" }
        }
    };
    document(title, navigation, main)
}

/// A page within a project, under the path to the target and the project's tabs.
pub fn project_page(target: &Target, tab: Tab, main: Markup) -> Markup {
    let (links, path) = (target.links(), target.path());
    let folder = &path[..path.rfind('/').map_or(0, |slash| slash + 1)];
    let present = target.account.links().project(target.project.present_name());
    let address = target.project.address(path);
    let when = address.when();
    let tab = if when.is_some() { Tab::Snapshots } else { tab };
    let tabs = [
        (Tab::Files, Icon::Folder, "Files", present.folder(folder)),
        (Tab::Activity, Icon::Clock, "Activity", present.activity(folder)),
        (Tab::Deleted, Icon::Bin, "Deleted", present.deleted(folder)),
        (Tab::Snapshots, Icon::Restore, "Snapshots", present.snapshots()),
        (Tab::People, Icon::People, "People", present.people()),
    ];
    let main = html! {
        h1.path {
            a href=(links.folder("")) { (address.project) }
            @for (slash, _) in folder.match_indices('/') {
                span.slash { "/" }
                a href=(links.folder(&path[..=slash])) { (name(name_of(&path[..=slash]))) }
            }
            @if folder != path {
                span.slash { "/" }
                (name(&path[folder.len()..]))
            }
            @if target.project.is_private() { " " span.tag.good { "Private" } }
        }
        nav.tabs aria-label="Project" {
            @for (this, symbol, label, link) in tabs {
                a href=(link) aria-current=[(this == tab).then_some("true")] { (icon(symbol)) (label) }
            }
        }
        @if let Some(when) = when {
            p #earlier.notice { "These are the files of " (name(when)) ". They can be read, and never change." }
        }
        (main)
    };
    page(&target.account, Section::Projects, &format!("{}/{path}", address.project), main)
}

pub fn sign_in(complaint: Option<&str>) -> Markup {
    let main = html! {
        form.card.alone method="post" action="/" {
            h1 { "Sign in" }
            @if let Some(complaint) = complaint {
                p #failure.notice.bad role="alert" { (complaint) }
            }
            p {
                "Open the address that "
                code { "keel web" }
                " printed, or paste its token here. Signing out ends a token. To get a new one, start the site again."
            }
            label for="token" { "Token" }
            input #token name="token" type="password" autocomplete="current-password" required autofocus;
            button.primary { "Sign in" }
        }
    };
    document("Sign in", html! {}, main)
}

pub async fn not_found() -> Failure {
    let advice = "there is no such page; if keel web has started again, open the new address that it printed";
    Failure::new(StatusCode::NOT_FOUND, advice)
}

pub async fn no_such_page() -> Failure {
    Failure::new(StatusCode::NOT_FOUND, "there is no such page")
}
