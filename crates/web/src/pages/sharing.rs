//! Sharing one folder with someone, and a project's links.

use keel::{ListedLink, ShareLink};
use keel_admin::words::size;
use keel_proof::Right;
use keel_proof::grant::Grant;
use maud::{Markup, html};

use super::folder::{adding_buttons, upload_panel};
use super::frame::{Tab, project_page};
use super::parts::{Icon, icon, name, name_of, time};
use super::people::Slip;
use crate::account::Target;
use crate::failure::Result;

/// The choices of an end, in days.
const SPANS: [(u32, &str); 5] =
    [(1, "a day"), (7, "a week"), (30, "30 days"), (90, "90 days"), (365, "a year")];

pub async fn sharing(target: Target) -> Result<Markup> {
    show(&target, None).await
}

/// The page again, after its form named nobody.
pub async fn sharing_after_a_slip(target: &Target, slip: Slip<'_>) -> Result<Markup> {
    show(target, Some(&slip)).await
}

async fn show(target: &Target, slip: Option<&Slip<'_>>) -> Result<Markup> {
    let path = target.path();
    let is_folder = path.is_empty() || path.ends_with('/');
    let mut links = target.project.share_links().await?;
    links.retain(|link| link.grant.folder == path);
    let main = html! {
        @if let Some(slip) = slip { (slip.notice()) }
        form #link.card.question method="post" action=(target.links().create_link(path)) {
            h2 { "Make a link" }
            p.faint { "It needs no account. Whoever has the link has its right." }
            label for="link-right" { "It may" }
            select #link-right name="right" {
                option value="read" { "Read " @if is_folder { "this folder" } @else { "this file" } }
                @if is_folder { option value="add" { "Add files, and see none" } }
            }
            @if is_folder {
                div.for-adding {
                    label for="gigabytes" { "Up to, in GB" }
                    input #gigabytes name="gigabytes" type="number" value="10" min="0.001" step="any" required;
                }
            }
            label for="link-days" { "For" }
            select #link-days name="days" {
                @for (days, words) in SPANS { option value=(days) selected[days == 30] { (words) } }
            }
            div.tools { button.primary { "Make the link" } }
        }
        (links_table(target, &links))
        @if is_folder { (folder_form(target, slip)) }
    };
    Ok(project_page(target, Tab::Files, main))
}

/// A private project has one key for all its files, so it has no guests and no links.
pub fn share_button(target: &Target) -> Markup {
    html! {
        @if !target.project.is_private() {
            a.button href=(target.links().create_link(target.path())) { (icon(Icon::Link)) "Share" }
        }
    }
}

fn folder_form(target: &Target, slip: Option<&Slip>) -> Markup {
    let had_right = |right| slip.is_some_and(|slip| slip.right == Some(right));
    let had_days = |days| slip.is_some_and(|slip| u32::from(slip.days) == days);
    html! {
        form.card.question method="post" action=(target.links().share_folder(target.path())) {
            h2 { "Share this folder with someone" }
            @if !target.path().is_empty() { p.faint { "This shows them nothing outside it." } }
            label for="who" { "Who" }
            input #who name="who" required autocapitalize="none" placeholder="A name, a @group or a key" value=[slip.map(|slip| slip.who)];
            label for="right" { "They may" }
            select #right name="right" {
                option value="read" { "Read" }
                option value="write" selected[had_right(Right::Write)] { "Write" }
                option value="add" selected[had_right(Right::Add)] { "Add files, and see none" }
            }
            label for="days" { "For" }
            select #days name="days" {
                option value="0" { "as long as you let them" }
                @for (days, words) in SPANS { option value=(days) selected[had_days(days)] { (words) } }
            }
            div.tools { button.primary { "Share the folder" } }
        }
    }
}

/// What a grant allows, as in "Read /raw/ until ...".
pub fn describe(grant: &Grant) -> Markup {
    html! {
        @match grant.right {
            Right::Add => "May add files to ",
            Right::Write => "May write ",
            _ => "May read ",
        }
        (name(&format!("/{}", grant.folder)))
        @if let Some(link) = grant.link.filter(|_| grant.right == Right::Add) { ", with " (size(link.bytes_left)) " left," }
        @if let Some(until) = grant.until { " until " (time(until)) }
    }
}

/// It is for an owner.
pub fn links_table(target: &Target, links: &[ListedLink]) -> Markup {
    html! {
        @if !links.is_empty() {
            table #links.card.list {
                thead { tr { th { "Link" } th.wide { "Made" } td {} } }
                tbody {
                    @for ListedLink { key, grant, .. } in links {
                        tr {
                            td { code.key { (format!("{key:.8}")) } " " (describe(grant)) }
                            td.wide { (time(grant.at)) }
                            td.number {
                                form method="post" action=(target.links().end_link()) data-confirm="End this link for all who have it?" {
                                    input type="hidden" name="key" value=(key);
                                    button aria-label={ "End the link " (format!("{key:.8}")) } { (icon(Icon::Cross)) "End" }
                                }
                            }
                        }
                    }
                }
            }
        }
    }
}

pub fn new_link(target: &Target, link: &ShareLink) -> Markup {
    let site = target.account.terms.as_ref().map(|terms| &*terms.address);
    let main = html! {
        div.card.question data-shown-once {
            h2 { "Your link" }
            pre #address.command { (link.url(site.unwrap_or_default())) }
            @if site.is_none() { p.warn { "Put the address of your lab's site before this. Any lab's site serves any link." } }
            p.faint { "Copy it now, since it is kept nowhere. You can end it under People." }
            div.tools {
                button.primary data-copies="address" { "Copy" }
                a.button href=(target.links().people()) { "See all links" }
            }
        }
    };
    project_page(target, Tab::Files, main)
}

/// What a guest sees of a folder that she may not read: the way to her own, and the means to add to this one if she may.
pub fn for_a_guest(target: &Target, grants: &[Grant]) -> Markup {
    let links = target.links();
    let path = target.path();
    let main = html! {
        @if grants.iter().any(|grant| grant.lets_save() && grant.covers_all_of(path)) {
            div.tools { (adding_buttons()) }
            (upload_panel(&links.upload_into(path), &links.upload_many_into(path), None))
            p.card.empty { "You may add files here, and cannot see any. Drop them anywhere on the page." }
        }
        table #yours.card.list {
            thead { tr { th { "Shared with you" } } }
            tbody {
                @for grant in grants {
                    tr {
                        td {
                            a.entry.folder href=(links.folder(&grant.folder)) {
                                (icon(Icon::Folder))
                                (name(if grant.folder.is_empty() { target.project.name() } else { name_of(&grant.folder) }))
                            }
                            div.faint { (describe(grant)) }
                        }
                    }
                }
            }
        }
    };
    project_page(target, Tab::Files, main)
}
