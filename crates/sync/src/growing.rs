//! Saves and fetches a file that a program may be writing to.

mod moment;

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::MetadataExt;

use anyhow::{Context, Result, ensure};
use keel_client::{Attributes, Kind, Md5, Staged, User};
use keel_proof::Key;
use keel_proof::content::CHUNK_BYTES;
use rustix::fs::{Mode, OFlags};
use tokio::io::AsyncReadExt;
use tokio_util::io::InspectReader;

use crate::database::is_part_on_disk;
use crate::entry::{is_at_rest, write_back};
use crate::{LocalEntry, LocalPath, on_disk};

#[derive(Debug, thiserror::Error)]
#[error("it changed while it was being read, so it was not saved; try again")]
pub(crate) struct Changed;

/// Stages the file as it was pinned, or else up to the size that it has now. Returns it as it was before the reading.
///
/// ⚠ If the file is written meanwhile, those bytes are read a second time, and must be the same. So what is staged is
/// the start of the file as it was between the two readings, and never a mix of two states.
pub async fn stage_start(
    user: &User,
    key: &Key,
    listed: &LocalEntry,
    md5: &mut Md5,
) -> Result<(Staged, LocalEntry)> {
    if let Some(bytes) = &listed.pinned {
        // Its name may have gone since.
        if listed.attributes.kind == Kind::File {
            _ = write_back(listed.path.to_path()).await;
        }
        return Ok((user.stage(key, md5.watch(&bytes[..])).await?, listed.clone()));
    }
    let mut before = look_again(listed).await?;
    // ⚠ A later state of a small, closed file may tell of files that the listing lacks.
    let is_as_listed = before.stamp.is_like(listed.stamp);
    ensure!(is_as_listed || before.may_be_sent_newer() || before.is_still_open(listed), Changed);
    // A large file is opened first, so that it is saved even if another takes its name. Thousands of small ones may be
    // under way, so those are open only while they are read.
    let mut large = None;
    if before.stamp.size > CHUNK_BYTES {
        let (file, entry) = on_disk(move || open_file(&before.path)).await?;
        (large, before) = (Some(file), entry);
    }
    before.is_settled &= is_at_rest(before.path.to_path()).await?;
    write_back(before.path.to_path()).await?;
    let entry = before.clone();
    let staged = match large {
        Some(file) if !entry.is_settled => {
            return Box::pin(moment::stage(user, key, file, &entry.path, md5)).await;
        }
        Some(file) => {
            let mut sent = blake3::Hasher::new();
            let start = tokio::fs::File::from_std(file.try_clone()?).take(entry.stamp.size);
            let staged =
                user.stage(key, md5.watch(InspectReader::new(start, |it| _ = sent.update(it)))).await?;
            let sent = sent.finalize();
            let is_whole = staged.content.size == entry.stamp.size;
            ensure!(is_whole && on_disk(move || begins_with(&file, &entry, sent)).await?, Changed);
            staged
        }
        None => {
            let bytes = on_disk(move || read_start(&open(&entry)?, &entry)).await?;
            user.stage(key, md5.watch(&bytes[..])).await?
        }
    };
    Ok((staged, before))
}

pub async fn look_again(listed: &LocalEntry) -> Result<LocalEntry> {
    let path = listed.path.clone();
    let entry = on_disk(move || LocalEntry::at(&path)).await;
    let entry = entry.with_context(|| format!("cannot read {}", listed.path))?;
    let entry = entry.filter(|entry| entry.attributes.kind == listed.attributes.kind);
    entry.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, "it has gone")).context(Changed)
}

fn read_start(file: &File, before: &LocalEntry) -> Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(before.stamp.size as usize);
    file.take(before.stamp.size).read_to_end(&mut bytes)?;
    let is_whole = bytes.len() as u64 == before.stamp.size && file.metadata()?.ino() == before.stamp.inode;
    ensure!(is_whole && begins_with(file, before, blake3::hash(&bytes))?, Changed);
    Ok(bytes)
}

fn begins_with(mut file: &File, before: &LocalEntry, hash: blake3::Hash) -> Result<bool> {
    let is_untouched = before.path.entry_of(file)?.stamp == before.stamp;
    file.rewind()?;
    Ok(is_untouched && before.is_settled
        || blake3::Hasher::new().update_reader(file.take(before.stamp.size))?.finalize() == hash)
}

fn open_file(path: &LocalPath) -> Result<(File, LocalEntry)> {
    let file = path.open_to_read().with_context(|| format!("cannot read {path}"))?;
    let entry = path.entry_of(&file)?;
    ensure!(entry.attributes.kind == Kind::File, Changed);
    Ok((file, entry))
}

fn open(entry: &LocalEntry) -> Result<File> {
    entry.path.open_to_read().with_context(|| format!("cannot read {}", entry.path))
}

impl LocalEntry {
    /// The link or file at `path` with its present bytes, if it is small and they fit in `room`. A database is left to be
    /// read with its logs.
    pub(crate) fn pinned(path: &LocalPath, room: u64) -> Option<Self> {
        let found = Self::at(path).ok()??;
        if found.attributes.kind == Kind::Link {
            return Self::pinned_link(path);
        }
        let fits =
            |entry: &Self| entry.attributes.kind == Kind::File && entry.stamp.size <= room.min(CHUNK_BYTES);
        if !fits(&found) || is_part_on_disk(&found) {
            return None;
        }
        let (file, entry) = open_file(path).ok().filter(|(_, entry)| fits(entry))?;
        let entry = Self { is_settled: false, ..entry };
        let bytes = read_start(&file, &entry).ok()?;
        Some(Self { pinned: Some(bytes.into()), ..entry })
    }

    fn pinned_link(path: &LocalPath) -> Option<Self> {
        let (folder, name) = path.open_parent().ok()?;
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let link = rustix::fs::openat(folder, name, flags, Mode::empty()).ok()?;
        let now = Self::of_stat(path, &rustix::fs::fstat(&link).ok()?).ok()?;
        let target = rustix::fs::readlinkat(&link, "", Vec::new()).ok()?;
        Some(Self { pinned: Some(target.into_bytes().into()), ..now })
    }

    /// Whether this is the file that was `listed`, and a program has it open to write.
    pub(crate) fn is_still_open(&self, listed: &Self) -> bool {
        self.stamp.inode == listed.stamp.inode && self.path.is_open()
    }

    /// Copies this file into the draft of a download that replaces it with one of `size` bytes. The download keeps
    /// the chunks that match, so of a file that has grown it fetches only the end.
    pub(crate) fn begin_draft_of_longer(&self, size: u64, attributes: Attributes) -> Result<()> {
        if attributes.kind == Kind::File && (CHUNK_BYTES..size).contains(&self.stamp.size) {
            let (file, draft) = (open(self)?, self.path.open_draft(attributes)?);
            let is_sparse = 2 * 512 * file.metadata()?.blocks() < self.stamp.size;
            if !is_sparse && draft.file().metadata()?.len() == 0 {
                io::copy(&mut file.take(self.stamp.size), &mut draft.file())?;
            }
        }
        Ok(())
    }
}
