//! A rename as one request, with no lease and no read between sites. Keel checks that no lock is in its way.

use std::pin::pin;
use std::time::Duration;

use keel::exact::{Guard, Renaming};
use keel::{Kind, VersionNumber};
use rustix::io::Errno;

use super::Rename;
use crate::journal::Token;
use crate::order::{Coming, Progress};
use crate::remote::{Request, Stored};
use crate::volume::attempt::Outcome;
use crate::volume::moves::Moved;
use crate::volume::{State, Volume};
use crate::{Error, Result};

/// How often a rename that has applied looks whether its file's save has been answered too.
const RECHECK: Duration = Duration::from_millis(2);

/// The version that a move names.
#[derive(Clone, Copy)]
enum Source {
    Saved(Stored),
    Coming(Token, Coming),
}

impl Volume {
    /// Both names must be frozen. `None` if nothing has moved, and the rename must look.
    pub(super) async fn rename_by_guards(&self, rename: &Rename<'_>, is_folder: bool) -> Option<Result<()>> {
        let guards = self.guards_for(rename, is_folder)?;
        let stamp = self.freshness.for_update();
        let moved = if is_folder {
            self.move_folder_provided(rename, &guards).await
        } else {
            self.move_file_provided(rename, &guards).await
        };
        match moved {
            Err(Error::Conflict | Error::Leased(_) | Error::Lapsed | Error::Posix(Errno::XDEV)) => None,
            moved => Some(self.conclude_rename(rename, is_folder, stamp, moved)),
        }
    }

    /// As [`Self::save_closed_files`]. A file's move may leave right behind the last of those saves (rule X6), and this then
    /// returns the rename's result.
    pub(super) async fn save_and_rename_at_once(&self, rename: &Rename<'_>) -> Result<Option<Result<()>>> {
        let Some(last) = self.line_up_for(rename) else {
            return self.save_closed_files(rename).await.map(|()| None);
        };
        let mut saving = pin!(self.save_closed_files(rename));
        let lead = tokio::select! {
            biased;
            saved = &mut saving => return saved.map(|()| None),
            lead = self.turn(last + 1, &rename.new_path, None) => lead,
        };
        if let Some(request) = lead.request
            && let Some(result) = self.move_behind(rename, request, last).await
        {
            return Ok(Some(result));
        }
        saving.await.map(|()| None)
    }

    /// Gives each folder that has been made or changed a place, so that all which a file's move must follow is in one line.
    /// Returns the last number of that line, if the move can follow it.
    fn line_up_for(&self, Rename { old_path, new_path, .. }: &Rename<'_>) -> Option<u64> {
        let mut state = self.state.lock();
        let folders = state.pending.changed_folders();
        let is_in_its_ring = |path: &str| self.remote.can_follow(path, new_path);
        // After a kill, only the old name's history would show that its save has applied.
        if old_path.ends_with('/') || self.usage().forgets_soon || !is_in_its_ring(old_path) {
            return None;
        }
        // A locked file needs the lease of its new name first.
        if state.leased().any(|(_, name)| name == old_path) {
            return None;
        }
        // ⚠ A rename that is under way must not come to wait for a folder that it has frozen.
        let may_be_placed = state.frozen.is_empty() && folders.iter().all(|(path, _)| is_in_its_ring(path));
        if !folders.is_empty() && !may_be_placed {
            return None;
        }
        for (_, token) in folders {
            state.pending.note_close(token, self.remote.now());
        }
        Some(state.pending.order.last())
    }

    /// `None` if the ring cannot check them.
    fn guards_for(&self, rename: &Rename<'_>, is_folder: bool) -> Option<Vec<Guard>> {
        let Rename { old_path, new_path, .. } = rename.clone();
        let mut guards = Vec::from_iter(rename.locks(&self.state.lock()).into_iter().map(Guard::Leased));
        if is_folder {
            guards = vec![
                Guard::Unleased(old_path),
                Guard::Unleased(new_path.clone()),
                Guard::NothingBelow(new_path),
            ];
        }
        Some(guards).filter(|guards| self.remote.can_guard(&rename.old_path, guards))
    }

    /// The latest version at a file's new name, and these guards with any that the name needs. It is a conflict unless the
    /// file may replace that version with no copy.
    async fn version_to_replace(
        &self,
        rename: &Rename<'_>,
        guards: &[Guard],
    ) -> Result<(VersionNumber, Vec<Guard>)> {
        let may_go = self.shown_target(rename).0.map(|it| it.number);
        match self.remote.latest(&rename.new_path).await? {
            (latest, true) if !rename.may_replace || may_go != Some(latest) => Err(Error::Conflict),
            (latest, true) => Ok((latest, guards.into())),
            (latest, false) => Ok((latest, self.guard_free_name(rename, guards).ok_or(Error::Conflict)?)),
        }
    }

    /// Adds to these guards the one for a new name that Keel does not have. Another mount may have made it under a
    /// [claim](crate::volume::claims). `None` if the ring cannot check them.
    pub(super) fn guard_free_name(&self, rename: &Rename<'_>, guards: &[Guard]) -> Option<Vec<Guard>> {
        let guards = [guards, &[Guard::Unleased(rename.new_path.clone())]].concat();
        self.remote.can_guard(&rename.old_path, &guards).then_some(guards)
    }

    async fn move_file_provided(&self, rename: &Rename<'_>, guards: &[Guard]) -> Result<Moved> {
        let file = rename.of(rename.old_path.clone(), self.version_to_move(rename)?)?;
        let (replaces, guards) = self.version_to_replace(rename, guards).await?;
        let files = vec![Renaming { replaces: Some(replaces), ..file }];
        self.remote.moved_together(&files)?;
        self.move_provided(files, Some(&guards)).await
    }

    async fn move_folder_provided(&self, rename: &Rename<'_>, guards: &[Guard]) -> Result<Moved> {
        // A file that was saved before the call must not stay behind.
        self.freshness.reach(self.fresh_need()?).await?;
        let (marker, false) = self.room_for_folder(rename).await? else { return Err(Error::Conflict) };
        self.move_in_parts(self.plan_move(rename, marker).await?, Some(guards)).await
    }

    /// `earlier` is the request of the last place up to the number `last`. `None` if nothing has moved.
    async fn move_behind(&self, rename: &Rename<'_>, earlier: Request, last: u64) -> Option<Result<()>> {
        let Rename { old_path, new_path, .. } = rename;
        let guards = self.guards_for(rename, false)?;
        let (source, _frozen) = {
            let mut state = self.state.lock();
            let source = state.source_behind(rename, last)?;
            (source, self.freeze(&mut state, vec![old_path.clone(), new_path.clone()]))
        };
        let stamp = self.freshness.for_update();
        let (version, content) = match source {
            Source::Saved(stored) => (stored.number, stored.content),
            Source::Coming(_, coming) => (coming.number, coming.content),
        };
        let (replaces, guards) = self.version_to_replace(rename, &guards).await.ok()?;
        let file = Renaming {
            from: old_path.clone(),
            version,
            content,
            kind: Kind::File,
            to: new_path.clone(),
            replaces: Some(replaces),
        };
        let numbers = match self.remote.rename_provided(&[file], &guards, Some(earlier)).await {
            Ok(numbers) => numbers,
            Err(unknown @ Error::Unavailable(_)) => {
                return Some(self.conclude_rename(rename, false, stamp, Err(unknown)));
            }
            Err(_) => return None,
        };
        let saved = match source {
            Source::Saved(_) => Ok(()),
            Source::Coming(token, coming) => self.conclude_applied_save(token, coming).await,
        };
        let moved = saved.map(|()| Moved::from([(old_path.clone(), (version, numbers[0]))]));
        Some(self.conclude_rename(rename, false, stamp, moved))
    }

    /// The save's own answer may be later than the move's, or lost.
    async fn conclude_applied_save(
        &self,
        token: Token,
        Coming { revision, number, content }: Coming,
    ) -> Result<()> {
        loop {
            {
                let mut state = self.state.lock();
                match state.pending.get(token) {
                    Some(entry) if entry.sending.is_some() => {}
                    Some(entry) if entry.change.replaces != Some(number) => {
                        return self.conclude(
                            &mut state,
                            token,
                            Outcome::Saved { revision, number, content },
                            None,
                        );
                    }
                    _ => return Ok(()),
                }
            }
            tokio::time::sleep(RECHECK).await;
        }
    }
}

impl State {
    /// The version to move, if all that the rename must wait for has applied once the places up to `last` have.
    fn source_behind(&self, rename: &Rename, last: u64) -> Option<Source> {
        let pending = &self.pending;
        let node = self.tree.node(rename.inode).ok()?;
        let is_in_the_way = |path: &str| {
            let mut changes = pending.saves().at(path).chain(pending.removals().at(path));
            changes.any(|other| Some(other) != node.token)
                || !self.changes_below(&format!("{path}/")).is_empty()
        };
        let is_a_file = node.is_named() && node.attributes.kind == Kind::File;
        if !is_a_file || is_in_the_way(&rename.old_path) || is_in_the_way(&rename.new_path) {
            return None;
        }
        let Some(token) = node.token else { return node.stored.map(Source::Saved) };
        let entry = pending.get(token).filter(|entry| entry.sending.is_some() && entry.failures == 0)?;
        let place = pending.order.place(entry.closes.last_number().filter(|number| *number <= last)?)?;
        match *place.progress.borrow() {
            Progress::Sent { coming: Some(coming), .. } if coming.revision == entry.change.revision => {
                Some(Source::Coming(token, coming))
            }
            _ => None,
        }
    }
}
