//! A primary's part in its rings: chained, pipelined PBFT, with no IO and no clock.
//!
//! [`Primary`] is the machine. It holds one `seat` for each ring, and what the rings share: the vote
//! log (`record`, `checkpoint`), the signer (`sealer`, `veil`), and the `pulse`s and measured `drag` by which
//! leaders are judged. A save reads forward through these files of `seat/`:
//!
//! `intake` → `propose` → `execute` → `vote` → `certify`
//!
//! The rest is for when that fails: `watch`, `rota` and `view_change` replace a leader, `catch_up` fetches
//! what a member missed, and `rejoin` brings one back after a restart or a lost disk. `membership`,
//! `split` and `obey` change the ring itself.

#![warn(clippy::disallowed_methods, clippy::iter_over_hash_type)]

mod catalog_key;
mod checkpoint;
mod drag;
mod keyring;
mod pace;
mod primary;
mod pulse;
mod record;
mod sealer;
mod seat;
mod seats;
mod step;
mod veil;

pub use primary::Primary;
pub use record::{first_record, keys_in};
