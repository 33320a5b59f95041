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

/// The longest that a round waits for an open file which may have been closed.
const CLOSE_PATIENCE: Duration = Duration::from_secs(5);

/// Each save reads the whole file. A large one rests for so long that this is the most that it costs its disk.
const READ_BYTES_A_SECOND: u64 = 100_000_000;

/// The last thing that happened to a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// A program wrote to it, and has not closed it.
    Written,
    /// It was closed, saved in Keel, or made as a folder or a link.
    Closed,
    MovedIn,
    MovedAway,
    /// Its permissions or times were set, which says nothing of a writer.
    Touched,
    Removed,
    /// Its sync failed at this time.
    Failed(Instant),
}

/// Whether later changes wait for a name. Each number is that of a notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Closing {
    /// It has gone, or no notice has told of its bytes.
    Unknown,
    /// It has been written, and not closed, since it was last synced.
    Open,
    /// It has been closed, and may have been written again. The number is that of its last edit before that, if any had
    /// a notice since it was last synced. ⚠ It is never that of the close, which does not move a file's times.
    Closed(Option<u64>),
    MovedIn(u64),
}

/// The most that notices have told of a name since a round last took it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Edit {
    None,
    /// Its permissions or times were set.
    Attributes,
    /// It was written, made, moved or removed.
    Bytes,
}

#[derive(Clone, Copy)]
struct Change {
    /// The time of its oldest change.
    since: Instant,
    event: Event,
    closing: Closing,
    edit: Edit,
    /// The numbers of its last notice, and of the last that moved its change time.
    last_notice: u64,
    last_edit: Option<u64>,
    last_write: u64,
}

/// Names as [`Scope::add`](crate::scope::Scope::add) takes them, each with the time of its oldest change.
pub type Names = BTreeMap<String, Instant>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    /// No change goes before a file that was closed before it began.
    OfCloses,
    /// Each name goes when it is due itself.
    Any,
}

pub struct Schedule {
    every: Duration,
    order: Order,
    waiting: BTreeMap<String, Change>,
    /// The names that the present round has taken, which may yet fail.
    taken: BTreeMap<String, Change>,
    notices: u64,
    /// The files that have just been saved, and until when each is not saved again.
    resting: HashMap<String, Instant>,
    last_removal: Option<Instant>,
    oldest_noted: Option<Instant>,
    /// Whether everything is due at once.
    pub is_hurried: bool,
}

impl Schedule {
    pub fn new(every: Duration, order: Order) -> Self {
        Self {
            every,
            order,
            waiting: BTreeMap::new(),
            taken: BTreeMap::new(),
            notices: 0,
            resting: HashMap::new(),
            last_removal: None,
            oldest_noted: None,
            is_hurried: false,
        }
    }

    pub fn note(&mut self, name: String, event: Event, at: Instant) {
        self.notices += 1;
        let first = Change {
            since: at,
            event,
            closing: Closing::Unknown,
            edit: Edit::None,
            last_notice: 0,
            last_edit: None,
            last_write: 0,
        };
        let change = self.waiting.entry(name).or_insert(first);
        change.since = at.min(change.since);
        change.note(event, self.notices);
        self.oldest_noted = Some(self.oldest_noted.map_or(at, |oldest| oldest.min(at)));
        if event == Event::Removed {
            self.last_removal = Some(at);
        }
    }

    /// Notes that a name which seemed open was whole when it was made, as a link is.
    pub fn note_whole(&mut self, name: &str) {
        if let Some(change) = self.waiting.get_mut(name) {
            change.event = Event::Closed;
            change.closing = Closing::Closed(change.last_edit);
        }
    }

    /// Whether nothing has happened to this name since it was written or made, but to its attributes.
    pub fn is_written(&self, name: &str) -> bool {
        self.waiting.get(name).is_some_and(|change| change.event == Event::Written)
    }

    /// Notes that the present round has failed for all that it has taken. Later changes still wait for those.
    pub fn put_back(&mut self, now: Instant) {
        for (name, taken) in self.taken.clone() {
            self.note(name.clone(), Event::Failed(now), taken.since);
            let change = self.waiting.get_mut(&name).expect("it has just been noted");
            if !change.is_closed() && taken.closing != Closing::Unknown {
                change.closing = taken.closing;
                change.last_write = change.last_write.max(taken.last_write);
            }
        }
    }

    /// Has a name that the present round has taken wait for the next too.
    pub fn repeat(&mut self, name: &str) {
        self.waiting.extend(self.taken.get_key_value(name).map(|(name, change)| (name.clone(), *change)));
    }

    /// The waiting names that later changes wait for, each with the number of its last notice.
    pub fn closed(&self) -> impl Iterator<Item = (&String, u64)> {
        self.awaited().map(|(name, change)| (name, change.last_notice))
    }

    fn awaited(&self) -> impl Iterator<Item = (&String, &Change)> {
        self.waiting.iter().filter(|(_, change)| self.order == Order::OfCloses && change.is_closed())
    }

    /// The open files that have not been written since another was closed. ⚠ Each may have been closed before that one, since
    /// no notice tells of a close while a child process has a copy of the descriptor.
    fn doubtful(&self) -> impl Iterator<Item = (&String, Instant)> {
        let last_close = self.closed().map(|(_, notice)| notice).max();
        let is_doubtful =
            move |change: &Change| change.closing == Closing::Open && Some(change.last_write) < last_close;
        let doubtful = self.waiting.iter().filter(move |(_, change)| is_doubtful(change));
        doubtful.map(|(name, change)| (name, change.since))
    }

    /// Whether a round takes the doubtful files. It does not if the user has asked for open files to wait long.
    pub fn sends_doubtful(&self) -> bool {
        self.order == Order::OfCloses && self.every <= CLOSE_PATIENCE
    }

    /// Whether a round that `began` to wait should wait on.
    pub fn awaits_a_close(&self, began: Instant, now: Instant) -> bool {
        let patience = self.every.min(CLOSE_PATIENCE);
        !self.is_hurried && self.doubtful().any(|(_, since)| now < since.min(began) + patience)
    }

    /// The number of the notice that gives its place to a name that the present round has taken, if any does.
    pub fn place_of(&self, name: &str) -> Option<u64> {
        let change = self.taken.get(name)?;
        match change.closing {
            Closing::Unknown => None,
            Closing::Open => Some(change.last_write).filter(|notice| *notice > 0),
            Closing::Closed(edit) => edit,
            Closing::MovedIn(notice) => Some(notice),
        }
    }

    /// What is known of a name that the present round has taken.
    pub fn closing(&self, name: &str) -> Closing {
        self.taken.get(name).map_or(Closing::Unknown, |change| change.closing)
    }

    /// Whether a listed name belongs to a later round: it has changed, or came with a folder that has. `touch` and a
    /// database's reader close a file that they have not written. So may a writer through a mapping, so a close alone is
    /// a change unless the file `may_go_as_it_is`.
    pub fn is_for_later(&self, name: &str, may_go_as_it_is: impl FnOnce() -> bool) -> bool {
        let is_new = |folder: &str| {
            self.waiting.get(folder.trim_end_matches('/')).is_some_and(|change| change.is_closed())
        };
        let has_changed = self.waiting.get(name).is_some_and(|change| match (change.event, change.edit) {
            (Event::Touched, _) | (Event::Closed, Edit::Attributes) => false,
            (Event::Closed, Edit::None) => !may_go_as_it_is(),
            _ => true,
        });
        !self.taken.contains_key(name.trim_end_matches('/'))
            && (has_changed && !name.is_empty() && !name.ends_with('/')
                || folders_above(name).chain([name]).filter(|it| it.ends_with('/')).any(is_new))
    }

    /// Whether a name that the present round has taken has been written anew and closed since. One that it took while that
    /// was open has only been finished.
    pub fn has_been_replaced(&self, name: &str) -> bool {
        let is_new = |change: &Change| change.edit == Edit::Bytes && change.is_closed();
        self.order == Order::OfCloses
            && self.taken.get(name).is_some_and(|taken| taken.closing != Closing::Open)
            && self.waiting.get(name).is_some_and(is_new)
    }

    /// What has happened to each name since a round last took it.
    pub fn edits(&self) -> BTreeMap<String, Edit> {
        self.waiting.iter().map(|(name, change)| (name.clone(), change.edit)).collect()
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
        self.waiting.iter().map(|(name, change)| (name, change.since, change.event))
    }

    pub fn has_due(&self, now: Instant) -> bool {
        self.due(now).next().is_some()
    }

    /// Takes what is due, and with it every file that may have been closed, even one that rests or has failed.
    pub fn take_due(&mut self, now: Instant) -> Names {
        let due = self
            .due(now)
            .chain(self.awaited().map(|(name, change)| (name, change.since)))
            .chain(self.doubtful().filter(|_| self.sends_doubtful()));
        let due = Names::from_iter(due.map(|(name, since)| (name.clone(), since)));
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
        let oldest = |names: &BTreeMap<String, Change>| {
            let above =
                folders_above(name).chain([name]).filter_map(|it| names.get(it.trim_end_matches('/')));
            // "0" is the character after the slash.
            let below = names.range(format!("{name}/")..format!("{name}0")).map(|(_, change)| change);
            above.chain(below).map(|change| change.since).min()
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
        self.waiting.values().map(|change| change.since).min()
    }

    fn due(&self, now: Instant) -> impl Iterator<Item = (&String, Instant)> {
        self.waiting.iter().filter_map(move |(name, &Change { since, event, .. })| {
            let ready = match event {
                Event::Written => since + self.every,
                Event::Closed | Event::MovedIn | Event::MovedAway | Event::Touched => since,
                Event::Removed => (self.last_removal? + REMOVALS_END).min(since + REMOVALS_WAIT_AT_MOST),
                Event::Failed(at) => next_try(since, at),
            };
            let is_rested =
                event == Event::Removed || self.resting.get(name).is_none_or(|until| *until <= now);
            (self.is_hurried || ready <= now && is_rested).then_some((name, since))
        })
    }
}

impl Change {
    fn note(&mut self, event: Event, notice: u64) {
        self.last_edit = match event {
            Event::Written | Event::MovedIn | Event::Touched => Some(notice),
            Event::MovedAway | Event::Removed => None,
            Event::Closed | Event::Failed(_) => self.last_edit,
        };
        self.closing = match event {
            Event::Closed => Closing::Closed(self.last_edit),
            Event::MovedIn => Closing::MovedIn(notice),
            Event::Written if self.is_closed() => Closing::Closed(self.last_edit),
            Event::Written => Closing::Open,
            Event::MovedAway | Event::Removed => Closing::Unknown,
            Event::Touched | Event::Failed(_) => self.closing,
        };
        self.edit = self.edit.max(match event {
            Event::Written | Event::MovedIn | Event::MovedAway | Event::Removed => Edit::Bytes,
            Event::Touched => Edit::Attributes,
            Event::Closed | Event::Failed(_) => Edit::None,
        });
        self.last_notice = notice;
        if event == Event::Written {
            self.last_write = notice;
        }
        if event != Event::Touched {
            self.event = event;
        }
    }

    fn is_closed(&self) -> bool {
        matches!(self.closing, Closing::Closed(_) | Closing::MovedIn(_))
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
            (Instant::now(), Schedule::new(Duration::from_secs(5), Order::OfCloses), Vec::new());
        for second in 0..60 {
            let now = start + Duration::from_secs(second);
            for (_, name, event) in events.iter().filter(|event| event.0 == second) {
                schedule.note(name.to_string(), *event, now);
            }
            if !schedule.has_due(now) {
                continue;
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
            seconds(&[(0, "a", Event::Written), (1, "a", Event::Touched), (3, "a", Event::Closed)]),
            [3]
        );
        assert_eq!(seconds(&Vec::from_iter((0..12).map(|second| (second, "a", Event::Written)))), [5, 11]);
    }

    #[test]
    fn a_file_that_is_closed_again_and_again_is_saved_only_so_often() {
        assert_eq!(seconds(&Vec::from_iter((0..8).map(|second| (second, "a", Event::Closed)))), [0, 5, 10]);
    }

    #[test]
    fn a_closed_file_rests_only_until_another_change_is_due() {
        let events = [(0, "out", Event::Written), (6, "out", Event::Closed), (7, "done", Event::Closed)];
        assert_eq!(taken(&events), [(5, "out".into()), (7, "done".into()), (7, "out".into())]);
    }

    #[test]
    fn an_open_file_goes_with_a_later_close_unless_it_is_written_again() {
        let events = [(0, "out", Event::Written), (1, "done", Event::Closed), (1, "out", Event::Touched)];
        assert_eq!(taken(&events), [(1, "done".into()), (1, "out".into())]);
        let events = [(0, "log", Event::Written), (1, "done", Event::Closed), (1, "log", Event::Written)];
        assert_eq!(taken(&events), [(1, "done".into()), (5, "log".into())]);
    }

    /// UP12.
    #[test]
    fn a_file_that_is_only_touched_while_a_round_lists_it_stays_in_the_round() {
        let now = Instant::now();
        for (event, is_new) in [(Event::Touched, false), (Event::Written, true), (Event::MovedIn, true)] {
            let mut schedule = Schedule::new(Duration::ZERO, Order::OfCloses);
            schedule.note("taken".into(), Event::Closed, now);
            schedule.take_due(now);
            for name in ["taken", "scanned"] {
                schedule.note(name.into(), event, now);
                schedule.note(name.into(), Event::Closed, now);
            }
            assert_eq!(schedule.has_been_replaced("taken"), is_new);
            assert_eq!(schedule.is_for_later("scanned", || false), is_new);
        }
    }

    #[test]
    fn removals_go_together_unless_they_never_end() {
        assert_eq!(seconds(&[(0, "a", Event::Removed), (1, "b", Event::Removed)]), [2, 2]);
        assert_eq!(seconds(&Vec::from_iter((0..60).map(|second| (second, "a", Event::Removed)))), [30]);
    }
}
