//! A database's log is a part of the database. Its program replays whatever log it finds beside the file, so an old log
//! undoes a newer database. A log that the source lacks therefore goes, even without `--delete`. And if a database or
//! one of its logs is left alone, so are the others.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;

use anyhow::Result;
use keel_client::{Kind, User, printable};

use super::judge::{Action, Judge};
use super::plan::{Plan, Removal, Update};
use crate::{Conflict, Entry, Listing};

/// A kind of database. Its file has `mark` at `offset`, and a log's name is the file's with one of the `endings`.
struct Format {
    offset: usize,
    mark: &'static [u8],
    endings: &'static [&'static str],
}

const SQLITE: Format =
    Format { offset: 0, mark: b"SQLite format 3\0", endings: &["-wal", "-shm", "-journal"] };
const DUCKDB: Format = Format { offset: 8, mark: b"DUCK", endings: &[".wal"] };
const FORMATS: [Format; 2] = [SQLITE, DUCKDB];

/// Each mark ends within this many bytes.
const HEADER_BYTES: u64 = 16;

/// The logs that only the destination has, by their database's name.
#[derive(Default)]
pub struct OldLogs(BTreeMap<String, Vec<(String, Entry)>>);

/// The files that seem by the names to have logs, at the source or among the destination's excluded files.
pub struct Databases(BTreeMap<String, Database>);

struct Database {
    file: Entry,
    format: &'static Format,
    /// Its own name, and those of its logs.
    parts: Vec<String>,
}

/// The names that must be judged together with this one, if it is a database or a log.
pub fn companions(name: &str) -> impl Iterator<Item = String> {
    let endings = FORMATS.iter().flat_map(|format| format.endings);
    endings.map(move |ending| match name.strip_suffix(ending) {
        Some(database) => database.to_owned(),
        None => format!("{name}{ending}"),
    })
}

impl OldLogs {
    /// Takes the logs out of `strays`. A database that cannot be read is taken out of `source`, with an error.
    pub async fn take(
        strays: &mut Vec<(String, Entry)>,
        source: &mut Listing,
        user: &User,
        errors: &mut Vec<anyhow::Error>,
    ) -> Self {
        let mut logs = Self::default();
        for (name, entry) in std::mem::take(strays) {
            let Some((database, format)) = possible_database(&name, source) else {
                strays.push((name, entry));
                continue;
            };
            let database = database.to_owned();
            match format.is_of(&source.entries[&database], user).await {
                Ok(true) => logs.0.entry(database).or_default().push((name, entry)),
                Ok(false) => strays.push((name, entry)),
                Err(error) => {
                    source.entries.remove(&database);
                    errors.push(error.context(printable(&database)));
                }
            }
        }
        logs
    }

    /// Has each log go with its database. ⚠ A database whose log must stay is not replaced.
    pub async fn add_to(mut self, plan: &mut Plan, judge: &Judge<'_>) {
        if self.0.is_empty() {
            return;
        }
        for mut update in std::mem::take(&mut plan.updates) {
            let logs = self.0.remove(&update.name).unwrap_or_default();
            match judge_logs(&update, logs, judge).await {
                Ok(logs) => {
                    update.logs = logs;
                    plan.updates.push(update);
                }
                Err(error) => plan.errors.push(error.context(printable(&update.name))),
            }
        }
    }
}

impl Databases {
    pub fn of(source: &Listing, destination: &Listing) -> Self {
        let mut databases = BTreeMap::new();
        for log in source.entries.keys().chain(&destination.excluded.names) {
            let Some((name, format)) = named_as_log(log) else { continue };
            let file = source.entries.get(name).or(destination.entries.get(name));
            let Some(file) = file.filter(|file| file.attributes().kind == Kind::File) else { continue };
            let new = || Database { file: file.clone(), format, parts: vec![name.to_owned()] };
            databases.entry(name.to_owned()).or_insert_with(new).parts.push(log.clone());
        }
        Self(databases)
    }

    /// ⚠ Takes all of a database out of the plan, if that lacks any part of it.
    pub async fn keep_whole(self, plan: &mut Plan, user: &User) {
        let mut held = BTreeSet::new();
        for (name, Database { file, format, parts }) in self.0 {
            let planned = |part: &String| {
                let at = plan.updates.binary_search_by(|update| update.name.cmp(part)).ok()?;
                Some(&plan.updates[at])
            };
            let Some(lacking) = parts.iter().find(|part| planned(part).is_none()) else { continue };
            let changes = parts.iter().filter_map(planned).filter(|it| it.is_change() || !it.logs.is_empty());
            let changes = Vec::from_iter(changes.map(|update| update.name.clone()));
            if changes.is_empty() {
                continue;
            }
            match format.is_of(&file, user).await {
                Ok(false) => continue,
                Ok(true) => plan.errors.extend(changes.iter().map(|part| {
                    anyhow::Error::new(Conflict::PartOfDatabase(printable(lacking))).context(printable(part))
                })),
                Err(error) => plan.errors.push(error.context(printable(&name))),
            }
            held.extend(changes);
        }
        plan.updates.retain(|update| !held.contains(&update.name));
    }
}

async fn judge_logs(
    database: &Update,
    logs: Vec<(String, Entry)>,
    judge: &Judge<'_>,
) -> Result<Vec<Removal>> {
    let is_replaced = matches!(database.action, Action::Copy(_));
    let mut removals = Vec::new();
    for (name, entry) in logs {
        // A program at the destination may have the database open.
        if !is_replaced && !judge.options.delete && judge.record.get(&name).is_none() {
            continue;
        }
        let left = judge.check_delete(&name, &entry).await;
        let left = left.map_err(|error| explain(error, &name))?;
        removals.push(Removal { name, entry, left });
    }
    Ok(removals)
}

fn explain(error: anyhow::Error, log: &str) -> anyhow::Error {
    if error.is::<Conflict>() {
        error.context(format!("only the destination has this database's log, {}", printable(log)))
    } else {
        error
    }
}

/// The source's file that `stray` is named like a log of.
fn possible_database<'a>(stray: &'a str, source: &Listing) -> Option<(&'a str, &'static Format)> {
    let (database, format) = named_as_log(stray)?;
    let is_file = source.entries.get(database)?.attributes().kind == Kind::File;
    let is_absent = !source.has_name(stray) && !source.unstorable.iter().any(|entry| entry.name == stray);
    (is_file && is_absent).then_some((database, format))
}

/// The name and format of the database whose log would have this name.
fn named_as_log(name: &str) -> Option<(&str, &'static Format)> {
    FORMATS.iter().find_map(|format| {
        let database = format.endings.iter().find_map(|ending| name.strip_suffix(ending))?;
        Some((database, format))
    })
}

impl Format {
    async fn is_of(&self, file: &Entry, user: &User) -> Result<bool> {
        if file.size() < HEADER_BYTES {
            return Ok(false);
        }
        let mut header = Vec::new();
        match file {
            Entry::Keel(file) => header.extend(user.fetch(&file.key, file.content, 0..HEADER_BYTES).await?),
            Entry::Local(file) => {
                _ = file.path.open_to_read()?.take(HEADER_BYTES).read_to_end(&mut header)?
            }
            Entry::Implied => {}
        }
        Ok(header.get(self.offset..).is_some_and(|rest| rest.starts_with(self.mark)))
    }
}
