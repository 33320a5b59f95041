//! A request's inline content, which is hashed once.

use std::fmt;
use std::ops::{Deref, DerefMut};
use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::Blob;
use keel_proof::content::Content;

/// Bytes that remember their hash. So the thread that checks a request's signature can hash its content too, and the
/// consensus part then only compares. The hash is never sent.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Inline {
    bytes: Blob,
    /// Boxed, so that a list of empty contents takes little more memory than one of blobs.
    #[borsh(skip)]
    described: OnceLock<Box<Content>>,
}

impl Inline {
    /// What a request must say of its content, if that is to be these bytes.
    pub fn describe(&self) -> Content {
        **self.described.get_or_init(|| Box::new(Content::of_chunk(&self.bytes)))
    }

    pub fn blob(&self) -> Blob {
        self.bytes.clone()
    }
}

impl<T: Into<Blob>> From<T> for Inline {
    fn from(bytes: T) -> Self {
        Self { bytes: bytes.into(), described: OnceLock::new() }
    }
}

/// A clone hashes for itself, as a peer does. The simulator sends clones.
impl Clone for Inline {
    fn clone(&self) -> Self {
        self.blob().into()
    }
}

impl Deref for Inline {
    type Target = Blob;

    fn deref(&self) -> &Blob {
        &self.bytes
    }
}

impl DerefMut for Inline {
    fn deref_mut(&mut self) -> &mut Blob {
        self.described.take();
        &mut self.bytes
    }
}

impl PartialEq for Inline {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for Inline {}

impl fmt::Debug for Inline {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.bytes.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hash_is_neither_sent_nor_kept_past_a_change() {
        let mut content = Inline::from(vec![1]);
        assert_eq!(content.describe(), Content::of_chunk(&[1]));
        assert_eq!(keel_proof::encode(&content), keel_proof::encode(&content.blob()));
        *content = vec![2].into();
        assert_eq!(content.describe(), Content::of_chunk(&[2]));
    }
}
