//! What a power cut or a failing disk may do to a file.

use std::path::Path;
use std::{fs, io};

/// An offset, and the bytes to write there. Empty bytes mean that the file ends there.
pub type Damage = Vec<(u16, Vec<u8>)>;

pub fn damage(path: &Path, damage: &Damage) -> io::Result<()> {
    let mut file = fs::read(path)?;
    for (offset, bytes) in damage {
        let (start, end) = (usize::from(*offset), usize::from(*offset) + bytes.len());
        file.resize(if bytes.is_empty() { end } else { end.max(file.len()) }, 0);
        file[start..end].copy_from_slice(bytes);
    }
    fs::write(path, file)
}
