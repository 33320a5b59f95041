//! Reclaiming the space of discarded chunks. A large chunk becomes a hole in its pack at once. A small chunk shares
//! disk blocks with its neighbours, so it stays as waste until the compactor rewrites its pack. The compactor also
//! empties a [retiring](crate::content_folders) folder, by rewriting all its packs.
//!
//! ⚠ A pack is deleted only once every byte of it is accounted for, every chunk that the index placed in it is
//! synced elsewhere, and the index that says so is synced too. If anything is in doubt, the pack stays.

use std::collections::BTreeSet;
use std::io;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use keel_machine::Leases;
use keel_proof::Time;
use keel_proof::content::ChunkId;
use keel_proof::limits::INLINE_BYTES;

use super::{Kept, OPEN, key};
use crate::chunks::pack::{Labels, Place, Writer};
use crate::device;
use crate::index::{Batch, Table};
use crate::readers::rest_after;

/// A pack is rewritten once a third of it is waste. So each byte freed costs at most two bytes written.
const WASTE_ONE_IN: u64 = 3;

/// The space that a hole fails to free, in the partial blocks at its two ends, on average.
const EDGE_BYTES: u64 = 4096;

/// A step of the compactor ends once it has copied or scanned this many bytes, and is followed by a pause. A
/// compactor that falls behind finds emptier packs, and so frees more for the same effort.
const COPIED_BYTES: u64 = 512 << 10;
const SCANNED_BYTES: u64 = 4 << 20;
/// A step that moves a pack to another folder is this many times as long, and is paced as background work is.
const MOVING_STEPS: u64 = 8;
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
    victim: Option<Victim>,
    writer: Option<Writer>,
    /// The packs that could not be read to the end. They are left alone until the next start.
    doubtful: BTreeSet<u64>,
}

/// The pack that is being rewritten.
struct Victim {
    pack: u64,
    is_moving: bool,
    /// The chunks that have yet to be looked at.
    chunks: Box<dyn Iterator<Item = io::Result<(ChunkId, Place)>> + Send>,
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
        self.count_loss(&mut batch, place.pack, [place]);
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
            match device::punch(&self.folders.pack(place.pack), place.content()) {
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
    pub(super) fn count_loss(&self, batch: &mut Batch, pack: u64, places: impl IntoIterator<Item = Place>) {
        let waste: u64 = places.into_iter().map(|place| place.end() - u64::from(place.offset)).sum();
        if waste > 0 {
            let loss: Loss = self.index.get(Table::Losses, &pack).unwrap_or_default();
            batch.insert(Table::Losses, &pack, &Loss { waste: loss.waste + waste, ..loss });
        }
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

    /// Whether the index has had all of a closed pack's chunks.
    fn is_covered(&self, pack: u64) -> bool {
        let covered: u64 = self.index.get(Table::Packs, &pack).unwrap_or(0);
        self.lengths.lock().get(&pack).is_some_and(|length| *length <= covered)
    }

    fn delete_pack(&self, pack: u64) -> io::Result<()> {
        self.index.sync()?;
        // Keep the pack's number taken, since a reader may still hold a place in it.
        self.close(pack, 0);
        self.folders.remove_pack(pack, self.device).map_err(|error| self.folders.blame(pack, error))?;
        self.readers.remove(&pack);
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
        let began = Instant::now();
        if self.victim.is_none() {
            self.victim = self.choose(kept)?;
        }
        let Some(mut victim) = self.victim.take() else { return Ok(IDLE) };
        let pack = victim.pack;
        let (live, is_last) = match next_live(kept, &mut victim) {
            Ok(read) => read,
            // A damaged label must not keep a folder from being emptied.
            Err(error)
                if victim.is_moving
                    && error.kind() != io::ErrorKind::Interrupted
                    && self.doubtful.insert(pack) =>
            {
                let indexed = kept.indexed_in(pack, 0).ok();
                self.victim =
                    indexed.map(|chunks| Victim { chunks: Box::new(chunks.into_iter().map(Ok)), ..victim });
                return Ok(PAUSE);
            }
            Err(_) => {
                tracing::warn!(
                    "{} cannot be read through, so it stays as it is",
                    kept.folders.pack(pack).display()
                );
                self.doubtful.insert(pack);
                return Ok(PAUSE);
            }
        };
        self.copy(kept, &live)?;
        let pause = if victim.is_moving { rest_after(began.elapsed()) } else { PAUSE };
        if !is_last {
            self.victim = Some(victim);
        } else if kept.is_covered(pack) {
            kept.delete_pack(pack)?;
        } else {
            tracing::warn!(
                "{} could not be read at the start, so it stays",
                kept.folders.pack(pack).display()
            );
            self.doubtful.insert(pack);
        }
        Ok(pause)
    }

    /// Picks the most wasteful of the closed packs, or else one that is to move. All the chunks of a closed pack are
    /// indexed.
    fn choose(&mut self, kept: &Kept) -> io::Result<Option<Victim>> {
        // Close the compactor's own pack if it has become wasteful. It could otherwise stay open for ever.
        if let Some(writer) = self.writer.take_if(|writer| kept.is_wasteful(writer.number, writer.length)) {
            kept.close(writer.number, writer.length);
        }
        // Rewriting takes space before it frees any, and a write that fails stops the server.
        let (free, room) =
            kept.folders.space().map_or((u64::MAX, u64::MAX), |space| (space.free, space.room()));
        let share = |(pack, loss): (u64, Loss)| {
            let length =
                kept.lengths.lock().get(&pack).copied().filter(|length| ![0, OPEN].contains(length))?;
            Some((loss.share_of(length), pack)).filter(|(share, _)| *share >= 1.0 && loss.fits(length, free))
        };
        let losses = kept.index.all(Table::Losses).filter(|(pack, _)| !self.doubtful.contains(pack));
        let wasteful = losses.filter_map(share).max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, pack)| pack);
        kept.folders.check()?;
        let retiring = kept.folders.retiring_packs()?;
        let movable = retiring.iter().copied().find(|pack| room > 0 && !self.doubtful.contains(pack));
        let Some(pack) = wasteful.or(movable) else { return Ok(None) };
        let labels =
            Labels::new(pack, &kept.folders.pack(pack), 0).inspect_err(|_| _ = self.doubtful.insert(pack));
        Ok(labels.ok().map(|mut labels| Victim {
            pack,
            is_moving: retiring.contains(&pack),
            chunks: Box::new(std::iter::from_fn(move || labels.next().transpose())),
        }))
    }

    fn copy(&mut self, kept: &Kept, live: &[Live]) -> io::Result<()> {
        if live.is_empty() {
            return Ok(());
        }
        if let Some(writer) = self.writer.take_if(|writer| kept.folders.is_crowded_out(writer.number)) {
            kept.close(writer.number, writer.length);
        }
        let mut writer = self.writer.take().map_or_else(|| kept.create_pack(), Ok)?;
        let (pack, start) = (writer.number, writer.length);
        let blame = |error| kept.folders.blame(pack, error);
        let moves = live.iter().map(|(id, old, bytes)| Ok((*id, *old, writer.append(id, bytes)?)));
        let moves: Vec<_> = moves.collect::<io::Result<_>>().map_err(blame)?;
        writer.flush().and_then(|file| kept.device.sync(&file)).map_err(blame)?;
        let copies = Vec::from_iter(moves.iter().map(|(id, _, new)| (*id, *new)));
        kept.folders.table(pack).append(start, writer.length, &copies);
        kept.relocate(&writer, &moves)?;
        if writer.length < kept.pack_bytes {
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
fn next_live(kept: &Kept, victim: &mut Victim) -> io::Result<(Vec<Live>, bool)> {
    let (mut live, mut copied, mut scanned) = (Vec::new(), 0, 0);
    let most = if victim.is_moving { MOVING_STEPS * COPIED_BYTES } else { COPIED_BYTES };
    while copied < most && scanned < SCANNED_BYTES {
        let Some((id, place)) = victim.chunks.next().transpose()? else { return Ok((live, true)) };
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

    use super::super::PACK_BYTES;
    use super::*;

    /// A store with one large chunk.
    fn with_a_chunk(folder: &std::path::Path) -> (std::sync::Arc<Kept>, ChunkId) {
        let (device, bytes) = (device::Device::default(), vec![7; 100_000]);
        let index = crate::index::Index::open(folder.join("index"), device, 16 << 20).unwrap();
        let page_cache = crate::page_cache::PageCache::under(folder).into();
        let folders = crate::content_folders::ContentFolders::open(folder, &[], &[]).unwrap();
        let kept = std::sync::Arc::new(Kept::open(folders, device, page_cache, index).unwrap());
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

    #[test]
    fn a_small_disk_with_a_quarter_of_its_reserve_frees_what_small_files_took() {
        device::SPACE.set(Some(keel_machine::Space { free: 5 << 20, total: 200 << 20 }));
        let folder = tempfile::tempdir().unwrap();
        let (kept, _) = with_a_chunk(folder.path());
        let mut packer = super::super::Packer::new(kept.clone());
        for nth in 0..240 {
            let bytes = vec![nth; 60_000];
            let id = ChunkId { project: ProjectId(1), hash: Hash::of_bytes(&bytes) };
            packer.append(id, &bytes).and_then(|()| packer.write_out()).unwrap();
            kept.index(packer.synced(true).unwrap()).unwrap();
            if nth % 3 > 0 {
                kept.discard(&id, Time(1)).unwrap().unwrap();
            }
        }
        let mut compactor = Compactor::default();
        while compactor.step(&kept).unwrap() != IDLE {}
        let packs = std::fs::read_dir(folder.path().join("packs")).unwrap();
        assert!(packs.map(|it| it.unwrap().metadata().unwrap().len()).sum::<u64>() < 120 * 60_000);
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
