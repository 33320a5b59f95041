//! Outside commands, in which `keel` is a user of the lab's cluster.

use std::env;
use std::path::Path;

use anyhow::{Context, Result};
use keel_client::{HOME_VARIABLE, Profile};
use keel_proof::{SecretKey, SiteId};
use tokio::process::Command;

use crate::plan::Plan;
use crate::wan;

/// A `keel` that lies beside this program comes first on the command's path.
pub fn command(
    plan: &Plan,
    profile: &Path,
    user: &SecretKey,
    site: usize,
    words: &[String],
) -> Result<Command> {
    Profile::create(profile, &plan.directory.founding, user, SiteId(site as u16))?;
    let beside = env::current_exe()?.parent().map(Path::to_owned);
    let path = env::var_os("PATH").unwrap_or_default();
    let path = env::join_paths(beside.into_iter().chain(env::split_paths(&path)))?;

    let inside = wan::namespace(plan, site).map(|name| ["ip".into(), "netns".into(), "exec".into(), name]);
    let mut words = inside.iter().flatten().chain(words);
    let mut command = Command::new(words.next().context("no command was given")?);
    command.args(words).env(HOME_VARIABLE, profile).env("PATH", path).kill_on_drop(true);
    Ok(command)
}
