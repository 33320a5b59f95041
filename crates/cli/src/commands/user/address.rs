//! How a file is named on the command line.

use std::path::PathBuf;
use std::{fmt, str::FromStr};

use clap::builder::{OsStringValueParser, TypedValueParser, ValueParser, ValueParserFactory};
use keel_client::printable;

const SCHEME: &str = "keel://";

/// `keel://project/path`. The path is taken literally: nothing in it is decoded or resolved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    pub project: String,
    pub path: String,
}

/// The source or the destination of a copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Place {
    Keel(Address),
    Local(PathBuf),
    /// `-`: standard input or output.
    Standard,
}

impl Address {
    pub fn is_folder(&self) -> bool {
        self.path.is_empty() || self.path.ends_with('/')
    }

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

    pub fn file_name(&self) -> &str {
        self.path.rsplit('/').next().unwrap_or_default()
    }

    /// The address for programs, with the path exactly as it is stored. `Display` escapes it for a terminal.
    pub fn url(&self) -> String {
        format!("{SCHEME}{}/{}", self.project, self.path)
    }

    /// Parses an address that must name a file.
    pub fn of_file(text: &str) -> Result<Self, String> {
        Some(text.parse::<Self>()?)
            .filter(|address| !address.path.is_empty())
            .ok_or_else(|| format!("name a file in the project, as in {SCHEME}project/path"))
    }
}

/// Parses `demo` or `keel://demo`.
pub fn project_name(text: &str) -> Result<String, String> {
    let name = text.strip_prefix(SCHEME).unwrap_or(text).trim_end_matches('/');
    if name.contains('/') { Err("name a whole project".into()) } else { Ok(name.to_owned()) }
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

impl FromStr for Place {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "" => Err("a path may not be empty; the current folder is .".into()),
            "-" => Ok(Self::Standard),
            // A mistyped address must not become a local folder named "keel:".
            _ if text.starts_with("keel:") => text.parse().map(Self::Keel),
            _ => Ok(Self::Local(text.into())),
        }
    }
}

/// A local path need not be UTF-8, so that one such name does not fail a command with many.
impl ValueParserFactory for Place {
    type Parser = ValueParser;

    fn value_parser() -> ValueParser {
        ValueParser::new(OsStringValueParser::new().try_map(|text| match text.to_str() {
            Some(text) => text.parse(),
            None if text.as_encoded_bytes().starts_with(b"keel:") => Err("a path in Keel is UTF-8".into()),
            None => Ok(Self::Local(text.into())),
        }))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&printable(&self.url()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_needs_its_scheme_and_a_project() {
        for bad in ["demo/a", "keel:/demo/a", "keel:///a", "keel://"] {
            assert!(bad.parse::<Address>().is_err(), "{bad}");
        }
        assert!("keel:/demo/a".parse::<Place>().is_err());
        assert!(Address::of_file("keel://demo/").is_err());
    }

    #[test]
    fn joining_puts_one_slash_between() {
        for (folder, path) in [("keel://demo", "x"), ("keel://demo/a", "a/x"), ("keel://demo/a/", "a/x")] {
            assert_eq!(folder.parse::<Address>().unwrap().join("x").path, path);
        }
    }
}
