//! Saving and reading content that is too large to travel in a batch.
//!
//! A save has three steps. [`PutChunk`] stores each chunk on a quorum of the ring, [`GetReceipts`] gathers receipts
//! for the whole content, and [`Save`] submits the update with those receipts. For a file of one chunk the first
//! two steps are combined, and take about one round trip. [`Fetch`] reads a chunk.
//!
//! A [`Window`] limits the bytes in flight, [`Transit`] says when a chunk is late, and [`Detours`] finds members that
//! relay chunks too slowly.

mod detours;
mod fetch;
mod get_receipts;
mod put_chunk;
mod quorum_call;
mod relays;
mod save;
mod transit;
mod window;

pub(super) use detours::Detours;
pub(super) use fetch::Fetch;
pub(super) use get_receipts::GetReceipts;
pub(super) use put_chunk::PutChunk;
pub(super) use save::Save;
pub(super) use transit::Transit;
pub use window::{Window, Windows};
