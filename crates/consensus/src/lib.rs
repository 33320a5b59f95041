//! A primary's part in its rings: chained, pipelined PBFT, with no IO and no clock.
//!
//! [`Consensus`] is the machine. It holds one `replica` for each ring, and what the rings share: the vote
//! log (`record`, `checkpoint`), the signer (`batch_signer`, `veil`), and the `heartbeat`s that say who is alive.
//!
//! A replica connects four parts. Each owns its state, returns what should happen, and never calls the replica.
//!
//! | part | holds |
//! |---|---|
//! | `pbft` | all of safety: votes, locks and view changes. It has no timers. |
//! | `pacemaker` | all of liveness: when to replace a leader, and by whom. It cannot touch the vote state. |
//! | `blocks` | the executed blocks, and those that wait for their parents |
//! | `pool` | the waiting requests, and the clients that wait for them |
//!
//! A save reads forward through these files:
//!
//! `seat/intake` → `seat/propose` → `seat/execute` → `pbft/vote` → `seat/certify`
//!
//! In `seat/`, `catch_up` fetches what a member missed, and `restart` brings a member back after a restart or a lost
//! disk. `membership`, `split` and `apply_order` change the ring itself. `offload` has heavy blocks executed on worker threads.

#![warn(clippy::disallowed_methods, clippy::iter_over_hash_type)]

mod batch_interval;
mod blocks;
mod ctx;
mod fences;
mod heartbeat;
mod host;
mod pacemaker;
mod pbft;
mod pool;
mod rate;
mod replica;
mod replicas;
mod signer;
mod wal;

pub use host::Consensus;
pub use replica::OFFLOAD_WEIGHT;
pub use wal::record::{can_read_log, first_record, keys_in};
