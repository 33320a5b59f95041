//! Who has access to a project, and the forms with which an owner changes that.

use axum::extract::Query;
use futures_util::TryFutureExt;
use keel::{Access, Error, Grant, Role, printable};
use keel_proof::{PublicKey, Right};
use maud::{Markup, html};
use serde::Deserialize;

use super::frame::{Tab, project_page};
use super::parts::{self, Icon, People, icon, person};
use super::sharing::{describe, links_table};
use crate::account::Target;
use crate::failure::Result;

#[derive(Deserialize)]
pub struct View {
    /// The key whose right the user has just changed.
    changed: Option<String>,
}

/// What the form was sent with, and why that was refused.
pub struct Slip<'a> {
    pub who: &'a str,
    pub right: Option<Right>,
    pub days: u16,
    pub error: &'a Error,
}

impl Slip<'_> {
    pub fn notice(&self) -> Markup {
        html! { p #failure.notice.bad role="alert" { "Nothing was shared: " (printable(&self.error.to_string())) "." } }
    }
}

pub async fn people(target: Target, Query(view): Query<View>) -> Result<Markup> {
    show(&target, view.changed.and_then(|key| key.parse().ok()), None).await
}

/// The page again, after its form named nobody.
pub async fn people_after_a_slip(target: &Target, slip: Slip<'_>) -> Result<Markup> {
    show(target, None, Some(slip)).await
}

/// The question that comes before a right is lowered.
pub async fn lower_right(target: &Target, grant: &Grant, days: u16) -> Markup {
    let people = People::of(target.keel(), vec![grant.key]).await;
    let [had, right] = [grant.had(), grant.right].map(|right| right.map_or("None", parts::right));
    let main = html! {
        form.card method="post" action=(target.links().share()) {
            h2 { "Lower the access of " (people.show(&grant.key)) " from " (had) " to " (right) "?" }
            @if target.keel().is_mine(&grant.key) {
                p.notice.bad { "You cannot undo this yourself. Only an owner can give your access back." }
            }
            input type="hidden" name="who" value=(grant.key);
            input type="hidden" name="right" value=(form_word(grant.right));
            input type="hidden" name="had" value=(form_word(grant.had()));
            input type="hidden" name="days" value=(days);
            div.tools {
                button.primary { "Lower the access" }
                a.button href=(target.links().people()) { "Keep it" }
            }
        }
    };
    project_page(target, Tab::People, main)
}

/// How a form names a right.
pub fn form_word(right: Option<Right>) -> String {
    right.map_or("none".into(), |right| format!("{right:?}").to_lowercase())
}

async fn show(target: &Target, changed: Option<PublicKey>, slip: Option<Slip<'_>>) -> Result<Markup> {
    let project = &target.project;
    let action = target.links().share();
    let (mut members, right, takeovers) =
        tokio::try_join!(project.members().err_into(), target.right(), project.takeovers().err_into())?;
    let is_owner = right == Some(Right::Own);
    let links = if is_owner && !project.is_private() { project.share_links().await? } else { Vec::new() };
    // Only an owner is shown the links.
    members.retain(|member| member.grants.iter().all(|grant| grant.link.is_none()));
    let is_private = project.is_private();
    let recovery_keys = members.iter().filter(|member| member.role == Some(Role::Recovery)).count();
    let fingerprint =
        if is_owner && is_private { project.fresh().key_holders().await?.fingerprint } else { None };

    let by_group = project.rights_through_groups(&members, changed).await?;
    let kept = changed.and_then(|key| by_group.get_key_value(&key));
    let named = takeovers.iter().map(|takeover| takeover.owner).chain(kept.map(|(key, _)| *key));
    let people = People::of(target.keel(), Vec::from_iter(named)).await;

    let main = html! {
        @if let Some((key, right)) = kept {
            p.notice.warn role="alert" {
                "The own access of "
                (people.show(key))
                " has changed, but they are still a "
                (parts::right(*right))
                " as a member of a group. Change the group's access, or have its manager remove them."
            }
        }
        @for takeover in &takeovers {
            p.notice.warn {
                "The administrators made " (people.show(&takeover.owner)) " an owner on " (parts::time(takeover.time)) "."
            }
        }
        @if let Some(slip) = &slip { (slip.notice()) }
        @if is_owner { (share_form(target, slip.as_ref())) }
        @if let Some(fingerprint) = fingerprint {
            p.notice {
                "This project is private. Send each new member this line, by some way other than Keel. They paste it here or run it: "
                code #accept { "keel project accept " (project.present_name()) " " (fingerprint) }
            }
        }
        @if is_owner && is_private && recovery_keys == 0 {
            p.notice.warn {
                "This project has no recovery key. If its members lose their keys, its files are lost for good. To make one: "
                code { "keel project recovery-key " (project.present_name()) " FILE" }
            }
        }
        table.card.list {
            thead {
                tr {
                    th { "Who" }
                    th { "Access" }
                    td {}
                }
            }
            tbody {
                @for member in &members {
                    tr {
                        td {
                            @if member.role == Some(Role::Recovery) {
                                "A recovery key " code.key { (format!("{:.8}", member.who.key)) }
                            } @else { (person(&member.who, target.keel().person())) }
                        }
                        td {
                            span.tag { (label(member)) }
                            @for grant in &member.grants { (grant_line(target, member, grant, is_owner)) }
                            @if let Some(right) = by_group.get(&member.who.key) {
                                div.warn { "And a " (parts::right(*right)) ", as a member of a group." }
                            }
                            @if member.right.is_none() {
                                div.warn { "Holds the key until an owner removes them." }
                            } @else if is_private && member.role.is_none() {
                                div.warn { "Does not hold the key." }
                            }
                            @if !member.in_step {
                                div.warn { "A change was cut short. Make it again." }
                            }
                        }
                        td.number {
                            @if is_owner {
                                form
                                    method="post"
                                    action=(action)
                                    data-confirm={
                                        "Take away the access of " (member.who) "?"
                                        @if member.role == Some(Role::Recovery) && recovery_keys == 1 {
                                            " This is the only recovery key. Without it, the files are lost for good if the members lose their keys."
                                        }
                                    }
                                {
                                    input type="hidden" name="who" value=(member.who.key);
                                    input type="hidden" name="had" value=(form_word(member.right));
                                    button name="right" value="none" aria-label={ "Remove " (member.who) } {
                                        (icon(Icon::Cross))
                                        "Remove"
                                    }
                                }
                            }
                        }
                    }
                }
            }
        }
        (links_table(target, &links))
    };
    Ok(project_page(target, Tab::People, main))
}

fn grant_line(target: &Target, member: &Access, grant: &keel_proof::grant::Grant, is_owner: bool) -> Markup {
    html! {
        form.faint method="post" action=(target.links().share_folder(&grant.folder)) {
            (describe(grant))
            @if is_owner && !grant.folder.is_empty() {
                input type="hidden" name="who" value=(member.who.key);
                " " button.plain name="right" value="none" aria-label={ "End the access to " (printable(&grant.folder)) } { "End" }
            }
        }
    }
}

fn label(member: &Access) -> &'static str {
    match member.role {
        Some(Role::Recovery) => "Recovery key",
        _ => member.right.map_or("None", parts::right),
    }
}

fn share_form(target: &Target, slip: Option<&Slip>) -> Markup {
    let hint = if target.project.is_private() {
        "Their key, from Devices or keel whoami"
    } else {
        "A name, a @group or a key"
    };
    html! {
        form.card.share method="post" action=(target.links().share()) {
            div {
                label for="who" { "Share with, or change the access of" }
                input #who name="who" required autocapitalize="none" placeholder=(hint) value=[slip.map(|slip| slip.who)];
            }
            div {
                label for="right" { "As" }
                select #right name="right" {
                    @for (right, words) in [("read", "Reader"), ("write", "Writer"), ("own", "Owner, who may share too")] {
                        option value=(right) selected[slip.is_some_and(|slip| form_word(slip.right) == right)] { (words) }
                    }
                }
            }
            button.primary { "Share" }
        }
    }
}
