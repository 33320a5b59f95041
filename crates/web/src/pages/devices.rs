//! A person's devices, and the forms that add and end one.

use std::sync::Arc;

use axum::extract::{Query, State};
use keel::{LiveDevice, printable};
use maud::{Markup, html};
use serde::Deserialize;

use super::frame::{Section, page};
use super::parts::{Icon, icon, name, time};
use crate::account::Account;
use crate::failure::Result;

#[derive(Deserialize)]
pub struct View {
    /// Present just after she has pasted a machine's code.
    invited: Option<String>,
    /// The key that she has just ended.
    ended: Option<String>,
}

pub async fn devices(State(account): State<Arc<Account>>, Query(view): Query<View>) -> Result<Markup> {
    let devices = account.keel.devices().await?;
    let ended = view.ended.and_then(|key| key.parse().ok());
    let is_heir = |it: &&LiveDevice| {
        it.key != account.keel.key() && it.added.as_ref().is_some_and(|it| Some(it.inviter) == ended)
    };
    let main = html! {
        div.heading { h1 { "Devices" @if let Some(user) = account.name.get() { " of " (name(user)) } } }
        @if view.invited.is_some() {
            p.notice.good role="status" { "That machine may now join. Go back to its terminal, and then reload this page." }
        }
        @for heir in devices.iter().filter(is_heir) {
            p.notice.warn role="alert" {
                "The device that you ended had added " (name(label(heir))) ", which stays. End that too, unless you know it."
            }
        }
        p.faint { "Each of these can do all that you can. End one that you have lost, or do not know. You keep every right." }
        table.card.list {
            thead { tr { th { "Device" } th.wide { "Added" } td {} } }
            tbody {
                @for device in &devices { (row(&account, device, &devices)) }
            }
        }
        form.card method="post" action=(account.links().sign_out()) {
            h2 { "Lost a browser?" }
            p {
                "All your browsers use this site's one key. To end one, sign out: that ends your session in every browser. "
                "Then look here again, and end any machine that you do not know."
            }
            button { "Sign out everywhere" }
        }
        @if let Some(terms) = &account.terms {
            form.card method="post" action=(account.links().devices()) {
                h2 { "Add a machine" }
                p { "To use Keel's command on your own machine, run this there, and paste the code that it prints:" }
                pre.command { "keel login " (terms.address) }
                label for="code" { "Code" }
                input #code name="code" required autocomplete="off" autocapitalize="none" aria-describedby="whose";
                p #whose.warn { "Never paste a code that someone sent you. They could then act as you." }
                button.primary { "Add the machine" }
            }
        }
        p.faint {
            "To be given a private project here, send its owner this device's key: " code #key { (account.keel.key()) }
        }
    };
    Ok(page(&account, Section::Devices, "Devices", main))
}

fn label(device: &LiveDevice) -> &str {
    device.added.as_ref().map_or("Your first key", |added| &added.label)
}

fn row(account: &Account, device: &LiveDevice, all: &[LiveDevice]) -> Markup {
    let inviter = all.iter().find(|it| device.added.as_ref().is_some_and(|added| added.inviter == it.key));
    html! {
        tr {
            td {
                (name(label(device))) " " code.key title=(device.key) { (format!("{:.8}", device.key)) }
                @if let Some(added) = &device.added { div.faint.narrow { (time(added.time)) } }
            }
            td.wide {
                @if let Some(added) = &device.added { (time(added.time)) }
                @if let Some(inviter) = inviter { " by " (name(label(inviter))) }
            }
            td.number {
                @if device.key == account.keel.key() {
                    span.tag { "This site" }
                } @else {
                    form
                        method="post"
                        action=(account.links().end_device())
                        data-confirm={
                            "End " (printable(label(device))) " for good? A private project that only this device holds "
                            "will need its recovery key, or another owner."
                        }
                    {
                        input type="hidden" name="key" value=(device.key);
                        button aria-label={ "End " (printable(label(device))) } { (icon(Icon::Cross)) "End" }
                    }
                }
            }
        }
    }
}
