//! What lets the next sync ask the feed, and list nothing in Keel. Without it that sync only takes longer.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Era, Hash, encode};

use super::Record;

const MARK: &[u8] = b"keel sync bookmark 1\n";

/// ⚠ At `cursor`, Keel had just the versions that the record has, but for the `others`. And a sync in this direction had
/// nothing more to do for any name that was as the record has it on both sides.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Bookmark {
    pub cursor: String,
    /// Those of the folder's rings.
    pub eras: Vec<Era>,
    pub others: BTreeSet<String>,
}

impl Record {
    /// `None` if the record has been written since the bookmark was.
    pub fn bookmark(&self) -> Option<Bookmark> {
        let bytes = fs::read(self.bookmark_path()).ok()?;
        let (checksum, bookmark): (Hash, Bookmark) = borsh::from_slice(bytes.strip_prefix(MARK)?).ok()?;
        (self.checksum_of(&bookmark).ok()? == checksum).then_some(bookmark)
    }

    /// Call it after [`Self::flush`].
    pub fn set_bookmark(&self, bookmark: &Bookmark) -> io::Result<()> {
        fs::write(self.bookmark_path(), [MARK, &encode(&(self.checksum_of(bookmark)?, bookmark))].concat())
    }

    pub fn remove_bookmark(&self) {
        _ = fs::remove_file(self.bookmark_path());
    }

    fn checksum_of(&self, bookmark: &Bookmark) -> io::Result<Hash> {
        let file = self.path.metadata()?;
        let stamp = (file.ino(), file.len(), file.ctime(), file.ctime_nsec());
        Ok(Hash::of("sync bookmark 1", &(stamp, self.is_reversed, bookmark)))
    }

    fn bookmark_path(&self) -> PathBuf {
        self.path.with_extension("bookmark")
    }
}
