//! S3's multipart uploads. An upload ends exactly once: in an abort here, or in the save that completes it (see
//! `files`). Until then, its parts count against the project's quota.
//!
//! Only an upload's author may add parts to it. The ring cannot check an ETag, so another writer could otherwise
//! put different bytes under a part's ETag, and the author would then save those bytes in their own name.

use keel_proof::content::Content;
use keel_proof::upload::{MOST_PARTS, Upload, UploadId};
use keel_proof::{Key, Ledger, Metadata, Refusal, Request, RequestId, Right, Version, VersionNumber};

use crate::execution::{Execution, Step, first_bytes, require};

impl Execution {
    pub(crate) fn begin_upload(
        &mut self,
        id: RequestId,
        request: &Request,
        metadata: &Metadata,
    ) -> Step<UploadId> {
        let id = UploadId { begun: self.time, request: u64::from_be_bytes(first_bytes(id.0)) };
        require(self.state.upload(&request.key, id)?.is_none(), Refusal::Invalid)?;
        let before = self.ledger(request.key.project)?;
        let mut ledger = before;
        ledger.add_upload_record(0);
        self.require_room_for_records(&before, &ledger)?;

        let upload = Upload { id, author: request.author, metadata: metadata.clone(), bytes: 0, parts: 0 };
        self.state.set_upload(&request.key, &upload)?;
        self.ledgers.insert(request.key.project, ledger);
        Ok(id)
    }

    pub(crate) fn save_part(
        &mut self,
        id: RequestId,
        request @ Request { key, author, .. }: &Request,
        upload: UploadId,
        number: u16,
        content: Content,
        metadata: &Metadata,
    ) -> Step {
        require((1..=MOST_PARTS).contains(&number), Refusal::Invalid)?;
        let mut upload = self.own_upload(request, upload)?;
        let part = Version {
            born: self.born(),
            number: VersionNumber(number.into()),
            author: *author,
            request: id,
            time: self.time,
            content: Some(content),
            metadata: metadata.clone(),
            stack: Default::default(),
        };
        let replaced = self.state.part(key, upload.id, number)?.as_ref().map(Ledger::cost);
        let before = self.ledger(key.project)?;
        let mut ledger = before;
        replaced.into_iter().for_each(|bytes| ledger.remove_upload_record(bytes));
        ledger.add_upload_record(Ledger::cost(&part));
        self.require_room(key.project, &before, &ledger)?;
        self.require_room_for_records(&before, &ledger)?;

        upload.parts += u16::from(replaced.is_none());
        let replaced = replaced.unwrap_or(0);
        upload.bytes = upload.bytes.saturating_sub(replaced).saturating_add(Ledger::cost(&part));
        self.state.set_part(key, upload.id, number, &part)?;
        self.state.set_upload(key, &upload)?;
        self.ledgers.insert(key.project, ledger);
        self.release(replaced);
        Ok(())
    }

    pub(crate) fn abort_upload(&mut self, request: &Request, id: UploadId) -> Step {
        let key = &request.key;
        let upload = self.unfinished_upload(key, id)?;
        if upload.author != request.author {
            self.authorize(request, Right::Own)?;
        }
        let mut ledger = self.ledger(key.project)?;
        ledger.remove_upload(&upload);
        self.ledgers.insert(key.project, ledger);
        self.release(upload.bytes);
        Ok(self.state.remove_upload(key, id)?)
    }

    pub(crate) fn own_upload(&self, request: &Request, id: UploadId) -> Step<Upload> {
        let upload = self.unfinished_upload(&request.key, id)?;
        require(upload.author == request.author, Refusal::Denied)?;
        Ok(upload)
    }

    fn unfinished_upload(&self, key: &Key, id: UploadId) -> Step<Upload> {
        Ok(self.state.upload(key, id)?.ok_or(Refusal::NoUpload)?)
    }

    /// Refuses a change that exceeds the number of uploads and parts that the quota allows. They never expire, and may
    /// have no bytes to count, so their number needs a limit of its own.
    fn require_room_for_records(&self, before: &Ledger, after: &Ledger) -> Step {
        let fits = self
            .allowance(before)
            .is_none_or(|most| Ledger::allowance_for_records(after.upload_records) <= most);
        require(fits || after.upload_records <= before.upload_records, Refusal::Quota)
    }
}
