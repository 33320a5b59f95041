//! `keel restore`

use std::time::UNIX_EPOCH;

use anyhow::Result;
use keel::plan::{Action, Newer, Report, Restore};
use keel_proof::{Time, VersionNumber};

use super::address::Address;
use super::batch::{Batch, run_plan};
use super::consent::Consent;
use super::exit::note;
use super::steps::Ends;
use super::user_ctx::UserCtx;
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
    /// Bring back what was there at this time, or this long ago (90min, 2d). A time needs its offset, unless this
    /// machine's zone is UTC. A date alone is the start of that day.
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

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    if let Some(moment) = args.at.filter(|_| !user_ctx.json) {
        // Print the exact time, since an age such as 2h would mean another moment in a second run.
        let exact = humantime::format_rfc3339_micros(UNIX_EPOCH + moment.since(Time(0)));
        note!("keel: going back to {exact}");
    }
    let plan =
        user_ctx.present(&args.address).await?.plan_restore(&args.address.path, args.restore()).await?;
    let newer = plan.newer_files();
    if newer > 0 && !user_ctx.json {
        note!("keel: files that were not there at that time stay ({newer} of them); --delete deletes them");
    }
    let mut report = match args.dry_run {
        true => plan.rehearse().await?,
        false => run_plan(user_ctx, args.consent.to_run(user_ctx, plan).await?).await?,
    };
    let deletes = report.take_deletes();
    let holds_deletes = !deletes.held.is_empty();
    let mut batch = Batch::new(user_ctx);
    tell(user_ctx, args, report, "restored", &mut batch)?;
    tell(user_ctx, args, deletes, "deleted", &mut batch)?;
    if holds_deletes && !user_ctx.json {
        note!("keel: nothing is deleted, because not every file can be brought back");
    }
    batch.finish()
}

/// `did` is the verb of the summary.
fn tell(user_ctx: &UserCtx, args: &Args, report: Report, did: &str, batch: &mut Batch) -> Result<()> {
    let ends = Ends::within(&args.address);
    if !args.dry_run {
        batch.add_report(report, |done| ends.did(&user_ctx.keel.directory(), done));
        batch.summarize(did);
        return Ok(());
    }
    report.failed.into_iter().for_each(|failure| batch.add_error(failure.error.into()));
    user_ctx.show(report.not_begun.iter().map(|step| {
        let mut line = ends.would(step);
        line.json["restored"] = if let Action::Restore(old) = step.action { old.0.into() } else { ().into() };
        line
    }))
}

impl Args {
    fn restore(&self) -> Restore {
        let newer = if self.delete { Newer::Delete } else { Newer::Keep };
        match (self.version, self.at, self.recursive) {
            (Some(number), ..) => Restore::Version { number: VersionNumber(number), replaces: None },
            (None, Some(moment), true) => Restore::FolderAt(moment, newer),
            (None, Some(moment), false) => Restore::FileAt(moment),
            (None, None, true) => Restore::DeletedInFolder,
            (None, None, false) => Restore::DeletedFile,
        }
    }
}
