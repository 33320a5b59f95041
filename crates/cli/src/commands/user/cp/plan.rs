//! Turns the arguments of `cp` into one copy for each file.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use anstream::eprintln;
use anyhow::{Context, Result, anyhow};
use keel_client::Error;
use keel_proof::Time;

use super::Args;
use super::landing::Landing;
use super::transfer::{Copy, Source, Target};
use crate::commands::user::address::{Address, Place};
use crate::commands::user::desk::Desk;
use crate::commands::user::exit::usage;

/// Each file with its name under a destination that is a folder.
type Named = Vec<(String, Source)>;

pub async fn copies(desk: &Desk, args: &Args) -> Result<Vec<Copy>> {
    let (mut files, mut from_folder) = (Named::new(), false);
    for source in &args.sources {
        from_folder |= gather(desk, args, source, &mut files).await?;
    }
    let to_folder = match &args.destination {
        Place::Keel(address) => {
            // Looked up once here, and not by a thousand copies at once.
            desk.key(address).await?;
            address.is_folder()
        }
        Place::Local(path) => path.is_dir() || path.as_os_str().as_bytes().ends_with(b"/"),
        Place::Standard => false,
    };
    if args.sources.len() > 1 && !to_folder && !from_folder {
        return usage("with several sources, the destination is a folder: end it with /");
    }
    if to_folder && args.sources.contains(&Place::Standard) {
        return usage("standard input has no name, so the destination must give one");
    }
    let target = |name: String| match (&args.destination, to_folder || from_folder) {
        (Place::Keel(folder), true) => Target::Keel(folder.join(&name)),
        (Place::Keel(address), false) => Target::Keel(address.clone()),
        (Place::Local(folder), true) => Target::Local(Landing::Within { folder: folder.clone(), name }),
        (Place::Local(path), false) => Target::Local(Landing::At(path.clone())),
        (Place::Standard, _) => unreachable!("standard output needs no plan"),
    };
    Ok(files.into_iter().map(|(name, source)| Copy { source, target: target(name) }).collect())
}

/// Tells whether the source was a folder.
async fn gather(desk: &Desk, args: &Args, source: &Place, files: &mut Named) -> Result<bool> {
    match source {
        Place::Standard => files.push((String::new(), Source::Standard)),
        Place::Keel(folder) if args.recursive => {
            files.extend(files_under(desk, folder).await?);
            return Ok(true);
        }
        Place::Keel(folder) if folder.is_folder() => return usage(format!("{folder} is a folder; use -r")),
        Place::Keel(address) => {
            files.push((address.file_name().into(), Source::Keel(desk.find(address, args.version).await?.0)));
        }
        Place::Local(path) if path.is_dir() && args.recursive => {
            files.extend(walk(path, &|_| false)?);
            return Ok(true);
        }
        Place::Local(path) if path.is_dir() => {
            return usage(format!("{} is a folder; use -r", path.display()));
        }
        Place::Local(path) => files.push((name_of(path)?.into(), local(path)?)),
    }
    Ok(false)
}

pub async fn files_under(desk: &Desk, folder: &Address) -> Result<Named> {
    let mut found = desk.files_in(folder).await?;
    // Tools for S3 stand an empty file whose name ends in a slash for a folder.
    found.retain(|file| !(file.address.is_folder() && file.content.size == 0));
    Ok(found.into_iter().map(|file| (file.address.name_in(folder).into(), Source::Keel(file))).collect())
}

/// Links to files are followed. Links to folders, which may loop, and devices are left out with a warning.
pub fn walk(top: &Path, excluded: &dyn Fn(&str) -> bool) -> Result<Named> {
    if !top.try_exists()? {
        return Err(Error::NotFound(format!("{}: there is no such local folder", top.display())).into());
    }
    let (mut files, mut folders) = (Named::new(), vec![(top.to_owned(), String::new())]);
    while let Some((folder, prefix)) = folders.pop() {
        let entries = fs::read_dir(&folder).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        for entry in entries.with_context(|| format!("cannot list {}", folder.display()))? {
            let path = entry.path();
            let name = format!("{prefix}{}", name_of(&path)?);
            if excluded(&name) {
                continue;
            }
            if entry.file_type()?.is_dir() {
                folders.push((path, format!("{name}/")));
            } else if path.is_file() {
                files.push((name, local(&path)?));
            } else {
                eprintln!("keel: leaving out {}, which is not a file", path.display());
            }
        }
    }
    Ok(files)
}

fn local(path: &Path) -> Result<Source> {
    match fs::metadata(path) {
        Ok(metadata) => {
            let modified = Time(0) + metadata.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
            Ok(Source::Local {
                path: path.into(),
                size: metadata.is_file().then_some(metadata.len()),
                modified,
            })
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {
            Err(Error::NotFound(format!("{}: there is no such local file", path.display())).into())
        }
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}

fn name_of(path: &Path) -> Result<&str> {
    let name = path.file_name().and_then(|name| name.to_str());
    name.ok_or_else(|| anyhow!("{}: names in Keel are UTF-8, and this one is not", path.display()))
}
