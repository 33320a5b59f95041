//! The kernel keeps a folder's name for a moment, so that a path costs one call, however deep it is.
//!
//! The user may see a newer state through another program at any time. So a call that begins at a folder first checks the
//! whole way there. If a name has passed on, it fails with `ESTALE`, and the kernel looks each name up again.

use std::time::Duration;

use rustix::io::Errno;

use super::{Stat, State, Volume};
use crate::Result;
use crate::freshness::{Need, Stamp};
use crate::tree::{Inode, ROOT, Standing, folders_of, name_of};

/// The kernel does not ask before it refuses to open a folder for writing, so this is short.
const KEPT_FOR: Duration = Duration::from_millis(100);

/// For so long after that, a call may have come by the name. A later one comes from a program that is in the folder.
const CALLS_ARRIVE_WITHIN: Duration = Duration::from_millis(900);

impl Volume {
    /// How long the kernel may keep the name by which it has just found this folder.
    pub fn keep_name(&self, folder: Inode) -> Duration {
        if let Ok(node) = self.state.lock().tree.node_mut(folder) {
            node.is_kept_until = self.remote.now() + KEPT_FOR + CALLS_ARRIVE_WITHIN;
        }
        KEPT_FOR
    }

    pub fn folder_at(&self, (parent, name): (Inode, &str)) -> Option<Inode> {
        self.state.lock().child_of_kind(parent, name, true).ok()
    }

    /// As [`Self::lookup`], for the kernel.
    pub async fn lookup_by_kept_names(&self, parent: Inode, name: &str) -> Result<Option<Stat>> {
        let need = self.need_to_show()?;
        match self.check_way_for(parent, need).await {
            // Linux does not look the names up again for `mkdir`, whose caller must hear that the folder is missing.
            Err(_) if self.is_missing(parent, need).await == Ok(true) => Ok(None),
            Err(error) => Err(error),
            Ok(()) => self.lookup_for(parent, name, need).await,
        }
    }

    /// As [`Self::check_way`], for a folder that a call names, and that the kernel has not looked up.
    pub async fn check_way_to(&self, (parent, name): (Inode, &str)) -> Result<()> {
        self.check_way(self.folder_at((parent, name)).unwrap_or(parent)).await
    }

    /// Whether no folder has this one's path now.
    async fn is_missing(&self, folder: Inode, need: Need) -> Result<bool> {
        let top = self.state.lock().tree.node(ROOT)?.path.len();
        let path = self.state.lock().tree.node(folder)?.path.clone();
        let mut parent = ROOT;
        for name in folders_of(&path).filter(|it| it.len() > top).map(name_of) {
            self.know(parent, name, need).await?;
            match self.state.lock().tree.child(parent, name)? {
                Some(child) => parent = child,
                None => return Ok(true),
            }
        }
        Ok(false)
    }

    /// Fails with `ESTALE` if this is a folder to which the kernel has come by an outdated name.
    pub async fn check_way(&self, inode: Inode) -> Result<()> {
        if self.state.lock().tree.node(inode)?.folder.is_none() {
            return Ok(());
        }
        // The call itself says what is wrong with the profile.
        let Ok(need) = self.need_to_show() else { return Ok(()) };
        self.check_way_for(inode, need).await
    }

    /// In an outage it goes by what is known, since pending files must stay within reach.
    async fn check_way_for(&self, folder: Inode, need: Need) -> Result<()> {
        if self.is_fixed() {
            return Ok(());
        }
        let began = self.remote.now();
        let proved = self.freshness.proved();
        let unknown = self.state.lock().unknown_on_the_way(folder, need, proved);
        if !unknown.is_empty() {
            let learn = async {
                for (parent, name) in unknown.iter().rev() {
                    self.know(*parent, name, need).await?;
                }
                Result::Ok(())
            };
            _ = tokio::time::timeout(self.freshness.patience(), learn).await;
        }
        let state = self.state.lock();
        let node = state.tree.node(folder)?;
        if matches!(node.standing, Standing::Superseded) && began < node.is_kept_until {
            return Err(Errno::STALE.into());
        }
        Ok(())
    }
}

impl State {
    /// The names on the way to a folder that must be read again, each with its parent, from the folder up.
    fn unknown_on_the_way(&self, mut folder: Inode, need: Need, proved: Stamp) -> Vec<(Inode, String)> {
        let mut unknown = Vec::new();
        while folder != ROOT
            && let Ok(node) = self.tree.node(folder)
            && node.is_named()
        {
            let name = name_of(&node.path);
            if self.is_known(node.parent, name, need, proved) == Ok(false) {
                unknown.push((node.parent, name.into()));
            }
            folder = node.parent;
        }
        unknown
    }
}
