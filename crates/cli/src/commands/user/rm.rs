//! `keel rm`

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use keel_client::{Error, Lister, Pick};
use keel_proof::{Condition, Listed, Outcome, Refusal, VersionNumber};
use serde_json::json;

use super::address::Address;
use super::batch;
use super::consent::{Consent, Script};
use super::exit::usage;
use super::show::{self, Line};
use super::user_ctx::{UserCtx, not_found};

/// Delete files. A delete is a version, so the older ones can be read until they expire.
#[derive(clap::Args)]
#[command(
    after_help = "Before it empties a project or erases a version, it says how much, and asks. A script is only told, unless the project \
keeps old versions for under a day. Any -r then needs --yes.

Examples:
  keel rm keel://demo/notes.txt
  keel rm --if-version 3 keel://demo/notes.txt
  keel rm --erase-version 2 keel://demo/notes.txt
  keel rm -r --dry-run keel://demo/scratch/"
)]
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
    /// Say what would be deleted or erased, and change nothing.
    #[arg(short = 'n', long)]
    dry_run: bool,
    #[command(flatten)]
    consent: Consent,
}

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    let (asked, mut files) =
        (args.if_version.map(VersionNumber).map_or(Condition::Always, Condition::Version), Vec::new());
    for address in &args.addresses {
        if args.recursive {
            // A file that is saved after the listing is newer than the command, and stays.
            let listed = user_ctx.files_in(address).await?;
            if !args.dry_run {
                let (what, if_undoable) = match address.path.is_empty() {
                    true => (format!("this deletes all of {}", address.project), Some(Script::IsTold)),
                    false => (format!("this deletes all of {address}"), None),
                };
                args.consent.to_destroy(user_ctx, &Vec::from_iter(&listed), &what, if_undoable).await?;
            }
            files.extend(listed.into_iter().map(|file| (file.address, Condition::Version(file.number))));
        } else if address.path.is_empty() {
            return usage(format!("{address} is a whole project; -r deletes all its files"));
        } else if address.is_folder()
            && args.erase_version.is_none()
            && has_unnamed(user_ctx, address, &args.addresses).await?
        {
            return usage(format!("{address} is a folder that is not empty; -r deletes all that is in it"));
        } else {
            files.push((address.clone(), asked));
        }
    }
    if args.dry_run {
        return rehearse(user_ctx, args, files.into_iter().map(|(address, _)| address)).await;
    }
    if let Some(number) = args.erase_version.map(VersionNumber) {
        let mut sizes = Vec::new();
        for (address, _) in &files {
            // Whatever stands in the way of this lookup is reported by the erasure.
            let key = user_ctx.key(address).await?;
            let found = user_ctx.user.stat_stored(&key, Pick::Version(number), user_ctx.recency).await;
            sizes.extend(found.ok().and_then(|found| found.value).map(|version| version.size()));
        }
        if !sizes.is_empty() {
            let amount = show::amount(sizes.len() as u64, "version", sizes.iter().sum());
            args.consent.ask(user_ctx, &format!("this erases for good: {amount}"), Script::IsTold)?;
        }
        return batch::run(user_ctx, "erased", files.iter().map(|(file, _)| erase(user_ctx, file, number)))
            .await;
    }
    let jobs = files.iter().map(|(file, condition)| delete(user_ctx, file, *condition));
    batch::run(user_ctx, "deleted", jobs).await
}

/// Whether a folder has anything that is not `named`, as its own marker is.
async fn has_unnamed(user_ctx: &UserCtx, folder: &Address, named: &[Address]) -> Result<bool> {
    let named =
        BTreeSet::from_iter(named.iter().filter(|it| it.project == folder.project).map(|it| &it.path));
    let is_unnamed = |item: &Listed| match item {
        Listed::File { path, version } => version.content.is_some() && !named.contains(path),
        Listed::Folder { .. } => true,
    };
    let mut lister = Lister::new(&user_ctx.user, user_ctx.key(folder).await?, "", user_ctx.recency);
    while let Some(items) = lister.next().await.with_context(|| folder.to_string())? {
        if items.iter().any(is_unnamed) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Shows what the command would do, and fails where that would.
async fn rehearse(user_ctx: &UserCtx, args: &Args, addresses: impl Iterator<Item = Address>) -> Result<()> {
    let mut lines = Vec::new();
    for address in addresses {
        let (text, outcome) = if let Some(number) = args.erase_version {
            let key = user_ctx.key(&address).await?;
            let stat = async |pick| user_ctx.user.stat_stored(&key, pick, user_ctx.recency).await;
            let found =
                stat(Pick::Version(VersionNumber(number))).await.with_context(|| address.to_string())?;
            if found.is_none() {
                return Err(not_found(&address, format!("no version {number} is kept")));
            } else if stat(Pick::Latest).await?.value == found.value {
                return Err(Error::Refused(Refusal::Latest)).with_context(|| address.to_string());
            }
            (format!("would erase version {number} of {address}"), "would erase")
        } else {
            if !args.recursive {
                let latest = user_ctx.find(&address, None).await?.0.number;
                if args.if_version.is_some_and(|expected| expected != latest.0) {
                    return Err(Error::Conflict { latest, live: true }).with_context(|| address.to_string());
                }
            }
            (format!("would delete {address}"), "would delete")
        };
        lines.push(Line { text, json: json!({ "url": address.url(), "outcome": outcome }) });
    }
    user_ctx.show(lines)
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
