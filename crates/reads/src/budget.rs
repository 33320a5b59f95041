//! How fast a server gives to those who are catching up, so that they never hold up a save.

use keel_machine::flow::RateLimit;

pub type Budget = RateLimit<20>;

/// In bytes a second.
pub const TO_SECONDARIES: u64 = 64_000_000;

/// A ring is weaker until its member is back, and a member slows down by itself when answers queue.
pub const TO_PRIMARIES: u64 = 512_000_000;
