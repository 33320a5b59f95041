//! How a file or a folder in Keel is named.

use std::fmt;
use std::str::FromStr;

use keel_client::{name_at, printable, split_name};
use keel_proof::Time;

/// What every address begins with.
pub const SCHEME: &str = "keel://";

/// `keel://project/path`. The path is taken literally: nothing in it is decoded or resolved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    /// It may end in `@SNAPSHOT` or `@TIME`, which names an earlier state.
    pub project: String,
    /// The path within the project.
    pub path: String,
}

impl Address {
    /// Whether the path is empty, or ends in a slash.
    pub fn is_folder(&self) -> bool {
        self.path.is_empty() || self.path.ends_with('/')
    }

    /// Whether it names a snapshot or a time.
    pub fn is_earlier(&self) -> bool {
        self.when().is_some()
    }

    /// The snapshot or the time that follows the project's `@`.
    pub fn when(&self) -> Option<&str> {
        split_name(&self.project).1
    }

    /// The same path, as it was at that time.
    pub fn at(&self, time: Time) -> Self {
        Self { project: name_at(&self.project, time), path: self.path.clone() }
    }

    /// Another path in the same project.
    pub fn with_path(&self, path: impl Into<String>) -> Self {
        Self { project: self.project.clone(), path: path.into() }
    }

    /// The address of `name` inside this address, which is taken as a folder.
    pub fn join(&self, name: &str) -> Self {
        self.with_path(format!("{}{}{name}", self.path, if self.is_folder() { "" } else { "/" }))
    }

    /// The path relative to `folder`, which must contain it.
    pub fn name_in(&self, folder: &Self) -> &str {
        &self.path[folder.join("").path.len()..]
    }

    /// Whether the two addresses, taken as folders, are the same or one contains the other.
    pub fn overlaps(&self, other: &Self) -> bool {
        let (a, b) = (self.join("").url(), other.join("").url());
        a.starts_with(&b) || b.starts_with(&a)
    }

    /// What follows the last slash.
    pub fn file_name(&self) -> &str {
        self.path.rsplit('/').next().unwrap_or_default()
    }

    /// The address for programs, with the path exactly as it is stored. `Display` escapes it for a terminal.
    pub fn url(&self) -> String {
        format!("{SCHEME}{}/{}", self.project, self.path)
    }

    /// Whether a disk would read the path as it stands: it has no part that is empty, `.` or `..`.
    pub fn is_plain(&self) -> bool {
        keel_client::is_plain_path(&self.path)
    }

    /// Parses an address that must name a file.
    pub fn of_file(text: &str) -> Result<Self, String> {
        Some(text.parse::<Self>()?)
            .filter(|address| !address.path.is_empty())
            .ok_or_else(|| format!("name a file in the project, as in {SCHEME}project/path"))
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let rest = text.strip_prefix(SCHEME).unwrap_or_default();
        match rest.split_once('/').unwrap_or((rest, "")) {
            ("", _) => Err(format!("an address looks like {SCHEME}project/path")),
            (_, path) if path.len() > keel_proof::limits::PATH_BYTES => {
                Err("a path may have at most 1024 bytes".into())
            }
            (project, path) => Ok(Self { project: project.to_owned(), path: path.to_owned() }),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&printable(&self.url()))
    }
}
