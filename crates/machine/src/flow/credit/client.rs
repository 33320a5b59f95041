//! A client's side of credit: how many updates it may have open with one ring. The rest wait, and users take turns.
//!
//! A connection begins with credit, so its first update costs no round trip. An outcome gives its update's credit back,
//! with some more. A refusal takes it away, but only while f+1 members refuse. Otherwise faulty members could hold a client
//! back where no honest member sees it.
//!
//! A crowd's updates are kept and not refused, with a word that the member is full. Each outcome then sets the credit to what
//! would have taken a second. If that is under one update, the client rests before it sends the next.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use keel_proof::{PublicKey, ServerId};
use keel_wire::Tag;
use keel_wire::reply::Wait;

use super::{QUEUE_TIME, Spell};
use crate::{FairQueue, Instant};

const FIRST_CREDIT: usize = 4096;

/// While the ring is full, it takes this many late outcomes to earn credit for one more update.
const OUTCOMES_FOR_ONE_MORE: usize = 8;

/// A client in a crowd rests for this many times as long as its update was late beyond [`QUEUE_TIME`], and at most for this
/// many of those.
const REST_PER_LATENESS: u32 = 3;
const LONGEST_REST: u32 = 5;

/// A client that holds back hears from the members only now and then, so their word counts for this many of [`QUEUE_TIME`].
const RECENT: u32 = 3;

/// The most content in the open updates. This is half of what a connection queues before it drops messages.
const MOST_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct Credit {
    /// How many updates may be open. `None` stands for [`FIRST_CREDIT`].
    updates: Option<usize>,
    is_withdrawn: bool,
    outcomes: usize,
    pub last_outcome: Instant,
    /// The bytes of content of each open update, and of each that waits.
    open: HashMap<u64, usize>,
    waiting: HashMap<u64, usize>,
    open_bytes: usize,
    /// The order of those that wait. Updates that were refused go first. Either may still name updates that have ended.
    again: VecDeque<Tag>,
    turns: FairQueue<PublicKey, Tag>,
    words: BTreeMap<ServerId, Word>,
    /// What f+1 of those agree on.
    full: Option<Word>,
    /// Until when the last word of a crowd counts.
    crowded_until: Instant,
    /// For how long updates have found no credit, after some was withdrawn.
    short: Spell,
    /// With no credit left, one update may go at this time.
    next_probe: Instant,
}

/// A member's word that it is full.
#[derive(Clone, Copy, Default)]
struct Word {
    since: Instant,
    said: Instant,
    counts_until: Instant,
}

/// When an update got its credit, and how many were open with it.
#[derive(Clone, Copy, Default)]
pub struct Grant {
    pub at: Instant,
    pub open: usize,
}

impl Credit {
    /// Puts a new update in line.
    pub fn ask(&mut self, now: Instant, user: PublicKey, tag: Tag, bytes: usize) {
        // A client in a crowd asks seldom, so a second with no new update does not show that its line has moved.
        if self.waiting.is_empty() || !self.is_crowded(now) {
            self.short.end_if_over(now);
        }
        if self.waiting.is_empty() {
            (self.again, self.turns) = Default::default();
            if self.is_withdrawn && !self.is_full(now) && !self.short.has_begun(now) {
                (self.updates, self.is_withdrawn) = (None, false);
            }
        }
        if self.is_withdrawn && !self.has_room(now) {
            self.short.extend(now, now);
        }
        // A ring that has stopped answering is stalled, and not overloaded.
        if !self.is_answered(now) {
            self.short.restart(now);
        }
        self.waiting.insert(tag.0, bytes);
        self.turns.push(user, tag);
    }

    /// Puts a refused update in line again.
    pub fn ask_again(&mut self, tag: Tag, bytes: usize) {
        self.waiting.insert(tag.0, bytes);
        self.again.push_back(tag);
    }

    pub fn has_room(&self, now: Instant) -> bool {
        let updates = self.updates.unwrap_or(FIRST_CREDIT).max(usize::from(self.next_probe <= now));
        self.open.len() < updates && self.open_bytes < MOST_BYTES
    }

    /// When there will be room without any update ending first, if ever.
    pub fn opens(&self, now: Instant) -> Option<Instant> {
        Some(self.next_probe).filter(|at| now < *at && self.updates == Some(0))
    }

    /// The next update that may be sent. It counts as open until it [ends](Self::end).
    pub fn grant(&mut self, now: Instant) -> Option<Tag> {
        while self.has_room(now) {
            let tag = self.again.pop_front().or_else(|| Some(self.turns.pop()?.1))?;
            if let Some(bytes) = self.waiting.remove(&tag.0) {
                self.open.insert(tag.0, bytes);
                self.open_bytes += bytes;
                return Some(tag);
            }
        }
        None
    }

    /// Forgets an update. Returns whether it was open.
    pub fn end(&mut self, tag: Tag) -> bool {
        self.waiting.remove(&tag.0);
        self.open.remove(&tag.0).inspect(|bytes| self.open_bytes -= bytes).is_some()
    }

    /// How many updates are open or wait.
    pub fn wanted(&self) -> usize {
        self.open.len() + self.waiting.len()
    }

    pub fn open(&self) -> usize {
        self.open.len()
    }

    /// An update has its outcome, after this long beyond the network's time.
    pub fn on_outcome(&mut self, now: Instant, excess: Duration, grant: Grant) {
        (self.outcomes, self.last_outcome) = (self.outcomes + 1, now);
        let (updates, queued) = (self.updates.unwrap_or(FIRST_CREDIT), excess.min(now.since(grant.at)));
        if self.is_crowded(now) && queued > QUEUE_TIME {
            let each = queued / grant.open.max(1) as u32;
            self.updates = Some(updates.min(QUEUE_TIME.div_duration_f64(each) as usize));
            let rest = (each.saturating_sub(QUEUE_TIME) * REST_PER_LATENESS).min(QUEUE_TIME * LONGEST_REST);
            (self.is_withdrawn, self.next_probe) = (true, self.next_probe.max(now + rest));
            return;
        }
        let has_earned = !self.is_full(now)
            || excess < QUEUE_TIME / 4
            || self.outcomes.is_multiple_of(OUTCOMES_FOR_ONE_MORE);
        if updates == 0 || has_earned && self.open.len() > updates / 2 {
            self.updates = Some(updates + 1);
        }
    }

    /// Notes a member's refusal, in a ring that tolerates this many faults.
    pub fn on_refusal(&mut self, now: Instant, member: ServerId, wait: Wait, faults: usize) {
        self.on_word(now, member, wait, now + RECENT * QUEUE_TIME, faults);
    }

    /// Notes that a member has kept an update. Its word of a crowd counts for longer, since the next may take that long to come.
    pub fn on_kept(&mut self, now: Instant, member: ServerId, wait: Wait, faults: usize) {
        if !wait.full_for().is_zero() {
            let longer = wait.retry().saturating_sub(QUEUE_TIME).min(QUEUE_TIME * LONGEST_REST);
            self.crowded_until = now + RECENT * QUEUE_TIME + longer;
            self.on_word(now, member, wait, self.crowded_until, faults);
        }
    }

    fn on_word(&mut self, now: Instant, member: ServerId, wait: Wait, until: Instant, faults: usize) {
        self.words.retain(|_, word| now < word.counts_until);
        let (word, since) =
            (self.words.entry(member).or_default(), Instant(now.0.saturating_sub(wait.full_for())));
        // While a crowd rests, a member may have room for a moment.
        let since =
            if now < self.crowded_until.min(word.counts_until) { since.min(word.since) } else { since };
        *word = Word { since, said: now, counts_until: until.max(word.counts_until) };
        let sorted = |time: fn(&Word) -> Instant| {
            let mut times = Vec::from_iter(self.words.values().map(time));
            times.sort_unstable();
            times
        };
        self.full = self.words.len().checked_sub(faults + 1).map(|from_the_end| Word {
            since: sorted(|word| word.since)[faults],
            said: sorted(|word| word.said)[from_the_end],
            counts_until: sorted(|word| word.counts_until)[from_the_end],
        });
    }

    /// Whether f+1 members, and so an honest one, have lately said that they are full.
    pub fn is_full(&self, now: Instant) -> bool {
        self.full.is_some_and(|word| now < word.counts_until)
    }

    /// Whether the ring is full, and a member puts that down to a crowd.
    pub fn is_crowded(&self, now: Instant) -> bool {
        now < self.crowded_until && self.is_full(now)
    }

    /// Whether the members say that the ring had been full for this long at that moment, and still is.
    pub fn was_full_for(&self, now: Instant, time: Duration, at: Instant) -> bool {
        self.is_full(now) && self.full.is_some_and(|word| word.since + time <= at.min(word.said))
    }

    /// For how long updates have found no credit, since some was withdrawn, though the ring answers.
    pub fn short_for(&self, now: Instant) -> Duration {
        if self.is_answered(now) { self.short.wait(now).full_for() } else { Duration::ZERO }
    }

    /// Whether the ring has lately answered an update, or is answering a crowd's.
    pub fn is_answered(&self, now: Instant) -> bool {
        self.outcomes > 0 && (is_recent(now, self.last_outcome) || self.is_crowded(now))
    }

    /// Takes a refused update's credit away, if the ring is full. Returns whether it is.
    pub fn withdraw(&mut self, now: Instant, wait: Wait) -> bool {
        let is_full = self.is_full(now);
        if is_full {
            self.updates = Some(self.updates.unwrap_or(FIRST_CREDIT).min(self.open.len()).saturating_sub(1));
            self.is_withdrawn = true;
            self.next_probe = now + wait.retry().min(QUEUE_TIME);
        }
        is_full
    }
}

fn is_recent(now: Instant, heard: Instant) -> bool {
    now.since(heard) < RECENT * QUEUE_TIME
}
