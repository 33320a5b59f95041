//! Recovery of the vote log. It reads the segments from the newest backwards, and tells a torn tail from damage. It
//! writes nothing.

use std::collections::VecDeque;
use std::io;

use keel_proof::content::ChunkId;
use keel_proof::{Blob, Hash};

use super::Files;
use super::format::{FIRST_GROUP, Group, Header, SCRATCH};

#[derive(Default)]
pub struct Found {
    /// The segments that are still needed, oldest first. The last one's `synced` is where the log ends.
    pub segments: VecDeque<Header>,
    pub spares: Vec<u64>,
    pub chain: Hash,
    /// The number of the first record.
    pub floor: u64,
    pub unflushed_from: Option<u64>,
    pub contents: Contents,
}

#[derive(Debug, thiserror::Error)]
pub enum Damage {
    #[error("segment {0} is missing or unreadable")]
    Missing(u64),
    #[error("segment {0} has a bad header")]
    Header(u64),
    #[error("segment {0} has a bad group that had been synced")]
    Group(u64),
}

/// A segment's intact groups, each with its checksum and the offset of its end.
struct Segment {
    header: Header,
    groups: Vec<(Group, Hash, u64)>,
}

pub fn scan(files: &impl Files) -> io::Result<Result<Found, Damage>> {
    let mut names = files.list()?;
    names.retain(|name| *name != SCRATCH);
    let Some(&newest) = names.iter().max() else { return Ok(Ok(Found::default())) };
    let mut last = match Segment::read(files, newest)? {
        Ok(last) if last.header.continued => return Ok(Err(Damage::Missing(newest.saturating_add(1)))),
        Ok(last) => last,
        Err(damage) => return Ok(Err(damage)),
    };

    let (Some((group, chain, end)), header) = (last.groups.last(), &mut last.header) else {
        return Ok(Err(Damage::Group(newest)));
    };
    header.synced = *end;
    let (floor, unflushed_from, needed_from, chain) =
        (group.floor, group.unflushed_from, group.needed_from(), *chain);

    let mut needed = VecDeque::from([last.without_flushed(unflushed_from)]);
    while needed[0].header.first_record > needed_from {
        let number = needed[0].header.number - 1;
        match Segment::read(files, number)? {
            Ok(earlier) if earlier.leads_to(&needed[0].header) => {
                needed.push_front(earlier.without_flushed(unflushed_from))
            }
            Ok(_) => return Ok(Err(Damage::Group(number))),
            Err(damage) => return Ok(Err(damage)),
        }
    }

    let Header { number: oldest, first_record, .. } = needed[0].header;
    names.retain(|name| *name < oldest);
    let segments = needed.iter().map(|segment| segment.header.clone()).collect();
    let mut contents = Contents::default();
    for (group, ..) in needed.into_iter().flat_map(|segment| segment.groups) {
        contents.records.extend(group.records);
        contents.chunks.extend(group.chunks);
    }
    contents.records.drain(..(floor - first_record) as usize);
    Ok(Ok(Found { segments, spares: names, chain, floor, unflushed_from, contents }))
}

impl Segment {
    fn read(files: &impl Files, number: u64) -> io::Result<Result<Self, Damage>> {
        let Some(bytes) = files.read(number)?.filter(|_| number != SCRATCH) else {
            return Ok(Err(Damage::Missing(number)));
        };
        let Some(header) = Header::decode(&bytes)?.filter(|header| header.number == number) else {
            return Ok(Err(Damage::Header(number)));
        };
        if let Some(theirs) = header.owner.filter(|owner| Some(*owner) != files.owner()) {
            let why = format!(
                "its vote log was written by the server {theirs}, and has that server's voting key. Delete the copied \
                 folder `log` there, and this server makes a new key"
            );
            return Err(io::Error::new(io::ErrorKind::Unsupported, why));
        }
        let (mut groups, mut chain, mut end) = (Vec::new(), header.chain, FIRST_GROUP);
        while let Some((group, checksum, size)) =
            bytes.get(end as usize..).and_then(|rest| Group::decode(rest, chain))
        {
            (chain, end) = (checksum, end + size);
            groups.push((group, chain, end));
        }
        Ok(if end < header.synced { Err(Damage::Group(number)) } else { Ok(Self { header, groups }) })
    }

    /// Drops the chunks that have been flushed. They are most of a log's bytes, so dropping them as each segment is
    /// read saves memory.
    fn without_flushed(mut self, unflushed_from: Option<u64>) -> Self {
        let mut first = self.header.first_record;
        for (group, ..) in &mut self.groups {
            group.chunks.retain(|_| unflushed_from.is_some_and(|unflushed| first >= unflushed));
            first += group.records.len() as u64;
        }
        self
    }

    fn leads_to(&self, next: &Header) -> bool {
        self.groups.last().is_some_and(|(_, chain, _)| *chain == next.chain)
    }
}

/// What a log held when it was opened.
#[derive(Default)]
pub struct Contents {
    pub records: Vec<Blob>,
    /// The chunks that may not have reached a pack, and so must be written to one again.
    pub chunks: Vec<(ChunkId, Blob)>,
}
