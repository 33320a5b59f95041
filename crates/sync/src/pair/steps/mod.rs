//! A sync of more names than should be held in memory. `sift` finds those that differ, and `queue` keeps them in the
//! [order](crate::order) of their files. Those that may be the same after all are compared first, so that only changes are
//! counted. Each *step* is then an ordinary plan of the oldest.
//!
//! ⚠ A step deletes nothing but a database's old log, and takes no file that has just changed. All that is left goes to
//! one last plan, by the [shortcut](super::shortcut). So does each error that holds nothing back.

mod queue;
mod sift;

use std::collections::BTreeSet;

use anyhow::Result;
use keel_client::Class;
use keel_proof::VersionNumber;

use super::doubt::may_be_most;
use super::judge::Action;
use super::record::Index;
use super::shortcut::{Haste, Trail};
use super::{Pair, Plan, Report};
use crate::listing::if_found;
use crate::local::{Disks, Purpose};
use crate::pass::BUNDLED;
use crate::scope::Scope;
use crate::{Entries, Entry, Listing, LocalPath, Parts, Remote, Unstorable, Waits, keel_cause};
use queue::{Item, Queue, Row};
use sift::{Found, Sift};

/// A folder is listed whole if neither side has more names than this many steps take.
const STEPS_LISTED: usize = 3;

/// No file has this version. So a name that is noted with it stays among the bookmark's others, whatever the record says.
const NO_VERSION: VersionNumber = VersionNumber(u64::MAX);

pub(super) struct Steps {
    top: LocalPath,
    in_keel: Remote,
    index: Index,
    queue: Queue,
    /// `None` if no bookmark can be left.
    trail: Option<Trail>,
    needs_a_last_plan: bool,
    /// How many files that surely differ are left to that, because they have just changed.
    recent: usize,
    /// The names that the present step has not found to be the same.
    differing: Vec<String>,
    /// How many files the destination had from earlier syncs, how many are the same, and how many changes were made.
    copied_files: usize,
    same_files: usize,
    made: usize,
}

/// The work of a sync that goes in steps, as far as it is known at the first.
#[derive(Clone, Copy)]
pub struct Work {
    pub names: u64,
    pub bytes: u64,
}

impl Pair<'_> {
    /// As [`Self::plan`], but of a large folder it may plan only the oldest changes. Apply it, and call this again for
    /// as long as [`Report::goes_on`].
    pub async fn plan_step(&mut self) -> Result<Plan> {
        let mut haste = Haste::IfQuicker;
        if let Some(steps) = self.steps.take() {
            if steps.queue.has_unread()
                || !(steps.needs_a_last_plan && steps.fits_one_plan(self.step_names()))
            {
                return self.plan_next(steps).await;
            }
            // The last plan may again be too large. Steps that copied little would only repeat themselves.
            (self.may_step, self.began) = (steps.made >= self.step_names(), keel_net::now().into());
            self.end_steps(steps).await?;
            haste = Haste::Always;
        }
        if let Some(plan) = Box::pin(self.plan_by_shortcut(haste)).await? {
            return Ok(plan.held_if_lacking());
        }
        if self.may_step && self.top.is_some() {
            if let Some(plan) = self.plan_of_up_to(STEPS_LISTED * self.step_names()).await? {
                return Ok(plan.held_if_lacking());
            }
            if let Some(plan) = Box::pin(self.begin_steps()).await? {
                return Ok(plan);
            }
        }
        self.plan_whole().await
    }

    fn step_names(&self) -> usize {
        self.options.step_names.map_or(BUNDLED, usize::from)
    }

    /// `None` if only a plan of the whole folder can tell what to do.
    async fn begin_steps(&mut self) -> Result<Option<Plan>> {
        let (Some(top), Some(in_keel)) =
            (self.top.clone(), self.source.remote().or(self.destination.remote()))
        else {
            return Ok(None);
        };
        let (in_keel, mut trail) = (in_keel.join(""), self.begin_trail().await?);
        let Some((index, found, mut findings)) = self.sift(&top, &in_keel).await? else { return Ok(None) };
        let Found { queue, left, recent, same_files, copied_files, .. } = found;
        let holds_any = !self.record.get_mut().holds.is_empty();
        let may_doubt = found.deletes_elsewhere || holds_any || may_be_most(found.undone, copied_files);
        if found.has_a_clash || may_doubt && !self.options.yes && !self.options.force {
            return Ok(None);
        }
        let has_findings =
            !(findings.unstorable.is_empty() && findings.drafts.is_empty() && findings.asides.is_empty());
        let needs_a_last_plan = !left.is_empty() || found.recorded < index.names() || has_findings;
        if let Some(trail) = &mut trail {
            let excluded = findings.passed_over.drain(..).map(|name| (name, Some(NO_VERSION)));
            left.into_iter().chain(excluded).for_each(|(name, version)| trail.note(name, version));
        }
        let work = Work { names: queue.len() as u64, bytes: found.queued_bytes };
        let trail = trail.filter(Trail::is_short);
        let steps = Steps {
            top,
            in_keel,
            index,
            queue,
            trail,
            needs_a_last_plan,
            recent,
            differing: Vec::new(),
            copied_files,
            same_files,
            made: 0,
        };
        if steps.fits_one_plan(self.step_names()) && (needs_a_last_plan || steps.trail.is_some()) {
            self.end_steps(steps).await?;
            let plan = Box::pin(self.plan_by_shortcut(Haste::Always)).await?;
            return Ok(plan.map(Plan::held_if_lacking));
        }
        let lacks_a_file = findings.unstorable.iter().any(Unstorable::holds_others_back);
        if lacks_a_file && self.source.remote().is_none() && !self.options.keep_going {
            let errors = findings.unstorable.into_iter().map(anyhow::Error::new).chain([Waits.into()]);
            let errors = errors.collect();
            return Ok(Some(Plan { errors, excluded: findings.excluded, is_idle: true, ..Plan::default() }));
        }
        let mut plan = self.plan_next(steps).await?;
        plan.excluded.extend(&findings.excluded);
        (plan.outward_links, plan.work) = (findings.outward_links, Some(work));
        Ok(Some(plan))
    }

    /// Also returns what both sides have besides their entries.
    async fn sift(&self, top: &LocalPath, in_keel: &Remote) -> Result<Option<(Index, Found, Listing)>> {
        let (is_upload, excludes) = (self.source.remote().is_none(), &self.options.excludes);
        let local = Parts::of_local(top, &in_keel.address, excludes, self.options.follow_links && is_upload);
        let remote = async { Parts::of_keel(self.session, in_keel, excludes).await?.begun().await }.await;
        let (source, destination) = if is_upload { (local, remote) } else { (remote, local) };
        let (mut source, mut destination) = match (source?, if_found(destination)) {
            (_, Err(error)) if keel_cause(&error).is_some_and(|it| it.class() == Class::Denied) => {
                return Ok(None);
            }
            (source, destination) => (source, destination?),
        };
        // A destination that is missing altogether is filled from scratch.
        if destination.is_none() {
            self.record.borrow_mut().begin_anew()?;
        }
        let Some(index) = self.record.borrow_mut().index()? else { return Ok(None) };
        let mut sift = Sift::new(self, &index, top, in_keel)?;
        let no_disks = Disks::default();
        while let Some((new, old)) = match &mut destination {
            Some(destination) => source.next_beside(destination).await?,
            None => source.next().await?.map(|new| (new, Entries::new())),
        } {
            sift.take(new, old, if is_upload { &source.findings().disks } else { &no_disks }).await?;
        }
        let found = sift.end()?;
        let mut findings = std::mem::take(source.findings());
        destination.iter_mut().for_each(|other| findings.add_findings(std::mem::take(other.findings())));
        Ok(Some((index, found, findings)))
    }

    async fn plan_next(&mut self, mut steps: Steps) -> Result<Plan> {
        let mut plan = match steps.queue.has_unread() {
            true => self.compare_unread(&mut steps).await?,
            false => self.plan_oldest(&mut steps).await?,
        };
        plan.unlisted_files = steps.same_files;
        plan.is_step = true;
        steps.same_files = plan.unchanged();
        self.steps = Some(steps);
        Ok(plan.held_if_lacking())
    }

    /// A plan that only notes which files are the same. Any other waits for its turn.
    async fn compare_unread(&mut self, steps: &mut Steps) -> Result<Plan> {
        let mut items = Vec::new();
        let mut taken = Vec::new();
        while items.len() < self.step_names()
            && let Some((spot, item)) = steps.queue.pop_unread()?
        {
            taken.push((spot, Vec::from_iter(item.rows.iter().map(|row| row.name.clone()))));
            items.push(item);
        }
        let Plan { mut updates, disks, .. } = self.plan_items(steps, items).await?;
        updates.retain(|update| matches!(update.action, Action::Keep(_)) && update.logs.is_empty());
        let is_same = |name: &String| updates.binary_search_by(|update| update.name.cmp(name)).is_ok();
        let (same, differing): (Vec<_>, Vec<_>) =
            taken.into_iter().partition(|(_, names)| names.iter().all(is_same));
        let same = BTreeSet::from_iter(same.into_iter().flat_map(|(_, names)| names));
        updates.retain(|update| same.contains(&update.name));
        steps.queue.enter_again(differing.into_iter().map(|(spot, _)| spot));
        Ok(Plan { updates, disks, is_idle: true, ..Plan::default() })
    }

    async fn plan_oldest(&mut self, steps: &mut Steps) -> Result<Plan> {
        // The first step is the short one, so that the newest changes go together.
        let names = (steps.queue.len() + steps.recent).saturating_sub(1) % self.step_names() + 1;
        let is_whole = steps.fits_one_plan(self.step_names());
        let mut items = Vec::new();
        while items.len() < names
            && let Some(item) = steps.queue.pop()?
        {
            item.rows.iter().for_each(|row| steps.note(row));
            items.push(item);
        }
        let rows = items.iter().flat_map(|item| &item.rows);
        steps.differing = Vec::from_iter(rows.map(|row| row.name.clone()));
        let mut plan = self.plan_items(steps, items).await?;
        if is_whole && steps.needs_a_last_plan && steps.queue.len() == 0 {
            // Something has changed since the sifting. With the last plan, the sync can still be one pass.
            steps.leave_to_last_plan();
            return Ok(Plan { disks: plan.disks, is_idle: true, ..Plan::default() });
        }
        let same = plan.updates.iter().filter(|update| !update.is_change());
        let same = BTreeSet::from_iter(same.map(|update| &update.name));
        steps.differing.retain(|name| !same.contains(name));
        (plan.strays, plan.left_behind, plan.abandoned_drafts) = Default::default();
        Ok(plan)
    }

    async fn plan_items(&mut self, steps: &mut Steps, mut items: Vec<Item>) -> Result<Plan> {
        let mut scope = Scope::default();
        items.iter().flat_map(|item| &item.rows).for_each(|row| scope.add(&row.name));
        let (is_upload, options) = (self.source.remote().is_none(), &self.options);
        let local = Listing::of_local_part(
            &steps.top,
            &steps.in_keel.address,
            &options.excludes,
            options.follow_links && is_upload,
            Purpose::Copying,
            &scope,
            &mut |_, _| {},
        );
        let (source, destination) = if is_upload {
            let mut local = local?;
            steps.keep_unchanged(&mut items, &mut local, !options.keep_going);
            (local, Some(steps.listing_of(items)))
        } else {
            steps.add_folders(&mut items)?;
            (steps.listing_of(items), if_found(local)?)
        };
        let names = source.entries.keys().chain(destination.iter().flat_map(|it| it.entries.keys()));
        self.record.get_mut().read_by(&steps.index, BTreeSet::from_iter(names.map(String::as_str)))?;
        // The sifting has found no doubt about the whole.
        self.unlisted_files = steps.copied_files;
        let plan = self.plan_of(source, destination, &scope, &[]).await?;
        steps.needs_a_last_plan |= !plan.strays.is_empty() || !plan.left_behind.is_empty();
        Ok(plan)
    }

    /// Call it once a step has been applied.
    pub(super) async fn end_step(&mut self, mut steps: Steps, report: &mut Report) -> Result<()> {
        if report.is_held {
            report.copied.undone += steps.queue.len();
            if !self.options.keep_going && !report.errors.iter().any(|error| error.is::<Waits>()) {
                report.errors.push(Waits.into());
            }
            return Ok(());
        }
        steps.made += report.copied.done.len();
        if let Some(trail) = &mut steps.trail
            && self.shorten(trail).await.is_none()
        {
            steps.trail = None;
        }
        if !report.errors.is_empty() {
            steps.leave_to_last_plan();
        }
        steps.differing.clear();
        if steps.queue.len() == 0 && !steps.needs_a_last_plan {
            return self.end_steps(steps).await;
        }
        self.steps = Some(steps);
        report.pass_on();
        Ok(())
    }

    /// Leaves a bookmark, with the names that are still queued among its others.
    async fn end_steps(&mut self, mut steps: Steps) -> Result<()> {
        while let Some(item) = steps.queue.pop()? {
            item.rows.iter().for_each(|row| steps.note(row));
        }
        self.record.get_mut().read_by(&steps.index, [])?;
        if let Some(trail) = steps.trail {
            self.leave_bookmark(trail.without_a_scope(), false).await;
        }
        Ok(())
    }
}

impl Steps {
    pub fn made(&self) -> usize {
        self.made
    }

    /// Whether another step has changes to make.
    pub fn has_more(&self) -> bool {
        self.queue.len() + self.recent > 0
    }

    /// ⚠ Has the last plan judge this step's names again. It would trust their stamps, and so miss a damaged file.
    fn leave_to_last_plan(&mut self) {
        self.needs_a_last_plan = true;
        for name in std::mem::take(&mut self.differing) {
            self.trail.iter_mut().for_each(|trail| trail.insist(name.clone(), NO_VERSION));
        }
        self.trail.take_if(|trail| !trail.is_short());
    }

    /// Whether the last plan takes over now. It takes what is queued only if the whole sync can still be one pass.
    fn fits_one_plan(&self, names: usize) -> bool {
        self.queue.len() == 0 || self.made == 0 && self.queue.len() + self.recent <= names
    }

    fn note(&mut self, row: &Row) {
        self.trail.iter_mut().for_each(|trail| trail.note(row.name.clone(), row.version()));
    }

    /// Leaves to the last plan each file that is not as it was sifted. It may now tell of files that are not queued.
    fn keep_unchanged(&mut self, items: &mut Vec<Item>, local: &mut Listing, is_of_a_moment: bool) {
        let is_unchanged = |row: &Row| match local.entries.get(&row.name) {
            Some(entry) => entry.is_folder() || entry.changed() == row.changed,
            None => row.changed.is_none(),
        };
        let queued = items.len();
        items.retain(|item| item.rows.iter().all(is_unchanged));
        self.needs_a_last_plan |= items.len() < queued;
        let names = BTreeSet::from_iter(items.iter().flat_map(|item| &item.rows).map(|row| &row.name));
        local.entries.retain(|name, _| names.contains(name));
        for entry in local.entries.values_mut() {
            if let Entry::Local(entry) = entry {
                entry.is_of_a_moment = is_of_a_moment;
            }
        }
    }

    /// A download makes and finishes the folders of its files.
    fn add_folders(&self, items: &mut Vec<Item>) -> Result<()> {
        let mut wanted = BTreeSet::from_iter(items.iter().filter_map(|item| item.folder));
        // A folder's item is before those of all that it holds.
        while let Some(offset) = wanted.pop_last() {
            let folder = self.queue.read(offset)?;
            wanted.extend(folder.folder);
            items.push(folder);
        }
        Ok(())
    }

    fn listing_of(&self, items: Vec<Item>) -> Listing {
        let rows = items.into_iter().flat_map(|item| item.rows);
        Listing {
            entries: rows.filter_map(|row| row.into_entry(&self.in_keel)).collect(),
            ..Listing::default()
        }
    }
}
