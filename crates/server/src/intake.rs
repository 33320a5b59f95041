//! From the network to the mailboxes: a message waits for its account's turn, is judged by admission, and has
//! its users' signatures checked.
//!
//! The checks leave their result in the verifier's memory, so that a part, which has only one thread, repeats
//! them for the price of a lookup. The updates that a user's connection delivers without a pause are checked together.
//! So no update waits for company, and the busier the server is, the less each check costs.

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

use crate::mailbox::{Letter, Payer};
use crate::world::World;

/// A check takes 12 to 50 µs. Charging it as this many of tokio's 128 steps a turn makes a busy
/// connection give way to the others about every half millisecond.
const STEPS_PER_CHECK: usize = 4;

/// Checking more signatures together than this saves little, and holds the thread longer.
const TOGETHER: usize = 32;

/// A bundle takes one turn on its part's thread, so it must not be long.
const BUNDLE_MESSAGES: usize = 16;

/// How soon a message that waits for its turn first looks whether its account has changed.
const LOOK_AGAIN: Duration = Duration::from_millis(2);

pub(crate) struct Intake {
    verifier: Verifier,
    world: Arc<World>,
    /// An account's connections pass one at a time, so a thousand of them get no more of the network's threads,
    /// or of a mailbox, than a single connection does.
    turns: PerKey<(Account, Lane), Mutex<()>>,
    /// The updates that wait for their connection's next flush, with their signatures unchecked.
    unchecked: parking_lot::Mutex<HashMap<Link, Vec<Letter>>>,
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
        // The part still gets the message: it tells a client why, and complains of a leader.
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
        let Some(letters) = self.unchecked.lock().remove(&link) else { return };
        // Only a bad signature fails the check, and all of these came on the same connection.
        if let Err(why) =
            self.verifier.preverify(letters.iter().flat_map(|letter| letter.message.users_entries()))
        {
            self.blame(Part::Consensus, Peer::Client(link), why);
        }
        if let Some(mailbox) = self.world.mailboxes.get(Part::Consensus) {
            mailbox.post_all(letters);
        }
    }

    fn account(&self, peer: Peer) -> Account {
        self.world.admission.lock().account(self.world.clock.instant(), peer)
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

    /// Each message is admitted by itself. They share a turn here, and a turn in the mailbox.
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

    fn gather(&self, link: Link, letter: Letter) {
        let mut unchecked = self.unchecked.lock();
        let letters = unchecked.entry(link).or_default();
        letters.push(letter);
        if letters.len() >= TOGETHER {
            drop(unchecked);
            self.flush(link);
        }
    }

    /// A message leaves its place in the queue only if its sender is recognised, or caught, while it waits.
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

    /// `None` if the message is refused.
    async fn admit(&self, from: Peer, account: Account, message: &Message, bytes: usize) -> Option<Payer> {
        match self.judge(from, account, message, bytes).await {
            Ok(payer) => return Some(payer),
            Err(Refusal::Offence(why)) => self.blame(part_of(message), from, why),
            Err(Refusal::Unexpected) => _ = self.world.metrics.unexpected_messages.inc(),
        }
        None
    }

    /// Waits until the account has paid its debts.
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
        for entries in entries.chunks(TOGETHER).take(BATCH_ENTRIES / TOGETHER) {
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

/// No part handles a reply, and admission refuses it.
fn part_of(message: &Message) -> Part {
    Part::of(message).unwrap_or(Part::Reads)
}

/// These are many, small, and quick to handle.
fn is_vote_or_attestation(message: &Message) -> bool {
    matches!(
        message,
        Message::Consensus(
            ToConsensus::Member { message: ToMember::Vote(_), .. } | ToConsensus::Attest { .. }
        ) | Message::Reads(ToReads::Attested { .. })
    )
}
