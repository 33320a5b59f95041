//! One attempt to bring a change to Keel: its upload, its commit in its turn, and the search for a lost answer.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesOrdered;
use keel::VersionNumber;
use keel::exact::Content;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::Volume;
use crate::journal::{Attempt, Change, Contents, Token, UnderLease};
use crate::order::{Coming, Progress};
use crate::remote::{Label, Request, Save, Stored, Turn, Uploaded};
use crate::{Error, Result};

/// How long an attempt waits for the next of its states, before it reports those that are saved.
const WAIT_FOR_MORE: Duration = Duration::from_secs(2);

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
        /// That version or one that has come since, if it is a file's and has been read.
        theirs: Option<Stored>,
    },
    /// It was ended during its upload, or before its turn.
    Cancelled,
}

pub struct Job {
    pub token: Token,
    /// There is at least one. Each replaces the version that the one before it makes.
    pub stages: Vec<Stage>,
    pub weight: u64,
    pub cancel: CancellationToken,
    /// Whether a request has left that the ring has not called early.
    pub may_apply: AtomicBool,
}

/// One state of a change.
pub struct Stage {
    /// As it was when the attempt began. The attempt itself is not among those in doubt.
    pub change: Change,
    pub attempt: Attempt,
    pub position: Position,
}

#[derive(Clone, Copy)]
pub enum Position {
    At(u64),
    /// It has no place of its own, and follows this one.
    Behind(u64),
}

pub type Uploading = AbortOnDropHandle<Result<Uploaded>>;

impl Stage {
    /// A file that was removed with a save in doubt is saved empty, so that the other cannot apply afterwards.
    pub fn saves(&self) -> bool {
        !self.change.is_removal || (self.change.replaces.is_none() && !self.change.in_doubt.is_empty())
    }
}

impl Volume {
    pub(super) async fn attempt(&self, job: &Job, mut early: Option<Uploading>) -> Result<Outcome> {
        let change = &job.stages[0].change;
        let replaces = match change.replaces {
            Some(number) => number,
            None if change.is_removal && change.in_doubt.is_empty() => return Ok(Outcome::Removed),
            // "Absent" would hold again after a delete, and a lost attempt could then apply.
            None => match self.inspect(job).await? {
                Outcome::Overtaken { latest, is_live: false, .. } => latest,
                outcome => return Ok(outcome),
            },
        };
        let mut commits = FuturesOrdered::new();
        for (stage, replaces) in job.stages.iter().zip(replaces.0..) {
            commits.push_back(Box::pin(self.commit(job, stage, VersionNumber(replaces), early.take())));
        }
        let mut outcome = match commits.next().await.expect("a job has a stage") {
            Ok(saved @ Outcome::Saved { .. }) => saved,
            Err(Error::Conflict) => {
                drop(commits);
                return match self.inspect(job).await? {
                    Outcome::Overtaken { latest, .. } if latest == replaces => {
                        Err(Error::Unavailable("the project was being changed".into()))
                    }
                    outcome => Ok(outcome),
                };
            }
            Err(Error::Lapsed) => {
                drop(commits);
                // The name may be the next holder's to write, so these bytes become a conflict's copy.
                return match self.inspect(job).await? {
                    Outcome::Overtaken { latest, is_live, .. } => Ok(Outcome::Overtaken {
                        latest,
                        is_live: is_live || !change.is_removal,
                        theirs: None,
                    }),
                    outcome => Ok(outcome),
                };
            }
            result => return result,
        };
        // One that fails is the first of the next attempt.
        while let Ok(Some(Ok(saved @ Outcome::Saved { .. }))) =
            tokio::time::timeout(WAIT_FOR_MORE, commits.next()).await
        {
            outcome = saved;
        }
        Ok(outcome)
    }

    async fn commit(
        &self,
        job: &Job,
        stage: &Stage,
        replaces: VersionNumber,
        early: Option<Uploading>,
    ) -> Result<Outcome> {
        let Change { path, attributes, contents, is_removal, .. } = &stage.change;
        let contents = if *is_removal { &Contents::default() } else { contents };
        let upload = async {
            if !stage.saves() {
                return Ok(None);
            }
            // If the early upload has failed, the attempt makes its own.
            let uploaded = OptionFuture::from(early).await.and_then(|ended| ended.ok()?.ok());
            self.remote.prepare(path, contents, uploaded).await.map(Some)
        };
        let Some(uploaded) = job.cancel.run_until_cancelled(upload).await.transpose()? else {
            return Ok(Outcome::Cancelled);
        };
        let (number, place) = match stage.position {
            // Nothing may follow the empty save that only comes before a removal.
            Position::At(number) if *is_removal && stage.saves() => (number, None),
            Position::At(number) => (number, Some(number)),
            Position::Behind(number) => (number + 1, None),
        };
        let content = uploaded.as_ref().and_then(|uploaded| self.remote.content_to_move(uploaded));
        let coming = content.map(|content| Coming {
            revision: stage.attempt.revision,
            number: replaces.next(),
            content,
        });
        let mut refused = None;
        loop {
            let turn = self.turn(number, path, refused.as_ref());
            let Some(lead) = job.cancel.run_until_cancelled(turn).await else {
                return Ok(Outcome::Cancelled);
            };
            // Without its place, nothing ties it to the stage whose version it replaces.
            if place.is_some_and(|place| self.state.lock().pending.order.place(place).is_none()) {
                return Ok(Outcome::Cancelled);
            }
            let on_sent = |request: Request| {
                self.note_progress(
                    place,
                    Progress::Sent { request, path: path.clone(), depth: lead.depth, coming },
                )
            };
            let turn = Turn { after: lead.request.clone(), on_sent: &on_sent };
            let is_first = std::ptr::eq(stage, &job.stages[0]);
            job.may_apply.fetch_or(is_first, Relaxed);
            let lease = self.lease_of(job.token);
            let result = if stage.saves() {
                let label =
                    Some(Label { token: job.token, attempt: stage.attempt, replaces: Some(replaces) });
                let (attributes, uploaded) = (*attributes, uploaded.clone());
                let saved = self.remote.save(
                    Save {
                        path,
                        replaces,
                        attributes,
                        contents,
                        uploaded,
                        label,
                        lease,
                        is_exclusive: false,
                    },
                    turn,
                );
                let revision = stage.attempt.revision;
                saved.await.map(|(number, content)| Outcome::Saved { revision, number, content })
            } else {
                self.remote.remove(path, replaces, lease, turn).await.map(|()| Outcome::Removed)
            };
            self.note_progress(place, if result.is_ok() { Progress::Applied } else { Progress::Unsent });
            if !matches!(result, Err(Error::Early)) {
                return result;
            }
            job.may_apply.fetch_and(!is_first, Relaxed);
            self.state.lock().pending.order.note_early(lead.most_depth);
            refused = lead.request;
        }
    }

    fn lease_of(&self, token: Token) -> Option<UnderLease> {
        self.state.lock().pending.get(token)?.lease().cloned()
    }

    fn note_progress(&self, place: Option<u64>, progress: Progress) {
        let Some(number) = place else { return };
        let mut state = self.state.lock();
        if matches!(progress, Progress::Applied) {
            self.work.notify_one();
        }
        state.pending.order.set_progress(number, progress);
    }

    /// Finds whether a save that was in doubt has applied, and otherwise the path's latest version.
    async fn inspect(&self, job: &Job) -> Result<Outcome> {
        let (token, change) = (job.token, &job.stages[0].change);
        // If an earlier try of the first stage has applied, this job's later stages may have too.
        let is_later_stage = |attempt| job.stages[1..].iter().any(|stage| stage.attempt == attempt);
        // In this order, a save that applies between the two reads is later than `latest`.
        let (latest, is_live) = self.remote.latest(&change.path).await?;
        if !change.in_doubt.is_empty()
            && let Some((attempt, stored)) = self.last_own_save(&change.path, token).await?
            && (change.in_doubt.contains(&attempt) || is_later_stage(attempt))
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
        let is_a_new_file = change.replaces.is_none() && !change.is_removal && !change.path.ends_with('/');
        if is_live
            && is_a_new_file
            && !is_for_locking
            && matches!(job.stages[0].position, Position::At(_))
            && let Some(Stored { number, content, .. }) =
                self.find_alike(&change.path, &change.contents, change.attributes).await?
        {
            return Ok(Outcome::Saved { revision: change.revision, number, content });
        }
        let theirs =
            if is_live && !change.path.ends_with('/') { self.remote.find(&change.path).await? } else { None };
        let theirs = theirs.filter(|it| it.path == change.path).and_then(|it| it.stored);
        Ok(Outcome::Overtaken { latest, is_live, theirs: theirs.filter(|it| it.number >= latest) })
    }
}
