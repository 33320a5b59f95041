//! A run: a scratch file of sorted [places](super::places), in blocks. Memory holds each block's first tag and its
//! checksum, so a lookup takes one read.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use borsh::BorshSerialize;
use crc_fast::crc32_iscsi;

use super::segment::{Label, Tag};
use crate::device;
use crate::page_cache::{self, PageCache};

/// A node's label, and the number of its segment.
pub type Place = (Label, u32);

const ENCODED_BYTES: usize = 20;
const BLOCK_PLACES: usize = 64;
const BLOCK_BYTES: usize = BLOCK_PLACES * ENCODED_BYTES;

/// How many blocks a merge reads at once.
const STRETCH_BLOCKS: usize = 100;

pub struct Run {
    file: File,
    bytes: usize,
    blocks: Vec<(Tag, u32)>,
}

impl Run {
    pub fn write(folder: &Path, sorted: impl Iterator<Item = Place>) -> io::Result<Self> {
        let mut file = BufWriter::with_capacity(STRETCH_BLOCKS * BLOCK_BYTES, tempfile::tempfile_in(folder)?);
        let (mut sorted, mut blocks, mut block, mut bytes) = (sorted.peekable(), Vec::new(), Vec::new(), 0);
        while let Some(&(first, _)) = sorted.peek() {
            block.clear();
            sorted.by_ref().take(BLOCK_PLACES).try_for_each(|place| place.serialize(&mut block))?;
            file.write_all(&block)?;
            blocks.push((first.tag, crc32_iscsi(&block)));
            bytes += block.len();
        }
        blocks.shrink_to_fit();
        Ok(Self { file: file.into_inner().inspect(page_cache::advise_random_reads)?, bytes, blocks })
    }

    pub fn len(&self) -> usize {
        self.bytes / ENCODED_BYTES
    }

    pub fn memory_bytes(&self) -> u64 {
        size_of_val(&self.blocks[..]) as u64
    }

    pub fn find(&self, tag: Tag, page_cache: &PageCache, found: &mut Vec<Place>) -> io::Result<()> {
        let later = self.blocks.partition_point(|(first, _)| *first < tag);
        let end = later + self.blocks[later..].iter().take_while(|(first, _)| *first == tag).count();
        self.read(
            later.saturating_sub(1)..end,
            page_cache,
            |place| place.first_chunk() == Some(&tag.0),
            found,
        )
    }

    pub fn all(self: Arc<Self>, page_cache: &PageCache) -> impl Iterator<Item = io::Result<Place>> {
        (0..self.blocks.len()).step_by(STRETCH_BLOCKS).flat_map(move |start| {
            let (mut places, end) = (Vec::new(), self.blocks.len().min(start + STRETCH_BLOCKS));
            let failure = self.read(start..end, page_cache, |_| true, &mut places).err();
            places.into_iter().map(Ok).chain(failure.map(Err))
        })
    }

    /// Skips the blocks that are damaged. Their nodes then count as damaged, and are copied from a peer.
    fn read(
        &self,
        blocks: Range<usize>,
        page_cache: &PageCache,
        is_wanted: impl Fn(&&[u8]) -> bool,
        found: &mut Vec<Place>,
    ) -> io::Result<()> {
        let [start, end] = [blocks.start, blocks.end].map(|block| self.bytes.min(block * BLOCK_BYTES));
        let bytes = device::patiently(|| page_cache.read(&self.file, start as u64, end - start))?;
        for (block, (_, checksum)) in bytes.chunks(BLOCK_BYTES).zip(&self.blocks[blocks]) {
            if crc32_iscsi(block) == *checksum {
                let wanted = block.chunks(ENCODED_BYTES).filter(&is_wanted);
                found.extend(wanted.filter_map(|place| borsh::from_slice::<Place>(place).ok()));
            } else {
                tracing::warn!("the list of the map's nodes is damaged; a restart makes it again");
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::super::segment::Label;
    use super::*;

    #[test]
    fn damage_costs_one_block_and_yields_no_false_place() {
        let folder = tempfile::tempdir().unwrap();
        let place = |nth: u64| (Label { tag: Tag(nth.to_be_bytes()), offset: 1, size: 2 }, 3);
        let run = Arc::new(Run::write(folder.path(), (0..200).map(place)).unwrap());
        run.file.write_all_at(&[0xff], BLOCK_BYTES as u64 + 15).unwrap();
        assert!(
            run.all(&PageCache::under(folder.path()))
                .map(Result::unwrap)
                .eq((0..64).chain(128..200).map(place))
        );
    }
}
