//! A frame is a little-endian `u32` length, then that many bytes of borsh.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes};
use keel_wire::{FRAME_BYTES, Message};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::LinkError;

pub(crate) const HEADER_BYTES: usize = 4;

/// The most that is allocated on a client's word alone. For more, it first takes a share of a pool.
pub(crate) const TRUSTED_BYTES: usize = 128 * 1024;

/// An encoded message. Clones are cheap, so one encoding can go to many peers.
#[derive(Clone, Debug)]
pub struct Frame(Bytes);

impl Frame {
    /// `None` if the message is too large for any peer to accept.
    pub fn new(message: &Message) -> Option<Self> {
        Self::of(message)
    }

    pub(crate) fn of(value: &impl BorshSerialize) -> Option<Self> {
        let length = borsh::object_length(value).ok().filter(|length| *length <= FRAME_BYTES)?;
        let mut bytes = Vec::with_capacity(HEADER_BYTES + length);
        bytes.put_u32_le(length as u32);
        value.serialize(&mut bytes).ok()?;
        Some(Self(bytes.into()))
    }

    /// What a hostile peer might send.
    #[cfg(test)]
    pub(crate) fn raw(bytes: &'static [u8]) -> Self {
        Self(Bytes::from_static(bytes))
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.0
    }
}

pub(crate) async fn read(reader: &mut (impl AsyncRead + Unpin), limit: usize) -> Result<Vec<u8>, LinkError> {
    let length = read_length(reader, limit).await?;
    read_body(reader, length).await
}

pub(crate) async fn read_length(
    reader: &mut (impl AsyncRead + Unpin),
    limit: usize,
) -> Result<usize, LinkError> {
    let length = reader.read_u32_le().await? as usize;
    if length > limit { Err(LinkError::Oversized(length)) } else { Ok(length) }
}

pub(crate) async fn read_body(
    reader: &mut (impl AsyncRead + Unpin),
    length: usize,
) -> Result<Vec<u8>, LinkError> {
    let mut body = Vec::with_capacity(length);
    while body.len() < length {
        let missing = length - body.len();
        if reader.read_buf(&mut (&mut body).limit(missing)).await? == 0 {
            return Err(LinkError::Closed);
        }
    }
    Ok(body)
}

pub(crate) fn decode<T: BorshDeserialize>(body: &[u8]) -> Result<T, LinkError> {
    borsh::from_slice(body).map_err(|_| LinkError::Garbage)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn frames_are_read_one_at_a_time_whatever_their_size() {
        let values = [vec![], vec![1u8; 3], vec![2; 5 * TRUSTED_BYTES], vec![3; 7]];
        let stream: Vec<u8> = values.iter().flat_map(|value| Frame::of(value).unwrap().0).collect();
        let mut reader = stream.as_slice();
        for value in values {
            assert_eq!(decode(&read(&mut reader, FRAME_BYTES).await.unwrap()), Ok(value));
        }
        assert_eq!(read(&mut reader, FRAME_BYTES).await, Err(LinkError::Closed));
    }

    #[tokio::test]
    async fn a_frame_over_the_limit_is_neither_made_nor_read() {
        assert!(Frame::of(&vec![0u8; FRAME_BYTES]).is_none());
        let refused = read(&mut [0xff; 8].as_slice(), FRAME_BYTES).await;
        assert_eq!(refused, Err(LinkError::Oversized(u32::MAX as usize)));
    }
}
