//! A version that is being written.

use std::io;

use bytes::Bytes;
use keel_client::{Attributes, Error as Cause, Md5, Pick, Recency, Staged, origin_of};
use keel_proof::content::CHUNK_BYTES;
use keel_proof::{Condition, Key, Metadata, Version};
use tokio::io::{AsyncWriteExt, DuplexStream};
use tokio_util::task::AbortOnDropHandle;

use crate::raw::Handle;
use crate::saving::save;
use crate::{Error, Reader, Result, Saved};

/// The next version of a file. Its bytes are uploaded as they are written, and nobody sees any of them before
/// [`Self::commit`]. Dropping it changes no file.
#[must_use = "nothing is saved without `commit`"]
pub struct Writer {
    keel: Handle,
    key: Key,
    condition: Condition,
    metadata: Metadata,
    /// `None` once a write has failed or was cancelled, since an unknown part of it has then been taken.
    upload: Option<Upload>,
}

enum Upload {
    /// A small file travels with its save.
    Held(Vec<u8>),
    Streaming {
        pipe: DuplexStream,
        staging: Staging,
    },
}

type Staging = AbortOnDropHandle<std::result::Result<(Staged, Metadata), Cause>>;

impl Writer {
    pub(crate) fn new(keel: Handle, key: Key, condition: Condition) -> Self {
        Self { keel, key, condition, metadata: Metadata::new(), upload: Some(Upload::Held(Vec::new())) }
    }

    /// Sets the kind, the permissions and the modification time, as `keel cp -r` saves them. A link's bytes are the
    /// path of its target. A folder's path ends in a slash, and it has no bytes.
    pub fn set_attributes(&mut self, attributes: Attributes) {
        self.metadata.extend(attributes.to_labels());
    }

    /// The version's labels, which may take 4,096 bytes in all. S3 shows those that begin with `x-amz-meta-`.
    pub fn metadata(&mut self) -> &mut Metadata {
        &mut self.metadata
    }

    /// Replaces the condition that [`Self::commit`] checks.
    pub fn set_condition(&mut self, condition: Condition) {
        self.condition = condition;
    }

    /// Reads the file's latest version, which may be a delete, but not its labels. The answer is fresh, whatever the
    /// handle's freshness is. There is no read if this writer has a condition already.
    pub fn basis(&self) -> Option<impl Future<Output = Result<Option<Version>>> + use<>> {
        if self.condition != Condition::Always {
            return None;
        }
        let user = self.keel.user.clone();
        let key = self.key.clone();
        Some(async move { Ok(user.stat_stored(&key, Pick::Latest, Recency::Fresh).await?.value) })
    }

    /// Appends these bytes. It waits while the upload is behind. After a failed or cancelled call, every other fails too.
    pub async fn write(&mut self, bytes: &[u8]) -> Result<()> {
        let (pipe, staging, held) = match self.upload.take().ok_or_else(broken)? {
            Upload::Held(mut held) if held.len() + bytes.len() <= CHUNK_BYTES as usize => {
                held.extend_from_slice(bytes);
                self.upload = Some(Upload::Held(held));
                return Ok(());
            }
            Upload::Held(held) => {
                let (pipe, staging) = self.start_staging();
                (pipe, staging, held)
            }
            Upload::Streaming { pipe, staging } => (pipe, staging, Vec::new()),
        };
        self.upload = Some(feed(pipe, staging, [&held, bytes]).await?);
        Ok(())
    }

    /// Saves what was written as the file's next version, if the condition holds.
    pub async fn commit(mut self) -> Result<Saved> {
        match self.upload.take().ok_or_else(broken)? {
            Upload::Held(held) => self.commit_whole(held.into()).await,
            Upload::Streaming { mut pipe, staging } => {
                // Staging ends at the end of its source. If it has failed already, it has the error.
                _ = pipe.shutdown().await;
                let (staged, labels) = finish(staging).await?;
                self.metadata.extend(labels);
                self.submit(async { Ok(staged) }).await
            }
        }
    }

    pub(crate) async fn commit_whole(mut self, bytes: Bytes) -> Result<Saved> {
        if bytes.len() > CHUNK_BYTES as usize {
            self.write(&bytes).await?;
            return Box::pin(self.commit()).await;
        }
        let mut md5 = Md5::default();
        md5.update(&bytes);
        self.metadata.extend(md5.into_label().await);
        self.submit(self.keel.user.stage_bytes(&self.key, bytes)).await
    }

    /// The copy keeps its source's labels, and so its MD5. A link keeps the record of who chose its target.
    pub(crate) async fn commit_copy(mut self, reader: &Reader) -> Result<Saved> {
        let source = &reader.source;
        let (user, version) = (&self.keel.user, reader.entry().version.as_ref());
        self.metadata = version.map(|version| version.metadata.clone()).unwrap_or_default();
        user.label_copy(version.and_then(origin_of), source.content.size, &mut self.metadata);
        let staged = user.stage_copy(&source.key, source.content, &self.key).await?;
        self.submit(async { Ok(staged) }).await
    }

    async fn submit(&self, stage: impl Future<Output = std::result::Result<Staged, Cause>>) -> Result<Saved> {
        self.keel.reader.begin_fresh_round(self.key.project);
        let (user, key) = (&self.keel.user, &self.key);
        let update = async {
            let staged = stage.await?;
            save(user, key, &staged, self.metadata.clone(), self.condition).await
        };
        self.keel.updating(update).await
    }

    fn start_staging(&self) -> (DuplexStream, Staging) {
        let (pipe, source) = tokio::io::duplex(CHUNK_BYTES as usize);
        let (keel, key) = (self.keel.clone(), self.key.clone());
        (pipe, AbortOnDropHandle::new(tokio::spawn(async move { keel.stage(&key, source).await })))
    }
}

/// Passes bytes to the upload. Its pipe closes early only if it has failed.
async fn feed(mut pipe: DuplexStream, staging: Staging, parts: [&[u8]; 2]) -> Result<Upload> {
    for part in parts {
        if pipe.write_all(part).await.is_err() {
            return Err(finish(staging).await.err().unwrap_or_else(broken));
        }
    }
    Ok(Upload::Streaming { pipe, staging })
}

async fn finish(staging: Staging) -> Result<(Staged, Metadata)> {
    Ok(staging.await.map_err(io::Error::from).map_err(Cause::io("the upload has stopped"))??)
}

fn broken() -> Error {
    Error::invalid(
        "an earlier write to this file failed or was cancelled, so it cannot be saved; create it again",
    )
}
