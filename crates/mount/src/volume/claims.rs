//! Exclusive creates in new folders, with no round trip for each.
//!
//! Another site may be making the same folder. So the first such create *claims* it: it takes the folder's
//! [lease](super::leases), and finds that Keel has nothing there. Keel refuses other mounts' claims and exclusive creates under
//! that lease, which lasts until it has the files that were made here.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use keel::exact::lease::Rival;
use tokio::sync::OwnedMutexGuard;

use super::leases::{Lease, pause};
use super::{State, Volume};
use crate::journal::Token;
use crate::remote::LeaseName;
use crate::tree::{Inode, folders_of};
use crate::{Error, Result};

/// By folder. Each is forgotten with its lease.
pub type Claims = BTreeMap<String, Claim>;

#[derive(Default)]
pub struct Claim {
    /// Whether Keel has given its lease, so that other sites may be waiting for it.
    is_granted: bool,
    /// The files that were made exclusively under it, and that Keel may not have yet.
    files: BTreeSet<String>,
    /// The last close before a name left the folder while it had such files. If that was a lock file, its next holder must
    /// see all that was closed.
    follows: u64,
}

/// Keeps a claim's lease until it is dropped.
pub struct Claimed {
    folder: String,
    _lease: OwnedMutexGuard<Lease>,
}

impl Volume {
    /// Claims this folder, or one above it. `None` if Keel must decide its names.
    pub(super) async fn claim(&self, parent: &str) -> Result<Option<Claimed>> {
        loop {
            let Some(folder) = self.state.lock().folder_to_claim(parent) else { return Ok(None) };
            // The claim would end before Keel had the file.
            if self.state.lock().refusal_in_line().is_some() {
                self.state.lock().pending.end_holds(parent);
                return Ok(None);
            }
            let lease = self.lease_to_claim(&folder, parent).await;
            if let Some(claim) = self.state.lock().claims.get_mut(&folder) {
                claim.is_granted = lease.is_ok();
            }
            match lease {
                Ok(lease) => return Ok(Some(Claimed { folder, _lease: lease })),
                Err(error @ Error::Unavailable(_)) => return Err(error),
                Err(Error::Leased(Rival::Folder)) if folder == parent => {
                    self.save_what_is_claimed().await?;
                    pause().await;
                }
                // Another site is at work in it, or this user can have no lease.
                Err(_) => self.state.lock().pending.end_holds(&folder),
            }
        }
    }

    /// A mount that waits for a claim holds back nothing under its own, for which the rival may be waiting.
    async fn save_what_is_claimed(&self) -> Result<()> {
        let changes = {
            let state = self.state.lock();
            let granted = state.claims.iter().filter(|(_, claim)| claim.is_granted);
            Vec::from_iter(granted.flat_map(|(folder, _)| state.changes_below(folder)))
        };
        match self.flush(changes).await {
            Err(error @ Error::Unavailable(_)) => Err(error),
            // A refusal ends the claims too.
            _ => Ok(()),
        }
    }

    async fn lease_to_claim(&self, folder: &str, parent: &str) -> Result<OwnedMutexGuard<Lease>> {
        let name = LeaseName::exclusive(folder);
        if self.state.lock().claims.contains_key(folder) {
            return self.lease_while_held(&name, parent).await;
        }
        // What a folder had before it was removed and made again would pass for another site's.
        let removals = self.state.lock().removals_in_new_folders();
        self.state.lock().pending.restart_holds(parent, self.remote.now());
        self.flush(removals).await.or_else(Error::unless_conflict)?;
        self.lease_while_held(&name, parent).await
    }

    /// Taking a lease ends the holds of the folders that Keel turns out to have.
    async fn lease_while_held(&self, name: &LeaseName, parent: &str) -> Result<OwnedMutexGuard<Lease>> {
        let note = || {
            let mut state = self.state.lock();
            state.claims.entry(name.path.clone()).or_default();
            state.pending.restart_holds(parent, self.remote.now());
        };
        note();
        let lease = self.lease(name).await;
        note();
        lease
    }

    /// So that whoever is told that all is saved can move it.
    pub(super) async fn end_needless_claims(&self) {
        let needless = |folder: &str| self.state.lock().needs_claim(folder, self.remote.now()) == Some(false);
        let folders = Vec::from_iter(self.state.lock().claims.keys().cloned());
        let ends = folders.into_iter().filter(|folder| needless(folder)).map(|folder| async move {
            let name = LeaseName::exclusive(&folder);
            let Some(lease) = self.state.lock().leases.get(&name).cloned() else { return };
            let mut lease = lease.lock().await;
            if needless(&folder) {
                // If this fails, it is tried again in the background.
                _ = self.end_lease(&name, &mut lease).await;
            }
        });
        join_all(Vec::from_iter(ends)).await;
    }
}

impl State {
    /// A claim keeps others out, so the first is of the file's own folder. A second in one new tree is of the folder that has
    /// both, so a tree takes at most one for each of its levels.
    fn folder_to_claim(&self, parent: &str) -> Option<String> {
        if !self.pending.is_held(parent) {
            return None;
        }
        let held = || folders_of(parent).filter(|folder| self.pending.is_held(folder));
        let has_a_claim_below = |folder: &&str| {
            let next = self.claims.range((*folder).to_owned()..).next();
            next.is_some_and(|(claimed, _)| claimed.starts_with(folder))
        };
        let claimed = held().find(|folder| self.claims.contains_key(*folder));
        Some(claimed.or_else(|| held().filter(has_a_claim_below).last()).unwrap_or(parent).into())
    }

    fn removals_in_new_folders(&self) -> Vec<Token> {
        let may_be_in_keel = |(path, token): &(&str, Token)| {
            folders_of(path).any(|folder| self.pending.is_held(folder))
                && (path.ends_with('/') || self.pending.get(*token).is_some_and(|entry| !entry.is_unsent()))
        };
        Vec::from_iter(self.pending.removals().below("").filter(may_be_in_keel).map(|(_, token)| token))
    }

    /// Returns whether this file may be made here, since nothing of the claimed folder has been sent meanwhile.
    pub(super) fn add_to_claim(&mut self, Claimed { folder, .. }: &Claimed, path: &str) -> bool {
        let is_held = self.pending.is_held(folder);
        if is_held {
            self.claims.entry(folder.clone()).or_default().files.insert(path.into());
        }
        is_held
    }

    pub(super) fn note_departure_from_claims(&mut self, parent: Inode) -> Result<()> {
        for folder in folders_of(&self.tree.node(parent)?.path) {
            if let Some(claim) = self.claims.get_mut(folder).filter(|claim| !claim.files.is_empty()) {
                claim.follows = self.pending.order.last();
            }
        }
        Ok(())
    }

    /// Whether a claim must still be kept. `None` if the folder has none.
    pub(super) fn needs_claim(&mut self, folder: &str, now: Duration) -> Option<bool> {
        // A refusal may last for good, and other sites would wait as long.
        let is_stopped = self.refusal_in_line().is_some();
        let (claim, pending) = (self.claims.get_mut(folder)?, &self.pending);
        if is_stopped {
            return Some(pending.is_held(folder) && now < pending.held_until(folder));
        }
        let is_new = |token| pending.get(token).is_some_and(|entry| entry.change.replaces.is_none());
        let is_unsaved =
            |path: &String| pending.saves().at(path).chain(pending.removals().at(path)).any(is_new);
        while claim.files.first().is_some_and(|path| !is_unsaved(path)) {
            claim.files.pop_first();
        }
        let has_earlier_closes = pending.order.within(..=claim.follows).next().is_some();
        Some(pending.is_held(folder) || !claim.files.is_empty() || has_earlier_closes)
    }
}
