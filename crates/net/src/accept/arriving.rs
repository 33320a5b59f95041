//! Limits the memory of frames that are still arriving, or that the inbox has not yet taken.
//!
//! A frame's buffer grows as its bytes arrive, so its length prefix alone reserves nothing. Each account has its
//! own budget, so a sender that never finishes its frames holds up only itself. The users of one sponsor also share
//! a budget, and so do all secondaries, since any number of them may lie.
//!
//! A few sponsors together can use up the budget of all users. So each user may have one frame at a time, of up to the
//! size of a save, outside the shared budgets. That frame holds a *pass*.
//!
//! A frame that takes more memory once it is decoded draws that too, and waits for it undecoded.

use std::future::ready;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::admission::Account;
use keel_proof::content::CHUNK_BYTES;
use keel_wire::{Lane, Message};
use tokio::io::AsyncRead;
use tokio::sync::{Mutex, OwnedMutexGuard, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::{LinkError, PerKey, frame};

/// What any connection may buffer without a reservation. It counts as part of the connection's fixed cost.
pub(super) const FREE_BYTES: usize = 8 * 1024;

/// A buffer is at most this many times as large as the bytes that have arrived in it. A smaller factor would mean
/// more copying.
const GROWTH: usize = 8;

/// The first wait before a frame that lacks memory checks whether its sender has been recognised, and so has
/// another budget.
const LOOK_AGAIN: Duration = Duration::from_millis(10);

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
    /// The budget of all users together. Primaries and the shared accounts need no such budget, since few primaries
    /// may lie, and there are three such accounts.
    all_users: Arc<Budget>,
    all_secondaries: Arc<Budget>,
    groups: PerKey<Account, Budget>,
    /// Keyed by account, and by whether the frames are a server's bulk content. That has its own budget, so that a
    /// slow disk does not hold up the server's proposals.
    budgets: PerKey<(Account, bool), Budget>,
    user_passes: PerKey<Account, Semaphore>,
    group_passes: PerKey<Account, Semaphore>,
    /// All passes together cover half as much as the budget of all users.
    all_passes: Arc<Semaphore>,
}

struct Budget {
    bytes: Arc<Semaphore>,
    /// One frame at a time may exceed the budget. Otherwise half-read frames could all wait for each other.
    overdraft: Arc<Mutex<()>>,
}

/// The memory that one frame has taken from budgets. Dropping it returns the memory.
#[derive(Default)]
pub(super) struct Reservation {
    drafts: Vec<Draft>,
    pass: Option<Pass>,
}

/// A permit each from the user, the user's group and the server.
type Pass = [Option<OwnedSemaphorePermit>; 3];

/// What a frame has drawn from one budget: bytes, or the overdraft.
struct Draft {
    budget: Arc<Budget>,
    _bytes: Option<OwnedSemaphorePermit>,
    overdraft: Option<OwnedMutexGuard<()>>,
}

impl Arriving {
    pub fn new(bytes: usize) -> Self {
        let (groups, budgets, user_passes, group_passes) = Default::default();
        let [all_users, all_secondaries] = [bytes; 2].map(|bytes| Arc::new(Budget::new(bytes)));
        let all_passes = Arc::new(Semaphore::new(bytes / 2 / PASS_BYTES));
        Self { bytes, all_users, all_secondaries, groups, budgets, user_passes, group_passes, all_passes }
    }

    pub async fn read_body(
        &self,
        stream: &mut (impl AsyncRead + Unpin),
        length: usize,
        source: Source,
        account: impl Fn() -> Account,
    ) -> Result<(Vec<u8>, Reservation), LinkError> {
        let (mut body, mut reservation) = (Vec::new(), Reservation::default());
        frame::read_up_to(stream, &mut body, length.min(FREE_BYTES)).await?;
        while body.len() < length {
            let next = length.min(GROWTH * body.len());
            self.grow(&mut reservation, body.len()..next, source, &account).await;
            frame::read_up_to(stream, &mut body, next).await?;
        }
        Ok((body, reservation))
    }

    /// Decodes a frame, and adds to its reservation what the message takes beyond the frame's own size.
    pub async fn decode(
        &self,
        body: &[u8],
        reservation: &mut Reservation,
        source: Source,
        account: impl Fn() -> Account,
    ) -> Result<Message, LinkError> {
        let message = frame::decode::<Message>(body)?;
        let growth = body.len().max(FREE_BYTES)..message.memory_bytes();
        if growth.len() <= FREE_BYTES {
            return Ok(message);
        }
        let mut growing = pin!(self.grow(reservation, growth, source, &account));
        tokio::select! {
            biased;
            () = &mut growing => return Ok(message),
            () = ready(()) => drop(message),
        }
        growing.await;
        frame::decode(body)
    }

    /// Waits until the frame may grow from one size to another.
    async fn grow(
        &self,
        reservation: &mut Reservation,
        size: Range<usize>,
        source: Source,
        account: &impl Fn() -> Account,
    ) {
        let mut patience = LOOK_AGAIN;
        loop {
            if timeout(patience, self.draw(reservation, &size, source, account())).await.is_ok() {
                return;
            }
            patience *= 2;
        }
    }

    /// Draws on the account's budgets, or takes a pass if that comes sooner. If it is cancelled, it does neither.
    async fn draw(
        &self,
        reservation: &mut Reservation,
        size: &Range<usize>,
        source: Source,
        account: Account,
    ) {
        let may_pass = matches!(account, Account::User(_)) && size.end <= PASS_BYTES;
        if may_pass && reservation.pass.is_some() {
            return;
        }
        let budgets = self.budgets_of(account, source, size.end);
        tokio::select! {
            biased;
            () = reservation.draw(&budgets, size.len()) => {}
            pass = self.pass(account, &budgets[0], size.len()), if may_pass => reservation.pass = Some(pass),
        }
    }

    /// Waits for a pass. A user whose own budget is used up gets none.
    async fn pass(&self, account: Account, own: &Arc<Budget>, bytes: usize) -> Pass {
        drop(Draft::on(own, bytes).await);
        [
            self.user_passes.get(account, || Semaphore::new(1)).acquire_owned().await.ok(),
            self.group_passes
                .get(account.group(), || Semaphore::new(GROUP_PASSES))
                .acquire_owned()
                .await
                .ok(),
            Arc::clone(&self.all_passes).acquire_owned().await.ok(),
        ]
    }

    /// The budgets that a frame of this size draws on, narrowest first.
    fn budgets_of(&self, account: Account, source: Source, size: usize) -> Vec<Arc<Budget>> {
        let share = match account {
            Account::Server(_) if source.is_secondary => self.bytes / 8,
            Account::Server(_) | Account::User(_) => self.bytes / 4,
            Account::Newcomers | Account::Strangers | Account::Offenders => self.bytes / 16,
        };
        let is_apart = matches!(account, Account::Server(_)) && source.lane == Lane::Bulk;
        let mut budgets = vec![self.budgets.get((account, is_apart), || Budget::new(share))];
        if matches!(account, Account::User(_)) {
            budgets.push(self.groups.get(account.group(), || Budget::new(self.bytes / 2)));
            budgets.push(Arc::clone(&self.all_users));
        } else if source.is_secondary && size > UNSHARED_BYTES {
            budgets.push(Arc::clone(&self.all_secondaries));
        }
        budgets
    }
}

impl Budget {
    fn new(bytes: usize) -> Self {
        Self { bytes: Arc::new(Semaphore::new(bytes.min(Semaphore::MAX_PERMITS))), overdraft: Arc::default() }
    }
}

impl Reservation {
    /// Draws on all of these budgets, narrowest first. If it is cancelled, it draws on none.
    ///
    /// A frame that holds a budget's overdraft skips the narrower budgets. Otherwise it could deadlock with a frame
    /// that holds a narrower overdraft and waits for the wider one.
    async fn draw(&mut self, budgets: &[Arc<Budget>], bytes: usize) {
        let is_overdrawn = |budget| {
            self.drafts.iter().any(|draft| draft.overdraft.is_some() && Arc::ptr_eq(&draft.budget, budget))
        };
        let first = budgets.iter().rposition(is_overdrawn).map_or(0, |widest| widest + 1);
        let mut drafts = Vec::new();
        for budget in &budgets[first..] {
            drafts.push(Draft::on(budget, bytes).await);
        }
        self.drafts.extend(drafts);
    }
}

impl Draft {
    async fn on(budget: &Arc<Budget>, bytes: usize) -> Self {
        let (_bytes, overdraft) = tokio::select! {
            biased;
            permit = Arc::clone(&budget.bytes).acquire_many_owned(bytes as u32) => (permit.ok(), None),
            overdraft = Arc::clone(&budget.overdraft).lock_owned() => (None, Some(overdraft)),
        };
        Self { budget: Arc::clone(budget), _bytes, overdraft }
    }
}

#[cfg(test)]
mod tests {
    use keel_machine::admission::KnownUser;
    use keel_proof::catalog::Record;
    use keel_proof::{
        Administrators, ClusterId, Command, FoundingSummary, Order, ProvenOrder, VersionNumber,
    };
    use keel_proof::{Blob, Hash, PublicKey, RingId, ServerId, encode};
    use keel_wire::admin::Instruction;
    use keel_wire::consensus::ToConsensus;
    use keel_wire::reads::{ToMirror, ToReads};
    use keel_wire::{FRAME_BYTES, Tag};
    use tokio::io::{AsyncReadExt, duplex, repeat};
    use tokio::task::JoinSet;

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

    /// Begins 48 frames of the largest size, and sends only so many bytes of each.
    async fn stall(arriving: &Arc<Arriving>, account: Account, sent: usize) {
        for _ in 0..48 {
            let arriving = Arc::clone(arriving);
            tokio::spawn(async move {
                let (_open, silent) = duplex(1);
                let mut stream = repeat(0).take(sent as u64).chain(silent);
                arriving.read_body(&mut stream, FRAME_BYTES, source(account), || account).await.map(drop)
            });
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }

    async fn gets_through(arriving: &Arriving, account: impl Fn() -> Account) -> bool {
        let read =
            async { arriving.read_body(&mut repeat(7), MIB, source(account()), &account).await.unwrap().0 };
        timeout(Duration::from_secs(10), read).await.is_ok_and(|body| body == vec![7; MIB])
    }

    #[tokio::test(start_paused = true)]
    async fn a_header_reserves_nothing() {
        let arriving = Arc::new(Arriving::new(128 * MIB));
        stall(&arriving, Account::Newcomers, 100).await;
        assert!(gets_through(&arriving, || Account::Newcomers).await);
    }

    #[tokio::test(start_paused = true)]
    async fn unfinished_frames_hold_up_only_their_own_account() {
        let arriving = Arc::new(Arriving::new(128 * MIB));
        for hoarder in [Account::Newcomers, Account::Strangers, user(2, 1)] {
            stall(&arriving, hoarder, FRAME_BYTES - 1).await;
            assert!(!gets_through(&arriving, || hoarder).await);
            assert!(gets_through(&arriving, || USER).await);
        }
        let recognised = tokio::time::Instant::now() + Duration::from_secs(1);
        let account = || if tokio::time::Instant::now() < recognised { Account::Newcomers } else { USER };
        assert!(gets_through(&arriving, account).await);
    }

    #[tokio::test(start_paused = true)]
    async fn frames_that_together_exceed_the_budgets_all_arrive() {
        let (arriving, mut readers) = (Arc::new(Arriving::new(MIB)), JoinSet::new());
        for number in 0..64 {
            let (arriving, account) = (Arc::clone(&arriving), user(number % 8, number % 4));
            readers.spawn(async move { gets_through(&arriving, || account).await });
        }
        assert!(readers.join_all().await.into_iter().all(|arrived| arrived));
    }

    #[tokio::test(start_paused = true)]
    async fn unfinished_frames_under_many_keys_hold_up_only_their_sponsors_users() {
        let arriving = Arc::new(Arriving::new(128 * MIB));
        for key in 2..8 {
            stall(&arriving, user(key, 2), FRAME_BYTES - 1).await;
        }
        assert!(gets_through(&arriving, || USER).await);
        let largest =
            async { arriving.read_body(&mut repeat(7), FRAME_BYTES, source(USER), || USER).await.is_ok() };
        assert_eq!(timeout(Duration::from_secs(10), largest).await, Ok(true), "no pass covers this frame");
    }

    #[tokio::test(start_paused = true)]
    async fn sponsors_who_use_up_the_budget_of_all_users_stop_no_other_users_save() {
        let arriving = Arc::new(Arriving::new(128 * MIB));
        for key in 2..60 {
            stall(&arriving, user(key, 2 + key % 10), FRAME_BYTES - 1).await;
        }
        stall(&arriving, user(60, 1), FRAME_BYTES - 1).await;
        for _ in 0..100 {
            assert!(gets_through(&arriving, || USER).await);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_frame_is_counted_at_its_decoded_size() {
        let arriving = Arriving::new(128 * MIB);
        let nodes = vec![(Hash::default(), Blob::default()); 150_000];
        let message = ToMirror::Nodes { root: Hash::default(), nodes };
        let body = encode(&Message::Reads(ToReads::Mirror { ring: RingId(1), message }));
        let take = async || {
            let (_, mut reservation) =
                arriving.read_body(&mut &body[..], body.len(), source(USER), || USER).await?;
            let message = arriving.decode(&body, &mut reservation, source(USER), || USER).await?;
            Ok::<_, LinkError>((message, reservation))
        };
        let mut held = Vec::new();
        while let Ok(taken) = timeout(Duration::from_secs(10), take()).await {
            held.push(taken.unwrap());
        }
        let memory: usize = held.iter().skip(1).map(|(message, _)| message.memory_bytes()).sum();
        assert!(memory <= 32 * MIB, "besides the overdraft, {memory} bytes are held");
        held.clear();
        assert!(timeout(Duration::from_secs(10), take()).await.is_ok());
    }

    // Known issue G2.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "one frame holds")]
    async fn no_frame_takes_more_than_a_small_secondary_has_for_all_frames() {
        // This is the budget of a secondary that is set to 256 MiB.
        let (budget, liar) = (24 * MIB, Account::Server(ServerId(1)));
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

        let arriving = Arriving::new(budget);
        let take = async {
            let (_, mut reservation) =
                arriving.read_body(&mut &body[..], body.len(), source(liar), || liar).await?;
            arriving.decode(&body, &mut reservation, source(liar), || liar).await
        };
        let is_taken = matches!(timeout(Duration::from_secs(10), take).await, Ok(Ok(_)));
        assert!(!is_taken || held <= budget, "one frame holds {} MiB", held / MIB);
    }

    #[tokio::test(start_paused = true)]
    async fn all_secondaries_share_a_budget_for_large_frames_and_hold_up_nobody_else() {
        let arriving = Arc::new(Arriving::new(128 * MIB));
        for liar in 1..=16 {
            stall(&arriving, Account::Server(ServerId(liar)), FRAME_BYTES - 1).await;
        }
        let (honest, patience) = (Account::Server(ServerId(0)), Duration::from_secs(10));
        let arrives = async |length, is_secondary| {
            let source = Source { lane: Lane::Bulk, is_secondary };
            timeout(patience, arriving.read_body(&mut repeat(7), length, source, || honest)).await.is_ok()
        };
        assert!(!arrives(MIB, true).await);
        assert!(arrives(UNSHARED_BYTES, true).await && arrives(MIB, false).await);
        assert!(gets_through(&arriving, || USER).await);
    }

    #[tokio::test(start_paused = true)]
    async fn two_frames_never_wait_for_each_others_overdraft() {
        let budgets = [1, 1].map(|bytes| Arc::new(Budget::new(bytes)));
        let (mut narrow, mut wide) = (Reservation::default(), Reservation::default());
        narrow.draw(&budgets[..1], 2).await;
        wide.draw(&budgets[1..], 2).await;
        assert!(timeout(Duration::from_secs(1), wide.draw(&budgets, 2)).await.is_ok());
    }
}
