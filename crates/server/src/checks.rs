//! Checks users' signatures in batches, and hashes their content, before the consensus part needs them.
//!
//! The verifier caches the results, so the part repeats each check for the price of a lookup. No update waits for a
//! batch to fill: a batch is what one pass has read, and the busier the server is, the less each check costs. The thread
//! that read them checks a few itself. More go to *checker* threads, which start when they are first needed.
//!
//! A message keeps its place in its part's queue meanwhile, and is [held back](keel_machine::inbound::queue::Content) there.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use keel_machine::admission::Account;
use keel_machine::flow::BanList;
use keel_machine::{GroupFairQueue, Instant, Part, Peer};
use keel_proof::limits::{BATCH_ENTRIES, INLINE_BYTES};
use keel_proof::{Entry, Verifier};
use keel_wire::{Inline, Message};
use parking_lot::{Condvar, Mutex};

use crate::world::World;
use keel_machine::inbound::queue::Payer;

/// The size of a full batch, which takes a millisecond. A larger one would save little.
const BATCH_SIGNATURES: usize = 32;

/// The loop checks this many signatures of a pass itself, if no more than a batch are from clients. Waking checkers for
/// fewer would have their blocks miss the pass.
const OWN_SIGNATURES: usize = 3 * BATCH_SIGNATURES;

/// How long a group's signatures are checked apart after a bad one, since that spoils its whole batch.
const SUSPICION: Duration = Duration::from_secs(60);

pub(crate) struct Checks {
    verifier: Verifier,
    most_threads: usize,
    state: Mutex<State>,
    more_work: Condvar,
}

#[derive(Default)]
struct State {
    unchecked: Unchecked,
    threads: usize,
    idle_threads: usize,
}

/// The signatures that wait, and the order in which they are checked. Servers and clients take turns, and within
/// each, groups of accounts share the work equally.
#[derive(Default)]
struct Unchecked {
    /// Those of servers, and those of clients.
    queues: [GroupFairQueue<Account, Account, Piece>; 2],
    /// The queue with which the next batch begins.
    first: usize,
    signatures: usize,
    /// How many of those are from clients.
    of_clients: usize,
    suspects: BanList<Account>,
}

/// Some of one message's entries.
struct Piece {
    payer: Payer,
    message: Arc<Message>,
    entries: Range<usize>,
}

/// The pieces that are checked together, and apart from them those of each sender that is not trusted with that.
type Batch = BTreeMap<Option<Peer>, Vec<Piece>>;

impl Checks {
    pub fn new(verifier: Verifier, most_threads: usize) -> Self {
        Self { verifier, most_threads, state: Mutex::default(), more_work: Condvar::new() }
    }

    /// Keeps a share of the message until its signatures are checked. The caller must then [`Self::flush`].
    pub fn push(&self, payer: Payer, message: &Arc<Message>) {
        self.state.lock().unchecked.push(payer, message, message.users_entries().len());
    }

    /// Checks what waits if that is [little](OWN_SIGNATURES), unless the calling thread `is_full`. Otherwise the checkers do.
    pub fn flush(&self, world: &Arc<World>, is_full: bool) {
        let mut state = self.state.lock();
        match state.unchecked.signatures.div_ceil(BATCH_SIGNATURES) {
            0 => {}
            _ if !is_full && state.unchecked.is_little() => {
                let batch = state.unchecked.take_up_to(world.clock.instant(), OWN_SIGNATURES);
                drop(state);
                self.check(world, batch);
            }
            batches => {
                (0..batches.min(state.idle_threads)).for_each(|_| _ = self.more_work.notify_one());
                if state.threads < batches.min(self.most_threads) {
                    state.threads += 1;
                    let world = Arc::clone(world);
                    let thread = thread::Builder::new().name("checker".into());
                    thread.spawn(move || world.checks.check_for_ever(&world)).expect("a thread starts");
                }
            }
        }
    }

    fn check_for_ever(&self, world: &World) {
        crate::allocator::recycle_on_this_thread();
        loop {
            let mut state = self.state.lock();
            state.idle_threads += 1;
            self.more_work.wait_while(&mut state, |state| state.unchecked.signatures == 0);
            state.idle_threads -= 1;
            let batch = state.unchecked.take(world.clock.instant());
            drop(state);
            self.check(world, batch);
        }
    }

    /// The part gets a message whatever the result, so that it can tell a client what is wrong, or complain about a
    /// leader.
    fn check(&self, world: &World, mut batch: Batch) {
        while let Some((sender, pieces)) = batch.pop_first() {
            let began = world.clock.instant();
            let checked = self.verifier.preverify(pieces.iter().flat_map(Piece::entries));
            if checked.is_ok() {
                pieces.iter().flat_map(Piece::contents).for_each(|content| _ = content.describe());
            }
            let (now, payer) = (world.clock.instant(), pieces[0].payer);
            world.charge(payer, now.since(began));
            match (checked, sender) {
                (Ok(()), _) => {}
                (Err(_), None) => {
                    pieces.into_iter().for_each(|it| batch.entry(Some(it.payer.peer)).or_default().push(it));
                }
                (Err(why), Some(sender)) => {
                    self.state.lock().unchecked.suspects.ban(now, payer.account.group(), SUSPICION);
                    world.blame(Part::Consensus, sender, why);
                }
            }
        }
        world.parts.bell().nudge();
    }
}

impl Unchecked {
    fn push(&mut self, payer: Payer, message: &Arc<Message>, entries: usize) {
        let (queue, count) = (usize::from(matches!(payer.peer, Peer::Client(_))), entries.min(BATCH_ENTRIES));
        for start in (0..count).step_by(BATCH_SIGNATURES) {
            let (entries, message) = (start..count.min(start + BATCH_SIGNATURES), Arc::clone(message));
            let (cost, piece) = (entries.len(), Piece { payer, message, entries });
            self.queues[queue].push_costing(payer.account.group(), payer.account, piece, cost);
        }
        self.signatures += count;
        self.of_clients += queue * count;
    }

    fn is_little(&self) -> bool {
        self.signatures <= OWN_SIGNATURES && self.of_clients <= BATCH_SIGNATURES
    }

    fn take(&mut self, now: Instant) -> Batch {
        self.take_up_to(now, BATCH_SIGNATURES)
    }

    fn take_up_to(&mut self, now: Instant, most: usize) -> Batch {
        let (mut batch, mut signatures) = (Batch::new(), 0);
        for queue in [self.first, 1 - self.first] {
            while signatures < most
                && let Some((account, piece)) = self.queues[queue].pop()
            {
                signatures += piece.entries.len();
                self.of_clients -= queue * piece.entries.len();
                let is_apart = piece.payer.is_limited || self.suspects.contains(now, account.group());
                batch.entry(is_apart.then_some(piece.payer.peer)).or_default().push(piece);
            }
        }
        self.first = 1 - self.first;
        self.signatures -= signatures;
        batch
    }
}

impl Piece {
    fn entries(&self) -> &[Entry] {
        &self.message.users_entries()[self.entries.clone()]
    }

    /// Content past the limit is left out, since it is refused unread.
    fn contents(&self) -> impl Iterator<Item = &Inline> {
        let contents = self.message.users_contents().get(self.entries.clone()).unwrap_or_default();
        contents.iter().filter(|content| content.len() as u64 <= INLINE_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use keel_machine::Link;
    use keel_machine::admission::KnownUser;
    use keel_proof::{Hash, PublicKey, ServerId};
    use keel_wire::consensus::ToConsensus;

    use super::*;

    fn user(user: u8, number: u64) -> Payer {
        let peer = Peer::Client(Link { number, key: PublicKey([0; 32]) });
        Payer { peer, account: Account::User(KnownUser::alone(PublicKey([user; 32]))), is_limited: false }
    }

    fn server(id: u32) -> Payer {
        Payer { peer: Peer::Server(ServerId(id)), account: Account::Server(ServerId(id)), is_limited: false }
    }

    fn heartbeat() -> Message {
        Message::Consensus(ToConsensus::Heartbeat(Vec::new(), Default::default()))
    }

    /// How many signatures are checked up to and including the batch with this sender's last.
    fn checked_until(unchecked: &mut Unchecked, sender: Payer) -> usize {
        let (all, mut checked) = (unchecked.signatures, 0);
        while unchecked.signatures > 0 {
            let batch = unchecked.take(Instant::default());
            if batch.values().flatten().any(|piece| piece.payer.peer == sender.peer) {
                checked = all - unchecked.signatures;
            }
        }
        checked
    }

    #[test]
    fn neither_a_liars_blocks_nor_a_sponsors_keys_hold_up_a_leader_or_another_user() {
        for modest in [server(2), user(2, 0)] {
            let (mut unchecked, message) = (Unchecked::default(), Arc::new(heartbeat()));
            (0..10).for_each(|_| unchecked.push(server(1), &message, BATCH_ENTRIES));
            for number in 1..10_000 {
                let guest =
                    KnownUser { key: PublicKey(Hash::of("guest", &number).0), sponsor: PublicKey([1; 32]) };
                unchecked.push(Payer { account: Account::User(guest), ..user(1, number) }, &message, 1);
            }
            unchecked.push(modest, &message, 10);
            assert!((10..=2 * BATCH_SIGNATURES + 10).contains(&checked_until(&mut unchecked, modest)));
            assert_eq!(Arc::strong_count(&message), 1);
        }
    }

    #[test]
    fn the_loop_checks_a_few_blocks_itself_and_no_flood_of_clients() {
        let (mut unchecked, message) = (Unchecked::default(), Arc::new(heartbeat()));
        unchecked.push(server(1), &message, 2 * BATCH_SIGNATURES - 1);
        (0..BATCH_SIGNATURES).for_each(|_| unchecked.push(user(2, 0), &message, 1));
        assert!(unchecked.is_little());
        unchecked.push(user(2, 0), &message, 1);
        assert!(!unchecked.is_little());
        unchecked.take_up_to(Instant::default(), OWN_SIGNATURES);
        assert_eq!((unchecked.signatures, unchecked.of_clients), (0, 0));
    }

    #[test]
    fn strangers_and_suspects_cannot_spoil_the_batch_of_the_others() {
        let (mut unchecked, now) = (Unchecked::default(), Instant::default());
        let (stranger, suspect) =
            (Payer { account: Account::Strangers, is_limited: true, ..user(0, 0) }, user(1, 1));
        unchecked.suspects.ban(now, suspect.account.group(), SUSPICION);
        for payer in [stranger, suspect, user(2, 2), server(3)] {
            unchecked.push(payer, &Arc::new(heartbeat()), 1);
        }
        let sizes =
            Vec::from_iter(unchecked.take(now).into_iter().map(|(sender, pieces)| (sender, pieces.len())));
        assert_eq!(sizes, [(None, 2), (Some(stranger.peer), 1), (Some(suspect.peer), 1)]);
    }
}
