//! How a file is named on the command line.

use std::path::{Path, PathBuf};
use std::str::FromStr;

use clap::builder::{OsStringValueParser, TypedValueParser, ValueParser, ValueParserFactory};
pub use keel::Address;
use keel::{SCHEME, printable};
use keel_proof::Time;

use super::exit::usage;
use crate::commands::typed;

/// The source or the destination of a copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Place {
    Keel(Address),
    Local(PathBuf),
    /// `-`: standard input or output.
    Standard,
}

/// `--at`, which is short for an address of the form `keel://PROJECT@TIME/path`.
#[derive(clap::Args, Clone, Copy)]
pub struct When {
    /// Read the files as they were then: a time such as 2027-03-01T09:00:00Z, or an age such as 2h.
    #[arg(long, value_name = "TIME", value_parser = typed::moment)]
    pub at: Option<Time>,
}

impl When {
    /// Writes the time into each of the addresses that a command reads.
    pub fn put_into<'a>(self, addresses: impl IntoIterator<Item = &'a mut Address>) -> anyhow::Result<()> {
        let Some(time) = self.at else { return Ok(()) };
        let addresses = Vec::from_iter(addresses);
        if addresses.is_empty() {
            return usage("--at picks what to read from Keel, so it needs a keel://project/path to read");
        }
        for address in addresses {
            if address.is_earlier() {
                return usage(format!("{address} names a snapshot or a time already, so leave out --at"));
            }
            *address = address.at(time);
        }
        Ok(())
    }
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
    pub fn in_keel(&mut self) -> Option<&mut Address> {
        if let Self::Keel(address) = self { Some(address) } else { None }
    }

    /// Refuses another tool's address, such as `s3://bucket` or `host:path`, which would otherwise become a local
    /// folder that looks like a copy made elsewhere. As for `scp`, a colon before the first slash makes one. A name is
    /// spared if it exists already, or if that colon is in a time of day, as in `run-09:30.log`.
    fn local(path: PathBuf) -> Result<Self, String> {
        let path = typed::local_path(path)?;
        let text = path.to_string_lossy();
        let first = text.split('/').next().unwrap_or_default();
        // An earlier mistake may have left a folder named `s3:`, which must not hide the next.
        let is_here = !first.ends_with(':') && Path::new(first).symlink_metadata().is_ok();
        if first.split_once(':').is_none_or(is_in_a_time) || is_here {
            return Ok(Self::Local(path));
        }
        Err(format!(
            "that looks like another tool's address. Keel copies only between this machine and {SCHEME}project/path; \
             rclone can copy between `keel s3` and other stores. For a local path, write ./{}",
            printable(&text)
        ))
    }
}

/// Whether the colon between these two has an hour before it and minutes after it. The hour must stand apart, or follow a
/// date's `T`, so that `node12:30` and `10.0.0.12:30` stay addresses.
fn is_in_a_time((before, after): (&str, &str)) -> bool {
    let is_digit = |letter: char| letter.is_ascii_digit();
    let (start, end) = (before.trim_end_matches(is_digit), after.trim_start_matches(is_digit));
    let (hour, minutes) = (&before[start.len()..], &after[..after.len() - end.len()]);
    let stands_apart = start.is_empty() || start.ends_with(['-', '_', ' ']);
    let follows_a_date = start.strip_suffix('T').is_some_and(|date| date.ends_with(is_digit));
    let is_time = hour.len() == 2 && hour < "24" && minutes.len() == 2 && minutes < "60";
    is_time && (stands_apart || follows_a_date) && !before.contains('@')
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
        for foreign in
            ["node12:30", "10.0.0.12:30/a", "me@node-12:30", "node-12:2027/a", "node-42:30", "node-12:/a"]
        {
            assert!(foreign.parse::<Place>().is_err(), "{foreign}");
        }
        let dated = ["09:30", "run-09:30.log", "copy_2027-01-08T13:56:39+00:00/a", "8 Jan 13:56"];
        for local in ["./s3:/a", "/data/09:30", "logs/09:30.log"].into_iter().chain(dated) {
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
