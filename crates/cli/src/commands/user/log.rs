//! `keel log`

use anyhow::{Context, Result};
use keel_client::Recency;
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::{Key, Version, VersionNumber};

use super::address::Address;
use super::desk::{Desk, not_found};
use super::show::{self, Line};

/// Show a file's versions, newest first. Those that have expired or been erased are left out.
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

/// Goes down a file's versions, newest first.
pub struct History<'a> {
    desk: &'a Desk,
    address: &'a Address,
    key: Key,
    before: Option<VersionNumber>,
    recency: Recency,
}

pub async fn run(desk: &Desk, Args { address, limit }: &Args) -> Result<()> {
    let (mut history, mut left) =
        (History::of(desk, address, desk.recency).await?, limit.unwrap_or(u32::MAX));
    while left > 0
        && let versions @ [_, ..] = &history.page(left.min(PAGE_ITEMS)).await?[..]
    {
        left -= versions.len() as u32;
        desk.show(versions.iter().map(|version| line(address, version)))?;
    }
    history.before.map(drop).ok_or_else(|| not_found(address, "there is no such file"))
}

impl<'a> History<'a> {
    pub async fn of(desk: &'a Desk, address: &'a Address, recency: Recency) -> Result<Self> {
        Ok(Self { desk, address, key: desk.key(address).await?, before: None, recency })
    }

    /// Empty at the end.
    pub async fn page(&mut self, limit: u32) -> Result<Vec<Version>> {
        let page = self.desk.user.history(&self.key, self.before, limit, self.recency).await;
        let versions = page.with_context(|| self.address.to_string())?.value;
        self.before = versions.last().map(|oldest| oldest.number).or(self.before);
        self.recency = Recency::NEVER_BACKWARD;
        Ok(versions)
    }
}

fn line(address: &Address, version: &Version) -> Line {
    let Version { number, author, request, time, content, .. } = version;
    let what = content.map_or("deleted".into(), |content| format!("{} bytes", content.size));
    let again = match version.stack.restores.map(|restored| restored.number) {
        Some(VersionNumber(0)) => "  absent again",
        Some(original) => &format!("  v{original} again"),
        None => "",
    };
    let text = format!(
        "v{number:<4} {}  {what:>19}  by {author:.8}  request {request:.16}{again}",
        show::date(*time)
    );
    Line { text, json: show::version(address, version) }
}
