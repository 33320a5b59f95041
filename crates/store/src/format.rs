//! Which version of Keel may use a data folder.
//!
//! To another version, the index and the log's records would only look damaged, and be thrown away. The
//! number is in a file's name, where no bad sector can change it.

use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Rises with any change to what a data folder holds.
const FORMAT: &str = "1";

const PREFIX: &str = "format-";

/// Marks a folder that has no mark yet.
pub fn check(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name();
        if let Some(other) =
            name.to_str().and_then(|name| name.strip_prefix(PREFIX)).filter(|it| *it != FORMAT)
        {
            let why =
                format!("its data is in format {other}, and this version of Keel reads format {FORMAT}");
            return Err(io::Error::new(io::ErrorKind::Unsupported, why));
        }
    }
    File::create(folder.join(format!("{PREFIX}{FORMAT}"))).map(drop)
}
