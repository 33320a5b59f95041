//! `keel rm`

use anyhow::{Context, Result};
use keel_proof::{Condition, VersionNumber};

use super::address::Address;
use super::batch;
use super::desk::Desk;
use super::exit::usage;
use super::show::{self, Line};

/// Delete files. A delete is a version, so the older ones can still be read.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel rm keel://demo/notes.txt
  keel rm --if-version 3 keel://demo/notes.txt
  keel rm -r keel://demo/scratch/")]
pub struct Args {
    #[arg(required = true, value_name = "ADDRESS")]
    addresses: Vec<Address>,
    /// Delete every file in these folders.
    #[arg(short, short_alias = 'R', long)]
    recursive: bool,
    /// Delete only if the latest version is this one.
    #[arg(long, value_name = "N", conflicts_with = "recursive")]
    if_version: Option<u64>,
}

pub async fn run(desk: &Desk, args: &Args) -> Result<()> {
    let mut files = Vec::new();
    for address in &args.addresses {
        if args.recursive {
            files.extend(desk.files_in(address).await?.into_iter().map(|file| file.address));
        } else if address.path.is_empty() {
            return usage(format!("{address} is a whole project; -r deletes all its files"));
        } else {
            files.push(address.clone());
        }
    }
    let condition = args.if_version.map(VersionNumber).map_or(Condition::Always, Condition::Version);
    let job =
        |address| async move { delete(desk, &address, condition).await.with_context(|| address.to_string()) };
    batch::run(desk, "deleted", files.into_iter().map(|address| (0, job(address))).collect()).await
}

async fn delete(desk: &Desk, address: &Address, condition: Condition) -> Result<Line> {
    let outcome = desk.user.delete(&desk.key(address).await?, condition).await?;
    Ok(show::update(&desk.user.client().directory(), "deleted", address, &outcome)?)
}
