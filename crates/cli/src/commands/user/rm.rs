//! `keel rm`

use std::collections::BTreeMap;

use anyhow::Result;
use keel::plan::Removal;
use keel_proof::{Condition, VersionNumber};

use super::address::Address;
use super::batch::{Batch, run_plans};
use super::consent::Consent;
use super::steps::Ends;
use super::user_ctx::UserCtx;

/// Delete files. A delete is a version, so the older ones can be read until they expire.
#[derive(clap::Args)]
#[command(
    after_help = "Before it empties a project or erases a version, it says how much, and asks. A script is only told, unless the project \
keeps old versions for under a day. Any -r then needs --yes.

To delete a shared file or folder ends the rights to read it, so only an owner may. It asks, and a script needs --yes.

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
    let mut by_project = BTreeMap::<&str, Vec<&Address>>::new();
    for address in &args.addresses {
        by_project.entry(&address.project).or_default().push(address);
    }
    let mut plans = Vec::new();
    for addresses in by_project.values() {
        let paths = Vec::from_iter(addresses.iter().map(|address| &*address.path));
        plans.push(user_ctx.present(addresses[0]).await?.plan_removal(&paths, args.removal()).await?);
    }
    let places = by_project.values().map(|addresses| Ends::within(addresses[0]));
    if args.dry_run {
        let mut lines = Vec::new();
        for (plan, ends) in plans.into_iter().zip(places) {
            lines.extend(plan.rehearse().await?.not_begun.iter().map(|step| ends.would(step)));
        }
        return user_ctx.show(lines);
    }

    let mut agreed = Vec::new();
    for plan in plans {
        agreed.push(args.consent.to_run(user_ctx, plan).await?);
    }
    let mut batch = Batch::new(user_ctx);
    for (report, ends) in run_plans(user_ctx, agreed).await.into_iter().zip(places) {
        match report {
            Ok(report) => batch.add_report(report, |done| ends.did(&user_ctx.keel.directory(), done)),
            Err(error) => batch.add_error(error.into()),
        }
    }
    batch.summarize(if args.erase_version.is_some() { "erased" } else { "deleted" });
    batch.finish()
}

impl Args {
    fn removal(&self) -> Removal {
        match (self.erase_version, self.if_version) {
            (Some(number), _) => Removal::Version(VersionNumber(number)),
            (_, Some(number)) => Removal::Files(Condition::Version(VersionNumber(number))),
            _ if self.recursive => Removal::Folders,
            _ => Removal::Files(Condition::Always),
        }
    }
}
