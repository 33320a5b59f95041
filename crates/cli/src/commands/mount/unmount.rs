//! `keel unmount`

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use keel_client::Class;
use keel_mount::{Journal, Mount, Notice};

use super::{Journals, class_of, open_project, real_path};
use crate::commands::user::Options;
use crate::commands::user::exit::{Reworded, note, usage};

/// After this long, the user is told what is being waited for.
const SILENCE: Duration = Duration::from_secs(5);

/// End a mount, and wait until Keel has all that was written in it.
///
/// If the mount was killed, this saves what it left. It exits with 4 if a change has met a conflict.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  keel unmount demo")]
pub struct Args {
    folder: PathBuf,
    #[command(flatten)]
    journals: Journals,
}

pub async fn run(args: &Args, options: &Options) -> Result<()> {
    // The folder of a mount that was killed may have been removed since.
    let (folder, place) =
        (real_path(&args.folder).or_else(|_| std::path::absolute(&args.folder))?, args.journals.place()?);
    let journals = || -> Result<_> {
        Ok(Vec::from_iter(Journal::all(&place)?.into_iter().filter(|journal| journal.is_at(&folder))))
    };
    let (mut known, is_mounted) = (journals()?, keel_mount::is_mounted(&folder)?);
    if known.is_empty() {
        let why = if is_mounted {
            "was mounted with another profile or other --journals"
        } else {
            "is not a mount of Keel"
        };
        return usage(format!("{} {why}", folder.display()));
    } else if is_mounted {
        keel_mount::unmount(&folder, false)
            .context("close the files in the folder, and leave it, before you unmount it")?;
    }
    known.sort_by_cached_key(|journal| matches!(journal.doubt(), Ok(Some(_))));
    let mut is_dropped = false;
    for journal in known {
        let ended = async {
            let began = Instant::now();
            while journal.is_in_use()? {
                // The mount has nearly always ended by now. If it ends meanwhile, its journal is gone.
                if began.elapsed() > SILENCE / 2 && !journal.is_unmounted() {
                    _ = journal.note_unmounted();
                }
                if began.elapsed() > 2 * SILENCE
                    && let Some(doubt) = journal.doubt()?
                {
                    bail!(doubt);
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            Ok(())
        };
        say_if_slow(ended).await?;
        if !journal.unsaved()?.is_empty() {
            let about = journal.about;
            let project = open_project(&about.project, options).await?;
            let (folder, journals, (is_read_only, is_fresh, trusts_links)) =
                (folder.clone(), place.clone(), Default::default());
            let wanted = keel_mount::Options {
                project: about.project,
                top: about.top,
                folder,
                journals,
                is_read_only,
                is_fresh,
                trusts_links,
            };
            save_the_rest(&Mount::start(project, wanted, drop).await.map_err(not_all_saved)?).await?;
        } else if journal.folder.exists() && !is_dropped {
            // A mount that was killed could not ask. One that ends with nothing to tell removes its journal.
            let project = open_project(&journal.about.project, options);
            is_dropped = keel_mount::may_have_lost_saves(&journal.about, project).await;
        }
    }
    let (mut notices, mut unsaved) = (0, 0);
    for journal in journals()? {
        let told = journal.notices()?;
        is_dropped &= !told.contains(&Notice::MaybeDropped);
        notices += told.into_iter().inspect(|notice| note!("keel: {notice}")).count();
        unsaved += journal.unsaved()?.len();
        journal.remove_if_finished()?;
    }
    if is_dropped {
        note!("keel: {}", Notice::MaybeDropped);
        notices += 1;
    }
    let (why, class) = match (unsaved, notices) {
        (0, 0) => return Ok(()),
        (0, _) => (
            "the folder is unmounted, but those changes did not end as their programs meant",
            Class::Conflict,
        ),
        _ => (
            "some changes are of another user, or of a project that was removed; see `keel pending`",
            Class::NotFound,
        ),
    };
    Err(Reworded { why: why.into(), class }.into())
}

pub async fn save_the_rest(mount: &Mount) -> Result<()> {
    say_if_slow(async { Ok(mount.finish().await.map_err(not_all_saved)?) }).await
}

fn not_all_saved(error: keel_mount::Error) -> Reworded {
    let why = format!(
        "not all is saved: {error}. `keel pending` lists the rest, which stays on this machine. `keel unmount` tries \
         again, and a new mount shows those files"
    );
    Reworded { why, class: class_of(&error) }
}

async fn say_if_slow(wait: impl Future<Output = Result<()>>) -> Result<()> {
    let mut wait = std::pin::pin!(wait);
    if let Ok(result) = tokio::time::timeout(SILENCE, &mut wait).await {
        return result;
    }
    note!("Waiting until Keel has every change. `keel pending` lists them.");
    wait.await
}
