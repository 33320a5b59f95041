//! Asking before a command erases, empties, replaces or decrypts.
//!
//! A person at a terminal is asked. A script cannot answer, and its input may be meant for another program, so that is
//! never read. The script goes on if the step can be undone or was asked for by name, and otherwise needs `--yes`.

use std::collections::BTreeMap;
use std::io::{self, IsTerminal, Write};

use anyhow::Result;
use keel::plan::{self, Intent, Loss, Need, Plan};
use keel::{Retention, SharedName, printable};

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

/// A plan that has been asked about.
pub struct Agreed(Plan);

impl Consent {
    /// Says what is about to happen, and fails unless it may.
    pub fn ask(self, user_ctx: &UserCtx, what: &str, script: Script) -> Result<()> {
        self.ask_plainly(user_ctx.json, what, script)
    }

    /// As [`Self::ask`], for a command that has no profile yet.
    pub fn ask_plainly(self, is_json: bool, what: &str, script: Script) -> Result<()> {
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
        if !is_json {
            note!("keel: {what}");
        }
        Ok(())
    }

    /// Asks about each thing that the library says a change needs.
    pub fn to_all(self, user_ctx: &UserCtx, needs: impl IntoIterator<Item = Need>) -> Result<()> {
        for need in needs {
            let script = if need.is_required() { Script::IsRefused } else { Script::IsTold };
            self.ask(user_ctx, &in_words(&need), script)?;
        }
        Ok(())
    }

    pub async fn to_run(self, user_ctx: &UserCtx, plan: Plan) -> Result<Agreed> {
        self.to_all(user_ctx, plan.needs().await?)?;
        Ok(Agreed(plan))
    }

    /// Asks before these files of one project are replaced or deleted, if that needs it.
    pub async fn to_destroy(
        self,
        user_ctx: &UserCtx,
        files: &[&Stored],
        what: String,
        intent: Intent,
    ) -> Result<()> {
        let Some(first) = files.first() else { return Ok(()) };
        let sizes = Vec::from_iter(files.iter().map(|file| (&*file.address.path, file.content.size)));
        let need = user_ctx.present(&first.address).await?.need_to_lose(&sizes, what, intent).await?;
        self.to_all(user_ctx, need)
    }

    /// Asks before files are saved where they were probably not meant to go. `sources` are those that are in Keel.
    pub async fn to_save(
        self,
        user_ctx: &UserCtx,
        sources: impl IntoIterator<Item = &Address>,
        to: &Address,
    ) -> Result<()> {
        let mut projects = Vec::new();
        for from in BTreeMap::from_iter(sources.into_iter().map(|from| (&from.project, from))).into_values() {
            projects.push(user_ctx.project_of(from).await?);
        }
        let needs = user_ctx.project_to_save(to).await?.needs_to_save(&to.path, &projects);
        let is_exposed = needs.iter().any(|need| matches!(need, Need::Exposure { .. }));
        self.to_all(user_ctx, needs)?;
        if is_exposed {
            user_ctx.user.consent_to_exposure();
        }
        Ok(())
    }
}

impl Agreed {
    pub fn plan(&self) -> &Plan {
        &self.0
    }

    pub async fn run(self, count_one: impl Fn()) -> keel::Result<plan::Report> {
        self.0.run(plan::Consent::Given, count_one).await
    }
}

fn in_words(need: &Need) -> String {
    match need {
        Need::OddPath(to) => format!(
            "{to} has a part that is empty, . or .., which Keel does not resolve. This saves under that very name, \
             and a download of its folder then leaves the file out"
        ),
        Need::Exposure { from, to } => format!(
            "{from} is private and {to} is not, so this puts the files in the clear, where the operator of any server \
             can read them"
        ),
        Need::Loss(Loss { what, files, bytes, retention, .. }) => {
            format!("{what}: {}; {}", show::amount(*files, "file", *bytes), way_back(*retention))
        }
        Need::EndOfRights(shared) => format!(
            "this ends these rights for good, or they would open whatever next takes the name: {}",
            SharedName::list(shared)
        ),
        Need::NewReaders(shared) => format!("this shows the files to others: {}", SharedName::list(shared)),
        Need::RightsStay(shared) => format!("these rights stay with the name: {}", SharedName::list(shared)),
        Need::Merge(folder) => format!("{folder} exists, so this merges the two folders"),
        Need::Expiry { project, versions, bytes, is_exact } => format!(
            "these limits erase for good, from {project}: {}{}",
            if *is_exact { "" } else { "up to " },
            show::amount(*versions, "old version", *bytes)
        ),
        Need::Erasure { versions, bytes } => {
            format!("this erases for good: {}", show::amount(*versions, "version", *bytes))
        }
    }
}

fn way_back(retention: Retention) -> String {
    if retention.keeps_nothing() {
        return "the project keeps no old versions, so that cannot be undone".into();
    }
    let until = retention.seconds.map(|seconds| format!(" for {}", show::age(seconds)));
    format!("`keel restore` can undo that{}", until.unwrap_or_default())
}
