//! A database's log is a part of the database. Its program replays whatever log it finds beside the file, so an old log
//! undoes a newer database. ⚠ So a database and its logs are read in one state, and replaced in one step.

mod in_keel;
mod on_disk;

use std::io::Read;

use anyhow::Result;
use keel_client::{Kind, User};

use crate::{Entry, LocalEntry};
pub use in_keel::{Part, is_taken_for_adder, save_together};
pub use on_disk::{LocalPart, write_together};

/// A kind of database. Its file has `mark` at `offset`, and a log's name is the file's with one of the `endings`.
pub struct Format {
    offset: usize,
    mark: &'static [u8],
    pub endings: &'static [&'static str],
}

/// SQLite makes this index anew from the log, so it need not arrive with the rest.
pub const INDEX_ENDING: &str = "-shm";

const SQLITE: Format =
    Format { offset: 0, mark: b"SQLite format 3\0", endings: &["-wal", INDEX_ENDING, "-journal"] };
const DUCKDB: Format = Format { offset: 8, mark: b"DUCK", endings: &[".wal"] };
const FORMATS: [&Format; 2] = [&SQLITE, &DUCKDB];

/// Each mark ends within this many bytes.
const HEADER_BYTES: u64 = 16;

/// Every database's size is a multiple of this.
const LEAST_PAGE_BYTES: u64 = 512;

pub fn endings() -> impl Iterator<Item = &'static str> {
    FORMATS.iter().flat_map(|format| format.endings).copied()
}

/// The names that must be judged together with this one, if it is a database or a log.
pub fn companions(name: &str) -> impl Iterator<Item = String> {
    endings().map(move |ending| match name.strip_suffix(ending) {
        Some(database) => database.to_owned(),
        None => format!("{name}{ending}"),
    })
}

/// The name and format of the database whose log would have this name.
pub fn named_as_log(name: &str) -> Option<(&str, &'static Format)> {
    FORMATS.into_iter().find_map(|format| {
        let database = format.endings.iter().find_map(|ending| name.strip_suffix(ending))?;
        Some((database, format))
    })
}

pub fn has_whole_pages(size: u64) -> bool {
    size > 0 && size.is_multiple_of(LEAST_PAGE_BYTES)
}

impl Format {
    /// `None` if this is no database.
    pub async fn of(file: &Entry, user: &User) -> Result<Option<&'static Self>> {
        if file.size() < HEADER_BYTES || file.attributes().kind != Kind::File {
            return Ok(None);
        }
        let mut header = Vec::new();
        match file {
            Entry::Keel(file) => header.extend(user.fetch(&file.key, file.content, 0..HEADER_BYTES).await?),
            Entry::Local(file) => {
                _ = file.path.open_to_read()?.take(HEADER_BYTES).read_to_end(&mut header)?
            }
            Entry::Implied => {}
        }
        Ok(Self::of_header(&header))
    }

    fn of_header(header: &[u8]) -> Option<&'static Self> {
        FORMATS.into_iter().find(|it| header.get(it.offset..).is_some_and(|rest| rest.starts_with(it.mark)))
    }

    pub async fn is_of(&self, file: &Entry, user: &User) -> Result<bool> {
        Ok(Self::of(file, user).await?.is_some_and(|format| format.mark == self.mark))
    }
}

pub fn is_database_on_disk(file: &LocalEntry) -> bool {
    let mut header = [0; HEADER_BYTES as usize];
    has_whole_pages(file.stamp.size)
        && file.path.open_to_read().is_ok_and(|mut file| file.read_exact(&mut header).is_ok())
        && Format::of_header(&header).is_some()
}

/// Whether this is a database that has a log now.
pub async fn has_log(file: &LocalEntry, user: &User) -> Result<bool> {
    if !endings().any(|ending| file.path.with_ending(ending).is_taken()) {
        return Ok(false);
    }
    Ok(Format::of(&Entry::Local(file.clone()), user).await?.is_some())
}
