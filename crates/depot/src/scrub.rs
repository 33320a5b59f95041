//! Reading every kept chunk back, slowly, so that damage is mended before anyone needs the bytes.

use std::time::Duration;

use keel_machine::{Action, Instant, Notice};
use keel_proof::content::ChunkId;

use crate::yard::Yard;

/// 16 MiB or 320 chunks a second, which goes through 40 TB of large files in a month.
const TICK: Duration = Duration::from_millis(50);
const TICK_BYTES: u64 = 16 * 1024 * 1024 / 20;
const TICK_CHUNKS: usize = 16;

/// A server that has just started has better things to do.
const AFTER_START: Duration = Duration::from_secs(5);

pub struct Scrub {
    read_to: Option<ChunkId>,
    next_tick: Instant,
    rest: Duration,
}

impl Scrub {
    pub fn new(now: Instant, rest: Duration) -> Self {
        Self { read_to: None, next_tick: now + AFTER_START, rest }
    }

    pub fn poll(&mut self, now: Instant, yard: &mut Yard, out: &mut Vec<Action>) {
        if now < self.next_tick {
            return;
        }
        let mut bytes = 0;
        for (chunk, kept) in yard.shelf.disk.kept_after(self.read_to.take(), TICK_CHUNKS) {
            if bytes >= TICK_BYTES {
                break;
            }
            self.read_to = Some(chunk);
            // Reading forgets a damaged chunk, so read none that we could not then ask anyone for.
            let Some(ring) = yard.seats.ring_of(chunk.project) else { continue };
            bytes += kept.size;
            if yard.shelf.disk.chunk(&chunk).is_none() {
                out.push(Action::Notice(Notice::Rare(ring, "chunk damaged")));
                yard.mend(now, ring, chunk);
            }
        }
        let pause = TICK.mul_f64(bytes.max(TICK_BYTES) as f64 / TICK_BYTES as f64);
        self.next_tick = now + if self.read_to.is_some() { pause } else { self.rest };
    }

    pub fn deadline(&self) -> Instant {
        self.next_tick
    }
}
