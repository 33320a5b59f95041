//! How far a feed has got, in a form that a person or a script can keep.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use keel_proof::state::Position;
use keel_proof::{Hash, Invalid, Key, encode};

use crate::Error;

const DIGEST_BYTES: usize = 8;

/// Divides the paths into stretches, by their first paths. Each has the state up to which its changes have been shown,
/// or `None` if nothing has been. A stretch lies in one ring, until that ring splits.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursor(BTreeMap<String, Option<Position>>);

impl Cursor {
    /// The position of the stretch that has this path, and the first path of the next stretch.
    pub fn at(&self, path: &str) -> (Option<Position>, Option<String>) {
        let here = self.0.range::<str, _>((Unbounded, Included(path))).next_back();
        let next = self.0.range::<str, _>((Excluded(path), Unbounded)).next();
        (here.and_then(|(_, position)| *position), next.map(|(start, _)| start.clone()))
    }

    /// Each stretch, as [`Self::at`] gives it, with its first path.
    pub fn stretches(&self) -> impl Iterator<Item = (String, Option<Position>, Option<String>)> + '_ {
        self.0.keys().map(|start| {
            let (position, end) = self.at(start);
            (start.clone(), position, end)
        })
    }

    /// Moves the paths from `start` up to `end`, which are all in one stretch, to this position.
    pub fn advance(&mut self, start: String, end: Option<String>, position: Option<Position>) {
        if let Some(end) = end {
            let (rest, _) = self.at(&end);
            self.0.insert(end, rest);
        }
        self.0.insert(start, position);
    }

    pub fn to_text(&self, prefix: &Key) -> String {
        hex::encode([&self.digest(prefix)[..DIGEST_BYTES], &encode(&self.0)].concat())
    }

    /// ⚠ With a cursor of other files, or a mistyped one, changes would be missed without a sign.
    pub fn from_text(text: &str, prefix: &Key) -> Result<Self, Error> {
        let parse = || {
            let bytes = hex::decode(text.trim()).ok()?;
            let (digest, body) = bytes.split_at_checked(DIGEST_BYTES)?;
            Some(Self(borsh::from_slice(body).ok()?))
                .filter(|cursor| cursor.digest(prefix).starts_with(digest))
        };
        let why = "the cursor is mistyped, or is of another address or an earlier project of this name";
        parse().ok_or(Error::Invalid(Invalid::Malformed(why)))
    }

    fn digest(&self, prefix: &Key) -> [u8; 32] {
        Hash::of("keel/cursor/1", &(prefix, &self.0)).0
    }
}
