//! Values that no rule bounds, such as a list that only grows. One value of the map has at most 65,535 bytes, so these
//! are stored in pieces.
//!
//! The first piece is under the value's own key, and each further piece under that key and its number. The first
//! piece that is not full is the last. So a short value is stored, and proved, just like any other.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Changes;
use super::reading::Entries;
use crate::map::MissingNode;
use crate::{Hash, encode};

const PIECE_BYTES: usize = 32 * 1024;

/// Bytes that are stored as they are, with no length in front.
struct Piece(Vec<u8>);

impl BorshSerialize for Piece {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0)
    }
}

impl BorshDeserialize for Piece {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).map(|_| Self(bytes))
    }
}

fn piece_key(key: &[u8], number: u32) -> Vec<u8> {
    if number == 0 { key.to_vec() } else { [key, &number.to_be_bytes()].concat() }
}

pub(super) fn get<T: BorshDeserialize>(
    map: &mut impl Entries,
    section: &[u8],
    key: &[u8],
) -> Result<Option<T>, MissingNode> {
    let (mut bytes, mut pieces) = (Vec::new(), 0);
    while bytes.len() == pieces as usize * PIECE_BYTES
        && let Some(Piece(piece)) = map.entry(section, &piece_key(key, pieces))?
    {
        bytes.extend(piece);
        pieces += 1;
    }
    let decode = || crate::extension::value(&bytes).map_err(|_| MissingNode(Hash::of_bytes(&bytes)));
    (pieces > 0).then(decode).transpose()
}

impl Changes {
    /// No other key of the section may begin with `key`.
    pub(super) fn insert_long(
        &mut self,
        section: &[u8],
        key: &[u8],
        value: &impl BorshSerialize,
    ) -> Result<(), MissingNode> {
        let (bytes, mut number) = (encode(value), 0);
        for piece in bytes.chunks(PIECE_BYTES) {
            self.map.insert(section, &piece_key(key, number), &Piece(piece.to_vec()))?;
            number += 1;
        }
        // Remove the end of an earlier value that was longer.
        while self.map.get::<Piece>(section, &piece_key(key, number))?.is_some() {
            self.map.remove(section, &piece_key(key, number))?;
            number += 1;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::map::MemoryNodes;
    use crate::state::State;

    #[test]
    fn a_value_reads_back_as_it_grows_and_shrinks_past_the_ends_of_pieces() {
        let mut state = State::empty(Arc::new(MemoryNodes::default()));
        // A list has four bytes for its length.
        for length in [0, 3 * PIECE_BYTES, 2 * PIECE_BYTES - 4, PIECE_BYTES - 3, PIECE_BYTES - 4, 1] {
            let (value, mut changes) =
                (Vec::from_iter((0..length).map(|at| (at % 251) as u8)), state.change());
            changes.insert_long(b"section", b"key", &value).unwrap();
            state = changes.finish().unwrap();
            assert!(get(&mut state.0.reader(), b"section", b"key") == Ok(Some(value)));
        }
    }
}
