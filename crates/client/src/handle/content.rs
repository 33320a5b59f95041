//! Moving a file's bytes to its ring, and back.

use std::ops::Range;

use bytes::Bytes;
use keel_proof::content::Content;
use keel_proof::{Condition, Invalid, Key, Metadata, Op};

use super::User;
use crate::{Error, Prepared};

impl User {
    /// Signs a save. Nothing is saved until it is submitted.
    pub async fn prepare_save(
        &self,
        key: &Key,
        bytes: Bytes,
        condition: Condition,
        metadata: Metadata,
    ) -> Result<Prepared, Error> {
        let content = Content::of_chunk(&bytes);
        self.sign(key.clone(), Op::Save { condition, content, metadata }, bytes.into())
    }

    /// A range of content that is more than one chunk.
    pub(super) async fn fetch(
        &self,
        _key: &Key,
        _content: Content,
        _range: Range<u64>,
    ) -> Result<Bytes, Error> {
        Err(Error::Invalid(Invalid::Malformed("this client reads only content of one chunk")))
    }
}
