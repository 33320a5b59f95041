//! A primary's checkpoints, in a file of their own.
//!
//! ```text
//! checkpoints = checksum:[u8; 32] count:u32 (ring:u64 checkpoint)* count:u32 (ring:u64 ancestors)*
//! ```
//!
//! The vote log is forgotten up to a checkpoint, and nothing else names its root, so only a peer could replace it. The index
//! is no place for that: its library drops what it cannot read, and whatever befalls one member's may befall them all. The
//! index has the same entries, which count only if this file is missing or damaged.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::RingId;

use crate::device::Device;
use crate::{Checkpoint, checked_file};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Stored {
    pub checkpoints: BTreeMap<RingId, Checkpoint>,
    /// See [`crate::inherited_nodes`].
    pub ancestors: BTreeMap<RingId, Vec<RingId>>,
}

#[derive(Clone)]
pub struct CheckpointFile {
    path: PathBuf,
    device: Device,
}

impl CheckpointFile {
    pub fn new(data: &Path, device: Device) -> Self {
        Self { path: data.join("checkpoints"), device }
    }

    /// `None` if the file is missing or damaged.
    pub fn read(&self) -> io::Result<Option<Stored>> {
        checked_file::read(&self.path)
    }

    pub fn write(&self, stored: &Stored) -> io::Result<()> {
        checked_file::write(self.device, &self.path, stored)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use keel_proof::{Hash, encode};

    use super::*;

    /// These bytes are stored. If they must change, raise the data folder's format too.
    #[test]
    fn the_bytes_of_the_file() {
        let folder = tempfile::tempdir().unwrap();
        let stored = Stored { ancestors: [(RingId(2), vec![RingId(1)])].into(), ..Stored::default() };
        CheckpointFile::new(folder.path(), Device::default()).write(&stored).unwrap();
        let pinned = encode(&(0u32, 1u32, 2u64, 1u32, 1u64));
        let bytes = fs::read(folder.path().join("checkpoints")).unwrap();
        assert_eq!(bytes, [&Hash::of_bytes(&pinned).0[..], &pinned].concat());
    }
}
