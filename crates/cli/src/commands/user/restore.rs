//! `keel restore`

mod noted;

use std::collections::{BTreeMap, BTreeSet};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use keel::raw::first_in;
use keel_client::{Change, Earlier, Error, Pick, is_named_like_a_lease};
use keel_proof::{Condition, Key, Listed, Time, Version, VersionNumber};
use serde_json::json;

use super::address::Address;
use super::batch::Batch;
use super::consent::{Consent, Script, irreplaceable_in};
use super::exit::{note, usage};
use super::show::{self, Line};
use super::user_ctx::{UserCtx, not_found};
use super::{clash, rm};
use crate::commands::typed;

/// Bring back a deleted file, an old version, or a folder as it was. Each is saved as a new version.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel restore keel://demo/notes.txt               undoes a delete
  keel restore --version 2 keel://demo/notes.txt
  keel restore -r keel://demo/results/             every deleted file there that is still kept
  keel restore -r --at 2h keel://demo/results/     every file there as it was two hours ago
  keel restore -r --at 2027-03-01T09:00:00Z --delete --dry-run keel://demo/results/")]
pub struct Args {
    address: Address,
    /// The version to bring back [default: the last before the delete].
    #[arg(long, value_name = "N", conflicts_with_all = ["recursive", "at"])]
    version: Option<u64>,
    /// Work on this folder, and all below it.
    #[arg(short, short_alias = 'R', long)]
    recursive: bool,
    /// Bring back what was there at this time, or this long ago (90min, 2d). A time with no offset is in UTC, as in
    /// `keel log`, and a date alone is the start of that day.
    #[arg(long, value_name = "TIME", value_parser = typed::moment)]
    at: Option<Time>,
    /// Also delete the files that were not there at that time, once every other file has come back.
    #[arg(long, requires_all = ["at", "recursive"])]
    delete: bool,
    /// Say what would be done, and change nothing.
    #[arg(short = 'n', long)]
    dry_run: bool,
    #[command(flatten)]
    consent: Consent,
}

/// A change to one file, which applies only while `latest` is still the file's latest version.
struct Step {
    address: Address,
    /// The version to bring back. `None` deletes the file.
    old: Option<Version>,
    latest: VersionNumber,
}

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    let (mut batch, folder) = (Batch::new(user_ctx), args.address.join(""));
    if let Some(moment) = args.at.filter(|_| !user_ctx.json) {
        // Print the exact time, since an age such as 2h would mean another moment in a second run.
        let exact = humantime::format_rfc3339_micros(UNIX_EPOCH + moment.since(Time(0)));
        note!("keel: going back to {exact}");
    }
    let steps = match (args.recursive, args.at) {
        (false, _) => vec![plan_file(user_ctx, args).await?],
        (true, None) => plan_deleted(user_ctx, &folder, &mut batch).await?,
        (true, Some(moment)) => plan_folder(user_ctx, &folder, moment, args.delete, &mut batch).await?,
    };
    let (mut restores, deletes): (Vec<_>, Vec<_>) = steps.into_iter().partition(|step| step.old.is_some());
    let mut clashes = clash::among(user_ctx, &folder, restores.iter().map(|step| &step.address.path)).await?;
    // What is in the way within the folder is then deleted, unless it was there at that time too.
    if args.delete && !batch.has_errors() {
        clashes.retain(|_, obstacle| !obstacle.starts_with(&folder.path));
    }
    leave_alone(&mut restores, &clashes, &mut batch);
    if args.recursive && args.at.is_some() && !args.dry_run {
        let deletes = if batch.has_errors() { &[] } else { &deletes[..] };
        ask_before_replacing(user_ctx, args.consent, &folder, &restores, deletes).await?;
    }
    if !args.dry_run {
        restore_folders_above(user_ctx, if args.recursive { &folder } else { &args.address }, &restores)
            .await?;
        if let Some(moment) = args.at {
            let versions = restores.iter().filter_map(|step| Some((&*step.address.path, step.old.as_ref()?)));
            noted::add(user_ctx, &user_ctx.key(&args.address).await?, moment, versions).await?;
        }
    }
    carry_out(user_ctx, &restores, "restored", args, &mut batch).await?;
    // Delete only if every restore worked. A file that was moved since that time may be the only copy of a file
    // that did not come back.
    if !batch.has_errors() {
        carry_out(user_ctx, &deletes, "deleted", args, &mut batch).await?;
    } else if !deletes.is_empty() && !user_ctx.json {
        note!("keel: nothing is deleted, because not every file can be brought back");
    }
    batch.finish()
}

fn leave_alone(steps: &mut Vec<Step>, clashes: &BTreeMap<String, String>, batch: &mut Batch) {
    for Step { address, .. } in steps.extract_if(.., |step| clashes.contains_key(&step.address.path)) {
        batch.add(Err(clash::error(&address, &clashes[&address.path])));
    }
}

/// Of a deleted file and a deleted folder that had one name in turn, only the later comes back. `lives` has when each path
/// was last saved and deleted. Returns the others, each with what is in its way.
fn outlived(lives: &BTreeMap<String, (Time, Time)>) -> BTreeMap<String, String> {
    let mut clashes = BTreeMap::new();
    for (file, (saved, deleted)) in lives.iter().filter(|(path, _)| !path.ends_with('/')) {
        // "0" is the character after the slash.
        let inside = lives.range(format!("{file}/")..format!("{file}0"));
        if inside.clone().any(|(_, life)| life.0 > *deleted) {
            clashes.insert(file.clone(), format!("{file}/"));
        } else {
            clashes.extend(
                inside.filter(|(_, life)| life.1 < *saved).map(|(path, _)| (path.clone(), file.clone())),
            );
        }
    }
    clashes
}

/// A file that comes back into a deleted folder must not lose the protection of that folder's permissions.
async fn restore_folders_above(user_ctx: &UserCtx, address: &Address, restores: &[Step]) -> Result<()> {
    let key = user_ctx.key(address).await?;
    if let Some(oldest) = restores.iter().filter_map(|step| step.old.as_ref()).min_by_key(|old| old.time)
        && let Some(slash) = key.path.rfind('/')
        && first_in(&user_ctx.user, Key::new(key.project, &key.path[..=slash]), user_ctx.recency)
            .await?
            .is_none()
    {
        user_ctx
            .restore_folders_above(&key, oldest)
            .await
            .map_err(Error::without_ticket)
            .with_context(|| format!("the folders above {address}"))?;
    }
    Ok(())
}

async fn ask_before_replacing(
    user_ctx: &UserCtx,
    consent: Consent,
    folder: &Address,
    restores: &[Step],
    deletes: &[Step],
) -> Result<()> {
    let may_empty = folder.path.is_empty() && restores.is_empty() && !deletes.is_empty();
    let files =
        if may_empty { user_ctx.files_in(folder).await? } else { irreplaceable_in(user_ctx, folder).await? };
    let changed = BTreeSet::from_iter(restores.iter().chain(deletes).map(|step| &step.address.path));
    let replaced = Vec::from_iter(files.iter().filter(|file| changed.contains(&file.address.path)));
    let (what, if_undoable) = match may_empty && replaced.len() == files.len() {
        true => (format!("this deletes all of {}", folder.project), Some(Script::IsTold)),
        false => (format!("this replaces or deletes files in {folder}"), None),
    };
    consent.to_destroy(user_ctx, &replaced, &what, if_undoable).await
}

/// `did` is the verb of the summary.
async fn carry_out(
    user_ctx: &UserCtx,
    steps: &[Step],
    did: &str,
    args: &Args,
    batch: &mut Batch<'_>,
) -> Result<()> {
    if args.dry_run {
        return user_ctx.show(steps.iter().map(Step::describe));
    }
    let sizes = steps.iter().map(|step| step.old.as_ref().map_or(0, Version::size)).collect();
    batch.run(sizes, steps.iter().map(|step| step.apply(user_ctx, args.at))).await;
    batch.summarize(did);
    Ok(())
}

async fn plan_file(user_ctx: &UserCtx, Args { address, version, at, .. }: &Args) -> Result<Step> {
    if address.is_folder() && version.is_none() {
        return usage(format!("{address} is a folder; -r restores it"));
    }
    let key = user_ctx.key(address).await?;
    let latest = match version {
        // Only its number is needed, and a private version that does not open must not stand in the way.
        Some(_) => user_ctx.user.stat_stored(&key, Pick::Latest, user_ctx.recency).await,
        None => user_ctx.user.stat(&key, Pick::Latest, user_ctx.recency).await,
    };
    let latest = latest.with_context(|| address.to_string())?.value;
    let latest = latest.ok_or_else(|| not_found(address, "there is no such file; -r restores a folder"))?;
    let old = match (version, at) {
        (Some(_), _) => user_ctx.find(address, *version).await?.1.value,
        (None, Some(moment)) => match user_ctx.user.file_at(&key, &latest, *moment).await? {
            Earlier::Live(old) => Some(*old),
            Earlier::Absent => return Err(not_found(address, "there was no such file at that time")),
            Earlier::Unknown => return Err(no_longer_known(address)),
        },
        (None, None) if latest.content.is_some() => {
            return usage(format!("{address} is not deleted; choose a --version from `keel log`"));
        }
        (None, None) => user_ctx.user.last_kept(&key, &latest).await?,
    };
    let old = old.ok_or_else(|| not_found(address, "all its versions have expired or been erased"))?;
    Ok(Step { address: address.clone(), old: Some(old), latest: latest.number })
}

async fn plan_deleted(user_ctx: &UserCtx, folder: &Address, batch: &mut Batch<'_>) -> Result<Vec<Step>> {
    let (project, mut lister) =
        (user_ctx.key(folder).await?.project, user_ctx.lister_with_deleted(folder).await?);
    let (mut steps, mut lives, mut count) = (Vec::new(), BTreeMap::new(), 0);
    while let Some(items) = lister.next().await? {
        count += items.len();
        let files = user_ctx.user.deleted_among(project, without_leases(items)).await?;
        for file in files.into_iter().filter(|file| file.last_kept.is_some()) {
            lives.extend(
                file.last_kept.as_ref().map(|kept| (file.path.clone(), (kept.time, file.delete.time))),
            );
            steps.push(Step {
                address: folder.with_path(file.path),
                old: file.last_kept,
                latest: file.delete.number,
            });
        }
    }
    leave_alone(&mut steps, &outlived(&lives), batch);
    require_folder(folder, count).map(|()| steps)
}

/// A restore neither brings back a mount's lock, nor ends one.
fn without_leases(mut items: Vec<Listed>) -> Vec<Listed> {
    items.retain(|(Listed::File { path, .. } | Listed::Folder { path })| !is_named_like_a_lease(path));
    items
}

/// Fails unless the folder has ever had a file. `count` is that of its names, live or deleted.
fn require_folder(folder: &Address, count: usize) -> Result<()> {
    if count == 0 && !folder.path.is_empty() {
        return Err(not_found(folder, "there has never been such a folder; without -r, a file is restored"));
    }
    Ok(())
}

/// A file whose version of that moment is no longer known is left alone, and counts as a failure in `batch`.
async fn plan_folder(
    user_ctx: &UserCtx,
    folder: &Address,
    moment: Time,
    delete: bool,
    batch: &mut Batch<'_>,
) -> Result<Vec<Step>> {
    let (project, mut lister) =
        (user_ctx.key(folder).await?.project, user_ctx.lister_with_deleted(folder).await?);
    let restored = noted::read(user_ctx, project, moment)?;
    let (mut steps, mut newer, mut count) = (Vec::new(), 0, 0);
    while let Some(items) = lister.next().await? {
        count += items.len();
        let changes = user_ctx.user.changes_since(project, without_leases(items), moment).await?;
        for Change { path, latest, earlier } in changes {
            let is_back = restored.contains(&noted::digest(&path, &latest));
            let (address, latest) = (folder.with_path(path), latest.number);
            match earlier {
                Earlier::Live(old) => steps.push(Step { address, old: Some(*old), latest }),
                Earlier::Absent if delete => steps.push(Step { address, old: None, latest }),
                Earlier::Absent => newer += 1,
                Earlier::Unknown if is_back => {}
                Earlier::Unknown => batch.add(Err(no_longer_known(&address))),
            }
        }
    }
    require_folder(folder, count)?;
    if newer > 0 && !user_ctx.json {
        note!("keel: files that were not there at that time stay ({newer} of them); --delete deletes them");
    }
    Ok(steps)
}

fn no_longer_known(address: &Address) -> anyhow::Error {
    not_found(
        address,
        "left alone: its version of that time may have expired or been erased, or has a wrong date, or a recovery may \
         have lost it; see `keel log`",
    )
}

impl Step {
    fn describe(&self) -> Line {
        let (address, number) = (&self.address, self.old.as_ref().map(|old| old.number.0));
        let (text, outcome) = match number {
            Some(number) => (format!("would bring back version {number} of {address}"), "would restore"),
            None => (format!("would delete {address}"), "would delete"),
        };
        Line { text, json: json!({ "url": address.url(), "outcome": outcome, "restored": number }) }
    }

    async fn apply(&self, user_ctx: &UserCtx, moment: Option<Time>) -> Result<Line> {
        let Self { address, old, latest } = self;
        let Some((old, content)) = old.as_ref().and_then(|old| Some((old, old.content?))) else {
            return rm::delete(user_ctx, address, Condition::Version(*latest)).await;
        };
        let (user, key) = (&user_ctx.user, &user_ctx.key(address).await?);
        let staged = user.stage_copy(key, content, key).await.with_context(|| address.to_string())?;
        // The same bytes have another root under a private project's next key.
        if let Some(moment) = moment.filter(|_| staged.content != content) {
            let copy = Version { content: Some(staged.content), ..old.clone() };
            noted::add(user_ctx, key, moment, [(&*key.path, &copy)].into_iter()).await?;
        }
        let outcome = user.restore_staged(key, old, *latest, staged).await;
        let line = outcome.and_then(|outcome| {
            show::update(&user_ctx.user.client().directory(), "saved", address, &outcome)
        });
        let mut line = line.with_context(|| address.to_string())?;
        line.json["restored"] = old.number.0.into();
        Ok(Line { text: format!("brought back version {}: {}", old.number, line.text), ..line })
    }
}
