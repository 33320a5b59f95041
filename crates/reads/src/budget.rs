//! The rate at which a server sends to peers that are catching up. It is limited so that they never delay a save.

use keel_machine::flow::RateLimit;

pub type Budget = RateLimit<20>;

/// The rate toward secondaries, in bytes a second.
pub const TO_SECONDARIES: u64 = 64_000_000;

/// The rate toward primaries. It is higher, since a ring tolerates fewer faults until its member has caught up, and
/// a member slows down by itself when answers queue.
pub const TO_PRIMARIES: u64 = 512_000_000;
