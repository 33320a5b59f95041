//! Saves and fetches a file that a program may be appending to.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;

use anyhow::{Context, Result, ensure};
use keel_client::{Attributes, Kind, Md5, Staged, User};
use keel_proof::Key;
use keel_proof::content::CHUNK_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio_util::io::InspectReader;

use crate::{LocalEntry, on_disk};

#[derive(Debug, thiserror::Error)]
#[error("it changed while it was being read, so it was not saved; try again")]
pub(crate) struct Changed;

/// Stages the file up to the size that it had in `before`.
///
/// ⚠ If the file is written meanwhile, those bytes are read a second time, and must be the same. So what is staged is
/// the start of the file as it was between the two readings, and never a mix of two states.
pub async fn stage_start(user: &User, key: &Key, before: &LocalEntry, md5: &mut Md5) -> Result<Staged> {
    let (entry, mut sent) = (before.clone(), blake3::Hasher::new());
    let source = on_disk(move || open_start(&entry)).await?;
    let source = InspectReader::new(source, |piece| _ = sent.update(piece));
    let staged = user.stage(key, md5.watch(source)).await?;
    let (entry, sent) = (before.clone(), sent.finalize());
    ensure!(
        staged.content.size == before.stamp.size && on_disk(move || begins_with(&entry, sent)).await?,
        Changed
    );
    Ok(staged)
}

/// A file of one chunk is read and closed at once, so that thousands of saves do not hold files open.
fn open_start(entry: &LocalEntry) -> Result<Box<dyn AsyncRead + Send + Unpin>> {
    let (file, size) = (open(entry)?, entry.stamp.size);
    if size > CHUNK_BYTES {
        return Ok(Box::new(tokio::fs::File::from_std(file).take(size)));
    }
    let mut bytes = Vec::new();
    file.take(size).read_to_end(&mut bytes)?;
    Ok(Box::new(io::Cursor::new(bytes)))
}

fn begins_with(before: &LocalEntry, hash: blake3::Hash) -> Result<bool> {
    let is_untouched = LocalEntry::at(&before.path)?.is_some_and(|now| now.stamp == before.stamp);
    Ok(is_untouched && before.is_settled
        || blake3::Hasher::new().update_reader(open(before)?.take(before.stamp.size))?.finalize() == hash)
}

fn open(entry: &LocalEntry) -> Result<File> {
    entry.path.open_to_read().with_context(|| format!("cannot read {}", entry.path))
}

impl LocalEntry {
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
