//! The multipart uploads that S3's tools have begun and not ended. Their parts count against the quota.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Error as Cause, Recency};
use keel_proof::call::{Action, Call};
use keel_proof::upload::UploadId;
use keel_proof::{Key, Refusal, Time};

use crate::{Project, Result};

const ABORTS_AT_ONCE: usize = 64;

/// A multipart upload that has been neither completed nor aborted.
#[derive(Clone, Debug)]
pub struct UnfinishedUpload {
    /// The file that it would become.
    pub path: String,
    /// What its parts count against the quota.
    pub bytes: u64,
    id: UploadId,
}

impl UnfinishedUpload {
    /// When it was begun.
    pub fn begun(&self) -> Time {
        self.id.begun
    }

    /// Whether it was begun at least this long ago, by this machine's clock.
    pub fn is_older_than(&self, age: Duration) -> bool {
        age.is_zero() || self.begun() + age <= keel_net::now()
    }
}

impl Project {
    /// In the order of their paths.
    pub async fn unfinished_uploads(&self) -> Result<Vec<UnfinishedUpload>> {
        let list = async {
            let (top, mut uploads) = (Key::new(self.id(), ""), Vec::new());
            let mut next = Some(Default::default());
            while let Some(from) = next {
                let page = self.keel.user.uploads(&top, from, Recency::Fresh).await?;
                let found = page.uploads.into_iter();
                uploads.extend(found.map(|(path, it)| UnfinishedUpload { path, bytes: it.bytes, id: it.id }));
                next = page.next;
            }
            Ok::<_, Cause>(uploads)
        };
        Ok(self.keel.remembering(list).await?)
    }

    /// Drops these uploads' parts, and passes over any that has ended. Only an owner may abort another's.
    pub async fn abort_uploads(&self, uploads: &[UnfinishedUpload]) -> Result<()> {
        let abort = async |UnfinishedUpload { path, id, .. }| {
            let call = Call { token: None, alias: None, action: Action::AbortUpload(id) };
            match self.keel.user.call(&Key::new(self.id(), path), call, None).await {
                Ok(_) | Err(Cause::Refused(Refusal::NoUpload)) => Ok(()),
                Err(error) => Err(error.into()),
            }
        };
        let aborts = stream::iter(uploads.to_vec()).map(abort).buffer_unordered(ABORTS_AT_ONCE);
        self.keel.updating(aborts.try_collect()).await
    }
}
