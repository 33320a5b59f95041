//! `keel device`

use std::path::PathBuf;

use anyhow::Result;
use keel::{DeviceInvite, LiveDevice};
use keel_proof::Document;
use serde_json::json;

use super::consent::{Consent, Script};
use super::exit::note;
use super::show::{Line, date, printable};
use super::user_ctx::UserCtx;
use crate::commands::files;

/// Work from several machines, each with a key of its own, and end one that is lost.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a file with which one more machine of yours can run `keel login --device NAME FILE`, within an hour.
    Invite {
        /// Where to write it. Whoever has the file can become you, so carry it as you would a password.
        #[arg(long, value_name = "FILE", default_value = "device.invite")]
        out: PathBuf,
    },
    /// List your devices, and which one added each.
    Ls,
    /// End one of your devices for good. You keep your rights on the others.
    #[command(
        after_help = "A private project knows each device by itself. If only this device holds one, you will need \
its recovery key, or another owner."
    )]
    Rm {
        /// Its name, or at least 8 digits of its key.
        device: String,
        #[command(flatten)]
        consent: Consent,
    },
}

pub async fn run(user_ctx: &UserCtx, command: &Command) -> Result<()> {
    match command {
        Command::Invite { out } => invite(user_ctx, out).await,
        Command::Ls => {
            let devices = user_ctx.keel.devices().await?;
            user_ctx.show(devices.iter().map(|device| line(user_ctx, device)))
        }
        Command::Rm { device, consent } => end(user_ctx, device, consent).await,
    }
}

async fn invite(user_ctx: &UserCtx, file: &std::path::Path) -> Result<()> {
    let keel = &user_ctx.keel;
    files::require_replaceable(file, &[DeviceInvite::KIND])?;
    let invite = keel.invite_device().await?;
    files::write(file, &invite.to_text())?;
    let file = file.display().to_string();
    let expires = date(invite.welcome.invitation.expires);
    user_ctx.show([Line {
        text: format!(
            "Take {file} to your other machine privately, and run `keel login --device NAME {file}` there. It works \
             once, until {expires}."
        ),
        json: json!({ "file": file, "expires": expires }),
    }])
}

async fn end(user_ctx: &UserCtx, name: &str, consent: &Consent) -> Result<()> {
    let keel = &user_ctx.keel;
    let key = keel.device_named(name).await?;
    let which = if key == keel.key() { "the one that you are using".into() } else { format!("key {key:.8}") };
    let what = format!("this ends a device of yours for good, {which}, and every copy and backup of its key");
    consent.ask(user_ctx, &what, Script::IsRefused)?;
    keel.end_device(key).await?;
    // Whoever has a lost device may have added another.
    for device in keel.devices().await? {
        if device.key != keel.key() && device.added.as_ref().is_some_and(|added| added.inviter == key) {
            note!("it had added this one, which stays: {}", describe(&device));
        }
    }
    user_ctx.show([Line {
        text: format!("the device with key {key:.8} has ended"),
        json: json!({ "key": key.to_string(), "outcome": "ended" }),
    }])
}

fn line(user_ctx: &UserCtx, device: &LiveDevice) -> Line {
    let is_this_one = device.key == user_ctx.keel.key();
    let mut json = json!({ "key": device.key.to_string(), "name": null, "is_this_one": is_this_one });
    if let Some(added) = &device.added {
        json["name"] = added.label.clone().into();
        json["added"] = date(added.time).into();
        json["added_by"] = added.inviter.to_string().into();
    }
    Line { text: format!("{}{}", describe(device), if is_this_one { " (this one)" } else { "" }), json }
}

pub fn describe(LiveDevice { key, added }: &LiveDevice) -> String {
    match added {
        Some(it) => {
            format!("{key}  {}, added by {:.8} on {}", printable(&it.label), it.inviter, date(it.time))
        }
        None => format!("{key}  the first key"),
    }
}
