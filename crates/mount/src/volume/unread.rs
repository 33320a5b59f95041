//! Before a program overwrites a file, any bytes of another's that its own are not [based](crate::basis) on are kept as a
//! conflict's copy.

use super::outcome::copy_of;
use super::rename::Name;
use super::{State, Volume};
use crate::Result;
use crate::basis::Known;
use crate::journal::{Change, Event, Notice, Token};
use crate::process::{Process, is_git};
use crate::tree::{Inode, name_of};

impl Volume {
    /// Whether it matters which processes started one that opens this file.
    pub fn is_contested(&self, inode: Inode) -> bool {
        self.state.lock().known(inode).is_some_and(|known| known.is_contested())
    }

    pub fn file_at(&self, (parent, name): Name<'_>) -> Option<Inode> {
        self.state.lock().child_of_kind(parent, name, false).ok()
    }

    /// Notes who has opened a file: a process and then its ancestors, or none if it is unknown. Returns whether the
    /// kernel must drop the file's pages, so that it passes on the next read.
    pub fn note_user(&self, inode: Inode, caller: &[Process], reads: bool, writes: bool) -> bool {
        let (mut state, process) = (self.state.lock(), caller.first().copied());
        let turns = Vec::from_iter(caller.iter().filter(|_| writes).filter_map(|&it| {
            let own = state.leased().filter(|(file, _)| state.locked[file].is_held_by(it));
            Some((it, own.map(|(file, _)| state.locked[&file].leased_at).max()?))
        }));
        let is_alone = state.tree.node(inode).is_ok_and(|node| node.writers <= 1);
        let is_scratch = state.tree.node(inode).is_ok_and(|node| is_scratch_of_git(&node.path));
        let Some(known) = state.known(inode) else { return false };
        if writes && is_scratch && process.is_some_and(is_git) {
            known.note_fresh_start(process);
        }
        if writes {
            known.note_writer(process, is_alone);
        }
        turns.into_iter().for_each(|(holder, since)| known.note_turn(holder, since));
        reads && known.note_reader(process)
    }

    /// Notes who is about to rename a file onto another. Those who wrote it are the authors, as in `sort f > t; mv t f`.
    pub fn note_replacer(&self, source: Inode, target: Inode, caller: &[Process]) {
        self.note_user(target, caller, false, true);
        let mut state = self.state.lock();
        let writers = state.known(source).map(|known| known.authors.clone()).unwrap_or_default();
        if let Some(known) = state.known(target) {
            known.note_renamer(caller.first().copied(), writers);
        }
    }

    /// Begins the copy, if these events would cut off a file's unread bytes or overwrite them from the start.
    pub(super) fn keep_unread(&self, state: &mut State, inode: Inode, events: &[Event]) -> Result<()> {
        let saved_size = state.tree.node(inode)?.stored.map_or(0, |stored| stored.content.size);
        let overwrites = |event: &Event| match event {
            Event::Resized { size, .. } => *size < saved_size,
            event => matches!(event, Event::Written { offset: 0, .. }),
        };
        if !events.iter().any(overwrites) {
            return Ok(());
        }
        let now = self.remote.now();
        if state.is_behind(inode) {
            let node = state.tree.node(inode)?;
            let (path, parent, token) = (node.path.clone(), node.parent, Token(fastrand::u64(..)));
            let copy = copy_of(&path, &self.settings.top, fastrand::u32(..));
            let change = Change { path: copy.clone(), replaces: None, ..node.new_change() };
            state.pending.record(vec![(token, Event::Begun(change))], now)?;
            self.schedule(&mut state.pending, token, now);
            (self.settings.tell)(Notice::TheirsKept { path, copy });
            state.show(token)?;
            state.touch(parent)?;
        }
        state.known(inode).into_iter().for_each(|known| known.note_overwrite(now));
        Ok(())
    }
}

impl State {
    pub(super) fn known(&mut self, inode: Inode) -> Option<&mut Known> {
        self.bases.of(self.tree.node(inode).ok()?)
    }

    pub(super) fn is_behind(&mut self, inode: Inode) -> bool {
        self.known(inode).is_some_and(|known| known.is_behind())
    }
}

/// Git's manual says that the next commit, or the next fetch, overwrites these, whoever made the last.
fn is_scratch_of_git(path: &str) -> bool {
    matches!(name_of(path), "COMMIT_EDITMSG" | "FETCH_HEAD") && path.contains(".git/")
}
