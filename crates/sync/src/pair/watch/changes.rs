//! What is known to have changed at a watch's source.

use std::time::{Duration, Instant};

use anyhow::Result;
use keel::Kind;

use super::Edits;
use super::notices::Origin;
use super::pins::Pins;
use super::schedule::{Event, Names, Schedule, next_try};
use super::view::View;
use crate::pair::Report;
use crate::{Entry, Excludes, Listing, LocalEntry, LocalPath};

/// How often the kernel's notices are read.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// How often a reading is repeated for a source that keeps changing.
const TRIES: usize = 16;

/// The source, and what is known to have changed there.
pub struct Changes {
    pub source: View,
    /// The local folder.
    pub top: Option<LocalPath>,
    pub excludes: Excludes,
    pub schedule: Schedule,
    pub next_scan: Instant,
    /// Since when changes may be waiting that only a scan can find.
    pub blind_since: Option<Instant>,
    /// Whether those may have been closed before any other change, so that the next round must be a scan.
    pub needs_scan: bool,
}

impl Changes {
    /// Pauses, and then notes what has changed.
    pub async fn look(&mut self) -> Result<()> {
        match &mut self.source {
            View::Keel(followed) => {
                followed.look().await?;
                for name in std::mem::take(&mut followed.changed) {
                    self.schedule.note(name, Event::Closed, Instant::now());
                }
            }
            _ => tokio::time::sleep(LOOK_EVERY).await,
        }
        self.read_notices()
    }

    /// Waits for each file that may have been closed to be closed, written again, or due. So few go half written.
    pub async fn await_closes(&mut self) {
        let began = Instant::now();
        // The round meets any error again.
        while self.read_notices().is_ok() && self.schedule.awaits_a_close(began, Instant::now()) {
            tokio::time::sleep(LOOK_EVERY / 10).await;
        }
    }

    /// Takes the names of a round, with the small files as they are at that moment.
    pub fn take_round(&mut self) -> (Names, Result<Pins>) {
        let pins = self.pin();
        let outdated = Vec::from_iter(pins.iter().flat_map(|pins| pins.outdated(&self.schedule)).cloned());
        let names = self.schedule.take_due(Instant::now());
        outdated.iter().for_each(|name| self.schedule.repeat(name));
        (names, pins)
    }

    /// ⚠ The notices are read after the files, so the round has all that was closed before those bytes were written.
    fn pin(&mut self) -> Result<Pins> {
        let mut pins = Pins::default();
        let (View::Local(Some(notices)), Some(top)) = (&mut self.source, self.top.clone()) else {
            return Ok(pins);
        };
        if self.needs_scan {
            notices.watch_tree(String::new(), &top, &self.excludes);
        }
        self.read_notices()?;
        for _ in 0..TRIES {
            pins.renew(&top, &self.schedule);
            self.read_notices()?;
            if pins.outdated(&self.schedule).next().is_none() {
                break;
            }
        }
        pins.complete(&top, &self.schedule);
        Ok(pins)
    }

    /// Once this returns, each later change in a known folder gets a notice.
    pub fn read_notices(&mut self) -> Result<()> {
        for _ in 0..TRIES {
            self.read_queue()?;
            let (View::Local(Some(notices)), Some(top)) = (&mut self.source, &self.top) else { break };
            // A link to a file that is still open is asked again, since its close gets no notice under this name.
            notices.unwritten.retain(|name| {
                if self.schedule.is_written(name) && is_new_link(top, name) {
                    self.schedule.note_whole(name);
                }
                self.schedule.is_written(name)
            });
            if notices.new_folders.is_empty() {
                break;
            }
            for name in std::mem::take(&mut notices.new_folders) {
                notices.watch_tree(name, top, &self.excludes);
            }
        }
        Ok(())
    }

    fn read_queue(&mut self) -> Result<()> {
        let (View::Local(Some(notices)), Some(top)) = (&mut self.source, &self.top) else { return Ok(()) };
        let now = Instant::now();
        // A notice's name may be a file's or a folder's.
        let note = |name: String, event, origin: Option<Origin>| {
            if !(self.excludes.cover(&name) && self.excludes.cover(&format!("{name}/"))) {
                let since = match origin {
                    Some(Origin::Moved(old)) if !self.excludes.cover(old) => self.schedule.oldest_at(old),
                    // It may have had any other name since it was born.
                    Some(_) => self.schedule.oldest_of_all().and_then(|oldest| {
                        let born = top.to_path().join(&name).symlink_metadata().ok()?.created().ok()?;
                        Some(now - born.elapsed().ok()?.min(now - oldest))
                    }),
                    None => None,
                };
                self.schedule.note(name, event, since.unwrap_or(now));
            }
        };
        if !notices.read(note)? {
            self.next_scan = *self.blind_since.get_or_insert(now);
            self.needs_scan = true;
        }
        Ok(())
    }

    /// Runs beside a round, so that the kernel's queue does not fill. The next wait meets any error again.
    pub async fn keep_looking(&mut self, edits: &Edits) -> Report {
        loop {
            _ = self.look().await;
            edits.answer(&self.schedule);
        }
    }

    /// The listed names whose turn has not come. A file that is open, and that no notice told of, now gets a turn,
    /// unless another has changed since it was last written.
    pub fn unready(&mut self, source: &Listing, due: &Names, pins: &Pins) -> Vec<String> {
        let mut unready = Vec::new();
        let going = source.entries.iter().filter(|(name, entry)| !self.is_for_later(name, entry));
        let mut recent =
            Vec::from_iter(going.filter_map(|(_, it)| local_file(it)).filter(|it| !it.is_settled));
        recent.sort_unstable_by_key(|file| file.stamp.changed);
        let newest = recent.iter().rfind(|file| !file.path.is_open()).map(|file| file.stamp.changed);
        let sends_doubtful = self.schedule.sends_doubtful();
        let may_wait = |file: &LocalEntry| !sends_doubtful || Some(file.stamp.changed) > newest;
        let is_open = |file: &LocalEntry| !file.is_settled && file.path.is_open();
        for (name, entry) in &source.entries {
            let is_known = due.contains_key(name) || self.schedule.has(name);
            if !is_known && local_file(entry).is_some_and(|file| may_wait(file) && is_open(file)) {
                let since = self.schedule.oldest_at(name).unwrap_or_else(Instant::now);
                self.schedule.note(name.clone(), Event::Written, since);
            }
            // ⚠ The listing may have its new state, which may tell of files that the round lacks.
            let is_too_new = self.schedule.has_been_replaced(name)
                && !pins.has(name)
                && entry
                    .local()
                    .is_some_and(|it| it.attributes.kind != Kind::Folder && !it.may_be_sent_newer());
            if is_too_new || self.is_for_later(name, entry) {
                unready.push(name.clone());
            }
        }
        unready
    }

    fn is_for_later(&self, name: &str, entry: &Entry) -> bool {
        let may_go = |file: &LocalEntry| file.is_settled || file.may_be_sent_newer();
        self.schedule.is_for_later(name, || local_file(entry).is_some_and(may_go))
    }

    /// `scan` is given if a scan has failed, and says since when it is wanted.
    pub fn try_again(&mut self, names: Names, scan: Option<Instant>) {
        let now = Instant::now();
        names.into_iter().for_each(|(name, since)| self.schedule.note(name, Event::Failed(now), since));
        if let Some(since) = scan {
            (self.next_scan, self.blind_since) = (next_try(since, now), Some(since));
        }
    }
}

/// Whether a name that was made and not written is a link of either kind. No close follows for those.
fn is_new_link(top: &LocalPath, name: &str) -> bool {
    let Ok(Some(entry)) = top.below(name, Kind::File).and_then(|path| LocalEntry::at(&path)) else {
        return false;
    };
    // A new, empty file is left alone, since a lease could make its writer's `open` fail.
    entry.attributes.kind == Kind::Link
        || (entry.stamp.size > 0 || entry.has_other_names) && !entry.path.is_open()
}

pub fn local_file(entry: &Entry) -> Option<&LocalEntry> {
    match entry {
        Entry::Local(file) if file.attributes.kind == Kind::File => Some(file),
        _ => None,
    }
}
