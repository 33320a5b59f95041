//! `keel cp`: works out which file goes where, and then copies them all.

mod labels;
mod plan;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result};
use keel::exact::Cause as Error;
use keel::plan::Intent;
use keel::{Kind, Timestamp};
use keel_proof::{Condition, VersionNumber};
use keel_sync::{
    Copier, Done, Entry, Holding, LinkRule, LocalChange, Outdated, Source, Stamp, Stored, Transfer,
    Unstorable, Waits, keel_cause,
};

use super::address::{Address, Place, When};
use super::batch::Batch;
use super::cat::{Bytes, require_a_file, write_out};
use super::consent::Consent;
use super::exit::usage;
use super::folder::{Picking, line, tell_findings, teller_of_steps};
use super::progress::Progress;
use super::user_ctx::UserCtx;
use labels::Labels;
use plan::{Copy, Plan, is_stream};

/// Copy files into Keel, out of it, or within it.
#[derive(clap::Args, Clone)]
#[command(after_help = "Examples:
  keel cp notes.txt keel://demo/                      save, under the same name
  keel cp keel://demo/notes.txt .                     read back, verified
  keel cp --if-version 3 notes.txt keel://demo/       only if nobody has saved since version 3
  keel cp -r results keel://demo/run-7                all that is in results, in parallel
  keel cp --metadata sample=S12 reads.fq keel://demo/ with a label, which `keel stat --json` and S3 show
  tar c results | keel cp - keel://demo/results.tar   if tar fails, what it had written is saved all the same")]
pub struct Args {
    /// Local paths, keel://project/path, or - for standard input.
    #[arg(required = true, value_name = "SOURCE")]
    sources: Vec<Place>,
    /// A local path, keel://project/path, or - for standard output. An address that ends in / is a folder.
    destination: Place,
    /// Copy what is in the source folders, and below them, with its permissions, times and links.
    #[arg(short, short_alias = 'R', long)]
    recursive: bool,
    /// Go on past a file that cannot be copied, and save each as soon as it can be. A marker may then arrive without its output.
    #[arg(short, long, requires = "recursive")]
    keep_going: bool,
    #[command(flatten)]
    picking: Picking,
    /// Make the links that other users saved, even those that lead out of the folder.
    #[arg(long)]
    trust_links: bool,
    #[command(flatten)]
    labels: Labels,
    /// Read this version, rather than the latest.
    #[arg(long, value_name = "N", conflicts_with = "recursive")]
    version: Option<u64>,
    #[command(flatten)]
    when: When,
    /// Save only if the latest version is this one. 0 is a file that never existed.
    #[arg(long, value_name = "N", conflicts_with_all = ["recursive", "if_absent"])]
    if_version: Option<u64>,
    /// Save only if there is no such file.
    #[arg(long)]
    if_absent: bool,
    #[command(flatten)]
    consent: Consent,
}

impl Args {
    pub fn saves(&self) -> bool {
        matches!(self.destination, Place::Keel(_))
    }
}

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    args.check()?;
    let mut args = args.clone();
    args.when.put_into(args.sources.iter_mut().filter_map(Place::in_keel))?;
    if args.writes_out() {
        return write_out(user_ctx, args.sources_in_keel(), args.version, Bytes::ALL).await;
    }
    // Standard input cannot be copied into a folder, so a wrong guess only changes how it fails.
    let may_guess = args.can_start_again() || args.sources == [Place::Standard];
    let mut look = if may_guess { Look::Nearby } else { Look::Fresh };
    let mut batch = Batch::new(user_ctx);
    let mut tries = Tries { began: keel_net::now().into(), outdated: 0, saved: BTreeMap::new() };
    loop {
        match copy(user_ctx, &args, look, &mut batch, &mut tries).await? {
            Ended::ByAWrongGuess => look = Look::Fresh,
            Ended::Outdated if tries.outdated < Outdated::TRIES => {}
            Ended::Outdated | Ended::ForGood => break,
        }
        batch.forget_failures();
    }
    batch.summarize("copied");
    batch.finish()
}

/// How a copy finds out what is at its destination.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Look {
    /// It takes the nearest server's word that there is no such folder. If there is one, the ring refuses.
    Nearby,
    Fresh,
}

enum Ended {
    ForGood,
    ByAWrongGuess,
    Outdated,
}

/// What the tries at one copy share.
struct Tries {
    began: Timestamp,
    /// How many have met a file that was [`Outdated`].
    outdated: usize,
    /// The paths that have been saved, each with its source's stamp.
    saved: BTreeMap<String, Option<Stamp>>,
}

async fn copy(
    user_ctx: &UserCtx,
    args: &Args,
    look: Look,
    batch: &mut Batch<'_>,
    tries: &mut Tries,
) -> Result<Ended> {
    let (labels, links) = (args.labels.to_metadata()?, LinkRule::new(args.trust_links));
    let Plan { mut copies, mut local_folders, failures, excluded, outward_links } =
        Plan::make(user_ctx, args, look, tries.began).await?;
    let user = &user_ctx.user.clone().keeping_pairs(Plan::paths_of(&copies));
    let is_saved = |copy: &Copy, to: &Address| {
        // A database goes again with all its logs, since any of them may have changed.
        tries.saved.get(&to.path).is_some_and(|stamp| to.is_folder() || *stamp == copy.stamp())
            && !matches!(copy, Copy::Upload(source, _, Condition::Always) if source.is_part_of_database())
    };
    copies.retain(|copy| copy.in_keel().is_none_or(|to| !is_saved(copy, to)));
    let mut stamps = BTreeMap::from_iter(
        copies.iter().filter_map(|copy| Some((copy.in_keel()?.path.clone(), copy.stamp()))),
    );
    let mut is_taken_for_new = false;
    if let (Place::Keel(to), true, Condition::Always) =
        (&args.destination, args.recursive && !args.consent.yes, args.condition())
    {
        is_taken_for_new = look == Look::Nearby && seems_new(user_ctx, to).await?;
        if is_taken_for_new {
            copies.iter_mut().for_each(Copy::replace_nothing);
        } else {
            match ask_before_replacing(user_ctx, args.consent, to, &mut copies).await {
                // Whoever may only add can replace nothing but her own recent files, and the folders may be others'.
                Err(error) if matches!(keel_cause(&error), Some(Error::Denied)) => {
                    let folders = copies.iter_mut().filter(|it| it.in_keel().is_some_and(Address::is_folder));
                    folders.for_each(Copy::replace_nothing);
                }
                asked => asked?,
            }
        }
    }
    tell_findings(user_ctx, &args.picking.excludes()?, &excluded, &outward_links, true);
    let holds_back = |error: &anyhow::Error| error.downcast_ref().is_none_or(Unstorable::holds_others_back);
    let is_held = args.holding() != Holding::None && failures.iter().any(holds_back);
    failures.into_iter().for_each(|error| batch.add(Err(error)));
    if is_held && !copies.is_empty() {
        batch.add_undone(copies.len());
        batch.add_error(Waits.into());
        return Ok(Ended::ForGood);
    }
    local_folders.retain(|(path, attributes)| {
        let prepared = path.prepare_folder(*attributes).with_context(|| format!("cannot create {path}"));
        prepared.map_err(|error| batch.add_error(error)).is_ok()
    });
    let files =
        copies.iter().filter_map(|copy| if let Copy::Download(_, path) = copy { Some(path) } else { None });
    let written = files.chain(local_folders.iter().map(|(path, _)| path));
    let parents = BTreeSet::from_iter(written.filter_map(|path| Some(path.to_path().parent()?.to_owned())));
    let mut transfers = Vec::new();
    for copy in copies {
        match copy {
            Copy::Upload(source, to, condition) => transfers.push(Transfer::Upload(source, to, condition)),
            Copy::Download(file, path) => transfers.push(Transfer::Download(file, path)),
            Copy::Stream(file, path) => {
                batch.add(to_stream(user_ctx, file, &path).await.map(|it| line(user_ctx, it)))
            }
        }
    }
    let progress = Progress::of(transfers.iter().map(Transfer::size));
    let on_steps = &teller_of_steps(user_ctx);
    let is_left_out = &|path: &str| !args.recursive || excluded.names.iter().any(|name| path.ends_with(name));
    let copier = Copier {
        user,
        labels: &labels,
        links: &links,
        is_left_out,
        on_job: &|| progress.count_one(),
        on_steps,
    };
    let take = |done: Result<Done>| {
        if let Ok(Done::Saved(to, _)) = &done {
            tries.saved.extend(stamps.remove_entry(&to.path));
        }
        match done {
            Ok(done) => batch.add_done(done.is_of_folder(), || line(user_ctx, done)),
            Err(error) => batch.add(Err(error)),
        }
    };
    let undone = progress.shown_during(user_ctx, copier.copy(transfers, args.holding(), take)).await;
    batch.add_undone(undone);
    for (path, attributes) in local_folders.iter().rev().filter(|(_, attributes)| attributes.mode.is_some()) {
        let finished = path.finish_folder(*attributes).with_context(|| format!("cannot change {path}"));
        batch.add(
            finished.map(|_| line(user_ctx, Done::Local(LocalChange::Made, path.clone(), Kind::Folder))),
        );
    }
    for folder in parents {
        let synced =
            keel_sync::sync_folder(&folder).with_context(|| format!("cannot write {}", folder.display()));
        synced.unwrap_or_else(|error| batch.add_error(error));
    }
    let shows_a_folder = |error: &anyhow::Error| match (keel_cause(error), &args.destination) {
        (Some(Error::Conflict { .. }), _) => is_taken_for_new,
        (Some(Error::InTheWay { obstacle, .. }), Place::Keel(to)) => {
            !args.recursive && !to.is_folder() && args.if_version.is_none() && *obstacle == to.join("").path
        }
        _ => false,
    };
    if look == Look::Nearby && batch.errors().any(shows_a_folder) && args.can_start_again() {
        return Ok(Ended::ByAWrongGuess);
    }
    if batch.errors().any(anyhow::Error::is::<Outdated>) && args.can_start_again() {
        tries.outdated += 1;
        return Ok(Ended::Outdated);
    }
    Ok(Ended::ForGood)
}

/// Whether the nearest server has no such folder. There is then nothing to ask about, as long as nothing is replaced.
async fn seems_new(user_ctx: &UserCtx, folder: &Address) -> Result<bool> {
    let found = user_ctx.project_to_save(folder).await?.nearby().stat(&folder.join("").path).await;
    Ok(found.is_err_and(|error| error.kind() == keel::ErrorKind::NotFound))
}

/// A file that has its new bytes already does not count, so a copy that was cut short can be run again. After a
/// question, the copies replace only the versions that it was about.
async fn ask_before_replacing(
    user_ctx: &UserCtx,
    consent: Consent,
    to: &Address,
    copies: &mut [Copy],
) -> Result<()> {
    let project = user_ctx.project_to_save(to).await?;
    let mut files = BTreeMap::new();
    for entry in project.irreplaceable_in(&to.path).await? {
        let file = entry.version.and_then(|it| Stored::of(to.with_path(&entry.path), project.id(), it));
        files.extend(file.map(|file| (entry.path, file)));
    }
    let mut replaced = Vec::new();
    for copy in &*copies {
        let Copy::Upload(source, to, _) = copy else { continue };
        let Some(old) = files.get(&to.address.path) else { continue };
        let new = match source {
            Source::Local(local) => Entry::Local(local.clone()),
            Source::Keel(file) => Entry::Keel(file.clone()),
            // The user has named any other.
            _ => continue,
        };
        if new.shared_content(&Entry::Keel(old.clone()), &user_ctx.user).await?.is_none() {
            replaced.push(old);
        }
    }
    if replaced.is_empty() {
        return Ok(());
    }
    for copy in copies {
        if let Some(to) = copy.in_keel().filter(|to| !to.is_folder()) {
            let seen = files.get(&to.path).map_or(Condition::Absent, |old| Condition::Version(old.number));
            copy.only_if(seen);
        }
    }
    consent.to_destroy(user_ctx, &replaced, format!("this replaces files in {to}"), Intent::Usual).await
}

/// Writes to a device or a pipe that the user named.
async fn to_stream(user_ctx: &UserCtx, file: Stored, path: &Path) -> Result<Done> {
    require_a_file(file.attributes().kind, &file.address)?;
    let stream = tokio::fs::File::options().write(true).truncate(true).open(path).await;
    let stream = stream.with_context(|| format!("cannot write {}", path.display()))?;
    let written = user_ctx.user.download(&file.key, file.content, 0..u64::MAX, stream).await;
    written.with_context(|| file.address.to_string())?;
    Ok(Done::Wrote { from: file.address, number: file.number, size: file.content.size, path: path.into() })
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
        } else if !self.labels.is_empty() && !to_keel {
            usage("--metadata and --content-type label what is saved in Keel")
        } else {
            self.picking.check(self.recursive, !from_keel)
        }
    }

    fn holding(&self) -> Holding {
        match (self.recursive && !self.keep_going, self.if_absent) {
            (false, _) => Holding::None,
            (true, true) => Holding::Absent,
            (true, false) => Holding::All,
        }
    }

    /// A stream cannot be read twice: a second try would save an empty file.
    fn can_start_again(&self) -> bool {
        self.sources.iter().all(|source| match source {
            Place::Local(path) => path.is_file() || path.is_dir(),
            Place::Keel(_) => true,
            Place::Standard => false,
        })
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

    fn sources_in_keel(&self) -> impl Iterator<Item = &Address> {
        self.sources.iter().filter_map(|from| if let Place::Keel(from) = from { Some(from) } else { None })
    }

    fn condition(&self) -> Condition {
        match self.if_version {
            Some(number) => Condition::Version(VersionNumber(number)),
            None if self.if_absent => Condition::Absent,
            None => Condition::Always,
        }
    }
}
