//! Unfinished multipart uploads. The ring keeps each with its parts, beside the file that it will become.
//!
//! So a part that was answered with 200 is as durable as any save, and an upload outlives its gateway. The
//! completed object refers to the parts' chunks, so no byte is sent twice.

use keel_client::{Applied, Error, Recency, Staged};
use keel_proof::call::{Action, Effect};
use keel_proof::content::Content;
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::upload::{PartsPage, UploadId};
use keel_proof::{Key, PublicKey, Refusal, RequestId, Time, Version};
use s3s::dto::ChecksumType;

use super::attempt::cancelled;
use super::{Attempt, Bucket, Labels};
use crate::checksum::Algorithm;
use crate::failure::{Failure, Result};

const ALGORITHM: &str = "s3.algorithm";
/// The label of a part, with the token of the call that saved it. Its time does not tell, since parts may share one.
const CALL: &str = "s3.call";
const FULL_OBJECT: &str = "s3.full-object";

pub struct Upload {
    pub key: Key,
    pub id: UploadId,
    pub author: PublicKey,
    pub plan: Plan,
}

/// What the request that begins an upload says about the object.
pub struct Plan {
    pub description: Labels,
    pub algorithm: Option<Algorithm>,
    /// Whether the checksum is of the object's bytes, and not of its parts' checksums.
    pub full_object: bool,
}

pub struct Part {
    pub number: i32,
    pub content: Content,
    pub time: Time,
    pub saved_by: RequestId,
    pub labels: Labels,
}

impl Plan {
    pub fn checksum_type(&self) -> Option<ChecksumType> {
        let kind = if self.full_object { ChecksumType::FULL_OBJECT } else { ChecksumType::COMPOSITE };
        self.algorithm.map(|_| ChecksumType::from_static(kind))
    }

    pub fn of(labels: &Labels) -> Self {
        Self {
            description: labels.description(),
            algorithm: labels.text(ALGORITHM).and_then(Algorithm::named),
            full_object: labels.text(FULL_OBJECT).is_some(),
        }
    }

    fn labels(self) -> Labels {
        let mut labels = self.description;
        if let Some(algorithm) = self.algorithm {
            labels.set(ALGORITHM, algorithm.name());
        }
        if self.full_object {
            labels.set(FULL_OBJECT, "");
        }
        labels
    }
}

impl Part {
    /// The time at which the call saved its part.
    pub fn saved_at(applied: Applied) -> Result<Time> {
        let Effect::PartSaved(time) = applied.effect else { return Err(cancelled()) };
        Ok(time)
    }

    fn of(Version { number, content, time, request, metadata, .. }: Version) -> Option<Self> {
        Some(Self {
            number: number.0 as i32,
            content: content?,
            time,
            saved_by: request,
            labels: Labels(metadata),
        })
    }
}

fn no_upload() -> Failure {
    Error::Refused(Refusal::NoUpload).into()
}

fn parse(id: &str) -> Result<UploadId> {
    id.parse().map_err(|_| no_upload())
}

impl Bucket<'_> {
    pub async fn begin_upload(&self, key: &Key, plan: Plan, attempt: Attempt) -> Result<UploadId> {
        let action = Action::BeginUpload { metadata: plan.labels().0 };
        let begin = async { Ok(self.call(key, attempt, action, None).await?) };
        match self.once(key, attempt, begin).await?.effect {
            Effect::UploadBegun(id) => Ok(id),
            _ => Err(cancelled()),
        }
    }

    /// Finds an unfinished upload. The read may be stale, but if the upload has ended, the ring refuses its next
    /// part.
    pub async fn upload(&self, key: &Key, id: &str) -> Result<Upload> {
        let id = parse(id)?;
        let page = match self.page_of_parts(key, id, u16::MAX, 1, Recency::NEVER_BACKWARD).await {
            Ok(Some(page)) => page,
            _ => self.page_of_parts(key, id, u16::MAX, 1, Recency::Fresh).await?.ok_or_else(no_upload)?,
        };
        let plan = Plan::of(&Labels(page.upload.metadata));
        Ok(Upload { key: key.clone(), id, author: page.upload.author, plan })
    }

    /// These reads serve a save, so they go on though the user has yet to accept a loss.
    async fn page_of_parts(
        &self,
        key: &Key,
        id: UploadId,
        from: u16,
        limit: u32,
        recency: Recency,
    ) -> Result<Option<PartsPage>, Error> {
        match self.user.parts(key, id, from, limit, recency).await {
            Err(Error::Rewound { .. }) => {
                Box::pin(self.user.past_losses().parts(key, id, from, limit, Recency::Fresh)).await
            }
            page => page,
        }
    }

    /// The upload's parts, in rising order of number.
    pub async fn parts(&self, Upload { key, id, .. }: &Upload, mut recency: Recency) -> Result<Vec<Part>> {
        let (mut parts, mut next) = (Vec::new(), Some(1));
        while let Some(from) = next {
            let page =
                self.page_of_parts(key, *id, from, PAGE_ITEMS, recency).await?.ok_or_else(no_upload)?;
            parts.extend(page.parts.into_iter().filter_map(Part::of));
            (next, recency) = (page.next, Recency::NEVER_BACKWARD);
        }
        Ok(parts)
    }

    /// Saves a part whose content is staged. Call it within [`Self::once`].
    pub async fn save_part(
        &self,
        upload: &Upload,
        number: u16,
        staged: Staged,
        mut labels: Labels,
        attempt: Attempt,
    ) -> Result<Applied> {
        attempt.token.iter().for_each(|token| labels.set(CALL, token.to_string()));
        let action =
            Action::SavePart { upload: upload.id, number, content: staged.content, metadata: labels.0 };
        Ok(self.call(&upload.key, attempt, action, Some(staged)).await?)
    }

    /// The labels of the part that another attempt of this call saved. They are empty if the part has been
    /// replaced or removed.
    pub async fn labels_of_part(&self, key: &Key, id: &str, number: u16, attempt: Attempt) -> Result<Labels> {
        let page = self.page_of_parts(key, parse(id)?, number, 1, Recency::NEVER_BACKWARD).await?;
        let part = page.and_then(|page| page.parts.into_iter().next()).and_then(Part::of);
        let token = attempt.token.map(|token| token.to_string());
        let part = part.filter(|part| part.labels.text(CALL) == token.as_deref());
        Ok(part.map(|part| part.labels).unwrap_or_default())
    }

    pub async fn abort_upload(&self, key: &Key, id: &str, attempt: Attempt) -> Result<()> {
        match self.call(key, attempt, Action::AbortUpload(parse(id)?), None).await?.effect {
            Effect::UploadAborted => Ok(()),
            _ => Err(cancelled()),
        }
    }
}
