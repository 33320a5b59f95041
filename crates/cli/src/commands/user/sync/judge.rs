//! Decides what a sync may do with one name. These are all the rules that protect work at the destination.
//!
//! ⚠ A sync replaces or deletes a file only if a sync has seen those very bytes on both sides, and the source has
//! not gone back to an older state. Anything else is a conflict. A time can be a reason to leave a file alone, and
//! is never a reason to destroy one.

use std::collections::BTreeMap;

use anyhow::Result;
use keel_proof::Key;
use keel_proof::content::Content;

use super::record::{Agreed, Record};
use crate::commands::user::folder::{
    Attributes, Conflict, Entry, Kind, Listing, LocalEntry, State, Timestamp, folders_above,
};
use crate::commands::user::user_ctx::UserCtx;

/// The permission bits that a running or killed download may have added to a folder.
const OWNER_ALL: u32 = 0o700;

pub enum Action {
    /// The two sides agree.
    Keep(Box<Agreed>),
    /// Both sides have these bytes, but the destination lacks the source's permissions or time.
    SetAttributes(Content),
    Copy,
}

pub struct Judge<'a> {
    pub user_ctx: &'a UserCtx,
    pub record: &'a Record,
    /// The folder of a side that is in Keel. If the other side is local, the record names that project's content.
    pub in_keel: Key,
    pub force: bool,
    /// Whether a name that has gone from the destination was deleted on purpose. In Keel a delete is a
    /// version that someone saved. A local file that is missing holds no work, and is fetched again.
    pub respects_deletes: bool,
    /// The folders of a local source, by name.
    pub source_folders: BTreeMap<String, LocalEntry>,
}

impl Judge<'_> {
    /// Decides on a name that the source has. `last` is what the record says. An error is a [`Conflict`], or a
    /// failure to compare.
    pub async fn update(
        &self,
        name: &str,
        source: &Entry,
        old: Option<&Entry>,
        last: Option<Agreed>,
    ) -> Result<Action> {
        let Some(old) = old else {
            self.protect(last.is_some() && self.respects_deletes, Conflict::Deleted)?;
            return Ok(Action::Copy);
        };
        let shared = match last {
            Some(last)
                if source.looks_like(&last.source)
                    && old.looks_like(&last.destination)
                    && self.is_still_kept(source, &last.source).await?
                    && self.is_still_kept(old, &last.destination).await? =>
            {
                Some(if source.stored().is_some() { last.source.content } else { last.destination.content })
            }
            _ => source.shared_content(old, self.user_ctx).await?,
        };
        if let Some(agreed) = shared.and_then(|content| agreement(source, old, content, last)) {
            return Ok(Action::Keep(agreed.into()));
        }
        let undoes_chmod = last.is_some_and(|last| has_other_mode(old, &last.destination));
        self.protect(undoes_chmod && source.attributes().mode_differs(old.attributes()), Conflict::Changed)?;
        match (shared, last) {
            (Some(_), None) if !self.force && has_newer_mode(old, source) => {
                return Err(Conflict::Unseen.into());
            }
            (Some(content), _) => return Ok(Action::SetAttributes(content)),
            _ if self.force => {}
            (None, Some(last)) => {
                self.protect(self.has_gone_back(name, source, &last).await?, Conflict::Older)?;
                self.protect(!self.is_as_left(name, old, &last).await?, Conflict::Changed)?;
            }
            (None, None) => return Err(Conflict::Unseen.into()),
        }
        Ok(Action::Copy)
    }

    /// Whether a name that only the destination has may be deleted.
    pub async fn check_delete(&self, name: &str, stray: &Entry) -> Result<()> {
        match self.record.get(name) {
            _ if self.force => Ok(()),
            Some(last) => {
                self.protect(!self.was_deleted_from_its_folder(name, &last), Conflict::OtherFolder)?;
                self.protect(self.record.is_doubted(name), Conflict::OtherFolder)?;
                let is_unchanged =
                    self.is_as_left(name, stray, &last).await? && !has_other_mode(stray, &last.destination);
                self.protect(!is_unchanged, Conflict::Changed)
            }
            None => Err(Conflict::Added.into()),
        }
    }

    /// The names whose times show that the source has gone back. The next edit or new file there wipes out that
    /// sign, and does not bring the newer work back. If any file has gone back, so may all that the source lacks.
    pub fn dated_back(&self, source: &Listing, destination: &Listing) -> Vec<String> {
        let (mut older, mut lacking) = (Vec::new(), Vec::new());
        for name in destination.entries.keys().filter(|_| !self.force) {
            match (self.record.get(name), source.entries.get(name)) {
                (Some(last), Some(entry))
                    if !entry.looks_like(&last.source) && is_dated_back(entry, &last) =>
                {
                    older.push(name.clone())
                }
                (Some(last), None) => lacking.push((name, self.was_deleted_from_its_folder(name, &last))),
                _ => {}
            }
        }
        let is_sound = older.is_empty();
        lacking.retain(|(_, was_deleted)| !(is_sound && *was_deleted));
        older.into_iter().chain(lacking.into_iter().map(|(name, _)| name.clone())).collect()
    }

    /// A later version of a private file may name the recorded content, and have the servers keep other bytes.
    async fn is_still_kept(&self, entry: &Entry, recorded: &State) -> Result<bool> {
        match entry.stored() {
            Some(file) if file.state().changed != recorded.changed => file.is_kept(self.user_ctx).await,
            _ => Ok(true),
        }
    }

    /// Whether the destination has the bytes that the last sync left there.
    async fn is_as_left(&self, name: &str, entry: &Entry, last: &Agreed) -> Result<bool> {
        let key = Key::new(self.in_keel.project, format!("{}{name}", self.in_keel.path));
        entry.still_holds(&last.destination, self.user_ctx, &key).await
    }

    /// Whether the source has bytes that an earlier sync replaced, or a time before the last sync's.
    async fn has_gone_back(&self, name: &str, source: &Entry, last: &Agreed) -> Result<bool> {
        if source.looks_like(&last.source) {
            return Ok(false);
        }
        if is_dated_back(source, last) || self.record.is_doubted(name) {
            return Ok(true);
        }
        if !self.record.had_size(name, source.size()) {
            return Ok(false);
        }
        let contents = source.contents(self.user_ctx, self.in_keel.project).await?;
        let is_former = contents.iter().any(|content| self.record.had(name, *content));
        Ok(is_former && !contents.contains(&last.source.content))
    }

    /// Whether a name that the source lacks was deleted there. A backup lacks names too. But a delete moves its
    /// folder's time, and leaves that folder in place, while a restored folder is older than the name, or is new.
    fn was_deleted_from_its_folder(&self, name: &str, last: &Agreed) -> bool {
        let above = [""].into_iter().chain(folders_above(name));
        let nearest = above.filter_map(|folder| self.source_folders.get(folder)).last();
        let Some((folder, seen)) = nearest.zip(last.source.changed) else { return true };
        let created = folder.path.to_path().metadata().and_then(|folder| folder.created());
        folder.attributes.modified >= Some(seen)
            && !created.is_ok_and(|created| Timestamp::from(created) > seen)
    }

    fn protect(&self, holds_work: bool, why: Conflict) -> Result<()> {
        if holds_work && !self.force { Err(why.into()) } else { Ok(()) }
    }
}

/// Whether the source has a time before the last sync's.
fn is_dated_back(source: &Entry, last: &Agreed) -> bool {
    // The earliest of these counts, so that a file which was dated in the future can still be edited.
    let times = [last.source.attributes.modified, last.source.changed, last.destination.changed];
    let then = times.into_iter().flatten().min();
    source.attributes().modified.zip(then).is_some_and(|(now, then)| now < then)
}

/// What to record for two entries with the same bytes. `None` if the destination needs the source's attributes.
fn agreement(source: &Entry, old: &Entry, content: Content, last: Option<Agreed>) -> Option<Agreed> {
    let mut now = Agreed { source: source.state(content), destination: old.state(content) };
    let (wanted, found) = (source.attributes(), old.attributes());
    // The last copy may have left a difference, if the destination's file system keeps no permissions.
    if last.is_some_and(|last| (last.source.attributes, last.destination.attributes) == (wanted, found)) {
        return Some(now);
    }
    let is_lacking = wanted.mode.is_some() && found.mode.is_none()
        || wanted.modified.is_some() && found.modified.is_none();
    // An attribute that the source lacks is not recorded as agreed, so a sync in the other direction still copies
    // it.
    now.destination.attributes = Attributes {
        mode: wanted.mode.and(found.mode),
        modified: wanted.modified.and(found.modified),
        ..found
    };
    (!is_lacking && !wanted.mode_differs(found) && !wanted.time_differs(found)).then_some(now)
}

fn has_other_mode(entry: &Entry, earlier: &State) -> bool {
    let ignored = if earlier.attributes.kind == Kind::Folder { OWNER_ALL } else { 0 };
    let modes = entry.attributes().mode.zip(earlier.attributes.mode);
    modes.is_some_and(|(now, then)| now | ignored != then | ignored)
}

/// Whether a file has other permissions than the source, and was changed after it. With no record of a sync, that is
/// all that shows a `chmod` at the destination.
fn has_newer_mode(old: &Entry, source: &Entry) -> bool {
    let [old, source] = [old, source].map(|entry| entry.state(Content::of_chunk(&[])));
    old.attributes.kind == Kind::File
        && old.attributes.mode_differs(source.attributes)
        && old.changed > source.changed
}
