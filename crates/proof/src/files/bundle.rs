//! Rule U5: a *bundle* is a publication that begins with its first change, and that only a write to one of its own files ends.

use std::io;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::publication::Publication;
use crate::{Hash, KeyRange, Op, ProjectId, PublicKey, Request, RequestId};

/// The first bytes of an encoded [`Op::Save`], [`Op::Delete`] and [`Op::Extending`].
const CHANGES: [u8; 3] = [0, 1, 47];

/// No request's id begins with this, so no other publication's does.
const MARK: [u8; 12] = [0; 12];

/// In place of a folder's length, from ruleset 4: the bundle has no folder, and takes any path that its ring holds.
pub const NO_FOLDER: u16 = u16::MAX;

/// Ends the place of such a bundle, and no bundle's folder.
const PLACE_ENDING: char = '\0';

/// A save or a delete that is checked now, and made when its bundle is published.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Bundled {
    /// Tells the author's bundles apart.
    pub nonce: u64,
    /// The bundle's folder is so many bytes of the request's path, unless this is [`NO_FOLDER`].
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

/// Where among a project's paths this ring keeps a bundle that has no folder. A split leaves it with the first half.
pub fn place_in(range: &KeyRange, project: ProjectId) -> String {
    let start = if range.start.project == project { &range.start.path } else { "" };
    format!("{start}{PLACE_ENDING}")
}

impl Publication {
    /// Whether it is a bundle whose `folder` is only its [place](place_in).
    pub fn has_no_folder(&self) -> bool {
        is_bundle(self.id) && self.folder.ends_with(PLACE_ENDING)
    }

    /// What all its paths begin with. A change is staged under the rest.
    pub fn prefix(&self) -> &str {
        if self.has_no_folder() { "" } else { &self.folder }
    }
}

impl Request {
    pub fn bundled(&self) -> Option<&Bundled> {
        if let Op::Bundled(bundled) = self.op.unprovided() { Some(bundled) } else { None }
    }
}
