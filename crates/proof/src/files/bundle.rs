//! Rule U5: a *bundle* is a publication that begins with its first change, and that only a write to one of its own files ends.

use std::io;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, Op, PublicKey, Request, RequestId};

/// The first bytes of an encoded [`Op::Save`], [`Op::Delete`] and [`Op::Extending`].
const CHANGES: [u8; 3] = [0, 1, 47];

/// No request's id begins with this, so no other publication's does.
const MARK: [u8; 12] = [0; 12];

/// A save or a delete that is checked now, and made when its bundle is published.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Bundled {
    /// Tells the author's bundles apart.
    pub nonce: u64,
    /// The bundle's folder is so many bytes of the request's path.
    pub folder_bytes: u16,
    pub op: Op,
}

/// Does not take itself, since decoding must not nest without bound.
impl BorshDeserialize for Bundled {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (nonce, folder_bytes, variant) = BorshDeserialize::deserialize_reader(reader)?;
        if !CHANGES.contains(&variant) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "only a save or a delete is bundled"));
        }
        Ok(Self { nonce, folder_bytes, op: Op::deserialize_variant(reader, variant)? })
    }
}

/// The id under which a bundle is published or abandoned.
pub fn bundle_id(author: &PublicKey, nonce: u64) -> RequestId {
    let mut hash = Hash::of("keel/bundle/1", &(author, nonce));
    hash.0[..MARK.len()].copy_from_slice(&MARK);
    RequestId(hash)
}

pub fn is_bundle(publication: RequestId) -> bool {
    publication.0.0.starts_with(&MARK)
}

impl Request {
    pub fn bundled(&self) -> Option<&Bundled> {
        if let Op::Bundled(bundled) = self.op.unprovided() { Some(bundled) } else { None }
    }
}
