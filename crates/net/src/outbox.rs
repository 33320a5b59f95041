//! The frames that wait to be written to one connection, bounded in bytes.
//!
//! Frames that were queued during one write all go out in the next. So a busy link makes few system calls, and a
//! quiet link adds no delay.
//!
//! A frame that finds no room is dropped. That would cost a download seconds, so room for a chunk is reserved
//! before its request is admitted, and downloads wait for each other instead.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use keel_machine::admission::Account;
use keel_wire::Tag;
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::task::coop::consume_budget;
use tokio::time::timeout;

use crate::wan::{STAMP_BYTES, Stamp};
use crate::{Frame, LinkError, Meter, PerKey, sleep_until};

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

/// How often a waiting reservation checks whether other connections have made room.
const LOOK_AGAIN: Duration = Duration::from_millis(5);

/// The most frames in one write.
const RUN_FRAMES: usize = 256;

/// Writing this much counts as one of the 128 operations that tokio allows a task before it must yield. A task then
/// writes 256 KiB at a time and not megabytes, so a vote does not wait long for the thread.
const BYTES_PER_OPERATION: usize = 2 * 1024;

/// A group of accounts is *light* if it holds less than one part in this many of the pool. It may queue a whole
/// answer even when the pool is exhausted.
const LIGHT_GROUP_ONE_IN: usize = 32;

/// A peer that accepts no byte for this long is disconnected.
const STALL: Duration = Duration::from_secs(10);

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
    /// The queued frames, each with the time from which it may be written.
    frames: Mutex<VecDeque<(Instant, Frame)>>,
    /// The queued bytes, including the frames that are being written.
    bytes: AtomicUsize,
    /// The room reserved for replies, by tag: its size, and when it was reserved. It is charged to the pool until
    /// the reply is queued.
    reservations: Mutex<BTreeMap<Tag, (usize, Instant)>>,
    pool: Arc<Pool>,
    charge: Mutex<Charge>,
    filled: Notify,
    drained: Notify,
}

/// The frames of one write. They have left the queue, but are still charged to it.
struct Run<'a> {
    outbox: &'a Outbox,
    frames: Vec<Frame>,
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
        let (mut charge, group) = (self.charge.lock(), account.group());
        if charge.group.as_ref().is_none_or(|(charged, _)| *charged != group) {
            let bytes = self.pool.groups.get(group, AtomicUsize::default);
            bytes.fetch_add(charge.bytes, SeqCst);
            if let Some((_, earlier)) = charge.group.replace((group, bytes)) {
                earlier.fetch_sub(charge.bytes, SeqCst);
            }
        }
    }

    fn take_from_pool(&self, size: usize) {
        let mut charge = self.charge.lock();
        charge.bytes += size;
        self.pool.bytes.fetch_add(size, SeqCst);
        charge.group.iter().for_each(|(_, bytes)| _ = bytes.fetch_add(size, SeqCst));
    }

    fn return_to_pool(&self, size: usize) {
        let mut charge = self.charge.lock();
        charge.bytes -= size;
        self.pool.bytes.fetch_sub(size, SeqCst);
        charge.group.iter().for_each(|(_, bytes)| _ = bytes.fetch_sub(size, SeqCst));
    }

    fn is_of_a_light_group(&self) -> bool {
        let light = self.pool.most.load(SeqCst) / LIGHT_GROUP_ONE_IN;
        self.charge.lock().group.as_ref().is_some_and(|(_, bytes)| bytes.load(SeqCst) < light)
    }

    /// Queues a frame. False if it was dropped for lack of room.
    pub fn push(&self, frame: Frame, due: Instant) -> bool {
        let size = frame.size();
        let reserved = frame.tag.map_or(0, |tag| self.release(tag));
        let mut frames = self.frames.lock();
        let backlog = self.bytes.load(SeqCst) + size;
        let fits = backlog <= self.pool.share() || backlog <= ONE_ANSWER_BYTES && self.is_of_a_light_group();
        if size > reserved && !fits {
            return false;
        }
        self.bytes.fetch_add(size, SeqCst);
        self.take_from_pool(size);
        frames.push_back((due, frame));
        let first = frames.len() == 1;
        drop(frames);
        if first {
            self.filled.notify_one();
        }
        true
    }

    /// Waits until there is room for a reply with this much content, and reserves it. That reply will then not be
    /// dropped.
    pub async fn reserve(&self, tag: Tag, content_bytes: usize) {
        self.release(tag);
        loop {
            let drained = self.drained.notified();
            if self.try_reserve(tag, content_bytes + PROOF_BYTES) {
                return;
            }
            timeout(LOOK_AGAIN, drained).await.ok();
        }
    }

    fn try_reserve(&self, tag: Tag, size: usize) -> bool {
        let (mut reservations, now) = (self.reservations.lock(), Instant::now());
        for (_, (unanswered, _)) in reservations.extract_if(.., |_, (_, since)| now > *since + STALL) {
            self.return_to_pool(unanswered);
        }
        let is_first = reservations.is_empty() && self.backlog() == 0;
        let granted = self.pool.may_reserve(is_first) || is_first && self.is_of_a_light_group();
        if granted {
            self.take_from_pool(size);
            reservations.insert(tag, (size, now));
        }
        granted
    }

    /// Ends a reservation, and returns its size.
    fn release(&self, tag: Tag) -> usize {
        let Some((size, _)) = self.reservations.lock().remove(&tag) else { return 0 };
        self.return_to_pool(size);
        size
    }

    pub fn is_empty(&self) -> bool {
        self.frames.lock().is_empty()
    }

    pub fn backlog(&self) -> usize {
        self.bytes.load(SeqCst)
    }

    pub async fn room(&self) {
        loop {
            let drained = self.drained.notified();
            if self.bytes.load(SeqCst) < ROOMY_BYTES {
                return;
            }
            drained.await;
        }
    }

    pub fn discard_older_than(&self, age: Duration) {
        if let Some(moment) = Instant::now().checked_sub(age) {
            self.take(moment, usize::MAX);
        }
    }

    /// Writes frames as they fall due, until the connection fails. On a stamped connection, each is followed by the
    /// time at which its end is written, plus `stamp_ahead`.
    pub async fn pump(
        &self,
        mut writer: impl AsyncWrite + Unpin,
        meter: &Meter,
        stamp_ahead: Option<Duration>,
    ) -> Result<Infallible, LinkError> {
        loop {
            let next = self.frames.lock().front().map(|(due, _)| *due);
            let Some(due) = next else {
                self.filled.notified().await;
                continue;
            };
            sleep_until(due).await;
            let run = self.take(Instant::now(), RUN_FRAMES);
            match stamp_ahead {
                None => write(&mut writer, &run.frames).await?,
                Some(ahead) => write_stamped(&mut writer, &run.frames, ahead).await?,
            }
            timeout(STALL, writer.flush()).await??;
            meter.count_sent(&run.frames);
        }
    }

    fn take(&self, due_by: Instant, most: usize) -> Run<'_> {
        let mut frames = self.frames.lock();
        let count = frames.iter().take(most).take_while(|(due, _)| *due <= due_by).count();
        Run { outbox: self, frames: frames.drain(..count).map(|(_, frame)| frame).collect() }
    }
}

async fn write(writer: &mut (impl AsyncWrite + Unpin), frames: &[Frame]) -> Result<(), LinkError> {
    let mut slices: Vec<_> = frames.iter().flat_map(Frame::parts).map(IoSlice::new).collect();
    let mut unwritten = slices.as_mut_slice();
    while !unwritten.is_empty() {
        let written = write_some(writer, unwritten).await?;
        IoSlice::advance_slices(&mut unwritten, written);
    }
    Ok(())
}

/// Takes a new stamp for each write, so that the time which a slow sender takes is not hidden in the delay.
async fn write_stamped(
    writer: &mut (impl AsyncWrite + Unpin),
    mut frames: &[Frame],
    ahead: Duration,
) -> Result<(), LinkError> {
    // `written` counts from the start of the first of `frames`.
    let (mut written, mut stamp) = (0, Stamp::default());
    while let Some(first) = frames.first() {
        let is_within_stamp = written > first.size();
        if !is_within_stamp {
            stamp = Stamp::after(ahead);
        }
        let parts = frames.iter().flat_map(|frame| frame.parts().chain([&stamp.0[..]]));
        let mut slices = Vec::from_iter(parts.map(IoSlice::new));
        let mut unwritten = slices.as_mut_slice();
        IoSlice::advance_slices(&mut unwritten, written);
        written += write_some(writer, unwritten).await?;
        while let Some(beyond) =
            frames.first().and_then(|first| written.checked_sub(first.size() + STAMP_BYTES))
        {
            (written, frames) = (beyond, &frames[1..]);
        }
    }
    Ok(())
}

async fn write_some(
    writer: &mut (impl AsyncWrite + Unpin),
    slices: &[IoSlice<'_>],
) -> Result<usize, LinkError> {
    let written = timeout(STALL, writer.write_vectored(slices)).await??;
    if written == 0 {
        return Err(LinkError::Closed);
    }
    for _ in 0..written / BYTES_PER_OPERATION {
        consume_budget().await;
    }
    Ok(written)
}

impl Run<'_> {
    fn bytes(&self) -> usize {
        self.frames.iter().map(Frame::size).sum()
    }
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        let bytes = self.bytes();
        self.outbox.return_to_pool(bytes);
        if self.outbox.bytes.fetch_sub(bytes, SeqCst) >= ALLOWANCE_BYTES {
            self.outbox.drained.notify_waiters();
        }
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        let bytes = self.charge.get_mut().bytes;
        self.return_to_pool(bytes);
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
            assert_eq!(outbox_of(account).try_reserve(Tag(0), 1 << 20), is_served);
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
            (0..).map(Tag).take_while(|tag| greedy.try_reserve(*tag, size + PROOF_BYTES)).collect();
        assert_eq!(tags.len(), 12);
        assert!(modest.try_reserve(Tag(0), size) && !modest.try_reserve(Tag(1), size));
        fill(&hoarder);
        assert!(tags.into_iter().all(|tag| greedy.push(reply(tag), Instant::now())));
        assert!(!greedy.push(reply(Tag(0)), Instant::now()));
        drop((greedy, modest, hoarder));
        assert_eq!(pool.bytes.load(SeqCst), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_never_reads_is_dropped() {
        let (outbox, (writer, _unread)) = (Outbox::default(), tokio::io::duplex(1024));
        fill(&outbox);
        assert_eq!(outbox.pump(writer, &Meter::default(), None).await, Err(LinkError::TimedOut));
        outbox.discard_older_than(Duration::ZERO);
        assert_eq!(outbox.bytes.load(SeqCst), 0);
    }
}
