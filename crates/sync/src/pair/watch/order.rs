//! The order of a round's uploads: that in which their files were finished.

use std::collections::BTreeMap;

use super::schedule::{Closing, Schedule};
use crate::Entry;
use crate::listing::folders_above;
use crate::order::{Finish, Moment, Notice};
use crate::pair::places::{order_of, put_in_line};
use crate::pair::plan::Update;

/// Gives each change of an upload its place.
pub fn by_closes(updates: &mut [Update], schedule: &Schedule) {
    let noticed = noticed_finishes(updates, schedule);
    let finish = |update: &Update| {
        let Entry::Local(file) = &update.source else { return None };
        let name = update.name.trim_end_matches('/');
        if let Some(finish) = noticed.get(name) {
            return Some(*finish);
        }
        let own = Finish::of(file);
        let moved = folders_above(name).map(|folder| folder.trim_end_matches('/'));
        let moved = moved.filter(|folder| matches!(schedule.closing(folder), Closing::MovedIn(_)));
        match moved.filter_map(|folder| noticed.get(folder)).max() {
            Some(&Finish { time, notice, .. }) if time >= own.time => Some(Finish { time, notice, ..own }),
            _ => Some(own),
        }
    };
    let order = order_of(updates, Vec::from_iter(updates.iter().map(|it| finish(it).map(Moment::Local))));
    put_in_line(updates, order);
}

/// The notices of files' last edits are in their true order, and a file that was closed before another began was edited before
/// it too. A later `chmod` moves a file's time, so each gets no later a time than those that follow it.
fn noticed_finishes(updates: &[Update], schedule: &Schedule) -> BTreeMap<String, Finish> {
    let mut noticed = Vec::new();
    for update in updates.iter().filter(|update| update.is_change()) {
        let name = update.name.trim_end_matches('/');
        if let (Entry::Local(file), Some(number)) = (&update.source, schedule.place_of(name)) {
            noticed.push((name.to_owned(), Finish { notice: Notice::Numbered(number), ..Finish::of(file) }));
        }
    }
    noticed.sort_unstable_by_key(|(_, finish)| finish.notice);
    for at in (1..noticed.len()).rev() {
        noticed[at - 1].1.time = noticed[at - 1].1.time.min(noticed[at].1.time);
    }
    noticed.into_iter().collect()
}
