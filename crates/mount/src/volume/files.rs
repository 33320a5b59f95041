//! Reading and changing an inode.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keel::exact::CONTENT_BYTES;
use keel::{Attributes, Timestamp};
use rustix::io::Errno;

use super::early::EARLY_BYTES;
use super::{Stat, State, Volume};
use crate::basis::Known;
use crate::journal::{Attempt, Contents, Event, Plan, Source, Token};
use crate::order::SETTLE;
use crate::process::Process;
use crate::remote::Reader;
use crate::tree::{Inode, Standing, wall_time};
use crate::{Error, Result};

/// In an outage, cached bytes can still be read after this long.
const ASK_IF_KEPT: Duration = Duration::from_secs(1);

/// What to change of an inode.
#[derive(Clone, Copy, Debug, Default)]
pub struct Description {
    pub size: Option<u64>,
    pub mode: Option<u32>,
    pub modified: Option<Timestamp>,
    pub accessed: Option<Timestamp>,
}

impl Volume {
    /// A writer fails with `ESTALE` if the name has passed to another inode since the kernel looked it up, a moment ago.
    /// The kernel then looks again.
    pub fn open(&self, inode: Inode, writes: bool) -> Result<()> {
        let mut state = self.state.lock();
        let node = state.tree.node_mut(inode)?;
        if writes && matches!(node.standing, Standing::Displaced | Standing::Superseded) {
            return Err(Errno::STALE.into());
        }
        node.is_news_until = Duration::ZERO;
        (node.opens, node.writers) = (node.opens + 1, node.writers + u32::from(writes));
        Ok(())
    }

    /// For a mount of an earlier state, which looks no name up twice. Fails if Keel no longer serves this file.
    pub async fn require_kept(&self, inode: Inode) -> Result<()> {
        match tokio::time::timeout(ASK_IF_KEPT, self.remote.find(&self.path(inode)?)).await {
            Ok(Err(refusal @ Error::Refused(..))) => Err(refusal),
            Ok(Ok(None)) => Err(Error::Refused(Errno::IO, "that version is no longer kept".into())),
            _ => Ok(()),
        }
    }

    /// A descriptor that can write has been closed. Others may remain. `opener` is given if the program that opened the
    /// file has closed it.
    pub fn reserve_place(&self, inode: Inode, opener: Option<Process>) {
        let State { tree, pending, .. } = &mut *self.state.lock();
        if let Some(token) = tree.node(inode).ok().and_then(|node| node.token) {
            pending.reserve(token, opener);
        }
    }

    pub fn close(&self, inode: Inode, writes: bool) {
        let State { tree, pending, bases, frozen, .. } = &mut *self.state.lock();
        let Ok(node) = tree.node_mut(inode) else { return };
        (node.opens, node.writers) = (node.opens - 1, node.writers - u32::from(writes));
        if node.opens == 0 {
            node.reader = None;
            if self.is_writable() {
                bases.of(node).into_iter().for_each(Known::note_last_close);
            }
        }
        if let Some(token) = node.token.filter(|_| writes && node.writers == 0) {
            let token = pending.take_over_removal(token, self.remote.now()).unwrap_or(token);
            node.token = Some(token);
            // ⚠ A rename that is under way must not come to wait for a file that it has frozen.
            let reserved = pending.reserved_for(token).filter(|_| frozen.is_empty());
            pending.note_close_at(token, reserved.unwrap_or(pending.number_for(token)), self.remote.now());
            self.work.notify_one();
        }
        tree.drop_if_unused(inode);
    }

    pub async fn read(&self, inode: Inode, offset: u64, length: u64) -> Result<Bytes> {
        let (plan, reader) = self.plan(inode, offset, length)?;
        plan.read(reader.as_ref()).await
    }

    fn plan(&self, inode: Inode, offset: u64, length: u64) -> Result<(Plan, Option<Arc<dyn Reader>>)> {
        let mut state = self.state.lock();
        if offset == 0 {
            // It fails only if the file's folder is gone.
            _ = self.prefetch_after(&mut state, inode);
        }
        if self.is_writable() {
            state.known(inode).into_iter().for_each(Known::note_read);
        }
        let node = state.tree.node(inode)?;
        let saved =
            Contents::of(node.stored.map(|it| Source { path: node.path.clone(), content: it.content }));
        let contents = state.change_of(node).map_or(&saved, |change| &change.contents);
        let plan = contents.plan(offset..offset.saturating_add(length));
        let reader = contents.source().map(|source| match &node.reader {
            Some((content, reader)) if *content == source.content => (*content, reader.clone()),
            _ => (source.content, self.remote.open(source)),
        });
        if node.opens > 0 {
            state.tree.node_mut(inode)?.reader = reader.clone();
        }
        Ok((plan, reader.map(|(_, reader)| reader)))
    }

    /// Fails with `ENOSPC` if the journal's disk is nearly full. [`Self::make_room`] may then help.
    pub fn write(self: &Arc<Self>, inode: Inode, offset: u64, bytes: &[u8]) -> Result<()> {
        if offset.saturating_add(bytes.len() as u64) > CONTENT_BYTES {
            return Err(Errno::FBIG.into());
        } else if bytes.is_empty() {
            return Ok(());
        }
        let run = self.spool.lock().append(bytes)?;
        let mut state = self.state.lock();
        let size = state.stat(inode)?.size;
        self.alter(&mut state, inode, vec![Event::Written { offset, run, time: wall_time() }])?;
        if (size..offset + bytes.len() as u64).contains(&EARLY_BYTES)
            && let Some(token) = state.tree.node(inode)?.token
        {
            self.begin_early_upload(&mut state, token);
        }
        Ok(())
    }

    pub fn describe(
        &self,
        inode: Inode,
        Description { size, mode, modified, accessed }: Description,
    ) -> Result<Stat> {
        let (mut state, time) = (self.state.lock(), wall_time());
        let (stat, node) = (state.stat(inode)?, state.tree.node_mut(inode)?);
        if node.opens == 0 && matches!(node.standing, Standing::Superseded | Standing::Displaced) {
            return Err(Errno::STALE.into());
        } else if size > Some(CONTENT_BYTES) {
            return Err(Errno::FBIG.into());
        }
        (node.changed, node.accessed) = (time, accessed.or(node.accessed).or(stat.attributes.modified));
        let old = stat.attributes;
        let modified = modified.or(size.map(|_| time)).or(old.modified).unwrap_or(time);
        let new = Attributes::new(old.kind, mode.or(old.mode).unwrap_or_default(), modified);
        let resized = size.filter(|size| *size != stat.size).map(|size| Event::Resized { size, time });
        if resized.is_some() || new != old {
            self.alter(
                &mut state,
                inode,
                Vec::from_iter(resized.into_iter().chain([Event::Described(new)])),
            )?;
        }
        let node = state.tree.node_mut(inode)?;
        node.has_new_mode |= mode.is_some() && node.token.is_some();
        state.stat(inode)
    }

    /// Applies events to a node's change, which is begun if there is none.
    pub(super) fn alter(&self, state: &mut State, inode: Inode, events: Vec<Event>) -> Result<()> {
        self.keep_unread(state, inode, &events)?;
        let leased = self.lease_before_edit(state, inode);
        let (State { tree, pending, failures, .. }, now) = (state, self.remote.now());
        let node = tree.node_mut(inode)?;
        if let Standing::Unlinked(change) = &mut node.standing {
            events.into_iter().for_each(|event| change.apply(event));
            node.attributes = change.attributes;
        } else if node.path.is_empty() || (node.folder.is_some() && !node.is_named()) {
            // The top of a project has no marker.
            let mut change = node.new_change();
            events.into_iter().for_each(|event| change.apply(event));
            node.attributes = change.attributes;
        } else {
            let token = node.token.unwrap_or_else(|| Token(fastrand::u64(..)));
            let first = match pending.get(token) {
                Some(entry) => entry.is_inherited.then_some(Event::Sent(Attempt::FORGOTTEN)),
                None => Some(Event::Begun(node.new_change())),
            };
            let mut all = Vec::from_iter(first.map(|event| (token, event)));
            if node.token.is_none() && node.stored.is_some() && node.folder.is_none() {
                all.push((token, Event::KeepsMode));
            }
            all.extend(pending.follows(token));
            all.extend(leased.map(|event| (token, event)));
            all.extend(events.into_iter().map(|event| (token, event)));
            // A file that is changed by its name, as by `truncate` or `touch`, is finished at once.
            if node.writers == 0 && node.folder.is_none() {
                all.push((token, Event::Closed(pending.number_for(token))));
                self.work.notify_one();
            }
            pending.record(all, now)?;
            let entry = pending.entry(token);
            entry.is_inherited = false;
            (entry.inode, node.attributes) = (Some(inode), entry.change.attributes);
            if node.token.replace(token).is_none() {
                self.schedule(pending, token, now + SETTLE);
                if node.folder.is_none() {
                    failures.start_afresh(&node.path);
                }
            }
        }
        node.changed = wall_time();
        Ok(())
    }
}
