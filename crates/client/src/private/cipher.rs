//! A project's keys, and the one way in which they encrypt: AES-256-GCM over segments.
//!
//! ```text
//! message = segment+
//! segment = generation:u32 salt:16 ciphertext tag:16
//! ```
//!
//! Each segment can be decrypted without the others, so a range of a chunk costs only its own segments. The salt
//! picks the AES key, and the nonce is the segment's number. Two messages share a salt only if they are equal.

use std::ops::Range;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use borsh::BorshSerialize;
use keel_proof::content::{Chunk, Content};
use keel_proof::{Hash, encode};

use super::PrivacyError;

/// The bytes of plain text in one segment.
pub(super) const SEGMENT_BYTES: u64 = 16 * 1024;

/// A data chunk of this size or more is padded to whole segments, which hides where exactly its file was cut.
pub(super) const PADDED_FROM_BYTES: u64 = 128 * 1024;

/// Smaller chunks, and envelopes, are padded to a multiple of this, so that a length does not give away a short text.
pub(super) const LEAST_PADDING_BYTES: u64 = 64;

const SALT_BYTES: usize = 16;
const HEADER_BYTES: usize = size_of::<u32>() + SALT_BYTES;
const TAG_BYTES: usize = 16;
const OVERHEAD_BYTES: u64 = (HEADER_BYTES + TAG_BYTES) as u64;
const STORED_SEGMENT_BYTES: u64 = SEGMENT_BYTES + OVERHEAD_BYTES;

type Salt = [u8; SALT_BYTES];

/// What a message holds. The kind is authenticated, so that one kind cannot be passed off as another.
#[derive(Clone, Copy, BorshSerialize)]
pub(crate) enum Kind {
    Data,
    Index,
    /// The envelope of this stored content, or of an unfinished upload.
    Envelope(Option<Content>),
    PreviousKey,
}

/// One generation of a project's key.
pub(crate) struct ProjectKey {
    pub(super) generation: u32,
    pub(super) secret: [u8; 32],
}

/// Every generation of a project's key, oldest first. There is at least one.
pub(crate) struct Keys(pub(super) Vec<Arc<ProjectKey>>);

/// The size of a data chunk that holds this many bytes of plain text.
pub(crate) fn stored_size(size: u64) -> u64 {
    let padded = padded_size(size);
    padded.saturating_add(padded.div_ceil(SEGMENT_BYTES) * OVERHEAD_BYTES)
}

/// The stored range of the segments that hold this range of plain text. It may end past the end of the message.
pub(crate) fn stored_range(range: &Range<u64>) -> Range<u64> {
    let (first, past) = (range.start / SEGMENT_BYTES, range.end.div_ceil(SEGMENT_BYTES));
    first.saturating_mul(STORED_SEGMENT_BYTES)..past.saturating_mul(STORED_SEGMENT_BYTES)
}

/// The generation that these segments claim to be encrypted under.
pub(crate) fn generation_of(segments: &[u8]) -> u32 {
    segments.first_chunk().copied().map_or(0, u32::from_le_bytes)
}

fn padded_size(size: u64) -> u64 {
    let step = if size < PADDED_FROM_BYTES { LEAST_PADDING_BYTES } else { SEGMENT_BYTES };
    size.max(1).div_ceil(step).saturating_mul(step)
}

fn nonce(segment: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&segment.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl ProjectKey {
    /// Derives a secret for one purpose.
    pub(crate) fn derive(&self, label: &str, context: &impl BorshSerialize) -> [u8; 32] {
        *blake3::keyed_hash(&self.secret, &encode(&(label, self.generation, context))).as_bytes()
    }

    /// A public commitment to the key, with which each holder checks that they were given the same key as the
    /// others.
    pub(super) fn commitment(&self) -> Hash {
        Hash(self.derive("commitment", &()))
    }

    /// Encrypts deterministically, so that an unchanged chunk need not be sent again.
    ///
    /// ⚠ The salt depends on everything that goes into the cipher. Otherwise one key and nonce could be used for
    /// two inputs.
    pub fn encrypt(&self, kind: Kind, plain: &[u8]) -> Vec<u8> {
        let digest = blake3::keyed_hash(&self.derive("salt", &kind), plain);
        let salt: &Salt = digest.as_bytes().first_chunk().expect("a hash is longer than a salt");
        let size = plain.len() as u64;
        let (cipher, associated) = (self.cipher(salt), encode(&(kind, size)));
        let padded = if matches!(kind, Kind::Data) { padded_size(size) } else { size };
        let mut message = Vec::with_capacity(stored_size(size) as usize);
        for number in 0..padded.div_ceil(SEGMENT_BYTES) {
            message.extend(self.generation.to_le_bytes());
            message.extend(salt);
            let (body, start) = (message.len(), number * SEGMENT_BYTES);
            message.extend_from_slice(&plain[start as usize..size.min(start + SEGMENT_BYTES) as usize]);
            message.resize(body + (padded - start).min(SEGMENT_BYTES) as usize, 0);
            let tag = cipher.seal_in_place_separate_tag(
                nonce(number),
                Aad::from(&associated),
                &mut message[body..],
            );
            message.extend(tag.expect("a segment is far below AES-GCM's limit").as_ref());
        }
        message
    }

    pub fn encrypt_chunk(&self, kind: Kind, plain: &[u8]) -> Chunk {
        Chunk::new(self.encrypt(kind, plain).into())
    }

    /// `segments` are the [`stored_range`] of `range`, in a message with `size` bytes of plain text.
    fn decrypt_range(&self, kind: Kind, size: u64, range: Range<u64>, segments: &[u8]) -> Option<Vec<u8>> {
        let header = segments.first_chunk::<HEADER_BYTES>()?;
        let (cipher, associated) = (self.cipher(header.last_chunk()?), encode(&(kind, size)));
        let (first, mut plain) = (range.start / SEGMENT_BYTES, Vec::with_capacity(segments.len()));
        for (segment, number) in segments.chunks(STORED_SEGMENT_BYTES as usize).zip(first..) {
            let start = plain.len();
            plain.extend_from_slice(segment.strip_prefix(header)?);
            let opened = cipher.open_in_place(nonce(number), Aad::from(&associated), &mut plain[start..]);
            let end = start + opened.ok()?.len();
            plain.truncate(end);
        }
        let skipped = first * SEGMENT_BYTES;
        let wanted = (range.start - skipped) as usize..(range.end.checked_sub(skipped)?) as usize;
        plain.get(wanted.clone())?;
        plain.truncate(wanted.end);
        plain.drain(..wanted.start);
        Some(plain)
    }

    /// Decrypts a whole message. Not for [`Kind::Data`], whose padding hides its size.
    pub(super) fn decrypt(&self, kind: Kind, message: &[u8]) -> Option<Vec<u8>> {
        let stored = message.len() as u64;
        let size = stored.checked_sub(stored.div_ceil(STORED_SEGMENT_BYTES) * OVERHEAD_BYTES)?;
        self.decrypt_range(kind, size, 0..size, message)
    }

    fn cipher(&self, salt: &Salt) -> LessSafeKey {
        let key = UnboundKey::new(&AES_256_GCM, &self.derive("cipher", salt));
        LessSafeKey::new(key.expect("a derived secret has the length of an AES-256 key"))
    }
}

impl Keys {
    pub fn current(&self) -> &Arc<ProjectKey> {
        self.0.last().expect("a keyring begins with a key")
    }

    pub fn has(&self, generation: u32) -> bool {
        (generation as usize) < self.0.len()
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &Arc<ProjectKey>> {
        self.0.iter().rev()
    }

    /// Decrypts a whole message of any kind but [`Kind::Data`].
    pub fn decrypt(&self, kind: Kind, message: &[u8]) -> Result<Vec<u8>, PrivacyError> {
        self.key_of(message)?.decrypt(kind, message).ok_or(PrivacyError::Undecryptable)
    }

    /// A range of a data chunk with `size` bytes of plain text, from the segments at its [`stored_range`].
    pub fn decrypt_data(
        &self,
        size: u64,
        range: Range<u64>,
        segments: &[u8],
    ) -> Result<Vec<u8>, PrivacyError> {
        self.key_of(segments)?
            .decrypt_range(Kind::Data, size, range, segments)
            .ok_or(PrivacyError::Undecryptable)
    }

    pub(super) fn key_of(&self, segments: &[u8]) -> Result<&ProjectKey, PrivacyError> {
        self.0.get(generation_of(segments) as usize).map(Arc::as_ref).ok_or(PrivacyError::Undecryptable)
    }
}
