//! The changes that Keel does not have yet, and when each may be sent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::Result;
use crate::journal::{Change, Event, Log, Token};
use crate::tree::{Inode, folders_of};
use crate::volume::EarlyUpload;

/// A new folder is *held*: nothing in it is sent, so no other site can know of it, and its names are decided here. The
/// hold lasts this long at first. Each name that is made below it adds about what a round trip would have cost.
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
    is_closed: bool,
}

pub struct Entry {
    pub change: Change,
    pub inode: Option<Inode>,
    /// When its oldest write that no save holds was made.
    pub since: Duration,
    due: Option<Duration>,
    /// Ends the attempt that is under way, if there is one.
    pub sending: Option<CancellationToken>,
    pub early_upload: Option<EarlyUpload>,
    pub failures: u32,
    /// Whether a conflict has given it another path.
    pub is_displaced: bool,
    /// Whether it is as an earlier mount left it.
    pub is_inherited: bool,
    /// Whether its save decides the rename of a new folder, and so is sent though its path is frozen.
    pub claims_a_name: bool,
    pub waiters: Vec<Waiter>,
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
    pub fn new(log: Log, changes: Vec<(Token, Change)>, now: Duration) -> Self {
        let (entries, saves, removals, queue, holds) = Default::default();
        let mut pending = Self { log, entries, saves, removals, queue, holds, is_closed: false };
        for (token, change) in changes {
            pending.apply(token, Event::Begun(change), now);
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

    pub fn saves(&self) -> &Paths {
        &self.saves
    }

    pub fn removals(&self) -> &Paths {
        &self.removals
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

    pub fn log(&self) -> &Log {
        &self.log
    }

    pub fn rewrite_log(&mut self) -> std::io::Result<()> {
        self.log.rewrite(self.entries.iter().map(|(token, entry)| (*token, &entry.change)))
    }

    fn apply(&mut self, token: Token, event: Event, now: Duration) {
        let is_reindexed =
            matches!(event, Event::Begun(_) | Event::Removed | Event::Redirected { .. } | Event::Ended);
        if is_reindexed && let Some(Entry { change, .. }) = self.entries.get(&token) {
            let paths = if change.is_removal { &mut self.removals } else { &mut self.saves };
            paths.0.remove(&(change.path.clone(), token));
        }
        match event {
            Event::Begun(change) => _ = self.entries.insert(token, Entry::new(change, now)),
            Event::Ended => {
                self.unschedule(token);
                let waiters = self.entries.remove(&token).into_iter().flat_map(|entry| entry.waiters);
                waiters.for_each(|waiter| _ = waiter.answer.send(Ok(())));
            }
            event => {
                let entry = self.entry(token);
                entry.early_upload.take_if(|upload| !upload.outlasts(&event));
                entry.change.apply(event);
            }
        }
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
            self.removals.has(path)
                || folders_of(path).any(|folder| self.removals.has(&folder[..folder.len() - 1]))
        }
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
            change,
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

    pub fn answer(&mut self, result: &Result<()>, is_answered: impl Fn(&Waiter) -> bool) {
        for waiter in self.waiters.extract_if(.., |waiter| is_answered(waiter)) {
            _ = waiter.answer.send(result.clone());
        }
    }
}
