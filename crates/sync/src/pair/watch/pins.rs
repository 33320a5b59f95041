//! A round sends its small files as they were when it began. A file that is read later may already tell of others, as
//! one that names the latest result does, and those are not in the round.

use std::collections::BTreeMap;

use keel::Kind;

use super::schedule::Schedule;
use crate::local::pin_recent;
use crate::{Entry, Listing, LocalEntry, LocalPath};

/// How much a round holds in memory. Files of up to [`TINY_BYTES`] do not count.
const MOST_BYTES: u64 = 64 << 20;
const TINY_BYTES: u64 = 4096;

#[derive(Default)]
pub struct Pins {
    /// Each closed name, with the number of its last notice at the time. It has no entry unless it is a small file or a link.
    files: BTreeMap<String, (u64, Option<LocalEntry>)>,
    bytes: u64,
}

impl Pins {
    /// Reads each closed file that has not been read since its last notice.
    pub fn renew(&mut self, top: &LocalPath, schedule: &Schedule) {
        for (name, notice) in schedule.closed() {
            if self.files.get(name).is_none_or(|(read_at, _)| *read_at != notice) {
                self.pin(top, name, notice);
            }
        }
    }

    /// Reads the files that were closed since [`Self::renew`].
    pub fn complete(&mut self, top: &LocalPath, schedule: &Schedule) {
        for (name, notice) in schedule.closed() {
            if !self.files.contains_key(name) {
                self.pin(top, name, notice);
            }
        }
    }

    fn pin(&mut self, top: &LocalPath, name: &str, notice: u64) {
        let room = MOST_BYTES.saturating_sub(self.bytes).max(TINY_BYTES);
        let file = top.below(name, Kind::File).ok().and_then(|path| LocalEntry::pinned(&path, room));
        self.bytes +=
            file.as_ref().map(|file| file.stamp.size).filter(|size| *size > TINY_BYTES).unwrap_or(0);
        self.files.insert(name.to_owned(), (notice, file));
    }

    /// The files that have changed since they were read.
    pub fn outdated<'a>(&'a self, schedule: &'a Schedule) -> impl Iterator<Item = &'a String> {
        let is_outdated = |name: &String, notice| matches!(self.files.get(name), Some((read_at, Some(_))) if *read_at != notice);
        schedule.closed().filter(move |(name, notice)| is_outdated(name, *notice)).map(|(name, _)| name)
    }

    pub fn has(&self, name: &str) -> bool {
        matches!(self.files.get(name), Some((_, Some(_))))
    }

    /// Puts each file in the place of what the listing has found under its name. It also reads the recent files that had no
    /// notice, since those would most often have changed before their turn.
    pub fn put_into(&self, listing: &mut Listing) {
        for (name, (_, file)) in &self.files {
            if let Some((Entry::Local(listed), file)) = listing.entries.get_mut(name).zip(file.as_ref())
                && listed.attributes.kind == file.attributes.kind
            {
                *listed = file.clone();
            }
        }
        let may_stand_for = |listed: &LocalEntry, now: &LocalEntry| {
            let has_grown = now.stamp.inode == listed.stamp.inode && now.stamp.size > listed.stamp.size;
            now.stamp.is_like(listed.stamp) || has_grown
        };
        pin_recent(&mut listing.entries, |entry| !entry.is_settled, may_stand_for);
    }
}
