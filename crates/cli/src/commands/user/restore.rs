//! `keel restore`

use anyhow::{Context, Result};
use keel_client::{Page, Paging, Recency};
use keel_proof::{Condition, Listed, Version, VersionNumber};

use super::address::Address;
use super::batch;
use super::cp::{Source, save};
use super::desk::{Desk, Stored, not_found};
use super::exit::usage;
use super::log::History;
use super::show::Line;

/// Bring back a deleted file, or an old version. It is saved as a new version, so nothing is lost.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel restore keel://demo/notes.txt               undoes a delete
  keel restore --version 2 keel://demo/notes.txt
  keel restore -r keel://demo/results/             every deleted file there that is still kept")]
pub struct Args {
    address: Address,
    /// The version to bring back [default: the last before the delete].
    #[arg(long, value_name = "N", conflicts_with = "recursive")]
    version: Option<u64>,
    /// Bring back the deleted files in this folder, and below it.
    #[arg(short, short_alias = 'R', long)]
    recursive: bool,
}

pub async fn run(desk: &Desk, Args { address, version, recursive }: &Args) -> Result<()> {
    let files =
        if *recursive { deleted_in(desk, address).await? } else { vec![one(desk, address, *version).await?] };
    let jobs = files.into_iter().map(|(file, latest)| (file.content.size, restore(desk, file, latest)));
    batch::run(desk, "restored", jobs.collect()).await
}

/// What to bring back, and the latest version's number.
type Revival = (Stored, VersionNumber);

async fn one(desk: &Desk, address: &Address, version: Option<u64>) -> Result<Revival> {
    let latest = History::of(desk, address, desk.recency).await?.page(1).await?.into_iter().next();
    let latest = latest.ok_or_else(|| not_found(address, "there is no such file"))?;
    if version.is_some() {
        return Ok((desk.find(address, version).await?.0, latest.number));
    }
    if latest.content.is_some() {
        return usage(format!("{address} is not deleted; choose a --version from `keel log`"));
    }
    let kept = last_kept(desk, address).await?;
    Ok((
        kept.ok_or_else(|| not_found(address, "all its versions have expired or been erased"))?,
        latest.number,
    ))
}

async fn deleted_in(desk: &Desk, folder: &Address) -> Result<Vec<Revival>> {
    let prefix = desk.key(&folder.join("")).await?;
    let (mut revivals, mut from) = (Vec::new(), Some(String::new()));
    while let Some(start) = from {
        let paging = Paging { deleted: true, ..Paging::starting_at(&start) };
        let Page { items, next } = desk.user.list(&prefix, paging, desk.recency).await?.value;
        let deleted = items.into_iter().filter_map(|item| match item {
            Listed::File { path, version: Version { number, content: None, .. } } => Some((path, number)),
            _ => None,
        });
        let find = |(path, latest)| async move {
            anyhow::Ok(last_kept(desk, &folder.with_path(path)).await?.map(|file| (file, latest)))
        };
        revivals.extend(futures_util::future::try_join_all(deleted.map(find)).await?.into_iter().flatten());
        from = next;
    }
    Ok(revivals)
}

async fn last_kept(desk: &Desk, address: &Address) -> Result<Option<Stored>> {
    let (key, mut history) =
        (desk.key(address).await?, History::of(desk, address, Recency::NEVER_BACKWARD).await?);
    loop {
        let page = history.page(8).await?;
        let is_last = page.is_empty();
        let found = page.into_iter().find_map(|version| Stored::of(address.clone(), key.project, version));
        if found.is_some() || is_last {
            return Ok(found);
        }
    }
}

/// On condition that nobody has saved since we looked.
async fn restore(desk: &Desk, file: Stored, latest: VersionNumber) -> Result<Line> {
    let (address, number) = (file.address.clone(), file.number);
    let saved = save(desk, &Source::Keel(file), &address, Condition::Version(latest)).await;
    let mut line = saved.with_context(|| address.to_string())?;
    line.json["restored"] = number.0.into();
    Ok(Line { text: format!("brought back version {number}: {}", line.text), ..line })
}
