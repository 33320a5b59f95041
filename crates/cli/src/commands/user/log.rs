//! `keel log`

use anyhow::{Context, Result};
use keel_client::Recency;
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::{Version, VersionNumber};

use super::address::Address;
use super::desk::{Desk, not_found};
use super::show::{self, Line};

/// Show a file's versions, newest first.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel log keel://demo/notes.txt
  keel cp --version 2 keel://demo/notes.txt keel://demo/notes.txt    brings version 2 back")]
pub struct Args {
    #[arg(value_parser = Address::of_file)]
    address: Address,
    /// Show at most this many.
    #[arg(short = 'n', long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    limit: Option<u32>,
}

pub async fn run(desk: &Desk, args: &Args) -> Result<()> {
    let (address, key) = (&args.address, desk.key(&args.address).await?);
    let (mut before, mut left, mut recency) = (None, args.limit.unwrap_or(u32::MAX), desk.recency);
    while left > 0 && before != Some(VersionNumber(1)) {
        let page = desk.user.history(&key, before, left.min(PAGE_ITEMS), recency).await;
        let versions = page.with_context(|| address.to_string())?.value;
        let Some(oldest) = versions.last() else { break };
        (before, left, recency) =
            (Some(oldest.number), left - versions.len() as u32, Recency::NEVER_BACKWARD);
        desk.show(versions.iter().map(|version| line(address, version)))?;
    }
    before.map(drop).ok_or_else(|| not_found(address, "there is no such file"))
}

fn line(address: &Address, version: &Version) -> Line {
    let Version { number, author, request, time, content, .. } = version;
    let what = content.map_or("deleted".into(), |content| format!("{} bytes", content.size));
    let text =
        format!("v{number:<4} {}  {what:>19}  by {author:.8}  request {request:.16}", show::date(*time));
    Line { text, json: show::version(address, version) }
}
