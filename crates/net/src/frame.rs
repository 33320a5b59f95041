//! A frame is a little-endian `u32` length, then that many bytes of borsh.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keel_wire::{FRAME_BYTES, Message, Tag};

use crate::LinkError;

pub(crate) const HEADER_BYTES: usize = 4;

/// A chunk up to this size is copied into its frame.
const COPIED_BYTES: usize = 1024;

/// An encoded message. Clones are cheap, so one encoding can go to many peers.
#[derive(Clone, Debug)]
pub struct Frame {
    head: Bytes,
    /// A chunk at the end of the message. It is written from its own buffer, without a copy.
    tail: Bytes,
    /// The tag, if the message is a reply.
    pub(crate) tag: Option<Tag>,
    /// See [`Message::save_content_bytes`].
    pub(crate) save_content_bytes: usize,
}

/// A writer that keeps the first `room` bytes and discards the rest, which is the frame's tail.
struct Head {
    bytes: Vec<u8>,
    room: usize,
}

impl Frame {
    /// `None` if the message is too large for any peer to accept.
    pub fn new(message: &Message) -> Option<Self> {
        let tail = message.trailing_chunk().filter(|chunk| chunk.len() > COPIED_BYTES);
        let frame = Self::ending_in(message, tail.map(|chunk| chunk.0.clone()).unwrap_or_default())?;
        let tag = if let Message::Reply(tag, _) = message { Some(*tag) } else { None };
        Some(Self { tag, save_content_bytes: message.save_content_bytes(), ..frame })
    }

    pub(crate) fn of(value: &impl BorshSerialize) -> Option<Self> {
        Self::ending_in(value, Bytes::new())
    }

    fn ending_in(value: &impl BorshSerialize, tail: Bytes) -> Option<Self> {
        let length = borsh::object_length(value).ok().filter(|length| *length <= FRAME_BYTES)?;
        let room = HEADER_BYTES + length - tail.len();
        let mut head = Head { bytes: Vec::with_capacity(room), room };
        (length as u32, value).serialize(&mut head).ok()?;
        Some(Self { head: head.bytes.into(), tail, tag: None, save_content_bytes: 0 })
    }

    /// Any bytes at all, as a hostile peer might send. For tests and the lab.
    pub fn raw(bytes: impl Into<Bytes>) -> Self {
        Self { head: bytes.into(), tail: Bytes::new(), tag: None, save_content_bytes: 0 }
    }

    pub(crate) fn size(&self) -> usize {
        self.head.len() + self.tail.len()
    }

    pub(crate) fn parts(&self) -> impl Iterator<Item = &[u8]> {
        self.slice(0..self.size())
    }

    /// The parts of this range of the frame's bytes.
    pub(crate) fn slice(&self, Range { start, end }: Range<usize>) -> impl Iterator<Item = &[u8]> {
        let split = self.head.len();
        let head = &self.head[start.min(split)..end.min(split)];
        let tail = &self.tail[start.saturating_sub(split)..end.saturating_sub(split)];
        [head, tail].into_iter().filter(|part| !part.is_empty())
    }
}

impl io::Write for Head {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (room, kept) = (self.room, &mut self.bytes);
        kept.extend_from_slice(&bytes[..bytes.len().min(room - kept.len())]);
        Ok(bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write(bytes).map(drop)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) fn decode<T: BorshDeserialize>(body: &[u8]) -> Result<T, LinkError> {
    borsh::from_slice(body).map_err(|_| LinkError::Garbage)
}

#[cfg(test)]
mod tests {
    use keel_proof::content::{ChunkId, Slice};
    use keel_proof::{Blob, ClusterId, Delegation, Epoch, Hash, ProjectId, PublicKey, RingId};
    use keel_wire::chunks::{Step, ToChunks, Transfer, Uploader};
    use keel_wire::reads::{Purpose, ToMirror, ToReads};
    use keel_wire::reply::Reply;

    use super::*;

    #[test]
    fn a_chunk_that_is_not_copied_makes_the_same_bytes() {
        let bytes = Blob::from((0..2 * COPIED_BYTES).map(|at| (at % 251) as u8).collect::<Vec<_>>());
        let (ring, chunk) = (RingId(0), ChunkId { project: ProjectId(1), hash: Hash([2; 32]) });
        let delegation = Delegation::new(&crate::random_key(), ClusterId::default(), &PublicKey([4; 32]));
        let uploader =
            Uploader { tag: Tag(3), delegation, ring, epoch: Epoch(0), project: chunk.project, file: 0 };
        let chunks = ToMirror::Chunks(Purpose::Stream, vec![(chunk, Some(bytes.clone())); 2]);
        let answer = BorshDeserialize::deserialize_reader(&mut io::repeat(0)).unwrap();
        let slice = Some(Slice(bytes.clone()));
        let push = Transfer::Push { relays: Vec::new(), bytes: bytes.clone() };
        for message in [
            Message::Reply(Tag(3), Reply::Slice(Slice(bytes.clone()))),
            Message::Reply(Tag(3), Reply::Answer { answer, freshness: None, slice: slice.clone() }),
            Message::Reply(Tag(3), Reply::Abridged { certificate: None, proof: Default::default(), slice }),
            Message::Chunks(ToChunks::Member { ring, chunk, message: Transfer::Here(bytes.clone()) }),
            Message::Chunks(ToChunks::Member { ring, chunk, message: push }),
            Message::Chunks(ToChunks::Upload(
                uploader,
                Step::Put { relays: Vec::new(), bytes: bytes.clone() },
            )),
            Message::Reads(ToReads::Mirror { ring, message: chunks }),
        ] {
            let frame = Frame::new(&message).unwrap();
            assert_eq!(frame.tail.as_ptr(), bytes.as_ptr());
            assert!(frame.parts().collect::<Vec<_>>().concat() == Frame::of(&message).unwrap().head);
        }
    }
}
