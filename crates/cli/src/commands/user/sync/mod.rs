//! `keel sync`

mod exclude;
mod plan;

use anyhow::{Context, Result};
use keel_proof::Condition;
use serde_json::json;

use super::address::Place;
use super::cp::{Copy, Landing, Source, Target};
use super::desk::Desk;
use super::exit::usage;
use super::show::{Line, printable};
use super::{batch, rm};
use exclude::Pattern;
use plan::Plan;

/// Make one folder like another, copying only what differs.
#[derive(clap::Args)]
#[command(
    after_help = "Files are compared by their bytes. One over 1 MiB is not read if it still has the size and the time \
that it had when it was copied. A file that someone changes in Keel during the sync is left as they saved it.

Examples:
  keel sync results keel://demo/results
  keel sync keel://demo/results results
  keel sync --delete --dry-run --exclude '*.tmp' --exclude .git . keel://demo/code"
)]
pub struct Args {
    /// A local folder, or keel://project/folder.
    source: Place,
    destination: Place,
    /// Delete the files that only the destination has, once everything else is copied.
    #[arg(long)]
    delete: bool,
    /// Say what would be done, and change nothing.
    #[arg(short = 'n', long)]
    dry_run: bool,
    /// Neither copy nor delete what matches, as in a .gitignore. May be repeated.
    #[arg(long, value_name = "PATTERN")]
    exclude: Vec<Pattern>,
    /// Read large files too, whatever their times say.
    #[arg(short, long)]
    checksum: bool,
}

pub async fn run(desk: &Desk, args: &Args) -> Result<()> {
    match (&args.source, &args.destination) {
        (Place::Keel(from), Place::Keel(to)) if from.overlaps(to) => {
            return usage("neither folder may be inside the other");
        }
        (Place::Keel(_) | Place::Local(_), Place::Keel(to)) => drop(desk.key(to).await?),
        (Place::Keel(_), Place::Local(_)) => {}
        _ => return usage("a sync is between two folders, of which one is a keel://project/folder"),
    }
    let Plan { copies, mut strays, unchanged } = Plan::make(desk, args).await?;
    strays.retain(|_, _| args.delete);
    if copies.is_empty() && strays.is_empty() {
        let text = format!("nothing to do: {unchanged} files are the same");
        return desk.show([Line { text, json: json!({ "unchanged": unchanged }) }]);
    }
    if args.dry_run {
        let copies = copies.iter().map(|(name, ..)| intention("copy", name));
        return desk.show(copies.chain(strays.keys().map(|name| intention("delete", name))));
    }
    let jobs =
        copies.into_iter().map(|(name, source, old)| (source.size(), copy(desk, args, name, source, old)));
    batch::run(desk, "copied", jobs.collect()).await?;
    batch::run(desk, "deleted", strays.into_values().map(|stray| (0, delete(desk, stray))).collect()).await
}

fn intention(action: &str, name: &str) -> Line {
    Line {
        text: format!("would {action} {}", printable(name)),
        json: json!({ "would": action, "path": name }),
    }
}

async fn copy(desk: &Desk, args: &Args, name: String, source: Source, old: Option<Source>) -> Result<Line> {
    let target = match &args.destination {
        Place::Keel(folder) => Target::Keel(folder.join(&name)),
        Place::Local(folder) => Target::Local(Landing::Within { folder: folder.clone(), name }),
        Place::Standard => unreachable!("a sync is between folders"),
    };
    let condition =
        if let Some(Source::Keel(old)) = old { Condition::Version(old.number) } else { Condition::Absent };
    Copy { source, target }.run(desk, condition).await
}

async fn delete(desk: &Desk, stray: Source) -> Result<Line> {
    match stray {
        Source::Keel(file) => rm::delete(desk, &file.address, Condition::Version(file.number)).await,
        Source::Local { path, .. } => {
            let shown = path.display().to_string();
            std::fs::remove_file(&path).with_context(|| format!("cannot delete {shown}"))?;
            let text = format!("deleted {}", printable(&shown));
            Ok(Line { text, json: json!({ "local": shown, "outcome": "deleted" }) })
        }
        Source::Standard => unreachable!("a sync is between folders"),
    }
}
