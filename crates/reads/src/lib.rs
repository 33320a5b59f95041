//! The reads part of a server: it holds certified state, serves reads from it, and passes blocks on.
//!
//! A secondary runs only this part. On a primary it is the root of each ring's dissemination tree.
//!
//! ```text
//!  consensus, or a parent (follow::parent) ──▶ chain ──▶ follow::feed ──▶ children
//!                                              ▲ └────▶ serve ─────────▶ readers
//!          a peer's state ──▶ state_transfer ──┘          ▲
//!                    a parent's nodes ──▶ cache ──────────┘
//! ```
//!
//! - Nothing from another server is stored, served or passed on until it is verified.
//! - A server answers reads of a ring only once it has caught up since it started.
//! - Everything that a peer or a client can make a server hold is bounded, and times out.
//! - A read or a push that would wait for the device, and a heavy push, run on other threads.

#![warn(clippy::disallowed_methods, clippy::iter_over_hash_type)]

mod budget;
mod cache;
mod chain;
mod courier;
mod crowd;
mod ctx;
mod delays;
mod follow;
mod kept_orders;
mod layout;
mod mirror;
mod mirrors;
mod prefetch;
mod prefetch_plan;
mod pulls;
mod read_server;
mod reservations;
mod serve;
mod state_transfer;
mod topology;
mod trails;

pub use read_server::ReadServer;
