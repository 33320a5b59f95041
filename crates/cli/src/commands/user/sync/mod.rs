//! `keel sync`. `plan` lists both sides, and `judge` decides on each name by what the `record` says of the last
//! sync. `apply` then makes the changes.

mod apply;
mod judge;
mod plan;
mod record;

use std::cell::RefCell;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use serde_json::json;

use super::address::Place;
use super::batch::Batch;
use super::exit::usage;
use super::folder::{DownloadedLinks, Excludes, LocalPath, require_slash_on_link, review_kept};
use super::show::{Line, printable};
use super::user_ctx::UserCtx;
use apply::Applier;
use judge::Action;
use plan::{Plan, Update};
use record::Record;

/// How often the record is written. A sync that is killed forgets at most the copies of one such period.
const FLUSH_EVERY: Duration = Duration::from_secs(1);

/// Make one folder like another, copying only what differs.
#[derive(clap::Args)]
#[command(
    after_help = "A sync remembers what it copied. What has changed at the destination since then is left alone and \
reported, with exit code 4. So is a different file that no sync has copied, and one whose source has gone back to \
an older state. Permissions, times, links and empty folders are copied too.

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
    /// Replace or delete even what would be left alone as a conflict.
    #[arg(short, long)]
    force: bool,
    /// Say what would be done, and change nothing.
    #[arg(short = 'n', long)]
    dry_run: bool,
    #[command(flatten)]
    excludes: Excludes,
    /// Read every local file, even if the file system says that it has not changed.
    #[arg(short, long)]
    checksum: bool,
}

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    match (&args.source, &args.destination) {
        (Place::Keel(from), Place::Keel(to)) if from.overlaps(to) => {
            return usage("neither folder may be inside the other");
        }
        (Place::Keel(from), Place::Keel(to)) => user_ctx.require_one_spelling(from, to).await?,
        (Place::Local(_), Place::Keel(_)) | (Place::Keel(_), Place::Local(_)) => {}
        _ => return usage("a sync is between two folders, of which one is a keel://project/folder"),
    }
    let record = Record::open(user_ctx, &args.source, &args.destination).await?;
    // The sync that this one waited for may have recorded saves, which no listing may be older than.
    user_ctx.profile.recall(&user_ctx.user)?;
    let top = match (&args.source, &args.destination) {
        (Place::Local(top), _) | (_, Place::Local(top)) => {
            Some(DownloadedLinks::of(&user_ctx.profile).open(top)?)
        }
        _ => None,
    };
    if let Place::Local(top) = &args.destination {
        require_slash_on_link(top)?;
    }
    let mut plan = Plan::make(user_ctx, args, top.as_ref(), &record).await?;
    let (errors, is_idle) = (std::mem::take(&mut plan.errors), plan.is_idle(&record));
    if is_idle && errors.is_empty() {
        let unchanged = plan.updates.iter().filter(|update| !update.source.is_folder()).count();
        let text = format!("nothing to do: {unchanged} files are the same");
        user_ctx.show([Line { text, json: json!({ "unchanged": unchanged }) }])?;
    }
    let mut batch = Batch::new(user_ctx);
    if !args.dry_run {
        carry_out(user_ctx, args, top.clone(), plan, record, &mut batch)
            .await
            .unwrap_or_else(|error| batch.add_error(error));
        let written_late = top.iter().flat_map(|top| review_kept(top, SystemTime::now()));
        written_late.for_each(|conflict| batch.add_error(conflict));
    } else if !is_idle {
        user_ctx.show(intentions(&plan))?;
    }
    errors.into_iter().for_each(|error| batch.add_error(error));
    batch.finish()
}

async fn carry_out(
    user_ctx: &UserCtx,
    args: &Args,
    top: Option<LocalPath>,
    plan: Plan,
    mut record: Record,
    batch: &mut Batch<'_>,
) -> Result<()> {
    let is_idle = plan.is_idle(&record);
    plan.forgotten.iter().for_each(|name| record.note(name, None));
    plan.doubted.iter().for_each(|name| record.doubt(name));
    for Update { name, action, .. } in &plan.updates {
        if let Action::Keep(agreed) = action {
            record.note(name, Some(**agreed));
        }
    }
    // A draft that cannot be removed is in use, or harmless.
    plan.abandoned_drafts.iter().for_each(|draft| _ = draft.remove_abandoned_draft());
    flush(user_ctx, &mut record)?;
    if is_idle {
        return Ok(());
    }
    let record = RefCell::new(record);
    let applier = Applier { user_ctx, args, top, record: &record };
    let keep_flushing = async {
        loop {
            tokio::time::sleep(FLUSH_EVERY).await;
            // On failure, the final flush tries again and reports the error.
            _ = flush(user_ctx, &mut record.borrow_mut());
        }
    };
    let applied =
        tokio::select! { applied = applier.run(plan, batch) => applied, never = keep_flushing => never };
    flush(user_ctx, &mut record.into_inner()).and(applied)
}

/// ⚠ The floors are written first. If the record knew of a save that they lack, a later sync could be shown Keel as
/// it was before that save, and would take the file for deleted.
fn flush(user_ctx: &UserCtx, record: &mut Record) -> Result<()> {
    user_ctx.remember()?;
    record.flush()
}

fn intentions(plan: &Plan) -> impl Iterator<Item = Line> {
    let updates =
        plan.updates.iter().filter(|update| !update.name.is_empty() && !update.is_only_a_folders_time());
    let updates = updates.filter_map(|update| match update.action {
        Action::Keep(_) => None,
        Action::SetAttributes(_) => Some(("update", &update.name)),
        Action::Copy => Some(("copy", &update.name)),
    });
    let obstacles = plan.obstacles.iter().map(|obstacle| ("delete", &obstacle.name));
    let strays = plan.strays.iter().map(|stray| ("delete", &stray.name));
    obstacles.chain(updates).chain(strays).map(|(action, name)| Line {
        text: format!("would {action} {}", printable(name)),
        json: json!({ "would": action, "path": name }),
    })
}
