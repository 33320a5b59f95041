//! What Keel keeps of a file besides its bytes: its kind, its permissions and its modification time.
//!
//! A link is a file that holds its target. A folder has a *marker*: an empty file whose path ends in a slash, as in S3.
//! The kind, the permissions and the time are stored as the S3 user metadata `mode` and `mtime`, so an S3 client sees
//! them, and a copy through S3 keeps them. Any writer may have put anything there, so a label that makes no sense
//! counts as absent.

use std::fmt;
use std::time::{SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::mode::{LINK_BITS, MODE, mode_of_kind};
use keel_proof::{Metadata, Time, Version};

/// Seconds since 1970, as a decimal fraction.
const MODIFIED: &str = "x-amz-meta-mtime";

const NANOS_A_SECOND: i128 = 1_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    File,
    Link,
    Folder,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attributes {
    pub kind: Kind,
    /// The permission bits. A file that came from a pipe or from S3 may have none, and no time either.
    pub mode: Option<u32>,
    pub modified: Option<Timestamp>,
}

/// A file's time. Unlike a ring's [`Time`], it has nanoseconds and may be before 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Timestamp {
    pub seconds: i64,
    pub nanos: u32,
}

impl Kind {
    pub fn name(self) -> &'static str {
        match self {
            Self::File => "file",
            Self::Link => "link",
            Self::Folder => "folder",
        }
    }

    fn bits(self) -> u32 {
        match self {
            Self::File => 0o100_000,
            Self::Link => LINK_BITS,
            Self::Folder => 0o040_000,
        }
    }

    /// The permissions that are stored and restored. A file loses setuid and setgid, with which a writer could run
    /// a program as the user who downloads it. The owner can always read what was downloaded.
    fn safe_mode(self, mode: u32) -> u32 {
        match self {
            Self::File => mode & 0o777 | 0o400,
            Self::Link => 0o777,
            Self::Folder => mode & 0o3777 | 0o500,
        }
    }
}

impl Attributes {
    pub fn new(kind: Kind, mode: u32, modified: Timestamp) -> Self {
        Self { kind, mode: Some(kind.safe_mode(mode)), modified: Some(modified) }
    }

    /// Attributes with no permissions and no time.
    pub fn bare(kind: Kind) -> Self {
        Self { kind, mode: None, modified: None }
    }

    pub fn of_version(path: &str, version: &Version) -> Self {
        Self::of_labels(path, version.size(), &version.metadata)
    }

    pub fn of_labels(path: &str, size: u64, metadata: &Metadata) -> Self {
        let text = |label| str::from_utf8(metadata.get(label)?).ok();
        let mode_of = |kind: Kind| mode_of_kind(metadata, kind.bits());
        let kind = if path.ends_with('/') && size == 0 {
            Kind::Folder
        } else if size > 0 && mode_of(Kind::Link).is_some() {
            Kind::Link
        } else {
            Kind::File
        };
        let modified = text(MODIFIED).and_then(Timestamp::parse);
        Self { kind, mode: mode_of(kind).map(|mode| kind.safe_mode(mode)), modified }
    }

    pub fn to_labels(self) -> Metadata {
        let mode = self.mode.map(|mode| (MODE, format!("0{:o}", self.kind.bits() | mode)));
        let modified = self.modified.map(|time| (MODIFIED, time.to_string()));
        mode.into_iter()
            .chain(modified)
            .map(|(label, text)| (label.into(), text.into_bytes().into()))
            .collect()
    }

    /// Takes the permissions out of a file's labels.
    pub fn remove_mode(metadata: &mut Metadata) {
        metadata.remove(MODE);
    }

    /// Whether both have permissions, and these differ.
    pub fn mode_differs(self, other: Self) -> bool {
        self.mode.zip(other.mode).is_some_and(|(ours, theirs)| ours != theirs)
    }

    /// Whether both have a time, and these differ. Some file systems keep only whole seconds.
    pub fn time_differs(self, other: Self) -> bool {
        self.modified.zip(other.modified).is_some_and(|(ours, theirs)| ours.seconds != theirs.seconds)
    }
}

impl Timestamp {
    fn parse(text: &str) -> Option<Self> {
        let (seconds, fraction) = text.split_once('.').unwrap_or((text, ""));
        let nanos: i128 = format!("{seconds}{fraction:0<9.9}").parse().ok()?;
        Some(Self {
            seconds: nanos.div_euclid(NANOS_A_SECOND).try_into().ok()?,
            nanos: nanos.rem_euclid(NANOS_A_SECOND) as u32,
        })
    }
}

impl From<Time> for Timestamp {
    fn from(time: Time) -> Self {
        let since_1970 = time.since(Time(0));
        Self { seconds: since_1970.as_secs() as i64, nanos: since_1970.subsec_nanos() }
    }
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        let since_1970 = time.duration_since(UNIX_EPOCH).unwrap_or_default();
        Self { seconds: since_1970.as_secs() as i64, nanos: since_1970.subsec_nanos() }
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let nanos = i128::from(self.seconds) * NANOS_A_SECOND + i128::from(self.nanos);
        let sign = if nanos < 0 { "-" } else { "" };
        write!(f, "{sign}{}.{:09}", nanos.abs() / NANOS_A_SECOND, nanos.abs() % NANOS_A_SECOND)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A link's target is never empty.
    fn size_of_kind(kind: Kind) -> u64 {
        u64::from(kind == Kind::Link)
    }

    #[test]
    fn attributes_come_back_from_their_labels() {
        for seconds in [i64::MIN, -1, 0, 1_580_601_600, i64::MAX] {
            for (kind, path) in [(Kind::File, "a"), (Kind::Link, "a"), (Kind::Folder, "a/")] {
                let attributes = Attributes::new(kind, 0o750, Timestamp { seconds, nanos: 5 });
                assert_eq!(
                    Attributes::of_labels(path, size_of_kind(kind), &attributes.to_labels()),
                    attributes
                );
            }
        }
        assert_eq!(Timestamp::parse("1.5"), Some(Timestamp { seconds: 1, nanos: 500_000_000 }));
    }

    #[test]
    fn a_mode_is_read_in_octal_and_in_decimal() {
        for (path, texts, kind, mode) in [
            ("a", ["0100600", "100600", "33152"], Kind::File, 0o600),
            ("a", ["0120777", "120777", "41471"], Kind::Link, 0o777),
            ("a/", ["040755", "40755", "16877"], Kind::Folder, 0o755),
        ] {
            for text in texts {
                let labels = Metadata::from([(MODE.into(), text.as_bytes().to_vec().into())]);
                let attributes = Attributes::of_labels(path, size_of_kind(kind), &labels);
                assert_eq!((attributes.kind, attributes.mode), (kind, Some(mode)), "{text}");
                assert_eq!(&attributes.to_labels()[MODE][..], texts[0].as_bytes());
            }
        }
    }

    /// `keel mv` can give a marker a file's name, and a sticky folder's mode in octal looks like a link's in decimal.
    #[test]
    fn a_folders_mode_does_not_make_a_link() {
        for text in ["41777", "041777", "42775"] {
            let labels = Metadata::from([(MODE.into(), text.as_bytes().to_vec().into())]);
            assert_eq!(Attributes::of_labels("a", 0, &labels), Attributes::bare(Kind::File), "{text}");
        }
    }

    #[test]
    fn a_label_that_makes_no_sense_counts_as_absent() {
        for text in ["yesterday", "644", "60644", &"9".repeat(60)] {
            let labels = Metadata::from([(MODE.into(), text.as_bytes().to_vec().into())]);
            assert_eq!(Attributes::of_labels("a", 1, &labels).mode, None, "{text}");
        }
        assert_eq!([Timestamp::parse("1.é"), Timestamp::parse(&"9".repeat(25))], [None, None]);
    }
}
