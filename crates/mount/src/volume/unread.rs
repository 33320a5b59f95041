//! An editor reads a file, closes it, and later writes it anew. So before a program overwrites a file that was read here,
//! any other bytes that have come to be there unread are kept as a conflict's copy.
//!
//! A file that was never read here is overwritten as on a disk: nothing was made from an older version of it.

use std::collections::HashMap;

use keel::Kind;
use keel::exact::Content;

use super::outcome::copy_of;
use super::{State, Volume};
use crate::Result;
use crate::journal::{Change, Event, Notice, Token};
use crate::tree::{Inode, Node};

/// For each file that has been read, by its path's checksum, the bytes that were last read or made from those. It
/// outlasts the nodes, which go when the kernel forgets them.
#[derive(Default)]
pub struct LastRead(HashMap<u64, Content>);

impl LastRead {
    pub fn note(&mut self, node: &Node) {
        if let Some(stored) = node.stored.filter(|_| node.is_named() && node.attributes.kind == Kind::File) {
            self.0.insert(key(&node.path), stored.content);
        }
    }

    /// This mount has saved these bytes, with no unread ones among them.
    pub fn follow_save(&mut self, path: &str, content: Content) {
        self.0.entry(key(path)).and_modify(|last| *last = content);
    }

    pub fn follow_rename(&mut self, from: &str, to: &str, content: Content) {
        match self.0.remove(&key(from)) {
            Some(last) => _ = self.0.insert(key(to), last),
            None => self.follow_save(to, content),
        }
    }

    pub fn is_behind(&self, node: &Node) -> bool {
        let has = node.stored.map(|stored| stored.content).filter(|content| content.size > 0);
        node.is_named()
            && has.is_some_and(|has| self.0.get(&key(&node.path)).is_some_and(|last| *last != has))
    }
}

fn key(path: &str) -> u64 {
    crc_fast::crc64_nvme(path.as_bytes())
}

impl Volume {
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
