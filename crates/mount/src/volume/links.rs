//! Reading links. As in a download, another user's link may not lead out of the folder.

use std::path::{Component, Path};

use bytes::Bytes;
use keel::Kind;
use rustix::io::Errno;

use super::Volume;
use crate::tree::{Inode, ROOT};
use crate::{Error, Result};

/// The longest target of a link that Linux allows.
const LINK_BYTES: u64 = 4095;
/// Linux follows no more links than this in one path.
const MOST_LINKS: usize = 40;

impl Volume {
    pub async fn read_link(&self, inode: Inode) -> Result<Bytes> {
        let target = self.read(inode, 0, LINK_BYTES + 1).await?;
        let (is_trusted, depth, parent) = {
            let state = self.state.lock();
            let node = state.tree.node(inode)?;
            let is_trusted = self.settings.trusts_links || node.stored.is_none_or(|stored| stored.is_own);
            (is_trusted, node.path[self.settings.top.len()..].matches('/').count(), node.parent)
        };
        let text = String::from_utf8_lossy(&target);
        if target.len() as u64 > LINK_BYTES || target.contains(&0) {
            Err(Error::Refused(Errno::IO, "it is marked as a link, but does not hold a path".into()))
        } else if !is_trusted && (!stays_inside(&text, depth) || self.leads_out(parent, &text).await?) {
            let why = "it is another user's link, and leads out of the mount; --trust-links allows that";
            Err(Error::Refused(Errno::ACCESS, why.into()))
        } else {
            Ok(target)
        }
    }

    /// Follows a target from this folder as the kernel would, which is also through the user's own links.
    async fn leads_out(&self, mut folder: Inode, target: &str) -> Result<bool> {
        let (mut names, mut links) = (Vec::from_iter(target.rsplit('/').map(str::to_owned)), 0);
        while let Some(name) = names.pop().filter(|_| links <= MOST_LINKS) {
            match name.as_str() {
                "" | "." => {}
                ".." if folder == ROOT => return Ok(true),
                ".." => folder = self.state.lock().tree.node(folder)?.parent,
                name => {
                    let Some(found) = self.lookup(folder, name).await? else { break };
                    let is_link = found.attributes.kind == Kind::Link;
                    let next = if is_link { Some(self.read(found.inode, 0, LINK_BYTES).await) } else { None };
                    self.forget(found.inode, 1);
                    match next.transpose()? {
                        Some(next) if next.starts_with(b"/") => return Ok(true),
                        Some(next) => {
                            names.extend(String::from_utf8_lossy(&next).rsplit('/').map(str::to_owned));
                            links += 1;
                        }
                        None if found.attributes.kind == Kind::Folder => folder = found.inode,
                        None => break,
                    }
                }
            }
        }
        Ok(false)
    }
}

/// Whether a link that is this many folders deep leads to a place in the mount. A `..` after a name might follow a link.
fn stays_inside(target: &str, depth: usize) -> bool {
    let parts = Vec::from_iter(Path::new(target).components().filter(|part| *part != Component::CurDir));
    let ups = parts.iter().take_while(|part| **part == Component::ParentDir).count();
    ups <= depth && parts[ups..].iter().all(|part| matches!(part, Component::Normal(_)))
}
