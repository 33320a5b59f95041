//! The changes that Keel does not have yet, and when each may be sent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel::exact::Content;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::Result;
use crate::journal::{Change, Closes, Event, Log, Token, UnderLease};
use crate::order::{Order, Progress};
use crate::process::Process;
use crate::tree::{Inode, folders_of};
use crate::volume::EarlyUpload;

/// A new folder is *held*: nothing in it is sent, so no other site can know of it, and its names are decided here. An
/// exclusive one needs a claim too. The hold lasts this long at first. Each name that is made below it adds about what a round trip would have cost.
const FIRST_HOLD: Duration = Duration::from_secs(1);
const HOLD_FOR_A_NAME: Duration = Duration::from_millis(150);
const MOST_HOLD_AHEAD: Duration = Duration::from_secs(2);
const LONGEST_HOLD: Duration = Duration::from_secs(60);

pub struct Pending {
    log: Log,
    entries: BTreeMap<Token, Entry>,
    saves: Paths,
    removals: Paths,
    /// When to look at each change that is not being sent.
    queue: BTreeSet<(Duration, Token)>,
    holds: BTreeMap<String, Hold>,
    /// The states in which a file's opener has closed a descriptor, by the number that was set aside.
    flushed: BTreeMap<u64, Flushed>,
    pub order: Order,
    is_closed: bool,
}

pub struct Entry {
    pub change: Change,
    pub closes: Closes,
    pub inode: Option<Inode>,
    /// The bytes of the version that it replaces, if they are known.
    pub base: Option<Content>,
    /// The number that was set aside when a descriptor was first closed in its present state.
    reserved: Option<u64>,
    /// When its oldest write that no save holds was made.
    pub since: Duration,
    due: Option<Duration>,
    /// ⚠ Only [`Pending::set_sending`] may change this.
    pub sending: Option<Sending>,
    pub early_upload: Option<EarlyUpload>,
    pub failures: u32,
    /// Of its last failure: whether only a person can end it, how many [urgings](Order::urgings) it answered, and when a
    /// closed state is tried again without one.
    pub is_refused: bool,
    pub failed_after: u64,
    pub retry_at: Duration,
    /// Whether a conflict has given it another path.
    pub is_displaced: bool,
    /// Whether it is as an earlier mount left it.
    pub is_inherited: bool,
    /// Whether its save decides the rename of a new folder, and so is sent though its path is frozen.
    pub claims_a_name: bool,
    pub waiters: Vec<Waiter>,
}

pub struct Flushed {
    pub token: Token,
    pub revision: u64,
    pub opener: Process,
}

/// The attempt that is under way.
pub struct Sending {
    /// Ends it, unless its request has left.
    pub cancel: CancellationToken,
    /// The last close that it holds, or 0.
    pub last_place: u64,
}

/// Someone who waits until Keel has a revision.
pub struct Waiter {
    pub revision: u64,
    /// From then on, a failed attempt ends the wait.
    pub patient_until: Duration,
    pub answer: oneshot::Sender<Result<()>>,
}

struct Hold {
    until: Duration,
    at_most: Duration,
}

#[derive(Default)]
pub struct Paths(BTreeSet<(String, Token)>);

impl Paths {
    /// The changes whose paths begin with this.
    pub fn below<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, Token)> {
        let later =
            self.0.range((prefix.to_owned(), Token(0))..).map(|(path, token)| (path.as_str(), *token));
        later.take_while(move |(path, _)| path.starts_with(prefix))
    }

    pub fn at<'a>(&'a self, path: &'a str) -> impl Iterator<Item = Token> {
        self.below(path).take_while(move |(found, _)| *found == path).map(|(_, token)| token)
    }

    pub fn has(&self, path: &str) -> bool {
        !self.0.is_empty() && self.at(path).next().is_some()
    }
}

impl Pending {
    /// `changes` must be those that the log has.
    pub fn new(log: Log, changes: impl Iterator<Item = ((Token, Change), Closes)>, now: Duration) -> Self {
        let (entries, saves, removals, queue, holds, flushed, order) = Default::default();
        let mut pending =
            Self { log, entries, saves, removals, queue, holds, flushed, order, is_closed: false };
        for ((token, change), closes) in changes {
            closes.events(&change).into_iter().for_each(|event| pending.apply(token, event, now));
            pending.entry(token).is_inherited = true;
            pending.schedule(token, now);
        }
        pending
    }

    /// Refuses every later change, unless one is pending. Returns whether it does.
    pub fn close_if_empty(&mut self) -> bool {
        self.is_closed = self.entries.is_empty();
        self.is_closed
    }

    pub fn tokens(&self) -> Vec<Token> {
        Vec::from_iter(self.entries.keys().copied())
    }

    pub fn get(&self, token: Token) -> Option<&Entry> {
        self.entries.get(&token)
    }

    pub fn entry(&mut self, token: Token) -> &mut Entry {
        self.entries.get_mut(&token).expect("the change has not ended")
    }

    pub fn entries_mut(&mut self) -> impl Iterator<Item = &mut Entry> {
        self.entries.values_mut()
    }

    pub fn saves(&self) -> &Paths {
        &self.saves
    }

    pub fn removals(&self) -> &Paths {
        &self.removals
    }

    /// The changes that rest on the exclusive lease of this file.
    pub fn under_lease(&self, path: &str) -> Vec<Token> {
        let rests_on_it =
            |token: &Token| self.get(*token).and_then(Entry::lease).is_some_and(|it| it.path == path);
        let nearby = self.saves.below(path).chain(self.removals.below(path));
        Vec::from_iter(nearby.map(|(_, token)| token).filter(rests_on_it))
    }

    /// Logs these events, and applies them if that succeeds. Whoever still waits for a change that ends is told that
    /// all is well.
    pub fn record(&mut self, events: Vec<(Token, Event)>, now: Duration) -> Result<()> {
        if events.is_empty() {
            return Ok(());
        } else if self.is_closed {
            return Err(rustix::io::Errno::NOTCONN.into());
        }
        self.log.append(&events)?;
        events.into_iter().for_each(|(token, event)| self.apply(token, event, now));
        if self.log.is_long() {
            // If this fails, the long log is still right.
            _ = self.rewrite_log();
        }
        Ok(())
    }

    /// Gives a change's present state a place, unless it has one. `close` cannot fail, so on a full disk the order lasts only
    /// as long as this mount.
    pub fn note_close(&mut self, token: Token, now: Duration) {
        self.note_close_at(token, self.number_for(token), now);
    }

    /// A descriptor has been closed, which may be its program's last though the kernel has another: a child that has been
    /// forked has a copy until its `exec`. So this sets a number aside.
    pub fn reserve(&mut self, token: Token, opener: Option<Process>) {
        let Some(entry) = self.entries.get_mut(&token) else { return };
        let number = self.order.last() + 1;
        self.order.note_number(*entry.reserved.get_or_insert(number));
        if let Some(opener) = opener {
            // A child's earlier close has set a number aside, which later places may have passed.
            self.order.note_number(number);
            self.flushed.insert(number, Flushed { token, revision: entry.change.revision, opener });
        }
    }

    /// Takes the first of those states up to this number that is still its file's present one, and has no place.
    pub fn take_flushed(&mut self, last: u64) -> Option<(u64, Flushed)> {
        while let Some(first) = self.flushed.first_entry().filter(|first| *first.key() <= last) {
            let (number, flushed) = first.remove_entry();
            let Some(Entry { change, closes, .. }) = self.get(flushed.token) else { continue };
            let has_place = closes.unsaved().back().is_some_and(|close| close.revision == change.revision);
            if change.revision == flushed.revision && !has_place {
                return Some((number, flushed));
            }
        }
        None
    }

    /// The number that was set aside for this change, if other places are behind it, and none of those is being sent.
    pub fn reserved_for(&self, token: Token) -> Option<u64> {
        let number = self.get(token)?.reserved?;
        let mut behind = self.order.within(number..).filter_map(|(_, other)| self.get(other)).peekable();
        behind.peek()?;
        let is_unsent = behind.all(|other| other.sending.as_ref().is_none_or(|it| it.last_place < number));
        if is_unsent { Some(number) } else { None }
    }

    pub fn note_close_at(&mut self, token: Token, number: u64, now: Duration) {
        let Entry { change, closes, .. } = self.entry(token);
        if closes.unsaved().back().is_none_or(|close| close.revision < change.revision) {
            let event = Event::Closed(number);
            if self.record(vec![(token, event.clone())], now).is_err() {
                self.apply(token, event, now);
            }
        }
    }

    /// The number for a change's next close. If its last is at the end of the line and is not being sent, the next takes that
    /// place.
    pub fn number_for(&self, token: Token) -> u64 {
        let sent = self.get(token).and_then(|entry| entry.sending.as_ref()).map_or(0, |it| it.last_place);
        match self.order.within(..).next_back() {
            Some((number, last)) if last == token && number > sent => number,
            _ => self.order.last() + 1,
        }
    }

    /// The event that comes before an edit of this change, if any file has been closed since its last.
    pub fn follows(&self, token: Token) -> Option<(Token, Event)> {
        let before = self.get(token).map_or(0, |entry| entry.closes.follows);
        (before < self.order.last()).then(|| (token, Event::Follows(self.order.last())))
    }

    /// The places of other changes behind this one's first.
    pub fn behind(&self, token: Token) -> impl Iterator<Item = (u64, Token)> {
        let first = self.get(token).and_then(|entry| entry.closes.first_number());
        self.order.within(first.unwrap_or(u64::MAX)..).filter(move |(_, other)| *other != token)
    }

    pub fn set_sending(&mut self, token: Token, sending: Option<Sending>) {
        self.leave_idle(token);
        let entry = self.entries.get_mut(&token).expect("the change has not ended");
        if let Some(ended) = std::mem::replace(&mut entry.sending, sending) {
            for close in entry.closes.unsaved().iter().take_while(|close| close.number <= ended.last_place) {
                self.order.set_progress(close.number, Progress::Unsent);
            }
        }
        self.join_idle(token);
    }

    fn leave_idle(&mut self, token: Token) {
        if let Some(number) = self.get(token).and_then(|entry| entry.closes.first_number()) {
            self.order.remove_idle(number, token);
        }
    }

    fn join_idle(&mut self, token: Token) {
        let idle = self.get(token).filter(|entry| entry.sending.is_none());
        if let Some(number) = idle.and_then(|entry| entry.closes.first_number()) {
            self.order.add_idle(number, token);
        }
    }

    /// Brings the line up to date with an event that has yet to be applied to its change.
    fn move_places(&mut self, token: Token, event: &Event, now: Duration) {
        let (Some(entry), order) = (self.entries.get(&token), &mut self.order) else { return };
        let closes = entry.closes.unsaved().iter();
        match *event {
            Event::Ended | Event::Skipped => closes.for_each(|close| order.remove(close.number)),
            Event::Saved { revision, .. } => closes
                .take_while(|close| close.revision <= revision)
                .for_each(|close| order.remove(close.number)),
            Event::Advanced(number) => {
                entry.closes.last_number().into_iter().for_each(|last| order.remove(last));
                order.add(number, token, now);
            }
            Event::Closed(number) => order.add(number, token, now),
            Event::Follows(number) => order.note_number(number),
            _ => {}
        }
        // Whoever waits may now get only this later state.
        if let (Event::Closed(number) | Event::Follows(number), false) = (event, entry.waiters.is_empty()) {
            order.hasten(*number);
        }
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    pub fn rewrite_log(&mut self) -> std::io::Result<()> {
        self.log.rewrite(self.entries.iter().map(|(token, entry)| (*token, &entry.change, &entry.closes)))
    }

    fn apply(&mut self, token: Token, event: Event, now: Duration) {
        let is_reindexed = matches!(
            event,
            Event::Begun(_) | Event::Removed | Event::Replaced(..) | Event::Redirected { .. } | Event::Ended
        );
        if is_reindexed && let Some(Entry { change, .. }) = self.entries.get(&token) {
            let paths = if change.is_removal { &mut self.removals } else { &mut self.saves };
            paths.0.remove(&(change.path.clone(), token));
        }
        self.leave_idle(token);
        self.move_places(token, &event, now);
        match event {
            Event::Begun(change) => _ = self.entries.insert(token, Entry::new(change, now)),
            Event::Ended => {
                self.unschedule(token);
                let waiters = self.entries.remove(&token).into_iter().flat_map(|entry| entry.waiters);
                waiters.for_each(|waiter| _ = waiter.answer.send(Ok(())));
            }
            event => {
                let entry = self.entry(token);
                entry.reserved = None;
                if let Event::Saved { content, .. } = event {
                    entry.base = Some(content);
                }
                entry.early_upload.take_if(|upload| !upload.outlasts(&event));
                entry.closes.apply(&event, &entry.change);
                entry.change.apply(event);
            }
        }
        self.join_idle(token);
        if is_reindexed && let Some(Entry { change, .. }) = self.entries.get(&token) {
            let paths = if change.is_removal { &mut self.removals } else { &mut self.saves };
            paths.0.insert((change.path.clone(), token));
        }
    }

    /// Has a change looked at by this time, unless it is being sent.
    pub fn schedule(&mut self, token: Token, time: Duration) {
        if self.get(token).is_some_and(|it| it.sending.is_none() && it.due.is_none_or(|due| time < due)) {
            self.unschedule(token);
            self.entry(token).due = Some(time);
            self.queue.insert((time, token));
        }
    }

    pub fn unschedule(&mut self, token: Token) {
        if let Some(due) = self.entry(token).due.take() {
            self.queue.remove(&(due, token));
        }
    }

    pub fn next_due(&self) -> Option<(Duration, Token)> {
        self.queue.first().copied()
    }

    /// Whether a removal must end first. A path is free before it is saved again, a file is gone before a folder takes
    /// its name, and a folder's marker hides the folder until all in it is gone.
    pub fn waits_for_removal(&self, Change { path, is_removal, .. }: &Change) -> bool {
        if *is_removal {
            path.ends_with('/') && self.removals.below(path).any(|(other, _)| other != path)
        } else {
            self.removals_in_the_way(path).next().is_some()
        }
    }

    /// The same for the close of this number. A removal that came after that waits for it instead.
    pub fn follows_a_removal(&self, token: Token, number: u64) -> bool {
        let Some(entry) = self.get(token) else { return false };
        let mut others = self.removals_in_the_way(&entry.change.path).filter(|it| !std::ptr::eq(*it, entry));
        others.any(|removal| removal.closes.follows < number)
    }

    /// The removals of this path, and of files that had the names of its folders.
    pub fn removals_in_the_way<'a>(&'a self, path: &'a str) -> impl Iterator<Item = &'a Entry> {
        let names = folders_of(path).map(|folder| &folder[..folder.len() - 1]).chain([path]);
        let names = names.filter(|_| !self.removals.0.is_empty());
        names.flat_map(|name| self.removals.at(name)).filter_map(|token| self.get(token))
    }

    /// The changes that wait for the removal of this path, directly or through the removal of a folder.
    pub fn behind_removal(&self, path: &str) -> Vec<Token> {
        let mut tokens = Vec::from_iter(self.saves.at(path));
        if !path.ends_with('/') {
            tokens.extend(self.saves.below(&format!("{path}/")).map(|(_, token)| token));
        }
        for folder in folders_of(path).filter(|folder| *folder != path && self.removals.has(folder)) {
            tokens.extend(self.removals.at(folder).chain(self.saves.at(folder)));
        }
        tokens
    }

    pub fn hold(&mut self, folder: String, now: Duration) {
        self.holds.insert(folder, Hold { until: now + FIRST_HOLD, at_most: now + LONGEST_HOLD });
    }

    /// Each comes just before those that are below it.
    pub fn held_folders(&self) -> Vec<String> {
        Vec::from_iter(self.holds.keys().cloned())
    }

    pub fn is_held(&self, folder: &str) -> bool {
        self.holds.contains_key(folder)
    }

    /// The time until which a folder on the way to this path would rather be held.
    pub fn held_until(&self, path: &str) -> Duration {
        folders_of(path).filter_map(|folder| Some(self.holds.get(folder)?.until)).max().unwrap_or_default()
    }

    /// Notes that a name has been made at this path.
    pub fn extend_holds(&mut self, path: &str, now: Duration) {
        for folder in folders_of(path) {
            if let Some(Hold { until, at_most }) = self.holds.get_mut(folder) {
                *until = (now.max(*until) + HOLD_FOR_A_NAME).min(now + MOST_HOLD_AHEAD).min(*at_most);
            }
        }
    }

    /// Gives the folders on the way to this path as long as new ones, since a program has had to wait.
    pub fn restart_holds(&mut self, path: &str, now: Duration) {
        for folder in folders_of(path) {
            if let Some(Hold { until, at_most }) = self.holds.get_mut(folder) {
                *until = (now + FIRST_HOLD).max(*until).min(*at_most);
            }
        }
    }

    /// ⚠ Must be called before anything is saved at this path, which shows every folder on the way to other sites.
    pub fn end_holds(&mut self, path: &str) {
        folders_of(path).for_each(|folder| self.drop_hold(folder));
    }

    pub fn drop_hold(&mut self, folder: &str) {
        self.holds.remove(folder);
    }

    pub fn move_hold(&mut self, from: &str, to: &str) {
        if let Some(hold) = self.holds.remove(from) {
            self.holds.insert(to.into(), hold);
        }
    }
}

impl Entry {
    fn new(change: Change, since: Duration) -> Self {
        let (inode, due, sending, failures, is_displaced, is_inherited, waiters) = Default::default();
        Self {
            base: change.contents.source().map(|source| source.content),
            change,
            closes: Closes::default(),
            reserved: None,
            is_refused: false,
            failed_after: 0,
            retry_at: Duration::ZERO,
            inode,
            since,
            due,
            sending,
            early_upload: None,
            failures,
            is_displaced,
            is_inherited,
            claims_a_name: false,
            waiters,
        }
    }

    /// The lease without which Keel must refuse it.
    pub fn lease(&self) -> Option<&UnderLease> {
        self.closes.lease.as_ref().filter(|lease| lease.guards(&self.change.path))
    }

    /// Whether Keel has never had it, and no save of it can apply.
    pub fn is_unsent(&self) -> bool {
        self.change.replaces.is_none() && self.change.in_doubt.is_empty() && self.sending.is_none()
    }

    pub fn answer(&mut self, result: &Result<()>, is_answered: impl Fn(&Waiter) -> bool) {
        for waiter in self.waiters.extract_if(.., |waiter| is_answered(waiter)) {
            _ = waiter.answer.send(result.clone());
        }
    }
}
