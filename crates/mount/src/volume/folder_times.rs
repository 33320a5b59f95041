//! A folder's time moves when others change its names. Python's imports, for one, list a folder again only if it has.

use keel::exact::News;

use super::{Stat, State, Volume};
use crate::Result;
use crate::freshness::Need;
use crate::remote::Stored;
use crate::tree::{Inode, ROOT, is_a_name, name_of};

impl Volume {
    /// As [`Self::stat`], with a folder brought up to date. In an outage it gives what is known, since
    /// pending files must stay within reach.
    pub async fn stat_anew(&self, inode: Inode) -> Result<Stat> {
        let is_shared = {
            let state = self.state.lock();
            state.tree.folder(inode).is_ok_and(|(path, _)| !state.pending.is_held(path))
        };
        if is_shared && let Ok(need) = self.usual_need() {
            _ = tokio::time::timeout(self.freshness.patience(), self.renew(inode, need)).await;
        }
        self.stat(inode)
    }

    async fn renew(&self, inode: Inode, need: Need) -> Result<()> {
        self.freshness.reach(need).await?;
        let (parent, name, shown) = {
            let tree = &self.state.lock().tree;
            let (path, folder) = tree.folder(inode)?;
            (tree.node(inode)?.parent, name_of(path).to_owned(), folder.shown)
        };
        if inode == ROOT {
            self.renew_top().await?;
        } else {
            self.know(parent, &name, need).await?;
        }
        // Without the feed, only a listing can tell.
        if shown.is_some_and(|it| it.is_untracked(self.freshness.proved()) && it.as_of() < need.as_of) {
            self.list(inode).await?;
        }
        Ok(())
    }

    /// No lookup reads the marker of the mounted folder itself.
    async fn renew_top(&self) -> Result<()> {
        let number = |stored: Option<Stored>| stored.map(|it| it.number);
        let (proved, before, announced) = {
            let (proved, state) = (self.freshness.proved(), self.state.lock());
            let top = state.tree.node(ROOT)?;
            let may_differ = state.top_marker > number(top.stored) || state.top_read.is_untracked(proved);
            if !may_differ || top.token.is_some() || top.path.is_empty() {
                return Ok(());
            }
            (proved, top.stored, state.top_marker)
        };
        let marker = self.remote.find(&self.settings.top).await?.and_then(|item| item.stored);
        let mut state = self.state.lock();
        let top = state.tree.node_mut(ROOT)?;
        if top.token.is_some() {
            return Ok(());
        }
        // A recovery may take a marker back to an earlier version.
        let is_newest = top.stored == before || number(marker) > number(top.stored);
        if is_newest {
            if number(marker) != number(top.stored) {
                top.take_marker(marker);
            }
            state.top_read = state.top_read.and(proved);
            state.top_marker.take_if(|it| Some(*it) == announced);
        }
        Ok(())
    }
}

impl State {
    /// Moves the times of the folders in which this may have changed a name, unless the tree has it already.
    pub(super) fn move_times(&mut self, News { path, number, is_live }: &News) {
        if self.is_frozen(path) || self.pending.saves().has(path) || self.pending.removals().has(path) {
            return;
        }
        let top = self.tree.node(ROOT).map_or(0, |root| root.path.len());
        let (mut parent, mut changed) = (ROOT, Vec::new());
        for name in path[top..].split_terminator('/').take_while(|name| is_a_name(name)) {
            let Ok((_, folder)) = self.tree.folder(parent) else { return };
            let slot = folder.slot(name);
            let Some((inode, node)) = slot.inode.and_then(|it| Some((it, self.tree.node(it).ok()?))) else {
                if !is_live && (slot.stamp.is_some() || folder.slots.contains_key(name)) {
                    return;
                }
                changed.push(parent);
                break;
            };
            if node.path == *path && node.stored.is_some_and(|stored| stored.number >= *number) {
                return;
            } else if node.folder.is_none() {
                changed.push(parent);
                break;
            } else if !is_live && (node.path == *path || node.stored.is_none()) {
                // Without a marker, a folder goes with its last file.
                changed.push(parent);
            }
            parent = inode;
        }
        changed.into_iter().for_each(|folder| _ = self.touch(folder));
    }
}
