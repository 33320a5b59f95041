//! Sending pending changes to Keel. Each has at most one attempt under way.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use super::attempt::{Job, Outcome, Position, Stage, Uploading};
use super::{State, Volume};
use crate::journal::{Attempt, Change, Event, Notice, Token};
use crate::order::SETTLE;
use crate::pending::{Entry, Pending, Sending, Waiter};
use crate::{Error, Result};

/// A file that stays open is saved after a second for each of these many bytes that it has, within these limits. Each
/// version counts in full against a quota.
const OPEN_BYTES_A_SECOND: u64 = 256 * 1024;
const OPEN_SECONDS: (u64, u64) = (5, 600);

/// How often a change that waits for another is looked at.
const RECHECK: Duration = Duration::from_millis(25);
/// How often unused segments are deleted.
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// How long a caller waits while attempts fail.
const PATIENCE: Duration = Duration::from_secs(25);

/// An attempt weighs its file's size, within these limits, which is about the memory that it takes. So 2,048 small files
/// are sent at a time, or 8 large ones.
const WEIGHTS: (u64, u64) = (64 << 10, 16 << 20);
const MOST_LOAD: u64 = 128 << 20;

/// The closed states of a file of up to this size are sent together, without waiting for one another's answers.
const SMALL_BYTES: u64 = 1 << 20;

/// The weight of the attempts that are under way. Those without a place wait for the others, so they cannot take their room.
#[derive(Default)]
pub struct Load {
    in_line: u64,
    others: u64,
}

/// Which state of a change a caller waits for.
#[derive(Clone, Copy)]
pub enum Awaited {
    Present,
    ClosesUpTo(u64),
}

enum Next {
    Job(Job),
    /// A change has been put off, so another may be due.
    Again,
    Wait(Duration),
}

impl Volume {
    /// Returns once nothing is pending, however long Keel is unavailable. It fails if a change is refused, after it has
    /// tried all the others.
    pub async fn drain(&self) -> Result<()> {
        loop {
            let tokens = self.state.lock().pending.tokens();
            if tokens.is_empty() {
                self.sweep();
                match self.finish_moves("").await {
                    Err(Error::Unavailable(_)) => tokio::time::sleep(SWEEP_EVERY).await,
                    result => return result,
                }
            }
            match self.wait_for(tokens, Awaited::Present, Duration::MAX).await {
                Ok(()) | Err(Error::Conflict) => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Drains, and takes no change afterwards. Programs may still be in the folder, and the journal is removed next.
    pub async fn finish(&self) -> Result<()> {
        let close = |state: &mut State| state.moves.is_empty() && state.pending.close_if_empty();
        while !close(&mut self.state.lock()) {
            self.drain().await?;
        }
        self.sweep();
        self.sync_log().await?;
        if self.require_no_loss().await.is_err() {
            (self.settings.tell)(Notice::MaybeDropped);
        }
        self.end_leases().await;
        self.state.lock().failures.end_all();
        Ok(())
    }

    /// Saves what is pending, to free the journal's disk. Returns whether there was any, and all is saved.
    pub async fn make_room(&self) -> bool {
        let tokens = self.state.lock().pending.tokens();
        let has_saved =
            !tokens.is_empty() && self.flush(tokens).await.or_else(Error::unless_conflict).is_ok();
        self.sweep();
        has_saved
    }

    /// Sends these changes at once, and waits until Keel has them as they are now.
    pub(super) async fn flush(&self, tokens: Vec<Token>) -> Result<()> {
        self.wait_for(tokens, Awaited::Present, self.patience()).await
    }

    pub(super) fn patience(&self) -> Duration {
        self.remote.now() + PATIENCE
    }

    pub(super) async fn wait_for(
        &self,
        tokens: Vec<Token>,
        awaited: Awaited,
        patient_until: Duration,
    ) -> Result<()> {
        let mut answers = Vec::new();
        {
            let pending = &mut self.state.lock().pending;
            for token in tokens {
                let Some(revision) = pending.get(token).and_then(|entry| awaited.revision(entry)) else {
                    continue;
                };
                let (answer, answered) = oneshot::channel();
                let entry = pending.entry(token);
                entry.waiters.push(Waiter { revision, patient_until, answer });
                let needed = entry.closes.needed_for(revision);
                pending.order.urge(needed);
                self.schedule(pending, token, Duration::ZERO);
                self.work.notify_one();
                answers.push(answered);
            }
        }
        let mut result = Ok(());
        for answered in answers {
            let answer =
                answered.await.unwrap_or_else(|_| Err(Error::Unavailable("the mount has ended".into())));
            if answer.is_err() && matches!(result, Ok(()) | Err(Error::Conflict)) {
                result = answer;
            }
        }
        result
    }

    pub(super) fn schedule(&self, pending: &mut Pending, token: Token, time: Duration) {
        pending.schedule(token, time);
        if pending.next_due() == Some((time, token)) {
            self.work.notify_one();
        }
    }

    /// Begins each change's attempts when they are due. It never returns.
    pub(super) async fn send_changes(self: Arc<Self>) {
        let mut next_sweep = Duration::ZERO;
        loop {
            let now = self.remote.now();
            if now >= next_sweep {
                self.sweep();
                next_sweep = now + SWEEP_EVERY;
                let mut state = self.state.lock();
                if let Some((_, token)) = state.pending.order.first_idle() {
                    self.skip_if_allowed(&mut state, token);
                }
            }
            let wake = {
                let mut state = self.state.lock();
                match self.next(&mut state, now) {
                    Next::Job(job) => {
                        let upload = early_upload(state.pending.entry(job.token), &job);
                        tokio::spawn(self.clone().run(job, upload));
                        None
                    }
                    Next::Again => None,
                    Next::Wait(time) => Some(time.min(next_sweep)),
                }
            };
            match wake {
                Some(time) => _ = tokio::time::timeout(time - now, self.work.notified()).await,
                None => tokio::task::coop::consume_budget().await,
            }
        }
    }

    /// Closes begin in their order, so that none takes the room of one that it waits for.
    fn next(&self, state: &mut State, now: Duration) -> Next {
        let mut wake = Duration::MAX;
        if let Some((number, token)) = state.pending.order.first_idle() {
            let ready = state.close_ready_at(number, token, now);
            if ready > now {
                wake = ready;
            } else if state.load.in_line < MOST_LOAD || state.pending.order.is_next(number) {
                let states = closed_states(state.pending.entry(token));
                return self.begin(state, token, states, now);
            }
        }
        // What a program waits for does not queue behind a full load.
        let has_room =
            |due: Duration| state.load.others < MOST_LOAD + if due.is_zero() { MOST_LOAD / 2 } else { 0 };
        let Some((due, token)) = state.pending.next_due().filter(|(due, _)| has_room(*due)) else {
            return Next::Wait(wake);
        };
        if due > now {
            return Next::Wait(wake.min(due));
        }
        state.pending.unschedule(token);
        if state.pending.entry(token).closes.first_number().is_some() {
            return Next::Again;
        }
        let ready = state.ready_at(token, now);
        if ready > now {
            state.pending.schedule(token, ready);
            return Next::Again;
        }
        let entry = state.pending.entry(token);
        let present = (Position::Behind(entry.closes.follows), entry.change.clone());
        self.begin(state, token, vec![present], now)
    }

    fn sweep(&self) {
        let _turn = self.sweeping.lock();
        let unused = self.spool.lock().take_unused();
        // One that stays is found again at the next start.
        unused.into_iter().for_each(|segment| _ = std::fs::remove_file(segment));
    }

    fn begin(&self, state: &mut State, token: Token, states: Vec<(Position, Change)>, now: Duration) -> Next {
        let (Position::At(last) | Position::Behind(last)) = states[states.len() - 1].0;
        if state.place_flushed(last, now) {
            state.pending.schedule(token, now);
            return Next::Again;
        }
        state.pending.unschedule(token);
        let mut stages = Vec::new();
        for (position, change) in states {
            // A removal's own save is only a step towards it, so it must not count as that revision.
            let revision = if change.is_removal { 0 } else { change.revision };
            stages.push(Stage { change, attempt: Attempt { revision, run: self.run }, position });
        }
        let new = stages.iter().filter(|it| it.saves() && !it.change.in_doubt.contains(&it.attempt));
        if let Err(error) =
            state.pending.record(Vec::from_iter(new.map(|it| (token, Event::Sent(it.attempt)))), now)
        {
            self.note_failure(state, token, error);
            return Next::Again;
        }
        let change = &stages[0].change;
        if !change.is_removal {
            state.pending.end_holds(&change.path);
        }
        let weight = stages.iter().map(|stage| weight_of(&stage.change)).sum();
        let last_place = match stages[stages.len() - 1].position {
            Position::At(number) => number,
            Position::Behind(_) => 0,
        };
        let job = Job { token, stages, weight, cancel: CancellationToken::new(), may_apply: false.into() };
        state.pending.entry(token).since = now;
        state.pending.set_sending(token, Some(Sending { cancel: job.cancel.clone(), last_place }));
        *state.load.of(&job) += weight;
        Next::Job(job)
    }

    async fn run(self: Arc<Self>, job: Job, upload: Option<Uploading>) {
        let (token, change) = (job.token, &job.stages[0].change);
        // A save that was in doubt may have applied long ago.
        let stamp = change.in_doubt.is_empty().then(|| self.freshness.for_update());
        let attempt = async {
            let outcome = self.attempt(&job, upload).await?;
            if matches!(outcome, Outcome::Saved { .. }) && change.replaces.is_none() {
                self.report_namesakes(&change.path).await?;
            }
            Ok(outcome)
        };
        let result = attempt.await;
        // A save that Keel has refused, or that never left, cannot apply. So its file can be removed with no update.
        let is_void = !job.may_apply.load(Relaxed) || result.as_ref().is_err_and(Error::is_denial);
        let no_doubt = (is_void && change.in_doubt.is_empty())
            .then(|| Event::Redirected { path: change.path.clone(), replaces: change.replaces });
        let mut state = self.state.lock();
        *state.load.of(&job) -= job.weight;
        // The job's segments must be unused by the time that a waiter sweeps.
        drop(job);
        state.pending.set_sending(token, None);
        // If this cannot be recorded, the save only stays in doubt.
        _ = state.pending.record(Vec::from_iter(no_doubt.map(|event| (token, event))), self.remote.now());
        if let Err(error) = result.and_then(|outcome| self.conclude(&mut state, token, outcome, stamp)) {
            self.note_failure(&mut state, token, error);
        }
        self.work.notify_one();
    }
}

fn weight_of(change: &Change) -> u64 {
    change.contents.size().clamp(WEIGHTS.0, WEIGHTS.1)
}

/// The first of a change's closed states, and as many more as weigh no more than one large file.
fn closed_states(entry: &Entry) -> Vec<(Position, Change)> {
    let (mut states, mut weight) = (Vec::new(), 0);
    for (number, change) in entry.closes.states() {
        let goes_alone = change.is_removal || change.contents.size() > SMALL_BYTES || entry.claims_a_name;
        weight += weight_of(&change);
        if states.is_empty() || (!goes_alone && weight <= WEIGHTS.1) {
            states.push((Position::At(number), change));
        }
        if goes_alone || weight >= WEIGHTS.1 {
            break;
        }
    }
    states
}

/// An early upload follows the file's present bytes.
fn early_upload(entry: &mut Entry, job: &Job) -> Option<Uploading> {
    let early = entry.early_upload.take_if(|_| !entry.closes.has_later_bytes())?;
    Some(early.end_with(job.stages[0].change.contents.clone()))
}

impl Load {
    fn of(&mut self, job: &Job) -> &mut u64 {
        match job.stages[0].position {
            Position::At(_) => &mut self.in_line,
            Position::Behind(_) => &mut self.others,
        }
    }
}

impl Awaited {
    fn revision(self, entry: &Entry) -> Option<u64> {
        match self {
            Self::Present => Some(entry.change.revision),
            Self::ClosesUpTo(last) => {
                entry.closes.unsaved().iter().rfind(|close| close.number <= last).map(|close| close.revision)
            }
        }
    }
}

impl State {
    /// The earliest time at which a change's first closed state may be sent, as far as can be told now.
    fn close_ready_at(&self, number: u64, token: Token, now: Duration) -> Duration {
        let order = &self.pending.order;
        let Some((entry, place)) = self.pending.get(token).zip(order.place(number)) else { return now };
        let path = &entry.change.path;
        if (self.is_frozen(path) && !entry.claims_a_name) || self.pending.follows_a_removal(token, number) {
            now + RECHECK
        } else if !order.is_urgent(number) {
            entry.retry_at.max(place.settled_at).max(self.pending.held_until(path))
        } else if entry.failed_after < order.urgings() {
            now
        } else {
            entry.retry_at
        }
    }

    /// Whether a change that follows this place would wait long for its turn.
    fn is_held_up(&self, follows: u64, now: Duration) -> bool {
        let order = &self.pending.order;
        let first = order.within(..=follows).next().and_then(|(_, token)| self.pending.get(token));
        first.is_some_and(|entry| entry.failures > 0)
            || order.first_idle().is_some_and(|(number, token)| {
                number <= follows && self.close_ready_at(number, token, now) > now + SETTLE
            })
    }

    /// The same for a change that has no place.
    fn ready_at(&self, token: Token, now: Duration) -> Duration {
        let Some(entry) = self.pending.get(token) else { return now };
        let change = &entry.change;
        if (self.is_frozen(&change.path) && !entry.claims_a_name)
            || self.pending.waits_for_removal(change)
            || self.is_held_up(entry.closes.follows, now)
        {
            // Many may wait, as when a tree is removed and made again in an outage.
            return now + if entry.waiters.is_empty() { 10 * RECHECK } else { RECHECK };
        } else if change.is_removal
            && self.pending.order.first_idle().is_some_and(|it| it.0 <= entry.closes.follows)
        {
            // Meanwhile a new file may take its place.
            return now + if entry.waiters.is_empty() { SETTLE } else { RECHECK };
        } else if change.is_removal || !entry.waiters.is_empty() {
            return now;
        }
        let is_open =
            entry.inode.is_some_and(|inode| self.tree.node(inode).is_ok_and(|node| node.writers > 0));
        let seconds = (change.contents.size() / OPEN_BYTES_A_SECOND).clamp(OPEN_SECONDS.0, OPEN_SECONDS.1);
        let wait = Duration::from_secs(if is_open && entry.failures == 0 { seconds } else { 0 });
        self.pending.held_until(&change.path).max(entry.since + wait)
    }
}
