//! Bytes that are cheap to share, and that decode in one copy.

use std::io::{self, Read};
use std::{fmt, ops::Deref};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// The most bytes that are allocated because a peer's length says so, before those bytes have been read.
const TRUSTED_BYTES: usize = 64 * 1024;

/// The same limit for a blob that is decoded alone, which may be a slice of a whole chunk.
const WHOLE_BYTES: usize = 1088 * 1024;

/// The likely size of each blob in a list, such as a node in a proof.
const LIKELY_BYTES: usize = 1024;

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Blob(pub Bytes);

impl Blob {
    /// Decodes a `Vec<Blob>` whose items share one buffer.
    pub(crate) fn deserialize_many(reader: &mut impl io::Read) -> io::Result<Vec<Self>> {
        let count = u32::deserialize_reader(reader)? as usize;
        let mut lengths = Vec::with_capacity(count.min(TRUSTED_BYTES / LIKELY_BYTES));
        let mut buffer = Vec::with_capacity(lengths.capacity() * LIKELY_BYTES);
        for _ in 0..count {
            lengths.push(append_one(reader, &mut buffer)?);
        }
        // Otherwise a short list of empty blobs would keep hundreds of times its size.
        buffer.shrink_to(2 * buffer.len());
        let mut buffer = Bytes::from(buffer);
        Ok(lengths.into_iter().map(|length| Self(buffer.split_to(length))).collect())
    }
}

/// Reads a length and that many bytes, and returns the length.
fn append_one(reader: &mut impl io::Read, buffer: &mut Vec<u8>) -> io::Result<usize> {
    let length = u32::deserialize_reader(reader)? as usize;
    buffer.reserve(length.min(TRUSTED_BYTES));
    append(reader, length, buffer).map(|()| length)
}

/// Appends `length` bytes from the reader. Borsh would fill the buffer with zeros first, which for a large chunk
/// costs as much as the copy.
fn append(reader: &mut impl io::Read, length: usize, buffer: &mut Vec<u8>) -> io::Result<()> {
    if reader.take(length as u64).read_to_end(buffer)? < length {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "some bytes are cut short"));
    }
    Ok(())
}

impl Deref for Blob {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl From<Vec<u8>> for Blob {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes.into())
    }
}

impl From<Bytes> for Blob {
    fn from(bytes: Bytes) -> Self {
        Self(bytes)
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "<{} bytes>", self.len())
    }
}

impl BorshSerialize for Blob {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.as_ref().serialize(writer)
    }
}

impl BorshDeserialize for Blob {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let length = u32::deserialize_reader(reader)? as usize;
        let mut bytes = Vec::with_capacity(length.min(WHOLE_BYTES));
        append(reader, length, &mut bytes).map(|()| bytes.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_keep_little_more_memory_than_they_fill() {
        let blobs = [vec![Blob::default(); 63], vec![Blob::from(vec![1])]].concat();
        let last = Blob::deserialize_many(&mut &crate::encode(&blobs)[..]).unwrap().pop().unwrap();
        assert!(last.0.try_into_mut().unwrap().capacity() <= 2);
    }

    #[test]
    fn many_decode_as_they_were_encoded_and_not_if_cut_short() {
        let blobs = [3, 0, 3 * TRUSTED_BYTES, 1].map(|size| Blob::from(vec![size as u8; size])).to_vec();
        let bytes = crate::encode(&blobs);
        assert_eq!(Blob::deserialize_many(&mut &bytes[..]).unwrap(), blobs);
        for length in (0..24).chain(bytes.len() - 8..bytes.len()) {
            assert!(Blob::deserialize_many(&mut &bytes[..length]).is_err());
        }
        assert!(Blob::deserialize_many(&mut &[0xff; 12][..]).is_err());
    }
}
