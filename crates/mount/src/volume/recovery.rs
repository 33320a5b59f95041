//! Taking up the changes that an earlier mount left.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use keel::VersionNumber;

use super::attempt::Outcome;
use super::{State, Volume};
use crate::Result;
use crate::journal::{Attempt, Change, Notice, Token};
use crate::pending::Entry;
use crate::remote::{Label, Stored};
use crate::tree::{Inode, Node, ROOT, name_of, wall_time};

pub const READS_AT_ONCE: usize = 64;

impl Volume {
    pub(super) async fn recover(&self) -> Result<()> {
        let tokens = self.state.lock().pending.tokens();
        let checks = stream::iter(tokens).map(|token| self.catch_up(token));
        checks.buffer_unordered(READS_AT_ONCE).try_collect::<()>().await?;
        let folders = {
            let mut state = self.state.lock();
            let mut tokens = state.pending.tokens();
            // Of two changes at one path, the one to a newer version is shown.
            tokens.sort_by_key(|token| {
                let replaces = state.pending.get(*token).and_then(|entry| entry.change.replaces);
                replaces.map(std::cmp::Reverse)
            });
            tokens.into_iter().try_for_each(|token| state.show(token))?;
            state.close_inherited(self.remote.now());
            let is_implied = |inode: &Inode| state.tree.node(*inode).is_ok_and(|node| node.token.is_none());
            Vec::from_iter(state.tree.subtree(ROOT).into_iter().skip(1).filter(is_implied))
        };
        stream::iter(folders)
            .map(|inode| self.read_marker(inode))
            .buffer_unordered(READS_AT_ONCE)
            .try_collect()
            .await
    }

    /// Learns of a save of this change that the log does not have. After a power cut it may be newer than all that the
    /// log has, and the change is then done.
    async fn catch_up(&self, token: Token) -> Result<()> {
        let (path, replaces, in_doubt, is_new_file) = {
            let mut state = self.state.lock();
            let change = &state.pending.entry(token).change;
            let is_new_file = change.replaces.is_none() && !change.is_removal && !change.path.ends_with('/');
            (change.path.clone(), change.replaces, change.in_doubt.clone(), is_new_file)
        };
        let is_ours = |attempt| in_doubt.contains(&attempt) || !in_doubt.contains(&Attempt::FORGOTTEN);
        match self.last_own_save(&path, token).await? {
            Some((attempt, Stored { number, content, .. }))
                if Some(number) > replaces && is_ours(attempt) =>
            {
                let saved = Outcome::Saved { revision: attempt.revision, number, content };
                self.conclude(&mut self.state.lock(), token, saved, None)
            }
            // The save's label would have gone with its version, so nothing tells whose file was deleted.
            None if is_new_file && !in_doubt.is_empty() && self.usage().forgets_soon => {
                if let (VersionNumber(1..), false) = self.remote.latest(&path).await? {
                    (self.settings.tell)(Notice::MaybeSavedAgain { path });
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// The newest kept version of this path that this change has saved.
    pub(super) async fn last_own_save(&self, path: &str, token: Token) -> Result<Option<(Attempt, Stored)>> {
        let versions = self.remote.labelled(path, token).await?;
        let is_original = |(label, stored): &&(Label, Stored)| match label.replaces {
            Some(replaced) => stored.number.follows(replaced),
            None => !versions.iter().any(|(same, older)| same == label && older.number < stored.number),
        };
        Ok(versions.iter().find(is_original).map(|(label, stored)| (label.attempt, *stored)))
    }

    async fn read_marker(&self, inode: Inode) -> Result<()> {
        let marker = self.remote.find(&self.path(inode)?).await?.and_then(|item| item.stored);
        self.state.lock().tree.node_mut(inode).map(|node| node.take_marker(marker))
    }
}

impl State {
    /// The files that were open have been closed by the mount's end, and a journal of the first format knows no order.
    fn close_inherited(&mut self, now: Duration) {
        let mut files = Vec::new();
        for (path, token) in self.pending.saves().below("") {
            let Some(Entry { change, closes, .. }) = self.pending.get(token) else { continue };
            // No program has written this copy of another's version, and Keel may refuse it for good.
            let keeps_theirs = change.replaces.is_none()
                && change.contents.unchanged().is_some_and(|source| source.path != path);
            if !path.ends_with('/') && !keeps_theirs {
                files.push((
                    closes.follows,
                    change.attributes.modified.map(|it| (it.seconds, it.nanos)),
                    token,
                ));
            }
        }
        files.sort();
        files.into_iter().for_each(|(.., token)| self.pending.note_close(token, now));
    }

    /// Gives a change a node, unless another has its name. It is sent either way.
    pub(super) fn show(&mut self, token: Token) -> Result<()> {
        let Change { path, replaces, attributes, contents, is_removal, .. } =
            self.pending.entry(token).change.clone();
        if is_removal {
            return Ok(());
        }
        let (top, time) = (self.tree.node(ROOT)?.path.len(), wall_time());
        let Ok(parent) = self.tree.make_way(&path) else { return Ok(()) };
        let stored = replaces.zip(contents.source());
        let stored = stored.map(|(number, it)| Stored {
            number,
            content: it.content,
            attributes,
            time,
            is_own: false,
            is_lost: false,
        });
        let inode =
            match if path.len() == top { Ok(Some(ROOT)) } else { self.tree.child(parent, name_of(&path)) } {
                Ok(None) => self.tree.add(parent, Node::new(path.clone(), attributes, time, stored))?,
                Ok(Some(inode)) => inode,
                Err(_) => return Ok(()),
            };
        let node = self.tree.node_mut(inode)?;
        if node.path == path && node.token.is_none() {
            (node.token, node.attributes, node.stored) = (Some(token), attributes, stored);
            let entry = self.pending.entry(token);
            node.has_new_mode = stored.is_some() && !entry.closes.keeps_mode();
            entry.inode = Some(inode);
        }
        Ok(())
    }
}
