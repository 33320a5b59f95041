//! Limits the memory of frames that are still arriving, or that the inbox has not yet taken. It does no IO.
//!
//! A frame's buffer grows as its bytes arrive, so its length prefix alone reserves nothing. Each account has its
//! own budget, so a sender that never finishes its frames holds up only itself. The users of one sponsor also share
//! a budget, and so do all secondaries, since any number of them may lie.
//!
//! A few sponsors together can use up the budget of all users. So each user may have one frame at a time, of up to the
//! size of a save, outside the shared budgets. That frame holds a *pass*.
//!
//! A frame that takes more memory once it is decoded draws that too, and waits for it undecoded. A server stops
//! decoding a frame that outgrows every honest message, and closes the link.
//!
//! A primary's budget may be exceeded by one frame's size. For more, all primaries share one overdraft. A message keeps that
//! only while it is offered to the inbox, so a liar whose messages must wait holds up nobody else.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use keel_machine::admission::Account;
use keel_proof::content::CHUNK_BYTES;
use keel_wire::{FRAME_BYTES, Lane, Message, PUSH_MEMORY};
use parking_lot::Mutex;

use crate::{Buffers, LinkError, frame};

/// What any connection may buffer without a reservation. It counts as part of the connection's fixed cost.
pub(super) const FREE_BYTES: usize = 8 * 1024;

/// A buffer is at most this many times as large as the bytes that have arrived in it. A smaller factor would mean
/// more copying.
const GROWTH: usize = 8;

/// How much of a secondary's frame is left out of the budget of all secondaries. So liars who use up that budget do
/// not hold up the others' requests.
const UNSHARED_BYTES: usize = GROWTH * FREE_BYTES;

/// The largest frame that a pass covers: a chunk, and what is sent with it.
const PASS_BYTES: usize = CHUNK_BYTES as usize * 3 / 2;

/// How many users of one sponsor may hold a pass at once.
const GROUP_PASSES: usize = 2;

/// What decides a connection's budgets, besides its account.
#[derive(Clone, Copy)]
pub(super) struct Source {
    pub lane: Lane,
    pub is_secondary: bool,
}

pub(super) struct Arriving {
    bytes: usize,
    /// How much of each budget is in use. None is zero.
    used: Mutex<HashMap<Draft, usize>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Budget {
    /// An account's. A server's bulk content has one apart, so that a slow disk does not hold up its proposals.
    Own {
        account: Account,
        is_apart: bool,
    },
    Group(Account),
    /// The shared accounts need no such budget, since there are only three.
    AllUsers,
    AllSecondaries,
    /// It has only its overdraft.
    AllPrimaries,
}

const PRIMARIES_OVERDRAFT: Draft = Draft::Overdraft(Budget::AllPrimaries);

/// What a frame can take from a budget.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Draft {
    Bytes(Budget),
    /// One frame at a time may exceed a budget. Otherwise half-read frames could all wait for each other.
    Overdraft(Budget),
    Pass(Budget),
}

/// The memory that one frame has taken from budgets. Dropping it returns the memory.
pub(super) struct Reservation {
    arriving: Arc<Arriving>,
    source: Source,
    /// The size to which the frame's buffer may grow.
    granted: usize,
    /// The memory of the decoded message, if that has been found to lack room.
    decoded_bytes: Option<usize>,
    drafts: Vec<(Draft, usize)>,
}

impl Arriving {
    pub fn new(bytes: usize) -> Self {
        Self { bytes, used: Mutex::default() }
    }

    pub fn of(buffers: &Buffers) -> Self {
        Self::new(buffers.arriving)
    }

    /// The budgets that a frame of this size draws on, narrowest first, with their sizes.
    fn budgets_of(&self, account: Account, source: Source, size: usize) -> Vec<(Budget, usize)> {
        let share = match account {
            Account::Server(_) if source.is_secondary => self.bytes / 8,
            Account::Server(_) | Account::User(_) => self.bytes / 4,
            Account::Newcomers | Account::Strangers | Account::Offenders => self.bytes / 16,
        };
        let is_apart = matches!(account, Account::Server(_)) && source.lane == Lane::Bulk;
        let mut budgets = vec![(Budget::Own { account, is_apart }, share)];
        if matches!(account, Account::User(_)) {
            budgets
                .extend([(Budget::Group(account.group()), self.bytes / 2), (Budget::AllUsers, self.bytes)]);
        } else if source.is_secondary && size > UNSHARED_BYTES {
            budgets.push((Budget::AllSecondaries, self.bytes));
        }
        budgets
    }
}

impl Reservation {
    pub fn new(arriving: &Arc<Arriving>, source: Source) -> Self {
        let arriving = Arc::clone(arriving);
        Self { arriving, source, granted: FREE_BYTES, decoded_bytes: None, drafts: Vec::new() }
    }

    /// How many more bytes of a frame of this length there is room for. `None` if it must wait for memory.
    pub fn room(&mut self, length: usize, arrived: usize, account: impl Fn() -> Account) -> Option<usize> {
        if arrived >= self.granted && length > self.granted {
            let next = length.min(GROWTH * arrived);
            self.grow(self.granted..next, account()).then(|| self.granted = next)?;
        }
        Some(self.granted.min(length) - arrived)
    }

    /// Decodes a frame, and reserves what the message takes beyond the frame's own size. Returns the message and its
    /// memory, or `None` if it must wait for that.
    pub fn decode(
        &mut self,
        body: &[u8],
        account: impl Fn() -> Account,
    ) -> Result<Option<(Box<Message>, usize)>, LinkError> {
        let (message, memory_bytes) = match self.decoded_bytes {
            Some(bytes) => (None, bytes),
            None => {
                let message = Message::decode_within(body, PUSH_MEMORY)
                    .map_err(|_| LinkError::Garbage)?
                    .ok_or(LinkError::Oversized(body.len()))?;
                let bytes = message.memory_bytes();
                (Some(message), bytes)
            }
        };
        let growth = body.len().max(FREE_BYTES)..memory_bytes;
        if growth.len() > FREE_BYTES && !self.grow(growth, account()) {
            self.decoded_bytes = Some(memory_bytes);
            return Ok(None);
        }
        self.decoded_bytes = None;
        Ok(Some((message.map_or_else(|| frame::decode(body), Ok)?, memory_bytes)))
    }

    /// Lets the frame grow from one size to another, on the account's budgets or else on a pass.
    fn grow(&mut self, size: Range<usize>, account: Account) -> bool {
        let may_pass = matches!(account, Account::User(_)) && size.end <= PASS_BYTES;
        let budgets = self.arriving.budgets_of(account, self.source, size.end);
        if matches!(account, Account::Server(_)) && !self.source.is_secondary && size.end > FRAME_BYTES {
            let (own, most) = budgets[0];
            return self.take(|used| {
                let draft = within(used, Draft::Bytes(own), size.len(), most);
                Some(vec![draft.or_else(|| within(used, PRIMARIES_OVERDRAFT, 1, 1))?])
            });
        }
        may_pass && self.holds(Draft::Pass(Budget::AllUsers))
            || self.draw(&budgets, size.len())
            || may_pass && self.pass(&budgets, size.len())
    }

    fn holds(&self, draft: Draft) -> bool {
        self.drafts.iter().any(|(held, _)| *held == draft)
    }

    /// Draws on all of these budgets, or on none.
    ///
    /// A frame that holds a budget's overdraft skips the narrower budgets. Otherwise it could deadlock with a frame
    /// that holds a narrower overdraft and waits for the wider one.
    fn draw(&mut self, budgets: &[(Budget, usize)], bytes: usize) -> bool {
        let overdrawn = budgets.iter().rposition(|(budget, _)| self.holds(Draft::Overdraft(*budget)));
        let first = overdrawn.map_or(0, |widest| widest + 1);
        self.take(|used| budgets[first..].iter().map(|budget| draft_on(used, *budget, bytes)).collect())
    }

    /// Takes a pass. A user whose own budget is used up gets none. All passes together cover half as much as the budget
    /// of all users.
    fn pass(&mut self, budgets: &[(Budget, usize)], bytes: usize) -> bool {
        let passes = [1, GROUP_PASSES, self.arriving.bytes / 2 / PASS_BYTES];
        self.take(|used| {
            draft_on(used, budgets[0], bytes)?;
            budgets
                .iter()
                .zip(passes)
                .map(|((of, _), most)| within(used, Draft::Pass(*of), 1, most))
                .collect()
        })
    }

    fn take(&mut self, choose: impl FnOnce(&HashMap<Draft, usize>) -> Option<Vec<(Draft, usize)>>) -> bool {
        let mut used = self.arriving.used.lock();
        let Some(drafts) = choose(&used) else { return false };
        drafts.iter().for_each(|(draft, amount)| *used.entry(*draft).or_default() += amount);
        self.drafts.extend(drafts);
        true
    }

    /// Gives up the overdraft of all primaries, and returns whether it was held. The message, of this much memory, must then
    /// be decoded again.
    pub fn give_way(&mut self, memory_bytes: usize) -> bool {
        let was_held = self.drafts.pop_if(|(draft, _)| *draft == PRIMARIES_OVERDRAFT).is_some();
        if was_held {
            self.arriving.used.lock().remove(&PRIMARIES_OVERDRAFT);
            self.decoded_bytes = Some(memory_bytes);
        }
        was_held
    }

    /// Returns the memory, and is then ready for another frame.
    pub fn release(&mut self) {
        self.granted = FREE_BYTES;
        for (draft, amount) in std::mem::take(&mut self.drafts) {
            if let Entry::Occupied(mut used) = self.arriving.used.lock().entry(draft) {
                *used.get_mut() -= amount;
                if *used.get() == 0 {
                    used.remove();
                }
            }
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.release();
    }
}

/// These bytes of the budget, or else its overdraft.
fn draft_on(
    used: &HashMap<Draft, usize>,
    (budget, size): (Budget, usize),
    bytes: usize,
) -> Option<(Draft, usize)> {
    within(used, Draft::Bytes(budget), bytes, size).or_else(|| within(used, Draft::Overdraft(budget), 1, 1))
}

fn within(used: &HashMap<Draft, usize>, draft: Draft, amount: usize, most: usize) -> Option<(Draft, usize)> {
    (used.get(&draft).unwrap_or(&0) + amount <= most).then_some((draft, amount))
}

#[cfg(test)]
mod tests {
    use keel_machine::admission::KnownUser;
    use keel_proof::catalog::Record;
    use keel_proof::{
        Administrators, ClusterId, Command, FoundingSummary, Order, ProvenOrder, VersionNumber,
    };
    use keel_proof::{Blob, Hash, PublicKey, RingId, ServerId, encode};
    use keel_wire::Tag;
    use keel_wire::admin::Instruction;
    use keel_wire::consensus::ToConsensus;
    use keel_wire::reads::{ToMirror, ToReads};

    use super::*;

    const MIB: usize = 1 << 20;
    const USER: Account = user(1, 1);

    const fn user(key: u8, sponsor: u8) -> Account {
        Account::User(KnownUser { key: PublicKey([key; 32]), sponsor: PublicKey([sponsor; 32]) })
    }

    /// Every server here is a secondary.
    fn source(account: Account) -> Source {
        Source { lane: Lane::Bulk, is_secondary: matches!(account, Account::Server(_)) }
    }

    /// A frame that is arriving, and how much of it has.
    struct Frame(Reservation, usize);

    impl Frame {
        fn new(arriving: &Arc<Arriving>, source: Source) -> Self {
            Self(Reservation::new(arriving, source), 0)
        }

        /// Reads as much as there is room for. False if there is none.
        fn step(&mut self, length: usize, sent: usize, account: Account) -> bool {
            self.0.room(length, self.1, || account).inspect(|room| self.1 = sent.min(self.1 + room)).is_some()
        }

        /// Whether all that was sent can be read.
        fn read(&mut self, length: usize, sent: usize, account: Account) -> bool {
            while self.1 < sent && self.step(length, sent, account) {}
            self.step(length, sent, account) && self.1 == sent
        }
    }

    fn with_memory(bytes: usize) -> Arc<Arriving> {
        Arc::new(Arriving::new(bytes))
    }

    /// Begins 48 frames of the largest size, and sends only so many bytes of each.
    fn stall(arriving: &Arc<Arriving>, account: Account, sent: usize) {
        for _ in 0..48 {
            let mut frame = Frame::new(arriving, source(account));
            frame.read(FRAME_BYTES, sent, account);
            std::mem::forget(frame);
        }
    }

    fn gets_through(arriving: &Arc<Arriving>, account: Account) -> bool {
        Frame::new(arriving, source(account)).read(MIB, MIB, account)
    }

    /// Reads and decodes a frame, if there is room.
    fn take(arriving: &Arc<Arriving>, body: &[u8], account: Account) -> Option<(Box<Message>, Frame)> {
        let mut frame = Frame::new(arriving, source(account));
        frame.read(body.len(), body.len(), account).then_some(())?;
        match frame.0.decode(body, || account) {
            Err(LinkError::Oversized(_)) => None,
            decoded => Some((decoded.unwrap()?.0, frame)),
        }
    }

    #[test]
    fn a_header_reserves_nothing() {
        let arriving = with_memory(128 * MIB);
        stall(&arriving, Account::Newcomers, 100);
        assert!(gets_through(&arriving, Account::Newcomers));
    }

    #[test]
    fn unfinished_frames_hold_up_only_their_own_account() {
        let arriving = with_memory(128 * MIB);
        for hoarder in [Account::Newcomers, Account::Strangers, user(2, 1)] {
            stall(&arriving, hoarder, FRAME_BYTES - 1);
            assert!(!gets_through(&arriving, hoarder));
            assert!(gets_through(&arriving, USER));
        }
        let mut frame = Frame::new(&arriving, source(USER));
        assert!(!frame.read(MIB, MIB, Account::Newcomers));
        assert!(frame.read(MIB, MIB, USER), "its sender has been recognised");
    }

    #[test]
    fn frames_that_together_exceed_the_budgets_all_arrive() {
        let arriving = with_memory(MIB);
        let begin = |number: u8| (user(number % 8, number % 4), Frame::new(&arriving, source(USER)));
        let mut frames = Vec::from_iter((0..64).map(begin));
        while !frames.is_empty() {
            let moved = frames.iter_mut().map(|(account, frame)| frame.step(MIB, MIB, *account));
            assert!(moved.filter(|has_moved| *has_moved).count() > 0, "all wait for each other");
            frames.retain(|(_, frame)| frame.1 < MIB);
        }
        assert!(arriving.used.lock().is_empty());
    }

    #[test]
    fn unfinished_frames_under_many_keys_hold_up_only_their_sponsors_users() {
        let arriving = with_memory(128 * MIB);
        for key in 2..8 {
            stall(&arriving, user(key, 2), FRAME_BYTES - 1);
        }
        assert!(gets_through(&arriving, USER));
        let mut largest = Frame::new(&arriving, source(USER));
        assert!(largest.read(FRAME_BYTES, FRAME_BYTES, USER), "no pass covers this frame");
    }

    #[test]
    fn sponsors_who_use_up_the_budget_of_all_users_stop_no_other_users_save() {
        let arriving = with_memory(128 * MIB);
        for key in 2..60 {
            stall(&arriving, user(key, 2 + key % 10), FRAME_BYTES - 1);
        }
        stall(&arriving, user(60, 1), FRAME_BYTES - 1);
        for _ in 0..100 {
            assert!(gets_through(&arriving, USER));
        }
    }

    #[test]
    fn a_frame_is_counted_at_its_decoded_size() {
        let arriving = with_memory(128 * MIB);
        let nodes = vec![(Hash::default(), Blob::default()); 150_000];
        let message = ToMirror::Nodes { root: Hash::default(), nodes };
        let body = encode(&Message::Reads(ToReads::Mirror { ring: RingId(1), message }));
        let mut held = Vec::from_iter(std::iter::from_fn(|| take(&arriving, &body, USER)));
        let memory: usize = held.iter().skip(1).map(|(message, _)| message.memory_bytes()).sum();
        assert!(memory <= 32 * MIB, "besides the overdraft, {memory} bytes are held");
        held.clear();
        assert!(take(&arriving, &body, USER).is_some());
    }

    /// A frame, and the memory that it takes once decoded.
    fn frame_that_grows() -> (Vec<u8>, usize) {
        let records = vec![(VersionNumber(0), Record::PolicyOrder(Blob::default())); 600_000];
        let held = size_of_val(&records[..]);
        let order = Order::new(ClusterId::default(), Command::Publish(records));
        let administrators = Administrators { keys: Default::default(), threshold: 1 };
        let founding_summary = FoundingSummary { administrators, layout: Hash::default() };
        let proven_order = ProvenOrder::new(founding_summary, Vec::new(), order);
        let instruction =
            Instruction { ring: RingId(1), proven_order, epoch_changes: Vec::new(), prepared: None };
        let body = encode(&Message::Consensus(ToConsensus::AdminOrder(Tag(0), instruction.into())));
        assert!(body.len() <= FRAME_BYTES);
        (body, held)
    }

    #[test]
    fn no_frame_takes_more_than_a_small_secondary_has_for_all_frames() {
        // This is the budget of a secondary that is set to 256 MiB.
        let (budget, liar) = (24 * MIB, Account::Server(ServerId(1)));
        let (body, held) = frame_that_grows();
        let is_taken = take(&with_memory(budget), &body, liar).is_some();
        assert!(!is_taken || held <= budget, "one frame holds {} MiB", held / MIB);
    }

    #[test]
    fn lying_primaries_together_hold_no_more_than_the_budget_and_one_message() {
        let nodes = vec![(Hash::default(), Blob::default()); 130_000];
        let message = ToMirror::Nodes { root: Hash::default(), nodes };
        let body = encode(&Message::Reads(ToReads::Mirror { ring: RingId(1), message }));
        let (arriving, mut frames, mut held) = (with_memory(16 * MIB), Vec::new(), 0);
        for liar in [1, 2].map(|id| Account::Server(ServerId(id))) {
            for lane in [Lane::Bulk, Lane::Votes] {
                let mut frame = Frame::new(&arriving, Source { lane, is_secondary: false });
                if frame.read(body.len(), body.len(), liar) {
                    held += frame.0.decode(&body, || liar).unwrap().map_or(0, |(_, bytes)| bytes);
                }
                frames.push(frame);
            }
        }
        assert!(held <= 16 * MIB + PUSH_MEMORY, "two liars hold {} MiB", held / MIB);
    }

    #[test]
    fn no_frame_takes_more_than_a_small_primary_has_for_all_frames() {
        let (budget, (body, held)) = (24 * MIB, frame_that_grows());
        let arriving = Arc::new(Arriving::of(&Buffers { arriving: budget, ..Buffers::default() }));
        let is_taken = take(&arriving, &body, Account::Server(ServerId(1))).is_some();
        assert!(!is_taken || held <= budget, "one frame holds {} MiB", held / MIB);
    }

    #[test]
    fn all_secondaries_share_a_budget_for_large_frames_and_hold_up_nobody_else() {
        let arriving = with_memory(128 * MIB);
        for liar in 1..=16 {
            stall(&arriving, Account::Server(ServerId(liar)), FRAME_BYTES - 1);
        }
        let arrives = |length, is_secondary| {
            let mut frame = Frame::new(&arriving, Source { lane: Lane::Bulk, is_secondary });
            frame.read(length, length, Account::Server(ServerId(0)))
        };
        assert!(!arrives(MIB, true));
        assert!(arrives(UNSHARED_BYTES, true) && arrives(MIB, false));
        assert!(gets_through(&arriving, USER));
    }

    #[test]
    fn two_frames_never_wait_for_each_others_overdraft() {
        let (arriving, budgets) = (with_memory(0), [(Budget::Group(USER), 1), (Budget::AllUsers, 1)]);
        let [mut narrow, mut wide] = [(); 2].map(|()| Reservation::new(&arriving, source(USER)));
        assert!(narrow.draw(&budgets[..1], 2) && wide.draw(&budgets[1..], 2));
        assert!(wide.draw(&budgets, 2));
    }
}
