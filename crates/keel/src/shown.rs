//! The moment at which a user has looked at a folder.

use std::fmt;
use std::str::FromStr;

use keel_proof::{Height, Time, Version};

/// When a folder was shown, in each ring that holds a part of it. Only times of one ring can be compared.
///
/// Its text has each ring's part as `FROM.TIME.HEIGHT`, with commas between them. `FROM` is the hex of the path at which
/// the part begins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shown(pub(crate) Vec<Part>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Part {
    pub from: String,
    pub time: Time,
    pub height: Height,
}

impl Shown {
    /// For a user who has been shown this version of one file as its latest.
    pub fn of_file(version: &Version) -> Self {
        Self(vec![Part { from: String::new(), time: version.time, height: version.born }])
    }

    /// Whether this version of a path in the folder was made later, so that the user cannot have known of it.
    pub fn is_before(&self, path: &str, version: &Version) -> bool {
        let part = self.0.iter().rfind(|part| *part.from <= *path);
        part.is_none_or(|part| (part.time, part.height) < (version.time, version.born))
    }
}

impl fmt::Display for Shown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts =
            self.0.iter().map(|it| format!("{}.{}.{}", hex::encode(&it.from), it.time.0, it.height.0));
        f.write_str(&Vec::from_iter(parts).join(","))
    }
}

impl FromStr for Shown {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts: Option<_> = text.split(',').map(Part::parse).collect();
        parts.map(Self).ok_or("that is not the moment at which a folder was shown")
    }
}

impl Part {
    fn parse(text: &str) -> Option<Self> {
        let (from, rest) = text.split_once('.')?;
        let (time, height) = rest.split_once('.')?;
        let from = String::from_utf8(hex::decode(from).ok()?).ok()?;
        Some(Self { from, time: Time(time.parse().ok()?), height: Height(height.parse().ok()?) })
    }
}
