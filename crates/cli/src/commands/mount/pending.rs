//! `keel pending`

use anyhow::Result;
use keel_mount::{Journal, Unsaved};
use serde_json::json;

use super::Journals;
use crate::commands::user::Options;
use crate::commands::user::address::Address;
use crate::commands::user::exit::note;
use crate::commands::user::show::{self, Line, printable};

/// List the changes in your mounts that Keel does not have yet, and those that met a conflict.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  keel pending")]
pub struct Args {
    #[command(flatten)]
    journals: Journals,
}

pub fn run(args: &Args, options: &Options) -> Result<()> {
    for journal in Journal::all(&args.journals.place()?)? {
        let (unsaved, folder) = (journal.unsaved()?, journal.about.mounted_at().to_string_lossy());
        let changes = unsaved.iter().map(|Unsaved { path, size, trouble }| {
            let address = Address { project: journal.about.project.clone(), path: path.clone() };
            let (action, amount) = size.map_or(("remove", String::new()), |size| ("save", show::size(size)));
            let why = trouble.as_ref().map(|why| format!("  ({})", printable(why))).unwrap_or_default();
            Line {
                text: format!("{action:<8} {amount:>9}  {address}{why}"),
                json: json!({ "mount": folder, "action": action, "url": address.url(), "size": size, "error": trouble }),
            }
        });
        let notices = journal.notices()?.into_iter().map(|notice| Line {
            text: format!("notice   {}", printable(&format!("keel://{}/{notice}", journal.about.project))),
            json: json!({ "mount": folder, "notice": notice.to_string() }),
        });
        show::print(changes.chain(notices), options.json)?;
        if !unsaved.is_empty() && !journal.is_in_use()? {
            note!(
                "The mount has stopped. `keel unmount {folder}` saves these, from {}.",
                journal.folder.display()
            );
        }
        journal.remove_if_finished()?;
    }
    Ok(())
}
