//! Who has access to a project, and the forms with which an owner changes that.

use keel_client::{Access, Role};
use keel_proof::Right;
use maud::{Markup, html};

use super::frame::{Tab, project_page};
use super::parts::{self, Icon, icon, person};
use crate::account::Target;
use crate::failure::Result;

pub async fn people(target: Target) -> Result<Markup> {
    let (user, action) = (target.user(), target.links().people());
    let (members, right) =
        tokio::try_join!(user.access(target.project.id, target.account.recency), target.right())?;
    let (is_owner, is_private) = (right == Some(Right::Own), target.project.id.is_private());
    let has_recovery_key = members.iter().any(|member| member.role == Some(Role::Recovery));
    let fingerprint = match is_owner && is_private {
        true => user.key_holders(target.project.id).await?.fingerprint,
        false => None,
    };

    let main = html! {
        @if is_owner { (share_form(&target)) }
        @if let Some(fingerprint) = fingerprint {
            p.notice {
                "This project is private. Send each new member this command, by some way other than Keel: "
                code #accept { "keel project accept " (target.project.name) " " (fingerprint) }
            }
        }
        @if is_owner && is_private && !has_recovery_key {
            p.notice.warn {
                "This project has no recovery key. If its members lose their keys, its files are lost for good. To make one: "
                code { "keel project recovery-key " (target.project.name) " FILE" }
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
                        td { (person(&member.who, user.key())) }
                        td {
                            span.tag { (label(member)) }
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
                                    data-confirm={ "Take away the access of " (member.who) "?" }
                                {
                                    input type="hidden" name="who" value=(member.who.key);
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
    };
    Ok(project_page(&target, Tab::People, main))
}

fn label(member: &Access) -> &'static str {
    match member.role {
        Some(Role::Recovery) => "Recovery key",
        _ => member.right.map_or("None", parts::right),
    }
}

fn share_form(target: &Target) -> Markup {
    let hint = if target.project.id.is_private() {
        "Their key, from keel whoami"
    } else {
        "A name, a @group or a key"
    };
    html! {
        form.card.share method="post" action=(target.links().people()) {
            div {
                label for="who" { "Share with, or change the access of" }
                input #who name="who" required autocapitalize="none" placeholder=(hint);
            }
            div {
                label for="right" { "As" }
                select #right name="right" {
                    option value="read" { "Reader" }
                    option value="write" { "Writer" }
                    option value="own" { "Owner, who may share too" }
                }
            }
            button.primary { "Share" }
        }
    }
}
