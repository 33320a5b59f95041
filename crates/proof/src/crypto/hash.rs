//! BLAKE3 hashes. A structure is hashed under a domain that names its kind, so kinds never collide.

use std::{cmp::Ordering, fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Work;

const SMALL_BYTES: usize = 512;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Hash(pub [u8; 32]);

impl Hash {
    /// The plain hash of some content, as `b3sum` prints it.
    pub fn of_bytes(bytes: &[u8]) -> Self {
        Work::count_hash(bytes);
        Self(*blake3::hash(bytes).as_bytes())
    }

    /// The hash of a value's canonical bytes. The domain, of at most 32 bytes, is the BLAKE3 key.
    pub fn of(domain: &str, value: &(impl BorshSerialize + ?Sized)) -> Self {
        let mut key = [0; 32];
        key[..domain.len()].copy_from_slice(domain.as_bytes());
        let hash = |bytes: &[u8]| {
            Work::count_hash(bytes);
            Self(*blake3::keyed_hash(&key, bytes).as_bytes())
        };
        // Most values are small, and need no allocation.
        let mut buffer = [0; SMALL_BYTES];
        let mut unused = &mut buffer[..];
        match value.serialize(&mut unused).map(|()| unused.len()) {
            Ok(unused) => hash(&buffer[..SMALL_BYTES - unused]),
            Err(_) => hash(&encode(value)),
        }
    }
}

/// A value's canonical bytes.
pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

/// The order of the bytes. The first eight nearly always decide, which spares the call to `memcmp`.
impl Ord for Hash {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let start = |hash: &Self| hash.0.first_chunk().copied().map(u64::from_be_bytes);
        start(self).cmp(&start(other)).then_with(|| self.0.cmp(&other.0))
    }
}

impl PartialOrd for Hash {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:.8}")
    }
}

impl FromStr for Hash {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}
