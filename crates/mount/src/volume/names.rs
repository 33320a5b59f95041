//! Making and removing names.

use keel::{Attributes, Kind};
use rustix::io::Errno;

use super::{Stat, State, Volume};
use crate::journal::{Change, Contents, Event, Token};
use crate::order::SETTLE;
use crate::remote::{Save, Stored, Turn};
use crate::tree::{Inode, Node, Standing, folder_of, folders_of, is_a_name, is_within, name_of, wall_time};
use crate::{Error, Result};

pub const NAME_BYTES: usize = 255;
/// Keel's limit on a path.
pub const PATH_BYTES: usize = 1024;

/// How often an update that a caller waits for is made anew, if others keep coming first.
pub const RACES: usize = 16;

#[derive(Clone, Copy, Debug)]
pub enum New<'a> {
    /// It is returned open for writing. If it is exclusive, no other site can make it too.
    File {
        mode: u32,
        is_exclusive: bool,
    },
    Folder {
        mode: u32,
    },
    Link {
        target: &'a [u8],
    },
}

impl Volume {
    pub async fn make(&self, parent: Inode, name: &str, new: New<'_>) -> Result<Stat> {
        let _naming = self.naming.read().await;
        let (kind, mode) = match new {
            New::File { mode, .. } => (Kind::File, mode),
            New::Folder { mode } => (Kind::Folder, mode),
            New::Link { .. } if self.settings.may_save_links => (Kind::Link, 0),
            New::Link { .. } => {
                return Err(Error::Refused(Errno::PERM, "a guest may save no symbolic link".into()));
            }
        };
        let (path, time) = (self.state.lock().new_path(parent, name, kind)?, wall_time());
        let node = Node::new(path, Attributes::new(kind, mode, time), time, None);
        self.know(parent, name, self.usual_need()?).await?;
        let claim = match new {
            New::File { is_exclusive: true, .. } => self.claim(folder_of(&node.path)).await?,
            _ => None,
        };
        let mut events = vec![Event::Begun(node.new_change())];
        if let New::Link { target } = new {
            events.push(Event::Written { offset: 0, run: self.spool.lock().append(target)?, time });
        }
        {
            let mut state = self.state.lock();
            match (state.tree.child(parent, name)?, new) {
                // It has appeared since the caller looked. The kernel looks again, and opens it.
                (Some(_), New::File { is_exclusive: false, .. }) => return Err(Errno::STALE.into()),
                (Some(_), _) => return Err(Errno::EXIST.into()),
                (None, New::File { is_exclusive: true, .. }) => {
                    if claim.is_some_and(|claim| state.add_to_claim(&claim, &node.path)) {
                        return self.make_here(&mut state, parent, node, events);
                    }
                }
                (None, _) => return self.make_here(&mut state, parent, node, events),
            }
        }
        let made = self.make_in_keel(parent, node).await?;
        // The file may be a lock. It is made, so the call succeeds. If this fails, so do the reads that would be stale.
        _ = self.follow_last_holder().await;
        Ok(made)
    }

    fn make_here(
        &self,
        state: &mut State,
        parent: Inode,
        mut node: Node,
        events: Vec<Event>,
    ) -> Result<Stat> {
        let (token, now) = (Token(fastrand::u64(..)), self.remote.now());
        let mut events = Vec::from_iter(events.into_iter().map(|event| (token, event)));
        events.extend(state.pending.follows(token));
        if node.attributes.kind == Kind::Link {
            events.push((token, Event::Closed(state.pending.number_for(token))));
            self.work.notify_one();
        }
        state.pending.record(events, now)?;
        state.pending.extend_holds(&node.path, now);
        if node.folder.is_some() {
            state.pending.hold(node.path.clone(), now);
        }
        node.token = Some(token);
        let stat = state.add_new(parent, node)?;
        state.pending.entry(token).inode = Some(stat.inode);
        self.schedule(&mut state.pending, token, now + SETTLE);
        Ok(stat)
    }

    /// Saves an empty file, unless Keel has one of that name.
    async fn make_in_keel(&self, parent: Inode, mut node: Node) -> Result<Stat> {
        let (path, attributes) = (node.path.clone(), node.attributes);
        let follows = self.state.lock().pending.order.last();
        let _frozen = self.flush_and_freeze(&[&path]).await?;
        let stamp = self.freshness.for_update();
        let save = async {
            let (mut races, mut refused) = (0, None);
            let since = self.remote.now();
            while races < RACES {
                let (replaces, false) = self.remote.latest(&path).await? else { break };
                let after = self.turn(follows + 1, &path, refused.as_ref()).await.request;
                let save = Save {
                    path: &path,
                    replaces,
                    attributes,
                    contents: &Contents::default(),
                    uploaded: None,
                    label: None,
                    lease: None,
                    is_exclusive: true,
                };
                match self.remote.save(save, Turn { after: after.clone(), ..Turn::ANY }).await {
                    Err(Error::Conflict) => races += 1,
                    Err(Error::Early) => refused = after,
                    Err(Error::Leased(rival)) => self.wait_for_rival(rival, since).await?,
                    Ok(saved) => return self.report_namesakes(&path).await.map(|()| saved),
                    error => return error,
                }
            }
            Err(Errno::EXIST.into())
        };
        let saved = tokio::select! {
            biased;
            Err(error) = self.flush_closes(follows) => Err(error),
            saved = save => saved,
        };
        let mut state = self.state.lock();
        state.tree.note_update(&path, None);
        let (number, content) = saved?;
        node.stored =
            Some(Stored { number, content, attributes, time: node.changed, is_own: true, is_lost: false });
        state.lock_files.insert(path.clone());
        state.add_new(parent, node).inspect(|_| state.tree.note_update(&path, Some(stamp)))
    }

    /// Removes a file, a link, or an empty folder.
    pub async fn remove(&self, parent: Inode, name: &str, is_folder: bool) -> Result<()> {
        let _naming = self.naming.read().await;
        // The caller has looked the name up, and means the version that it found.
        let inode = self.state.lock().child_of_kind(parent, name, is_folder)?;
        if is_folder {
            let names = self.know_all(inode, self.usual_need()?).await?;
            if names.is_empty() && self.has_hidden_paths(inode).await? {
                let why = "a folder here has paths that no disk can hold; `keel rm -r` removes them";
                return Err(Error::Refused(Errno::NOTEMPTY, why.into()));
            }
            let path = self.path(inode)?;
            if names.is_empty() && !self.state.lock().pending.is_held(&path) {
                self.remote.require_unshared(&path).await?;
            }
        }
        self.save_copy_across_rings(inode).await?;
        self.save_folders_before_unlock(inode).await?;
        let mut state = self.state.lock();
        if state.child_of_kind(parent, name, is_folder)? != inode {
            // A second try, as after `ESTALE`, would remove what another has just saved.
            return Err(Errno::BUSY.into());
        }
        self.remove_with(&mut state, inode, Vec::new())?;
        self.note_departure(&mut state, parent)
    }

    async fn has_hidden_paths(&self, folder: Inode) -> Result<bool> {
        if !self.state.lock().tree.folder(folder)?.1.may_hide_paths {
            return Ok(false);
        }
        let path = self.path(folder)?;
        let mut items = self.remote.list(&path, usize::MAX).await?.into_iter().flatten();
        Ok(items.any(|item| !is_a_name(name_of(&item.path))))
    }

    /// `mv` syncs nothing before it removes what it has copied, and only the journal would then have the bytes.
    async fn save_copy_across_rings(&self, inode: Inode) -> Result<()> {
        let copies = {
            let state = self.state.lock();
            let (path, mut copies) = (&state.tree.node(inode)?.path, Vec::new());
            for from in folders_of(path).chain([path.as_str()]) {
                if let Some(to) = state.crossings.get(from) {
                    let saves = state.pending.saves().below(to).filter(|(path, _)| is_within(path, to));
                    copies.extend(saves.map(|(_, token)| token));
                }
            }
            copies
        };
        self.flush(copies).await.or_else(Error::unless_conflict)
    }

    /// A removal follows every closed file by its place. That of a lock file must follow the changes of folders too.
    async fn save_folders_before_unlock(&self, inode: Inode) -> Result<()> {
        let folders = {
            let state = self.state.lock();
            if !state.lock_files.contains(&state.tree.node(inode)?.path) {
                return Ok(());
            }
            let all = state.pending.saves().below("").chain(state.pending.removals().below(""));
            Vec::from_iter(all.filter(|(path, _)| path.ends_with('/')).map(|(_, token)| token))
        };
        match self.flush(folders).await {
            Err(error @ Error::Unavailable(_)) => Err(error),
            // One that Keel refuses may stay pending for good.
            _ => Ok(()),
        }
    }

    /// Removes a named node, and records these other events in the same step.
    pub(super) fn remove_with(
        &self,
        state: &mut State,
        inode: Inode,
        mut events: Vec<(Token, Event)>,
    ) -> Result<()> {
        let (node, now) = (state.tree.node(inode)?, self.remote.now());
        if node.folder.as_ref().is_some_and(|folder| folder.children().next().is_some()) {
            return Err(Errno::NOTEMPTY.into());
        }
        let change = state.copy_of_change(inode)?;
        let token = node.token.unwrap_or_else(|| Token(fastrand::u64(..)));
        if node.token.is_none() {
            events.push((token, Event::Begun(change.clone())));
        }
        events.extend(self.lease_before_edit(state, inode).map(|event| (token, event)));
        // A folder that is not held may be in Keel by its files alone, so its removal hides it until those are gone.
        let may_be_in_keel = change.replaces.is_some()
            || !change.in_doubt.is_empty()
            || (node.folder.is_some()
                && (!state.pending.is_held(&node.path)
                    || state.pending.removals().below(&node.path).next().is_some()));
        events.extend(state.pending.events_of_removal(token, &change, may_be_in_keel));
        state.pending.record(events, now)?;
        state.pending.drop_hold(&change.path);
        state.bases.follow_removal(&change.path);
        state.crossings.remove(&change.path);
        state.lock_files.remove(&change.path);
        state.note_commit(&change.path);
        self.after_removal(state, token);
        state.unlink(inode, change)
    }

    /// Notes that a name has left a folder. If that may have been the last, and the folder has no marker, it gets one, or
    /// it would vanish.
    pub(super) fn note_departure(&self, state: &mut State, inode: Inode) -> Result<()> {
        state.touch(inode)?;
        state.note_departure_from_claims(inode)?;
        let is_empty = state.tree.folder(inode)?.1.children().next_back().is_none();
        let node = state.tree.node(inode)?;
        if is_empty && node.stored.is_none() && node.token.is_none() && !node.path.is_empty() {
            let (token, now) = (Token(fastrand::u64(..)), self.remote.now());
            let marker = Change { revision: Change::UNASKED, ..node.new_change() };
            // The name is gone whether or not this can be recorded.
            let events = [(token, Event::Begun(marker))].into_iter().chain(state.pending.follows(token));
            if state.pending.record(Vec::from_iter(events), now).is_ok() {
                state.pending.entry(token).inode = Some(inode);
                state.tree.node_mut(inode)?.token = Some(token);
                self.schedule(&mut state.pending, token, now + SETTLE);
            }
        }
        Ok(())
    }
}

impl State {
    pub(super) fn new_path(&self, parent: Inode, name: &str, kind: Kind) -> Result<String> {
        let path =
            format!("{}{name}{}", self.tree.folder(parent)?.0, if kind == Kind::Folder { "/" } else { "" });
        if name.len() > NAME_BYTES || path.len() > PATH_BYTES {
            Err(Errno::NAMETOOLONG.into())
        } else {
            Ok(path)
        }
    }

    /// Whether another site may have broken this mount's lock file, and made its own.
    pub(super) fn may_be_made_anew(&self, path: &str, theirs: Stored) -> bool {
        theirs.content.size == 0 && self.lock_files.contains(path)
    }

    pub(super) fn copy_of_change(&self, inode: Inode) -> Result<Change> {
        let node = self.tree.node(inode)?;
        Ok(self.change_of(node).cloned().unwrap_or_else(|| node.new_change()))
    }

    /// Takes a node's name. Programs that have it open go on with `change`, which is never saved.
    pub(super) fn unlink(&mut self, inode: Inode, change: Change) -> Result<()> {
        let node = self.tree.node_mut(inode)?;
        node.token = None;
        let (parent, name) = (node.parent, name_of(&node.path).to_owned());
        self.tree.detach(parent, &name, Standing::Unlinked(Box::new(change)))?;
        self.tree.folder_mut(parent)?.slot_mut(&name).is_removed = true;
        Ok(())
    }

    fn add_new(&mut self, parent: Inode, mut node: Node) -> Result<Stat> {
        if node.attributes.kind == Kind::File {
            (node.opens, node.writers) = (1, 1);
        }
        self.failures.start_afresh(&node.path);
        self.bases.follow_creation(&node);
        let inode = self.tree.add(parent, node)?;
        self.touch(parent)?;
        self.hand_out(inode)
    }

    /// Moves a folder's times because its names have changed. That is not saved.
    pub(super) fn touch(&mut self, inode: Inode) -> Result<()> {
        let (node, time) = (self.tree.node_mut(inode)?, wall_time());
        (node.attributes.modified, node.changed) = (Some(time), time);
        Ok(())
    }
}
