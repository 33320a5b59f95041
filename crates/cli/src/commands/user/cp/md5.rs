//! Staging a file together with its MD5, so that S3 tools such as `rclone check` can compare what `keel` saved.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, ensure};
use keel_client::{Error, Md5, Staged};
use keel_proof::Key;
use tokio::io::AsyncRead;
use tokio_util::io::InspectReader;

use crate::commands::user::desk::Desk;
use crate::commands::user::folder::on_disk;

const READ_BYTES: usize = 256 * 1024;

/// The MD5 is `None` if it may not be of the staged bytes.
pub type Hashed = (Staged, Option<Md5>);

pub async fn stage_stream(desk: &Desk, key: &Key, source: impl AsyncRead + Unpin) -> Result<Hashed, Error> {
    let mut md5 = Md5::default();
    let staged = desk.user.stage(key, InspectReader::new(source, |bytes| md5.update(bytes))).await?;
    Ok((staged, Some(md5)))
}

/// MD5 is slower than all the rest of an upload's work, so another thread reads the file for it at the same time.
/// A pipe or a device can be read only once, and gets no MD5.
pub async fn stage_file(desk: &Desk, key: &Key, path: &Path) -> Result<Hashed, Error> {
    let Ok(before) = fingerprint(path).await else {
        return Ok((desk.user.stage_file(key, path).await?, None));
    };
    let owned = path.to_owned();
    let hash = async { Ok(on_disk(move || md5_of(&owned, before.0)).await.ok()) };
    let (staged, md5) = tokio::try_join!(desk.user.stage_file(key, path), hash)?;
    let is_unchanged = fingerprint(path).await.is_ok_and(|after| after == before);
    Ok((staged, md5.filter(|_| is_unchanged)))
}

/// The size, the inode, and the change time, which any write moves.
async fn fingerprint(path: &Path) -> Result<(u64, u64, i64, i64)> {
    let path = path.to_owned();
    let file = on_disk(move || Ok(fs::metadata(path)?)).await?;
    ensure!(file.is_file(), "it is not a plain file");
    Ok((file.len(), file.ino(), file.ctime(), file.ctime_nsec()))
}

fn md5_of(path: &Path, size: u64) -> Result<Md5> {
    let mut md5 = Md5::default();
    let read = io::copy(&mut BufReader::with_capacity(READ_BYTES, File::open(path)?), &mut md5)?;
    ensure!(read == size, "the kernel makes this file up anew for each reader");
    Ok(md5)
}
