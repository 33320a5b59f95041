//! The envelope is the main metadata label of a private version. It holds the user's metadata and the root of the
//! readers' tree, encrypted.
//!
//! The stored content's root is the envelope's associated data. So a holder of the key authenticates the whole
//! file, and not only each chunk.
//!
//! The only other label is a tag, which ties the envelope to its path. It is apart so that a move need replace no more.

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::content::Content;
use keel_proof::limits::METADATA_BYTES;
use keel_proof::{Hash, Invalid, Metadata, PATH_LABEL, Version, encode};

use super::PrivacyError;
use super::cipher::{Keys, Kind, LEAST_PADDING_BYTES, ProjectKey, generation_of, stored_size};
use super::encoder::{Roots, UNREADABLE_ROOT, stored_leaf};

const LABEL: &str = "envelope";

/// What is left of [`METADATA_BYTES`] for the user, whatever the padding.
const USERS_BYTES: usize = METADATA_BYTES - 196;

#[derive(BorshSerialize, BorshDeserialize)]
struct Plain {
    /// Random, so that equal metadata does not give equal envelopes.
    nonce: [u8; 16],
    /// `None` for an unfinished upload.
    content: Option<Content>,
    metadata: Metadata,
}

/// The metadata that the servers are given in place of the user's.
pub(crate) fn seal(
    key: &ProjectKey,
    path: &str,
    nonce: Hash,
    roots: Option<Roots>,
    metadata: Metadata,
) -> Result<Metadata, Invalid> {
    if metadata.iter().map(|(name, value)| 8 + name.len() + value.len()).sum::<usize>() > USERS_BYTES {
        return Err(Invalid::Malformed("metadata may have at most 3900 bytes in a private project"));
    }
    let nonce = std::array::from_fn(|index| nonce.0[index]);
    let mut plain = encode(&Plain { nonce, content: roots.map(|roots| roots.readers), metadata });
    plain.resize(plain.len().next_multiple_of(LEAST_PADDING_BYTES as usize), 0);
    let envelope = key.encrypt(Kind::Envelope(roots.map(|roots| roots.stored)), &plain);
    let tag = path_tag(key, &envelope, path).0.to_vec();
    Ok(Metadata::from([(LABEL.to_owned(), envelope.into()), (PATH_LABEL.to_owned(), tag.into())]))
}

/// What the result of [`seal`] counts for in a quota.
pub(super) fn sealed_bytes(content: Content, metadata: &Metadata) -> u64 {
    let plain = encode(&Plain { nonce: [0; 16], content: Some(content), metadata: metadata.clone() });
    let rest =
        Metadata::from([(LABEL.to_owned(), Vec::new().into()), (PATH_LABEL.to_owned(), vec![0; 32].into())]);
    stored_size(plain.len() as u64) + keel_proof::records::metadata_bytes(&rest) as u64
}

fn path_tag(key: &ProjectKey, envelope: &[u8], path: &str) -> Hash {
    Hash(key.derive("path", &(envelope, path)))
}

/// Fails unless a holder of the key put this envelope at this path.
fn check_path(keys: &Keys, sealed: &Metadata, path: &str) -> Result<(), PrivacyError> {
    let envelope = sealed.get(LABEL).ok_or(PrivacyError::Undecryptable)?;
    // This hash compares in constant time.
    let expected = blake3::Hash::from(path_tag(keys.key_of(envelope)?, envelope, path).0);
    let is_tagged = sealed.get(PATH_LABEL).is_some_and(|tag| expected == tag[..]);
    if is_tagged { Ok(()) } else { Err(PrivacyError::Undecryptable) }
}

/// The tag with which a version that belongs at `from` belongs at `to`.
pub(crate) fn retag(keys: &Keys, sealed: &Metadata, from: &str, to: &str) -> Result<Hash, PrivacyError> {
    check_path(keys, sealed, from)?;
    Ok(path_tag(keys.key_of(&sealed[LABEL])?, &sealed[LABEL], to))
}

pub(crate) fn is_sealed(metadata: &Metadata) -> bool {
    metadata.keys().eq([LABEL, PATH_LABEL])
}

/// The generation of the key that opens this envelope.
pub(crate) fn generation(sealed: &Metadata) -> u32 {
    sealed.get(LABEL).map_or(0, |envelope| generation_of(envelope))
}

/// Decrypts an envelope into the readers' content and the user's metadata.
pub(crate) fn open(
    keys: &Keys,
    stored: Option<Content>,
    sealed: &Metadata,
) -> Result<(Option<Content>, Metadata), PrivacyError> {
    let plain =
        keys.decrypt(Kind::Envelope(stored), sealed.get(LABEL).ok_or(PrivacyError::Undecryptable)?)?;
    let Plain { content, metadata, .. } =
        Plain::deserialize(&mut &plain[..]).map_err(|_| PrivacyError::Undecryptable)?;
    if content.is_some() != stored.is_some() {
        return Err(PrivacyError::Undecryptable);
    }
    // Servers keep only the stored content, so readers must not be sent to another chunk.
    if content.is_some_and(|readers| readers.depth == 0 && stored != Some(stored_leaf(readers))) {
        return Err(PrivacyError::Malformed);
    }
    Ok((content, metadata))
}

/// Turns a stored version into the version that readers see. If that fails, the version keeps its stored size,
/// loses its metadata, and gets content that [`is_unreadable`](super::encoder::is_unreadable). A delete has no envelope.
pub(crate) fn open_version(
    keys: Result<&Keys, PrivacyError>,
    path: &str,
    version: &mut Version,
) -> Result<(), PrivacyError> {
    let sealed = std::mem::take(&mut version.metadata);
    let Some(stored) = version.content else { return Ok(()) };
    version.content = Some(Content { root: UNREADABLE_ROOT, ..stored });
    let keys = keys?;
    check_path(keys, &sealed, path)?;
    (version.content, version.metadata) = open(keys, Some(stored), &sealed)?;
    Ok(())
}
