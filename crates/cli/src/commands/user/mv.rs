//! `keel mv`

use anyhow::{Context, Result};
use futures_util::stream::FuturesOrdered;
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Certified, Error, Pick, Recency, is_lease};
use keel_proof::{Condition, Hash, Key, Move, Outcome, VersionNumber};
use keel_sync::Entry;

use super::address::Address;
use super::batch::Batch;
use super::consent::{Consent, Script};
use super::cp::{Source, save};
use super::exit::{is_unavailable, note, usage, without_ticket};
use super::folder::Kind;
use super::show::{self, Line};
use super::user_ctx::{LOOKUPS_AT_ONCE, Stored, UserCtx};
use super::{clash, rm};

/// How many of a large folder's steps are under way together. No two of them name the same path.
const STEPS_AT_ONCE: usize = 16;

/// Move a file or a folder within Keel.
#[derive(clap::Args)]
#[command(
    after_help = "Within one ring of a project, a move is one request, which readers see whole or not at all. That holds for \
up to 256 files, or fewer if their paths are long. A larger folder moves in several such steps.

To another project or ring, each file is copied and then deleted. In between, or if the move is cut short, both \
names exist. The command says so when it is not one step.

A file that someone saves meanwhile, under either name, is never lost: the move fails with a conflict. Old versions stay \
with the old name.

It asks before it replaces a file, or takes files out of a private project. A script needs --yes for that, unless it names \
the one file to replace, and the project keeps old versions for at least a day.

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
    /// Move nothing if that would replace a file.
    #[arg(long)]
    if_absent: bool,
    #[command(flatten)]
    consent: Consent,
}

/// One file to move, with the latest version that was seen at its destination.
#[derive(Clone)]
struct Item {
    file: Stored,
    to: Address,
    to_key: Key,
    replaces: VersionNumber,
    /// The file at the destination, if it has other bytes or fewer permissions.
    displaces: Option<Stored>,
    /// Whether this is a marker that is only deleted, since the destination keeps its own.
    gives_way: bool,
}

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    let ends = (user_ctx.key(&args.destination).await?, user_ctx.key(&args.source).await?);
    // This file exists from when a folder's move with `--if-absent` begins to copy, until it has ended well.
    let mark = user_ctx.profile.folder().join(format!("moving-{}", Hash::of("move 1", &ends)));
    let is_resumed = mark.exists();
    // A project's root has no marker, so the marker of a folder that moves there is only deleted.
    let (mut markers, pairs): (Vec<_>, Vec<_>) =
        pairs(user_ctx, args).await?.into_iter().partition(|(_, to)| to.path.is_empty());
    if let Some((file, _)) = markers.iter().find(|(file, _)| file.attributes().kind != Kind::Folder) {
        return usage(format!(
            "{} holds bytes, and a project's root cannot, so nothing was moved; move the folder to a folder",
            file.address
        ));
    }
    let lookups =
        stream::iter(pairs).map(|(file, to)| look_at_destination(user_ctx, file, to, args, is_resumed));
    let mut items: Vec<_> = lookups.buffered(LOOKUPS_AT_ONCE).try_collect().await?;
    markers.extend(items.extract_if(.., |item| item.gives_way).map(|item| (item.file, item.to)));
    for (path, obstacle) in
        clash::among(user_ctx, &args.destination, items.iter().map(|it| &it.to.path)).await?
    {
        // A file may move into a new folder of its own name.
        if args.recursive || user_ctx.key(&args.destination.with_path(obstacle.clone())).await? != ends.1 {
            return Err(
                clash::error(&args.destination.with_path(path), &obstacle).context("nothing was moved")
            );
        }
    }
    args.consent.to_save(user_ctx, [&args.source], &args.destination).await?;
    ask_before_replacing(user_ctx, args, &items).await?;
    let (requests, copies) = divide(user_ctx, items)?;
    if !user_ctx.json {
        warn_unless_atomic(requests.len(), copies.len());
    }

    let (mut batch, is_whole) = (Batch::new(user_ctx), requests.len() == 1 && copies.is_empty());
    // After a failure no step begins. The other files stay where they are, and running the command again moves them.
    let (mut waiting, mut under_way) = (requests.iter(), FuturesOrdered::new());
    loop {
        let room = if batch.has_errors() { 0 } else { STEPS_AT_ONCE - under_way.len() };
        let step = |items| async move { (items, move_together(user_ctx, items).await) };
        under_way.extend(waiting.by_ref().take(room).map(Vec::as_slice).map(step));
        match under_way.next().await {
            Some((items, Ok(outcome))) => {
                items.iter().for_each(|item| batch.add(moved(user_ctx, item, &outcome, is_whole)));
            }
            Some((items, Err(error))) => batch.add_error_for(error, items.len()),
            None => break,
        }
    }
    if batch.has_errors() {
        batch.add_undone(waiting.map(Vec::len).sum::<usize>() + copies.len());
        batch.summarize("moved");
        return batch.finish();
    }
    if args.if_absent && args.recursive && !copies.is_empty() {
        std::fs::write(&mark, "").with_context(|| format!("cannot write {}", mark.display()))?;
    }
    // A folder's marker is copied first and deleted last, so that no file is ever without its folder's permissions.
    let (folders, files): (Vec<_>, Vec<_>) =
        copies.into_iter().partition(|item| item.file.attributes().kind == Kind::Folder);
    let made = stream::iter(&folders).map(|item| copy(user_ctx, item)).buffered(LOOKUPS_AT_ONCE);
    let mut copied = Vec::new();
    for (item, line) in folders.iter().zip(made.collect::<Vec<_>>().await) {
        match line {
            Ok(line) => copied.push((item, line)),
            failed => batch.add(failed),
        }
    }
    if batch.has_errors() {
        batch.add_undone(files.len());
    } else {
        let sizes = files.iter().map(|item| item.file.content.size).collect();
        let moves =
            files.iter().map(async |item| delete_copied(user_ctx, item, copy(user_ctx, item).await?).await);
        batch.run(sizes, moves).await;
    }
    if batch.has_errors() {
        batch.add_undone(copied.len());
    } else {
        let sizes = vec![0; copied.len()];
        batch.run(sizes, copied.into_iter().map(|(item, line)| delete_copied(user_ctx, item, line))).await;
        for (marker, _) in markers {
            batch.add(rm::delete(user_ctx, &marker.address, Condition::Version(marker.number)).await);
        }
    }
    if !batch.has_errors() {
        _ = std::fs::remove_file(mark);
    }
    batch.summarize("moved");
    batch.finish()
}

/// Each file that is to move, with its new address.
async fn pairs(
    user_ctx: &UserCtx,
    Args { source, destination, recursive, .. }: &Args,
) -> Result<Vec<(Stored, Address)>> {
    user_ctx.require_one_spelling(source, destination).await?;
    if *recursive {
        if source.overlaps(destination) {
            return usage("neither folder may be inside the other");
        }
        let with_target = |file: Stored| {
            let to = destination.join(file.address.name_in(source));
            (file, to)
        };
        let files = user_ctx.files_in(source).await?.into_iter();
        return Ok(files.filter(|it| !is_lease(&it.address.path, &it.metadata)).map(with_target).collect());
    }
    let to = if destination.is_folder() { destination.join(source.file_name()) } else { destination.clone() };
    if source.is_folder() {
        usage(format!("{source} is a folder; use -r"))
    } else if to == *source {
        usage("the source and the destination are the same file")
    } else if !destination.is_folder() && user_ctx.is_only_a_folder(&user_ctx.key(&to).await?).await? {
        usage(format!("{to} is a folder; to move the file into it, end the address with /"))
    } else {
        Ok(vec![(user_ctx.find(source, None).await?.0, to)])
    }
}

async fn look_at_destination(
    user_ctx: &UserCtx,
    file: Stored,
    to: Address,
    args: &Args,
    is_resumed: bool,
) -> Result<Item> {
    if to.path.len() > keel_proof::limits::PATH_BYTES {
        return usage(format!(
            "the new path of {} would have over 1024 bytes, so nothing was moved",
            file.address
        ));
    }
    let to_key = user_ctx.key(&to).await?;
    let latest = user_ctx
        .reader
        .stat(&to_key, Pick::Latest, Recency::Fresh)
        .await
        .with_context(|| to.to_string())?
        .value;
    let replaces = latest.as_ref().map_or(VersionNumber(0), |version| version.number);
    let old = latest.and_then(|version| Stored::of(to.clone(), to_key.project, version));
    let mut item = Item { file, to, to_key, replaces, displaces: None, gives_way: false };
    let (Some(old), Item { file, to, .. }) = (old, &item) else { return Ok(item) };
    let entries = [file, &old].map(|it| Entry::Keel(it.clone()));
    // Two folders of the same name are merged. The one that the user named keeps its permissions, and no other gains any.
    if entries.iter().all(Entry::is_folder) {
        let is_named = *to == args.destination.join("");
        let [new, kept] = entries.map(|it| it.attributes().mode);
        item.gives_way = file.widens(&old) || is_named && kept.is_some() && new != kept;
        return Ok(item);
    }
    let [new, found] = &entries;
    let has_its_bytes = async || matches!(new.shared_content(found, &user_ctx.user).await, Ok(Some(_)));
    // A folder's move that was cut short has left such a copy.
    let may_be_its_copy = is_resumed
        && !user_ctx.share_a_ring(&file.key, &old.key)
        && new.lack_in(found).or(found.lack_in(new)).is_none();
    if args.if_absent && !(may_be_its_copy && has_its_bytes().await) {
        return Err(Error::Conflict { latest: replaces, live: true })
            .with_context(|| format!("{to} exists, so nothing was moved"));
    }
    if !args.if_absent && (file.widens(&old) || !has_its_bytes().await) {
        item.displaces = Some(old);
    }
    Ok(item)
}

/// A script that names the very file means to replace it. One that names a folder cannot know what is in the way.
async fn ask_before_replacing(user_ctx: &UserCtx, args: &Args, items: &[Item]) -> Result<()> {
    let displaced = Vec::from_iter(items.iter().filter_map(|item| item.displaces.as_ref()));
    let Some(first) = displaced.first() else { return Ok(()) };
    let what =
        format!("this replaces {}{}", first.address, if displaced.len() > 1 { " and others" } else { "" });
    let if_undoable = if first.address == args.destination { Script::IsTold } else { Script::IsRefused };
    args.consent.to_destroy(user_ctx, &displaced, &what, Some(if_undoable)).await
}

/// Divides the files into groups that each move in one request, and files that must be copied because their two
/// names are in different rings or projects.
fn divide(user_ctx: &UserCtx, items: Vec<Item>) -> Result<(Vec<Vec<Item>>, Vec<Item>)> {
    let (moves, copies): (Vec<_>, _) =
        items.into_iter().partition(|item| user_ctx.share_a_ring(&item.file.key, &item.to_key));
    let Some(project) = moves.first().map(|item| item.to_key.project) else {
        return Ok((Vec::new(), copies));
    };
    Ok((user_ctx.steps(project, moves, Item::as_move)?, copies))
}

fn warn_unless_atomic(requests: usize, copies: usize) {
    if copies > 0 {
        note!(
            "keel: this move is not atomic. It crosses to another project or ring, so each such file ({copies} in all) is \
             copied and then deleted. If it is cut short, a file may have both names; run it again."
        );
    } else if requests > 1 {
        note!(
            "keel: this move takes {requests} steps, each of them atomic. If it is cut short, every file has one of its \
             names; run it again."
        );
    }
}

async fn move_together(user_ctx: &UserCtx, items: &[Item]) -> Result<Certified<Outcome>> {
    let (first, others) = (&items[0], items.len() - 1);
    let what = match others {
        0 => format!("{} to {}", first.file.address, first.to),
        _ => format!("{} to {}, with {others} more", first.file.address, first.to),
    };
    let moves = items.iter().map(|item| (item.as_move(), item.file.attributes().kind));
    let outcome = user_ctx.user.move_files(first.to_key.project, moves.collect()).await;
    let outcome = outcome.with_context(|| format!("moving {what}"))?;
    let why = if let Outcome::Conflict { .. } = outcome.value {
        ", since someone has just changed one of them"
    } else {
        ""
    };
    outcome.saved().with_context(|| format!("did not move {what}{why}"))?;
    Ok(outcome)
}

/// The result line for one moved file. `atomic` says whether the whole command was a single request.
fn moved(user_ctx: &UserCtx, item: &Item, outcome: &Certified<Outcome>, atomic: bool) -> Result<Line> {
    let (directory, Item { file, to, .. }) = (user_ctx.user.client().directory(), item);
    // The outcome has only the first file's number. The others were made in the same era.
    let number = item.replaces.next_in(outcome.saved()?.era()).context("the file has too many versions")?;
    let signers = show::signers(&directory, outcome).join(", ");
    Ok(Line {
        text: format!("moved {} to {to} as version {number}, signed by {signers}", file.address),
        json: serde_json::json!({
            "url": to.url(), "from": file.address.url(), "outcome": "moved", "version": number.0, "atomic": atomic,
            "certificate": show::certificate(&directory, outcome),
        }),
    })
}

async fn copy(user_ctx: &UserCtx, Item { file, to, replaces, .. }: &Item) -> Result<Line> {
    let from = &file.address;
    let copied = save(user_ctx, &Source::Keel(file.clone()), to, Condition::Version(*replaces)).await;
    copied.map_err(|error| match is_unavailable(&error) {
        true => without_ticket(error)
            .context(format!("{from} was not moved, though its copy may reach {to}; run the command again")),
        false => error.context(to.to_string()),
    })
}

async fn delete_copied(user_ctx: &UserCtx, Item { file, to, .. }: &Item, mut line: Line) -> Result<Line> {
    let from = &file.address;
    let deleted = user_ctx
        .user
        .delete(&file.key, Condition::Version(file.number))
        .await
        .and_then(|outcome| outcome.saved());
    deleted.with_context(|| format!("{from} was copied to {to}, but its delete is not confirmed"))?;
    line.json["from"] = from.url().into();
    line.json["atomic"] = false.into();
    Ok(Line { text: format!("{}\ndeleted {from}", line.text), ..line })
}

impl Item {
    fn as_move(&self) -> Move {
        let Self { file, to, replaces, .. } = self;
        Move {
            from: file.key.path.clone(),
            version: file.number,
            content: file.content,
            to: to.path.clone(),
            replaces: *replaces,
            path_tag: None,
        }
    }
}
