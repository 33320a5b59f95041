//! A file's bytes: content in Keel, and the ranges that have been written over it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Bytes, BytesMut};
use keel::exact::Content;
use rustix::io::Errno;

use super::spool::Run;
use crate::{Error, Result};

/// Reads a [`Source`]'s bytes from Keel.
#[async_trait]
pub trait Reader: Send + Sync {
    async fn read(&self, range: Range<u64>) -> Result<Bytes>;
}

/// Content in Keel, and a path that has had it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Source {
    pub path: String,
    pub content: Content,
}

/// Each byte below `size` is that of its extent, or else the source's.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Contents {
    size: u64,
    source: Option<Source>,
    /// By their offsets in the file. They do not overlap.
    extents: BTreeMap<u64, Extent>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Extent {
    length: u64,
    /// The revision of the file that last wrote here.
    revision: u64,
    /// A run, and the position of the first byte in its segment. `None` is zeros.
    bytes: Option<(Run, u64)>,
}

/// Where the bytes of a range are, in order. It stays readable whatever is written afterwards.
pub struct Plan(Vec<(Range<u64>, Place)>);

enum Place {
    Source,
    Zeros,
    Spool(Run, u64),
}

impl Contents {
    pub fn of(source: Option<Source>) -> Self {
        Self { size: source.as_ref().map_or(0, |source| source.content.size), source, ..Self::default() }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn source(&self) -> Option<&Source> {
        self.source.as_ref()
    }

    pub fn move_source(&mut self, path: &str) {
        self.source.iter_mut().for_each(|source| source.path = path.into());
    }

    /// The source, if no byte has been written or cut off.
    pub fn unchanged(&self) -> Option<&Source> {
        self.source().filter(|source| self.extents.is_empty() && source.content.size == self.size)
    }

    /// The ranges that are not the source's, in order.
    pub fn written(&self) -> impl Iterator<Item = Range<u64>> {
        self.extents.iter().map(|(offset, extent)| *offset..offset + extent.length)
    }

    pub fn runs(&mut self) -> impl Iterator<Item = &mut Run> {
        self.extents.values_mut().filter_map(|extent| Some(&mut extent.bytes.as_mut()?.0))
    }

    /// `sent` is the newest revision that a save may hold. An extent of that age is not extended, so that it can be
    /// dropped when that save ends.
    pub fn write(&mut self, offset: u64, run: Run, revision: u64, sent: u64) {
        let (length, end) = (run.len(), offset + run.len());
        if offset > self.size {
            self.resize(offset, revision);
        }
        self.split_at(offset);
        self.split_at(end);
        self.extents.extract_if(offset..end, |_, _| true).for_each(drop);
        self.size = self.size.max(end);
        if let Some((start, last)) = self.extents.range_mut(..offset).next_back()
            && start + last.length == offset
            && last.revision > sent
            && let Some((earlier, position)) = &mut last.bytes
            && *position + last.length == earlier.end
            && earlier.join(&run)
        {
            (last.length, last.revision) = (last.length + length, revision);
        } else {
            let position = run.start;
            self.extents.insert(offset, Extent { length, revision, bytes: Some((run, position)) });
        }
    }

    pub fn resize(&mut self, size: u64, revision: u64) {
        if size > self.size {
            self.extents.insert(self.size, Extent { length: size - self.size, revision, bytes: None });
        } else {
            self.split_at(size);
            self.extents.split_off(&size);
        }
        self.size = size;
    }

    /// Takes the bytes of a file that has no source, as if they were all written at this revision.
    pub fn replace(&mut self, other: Self, revision: u64) {
        (self.size, self.extents) = (other.size, other.extents);
        self.extents.values_mut().for_each(|extent| extent.revision = revision);
    }

    /// Takes as its source the content that was saved at this revision, and keeps what was written since.
    pub fn rebase(&mut self, source: Source, revision: u64) {
        self.source = Some(source);
        self.extents.retain(|_, extent| extent.revision > revision);
    }

    /// The plan for as much of this range as exists.
    pub fn plan(&self, range: Range<u64>) -> Plan {
        let end = range.end.min(self.size);
        let (mut next, mut pieces) = (range.start.min(end), Vec::new());
        let first = self.extents.range(..=next).next_back().map_or(next, |(offset, _)| *offset);
        for (offset, extent) in self.extents.range(first..end) {
            let (start, stop) = (next.max(*offset), end.min(offset + extent.length));
            if start >= stop {
                continue;
            }
            if next < start {
                pieces.push((next..start, Place::Source));
            }
            let spooled =
                |(run, position): &(Run, u64)| Place::Spool(run.clone(), position + (start - offset));
            pieces.push((start..stop, extent.bytes.as_ref().map_or(Place::Zeros, spooled)));
            next = stop;
        }
        if next < end {
            pieces.push((next..end, Place::Source));
        }
        Plan(pieces)
    }

    fn split_at(&mut self, offset: u64) {
        if let Some((start, extent)) = self.extents.range_mut(..offset).next_back()
            && start + extent.length > offset
        {
            let kept = offset - start;
            let bytes = extent.bytes.clone().map(|(run, position)| (run, position + kept));
            let rest = Extent { length: extent.length - kept, revision: extent.revision, bytes };
            extent.length = kept;
            self.extents.insert(offset, rest);
        }
    }
}

impl Plan {
    /// Writes the bytes that are on this machine to their places in a new file. Returns the ranges that only Keel has.
    pub fn write_local(self, file: &File) -> io::Result<Vec<Range<u64>>> {
        let (mut missing, mut buffer) = (Vec::new(), vec![0; 1 << 16]);
        for (range, place) in self.0 {
            match place {
                Place::Source => missing.push(range),
                Place::Zeros => {}
                Place::Spool(run, position) => {
                    for offset in range.clone().step_by(buffer.len()) {
                        let length = buffer.len().min((range.end - offset) as usize);
                        run.read(position + (offset - range.start), &mut buffer[..length])?;
                        file.write_all_at(&buffer[..length], offset)?;
                    }
                }
            }
        }
        Ok(missing)
    }

    /// `source` must read the source that the contents had when the plan was made.
    pub async fn read(self, source: Option<&Arc<dyn Reader>>) -> Result<Bytes> {
        let Some(whole) = span(self.0.iter()) else { return Ok(Bytes::new()) };
        let kept =
            span(self.0.iter().filter(|(_, place)| matches!(place, Place::Source))).unwrap_or_default();
        let old = match source {
            Some(source) if !kept.is_empty() => source.read(kept.clone()).await?,
            _ => Bytes::new(),
        };
        if old.len() as u64 != kept.end - kept.start {
            return Err(Error::Refused(Errno::IO, "a saved version is shorter than its changes need".into()));
        } else if let [(_, Place::Source)] = self.0[..] {
            return Ok(old);
        }
        let within =
            |range: &Range<u64>, start: u64| (range.start - start) as usize..(range.end - start) as usize;
        let mut bytes = BytesMut::zeroed((whole.end - whole.start) as usize);
        for (range, place) in &self.0 {
            let part = &mut bytes[within(range, whole.start)];
            match place {
                Place::Source => part.copy_from_slice(&old[within(range, kept.start)]),
                Place::Spool(run, position) => run.read(*position, part)?,
                Place::Zeros => {}
            }
        }
        Ok(bytes.freeze())
    }
}

/// From the start of the first piece to the end of the last.
fn span<'a>(pieces: impl Iterator<Item = &'a (Range<u64>, Place)>) -> Option<Range<u64>> {
    pieces.map(|(range, _)| range.clone()).reduce(|first, last| first.start..last.end)
}
