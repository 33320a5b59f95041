//! The MD5 of a file, which S3 tools compare with that of their own copy. Keel's own hash is what protects the
//! bytes.
//!
//! MD5 cannot use more than one core, and is slower than a fast link. So an upload never waits for it. A thread
//! hashes behind the upload, and the file gets no MD5 if that thread falls too far behind.

use std::sync::{Arc, mpsc};
use std::thread;

use keel_proof::Blob;
use md5::Digest;
use tokio::io::AsyncRead;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio_util::io::InspectReader;

/// The label of a version's metadata that S3 shows as the ETag.
pub const ETAG_LABEL: &str = "s3.etag";

/// The caller hashes this many bytes itself, so that a small file needs no thread.
const CALLERS_BYTES: usize = 1024 * 1024;
/// How far the thread may fall behind: about half a second of hashing, and over three times an upload's widest
/// window.
const BACKLOG_BYTES: usize = 256 * 1024 * 1024;

pub struct Md5(Stage);

enum Stage {
    InCaller { hasher: md5::Md5, bytes: usize },
    InThread(Worker),
    Abandoned,
}

struct Worker {
    pieces: mpsc::Sender<(Vec<u8>, OwnedSemaphorePermit)>,
    /// Has a permit for each byte that the backlog may still grow by.
    room: Arc<Semaphore>,
    finished: oneshot::Receiver<md5::Md5>,
}

impl Default for Md5 {
    fn default() -> Self {
        Self(Stage::InCaller { hasher: md5::Md5::new(), bytes: 0 })
    }
}

impl Md5 {
    /// Wraps `source`, so that each byte read from it is also hashed.
    pub fn watch(&mut self, source: impl AsyncRead + Unpin) -> impl AsyncRead + Unpin {
        InspectReader::new(source, |piece| self.update(piece))
    }

    pub fn update(&mut self, piece: &[u8]) {
        match &mut self.0 {
            Stage::InCaller { hasher, bytes } if *bytes + piece.len() <= CALLERS_BYTES => {
                hasher.update(piece);
                *bytes += piece.len();
            }
            Stage::InCaller { hasher, .. } => {
                self.0 = Worker::start(hasher.clone()).map_or(Stage::Abandoned, Stage::InThread);
                self.update(piece);
            }
            Stage::InThread(worker) => {
                if worker.take(piece).is_none() {
                    self.0 = Stage::Abandoned;
                }
            }
            Stage::Abandoned => {}
        }
    }

    /// The entry for the version's metadata. `None` if the hash fell too far behind the upload.
    pub async fn into_label(self) -> Option<(String, Blob)> {
        let hasher = match self.0 {
            Stage::InCaller { hasher, .. } => hasher,
            Stage::InThread(Worker { pieces, finished, .. }) => {
                drop(pieces);
                finished.await.ok()?
            }
            Stage::Abandoned => return None,
        };
        Some((ETAG_LABEL.into(), hex::encode(hasher.finalize()).into_bytes().into()))
    }
}

impl Worker {
    fn start(mut hasher: md5::Md5) -> Option<Self> {
        let ((pieces, backlog), (finish, finished)) = (mpsc::channel(), oneshot::channel());
        let work = move || {
            for (piece, _room) in backlog {
                hasher.update(piece);
            }
            finish.send(hasher).ok();
        };
        thread::Builder::new().name("md5".into()).spawn(work).ok()?;
        Some(Self { pieces, room: Arc::new(Semaphore::new(BACKLOG_BYTES)), finished })
    }

    /// `None` if the backlog has no room for the piece.
    fn take(&self, piece: &[u8]) -> Option<()> {
        let room = self.room.clone().try_acquire_many_owned(piece.len().try_into().ok()?).ok()?;
        self.pieces.send((piece.to_vec(), room)).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_md5_is_of_all_the_bytes_or_is_left_out() {
        let file = Vec::from_iter((0..3 * CALLERS_BYTES).map(|index| (index % 251) as u8));
        let [mut kept_up, mut outrun] = [(); 2].map(|()| Md5::default());
        file.chunks(300_000).for_each(|piece| kept_up.update(piece));
        let (_, label) = kept_up.into_label().await.unwrap();
        assert_eq!(&label[..], hex::encode(md5::Md5::digest(&file)).as_bytes());

        [&file, &vec![0; BACKLOG_BYTES + 1], &file].iter().for_each(|piece| outrun.update(piece));
        assert_eq!(outrun.into_label().await, None);
    }
}
