//! `keel mount`, `keel unmount` and `keel pending`

mod pending;
mod serve;
mod unmount;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use keel::{Freshness, Keel, Project};
use keel_client::{Class, Profile};
use keel_mount::Message;

use super::user::Options;
use super::user::exit::{self, Reworded, note};

#[derive(clap::Subcommand)]
pub enum Command {
    Mount(serve::Args),
    Unmount(unmount::Args),
    Pending(pending::Args),
}

#[derive(clap::Args)]
struct Journals {
    /// Where mounts keep what Keel does not have yet [default: `mounts` in your profile].
    #[arg(long, value_name = "FOLDER", env = "KEEL_JOURNALS")]
    journals: Option<PathBuf>,
}

impl Journals {
    fn place(&self) -> Result<PathBuf> {
        let usual = || Profile::usual_place().map(|profile| profile.join("mounts"));
        Ok(std::path::absolute(self.journals.clone().map_or_else(usual, Ok)?)?)
    }
}

pub fn run(command: &Command, options: &Options) -> Result<ExitCode> {
    // Each 64 MiB of pending bytes is an open file.
    keel_server::raise_file_limit();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let result = runtime.block_on(async {
        match command {
            Command::Mount(args) => serve::run(args, options).await,
            Command::Unmount(args) => unmount::run(args, options).await.map(|()| ExitCode::SUCCESS),
            Command::Pending(args) => pending::run(args, options).map(|()| ExitCode::SUCCESS),
        }
    });
    // A thread may still be serving a folder that is in use.
    runtime.shutdown_background();
    Ok(result.unwrap_or_else(|error| exit::report(Err(error), options.json)))
}

async fn open_project(name: &str, options: &Options) -> keel::Result<Project> {
    let mut wanted = keel::Options::default();
    (wanted.site, wanted.timeout) = (options.site.clone(), options.timeout);
    wanted.freshness = match options.recency() {
        keel_client::Recency::Within(age) => Freshness::Within(age),
        keel_client::Recency::Newest => Freshness::Newest,
        keel_client::Recency::Fresh => Freshness::SinceOpen,
    };
    Keel::open_with(wanted).await?.project(name).await
}

/// A folder's absolute path without links. The folder of a mount that was killed cannot be examined.
fn real_path(folder: &Path) -> Result<PathBuf> {
    let without_slash = PathBuf::from_iter(folder.components());
    without_slash.canonicalize().with_context(|| format!("cannot find the folder {}", folder.display()))
}

fn not_started(error: keel_mount::Error) -> Reworded {
    Reworded { why: error.to_string(), class: class_of(&error) }
}

fn class_of(error: &keel_mount::Error) -> Class {
    match error {
        keel_mount::Error::Unavailable(_) => Class::Unavailable,
        error if error.is_denial() => Class::Denied,
        _ => Class::Local,
    }
}

fn say(message: Message) {
    match message {
        Message::Notice(notice) => note!("keel: {notice}"),
        Message::Failure { path, why } if path.is_empty() => note!("keel: {why}"),
        Message::Failure { path, why } => note!("keel: {path}: {why}"),
    }
}
