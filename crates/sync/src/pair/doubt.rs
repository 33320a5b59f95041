//! Whether a plan looks as if its source were the wrong folder: an old backup, or the mount point of a disk that is
//! not there. Nothing would be lost, but much would have to be restored.

use std::collections::{BTreeMap, BTreeSet};

use keel::Attributes;
use keel_proof::Hash;

use super::judge::{Action, Judge};
use super::plan::{Plan, Removal, Update};
use crate::{Doubt, Entry};

/// Fewer files than this are everyday work, even in a folder that has no more.
const FEWEST: usize = 3;

/// `files` counts how many the destination has that a sync has copied.
pub async fn doubt(plan: &Plan, judge: &Judge<'_>, files: impl Fn() -> usize) -> Option<Doubt> {
    let record = judge.record;
    let names = removed_files(plan).map(|removal| &removal.name);
    let elsewhere = Vec::from_iter(names.filter(|name| judge.was_elsewhere(name)));
    if let Some(first) = elsewhere.first() {
        return Some(Doubt::OtherDisk { deleted: elsewhere.len(), first: keel::printable(first) });
    }

    // A watch's earlier deletes count too, unless new files have made up for them.
    let shrunk = if judge.is_watched { record.holds.shrunk() } else { 0 };
    let dated_back = plan.updates.iter().filter(|update| is_dated_back(update)).count();
    let most = |deleted_now: usize| {
        let deleted = if deleted_now > 0 { deleted_now + shrunk } else { 0 };
        let undone = deleted + dated_back;
        let files = (undone >= FEWEST).then(&files)? + deleted - deleted_now;
        (2 * undone > files).then_some(Doubt::Most { deleted, dated_back, files })
    };
    let removed = removed_files(plan).count();
    if most(removed).is_some()
        && let Some(doubt) = most(removed - count_moved(plan, judge).await)
    {
        return Some(doubt);
    }
    undone(plan).find(|name| record.holds.has(name)).map(|name| Doubt::Held { first: keel::printable(name) })
}

/// Whether a plan that undoes at most this many of the `files` may be doubted for that.
pub fn may_be_most(undone: usize, files: usize) -> bool {
    undone >= FEWEST && 2 * undone > files
}

/// The files that the plan deletes or dates back.
pub fn undone(plan: &Plan) -> impl Iterator<Item = &String> {
    let dated_back = plan.updates.iter().filter(|update| is_dated_back(update));
    removed_files(plan).map(|removal| &removal.name).chain(dated_back.map(|update| &update.name))
}

fn removed_files(plan: &Plan) -> impl Iterator<Item = &Removal> {
    plan.obstacles.iter().chain(&plan.strays).filter(|removal| !removal.entry.is_folder())
}

/// How many of the removed files the source has under a new name, with their time and bytes.
async fn count_moved(plan: &Plan, judge: &Judge<'_>) -> usize {
    let seconds = |attributes: Attributes| attributes.modified.map(|time| time.seconds);
    let (mut looks, mut roots) = (BTreeSet::new(), BTreeMap::<Hash, usize>::new());
    // The destination's time may be that of its copy, so the record is asked.
    for last in removed_files(plan).filter_map(|removal| judge.record.get(&removal.name)) {
        let (gone, root) = (last.source, last.source.content.root);
        looks.insert((gone.content.size, seconds(gone.attributes)));
        *roots.entry(root).or_default() += 1;
    }
    let mut moved = 0;
    for Update { source, .. } in plan.updates.iter().filter(|it| it.old.is_none() && !it.source.is_folder()) {
        let candidates = match (source, judge.destination) {
            _ if !looks.contains(&(source.size(), seconds(source.attributes()))) => continue,
            (Entry::Keel(file), _) => vec![file.content.root],
            (Entry::Local(local), Some(to)) => {
                local.contents(judge.user, to.project).await.iter().flatten().map(|it| it.root).collect()
            }
            _ => continue,
        };
        let mut take =
            |root| roots.get_mut(root).filter(|count| **count > 0).map(|count| *count -= 1).is_some();
        moved += usize::from(candidates.iter().any(&mut take));
    }
    moved
}

/// Whether this replaces a file's bytes with those of an earlier date.
pub fn is_dated_back(Update { source, old, action, .. }: &Update) -> bool {
    let times = source.attributes().modified.zip(old.as_ref().and_then(|old| old.attributes().modified));
    matches!(action, Action::Copy(_)) && !source.is_folder() && times.is_some_and(|(new, old)| new < old)
}
