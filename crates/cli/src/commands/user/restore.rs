//! `keel restore`

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use keel_client::{Change, Earlier, Pick};
use keel_proof::limits::CLOCK_TOLERANCE;
use keel_proof::{Condition, Time, Version, VersionNumber};
use serde_json::json;

use super::address::Address;
use super::batch::Batch;
use super::exit::{note, usage};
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
    /// Bring back what was there at this time, or this long ago (90m, 2d). A time with no offset is in UTC, as in
    /// `keel log`.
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
        note!("keel: nothing is deleted, because not every file can be brought back");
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
    let (project, mut lister) =
        (user_ctx.key(folder).await?.project, user_ctx.lister_with_deleted(folder).await?);
    let (mut steps, mut count) = (Vec::new(), 0);
    while let Some(items) = lister.next().await? {
        count += items.len();
        let files = user_ctx.user.deleted_among(project, items).await?;
        for file in files.into_iter().filter(|file| file.last_kept.is_some()) {
            steps.push(Step {
                address: folder.with_path(file.path),
                old: file.last_kept,
                latest: file.delete.number,
            });
        }
    }
    require_folder(folder, count).map(|()| steps)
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
    if !user_ctx.json {
        // Print the exact time, since an age such as 2h would mean another moment in a second run.
        let exact = humantime::format_rfc3339_micros(UNIX_EPOCH + moment.since(Time(0)));
        note!("keel: going back to {exact}");
    }
    let (project, mut lister) =
        (user_ctx.key(folder).await?.project, user_ctx.lister_with_deleted(folder).await?);
    let (mut steps, mut newer, mut count) = (Vec::new(), 0, 0);
    while let Some(items) = lister.next().await? {
        count += items.len();
        let changes = user_ctx.user.changes_since(project, items, moment).await?;
        for Change { path, latest, earlier } in changes {
            let (address, latest) = (folder.with_path(path), latest.number);
            match earlier {
                Earlier::Live(old) => steps.push(Step { address, old: Some(*old), latest }),
                Earlier::Absent if delete => steps.push(Step { address, old: None, latest }),
                Earlier::Absent => newer += 1,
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
        "left alone: its version of that time may have expired or been erased, or has a wrong date; see `keel log`",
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
    let time = Time(0)
        + since_1970(text).ok_or(
            "give a time such as 2027-03-01T09:00:00Z or 2027-03-01T18:00:00+09:00, or an age such as 2h",
        )?;
    if time > keel_net::now() + CLOCK_TOLERANCE {
        return Err(format!("that is in the future; in UTC it is now {}", show::date(keel_net::now())));
    }
    Ok(if text.contains('.') { time } else { Time(time.0 + 999_999) })
}

/// Parses a time that is in UTC, or ends in its offset from UTC.
fn since_1970(text: &str) -> Option<Duration> {
    // The date has dashes of its own.
    let sign = text.rfind(['+', '-']).filter(|at| *at > "2027-03-01".len());
    let (local, offset) = text.split_at(sign.unwrap_or(text.len()));
    // humantime skips whatever follows a plus, and a time that says Z can have no offset.
    if local.contains('+')
        || local.trim_end_matches('Z').contains('Z')
        || sign.is_some() && local.contains('Z')
    {
        return None;
    }
    let local = humantime::parse_rfc3339_weak(local).ok()?.duration_since(UNIX_EPOCH).ok()?;
    let Some((sign, offset)) = offset.split_at_checked(1) else { return Some(local) };
    let offset = humantime::parse_rfc3339(&format!("1970-01-01T{offset}:00Z"))
        .ok()?
        .duration_since(UNIX_EPOCH)
        .ok()?;
    if sign == "+" { local.checked_sub(offset) } else { local.checked_add(offset) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_taken_with_its_offset() {
        for fraction in ["", ".250000"] {
            let at = |time: &str, zone: &str| moment(&format!("2020-03-01T{time}:00{fraction}{zone}"));
            let utc = Ok(at("09:00", "Z").unwrap());
            for (time, zone) in [("09:00", ""), ("09:00", "+00:00"), ("18:00", "+09:00"), ("05:30", "-03:30")]
            {
                assert_eq!(at(time, zone), utc, "{time}{fraction}{zone}");
            }
            for zone in
                ["+", "+09", "+0900", "+hello", "+25:00", "Z+09:00", "+09:00Z", "+09:00+09:00", " CET"]
            {
                assert!(at("09:00", zone).is_err(), "{fraction}{zone}");
            }
        }
    }
}
