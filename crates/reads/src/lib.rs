//! Holds certified state and serves it: all of a secondary, and on a primary the root of each ring's tree.
//!
//! ```text
//!  the ring, or a parent ──▶ chain ──▶ follow::feed ──▶ children
//!       (follow::parent)     ▲   └───▶ serve ─────────▶ readers
//!  a peer's state ──▶ copy ──┘
//! ```
//!
//! - Nothing from another server is stored, served or passed on until it is verified.
//! - A server answers reads of a ring only once it has caught up since it started.
//! - All that a peer or a client can make it hold is bounded, and times out.

#![warn(clippy::disallowed_methods, clippy::iter_over_hash_type)]

mod budget;
mod chain;
mod ctx;
mod follow;
mod layout;
mod mirror;
mod prefetch;
mod pulls;
mod read_server;
mod serve;
mod state_transfer;
mod topology;

pub use read_server::ReadServer;
