//! Credit: how many updates may be on their way to a ring's blocks (rule L10 of `docs/inside/leaders.md`).
//!
//! A member has [`Room`] for about a second of what its ring has lately certified, and refuses the rest with a
//! [`Wait`](keel_wire::reply::Wait). A client's [`Credit`] follows those refusals, so a backlog waits in the client, where
//! it costs the ring nothing.

mod client;
mod member;
mod spell;

use std::time::Duration;

pub use client::{Credit, Grant};
pub use member::Room;
pub(crate) use spell::Spell;

/// How long a leader's queue takes to certify. The other times in this module are multiples of it.
pub const QUEUE_TIME: Duration = Duration::from_secs(1);
