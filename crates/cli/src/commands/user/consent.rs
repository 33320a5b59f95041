//! Asking before a command erases, empties, replaces or decrypts.
//!
//! A person at a terminal is asked. A script cannot answer, and its input may be meant for another program, so that is
//! never read. The script goes on if the step can be undone or was asked for by name, and otherwise needs `--yes`.

use std::collections::BTreeMap;
use std::io::{self, IsTerminal, Write};

use anyhow::Result;
use keel_client::{Error, Recency, printable};
use keel_proof::Key;

use super::address::Address;
use super::exit::{note, usage};
use super::show;
use super::user_ctx::{Stored, UserCtx};

#[derive(clap::Args, Clone, Copy)]
pub struct Consent {
    /// Go ahead without asking.
    #[arg(short, long)]
    pub yes: bool,
}

/// What a script that has not given `--yes` gets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Script {
    IsTold,
    IsRefused,
}

impl Consent {
    /// Says what is about to happen, and fails unless it may.
    pub fn ask(self, user_ctx: &UserCtx, what: &str, script: Script) -> Result<()> {
        if !self.yes && io::stdin().is_terminal() && io::stderr().is_terminal() {
            write!(io::stderr(), "keel: {}. Go ahead? [y/N] ", printable(what))?;
            let mut answer = String::new();
            io::stdin().read_line(&mut answer)?;
            let agrees = matches!(answer.trim().to_lowercase().as_str(), "y" | "yes");
            return if agrees { Ok(()) } else { usage("nothing was changed") };
        }
        if !self.yes && script == Script::IsRefused {
            return usage(format!("{what}. Nothing was changed; add --yes to go ahead"));
        }
        if !user_ctx.json {
            note!("keel: {what}");
        }
        Ok(())
    }

    /// Asks before these files of one project are replaced or deleted, if that cannot be undone. If it can, it asks only
    /// with `if_undoable`.
    pub async fn to_destroy(
        self,
        user_ctx: &UserCtx,
        files: &[&Stored],
        what: &str,
        if_undoable: Option<Script>,
    ) -> Result<()> {
        let Some(first) = files.iter().find(|file| !file.address.is_folder() || file.content.size > 0) else {
            return Ok(());
        };
        let (fate, script) = fate_of_old_versions(user_ctx, &first.key).await?;
        let script = if script == Script::IsRefused { Some(script) } else { if_undoable };
        let what = format!("{what}: {}; {fate}", amount_of(files.iter().copied()));
        script.map_or(Ok(()), |script| self.ask(user_ctx, &what, script))
    }

    /// Asks before files are saved where they were probably not meant to go. `sources` are those that are in Keel.
    pub async fn to_save(
        self,
        user_ctx: &UserCtx,
        sources: impl IntoIterator<Item = &Address>,
        to: &Address,
    ) -> Result<()> {
        if !to.is_plain() {
            let what = format!(
                "{to} has a part that is empty, . or .., which Keel does not resolve. This saves under that very name, \
                 and a download of its folder then leaves the file out"
            );
            self.ask(user_ctx, &what, Script::IsRefused)?;
        }
        let mut is_exposed = false;
        for from in BTreeMap::from_iter(sources.into_iter().map(|from| (&from.project, from))).into_values() {
            let (source, destination) =
                (user_ctx.remote(from).await?.project, user_ctx.key(to).await?.project);
            if user_ctx.user.require_stays_private(source, destination).is_err() {
                let what = format!(
                    "{} is private and {} is not, so this puts the files in the clear, where the operator of any server \
                     can read them",
                    from.project, to.project
                );
                self.ask(user_ctx, &what, Script::IsRefused)?;
                is_exposed = true;
            }
        }
        if is_exposed {
            user_ctx.user.consent_to_exposure();
        }
        Ok(())
    }
}

/// What becomes of a version that is deleted or replaced at this key: in words, and for a script.
async fn fate_of_old_versions(user_ctx: &UserCtx, key: &Key) -> Result<(String, Script)> {
    const DAY: u64 = 24 * 3600;
    let settings = user_ctx.user.ledger_at(key, Recency::Fresh).await?.settings;
    Ok(match (settings.keep_versions, settings.keep_seconds) {
        (Some(0), _) | (_, Some(0)) => {
            ("the project keeps no old versions, so that cannot be undone".into(), Script::IsRefused)
        }
        (_, Some(seconds)) => (
            format!("`keel restore` can undo that for {}", show::age(seconds)),
            if seconds < DAY { Script::IsRefused } else { Script::IsTold },
        ),
        (_, None) => ("`keel restore` can undo that".into(), Script::IsTold),
    })
}

/// The files in a folder, if their project would not keep them once they are replaced. Otherwise it is not listed.
pub async fn irreplaceable_in(user_ctx: &UserCtx, folder: &Address) -> Result<Vec<Stored>> {
    if fate_of_old_versions(user_ctx, &user_ctx.key(folder).await?).await?.1 == Script::IsTold {
        return Ok(Vec::new());
    }
    match user_ctx.files_in(folder).await {
        Err(error) if matches!(error.downcast_ref(), Some(Error::NotFound(_))) => Ok(Vec::new()),
        files => files,
    }
}

/// How many of these are files, and their size. A folder's marker does not count.
fn amount_of<'a>(files: impl Iterator<Item = &'a Stored>) -> String {
    let sizes = Vec::from_iter(files.filter(|file| !file.address.is_folder()).map(|file| file.content.size));
    show::amount(sizes.len() as u64, "file", sizes.iter().copied().fold(0, u64::saturating_add))
}
