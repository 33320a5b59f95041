//! `keel ls`

use anyhow::{Context, Result};
use keel::{DeletedFile, Identity, Scan};
use keel_proof::Listed;
use serde_json::{Value, json};

use super::address::{Address, When};
use super::exit::{note, usage};
use super::folder::{Attributes, Kind};
use super::project;
use super::show::{self, Line, printable};
use super::user_ctx::UserCtx;

/// List a folder, or the paths that start with a prefix. With no address, list the projects that you may read.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel ls keel://demo
  keel ls -l -r keel://demo/results/
  keel ls keel://demo/results/run-2027
  keel ls --deleted keel://demo")]
pub struct Args {
    address: Option<Address>,
    /// Show each file's size, time and version.
    #[arg(short, long)]
    long: bool,
    /// List every file, link and empty folder below.
    #[arg(short, short_alias = 'R', long)]
    recursive: bool,
    /// List the deleted files in the folder and below it instead, with who deleted each, and when.
    #[arg(long, requires = "address")]
    deleted: bool,
    #[command(flatten)]
    when: When,
}

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    let mut address = args.address.clone();
    args.when.put_into(&mut address)?;
    let Some(address) = &address else { return project::list_readable(user_ctx).await };
    if args.deleted && address.is_earlier() {
        return usage(
            "--deleted lists what is deleted now; `keel diff` shows what has gone since a snapshot or a time",
        );
    } else if args.deleted {
        return list_deleted(user_ctx, &address.join("")).await;
    }
    let mut count = match list(user_ctx, args, &address.join("")).await {
        Ok(count) => count,
        Err(error) => return Err(naming_own_folders(user_ctx, address, error).await),
    };
    if count == 0 && !address.is_folder() {
        count = match list(user_ctx, args, address).await {
            Err(error) if is_denied(&error) => list_one_file(user_ctx, args, address).await?,
            count => count?,
        };
    }
    if count == 0 && !address.path.is_empty() {
        Err(user_ctx.absent(address, "there is nothing there").await)
    } else {
        Ok(())
    }
}

fn is_denied(error: &anyhow::Error) -> bool {
    error.downcast_ref::<keel::Error>().is_some_and(|it| it.kind() == keel::ErrorKind::Denied)
}

/// A link to one file may not list the names that begin like it.
async fn list_one_file(user_ctx: &UserCtx, args: &Args, file: &Address) -> Result<usize> {
    let found = user_ctx.project_of(file).await?.look_up(&file.path, None).await?;
    let Some(version) = found.value.filter(|version| version.content.is_some()) else { return Ok(0) };
    user_ctx.show([line(user_ctx, file, &Listed::File { path: file.path.clone(), version }, args.long)])?;
    Ok(1)
}

/// A guest is denied the top of her project, which is where she would look for her folders.
async fn naming_own_folders(user_ctx: &UserCtx, address: &Address, error: anyhow::Error) -> anyhow::Error {
    if is_denied(&error)
        && let Ok(project) = user_ctx.present(address).await
    {
        for grant in project.own_grants().await.unwrap_or_default() {
            let place = project.address(&grant.folder);
            note!("you may {}: {}", super::share::word(grant.right), printable(&place.to_string()));
        }
    }
    error
}

/// Shows the items that start with `prefix`, and returns how many there were. A folder's marker is shown only for
/// an empty folder below `prefix`, since nothing else would show that folder.
async fn list(user_ctx: &UserCtx, args: &Args, prefix: &Address) -> Result<usize> {
    let folder_line = |path| line(user_ctx, prefix, &Listed::Folder { path }, args.long);
    // The last marker is held back until the next item shows whether its folder is empty.
    let mut marker: Option<String> = None;
    let mut count = 0;
    let scan = if args.recursive { Scan::Below } else { Scan::Level };
    let mut pages = user_ctx.project_of(prefix).await?.scan(&prefix.path, scan);
    while let Some(items) = pages.next().await.with_context(|| prefix.to_string())? {
        count += items.len();
        let mut lines = Vec::new();
        for item in items {
            let (Listed::File { path, .. } | Listed::Folder { path }) = &item;
            lines.extend(marker.take().filter(|folder| !path.starts_with(folder)).map(folder_line));
            match &item {
                Listed::File { version, .. }
                    if Attributes::of_version(path, version).kind == Kind::Folder =>
                {
                    marker = Some(path.clone()).filter(|folder| *folder != prefix.path);
                }
                _ => lines.push(line(user_ctx, prefix, &item, args.long)),
            }
        }
        user_ctx.show(lines)?;
    }
    user_ctx.show(marker.map(folder_line))?;
    Ok(count)
}

async fn list_deleted(user_ctx: &UserCtx, folder: &Address) -> Result<()> {
    let project = user_ctx.present(folder).await?;
    let mut pages = project.scan(&folder.path, Scan::BelowWithDeleted);
    while let Some(items) = pages.next().await.with_context(|| folder.to_string())? {
        let files = project.deleted_among(items).await.with_context(|| folder.to_string())?;
        let authors = user_ctx.keel.identities(files.iter().map(|file| file.delete.author).collect()).await;
        user_ctx.show(files.iter().map(|file| deleted_line(folder, file, &authors[&file.delete.author])))?;
    }
    Ok(())
}

fn deleted_line(
    within: &Address,
    DeletedFile { path, delete, last_kept }: &DeletedFile,
    author: &Identity,
) -> Line {
    let kept = last_kept
        .as_ref()
        .map_or("nothing kept".into(), |kept| format!("v{}, {}", kept.number, show::size(kept.size())));
    let mut json = show::version(&within.with_path(path), delete);
    json["author_name"] = author.name().into();
    json["last_kept"] = last_kept.as_ref().map(|kept| kept.number.0).into();
    Line { text: format!("{}  {author:<28}  {kept:<16}  {}", show::date(delete.time), printable(path)), json }
}

/// Only the form that is shown is made, since the other would take most of a long listing's time.
fn line(user_ctx: &UserCtx, within: &Address, item: &Listed, long: bool) -> Line {
    if user_ctx.json {
        Line { text: String::new(), json: as_json(within, item) }
    } else {
        Line { text: as_text(item, long), json: Value::Null }
    }
}

fn as_json(within: &Address, item: &Listed) -> Value {
    match item {
        Listed::File { path, version } => show::version(&within.with_path(path), version),
        Listed::Folder { path } => {
            json!({ "url": within.with_path(path).url(), "path": path, "folder": true })
        }
    }
}

fn as_text(item: &Listed, long: bool) -> String {
    let (Listed::File { path, .. } | Listed::Folder { path }) = item;
    let details = match item {
        _ if !long => return printable(path),
        Listed::File { version, .. } => {
            let is_link = Attributes::of_version(path, version).kind == Kind::Link;
            let size = if is_link { "link".into() } else { version.size().to_string() };
            format!("{size:>13}  {}  v{:<4}", show::date(version.time), version.number)
        }
        Listed::Folder { .. } => String::new(),
    };
    format!("{details:42}  {}", printable(path))
}
