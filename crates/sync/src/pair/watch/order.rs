//! The order of a round's changes: that in which their files were finished.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use keel::Timestamp;
use keel::raw::PLACE_LABEL;
use keel_client::User;
use keel_proof::limits::INLINE_BYTES;
use keel_proof::{Height, Time, VersionNumber};

use super::schedule::{Closing, Schedule};
use crate::listing::folders_above;
use crate::pair::Pair;
use crate::pair::judge::Action;
use crate::pair::plan::{AT_ONCE, Place, Update};
use crate::{Entry, LocalEntry, Stored};

/// When a local file was finished. The clock of a file's times is coarse, so the later fields decide between neighbours.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Finish {
    time: Timestamp,
    notice: Notice,
    /// The files that a moved folder brings have its time and notice, and keep their own order.
    own_time: Timestamp,
    bulk: Bulk,
    inode: u64,
}

/// Nothing tells when a file without a notice came within its tick. A marker is most often empty, so those go last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Notice {
    NoneForBytes,
    Numbered(u64),
    NoneForEmpty,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Bulk {
    Large,
    Small,
    Empty,
}

/// When a version was saved. Only its time can be compared with those of other rings.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Commit {
    time: Time,
    block: Height,
    place: Option<u64>,
    modified: Option<Timestamp>,
    bulk: Bulk,
}

/// Gives each change of an upload its place. A file that is still open holds nothing back.
pub fn by_closes(updates: &mut [Update], schedule: &Schedule) {
    let noticed = noticed_finishes(updates, schedule);
    let finish = |update: &Update| {
        let Entry::Local(file) = &update.source else { return None };
        let name = update.name.trim_end_matches('/');
        if let Some(finish) = noticed.get(name) {
            return Some(*finish);
        }
        let own = Finish::of(file, update.source.size());
        let moved = folders_above(name).map(|folder| folder.trim_end_matches('/'));
        let moved = moved.filter(|folder| matches!(schedule.closing(folder), Closing::MovedIn(_)));
        match moved.filter_map(|folder| noticed.get(folder)).max() {
            Some(&Finish { time, notice, .. }) if time >= own.time => Some(Finish { time, notice, ..own }),
            _ => Some(own),
        }
    };
    let finishes = Vec::from_iter(updates.iter().map(finish));
    give_places(updates, finishes);
    for update in updates.iter_mut().filter(|update| schedule.closing(&update.name) == Closing::Open) {
        update.place = Place::Last;
    }
}

/// Gives each change that comes from Keel its place.
pub async fn by_commits(updates: &mut [Update], pair: &Pair<'_>) -> Result<()> {
    let commit = async |update: &Update| {
        let Some(file) = update.source.stored() else { return Ok(None) };
        if !matches!(update.action, Action::Copy(_)) {
            return Ok(Some(Commit::of(file)));
        }
        let synced = pair.record.borrow().get(&update.name).and_then(|last| last.source.version);
        let written = last_written(file, synced, pair.session.user).await;
        anyhow::Ok(Some(Commit::of(&written.with_context(|| file.address.to_string())?)))
    };
    let commits = stream::iter(updates.iter()).map(commit).buffered(AT_ONCE).try_collect().await?;
    give_places(updates, commits);
    if pair.top.is_none() {
        return Ok(());
    }
    // The drafts in a folder need it at once.
    for at in 0..updates.len() {
        let Update { name, source, old, .. } = &updates[at];
        let holds_any = updates.get(at + 1).is_some_and(|next| next.name.starts_with(name));
        if source.is_folder() && (holds_any || old.is_some() || name.is_empty()) {
            updates[at].place = Place::Free;
        }
    }
    Ok(())
}

/// The version since which only the file's permissions and labels have been set. It is later than the `synced` one.
async fn last_written(file: &Stored, synced: Option<VersionNumber>, user: &User) -> Result<Stored> {
    let mut file = file.clone();
    while file.number.count() > synced.map_or(0, VersionNumber::count) + 1 {
        match file.earlier(user, VersionNumber(file.number.0 - 1)).await? {
            Some(earlier) if only_describes(&file, &earlier) => file = earlier,
            _ => break,
        }
    }
    Ok(file)
}

/// A marker that is made again has the same bytes too, and must not keep its old place.
fn only_describes(file: &Stored, earlier: &Stored) -> bool {
    let (now, then) = (file.attributes(), earlier.attributes());
    (file.content, now.modified) == (earlier.content, then.modified)
        && (now.mode != then.mode || file.labels() != earlier.labels())
}

/// A folder goes before all that changes in it. `updates` are in the order of their names.
fn give_places<T: Ord + Copy>(updates: &mut [Update], moments: Vec<Option<T>>) {
    let mut placed = BTreeMap::new();
    for (at, (update, moment)) in updates.iter().zip(moments).enumerate() {
        let Some(moment) = moment.filter(|_| update.is_change() && !update.is_only_a_folders_time()) else {
            continue;
        };
        placed.insert(update.name.as_str(), (moment, at));
        for folder in folders_above(&update.name).chain([""]) {
            if let Some((earliest, _)) = placed.get_mut(folder) {
                *earliest = moment.min(*earliest);
            }
        }
    }
    let mut order = Vec::from_iter(placed.into_values());
    order.sort_unstable();
    for (place, (_, at)) in order.into_iter().enumerate() {
        updates[at].place = Place::InLine(place);
    }
}

/// The notices of files' last edits are in their true order, and a file that was closed before another began was edited before
/// it too. A later `chmod` moves a file's time, so each gets no later a time than those that follow it.
fn noticed_finishes(updates: &[Update], schedule: &Schedule) -> BTreeMap<String, Finish> {
    let mut noticed = Vec::new();
    for update in updates.iter().filter(|update| update.is_change()) {
        let name = update.name.trim_end_matches('/');
        if let (Entry::Local(file), Closing::Closed(Some(number)) | Closing::MovedIn(number)) =
            (&update.source, schedule.closing(name))
        {
            let finish =
                Finish { notice: Notice::Numbered(number), ..Finish::of(file, update.source.size()) };
            noticed.push((name.to_owned(), finish));
        }
    }
    noticed.sort_unstable_by_key(|(_, finish)| finish.notice);
    for at in (1..noticed.len()).rev() {
        noticed[at - 1].1.time = noticed[at - 1].1.time.min(noticed[at].1.time);
    }
    noticed.into_iter().collect()
}

impl Finish {
    fn of(file: &LocalEntry, size: u64) -> Self {
        let time = file.stamp.changed;
        let notice = if size == 0 { Notice::NoneForEmpty } else { Notice::NoneForBytes };
        Self { time, notice, own_time: time, bulk: Bulk::of(size), inode: file.stamp.inode }
    }
}

impl Commit {
    fn of(file: &Stored) -> Self {
        Self {
            time: file.time,
            block: file.born,
            place: file.metadata.get(PLACE_LABEL).and_then(|text| str::from_utf8(text).ok()?.parse().ok()),
            modified: file.attributes().modified,
            bulk: Bulk::of(file.content.size),
        }
    }
}

impl Bulk {
    fn of(size: u64) -> Self {
        match size {
            0 => Self::Empty,
            1..=INLINE_BYTES => Self::Small,
            _ => Self::Large,
        }
    }
}
