//! A server's mirrors, and which of them need a poll. A poll costs nothing for a ring that has had no input and has no
//! timer due.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::replace;

use keel_machine::Instant;
use keel_proof::RingId;

use crate::ctx::Room;
use crate::mirror::Mirror;

#[derive(Default)]
pub struct Mirrors {
    slots: BTreeMap<RingId, Box<Slot>>,
    timers: BTreeSet<(Instant, RingId)>,
    /// The rings whose mirrors were lent out since their last poll.
    touched: Vec<RingId>,
    /// These are sums over all mirrors, as of each one's last poll.
    block_bytes: usize,
    unstored_updates: usize,
    updates_under_way: usize,
}

/// A mirror, with its figures as of its last poll.
struct Slot {
    mirror: Mirror,
    is_touched: bool,
    deadline: Option<Instant>,
    block_bytes: usize,
    unstored_updates: usize,
    updates_under_way: usize,
}

impl Mirrors {
    pub fn get(&self, ring: &RingId) -> Option<&Mirror> {
        self.slots.get(ring).map(|slot| &slot.mirror)
    }

    /// The mirror is then due for a poll.
    pub fn get_mut(&mut self, ring: &RingId) -> Option<&mut Mirror> {
        let slot = self.slots.get_mut(ring)?;
        if !replace(&mut slot.is_touched, true) {
            self.touched.push(*ring);
        }
        Some(&mut slot.mirror)
    }

    /// Adds a mirror, unless the ring has one. Either way, the mirror is then due for a poll.
    pub fn add(&mut self, ring: RingId, make: impl FnOnce() -> Mirror) -> &mut Mirror {
        self.slots.entry(ring).or_insert_with(|| {
            Box::new(Slot {
                mirror: make(),
                is_touched: false,
                deadline: None,
                block_bytes: 0,
                unstored_updates: 0,
                updates_under_way: 0,
            })
        });
        self.get_mut(&ring).expect("it was just added")
    }

    pub fn iter(&self) -> impl Iterator<Item = (RingId, &Mirror)> {
        self.slots.iter().map(|(ring, slot)| (*ring, &slot.mirror))
    }

    pub fn deadline(&self) -> Option<Instant> {
        if self.touched.is_empty() {
            self.timers.first().map(|(due, _)| *due)
        } else {
            Some(Instant::default())
        }
    }

    /// The rings that need a poll. Those after `last` come first.
    pub fn take_due(&mut self, now: Instant, last: RingId) -> Vec<RingId> {
        let timed = self.timers.range(..=(now, RingId(u64::MAX))).map(|(_, ring)| *ring);
        let mut rings = Vec::from_iter(self.touched.drain(..).chain(timed));
        rings.sort_unstable_by_key(|ring| (*ring <= last, *ring));
        rings.dedup();
        rings
    }

    /// For each ring of [`Self::take_due`]. `poll` returns the mirror's next deadline.
    pub fn poll(&mut self, ring: RingId, poll: impl FnOnce(&mut Mirror) -> Option<Instant>) {
        let slot = self.slots.get_mut(&ring).expect("no mirror is removed");
        let deadline = poll(&mut slot.mirror);
        slot.is_touched = false;
        if deadline != slot.deadline {
            if let Some(old) = replace(&mut slot.deadline, deadline) {
                self.timers.remove(&(old, ring));
            }
            self.timers.extend(deadline.map(|due| (due, ring)));
        }
        self.block_bytes -= replace(&mut slot.block_bytes, slot.mirror.block_bytes());
        self.block_bytes += slot.block_bytes;
        self.unstored_updates -= replace(&mut slot.unstored_updates, slot.mirror.unstored_updates());
        self.unstored_updates += slot.unstored_updates;
        self.updates_under_way -= replace(&mut slot.updates_under_way, slot.mirror.updates_under_way());
        self.updates_under_way += slot.updates_under_way;
    }

    /// While recent blocks take more memory than this, drops the oldest blocks of the ring that has the most.
    pub fn trim_blocks(&mut self, most_bytes: usize) {
        while self.block_bytes > most_bytes
            && let Some(largest) = self.slots.values_mut().max_by_key(|slot| slot.block_bytes)
        {
            largest.mirror.forget_oldest_blocks();
            self.block_bytes -= replace(&mut largest.block_bytes, largest.mirror.block_bytes());
            self.block_bytes += largest.block_bytes;
        }
    }

    /// What is left of the memory for a checkpoint of this size, and for half of the next.
    pub fn room_for_updates(&self, most_updates: usize) -> Room {
        let all = most_updates.saturating_add(most_updates / 2);
        let updates = all.saturating_sub(self.updates_under_way + self.unstored_updates);
        Room { updates, is_growing: self.updates_under_way > 0 }
    }

    /// If more updates than this are only in memory, brings forward the checkpoint of the ring that has the most.
    pub fn hasten_a_checkpoint(&mut self, most_updates: usize) {
        if self.unstored_updates > most_updates
            && let Some((ring, _)) = self.iter().max_by_key(|(_, mirror)| mirror.unstored_updates())
            && let Some(busiest) = self.get_mut(&ring)
        {
            busiest.checkpoint_soon();
        }
    }
}
