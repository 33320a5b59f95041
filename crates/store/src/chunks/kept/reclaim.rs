//! Reclaiming the space of discarded chunks. A large chunk becomes a hole in its pack at once. A small chunk shares
//! disk blocks with its neighbours, so it stays as waste until the compactor rewrites its pack.
//!
//! ⚠ A pack is deleted only once every byte of it is accounted for, every chunk that the index placed in it is
//! synced elsewhere, and the index that says so is synced too. If anything is in doubt, the pack stays.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_machine::Leases;
use keel_proof::Time;
use keel_proof::content::ChunkId;
use keel_proof::limits::INLINE_BYTES;

use super::{Kept, OPEN, PACK_BYTES, key};
use crate::chunks::pack::{Labels, Place, Writer};
use crate::device;
use crate::index::{Batch, Table};

/// A pack is rewritten once a third of it is waste. So each byte freed costs at most two bytes written.
const WASTE_ONE_IN: u64 = 3;

/// The space that a hole fails to free, in the partial blocks at its two ends, on average.
const EDGE_BYTES: u64 = 4096;

/// A step of the compactor ends once it has copied or scanned this many bytes, and is followed by a pause. A
/// compactor that falls behind finds emptier packs, and so frees more for the same effort.
const COPIED_BYTES: u64 = 512 << 10;
const SCANNED_BYTES: u64 = 4 << 20;
const PAUSE: Duration = Duration::from_millis(4);
const IDLE: Duration = Duration::from_secs(3);

/// What has been discarded from one pack.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Loss {
    waste: u64,
    holes: u64,
}

/// Rewrites wasteful packs, one at a time.
#[derive(Default)]
pub struct Compactor {
    /// The pack that is being rewritten, and the position in it.
    victim: Option<(u64, Labels)>,
    writer: Option<Writer>,
    /// The packs that could not be read to the end. They are left alone until the next start.
    doubtful: BTreeSet<u64>,
}

impl Kept {
    /// Removes a chunk from the index, and returns its place. Does nothing if the chunk is not indexed yet, is
    /// pinned, or is leased until `time` or later.
    pub fn discard(&self, id: &ChunkId, time: Time) -> io::Result<Option<Place>> {
        let _indexing = self.indexing.lock();
        // An unreadable lease may still be in force.
        let Ok(lease) = self.index.try_get(Table::Leases, &key(id)) else { return Ok(None) };
        let unleased = lease.map(Leases::end) < Some(time);
        let place = self.indexed(id).filter(|_| unleased && !self.unindexed.lock().contains_key(id));
        let Some(place) = place.filter(|_| self.begin_discard(id)) else { return Ok(None) };
        let mut batch = self.index.batch();
        batch.remove(Table::Chunks, &key(id));
        if lease.is_some() {
            batch.remove(Table::Leases, &key(id));
        }
        self.count_loss(&mut batch, place);
        batch.commit()?;
        self.guard.lock().discarding = None;
        Ok(Some(place))
    }

    /// Punches holes for discarded chunks. The index is synced first, since after a crash it could otherwise point
    /// at a hole.
    ///
    /// Each chunk's label stays. A power cut can undo the zeroing of a hole's first and last blocks, and the
    /// compactor needs the label to skip what is left there.
    pub fn free(&self, places: &[Place]) -> io::Result<()> {
        self.index.sync()?;
        for place in places {
            match device::punch(&device::numbered(&self.folder, place.pack), place.content()) {
                Ok(()) => self.count_hole(*place)?,
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    tracing::warn!("cannot free the space of a chunk in pack {}: {error}", place.pack);
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Whether a pack of this length is worth rewriting.
    fn is_wasteful(&self, pack: u64, length: u64) -> bool {
        self.index.get(Table::Losses, &pack).is_some_and(|loss: Loss| loss.share_of(length) >= 1.0)
    }

    /// Marks the chunk as being discarded, unless it is pinned, and returns whether it did. From then on, a writer
    /// of the chunk makes a new copy.
    fn begin_discard(&self, id: &ChunkId) -> bool {
        let mut guard = self.guard.lock();
        guard.discarding = Some(*id).filter(|id| !guard.pins.hold(id));
        guard.discarding.is_some()
    }

    /// A discarded chunk is waste until its hole has been punched. So if a kill comes first, or the file system cannot
    /// punch holes, the compactor frees the space.
    fn count_loss(&self, batch: &mut Batch, place: Place) {
        let mut loss: Loss = self.index.get(Table::Losses, &place.pack).unwrap_or_default();
        loss.waste += place.end() - u64::from(place.offset);
        batch.insert(Table::Losses, &place.pack, &loss);
    }

    fn count_hole(&self, place: Place) -> io::Result<()> {
        let _indexing = self.indexing.lock();
        let Some(Loss { waste, holes }) =
            self.index.get(Table::Losses, &place.pack).filter(|_| self.exists(place))
        else {
            return Ok(());
        };
        let (mut batch, hole) =
            (self.index.batch(), (place.end() - u64::from(place.offset) - EDGE_BYTES).min(waste));
        batch.insert(Table::Losses, &place.pack, &Loss { waste: waste - hole, holes: holes + hole });
        batch.commit()
    }

    /// Points the index at synced copies, except where a chunk was discarded or written again meanwhile.
    fn relocate(&self, writer: &Writer, moves: &[(ChunkId, Place, Place)]) -> io::Result<()> {
        let _indexing = self.indexing.lock();
        let mut batch = self.index.batch();
        for (id, old, new) in moves {
            if self.index.try_get(Table::Chunks, &key(id))? == Some(*old) {
                batch.insert(Table::Chunks, &key(id), new);
            }
        }
        batch.insert(Table::Packs, &writer.number, &writer.length);
        batch.commit()
    }

    fn delete_pack(&self, pack: u64) -> io::Result<()> {
        self.index.sync()?;
        // Keep the pack's number taken, since a reader may still hold a place in it.
        self.lengths.lock().insert(pack, 0);
        fs::remove_file(device::numbered(&self.folder, pack))?;
        self.readers.remove(&pack);
        self.device.sync_folder(&self.folder)?;
        let mut batch = self.index.batch();
        batch.remove(Table::Packs, &pack);
        batch.remove(Table::Losses, &pack);
        batch.commit()
    }
}

impl Place {
    pub fn is_worth_a_hole(self) -> bool {
        cfg!(target_os = "linux") && u64::from(self.size) > INLINE_BYTES
    }
}

impl Loss {
    /// Whether the live chunks of a pack of this length can be copied into half of this free space.
    fn fits(self, length: u64, free: u64) -> bool {
        length.saturating_sub(self.waste + self.holes) <= free / 2
    }

    /// The waste relative to the threshold for a rewrite. A pack of this length is worth rewriting at 1 or more.
    fn share_of(self, length: u64) -> f64 {
        (self.waste * WASTE_ONE_IN) as f64 / length.saturating_sub(self.holes).max(1) as f64
    }
}

impl Compactor {
    /// Does one step of compaction, and returns how long to wait before the next. Only a failed write is an error.
    pub fn step(&mut self, kept: &Kept) -> io::Result<Duration> {
        let Some((pack, mut labels)) = self.victim.take().or_else(|| self.choose(kept)) else {
            return Ok(IDLE);
        };
        let Ok((live, is_last)) = next_live(kept, &mut labels) else {
            tracing::warn!("pack {pack} cannot be read through, so its waste is not reclaimed");
            self.doubtful.insert(pack);
            return Ok(PAUSE);
        };
        self.copy(kept, &live)?;
        if is_last {
            kept.delete_pack(pack)?;
        } else {
            self.victim = Some((pack, labels));
        }
        Ok(PAUSE)
    }

    /// Picks the most wasteful of the closed packs. All the chunks of a closed pack are indexed.
    fn choose(&mut self, kept: &Kept) -> Option<(u64, Labels)> {
        // Close the compactor's own pack if it has become wasteful. It could otherwise stay open for ever.
        if let Some(writer) = self.writer.take_if(|writer| kept.is_wasteful(writer.number, writer.length)) {
            kept.close(writer.number, writer.length);
        }
        // Rewriting takes space before it frees any, and a write that fails stops the server.
        let free = device::space_under(&kept.folder).map_or(u64::MAX, |space| space.free);
        let share = |(pack, loss): (u64, Loss)| {
            let length =
                kept.lengths.lock().get(&pack).copied().filter(|length| ![0, OPEN].contains(length))?;
            Some((loss.share_of(length), pack)).filter(|(share, _)| *share >= 1.0 && loss.fits(length, free))
        };
        let losses = kept.index.all(Table::Losses).filter(|(pack, _)| !self.doubtful.contains(pack));
        let (_, pack) = losses.filter_map(share).max_by(|a, b| a.0.total_cmp(&b.0))?;
        let labels =
            File::open(device::numbered(&kept.folder, pack)).and_then(|file| Labels::new(pack, file));
        labels.inspect_err(|_| _ = self.doubtful.insert(pack)).ok().map(|labels| (pack, labels))
    }

    fn copy(&mut self, kept: &Kept, live: &[Live]) -> io::Result<()> {
        if live.is_empty() {
            return Ok(());
        }
        let mut writer = self.writer.take().map_or_else(|| kept.create_pack(), Ok)?;
        let moves = live.iter().map(|(id, old, bytes)| Ok((*id, *old, writer.append(id, bytes)?)));
        let moves: Vec<_> = moves.collect::<io::Result<_>>()?;
        kept.device.sync(&*writer.flush()?)?;
        kept.relocate(&writer, &moves)?;
        if writer.length < PACK_BYTES {
            self.writer = Some(writer);
        } else {
            kept.close(writer.number, writer.length);
        }
        Ok(())
    }
}

type Live = (ChunkId, Place, keel_proof::Blob);

/// Reads the live chunks in the next stretch of a pack: those that the index places there. Also returns whether the
/// pack has ended.
fn next_live(kept: &Kept, labels: &mut Labels) -> io::Result<(Vec<Live>, bool)> {
    let (mut live, mut copied, mut scanned) = (Vec::new(), 0, 0);
    while copied < COPIED_BYTES && scanned < SCANNED_BYTES {
        let Some((id, place)) = labels.next()? else { return Ok((live, true)) };
        let bytes = place.end() - u64::from(place.offset);
        scanned += bytes;
        let is_here = || Ok::<_, io::Error>(kept.index.try_get(Table::Chunks, &key(&id))? == Some(place));
        if is_here()? {
            copied += bytes;
            match kept.read_at(&id, place) {
                Some(content) => live.push((id, place, content)),
                // A damaged chunk would have left the index by now. This one is still there, so the failure may be
                // temporary, and the pack must stay.
                None if is_here()? => return Err(io::ErrorKind::Interrupted.into()),
                None => {}
            }
        }
    }
    Ok((live, false))
}

#[cfg(test)]
mod tests {
    use keel_machine::Lease;
    use keel_proof::{Hash, ProjectId, encode};

    use super::*;

    /// A store with one large chunk.
    fn with_a_chunk(folder: &std::path::Path) -> (std::sync::Arc<Kept>, ChunkId) {
        let (device, bytes) = (device::Device::default(), vec![7; 100_000]);
        let index = crate::index::Index::open(folder.join("index"), device, 16 << 20).unwrap();
        let page_cache = crate::page_cache::PageCache::under(folder).into();
        let kept = std::sync::Arc::new(Kept::open(folder.join("packs"), device, page_cache, index).unwrap());
        let id = ChunkId { project: ProjectId(1), hash: Hash::of_bytes(&bytes) };
        let mut packer = super::super::Packer::new(kept.clone());
        packer.append(id, &bytes).unwrap();
        packer.write_out().unwrap();
        kept.index(packer.synced(true).unwrap()).unwrap();
        (kept, id)
    }

    #[test]
    fn a_chunk_whose_hole_was_never_punched_is_left_to_the_compactor() {
        let folder = tempfile::tempdir().unwrap();
        let (kept, id) = with_a_chunk(folder.path());
        let place = kept.discard(&id, Time(1)).unwrap().unwrap();
        assert!(kept.is_wasteful(place.pack, 2 * place.end()));
        kept.free(&[place]).unwrap();
        assert!(!kept.is_wasteful(place.pack, 2 * place.end()));
    }

    #[test]
    fn a_read_error_that_passes_drops_no_chunk() {
        let folder = tempfile::tempdir().unwrap();
        let (kept, id) = with_a_chunk(folder.path());
        for read in [Ok(None), Err(rustix::io::Errno::IO.into())] {
            assert!(kept.judge(&id, kept.indexed(&id).unwrap(), read).is_some());
        }
        assert!(kept.is_sound(&id));
    }

    #[test]
    fn a_pack_needs_free_space_only_for_its_live_chunks() {
        let mostly_waste = Loss { waste: PACK_BYTES - 1000, holes: 0 };
        assert!(mostly_waste.fits(PACK_BYTES, 2000) && !mostly_waste.fits(PACK_BYTES, 1000));
    }

    /// These bytes are stored. If they must change, raise the data folder's format too.
    #[test]
    fn the_bytes_of_the_entries_for_chunks() {
        let id = ChunkId { project: ProjectId(1), hash: Hash([2; 32]) };
        assert_eq!(encode(&key(&id)), [&[0; 15][..], &[1], &[2; 32]].concat());
        assert_eq!(encode(&Place { pack: 1, offset: 2, size: 3 }), encode(&(1u64, 2u32, 3u32)));
        assert_eq!(encode(&Loss { waste: 1, holes: 2 }), encode(&(1u64, 2u64)));
        let leases = Leases::default().with(Lease::Firm(Time(1))).with(Lease::Upload(Time(2)));
        assert_eq!(encode(&leases), encode(&(1u64, 2u64)));
    }
}
