//! The timing of receipts, and of the background work.

use std::num::NonZero;
use std::time::Duration;

/// How long a receipt is valid, which is well over a request's lifetime. Chunks are kept this long even if their
/// version expires sooner.
pub const RECEIPT_LIFETIME: Duration = Duration::from_secs(300);

/// Only an upload's lease outlasts a new receipt by this much, or that of a receipt whose gathering is very slow.
/// Another ring's receipt may do so by a little.
pub const LEASE_MARGIN: Duration = Duration::from_secs(60);

/// The durations, rates and memory of the background work. The simulator shortens them.
#[derive(Clone, Copy, Debug)]
pub struct Periods {
    /// How long a chunk of an unfinished upload is kept, by the ring's time. An upload must finish, or be resumed,
    /// within this period.
    pub lease: Duration,
    /// The pause between two reconciliations of a ring, and between two scrubs of the disk.
    pub rest: Duration,
    /// How long a block's content stays pinned after its checkpoint, by the ring's time. Members that are catching
    /// up may still fetch the block.
    pub grace: Duration,
    /// The pause between two steps of reconciling an idle ring. The default comes to 12,000 versions a second.
    pub tick: Duration,
    /// The default goes through 40 TB of large files in a month.
    pub scrub_bytes_per_second: NonZero<u64>,
    /// The most that this server's refills fetch, the most that it gives to others' refills, and the most that it reads
    /// back for a leaver. The default is about what three members' widest windows carry between continents.
    pub refill_bytes_per_second: NonZero<u64>,
    /// The pause between two challenges. Each challenge goes to one other member.
    pub challenge: Duration,
    /// How old a version must be, by the ring's time, before members are challenged for it. Its content needs time
    /// to reach every member.
    pub spread: Duration,
    /// The memory for the marks of all reconciliations, and as much again for their lists of kept chunks. With less, a
    /// pass spares more garbage until the next, and looks up more chunks one by one.
    pub pass_bytes: usize,
}

impl Default for Periods {
    fn default() -> Self {
        Self {
            lease: Duration::from_secs(48 * 3600),
            rest: Duration::from_secs(3600),
            grace: Duration::from_secs(20),
            tick: Duration::from_millis(10),
            scrub_bytes_per_second: NonZero::new(16 << 20).expect("it is not zero"),
            refill_bytes_per_second: NonZero::new(1_500_000_000).expect("it is not zero"),
            challenge: Duration::from_secs(1),
            spread: Duration::from_secs(600),
            pass_bytes: 64 << 20,
        }
    }
}
