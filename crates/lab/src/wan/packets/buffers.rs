//! The memory that holds one site's packets while they are in transit.
//!
//! It is reused, and never returned to the allocator. In a virtual machine the first touch of fresh memory can
//! stop a thread for several milliseconds, which would make every packet late.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

use super::burst::READ_BYTES;

const BLOCK_BYTES: usize = 1 << 20;

/// This many blocks hold what a site sends in 250 ms at 1 Gbit/s. More are added if they do not suffice.
const FIRST_BLOCKS: usize = 32;

pub struct Buffers {
    /// The unused end of the block that is being filled.
    current: BytesMut,
    /// The other blocks, filled longest ago first. A block is free again once no packet refers to it.
    others: VecDeque<BytesMut>,
}

impl Buffers {
    pub fn new() -> Self {
        Self { current: new_block(), others: (1..FIRST_BLOCKS).map(|_| new_block()).collect() }
    }

    /// A buffer that has room for the largest read.
    pub fn room(&mut self) -> &mut [u8] {
        if self.current.len() < READ_BYTES {
            let oldest = self.others.pop_front_if(|block| {
                block.clear();
                block.try_reclaim(BLOCK_BYTES)
            });
            let full = std::mem::replace(&mut self.current, oldest.unwrap_or_else(new_block));
            self.others.push_back(full);
            self.current.resize(BLOCK_BYTES, 0);
        }
        &mut self.current[..READ_BYTES]
    }

    /// Takes the first bytes of [`Self::room`], which a read has filled.
    pub fn take(&mut self, bytes: usize) -> Bytes {
        self.current.split_to(bytes).freeze()
    }
}

/// A block is filled with ones so that its pages are touched now. Zeroed memory may be mapped only at its first
/// use.
fn new_block() -> BytesMut {
    let mut block = BytesMut::new();
    block.resize(BLOCK_BYTES, 1);
    block
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_used_again_only_when_its_packets_are_gone() {
        let mut buffers = Buffers::new();
        buffers.room()[0] = 7;
        let held = buffers.take(1);
        let mut go_round_twice = || {
            for _ in 0..2 * FIRST_BLOCKS * BLOCK_BYTES / READ_BYTES {
                buffers.room().fill(9);
                buffers.take(READ_BYTES);
            }
            buffers.others.len()
        };
        let blocks = go_round_twice();
        assert!(blocks > FIRST_BLOCKS && held == [7][..]);
        drop(held);
        assert_eq!(go_round_twice(), blocks);
    }
}
