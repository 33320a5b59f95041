//! What a sync has to do: both sides are listed, and each name is judged.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use keel_client::{Attributes, Draft, Kind, Recency, printable};
use keel_proof::content::Content;

use super::doubt::{doubt, is_dated_back};
use super::judge::{Action, Judge};
use super::logs::{Databases, OldLogs};
use super::record::Record;
use super::shortcut::{Haste, Trail};
use super::{Options, Pair, Side, Work};
use crate::database::companions;
use crate::listing::{TooMany, folders_above, if_found, split};
use crate::local::Disks;
use crate::order::Place;
use crate::scope::{Scope, Subtrees};
use crate::{
    Conflict, Doubt, Entry, Exclusions, Listing, LocalEntry, LocalFolder, LocalPath, Outdated, OutwardLink,
    Session, Unstorable, Waits,
};

pub const AT_ONCE: usize = 64;

/// Each list is in the order of the names, so a folder comes before all that it holds.
#[derive(Default)]
pub struct Plan {
    /// What is in the way of a copy: a file where the source has a folder, or the reverse.
    pub(super) obstacles: Vec<Removal>,
    /// The source's names, less those that are left alone.
    pub(super) updates: Vec<Update>,
    /// The names that only the destination has, which `--delete` removes after the copies.
    pub(super) strays: Vec<Removal>,
    /// The drafts of killed downloads whose files are no longer to be copied. `--delete` removes these too.
    pub(super) abandoned_drafts: Vec<LocalPath>,
    /// The names that the record no longer needs.
    pub(super) forgotten: Vec<String>,
    /// The files that a killed download had moved aside, which are now kept.
    pub(super) asides: Vec<LocalPath>,
    /// Whether a file is left alone, though the destination has never had its bytes.
    pub(super) lacks_a_file: bool,
    /// How many files are the same on both sides, besides those among the updates.
    pub(super) unlisted_files: usize,
    /// The file systems of the local side.
    pub(super) disks: Disks,
    /// Whether a change in Keel applies even to a version that is saved after the listing.
    pub(super) is_unconditional: bool,
    /// Whether nothing needs doing. Folders' times alone are not worth a sync, once they have been copied.
    pub is_idle: bool,
    /// Why the plan will not be applied. It is among the `errors` too.
    pub doubt: Option<Doubt>,
    /// The conflicts, and what cannot be stored or compared.
    pub errors: Vec<anyhow::Error>,
    /// What was left out, on either side.
    pub excluded: Exclusions,
    pub outward_links: Vec<OutwardLink>,
    /// The files that a sync has copied and the source has since removed, which stay for want of `--delete`.
    pub left_behind: Vec<String>,
    /// Whether it has only some of a large folder's changes.
    pub is_step: bool,
    /// That of all the steps, if this is the first.
    pub work: Option<Work>,
}

/// What a plan does with a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Copy,
    /// Sets its permissions or time.
    Update,
    Delete,
}

pub struct Update {
    pub name: String,
    pub source: Entry,
    /// What the destination has under this name.
    pub old: Option<Entry>,
    pub action: Action,
    /// What the destination is to have. See [`Judge::attributes_to_send`].
    pub attributes: Attributes,
    /// This database's logs that only the destination has. They go with it.
    pub logs: Vec<Removal>,
    /// The copies that have the same one go together. A database that only loses old logs has one too.
    pub database: Option<Arc<Whole>>,
    pub place: Place,
}

/// A database that has logs, as both sides were listed.
pub struct Whole {
    pub name: String,
    pub source: Entry,
    pub old: Option<Entry>,
    /// The local logs that are not copied, since the destination has their bytes.
    pub kept_logs: Vec<LocalEntry>,
    /// Each part whose bytes are not copied, with what must be true of it in Keel.
    pub kept: Vec<(String, keel_proof::Condition)>,
}

pub struct Removal {
    pub name: String,
    pub entry: Entry,
    /// Its content, if that is what the last sync left.
    pub left: Option<Content>,
}

impl Pair<'_> {
    /// Lists both sides, and decides on each name. It changes neither side.
    pub async fn plan(&mut self) -> Result<Plan> {
        self.steps = None;
        match Box::pin(self.plan_by_shortcut(Haste::IfQuicker)).await? {
            Some(plan) => Ok(plan.held_if_lacking()),
            None => self.plan_whole().await,
        }
    }

    pub(super) async fn plan_whole(&mut self) -> Result<Plan> {
        let plan = self.plan_of_up_to(usize::MAX).await?;
        Ok(plan.expect("no folder has more names").held_if_lacking())
    }

    /// `None` if either side has over `most` names.
    pub(super) async fn plan_of_up_to(&mut self, most: usize) -> Result<Option<Plan>> {
        let mut tries = 1;
        loop {
            match self.list_and_plan(most).await {
                Err(error) if error.is::<Outdated>() && tries < Outdated::TRIES => tries += 1,
                plan => return plan,
            }
        }
    }

    async fn list_and_plan(&mut self, most: usize) -> Result<Option<Plan>> {
        self.unlisted_files = 0;
        let trail = RefCell::new(self.begin_trail().await?);
        let (source, destination) =
            tokio::join!(self.list(true, most, &trail), self.list(false, most, &trail));
        if [&source, &destination].into_iter().any(|it| it.as_ref().is_err_and(anyhow::Error::is::<TooMany>))
        {
            return Ok(None);
        }
        self.record.get_mut().read_all()?;
        // A source that is missing is an error, never a reason to delete everything.
        let mut source = source?;
        let destination = match if_found(destination) {
            Err(error) if self.may_add_in_spite_of(&error).await => {
                self.may_only_add = true;
                self.fresh_eras().await?;
                return self.plan_to_add(source, &[]).await.map(Some);
            }
            destination => destination?,
        };
        self.trail = trail.into_inner();
        self.look_again(&mut source, destination.as_ref())?;
        self.plan_of(source, destination, &Scope::whole(), &[]).await.map(Some)
    }

    /// Decides on each name in two listings of `scope`, but for the `unready` ones.
    #[expect(clippy::await_holding_refcell_ref, reason = "nothing else can use the pair meanwhile")]
    pub(super) async fn plan_of(
        &mut self,
        mut source: Listing,
        mut destination: Option<Listing>,
        scope: &Scope,
        unready: &[String],
    ) -> Result<Plan> {
        if self.may_only_add {
            return self.plan_to_add(source, unready).await;
        }
        let (options, record) = (&self.options, &*self.record.borrow());
        let mut plan = Plan { unlisted_files: self.unlisted_files, ..Plan::default() };
        let respelt = match (&self.top, &self.source, &mut destination) {
            (Some(top), Side::Local(_), Some(in_keel)) => source.respell(top, in_keel),
            (Some(top), Side::Keel(_), Some(local)) => local.respell(top, &source),
            _ => BTreeMap::new(),
        };
        let judge = Judge {
            user: self.session.user,
            options,
            record,
            source: self.source.remote(),
            destination: self.destination.remote(),
            respects_deletes: destination.is_some(),
            respelt,
            disks: source.disks.clone(),
            is_watched: self.is_watched,
            keeps_history: Default::default(),
        };
        // A destination that is missing altogether is filled from scratch.
        plan.forgotten = match &destination {
            Some(destination) => on_neither_side(&judge, scope, &source, destination),
            None => record.names().cloned().collect(),
        };
        let mut destination = destination.unwrap_or_else(|| Listing {
            disks: self.top.as_ref().map(Disks::of_missing).unwrap_or_default(),
            ..Listing::default()
        });
        for listing in [&mut source, &mut destination] {
            unready.iter().for_each(|name| _ = listing.entries.remove(name));
        }
        plan.take_findings(&mut source, &mut destination, judge.source.is_none());
        leave_top_alone(&self.destination, &mut source, &mut destination);
        let changed = if options.keep_going { Vec::new() } else { changed_files(&source, record) };
        plan.lacks_a_file =
            !options.keep_going && source.unstorable.iter().any(Unstorable::holds_others_back);
        if let Some(top) = self.top.as_ref().filter(|_| judge.destination.is_none()) {
            plan.errors.extend(source.fit_to_disk());
            plan.errors.extend(top.refuse_twins(&mut source.entries));
            plan.keep_one_kind(&mut source, &destination);
        }
        let is_copied = |(name, entry): &(&String, &Entry)| !entry.is_folder() && record.get(name).is_some();
        let listed = destination.entries.iter().filter(is_copied).count();
        let is_file = |name: &&String| !name.is_empty() && !name.ends_with('/');
        let files = || {
            if scope.is_whole() {
                listed
            } else {
                record.names().filter(is_file).count() + self.unlisted_files
            }
        };
        plan.compare(&judge, source, destination).await;
        plan.lacks_a_file = plan.lacks_a_file || plan.lacks_any(changed, &judge).await;
        plan.is_idle = plan.finds_nothing_to_do(record);
        plan.is_unconditional = options.force && !plan.is_idle && judge.may_replace_in_keel().await?;
        if !options.yes && !options.force {
            plan.doubt = doubt(&plan, &judge, files).await;
            plan.errors.extend(plan.doubt.clone().map(|doubt| Conflict::Doubtful(doubt).into()));
        }
        Ok(plan)
    }

    /// See [`Listing::look_again`].
    pub(super) fn look_again(&self, source: &mut Listing, destination: Option<&Listing>) -> Result<()> {
        match (&self.top, self.destination.remote().zip(destination)) {
            (Some(top), Some((to, listed))) if self.options.delete => {
                source.look_again(top, (&to.address, listed), self.options.follow_links)
            }
            _ => Ok(()),
        }
    }

    async fn list(&self, is_source: bool, most: usize, trail: &RefCell<Option<Trail>>) -> Result<Listing> {
        let Options { excludes, follow_links, keep_going, .. } = &self.options;
        let side = if is_source { &self.source } else { &self.destination };
        let needs_a_moment = is_source && !keep_going;
        match (side, &self.top, self.source.remote().or(self.destination.remote())) {
            (Side::Keel(folder), ..) => {
                // The trail's fresh read of each ring has raised the floors.
                let recency =
                    if trail.borrow().is_some() { Recency::NEVER_BACKWARD } else { self.session.recency };
                let session = Session { recency, ..self.session };
                let files = match needs_a_moment && self.session.can_follow(folder) {
                    true => session.files_at_one_moment(folder, most).await?,
                    false => session.files_up_to(folder, most).await?,
                };
                trail.borrow_mut().iter_mut().for_each(|trail| trail.note_listed(&files));
                Ok(Listing::of_stored(files, folder, excludes))
            }
            (_, Some(top), Some(in_keel)) => {
                let follows_links = *follow_links && is_source;
                let folder = LocalFolder { path: top, in_keel: &in_keel.address, excludes, follows_links };
                match needs_a_moment {
                    true => Listing::of_one_moment_up_to(self.began, folder, most),
                    false => Listing::of_local_up_to(top, &in_keel.address, excludes, follows_links, most),
                }
            }
            _ => unreachable!("one side of a sync is in Keel"),
        }
    }
}

impl Plan {
    /// The changes, in the order in which they are made.
    pub fn changes(&self) -> impl Iterator<Item = (Change, &str)> {
        let updates =
            self.updates.iter().filter(|update| !update.name.is_empty() && !update.is_only_a_folders_time());
        let updates = updates.filter_map(|update| match update.action {
            Action::Keep(_) => None,
            Action::SetAttributes(_) => Some((Change::Update, &*update.name)),
            Action::Copy(_) => Some((Change::Copy, &*update.name)),
        });
        let [obstacles, strays] = [&self.obstacles, &self.strays]
            .map(|removals| removals.iter().map(|it| (Change::Delete, &*it.name)));
        obstacles.chain(updates).chain(self.logs().map(|log| (Change::Delete, &*log.name))).chain(strays)
    }

    fn logs(&self) -> impl Iterator<Item = &Removal> {
        self.updates.iter().flat_map(|update| &update.logs)
    }

    /// How many bytes each change of a file moves.
    pub fn sizes(&self) -> Vec<u64> {
        let copies =
            self.updates.iter().filter(|update| update.is_change()).map(|update| (&update.source, true));
        let removals = self.obstacles.iter().chain(&self.strays).chain(self.logs());
        let removals = removals.map(|removal| (&removal.entry, false));
        let files = copies.chain(removals).filter(|(entry, _)| !entry.is_folder());
        files.map(|(entry, moves)| if moves { entry.size() } else { 0 }).collect()
    }

    /// How many files are the same on both sides.
    pub fn unchanged(&self) -> usize {
        self.updates.iter().filter(|update| !update.is_change() && !update.source.is_folder()).count()
            + self.unlisted_files
    }

    /// Takes what the listings found besides their entries.
    fn take_findings(&mut self, source: &mut Listing, destination: &mut Listing, is_source_local: bool) {
        self.excluded.extend(&source.excluded);
        self.excluded.extend(&destination.excluded);
        source.spare(&self.excluded.secrets);
        destination.spare(&self.excluded.secrets);
        // A database is left alone with all its logs.
        let later =
            BTreeSet::from_iter(std::mem::take(&mut source.later).iter().flat_map(|name| companions(name)));
        source.spare(&later);
        destination.spare(&later);
        self.asides = std::mem::take(&mut destination.asides);
        let local = if is_source_local { source } else { destination };
        (self.disks, self.outward_links) = (local.disks.clone(), std::mem::take(&mut local.outward_links));
    }

    async fn compare(&mut self, judge: &Judge<'_>, mut source: Listing, mut destination: Listing) {
        let databases = Databases::of(&source, &destination);
        let mut old = std::mem::take(&mut destination.entries);
        // Keel lists no folder that is excluded, or has only excluded files, but such a one is still in a file's way.
        for folder in destination.excluded.names.iter().flat_map(|name| folders_above(name).chain([&**name]))
        {
            let file = folder.strip_suffix('/');
            if file.is_some_and(|file| source.entries.contains_key(file) && !old.contains_key(file)) {
                old.entry(folder.into()).or_insert(Entry::Implied);
            }
        }
        let mut strays = old.extract_if(.., |name, _| !source.entries.contains_key(name)).collect();
        let logs = OldLogs::take(&mut strays, &mut source, judge.user, &mut self.errors).await;
        let mut blocked = self.add_removals(judge, strays, &source, &destination).await;
        for unreadable in
            destination.unstorable.iter().filter(|entry| source.has_name(&entry.name) && !judge.options.force)
        {
            self.errors.push(anyhow::Error::new(Conflict::Unreadable).context(printable(&unreadable.name)));
            blocked.insert(&unreadable.name);
        }
        for file in &destination.excluded.names {
            let folder = format!("{file}/");
            if source.entries.contains_key(&folder) && !old.contains_key(&folder) {
                self.errors.push(anyhow::Error::new(Conflict::ExcludedInTheWay).context(printable(&folder)));
                blocked.insert(file);
            }
        }
        source.entries.retain(|name, _| !blocked.hold(name));
        self.add_updates(judge, source.entries, old).await;
        logs.add_to(self, judge).await;
        databases.keep_whole(self, judge.user).await;
        self.errors.extend(source.unstorable.into_iter().map(anyhow::Error::new));
        if self.errors.iter().any(forbids_deletes) {
            self.hold_deletes();
        }
        if judge.options.delete {
            self.add_abandoned_drafts(destination.drafts);
        }
    }

    async fn lacks_any(&self, changed: Vec<(String, Option<Box<Entry>>)>, judge: &Judge<'_>) -> bool {
        let Some(top) = judge.source.or(judge.destination) else { return false };
        for (name, file) in changed {
            if self.updates.binary_search_by(|update| update.name.cmp(&name)).is_ok() {
                continue;
            }
            // Its stamp may have been too recent to record.
            let Some((last, file)) = judge.record.get(&name).zip(file) else { return true };
            if !file.still_holds(&last.source, judge.user, &top.join(&name).key()).await.unwrap_or(false) {
                return true;
            }
        }
        false
    }

    pub(super) fn held_if_lacking(mut self) -> Self {
        let holds_any = self.changes().next().is_some();
        if self.lacks_a_file && holds_any && self.doubt.is_none() {
            self.hold_all();
            self.errors.push(Waits.into());
        }
        self
    }

    /// Takes every change out of the plan.
    pub(super) fn hold_all(&mut self) {
        self.hold_deletes();
        self.updates.retain(|update| !update.is_change());
    }

    fn finds_nothing_to_do(&self, record: &Record) -> bool {
        let is_idle = |update: &Update| {
            !update.is_change() || update.is_only_a_folders_time() && record.get(&update.name).is_some()
        };
        self.obstacles.iter().chain(&self.strays).chain(self.logs()).next().is_none()
            && self.updates.iter().all(is_idle)
    }

    /// Keel can hold both `a` and `a/b`, as when two writers race, but a disk cannot. The folder is copied, unless
    /// the destination already has the file.
    fn keep_one_kind(&mut self, source: &mut Listing, destination: &Listing) {
        let files = source.entries.keys().filter(|name| !name.is_empty() && !name.ends_with('/'));
        let doubles: Vec<_> =
            files.filter(|name| source.entries.contains_key(&format!("{name}/"))).cloned().collect();
        for file in doubles {
            let (name, end) = match destination.entries.contains_key(&file) {
                // "0" is the character after the slash, so the range is all that the folder holds.
                true => (format!("{file}/"), format!("{file}0")),
                false => (file.clone(), format!("{file}\0")),
            };
            source.entries.extract_if(name.clone()..end, |_, _| true).for_each(drop);
            self.errors.push(anyhow::Error::new(Conflict::BothKinds).context(printable(&name)));
        }
    }

    /// Judges the names that only the destination has. Returns the source's names that cannot be copied, because
    /// such a name is in the way and must stay.
    async fn add_removals(
        &mut self,
        judge: &Judge<'_>,
        strays: Vec<(String, Entry)>,
        source: &Listing,
        destination: &Listing,
    ) -> Subtrees {
        // If a source name could not be listed, nothing at or below it is deleted from the destination.
        let (mut unknown, mut blocked) = (Subtrees::default(), Subtrees::default());
        source.unstorable.iter().for_each(|entry| unknown.insert(&entry.name));
        let unlisted = destination.unstorable.iter().map(|entry| &entry.name);
        let unlisted = unlisted
            .chain(&destination.excluded.names)
            .chain(&self.excluded.secrets)
            .chain(&destination.kept);
        // The folders that hold something that stays.
        let mut occupied: BTreeSet<String> =
            unlisted.flat_map(|name| folders_above(name)).map(Into::into).collect();
        occupied.extend(destination.excluded.names.iter().filter(|name| name.ends_with('/')).cloned());
        let judged = async |(name, entry): (String, Entry)| {
            let obstructed = obstructed_name(&name, source);
            // A file in the way is replaced like any other. A folder in the way may hold much, so it needs a flag.
            let is_replaced = obstructed.is_some_and(|place| place == name || judge.options.force);
            let verdict = match entry {
                _ if !judge.options.delete && !is_replaced => None,
                Entry::Implied => Some(Ok(None)),
                _ => Some(
                    source
                        .require_not_moved(&entry, judge.user)
                        .await
                        .and(judge.check_delete(&name, &entry).await),
                ),
            };
            (name, entry, verdict)
        };
        // Backward, so that a folder is judged after all that it holds.
        let strays = strays.into_iter().rev().filter(|(name, _)| !unknown.hold(name));
        let mut strays = stream::iter(strays).map(judged).buffered(AT_ONCE);
        while let Some((name, entry, verdict)) = strays.next().await {
            let obstructed = obstructed_name(&name, source);
            if verdict.is_none()
                && obstructed.is_none()
                && !entry.is_folder()
                && judge.record.get(&name).is_some()
            {
                self.left_behind.push(name.clone());
            }
            let verdict = match (verdict.filter(|_| !occupied.contains(&name)), obstructed) {
                (Some(_), _) if matches!(entry, Entry::Implied) => continue,
                (Some(verdict), _) => verdict,
                (None, Some(file)) if name == format!("{file}/") && !blocked.hold(file) => {
                    Err(Conflict::FolderInTheWay.into())
                }
                _ => continue,
            };
            match verdict {
                Ok(left) if obstructed.is_some() => self.obstacles.push(Removal { name, entry, left }),
                Ok(left) => self.strays.push(Removal { name, entry, left }),
                Err(error) => {
                    obstructed.into_iter().for_each(|name| blocked.insert(name));
                    occupied.extend(folders_above(&name).map(Into::into));
                    self.errors.push(error.context(printable(&name)));
                }
            }
        }
        self.obstacles.reverse();
        self.strays.reverse();
        self.left_behind.reverse();
        blocked
    }

    /// Takes every removal out of the plan, and the copies that needed one.
    pub(super) fn hold_deletes(&mut self) {
        if self.obstacles.is_empty() && self.strays.is_empty() {
            return;
        }
        let mut blocked = Subtrees::default();
        self.obstacles.drain(..).for_each(|obstacle| blocked.insert(&obstacle.name));
        self.updates.retain(|update| !blocked.hold(&update.name));
        self.strays.clear();
        self.errors.push(Conflict::DeletesHeld.into());
    }

    /// Takes out of the plan what its doubt is about, so that the rest can go ahead.
    pub(super) fn hold_what_is_doubted(&mut self) {
        let Some(doubt) = self.doubt.take() else { return };
        self.errors.retain(|error| !matches!(error.downcast_ref(), Some(Conflict::Doubtful(_))));
        let errors = self.errors.len();
        self.hold_deletes();
        self.errors.truncate(errors);
        let dated_back = self.updates.extract_if(.., |update| is_dated_back(update));
        let databases = BTreeSet::from_iter(dated_back.filter_map(|it| Some(it.database?.name.clone())));
        self.updates.retain(|it| it.database.as_ref().is_none_or(|whole| !databases.contains(&whole.name)));
        self.errors.push(Conflict::HeldInDoubt(doubt).into());
    }

    fn add_abandoned_drafts(&mut self, drafts: Vec<(String, LocalPath)>) {
        let copies = self.updates.iter().filter(|update| matches!(update.action, Action::Copy(_)));
        let resumed: BTreeSet<_> = copies.map(|update| draft_name(&update.name)).collect();
        let abandoned = drafts.into_iter().filter(|(name, _)| !resumed.contains(name));
        self.abandoned_drafts = abandoned.map(|(_, path)| path).collect();
    }

    async fn add_updates(
        &mut self,
        judge: &Judge<'_>,
        sources: BTreeMap<String, Entry>,
        mut old: BTreeMap<String, Entry>,
    ) {
        let judged = async |(mut old, name, mut source): (Option<Entry>, String, Entry)| {
            let action =
                judge.update(&name, &mut source, old.as_mut()).await.with_context(|| printable(&name))?;
            let attributes = judge.attributes_to_send(&name, &source, &action);
            Ok(Update { old, action, attributes, ..Update::copy_of(name, source) })
        };
        let pairs = sources.into_iter().map(|(name, source)| (old.remove(&name), name, source));
        let mut updates = stream::iter(pairs).map(judged).buffered(AT_ONCE);
        while let Some(update) = updates.next().await {
            match update {
                Ok(update) => self.updates.push(update),
                Err(error) => self.errors.push(error),
            }
        }
    }
}

impl Update {
    pub fn copy_of(name: String, source: Entry) -> Self {
        Self {
            name,
            attributes: source.attributes(),
            source,
            old: None,
            action: Action::Copy(None),
            logs: Vec::new(),
            database: None,
            place: Place::Free,
        }
    }

    /// It is the same for the parts of a database.
    pub fn rank(&self) -> (Place, Option<&str>) {
        (self.place, self.database.as_ref().map(|database| &*database.name))
    }

    pub fn is_copy(&self) -> bool {
        matches!(self.action, Action::Copy(_))
    }

    pub fn is_change(&self) -> bool {
        !matches!(self.action, Action::Keep(_))
    }

    pub fn is_only_a_folders_time(&self) -> bool {
        let has_same_mode = |old: &Entry| old.attributes().mode == self.attributes.mode;
        self.source.is_folder() && self.old.as_ref().is_some_and(has_same_mode)
    }
}

/// The files that may have changed since the last sync. Each that the record knows comes with its entry.
fn changed_files(source: &Listing, record: &Record) -> Vec<(String, Option<Box<Entry>>)> {
    let files = source.entries.iter().filter(|(_, entry)| entry.attributes().kind == Kind::File);
    Vec::from_iter(files.filter_map(|(name, entry)| match record.get(name) {
        None => Some((name.clone(), None)),
        Some(last) if entry.looks_like(&last.source) => None,
        Some(_) => Some((name.clone(), Some(Box::new(entry.clone())))),
    }))
}

/// Leaves out the top folder's attributes where they must not be copied. An existing top keeps its permissions,
/// since it may be the user's home, and a project's top has none.
fn leave_top_alone(to: &Side, source: &mut Listing, destination: &mut Listing) {
    let is_project = to.remote().is_some_and(|folder| folder.address.path.is_empty());
    let tops = source.entries.get("").zip(destination.entries.get(""));
    if is_project || tops.is_some_and(|(wanted, found)| wanted.attributes().mode_differs(found.attributes()))
    {
        source.entries.remove("");
        destination.entries.remove("");
    }
}

/// ⚠ Whether this error casts doubt on all that the source lacks. A file that cannot be copied may be one of those
/// under a new name, and so may one whose save Keel has lost.
fn forbids_deletes(error: &anyhow::Error) -> bool {
    match error.downcast_ref::<Unstorable>() {
        Some(unstorable) => unstorable.may_hold_bytes,
        None => matches!(error.downcast_ref(), None | Some(Conflict::Dropped)),
    }
}

fn on_neither_side(judge: &Judge, scope: &Scope, source: &Listing, destination: &Listing) -> Vec<String> {
    // A name that the disk spells in another way is needed until the two sides agree under the new one.
    let needed = judge.respelt.iter().filter(|(name, _)| judge.record.get(name).is_none());
    let needed = BTreeSet::from_iter(needed.map(|(_, spelling)| spelling));
    let is_listed = |name: &String| {
        source.entries.contains_key(name) || destination.entries.contains_key(name) || needed.contains(name)
    };
    judge
        .record
        .names_in(scope)
        .filter(|name| !is_listed(name) && !judge.options.excludes.cover(name))
        .cloned()
        .collect()
}

/// The name, without a slash, that the source needs for a folder where `stray` is a file, or for a file
/// where `stray` is a folder or is in one.
fn obstructed_name<'a>(stray: &'a str, source: &Listing) -> Option<&'a str> {
    let mut places = folders_above(stray).chain([stray]).map(|name| name.trim_end_matches('/'));
    let is_source_file = |name: &&str| source.entries.get(*name).is_some_and(|entry| !entry.is_folder());
    places.find(is_source_file).or_else(|| source.entries.contains_key(&format!("{stray}/")).then_some(stray))
}

fn draft_name(name: &str) -> String {
    let (folder, part) = split(name);
    format!("{folder}{}", Draft::hidden_name(part.as_ref()))
}
