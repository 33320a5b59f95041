//! Uploading a large new file while it is being written, so that a copy does not take the disk's time plus the network's.
//!
//! An upload changes no file. It is dropped if a byte that it has taken is changed, and the save then uploads anew.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use rustix::io::Errno;
use tokio_util::task::AbortOnDropHandle;

use super::{State, Volume};
use crate::Result;
use crate::journal::{Contents, Event, Plan, Token};
use crate::remote::Uploaded;

/// The upload begins when a file grows past this size.
pub const EARLY_BYTES: u64 = if cfg!(test) { 100 } else { 8 << 20 };
const PIECE_BYTES: u64 = if cfg!(test) { 64 } else { 1 << 20 };
const MOST_UPLOADS: usize = 4;
/// How often an upload that has caught up with its writer looks for more.
const LOOK_EVERY: Duration = Duration::from_millis(20);

pub struct EarlyUpload {
    progress: Arc<Progress>,
    task: AbortOnDropHandle<Result<Uploaded>>,
}

/// It changes only under the lock of the volume's state.
struct Progress {
    volume: Weak<Volume>,
    token: Token,
    /// How many bytes the upload has taken.
    taken: AtomicU64,
    /// The contents that are being saved.
    last: OnceLock<Contents>,
    _place: Arc<()>,
}

impl Volume {
    pub(super) fn begin_early_upload(self: &Arc<Self>, state: &mut State, token: Token) {
        let entry = state.pending.entry(token);
        let contents = &entry.change.contents;
        let is_all_new =
            contents.written().map(|range| range.end - range.start).sum::<u64>() == contents.size();
        if is_all_new && Arc::strong_count(&self.early_uploads) <= MOST_UPLOADS {
            let (volume, _place, (taken, last)) =
                (Arc::downgrade(self), self.early_uploads.clone(), Default::default());
            let progress = Arc::new(Progress { volume, token, taken, last, _place });
            let pieces = stream::try_unfold(progress.clone(), Progress::next_piece).boxed();
            let (remote, path) = (self.remote.clone(), entry.change.path.clone());
            let task =
                AbortOnDropHandle::new(tokio::spawn(async move { remote.upload(&path, pieces).await }));
            entry.early_upload = Some(EarlyUpload { progress, task });
        }
    }
}

impl EarlyUpload {
    /// Whether what has been taken is still the start of the file after this event, and the rest is on the local disk.
    pub fn outlasts(&self, event: &Event) -> bool {
        match event {
            Event::Written { offset: from, .. } | Event::Resized { size: from, .. } => {
                *from >= self.progress.taken.load(Relaxed)
            }
            Event::Described(_) | Event::Sent(_) | Event::Failed(_) | Event::Leased(_) | Event::KeepsMode => {
                true
            }
            Event::Follows(_) | Event::Closed(_) | Event::Advanced(_) | Event::Skipped => true,
            _ => false,
        }
    }

    /// Has the upload end with these contents, which must be the file's present ones.
    pub fn end_with(self, contents: Contents) -> AbortOnDropHandle<Result<Uploaded>> {
        _ = self.progress.last.set(contents);
        self.task
    }
}

impl Progress {
    async fn next_piece(self: Arc<Self>) -> Result<Option<(Bytes, Arc<Self>)>> {
        loop {
            match self.take()? {
                Some(plan) => {
                    return Ok(Some((plan.read(None).await?, self)).filter(|(bytes, _)| !bytes.is_empty()));
                }
                None => tokio::time::sleep(LOOK_EVERY).await,
            }
        }
    }

    /// The next piece, if the writer is past it. It is empty at the end.
    fn take(&self) -> Result<Option<Plan>> {
        let volume = self.volume.upgrade().ok_or(Errno::CANCELED)?;
        let (state, start) = (volume.state.lock(), self.taken.load(Relaxed));
        let growing = state.pending.get(self.token).map(|entry| &entry.change.contents);
        let contents = self.last.get().or(growing.filter(|contents| contents.size() >= start + PIECE_BYTES));
        Ok(contents.map(|contents| {
            self.taken.store(start + PIECE_BYTES, Relaxed);
            contents.plan(start..start + PIECE_BYTES)
        }))
    }
}
