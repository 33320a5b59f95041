//! Keeping the [order](crate::order): when a commit's turn has come, and what becomes of those behind one that fails.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::sending::Awaited;
use super::{State, Volume};
use crate::journal::{Event, Token, skipped_changes};
use crate::order::Progress;
use crate::pending::{Flushed, Pending};
use crate::process::may_have_open;
use crate::remote::Request;
use crate::tree::name_of;
use crate::{Error, Result};

/// What a commit must name, and how many requests it then rests on.
#[derive(Default)]
pub struct Lead {
    pub request: Option<Request>,
    pub depth: u64,
    pub most_depth: u64,
}

impl Volume {
    /// Returns once a commit at this path can be sent without passing any place before `number`. `refused` is the request
    /// that its last try named in vain.
    pub(super) async fn turn(&self, number: u64, path: &str, refused: Option<&Request>) -> Lead {
        loop {
            let mut progress = {
                let state = self.state.lock();
                let order = &state.pending.order;
                let Some(place) = order.before(number) else { return Lead::default() };
                match &*place.progress.borrow() {
                    Progress::Applied => return Lead::default(),
                    Progress::Sent { request, path: earlier, depth, .. }
                        if !refused.is_some_and(|refused| Arc::ptr_eq(refused, request))
                            && *depth < order.most_depth()
                            && self.remote.can_follow(earlier, path) =>
                    {
                        return Lead {
                            request: Some(request.clone()),
                            depth: depth + 1,
                            most_depth: order.most_depth(),
                        };
                    }
                    _ => {}
                }
                place.progress.subscribe()
            };
            _ = progress.changed().await;
        }
    }

    /// Sends the closes up to this one at once, and waits until Keel has them, under whichever names.
    pub(super) async fn flush_closes(&self, last: u64) -> Result<()> {
        let tokens = {
            let mut state = self.state.lock();
            state.place_flushed(last, self.remote.now());
            state.pending.closed_up_to(last)
        };
        self.wait_for(tokens, Awaited::ClosesUpTo(last), self.patience())
            .await
            .or_else(Error::unless_conflict)
    }

    /// The same for every close so far, and for the folders that have been made or changed.
    pub(super) async fn flush_finished(&self) -> Result<()> {
        let (last, folders) = {
            let pending = &self.state.lock().pending;
            (
                pending.order.last(),
                Vec::from_iter(pending.changed_folders().into_iter().map(|(_, token)| token)),
            )
        };
        let (files, folders) = tokio::join!(self.flush_closes(last), self.flush(folders));
        files.and(folders.or_else(Error::unless_conflict))
    }

    /// Lets the later changes pass one that Keel refuses, if the user has said so, or has removed its file. Returns whether
    /// it does.
    pub(super) fn skip_if_allowed(&self, state: &mut State, token: Token) -> bool {
        let pending = &mut state.pending;
        let Some(entry) = pending.get(token) else { return false };
        if !entry.is_refused || entry.sending.is_some() || entry.closes.first_number().is_none() {
            return false;
        }
        let mut tokens = if entry.change.is_removal { pending.removed_and_unneeded() } else { Vec::new() };
        if !tokens.contains(&token) {
            if !skipped_changes(&self.journal).contains(&token) {
                return false;
            }
            tokens = vec![token];
        }
        let now = self.remote.now();
        if pending.record(Vec::from_iter(tokens.iter().map(|token| (*token, Event::Skipped))), now).is_err() {
            return false;
        }
        tokens.into_iter().for_each(|token| self.schedule(pending, token, now));
        true
    }
}

impl State {
    /// ⚠ Call this before anything that follows the number `last` is sent. A file is closed once its opener has no
    /// descriptor of it, though a child may keep a copy for long. Returns whether any such file has got its place.
    pub(super) fn place_flushed(&mut self, last: u64, now: Duration) -> bool {
        let mut has_placed = false;
        while let Some((number, Flushed { token, opener, .. })) = self.pending.take_flushed(last) {
            let path = self.pending.entry(token).change.path.clone();
            // A rename that is under way must not come to wait for a file that it has frozen.
            if !self.is_frozen(&path) && !may_have_open(opener, name_of(&path)) {
                self.pending.note_close_at(token, number, now);
                has_placed = true;
            }
        }
        has_placed
    }
}

impl Pending {
    /// The folders that have been made or changed, in the order of their paths.
    pub(super) fn changed_folders(&self) -> Vec<(String, Token)> {
        let folders = self.saves().below("").filter(|(path, _)| path.ends_with('/'));
        Vec::from_iter(folders.map(|(path, token)| (path.into(), token)))
    }

    /// The changes that have a place up to this one.
    fn closed_up_to(&self, last: u64) -> Vec<Token> {
        let is_first = |(number, token): &(u64, Token)| {
            self.get(*token).is_some_and(|entry| entry.closes.first_number() == Some(*number))
        };
        Vec::from_iter(self.order.within(..=last).filter(is_first).map(|(_, token)| token))
    }

    /// The removed files that Keel has never had, and that still have places. One is left out if a saved file was removed
    /// while it stood between that and a later file, as in `sort f > t; rm f; uniq t > u; rm t`.
    fn removed_and_unneeded(&self) -> Vec<Token> {
        let removals =
            Vec::from_iter(self.removals().below("").filter_map(|(_, it)| Some((it, self.get(it)?))));
        let of_saved = removals.iter().filter(|(_, entry)| entry.change.replaces.is_some());
        let of_saved = BTreeSet::from_iter(of_saved.map(|(_, entry)| entry.closes.follows));
        let files =
            self.order.within(..).filter(|(_, it)| self.get(*it).is_some_and(|it| !it.change.is_removal));
        let files = BTreeSet::from_iter(files.map(|(number, _)| number));
        let mut tokens = Vec::new();
        for (token, entry) in removals {
            let Some(first) = entry.closes.first_number().filter(|_| entry.is_unsent()) else { continue };
            let removal = of_saved.range(first..).next();
            let last_file = files.range(..=entry.closes.follows).next_back();
            if removal.is_none() || removal >= last_file {
                tokens.push(token);
            }
        }
        tokens
    }

    /// Tells those who wait for this place, or for anything behind it, that it has failed. After a refusal, the attempts
    /// behind it end too.
    pub(super) fn fail_behind(&mut self, number: u64, error: &Error, now: Duration) {
        let is_refused = !matches!(error, Error::Unavailable(_));
        // In an outage thousands fail, and the first speaks for all.
        if !is_refused && !self.order.is_next(number) {
            return;
        }
        for entry in self.entries_mut() {
            let closes = &entry.closes;
            let behind = entry.waiters.extract_if(.., |waiter| {
                closes.needed_for(waiter.revision) >= number && (is_refused || now >= waiter.patient_until)
            });
            behind.for_each(|waiter| _ = waiter.answer.send(Err(error.clone())));
            if is_refused && closes.first_number().unwrap_or(closes.follows) >= number {
                entry.sending.iter().for_each(|sending| sending.cancel.cancel());
            }
        }
    }
}
