//! Reading the kept chunks back, pack by pack and from start to end, with one read of the device for each step.
//!
//! A pack's table says what the pack should hold, and the index is asked only about a chunk that does not match. A table
//! that is missing or damaged is written on the way, which is also how the packs of format 8 get theirs.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_machine::Scrubbed;
use keel_proof::content::ChunkId;
use keel_proof::{Blob, KeyRange, ProjectId, encode};

use super::{Kept, Key, OPEN, Unindexed};
use crate::chunks::pack::{Labels, Place};
use crate::chunks::table::Section;
use crate::index::Table;

/// A disk that seeks spends most of such a read on the transfer, and keeps another reader waiting for 30 ms.
const STEP_BYTES: u64 = 4 << 20;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Cursor {
    pack: u64,
    /// The round ends with this pack, which was the newest when the round began.
    last: u64,
    offset: u64,
    /// Where the pack's table has the section that covers `offset`.
    section: u64,
}

impl Kept {
    /// See [`keel_machine::Disk::scrub`].
    pub fn scrub(&self, place: Option<Blob>, ranges: &[KeyRange]) -> Scrubbed {
        let (mut at, length) = {
            let lengths = self.lengths.lock();
            let start =
                Cursor { last: lengths.last_key_value().map_or(0, |(last, _)| *last), ..Cursor::default() };
            let at: Cursor = place.and_then(|place| borsh::from_slice(&place).ok()).unwrap_or(start);
            match lengths.range(at.pack..).find(|(_, length)| **length > 0) {
                Some((&pack, &length)) if pack == at.pack && pack <= at.last => (at, length),
                Some((&pack, &length)) if pack <= at.last => {
                    (Cursor { pack, last: at.last, ..start }, length)
                }
                _ => return Scrubbed::default(),
            }
        };
        let next_pack = Cursor { pack: at.pack + 1, offset: 0, section: 0, ..at };
        let Ok((Section { end, mut chunks, .. }, next_section)) = self.section_at(at, length) else {
            return Scrubbed {
                next: Some(encode(&next_pack).into()),
                has_unread: true,
                ..Scrubbed::default()
            };
        };
        let is_wanted = |id: &ChunkId| ranges.iter().any(|range| range.meets(id.project));
        chunks
            .retain(|(id, place)| at.offset <= place.offset.into() && place.end() <= length && is_wanted(id));
        let limit = chunks.first().map_or(0, |(_, first)| u64::from(first.offset) + STEP_BYTES);
        let (now, later) =
            chunks.split_at(chunks.partition_point(|(_, place)| u64::from(place.offset) < limit));
        match (later.first(), next_section) {
            (Some((_, place)), _) => at.offset = place.offset.into(),
            (None, Some(section)) if end < length => (at.offset, at.section) = (end, section),
            (None, _) => at = next_pack,
        }
        Scrubbed { next: Some(encode(&at).into()), ..self.check(now) }
    }

    /// Checks some chunks of one pack, which are in the order of their offsets.
    fn check(&self, chunks: &[(ChunkId, Place)]) -> Scrubbed {
        let Some(&(_, Place { pack, offset, .. })) = chunks.first() else { return Scrubbed::default() };
        let bytes = chunks.iter().map(|(_, place)| place.end()).fold(0, u64::max) - u64::from(offset);
        let stretch = self.page_cache.read_stored(&self.folders.pack(pack), offset.into(), bytes as usize);
        let mut scrubbed = Scrubbed { bytes, ..Scrubbed::default() };
        for (id, place) in chunks {
            let is_intact = !self.is_unreadable(id, *place)
                && stretch.as_ref().is_ok_and(|stretch| place.find_in(stretch, offset, id).is_some());
            if is_intact || !self.is_at(id, *place) || self.read_stored_at(id, *place).is_some() {
                continue;
            }
            scrubbed.has_unread |= self.is_at(id, *place) && !self.is_unreadable(id, *place);
            scrubbed.damaged.extend(self.size(id).is_none().then_some(*id));
        }
        scrubbed
    }

    fn is_at(&self, id: &ChunkId, place: Place) -> bool {
        let is_placed = matches!(self.unindexed.lock().get(id), Some(Unindexed::Placed(at)) if *at == place);
        is_placed || self.indexed(id) == Some(place)
    }

    /// The chunks from the cursor on, and where the table has the next section. That is `None` if these are the pack's
    /// last chunks.
    fn section_at(
        &self,
        Cursor { pack, offset, section, .. }: Cursor,
        length: u64,
    ) -> io::Result<(Section, Option<u64>)> {
        // A chunk enters the table, then the index, and then stops being unindexed. So look in the opposite order.
        let placed = |(id, chunk): (&ChunkId, &Unindexed)| match chunk {
            Unindexed::Placed(place) if place.pack == pack => Some((*id, *place)),
            _ => None,
        };
        let mut chunks = Vec::from_iter(self.unindexed.lock().iter().filter_map(placed));
        let indexed: u64 = self.index.try_get(Table::Packs, &pack)?.unwrap_or(0);
        let table = self.folders.table(pack);
        let stored = table.read(section).filter(|(stored, _)| stored.start <= offset);
        if let Some((stored, next)) = stored {
            return Ok((Section { end: stored.end.max(offset), ..stored }, Some(next)));
        }
        if length == OPEN {
            chunks.extend(if offset < indexed { self.indexed_in(pack, offset)? } else { Vec::new() });
            chunks.sort_unstable_by_key(|(_, place)| place.offset);
            return Ok((Section { start: offset, end: OPEN, chunks }, None));
        }
        let (chunks, end) = match self.labelled(pack, offset, length) {
            Some(labelled) => labelled,
            None => (self.indexed_in(pack, offset)?, length),
        };
        table.cut(section);
        table.append(offset, end, &chunks);
        let stored = table.read(section).filter(|(stored, _)| stored.start == offset);
        let (made, next) = stored.unwrap_or((Section { start: offset, end, chunks }, section));
        Ok((made, Some(next)))
    }

    /// The next step's chunks by their labels, and where they end. `None` unless each label follows the last chunk.
    fn labelled(&self, pack: u64, start: u64, length: u64) -> Option<(Vec<(ChunkId, Place)>, u64)> {
        let (mut labels, mut chunks, mut end) =
            (Labels::new(pack, &self.folders.pack(pack), start).ok()?, Vec::new(), start);
        while end < length.min(start + STEP_BYTES) {
            let (id, place) = labels.next().ok()?.filter(|(_, place)| end == u64::from(place.offset))?;
            chunks.push((id, place));
            end = place.end();
        }
        Some((chunks, end))
    }

    /// The chunks that the index places in a pack from this offset on, in the pack's order. It reads the whole index, so
    /// it is only for a pack whose labels cannot be followed.
    pub(super) fn indexed_in(&self, pack: u64, offset: u64) -> io::Result<Vec<(ChunkId, Place)>> {
        let mut chunks = Vec::new();
        self.index.for_each(Table::Chunks, |(project, hash): Key, place: Place| {
            if place.pack == pack && offset <= place.offset.into() && self.exists(place) {
                chunks.push((ChunkId { project: ProjectId(u128::from_be_bytes(project)), hash }, place));
            }
        })?;
        chunks.sort_unstable_by_key(|(_, place)| place.offset);
        Ok(chunks)
    }
}
