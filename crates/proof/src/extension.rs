//! How a signed or stored structure gains fields, while all that was written before keeps its bytes.
//!
//! Borsh begins an `Option` with the byte 0 or 1. Adding 2 to that byte says that more fields follow the option. They
//! are written only if they differ from their defaults, so each value has one encoding, and so one hash.
//!
//! A reader must know those fields. What the clients of an earlier level must still read grows by a [`Tail`] instead.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

const SOME: u8 = 1;
const EXTENDED: u8 = 2;
const TAILED: u8 = 4;

/// A chain keeps its tails for good, and whoever has stolen a ring's keys chooses them.
const TAIL_BYTES: usize = 255;

/// The fields that levels after the first have added to a header or a committee. A reader hashes them, and skips those that
/// it does not know.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tail(Box<[u8]>);

impl Tail {
    pub fn new<const BYTES: usize>(bytes: [u8; BYTES]) -> Self {
        const { assert!(BYTES <= TAIL_BYTES) };
        Self(bytes.into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Writes an option that a structure has always had, and the fields that were added to it.
pub fn write<T: BorshSerialize, Added: BorshSerialize + Default + PartialEq>(
    option: &Option<T>,
    added: Added,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    write_with_tail(option, added, &Tail::default(), writer)
}

/// As [`write()`]. A tail adds 4 to the first byte, and comes last, after a byte with its length.
pub(crate) fn write_with_tail<T: BorshSerialize, Added: BorshSerialize + Default + PartialEq>(
    option: &Option<T>,
    added: Added,
    tail: &Tail,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    let is_extended = added != Added::default();
    let flags = u8::from(option.is_some()) * SOME
        + u8::from(is_extended) * EXTENDED
        + u8::from(!tail.is_empty()) * TAILED;
    flags.serialize(writer)?;
    option.iter().try_for_each(|value| value.serialize(writer))?;
    if is_extended {
        added.serialize(writer)?;
    }
    if !tail.is_empty() {
        (tail.0.len() as u8).serialize(writer)?;
        writer.write_all(&tail.0)?;
    }
    Ok(())
}

/// Reads what [`write()`] wrote. The added fields of an earlier format have their defaults.
pub fn read<T: BorshDeserialize, Added: BorshDeserialize + Default + PartialEq>(
    reader: &mut impl io::Read,
) -> io::Result<(Option<T>, Added)> {
    let flags = u8::deserialize_reader(reader)?;
    read_flagged(flags, reader)
}

pub(crate) fn read_with_tail<T: BorshDeserialize, Added: BorshDeserialize + Default + PartialEq>(
    reader: &mut impl io::Read,
) -> io::Result<(Option<T>, Added, Tail)> {
    let flags = u8::deserialize_reader(reader)?;
    let (option, added) = read_flagged(flags & !TAILED, reader)?;
    if flags & TAILED == 0 {
        return Ok((option, added, Tail::default()));
    }
    let mut tail = vec![0; u8::deserialize_reader(reader)?.into()];
    reader.read_exact(&mut tail)?;
    if tail.is_empty() {
        return Err(invalid("a tail is empty"));
    }
    Ok((option, added, Tail(tail.into())))
}

fn read_flagged<T: BorshDeserialize, Added: BorshDeserialize + Default + PartialEq>(
    flags: u8,
    reader: &mut impl io::Read,
) -> io::Result<(Option<T>, Added)> {
    if flags > SOME + EXTENDED {
        return Err(invalid("an option has fields of an unknown format"));
    }
    let option = (flags & SOME != 0).then(|| T::deserialize_reader(reader)).transpose()?;
    match (flags & EXTENDED != 0).then(|| Added::deserialize_reader(reader)).transpose()? {
        Some(added) if added == Added::default() => Err(invalid("an option's added fields are empty")),
        added => Ok((option, added.unwrap_or_default())),
    }
}

/// Decodes a value of a ring's state, or a record. A later level may have added fields at its end, which this skips. The
/// Merkle map has hashed them already.
pub(crate) fn value<T: BorshDeserialize>(mut bytes: &[u8]) -> io::Result<T> {
    T::deserialize(&mut bytes)
}

fn invalid(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_value_has_one_encoding_and_the_default_keeps_the_old_bytes() {
        let cases: [(Option<u8>, u8, &[u8]); 4] =
            [(None, 0, &[0]), (Some(7), 0, &[1, 7]), (None, 9, &[2, 9]), (Some(7), 9, &[3, 7, 9])];
        for (option, added, bytes) in cases {
            let mut written = Vec::new();
            write(&option, added, &mut written).unwrap();
            assert_eq!(written, bytes);
            assert_eq!(read(&mut &*bytes).unwrap(), (option, added));
        }
        for mut bytes in [&[2, 0][..], &[3, 7, 0], &[4, 9], &[3, 7]] {
            assert!(read::<u8, u8>(&mut bytes).is_err());
        }
    }

    #[test]
    fn a_tail_is_kept_as_it_came_and_has_one_encoding() {
        let bytes = [7, 7, 9, 2, 5, 6];
        let (option, added, tail) = read_with_tail::<u8, u8>(&mut &bytes[..]).unwrap();
        assert_eq!((option, added, &tail), (Some(7), 9, &Tail::new([5, 6])));
        let mut written = Vec::new();
        write_with_tail(&option, added, &tail, &mut written).unwrap();
        assert_eq!(written, bytes);
        for mut bytes in [&[4, 0][..], &[4, 2, 5], &[12, 1, 5]] {
            assert!(read_with_tail::<u8, u8>(&mut bytes).is_err());
        }
    }
}
