//! Renaming. Keel decides, unless no other site can know of either name.
//!
//! Keel refuses a move that another mount's lock is in the way of. A rename is first tried as [one request](guarded). If that
//! cannot be done, or is refused, it looks, and a folder's takes the [leases](super::leases) of both names.

mod guarded;

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::try_join_all;
use keel::exact::Renaming;
use keel::exact::lease::Rival;
use keel::{Kind, VersionNumber};
use rustix::io::Errno;

use super::moves::{Moved, moving, require_room};
use super::names::{PATH_BYTES, RACES};
use super::outcome::copy_of;
use super::{Recency, State, Volume};
use crate::freshness::{Need, Stamp};
use crate::journal::{Contents, Event, Move, Notice, Source};
use crate::remote::{LeaseName, Save, Stored, Turn};
use crate::tree::{Inode, Node, Standing, is_within, name_of, wall_time};
use crate::{Error, Result};

/// A folder, and a name in it.
pub type Name<'a> = (Inode, &'a str);

#[derive(Clone)]
struct Rename<'a> {
    inode: Inode,
    from: Name<'a>,
    to: Name<'a>,
    old_path: String,
    new_path: String,
    may_replace: bool,
    began: Duration,
}

impl Volume {
    /// Fails with `ESTALE` if someone else has changed the source. The kernel then looks it up again.
    pub async fn rename(&self, from: Name<'_>, to: Name<'_>, may_replace: bool) -> Result<()> {
        let began = self.remote.now();
        let is_folder = self.state.lock().child_of_kind(from.0, from.1, true).is_ok();
        let alone = if is_folder { Some(self.naming.write().await) } else { None };
        let _naming = if is_folder { None } else { Some(self.naming.read().await) };
        for (parent, name) in [from, to].into_iter().filter(|_| is_folder) {
            self.finish_moves(&format!("{}{name}/", self.path(parent)?)).await?;
        }
        self.know(to.0, to.1, self.usual_need()?).await?;
        let folder_in_the_way = self.state.lock().child_of_kind(to.0, to.1, true);
        if let Ok(folder) = folder_in_the_way {
            self.know_all(folder, self.usual_need()?).await?;
        }
        let rename = {
            let mut state = self.state.lock();
            let inode = state.child_of_kind(from.0, from.1, is_folder)?;
            let node = state.tree.node(inode)?;
            let (old_path, new_path) = (node.path.clone(), state.new_path(to.0, to.1, node.attributes.kind)?);
            let rename = Rename { inode, from, to, old_path, new_path, may_replace, began };
            if from == to || self.rename_here(&mut state, &rename, is_folder)? {
                return Ok(());
            }
            rename
        };
        if is_folder {
            let names = [&rename.old_path, &rename.new_path];
            try_join_all(names.map(|name| self.remote.require_unshared(name))).await?;
        }
        let unsent =
            if is_folder { self.freeze_if_held(&rename.old_path, &rename.new_path).await? } else { None };
        match unsent {
            Some((_, last)) => self.flush_closes(last).await?,
            None => {
                if let Some(result) = self.save_and_rename_at_once(&rename).await? {
                    return result;
                }
            }
        }
        let leases = self.lease_new_names(&rename).await?;
        let paths = [rename.new_path.as_str(), &rename.old_path];
        let frozen = self
            .flush_and_freeze(if unsent.is_some() { &paths[..1] } else { &paths })
            .await
            .map_err(as_busy)?;
        if unsent.is_none()
            && let Some(result) = self.rename_by_guards(&rename, is_folder).await
        {
            return result;
        }
        if !is_folder {
            let locks = rename.locks(&self.state.lock());
            try_join_all(locks.iter().map(|name| self.require_lock_kept(name))).await?;
            return self.rename_in_keel(&rename, false).await;
        }
        // These keep other sites' locks from the files, and their folders from the new name while that is still empty.
        let since = self.remote.now();
        let both = loop {
            match self.lease_both(paths).await {
                Err(Error::Leased(rival)) => {
                    self.room_for_folder(&rename).await?;
                    self.wait_for_rival(rival, since).await?;
                }
                both => break both?,
            }
        };
        let is_unsent = unsent.is_some();
        let work = async {
            let _until_it_is_done = (unsent, frozen, leases, alone);
            if is_unsent {
                self.rename_new_folder(&rename).await
            } else {
                self.rename_in_keel(&rename, true).await
            }
        };
        self.use_up_leases(both, work).await?;
        let tokens = if is_unsent { self.state.lock().changes_below(&rename.new_path) } else { Vec::new() };
        match self.flush(tokens).await {
            Err(error @ Error::Unavailable(_)) => Err(error),
            // The folder has its name. `fsync` tells of a file that was refused.
            _ => Ok(()),
        }
    }

    /// Renames a folder of which nothing has been sent. It has its new name once Keel has anything below that, since no
    /// other folder can then replace it. So its first file is saved alone, and if Keel refuses that, the rename is
    /// taken back. Both names must be frozen.
    async fn rename_new_folder(&self, rename: &Rename<'_>) -> Result<()> {
        self.freshness.reach(self.fresh_need()?).await?;
        let (marker, is_live) = self.room_for_folder(rename).await?;
        let usage = self.usage();
        let (first, number) = {
            let mut state = self.state.lock();
            let changes =
                Vec::from_iter(state.pending.saves().below(&rename.old_path).filter_map(|(path, token)| {
                    Some((path == rename.old_path, state.pending.get(token)?.change.contents.size(), token))
                }));
            require_room(usage, changes.iter().map(|(_, size, _)| size).sum())?;
            rename.target(&state, true)?;
            self.redirect(&mut state, rename, None, is_live.then_some(marker))?;
            let place = |token| state.pending.get(token).and_then(|entry| entry.closes.first_number());
            let first =
                changes.into_iter().min_by_key(|change| (place(change.2).unwrap_or(u64::MAX), *change));
            let Some((.., first)) = first else { return Ok(()) };
            // Without a place, it could come to wait for one that is frozen.
            if place(first).is_none() {
                state.pending.note_close(first, self.remote.now());
            }
            let entry = state.pending.entry(first);
            entry.claims_a_name = true;
            (first, entry.closes.first_number().unwrap_or_default())
        };
        let saved = self.flush_closes(number).await;
        let mut state = self.state.lock();
        if state.pending.get(first).is_some() {
            let entry = state.pending.entry(first);
            entry.claims_a_name = false;
            if saved.is_err() && entry.change.in_doubt.is_empty() {
                let Rename { from, to, old_path, new_path, .. } = rename.clone();
                let back = Rename { from: to, to: from, old_path: new_path, new_path: old_path, ..*rename };
                self.redirect(&mut state, &back, None, None)?;
                state.tree.folder_mut(to.0)?.is_mixed = true;
            }
        }
        saved
    }

    async fn rename_in_keel(&self, rename: &Rename<'_>, is_folder: bool) -> Result<()> {
        let stamp = self.freshness.for_update();
        let moved = if is_folder { self.move_folder(rename).await } else { self.move_file(rename).await };
        self.conclude_rename(rename, is_folder, stamp, moved)
    }

    fn conclude_rename(
        &self,
        rename: &Rename<'_>,
        is_folder: bool,
        stamp: Stamp,
        moved: Result<Moved>,
    ) -> Result<()> {
        let mut state = self.state.lock();
        if moved == Err(Errno::XDEV.into()) {
            state.crossings.insert(rename.old_path.clone(), rename.new_path.clone());
        }
        let is_cut_short = state.moves.iter().any(|plan| plan.to == rename.new_path);
        if moved.as_ref().is_err_and(|error| is_cut_short || matches!(error, Error::Unavailable(_))) {
            state.bases.follow_part_of_rename(&rename.old_path, &rename.new_path);
        }
        let result = moved.and_then(|moved| self.follow(&mut state, rename, &moved));
        // A file may have hidden a folder of its name, and a folder may have got new files.
        state.tree.note_update(&rename.old_path, None);
        state.tree.note_update(&rename.new_path, (result.is_ok() && !is_folder).then_some(stamp));
        state.tree.doubt_below(rename.inode);
        result
    }

    /// Checks a rename, and makes it if that needs no word with Keel. Returns whether it did.
    fn rename_here(&self, state: &mut State, rename: &Rename, is_folder: bool) -> Result<bool> {
        let Rename { inode, from, to, old_path, new_path, .. } = rename;
        let target = rename.target(state, is_folder)?;
        if is_folder && new_path.starts_with(old_path) {
            return Err(Errno::INVAL.into());
        }
        let is_held = |folder| state.tree.folder(folder).is_ok_and(|(path, _)| state.pending.is_held(path));
        let is_locked =
            state.leased().any(|(_, name)| name == old_path || (is_folder && name.starts_with(old_path)));
        let breaks_order = is_folder && state.pending.last_before_folder(old_path, new_path).is_none();
        if is_locked || breaks_order || !(is_held(from.0) && is_held(to.0)) {
            if target
                .is_some_and(|it| state.tree.folder(it).is_ok_and(|(_, it)| it.children().next().is_some()))
            {
                return Err(Errno::NOTEMPTY.into());
            }
            return Ok(false);
        }
        if is_folder {
            return self.redirect(state, rename, target, None).map(|()| true);
        }
        self.rename_unsent_file(state, *inode, target, new_path)?;
        self.move_unsent_nodes(state, rename).map(|()| true)
    }

    /// Renames a folder that has never been sent, in one frame of the journal, which also removes `target`. The renamed node's save
    /// then replaces this version.
    fn redirect(
        &self,
        state: &mut State,
        rename: &Rename,
        target: Option<Inode>,
        replaces: Option<VersionNumber>,
    ) -> Result<()> {
        let (inodes, now, mut events) = (state.tree.subtree(rename.inode), self.remote.now(), Vec::new());
        for inode in &inodes {
            let node = state.tree.node(*inode)?;
            let replaces = replaces.filter(|_| *inode == rename.inode);
            let redirected = Event::Redirected { path: rename.path_for(&node.path)?, replaces };
            events.extend(node.token.map(|token| (token, redirected)));
            events.extend(node.token.and_then(|token| state.pending.follows(token)));
        }
        match target {
            Some(target) => self.remove_with(state, target, events)?,
            None => state.pending.record(events, now)?,
        }
        self.move_unsent_nodes(state, rename)
    }

    fn move_unsent_nodes(&self, state: &mut State, rename: &Rename) -> Result<()> {
        let now = self.remote.now();
        rename.move_bases(state, now);
        for inode in state.tree.subtree(rename.inode) {
            let node = state.tree.node_mut(inode)?;
            let path = rename.path_for(&node.path)?;
            state.pending.move_hold(&node.path, &path);
            node.path = path;
        }
        state.pending.extend_holds(&rename.new_path, now);
        self.move_name(state, rename)
    }

    /// Programs use a rename to publish what they have written, so it must not be saved ahead of that.
    async fn save_closed_files(&self, rename: &Rename<'_>) -> Result<()> {
        // Those of its own paths are saved along with the others, and a conflict there ends it.
        let own = {
            let saves = &self.state.lock().pending;
            let paths = [&rename.old_path, &rename.new_path].into_iter();
            let own = paths.flat_map(|top| saves.saves().below(top).filter(|(path, _)| is_within(path, top)));
            Vec::from_iter(own.map(|(_, token)| token))
        };
        let (own, others) = tokio::join!(self.flush(own), self.flush_finished());
        others.and(own.map_err(as_busy))
    }

    /// A locked file stays locked under its new name.
    async fn lease_new_names(&self, rename: &Rename<'_>) -> Result<impl Send + use<>> {
        let names = {
            let state = self.state.lock();
            let mut names = BTreeSet::new();
            for (_, name) in state.leases_in_use() {
                if is_within(&name.path, &rename.old_path) {
                    names.insert(LeaseName { path: rename.path_for(&name.path)?, ..name });
                }
            }
            names
        };
        try_join_all(names.iter().map(|name| self.lease(name))).await
    }

    fn version_to_move(&self, rename: &Rename<'_>) -> Result<Stored> {
        let state = self.state.lock();
        let node = state.tree.node(rename.inode)?;
        Ok(node.stored.filter(|_| node.is_named()).ok_or(Errno::STALE)?)
    }

    /// The version that a file may replace with no copy, and whether the mount has shown no file there.
    fn shown_target(&self, rename: &Rename<'_>) -> (Option<Stored>, bool) {
        let mut state = self.state.lock();
        let target = state.child_of_kind(rename.to.0, rename.to.1, false).ok();
        let is_behind = target.is_some_and(|target| state.is_behind(target));
        let target = target.filter(|_| !is_behind);
        let is_shown =
            |target: &&Node| self.settings.recency == Recency::Fresh || rename.began >= target.is_news_until;
        let shown = target.and_then(|it| state.tree.node(it).ok().filter(is_shown)?.stored);
        (shown, shown.is_none() && !is_behind)
    }

    async fn move_file(&self, rename: &Rename<'_>) -> Result<Moved> {
        let stored = self.version_to_move(rename)?;
        let (shown, is_new_name) = self.shown_target(rename);
        let mut may_go = shown.map(|it| it.number);
        let need = Need { as_of: rename.began, ..self.usual_need()? };
        self.freshness.reach(need).await?;
        let since = self.remote.now();
        // Keel itself lets a file have a folder's name.
        match self.remote.find(&rename.new_path).await? {
            Some(_) if !rename.may_replace => return Err(Errno::EXIST.into()),
            Some(item) if item.path != rename.new_path => return Err(Errno::ISDIR.into()),
            _ => {}
        }
        let mut races = 0;
        while races < RACES {
            races += 1;
            let (latest, is_live) = self.remote.latest(&rename.new_path).await?;
            if is_live && !rename.may_replace {
                return Err(Errno::EXIST.into());
            } else if is_live && may_go != Some(latest) {
                let own =
                    Contents::of(Some(Source { path: rename.old_path.clone(), content: stored.content }));
                may_go = if let Some(touched) = self.find_touched(rename, shown).await? {
                    Some(touched)
                } else if is_new_name
                    && let Some(alike) = self.find_alike(&rename.new_path, &own, stored.attributes).await?
                {
                    Some(alike.number)
                } else {
                    self.keep_a_copy(&rename.new_path).await?
                };
                continue;
            }
            let file = Renaming { replaces: Some(latest), ..rename.of(rename.old_path.clone(), stored)? };
            let guards = self.guard_free_name(rename, &[]).filter(|_| !is_live).unwrap_or_default();
            let numbers = self.remote.rename(&[file], &guards).await;
            match numbers.map(|new| Moved::from([(rename.old_path.clone(), (stored.number, new[0]))])) {
                Err(Error::Conflict) => match self.remote.latest(&rename.old_path).await? {
                    (_, false) => return Err(Errno::NOENT.into()),
                    (latest, _) if latest != stored.number => return Err(Errno::STALE.into()),
                    _ => {}
                },
                Err(Error::Leased(rival)) => {
                    races -= 1;
                    self.wait_for_rival(rival, since).await?;
                }
                // The program would copy the file, and then remove it.
                Err(Error::Posix(Errno::XDEV))
                    if self.rival_of(&LeaseName::exclusive(&rename.old_path)).await?.is_some() =>
                {
                    races -= 1;
                    self.wait_for_rival(Rival::File, since).await?;
                }
                Ok(moved) if !is_live => {
                    return self.report_namesakes(&rename.new_path).await.map(|()| moved);
                }
                result => return result,
            }
        }
        Err(Errno::BUSY.into())
    }

    /// A locked target's latest version, if it has just the bytes of the one that the mount has shown.
    async fn find_touched(
        &self,
        rename: &Rename<'_>,
        shown: Option<Stored>,
    ) -> Result<Option<VersionNumber>> {
        let Some(shown) = shown.filter(|it| it.attributes.kind == Kind::File) else { return Ok(None) };
        let path = &rename.new_path;
        if self.state.lock().lock_over(path).is_none() {
            return Ok(None);
        }
        let theirs = self.remote.find(path).await?.filter(|item| item.path == *path).and_then(|it| it.stored);
        let theirs = theirs.filter(|it| it.content == shown.content && it.attributes.kind == Kind::File);
        Ok(theirs.filter(|it| !self.state.lock().may_be_made_anew(path, *it)).map(|it| it.number))
    }

    /// Copies a file that a rename is to replace though the mount has not shown it. Returns the version that it copied.
    async fn keep_a_copy(&self, path: &str) -> Result<Option<VersionNumber>> {
        let theirs = self.remote.find(path).await?.filter(|item| item.path == path).and_then(|it| it.stored);
        let Some(Stored { number, content, attributes, .. }) = theirs else { return Ok(None) };
        let copy = copy_of(path, &self.settings.top, fastrand::u32(..));
        let (replaces, false) = self.remote.latest(&copy).await? else { return Ok(None) };
        let contents = &Contents::of(Some(Source { path: path.into(), content }));
        self.remote
            .save(
                Save {
                    path: &copy,
                    replaces,
                    attributes,
                    contents,
                    uploaded: None,
                    label: None,
                    lease: None,
                    is_exclusive: false,
                },
                Turn::ANY,
            )
            .await?;
        self.state.lock().tree.note_update(&copy, None);
        (self.settings.tell)(Notice::TheirsKept { path: path.into(), copy });
        Ok(Some(number))
    }

    /// Both names must be leased.
    async fn move_folder(&self, rename: &Rename<'_>) -> Result<Moved> {
        self.freshness.reach(self.fresh_need()?).await?;
        let (marker, _) = self.room_for_folder(rename).await?;
        let moved = self.move_in_parts(self.plan_move(rename, marker).await?, None).await;
        if moved == Err(Error::Conflict) && self.remote.find(&rename.old_path).await?.is_none() {
            return Err(Errno::NOENT.into());
        } else if moved == Err(Error::Conflict) {
            self.room_for_folder(rename).await?;
        } else if moved.is_ok() {
            self.report_namesakes(&rename.new_path).await?;
        }
        moved.map_err(|error| match error {
            Error::Conflict => Error::Refused(
                Errno::BUSY,
                "someone changed the folder just then, so it was not renamed".into(),
            ),
            error => error,
        })
    }

    /// `marker` is the latest version at the new name itself.
    async fn plan_move(&self, rename: &Rename<'_>, marker: VersionNumber) -> Result<Move> {
        let files = self.remote.walk(&rename.old_path).await?;
        let files = Vec::from_iter(files.into_iter().map(|(path, it)| moving(path, it)));
        files.iter().try_for_each(|file| rename.path_for(&file.path).map(drop))?;
        let first = rename.path_for(&files.first().ok_or(Errno::NOENT)?.path)?;
        let replaces = match self.remote.latest(&first).await? {
            _ if first == rename.new_path => marker,
            (latest, false) => latest,
            _ => return Err(Errno::NOTEMPTY.into()),
        };
        let (from, to) = (rename.old_path.clone(), rename.new_path.clone());
        let holder = self.settings.holder.map(|holder| holder.0);
        Ok(Move { from, to, files, replaces, holder })
    }

    /// Fails unless Keel has room for a folder at the new name. Returns the latest version of the marker there, and
    /// whether that is not a delete.
    async fn room_for_folder(
        &self,
        Rename { new_path, may_replace, .. }: &Rename<'_>,
    ) -> Result<(VersionNumber, bool)> {
        let latest = self.remote.latest(new_path).await?;
        match self.remote.find(new_path.trim_end_matches('/')).await? {
            Some(_) if !may_replace => Err(Errno::EXIST.into()),
            Some(item) if item.path != *new_path => Err(Errno::NOTDIR.into()),
            Some(_) if self.remote.list(new_path, 0).await?.is_none() => Err(Errno::NOTEMPTY.into()),
            _ => Ok(latest),
        }
    }

    /// Makes the tree, and the changes that began meanwhile, follow what Keel has moved.
    fn follow(&self, state: &mut State, rename: &Rename, moved: &Moved) -> Result<()> {
        rename.move_bases(state, self.remote.now());
        let (mut nodes, mut outdated, mut events) = (Vec::new(), Vec::new(), Vec::new());
        for inode in state.tree.subtree(rename.inode) {
            let node = state.tree.node(inode)?;
            let numbers =
                moved.get(&node.path).zip(node.stored).filter(|((old, _), stored)| *old == stored.number);
            let stored = numbers.map(|(&(_, number), stored)| Stored { number, ..stored });
            if stored.is_none() && node.folder.is_none() {
                outdated.push((node.parent, name_of(&node.path).to_owned()));
                continue;
            }
            let (path, replaces) = (rename.path_for(&node.path)?, stored.map(|stored| stored.number));
            events
                .extend(node.token.map(|token| (token, Event::Redirected { path: path.clone(), replaces })));
            nodes.push((inode, path, stored));
        }
        if state.tree.folder(rename.from.0).is_err() || state.tree.folder(rename.to.0).is_err() {
            // A folder has vanished meanwhile. Both names are read again.
            return Ok(());
        }
        // What a program writes to the file that was replaced goes nowhere.
        let replaced = state.child_of_kind(rename.to.0, rename.to.1, false).ok();
        let replaced =
            replaced.map(|inode| Ok::<_, Error>((inode, state.copy_of_change(inode)?))).transpose()?;
        if let Some((inode, _)) = replaced {
            events.extend(state.tree.node(inode)?.token.map(|token| (token, Event::Ended)));
        }
        state.pending.record(events, self.remote.now())?;
        if let Some((inode, change)) = replaced {
            state.unlink(inode, change)?;
        }
        for (parent, name) in outdated {
            state.tree.detach(parent, &name, Standing::Superseded)?;
        }
        for (inode, path, stored) in nodes {
            let node = state.tree.node_mut(inode)?;
            (node.path, node.stored, node.reader) = (path, stored, None);
        }
        self.move_name(state, rename)
    }

    fn move_name(&self, state: &mut State, rename: &Rename) -> Result<()> {
        let Rename { inode, from, to, old_path, new_path, .. } = rename;
        state.failures.follow_rename(old_path, new_path);
        state.lock_files.remove(old_path);
        for inode in Vec::from_iter(state.locked.keys().copied()) {
            let left_behind = state.lock_name(inode).filter(|name| is_within(name, old_path));
            if let Some(Ok(name)) = left_behind.map(|name| rename.path_for(name)) {
                state.locked.entry(inode).and_modify(|file| file.moved_to = Some(name));
            }
        }
        state.tree.take(from.0, from.1)?;
        state.tree.attach(to.0, *inode)?;
        state.tree.node_mut(*inode)?.changed = wall_time();
        state.touch(to.0)?;
        self.note_departure(state, from.0)
    }
}

/// After a conflict the name means another's file, which a second try must not take for the caller's.
fn as_busy(error: Error) -> Error {
    if error == Error::Conflict { Errno::BUSY.into() } else { error }
}

impl Rename<'_> {
    /// What it would replace.
    fn target(&self, state: &State, is_folder: bool) -> Result<Option<Inode>> {
        match state.tree.child(self.to.0, self.to.1)? {
            Some(_) if !self.may_replace => Err(Errno::EXIST.into()),
            Some(_) => state.child_of_kind(self.to.0, self.to.1, is_folder).map(Some),
            None => Ok(None),
        }
    }

    /// The names whose [locks](State::lock_over) it rests on.
    fn locks(&self, state: &State) -> BTreeSet<String> {
        let paths = [&self.old_path, &self.new_path].into_iter();
        BTreeSet::from_iter(paths.filter_map(|path| state.lock_over(path)).map(str::to_owned))
    }

    fn move_bases(&self, state: &mut State, now: Duration) {
        // Even a file that no program has opened takes the place of its target.
        state.known(self.inode);
        state.bases.follow_rename(&self.old_path, &self.new_path, now);
    }

    /// The new path of the renamed node, or of something below it.
    fn path_for(&self, path: &str) -> Result<String> {
        let path = format!("{}{}", self.new_path, &path[self.old_path.len()..]);
        if path.len() > PATH_BYTES { Err(Errno::NAMETOOLONG.into()) } else { Ok(path) }
    }

    fn of(&self, from: String, Stored { number, content, attributes, .. }: Stored) -> Result<Renaming> {
        Ok(Renaming {
            to: self.path_for(&from)?,
            from,
            version: number,
            content,
            kind: attributes.kind,
            replaces: None,
        })
    }
}
