//! What a sync plans for a [database](crate::database). A log that the source lacks goes, even without `--delete`. And if a
//! database or one of its logs is left alone, so are the others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use keel_client::{Kind, User, printable};
use keel_proof::Condition;

use super::judge::{Action, Judge};
use super::plan::{Plan, Removal, Update, Whole};
use crate::database::{Format, INDEX_ENDING, Reading, named_as_log};
use crate::{Conflict, Entry, Listing};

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
                    if !logs.is_empty() {
                        update.database = Some(Whole::of(&update, &[]));
                    }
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
        let mut databases = Self(BTreeMap::new());
        for log in source.entries.keys().chain(&destination.excluded.names) {
            let Some((name, format)) = named_as_log(log) else { continue };
            let file = source.entries.get(name).or(destination.entries.get(name));
            let Some(file) = file.filter(|file| file.attributes().kind == Kind::File) else { continue };
            databases.add(name, file, format, log.clone());
        }
        databases
    }

    pub fn add(&mut self, name: &str, file: &Entry, format: &'static Format, log: String) {
        let new = || Database { file: file.clone(), format, parts: vec![name.to_owned()] };
        self.0.entry(name.to_owned()).or_insert_with(new).parts.push(log);
    }

    /// ⚠ Takes all of a database out of the plan, if that lacks any part of it. Otherwise its copies go together.
    pub async fn keep_whole(self, plan: &mut Plan, user: &User) {
        let mut held = BTreeSet::new();
        for (name, Database { file, format, parts }) in self.0 {
            let planned = |part: &String| {
                let at = plan.updates.binary_search_by(|update| update.name.cmp(part)).ok()?;
                Some(&plan.updates[at])
            };
            let lacking = parts.iter().find(|part| planned(part).is_none());
            let changes = parts.iter().filter_map(planned).filter(|it| it.is_change() || !it.logs.is_empty());
            let changes = Vec::from_iter(changes.map(|update| update.name.clone()));
            if changes.is_empty() {
                continue;
            }
            match (format.is_of(&file, user).await, lacking) {
                (Ok(false), _) => continue,
                (Ok(true), None) => {
                    tie(&mut plan.updates, &parts);
                    continue;
                }
                (Ok(true), Some(lacking)) => plan.errors.extend(changes.iter().map(|part| {
                    anyhow::Error::new(Conflict::PartOfDatabase(printable(lacking))).context(printable(part))
                })),
                (Err(error), _) => plan.errors.push(error.context(printable(&name))),
            }
            held.extend(changes);
        }
        plan.updates.retain(|update| !held.contains(&update.name));
    }
}

/// Has the copies among these planned parts go together. The first is the database.
fn tie(updates: &mut [Update], parts: &[String]) {
    let found = parts.iter().filter_map(|part| updates.binary_search_by(|it| it.name.cmp(part)).ok());
    let mut found = Vec::from_iter(found);
    let Some(&database) = found.first() else { return };
    let index = format!("{}{INDEX_ENDING}", updates[database].name);
    found.retain(|at| updates[*at].name != index && updates[*at].source.attributes().kind == Kind::File);
    // A download's logs need the database to be as it was listed, so even its new time or mode comes with them.
    if let (Action::SetAttributes(content), Some(Entry::Local(_))) =
        (&updates[database].action, &updates[database].old)
        && found.iter().any(|at| updates[*at].is_copy())
    {
        updates[database].action = Action::Copy(Some(*content));
    }
    let (copies, kept): (Vec<_>, Vec<_>) = found.into_iter().partition(|at| updates[*at].is_copy());
    let whole = Whole::of(&updates[database], &Vec::from_iter(kept.iter().map(|at| &updates[*at])));
    let old_logs = std::mem::take(&mut updates[database].logs);
    updates[database].database = None;
    // The old logs go in the same step as the first copy, if there is one.
    let first = copies.first().copied().unwrap_or(database);
    if !old_logs.is_empty() {
        updates[first].database = Some(whole.clone());
        updates[first].logs.extend(old_logs);
    }
    for at in copies {
        updates[at].database = Some(whole.clone());
    }
}

impl Whole {
    /// `kept` are the parts whose bytes are not copied.
    pub(super) fn of(database: &Update, kept: &[&Update]) -> Arc<Self> {
        let Update { name, source, old, .. } = database;
        let logs = kept.iter().filter(|part| part.name != *name);
        let kept_logs = logs.filter_map(|log| log.source.local()).cloned().collect();
        // One that gets new attributes is saved on a condition of its own, and perhaps first.
        let condition_of = |part: &Update| match part.old.as_ref().and_then(Entry::stored) {
            Some(old) if !part.is_change() => Condition::Version(old.number),
            _ => Condition::Always,
        };
        let kept = kept.iter().map(|part| (part.name.clone(), condition_of(part))).collect();
        Arc::new(Self { name: name.clone(), source: source.clone(), old: old.clone(), kept_logs, kept })
    }

    /// What must be true in Keel of the parts that these copies leave alone. `endings` are those of its logs.
    pub(super) fn conditions_besides(
        &self,
        copies: &[Update],
        endings: &[&str],
    ) -> impl Iterator<Item = (String, Condition)> {
        let mut conditions = BTreeMap::new();
        conditions.extend(endings.iter().map(|ending| (format!("{}{ending}", self.name), Condition::Absent)));
        conditions.extend(self.kept.iter().cloned());
        for copy in copies {
            conditions.remove(&copy.name);
            copy.logs.iter().for_each(|log| _ = conditions.remove(&log.name));
        }
        conditions.into_iter().filter(|(_, condition)| *condition != Condition::Always)
    }

    /// `None` unless the source is local.
    pub(super) fn reading(&self) -> Option<Reading> {
        Some(Reading::new(self.source.local()?.clone(), self.kept_logs.clone()))
    }
}

async fn judge_logs(
    database: &Update,
    logs: Vec<(String, Entry)>,
    judge: &Judge<'_>,
) -> Result<Vec<Removal>> {
    let is_replaced = database.is_copy();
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
