//! The checks on an entry that need no state: its signature (rule H2), its expiry (rule X1) and its receipts (rule X2).

use keel_proof::limits::{ENTRY_BYTES, LEAP, REQUEST_LIFETIME};
use keel_proof::{Entry, Invalid, RequestKey, Time};

use crate::Rules;

impl Rules {
    /// Checks an entry's signature, shape, size, key range, expiry and receipts.
    pub fn admit(&self, entry: &Entry, time: Time) -> Result<RequestKey, Invalid> {
        self.check_bounds(entry, time)?;
        self.check_level(&entry.signed.request.op)?;
        let key = self.verifier.request(self.committee.cluster, &entry.signed)?;
        self.check_receipts(entry, time)?;
        Ok(key.into_inner())
    }

    /// Like [`Self::admit`], for an entry whose signatures a quorum or this server has checked before.
    pub(crate) fn readmit(&self, entry: &Entry, time: Time) -> Result<RequestKey, Invalid> {
        self.check_bounds(entry, time)?;
        entry.signed.request.check_shape()?;
        Ok(entry.signed.request.request_key())
    }

    fn check_bounds(&self, entry: &Entry, time: Time) -> Result<(), Invalid> {
        let request = &entry.signed.request;
        if !self.committee.range.contains(&request.key) {
            Err(Invalid::Range)
        } else if !request.op.is_valid_under(self.committee.ruleset) {
            Err(Invalid::Malformed("the ring's present rules have no such operation"))
        } else if request.expires < time {
            // Rule X1: the request's outcome may have been dropped by now, so the request could apply twice.
            Err(Invalid::Expired)
        } else if request.expires > time + REQUEST_LIFETIME {
            Err(Invalid::Malformed("a request expires too far in the future; check this machine's clock"))
        } else if encoded_size(entry) > ENTRY_BYTES {
            Err(Invalid::Malformed("a request may have at most 64 KiB, content aside"))
        } else {
            Ok(())
        }
    }

    /// Rule X2: content that is too large to travel in the block must be on the disks of 2f+1 members already.
    fn check_receipts(&self, Entry { signed, receipts }: &Entry, time: Time) -> Result<(), Invalid> {
        match signed.request.large_content() {
            Some(content) => {
                content.check_shape()?;
                self.committee.check_signers(receipts.iter().map(|receipt| receipt.server))?;
                // Rule H5. A receipt from a time that was taken back is at least this far ahead, and its lease may have
                // ended.
                if receipts.iter().any(|receipt| receipt.expires > time + LEAP) {
                    return Err(Invalid::Malformed("a receipt ends too far in the future"));
                }
                let project = signed.request.key.project;
                let check = |receipt| self.verifier.receipt(&self.committee, project, content, time, receipt);
                receipts.iter().try_for_each(check)
            }
            _ if receipts.is_empty() => Ok(()),
            _ => Err(Invalid::Malformed("only large content has receipts")),
        }
    }
}

pub(crate) fn encoded_size(entry: &Entry) -> usize {
    borsh::object_length(entry).unwrap_or(usize::MAX)
}
