//! `fsync`: its success outlives a power cut, and it reports each failure, even one that was over before it began.

use std::io;
use std::time::Duration;

use keel::Kind;

use super::{State, Volume};
use crate::error::LOSS;
use crate::journal::Token;
use crate::tree::{Inode, ROOT, Standing};
use crate::{Error, Result};

/// An outage is no loss, and holds up a call that has nothing to save for only this long.
const ASK_FOR_LOSSES: Duration = Duration::from_secs(3);

impl Volume {
    /// Returns once Keel has certified all that has been done to a file, or to anything in or below a folder. It fails
    /// while any of that is among the [`Failures`](crate::journal::Failures).
    pub async fn sync(&self, inode: Inode) -> Result<()> {
        let tokens = {
            let state = self.state.lock();
            let node = state.tree.node(inode)?;
            if node.attributes.kind == Kind::Folder {
                state.changes_below(&node.path)
            } else {
                Vec::from_iter(node.token)
            }
        };
        let rests_on_earlier_saves = tokens.is_empty() || self.stat(inode)?.attributes.kind == Kind::Folder;
        let flushed = self.flush(tokens).await;
        if matches!(flushed, Ok(()) | Err(Error::Conflict)) {
            if self.stat(inode)?.attributes.kind == Kind::Folder {
                self.finish_moves(&self.path(inode)?).await?;
            }
            self.sync_log().await?;
            self.end_needless_claims().await;
            if rests_on_earlier_saves {
                self.require_no_loss().await?;
            }
            self.state.lock().require_lease_kept(inode)?;
            let State { tree, failures, .. } = &mut *self.state.lock();
            let node = tree.node(inode)?;
            let is_displaced = matches!(node.standing, Standing::Displaced);
            if is_displaced {
                return Err(Error::Conflict);
            }
            let failure = failures.within(if inode == ROOT { "" } else { &node.path });
            failure.map_or(Ok(()), Err)?;
        }
        flushed
    }

    /// Fails while a recovery may have dropped this mount's saves, and the user has not accepted that.
    pub(super) async fn require_no_loss(&self) -> Result<()> {
        if !self.is_writable() {
            return Ok(());
        }
        let round = async { self.freshness.reach(self.usual_need()?).await };
        match tokio::time::timeout(ASK_FOR_LOSSES, round).await {
            Ok(loss @ Err(Error::Refused(LOSS, _))) => loss,
            _ => Ok(()),
        }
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
        blocking(sync).await
    }

    #[cfg(test)]
    pub fn synced_length_of_log(&self) -> u64 {
        self.state.lock().pending.log().synced_length()
    }
}

pub async fn blocking(work: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<()> {
    // A second thread would make simulated runs differ.
    if cfg!(test) { work() } else { tokio::task::spawn_blocking(work).await? }
}

impl State {
    pub(super) fn changes_below(&self, folder: &str) -> Vec<Token> {
        let all = self.pending.saves().below(folder).chain(self.pending.removals().below(folder));
        Vec::from_iter(all.map(|(_, token)| token))
    }
}
