//! From the network to the mailboxes. Each message waits for its account's turn, passes admission control, and has
//! its users' signatures checked.
//!
//! The verifier caches the results. So a part, which has only one thread, repeats each check for the price of a
//! lookup. Updates that arrive back to back on one connection are verified as a batch. No update waits for a batch
//! to fill, and the busier the server is, the less each check costs.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keel_machine::admission::{Account, Refusal};
use keel_machine::{Action, Link, Notice, Part, Peer};
use keel_net::{Inbox, PerKey};
use keel_proof::limits::BATCH_ENTRIES;
use keel_proof::{Entry, Invalid, Verifier};
use keel_wire::consensus::{ToConsensus, ToMember};
use keel_wire::reads::ToReads;
use keel_wire::{Lane, Message};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::task::coop::consume_budget;
use tokio::time::{sleep, timeout};

use crate::mailbox::{Payer, QueuedMessage};
use crate::world::World;

/// A signature check takes 12 to 50 µs. It counts as this many of the 128 operations that tokio allows a task
/// before it must yield, so a busy connection yields about every half millisecond.
const STEPS_PER_CHECK: usize = 4;

/// The largest batch of signatures. A larger one would save little, and hold the thread for longer.
const SIGNATURES_A_BATCH: usize = 32;

/// The most messages in a bundle, which is a group of votes or attestations that take a single turn on their part's
/// thread.
const BUNDLE_MESSAGES: usize = 16;

/// The first wait before a queued message checks whether its sender's account has changed.
const LOOK_AGAIN: Duration = Duration::from_millis(2);

pub(crate) struct Intake {
    verifier: Verifier,
    world: Arc<World>,
    /// An account's connections pass through here one at a time. So a thousand connections get no more of the
    /// network's threads, or of a mailbox, than a single connection does.
    turns: PerKey<(Account, Lane), Mutex<()>>,
    /// The updates whose signatures will be checked as a batch at their connection's next flush.
    unchecked: parking_lot::Mutex<HashMap<Link, Vec<QueuedMessage>>>,
}

impl Inbox for Intake {
    async fn deliver(&self, from: Peer, message: Message, bytes: usize) {
        self.world.metrics.on_message(from, &message);
        let (account, _turn) = self.take_turn(from, &message, bytes).await;
        let Some(payer) = self.admit(from, account, &message, bytes).await else { return };
        let part = part_of(&message);
        let Some(mailbox) = self.world.mailboxes.get(part) else { return };
        if let (Peer::Client(link), Message::Consensus(ToConsensus::Submit { .. })) = (from, &message)
            && !payer.is_limited
        {
            return self.gather(link, mailbox.make_room(payer, message, bytes).await);
        }
        // The part still gets the message, so that it can tell a client what is wrong, or complain about a leader.
        if let Err(why) = self.check_signatures(payer, message.users_entries()).await {
            self.blame(part, from, why);
        }
        mailbox.post(payer, message, bytes).await;
    }

    async fn deliver_together(&self, from: Peer, messages: Vec<(Message, usize)>) {
        let mut messages = messages.into_iter().peekable();
        while let Some((first, bytes)) = messages.next() {
            if !is_vote_or_attestation(&first) {
                self.deliver(from, first, bytes).await;
                continue;
            }
            let part = part_of(&first);
            let is_alike =
                |(next, _): &(Message, usize)| is_vote_or_attestation(next) && part_of(next) == part;
            let mut bundle = vec![(first, bytes)];
            bundle.extend(std::iter::from_fn(|| messages.next_if(is_alike)).take(BUNDLE_MESSAGES - 1));
            self.deliver_bundle(from, part, bundle).await;
        }
    }

    fn flush(&self, link: Link) {
        let Some(batch) = self.unchecked.lock().remove(&link) else { return };
        // Only a bad signature fails this check, and the whole batch came from one connection, so the blame is
        // certain.
        if let Err(why) =
            self.verifier.preverify(batch.iter().flat_map(|queued| queued.message.users_entries()))
        {
            self.blame(Part::Consensus, Peer::Client(link), why);
        }
        if let Some(mailbox) = self.world.mailboxes.get(Part::Consensus) {
            mailbox.post_all(batch);
        }
    }

    fn account(&self, peer: Peer) -> Account {
        self.world.admission.lock().account(self.world.clock.instant(), peer)
    }

    fn opened(&self, link: Link) {
        self.world.admission.lock().opened(link);
    }

    fn gone(&self, link: Link) {
        self.world.admission.lock().gone(link);
        self.world.mailboxes.iter().for_each(|(_, mailbox)| mailbox.post_gone(link));
    }
}

impl Intake {
    pub fn new(verifier: Verifier, world: Arc<World>) -> Self {
        Self { verifier, world, turns: PerKey::default(), unchecked: Default::default() }
    }

    /// Admits each message separately. The bundle takes one turn here, and one in the mailbox.
    async fn deliver_bundle(&self, from: Peer, part: Part, bundle: Vec<(Message, usize)>) {
        let (account, _turn) = self.take_turn(from, &bundle[0].0, bundle[0].1).await;
        let (mut admitted, mut all_bytes, mut payer) = (Vec::with_capacity(bundle.len()), 0, None);
        for (message, bytes) in bundle {
            if let Some(paying) = self.admit(from, account, &message, bytes).await {
                admitted.push(message);
                (all_bytes, payer) = (all_bytes + bytes, Some(paying));
            }
        }
        if let Some((payer, mailbox)) = payer.zip(self.world.mailboxes.get(part)) {
            mailbox.post_bundle(payer, admitted, all_bytes).await;
        }
    }

    /// Adds an update to its connection's batch of unchecked signatures.
    fn gather(&self, link: Link, queued: QueuedMessage) {
        let mut unchecked = self.unchecked.lock();
        let batch = unchecked.entry(link).or_default();
        batch.push(queued);
        if batch.len() >= SIGNATURES_A_BATCH {
            drop(unchecked);
            self.flush(link);
        }
    }

    /// Waits for the turn of the sender's account. If the account changes meanwhile, because the sender is
    /// recognised or caught misbehaving, the message moves to the new account's queue.
    async fn take_turn(&self, from: Peer, message: &Message, bytes: usize) -> (Account, OwnedMutexGuard<()>) {
        let payer = || self.world.admission.lock().payer(self.world.clock.instant(), from, message, bytes);
        loop {
            let (account, mut patience) = (payer(), LOOK_AGAIN);
            let mut turn = pin!(self.turns.get((account, message.lane()), Mutex::default).lock_owned());
            loop {
                match timeout(patience, &mut turn).await {
                    Ok(turn) => return (account, turn),
                    Err(_) if payer() != account => break,
                    Err(_) => patience *= 2,
                }
            }
        }
    }

    /// Applies admission control. `None` if the message is refused.
    async fn admit(&self, from: Peer, account: Account, message: &Message, bytes: usize) -> Option<Payer> {
        match self.judge(from, account, message, bytes).await {
            Ok(payer) => return Some(payer),
            Err(Refusal::Offence(why)) => self.blame(part_of(message), from, why),
            Err(Refusal::Unexpected) => _ = self.world.metrics.unexpected_messages.inc(),
        }
        None
    }

    /// Waits until the account is back within its rate limit, and then asks admission control.
    async fn judge(
        &self,
        peer: Peer,
        account: Account,
        message: &Message,
        bytes: usize,
    ) -> Result<Payer, Refusal> {
        loop {
            let now = self.world.clock.instant();
            let opens = {
                let mut admission = self.world.admission.lock();
                if admission.opens(account) <= now {
                    admission.admit(now, (peer, account), message, bytes)?;
                    return Ok(Payer { peer, account, is_limited: admission.is_limited(now, account) });
                }
                admission.opens(account)
            };
            sleep(opens.since(now)).await;
        }
    }

    async fn check_signatures(&self, payer: Payer, entries: &[Entry]) -> Result<(), Invalid> {
        for entries in entries.chunks(SIGNATURES_A_BATCH).take(BATCH_ENTRIES / SIGNATURES_A_BATCH) {
            let began = Instant::now();
            let checked = self.verifier.preverify(entries);
            self.world.charge(payer, began.elapsed());
            for _ in 0..STEPS_PER_CHECK * entries.len() {
                consume_budget().await;
            }
            checked?;
        }
        Ok(())
    }

    fn blame(&self, part: Part, peer: Peer, why: Invalid) {
        self.world.perform(part, Action::Notice(Notice::Misbehaved { peer, why }));
    }
}

/// The part that handles a message. A reply has no part, and admission refuses it, so the default does not matter.
fn part_of(message: &Message) -> Part {
    Part::of(message).unwrap_or(Part::Reads)
}

/// Whether the message may be bundled. These messages are many, small, and quick to handle.
fn is_vote_or_attestation(message: &Message) -> bool {
    matches!(
        message,
        Message::Consensus(
            ToConsensus::Member { message: ToMember::Vote(_), .. } | ToConsensus::Attest { .. }
        ) | Message::Reads(ToReads::Attested { .. })
    )
}
