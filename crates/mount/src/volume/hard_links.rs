//! Keel has no file with two names, so `link` makes a copy. It shares its source's chunks, and is made exclusively.

use std::time::Duration;

use keel::Kind;
use rustix::io::Errno;

use super::locks::CLOSE_TAKES;
use super::{New, Stat, Volume};
use crate::journal::Change;
use crate::tree::Inode;
use crate::{Error, Result};

/// A pending file of more than this size is saved first, so that it is not uploaded twice.
const SENT_TWICE_BYTES: u64 = 64 << 10;
const RECHECK: Duration = Duration::from_millis(2);

impl Volume {
    pub async fn link(&self, source: Inode, parent: Inode, name: &str) -> Result<Stat> {
        let patient_until = self.remote.now() + CLOSE_TAKES;
        while self.state.lock().tree.node(source)?.writers > 0 && self.remote.now() < patient_until {
            tokio::time::sleep(RECHECK).await;
        }
        let large = {
            let state = self.state.lock();
            let is_held = state.pending.is_held(state.tree.folder(parent)?.0);
            let is_large = state.stat(source)?.size > SENT_TWICE_BYTES;
            self.bytes_to_link(&state, source)?;
            state.tree.node(source)?.token.filter(|_| is_large && !is_held)
        };
        self.flush(Vec::from_iter(large)).await?;
        let change = self.bytes_to_link(&self.state.lock(), source)?;
        let made = self.make(parent, name, New::Copy(&change)).await?;
        self.close(made.inode, true);
        Ok(made)
    }

    fn bytes_to_link(&self, state: &super::State, inode: Inode) -> Result<Change> {
        let node = state.tree.node(inode)?;
        // A copy of another user's symbolic link would pass for this user's own.
        if node.attributes.kind != Kind::File || node.endpoint.is_some() {
            return Err(Errno::PERM.into());
        } else if !node.is_named() {
            return Err(Errno::STALE.into());
        } else if node.writers > 0 {
            let why = "a hard link is a copy here, so it cannot be made of a file that is open for writing";
            return Err(Error::Refused(Errno::PERM, why.into()));
        } else if node.stored.is_some_and(|stored| stored.is_lost) {
            return Err(Error::Refused(Errno::IO, "that file's bytes are lost".into()));
        }
        state.copy_of_change(inode)
    }
}
