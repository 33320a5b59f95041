//! A sync that goes on. Each *round* is an ordinary sync of the names that have changed at the source, by the same
//! rules. A *scan* is a round of all names, which finds what no notice told of.
//!
//! ⚠ No change takes effect before a file that was closed before it began. So a round has every file that may have been
//! closed (`schedule`), as it was when the round began (`pins`), and is one [pass](crate::pass). Deletes come last.

mod changes;
mod edits;
mod held;
mod notices;
mod order;
mod pins;
mod schedule;
pub(super) mod view;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};

use super::{FLUSH_EVERY, Pair, Plan, Report};
use crate::database::companions;
use crate::growing::Changed;
use crate::scope::Scope;
use crate::turns::{Waits, holds_back};
use crate::{Exclusions, OutwardLink};
use changes::{Changes, local_file};
pub(super) use edits::Edits;
use held::{Held, Planned};
use pins::Pins;
use schedule::{Event, Names, Order, Schedule};
use view::{View, list_both};

/// By default, scans are this many times as far apart as one takes, within the two bounds.
const SCANS_APART: u32 = 300;
const LEAST_BETWEEN_SCANS: Duration = Duration::from_secs(60);
const MOST_BETWEEN_SCANS: Duration = Duration::from_secs(3600);

pub struct Watch<'a> {
    pair: Pair<'a>,
    changes: Changes,
    destination: View,
    held: Held,
    /// The keys and profiles that are left out. Every round lists them, since one may be a deleted file's new name.
    secrets: BTreeSet<String>,
    scan_every: Option<Duration>,
}

/// What a round did and found.
#[derive(Default)]
pub struct Round {
    pub report: Report,
    pub is_scan: bool,
    /// Whether its one error is that of the whole round, and not of some file.
    pub has_failed: bool,
    /// How long its oldest change had waited when the round ended.
    pub lag: Duration,
    pub excluded: Exclusions,
    pub outward_links: Vec<OutwardLink>,
}

impl<'a> Watch<'a> {
    /// A local file that stays open is saved `every` so often, and none more often than that.
    pub async fn begin(mut pair: Pair<'a>, every: Duration, scan_every: Option<Duration>) -> Result<Self> {
        pair.record.get_mut().read_all()?;
        let (source, destination) = tokio::try_join!(
            View::begin(&pair, &pair.source, true),
            View::begin(&pair, &pair.destination, false)
        )?;
        pair.is_watched = true;
        pair.may_only_add = matches!(destination, View::Hidden(_));
        let now = Instant::now();
        let order = if pair.options.keep_going { Order::Any } else { Order::OfCloses };
        let changes = Changes {
            source,
            top: pair.top.clone(),
            excludes: pair.options.excludes.clone(),
            schedule: Schedule::new(every, order),
            next_scan: now,
            blind_since: Some(now),
            needs_scan: true,
        };
        Ok(Self { pair, changes, destination, held: Held::default(), secrets: BTreeSet::new(), scan_every })
    }

    /// Returns once a round is due. It may be dropped, or called again after an error, with nothing lost.
    pub async fn wait(&mut self) -> Result<()> {
        loop {
            // A round follows an outage even if nothing has changed, which tells the caller that it is over.
            let looked = self.changes.look().await;
            looked
                .inspect_err(|_| self.changes.schedule.note(String::new(), Event::Touched, Instant::now()))?;
            if let Some(top) = &self.pair.top {
                ensure!(top.is_in_place(), "{top} has been moved, removed or replaced; run the sync again");
            }
            let now = Instant::now();
            if self.changes.next_scan <= now || self.changes.schedule.has_due(now) {
                return Ok(());
            }
        }
    }

    /// In place of [`Self::wait`]: makes a scan due, which takes even the files that are still open.
    pub async fn hurry(&mut self) -> Result<()> {
        if let View::Keel(followed) = &mut self.changes.source {
            followed.catch_up().await?;
        }
        self.changes.schedule.is_hurried = true;
        self.changes.look().await
    }

    /// How many changed names are not synced yet, and how long the oldest change has waited.
    pub fn backlog(&self) -> (usize, Duration) {
        let oldest = self.changes.schedule.oldest().into_iter().chain(self.changes.blind_since).min();
        (self.changes.schedule.len(), oldest.map(|since| since.elapsed()).unwrap_or_default())
    }

    /// Syncs what is due. Call it once [`Self::wait`] has succeeded. What fails is tried again in a later round, but a
    /// conflict that holds nothing back only when the source changes again, or in a scan.
    pub async fn round(&mut self) -> Round {
        let began = Instant::now();
        let caught_up = self.catch_up().await;
        let changes = &mut self.changes;
        changes.await_closes().await;
        let (names, pins) = changes.take_round();
        let mut scope = Scope::default();
        if std::mem::take(&mut changes.needs_scan)
            || changes.next_scan <= began
            || changes.schedule.is_hurried
        {
            scope = Scope::whole();
        } else {
            names.keys().for_each(|name| scope.add_with_companions(name));
            self.held.widen(&mut scope, &names);
        }
        let oldest = names.values().copied().chain(changes.blind_since).min().unwrap_or(began);
        let mut round = Round::default();
        let is_planned = match self.plan(&names, caught_up.and(pins), &mut scope).await {
            Ok(plan) => {
                let is_planned = plan.errors.iter().all(needs_the_user);
                self.note_scan(&scope, began);
                self.apply(plan, &names, oldest, &mut round).await;
                is_planned
            }
            Err(error) => {
                // A source that is missing needs no retry, since its first file will be a change.
                round.has_failed = !matches!(error.downcast_ref(), Some(keel_client::Error::NotFound(_)));
                self.note_scan(&scope, began);
                round.report.errors.push(error);
                !round.has_failed
            }
        };
        let is_held_up = round.has_failed || round.report.errors.iter().any(holds_back);
        if is_held_up {
            self.changes.schedule.put_back(Instant::now());
            self.changes.needs_scan |= scope.is_whole();
        }
        if is_held_up || !is_planned {
            self.changes.try_again(names, scope.is_whole().then_some(oldest));
        }
        // Only a file that needs the user is worth a second message.
        if round.report.errors.iter().any(|error| holds_back(error) && !error.is::<Waits>()) {
            round.report.errors.retain(|error| !error.is::<Waits>());
        }
        self.changes.schedule.end_round();
        Round { is_scan: scope.is_whole() && is_planned, lag: oldest.elapsed(), ..round }
    }

    async fn catch_up(&mut self) -> Result<()> {
        // The user may have accepted the project since, or seen a newer state.
        self.pair.session.profile.recall(self.pair.session.user)?;
        if let View::Hidden(known) = &mut self.destination {
            let eras = self.pair.fresh_eras().await?;
            self.changes.needs_scan |= eras != *known;
            *known = eras;
        }
        if let View::Keel(followed) = &mut self.destination {
            followed.catch_up().await?;
            followed.changed.clear();
        }
        Ok(())
    }

    async fn plan(&mut self, due: &Names, pins: Result<Pins>, scope: &mut Scope) -> Result<Plan> {
        let pins = pins?;
        self.secrets.iter().for_each(|name| scope.add(name));
        let (mut source, destination) =
            list_both(&self.pair, [&mut self.changes.source, &mut self.destination], scope)?;
        self.secrets.clone_from(&source.excluded.secrets);
        pins.put_into(&mut source);
        let mut unready = Vec::new();
        // A name that the listing lacks may have been moved just before. A last scan has listed the new name too.
        if !self.changes.schedule.is_hurried {
            self.changes.read_notices()?;
            let all = BTreeSet::from_iter(self.changes.unready(&source, due, &pins));
            // A database goes with all its logs, or not at all.
            let goes = |name: String| source.entries.contains_key(&name) && !all.contains(&name);
            unready.extend(all.iter().filter(|name| !companions(name).any(goes)).cloned());
        }
        let mut plan = self.pair.plan_of(source, destination, scope, &unready).await?;
        // The name that could not be judged may come before any other.
        let keeps_order = !self.pair.options.keep_going;
        if keeps_order && (plan.lacks_a_file || plan.errors.iter().any(holds_back)) {
            plan.hold_all();
            plan.errors.push(Waits.into());
        }
        match self.changes.source {
            View::Local(_) if keeps_order => order::by_closes(&mut plan.updates, &self.changes.schedule),
            _ => self.pair.give_places(&mut plan.updates).await?,
        }
        Ok(plan)
    }

    async fn apply(&mut self, mut plan: Plan, due: &Names, oldest: Instant, round: &mut Round) {
        let since = |name: &str| due.get(name).copied().unwrap_or(oldest);
        let Self { pair, changes, held, destination, .. } = self;
        let retried = held.unsent_among(due);
        let later = held.restrict(&mut plan, pair.record.get_mut(), &changes.schedule, due);
        later.iter().for_each(|name| changes.schedule.end_rest(name));
        changes.try_again(later.iter().map(|name| (name.clone(), since(name))).collect(), None);
        let before = Planned::of(&plan, pair.record.get_mut());
        (round.excluded, round.outward_links) =
            (plan.excluded.clone(), std::mem::take(&mut plan.outward_links));
        let planned = Names::from_iter(plan.changes().map(|(_, name)| (name.to_owned(), since(name))));
        for update in
            plan.updates.iter().filter(|update| update.is_change() && local_file(&update.source).is_some())
        {
            changes.schedule.rest(update.name.clone(), update.source.size(), Instant::now());
        }
        let errors_of_plan = plan.errors.len();
        let edits = pair.edits.clone();
        round.report = tokio::select! {
            report = pair.apply(plan, || {}) => report,
            never = changes.keep_looking(&edits) => never,
            never = keep_following(destination) => never,
        };
        let errors = &round.report.errors[..round.report.errors.len() - errors_of_plan];
        held.note(before, pair.record.get_mut(), &changes.schedule, errors);
        // After one that holds back others, the whole round is tried again.
        if !errors.is_empty() && !errors.iter().any(holds_back) {
            changes.try_again(planned, None);
        }
        round.report.errors.extend(pair.record.get_mut().flush().err());
        // A file that changes while it is read is named if that happens twice in a row.
        let tells_of_changed = changes.schedule.is_hurried
            || held.has_postponed()
            || !retried.is_disjoint(&held.unsent_among(due));
        round.report.errors.retain(|error| tells_of_changed || !error.is::<Changed>());
        if let View::Local(Some(notices)) = &mut changes.source
            && std::mem::take(&mut notices.is_at_limit)
        {
            round.report.errors.push(anyhow!(
                "some folders cannot be watched, so their changes wait for a scan; raise `sysctl fs.inotify.max_user_watches`"
            ));
        }
    }

    fn note_scan(&mut self, scope: &Scope, began: Instant) {
        if scope.is_whole() {
            let by_cost = (began.elapsed() * SCANS_APART).clamp(LEAST_BETWEEN_SCANS, MOST_BETWEEN_SCANS);
            self.changes.next_scan = Instant::now() + self.scan_every.unwrap_or(by_cost);
            self.changes.blind_since = None;
        }
    }
}

/// Runs beside a round. Otherwise the next round would wait while all of this one's saves are read from the feed.
async fn keep_following(destination: &mut View) -> Report {
    let View::Keel(followed) = destination else { return std::future::pending().await };
    loop {
        tokio::time::sleep(FLUSH_EVERY).await;
        // The next plan meets any error again.
        _ = followed.follow().await;
        followed.changed.clear();
    }
}

/// Whether this error of a plan stays until someone changes a file.
fn needs_the_user(error: &anyhow::Error) -> bool {
    crate::keel_cause(error).is_none() && !error.is::<std::io::Error>()
}
