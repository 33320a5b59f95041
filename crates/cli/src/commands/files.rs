//! Reading and writing the files that people pass to each other, such as invitations, orders and key backups.

use std::fs;
use std::io::ErrorKind::{InvalidInput, PermissionDenied, Unsupported};
use std::io::{Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use anyhow::{Context, Result, bail};
use encoding_rs::UTF_8;
use keel_proof::Document;

use super::user::exit::usage;

pub fn read<T: Document>(path: &Path) -> Result<T> {
    let parse = || anyhow::Ok(T::from_text(&document_in(&fs::read(path)?))?);
    parse().with_context(|| format!("cannot read {}", path.display()))
}

/// The document in a file as an editor or a mail program saved it: with a byte order mark, in UTF-16, quoted, or between
/// a greeting and a signature. Its checksum shows whether that was all of it.
pub fn document_in(file: &[u8]) -> Vec<u8> {
    let text = UTF_8.decode(file).0;
    let lines = Vec::from_iter(text.lines().map(|line| line.trim_start_matches(['>', ' ', '\t']).trim_end()));
    let is_heading = |line: &&str| {
        let words = Vec::from_iter(line.split_whitespace());
        matches!(words[..], ["keel", _, format, ..] if format.parse::<u32>().is_ok())
    };
    let Some(heading) = lines.iter().position(is_heading) else { return text.as_bytes().into() };
    // Documents are written in small letters, so a signature such as "Ada" ends one.
    let is_hex =
        |line: &&&str| line.chars().all(|it| matches!(it, '0'..='9' | 'a'..='f') || it.is_whitespace());
    let length = lines[heading + 1..].iter().take_while(is_hex).count();
    lines[heading..=heading + length].join("\n").into()
}

pub fn is_only_a_document(file: &[u8]) -> bool {
    String::from_utf8_lossy(&document_in(file)).split_whitespace().eq(UTF_8.decode(file).0.split_whitespace())
}

/// Refuses a name for a new document if it holds anything but a document of these kinds, since that may be a last copy.
pub fn require_replaceable(path: &Path, kinds: &[&str]) -> Result<()> {
    require_folder_of(path)?;
    if !fs::metadata(path).is_ok_and(|found| found.is_file() && found.len() > 0) {
        return Ok(());
    }
    let mut start = Vec::new();
    fs::File::open(path)
        .and_then(|file| file.take(64).read_to_end(&mut start))
        .with_context(|| format!("cannot read {}", path.display()))?;
    if kinds.iter().any(|kind| start.starts_with(format!("keel {kind} ").as_bytes())) {
        return Ok(());
    }
    usage(format!("{} exists already, and is no {}; choose another name", path.display(), kinds.join(" or ")))
}

/// Refuses a new file's name if its folder is missing. That may be a disk which is not plugged in.
pub fn require_folder_of(path: &Path) -> Result<()> {
    match path.parent().filter(|folder| *folder != Path::new("") && matches!(folder.try_exists(), Ok(false)))
    {
        Some(folder) => bail!("cannot write {}: there is no folder {}", path.display(), folder.display()),
        None => Ok(()),
    }
}

/// Writes a file atomically and durably, in a folder that exists. Only its owner can read it.
pub fn write(path: &Path, text: &str) -> Result<()> {
    replace(path, text, 0o600, None).with_context(|| format!("cannot write {}", path.display()))
}

/// As [`write()`], for a file that holds no secret. A link is followed, and a device or a pipe is written to.
pub fn write_public(path: &Path, text: &str) -> Result<()> {
    let is_descriptor = ["/dev/stdout", "/dev/fd", "/proc"].iter().any(|it| path.starts_with(it));
    let steps = || match fs::metadata(path) {
        Ok(old) if old.is_file() && !is_descriptor => replace(&path.canonicalize()?, text, 0o600, Some(old)),
        Err(_) if !path.is_symlink() => replace(path, text, 0o666, None),
        _ => Ok(fs::File::options().append(true).create(true).open(path)?.write_all(text.as_bytes())?),
    };
    steps().with_context(|| format!("cannot write {}", path.display()))
}

/// The file gets the permissions of `old`, and its group and owner as far as the user may give those.
fn replace(path: &Path, text: &str, mode: u32, old: Option<fs::Metadata>) -> Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().context("it is no file's name")?;
    let mut draft =
        tempfile::Builder::new().permissions(fs::Permissions::from_mode(mode)).tempfile_in(folder)?;
    if let Some(old) = old {
        _ = fchown(&draft, None, Some(old.gid())).and(fchown(&draft, Some(old.uid()), None));
        keel_sync::inherit_acl(&path, draft.as_file())?;
        draft.as_file().set_permissions(old.permissions())?;
    }
    draft.write_all(text.as_bytes())?;
    draft.as_file().sync_all()?;
    draft.persist(&path)?;
    match fs::File::open(folder).and_then(|folder| folder.sync_all()) {
        // Some file systems cannot sync a folder, and nobody can sync one that she may not read.
        Err(error) if matches!(error.kind(), InvalidInput | Unsupported | PermissionDenied) => Ok(()),
        synced => Ok(synced?),
    }
}
