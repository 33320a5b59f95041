//! An editor reads a file, closes it, and later writes it anew. So before a program overwrites a file that was read here,
//! any other bytes that have come to be there unread are kept as a conflict's copy.
//!
//! Bytes are unread if no program here has read them, or if the process that overwrites them last opened earlier ones.
//! A file that was never read here is overwritten as on a disk, except by the process that wrote it last.

use std::collections::HashMap;

use keel::Kind;
use keel::exact::Content;
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};

use super::outcome::copy_of;
use super::{State, Volume};
use crate::Result;
use crate::journal::{Change, Event, Notice, Token};
use crate::tree::{Inode, Node};

/// A process's id, which all its threads share.
pub type Process = Pid;

/// What programs here know of each file, by its path's checksum. It outlasts the nodes, which go when the kernel forgets
/// them.
#[derive(Default)]
pub struct LastRead(HashMap<u64, Known>);

/// Bytes are `None` while the file awaits its first save.
#[derive(Default)]
struct Known {
    /// The bytes that the next overwrite is taken to be made from.
    basis: Option<Content>,
    is_read: bool,
    /// The bytes that each process last opened to read, or that were made here from those.
    readers: Vec<(Process, Option<Content>)>,
    writer: Option<Process>,
    /// Whether that process had read or written the file before.
    is_rewritten: bool,
}

impl LastRead {
    fn of(&mut self, node: &Node) -> Option<&mut Known> {
        let first = || Known { basis: content_of(node), ..Known::default() };
        (node.is_named() && node.attributes.kind == Kind::File)
            .then(|| self.0.entry(key(&node.path)).or_insert_with(first))
    }

    /// The kernel passes on no read of an empty file, or of bytes that were written through it. It does pass on the first
    /// read of another's version, so merely opening that, as `rsync` does, is not reading it.
    pub fn note_open(&mut self, node: &Node) {
        if content_of(node).is_none_or(|content| content.size == 0) {
            self.note(node);
        } else if let Some(known) = self.of(node) {
            known.is_read = true;
        }
    }

    pub fn note(&mut self, node: &Node) {
        if let Some(known) = self.of(node) {
            (known.basis, known.is_read) = (content_of(node), true);
        }
    }

    /// This mount has saved these bytes, with no unread ones among them.
    pub fn follow_save(&mut self, path: &str, content: Content) {
        self.0.entry(key(path)).and_modify(|known| known.advance(Some(content)));
    }

    pub fn follow_rename(&mut self, from: &str, to: &str, content: Option<Content>) {
        match (self.0.remove(&key(from)), self.0.get_mut(&key(to))) {
            (Some(moved), Some(known)) => {
                known.advance(moved.basis);
                known.is_read |= moved.is_read;
            }
            (Some(moved), None) => _ = self.0.insert(key(to), moved),
            (None, Some(known)) => known.advance(content),
            (None, None) => {}
        }
    }

    /// A file that is made here holds nobody else's bytes.
    pub fn follow_creation(&mut self, node: &Node) {
        self.0.entry(key(&node.path)).and_modify(|known| {
            known.basis = content_of(node);
            known.readers.iter_mut().for_each(|(_, read)| *read = known.basis);
        });
    }

    /// An editor may still have a file that was read.
    pub fn follow_removal(&mut self, path: &str) {
        if self.0.get(&key(path)).is_some_and(|known| !known.is_read) {
            self.0.remove(&key(path));
        }
    }

    pub fn is_behind(&self, node: &Node) -> bool {
        let has = content_of(node).filter(|content| content.size > 0);
        let is_other = |known: &Known| (known.is_read || known.is_rewritten) && known.basis != has;
        node.is_named() && has.is_some() && self.0.get(&key(&node.path)).is_some_and(is_other)
    }
}

impl Known {
    fn advance(&mut self, new: Option<Content>) {
        let old = std::mem::replace(&mut self.basis, new);
        self.readers.iter_mut().filter(|(_, read)| *read == old).for_each(|(_, read)| *read = new);
    }
}

fn content_of(node: &Node) -> Option<Content> {
    node.stored.map(|stored| stored.content)
}

fn key(path: &str) -> u64 {
    crc_fast::crc64_nvme(path.as_bytes())
}

impl Volume {
    /// Notes who has opened a file, and whether it can thereby read it, or write elsewhere than at its end.
    pub fn note_user(&self, inode: Inode, process: Process, reads: bool, overwrites: bool) {
        let State { tree, last_read, .. } = &mut *self.state.lock();
        let Ok(node) = tree.node(inode) else { return };
        let Some(known) = last_read.of(node) else { return };
        let (has, index) = (content_of(node), known.readers.iter().position(|(it, _)| *it == process));
        if overwrites {
            known.is_rewritten = known.writer.replace(process) == Some(process) || index.is_some();
        }
        match index.map(|index| &mut known.readers[index].1) {
            Some(read) if reads => *read = has,
            Some(read) if overwrites && *read != has => known.basis = *read,
            // It may have opened these bytes and not read them.
            Some(read) if overwrites => *read = known.basis,
            None if reads => {
                if known.readers.len().is_power_of_two() {
                    known.readers.retain(|(it, _)| test_kill_process(*it) != Err(Errno::SRCH));
                }
                known.readers.reserve_exact(1);
                known.readers.push((process, has));
            }
            _ => {}
        }
    }

    /// Notes who is about to rename a file onto this name.
    pub fn note_replacer(&self, parent: Inode, name: &str, process: Process) {
        let target = self.state.lock().child_of_kind(parent, name, false);
        target.into_iter().for_each(|inode| self.note_user(inode, process, false, true));
    }

    /// Begins the copy, if these events would cut off a file's unread bytes or overwrite them from the start.
    pub(super) fn keep_unread(&self, state: &mut State, inode: Inode, events: &[Event]) -> Result<()> {
        let (node, now) = (state.tree.node(inode)?, self.remote.now());
        let Some(theirs) = node.stored else { return Ok(()) };
        let overwrites = |event: &Event| match event {
            Event::Resized { size, .. } => *size < theirs.content.size,
            event => matches!(event, Event::Written { offset: 0, .. }),
        };
        if !events.iter().any(overwrites) || !state.last_read.is_behind(node) {
            return Ok(());
        }
        let (path, parent, token) = (node.path.clone(), node.parent, Token(fastrand::u64(..)));
        let copy = copy_of(&path, &self.settings.top, fastrand::u32(..));
        let change = Change { path: copy.clone(), replaces: None, ..node.new_change() };
        state.pending.record(vec![(token, Event::Begun(change))], now)?;
        state.last_read.follow_save(&path, theirs.content);
        self.schedule(&mut state.pending, token, now);
        (self.settings.tell)(Notice::TheirsKept { path, copy });
        state.show(token)?;
        state.touch(parent)
    }
}
