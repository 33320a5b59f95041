//! The version of a data folder's layout, which decides whether this version of Keel may use the folder.
//!
//! Without this check, another version would take the index and the log for damaged, and throw them away. The
//! number is in a file's name, so a bad sector in the file cannot change it.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use keel_proof::Ruleset;

/// What a data folder holds at this build's level. A build writes it only once the cluster is at that level (rule E11).
pub const FORMAT: &str = "11";

/// The earlier formats, whose bytes this version reads as they are.
pub const EARLIER: [&str; 3] = ["8", "9", "10"];

const PREFIX: &str = "format-";

fn format_at(level: Ruleset) -> &'static str {
    if level == Ruleset::MADE_UP { "made-up" } else { FORMAT }
}

/// Fails if the folder is marked with a format that a build of this level cannot read.
pub fn check(folder: &Path, build: Ruleset) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name();
        if let Some(other) = name
            .to_str()
            .and_then(|name| name.strip_prefix(PREFIX))
            .filter(|format| ![FORMAT, format_at(build)].contains(format) && !EARLIER.contains(format))
        {
            let why = format!(
                "its data is in format {other}, which this version of Keel cannot read (it writes format {FORMAT})"
            );
            return Err(io::Error::new(io::ErrorKind::Unsupported, why));
        }
    }
    Ok(())
}

/// Marks the folder with the format of the cluster's level. An earlier mark stays, and an earlier version refuses a folder
/// that has both.
pub fn mark(folder: &Path, level: Ruleset) -> io::Result<()> {
    File::create(folder.join(format!("{PREFIX}{}", format_at(level)))).map(drop)
}

#[cfg(test)]
mod tests {
    use keel_proof::{Blob, Hash};

    /// If this test fails, old folders would read as damaged: raise `FORMAT`, and the log's own format, along with
    /// the change.
    #[test]
    fn the_bytes_of_a_new_vote_log() {
        let folder = tempfile::tempdir().unwrap();
        crate::found(folder.path(), keel_proof::PublicKey([1; 32]), Blob::from(vec![7; 3])).unwrap();
        let segment = std::fs::read_dir(folder.path().join("log")).unwrap().next().unwrap().unwrap();
        let bytes = std::fs::read(segment.path()).unwrap();
        let (header, group) = (&bytes[..4], &bytes[4096 + 32..][..28]);
        assert_eq!((super::FORMAT, header), ("11", &[2, 0, 0, 0][..]));
        assert_eq!(group, [&[24, 0, 0, 0][..], &[0; 13], &[1, 0, 0, 0, 3, 0, 0, 0, 7, 7, 7]].concat());
        assert_eq!(
            Hash::of_bytes(&bytes[..4096 + 32]).to_string(),
            "e0f01ec4bbe653ee00c91fbf97953d31cb8ab68234d6558b0f7300bc96a9e285"
        );
    }
}
