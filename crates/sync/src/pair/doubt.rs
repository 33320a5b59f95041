//! Whether a plan looks as if its source were the wrong folder: an old backup, or the mount point of a disk that is
//! not there. Nothing would be lost, but much would have to be restored.

use std::collections::HashMap;

use super::judge::Action;
use super::plan::{Plan, Update};
use super::record::Record;
use crate::{Doubt, Entry};

/// Fewer files than this are everyday work, even in a folder that has no more.
const FEWEST: usize = 3;

/// `files` counts how many the destination has that a sync has copied.
pub fn doubt(
    plan: &Plan,
    record: &Record,
    is_source_local: bool,
    files: impl Fn() -> usize,
) -> Option<Doubt> {
    let removals = plan.obstacles.iter().chain(&plan.strays).filter(|removal| !removal.entry.is_folder());
    let was_elsewhere =
        |name: &&String| record.disk(name).is_some_and(|disk| plan.disks.of(name) != Some(disk));
    let names = removals.clone().map(|removal| &removal.name).filter(|_| is_source_local);
    let elsewhere = Vec::from_iter(names.filter(was_elsewhere));
    if let Some(first) = elsewhere.first() {
        return Some(Doubt::OtherDisk { deleted: elsewhere.len(), first: keel_client::printable(first) });
    }

    // A file that the source has under a new name, with its size and time, was only moved.
    let looks = |entry: &Entry| (entry.size(), entry.attributes().modified.map(|time| time.seconds));
    let (mut arrivals, mut dated_back) = (HashMap::<_, usize>::new(), 0);
    for update in
        plan.updates.iter().filter(|it| matches!(it.action, Action::Copy(_)) && !it.source.is_folder())
    {
        if update.old.is_none() {
            *arrivals.entry(looks(&update.source)).or_default() += 1;
        }
        dated_back += usize::from(is_dated_back(update));
    }
    let mut was_moved = |name: &str, entry: &Entry| {
        // The destination's time may be that of its copy.
        let time = record.get(name).and_then(|last| last.source.attributes.modified);
        let count = arrivals.get_mut(&(entry.size(), time.map(|time| time.seconds)));
        count.filter(|count| **count > 0).map(|count| *count -= 1).is_some()
    };
    let deleted = removals.filter(|removal| !was_moved(&removal.name, &removal.entry)).count();
    let undone = deleted + dated_back;
    let files = (undone >= FEWEST).then(files)?;
    (2 * undone > files).then_some(Doubt::Most { deleted, dated_back, files })
}

/// Whether this replaces a file's bytes with those of an earlier date.
pub fn is_dated_back(Update { source, old, action, .. }: &Update) -> bool {
    let times = source.attributes().modified.zip(old.as_ref().and_then(|old| old.attributes().modified));
    matches!(action, Action::Copy(_)) && !source.is_folder() && times.is_some_and(|(new, old)| new < old)
}
