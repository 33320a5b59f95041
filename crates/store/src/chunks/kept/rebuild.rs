//! Bringing the index up to date with the packs, at a start. After a kill it lacks their last few chunks, and a new index
//! lacks them all. A pack is read only where its table does not cover it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;

use keel_machine::{Lease, Leases};
use keel_proof::content::ChunkId;

use super::{Kept, PACK_BYTES, Packed, key};
use crate::chunks::pack::{self, Place};
use crate::device;
use crate::index::Table;

impl Kept {
    /// For each pack, `covered` has how far the index covers it, and `lengths` how long it is.
    pub(super) fn catch_up(
        &self,
        covered: &BTreeMap<u64, u64>,
        lengths: &BTreeMap<u64, u64>,
    ) -> io::Result<()> {
        let (mut batch, mut lost_bytes) = (self.index.batch(), 0);
        for (&pack, &length) in lengths {
            let covered = covered.get(&pack).copied().unwrap_or(0);
            if covered < length {
                self.index_tail(pack, covered, length)?;
            } else if length < covered {
                batch.insert(Table::Packs, &pack, &length);
                lost_bytes += covered - length;
            }
        }
        if lost_bytes > 0 {
            self.marks.on_loss()?;
            tracing::warn!(
                "{lost_bytes} bytes of packs are gone: what is needed of them is fetched from the other members"
            );
        }
        batch.commit()
    }

    fn index_tail(&self, pack: u64, mut covered: u64, length: u64) -> io::Result<()> {
        let (table, blame) = (self.folders.table(pack), |error| self.folders.blame(pack, error));
        let file = self.device.open_as_stored(&self.folders.pack(pack)).map_err(blame)?;
        let (mut listed, mut table_end) = (0, 0);
        for (mut section, next) in table.sections(length) {
            (listed, table_end) = (section.end, next);
            if covered < listed {
                let mut hole = 0;
                section
                    .chunks
                    .retain(|(id, at)| covered < at.end() && self.is_still_there(&file, id, *at, &mut hole));
                self.enter_found(pack, listed, section.chunks)?;
                covered = listed;
            }
        }
        if covered == length {
            return Ok(());
        }
        self.folders.sync_name(pack, self.device).map_err(blame)?;
        let (tail, first_bad) =
            device::read_around_damage(&file, covered..covered + 2 * PACK_BYTES).map_err(blame)?;
        let chunks = pack::scan(pack, covered as u32, &tail);
        // ⚠ The error may pass. So the next start reads this stretch again, and the compactor leaves the pack alone.
        if first_bad.is_some() {
            return self.enter_found(pack, covered, chunks);
        }
        if listed == covered {
            table.cut(table_end);
            table.append(covered, length, &chunks);
        }
        self.enter_found(pack, length, chunks)
    }

    /// Whether a chunk that a table lists is to be indexed. `hole` is the pack's next hole, as far as that is known.
    ///
    /// ⚠ The chunk may have been discarded since, or dropped as damaged and written to another pack. So it is read if it
    /// has a hole, or would replace another copy.
    fn is_still_there(&self, pack: &File, id: &ChunkId, place: Place, hole: &mut u64) -> bool {
        if *hole <= place.offset.into() {
            *hole = device::next_hole(pack, place.offset.into()).unwrap_or(0);
        }
        let read = || place.read_stored(&self.page_cache, &self.folders.pack(place.pack));
        match self.indexed(id) {
            Some(_) => matches!(read(), Ok(Some((found, _))) if found == *id),
            None => place.end() <= *hole || !matches!(read(), Ok(None)),
        }
    }

    fn enter_found(&self, pack: u64, end: u64, chunks: Vec<(ChunkId, Place)>) -> io::Result<()> {
        // The index may have replaced a damaged one, or lost the end of its journal to a bad sector. The chunks'
        // leases are then lost, so mark them as such.
        let (mut batch, lost) =
            (self.index.batch(), Leases::default().with(Lease::Firm(keel_machine::Kept::LOST_LEASE)));
        for (id, _) in chunks.iter().filter(|(id, _)| self.lease_of(id).is_none()) {
            batch.insert(Table::Leases, &key(id), &lost);
        }
        batch.commit()?;
        self.enter(Packed { pack, end, is_last: false, chunks })
    }
}
