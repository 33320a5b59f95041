//! `keel du`

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use keel::Scan;
use keel_proof::Listed;
use serde_json::json;

use super::address::Address;
use super::folder::{Attributes, Kind};
use super::show::{self, Line};
use super::user_ctx::UserCtx;

/// Show how much the live files in a folder take. `keel project show` counts old versions too.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel du keel://demo
  keel du -s --json keel://demo/results | jq .bytes")]
pub struct Args {
    address: Address,
    /// Show the total only, and not each folder in it.
    #[arg(short, long)]
    summarize: bool,
}

#[derive(Clone, Copy, Default)]
struct Sum {
    files: u64,
    bytes: u64,
}

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    let folder = args.address.join("");
    let mut total = Sum::default();
    let mut below = BTreeMap::<String, Sum>::new();
    let mut exists = folder.path.is_empty();
    let mut pages = user_ctx.project_of(&folder).await?.scan(&folder.path, Scan::Below);
    while let Some(items) = pages.next().await.with_context(|| folder.to_string())? {
        exists |= !items.is_empty();
        for item in items {
            let Listed::File { path, version } = item else { continue };
            let files = u64::from(Attributes::of_version(&path, &version).kind != Kind::Folder);
            total.add(files, version.size());
            if let Some((name, _)) = path[folder.path.len()..].split_once('/').filter(|_| !args.summarize) {
                below.entry(format!("{name}/")).or_default().add(files, version.size());
            }
        }
    }
    if !exists {
        return Err(user_ctx.absent(&folder, "there is no such folder").await);
    }
    user_ctx.show(below.iter().map(|(name, sum)| sum.line(&folder.join(name))).chain([total.line(&folder)]))
}

impl Sum {
    fn add(&mut self, files: u64, bytes: u64) {
        (self.files, self.bytes) = (self.files + files, self.bytes.saturating_add(bytes));
    }

    fn line(self, address: &Address) -> Line {
        let Self { files, bytes } = self;
        Line {
            text: format!("{:>10} {files:>9} files  {address}", show::size(bytes)),
            json: json!({ "url": address.url(), "bytes": bytes, "files": files }),
        }
    }
}
