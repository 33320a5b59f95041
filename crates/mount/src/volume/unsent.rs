//! Removing or renaming a file that still has a place in the [line](crate::order).
//!
//! Its closed state is given up only if Keel then goes through no state that the mount did not. Otherwise it is saved under
//! its old name, and removed in its turn.

use std::collections::BTreeSet;
use std::time::Duration;

use rustix::io::Errno;

use super::{State, Volume};
use crate::Result;
use crate::journal::{Change, Event, Token, UnderLease};
use crate::order::SETTLE;
use crate::pending::Pending;
use crate::tree::Inode;

impl Volume {
    /// Follows the events of a removal.
    pub(super) fn after_removal(&self, state: &mut State, token: Token) {
        let (pending, now) = (&mut state.pending, self.remote.now());
        if pending.get(token).is_some() {
            let is_needed = pending.behind(token).next().is_some();
            let entry = pending.entry(token);
            (entry.inode, entry.retry_at) = (None, Duration::ZERO);
            if !is_needed {
                entry.sending.iter().for_each(|sending| sending.cancel.cancel());
            }
            self.schedule(pending, token, now);
        }
        while let Some(token) = pending.removed_at_the_end()
            && pending.record(vec![(token, Event::Ended)], now).is_ok()
        {}
        self.skip_if_allowed(state, token);
        self.work.notify_one();
    }

    /// Renames a file between held folders, in one frame of the journal. The caller moves its node.
    pub(super) fn rename_unsent_file(
        &self,
        state: &mut State,
        inode: Inode,
        target: Option<Inode>,
        path: &str,
    ) -> Result<()> {
        let (node, pending, now) = (state.tree.node(inode)?, &state.pending, self.remote.now());
        let (source, entry) = node.token.and_then(|it| Some((it, pending.get(it)?))).ok_or(Errno::STALE)?;
        let replaced = target.map(|target| state.copy_of_change(target)).transpose()?;
        let heir = target.and_then(|target| state.tree.node(target).ok()?.token);
        let first = entry.closes.first_number();
        let is_at_the_end = first.is_none_or(|first| {
            pending.behind(source).next().is_none()
                && pending.removals_in_the_way(path).all(|removal| removal.closes.follows < first)
        });
        let mut events = Vec::new();
        let token = match heir {
            None if is_at_the_end => {
                events.push((source, Event::Redirected { path: path.into(), replaces: None }));
                source
            }
            None => {
                let token = Token(fastrand::u64(..));
                events.push((token, Event::Begun(Change { path: path.into(), ..entry.change.clone() })));
                token
            }
            // To another site it is an overwrite, so the name is never missing.
            Some(token) => {
                events.push((token, Event::Replaced(entry.change.contents.clone(), entry.change.attributes)));
                token
            }
        };
        events.extend(pending.follows(token));
        if token != source {
            let number = match first.filter(|_| is_at_the_end) {
                Some(first) => match pending.order.within(..first).next_back() {
                    Some((before, owner)) if owner == token => Some(before),
                    _ => Some(first),
                },
                None if node.writers == 0 || first.is_some() => Some(pending.order.last() + 1),
                None => None,
            };
            match number.filter(|_| !is_at_the_end) {
                // Its old name goes only once Keel has the new one.
                Some(number) => events.extend([(source, Event::Follows(number)), (source, Event::Removed)]),
                None => events.push((source, Event::Ended)),
            }
            events.extend(number.map(|number| (token, Event::Closed(number))));
        }
        state.pending.record(events, now)?;
        if let Some((target, change)) = target.zip(replaced) {
            state.bases.follow_removal(path);
            state.unlink(target, change)?;
        }
        state.tree.node_mut(inode)?.token = Some(token);
        state.pending.entry(token).inode = Some(inode);
        self.schedule(&mut state.pending, token, now + SETTLE);
        if token != source {
            self.after_removal(state, source);
        }
        Ok(())
    }
}

impl Pending {
    /// What the log gets when this change's file is removed. The change need not have begun.
    pub(super) fn events_of_removal(
        &self,
        token: Token,
        change: &Change,
        may_be_in_keel: bool,
    ) -> Vec<(Token, Event)> {
        let mut removal = Vec::from_iter(self.follows(token).into_iter().chain([(token, Event::Removed)]));
        let first = self.get(token).and_then(|entry| entry.closes.first_number());
        match (first, &Vec::from_iter(self.behind(token).take(2))[..]) {
            (_, []) if !may_be_in_keel => return vec![(token, Event::Ended)],
            // What waited for the new bytes must not find the old ones.
            (Some(first), []) => removal.extend([(token, Event::Skipped), (token, Event::Closed(first))]),
            // The one that was made from it, perhaps. What waited for this now waits for that.
            (Some(first), [(_, next)]) if !may_be_in_keel && self.may_advance(*next) => {
                return vec![(token, Event::Ended), (*next, Event::Advanced(first))];
            }
            // A job that runs again removes its old marker first, which must not stay beside new output.
            _ if change.replaces.is_some() && !change.path.ends_with('/') => {
                removal.push((token, Event::Closed(self.order.last() + 1)))
            }
            _ => {}
        }
        removal
    }

    /// Makes an overwrite of a removal that still waits and the new file that has just been closed under its name. Otherwise
    /// each file of `rm f; make f` would take two round trips, one after another. Returns the change that goes on.
    pub(super) fn take_over_removal(&mut self, token: Token, now: Duration) -> Option<Token> {
        let new = self
            .get(token)
            .filter(|it| it.is_unsent() && it.closes.unsaved().is_empty() && it.waiters.is_empty())?;
        let [heir] = Vec::from_iter(self.removals().at(&new.change.path))[..] else { return None };
        let old = self.get(heir)?;
        let may_have_left = old.is_inherited || old.failures > 0;
        let is_at_the_end =
            match old.closes.unsaved().back().filter(|close| close.revision == old.change.revision) {
                Some(removal) => self.number_for(heir) == removal.number,
                None => {
                    old.sending.as_ref().is_none_or(|sending| sending.last_place > 0)
                        && self.order.within(old.closes.follows + 1..).next().is_none()
                }
            };
        if may_have_left
            || !is_at_the_end
            || old.is_displaced
            || new.is_displaced
            || new.change.contents.source().is_some()
        {
            return None;
        }
        let replaced = Event::Replaced(new.change.contents.clone(), new.change.attributes);
        let (inode, closed) = (new.inode, Event::Closed(self.number_for(heir)));
        let lease = new.lease().map(|lease| UnderLease { after: old.change.revision, ..lease.clone() });
        let mut events = Vec::from_iter(lease.map(|lease| (heir, Event::Leased(lease))));
        events.extend([(token, Event::Ended), (heir, replaced), (heir, closed)]);
        let early_upload = self.entry(token).early_upload.take();
        self.record(events, now).ok()?;
        let entry = self.entry(heir);
        (entry.inode, entry.early_upload) = (inode, early_upload);
        Some(heir)
    }

    fn may_advance(&self, token: Token) -> bool {
        self.get(token).is_some_and(|it| it.sending.is_none()) && !self.follows_a_removal(token, u64::MAX)
    }

    /// A removed file that Keel has never had, and that no place is behind.
    fn removed_at_the_end(&self) -> Option<Token> {
        let (_, token) = self.order.within(..).next_back()?;
        let entry = self.get(token)?;
        (entry.change.is_removal && entry.is_unsent() && self.behind(token).next().is_none()).then_some(token)
    }

    /// The last close before all those in a held folder, if they can keep their places under its new name. They cannot if
    /// another file was closed after one of them, or if what had that name must wait for them.
    pub(super) fn last_before_folder(&self, folder: &str, new_name: &str) -> Option<u64> {
        let own = BTreeSet::from_iter(self.saves().below(folder).map(|(_, token)| token));
        let firsts = own.iter().filter_map(|token| self.get(*token)?.closes.first_number());
        let first = firsts.min().unwrap_or(self.order.last() + 1);
        let replaced = self.saves().below(new_name).chain(self.removals().below(new_name));
        let mut replaced =
            replaced.filter_map(|(_, it)| self.get(it)).chain(self.removals_in_the_way(new_name));
        let mut removed = self.removals().below(folder).filter_map(|(_, token)| self.get(token));
        let keeps_order = self.order.within(first..).all(|(_, token)| own.contains(&token))
            && replaced.all(|entry| entry.closes.follows < first)
            && removed.all(|entry| entry.closes.first_number().is_none());
        keeps_order.then_some(first - 1)
    }
}
