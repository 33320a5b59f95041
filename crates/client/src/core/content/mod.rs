//! Saving and reading content that is too large to travel in a batch.
//!
//! A save has three steps. [`PutChunk`] stores each chunk on a quorum of the ring, [`GetReceipts`] gathers receipts
//! for the whole content, and [`Save`] submits the update with those receipts. The second step begins once the entry
//! member has the last chunk, so the first two can take one round trip together. [`Fetch`] reads a chunk.
//!
//! [`Windows`] limit the bytes in flight, a [`PushWindow`] chooses each chunk's route, [`Transit`] says when a chunk is
//! late, and [`Detours`] finds members that relay chunks too slowly.

mod detours;
mod fetch;
mod get_receipts;
mod push_window;
mod put_chunk;
mod quorum_call;
mod relays;
mod save;
mod transit;
mod window;

pub(super) use detours::Detours;
pub(super) use fetch::Fetch;
pub(super) use get_receipts::GetReceipts;
pub(super) use push_window::PushWindow;
pub(super) use put_chunk::PutChunk;
pub(super) use save::Save;
pub(super) use transit::Transit;
pub use window::{Direction, Flight, Transfer, Windows};
