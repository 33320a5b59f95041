//! `keel cat`

use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context, Result};
use futures_util::FutureExt;
use futures_util::future::join_all;
use keel::Reader;
use tokio::io::AsyncWriteExt;

use super::address::{Address, When};
use super::exit::usage;
use super::folder::Kind;
use super::pipes;
use super::user_ctx::{LOOKUPS_AT_ONCE, UserCtx};

/// The most bytes of later files that are held in memory.
const AHEAD_BYTES: u64 = 16 << 20;

/// Write files to standard output. Every byte is verified before it is written.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel cat keel://demo/notes.txt
  keel cat --version 2 keel://demo/notes.txt
  keel cat --range 0-1023 keel://demo/run.h5     the first KiB
  keel cat --max-stale 1h keel://demo/notes.txt  works at a site that is cut off")]
pub struct Args {
    #[arg(required = true, value_name = "ADDRESS", value_parser = Address::of_file)]
    files: Vec<Address>,
    /// Read this version, rather than the latest.
    #[arg(long, value_name = "N")]
    version: Option<u64>,
    /// Only these bytes, as in HTTP: FIRST-LAST (both included), FIRST-, or -COUNT for the end.
    #[arg(long, allow_hyphen_values = true, default_value = "0-", hide_default_value = true)]
    range: Bytes,
    #[command(flatten)]
    when: When,
}

#[derive(Clone, Copy)]
pub enum Bytes {
    Between(u64, u64),
    Last(u64),
}

pub async fn run(user_ctx: &UserCtx, args: &Args) -> Result<()> {
    let mut files = args.files.clone();
    args.when.put_into(&mut files)?;
    write_out(user_ctx, &files, args.version, args.range).await
}

/// Writes the files in order, as far as the first that fails.
pub async fn write_out(
    user_ctx: &UserCtx,
    addresses: impl IntoIterator<Item = &Address>,
    version: Option<u64>,
    bytes: Bytes,
) -> Result<()> {
    let mut output = pipes::output()?;
    let found = user_ctx.find_all(addresses, version).await.into_iter();
    let mut files = found.map(|found| found.map(|(reader, file)| (reader, file.address))).peekable();
    while let Some((file, address)) = files.next().transpose()? {
        require_a_file(file.entry().attributes.kind, &address)?;
        // While one file is streamed, those that follow it are fetched into memory, as many as fit.
        let mut following = Vec::new();
        let mut room = AHEAD_BYTES;
        while following.len() < LOOKUPS_AT_ONCE
            && let Some(Ok((next, _))) = files.peek()
            && next.entry().attributes.kind == Kind::File
            && let Some(left) = room.checked_sub(bytes.count_in(next))
        {
            room = left;
            following.extend(files.next().transpose()?);
        }
        let fetches = following.iter().map(|(next, _)| {
            next.read_at(bytes.within(next.entry().size).start, bytes.count_in(next) as usize)
        });
        let stream = file.copy_to(bytes.within(file.entry().size), &mut output);
        let ((), fetched) =
            tokio::try_join!(stream, join_all(fetches).map(Ok)).with_context(|| address.to_string())?;
        for ((_, address), fetched) in following.iter().zip(fetched) {
            let fetched = fetched.with_context(|| address.to_string())?;
            output
                .write_all(&fetched)
                .await
                .and(output.flush().await)
                .context("cannot write what was read")?;
        }
    }
    Ok(())
}

pub fn require_a_file(kind: Kind, address: &Address) -> Result<()> {
    match kind {
        Kind::File => Ok(()),
        Kind::Folder => usage(format!("{address} is a folder")),
        Kind::Link => usage(format!(
            "that version of {address} is a link; to follow it, use --at in place of --version"
        )),
    }
}

/// As much of a link's target as a disk could hold.
pub async fn link_target(link: &Reader) -> Result<String> {
    Ok(String::from_utf8_lossy(&link.read_at(0, 4095).await?).into_owned())
}

impl Bytes {
    pub const ALL: Self = Self::Between(0, u64::MAX);

    fn count_in(self, file: &Reader) -> u64 {
        let range = self.within(file.entry().size);
        range.end - range.start
    }

    fn within(self, size: u64) -> Range<u64> {
        match self {
            Self::Between(first, last) => first.min(size)..last.saturating_add(1).min(size),
            Self::Last(count) => size.saturating_sub(count)..size,
        }
    }
}

impl FromStr for Bytes {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || match text.split_once('-')? {
            ("", count) => Some(Self::Last(count.parse().ok()?)),
            (first, "") => Some(Self::Between(first.parse().ok()?, u64::MAX)),
            (first, last) => {
                let (first, last) = (first.parse().ok()?, last.parse().ok()?);
                (first <= last).then_some(Self::Between(first, last))
            }
        };
        parse().ok_or("a range looks like 100-199, 100- or -100")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_read_as_in_http_and_are_clamped() {
        let of = |text: &str| text.parse::<Bytes>().map(|bytes| bytes.within(10)).ok();
        assert_eq!(
            [of("2-4"), of("2-"), of("-3"), of("-30"), of("20-30")],
            [2..5, 2..10, 7..10, 0..10, 10..10].map(Some)
        );
        assert_eq!([of("4-2"), of("-"), of("7")], [None, None, None]);
    }
}
