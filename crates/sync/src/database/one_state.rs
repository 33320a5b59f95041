//! Tells whether a local database and its logs were read in a state that they had together.
//!
//! Each file is read in a state that it had. ⚠ Those belong together if, from the listing until after the last reading, only
//! one of the files has been written, and that one is a log that was read in that time. An empty log is as good as none.

use std::fs::File;

use anyhow::{Context, Result, ensure};
use keel_client::{Kind, User};
use keel_proof::ProjectId;
use keel_proof::content::Content;

use super::{Format, has_whole_pages};
use crate::growing::Changed;
use crate::upload::Ready;
use crate::{LocalEntry, LocalPath, Outdated, on_disk};

/// A database as it was listed, and what has been read of it since.
pub struct Reading {
    database: LocalEntry,
    /// What its own file held, if that was read.
    content: Option<(ProjectId, Content)>,
    /// The logs that were read, as they were listed.
    read_logs: Vec<LocalEntry>,
    /// The logs that the destination has already.
    kept_logs: Vec<LocalEntry>,
    /// The endings of the parts whose new time is no write. The database's own is empty.
    touched: Vec<&'static str>,
}

impl Reading {
    pub fn new(database: LocalEntry, kept_logs: Vec<LocalEntry>) -> Self {
        Self { database, content: None, read_logs: Vec::new(), kept_logs, touched: Vec::new() }
    }

    /// Lets the parts with these endings have a new time. ⚠ The caller must learn afterwards that none was written.
    pub fn despite_touches(self, endings: &[&'static str]) -> Self {
        Self { touched: endings.to_vec(), ..self }
    }

    /// Notes that the database or a log has been read.
    pub fn add(&mut self, listed: &LocalEntry, ready: &Ready) {
        if listed.path.to_path() == self.database.path.to_path() {
            self.content = Some((ready.project(), ready.content()));
        } else {
            let mut log = listed.clone();
            // One that was listed empty may have been read with bytes.
            log.stamp.size = log.stamp.size.max(ready.size());
            self.read_logs.push(log);
        }
    }

    /// As [`Self::require_one_state`], for a file that was listed with no log, and may be no database at all.
    pub async fn require_one_state_if_database(self, user: &User) -> Result<Vec<&'static str>> {
        if self.database.attributes.kind != Kind::File || !has_whole_pages(self.database.stamp.size) {
            return Ok(Vec::new());
        }
        let path = self.database.path.clone();
        // One that has gone since cannot be asked.
        match on_disk(move || Ok(Format::on_disk(&path).unwrap_or(None))).await? {
            Some(_) => self.require_one_state(user).await,
            None => Ok(Vec::new()),
        }
    }

    /// Call it after the last reading. Returns the endings of the logs that the state covers, whether it has them or not.
    pub async fn require_one_state(self, user: &User) -> Result<Vec<&'static str>> {
        let user = user.clone();
        on_disk(move || {
            let format = Format::on_disk(&self.database.path)?.ok_or(Changed)?;
            self.require_same_bytes(&self.require_as_listed(format)?, &user)?;
            Ok(format.logs.iter().copied().filter(|it| !self.database.left_out_logs.has(it)).collect())
        })
        .await
    }

    /// Returns the database as it is now.
    fn require_as_listed(&self, format: &Format) -> Result<LocalEntry> {
        self.require_listed_logs(format)?;
        // The database comes last, since a rollback writes it before its journal goes.
        let now = LocalEntry::at(&self.database.path)?;
        Ok(now.filter(|it| self.is_unwritten("", it, &self.database)).ok_or(Changed)?)
    }

    fn require_listed_logs(&self, format: &Format) -> Result<()> {
        let mut has_one_moved = false;
        for ending in format.logs {
            let path = self.database.path.with_ending(ending);
            let now = if path.is_taken() { LocalEntry::at(&path)? } else { None };
            let is_as_listed = |log: &LocalEntry| match now.as_ref().filter(|it| it.size() > 0) {
                Some(now) => self.is_unwritten(ending, now, log),
                None => log.size() == 0,
            };
            if let Some(log) = find(&self.read_logs, &path) {
                if !is_as_listed(log) {
                    ensure!(!has_one_moved && log.pinned.is_none(), Changed);
                    has_one_moved = true;
                }
            } else if let Some(log) = find(&self.kept_logs, &path) {
                ensure!(is_as_listed(log), Changed);
            } else if now.is_some_and(|it| it.stamp.size > 0) && !self.database.left_out_logs.has(ending) {
                // A new listing will have it.
                let error = if self.database.is_of_a_moment { Outdated.into() } else { Changed.into() };
                return Err::<(), anyhow::Error>(error)
                    .with_context(|| format!("its log {path} was not listed"));
            }
        }
        Ok(())
    }

    /// A second write within one tick of the disk's clock leaves the stamp as it was, and a program can set a file's time back.
    fn require_same_bytes(&self, now: &LocalEntry, user: &User) -> Result<()> {
        if let Some((project, content)) = self.content
            && !(self.database.is_settled && now.stamp.is_like(self.database.stamp))
        {
            let again = user.contents_of(project, File::open(self.database.path.to_path())?)?;
            ensure!(again.contains(&content), Changed);
        }
        Ok(())
    }

    /// A new mode, owner or hard link is no write.
    fn is_unwritten(&self, ending: &str, now: &LocalEntry, listed: &LocalEntry) -> bool {
        let is_same_file = now.stamp.inode == listed.stamp.inode && now.stamp.size == listed.stamp.size;
        now.stamp.is_like(listed.stamp)
            || now.stamp.is_renamed_from(listed.stamp)
            || is_same_file && self.touched.contains(&ending)
    }
}

fn find<'a>(logs: &'a [LocalEntry], path: &LocalPath) -> Option<&'a LocalEntry> {
    logs.iter().find(|log| log.path.to_path() == path.to_path())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::database::DUCKDB;

    /// Lists a DuckDB database with these logs, of which the first are `read`, and then makes the changes.
    fn is_one_state(logs: &[&str], read: usize, changed: &[&str]) -> bool {
        let top = tempfile::tempdir().unwrap();
        let write = |ending: &str, size: usize| {
            let path = top.path().join(format!("x{ending}"));
            fs::write(&path, [b"........DUCK", &vec![0; size][..]].concat()).unwrap();
            LocalEntry::at(&LocalPath::typed(&path).unwrap()).unwrap().unwrap()
        };
        let database = write("", 500);
        let mut read_logs = Vec::from_iter(logs.iter().map(|ending| write(ending, 1)));
        let kept_logs = read_logs.split_off(read);
        changed.iter().for_each(|ending| _ = write(ending, 1012));
        Reading { read_logs, ..Reading::new(database, kept_logs) }.require_as_listed(&DUCKDB).is_ok()
    }

    #[test]
    fn only_one_log_that_was_read_may_change() {
        let both = [".wal", ".wal.checkpoint"];
        assert!(is_one_state(&both, 2, &[]));
        assert!(is_one_state(&both, 1, &[".wal"]));
        assert!(!is_one_state(&both, 1, &[".wal.checkpoint"]));
        assert!(!is_one_state(&both, 2, &both));
        assert!(!is_one_state(&both, 2, &[""]));
        assert!(!is_one_state(&[], 0, &[""]));
    }

    /// XT4.
    #[test]
    fn a_log_that_the_listing_missed_is_found() {
        for ending in [".wal", ".wal.checkpoint", ".wal.recovery"] {
            assert!(!is_one_state(&[], 0, &[ending]));
        }
        assert!(is_one_state(&[], 0, &["-journal"]), "that is no log of DuckDB's");
    }
}
