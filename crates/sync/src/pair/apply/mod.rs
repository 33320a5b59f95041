//! Carries out a sync's plan. Unless the sync is forced, each change is on condition that the destination
//! is still as it was listed, and each is noted in the record once it is done.

mod additions;
mod databases;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::io;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Attributes, Class, Error, Kind, User, WHOLE, printable};
use keel_proof::content::Content;
use keel_proof::{Condition, Metadata, Op, RequestId};

use super::judge::Action;
use super::plan::{AT_ONCE, Plan, Removal, Update};
use super::record::{Agreed, fetch_of};
use super::{Pair, Report, Step};
use crate::download::download_in_turn;
use crate::growing::Changed;
use crate::listing::folders_above;
use crate::local::Fate;
use crate::order::Place;
use crate::pass::{Changes, Job, Pass, Replaces, Worker};
use crate::scope::Subtrees;
use crate::stored::is_in_history;
use crate::turns::{Line, Need, Turn, Waits, has_gone, holds_back};
use crate::upload::Ready;
use crate::{
    Conflict, Copied, Done, Entry, Expect, LinkRule, LocalChange, LocalPath, Remote, Source, Stored,
};
use crate::{Outdated, UntrustedLink, keel_cause, on_disk, run_jobs};

pub struct Applier<'a> {
    pub pair: &'a Pair<'a>,
    pub user: User,
    pub on_job: &'a dyn Fn(),
    pub links: LinkRule,
    pub line: RefCell<Line>,
    /// It is held while the notes of requests are synced.
    pub syncing: tokio::sync::Mutex<()>,
    /// See [`Plan::is_unconditional`].
    pub is_unconditional: bool,
    /// ⚠ What has taken a new local name may be a file that is about to be deleted, under another spelling.
    pub has_name_taken: Cell<bool>,
    /// See [`Pair::names_in_doubt`].
    pub in_doubt: BTreeSet<String>,
}

/// What the record is to have for a name.
type Note = Option<(String, Option<Agreed>)>;

impl Worker for Applier<'_> {
    type Task = Vec<Update>;
    type Note = Note;

    async fn read(&self, parts: &Vec<Update>) -> Result<Vec<Ready>> {
        let Some(top) = self.pair.destination.remote() else { return Ok(Vec::new()) };
        if let Some(database) = &parts[0].database {
            let mut read = Box::pin(self.read_database(top, database, parts, &[])).await;
            if self.may_be_only_touched(&read) {
                let touched = self.pair.edits.touched_parts(&database.name).await?;
                if !touched.is_empty() {
                    let again = Box::pin(self.read_database(top, database, parts, &touched)).await;
                    read = self.unless_written(again, &database.name, &touched).await;
                }
            }
            if self.may_be_only_touched(&read) && self.pair.edits.was_only_touched(&database.name).await? {
                read = Err(Outdated.into());
            }
            return read.with_context(|| top.join(&database.name).address.to_string());
        }
        let to = top.join(&parts[0].name);
        let read = Box::pin(self.ready(&parts[0], &to)).await;
        let ready = read.with_context(|| to.address.to_string())?;
        // Whoever may only add leaves her old logs there, empty.
        Ok(vec![if self.pair.may_only_add { ready } else { ready.guarded_against_logs(self.user()) }])
    }

    async fn work(&self, parts: &Vec<Update>, read: &[Ready], turn: &Turn) -> Result<Changes<Note>> {
        let changes = match &parts[0].database {
            Some(database) if self.pair.may_only_add => {
                Box::pin(self.add_database(database, parts, read, turn)).await
            }
            Some(database) => Box::pin(self.copy_database(database, parts, read, turn)).await,
            None => self.update(&parts[0], read, turn).await.map(|change| vec![change]),
        };
        let is_new_here = self.is_download() && parts.iter().any(|part| part.old.is_none());
        if is_new_here
            && changes.as_ref().is_err_and(|error| is_conflict(error) && !error.is::<UntrustedLink>())
        {
            self.has_name_taken.set(true);
        }
        changes
    }

    async fn note_request(&self, tasks: &[&Vec<Update>], request: RequestId) -> Result<(), Error> {
        let updates = tasks.iter().copied().flatten();
        let logs = updates.clone().flat_map(|update| &update.logs).map(|log| &*log.name);
        self.note_all_sent(updates.map(|update| &*update.name).chain(logs), request).await
    }
}

impl Pair<'_> {
    /// The ring refuses a clash with what the plan has not seen. What it has seen in the way is deleted last.
    pub(super) fn user_for(&self, plan: &Plan) -> User {
        let user = self.session.user.clone();
        let Some(top) = self.destination.remote() else { return user };
        let names = plan.updates.iter().map(|it| &it.name).chain(plan.obstacles.iter().map(|it| &it.name));
        user.keeping_pairs(names.map(|name| top.join(name).address.path))
    }
}

impl Applier<'_> {
    pub async fn run(&self, plan: Plan, report: &mut Report) {
        let Plan { mut obstacles, mut updates, mut strays, .. } = plan;
        let old_logs = self.take_logs_that_go_alone(&mut updates, report).await;
        self.remove(old_logs, report).await;
        // Keel can hold a file and a folder of one name, so there nothing has to go first.
        if !self.is_download() {
            strays.append(&mut obstacles);
        }
        let mut obstructed = Subtrees::default();
        obstacles.iter().for_each(|obstacle| obstructed.insert(&obstacle.name));
        let (folders, updates) = self.split_local_folders(updates, [&obstacles, &strays]);
        let is_free = |update: &Update| !obstructed.hold(&update.name);
        let (mut folders, mut late_folders): (Vec<_>, Vec<_>) = folders.into_iter().partition(is_free);
        let (updates, mut links) = self.split_off_others_links(updates);
        let (updates, mut late_updates): (Vec<_>, Vec<_>) = updates.into_iter().partition(is_free);
        let (updates, following) = split_off_following(updates, late_updates.iter());
        let mut may_delete = self.copy(&mut folders, updates, report).await;

        // Delete only if every copy worked. A file that failed to arrive may be one of these files under a new
        // name.
        if let Err(error) = self.try_fetching(&late_updates).await {
            if holds_back(&error) {
                self.line.borrow_mut().stop();
            }
            report.errors.push(error);
            may_delete = false;
        }
        if may_delete {
            let errors = report.errors.len();
            obstructed = self.remove(obstacles, report).await;
            may_delete = report.errors[errors..].iter().all(is_conflict);
            late_folders.retain(|folder| !obstructed.hold(&folder.name));
            late_updates.retain(|update| !obstructed.hold(&update.name));
            may_delete &= self.copy(&mut late_folders, late_updates, report).await;
            folders.append(&mut late_folders);
        }
        may_delete &= self.copy(&mut Vec::new(), following, report).await;
        links.retain(|link| !obstructed.hold(&link.name));
        may_delete &= self.copy(&mut Vec::new(), links, report).await;
        if may_delete {
            self.remove(strays, report).await;
        } else if !strays.is_empty() {
            report.errors.push(Conflict::DeletesHeld.into());
        }
        report.is_held |= self.line.borrow().is_stopped();
        let waited = report.errors.extract_if(.., |error| error.is::<Waits>()).count();
        if waited > 0 || self.pair.is_watched && self.line.borrow().is_stopped() {
            report.errors.push(Waits.into());
        }
        report.errors.extend(folders.iter().rev().filter_map(|folder| self.finish_folder(folder).err()));
        report.errors.extend(self.pair.end_doubts(&self.in_doubt, &report.errors).err());
    }

    /// ⚠ Other authors' links come after the user's own, whatever their places, as their rule needs.
    fn split_off_others_links(&self, updates: Vec<Update>) -> (Vec<Update>, Vec<Update>) {
        let is_link = |update: &Update| self.is_download() && update.source.attributes().kind == Kind::Link;
        let is_anothers =
            |update: &Update| update.source.stored().is_some_and(|it| it.is_anothers_link(self.user()));
        let has_own = updates.iter().any(|update| is_link(update) && !is_anothers(update));
        updates.into_iter().partition(|update| !(has_own && is_link(update) && is_anothers(update)))
    }

    /// Returns whether everything arrived, or was left alone for a reason that puts no other name at risk.
    async fn copy(&self, folders: &mut Vec<Update>, mut updates: Vec<Update>, report: &mut Report) -> bool {
        let errors = report.errors.len();
        self.prepare_folders(folders, report);
        let mut is_complete = report.errors.len() == errors;
        updates.sort_by(|one, other| one.rank().cmp(&other.rank()));
        let mut sets: Vec<Vec<Update>> = Vec::new();
        for update in updates {
            match sets.last_mut().filter(|last| update.database.is_some() && last[0].rank() == update.rank())
            {
                Some(parts) => parts.push(update),
                None => sets.push(vec![update]),
            }
        }
        let jobs = Vec::from_iter(sets.into_iter().map(|parts| self.job_of(parts)));
        let pass = Pass {
            user: self.user(),
            worker: self,
            line: &self.line,
            on_job: self.on_job,
            on_steps: &*self.pair.on_steps,
        };
        let given_up = pass
            .run(&jobs, |result| match result {
                Ok(changes) => changes.into_iter().for_each(|(done, note)| self.take(done, note, report)),
                Err(error) => {
                    is_complete &= error.is::<UntrustedLink>() || is_conflict(&error);
                    report.copied.undone += 1;
                    report.errors.push(error);
                }
            })
            .await;
        report.copied.undone += given_up;
        self.report_folders(folders, report);
        is_complete && !self.has_name_taken.get() && given_up == 0 && !self.line.borrow().is_stopped()
    }

    fn job_of(&self, parts: Vec<Update>) -> Job<Vec<Update>> {
        let first = &parts[0];
        let need = match first.is_copy() && first.attributes.kind == Kind::File {
            true if self.pair.options.keep_going => Need::None,
            true if self.pair.is_watched => Need::UnlessChanged,
            true => Need::Always,
            false => Need::None,
        };
        let replaces = if first.source.is_folder() && self.is_unconditional {
            Replaces::AnyMarker
        } else if self.pair.may_only_add
            || parts.iter().any(|part| part.old.as_ref().is_some_and(|old| old.size() > 0))
        {
            Replaces::Bytes
        } else {
            Replaces::NoBytes
        };
        Job {
            place: first.place,
            size: first.source.size(),
            to: self.pair.destination.remote().map(|top| top.join(&first.name)),
            replaces,
            is_one_request: first.database.is_none(),
            need,
            task: parts,
        }
    }

    fn take(&self, done: Done, note: Note, report: &mut Report) {
        note.into_iter().for_each(|(name, agreed)| self.note(&name, agreed));
        let is_delete = matches!(done, Done::Deleted(..) | Done::Local(LocalChange::Deleted, ..));
        let step = if is_delete { &mut report.deleted } else { &mut report.copied };
        step.done.push(done);
    }

    fn count(&self, result: Result<Done>, step: &mut Step, errors: &mut Vec<anyhow::Error>) {
        (self.on_job)();
        step.undone += usize::from(result.is_err());
        step.done.extend(result.map_err(|error| errors.push(error)));
    }

    /// Reads the files that cannot be written until something local has made way, and discards their bytes. So that
    /// is not removed for a file that Keel cannot deliver.
    async fn try_fetching(&self, updates: &[Update]) -> Result<()> {
        let fetch = async |file: &Stored| {
            let fetched = self.user().download(&file.key, file.content, WHOLE, tokio::io::sink()).await;
            fetched.with_context(|| file.address.to_string())
        };
        let files = stream::iter(updates.iter().filter_map(|update| update.source.stored()));
        files.map(fetch).buffer_unordered(AT_ONCE).try_collect().await
    }

    /// Splits the updates into the local folders that change or contain a change, and the copies.
    fn split_local_folders(
        &self,
        updates: Vec<Update>,
        removals: [&[Removal]; 2],
    ) -> (Vec<Update>, Vec<Update>) {
        let changed = updates.iter().filter(|update| update.is_change()).map(|update| &update.name);
        let changed = changed.chain(removals.into_iter().flatten().map(|removal| &removal.name));
        let touched: BTreeSet<String> =
            changed.flat_map(|name| folders_above(name).chain([name.as_str(), ""])).map(Into::into).collect();
        let (mut folders, mut copies): (Vec<_>, Vec<_>) = updates
            .into_iter()
            .partition(|it| self.is_download() && it.source.is_folder() && it.place == Place::Free);
        folders.retain(|folder| touched.contains(&folder.name));
        copies.retain(|copy| copy.is_change() && !matches!(copy.source, Entry::Implied));
        (folders, copies)
    }

    /// Creates local folders. Any that cannot be created is reported, and removed from the list.
    fn prepare_folders(&self, folders: &mut Vec<Update>, report: &mut Report) {
        folders.retain(|Update { name, source, .. }| {
            let prepared =
                self.local_path(name, Kind::Folder).and_then(|path| path.prepare_folder(source.attributes()));
            let failed = || format!("cannot create the folder {}", printable(name));
            prepared.with_context(failed).map_err(|error| report.errors.push(error)).is_ok()
        });
    }

    fn report_folders(&self, folders: &[Update], report: &mut Report) {
        for folder in folders.iter().filter(|folder| folder.is_change() && !folder.is_only_a_folders_time()) {
            let change = if folder.old.is_some() { LocalChange::Updated } else { LocalChange::Made };
            let path = self.local_path(&folder.name, Kind::Folder);
            report.copied.done.extend(path.map(|path| Done::Local(change, path, Kind::Folder)));
        }
    }

    fn finish_folder(&self, Update { name, source, .. }: &Update) -> Result<()> {
        let path = self.local_path(name, Kind::Folder)?;
        let folder =
            path.finish_folder(source.attributes()).with_context(|| format!("cannot change {path}"))?;
        let empty = Content::of_chunk(&[]);
        self.note(name, Some(Agreed { source: source.state(empty), destination: folder.state(empty) }));
        Ok(())
    }

    async fn update(&self, update: &Update, read: &[Ready], turn: &Turn) -> Result<(Done, Note)> {
        let Copied { done, source, destination } = match self.pair.destination.remote() {
            Some(top) => {
                let to = top.join(&update.name);
                Box::pin(self.update_in_keel(update, &to, &read[0], turn))
                    .await
                    .with_context(|| to.address.to_string())?
            }
            None if update.source.is_folder() => return Ok((self.make_folder(update, turn).await?, None)),
            None => self.update_local(update, turn).await?,
        };
        Ok((done, Some((update.name.clone(), Some(Agreed { source, destination })))))
    }

    async fn make_folder(&self, folder: &Update, turn: &Turn) -> Result<Done> {
        let failed = || format!("cannot create the folder {}", printable(&folder.name));
        let path = self.local_path(&folder.name, Kind::Folder).with_context(failed)?;
        turn.come().await?;
        path.prepare_folder(folder.source.attributes()).with_context(failed)?;
        self.finish_folder(folder)?;
        Ok(Done::Local(LocalChange::Made, path, Kind::Folder))
    }

    async fn update_in_keel(
        &self,
        update: &Update,
        to: &Remote,
        ready: &Ready,
        turn: &Turn,
    ) -> Result<Copied> {
        if self.pair.may_only_add {
            return Box::pin(self.add(update, to, ready, turn)).await;
        }
        let condition = self.condition(update.old.as_ref());
        let note = |request| self.note_sent(&update.name, request);
        let saved = ready.save(self.user(), condition, turn, note).await?;
        Ok(match update.action {
            Action::SetAttributes(content) => {
                Copied { source: update.source.state(content), ..ready.copied(saved) }
            }
            _ => ready.copied(saved),
        })
    }

    async fn ready(&self, update: &Update, to: &Remote) -> Result<Ready> {
        let (source, spared) = self.source_of(update)?;
        let labels = Metadata::new();
        let mut ready = Ready::of(self.user(), &source, to, &labels, spared).await;
        if self.may_be_only_touched(&ready) && source.is_part_of_database() {
            let touched = self.pair.edits.touched_parts(&update.name).await?;
            if !touched.is_empty() {
                let again =
                    Box::pin(Ready::despite_touches(self.user(), &source, to, &labels, spared, &touched))
                        .await;
                ready = self.unless_written(again, &update.name, &touched).await;
            }
        }
        match &source {
            Source::Growing(listed) if self.may_be_only_touched(&ready) => {
                let Some(file) = self.pair.edits.unwritten(&update.name, listed).await? else { return ready };
                let source = Source::Growing(file);
                Box::pin(Ready::of(self.user(), &source, to, &Metadata::new(), spared)).await
            }
            _ => ready,
        }
    }

    /// For a database that has been read despite the new times of its `touched` parts. ⚠ The notices are read after the bytes.
    async fn unless_written<T>(&self, read: Result<T>, name: &str, touched: &[&'static str]) -> Result<T> {
        let read = read?;
        let still = self.pair.edits.touched_parts(name).await?;
        anyhow::ensure!(touched.iter().all(|ending| still.contains(ending)), Changed);
        Ok(read)
    }

    fn may_be_only_touched<T>(&self, read: &Result<T>) -> bool {
        self.pair.is_watched && read.as_ref().is_err_and(|error| error.is::<Changed>() && !has_gone(error))
    }

    /// What to read, and the attributes that take the place of its own.
    fn source_of(&self, update: &Update) -> Result<(Source, Attributes)> {
        let source = match (&update.action, &update.old, &update.source) {
            (Action::SetAttributes(_), Some(Entry::Keel(old)), new) => {
                Source::Keel(old.clone().made_like(new))
            }
            (.., Entry::Local(entry)) if self.pair.is_watched => Source::Growing(entry.clone()),
            (.., entry) => Source::of_entry(entry.clone()).context("there is nothing to copy")?,
        };
        Ok((source, attributes_besides(update.attributes, update.source.attributes())))
    }

    async fn update_local(
        &self,
        Update { name, source, old, action, .. }: &Update,
        turn: &Turn,
    ) -> Result<Copied> {
        let file = source.stored().context("there is nothing to copy")?;
        let attributes = file.attributes();
        let path = self.local_path(name, attributes.kind).with_context(|| file.address.to_string())?;
        self.note_sent(name, fetch_of(file.request)).await?;
        // ⚠ A file's other names must not change with it.
        let action = match (action, old) {
            (Action::SetAttributes(content), Some(Entry::Local(old))) if old.has_other_names => {
                &Action::Copy(Some(*content))
            }
            (action, _) => action,
        };
        let (Action::SetAttributes(content), Some(Entry::Local(old))) = (action, old) else {
            if let Some(Entry::Local(old)) = old.clone().filter(|_| self.pair.is_watched) {
                // Without the old bytes, the download only takes longer.
                let size = file.content.size;
                _ = on_disk(move || old.begin_draft_of_longer(size, attributes)).await;
            }
            let left = if let Action::Copy(left) = action { *left } else { None };
            let expect = self.expect(name, old.as_ref(), left);
            return download_in_turn(self.user(), file, path, expect, &self.links, turn).await;
        };
        // Even a forced sync checks the stamp here, since the record will state what bytes the file has, and we did
        // not write them.
        let expect = Expect::Unchanged(old.stamp, Fate::InKeel);
        turn.come().await?;
        if attributes.kind == Kind::Link {
            // The link is there already, so it needs no trust.
            let (expect, links) = (async { Ok(expect) }, LinkRule::new(true));
            return Box::pin(download_in_turn(self.user(), file, path, expect, &links, turn)).await;
        }
        let (done, shown) = (Done::Local(LocalChange::Updated, path.clone(), Kind::File), path.to_string());
        let mut updated = on_disk(move || path.set_attributes(attributes, expect)).await.context(shown)?;
        updated.is_settled &= old.is_settled;
        Ok(Copied { done, source: source.state(*content), destination: updated.state(*content) })
    }

    /// Removes these entries, files before the local folders that hold them. Returns the names that are still
    /// there.
    async fn remove(&self, removals: Vec<Removal>, report: &mut Report) -> Subtrees {
        let mut staying: BTreeSet<_> = removals.iter().map(|removal| removal.name.clone()).collect();
        let (mut folders, mut others) = (Vec::new(), Vec::new());
        for removal in removals {
            match removal.entry {
                Entry::Local(folder) if folder.attributes.kind == Kind::Folder => {
                    folders.push((removal.name, folder))
                }
                _ => others.push(removal),
            }
        }
        // If a read-only folder cannot be made writable, the removals in it fail and say why.
        folders.iter().for_each(|(_, folder)| _ = folder.path.prepare_folder(folder.attributes));
        let mut removed = |(name, done): (String, Done)| {
            staying.remove(&name);
            done
        };
        let job = async |removal: Removal| Ok((removal.name.clone(), self.remove_file(removal).await?));
        let jobs = others.into_iter().map(|removal| (0, job(removal)));
        let given_up = run_jobs(jobs, |result| {
            self.count(result.map(&mut removed), &mut report.deleted, &mut report.errors)
        })
        .await;
        report.deleted.undone += given_up;
        for (name, folder) in folders.into_iter().rev() {
            match folder.path.remove_folder().with_context(|| format!("cannot delete {}", folder.path)) {
                Ok(true) => {
                    let done = Done::Local(LocalChange::Deleted, folder.path, Kind::Folder);
                    self.note(&name, None);
                    report.deleted.done.push(removed((name, done)));
                }
                Ok(false) => _ = folder.path.finish_folder(folder.attributes),
                Err(error) => report.errors.push(error),
            }
        }
        let mut blocked = Subtrees::default();
        staying.iter().for_each(|name| blocked.insert(name));
        blocked
    }

    async fn remove_file(&self, removal: Removal) -> Result<Done> {
        let name = removal.name.clone();
        self.delete(removal).await.inspect(|_| self.note(&name, None))
    }

    async fn delete(&self, Removal { name, entry, left }: Removal) -> Result<Done> {
        match &entry {
            Entry::Keel(file) => {
                let delete = Op::Delete { condition: self.condition(Some(&entry)) };
                let update = self.user().prepare(file.key.clone(), delete)?;
                self.note_sent(&name, update.request_key().id).await?;
                let outcome = self.user().submit(&update).await;
                if outcome.as_ref().is_ok_and(|it| matches!(it.value, keel_proof::Outcome::Absent(_))) {
                    return Ok(Done::Absent(file.address.clone()));
                }
                let deleted = outcome.map_err(keel::Error::from).and_then(keel::Saved::of);
                Ok(Done::Deleted(file.address.clone(), deleted.with_context(|| file.address.to_string())?))
            }
            Entry::Local(local) => {
                let (path, shown) = (local.path.clone(), || local.path.to_string());
                let expect = self.expect(&name, Some(&entry), left).await.with_context(shown)?;
                on_disk(move || path.remove(expect)).await.with_context(shown)?;
                Ok(Done::Local(LocalChange::Deleted, local.path.clone(), Kind::File))
            }
            Entry::Implied => unreachable!("a folder without a marker is never removed"),
        }
    }

    fn condition(&self, old: Option<&Entry>) -> Condition {
        match old.and_then(Entry::stored) {
            _ if self.is_unconditional => Condition::Always,
            Some(old) => Condition::Version(old.number),
            None => Condition::Absent,
        }
    }

    /// What must be at a local name, and what becomes of it. `left` is its content, if that is known.
    async fn expect(&self, name: &str, old: Option<&Entry>, left: Option<Content>) -> Result<Expect> {
        let (options, stamp) = (&self.pair.options, old.and_then(Entry::stamp));
        let fate = match self.pair.source.remote().zip(left) {
            _ if options.discard => Fate::Discard,
            _ if stamp.is_some_and(|stamp| stamp.size == 0) => Fate::InKeel,
            Some((top, content))
                if Box::pin(is_in_history(self.user(), &top.join(name).key(), content)).await? =>
            {
                Fate::InKeel
            }
            _ => Fate::Keep,
        };
        Ok(match (options.force, fate) {
            (true, Fate::Discard) => Expect::Anything,
            (true, Fate::InKeel) => Expect::Forced(stamp),
            (true, Fate::Keep) => Expect::Forced(None),
            (false, _) => stamp.map_or(Expect::Nothing, |stamp| Expect::Unchanged(stamp, fate)),
        })
    }

    fn note(&self, name: &str, agreed: Option<Agreed>) {
        self.pair.record.borrow_mut().note(name, agreed);
    }

    async fn note_sent(&self, name: &str, request: RequestId) -> Result<(), Error> {
        self.note_all_sent([name].into_iter(), request).await
    }

    async fn note_all_sent(
        &self,
        names: impl Iterator<Item = &str>,
        request: RequestId,
    ) -> Result<(), Error> {
        self.note_durably(names, request).await.map_err(Error::io("cannot write the sync's record"))
    }

    /// One sync serves all the notes that were made during the last.
    async fn note_durably(&self, names: impl Iterator<Item = &str>, request: RequestId) -> io::Result<()> {
        let (record, mut note) = (&self.pair.record, 0);
        for name in names {
            note = record.borrow_mut().sent.note(name, request)?;
        }
        let _syncing = self.syncing.lock().await;
        let Some(unsynced) = record.borrow_mut().sent.begin_sync(note) else { return Ok(()) };
        let synced = tokio::task::spawn_blocking(move || unsynced.sync()).await?;
        record.borrow_mut().sent.end_sync(synced)
    }

    fn local_path(&self, name: &str, kind: Kind) -> Result<LocalPath> {
        self.pair.top.as_ref().expect("the destination is local").below(name, kind)
    }

    fn is_download(&self) -> bool {
        self.pair.destination.remote().is_none()
    }

    fn user(&self) -> &User {
        &self.user
    }
}

/// Splits off the updates whose place is behind that of one which comes `late`.
fn split_off_following<'a>(
    updates: Vec<Update>,
    late: impl Iterator<Item = &'a Update>,
) -> (Vec<Update>, Vec<Update>) {
    let first = late.map(|update| update.place).filter(|place| *place != Place::Free).min();
    updates.into_iter().partition(|update| first.is_none_or(|first| update.place < first))
}

/// Those of the `wanted` attributes that the source does not have itself.
fn attributes_besides(wanted: Attributes, own: Attributes) -> Attributes {
    Attributes {
        kind: wanted.kind,
        mode: wanted.mode.filter(|_| wanted.mode != own.mode),
        modified: wanted.modified.filter(|_| wanted.modified != own.modified),
    }
}

pub fn is_conflict(error: &anyhow::Error) -> bool {
    error.is::<Conflict>() || keel_cause(error).map(Error::class) == Some(Class::Conflict)
}
