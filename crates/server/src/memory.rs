//! How a server divides the memory that its operator gives it.
//!
//! Each share bounds one kind of work. A secondary's add up to less than the total. A primary's add up to more, since
//! they are seldom full together, and the [governor](crate::governor) takes any excess from the store's caches.

use keel_net::Buffers;
use keel_proof::{Role, Verifier};

const MIB: u64 = 1 << 20;

/// What a server needs before it caches anything: the program, its threads, its links to other servers, its
/// cache of verified signatures, and the changes since its last checkpoint.
const BASE: u64 = 64 * MIB;
/// The least that a secondary divides into shares, however little memory it is given.
const LEAST: u64 = 16 * MIB;

/// The approximate memory of an idle client's connection.
const CLIENT_BYTES: u64 = 32 * 1024;

/// The approximate memory of one small save's new nodes, until a checkpoint has stored them.
const UPDATE_BYTES: u64 = 4 * 1024;

/// A server remembers one good signature for each so much memory, of which that takes a hundredth.
const MEMORY_FOR_A_CHECK: u64 = 8 * 1024;

/// The largest frame that a secondary takes from a client. Clients send it nothing but reads.
const READ_BYTES: usize = 16 * 1024;

/// The least memory at which huge pages are used. They save a little CPU, and waste about 40 MB.
const HUGE_PAGES_FROM: u64 = 512 * MIB;

/// The least memory at which the [faster allocator](crate::heap) is used.
pub(crate) const FAST_ALLOCATOR_FROM: u64 = 256 * MIB;

/// The shares, in bytes except for `clients` and `unstored_updates`.
pub(crate) struct Shares {
    /// The whole budget.
    pub all: u64,
    /// For the store's caches and buffers.
    pub store: u64,
    /// For the replies that clients have not yet read.
    pub replies: usize,
    /// For the messages that wait for one part. Servers and clients get this much each, and half as much again for
    /// bulk content.
    pub queue: usize,
    /// For recent blocks.
    pub blocks: usize,
    /// For the final blocks that a member keeps for others. They include `blocks`.
    pub final_blocks: usize,
    /// For one ring's blocks that wait to be executed, as they are on the wire.
    pub orphans: usize,
    /// See [`keel_chunks::Periods::pass_bytes`].
    pub passes: usize,
    /// How many small saves the rings may hold in memory before a checkpoint.
    pub unstored_updates: usize,
    /// How many clients may be connected.
    pub clients: usize,
    /// The network's buffers, which are seldom full. On a secondary they come out of the memory that the other
    /// shares leave spare.
    pub buffers: Buffers,
    pub huge_pages: bool,
}

impl Shares {
    /// How many updates a primary executes while one checkpoint is being stored (rule X5).
    pub fn late_updates(&self) -> u64 {
        keel_consensus::UNSTORED_UPDATES.min(4 * self.unstored_updates as u64)
    }

    /// For one ring's requests that are not yet certified.
    pub fn requests(&self) -> usize {
        usize::try_from((self.all / 10).max(12 * MIB)).unwrap_or(usize::MAX)
    }

    /// How many good signatures are remembered.
    pub fn checks(&self) -> usize {
        Verifier::USUAL_CHECKS.min((self.all / MEMORY_FOR_A_CHECK) as usize)
    }

    pub fn is_small(&self) -> bool {
        self.all < FAST_ALLOCATOR_FROM
    }

    pub fn of(memory: u64, role: Role) -> Self {
        let size = |bytes| usize::try_from(bytes).unwrap_or(usize::MAX);
        match role {
            Role::Primary => {
                // The base is a small part of a large budget, and half of the smallest.
                let part = (memory.saturating_sub(BASE) / 15).min(memory / 16).max(BASE / 15);
                let frames = size((2 * part).max(LEAST));
                Self {
                    all: memory,
                    store: 6 * part,
                    replies: size(4 * part),
                    queue: size(part),
                    blocks: size(2 * part),
                    final_blocks: size(3 * part),
                    orphans: size(part).min(keel_consensus::ORPHAN_BYTES),
                    passes: size(part),
                    unstored_updates: size(5 * part / 2 / UPDATE_BYTES),
                    clients: size(16 * part / CLIENT_BYTES),
                    buffers: Buffers { arriving: frames, unsent: frames, ..Buffers::default() },
                    huge_pages: memory >= HUGE_PAGES_FROM,
                }
            }
            Role::Secondary => {
                let part = memory.saturating_sub(BASE).max(LEAST) / 64;
                Self {
                    all: memory,
                    store: 24 * part,
                    replies: size(8 * part),
                    queue: size(2 * part),
                    blocks: size(6 * part),
                    final_blocks: 0,
                    orphans: 0,
                    passes: 0,
                    unstored_updates: size((LEAST / 4 + 8 * part) / UPDATE_BYTES),
                    clients: size(12 * part / CLIENT_BYTES),
                    buffers: Buffers {
                        arriving: size(8 * part),
                        client_frame: READ_BYTES,
                        unsent: size((4 * part).max(LEAST)),
                        ..Buffers::default()
                    },
                    huge_pages: memory >= HUGE_PAGES_FROM,
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_primarys_blocks_follow_its_memory() {
        let blocks = |memory| {
            let Shares { orphans, final_blocks, .. } = Shares::of(memory, Role::Primary);
            [orphans >> 20, final_blocks >> 20]
        };
        assert_eq!([128 * MIB, 1024 * MIB].map(blocks), [[4, 12], [64, 192]]);
    }

    #[test]
    fn a_secondarys_shares_leave_an_eighth_to_spare() {
        for memory in [BASE + LEAST, 100_000_000, 1 << 30, 1 << 36] {
            let Shares { store, replies, queue, blocks, clients, .. } = Shares::of(memory, Role::Secondary);
            let all = store + (replies + 3 * queue + blocks) as u64 + clients as u64 * CLIENT_BYTES;
            assert!(all <= (memory - BASE) / 8 * 7, "{memory}");
        }
    }
}
