//! Getting pending bytes out of a journal without Keel, as when the project or the user's right is gone.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Component, Path, PathBuf};

use keel::{Attributes, Kind};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, utimensat};

use super::{Change, Contents, Journal, Log, Move, Notice, Spool};

/// A pending file, folder or link that has been copied out.
pub struct Rescued {
    pub path: String,
    pub copy: PathBuf,
    /// The ranges that were not written through the mount. The copy has zeros there.
    pub missing: Vec<Range<u64>>,
}

impl Journal {
    /// Copies the pending files, folders and links of stopped mounts below a folder, with their modes and times, and
    /// overwrites nothing. Returns what it took from each journal, and a sentence on each change that the copy lacks.
    pub fn copy_to(journals: &[Self], folder: &Path) -> io::Result<Vec<(Vec<Rescued>, Vec<String>)>> {
        let (mut changes, mut results, mut made) = (Vec::new(), Vec::new(), Vec::new());
        for (index, journal) in journals.iter().enumerate() {
            let recovered = Log::recover(&journal.folder, &Spool::open(&journal.folder)?)?;
            let cut_short = recovered.cut_short.into_iter().map(|path| Notice::CutShort { path }.to_string());
            let moves = Move::all(&journal.folder)?.into_iter();
            let moves = moves
                .map(|Move { from, to, .. }| format!("{from}: not copied: the rest of its move to {to}"));
            let mut left_out = Vec::from_iter(cut_short.chain(moves));
            for (token, change) in recovered.changes {
                match without_bytes(&change) {
                    Some(what) => left_out.push(format!("{}: not copied: {what}", change.path)),
                    None => changes.push((index, token, change)),
                }
            }
            results.push((Vec::new(), left_out));
        }
        changes.sort_by_key(|(.., change)| (change.attributes.kind == Kind::Link, change.path.clone()));
        for (index, token, Change { path, attributes, contents, .. }) in changes {
            let parts =
                Path::new(&journals[index].about.project).components().chain(Path::new(&path).components());
            let below = PathBuf::from_iter(parts.filter(|part| matches!(part, Component::Normal(_))));
            let draft = folder.join(format!("{:016x}", token.0));
            let missing = make(&draft, attributes.kind, &contents)?;
            let named = folder.join(if missing.is_empty() { "whole" } else { "partial" }).join(below);
            // Two changes may have one path, and a disk may refuse a name.
            let is_named = !named.ancestors().take_while(|it| *it != folder).any(Path::is_symlink)
                && !named.exists()
                && named.parent().is_some_and(|parent| fs::create_dir_all(parent).is_ok())
                && fs::rename(&draft, &named).is_ok();
            let copy = if is_named { named } else { draft };
            made.push((copy.clone(), attributes));
            results[index].0.push(Rescued { path, copy, missing });
        }
        // A folder's mode may allow no new names, and each would move its time.
        made.into_iter().try_for_each(|(copy, attributes)| describe(&copy, attributes))?;
        // The user may remove the journals next.
        rustix::fs::syncfs(File::open(folder)?)?;
        Ok(results)
    }
}

/// What a change does, if the journal has nothing to make a file of.
fn without_bytes(Change { path, attributes, contents, is_removal, .. }: &Change) -> Option<String> {
    if *is_removal {
        return Some("its removal".into());
    }
    let (mode, seconds) =
        (attributes.mode.unwrap_or_default(), attributes.modified.map_or(0, |it| it.seconds));
    let source = &contents.unchanged()?.path;
    let bytes = if source == path { String::new() } else { format!("the bytes that {source} had, with ") };
    Some(format!("{bytes}the mode {mode:o} and the time @{seconds}"))
}

/// Returns the ranges that the journal does not have.
fn make(path: &Path, kind: Kind, contents: &Contents) -> io::Result<Vec<Range<u64>>> {
    if kind == Kind::Folder {
        return fs::create_dir(path).map(|()| Vec::new());
    }
    let file = File::create_new(path)?;
    file.set_len(contents.size())?;
    let missing = contents.plan(0..contents.size()).write_local(&file)?;
    file.sync_data()?;
    if kind == Kind::Link {
        let target = OsString::from_vec(fs::read(path)?);
        fs::remove_file(path)?;
        symlink(target, path)?;
    }
    Ok(missing)
}

fn describe(path: &Path, Attributes { kind, mode, modified }: Attributes) -> io::Result<()> {
    if let Some(mode) = mode.filter(|_| kind != Kind::Link) {
        fs::set_permissions(path, PermissionsExt::from_mode(mode))?;
    }
    let Some(time) = modified else { return Ok(()) };
    let time = Timespec { tv_sec: time.seconds, tv_nsec: time.nanos.into() };
    Ok(utimensat(
        CWD,
        path,
        &Timestamps { last_access: time, last_modification: time },
        AtFlags::SYMLINK_NOFOLLOW,
    )?)
}
