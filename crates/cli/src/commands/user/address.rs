//! How a file is named on the command line.

use std::path::{Path, PathBuf};
use std::str::FromStr;

use clap::builder::{OsStringValueParser, TypedValueParser, ValueParser, ValueParserFactory};
use keel_client::printable;
pub use keel_sync::Address;
use keel_sync::SCHEME;

/// The source or the destination of a copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Place {
    Keel(Address),
    Local(PathBuf),
    /// `-`: standard input or output.
    Standard,
}

/// Parses `demo` or `keel://demo`.
pub fn project_name(text: &str) -> Result<String, String> {
    let name = text.strip_prefix(SCHEME).unwrap_or(text).trim_end_matches('/');
    if name.contains('/') { Err("name a whole project".into()) } else { Ok(name.to_owned()) }
}

impl FromStr for Place {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "" => Err("a path may not be empty; the current folder is .".into()),
            "-" => Ok(Self::Standard),
            _ if text.starts_with("keel:") => text.parse().map(Self::Keel),
            _ => Self::local(text.into()),
        }
    }
}

impl Place {
    /// Refuses another tool's address, such as `s3://bucket` or `host:path`, which would otherwise become a local
    /// folder that looks like a copy made elsewhere. As for `scp`, a colon before the first slash makes one. A name such as
    /// `run-09:30.log` is spared if it exists already.
    fn local(path: PathBuf) -> Result<Self, String> {
        let text = path.to_string_lossy();
        let first = text.split('/').next().unwrap_or_default();
        // An earlier mistake may have left a folder named `s3:`, which must not hide the next.
        let is_here = !first.ends_with(':') && Path::new(first).symlink_metadata().is_ok();
        if !first.contains(':') || is_here {
            return Ok(Self::Local(path));
        }
        Err(format!(
            "that looks like another tool's address. Keel copies only between this machine and {SCHEME}project/path; \
             rclone can copy between `keel s3` and other stores. For a local path, write ./{}",
            printable(&text)
        ))
    }
}

/// A local path need not be UTF-8, so that one such name does not fail a command with many.
impl ValueParserFactory for Place {
    type Parser = ValueParser;

    fn value_parser() -> ValueParser {
        ValueParser::new(OsStringValueParser::new().try_map(|text| match text.to_str() {
            Some(text) => text.parse(),
            None if text.as_encoded_bytes().starts_with(b"keel:") => Err("a path in Keel is UTF-8".into()),
            None => Self::local(text.into()),
        }))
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
    fn another_tools_address_is_no_local_path() {
        for foreign in
            ["s3://backup/a", "me@store.example:/backup/", "store:backup", "store:", "Keel://demo/a", "C:\\a"]
        {
            assert!(foreign.parse::<Place>().is_err_and(|why| why.contains("./")), "{foreign}");
        }
        for local in ["./s3:/a", "/data/09:30", "logs/09:30.log"] {
            assert_eq!(local.parse(), Ok(Place::Local(local.into())));
        }
    }

    #[test]
    fn a_destination_has_no_part_that_a_disk_would_resolve() {
        let is_plain = |path| Address { project: "demo".into(), path: String::from(path) }.is_plain();
        assert!(["", "a", "a/", "a/.b/..c", "a../b"].map(is_plain) == [true; 5]);
        assert!(["/", "/a", "a//b", "a//", ".", "./a", "a/../b", "a/.."].map(is_plain) == [false; 8]);
    }

    #[test]
    fn joining_puts_one_slash_between() {
        for (folder, path) in [("keel://demo", "x"), ("keel://demo/a", "a/x"), ("keel://demo/a/", "a/x")] {
            assert_eq!(folder.parse::<Address>().unwrap().join("x").path, path);
        }
    }
}
