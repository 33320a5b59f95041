//! The small files that people keep and pass around: a cluster's directory file, orders, invitations, evidence.
//!
//! Each is text, so that it survives mail and a terminal. The first line names its kind and its format,
//! and the rest is its bytes and their checksum, in hex.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, encode};

const LINE_BYTES: usize = 38;
const CHECKSUM_BYTES: usize = 8;

pub trait Document: BorshSerialize + BorshDeserialize {
    /// The kind of document, as one word.
    const KIND: &'static str;
    /// The format's number. Raise it with any change to the type's bytes.
    const FORMAT: u32;
    /// The oldest format that is read. The type must decode the bytes of every format from this one on.
    const OLDEST_FORMAT: u32 = Self::FORMAT;

    /// The format with which this one is marked.
    fn format(&self) -> u32 {
        Self::FORMAT
    }

    fn to_text(&self) -> String {
        let mut bytes = encode(self);
        bytes.extend_from_slice(&Hash::of_bytes(&bytes).0[..CHECKSUM_BYTES]);
        let lines: Vec<_> = bytes.chunks(LINE_BYTES).map(hex::encode).collect();
        format!("keel {} {}\n{}\n", Self::KIND, self.format(), lines.join("\n"))
    }

    fn from_text(text: &[u8]) -> Result<Self, Unreadable> {
        let mut words = str::from_utf8(text).unwrap_or_default().split_whitespace();
        if (words.next(), words.next()) != (Some("keel"), Some(Self::KIND)) {
            return Err(Unreadable::Kind(Self::KIND));
        }
        let found = words.next().and_then(|format| format.parse().ok()).ok_or(Unreadable::Damaged)?;
        if !(Self::OLDEST_FORMAT..=Self::FORMAT).contains(&found) {
            return Err(Unreadable::Format { found, known: Self::FORMAT });
        }
        let bytes = hex::decode(words.collect::<String>()).map_err(|_| Unreadable::Damaged)?;
        let (body, checksum) = bytes.split_last_chunk::<CHECKSUM_BYTES>().ok_or(Unreadable::Damaged)?;
        let intact = Hash::of_bytes(body).0.starts_with(checksum);
        intact.then(|| borsh::from_slice(body).ok()).flatten().ok_or(Unreadable::Damaged)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("it does not begin with \"keel {0}\"")]
    Kind(&'static str),
    #[error("it is in format {found}, which this version of Keel cannot read (it writes format {known})")]
    Format { found: u32, known: u32 },
    #[error("it is damaged or cut short")]
    Damaged,
}
