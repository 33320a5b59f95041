//! Unfinished multipart uploads. Each is a hidden file, and so is each of its parts.
//!
//! So a part that was answered with 200 is as safe as any save, and an upload outlives its gateway. The
//! object that completes it lists the parts' chunks, and no byte is sent twice.

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Pick, Recency, Staged};
use keel_proof::content::Content;
use keel_proof::{Condition, Key, Listed, PublicKey, Time, Version};

use super::commit::done_or_absent;
use super::{Bucket, Labels, Listing};
use crate::checksum::Algorithm;
use crate::failure::{Result, fail};

/// The key that it will be written to, in the upload's own file.
const PATH: &str = "s3.key";
const ALGORITHM: &str = "s3.algorithm";
const FULL_OBJECT: &str = "s3.full-object";

const ID_LENGTH: usize = 32;
const DELETES_AT_ONCE: usize = 256;

pub struct Upload {
    pub id: String,
    pub path: String,
    pub started: Time,
    pub author: PublicKey,
    pub description: Labels,
    pub algorithm: Option<Algorithm>,
    /// Whether the checksum is of the object's bytes, and not of its parts' checksums.
    pub full_object: bool,
}

pub struct Part {
    pub number: i32,
    pub content: Content,
    pub time: Time,
    pub labels: Labels,
}

impl Upload {
    /// Ids sort by time, as S3's listing of them does.
    pub fn new_id() -> String {
        format!("{:016x}{}", keel_net::now().0, hex::encode(&keel_net::entropy().0[..8]))
    }

    fn of(id: &str, version: Version) -> Option<Self> {
        let labels = version.content.map(|_| Labels(version.metadata))?;
        Some(Self {
            id: id.to_owned(),
            path: labels.text(PATH)?.to_owned(),
            started: version.time,
            author: version.author,
            description: labels.description(),
            algorithm: labels.text(ALGORITHM).and_then(Algorithm::named),
            full_object: labels.text(FULL_OBJECT).is_some(),
        })
    }
}

impl<'a> Bucket<'a> {
    pub async fn begin_upload(&self, upload: &Upload) -> Result<()> {
        let mut labels = upload.description.clone();
        labels.set(PATH, &upload.path);
        if let Some(algorithm) = upload.algorithm {
            labels.set(ALGORITHM, algorithm.name());
        }
        if upload.full_object {
            labels.set(FULL_OBJECT, "");
        }
        let key = self.upload_key(&upload.id);
        let update = self.user.prepare_save(&key, Bytes::new(), Condition::Always, labels.0).await?;
        Ok(self.user.submit(&update).await?.saved().map(drop)?)
    }

    /// `None` if it has ended, or is for another key.
    pub async fn find_upload(&self, path: &str, id: &str, recency: Recency) -> Result<Option<Upload>> {
        if id.len() != ID_LENGTH {
            return Ok(None);
        }
        let version = self.user.stat(&self.upload_key(id), Pick::Latest, recency).await?.value;
        Ok(version.and_then(|version| Upload::of(id, version)).filter(|upload| upload.path == path))
    }

    pub async fn upload(&self, path: &str, id: &str) -> Result<Upload> {
        match self.find_upload(path, id, Recency::Fresh).await? {
            Some(upload) => Ok(upload),
            None => fail!(NoSuchUpload, "there is no such upload; it may have been completed or aborted"),
        }
    }

    /// Hands over every upload, in no useful order.
    pub async fn each_upload(&self, mut take: impl FnMut(Upload)) -> Result<()> {
        let prefix = self.upload_key("");
        let mut listing = Listing::new(*self, prefix.clone(), "");
        while let Some(Listed::File { path, version }) = listing.next().await? {
            Upload::of(&path[prefix.path.len()..], version).into_iter().for_each(&mut take);
        }
        Ok(())
    }

    pub async fn save_part(
        &self,
        upload: &Upload,
        number: i32,
        staged: Staged,
        labels: Labels,
    ) -> Result<Time> {
        let key = self.part_key(upload, number);
        let update = self.user.prepare_staged(&key, staged, Condition::Always, labels.0)?;
        let outcome = self.user.submit(&update).await?;
        outcome.saved()?;
        // An abort that came first has not seen this part, which would be kept for ever.
        if self.find_upload(&upload.path, &upload.id, Recency::NEVER_BACKWARD).await?.is_none() {
            self.discard(key).await?;
            fail!(NoSuchUpload, "the upload ended while this part was being sent");
        }
        Ok(outcome.certificate.head.time)
    }

    /// In rising order of number, and at least as new as the read that found the upload.
    pub async fn parts(&self, upload: &Upload) -> Result<Vec<Part>> {
        let (prefix, mut parts) = (self.parts_key(upload), Vec::new());
        let mut listing =
            Listing::new(Self { recency: Recency::NEVER_BACKWARD, ..*self }, prefix.clone(), "");
        while let Some(Listed::File { path, version }) = listing.next().await? {
            if let (Ok(number), Some(content)) = (path[prefix.path.len()..].parse::<u16>(), version.content) {
                parts.push(Part {
                    number: number.into(),
                    content,
                    time: version.time,
                    labels: Labels(version.metadata),
                });
            }
        }
        Ok(parts)
    }

    /// The parts go first, so that an end which is cut short leaves an upload that can be seen and aborted.
    /// Then it looks again, for parts that were saved meanwhile.
    pub async fn end_upload(&self, upload: &Upload) -> Result<()> {
        self.discard_parts(upload).await?;
        self.discard(self.upload_key(&upload.id)).await?;
        self.discard_parts(upload).await
    }

    async fn discard_parts(&self, upload: &Upload) -> Result<()> {
        let discards = stream::iter(self.parts(upload).await?)
            .map(|part| self.discard(self.part_key(upload, part.number)));
        discards.buffer_unordered(DELETES_AT_ONCE).try_collect().await
    }

    async fn discard(&self, key: Key) -> Result<()> {
        done_or_absent(&self.user.delete(&key, Condition::Always).await?)
    }

    fn upload_key(&self, id: &str) -> Key {
        self.hidden(&format!("uploads/{id}"))
    }

    pub fn parts_key(&self, upload: &Upload) -> Key {
        self.hidden(&format!("parts/{}/", upload.id))
    }

    pub fn part_key(&self, upload: &Upload, number: i32) -> Key {
        self.hidden(&format!("parts/{}/{number:05}", upload.id))
    }
}
