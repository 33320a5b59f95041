//! Turns the arguments of `cp` into one copy for each file.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use keel_client::Error;
use keel_proof::Condition;

use super::{Args, Source};
use crate::commands::user::address::{Address, Place};
use crate::commands::user::exit::usage;
use crate::commands::user::folder::{
    Attributes, DownloadedLinks, Entry, Kind, Listing, LocalPath, require_slash_on_link,
};
use crate::commands::user::show::printable;
use crate::commands::user::user_ctx::{Stored, UserCtx};

/// The folders in which the system keeps links to a process's own streams.
const STREAM_FOLDERS: [&str; 3] = ["/dev", "/dev/fd", "/proc/self/fd"];

#[derive(Default)]
pub struct Plan {
    pub copies: Vec<Copy>,
    /// The local folders to create, each before the folders that it contains.
    pub local_folders: Vec<(LocalPath, Attributes)>,
    /// Why some files cannot be copied. All the other files still are.
    pub failures: Vec<anyhow::Error>,
}

pub enum Copy {
    Upload(Source, Address, Condition),
    Download(Stored, LocalPath),
    Stream(Stored, PathBuf),
}

/// What to copy, keyed by the name that each item gets if the destination is a folder.
#[derive(Default)]
struct Sources {
    files: BTreeMap<String, Source>,
    folders: BTreeMap<String, Entry>,
    failures: Vec<anyhow::Error>,
}

impl Copy {
    pub fn size(&self) -> u64 {
        match self {
            Self::Upload(source, ..) => source.size(),
            Self::Download(file, _) | Self::Stream(file, _) => file.content.size,
        }
    }

    /// As with the system's `cp`, a file that is replaced keeps its permissions, so a private file stays private.
    fn keep_local_mode(&mut self) {
        if let Self::Download(file, path) = self
            && file.attributes().kind == Kind::File
            && path.to_path().symlink_metadata().is_ok_and(|old| old.is_file())
        {
            Attributes::remove_mode(&mut file.metadata);
        }
    }
}

impl Plan {
    pub async fn make(user_ctx: &UserCtx, args: &Args) -> Result<Self> {
        let mut sources = Sources::default();
        for source in &args.sources {
            sources.gather(user_ctx, args, source).await?;
        }
        let from_folder = !sources.folders.is_empty();
        let to_folder = names_a_folder(&args.destination)? || from_folder;
        let links = DownloadedLinks::of(&user_ctx.profile);
        if args.sources.len() > 1 && !to_folder {
            return usage("with several sources, the destination is a folder: end it with /");
        }
        if to_folder && args.sources.contains(&Place::Standard) {
            return usage("standard input has no name, so the destination must give one");
        }
        let mut plan = Self { failures: std::mem::take(&mut sources.failures), ..Self::default() };
        match &args.destination {
            Place::Keel(to) => {
                // Look the project up once here, so that a thousand copies do not all do it at once.
                user_ctx.key_to_save(to).await?;
                plan.add_markers(sources.folders, to, args.condition());
                for (name, source) in sources.files {
                    let to = if to_folder { to.join(&name) } else { to.clone() };
                    plan.copies.push(Copy::Upload(source, to, args.condition()));
                }
            }
            Place::Local(top) if to_folder => plan.add_downloads(sources, &links.open(top)?),
            Place::Local(path) => {
                // A link at the name of one file is replaced, and not followed.
                let folder = links.open(path.parent().unwrap_or(path))?;
                let name =
                    path.file_name().with_context(|| format!("{} names no file", LocalPath::top(path)))?;
                for file in sources.files.into_values().map(in_keel) {
                    plan.copies.push(match is_stream(path) {
                        true => Copy::Stream(file, path.clone()),
                        false => Copy::Download(file, folder.join(name)),
                    });
                }
            }
            Place::Standard => unreachable!("standard output needs no plan"),
        }
        if !args.recursive {
            plan.copies.iter_mut().for_each(Copy::keep_local_mode);
        }
        Ok(plan)
    }

    /// Adds the saves of the folders' markers. If the top folder already exists, it keeps its attributes.
    fn add_markers(&mut self, folders: BTreeMap<String, Entry>, top: &Address, condition: Condition) {
        for (name, folder) in folders {
            let (to, condition) =
                (top.join(&name), if name.is_empty() { Condition::Absent } else { condition });
            if let Some(source) = Source::of_entry(folder) {
                self.copies.push(Copy::Upload(source, to, condition));
            }
        }
    }

    /// Adds the downloads. If the top folder already exists, it keeps its attributes, since it may be the user's
    /// home.
    fn add_downloads(&mut self, mut sources: Sources, top: &LocalPath) {
        if top.to_path().exists() || sources.folders.is_empty() {
            sources.folders.insert(String::new(), Entry::Implied);
        }
        for (name, folder) in sources.folders {
            match top.below(&name, Kind::Folder) {
                Ok(path) => self.local_folders.push((path, folder.attributes())),
                Err(error) => {
                    self.failures.extend(folder.stored().map(|file| error.context(file.address.to_string())))
                }
            }
        }
        for (name, source) in sources.files {
            let file = in_keel(source);
            match top.below(&name, Kind::File) {
                Ok(path) => self.copies.push(Copy::Download(file, path)),
                Err(error) => self.failures.push(error.context(file.address.to_string())),
            }
        }
    }
}

impl Sources {
    async fn gather(&mut self, user_ctx: &UserCtx, args: &Args, source: &Place) -> Result<()> {
        match (source, &args.destination) {
            (Place::Standard, _) => self.add_file(String::new(), Source::Standard),
            (Place::Keel(folder), _) if args.recursive => {
                let mut listing = Listing::of_keel(user_ctx, folder, &args.excludes).await?;
                if matches!(args.destination, Place::Local(_)) {
                    self.failures.extend(listing.fit_to_disk());
                }
                self.add_folder(listing)
            }
            (Place::Keel(folder), _) if folder.is_folder() => usage(format!("{folder} is a folder; use -r")),
            (Place::Keel(address), _) => {
                let file = user_ctx.find(address, args.version).await?.0;
                self.add_file(address.file_name().into(), Source::Keel(file))
            }
            (Place::Local(path), Place::Keel(to)) if path.is_dir() && args.recursive => {
                let top = DownloadedLinks::of(&user_ctx.profile).open(path)?;
                self.add_folder(Listing::of_local(&top, to, &args.excludes)?)
            }
            (Place::Local(path), _) if path.is_dir() => {
                usage(format!("{} is a folder; use -r", LocalPath::top(path)))
            }
            (Place::Local(path), _) => {
                DownloadedLinks::of(&user_ctx.profile).check(path)?;
                let (source, name) = (typed(path)?, path.file_name().unwrap_or_default());
                let keeps_name = args.sources.len() > 1 || names_a_folder(&args.destination)?;
                if keeps_name && name.to_str().is_none() {
                    self.failures
                        .push(anyhow!("{} cannot be stored: its name is not UTF-8", LocalPath::top(path)));
                    return Ok(());
                }
                self.add_file(name.to_string_lossy().into(), source)
            }
        }
    }

    fn add_folder(&mut self, listing: Listing) -> Result<()> {
        self.failures.extend(listing.unstorable.into_iter().map(anyhow::Error::new));
        self.folders.entry(String::new()).or_insert(Entry::Implied);
        for (name, entry) in listing.entries {
            if entry.is_folder() {
                self.folders.insert(name, entry);
            } else if let Some(source) = Source::of_entry(entry) {
                self.add_file(name, source)?;
            }
        }
        Ok(())
    }

    fn add_file(&mut self, name: String, source: Source) -> Result<()> {
        if self.files.contains_key(&name) {
            return usage(format!("two sources would both be copied to {}", printable(&name)));
        }
        self.files.insert(name, source);
        Ok(())
    }
}

fn in_keel(source: Source) -> Stored {
    let Source::Keel(file) = source else { unreachable!("one side is in Keel") };
    file
}

/// Whether the destination is a folder.
fn names_a_folder(destination: &Place) -> Result<bool> {
    match destination {
        Place::Keel(address) => Ok(address.is_folder()),
        Place::Local(path) if path.as_os_str().as_bytes().ends_with(b"/") => Ok(true),
        Place::Local(path) => require_slash_on_link(path).map(|()| path.is_dir()),
        Place::Standard => Ok(false),
    }
}

/// Whether the user named a device or a pipe, which is to be written to rather than replaced.
pub(super) fn is_stream(path: &Path) -> bool {
    let is_the_systems = path.parent().is_some_and(|folder| STREAM_FOLDERS.map(Path::new).contains(&folder));
    path.symlink_metadata().is_ok_and(|file| if file.is_symlink() { is_the_systems } else { !file.is_file() })
}

fn typed(path: &Path) -> Result<Source> {
    match fs::metadata(path) {
        Ok(file) => Ok(Source::Typed { path: path.into(), size: file.is_file().then_some(file.len()) }),
        Err(error) if error.kind() == ErrorKind::NotFound => {
            Err(Error::NotFound(format!("{}: there is no such local file", LocalPath::top(path))).into())
        }
        Err(error) => Err(error).with_context(|| format!("cannot read {}", LocalPath::top(path))),
    }
}
