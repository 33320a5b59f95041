//! The consensus part of a primary: chained, pipelined PBFT, with no IO and no clock. `docs/protocol.md` states the
//! numbered rules that the code cites.
//!
//! [`Consensus`], in `host`, is the machine. It holds one `replica` for each ring, and what the rings share: the
//! vote log (`wal`), the `signer`, and the `heartbeat`s that show who is alive.
//!
//! A replica connects four modules. Each owns its state, returns what should happen, and never calls the replica.
//!
//! | module | holds |
//! |---|---|
//! | `pbft` | all of safety: votes, locks and view changes. It has no timers. |
//! | `pacemaker` | all of liveness: when to replace a leader, and by whom. It cannot touch the vote state. |
//! | `blocks` | the executed blocks, and those that wait for their parents |
//! | `pool` | the waiting requests, and the clients that wait for them |
//!
//! To follow one save, read these files in order:
//!
//! 1. `replica/intake` takes in the request.
//! 2. `replica/propose` puts it in a block, on the leader.
//! 3. `replica/execute` checks the block, on the other members.
//! 4. `pbft/vote` decides on the two votes, and `signer/batch_signer` syncs and signs them.
//! 5. `replica/certify` makes the block final, and `replica/answer` answers the client.
//!
//! In `replica/`, `catch_up` fetches the blocks that a member missed, and `restart` brings a member back after a
//! restart or a lost disk. `membership`, `split` and `orders` change the ring itself. `offload` executes heavy
//! blocks on worker threads.

#![warn(clippy::disallowed_methods, clippy::iter_over_hash_type)]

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
mod report;
mod signer;
mod steady_clock;
mod timers;
mod turnout;
mod wal;

pub use blocks::orphans::ORPHAN_BYTES;
pub use ctx::OFFLOAD_WEIGHT;
pub use host::{Consensus, LOG_CHECK};
pub use replica::SILENCE;
pub use wal::checkpoint::{BLOCKS_KEPT_FOR, UNSTORED_UPDATES};
pub use wal::record::{can_read_log, first_record, keys_in, log_after_voting, unknown_ring_in_log};
