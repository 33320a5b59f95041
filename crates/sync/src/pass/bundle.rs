//! One try at making all of a step's changes in one block (rule U5).

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use keel_client::{Bundle, Certified, Class, Error, guards_fit};
use keel_proof::{Outcome, Refusal};
use tokio::sync::watch::Sender;

use super::{Changes, InSteps, Pass, Pending, TRIES, Worker};
use crate::database::companions;
use crate::turns::{Staging, Waits};
use crate::{Remote, keel_cause};

/// No condition has failed, so it is no conflict.
#[derive(Debug, thiserror::Error)]
#[error(
    "nothing of it was saved, because other copies or saves of the same names kept coming between; try again"
)]
pub struct Crowded;

/// The result of each job that has begun, with its index.
type Results<Note> = Vec<(usize, Result<Changes<Note>>)>;

pub enum Tried<Note> {
    Ended(Results<Note>),
    Overtaken,
    TooLarge,
    /// Its jobs must take turns.
    Unfit(InSteps),
}

impl<W: Worker> Pass<'_, W> {
    pub(super) async fn try_bundle(&self, jobs: &[Pending<'_, W::Task>], tries_left: u32) -> Tried<W::Note> {
        let Some((bundle, folder)) = folder_of(jobs).and_then(|it| self.bundle_for(&it, jobs).zip(Some(it)))
        else {
            return Tried::Unfit(InSteps::SpansRings);
        };
        let staging = Staging::of(&bundle);
        let (mut results, early) = self.stage(&bundle, &staging, jobs).await;
        let is_stopped = *staging.is_stopped.borrow() || results.len() < jobs.len();
        let changes = results.iter().flat_map(|(_, result)| result).flatten();
        let staged = changes.filter(|(done, _)| done.saved().is_some()).count();
        let published = match early {
            Some(Ok(outcome)) => Some(Ok(outcome)),
            Some(Err(error)) if error.class() == Class::Unavailable => Some(Err(error)),
            _ if is_stopped => None,
            _ if staged == 0 => return Tried::Ended(results),
            _ => {
                let failed =
                    BTreeSet::from_iter(results.iter().filter(|(_, it)| it.is_err()).map(|(at, _)| *at));
                Some(self.publish(&bundle, jobs, &failed, staged).await)
            }
        };
        let mut failure = match published {
            Some(Ok(outcome)) => {
                let changes = results.iter_mut().flat_map(|(_, result)| result).flatten();
                let saves = changes.filter_map(|(done, _)| done.saved_mut());
                saves.for_each(|saved| saved.certificate = (*outcome.certificate).clone());
                return Tried::Ended(results);
            }
            Some(Err(error)) => Err::<(), _>(error).with_context(|| folder.address.to_string()).err(),
            None => None,
        };
        let errors = || results.iter().filter_map(|(_, result)| result.as_ref().err()).chain(&failure);
        let is_cut_off = errors().filter_map(keel_cause).any(|error| error.class() == Class::Unavailable);
        if staged > 0 && !is_cut_off {
            // It ends by itself otherwise.
            _ = bundle.abandon().await;
        }
        match errors().find_map(refusal_of_a_bundle).filter(|_| !is_cut_off) {
            // The next try finds which change's guard it was.
            Some(Refusal::Overtaken | Refusal::Outdated | Refusal::Guard) if tries_left > 1 => {
                return Tried::Overtaken;
            }
            Some(Refusal::Overtaken | Refusal::Outdated | Refusal::Guard) => {
                failure = Some(anyhow::Error::new(Crowded).context(folder.address.to_string()));
            }
            Some(Refusal::TooMuchToPublish) => return Tried::TooLarge,
            // A split may have left all the changes in one half.
            Some(Refusal::SpansRings) if tries_left == TRIES => return Tried::Overtaken,
            Some(Refusal::SpansRings) => return Tried::Unfit(InSteps::SpansRings),
            // What is staged counts in full, beside all that it will replace.
            Some(Refusal::Quota) if self.replaces_a_file(jobs).await => return Tried::Unfit(InSteps::NoRoom),
            _ => {}
        }
        self.line.borrow_mut().stop();
        for (_, result) in results.iter_mut().filter(|(_, result)| result.is_ok()) {
            *result = Err(Waits.into());
        }
        if let Some(((_, first), failure)) = results.first_mut().zip(failure) {
            *first = Err(failure);
        }
        Tried::Ended(results)
    }

    fn bundle_for(&self, folder: &Remote, jobs: &[Pending<'_, W::Task>]) -> Option<Bundle> {
        self.user.bundle(&folder.key()).or_else(|| {
            let mut paths = Vec::new();
            for Pending { job, .. } in jobs {
                let path = &job.to.as_ref()?.address.path;
                paths.push(path.clone());
                if !job.is_one_request {
                    paths.extend(companions(path));
                }
            }
            paths.retain(|path| !path.is_empty());
            self.user.bundle_without_folder(folder.project, paths)
        })
    }

    /// If one ring holds all of a step but the markers of folders above it, takes those out, to follow the step. Its files
    /// make those folders anyway.
    pub(super) fn take_markers_above<'a>(
        &self,
        step: &mut Vec<Pending<'a, W::Task>>,
    ) -> Vec<Pending<'a, W::Task>> {
        let ring_of = |to: &Remote| self.user.client().ring_of(&to.key()).ok();
        let all = || step.iter().filter_map(|it| it.job.to.as_ref());
        let files = all().filter(|to| !is_marker(to));
        let Some(first) = files.min_by_key(|to| &to.address.path).cloned() else { return Vec::new() };
        let ring = ring_of(&first);
        let is_above = |to: &Remote| is_marker(to) && first.address.path.starts_with(&to.address.path);
        if !all().all(|to| is_above(to) || ring_of(to) == ring) {
            return Vec::new();
        }
        let is_elsewhere = |to: &Remote| is_above(to) && ring_of(to) != ring;
        step.extract_if(.., |it| it.job.to.as_ref().is_some_and(is_elsewhere)).collect()
    }

    /// Stages each job. Once all have sent their requests, it also asks for the bundle to be published, which saves a round
    /// trip. ⚠ The ring does that only if it has staged every one.
    async fn stage(
        &self,
        bundle: &Bundle,
        staging: &Arc<Staging>,
        jobs: &[Pending<'_, W::Task>],
    ) -> (Results<W::Note>, Option<Result<Certified<Outcome>, Error>>) {
        let has_ended = Sender::new(false);
        let mut results = Vec::new();
        let stage_all = async {
            let mut running = jobs.iter().enumerate().map(|(at, pending)| {
                let turn = self.line.borrow_mut().join_bundle(staging);
                (pending.size_to_send(), async move { (at, self.run_one(pending, turn).await) })
            });
            keel::raw::run_jobs(&mut running, |(at, result)| {
                let class = result.as_ref().err().and_then(keel_cause).map(Error::class);
                results.push((at, result));
                class
            })
            .await;
            has_ended.send_replace(true);
        };
        let publish_early = async {
            // A project's top has no marker.
            let changes =
                jobs.iter().flat_map(|it| &it.job.to).filter(|to| !to.address.path.is_empty()).count();
            let (mut sent, mut has_ended) = (staging.sent.subscribe(), has_ended.subscribe());
            tokio::select! {
                biased;
                _ = has_ended.wait_for(|has| *has) => return None,
                _ = sent.wait_for(|sent| *sent == changes), if jobs.iter().all(|it| it.job.is_one_request) => {}
            }
            Some(self.publish(bundle, jobs, &BTreeSet::new(), changes).await)
        };
        let ((), early) = tokio::join!(stage_all, publish_early);
        (results, early)
    }

    /// The jobs at the places in `failed` have staged nothing, so their guards need not hold.
    async fn publish(
        &self,
        bundle: &Bundle,
        jobs: &[Pending<'_, W::Task>],
        failed: &BTreeSet<usize>,
        changes: usize,
    ) -> Result<Certified<Outcome>, Error> {
        // Each was checked when its change was staged. As many as fit are checked again as all take effect.
        let mut guards = Vec::new();
        let staged = jobs.iter().enumerate().filter(|(at, _)| !failed.contains(at));
        for ready in staged.flat_map(|(_, it)| &it.read).flatten().filter(|it| !it.guards.is_empty()) {
            let more = [&guards[..], &ready.guards].concat();
            if !guards_fit(&more) {
                break;
            }
            guards = more;
        }
        let update = bundle.prepare(changes as u32, guards)?;
        let tasks = Vec::from_iter(jobs.iter().map(|it| &it.job.task));
        self.worker.note_request(&tasks, update.request_key().id).await?;
        let outcome = bundle.publish(&update).await?;
        outcome.saved().map(|_| outcome)
    }
}

fn is_marker(to: &Remote) -> bool {
    to.address.path.is_empty() || to.address.path.ends_with('/')
}

/// The deepest folder in Keel that holds all that these jobs save.
fn folder_of<T>(jobs: &[Pending<T>]) -> Option<Remote> {
    let first = jobs.first()?.job.to.as_ref()?;
    let mut folder = &*first.address.path;
    for Pending { job, .. } in jobs {
        let path = &job.to.as_ref()?.address.path;
        while !path.starts_with(folder) || !(folder.is_empty() || folder.ends_with('/')) {
            folder =
                &folder[..folder.strip_suffix('/').unwrap_or(folder).rfind('/').map_or(0, |slash| slash + 1)];
        }
    }
    Some(Remote { address: first.address.with_path(folder), ..*first })
}

/// `None` unless the error may have come only of sending the jobs as one bundle.
fn refusal_of_a_bundle(error: &anyhow::Error) -> Option<Refusal> {
    use Refusal::*;
    match keel_cause(error)? {
        Error::Refused(refusal @ (Overtaken | Outdated | Guard | TooMuchToPublish | SpansRings | Quota)) => {
            Some(*refusal)
        }
        _ => None,
    }
}
