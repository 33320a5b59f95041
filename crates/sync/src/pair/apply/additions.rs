//! Carries out the copies of someone who [may only add](crate::pair::adding).

use anyhow::{Context, Result};
use keel::Saved;
use keel_client::Error;
use keel_proof::Condition;

use super::{Applier, Note};
use crate::database::{Part, save_together};
use crate::pair::adding::Addition;
use crate::pair::plan::{Update, Whole};
use crate::pair::record::Agreed;
use crate::pass::Changes;
use crate::turns::Turn;
use crate::upload::Ready;
use crate::{Copied, Remote, keel_cause};

impl Applier<'_> {
    pub(super) async fn add(
        &self,
        update: &Update,
        to: &Remote,
        ready: &Ready,
        turn: &Turn,
    ) -> Result<Copied> {
        let addition = Addition { name: &update.name, to, ready, is_part: false, renews: false };
        let Some(condition) = self.pair.condition_to_add(addition, &self.in_doubt).await? else {
            return self.added(&update.name, to, ready, None);
        };
        let note = |request| self.note_sent(&update.name, request);
        let mut saved = ready.save(self.user(), condition, turn, note).await;
        // An owner has taken the file away, as one does with an inbox.
        if let Some(Error::Conflict { live: false, .. }) = saved.as_ref().err().and_then(keel_cause) {
            saved = ready.save(self.user(), Condition::Absent, turn, note).await;
        }
        self.added(&update.name, to, ready, saved?)
    }

    /// She cannot delete an old log, so she empties it.
    pub(super) async fn add_database(
        &self,
        database: &Whole,
        copies: &[Update],
        read: &[Ready],
        turn: &Turn,
    ) -> Result<Changes<Note>> {
        let top = self.pair.destination.remote().context("the destination is not in Keel")?;
        let added = self.add_parts(top, database, copies, read, turn).await;
        let added = added.with_context(|| top.join(&database.name).address.to_string())?;
        Ok(Vec::from_iter(added.into_iter().map(|(name, Copied { done, source, destination })| {
            (done, Some((name.to_owned(), Some(Agreed { source, destination }))))
        })))
    }

    async fn add_parts<'a>(
        &self,
        top: &Remote,
        database: &Whole,
        copies: &'a [Update],
        read: &[Ready],
        turn: &Turn,
    ) -> Result<Vec<(&'a str, Copied)>> {
        let mut files = Vec::from_iter(copies.iter().map(|copy| &*copy.name).zip(read.iter().cloned()));
        for log in &copies[0].logs {
            files.push((&*log.name, Ready::empty(self.user(), &top.join(&log.name)).await?));
        }
        let mut added = Vec::new();
        let mut names = Vec::new();
        let mut parts = Vec::new();
        for (at, (name, ready)) in files.into_iter().enumerate() {
            let to = top.join(name);
            // An empty log is saved again with its database, so that she may replace it for as long.
            let renews = at >= copies.len() && !parts.is_empty();
            let addition = Addition { name, to: &to, ready: &ready, is_part: true, renews };
            match self.pair.condition_to_add(addition, &self.in_doubt).await? {
                Some(condition) => {
                    names.push(name);
                    parts.push(Part { to, condition, save: Some(ready) });
                }
                None => added.push((name, self.added(name, &to, &ready, None)?)),
            }
        }
        if parts.is_empty() {
            return Ok(added);
        }
        let note = |request| self.note_all_sent(names.iter().copied(), request);
        let to = top.join(&database.name);
        let saved = save_together(self.user(), &to, &parts, turn, note).await?;
        for ((name, part), saved) in names.into_iter().zip(parts).zip(saved) {
            let Some(ready) = part.save else { continue };
            added.push((name, self.added(name, &part.to, &ready, Some(saved))?));
        }
        Ok(added)
    }

    /// Without a save, the recorded version stands.
    fn added(&self, name: &str, to: &Remote, ready: &Ready, saved: Option<Saved>) -> Result<Copied> {
        let mut copied = ready.copied(saved);
        if copied.destination.version.is_none() {
            let last = self.pair.record.borrow().get(name);
            copied.destination.version = last.and_then(|last| last.destination.version);
            copied.destination.stored_in = self.user().client().era_at(&to.key())?;
        }
        Ok(copied)
    }
}
