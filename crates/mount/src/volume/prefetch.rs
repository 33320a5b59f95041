//! Fetching small files ahead of a program that reads a folder in the order of its names, as `tar`, `cat *` and Git do.

use std::ops::Bound::{Excluded, Unbounded};

use super::Volume;
use crate::Result;
use crate::journal::Source;
use crate::tree::{Inode, Tree, name_of};

/// A larger file has a read-ahead of its own.
const SMALL_BYTES: u64 = 1 << 20;
/// How far ahead to go, in files and in bytes. It is never more files than have been read in order.
const MOST_AHEAD: (usize, u64) = (64, 8 << 20);
/// A read that skips this many names is still in order.
const SKIPPED_NAMES: usize = 3;

impl Volume {
    /// Notes that a file is being read from its start.
    pub(super) fn prefetch_after(&self, tree: &mut Tree, inode: Inode) -> Result<()> {
        let node = tree.node(inode)?;
        let (parent, name, folder) =
            (node.parent, name_of(&node.path).to_owned(), tree.folder(node.parent)?.1);
        let after = |name: &str| folder.slots.range::<str, _>((Excluded(name), Unbounded));
        let (mut pass, mut bytes) = (folder.pass.clone(), 0);
        if after(&pass.last).take(1 + SKIPPED_NAMES).any(|(next, _)| *next == name) {
            pass.length += 1;
        } else {
            pass = Default::default();
        }
        for (next, slot) in after(&name).take(pass.length.saturating_sub(1).min(MOST_AHEAD.0)) {
            let Some(Ok(node)) = slot.inode.map(|inode| tree.node(inode)) else { continue };
            let Some(stored) = node.stored.filter(|it| (1..=SMALL_BYTES).contains(&it.content.size)) else {
                continue;
            };
            bytes += stored.content.size;
            if bytes <= MOST_AHEAD.1 && *next > pass.fetched {
                pass.fetched.clone_from(next);
                // The bytes stay in the library's cache. If this fails, so will the program's own read.
                let reader = self.remote.open(&Source { path: node.path.clone(), content: stored.content });
                tokio::spawn(async move { _ = reader.read(0..stored.content.size).await });
            }
        }
        pass.last = name;
        tree.folder_mut(parent).map(|folder| folder.pass = pass)
    }
}
