//! `keel log`

use anyhow::{Context, Result};
use keel::Identity;
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::{Version, VersionNumber};

use super::address::Address;
use super::show::{self, Line};
use super::user_ctx::UserCtx;

/// Show a file's versions, newest first. Versions that have expired or been erased are left out.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel log keel://demo/notes.txt
  keel restore --version 2 keel://demo/notes.txt    brings version 2 back")]
pub struct Args {
    #[arg(value_parser = Address::of_file)]
    address: Address,
    /// Show at most this many.
    #[arg(short = 'n', long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    limit: Option<u32>,
}

pub async fn run(user_ctx: &UserCtx, Args { address, limit }: &Args) -> Result<()> {
    let project = user_ctx.project_of(address).await?;
    let mut before = None;
    let mut left = limit.unwrap_or(u32::MAX);
    while left > 0 {
        let page = project.versions(&address.path, before, left.min(PAGE_ITEMS)).await;
        let versions = page.with_context(|| address.to_string())?;
        let Some(oldest) = versions.last() else { break };
        before = Some(oldest.number);
        left -= versions.len() as u32;
        let authors = user_ctx.keel.identities(versions.iter().map(|version| version.author).collect()).await;
        user_ctx.show(versions.iter().map(|version| line(address, version, &authors[&version.author])))?;
    }
    if before.is_none() { Err(user_ctx.absent(address, "there is no such file").await) } else { Ok(()) }
}

fn line(address: &Address, version: &Version, author: &Identity) -> Line {
    let Version { number, request, time, content, .. } = version;
    let what = content.map_or("deleted".into(), |content| format!("{} bytes", content.size));
    let again = match version.stack.restores.map(|restored| restored.number) {
        Some(VersionNumber(0)) => "  absent again",
        Some(original) => &format!("  v{original} again"),
        None => "",
    };
    let text =
        format!("v{number:<4} {}  {what:>19}  by {author}  request {request:.16}{again}", show::date(*time));
    let mut json = show::version(address, version);
    json["author_name"] = author.name().into();
    Line { text, json }
}
