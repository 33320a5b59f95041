//! The states in which a program has closed a file, until Keel has them.
//!
//! Closes are numbered across the mount. A file that is changed again keeps its closed state, since what began between
//! the two must come after the one and before the other. Only the first state is kept whole, and the rest as edits.

use std::collections::VecDeque;

use super::change::{Change, Event, UnderLease};

#[derive(Clone, Debug, Default)]
pub struct Closes {
    /// The mount's last close before this change's latest edit.
    pub follows: u64,
    /// That of its latest edit under a lease, until Keel has that edit.
    pub lease: Option<UnderLease>,
    /// The mode that it has from Keel, unless a program has set another since.
    kept_mode: Option<Option<u32>>,
    /// The change as it was at the first of `unsaved`.
    first: Option<Change>,
    unsaved: VecDeque<Close>,
    /// The edits since the last of those.
    later: Vec<Event>,
}

#[derive(Clone, Debug)]
pub struct Close {
    pub number: u64,
    pub revision: u64,
    /// Those since the close before, unless this is the first.
    edits: Vec<Event>,
}

impl Closes {
    /// `change` is the present state, with or without this event.
    pub fn apply(&mut self, event: &Event, change: &Change) {
        if let Event::Saved { revision, .. } = event {
            self.lease.take_if(|lease| lease.after < *revision);
        }
        if let Event::Described(attributes) | Event::Replaced(_, attributes) = event {
            self.kept_mode.take_if(|mode| *mode != attributes.mode);
        }
        match (event, &mut self.first) {
            (Event::KeepsMode, _) => self.kept_mode = Some(change.attributes.mode),
            (Event::Leased(lease), _) => self.lease = Some(lease.clone()),
            (Event::Follows(number), _) => self.follows = *number,
            (Event::Closed(number), _) => self.close(*number, change),
            (_, None) | (Event::Begun(_) | Event::Ended, _) => {}
            (Event::Written { .. } | Event::Resized { .. } | Event::Replaced(..), _)
            | (Event::Described(_) | Event::Removed, _) => self.later.push(event.clone()),
            (Event::Redirected { .. } | Event::Sent(_) | Event::Failed(_), Some(first)) => {
                first.apply(event.clone())
            }
            (Event::Saved { revision, .. }, Some(first)) => {
                while self.unsaved.pop_front_if(|close| close.revision <= *revision).is_some() {
                    if let Some(next) = self.unsaved.front_mut() {
                        next.edits.drain(..).for_each(|edit| first.apply(edit));
                    }
                }
                first.apply(event.clone());
            }
            (Event::Advanced(number), _) => {
                if let Some(last) = self.unsaved.back_mut() {
                    last.number = *number;
                }
            }
            (Event::Skipped, _) => self.unsaved.clear(),
        }
        if self.unsaved.is_empty() {
            self.first = None;
            self.later.clear();
        }
    }

    /// A close with the number of the last takes its place.
    fn close(&mut self, number: u64, change: &Change) {
        let replaced = self.unsaved.pop_back_if(|last| last.number == number);
        let mut edits = replaced.map(|close| close.edits).unwrap_or_default();
        edits.append(&mut self.later);
        if self.unsaved.is_empty() {
            let first = self.first.get_or_insert_with(|| change.clone());
            edits.drain(..).for_each(|edit| first.apply(edit));
        }
        self.unsaved.push_back(Close { number, revision: change.revision, edits });
    }

    pub fn keeps_mode(&self) -> bool {
        self.kept_mode.is_some()
    }

    pub fn unsaved(&self) -> &VecDeque<Close> {
        &self.unsaved
    }

    pub fn first_number(&self) -> Option<u64> {
        self.unsaved.front().map(|close| close.number)
    }

    pub fn last_number(&self) -> Option<u64> {
        self.unsaved.back().map(|close| close.number)
    }

    /// The last close that Keel must have for it to have this revision.
    pub fn needed_for(&self, revision: u64) -> u64 {
        let index = self.unsaved.partition_point(|close| close.revision < revision);
        self.unsaved.get(index).map_or(self.follows, |close| close.number)
    }

    /// Whether a program has changed any byte since the first close.
    pub fn has_later_bytes(&self) -> bool {
        let mut edits = self.unsaved.iter().flat_map(|close| &close.edits).chain(&self.later);
        edits.any(|edit| !matches!(edit, Event::Described(_)))
    }

    /// Each close's number, and the change as it was then.
    pub fn states(&self) -> impl Iterator<Item = (u64, Change)> {
        self.unsaved.iter().scan(self.first.clone(), |state, close| {
            let state = state.as_mut()?;
            close.edits.iter().for_each(|edit| state.apply(edit.clone()));
            Some((close.number, state.clone()))
        })
    }

    /// The fewest events that lead to these closes and this present state.
    pub fn events(&self, change: &Change) -> Vec<Event> {
        let mut events = vec![Event::Begun(self.first.as_ref().unwrap_or(change).clone())];
        events.extend(self.lease.clone().map(Event::Leased));
        for close in &self.unsaved {
            events.extend(close.edits.iter().cloned());
            events.push(Event::Closed(close.number));
        }
        events.extend(self.later.iter().cloned());
        events.extend(self.keeps_mode().then_some(Event::KeepsMode));
        events.push(Event::Follows(self.follows));
        events
    }
}
