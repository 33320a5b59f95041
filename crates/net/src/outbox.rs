//! The frames that wait to be written to one connection, bounded in bytes.
//!
//! Any thread may queue a frame. All that have been queued by the connection's next write go out together.
//!
//! A frame that finds no room is dropped. That would cost a download seconds, so room for a chunk is reserved
//! before its request is admitted, and downloads wait for each other instead.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::task::{Poll, Waker};
use std::time::Instant;

use keel_machine::admission::Account;
use keel_wire::Tag;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Frame;
use crate::per_key::PerKey;
use crate::session::STALL;

/// The most bytes that may wait for one connection.
const LIMIT_BYTES: usize = 64 * 1024 * 1024;

/// [`Outbox::room`] waits until the backlog is below this.
const ROOMY_BYTES: usize = 8 * 1024 * 1024;

/// What a connection may queue even when its pool is exhausted, so that connections which never read cannot silence
/// the rest.
const ALLOWANCE_BYTES: usize = 128 * 1024;

/// The default size of a pool. Allowances come on top.
const POOL_BYTES: usize = 256 * 1024 * 1024;

/// The size of a whole chunk with its proof.
const ONE_ANSWER_BYTES: usize = 1280 * 1024;

/// The most that a chunk's slice adds to its content.
const PROOF_BYTES: usize = 48 * 1024;

/// A group of accounts is *light* if it holds less than one part in this many of the pool. It may queue a whole
/// answer even when the pool is exhausted.
const LIGHT_GROUP_ONE_IN: usize = 32;

/// The memory that a set of outboxes share. Three quarters are first come, first served. The rest is given in small
/// shares, so that connections which never read leave room for other connections' large answers.
pub(crate) struct Pool {
    bytes: AtomicUsize,
    most: AtomicUsize,
    /// The bytes that each group of accounts holds. They are tracked since one group can open enough connections to
    /// take all the small shares.
    groups: PerKey<Account, AtomicUsize>,
}

/// What one outbox has taken from its pool.
#[derive(Default)]
struct Charge {
    bytes: usize,
    /// The group that the outbox is counted against, with that group's counter.
    group: Option<(Account, Arc<AtomicUsize>)>,
}

#[derive(Default)]
pub(crate) struct Outbox {
    queue: Mutex<Queue>,
    /// The queued bytes, including the frames that are being written.
    bytes: AtomicUsize,
    pool: Arc<Pool>,
    drained: Notify,
}

#[derive(Default)]
struct Queue {
    /// The queued frames, each with the time from which it may be written.
    frames: VecDeque<(Instant, Frame)>,
    /// The room reserved for replies, by tag: its size, and when it was reserved. It is charged to the pool until
    /// the reply is queued.
    reservations: BTreeMap<Tag, (usize, Instant)>,
    charge: Charge,
    /// Woken when a frame finds the queue empty.
    writer: Option<Waker>,
}

impl Charge {
    fn take(&mut self, pool: &Pool, size: usize) {
        self.bytes += size;
        pool.bytes.fetch_add(size, SeqCst);
        self.group.iter().for_each(|(_, bytes)| _ = bytes.fetch_add(size, SeqCst));
    }

    fn give_back(&mut self, pool: &Pool, size: usize) {
        self.bytes -= size;
        pool.bytes.fetch_sub(size, SeqCst);
        self.group.iter().for_each(|(_, bytes)| _ = bytes.fetch_sub(size, SeqCst));
    }

    fn is_of_a_light_group(&self, pool: &Pool) -> bool {
        let light = pool.most.load(SeqCst) / LIGHT_GROUP_ONE_IN;
        self.group.as_ref().is_some_and(|(_, bytes)| bytes.load(SeqCst) < light)
    }
}

impl Default for Pool {
    fn default() -> Self {
        Self { bytes: AtomicUsize::new(0), most: AtomicUsize::new(POOL_BYTES), groups: PerKey::default() }
    }
}

impl Pool {
    pub fn limit(&self, most: usize) {
        self.most.store(most, SeqCst);
    }

    /// The backlog that one outbox may have now.
    fn share(self: &Arc<Self>) -> usize {
        let (bytes, most) = (self.bytes.load(SeqCst), self.most.load(SeqCst));
        if bytes < most / 4 * 3 {
            LIMIT_BYTES
        } else if bytes < most {
            (most / 8 / Arc::strong_count(self)).clamp(ONE_ANSWER_BYTES, LIMIT_BYTES)
        } else {
            ALLOWANCE_BYTES
        }
    }

    /// Whether there is room for a reservation. Once the pool is three quarters full, only a connection with
    /// nothing queued or reserved gets one. The last eighth is never reserved.
    fn may_reserve(&self, is_first: bool) -> bool {
        self.bytes.load(SeqCst) < self.most.load(SeqCst) / 8 * if is_first { 7 } else { 6 }
    }
}

impl Outbox {
    pub fn sharing(pool: &Arc<Pool>) -> Self {
        let mut outbox = Self::default();
        outbox.pool = Arc::clone(pool);
        outbox
    }

    /// Counts this outbox against the group of this account from now on.
    pub fn charge_to(&self, account: Account) {
        let (charge, group) = (&mut self.queue.lock().charge, account.group());
        if charge.group.as_ref().is_none_or(|(charged, _)| *charged != group) {
            let bytes = self.pool.groups.get(group, AtomicUsize::default);
            bytes.fetch_add(charge.bytes, SeqCst);
            if let Some((_, earlier)) = charge.group.replace((group, bytes)) {
                earlier.fetch_sub(charge.bytes, SeqCst);
            }
        }
    }

    /// Queues a frame. False if it was dropped for lack of room.
    pub fn push(&self, frame: Frame, due: Instant) -> bool {
        let (size, pool) = (frame.size(), &self.pool);
        let Queue { frames, reservations, charge, writer } = &mut *self.queue.lock();
        let reserved = frame.tag.and_then(|tag| reservations.remove(&tag)).map(|(reserved, _)| reserved);
        reserved.inspect(|reserved| charge.give_back(pool, *reserved));
        let backlog = self.backlog() + size;
        let fits = backlog <= pool.share() || backlog <= ONE_ANSWER_BYTES && charge.is_of_a_light_group(pool);
        if size > reserved.unwrap_or(0) && !fits {
            return false;
        }
        self.bytes.fetch_add(size, SeqCst);
        charge.take(pool, size);
        frames.push_back((due, frame));
        writer.iter().filter(|_| frames.len() == 1).for_each(Waker::wake_by_ref);
        true
    }

    /// Reserves room for a reply with this much content, if there is any. That reply will then not be dropped.
    pub fn try_reserve(&self, now: Instant, tag: Tag, content_bytes: usize) -> bool {
        let (size, pool) = (content_bytes + PROOF_BYTES, &self.pool);
        let Queue { reservations, charge, .. } = &mut *self.queue.lock();
        let is_over = |of: &Tag, (_, since): &mut (usize, Instant)| *of == tag || now > *since + STALL;
        reservations
            .extract_if(.., is_over)
            .for_each(|(_, (unanswered, _))| charge.give_back(pool, unanswered));
        let is_first = reservations.is_empty() && self.backlog() == 0;
        let granted = pool.may_reserve(is_first) || is_first && charge.is_of_a_light_group(pool);
        if granted {
            charge.take(pool, size);
            reservations.insert(tag, (size, now));
        }
        granted
    }

    pub fn is_empty(&self) -> bool {
        self.queue.lock().frames.is_empty()
    }

    pub fn backlog(&self) -> usize {
        self.bytes.load(SeqCst)
    }

    pub fn is_roomy(&self) -> bool {
        self.backlog() < ROOMY_BYTES
    }

    pub async fn room(&self) {
        loop {
            let drained = self.drained.notified();
            if self.is_roomy() {
                return;
            }
            drained.await;
        }
    }

    pub fn wake_when_filled(&self, writer: &Waker) {
        self.queue.lock().writer.get_or_insert_with(|| writer.clone()).clone_from(writer);
    }

    pub async fn filled(&self) {
        let poll = |context: &mut std::task::Context| {
            self.wake_when_filled(context.waker());
            if self.is_empty() { Poll::Pending } else { Poll::Ready(()) }
        };
        poll_fn(poll).await;
    }

    pub fn discard_due_by(&self, moment: Instant) {
        self.finish(&self.take(moment, usize::MAX).unwrap_or_default(), None);
    }

    /// Takes the first frames that are due, until they have `enough` bytes. They are charged to the outbox until they
    /// are [finished](Self::finish). If none is due, the error says when the first will be.
    pub fn take(&self, now: Instant, enough: usize) -> Result<Vec<Frame>, Option<Instant>> {
        let (frames, mut bytes) = (&mut self.queue.lock().frames, 0);
        let is_taken = |(due, frame): &&(Instant, Frame)| {
            let is_wanted = bytes < enough && *due <= now;
            bytes += frame.size();
            is_wanted
        };
        match frames.iter().take_while(is_taken).count() {
            0 => Err(frames.front().map(|(due, _)| *due)),
            count => Ok(frames.drain(..count).map(|(_, frame)| frame).collect()),
        }
    }

    /// Frees the room of the frames that have been written, and puts back one that is only partly so.
    pub fn finish(&self, written: &[Frame], unfinished: Option<(Instant, Frame)>) {
        let (bytes, mut queue) = (written.iter().map(Frame::size).sum(), self.queue.lock());
        unfinished.into_iter().for_each(|unfinished| queue.frames.push_front(unfinished));
        queue.charge.give_back(&self.pool, bytes);
        if self.bytes.fetch_sub(bytes, SeqCst) >= ROOMY_BYTES {
            self.drained.notify_waiters();
        }
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        let charge = &mut self.queue.get_mut().charge;
        charge.give_back(&self.pool, charge.bytes);
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::content::Slice;
    use keel_wire::Message;
    use keel_wire::reply::Reply;

    use super::*;

    fn fill(outbox: &Outbox) -> usize {
        let frame = Frame::of(&vec![0u8; 100_000]).unwrap();
        while outbox.push(frame.clone(), Instant::now()) {}
        outbox.bytes.load(SeqCst)
    }

    #[test]
    fn hoarders_spend_the_pool_but_not_the_shares_of_others() {
        let pool = Arc::<Pool>::default();
        let outboxes: Vec<_> = (0..20).map(|_| Outbox::sharing(&pool)).collect();
        let held: Vec<_> = outboxes.iter().map(fill).collect();
        assert!(held.iter().all(|bytes| (1..=LIMIT_BYTES).contains(bytes)));
        assert!(held.iter().sum::<usize>() <= POOL_BYTES + 20 * ALLOWANCE_BYTES);
        let chunk = Frame::of(&vec![0u8; 1 << 20]).unwrap();
        assert!(Outbox::sharing(&pool).push(chunk, Instant::now()));
        drop(outboxes);
        assert_eq!(pool.bytes.load(SeqCst), 0);
    }

    #[test]
    fn a_group_that_spends_the_whole_pool_stops_no_other_groups_download() {
        let pool = Arc::<Pool>::default();
        let outbox_of = |account| {
            let outbox = Outbox::sharing(&pool);
            outbox.charge_to(account);
            outbox
        };
        let hoarders = Vec::from_iter((0..200).map(|_| outbox_of(Account::Strangers)));
        hoarders.iter().for_each(|hoarder| _ = fill(hoarder));
        let chunk = Frame::of(&vec![0u8; 1 << 20]).unwrap();
        for (account, is_served) in [(Account::Strangers, false), (Account::Newcomers, true)] {
            assert_eq!(outbox_of(account).try_reserve(Instant::now(), Tag(0), 1 << 20), is_served);
            assert_eq!(outbox_of(account).push(chunk.clone(), Instant::now()), is_served);
        }
    }

    #[test]
    fn downloads_wait_for_room_and_lose_no_reply() {
        let (pool, size) = (Arc::<Pool>::default(), 1 << 20);
        let reply =
            |tag| Frame::new(&Message::Reply(tag, Reply::Slice(Slice(vec![0; size].into())))).unwrap();
        let [greedy, modest, hoarder] = [(); 3].map(|()| Outbox::sharing(&pool));
        pool.limit(16 * size);
        let tags: Vec<_> =
            (0..).map(Tag).take_while(|tag| greedy.try_reserve(Instant::now(), *tag, size)).collect();
        assert_eq!(tags.len(), 12);
        assert!(
            modest.try_reserve(Instant::now(), Tag(0), size)
                && !modest.try_reserve(Instant::now(), Tag(1), size)
        );
        fill(&hoarder);
        assert!(tags.into_iter().all(|tag| greedy.push(reply(tag), Instant::now())));
        assert!(!greedy.push(reply(Tag(0)), Instant::now()));
        drop((greedy, modest, hoarder));
        assert_eq!(pool.bytes.load(SeqCst), 0);
    }
}
