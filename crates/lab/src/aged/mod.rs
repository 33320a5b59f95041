//! `keel-lab aged`: a project with very many files and a past, built without any request, and a load for it.
//!
//! `files` says what such a project holds. `forge` builds it offline, and `load` makes the same with real saves, so that
//! the two can be compared. `lab/size.sh` puts them to use.

mod files;
mod forge;
mod load;
mod map;

use anyhow::Result;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Add the files to a stopped test cluster, and certify them with its members' keys.
    Forge(forge::Args),
    /// Save or read the files as the user of $KEEL_HOME, and check every answer.
    Load(load::Args),
}

pub fn command(command: &Command) -> Result<()> {
    match command {
        Command::Forge(args) => forge::command(args),
        Command::Load(args) => load::command(args),
    }
}
