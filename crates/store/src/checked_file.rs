//! A file that has one value after its checksum, and is replaced whole.

use std::path::Path;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Hash, encode};

use crate::Error;
use crate::device::{self, Device};

/// `None` if the file is missing or damaged.
pub fn read<T: BorshDeserialize>(path: &Path) -> io::Result<Option<T>> {
    let read = device::if_found(fs::read(path)).map_err(|error| Error::reading(path, error));
    let Some(bytes) = read? else { return Ok(None) };
    let checked = bytes.split_first_chunk().filter(|(sum, rest)| Hash::of_bytes(rest).0 == **sum);
    checked.map(|(_, rest)| borsh::from_slice(rest)).transpose()
}

pub fn write(device: Device, path: &Path, value: &impl BorshSerialize) -> io::Result<()> {
    let bytes = encode(value);
    device.replace(path, &[&Hash::of_bytes(&bytes).0[..], &bytes].concat())
}
