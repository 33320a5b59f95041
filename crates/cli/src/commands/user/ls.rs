//! `keel ls`

use anyhow::Result;
use keel_proof::Listed;
use serde_json::json;

use super::address::Address;
use super::desk::{Desk, not_found};
use super::project;
use super::show::{self, Line, printable};

/// List a folder, or the paths that start with a prefix. With no address, list the projects.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel ls keel://demo
  keel ls -l -r keel://demo/results/
  keel ls keel://demo/results/run-2027")]
pub struct Args {
    address: Option<Address>,
    /// Show each file's size, time and version.
    #[arg(short, long)]
    long: bool,
    /// List every file below, rather than folders.
    #[arg(short, short_alias = 'R', long)]
    recursive: bool,
}

pub async fn run(desk: &Desk, args: &Args) -> Result<()> {
    let Some(address) = &args.address else { return project::list(desk).await };
    let delimiter = (!args.recursive).then_some("/");
    let show = |items: Vec<Listed>| desk.show(items.iter().map(|item| line(address, item, args.long)));
    let mut count = desk.list(&address.join(""), delimiter, show).await?;
    if count == 0 && !address.is_folder() {
        count = desk.list(address, delimiter, show).await?;
    }
    if count == 0 && !address.path.is_empty() {
        Err(not_found(address, "there is nothing there"))
    } else {
        Ok(())
    }
}

fn line(within: &Address, item: &Listed, long: bool) -> Line {
    let (path, details, json) = match item {
        Listed::File { path, version } => {
            let (size, number) = (version.content.map_or(0, |content| content.size), version.number);
            let details = format!("{size:>13}  {}  v{number:<4}", show::date(version.time));
            (path, details, show::version(&within.with_path(path), version))
        }
        Listed::Folder { path } => (
            path,
            String::new(),
            json!({ "url": within.with_path(path).url(), "path": path, "folder": true }),
        ),
    };
    Line { text: if long { format!("{details:42}  {}", printable(path)) } else { printable(path) }, json }
}
