//! Fetching small files ahead of a program that reads many of one folder, in any order.
//!
//! Each such read fetches some of the files whose names follow. That is paid for by *credit*, which files that were
//! fetched ahead earn back when they are read. So it dies down where it does not help.

use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use tokio::sync::Semaphore;

use super::{State, Volume};
use crate::Result;
use crate::journal::Source;
use crate::tree::{Inode, Node, name_of};

/// A larger file has a read-ahead of its own.
const SMALL_BYTES: u64 = 1 << 20;
/// What a file costs besides its bytes.
const REQUEST_BYTES: u64 = 1024;
/// The library's cache is taken to hold the last this many bytes.
const CACHED_BYTES: u64 = 200 << 20;
const MOST_CREDIT: u64 = 128 << 20;

/// How many files of a folder are read before any is fetched ahead. The n-th read then adds up to n squared, and
/// at most this many. Where the site's cache is cold, each miss crosses the wide area.
const FIRST_READS: u64 = 3;
const FILES_A_READ: u64 = 64;
/// How far ahead to look for them.
const MOST_NAMES_AHEAD: usize = 256;
const MOST_BYTES_AHEAD: u64 = 8 << 20;
/// A look takes longer than a read from the cache, so only one in this many such reads makes one.
const HITS_A_LOOK: u64 = 4;
const AT_ONCE: usize = 512;

pub struct Prefetch {
    credit: u64,
    /// The cost of all the small files that have been fetched.
    fetched: u64,
    room: Arc<Semaphore>,
}

impl Default for Prefetch {
    fn default() -> Self {
        Self { credit: MOST_CREDIT, fetched: CACHED_BYTES, room: Arc::new(Semaphore::new(AT_ONCE)) }
    }
}

impl Prefetch {
    fn is_cached(&self, node: &Node) -> bool {
        self.fetched - node.fetched_at < CACHED_BYTES
    }

    fn note_fetch(&mut self, node: &mut Node, cost: u64, is_ahead: bool) {
        self.fetched += cost;
        (node.fetched_at, node.is_fetched_ahead) = (self.fetched, is_ahead);
    }
}

impl Volume {
    /// Notes that a file is being read from its start.
    pub(super) fn prefetch_after(
        &self,
        State { tree, prefetch, .. }: &mut State,
        inode: Inode,
    ) -> Result<()> {
        let node = tree.node_mut(inode)?;
        let Some(cost) = cost_of(node) else { return Ok(()) };
        let is_hit = prefetch.is_cached(node);
        let earned = if is_hit {
            2 * cost * u64::from(std::mem::take(&mut node.is_fetched_ahead))
        } else {
            prefetch.note_fetch(node, cost, false);
            cost / 8
        };
        prefetch.credit = MOST_CREDIT.min(prefetch.credit + earned);
        let (parent, name, mut ahead) = (node.parent, name_of(&node.path).to_owned(), 0);
        let folder = tree.folder_mut(parent)?;
        folder.files_read += 1;
        if folder.files_read < FIRST_READS || (is_hit && folder.files_read % HITS_A_LOOK != 0) {
            return Ok(());
        }
        let count = folder.files_read.saturating_pow(2).min(FILES_A_READ) as usize;
        let later = tree.folder(parent)?.1.slots.range((Excluded(name), Unbounded)).take(MOST_NAMES_AHEAD);
        let wanted = (later.filter_map(|(_, slot)| slot.inode.zip(tree.node(slot.inode?).ok())))
            .filter_map(|(inode, node)| Some((inode, node, cost_of(node)?)))
            .take_while(|(.., cost)| {
                ahead += cost;
                ahead <= MOST_BYTES_AHEAD
            })
            .filter(|(_, node, _)| !prefetch.is_cached(node))
            .filter_map(|(inode, node, cost)| Some((inode, node.stored?.content, cost)));
        for (inode, content, cost) in Vec::from_iter(wanted.take(count)) {
            let room = prefetch.room.clone().try_acquire_owned().ok();
            let Some((room, credit)) = room.zip(prefetch.credit.checked_sub(cost)) else { break };
            let node = tree.node_mut(inode)?;
            prefetch.credit = credit;
            prefetch.note_fetch(node, cost, true);
            let reader = self.remote.open(&Source { path: node.path.clone(), content });
            // The bytes stay in the library's cache. If this fails, so will the program's own read.
            tokio::spawn(async move { drop((reader.read(0..content.size).await, room)) });
        }
        Ok(())
    }
}

/// `None` unless the node is a small file whose bytes are in Keel.
fn cost_of(node: &Node) -> Option<u64> {
    let size = node.stored.filter(|_| node.token.is_none())?.content.size;
    (1..=SMALL_BYTES).contains(&size).then(|| size + REQUEST_BYTES)
}
