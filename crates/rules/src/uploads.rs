//! Multipart uploads. An upload ends once: in an abort here, or in the save that completes it (see `files`).
//! Until then its parts count against the project's quota.

use keel_proof::content::Content;
use keel_proof::upload::{MOST_PARTS, Upload, UploadId};
use keel_proof::{Key, Metadata, Refusal, Request, RequestId, Version, VersionNumber};

use crate::execution::{Execution, Step, require};
use crate::retention::require_room;

impl Execution {
    pub(crate) fn begin_upload(
        &mut self,
        id: RequestId,
        request: &Request,
        metadata: &Metadata,
    ) -> Step<UploadId> {
        let start = id.0.0.first_chunk().expect("a hash has eight bytes");
        let id = UploadId { begun: self.time, request: u64::from_be_bytes(*start) };
        require(self.state.upload(&request.key, id)?.is_none(), Refusal::Invalid)?;
        let upload = Upload { id, author: request.author, metadata: metadata.clone(), bytes: 0 };
        self.state.set_upload(&request.key, &upload)?;
        Ok(id)
    }

    pub(crate) fn save_part(
        &mut self,
        id: RequestId,
        Request { key, author, .. }: &Request,
        upload: UploadId,
        number: u16,
        content: Content,
        metadata: &Metadata,
    ) -> Step {
        require((1..=MOST_PARTS).contains(&number), Refusal::Invalid)?;
        let mut upload = self.unfinished_upload(key, upload)?;
        let replaced = self.state.part(key, upload.id, number)?.map_or(0, |part| part.size());
        let before = self.ledger(key.project)?;
        let mut ledger = before;
        ledger.remove_parts(replaced);
        ledger.add_part(content.size);
        require_room(&before, &ledger)?;

        let part = Version {
            number: VersionNumber(number.into()),
            author: *author,
            request: id,
            time: self.time,
            content: Some(content),
            metadata: metadata.clone(),
            stack: Default::default(),
        };
        upload.bytes = upload.bytes.saturating_sub(replaced).saturating_add(content.size);
        self.state.set_part(key, upload.id, number, &part)?;
        self.state.set_upload(key, &upload)?;
        self.ledgers.insert(key.project, ledger);
        self.release(replaced);
        Ok(())
    }

    pub(crate) fn abort_upload(&mut self, key: &Key, id: UploadId) -> Step {
        let upload = self.unfinished_upload(key, id)?;
        let mut ledger = self.ledger(key.project)?;
        ledger.remove_parts(upload.bytes);
        self.ledgers.insert(key.project, ledger);
        self.release(upload.bytes);
        Ok(self.state.remove_upload(key, id)?)
    }

    pub(crate) fn unfinished_upload(&self, key: &Key, id: UploadId) -> Step<Upload> {
        Ok(self.state.upload(key, id)?.ok_or(Refusal::NoUpload)?)
    }
}
