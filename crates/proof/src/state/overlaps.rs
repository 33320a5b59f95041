//! The notes of what old versions share with their successors (rule W20).

use super::Changes;
use super::schema::{self, Part, section};
use crate::map::MissingNode;
use crate::overlap::Overlap;
use crate::{Key, Ledger, VersionNumber};

fn overlap_key(path: &str, count: u64) -> Vec<u8> {
    [&schema::history_prefix(path)[..], &count.to_be_bytes()].concat()
}

impl Changes {
    /// This version's overlap with its successor, and its predecessor's with it.
    pub fn overlaps(&self, key: &Key, number: VersionNumber) -> Result<[Option<Overlap>; 2], MissingNode> {
        let (overlaps, place) =
            (section(key.project, Part::Overlaps), overlap_key(&key.path, number.count()));
        let earlier: Option<Overlap> =
            self.map.last_in_range(&overlaps, &overlap_key(&key.path, 0), &place)?;
        Ok([self.map.get(&overlaps, &place)?, earlier.filter(|earlier| earlier.with == number)])
    }

    /// One of no bytes is removed.
    pub fn set_overlap(&mut self, key: &Key, overlap: &Overlap) -> Result<(), MissingNode> {
        let (overlaps, place) =
            (section(key.project, Part::Overlaps), overlap_key(&key.path, overlap.of.count()));
        if overlap.bytes == 0 {
            self.map.remove(&overlaps, &place)
        } else {
            self.map.insert(&overlaps, &place, overlap)
        }
    }

    /// Removes the overlap of a version that went to the other half of a split. That half counts the file from then on.
    pub fn shed_overlap(
        &mut self,
        ledger: &mut Ledger,
        key: &Key,
        number: VersionNumber,
    ) -> Result<(), MissingNode> {
        if ledger.shared_bytes > 0
            && let [Some(own), _] = self.overlaps(key, number)?
        {
            ledger.shared_bytes = ledger.shared_bytes.saturating_sub(own.bytes);
            self.set_overlap(key, &Overlap { bytes: 0, ..own })?;
        }
        Ok(())
    }
}
