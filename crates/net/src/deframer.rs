//! Cuts the bytes that a connection has received into [frames](crate::frame).
//!
//! The buffer is freed whenever it is empty. Nearly all of a server's thousands of clients are silent at any moment,
//! and their buffers would otherwise be most of their memory.

use crate::LinkError;
use crate::frame::HEADER_BYTES;
use crate::wan::{STAMP_BYTES, Stamp};

#[derive(Default)]
pub(crate) struct Deframer {
    bytes: Vec<u8>,
    /// Where the first frame begins.
    start: usize,
}

/// The first frame, as far as it has arrived.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Front<'a> {
    /// Not even its length has.
    Nothing,
    Part {
        length: usize,
        arrived: usize,
    },
    /// `size` is what to [`Deframer::pop`].
    Whole {
        body: &'a [u8],
        stamp: Option<Stamp>,
        size: usize,
    },
}

impl Deframer {
    pub fn push(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn front(&self, limit: usize, is_stamped: bool) -> Result<Front<'_>, LinkError> {
        let Some((length, rest)) = self.bytes[self.start..].split_first_chunk() else {
            return Ok(Front::Nothing);
        };
        let length = u32::from_le_bytes(*length) as usize;
        if length > limit {
            return Err(LinkError::Oversized(length));
        }
        let Some(frame) = rest.get(..length + if is_stamped { STAMP_BYTES } else { 0 }) else {
            return Ok(Front::Part { length, arrived: rest.len().min(length) });
        };
        let (body, stamp) = frame.split_at(length);
        Ok(Front::Whole { body, stamp: stamp.try_into().ok().map(Stamp), size: HEADER_BYTES + frame.len() })
    }

    pub fn pop(&mut self, size: usize) {
        self.start += size;
        // The few bytes behind a large frame must not keep its memory.
        if self.start == self.bytes.len() || size > self.bytes.len() / 2 {
            self.make_room(0);
        }
    }

    /// Forgets the frames that were popped, and makes room for this many more bytes.
    pub fn make_room(&mut self, more: usize) {
        if self.start == 0 {
            return self.bytes.reserve(more);
        }
        let rest = &self.bytes[self.start..];
        let mut bytes = Vec::with_capacity(rest.len() + more);
        bytes.extend_from_slice(rest);
        *self = Self { bytes, start: 0 };
    }
}

#[cfg(test)]
mod tests {
    use keel_wire::FRAME_BYTES;

    use super::*;
    use crate::{Frame, frame};

    fn take_all(frames: &mut Deframer, is_stamped: bool) -> Vec<Vec<u8>> {
        let mut bodies = Vec::new();
        while let Ok(Front::Whole { body, size, .. }) = frames.front(FRAME_BYTES, is_stamped) {
            bodies.push(body.to_vec());
            frames.pop(size);
        }
        bodies
    }

    #[test]
    fn frames_are_read_one_at_a_time_whatever_their_size_and_leave_no_buffer() {
        let values = [vec![], vec![1u8; 3], vec![2; 640 * 1024], vec![3; 7]];
        for stamp in [&[][..], &[9; STAMP_BYTES]] {
            let encoded =
                |value| [&Vec::from_iter(Frame::of(value).unwrap().parts()).concat(), stamp].concat();
            let stream: Vec<u8> = values.iter().flat_map(encoded).collect();
            for piece in [1, 5000, usize::MAX] {
                let (mut frames, mut read) = (Deframer::default(), Vec::<Vec<u8>>::new());
                for bytes in stream.chunks(piece) {
                    frames.make_room(bytes.len());
                    frames.push(bytes);
                    let bodies = take_all(&mut frames, !stamp.is_empty());
                    read.extend(bodies.iter().map(|body| frame::decode(body).unwrap()));
                }
                assert!(read == values);
                assert_eq!(frames.bytes.capacity(), 0);
            }
        }
    }

    #[test]
    fn a_frame_that_is_cut_short_is_left_for_later() {
        let stream = [1, 0, 0, 0, 7, 0, 0, 0, 0, 2, 0, 0, 0, 8, 9];
        let bodies = |length| take_all(&mut Deframer { bytes: stream[..length].to_vec(), start: 0 }, false);
        let counts = Vec::from_iter((0..=stream.len()).map(|length| bodies(length).len()));
        assert_eq!(counts, [0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 2, 2, 3]);
        assert_eq!(bodies(stream.len()), [&[7][..], &[], &[8, 9]]);
    }

    #[test]
    fn a_byte_behind_a_large_frame_does_not_keep_its_memory() {
        let mut frames = Deframer::default();
        Frame::of(&vec![0u8; 1 << 20]).unwrap().parts().chain([&[1][..]]).for_each(|part| frames.push(part));
        assert_eq!(take_all(&mut frames, false).len(), 1);
        assert!(frames.bytes.capacity() < 100);
    }

    #[test]
    fn a_frame_over_the_limit_is_neither_made_nor_read() {
        assert!(Frame::of(&vec![0u8; FRAME_BYTES]).is_none());
        let frames = Deframer { bytes: vec![0xff; 8], start: 0 };
        assert_eq!(frames.front(FRAME_BYTES, false), Err(LinkError::Oversized(u32::MAX as usize)));
    }
}
