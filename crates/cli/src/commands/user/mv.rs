//! `keel mv`

use anyhow::{Context, Result};
use keel_proof::Condition;

use super::address::Address;
use super::batch;
use super::cp::{Source, save};
use super::desk::{Desk, Stored};
use super::exit::usage;
use super::show::Line;

/// Move a file or a folder within Keel: a copy, and then a delete.
#[derive(clap::Args)]
#[command(
    after_help = "A move is not atomic, but it loses nothing. The source is deleted only once the copy is saved, and \
only if nobody has changed the source meanwhile. In between, or if the move is cut short, both names exist. \
Old versions stay with the old name.

Examples:
  keel mv keel://demo/draft.txt keel://demo/paper.txt
  keel mv -r keel://demo/run-7 keel://demo/archive/run-7"
)]
pub struct Args {
    source: Address,
    /// An address that ends in / is a folder.
    destination: Address,
    /// Move what is in the source folder, and below it.
    #[arg(short, short_alias = 'R', long)]
    recursive: bool,
    /// Replace no file.
    #[arg(long)]
    if_absent: bool,
}

pub async fn run(desk: &Desk, args: &Args) -> Result<()> {
    let condition = if args.if_absent { Condition::Absent } else { Condition::Always };
    desk.key(&args.destination).await?;
    let job = |(file, to): (Stored, Address)| (file.content.size, move_one(desk, file, to, condition));
    batch::run(desk, "moved", plan(desk, args).await?.into_iter().map(job).collect()).await
}

async fn plan(
    desk: &Desk,
    Args { source, destination, recursive, .. }: &Args,
) -> Result<Vec<(Stored, Address)>> {
    if *recursive {
        if source.overlaps(destination) {
            return usage("neither folder may be inside the other");
        }
        let with_target = |file: Stored| {
            let to = destination.join(file.address.name_in(source));
            (file, to)
        };
        return Ok(desk.files_in(source).await?.into_iter().map(with_target).collect());
    }
    let to = if destination.is_folder() { destination.join(source.file_name()) } else { destination.clone() };
    if source.is_folder() {
        usage(format!("{source} is a folder; use -r"))
    } else if to == *source {
        usage("the source and the destination are the same file")
    } else {
        Ok(vec![(desk.find(source, None).await?.0, to)])
    }
}

async fn move_one(desk: &Desk, file: Stored, to: Address, condition: Condition) -> Result<Line> {
    let (from, key, number) = (file.address.clone(), file.key.clone(), file.number);
    let mut line = save(desk, &Source::Keel(file), &to, condition).await.with_context(|| to.to_string())?;
    let deleted =
        desk.user.delete(&key, Condition::Version(number)).await.and_then(|outcome| outcome.saved());
    deleted.with_context(|| format!("{from} was copied to {to}, but its delete did not go through"))?;
    line.json["from"] = from.url().into();
    Ok(Line { text: format!("{}\ndeleted {from}", line.text), ..line })
}
