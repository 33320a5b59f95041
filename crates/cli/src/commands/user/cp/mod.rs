//! `keel cp`: works out which file goes where, and then copies them all.

mod download;
mod plan;
mod upload;

use anyhow::{Context, Result};
use keel_proof::{Condition, VersionNumber};

use super::address::Place;
use super::batch::Batch;
use super::cat::{Bytes, write_out};
use super::exit::usage;
use super::folder::{Excludes, Expect, State};
use super::show::Line;
use super::user_ctx::UserCtx;
use plan::{Copy, Plan, is_stream};

pub use download::{download, local_line};
pub use upload::{Source, save, upload};

/// A finished copy, with what each side held at that moment.
pub struct Copied {
    pub line: Line,
    pub source: State,
    pub destination: State,
}

/// Copy files into Keel, out of it, or within it.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel cp notes.txt keel://demo/                      save, under the same name
  keel cp keel://demo/notes.txt .                     read back, verified
  keel cp --if-version 3 notes.txt keel://demo/       only if nobody has saved since version 3
  keel cp -r results keel://demo/run-7                all that is in results, in parallel
  tar c results | keel cp - keel://demo/results.tar")]
pub struct Args {
    /// Local paths, keel://project/path, or - for standard input.
    #[arg(required = true, value_name = "SOURCE")]
    sources: Vec<Place>,
    /// A local path, keel://project/path, or - for standard output. An address that ends in / is a folder.
    destination: Place,
    /// Copy what is in the source folders, and below them, with its permissions, times and links.
    #[arg(short, short_alias = 'R', long)]
    recursive: bool,
    #[command(flatten)]
    excludes: Excludes,
    /// Read this version, rather than the latest.
    #[arg(long, value_name = "N", conflicts_with = "recursive")]
    version: Option<u64>,
    /// Save only if the latest version is this one. 0 is a file that never existed.
    #[arg(long, value_name = "N", conflicts_with_all = ["recursive", "if_absent"])]
    if_version: Option<u64>,
    /// Save only if there is no such file.
    #[arg(long)]
    if_absent: bool,
}

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    args.check()?;
    if args.writes_out() {
        for source in &args.sources {
            let Place::Keel(address) = source else { unreachable!("one side is in Keel") };
            write_out(user_ctx, address, args.version, Bytes::ALL).await?;
        }
        return Ok(());
    }
    let Plan { copies, mut local_folders, failures } = Plan::make(user_ctx, args).await?;
    let mut batch = Batch::new(user_ctx);
    failures.into_iter().for_each(|error| batch.add(Err(error)));
    local_folders.retain(|(path, attributes)| {
        let prepared = path.prepare_folder(*attributes).with_context(|| format!("cannot create {path}"));
        prepared.map_err(|error| batch.add_error(error)).is_ok()
    });
    batch.run(copies.into_iter().map(|copy| (copy.size(), run_one(user_ctx, copy))).collect()).await;
    for (path, attributes) in local_folders.iter().rev().filter(|(_, attributes)| attributes.mode.is_some()) {
        let finished = path.finish_folder(*attributes).with_context(|| format!("cannot change {path}"));
        batch.add(finished.map(|_| local_line("made", path, attributes.kind)));
    }
    batch.summarize("copied")?;
    batch.finish()
}

async fn run_one(user_ctx: &UserCtx, copy: Copy) -> Result<Line> {
    match copy {
        Copy::Upload(source, to, condition) => {
            save(user_ctx, &source, &to, condition).await.with_context(|| to.to_string())
        }
        Copy::Download(file, path) => Ok(download(user_ctx, &file, path, Expect::Anything).await?.line),
        Copy::Stream(file, path) => download::to_stream(user_ctx, &file, &path).await,
    }
}

impl Args {
    fn check(&self) -> Result<()> {
        let from_keel = self.sources.iter().all(|source| matches!(source, Place::Keel(_)));
        let to_keel = matches!(self.destination, Place::Keel(_));
        let standard = self.sources.contains(&Place::Standard) || self.writes_out();
        if !from_keel && !to_keel {
            usage("one side must be a keel://project/path")
        } else if self.version.is_some() && !from_keel {
            usage("--version picks what to read from Keel; to guard a save, use --if-version")
        } else if self.condition() != Condition::Always && !to_keel {
            usage("--if-version and --if-absent guard a save; to read an old version, use --version")
        } else if self.recursive && standard {
            usage("-r copies folders, and - is not one")
        } else {
            self.excludes.check(self.recursive)
        }
    }

    /// Whether the bytes go to standard output, where any message of ours would corrupt them.
    fn writes_out(&self) -> bool {
        match &self.destination {
            Place::Local(path) if is_stream(path) => {
                let [named, out] = [rustix::fs::stat(path), rustix::fs::fstat(std::io::stdout())]
                    .map(|file| file.map(|file| (file.st_dev, file.st_ino)));
                named.is_ok() && named == out
            }
            place => *place == Place::Standard,
        }
    }

    fn condition(&self) -> Condition {
        match self.if_version {
            Some(number) => Condition::Version(VersionNumber(number)),
            None if self.if_absent => Condition::Absent,
            None => Condition::Always,
        }
    }
}
