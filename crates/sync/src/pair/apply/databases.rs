//! Carries out the copies of one [database](crate::database) and its logs, and the deletes of its old logs.

use anyhow::{Context, Result};
use keel_client::{Kind, printable};
use keel_proof::Metadata;

use super::{Applier, Note};
use crate::database::{LocalPart, Part, Reading, save_together, write_together};
use crate::pair::judge::Action;
use crate::pair::plan::{Removal, Update, Whole};
use crate::pair::record::{Agreed, fetch_of};
use crate::pass::Changes;
use crate::turns::Turn;
use crate::upload::Ready;
use crate::{Copied, Done, LocalChange, Remote, Report};

impl Applier<'_> {
    /// Takes out the old logs of the databases of which nothing is copied. ⚠ To remove a journal commits, so each database
    /// must still be as the destination has it.
    pub(super) async fn take_logs_that_go_alone(
        &self,
        updates: &mut [Update],
        report: &mut Report,
    ) -> Vec<Removal> {
        let mut old_logs = Vec::new();
        for update in updates.iter_mut().filter(|update| !update.is_copy()) {
            let Some(database) = update.database.take() else { continue };
            let logs = std::mem::take(&mut update.logs);
            match self.require_one_state(database.reading()).await {
                Ok(_) => old_logs.extend(logs),
                Err(error) => report.errors.push(error.context(printable(&database.name))),
            }
        }
        old_logs
    }

    /// Reads each of these parts of one database.
    pub(super) async fn read_database(
        &self,
        top: &Remote,
        database: &Whole,
        copies: &[Update],
        touched: &[&'static str],
    ) -> Result<Vec<Ready>> {
        let mut reading = database.reading().map(|it| it.despite_touches(touched));
        let mut parts = Vec::new();
        for copy in copies {
            let (source, spared) = self.source_of(copy)?;
            let ready =
                Ready::of_part(self.user(), &source, &top.join(&copy.name), &Metadata::new(), spared).await?;
            if let Some((reading, listed)) = reading.as_mut().zip(copy.source.local()) {
                reading.add(listed, &ready);
            }
            parts.push(ready);
        }
        let endings = self.require_one_state(reading).await?;
        if !self.pair.may_only_add {
            let others = database.conditions_besides(copies, &endings);
            parts[0].guard(
                self.user(),
                others.map(|(name, condition)| (top.join(&name).address.path, condition)),
            );
        }
        Ok(parts)
    }

    async fn require_one_state(&self, reading: Option<Reading>) -> Result<Vec<&'static str>> {
        match reading {
            Some(reading) => reading.require_one_state(self.user()).await,
            None => Ok(Vec::new()),
        }
    }

    /// `copies` are in the order of their names.
    pub(super) async fn copy_database(
        &self,
        database: &Whole,
        copies: &[Update],
        read: &[Ready],
        turn: &Turn,
    ) -> Result<Changes<Note>> {
        let old_logs = &copies[0].logs;
        let (copied, deleted) = match self.pair.destination.remote() {
            Some(top) => {
                let saved = self.save_database(top, database, copies, old_logs, read, turn).await;
                saved.with_context(|| top.join(&database.name).address.to_string())?
            }
            None => self.write_database(database, copies, old_logs, turn).await?,
        };
        let deleted = deleted.into_iter().zip(old_logs);
        let mut changes = Vec::from_iter(deleted.map(|(done, log)| (done, Some((log.name.clone(), None)))));
        for (copy, Copied { done, source, destination }) in copies.iter().zip(copied) {
            changes.push((done, Some((copy.name.clone(), Some(Agreed { source, destination })))));
        }
        Ok(changes)
    }

    async fn save_database(
        &self,
        top: &Remote,
        database: &Whole,
        copies: &[Update],
        old_logs: &[Removal],
        read: &[Ready],
        turn: &Turn,
    ) -> Result<(Vec<Copied>, Vec<Done>)> {
        let mut parts = Vec::new();
        for (copy, ready) in copies.iter().zip(read) {
            let to = top.join(&copy.name);
            parts.push(Part { to, condition: self.condition(copy.old.as_ref()), save: Some(ready.clone()) });
        }
        for log in old_logs {
            parts.push(Part {
                to: top.join(&log.name),
                condition: self.condition(Some(&log.entry)),
                save: None,
            });
        }
        let names = copies.iter().map(|it| &*it.name).chain(old_logs.iter().map(|it| &*it.name));
        let note = |request| self.note_all_sent(names.clone(), request);
        let to = top.join(&database.name);
        let saved = save_together(self.user(), &to, &parts, turn, note).await?;
        let (mut copied, mut deleted) = (Vec::new(), Vec::new());
        for (part, saved) in parts.into_iter().zip(saved) {
            match part.save {
                Some(ready) => copied.push(ready.copied(Some(saved))),
                None => deleted.push(Done::Deleted(part.to.address, saved)),
            }
        }
        Ok((copied, deleted))
    }

    async fn write_database(
        &self,
        database: &Whole,
        copies: &[Update],
        old_logs: &[Removal],
        turn: &Turn,
    ) -> Result<(Vec<Copied>, Vec<Done>)> {
        let mut parts = Vec::new();
        if copies[0].name != database.name {
            let expect = self.expect(&database.name, database.old.as_ref(), None).await?;
            parts.push(LocalPart { path: self.local_path(&database.name, Kind::File)?, expect, file: None });
        }
        for Update { name, source, old, action, .. } in copies {
            let file = source.stored().context("there is nothing to copy")?;
            let path = self.local_path(name, Kind::File).with_context(|| file.address.to_string())?;
            self.note_sent(name, fetch_of(file.request)).await?;
            let left = if let Action::Copy(left) = action { *left } else { None };
            let expect = self.expect(name, old.as_ref(), left).await?;
            parts.push(LocalPart { path, expect, file: Some(file.clone()) });
        }
        let mut deleted = Vec::new();
        for Removal { name, entry, left } in old_logs {
            let path = self.local_path(name, Kind::File)?;
            deleted.push(Done::Local(LocalChange::Deleted, path.clone(), Kind::File));
            parts.push(LocalPart { path, expect: self.expect(name, Some(entry), *left).await?, file: None });
        }
        let first = parts.remove(0);
        Ok((write_together(self.user(), first, parts, turn).await?, deleted))
    }
}
