//! Sending pending changes to Keel. Each has at most one attempt under way.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::OptionFuture;
use keel::VersionNumber;
use keel::exact::Content;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::{State, Volume};
use crate::journal::{Attempt, Change, Contents, Event, Notice, Token};
use crate::pending::{Pending, Waiter};
use crate::remote::{Label, Save, Stored, Uploaded};
use crate::{Error, Result};

/// How long a closed file waits. A program often sets its mode and time next, or removes it.
pub const SETTLE: Duration = Duration::from_millis(100);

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

/// How an attempt ended.
pub enum Outcome {
    Saved {
        revision: u64,
        number: VersionNumber,
        content: Content,
    },
    Removed,
    /// The path's latest version is this one, and is not of this change.
    Overtaken {
        latest: VersionNumber,
        is_live: bool,
        /// That version, if it is a file's and has been read.
        theirs: Option<Stored>,
    },
    /// The file was removed here during a long upload.
    Cancelled,
}

struct Job {
    token: Token,
    /// As it was when the attempt began. The attempt itself is not among those in doubt.
    change: Change,
    attempt: Attempt,
    weight: u64,
    cancel: CancellationToken,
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
            match self.wait_for(tokens, Duration::MAX).await {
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
        self.remove_leases().await;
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
        self.wait_for(tokens, self.remote.now() + PATIENCE).await
    }

    async fn wait_for(&self, tokens: Vec<Token>, patient_until: Duration) -> Result<()> {
        let mut answers = Vec::new();
        {
            let pending = &mut self.state.lock().pending;
            for token in tokens {
                let Some(revision) = pending.get(token).map(|entry| entry.change.revision) else { continue };
                let (answer, answered) = oneshot::channel();
                pending.entry(token).waiters.push(Waiter { revision, patient_until, answer });
                self.schedule(pending, token, Duration::ZERO);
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
            }
            let wake = {
                let mut state = self.state.lock();
                // What a program waits for does not queue behind a full load.
                let has_room =
                    |due: Duration| state.load < MOST_LOAD + if due.is_zero() { MOST_LOAD / 2 } else { 0 };
                match state.pending.next_due().filter(|(due, _)| has_room(*due)) {
                    Some((due, token)) if due <= now => {
                        if let Some(job) = self.begin(&mut state, token, now) {
                            let early = state.pending.entry(token).early_upload.take();
                            let upload = early.map(|upload| upload.end_with(job.change.contents.clone()));
                            tokio::spawn(self.clone().run(job, upload));
                        }
                        None
                    }
                    next => Some(next.map_or(next_sweep, |(due, _)| due.min(next_sweep))),
                }
            };
            match wake {
                Some(time) => _ = tokio::time::timeout(time - now, self.work.notified()).await,
                None => tokio::task::coop::consume_budget().await,
            }
        }
    }

    fn sweep(&self) {
        let _turn = self.sweeping.lock();
        let unused = self.spool.lock().take_unused();
        // One that stays is found again at the next start.
        unused.into_iter().for_each(|segment| _ = std::fs::remove_file(segment));
    }

    /// Begins an attempt, or puts the change off.
    fn begin(&self, state: &mut State, token: Token, now: Duration) -> Option<Job> {
        state.pending.unschedule(token);
        let ready = state.ready_at(token, now);
        if ready > now {
            state.pending.schedule(token, ready);
            return None;
        }
        let change = state.pending.entry(token).change.clone();
        // A removal's own save is only a step towards it, so it must not count as that revision.
        let attempt =
            Attempt { revision: if change.is_removal { 0 } else { change.revision }, run: self.run };
        let saves = !change.is_removal || (change.replaces.is_none() && !change.in_doubt.is_empty());
        if saves
            && !change.in_doubt.contains(&attempt)
            && let Err(error) = state.pending.record(vec![(token, Event::Sent(attempt))], now)
        {
            self.note_failure(state, token, error);
            return None;
        }
        if !change.is_removal {
            state.pending.end_holds(&change.path);
        }
        let (weight, cancel) = (change.contents.size().clamp(WEIGHTS.0, WEIGHTS.1), CancellationToken::new());
        let entry = state.pending.entry(token);
        (entry.sending, entry.since) = (Some(cancel.clone()), now);
        state.load += weight;
        Some(Job { token, change, attempt, weight, cancel })
    }

    async fn run(self: Arc<Self>, job: Job, upload: Option<AbortOnDropHandle<Result<Uploaded>>>) {
        // A save that was in doubt may have applied long ago.
        let stamp = job.change.in_doubt.is_empty().then(|| self.freshness.for_update());
        let attempt = async {
            // If the early upload has failed, the attempt makes its own.
            let uploaded = OptionFuture::from(upload).await.and_then(|ended| ended.ok()?.ok());
            let outcome = self.attempt(&job, uploaded).await?;
            if matches!(outcome, Outcome::Saved { .. }) && job.change.replaces.is_none() {
                self.report_namesakes(&job.change.path).await?;
            }
            Ok(outcome)
        };
        let result = tokio::select! {
            biased;
            result = attempt => result,
            () = job.cancel.cancelled(), if job.weight == WEIGHTS.1 => Ok(Outcome::Cancelled),
        };
        // The job's segments must be unused by the time that a waiter sweeps.
        let Job { token, weight, change, .. } = job;
        // A save that Keel has refused cannot apply, so its file can be removed with no update.
        let is_refused = change.in_doubt.is_empty() && result.as_ref().is_err_and(Error::is_denial);
        let no_doubt =
            is_refused.then(|| Event::Redirected { path: change.path.clone(), replaces: change.replaces });
        drop(change);
        let mut state = self.state.lock();
        state.load -= weight;
        state.pending.entry(token).sending = None;
        // If this cannot be recorded, the save only stays in doubt.
        _ = state.pending.record(Vec::from_iter(no_doubt.map(|event| (token, event))), self.remote.now());
        if let Err(error) = result.and_then(|outcome| self.conclude(&mut state, token, outcome, stamp)) {
            self.note_failure(&mut state, token, error);
        }
        self.work.notify_one();
    }

    async fn attempt(
        &self,
        Job { token, change, attempt, .. }: &Job,
        uploaded: Option<Uploaded>,
    ) -> Result<Outcome> {
        let Change { path, attributes, contents, is_removal, in_doubt, .. } = change;
        let replaces = match change.replaces {
            Some(number) => number,
            None if *is_removal && in_doubt.is_empty() => return Ok(Outcome::Removed),
            // "Absent" would hold again after a delete, and a lost attempt could then apply.
            None => match self.inspect(*token, change).await? {
                Outcome::Overtaken { latest, is_live: false, .. } => latest,
                outcome => return Ok(outcome),
            },
        };
        let result = if *is_removal && change.replaces.is_some() {
            self.remote.remove(path, replaces).await.map(|()| Outcome::Removed)
        } else {
            // A file that was removed with a save in doubt is saved empty, so that the other cannot apply afterwards.
            let (label, empty) = (
                Some(Label { token: *token, attempt: *attempt, replaces: Some(replaces) }),
                Contents::default(),
            );
            let contents = if *is_removal { &empty } else { contents };
            let saved = self
                .remote
                .save(Save { path, replaces, attributes: *attributes, contents, uploaded, label })
                .await;
            saved.map(|(number, content)| Outcome::Saved { revision: attempt.revision, number, content })
        };
        match result {
            Err(Error::Conflict) => match self.inspect(*token, change).await? {
                Outcome::Overtaken { latest, .. } if latest == replaces => {
                    Err(Error::Unavailable("the project was being changed".into()))
                }
                outcome => Ok(outcome),
            },
            result => result,
        }
    }

    /// Finds whether a save that was in doubt has applied, and otherwise the path's latest version.
    async fn inspect(&self, token: Token, change: &Change) -> Result<Outcome> {
        // In this order, a save that applies between the two reads is later than `latest`.
        let (latest, is_live) = self.remote.latest(&change.path).await?;
        if !change.in_doubt.is_empty()
            && let Some((attempt, stored)) = self.last_own_save(&change.path, token).await?
            && change.in_doubt.contains(&attempt)
        {
            return Ok(Outcome::Saved {
                revision: attempt.revision,
                number: stored.number,
                content: stored.content,
            });
        }
        let is_for_locking = {
            let state = self.state.lock();
            let inode = state.pending.get(token).and_then(|entry| entry.inode);
            inode.is_some_and(|inode| state.tree.node(inode).is_ok_and(|node| node.is_for_locking))
        };
        let theirs = if is_live && is_for_locking { self.remote.find(&change.path).await? } else { None };
        let theirs = theirs.filter(|it| it.path == change.path).and_then(|it| it.stored);
        Ok(Outcome::Overtaken { latest, is_live, theirs: theirs.filter(|it| it.number == latest) })
    }
}

impl State {
    /// The earliest time at which a change may be sent, as far as can be told now.
    fn ready_at(&self, token: Token, now: Duration) -> Duration {
        let Some(entry) = self.pending.get(token) else { return now };
        let change = &entry.change;
        if (self.is_frozen(&change.path) && !entry.claims_a_name) || self.pending.waits_for_removal(change) {
            // Many may wait, as when a tree is removed and made again in an outage.
            return now + if entry.waiters.is_empty() { 10 * RECHECK } else { RECHECK };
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
