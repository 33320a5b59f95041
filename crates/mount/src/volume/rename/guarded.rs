//! A rename as one request, with no lease and no read between sites. Keel checks that no lock is in its way.

use std::pin::pin;
use std::time::Duration;

use keel::exact::{Guard, Renaming};
use keel::{Kind, VersionNumber};
use rustix::io::Errno;

use super::Rename;
use crate::journal::Token;
use crate::order::{Coming, Progress};
use crate::remote::Request;
use crate::volume::attempt::Outcome;
use crate::volume::moves::Moved;
use crate::volume::{State, Volume};
use crate::{Error, Result};

/// How often a rename that has applied looks whether its file's save has been answered too.
const RECHECK: Duration = Duration::from_millis(2);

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
            Err(Error::Conflict | Error::Leased(_) | Error::Posix(Errno::XDEV)) => None,
            moved => Some(self.conclude_rename(rename, is_folder, stamp, moved)),
        }
    }

    /// As [`Self::save_closed_files`]. If the file that was closed last is the one to move, its move leaves right behind its
    /// save (rule X6), and this returns the rename's result.
    pub(super) async fn save_and_rename_at_once(&self, rename: &Rename<'_>) -> Result<Option<Result<()>>> {
        let mut saving = pin!(self.save_closed_files(rename));
        let sent = tokio::select! {
            biased;
            saved = &mut saving => return saved.map(|()| None),
            sent = self.last_save_sent(rename) => sent,
        };
        if let Some((request, coming)) = sent
            && let Some(result) = self.move_behind(rename, request, coming).await
        {
            return Ok(Some(result));
        }
        saving.await.map(|()| None)
    }

    /// `None` if the ring cannot check them.
    fn guards_for(&self, rename: &Rename<'_>, is_folder: bool) -> Option<Vec<Guard>> {
        let Rename { old_path, new_path, .. } = rename.clone();
        let mut guards = Vec::new();
        if is_folder {
            guards = vec![
                Guard::Unleased(old_path),
                Guard::Unleased(new_path.clone()),
                Guard::NothingBelow(new_path),
            ];
        }
        Some(guards).filter(|guards| self.remote.can_guard(&rename.old_path, guards))
    }

    /// The latest version at a file's new name. It is a conflict unless the file may replace that with no copy.
    async fn version_to_replace(&self, rename: &Rename<'_>) -> Result<VersionNumber> {
        let (may_go, _) = self.shown_target(rename);
        match self.remote.latest(&rename.new_path).await? {
            (latest, true) if !rename.may_replace || may_go != Some(latest) => Err(Error::Conflict),
            (latest, _) => Ok(latest),
        }
    }

    async fn move_file_provided(&self, rename: &Rename<'_>, guards: &[Guard]) -> Result<Moved> {
        let file = rename.of(rename.old_path.clone(), self.version_to_move(rename)?)?;
        let files = vec![Renaming { replaces: Some(self.version_to_replace(rename).await?), ..file }];
        self.remote.moved_together(&files)?;
        self.move_provided(files, Some(guards)).await
    }

    async fn move_folder_provided(&self, rename: &Rename<'_>, guards: &[Guard]) -> Result<Moved> {
        // A file that was saved before the call must not stay behind.
        self.freshness.reach(self.fresh_need()?).await?;
        let (marker, false) = self.room_for_folder(rename).await? else { return Err(Error::Conflict) };
        self.move_in_parts(self.plan_move(rename, marker).await?, Some(guards)).await
    }

    /// Waits until the save of the file's last close has left.
    async fn last_save_sent(&self, rename: &Rename<'_>) -> Option<(Request, Coming)> {
        let mut progress = {
            let state = self.state.lock();
            let token =
                state.tree.node(rename.inode).ok().filter(|node| node.attributes.kind == Kind::File)?.token?;
            let place = state.pending.get(token)?.closes.last_number()?;
            state.pending.order.place(place)?.progress.subscribe()
        };
        match &*progress.wait_for(|progress| !matches!(progress, Progress::Unsent)).await.ok()? {
            Progress::Sent { request, coming, .. } => Some((request.clone(), (*coming)?)),
            _ => None,
        }
    }

    /// `None` if nothing has moved.
    async fn move_behind(&self, rename: &Rename<'_>, save: Request, coming: Coming) -> Option<Result<()>> {
        let Rename { old_path, new_path, .. } = rename;
        let guards = self.guards_for(rename, false)?;
        // After a kill, only the old name's history would show that the save has applied.
        if self.usage().forgets_soon || !self.remote.can_follow(old_path, new_path) {
            return None;
        }
        let (token, _frozen) = {
            let mut state = self.state.lock();
            let token = state.only_awaited_change(rename, coming)?;
            (token, self.freeze(&mut state, vec![old_path.clone(), new_path.clone()]))
        };
        let stamp = self.freshness.for_update();
        let file = Renaming {
            from: old_path.clone(),
            version: coming.number,
            content: coming.content,
            kind: Kind::File,
            to: new_path.clone(),
            replaces: Some(self.version_to_replace(rename).await.ok()?),
        };
        let moved = match self.remote.rename_provided(&[file], &guards, Some(save)).await {
            Ok(numbers) => {
                let saved = self.conclude_applied_save(token, coming).await;
                saved.map(|()| Moved::from([(old_path.clone(), (coming.number, numbers[0]))]))
            }
            Err(unknown @ Error::Unavailable(_)) => Err(unknown),
            Err(_) => return None,
        };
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
    /// The file's change, if all that its rename must wait for has applied once this save of it has.
    fn only_awaited_change(&self, rename: &Rename, coming: Coming) -> Option<Token> {
        let pending = &self.pending;
        let token = self.tree.node(rename.inode).ok().filter(|node| node.is_named())?.token?;
        let entry = pending.get(token)?;
        let is_on_its_way =
            entry.sending.is_some() && entry.failures == 0 && entry.change.revision == coming.revision;
        let is_last = pending.order.within(entry.closes.last_number()?..).count() == 1;
        let is_in_the_way = |path: &str| {
            let mut changes = pending.saves().at(path).chain(pending.removals().at(path));
            changes.any(|other| other != token) || !self.changes_below(&format!("{path}/")).is_empty()
        };
        let waits_for_more = is_in_the_way(&rename.old_path)
            || is_in_the_way(&rename.new_path)
            || pending.saves().below("").any(|(path, _)| path.ends_with('/'));
        Some(token).filter(|_| is_on_its_way && is_last && !waits_for_more)
    }
}
