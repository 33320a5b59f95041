//! A folder's jobs move their bytes side by side, and take effect one after another.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use keel::raw::PLACE_LABEL;
use keel_client::{Certified, Class, Error, Staged, User};
use keel_proof::{Condition, Key, Metadata, Outcome, Refusal, RequestId, RequestKey};
use tokio::sync::watch::{Receiver, Sender};
use tokio::task::coop::unconstrained;

use crate::growing::Changed;
use crate::{Crowded, Outdated, keel_cause};

/// How many jobs may hold a small file's draft open while they wait.
const NEAR: usize = 128;

#[derive(Debug, thiserror::Error)]
#[error(
    "other changes are held back, so that none arrives before a file that was not copied; mend that, or --exclude it"
)]
pub struct Waits;

/// Hands out turns, in their order.
#[derive(Default)]
pub struct Line {
    /// The latest turns that others wait for, up to [`NEAR`].
    last: VecDeque<Receiver<Progress>>,
    given: u64,
    is_stopped: Sender<bool>,
}

/// One job's place in a [`Line`].
pub struct Turn {
    /// `None` for a job that keeps no order.
    place: Option<u64>,
    own: Sender<Progress>,
    before: Option<Receiver<Progress>>,
    far_before: Option<Receiver<Progress>>,
    is_stopped: Sender<bool>,
    /// Whether the job is done once its request applies, so that the next may name that request.
    pub is_one_request: bool,
    pub need: Need,
    bundle: Option<Arc<Staging>>,
    has_sent: AtomicBool,
}

/// Which of a job's failures hold the others back, besides those that [always do](holds_back).
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    None,
    /// Any, unless its file has gone.
    Always,
    /// Nor if the file is being rewritten. A watch would otherwise wait for ever.
    UnlessChanged,
    /// Nor if the destination has such a file already.
    UnlessThere,
}

/// What the jobs of one bundle share.
pub struct Staging {
    pub stager: User,
    /// How many have sent a request.
    pub sent: Sender<usize>,
    pub is_stopped: Sender<bool>,
}

#[derive(Clone, Default)]
enum Progress {
    #[default]
    Preparing,
    Signed(Key, RequestKey),
    Sent(Key, RequestKey),
    /// It and all before it have taken effect, or have failed in a way that holds nothing back.
    Passed,
    Stopped,
}

impl Line {
    /// A turn that all later ones wait for.
    pub fn join(&mut self) -> Turn {
        self.given += 1;
        let turn = Turn {
            place: Some(self.given),
            before: self.last.back().cloned(),
            far_before: self.last.front().filter(|_| self.last.len() == NEAR).cloned(),
            is_stopped: self.is_stopped.clone(),
            ..Turn::at_once()
        };
        self.last.push_back(turn.own.subscribe());
        if self.last.len() > NEAR {
            self.last.pop_front();
        }
        turn
    }

    pub fn is_stopped(&self) -> bool {
        *self.is_stopped.borrow()
    }

    /// Keeps every later job from taking effect.
    pub fn stop(&mut self) {
        self.join().stop();
    }

    /// A turn that waits for no other, since its change is only staged.
    pub fn join_bundle(&mut self, bundle: &Arc<Staging>) -> Turn {
        self.given += 1;
        Turn {
            place: Some(self.given),
            is_stopped: bundle.is_stopped.clone(),
            bundle: Some(Arc::clone(bundle)),
            ..Turn::at_once()
        }
    }
}

impl Staging {
    pub fn of(bundle: &keel_client::Bundle) -> Arc<Self> {
        Arc::new(Self { stager: bundle.stager(), sent: Sender::new(0), is_stopped: Sender::new(false) })
    }
}

impl Turn {
    /// For a job that waits for no other.
    pub fn at_once() -> Self {
        Self {
            place: None,
            own: Sender::default(),
            before: None,
            far_before: None,
            is_stopped: Sender::default(),
            is_one_request: true,
            need: Need::None,
            bundle: None,
            has_sent: AtomicBool::new(false),
        }
    }

    /// The same place, for a job whose turn has come, and which makes a bundle of its own.
    pub fn in_bundle(&self, bundle: &Arc<Staging>) -> Self {
        Self { place: self.place, bundle: Some(Arc::clone(bundle)), ..Self::at_once() }
    }

    /// Runs the job. ⚠ After one that fails and may succeed later, no later one takes effect.
    pub async fn run<T>(&self, job: impl Future<Output = Result<T>>) -> Result<T> {
        let is_stopped = *self.is_stopped.borrow();
        let result = if is_stopped { Err(Waits.into()) } else { job.await };
        let result = result.map_err(|error| match keel_cause(&error) {
            Some(Error::Refused(Refusal::Early)) => Waits.into(),
            _ => error,
        });
        let stops = result.as_ref().is_err_and(|error| self.need.holds_others_back(error));
        if stops || self.come().await.is_err() {
            self.stop();
        } else if !matches!(*self.own.borrow(), Progress::Stopped) {
            self.own.send_replace(Progress::Passed);
        }
        result
    }

    /// Keeps every later job from taking effect.
    fn stop(&self) {
        self.is_stopped.send_replace(true);
        self.own.send_replace(Progress::Stopped);
    }

    /// A version does not say where in its block it was.
    pub fn label(&self, labels: &mut Metadata) {
        labels.extend(self.place.map(|place| (PLACE_LABEL.into(), place.to_string().into_bytes().into())));
    }

    /// The user who stages this job's changes, if it is in a bundle.
    pub fn stager(&self) -> Option<&User> {
        self.bundle.as_ref().map(|bundle| &bundle.stager)
    }

    pub fn is_in_line(&self) -> bool {
        self.place.is_some()
    }

    /// Waits until every earlier job has ended.
    pub async fn come(&self) -> Result<(), Waits> {
        passed(&self.before).await
    }

    /// Waits until few earlier jobs are left.
    pub async fn come_near(&self) -> Result<(), Waits> {
        passed(&self.far_before).await
    }

    /// Saves `staged` in this turn. The request names the one before it, and so need not wait for that one's answer
    /// (rule X6). `note` is called before each request is sent.
    pub async fn save<Noted: Future<Output = Result<(), Error>>>(
        &self,
        user: &User,
        key: &Key,
        mut staged: Staged,
        condition: Condition,
        mut labels: Metadata,
        note: impl Fn(RequestId) -> Noted,
    ) -> Result<Certified<Outcome>, Error> {
        self.label(&mut labels);
        if self.is_in_line() {
            staged = user.store(key, staged).await?;
        }
        if let Some(bundle) = &self.bundle {
            let update = bundle.stager.prepare_staged(key, staged, condition, labels).await?;
            let count = || {
                if !self.has_sent.swap(true, Ordering::Relaxed) {
                    bundle.sent.send_modify(|sent| *sent += 1);
                }
            };
            // Its outcome would not say that the file was saved.
            return user.submit_ahead(&update, count).await.map_err(Error::without_ticket);
        }
        let mut refused = None;
        loop {
            let earlier = self.request_to_follow(user, key, refused).await?;
            let update =
                user.prepare_staged(key, staged.clone().after(earlier), condition, labels.clone()).await?;
            let request = update.request_key();
            self.tell(Progress::Signed(key.clone(), request));
            note(request.id).await?;
            progress_of(
                &self.before,
                |before| !matches!(before, Progress::Signed(_, it) if Some(*it) == earlier),
            )
            .await;
            let outcome =
                user.submit_ahead(&update, || self.tell(Progress::Sent(key.clone(), request))).await?;
            if outcome.value != Outcome::Refused(Refusal::Early) || earlier.is_none() {
                return Ok(outcome);
            }
            self.tell(Progress::Preparing);
            refused = earlier;
        }
    }

    /// `None` if all earlier jobs have ended. One that is in another ring, or was `refused` as a predecessor, is waited for.
    async fn request_to_follow(
        &self,
        user: &User,
        key: &Key,
        refused: Option<RequestKey>,
    ) -> Result<Option<RequestKey>, Error> {
        let is_ready = |before: &Progress| match before {
            Progress::Preparing => false,
            Progress::Signed(earlier, request) | Progress::Sent(earlier, request) => {
                Some(*request) != refused && user.client().can_follow(earlier, key)
            }
            Progress::Passed | Progress::Stopped => true,
        };
        match progress_of(&self.before, is_ready).await {
            Progress::Passed => Ok(None),
            Progress::Signed(_, request) | Progress::Sent(_, request) => Ok(Some(request)),
            Progress::Preparing | Progress::Stopped => Err(Error::Refused(Refusal::Early)),
        }
    }

    fn tell(&self, progress: Progress) {
        if self.is_one_request {
            self.own.send_replace(progress);
        }
    }
}

impl Need {
    pub fn holds_others_back(self, error: &anyhow::Error) -> bool {
        holds_back(error) || self.covers(error)
    }

    fn covers(self, error: &anyhow::Error) -> bool {
        let has_gone = has_gone(error);
        match self {
            Self::None => false,
            Self::Always => !has_gone,
            Self::UnlessChanged => !has_gone && !error.is::<Changed>(),
            Self::UnlessThere => !has_gone && !matches!(keel_cause(error), Some(Error::Conflict { .. })),
        }
    }
}

pub fn has_gone(error: &anyhow::Error) -> bool {
    let cause = error.chain().find_map(|cause| cause.downcast_ref::<std::io::Error>());
    cause.is_some_and(|cause| cause.kind() == ErrorKind::NotFound)
}

async fn passed(turn: &Option<Receiver<Progress>>) -> Result<(), Waits> {
    match progress_of(turn, |progress| matches!(progress, Progress::Passed | Progress::Stopped)).await {
        Progress::Passed => Ok(()),
        _ => Err(Waits),
    }
}

async fn progress_of(turn: &Option<Receiver<Progress>>, is_ready: impl Fn(&Progress) -> bool) -> Progress {
    let Some(mut turn) = turn.clone() else { return Progress::Passed };
    // A task that had to yield after every few turns would pass them on slowly.
    unconstrained(turn.wait_for(is_ready)).await.map_or(Progress::Stopped, |progress| progress.clone())
}

/// Whether this error passes with time or with more room, so that later changes always wait for it. Any other is about
/// that one name.
pub fn holds_back(error: &anyhow::Error) -> bool {
    if let Some(cause) = error.chain().find_map(|cause| cause.downcast_ref::<std::io::Error>()) {
        return !matches!(
            cause.kind(),
            ErrorKind::NotFound
                | ErrorKind::PermissionDenied
                | ErrorKind::AlreadyExists
                | ErrorKind::InvalidFilename
                | ErrorKind::InvalidInput
                | ErrorKind::IsADirectory
                | ErrorKind::NotADirectory
                | ErrorKind::ReadOnlyFilesystem
        );
    }
    match keel_cause(error) {
        Some(Error::BytesLost(_) | Error::Privacy(_)) => false,
        Some(error) => matches!(error.class(), Class::Unavailable | Class::Denied | Class::Unverified),
        None => error.is::<Waits>() || error.is::<Outdated>() || error.is::<Crowded>(),
    }
}
