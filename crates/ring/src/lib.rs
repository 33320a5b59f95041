//! A primary's part in its rings: chained, pipelined PBFT, with no IO and no clock.
//!
//! [`Primary`] is the machine. It holds one `seat` for each ring, and what the rings share: the vote
//! log (`record`, `checkpoint`), the signer (`sealer`, `veil`), and the `pulse`s that say who is alive.
//!
//! A seat connects four parts. Each owns its state, returns what should happen, and never calls the seat.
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
//! In `seat/`, `catch_up` fetches what a member missed, and `rejoin` brings a member back after a restart or a lost
//! disk. `membership`, `split` and `obey` change the ring itself. `offload` has heavy blocks executed on worker threads.

#![warn(clippy::disallowed_methods, clippy::iter_over_hash_type)]

mod blocks;
mod catalog_key;
mod checkpoint;
mod fences;
mod keyring;
mod pace;
mod pacemaker;
mod pbft;
mod pool;
mod primary;
mod pulse;
mod rate;
mod record;
mod sealer;
mod seat;
mod seats;
mod step;
mod veil;

pub use primary::Primary;
pub use record::{can_read_log, first_record, keys_in};
pub use seat::OFFLOAD_WEIGHT;
