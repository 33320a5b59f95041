//! Content that is too large to ride in a batch.
//!
//! To save it, each chunk is [`Stock`]ed on a quorum of the ring, receipts are [`Claim`]ed for the whole,
//! and the update goes with them ([`Save`]). A file of one chunk is sent along with its claim, which
//! then takes about one round trip. To read it, each chunk is [`Fetch`]ed. A [`Window`] says how many
//! chunks to move at a time, and [`Detours`] which members are too slow to pass them on.

mod canvass;
mod claim;
mod detours;
mod fetch;
mod relays;
mod save;
mod stock;
mod window;

pub(super) use claim::Claim;
pub(super) use detours::Detours;
pub(super) use fetch::Fetch;
pub(super) use save::Save;
pub(super) use stock::Stock;
pub use window::{Window, Windows};
