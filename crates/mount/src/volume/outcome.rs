//! What follows from the end of an attempt: the change is done, goes on, or meets a conflict.

use std::time::Duration;

use keel::{Attributes, Kind, VersionNumber};

use super::attempt::Outcome;
use super::names::{NAME_BYTES, PATH_BYTES};
use super::{State, Volume};
use crate::freshness::Stamp;
use crate::journal::{Change, Event, Notice, Token};
use crate::pending::Entry;
use crate::remote::Stored;
use crate::tree::{Node, Standing, folder_of, name_of};
use crate::{Error, Result};

/// The waits after failed attempts double from the first of these to the second.
const RETRY: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(5));
/// The wait after a refusal, which only a person can end.
const RETRY_REFUSED: Duration = Duration::from_secs(30);

impl Volume {
    pub(super) fn conclude(
        &self,
        state: &mut State,
        token: Token,
        outcome: Outcome,
        stamp: Option<Stamp>,
    ) -> Result<()> {
        let (entry, now) = (state.pending.entry(token), self.remote.now());
        let (path, inode) = (entry.change.path.clone(), entry.inode);
        match outcome {
            Outcome::Saved { revision, number, content } => {
                let is_done = revision >= entry.change.revision && !entry.change.is_removal;
                let has_new_bytes = entry.change.contents.unchanged().is_none();
                state.pending.record(vec![(token, Event::Saved { revision, number, content })], now)?;
                state.name_again(token, Some(number))?;
                let (mut is_named, mut is_a_copy) = (false, false);
                if let Some(inode) = inode {
                    let node = state.tree.node_mut(inode)?;
                    node.has_new_mode &= !is_done || node.lost_path.is_some();
                    state.bases.follow_save(node, content);
                    let is_own = has_new_bytes || node.stored.is_some_and(|stored| stored.is_own);
                    node.stored = Some(Stored {
                        number,
                        content,
                        attributes: node.attributes,
                        time: node.changed,
                        is_own,
                        is_lost: false,
                    });
                    (is_named, is_a_copy) =
                        (node.is_named(), node.lost_path.as_ref().is_some_and(|lost| *lost != path));
                }
                state.tree.note_update(&path, stamp.filter(|_| is_named));
                let entry = state.pending.entry(token);
                let result = if entry.is_displaced { Err(Error::Conflict) } else { Ok(()) };
                if is_a_copy || result.is_err() {
                    // The copy itself is saved under its name.
                    state.failures.add(folder_of(&path), Some(&path), &Error::Conflict);
                }
                if is_done {
                    return self.end(state, token, &result);
                }
                (entry.failures, entry.is_refused, entry.retry_at) = (0, false, Duration::ZERO);
                entry.answer(&result, |waiter| waiter.revision <= revision);
            }
            Outcome::Removed => {
                // A file may have hidden a folder of its name, and a folder may have got new files.
                state.tree.note_update(&path, None);
                return self.end(state, token, &Ok(()));
            }
            Outcome::Overtaken { theirs: Some(theirs), .. } if state.takes_over(token, theirs) => {
                let replaces = Some(theirs.number);
                // In this order, a kill between the two drops no mode.
                if let Some((inode, mode)) = inode.zip(theirs.attributes.mode)
                    && let node = state.tree.node(inode)?
                    && node.attributes.mode != Some(mode)
                    && !has_own_mode(node)
                {
                    let attributes = Attributes { mode: Some(mode), ..node.attributes };
                    self.alter(state, inode, vec![Event::Described(attributes), Event::KeepsMode])?;
                    let stored = &mut state.tree.node_mut(inode)?.stored;
                    stored.iter_mut().for_each(|stored| stored.attributes.mode = Some(mode));
                }
                state.pending.record(vec![(token, Event::Redirected { path, replaces })], now)?;
                state.pending.entry(token).base = Some(theirs.content);
            }
            Outcome::Overtaken { latest, is_live, theirs } => {
                let is_moot = is_live && state.only_opens_a_lock_file(token, theirs);
                self.resolve(state, token, is_live.then_some(latest), is_moot)?;
                state.tree.note_update(&path, None);
            }
            Outcome::Cancelled => {}
        }
        let is_awaited = state.pending.get(token).is_some_and(|entry| !entry.waiters.is_empty());
        self.schedule(&mut state.pending, token, if is_awaited { Duration::ZERO } else { now });
        Ok(())
    }

    /// Settles a conflict so that nobody's bytes are lost. `theirs` is the version that came first, unless it is a delete.
    fn resolve(
        &self,
        state: &mut State,
        token: Token,
        theirs: Option<VersionNumber>,
        is_moot: bool,
    ) -> Result<()> {
        let (change, now) = (&state.pending.entry(token).change, self.remote.now());
        let (path, is_folder) = (change.path.clone(), change.attributes.kind == Kind::Folder);
        let redirect =
            |path: &str, replaces| vec![(token, Event::Redirected { path: path.into(), replaces })];
        let notice = if change.is_removal {
            if theirs.is_none() || change.replaces.is_none() {
                return self.end(state, token, &Ok(()));
            }
            self.give_up(state, token, &Error::Conflict)?;
            Notice::NotRemoved { path, why: "someone else has saved it since".into() }
        } else if is_folder {
            // Two sites that make one folder both get it. Of two changes to its mode or time, the later counts.
            match change.replaces.and(theirs) {
                Some(theirs) => return state.pending.record(redirect(&path, Some(theirs)), now),
                None if change.replaces.is_some() => self.give_up(state, token, &Error::Conflict)?,
                None => return self.end(state, token, &Ok(())),
            }
            Notice::NotDescribed { path }
        } else if is_moot {
            state.displace(token, &path)?;
            return self.end(state, token, &Ok(()));
        } else if change.replaces.is_some() && change.contents.unchanged().is_some() {
            state.displace(token, &path)?;
            self.give_up(state, token, &Error::Conflict)?;
            Notice::NotDescribed { path }
        } else if theirs.is_none() {
            state.pending.record(redirect(&path, None), now)?;
            state.pending.entry(token).since = Duration::ZERO;
            state.name_again(token, None)?;
            Notice::SavedAgain { path }
        } else {
            let copy = copy_of(&path, &self.settings.top, fastrand::u32(..));
            state.pending.record(redirect(&copy, None), now)?;
            state.displace(token, &copy)?;
            state.failures.add(&path, Some(&copy), &Error::Conflict);
            Notice::BothKept { path, copy }
        };
        (self.settings.tell)(notice);
        Ok(())
    }

    pub(super) fn note_failure(&self, state: &mut State, token: Token, error: Error) {
        let Some(entry) = state.pending.get(token) else { return };
        let (now, why, path) = (self.remote.now(), error.to_string(), entry.change.path.clone());
        let (is_news, is_refused) =
            (entry.change.trouble.as_ref() != Some(&why), !matches!(error, Error::Unavailable(_)));
        // A removal holds nobody's bytes, so it need not wait for a right that may never come.
        let is_moot = entry.change.is_removal && error.errno() == rustix::io::Errno::ACCESS;
        // Removing a file needs no room, even if its folder must then go with it.
        let is_unasked = entry.change.revision == Change::UNASKED && error.is_denial();
        if (is_moot || is_unasked)
            && let was_saved = entry.change.replaces.is_some()
            && if was_saved { self.give_up(state, token, &error) } else { self.end(state, token, &Ok(())) }
                .is_ok()
        {
            state.tree.note_update(&path, None);
            if was_saved {
                (self.settings.tell)(Notice::NotRemoved { path, why });
            }
            return;
        }
        if is_news {
            // Only `keel pending` needs this.
            _ = state.pending.record(vec![(token, Event::Failed(why))], now);
        }
        let urgings = state.pending.order.urgings();
        let entry = state.pending.entry(token);
        let wait =
            if is_refused { RETRY_REFUSED } else { RETRY.1.min(RETRY.0 * (1 << entry.failures.min(16))) };
        entry.failures += 1;
        (entry.is_refused, entry.failed_after, entry.retry_at) = (is_refused, urgings, now + wait);
        // A change that waits for a removal makes no attempt of its own that could fail.
        let has_place = entry.closes.first_number().is_some();
        let is_removal = entry.change.is_removal && !has_place;
        if self.skip_if_allowed(state, token) {
            // Whoever waits for its present state hears of that one's own attempt.
            return;
        }
        let behind = if is_removal { state.pending.behind_removal(&path) } else { Vec::new() };
        let failure = Err(error.clone());
        let mut first_place = u64::MAX;
        for token in behind.into_iter().chain([token]) {
            let entry = state.pending.entry(token);
            entry.answer(&failure, |waiter| is_refused || now >= waiter.patient_until);
            first_place = first_place.min(entry.closes.first_number().unwrap_or(u64::MAX));
        }
        if first_place < u64::MAX {
            state.pending.fail_behind(first_place, &error, now);
        }
        self.schedule(&mut state.pending, token, now + wait);
    }

    /// Ends a change that Keel will never have.
    fn give_up(&self, state: &mut State, token: Token, why: &Error) -> Result<()> {
        state.failures.add(&state.pending.entry(token).change.path, None, why);
        self.end(state, token, &Err(Error::Conflict))
    }

    /// Ends a change, and gives this answer to all who wait for it.
    fn end(&self, state: &mut State, token: Token, answer: &Result<()>) -> Result<()> {
        let entry = state.pending.entry(token);
        let (inode, waiters) = (entry.inode, std::mem::take(&mut entry.waiters));
        let recorded = state.pending.record(vec![(token, Event::Ended)], self.remote.now());
        waiters.into_iter().for_each(|waiter| _ = waiter.answer.send(recorded.clone().and(answer.clone())));
        recorded?;
        if let Some(inode) = inode {
            state.tree.node_mut(inode)?.token = None;
            state.tree.drop_if_unused(inode);
        }
        Ok(())
    }
}

impl State {
    /// Whether a change only makes an empty file to lock, or sets its time, as `9> lock` does before its turn. If another's
    /// save overtakes that, it is as if it had come first.
    fn only_opens_a_lock_file(&self, token: Token, theirs: Option<Stored>) -> bool {
        let Some(Entry { change, inode: Some(inode), .. }) = self.pending.get(token) else { return false };
        let is_alike = |it: Stored| it.content.size == 0 && it.attributes.mode == change.attributes.mode;
        change.contents.size() == 0
            && self.tree.node(*inode).is_ok_and(|node| {
                node.is_for_locking
                    && (!node.has_new_mode
                        || theirs.is_some_and(|it| it.attributes.mode == node.attributes.mode))
                    && node.stored.map_or(change.replaces.is_none(), is_alike)
            })
    }

    /// Whether a change under a lock has been overtaken only by a save that changed no byte, as `touch` makes. It is then
    /// as if that had come first. Without a lock, a version that the mount has not shown is always a conflict.
    fn takes_over(&self, token: Token, theirs: Stored) -> bool {
        let Some(entry @ Entry { change, .. }) = self.pending.get(token) else { return false };
        let node = entry.inode.and_then(|inode| self.tree.node(inode).ok());
        if theirs.content.size == 0 && node.is_some_and(|it| it.was_leased_unsaved && it.stored.is_none()) {
            return true;
        }
        if entry.lease().is_none() {
            return false;
        }
        let is_same = match change.replaces {
            Some(_) => entry.base == Some(theirs.content),
            None => theirs.content.size == 0 && change.contents.size() > 0 && !change.is_removal,
        };
        // Of two new modes, neither is dropped in silence.
        let mode = theirs.attributes.mode;
        let is_one_mode = |node: &Node| match node.stored {
            Some(base) => !has_own_mode(node) || base.attributes.mode == mode,
            None => entry.closes.keeps_mode() && !has_own_mode(node),
        };
        let modes_agree =
            change.is_removal || change.attributes.mode == mode || node.is_some_and(is_one_mode);
        let are_files = change.attributes.kind == Kind::File && theirs.attributes.kind == Kind::File;
        is_same && modes_agree && are_files && !entry.is_displaced && !theirs.is_lost
    }

    /// Gives a change's node its name back, if another's removal had taken it. `saved` is the version that it has just
    /// saved, which a lookup may have found first.
    fn name_again(&mut self, token: Token, saved: Option<VersionNumber>) -> Result<()> {
        let Some(inode) = self.pending.entry(token).inode else { return Ok(()) };
        let node = self.tree.node(inode)?;
        if !matches!(node.standing, Standing::Superseded) || node.folder.is_some() {
            return Ok(());
        }
        let path = node.path.clone();
        let Ok(parent) = self.tree.make_way(&path) else { return Ok(()) };
        let other = self.tree.child(parent, name_of(&path))?.map(|it| self.tree.node(it)).transpose()?;
        let gives_way = |other: &Node| {
            other.folder.is_none() && other.token.is_none() && other.stored.map(|it| it.number) <= saved
        };
        if other.is_none_or(gives_way) && !self.pending.removals().has(&path) {
            self.tree.node_mut(inode)?.standing = Standing::Named;
            self.tree.attach(parent, inode)?;
            self.touch(parent)?;
        }
        Ok(())
    }

    /// Takes the name from a change's node. Programs that have it open go on with it, at this path.
    fn displace(&mut self, token: Token, path: &str) -> Result<()> {
        let entry = self.pending.entry(token);
        (entry.is_displaced, entry.since) = (true, Duration::ZERO);
        let Some(inode) = entry.inode else { return Ok(()) };
        let node = self.tree.node_mut(inode)?;
        let (parent, old_path) = (node.parent, std::mem::replace(&mut node.path, path.into()));
        node.lost_path.get_or_insert_with(|| old_path.clone());
        if node.is_named() {
            self.tree.folder_mut(parent)?.is_mixed = true;
            self.tree.detach(parent, name_of(&old_path), Standing::Displaced)
        } else {
            node.standing = Standing::Displaced;
            Ok(())
        }
    }
}

/// Whether a program has given a file a mode that Keel does not have yet.
fn has_own_mode(node: &Node) -> bool {
    let saved_mode = |stored| Node::of_stored(String::new(), Some(stored)).attributes.mode;
    node.has_new_mode || node.stored.is_some_and(|stored| saved_mode(stored) != node.attributes.mode)
}

/// The path for the losing side of a conflict: `notes.conflict-1a2b3c4d.txt`, in the same folder if there is room.
pub(super) fn copy_of(path: &str, top: &str, number: u32) -> String {
    let name = name_of(path);
    let (stem, ending) =
        name.split_at(name.rfind('.').filter(|dot| *dot > 0 && name.len() - dot <= 16).unwrap_or(name.len()));
    let (folder, tail) = (&path[..path.len() - name.len()], format!(".conflict-{number:08x}{ending}"));
    let folder = if folder.len() + tail.len() < PATH_BYTES { folder } else { top };
    let room = NAME_BYTES.min(PATH_BYTES - folder.len()).saturating_sub(tail.len());
    format!("{folder}{}{tail}", &stem[..stem.floor_char_boundary(room)])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_conflicts_copy_keeps_its_ending_and_fits_every_limit() {
        assert_eq!(copy_of("a/notes.txt", "", 1), "a/notes.conflict-00000001.txt");
        assert_eq!(copy_of("a.b/.profile", "", 1), "a.b/.profile.conflict-00000001");
        assert!(copy_of(&"é".repeat(127), "", 1).len() <= NAME_BYTES);
        assert_eq!(copy_of(&format!("top/{}f", "d/".repeat(509)), "top/", 1), "top/f.conflict-00000001");
    }
}
