//! The one way in which a voting key signs: sync, then seal everything that waits under one signature.
//!
//! A statement joins a seal only once what it vouches for is synced, because anyone who sees the
//! signature can guess the other leaves. One signature is made at a time, for all rings together, so a
//! slow signer costs latency and no throughput. Commit votes mostly need no signature of their own: see
//! [`crate::veil`].
//!
//! Syncs are spaced out, and votes are signed as soon as they are synced. Other statements wait a little,
//! in the hope of sharing the votes' signature.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use keel_machine::{Action, Instant, Peer, Ticket};
use keel_proof::{MerklePath, Seal, SecretKey, Signature, Statement};
use keel_wire::Tag;

use crate::veil::Veiled;

/// Bounds what strangers can queue behind a slow signer. Votes are never turned away.
const WAITING_STATEMENTS: usize = 16 * 1024;

pub(crate) struct Pledge {
    pub statement: Statement,
    pub audience: Audience,
    pub since: Instant,
}

#[derive(Clone, Copy)]
pub(crate) enum Audience {
    Members,
    Asker(Peer, Tag),
}

pub(crate) struct Sealer {
    key: SecretKey,
    /// The sync that covers the key's record.
    key_sync: Ticket,
    /// The last sync that was needed, that was asked for, and that is done.
    needed: Ticket,
    asked: Ticket,
    done: Ticket,
    unsynced: VecDeque<(Ticket, Pledge)>,
    ready: Vec<Pledge>,
    signing: Option<Vec<(Pledge, MerklePath)>>,
    veiled: Veiled,
    next_sync: Instant,
    next_seal: Instant,
}

impl Sealer {
    pub fn new(key: SecretKey) -> Self {
        Self {
            key,
            key_sync: Ticket(0),
            needed: Ticket(0),
            asked: Ticket(0),
            done: Ticket(0),
            unsynced: VecDeque::new(),
            ready: Vec::new(),
            signing: None,
            veiled: Veiled::default(),
            next_sync: Instant::default(),
            next_seal: Instant::default(),
        }
    }

    pub fn key(&self) -> &SecretKey {
        &self.key
    }

    /// A new key has just been logged.
    pub fn sync_key(&mut self) {
        self.key_sync = self.sync_soon();
    }

    /// Until then a crash would lose the key, so no ring may be asked to seat it.
    pub fn key_is_synced(&self) -> bool {
        self.is_synced(self.key_sync)
    }

    /// Signs nothing more with the old key, and releases nothing that it is signing now.
    pub fn replace_key(&mut self, key: SecretKey) {
        self.key = key;
        self.unsynced.clear();
        self.ready.clear();
        self.signing.iter_mut().for_each(Vec::clear);
        self.veiled = Veiled::default();
    }

    /// Signs this for the members once everything written so far is synced.
    pub fn after_sync(&mut self, since: Instant, statement: Statement) {
        let pledge = Pledge { since, statement, audience: Audience::Members };
        let ticket = self.sync_soon();
        self.unsynced.push_back((ticket, pledge));
    }

    /// The sync that will cover everything written so far.
    pub fn sync_soon(&mut self) -> Ticket {
        self.needed = Ticket(self.asked.0 + 1);
        self.needed
    }

    pub fn is_synced(&self, ticket: Ticket) -> bool {
        ticket <= self.done
    }

    /// Signs a statement that rests on no unsynced write.
    pub fn at_once(&mut self, since: Instant, statement: Statement, to: Peer, tag: Tag) {
        if self.ready.len() < WAITING_STATEMENTS {
            self.ready.push(Pledge { since, statement, audience: Audience::Asker(to, tag) });
        }
    }

    pub fn synced(&mut self, synced: Ticket) {
        self.done = self.done.max(synced);
        let count = self.unsynced.partition_point(|(ticket, _)| *ticket <= synced);
        if count > 0 {
            self.next_seal = Instant::default();
        }
        self.ready.extend(self.unsynced.drain(..count).map(|(_, pledge)| pledge));
    }

    pub fn signed(&mut self, signature: Signature) -> Vec<(Pledge, Seal)> {
        let sealed = self.signing.take().expect("a signature comes only when asked for");
        self.veiled.signed(signature);
        sealed.into_iter().map(|(pledge, path)| (pledge, Seal { path, signature })).collect()
    }

    /// The synced commits that were signed ahead.
    pub fn unveil(&mut self) -> Vec<(Pledge, Seal)> {
        let mut seals = Vec::new();
        let signed =
            |pledge: &mut Pledge| self.veiled.unveil(&pledge.statement).map(|it| seals.push(it)).is_some();
        let pledges: Vec<_> = self.ready.extract_if(.., signed).collect();
        pledges.into_iter().zip(seals).collect()
    }

    pub fn poll(&mut self, now: Instant, spacing: Duration, out: &mut Vec<Action>) {
        if self.sync_due().is_some_and(|due| due <= now) {
            (self.asked, self.next_sync) = (self.needed, now + spacing);
            out.push(Action::Sync(self.asked));
        }
        if self.seal_due().is_some_and(|due| due <= now) {
            let pledges = mem::take(&mut self.ready);
            let statements: Vec<_> = pledges.iter().map(|pledge| &pledge.statement).collect();
            let (root, paths) = self.veiled.cover(&self.key, &statements);
            self.signing = Some(pledges.into_iter().zip(paths).collect());
            self.next_seal = now + spacing * 2;
            out.push(Action::Sign(self.key.clone(), root));
        }
    }

    /// Since when the oldest unsynced vote has waited.
    pub fn unsynced_since(&self) -> Option<Instant> {
        self.unsynced.front().map(|(_, pledge)| pledge.since)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.sync_due().into_iter().chain(self.seal_due()).min()
    }

    fn sync_due(&self) -> Option<Instant> {
        (self.needed > self.asked).then_some(self.next_sync)
    }

    fn seal_due(&self) -> Option<Instant> {
        (self.signing.is_none() && !self.ready.is_empty()).then_some(self.next_seal)
    }
}
