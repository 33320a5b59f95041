//! Content that is too large to ride in a batch.
//!
//! To save it, each chunk is [`PutChunk`]ed on a quorum of the ring, receipts are [`GetReceipts`]ed for the whole,
//! and the update goes with them ([`Save`]). A file of one chunk is sent along with its claim, which
//! then takes about one round trip. To read it, each chunk is [`Fetch`]ed. A [`Window`] says how many
//! chunks to move at a time, and [`Detours`] which members are too slow to pass them on.

mod detours;
mod fetch;
mod get_receipts;
mod put_chunk;
mod quorum_call;
mod relays;
mod save;
mod window;

pub(super) use detours::Detours;
pub(super) use fetch::Fetch;
pub(super) use get_receipts::GetReceipts;
pub(super) use put_chunk::PutChunk;
pub(super) use save::Save;
pub use window::{Window, Windows};
