//! Turns the arguments of `cp` into one copy for each file.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use keel::{Attributes, Kind, Timestamp, printable};
use keel_proof::Condition;
use keel_sync::{
    Entry, Excludes, Exclusions, Listing, LocalFolder, LocalPath, OutwardLink, Remote, Source, Stamp, Stored,
};

use super::{Args, Look};
use crate::commands::user::address::{Address, Place};
use crate::commands::user::exit::{absent, usage};
use crate::commands::user::folder::require_slash_on_link;
use crate::commands::user::pipes;
use crate::commands::user::user_ctx::UserCtx;

/// The folders in which the system keeps links to a process's own streams.
const STREAM_FOLDERS: [&str; 3] = ["/dev", "/dev/fd", "/proc/self/fd"];

#[derive(Default)]
pub struct Plan {
    pub copies: Vec<Copy>,
    /// The local folders to create, each before the folders that it contains.
    pub local_folders: Vec<(LocalPath, Attributes)>,
    /// Why some files cannot be copied. All the other files still are.
    pub failures: Vec<anyhow::Error>,
    pub excluded: Exclusions,
    pub outward_links: Vec<OutwardLink>,
}

pub enum Copy {
    Upload(Source, Remote, Condition),
    Download(Stored, LocalPath),
    Stream(Stored, PathBuf),
}

/// What to copy, keyed by the name that each item gets if the destination is a folder.
#[derive(Default)]
struct Sources {
    files: BTreeMap<String, Source>,
    folders: BTreeMap<String, Entry>,
    /// The files whose names are not UTF-8. One can be saved only if the destination names it.
    nameless: Vec<(PathBuf, Source)>,
    failures: Vec<anyhow::Error>,
    excluded: Exclusions,
    outward_links: Vec<OutwardLink>,
}

impl Copy {
    /// A copy onto itself only sets labels, so it must not undo a save that comes meanwhile.
    fn upload(source: Source, to: Remote, condition: Condition, args: &Args) -> Self {
        let condition = match (&source, condition) {
            (Source::Keel(file), Condition::Always)
                if file.address == to.address && args.version.is_none() =>
            {
                Condition::Version(file.number)
            }
            (_, asked) => asked,
        };
        Self::Upload(source, to, condition)
    }

    pub fn replace_nothing(&mut self) {
        self.only_if(Condition::Absent);
    }

    pub fn only_if(&mut self, seen: Condition) {
        if let Self::Upload(_, _, condition @ Condition::Always) = self {
            *condition = seen;
        }
    }

    pub fn in_keel(&self) -> Option<&Address> {
        if let Self::Upload(_, to, _) = self { Some(&to.address) } else { None }
    }

    /// The state of a file from a local folder, as it was listed.
    pub fn stamp(&self) -> Option<Stamp> {
        if let Self::Upload(Source::Local(file), ..) = self { Some(file.stamp) } else { None }
    }

    /// As with the system's `cp`, a file that is replaced keeps its permissions, so a private file stays private. A new
    /// one gets none that the umask forbids.
    fn limit_mode(&mut self, umask: u32) {
        let Self::Download(file, path) = self else { return };
        let attributes = file.attributes();
        if attributes.kind != Kind::File {
            return;
        }
        Attributes::remove_mode(&mut file.metadata);
        if !path.to_path().symlink_metadata().is_ok_and(|old| old.is_file()) {
            file.metadata.extend(
                Attributes { mode: attributes.mode.map(|mode| mode & !umask), ..attributes }.to_labels(),
            );
        }
    }
}

impl Plan {
    pub async fn make(user_ctx: &UserCtx, args: &Args, look: Look, began: Timestamp) -> Result<Self> {
        let (mut sources, excludes) = (Sources::default(), args.picking.excludes()?);
        let named = args.sources_in_keel().filter(|address| !args.recursive && !address.is_folder());
        let mut named =
            user_ctx.find_all(named, args.version).await.into_iter().map(|it| it.map(|(_, file)| file));
        for source in &args.sources {
            sources.gather(user_ctx, args, &excludes, source, &mut named, began).await?;
        }
        let is_both =
            |name: &&String| args.sources.len() > 1 && sources.folders.contains_key(&format!("{name}/"));
        if let (Some(name), Place::Keel(_)) = (sources.files.keys().find(is_both), &args.destination) {
            return usage(format!("a file and a folder would both be copied to {}", printable(name)));
        }
        let mut to_folder = names_a_folder(&args.destination)? || !sources.folders.is_empty();
        if let Place::Keel(to) = &args.destination {
            args.consent.to_save(user_ctx, args.sources_in_keel(), to).await?;
            // A condition on a version is about a file.
            if !to_folder && args.if_version.is_none() {
                let project = user_ctx.project_to_save(to).await?;
                to_folder = if look == Look::Nearby && args.sources.len() == 1 {
                    project.seems_only_a_folder(&to.path).await?
                } else {
                    project.is_only_a_folder(&to.path).await?
                };
            }
        }
        if args.sources.len() > 1 && !to_folder {
            return usage("with several sources, the destination is a folder: end it with /");
        }
        if to_folder && args.sources.contains(&Place::Standard) {
            return usage(
                "the destination is a folder, and standard input has no name; give the file's whole path",
            );
        }
        for (path, source) in std::mem::take(&mut sources.nameless) {
            match to_folder {
                true => sources
                    .failures
                    .push(anyhow!("{} cannot be stored: its name is not UTF-8", LocalPath::top(&path))),
                false => sources.add_file(String::new(), source)?,
            }
        }
        let mut plan = Self {
            failures: std::mem::take(&mut sources.failures),
            excluded: std::mem::take(&mut sources.excluded),
            outward_links: std::mem::take(&mut sources.outward_links),
            ..Self::default()
        };
        match &args.destination {
            Place::Keel(to) => {
                let to = user_ctx.remote_to_save(to).await?;
                plan.add_markers(sources.folders, &to, args);
                for (name, source) in sources.files {
                    let to = if to_folder { to.join(&name) } else { to.clone() };
                    plan.copies.push(Copy::upload(source, to, args.condition(), args));
                }
            }
            Place::Local(top) if to_folder => plan.add_downloads(sources, &LocalPath::anchored(top)?),
            Place::Local(path) => {
                // A link at the name of one file is replaced, and not followed.
                let folder = LocalPath::anchored(path.parent().unwrap_or(path))?;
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
            plan.copies.iter_mut().for_each(|copy| copy.limit_mode(user_ctx.umask));
        }
        Ok(plan)
    }

    /// The paths that it saves in Keel.
    pub fn paths_of(copies: &[Copy]) -> impl Iterator<Item = &str> + Clone {
        copies.iter().filter_map(Copy::in_keel).map(|to| &*to.path)
    }

    /// Adds the saves of the folders' markers. If the top folder already exists, it keeps its attributes.
    fn add_markers(&mut self, folders: BTreeMap<String, Entry>, top: &Remote, args: &Args) {
        for (name, folder) in folders {
            let (to, condition) =
                (top.join(&name), if name.is_empty() { Condition::Absent } else { args.condition() });
            if let Some(source) = Source::of_entry(folder) {
                self.copies.push(Copy::upload(source, to, condition, args));
            }
        }
    }

    /// Adds the downloads. If the top folder already exists, it keeps its attributes, since it may be the user's
    /// home.
    fn add_downloads(&mut self, mut sources: Sources, top: &LocalPath) {
        if top.to_path().exists() || sources.folders.is_empty() {
            sources.folders.insert(String::new(), Entry::Implied);
        }
        let files = sources.files.into_iter().map(|(name, source)| (name, Entry::Keel(in_keel(source))));
        let mut entries = sources.folders.into_iter().chain(files).collect();
        self.failures.extend(top.refuse_twins(&mut entries));
        for (name, entry) in entries {
            match (top.below(&name, entry.attributes().kind), entry) {
                (Ok(path), Entry::Keel(file)) if file.attributes().kind != Kind::Folder => {
                    self.copies.push(Copy::Download(file, path));
                }
                (Ok(path), folder) => self.local_folders.push((path, folder.attributes())),
                (Err(error), entry) => {
                    self.failures.extend(entry.stored().map(|file| error.context(file.address.to_string())));
                }
            }
        }
    }
}

impl Sources {
    /// `named` has what was found of the sources that name one file in Keel, in their order.
    async fn gather(
        &mut self,
        user_ctx: &UserCtx,
        args: &Args,
        excludes: &Excludes,
        source: &Place,
        named: &mut impl Iterator<Item = Result<Stored>>,
        began: Timestamp,
    ) -> Result<()> {
        match (source, &args.destination) {
            (Place::Standard, _) => {
                pipes::require_input()?;
                self.add_file(String::new(), Source::Stream(|| Box::new(pipes::input())))
            }
            (Place::Keel(folder), _) if args.recursive => {
                let mut listing =
                    Listing::of_source_in_keel(user_ctx.session(), &user_ctx.remote(folder).await?, excludes)
                        .await?;
                refuse_to_spill(folder.file_name(), &folder.to_string(), &args.destination)?;
                if matches!(args.destination, Place::Local(_)) {
                    self.failures.extend(listing.fit_to_disk());
                }
                self.add_folder(listing)
            }
            (Place::Keel(folder), _) if folder.is_folder() => usage(format!("{folder} is a folder; use -r")),
            (Place::Keel(address), _) => {
                let file = named.next().expect("only an error ends the lookups early")?;
                self.add_file(address.file_name().into(), Source::Keel(file))
            }
            (Place::Local(path), Place::Keel(to)) if path.is_dir() && args.recursive => {
                let name = path.as_os_str().to_string_lossy();
                refuse_to_spill(
                    name.rsplit('/').next().unwrap_or_default(),
                    &printable(&name),
                    &args.destination,
                )?;
                let top = LocalPath::anchored(path)?;
                let follows_links = args.picking.follow_links;
                self.add_folder(match args.keep_going {
                    true => Listing::of_local(&top, to, excludes, follows_links)?,
                    false => Listing::of_one_moment(
                        began,
                        LocalFolder { path: &top, in_keel: to, excludes, follows_links },
                    )?,
                })
            }
            (Place::Local(path), _) if path.is_dir() => {
                usage(format!("{} is a folder; use -r", LocalPath::top(path)))
            }
            (Place::Local(path), _) => {
                let (source, name) = (typed(path)?, path.file_name().unwrap_or_default());
                match name.to_str() {
                    Some(name) => self.add_file(name.into(), source)?,
                    None => self.nameless.push((path.clone(), source)),
                }
                Ok(())
            }
        }
    }

    fn add_folder(&mut self, listing: Listing) -> Result<()> {
        self.failures.extend(listing.unstorable.into_iter().map(anyhow::Error::new));
        self.excluded.extend(&listing.excluded);
        self.outward_links.extend(listing.outward_links);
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

/// `-r` copies what is in a folder, where the system's `cp` would copy the folder itself into one that exists. Into the
/// top of a project or the working folder that is seldom meant, unless the source ends in a slash.
fn refuse_to_spill(name: &str, source: &str, destination: &Place) -> Result<()> {
    let inside = match destination {
        _ if matches!(name, "" | "." | "..") => return Ok(()),
        Place::Keel(top) if top.path.is_empty() => top.join(name).to_string(),
        Place::Local(top) if top == Path::new(".") => printable(name),
        _ => return Ok(()),
    };
    usage(format!(
        "-r copies what is in {source}, and not the folder itself. To keep the folder, copy it to {inside}; to copy \
         only what is in it, write {source}/"
    ))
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
            absent(format!("{}: there is no such local file", LocalPath::top(path)))
        }
        Err(error) => Err(error).with_context(|| format!("cannot read {}", LocalPath::top(path))),
    }
}
