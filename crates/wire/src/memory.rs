//! How much memory a decoded message takes. That can be many times its size on the wire, since an item of a list may
//! be a few bytes there and a large structure here. So budgets for messages that wait count this figure.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Message;

/// What one field is taken to need besides its bytes. Every item of a list has a field or more, and none is much
/// larger in memory than this allows for.
const FIELD_BYTES: usize = 48;

/// No valid block takes more. A batch's weight is limited, and no entry takes over 49 bytes for 32 of its weight.
pub const BLOCK_MEMORY: usize = 19 << 20;

/// No honest message to a server takes more. The largest are pushes and answers to fetches that end in the largest block.
pub const PUSH_MEMORY: usize = 24 << 20;

/// Adds up the fields of an encoding, of which each is one write.
struct Estimate(usize);

impl io::Write for Estimate {
    #[inline]
    fn write(&mut self, field: &[u8]) -> io::Result<usize> {
        self.write_all(field).map(|()| field.len())
    }

    #[inline]
    fn write_all(&mut self, field: &[u8]) -> io::Result<()> {
        self.0 += FIELD_BYTES + field.len();
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// An estimate of the memory that a decoded message or a part of one takes, which errs on the high side.
pub fn memory_bytes(decoded: &impl BorshSerialize) -> usize {
    let mut estimate = Estimate(0);
    decoded.serialize(&mut estimate).map_or(usize::MAX, |()| estimate.0)
}

/// Counts as [`Estimate`] does, while a frame is decoded, and fails once that has used up its room.
struct Metered<'a> {
    rest: &'a [u8],
    room: Option<usize>,
}

impl io::Read for Metered<'_> {
    fn read(&mut self, field: &mut [u8]) -> io::Result<usize> {
        let length = self.rest.read(field)?;
        self.room = self.room.and_then(|room| room.checked_sub(FIELD_BYTES + length));
        self.room.map(|_| length).ok_or_else(|| io::ErrorKind::OutOfMemory.into())
    }
}

impl Message {
    /// Decodes a frame, but stops with `None` as soon as the message takes more memory than this.
    pub fn decode_within(body: &[u8], memory_bytes: usize) -> io::Result<Option<Box<Self>>> {
        if body.len() <= memory_bytes / (FIELD_BYTES + 1) {
            return borsh::from_slice(body).map(Some);
        }
        let mut reader = Metered { rest: body, room: Some(memory_bytes) };
        let message = Box::try_from_reader(&mut reader);
        reader.room.map(|_| message).transpose()
    }

    /// See [`memory_bytes`].
    pub fn memory_bytes(&self) -> usize {
        memory_bytes(self)
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::catalog::Record;
    use keel_proof::{Blob, Setting, VersionNumber, encode};

    use super::*;

    /// The most that a frame may grow when it is decoded, which is before it can be counted.
    const MOST_GROWTH: usize = 13;

    #[track_caller]
    fn assert_is_counted<T: BorshSerialize>(item: T) {
        let mut estimate = Estimate(0);
        item.serialize(&mut estimate).unwrap();
        assert!(size_of::<T>() <= estimate.0, "{} bytes count as {}", size_of::<T>(), estimate.0);
        assert!(size_of::<T>() <= MOST_GROWTH * encode(&item).len(), "it grows to {} bytes", size_of::<T>());
    }

    #[test]
    fn a_message_decodes_in_its_own_memory_and_not_in_half() {
        let nodes = vec![(keel_proof::Hash::default(), Blob::from(vec![7; 30])); 1000];
        let message = crate::reads::ToMirror::Nodes { root: Default::default(), nodes };
        let message = Message::Reads(crate::reads::ToReads::Mirror { ring: keel_proof::RingId(1), message });
        let (body, memory) = (encode(&message), message.memory_bytes() + FIELD_BYTES);
        assert!(Message::decode_within(&body, memory).unwrap() == Some(message.into()));
        assert!(Message::decode_within(&body, memory / 2).unwrap().is_none());
        assert!(Message::decode_within(&[&body[..], &[0]].concat(), 2 * memory).is_err());
    }

    #[test]
    fn the_items_that_grow_most_are_counted_in_full() {
        assert_is_counted((VersionNumber(0), Record::PolicyOrder(Blob::default())));
        assert_is_counted(Setting::Quota(None));
        assert_is_counted(Blob::default());
        assert_is_counted(crate::Inline::default());
        assert_is_counted((String::new(), Blob::default()));
    }
}
