//! `keel rm`

use anyhow::{Context, Result};
use keel_proof::{Condition, Outcome, VersionNumber};
use serde_json::json;

use super::address::Address;
use super::batch;
use super::exit::usage;
use super::show::{self, Line};
use super::user_ctx::{UserCtx, not_found};

/// Delete files. A delete is a version, so the older ones can be read until they expire.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel rm keel://demo/notes.txt
  keel rm --if-version 3 keel://demo/notes.txt
  keel rm --erase-version 2 keel://demo/notes.txt
  keel rm -r keel://demo/scratch/")]
pub struct Args {
    #[arg(required = true, value_name = "ADDRESS")]
    addresses: Vec<Address>,
    /// Delete every file in these folders. A file that someone saves meanwhile stays, and is reported as a
    /// conflict.
    #[arg(short, short_alias = 'R', long)]
    recursive: bool,
    /// Delete only if the latest version is this one.
    #[arg(long, value_name = "N", conflicts_with = "recursive")]
    if_version: Option<u64>,
    /// Instead, erase this old version for good. Only an owner may.
    #[arg(long, value_name = "N", conflicts_with_all = ["recursive", "if_version"])]
    erase_version: Option<u64>,
}

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    let (asked, mut files) =
        (args.if_version.map(VersionNumber).map_or(Condition::Always, Condition::Version), Vec::new());
    for address in &args.addresses {
        if args.recursive {
            // A file that is saved after the listing is newer than the command, and stays.
            let listed = user_ctx.files_in(address).await?;
            files.extend(listed.into_iter().map(|file| (file.address, Condition::Version(file.number))));
        } else if address.path.is_empty() {
            return usage(format!("{address} is a whole project; -r deletes all its files"));
        } else {
            files.push((address.clone(), asked));
        }
    }
    if let Some(number) = args.erase_version.map(VersionNumber) {
        return batch::run(
            user_ctx,
            "erased",
            files.iter().map(|(file, _)| (0, erase(user_ctx, file, number))).collect(),
        )
        .await;
    }
    let jobs = files.iter().map(|(file, condition)| (0, delete(user_ctx, file, *condition)));
    batch::run(user_ctx, "deleted", jobs.collect()).await
}

pub async fn delete(user_ctx: &UserCtx, address: &Address, condition: Condition) -> Result<Line> {
    let outcome = user_ctx.user.delete(&user_ctx.key(address).await?, condition).await;
    let line = outcome
        .and_then(|outcome| show::update(&user_ctx.user.client().directory(), "deleted", address, &outcome));
    line.with_context(|| address.to_string())
}

async fn erase(user_ctx: &UserCtx, address: &Address, number: VersionNumber) -> Result<Line> {
    let outcome = user_ctx
        .user
        .erase(&user_ctx.key(address).await?, number)
        .await
        .with_context(|| address.to_string())?;
    if let Outcome::Absent(_) = outcome.value {
        return Err(not_found(address, format!("no version {number} is kept")));
    }
    outcome.saved().with_context(|| address.to_string())?;
    let json = json!({ "url": address.url(), "outcome": "erased", "version": number.0 });
    Ok(Line { text: format!("erased version {number} of {address}"), json })
}
