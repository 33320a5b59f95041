//! Reading links. As in a download, another user's link may not lead out of the folder.
//!
//! The kernel follows a target one name at a time, and those may change meanwhile. So each link that it meets on that
//! [walk](Walk) is judged too, even the user's own.
//!
//! Threads outside the mount's namespace cannot be told apart, so nothing shows where their walks end. For them, a link
//! counts as another's if its name has been on such a walk.

use std::collections::{HashMap, HashSet};
use std::path::{Component, Path};

use bytes::Bytes;
use keel::Kind;
use rustix::io::Errno;

use super::{State, Volume};
use crate::process::{Process, has_ended};
use crate::tree::{Inode, ROOT, Tree, is_a_name, name_of};
use crate::{Error, Result};

/// The longest target of a link that Linux allows.
const LINK_BYTES: u64 = 4095;
/// Linux follows no more links than this in one path.
const MOST_LINKS: usize = 40;
/// No node has this inode.
const NOWHERE: Inode = 0;
/// The kernel's number for every thread outside the mount's namespace.
const UNNAMED: u32 = 0;

#[derive(Default)]
pub struct Walks {
    by_thread: HashMap<u32, Walk>,
    /// Every name that another's link has led an unnamed thread to.
    of_unnamed: HashSet<String>,
}

/// How far a thread has followed another's link. Any lookup off that way ends it, since it may only have read the link.
struct Walk {
    /// The names to come, with the next at the end.
    rest: Vec<String>,
    /// The last lookup, which the kernel may repeat.
    last: Option<(Inode, String)>,
    at: Inode,
}

impl Walk {
    /// Goes on to this lookup, if it is on the way. ⚠ The kernel passes the folders whose names it has kept, even one that is
    /// no longer a folder if `..` leads out of it again.
    fn comes_to(&mut self, tree: &Tree, parent: Inode, name: &str) -> bool {
        if self.last.as_ref().is_some_and(|last| last.0 == parent && last.1 == name) {
            return true;
        }
        let mut unknown_depth = 0_usize;
        while let Some(next) = self.rest.pop() {
            match next.as_str() {
                ".." if unknown_depth > 0 => unknown_depth -= 1,
                ".." => self.at = tree.node(self.at).map_or(ROOT, |node| node.parent),
                _ if !is_a_name(&next) => {}
                _ if unknown_depth > 0 => unknown_depth += 1,
                _ if self.at == parent && next == name => {
                    self.last = Some((parent, next));
                    return true;
                }
                _ => match tree.child(self.at, &next) {
                    Ok(Some(child)) if tree.folder(child).is_ok() => self.at = child,
                    _ => unknown_depth = 1,
                },
            }
        }
        false
    }
}

impl Volume {
    pub fn note_lookup(&self, thread: u32, parent: Inode, name: &str, found: Option<Inode>) {
        let State { tree, walks, .. } = &mut *self.state.lock();
        let Some(mut walk) = walks.by_thread.remove(&thread) else { return };
        if walk.comes_to(tree, parent, name) {
            walks.by_thread.insert(thread, Walk { at: found.unwrap_or(NOWHERE), ..walk });
        }
    }

    pub async fn read_link(&self, thread: u32, inode: Inode) -> Result<Bytes> {
        let target = self.read(inode, 0, LINK_BYTES + 1).await?;
        let (is_trusted, depth, parent, rest) = {
            let state = self.state.lock();
            let node = state.tree.node(inode)?;
            let may_be_led_here = thread == UNNAMED && state.walks.of_unnamed.contains(name_of(&node.path));
            let is_own = node.stored.is_none_or(|stored| stored.is_own);
            let is_trusted = self.settings.trusts_links || (is_own && !may_be_led_here);
            let rest = state
                .walks
                .by_thread
                .get(&thread)
                .filter(|walk| walk.at == inode)
                .map(|walk| walk.rest.clone());
            (is_trusted, node.path[self.settings.top.len()..].matches('/').count(), node.parent, rest)
        };
        if target.len() as u64 > LINK_BYTES || target.contains(&0) {
            return Err(Error::Refused(Errno::IO, "it is marked as a link, but does not hold a path".into()));
        } else if is_trusted && rest.is_none() {
            return Ok(target);
        }
        let (text, mut rest) = (String::from_utf8_lossy(&target), rest.unwrap_or_default());
        rest.extend(text.rsplit('/').map(str::to_owned));
        let may_stay = if is_trusted { !text.starts_with('/') } else { stays_inside(&text, depth) };
        if !may_stay || self.leads_out(parent, rest.clone()).await? {
            let why = "another user's link leads out of the mount here; --trust-links allows that";
            return Err(Error::Refused(Errno::ACCESS, why.into()));
        }
        // In a mount that never changes, the kernel keeps names, and the first judgement holds.
        if self.is_fixed() {
            return Ok(target);
        } else if thread == UNNAMED {
            self.state.lock().walks.of_unnamed.extend(rest);
        } else {
            let walks = &mut self.state.lock().walks.by_thread;
            if walks.len().is_power_of_two() {
                walks.retain(|thread, _| !Process::from_raw(*thread as i32).is_some_and(has_ended));
            }
            walks.insert(thread, Walk { rest, last: None, at: parent });
        }
        Ok(target)
    }

    /// Follows names from this folder as the kernel would, which is also through the user's own links.
    async fn leads_out(&self, mut folder: Inode, mut names: Vec<String>) -> Result<bool> {
        let mut links = 0;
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
