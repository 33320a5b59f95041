//! How a signed or stored structure gains fields, while all that was written before keeps its bytes.
//!
//! Borsh begins an `Option` with the byte 0 or 1. Adding 2 to that byte says that more fields follow the option. They
//! are written only if they differ from their defaults, so each value has one encoding, and so one hash.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

const SOME: u8 = 1;
const EXTENDED: u8 = 2;

/// Writes an option that a structure has always had, and the fields that were added to it.
pub fn write<T: BorshSerialize, Added: BorshSerialize + Default + PartialEq>(
    option: &Option<T>,
    added: Added,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    let is_extended = added != Added::default();
    (u8::from(option.is_some()) * SOME + u8::from(is_extended) * EXTENDED).serialize(writer)?;
    option.iter().try_for_each(|value| value.serialize(writer))?;
    if is_extended { added.serialize(writer) } else { Ok(()) }
}

/// Reads what [`write()`] wrote. The added fields of an earlier format have their defaults.
pub fn read<T: BorshDeserialize, Added: BorshDeserialize + Default + PartialEq>(
    reader: &mut impl io::Read,
) -> io::Result<(Option<T>, Added)> {
    let invalid = |why| io::Error::new(io::ErrorKind::InvalidData, why);
    let flags = u8::deserialize_reader(reader)?;
    if flags > SOME + EXTENDED {
        return Err(invalid("an option has fields of an unknown format"));
    }
    let option = (flags & SOME != 0).then(|| T::deserialize_reader(reader)).transpose()?;
    match (flags & EXTENDED != 0).then(|| Added::deserialize_reader(reader)).transpose()? {
        Some(added) if added == Added::default() => Err(invalid("an option's added fields are empty")),
        added => Ok((option, added.unwrap_or_default())),
    }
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
}
