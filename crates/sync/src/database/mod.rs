//! A database's log is a part of the database. Its program replays whatever log it finds beside the file, so an old log
//! undoes a newer database. ⚠ So a database and its logs are read in one state, and replaced in one step.

mod in_keel;
mod on_disk;
mod one_state;

use std::io::Read;

use anyhow::Result;
use keel::raw::{DUCKDB_LOGS, HEADER_BYTES, SQLITE_LOGS, logs_by_header};
use keel_client::{Kind, User};

use crate::{Entry, LocalEntry, LocalPath};
pub use in_keel::{Part, is_taken_for_adder, save_together};
pub use on_disk::{LocalPart, write_together};
pub use one_state::Reading;

/// A kind of database. A log's name is the file's with one of the endings in `logs`.
pub struct Format {
    logs: &'static [&'static str],
    index: Option<&'static str>,
}

/// SQLite makes this index anew from the log, so it need not arrive with the rest.
pub const INDEX_ENDING: &str = "-shm";

const JOURNAL_ENDING: &str = "-journal";

const SQLITE: Format = Format { logs: SQLITE_LOGS, index: Some(INDEX_ENDING) };
const DUCKDB: Format = Format { logs: DUCKDB_LOGS, index: None };
const FORMATS: [&Format; 2] = [&SQLITE, &DUCKDB];

/// Every database's size is a multiple of this.
const LEAST_PAGE_BYTES: u64 = 512;

/// The logs that the user has left out: by excluding them, or by naming only the database. Each has one bit.
#[derive(Clone, Copy, Default)]
pub struct LeftOut(u8);

impl LeftOut {
    pub fn of(is_left_out: impl Fn(&str) -> bool) -> Self {
        Self(endings().enumerate().map(|(bit, ending)| u8::from(is_left_out(ending)) << bit).sum())
    }

    pub fn has(self, ending: &str) -> bool {
        endings().position(|it| it == ending).is_some_and(|bit| self.0 >> bit & 1 == 1)
    }
}

/// The endings of all that may lie beside a database.
pub fn endings() -> impl Iterator<Item = &'static str> {
    FORMATS.into_iter().flat_map(Format::endings)
}

/// Those of the files that hold a part of a database's state.
pub fn log_endings() -> impl Iterator<Item = &'static str> {
    FORMATS.iter().flat_map(|format| format.logs).copied()
}

/// All the names of the database that this name may be a part of, or may be itself.
pub fn companions(name: &str) -> impl Iterator<Item = String> {
    let databases = named_as_log(name).map(|(database, _)| database).into_iter().chain([name]);
    databases.flat_map(|database| endings().chain([""]).map(move |ending| format!("{database}{ending}")))
}

/// The name and format of the database whose log would have this name.
pub fn named_as_log(name: &str) -> Option<(&str, &'static Format)> {
    FORMATS.into_iter().find_map(|format| {
        let database = format.endings().find_map(|ending| name.strip_suffix(ending))?;
        Some((database, format))
    })
}

pub fn has_whole_pages(size: u64) -> bool {
    size > 0 && size.is_multiple_of(LEAST_PAGE_BYTES)
}

impl Format {
    pub fn endings(&self) -> impl Iterator<Item = &'static str> + use<> {
        self.logs.iter().copied().chain(self.index)
    }

    /// `None` if this is no database.
    pub async fn of(file: &Entry, user: &User) -> Result<Option<&'static Self>> {
        if file.attributes().kind != Kind::File {
            return Ok(None);
        }
        Ok(match file {
            Entry::Keel(file) if file.content.size < HEADER_BYTES => None,
            Entry::Keel(file) => {
                Self::of_header(&user.fetch(&file.key, file.content, 0..HEADER_BYTES).await?)
            }
            Entry::Local(file) => Self::on_disk(&file.path)?,
            Entry::Implied => None,
        })
    }

    fn on_disk(path: &LocalPath) -> Result<Option<&'static Self>> {
        let mut header = Vec::new();
        path.open_to_read()?.take(HEADER_BYTES).read_to_end(&mut header)?;
        // ⚠ SQLite writes a new database's header only when the first transaction commits. Until then its journal tells.
        let is_new = header.iter().all(|byte| *byte == 0) && path.with_ending(JOURNAL_ENDING).is_taken();
        Ok(if is_new { Some(&SQLITE) } else { Self::of_header(&header) })
    }

    fn of_header(header: &[u8]) -> Option<&'static Self> {
        FORMATS.into_iter().find(|it| it.logs == logs_by_header(header))
    }

    pub async fn is_of(&self, file: &Entry, user: &User) -> Result<bool> {
        Ok(Self::of(file, user).await?.is_some_and(|format| format.logs == self.logs))
    }
}

/// Whether this is named like a log, and has no bytes. A program that only reads a database makes and removes such a log.
pub fn is_empty_log(file: &LocalEntry) -> bool {
    file.attributes.kind == Kind::File
        && file.stamp.size == 0
        && named_as_log(&file.path.to_path().to_string_lossy()).is_some()
}

/// Whether this is the index of a SQLite database.
pub fn is_index(file: &LocalEntry) -> bool {
    let path = file.path.to_path();
    let Some(database) = path.to_str().and_then(|path| path.strip_suffix(INDEX_ENDING)) else { return false };
    let format = LocalPath::typed(database.as_ref()).and_then(|path| Format::on_disk(&path));
    file.attributes.kind == Kind::File && format.is_ok_and(|it| it.is_some_and(|it| it.index.is_some()))
}

/// Whether this is a database, or is named like a log. Such a file is never read ahead of the others.
pub fn is_part_on_disk(file: &LocalEntry) -> bool {
    file.attributes.kind == Kind::File
        && (named_as_log(&file.path.to_path().to_string_lossy()).is_some()
            || has_whole_pages(file.stamp.size) && Format::on_disk(&file.path).is_ok_and(|it| it.is_some()))
}
