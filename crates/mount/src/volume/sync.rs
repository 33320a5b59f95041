//! `fsync`: its success outlives a power cut, and it reports each failure, even one that was over before it began.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use keel::Kind;

use super::locks::LockedFile;
use super::{State, Volume};
use crate::journal::Token;
use crate::tree::{Inode, Standing, folders_of};
use crate::{Error, Result};

/// For each path, what its next `fsync` fails with. Linux does the same for a failed write-back. With it are
/// the processes that have been told without using it up.
#[derive(Default)]
pub struct Unreported(BTreeMap<String, (Error, BTreeSet<u32>)>);

impl Unreported {
    /// Notes that a change at this path is not in Keel under that name, and never will be.
    pub fn add(&mut self, path: &str, error: &Error) {
        self.0.extend(
            folders_of(path).chain(["", path]).map(|path| (path.into(), (error.clone(), BTreeSet::new()))),
        );
    }

    /// Also for a change that starts afresh at this path. The folders above it keep theirs.
    pub fn take(&mut self, path: &str) -> Option<Error> {
        self.0.remove(path).map(|(error, _)| error)
    }

    /// Gives the error once to this process, and keeps it for others.
    fn show(&mut self, path: &str, process: u32) -> Option<Error> {
        self.0.get_mut(path).and_then(|(error, told)| told.insert(process).then(|| error.clone()))
    }

    pub fn follow_rename(&mut self, from: &str, to: &str) {
        self.take(to);
        let is_moved = |path: &String| path == from || (from.ends_with('/') && path.starts_with(from));
        for (path, error) in Vec::from_iter(self.0.extract_if(.., |path, _| is_moved(path))) {
            self.0.insert(format!("{to}{}", &path[from.len()..]), error);
        }
    }
}

impl Volume {
    /// Returns once Keel has certified all that has been done to a file, or to anything in or below a folder. It fails
    /// with a conflict if that is not under the name that the caller knows.
    ///
    /// A process that holds a lock of `fcntl` does not use up a folder's error: SQLite syncs its folder, and ignores the
    /// result.
    pub async fn sync_for(&self, inode: Inode, is_caller: impl Fn(u32) -> bool) -> Result<()> {
        let tokens = {
            let state = self.state.lock();
            let node = state.tree.node(inode)?;
            if node.attributes.kind == Kind::Folder {
                state.changes_below(&node.path)
            } else {
                Vec::from_iter(node.token)
            }
        };
        let flushed = self.flush(tokens).await;
        if matches!(flushed, Ok(()) | Err(Error::Conflict)) {
            self.sync_log().await?;
            self.state.lock().require_lease_kept(inode)?;
            let State { tree, unreported, locked, .. } = &mut *self.state.lock();
            let node = tree.node(inode)?;
            let is_displaced = matches!(node.standing, Standing::Displaced);
            if is_displaced {
                return Err(Error::Conflict);
            }
            if node.folder.is_some()
                && unreported.0.contains_key(&node.path)
                && let Some(process) =
                    locked.values().flat_map(LockedFile::processes).find(|it| is_caller(*it))
            {
                return unreported.show(&node.path, process).map_or(flushed, Err);
            }
            unreported.take(&node.path).map_or(Ok(()), Err)?;
        }
        flushed
    }

    #[cfg(test)]
    pub async fn sync(&self, inode: Inode) -> Result<()> {
        self.sync_for(inode, |_| false).await
    }

    /// Returns once no power cut can bring back a change that has ended.
    pub(super) async fn sync_log(&self) -> Result<()> {
        if self.try_to_sync_log().await.is_err() {
            self.state.lock().pending.rewrite_log()?;
            self.try_to_sync_log().await?;
        }
        Ok(())
    }

    async fn try_to_sync_log(&self) -> io::Result<()> {
        let sync = self.state.lock().pending.log().syncer();
        // A second thread would make simulated runs differ.
        if cfg!(test) { sync() } else { tokio::task::spawn_blocking(sync).await? }
    }

    #[cfg(test)]
    pub fn synced_length_of_log(&self) -> u64 {
        self.state.lock().pending.log().synced_length()
    }
}

impl State {
    /// The saves that no program is writing. A conflict's copy is left out: if Keel refuses it, it cannot be removed.
    pub(super) fn closed_changes(&self) -> impl Iterator<Item = (&str, Token)> {
        let has_no_writer = |inode| self.tree.node(inode).is_ok_and(|node| node.writers == 0);
        self.pending.saves().below("").filter(move |(_, token)| {
            self.pending.get(*token).is_some_and(|it| !it.is_displaced && it.inode.is_none_or(has_no_writer))
        })
    }

    pub(super) fn changes_below(&self, folder: &str) -> Vec<Token> {
        let all = self.pending.saves().below(folder).chain(self.pending.removals().below(folder));
        Vec::from_iter(all.map(|(_, token)| token))
    }
}
