//! Carries out a sync's plan. Unless the sync is forced, each change is on condition that the destination
//! is still as it was listed, and each is noted in the record once it is done.

use std::cell::RefCell;
use std::collections::BTreeSet;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::WHOLE;
use keel_proof::Condition;
use keel_proof::content::Content;

use super::Args;
use super::judge::Action;
use super::plan::{AT_ONCE, Plan, Removal, Subtrees, Update};
use super::record::{Agreed, Record};
use crate::commands::user::address::{Address, Place};
use crate::commands::user::batch::Batch;
use crate::commands::user::cp::{Copied, Source, download, local_line, upload};
use crate::commands::user::folder::{Entry, Expect, Kind, LocalPath, folders_above, on_disk};
use crate::commands::user::rm;
use crate::commands::user::show::{Line, printable};
use crate::commands::user::user_ctx::{Stored, UserCtx};

pub struct Applier<'a> {
    pub user_ctx: &'a UserCtx,
    pub args: &'a Args,
    /// The side that is local, if one is.
    pub top: Option<LocalPath>,
    pub record: &'a RefCell<Record>,
}

impl Applier<'_> {
    pub async fn run(&self, plan: Plan, batch: &mut Batch<'_>) -> Result<()> {
        let Plan { mut obstacles, updates, mut strays, .. } = plan;
        // Keel can hold a file and a folder of one name, so there nothing has to go first.
        if matches!(self.args.destination, Place::Keel(_)) {
            strays.append(&mut obstacles);
        }
        let mut obstructed = Subtrees::default();
        obstacles.iter().for_each(|obstacle| obstructed.insert(&obstacle.name));
        let (folders, updates) = self.split_local_folders(updates, [&obstacles, &strays]);
        let is_free = |update: &Update| !obstructed.hold(&update.name);
        let (mut folders, mut late_folders): (Vec<_>, Vec<_>) = folders.into_iter().partition(is_free);
        let (updates, mut late_updates): (Vec<_>, Vec<_>) = updates.into_iter().partition(is_free);
        self.copy(&mut folders, updates, batch).await?;

        // Delete only if every copy worked. A file that failed to arrive may be one of these files under a new
        // name.
        self.try_fetching(&late_updates, batch).await;
        if !batch.has_failed() {
            let blocked = self.remove(obstacles, batch).await;
            batch.summarize("deleted")?;
            late_folders.retain(|folder| !blocked.hold(&folder.name));
            late_updates.retain(|update| !blocked.hold(&update.name));
            self.copy(&mut late_folders, late_updates, batch).await?;
            folders.append(&mut late_folders);
        }
        if !batch.has_failed() {
            self.remove(strays, batch).await;
            batch.summarize("deleted")?;
        }
        for folder in folders.iter().rev() {
            self.finish_folder(folder).unwrap_or_else(|error| batch.add_error(error));
        }
        Ok(())
    }

    async fn copy(
        &self,
        folders: &mut Vec<Update>,
        updates: Vec<Update>,
        batch: &mut Batch<'_>,
    ) -> Result<()> {
        self.prepare_folders(folders, batch);
        batch
            .run(updates.into_iter().map(|update| (update.source.size(), self.update(update))).collect())
            .await;
        self.report_folders(folders.iter(), batch);
        batch.summarize("copied")
    }

    /// Reads the files that cannot be written until something local has made way, and discards their bytes. So that
    /// is not removed for a file that Keel cannot deliver.
    async fn try_fetching(&self, updates: &[Update], batch: &mut Batch<'_>) {
        let fetch = async |file: &Stored| {
            let fetched =
                self.user_ctx.user.download(&file.key, file.content, WHOLE, tokio::io::sink()).await;
            fetched.with_context(|| file.address.to_string())
        };
        let files = stream::iter(updates.iter().filter_map(|update| update.source.stored()));
        if let Err(error) = files.map(fetch).buffer_unordered(AT_ONCE).try_collect::<Vec<_>>().await {
            batch.add_error(error);
        }
    }

    /// Splits the updates into the local folders that change or contain a change, and the copies.
    fn split_local_folders(
        &self,
        updates: Vec<Update>,
        removals: [&[Removal]; 2],
    ) -> (Vec<Update>, Vec<Update>) {
        let is_change = |update: &Update| !matches!(update.action, Action::Keep(_));
        let is_local = matches!(self.args.destination, Place::Local(_));
        let changed = updates.iter().filter(|update| is_change(update)).map(|update| &update.name);
        let changed = changed.chain(removals.into_iter().flatten().map(|removal| &removal.name));
        let touched: BTreeSet<String> =
            changed.flat_map(|name| folders_above(name).chain([name.as_str(), ""])).map(Into::into).collect();
        let (mut folders, mut copies): (Vec<_>, Vec<_>) =
            updates.into_iter().partition(|update| is_local && update.source.is_folder());
        folders.retain(|folder| touched.contains(&folder.name));
        copies.retain(|copy| is_change(copy) && !matches!(copy.source, Entry::Implied));
        (folders, copies)
    }

    /// Creates local folders. Any that cannot be created is reported, and removed from the list.
    fn prepare_folders(&self, folders: &mut Vec<Update>, batch: &mut Batch) {
        folders.retain(|Update { name, source, .. }| {
            let prepared =
                self.local_path(name, Kind::Folder).and_then(|path| path.prepare_folder(source.attributes()));
            let failed = || format!("cannot create the folder {}", printable(name));
            prepared.with_context(failed).map_err(|error| batch.add_error(error)).is_ok()
        });
    }

    fn report_folders<'a>(&self, folders: impl Iterator<Item = &'a Update>, batch: &mut Batch) {
        for folder in folders
            .filter(|folder| !matches!(folder.action, Action::Keep(_)) && !folder.is_only_a_folders_time())
        {
            let did = if folder.old.is_some() { "updated" } else { "made" };
            batch.add(
                self.local_path(&folder.name, Kind::Folder).map(|path| local_line(did, &path, Kind::Folder)),
            );
        }
    }

    fn finish_folder(&self, Update { name, source, .. }: &Update) -> Result<()> {
        let path = self.local_path(name, Kind::Folder)?;
        let folder =
            path.finish_folder(source.attributes()).with_context(|| format!("cannot change {path}"))?;
        let empty = Content::of_chunk(&[]);
        let agreed = Agreed { source: source.state(empty), destination: Entry::Local(folder).state(empty) };
        self.record.borrow_mut().note(name, Some(agreed));
        Ok(())
    }

    async fn update(&self, update: Update) -> Result<Line> {
        let name = update.name.clone();
        let Copied { line, source, destination } = match &self.args.destination {
            Place::Keel(top) => {
                let to = top.join(&name);
                self.update_in_keel(update, &to).await.with_context(|| to.to_string())?
            }
            _ => self.update_local(update).await?,
        };
        self.record.borrow_mut().note(&name, Some(Agreed { source, destination }));
        Ok(line)
    }

    async fn update_in_keel(
        &self,
        Update { source, old, action, .. }: Update,
        to: &Address,
    ) -> Result<Copied> {
        let condition = self.condition(old.as_ref());
        if let (Action::SetAttributes(content), Some(Entry::Keel(old))) = (action, old) {
            // The old version's content is saved again, so a large file's bytes need not move.
            let mut metadata = old.metadata.clone();
            metadata.extend(source.attributes().to_labels());
            let saved =
                upload(self.user_ctx, &Source::Keel(Stored { metadata, ..old }), to, condition).await?;
            return Ok(Copied { source: source.state(content), ..saved });
        }
        upload(self.user_ctx, &Source::of_entry(source).context("there is nothing to copy")?, to, condition)
            .await
    }

    async fn update_local(&self, Update { name, source, old, action }: Update) -> Result<Copied> {
        let file = source.stored().context("there is nothing to copy")?;
        let (attributes, expect) = (file.attributes(), self.expect(old.as_ref()));
        let path = self.local_path(&name, attributes.kind).with_context(|| file.address.to_string())?;
        let (Action::SetAttributes(content), Kind::File) = (action, attributes.kind) else {
            return download(self.user_ctx, file, path, expect).await;
        };
        // Even a forced sync checks the stamp here, since the record will state what bytes the file has, and we did
        // not write them.
        let expect = expect_as_listed(old.as_ref());
        let (line, shown) = (local_line("updated", &path, Kind::File), path.to_string());
        let updated = on_disk(move || path.set_attributes(attributes, expect)).await.context(shown)?;
        Ok(Copied { line, source: source.state(content), destination: updated.state(content) })
    }

    /// Removes these entries, files before the local folders that hold them. Returns the names that are still
    /// there.
    async fn remove(&self, removals: Vec<Removal>, batch: &mut Batch<'_>) -> Subtrees {
        let mut left: BTreeSet<_> = removals.iter().map(|removal| removal.name.clone()).collect();
        let (mut folders, mut others) = (Vec::new(), Vec::new());
        for Removal { name, entry } in removals {
            match entry {
                Entry::Local(folder) if folder.attributes.kind == Kind::Folder => {
                    folders.push((name, folder))
                }
                entry => others.push(Removal { name, entry }),
            }
        }
        // If a read-only folder cannot be made writable, the removals in it fail and say why.
        folders.iter().for_each(|(_, folder)| _ = folder.path.prepare_folder(folder.attributes));
        let removed = RefCell::new(|name: &str| {
            left.remove(name);
            self.record.borrow_mut().note(name, None);
        });
        let remove = async |Removal { name, entry }| {
            self.remove_file(entry).await.inspect(|_| removed.borrow_mut()(&name))
        };
        batch.run(others.into_iter().map(|removal| (0, remove(removal))).collect()).await;
        for (name, folder) in folders.into_iter().rev() {
            match folder.path.remove_folder().with_context(|| format!("cannot delete {}", folder.path)) {
                Ok(true) => {
                    removed.borrow_mut()(&name);
                    batch.add(Ok(local_line("deleted", &folder.path, Kind::Folder)));
                }
                Ok(false) => _ = folder.path.finish_folder(folder.attributes),
                Err(error) => batch.add_error(error),
            }
        }
        let mut blocked = Subtrees::default();
        left.iter().for_each(|name| blocked.insert(name));
        blocked
    }

    async fn remove_file(&self, entry: Entry) -> Result<Line> {
        let (condition, expect) = (self.condition(Some(&entry)), self.expect(Some(&entry)));
        match entry {
            Entry::Keel(file) => rm::delete(self.user_ctx, &file.address, condition).await,
            Entry::Local(local) => {
                let (line, shown) = (local_line("deleted", &local.path, Kind::File), local.path.to_string());
                on_disk(move || local.path.remove(expect)).await.context(shown).map(|()| line)
            }
            Entry::Implied => unreachable!("a folder without a marker is never removed"),
        }
    }

    fn condition(&self, old: Option<&Entry>) -> Condition {
        match old.and_then(Entry::stored) {
            _ if self.args.force => Condition::Always,
            Some(old) => Condition::Version(old.number),
            None => Condition::Absent,
        }
    }

    fn expect(&self, old: Option<&Entry>) -> Expect {
        if self.args.force { Expect::Anything } else { expect_as_listed(old) }
    }

    fn local_path(&self, name: &str, kind: Kind) -> Result<LocalPath> {
        self.top.as_ref().expect("the destination is local").below(name, kind)
    }
}

fn expect_as_listed(old: Option<&Entry>) -> Expect {
    if let Some(Entry::Local(old)) = old { Expect::Unchanged(old.stamp) } else { Expect::Nothing }
}
