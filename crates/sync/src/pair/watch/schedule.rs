//! When each changed name is synced. It reads no clock.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use crate::listing::folders_above;

/// Removals wait until none has come for this long, so that an `rm -r` is judged as a whole.
const REMOVALS_END: Duration = Duration::from_secs(1);
const REMOVALS_WAIT_AT_MOST: Duration = Duration::from_secs(30);

/// The pause after a failure is as long as the change has waited, within these bounds.
const LEAST_PAUSE: Duration = Duration::from_secs(1);
const MOST_PAUSE: Duration = Duration::from_secs(15);

/// Each save reads the whole file. A large one rests for so long that this is the most that it costs its disk.
const READ_BYTES_A_SECOND: u64 = 100_000_000;

/// The last thing that happened to a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// A program wrote to it, and has not closed it.
    Written,
    /// It was closed, made or moved.
    Finished,
    /// Its permissions or times were set, which says nothing of a writer.
    Touched,
    Removed,
    /// Its sync failed at this time.
    Failed(Instant),
}

/// Names as [`Scope::add`](crate::scope::Scope::add) takes them, each with the time of its oldest change.
pub type Names = BTreeMap<String, Instant>;

pub struct Schedule {
    every: Duration,
    waiting: BTreeMap<String, (Instant, Event)>,
    /// The names that the present round has taken, which may yet fail.
    taken: BTreeMap<String, (Instant, Event)>,
    /// The files that have just been saved, and until when each is not saved again.
    resting: HashMap<String, Instant>,
    last_removal: Option<Instant>,
    oldest_noted: Option<Instant>,
    /// Whether everything is due at once.
    pub is_hurried: bool,
}

impl Schedule {
    pub fn new(every: Duration) -> Self {
        Self {
            every,
            waiting: BTreeMap::new(),
            taken: BTreeMap::new(),
            resting: HashMap::new(),
            last_removal: None,
            oldest_noted: None,
            is_hurried: false,
        }
    }

    pub fn note(&mut self, name: String, event: Event, at: Instant) {
        let (since, last) = self.waiting.entry(name).or_insert((at, event));
        *since = at.min(*since);
        self.oldest_noted = Some(self.oldest_noted.map_or(at, |oldest| oldest.min(at)));
        if event != Event::Touched {
            *last = event;
        }
        if event == Event::Removed {
            self.last_removal = Some(at);
        }
    }

    /// Notes that a local file of this size is being saved.
    pub fn rest(&mut self, name: String, size: u64, now: Instant) {
        self.resting.insert(name, now + self.every.max(Duration::from_secs(size / READ_BYTES_A_SECOND)));
    }

    /// Notes that a name has gone, so that its delete need not wait for the end of its rest.
    pub fn end_rest(&mut self, name: &str) {
        self.resting.remove(name);
    }

    pub fn has(&self, name: &str) -> bool {
        self.waiting.contains_key(name)
    }

    /// Each name that waits, with the time of its oldest change, and its last event.
    pub fn waiting(&self) -> impl Iterator<Item = (&String, Instant, Event)> {
        self.waiting.iter().map(|(name, &(since, event))| (name, since, event))
    }

    pub fn has_due(&self, now: Instant) -> bool {
        self.due(now).next().is_some()
    }

    pub fn take_due(&mut self, now: Instant) -> Names {
        let due = Names::from_iter(self.due(now).map(|(name, since)| (name.clone(), since)));
        self.taken = self.waiting.extract_if(.., |name, _| due.contains_key(name)).collect();
        self.resting.retain(|_, until| *until > now);
        due
    }

    pub fn end_round(&mut self) {
        self.taken.clear();
        self.oldest_noted = self.oldest();
    }

    /// The time of the oldest change that is not synced yet to this name, to a folder above it, or to anything in it.
    pub fn oldest_at(&self, name: &str) -> Option<Instant> {
        let oldest = |names: &BTreeMap<String, (Instant, Event)>| {
            let above =
                folders_above(name).chain([name]).filter_map(|it| names.get(it.trim_end_matches('/')));
            // "0" is the character after the slash.
            let below = names.range(format!("{name}/")..format!("{name}0")).map(|(_, change)| change);
            above.chain(below).map(|(since, _)| *since).min()
        };
        [&self.waiting, &self.taken].into_iter().filter_map(oldest).min()
    }

    /// The time of the oldest change that is not synced yet, if any is.
    pub fn oldest_of_all(&self) -> Option<Instant> {
        self.oldest_noted
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn oldest(&self) -> Option<Instant> {
        self.waiting.values().map(|(since, _)| *since).min()
    }

    fn due(&self, now: Instant) -> impl Iterator<Item = (&String, Instant)> {
        self.waiting.iter().filter_map(move |(name, &(since, event))| {
            let ready = match event {
                Event::Written => since + self.every,
                Event::Finished | Event::Touched => since,
                Event::Removed => (self.last_removal? + REMOVALS_END).min(since + REMOVALS_WAIT_AT_MOST),
                Event::Failed(at) => next_try(since, at),
            };
            let is_rested =
                event == Event::Removed || self.resting.get(name).is_none_or(|until| *until <= now);
            (self.is_hurried || ready <= now && is_rested).then_some((name, since))
        })
    }
}

/// When to try again what was first wanted at `since`, and has failed at `failed`.
pub fn next_try(since: Instant, failed: Instant) -> Instant {
    failed + (failed - since).clamp(LEAST_PAUSE, MOST_PAUSE)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which each name is taken, given the second of each event.
    fn taken(events: &[(u64, &str, Event)]) -> Vec<(u64, String)> {
        let (start, mut schedule, mut taken) =
            (Instant::now(), Schedule::new(Duration::from_secs(5)), Vec::new());
        for second in 0..60 {
            let now = start + Duration::from_secs(second);
            for (_, name, event) in events.iter().filter(|event| event.0 == second) {
                schedule.note(name.to_string(), *event, now);
            }
            for name in schedule.take_due(now).into_keys() {
                schedule.rest(name.clone(), 0, now);
                taken.push((second, name));
            }
        }
        taken
    }

    fn seconds(events: &[(u64, &str, Event)]) -> Vec<u64> {
        taken(events).into_iter().map(|(second, _)| second).collect()
    }

    #[test]
    fn an_open_file_waits_for_its_close_but_not_for_long() {
        assert_eq!(
            seconds(&[(0, "a", Event::Written), (1, "a", Event::Touched), (3, "a", Event::Finished)]),
            [3]
        );
        assert_eq!(seconds(&Vec::from_iter((0..12).map(|second| (second, "a", Event::Written)))), [5, 11]);
    }

    #[test]
    fn a_file_that_is_closed_again_and_again_is_saved_only_so_often() {
        assert_eq!(seconds(&Vec::from_iter((0..8).map(|second| (second, "a", Event::Finished)))), [0, 5, 10]);
    }

    #[test]
    fn removals_go_together_unless_they_never_end() {
        assert_eq!(seconds(&[(0, "a", Event::Removed), (1, "b", Event::Removed)]), [2, 2]);
        assert_eq!(seconds(&Vec::from_iter((0..60).map(|second| (second, "a", Event::Removed)))), [30]);
    }
}
