//! Decides what a sync may do with one name. These are all the rules that protect work at the destination.

use anyhow::Result;
use keel_proof::ProjectId;
use keel_proof::content::Content;

use super::record::Agreed;
use crate::commands::user::folder::{Attributes, Conflict, Entry, Kind, State, Timestamp};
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
    /// The project of a side that is in Keel. If the other side is local, the record names that project's content.
    pub project: ProjectId,
    pub force: bool,
    /// Whether a name that has gone from the destination was deleted on purpose. In Keel a delete is a
    /// version that someone saved. A local file that is missing holds no work, and is fetched again.
    pub respects_deletes: bool,
    /// On the first sync of two folders, the time of the source's oldest file. A stray file is surely no
    /// newer than the source only if it is older than that.
    pub first_sync_source_time: Option<Timestamp>,
}

impl Judge<'_> {
    /// Decides on a name that the source has. `last` is what the record says. An error is a [`Conflict`], or a
    /// failure to compare.
    pub async fn update(&self, source: &Entry, old: Option<&Entry>, last: Option<Agreed>) -> Result<Action> {
        let Some(old) = old else {
            self.protect(last.is_some() && self.respects_deletes, Conflict::Deleted)?;
            return Ok(Action::Copy);
        };
        let shared = match last {
            Some(last) if source.looks_like(&last.source) && old.looks_like(&last.destination) => {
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
            (Some(content), _) => return Ok(Action::SetAttributes(content)),
            _ if self.force => {}
            (None, Some(last)) => self.protect(
                !old.still_holds(&last.destination, self.user_ctx, self.project).await?,
                Conflict::Changed,
            )?,
            (None, None) => self.protect(latest_time(old) > earliest_time(source), Conflict::Newer)?,
        }
        Ok(Action::Copy)
    }

    /// Whether a name that only the destination has may be deleted. After the first sync, whatever no sync has
    /// copied counts as new work.
    pub async fn check_delete(&self, stray: &Entry, last: Option<Agreed>) -> Result<()> {
        match last {
            _ if self.force => Ok(()),
            Some(Agreed { destination, .. }) => {
                let is_unchanged = stray.still_holds(&destination, self.user_ctx, self.project).await?
                    && !has_other_mode(stray, &destination);
                self.protect(!is_unchanged, Conflict::Changed)
            }
            // A folder's time is ignored. It only reflects changes among its names, and each name is judged
            // separately.
            None if stray.is_folder() => self.protect(self.first_sync_source_time.is_none(), Conflict::Added),
            None => self.protect(latest_time(stray) > self.first_sync_source_time, Conflict::Added),
        }
    }

    fn protect(&self, holds_work: bool, why: Conflict) -> Result<()> {
        if holds_work && !self.force { Err(why.into()) } else { Ok(()) }
    }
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

/// How new a destination entry is. A version in Keel has two times, its file's and its save's, and the later
/// counts.
fn latest_time(entry: &Entry) -> Option<Timestamp> {
    times(entry).max()
}

/// How new a source entry is. The earlier of its times counts, so a false label gains a writer nothing.
pub fn earliest_time(entry: &Entry) -> Option<Timestamp> {
    times(entry).min()
}

fn times(entry: &Entry) -> impl Iterator<Item = Timestamp> {
    entry.attributes().modified.into_iter().chain(entry.stored().map(|file| file.time.into()))
}
