//! `keel restore`

use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use keel_client::{Change, ChangesPage, DeletedPage, Earlier, Pick};
use keel_proof::limits::CLOCK_TOLERANCE;
use keel_proof::{Condition, Time, Version, VersionNumber};
use serde_json::json;

use super::address::Address;
use super::batch::Batch;
use super::exit::usage;
use super::rm;
use super::show::{self, Line};
use super::user_ctx::{UserCtx, not_found};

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
    /// Bring back what was there at this time in UTC, as `keel log` shows times, or this long ago (90m, 2d).
    #[arg(long, value_name = "TIME", value_parser = moment)]
    at: Option<Time>,
    /// Also delete the files that were not there at that time, once every other file has come back.
    #[arg(long, requires_all = ["at", "recursive"])]
    delete: bool,
    /// Say what would be done, and change nothing.
    #[arg(short = 'n', long)]
    dry_run: bool,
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
    let steps = match (args.recursive, args.at) {
        (false, _) => vec![plan_file(user_ctx, args).await?],
        (true, None) => plan_deleted(user_ctx, &folder).await?,
        (true, Some(moment)) => plan_folder(user_ctx, &folder, moment, args.delete, &mut batch).await?,
    };
    let (restores, deletes): (Vec<_>, Vec<_>) = steps.into_iter().partition(|step| step.old.is_some());
    carry_out(user_ctx, &restores, "restored", args.dry_run, &mut batch).await?;
    // Delete only if every restore worked. A file that was moved since that time may be the only copy of a file
    // that did not come back.
    if !batch.has_errors() {
        carry_out(user_ctx, &deletes, "deleted", args.dry_run, &mut batch).await?;
    } else if !deletes.is_empty() && !user_ctx.json {
        eprintln!("keel: nothing is deleted, because not every file can be brought back");
    }
    batch.finish()
}

/// `did` is the verb of the summary.
async fn carry_out(
    user_ctx: &UserCtx,
    steps: &[Step],
    did: &str,
    dry_run: bool,
    batch: &mut Batch<'_>,
) -> Result<()> {
    if dry_run {
        return user_ctx.show(steps.iter().map(Step::describe));
    }
    let jobs = steps.iter().map(|step| (step.old.as_ref().map_or(0, Version::size), step.apply(user_ctx)));
    batch.run(jobs.collect()).await;
    batch.summarize(did)
}

async fn plan_file(user_ctx: &UserCtx, Args { address, version, at, .. }: &Args) -> Result<Step> {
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

async fn plan_deleted(user_ctx: &UserCtx, folder: &Address) -> Result<Vec<Step>> {
    let (prefix, mut steps, mut from) = (user_ctx.key(folder).await?, Vec::new(), Some(String::new()));
    while let Some(start) = from {
        let DeletedPage { files, next } =
            user_ctx.user.deleted_files(&prefix, &start, user_ctx.recency).await?;
        for file in files.into_iter().filter(|file| file.last_kept.is_some()) {
            steps.push(Step {
                address: folder.with_path(file.path),
                old: file.last_kept,
                latest: file.delete.number,
            });
        }
        from = next;
    }
    Ok(steps)
}

/// A file whose version of that moment is no longer known is left alone, and counts as a failure in `batch`.
async fn plan_folder(
    user_ctx: &UserCtx,
    folder: &Address,
    moment: Time,
    delete: bool,
    batch: &mut Batch<'_>,
) -> Result<Vec<Step>> {
    if !user_ctx.json {
        // Print the exact time, since an age such as 2h would mean another moment in a second run.
        let exact = humantime::format_rfc3339_micros(UNIX_EPOCH + moment.since(Time(0)));
        eprintln!("keel: going back to {exact}");
    }
    let (prefix, mut from) = (user_ctx.key(folder).await?, Some(String::new()));
    let (mut steps, mut newer) = (Vec::new(), 0);
    while let Some(start) = from {
        let ChangesPage { changes, next } =
            user_ctx.user.changes_since(&prefix, moment, &start, user_ctx.recency).await?;
        for Change { path, latest, earlier } in changes {
            let (address, latest) = (folder.with_path(path), latest.number);
            match earlier {
                Earlier::Live(old) => steps.push(Step { address, old: Some(*old), latest }),
                Earlier::Absent if delete => steps.push(Step { address, old: None, latest }),
                Earlier::Absent => newer += 1,
                Earlier::Unknown => batch.add(Err(no_longer_known(&address))),
            }
        }
        from = next;
    }
    if newer > 0 && !user_ctx.json {
        eprintln!(
            "keel: files that were not there at that time stay ({newer} of them); --delete deletes them"
        );
    }
    Ok(steps)
}

fn no_longer_known(address: &Address) -> anyhow::Error {
    not_found(address, "left alone: its version of that time may have expired or been erased; see `keel log`")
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

    async fn apply(&self, user_ctx: &UserCtx) -> Result<Line> {
        let Self { address, old, latest } = self;
        let Some(old) = old else { return rm::delete(user_ctx, address, Condition::Version(*latest)).await };
        let outcome = user_ctx.user.restore(&user_ctx.key(address).await?, old, *latest).await;
        let line = outcome.and_then(|outcome| {
            show::update(&user_ctx.user.client().directory(), "saved", address, &outcome)
        });
        let mut line = line.with_context(|| address.to_string())?;
        line.json["restored"] = old.number.0.into();
        Ok(Line { text: format!("brought back version {}: {}", old.number, line.text), ..line })
    }
}

/// Parses a time or an age. `keel log` shows whole seconds, so a time without a fraction means the end of that
/// second.
fn moment(text: &str) -> Result<Time, String> {
    if let Ok(ago) = humantime::parse_duration(text) {
        return Ok(keel_net::now() - ago);
    }
    let time = humantime::parse_rfc3339_weak(text).ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let time =
        Time(0) + time.ok_or("give a time in UTC such as 2027-03-01T09:00:00Z, or an age such as 2h")?;
    if time > keel_net::now() + CLOCK_TOLERANCE {
        return Err(format!("that is in the future; in UTC it is now {}", show::date(keel_net::now())));
    }
    Ok(if text.contains('.') { time } else { Time(time.0 + 999_999) })
}
