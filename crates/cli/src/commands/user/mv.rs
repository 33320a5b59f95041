//! `keel mv`

use anyhow::Result;
use keel::plan::{Action, Done, Existing, Source, Step};

use super::address::Address;
use super::batch::{Batch, run_plan};
use super::consent::Consent;
use super::exit::note;
use super::steps::Ends;
use super::user_ctx::UserCtx;
use crate::commands::stop::winding_up;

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

A guest's or a link's right belongs to a name. So it also asks before it moves files into a shared folder, and before it moves \
a shared file or folder, which ends the rights to read it. Only an owner may do that. A script needs --yes for both.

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

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    let Args { source, destination, .. } = args;
    let to = user_ctx.present(destination).await?;
    let from = user_ctx.present(source).await?;
    let moved = if args.recursive { Source::Folder(&source.path) } else { Source::File(&source.path) };
    let existing = if args.if_absent { Existing::Refuse } else { Existing::Replace };
    let plan = from.plan_move(moved, &to, &destination.path, existing).await?;
    let is_a_copy = |step: &Step| matches!(step.action, Action::CopyAndDelete(_));
    let copies = plan.steps().into_iter().filter(is_a_copy).count();
    let requests = plan.atomic_moves();
    let plan = args.consent.to_run(user_ctx, plan).await?;
    if !user_ctx.json {
        warn_unless_atomic(requests, copies);
    }

    let stopper = plan.plan().move_stopper();
    let report = winding_up(run_plan(user_ctx, plan), stopper).await??;
    // The ring may have split meanwhile.
    let copied = report.done.iter().filter(|done| is_a_copy(&done.step)).count();
    if copies == 0 && copied > 0 && !user_ctx.json {
        warn_unless_atomic(0, copied);
    }
    let directory = user_ctx.keel.directory();
    let mut batch = Batch::new(user_ctx);
    batch.add_report(report, |done: Done| {
        let is_move = done.step.action != Action::Delete;
        let mut line = Ends { source, destination }.did(&directory, done);
        if is_move {
            line.json["atomic"] = (requests == 1 && copies + copied == 0).into();
        }
        line
    });
    batch.summarize("moved");
    batch.finish()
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
