//! The only way in which a voting key signs: sync the vote log, and then cover all waiting statements with one
//! signature.
//!
//! Rule D1: a statement joins a batch only once the log is synced with everything that the statement vouches for.
//! Holding back the statement's Merkle path would not be enough, because anyone who sees the signature can guess
//! the other leaves.
//!
//! One signature is made at a time, for all the rings that share a key, so a slow signer costs latency but not
//! throughput. Most commit votes need no signature of their own: see [`super::presigned_commit`].
//!
//! Each poll starts one sync, for all the rings, and its votes are signed as soon as it ends. Receipts and attestations
//! wait for such a sync for up to a tick, so that they share its signature.
//!
//! The catalog has a new key in each epoch. That key signs directly on this thread, so it never delays the other
//! rings' signature.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use keel_machine::{Action, Instant, Peer, Ticket};
use keel_proof::{BatchSignature, MerklePath, SecretKey, Signature, Statement, merkle_paths};
use keel_proof::{RingId, Verifier};
use keel_wire::Tag;

use crate::signer::keyring::Keyring;
use crate::signer::presigned_commit::PresignedCommits;

/// The most receipts and attestations that may wait, which bounds what clients can queue behind a slow signer.
/// Votes are never turned away.
const WAITING_STATEMENTS: usize = 16 * 1024;

/// A statement that waits for a sync or for its signature.
pub(crate) struct PendingSignature {
    pub statement: Statement,
    pub audience: Audience,
    /// When the signature was asked for.
    pub since: Instant,
    key: SecretKey,
}

/// Where a statement goes once it is signed.
#[derive(Clone, Copy)]
pub(crate) enum Audience {
    /// A vote or a VIEW-CHANGE, for the ring's members.
    Members,
    /// A receipt or an attestation, for the peer that asked for it.
    ReplyTo(Peer, Tag),
}

pub(crate) struct BatchSigner {
    pub keys: Keyring,
    /// The sync that covers the log record of the newest key.
    key_sync: Ticket,
    /// The latest sync that something waits for.
    needed: Ticket,
    /// The latest sync that was started.
    asked: Ticket,
    /// The latest sync that has finished.
    done: Ticket,
    /// The statements that wait for a sync, each with that sync's ticket.
    unsynced: VecDeque<(Ticket, PendingSignature)>,
    /// The statements that wait only for a signature.
    ready: Vec<PendingSignature>,
    /// The same, for the statements that the catalog's own key signs.
    ready_in_catalog: Vec<PendingSignature>,
    /// The batch whose root is being signed, with each statement's Merkle path.
    signing: Option<Vec<(PendingSignature, MerklePath)>>,
    presigned: PresignedCommits,
}

impl BatchSigner {
    pub fn new(keys: Keyring) -> Self {
        Self {
            keys,
            key_sync: Ticket(0),
            needed: Ticket(0),
            asked: Ticket(0),
            done: Ticket(0),
            unsynced: VecDeque::new(),
            ready: Vec::new(),
            ready_in_catalog: Vec::new(),
            signing: None,
            presigned: PresignedCommits::default(),
        }
    }

    /// Whether this ring's statements are signed with the catalog's own key.
    fn has_own_key(&self, ring: RingId) -> bool {
        ring == RingId::CATALOG && self.keys.catalog.seated_in.is_some()
    }

    fn queue_for(&mut self, ring: RingId) -> &mut Vec<PendingSignature> {
        if self.has_own_key(ring) { &mut self.ready_in_catalog } else { &mut self.ready }
    }

    /// Schedules a sync for a new key that has just been logged.
    pub fn sync_key(&mut self) {
        self.key_sync = self.sync_soon();
    }

    /// Drops every waiting statement whose key has been erased (rule R2). Such a statement may contradict a vote
    /// that the log has lost.
    pub fn drop_statements_of_erased_keys(&mut self) {
        let is_held = |pending: &PendingSignature| {
            self.keys.usable_in(pending.statement.ring, pending.key.public()).is_some()
        };
        self.unsynced.retain(|(_, pending)| is_held(pending));
        self.ready.retain(is_held);
        self.ready_in_catalog.retain(is_held);
        self.signing.iter_mut().for_each(|signing| signing.retain(|(pending, _)| is_held(pending)));
    }

    /// Whether the newest key is durable. Until it is, a crash would lose the key, so no ring may be asked to adopt
    /// it.
    pub fn key_is_synced(&self) -> bool {
        self.is_synced(self.key_sync)
    }

    /// `None` if we lack the key that the statement's ring names for us.
    fn pending_signature(
        &self,
        since: Instant,
        statement: Statement,
        audience: Audience,
    ) -> Option<PendingSignature> {
        Some(PendingSignature { key: self.keys.key_in(statement.ring)?.clone(), since, statement, audience })
    }

    /// Queues a vote or a VIEW-CHANGE, to be signed once everything written so far is synced.
    pub fn after_sync(&mut self, since: Instant, statement: Statement) {
        let Some(pending) = self.pending_signature(since, statement, Audience::Members) else {
            return;
        };
        let ticket = self.sync_soon();
        self.unsynced.push_back((ticket, pending));
    }

    /// Schedules a sync that covers everything written so far, and returns its ticket.
    pub fn sync_soon(&mut self) -> Ticket {
        self.needed = Ticket(self.asked.0 + 1);
        self.needed
    }

    pub fn is_synced(&self, ticket: Ticket) -> bool {
        ticket <= self.done
    }

    /// Queues a statement that depends on no unsynced write. It is dropped if too many are waiting.
    pub fn at_once(&mut self, since: Instant, statement: Statement, to: Peer, tag: Tag) {
        let Some(pending) = self.pending_signature(since, statement, Audience::ReplyTo(to, tag)) else {
            return;
        };
        let queue = self.queue_for(pending.statement.ring);
        if queue.len() < WAITING_STATEMENTS {
            queue.push(pending);
        }
    }

    /// Handles a finished sync: the statements that waited for it may now be signed.
    pub fn synced(&mut self, synced: Ticket) {
        self.done = self.done.max(synced);
        while let Some((_, pending)) = self.unsynced.pop_front_if(|(ticket, _)| *ticket <= synced) {
            self.queue_for(pending.statement.ring).push(pending);
        }
    }

    /// Signs the catalog's waiting statements, and returns them. Statements of a past epoch are dropped, since
    /// their key is gone.
    pub fn sign_for_catalog(&mut self, verifier: &Verifier) -> Vec<(PendingSignature, BatchSignature)> {
        let mut batch = mem::take(&mut self.ready_in_catalog);
        batch.retain(|pending| Some(pending.statement.epoch) == self.keys.catalog.seated_in);
        if batch.is_empty() {
            return Vec::new();
        }
        let (root, paths) =
            merkle_paths(&Vec::from_iter(batch.iter().map(|pending| pending.statement.digest())));
        let signature = verifier.sign(self.keys.catalog.current(), &root);
        batch
            .into_iter()
            .zip(paths)
            .map(|(pending, path)| (pending, BatchSignature { path, signature }))
            .collect()
    }

    /// Handles the signature on the last batch's root, and returns the batch's statements.
    pub fn signed(&mut self, signature: Signature) -> Vec<(PendingSignature, BatchSignature)> {
        let batch = self.signing.take().expect("a signature comes only when asked for");
        self.presigned.signed(signature);
        batch.into_iter().map(|(pending, path)| (pending, BatchSignature { path, signature })).collect()
    }

    /// Returns the synced commit votes that were signed ahead of time, and so need not wait for the signer (rule
    /// D2).
    pub fn release(&mut self) -> Vec<(PendingSignature, BatchSignature)> {
        let mut batch_signatures = Vec::new();
        let signed = |pending: &mut PendingSignature| {
            self.presigned
                .release(&pending.statement)
                .map(|signature| batch_signatures.push(signature))
                .is_some()
        };
        let batch: Vec<_> = self.ready.extract_if(.., signed).collect();
        batch.into_iter().zip(batch_signatures).collect()
    }

    /// Starts the sync that anything waits for, and a signature if one is due.
    pub fn poll(&mut self, now: Instant, tick: Duration, out: &mut Vec<Action>) {
        if self.needed > self.asked {
            self.asked = self.needed;
            out.push(Action::Sync(self.asked));
        }
        if self.signature_due(tick).is_some_and(|due| due <= now) {
            self.sign(out);
        }
    }

    /// Asks for one signature on all the statements that are ready, if the signer is free.
    pub fn sign(&mut self, out: &mut Vec<Action>) {
        if self.signing.is_none() && !self.ready.is_empty() {
            // A batch has one key. If some rings still use an older key, the oldest waiting statement decides which
            // key is next.
            let key = self.ready[0].key.clone();
            let batch: Vec<_> =
                self.ready.extract_if(.., |pending| pending.key.public() == key.public()).collect();
            let statements: Vec<_> = batch.iter().map(|pending| &pending.statement).collect();
            let (root, paths) = self.presigned.cover(&key, &statements);
            self.signing = Some(batch.into_iter().zip(paths).collect());
            out.push(Action::Sign(key, root));
        }
    }

    /// Since when the oldest unsynced vote has waited.
    pub fn unsynced_since(&self) -> Option<Instant> {
        self.unsynced.front().map(|(_, pending)| pending.since)
    }

    pub fn deadline(&self, tick: Duration) -> Option<Instant> {
        let has_work = self.needed > self.asked || !self.ready_in_catalog.is_empty();
        has_work.then(Instant::default).or_else(|| self.signature_due(tick))
    }

    fn signature_due(&self, tick: Duration) -> Option<Instant> {
        let oldest = self.ready.first().filter(|_| self.signing.is_none())?;
        Some(if self.unsynced.is_empty() { oldest.since } else { oldest.since + tick })
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::{Claim, ClusterId, Epoch, Hash, View};

    use super::*;
    use crate::signer::keyring::Seeds;

    #[test]
    fn no_statement_that_waits_is_signed_once_its_key_is_erased() {
        let mut batch_signer = BatchSigner::new(Keyring::new(Seeds::fresh(Hash::default())));
        let claim = Claim::ViewChange { view: View(1), lock: None };
        let statement = Statement {
            cluster: ClusterId(Hash::default()),
            ring: RingId(1),
            epoch: Epoch(0),
            claim,
            era: Default::default(),
        };
        let (now, key, mut out) = (Instant::default(), batch_signer.keys.newest().clone(), Vec::new());
        let pending = || PendingSignature {
            statement: statement.clone(),
            audience: Audience::Members,
            since: now,
            key: key.clone(),
        };
        batch_signer.ready.push(pending());
        batch_signer.poll(now, Duration::ZERO, &mut out);
        let Some(Action::Sign(_, root)) = out.pop() else { panic!("it asks for a signature") };
        batch_signer.ready.push(pending());
        batch_signer.unsynced.push_back((Ticket(1), pending()));

        batch_signer.keys.replace_all(Hash::default());
        batch_signer.drop_statements_of_erased_keys();
        assert!(batch_signer.signed(key.sign(&root)).is_empty());
        batch_signer.synced(Ticket(1));
        batch_signer.poll(now, Duration::ZERO, &mut out);
        assert!(out.is_empty());
    }
}
