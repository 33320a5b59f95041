//! `keel sync`: the options and the words for [`keel_sync::Pair`].

mod watching;

use std::time::Duration;

use anyhow::Result;
use futures_util::FutureExt;
use keel_sync::{Change, Kept, Options, Pair, Plan, Side, Watch, Work};
use serde_json::json;

use super::address::{Place, When};
use super::batch::Batch;
use super::consent::Consent;
use super::exit::{note, usage};
use super::folder::{Picking, counted, line, require_slash_on_link, tell, tell_findings, teller_of_steps};
use super::progress::Progress;
use super::show::{self, Line, printable};
use super::user_ctx::UserCtx;
use crate::commands::typed;

/// Make one folder like another, copying only what differs.
#[derive(clap::Args)]
#[command(
    after_help = "A sync remembers what it copied. What has changed at the destination since then is left alone and \
reported, with exit code 4. So is a different file that no sync has copied. A sync that would delete or date back most \
of the folder changes nothing, unless it has --yes. Permissions, times, links and empty folders are copied too.

What a sync replaces or deletes still exists afterwards: in the project's history, or else in .keel-kept-UID in the \
local folder.

Examples:
  keel sync results keel://demo/results
  keel sync keel://demo/results results
  keel sync --delete --dry-run --exclude '*.tmp' --exclude .git . keel://demo/code
  keel sync --watch /data/scope keel://demo/scope"
)]
pub struct Args {
    /// A local folder, or keel://project/folder.
    source: Place,
    destination: Place,
    #[command(flatten)]
    when: When,
    /// Delete the files that only the destination has, once everything else is copied.
    #[arg(long)]
    delete: bool,
    /// Replace or delete what has changed at the destination, too, however much that is.
    #[arg(short, long)]
    force: bool,
    /// Replace or delete even a last copy: keep no old local file, and need no history in the project.
    #[arg(long)]
    discard: bool,
    /// First remove the files that syncs have kept in the local folder for this long, such as 30d.
    #[arg(long, value_name = "AGE", value_parser = age)]
    prune_kept: Option<Duration>,
    /// Say what would be done, and change nothing.
    #[arg(short = 'n', long)]
    dry_run: bool,
    #[command(flatten)]
    picking: Picking,
    /// Make the links that other users saved, even those that lead out of the folder.
    #[arg(long)]
    trust_links: bool,
    /// Read every local file, even if the file system says that it has not changed.
    #[arg(short, long)]
    checksum: bool,
    /// Go on past a file that cannot be copied, and save each as soon as it can be. A marker may then arrive without its output.
    #[arg(short, long)]
    keep_going: bool,
    /// Go on until stopped, and carry over each change at the source.
    #[arg(short, long, conflicts_with = "dry_run")]
    watch: bool,
    /// Save a local file that stays open this often. One that is closed is saved more often only for the sake of a later change, and never with --keep-going.
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = period, requires = "watch")]
    every: Duration,
    /// Compare all the files this often, to find what was written through NFS or mmap [default: from 1 minute to 1
    /// hour, by the folder's size].
    #[arg(long, value_name = "TIME", value_parser = period, requires = "watch")]
    scan_every: Option<Duration>,
    #[command(flatten)]
    consent: Consent,
}

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    let (is_upload, options) = (matches!(args.source, Place::Local(_)), args.options()?);
    args.picking.check(true, is_upload)?;
    let (source, destination) = sides(user_ctx, args).await?;
    let on_wait = || note!("keel: waiting for another sync of these folders");
    let mut pair = Pair::open(user_ctx.session(), source, destination, options.clone(), on_wait).await?;
    pair.on_steps(teller_of_steps(user_ctx));
    // A project may have been made anew during the wait.
    for place in [&args.source, &args.destination] {
        if let Place::Keel(folder) = place {
            user_ctx.remote(folder).await?;
        }
    }
    let room = require_room(user_ctx, &args.destination);
    if args.watch {
        room.await?;
        let watch = Watch::begin(pair, args.every, args.scan_every).await?;
        return watching::run(user_ctx, watch, &options.excludes, is_upload).await;
    }
    let plan = async { if args.dry_run { pair.plan().await } else { pair.plan_step().await } };
    let ((), plan) = tokio::try_join!(room, plan.map(Ok))?;
    let mut plan = plan?;
    user_ctx.remember()?;
    tell_findings(user_ctx, &options.excludes, &plan.excluded, &plan.outward_links, is_upload);
    if !args.dry_run {
        return carry_out(user_ctx, pair, plan).await;
    }
    tell_left_behind(user_ctx, &plan.left_behind);
    if plan.is_idle && plan.errors.is_empty() {
        user_ctx.show([nothing_to_do(plan.unchanged())])?;
    }
    user_ctx.show(intentions(&plan))?;
    let mut batch = Batch::new(user_ctx);
    plan.errors.drain(..).for_each(|error| batch.add_error(error));
    batch.finish()
}

/// Applies this plan, and each that follows it.
async fn carry_out(user_ctx: &UserCtx, mut pair: Pair<'_>, mut plan: Plan) -> Result<()> {
    let (mut batch, mut deletes) = (Batch::new(user_ctx), Vec::new());
    let mut progress = Progress::of(std::iter::empty());
    let mut is_idle = true;
    let (report, left_behind, unchanged) = loop {
        match plan.work {
            Some(Work { names, bytes }) => progress = Progress::of_all(names, bytes),
            None if plan.is_step => {}
            None => progress = Progress::of(plan.sizes().into_iter()),
        }
        let (left_behind, unchanged) = (std::mem::take(&mut plan.left_behind), plan.unchanged());
        is_idle &= plan.is_idle && plan.errors.is_empty();
        let mut report = progress.shown_during(user_ctx, pair.apply(plan, || progress.count_one())).await;
        report
            .copied
            .done
            .drain(..)
            .for_each(|done| batch.add_done(done.is_of_folder(), || line(user_ctx, done)));
        deletes.append(&mut report.deleted.done);
        report.errors.drain(..).for_each(|error| batch.add_error(error));
        if report.goes_on {
            batch.show_json();
            match pair.plan_step().await {
                Ok(next) => {
                    plan = next;
                    continue;
                }
                Err(error) => batch.add_error(error),
            }
            is_idle = false;
        }
        break (report, left_behind, unchanged);
    };
    tell_left_behind(user_ctx, &left_behind);
    if is_idle {
        user_ctx.show([nothing_to_do(unchanged)])?;
    }
    batch.add_undone(report.copied.undone);
    batch.summarize("copied");
    deletes.into_iter().for_each(|done| batch.add_done(done.is_of_folder(), || line(user_ctx, done)));
    batch.add_undone(report.deleted.undone);
    batch.summarize("deleted");
    report.kept.iter().for_each(|kept| tell_kept(user_ctx, kept));
    batch.finish()
}

fn nothing_to_do(unchanged: usize) -> Line {
    Line {
        text: format!("nothing to do: {unchanged} files are the same"),
        json: json!({ "unchanged": unchanged }),
    }
}

impl Args {
    fn options(&self) -> Result<Options> {
        Ok(Options {
            delete: self.delete,
            force: self.force,
            yes: self.consent.yes,
            discard: self.discard,
            keep_going: self.keep_going,
            checksum: self.checksum,
            follow_links: self.picking.follow_links,
            trust_links: self.trust_links,
            prune_kept: self.prune_kept,
            excludes: self.picking.excludes()?,
            step_names: None,
        })
    }
}

async fn sides(user_ctx: &UserCtx, args: &Args) -> Result<(Side, Side)> {
    let mut source = args.source.clone();
    args.when.put_into(source.in_keel())?;
    let (from, to) = match (&source, &args.destination) {
        (Place::Keel(from), _) if args.watch && from.is_earlier() => {
            return usage(format!("{from} never changes, so it cannot be watched"));
        }
        (Place::Local(from), Place::Keel(_)) if args.watch && !from.is_dir() => {
            let why = format!("{}: there is no such local folder", from.display());
            return super::exit::absent(why);
        }
        (Place::Keel(from), Place::Keel(to)) if from.overlaps(to) => {
            return usage("neither folder may be inside the other");
        }
        (Place::Keel(from), Place::Keel(to)) => {
            user_ctx.require_one_spelling(from, to).await?;
            (Side::Keel(user_ctx.remote(from).await?), to)
        }
        (Place::Local(from), Place::Keel(to)) => (Side::Local(from.clone()), to),
        (Place::Keel(from), Place::Local(to)) => {
            require_slash_on_link(to)?;
            return Ok((Side::Keel(user_ctx.remote(from).await?), Side::Local(to.clone())));
        }
        _ => return usage("a sync is between two folders, of which one is a keel://project/folder"),
    };
    if !args.dry_run {
        let in_keel = if let Side::Keel(from) = &from { Some(&from.address) } else { None };
        args.consent.to_save(user_ctx, in_keel, to).await?;
    }
    Ok((from, Side::Keel(user_ctx.remote_to_save(to).await?)))
}

async fn require_room(user_ctx: &UserCtx, destination: &Place) -> Result<()> {
    match destination {
        Place::Keel(to) if user_ctx.recency == keel_client::Recency::Fresh => {
            user_ctx.require_room_for(to).await
        }
        _ => Ok(()),
    }
}

fn intentions(plan: &Plan) -> impl Iterator<Item = Line> {
    plan.changes().map(|(change, name)| {
        let action = match change {
            Change::Copy => "copy",
            Change::Update => "update",
            Change::Delete => "delete",
        };
        Line {
            text: format!("would {action} {}", printable(name)),
            json: json!({ "would": action, "path": name }),
        }
    })
}

fn tell_left_behind(user_ctx: &UserCtx, names: &[String]) {
    let Some(first) = names.first() else { return };
    let text = format!(
        "the destination keeps {} that the source has removed, such as {}; see --delete",
        counted(names.len(), "file"),
        printable(first)
    );
    tell(user_ctx, &text, json!({ "left_behind": names.len() }));
}

fn tell_kept(user_ctx: &UserCtx, Kept { path, files, bytes, .. }: &Kept) {
    let text = format!(
        "{path} holds what syncs replaced or deleted, and Keel may lack: {}; --prune-kept AGE removes it",
        show::amount(*files, "file", *bytes)
    );
    let kept = path.to_path().display().to_string();
    tell(user_ctx, &text, json!({ "kept": kept, "files": files, "bytes": bytes }));
}

/// As for a project's retention, a unit that people read in two ways is refused.
fn age(text: &str) -> Result<Duration, String> {
    typed::retention(text).map(|limit| limit.0.map_or(Duration::MAX, Duration::from_secs))
}

fn period(text: &str) -> Result<Duration, String> {
    Some(typed::wait(text)?)
        .filter(|period| (0.1..=86_400.0).contains(&period.as_secs_f64()))
        .ok_or_else(|| "give a time from 0.1s to 24h".into())
}
