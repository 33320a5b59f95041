//! `keel pending`

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use keel_mount::{About, Journal, Notice, Rescued, Unsaved};
use serde_json::json;

use super::Journals;
use crate::commands::user::Options;
use crate::commands::user::address::Address;
use crate::commands::user::exit::{note, usage};
use crate::commands::user::show::{self, Line, printable};

/// List the changes in your mounts that Keel does not have yet, and those that met a conflict.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  keel pending")]
pub struct Args {
    /// Copy the pending files of stopped mounts into this new folder. That needs no server and no right.
    #[arg(long, value_name = "FOLDER")]
    copy_to: Option<PathBuf>,
    /// Let `fsync` succeed again in spite of the listed changes that lost their names or were dropped.
    #[arg(long, conflicts_with = "copy_to")]
    dismiss: bool,
    /// Let later changes be saved without the listed files, if Keel refuses those. They stay pending.
    #[arg(long, conflicts_with = "copy_to")]
    skip_refused: bool,
    #[command(flatten)]
    journals: Journals,
}

pub fn run(args: &Args, options: &Options) -> Result<()> {
    let journals = Journal::all(&args.journals.place()?)?;
    if let Some(folder) = &args.copy_to {
        return copy_to(folder, journals, options);
    }
    for journal in journals {
        // Before the notices, so that none is dismissed unseen.
        let failures = journal.failures()?;
        let (unsaved, folder) = (journal.unsaved()?, journal.about.mounted_at().to_string_lossy());
        let changes = unsaved.iter().map(|Unsaved { path, size, moves_to, trouble }| {
            let address = Address { project: journal.about.project.clone(), path: path.clone() };
            if let Some(path) = moves_to.clone() {
                let to = Address { project: address.project.clone(), path };
                return Line {
                    text: format!("{:<20}{address} -> {to}", "move"),
                    json: json!({ "mount": folder, "action": "move", "url": address.url(), "to": to.url(), "size": null, "error": null }),
                };
            }
            let (action, amount) = size.map_or(("remove", String::new()), |size| ("save", show::size(size)));
            let why = trouble.as_ref().map(|why| format!("  ({})", printable(why))).unwrap_or_default();
            Line {
                text: format!("{action:<8} {amount:>9}  {address}{why}"),
                json: json!({ "mount": folder, "action": action, "url": address.url(), "size": size, "error": trouble }),
            }
        });
        let notices = journal.notices()?.into_iter().map(|notice| {
            let About { project, top, .. } = &journal.about;
            // Every other notice begins with a path.
            let text = match notice {
                Notice::MaybeDropped => format!("keel://{project}/{top}: {notice}"),
                _ => format!("keel://{project}/{notice}"),
            };
            Line {
                text: format!("notice   {}", printable(&text)),
                json: json!({ "mount": folder, "notice": notice.to_string() }),
            }
        });
        show::print(changes.chain(notices), options.json)?;
        if args.dismiss {
            failures.dismiss()?;
        } else if !failures.is_empty() && journal.is_in_use()? {
            note!(
                "In {folder}, `fsync` fails in the folders above a change that lost its name or was dropped. Once you \
                 have dealt with each, run `keel pending --dismiss`."
            );
        }
        if args.skip_refused {
            journal.skip_refused()?;
        } else if let Some(path) = journal.obstacle()? {
            let address = Address { project: journal.about.project.clone(), path };
            note!(
                "In {folder}, later changes wait for {address}. If Keel refuses it, mend the cause or remove the file. \
                 `keel pending --skip-refused` saves them without it, even a job's marker or a source's removal."
            );
        }
        if !unsaved.is_empty() && !journal.is_in_use()? {
            note!(
                "The mount has stopped. `keel unmount {folder}` saves these, from {}. `keel pending --copy-to FOLDER` \
                 copies them out.",
                journal.folder.display()
            );
        }
        // `keel unmount` knows a killed mount by its journal.
        if !journal.is_in_use()? && !keel_mount::is_dead(journal.about.mounted_at())? {
            journal.remove_if_finished()?;
        }
    }
    Ok(())
}

fn copy_to(folder: &Path, journals: Vec<Journal>, options: &Options) -> Result<()> {
    let mut stopped = Vec::new();
    for journal in journals {
        if !journal.is_in_use()? && !journal.unsaved()?.is_empty() {
            stopped.push(journal);
        }
    }
    if stopped.is_empty() {
        return usage("no stopped mount has a pending change; `keel unmount` stops one that is running");
    }
    // The files may be a private project's.
    DirBuilder::new()
        .mode(0o700)
        .create(folder)
        .with_context(|| format!("cannot make {}", folder.display()))?;
    let copies =
        Journal::copy_to(&stopped, folder).with_context(|| format!("cannot copy to {}", folder.display()))?;
    for (journal, (rescued, left_out)) in stopped.into_iter().zip(copies) {
        let lines = rescued.into_iter().map(|Rescued { path, copy, missing }| {
            let (address, copy) =
                (Address { project: journal.about.project.clone(), path }, copy.to_string_lossy());
            let gaps = if missing.is_empty() {
                String::new()
            } else {
                format!("  (zeros for the unchanged bytes {missing:?})")
            };
            Line {
                text: format!("{address} -> {}{gaps}", printable(&copy)),
                json: json!({ "url": address.url(), "copy": copy, "missing": missing }),
            }
        });
        show::print(lines, options.json)?;
        left_out.into_iter().for_each(|what| note!("keel: {}", printable(&what)));
        note!("These are still pending. To give them up, remove {}.", journal.folder.display());
    }
    Ok(())
}
