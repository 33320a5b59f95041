//! Reads from the histories which versions were saved, and repairs a history whose writer died.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::recorder::BEGUN;
use crate::formats::history::{History, Operation, Outcome, Record};
use crate::plan::{FileId, Plan};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Saved {
    pub file: FileId,
    pub version: u64,
    pub size: u64,
}

pub fn read(plan: &Plan, folders: &[PathBuf]) -> Result<Vec<Saved>> {
    let history = History::load(folders)?;
    let projects: HashMap<&str, u32> =
        plan.population.projects.iter().map(|p| p.name.as_str()).zip(0..).collect();
    let version = |update: &Operation| {
        let file = FileId::named(*projects.get(history.name(update.project))?, history.name(update.path))?;
        Some(Saved { file, version: update.version?, size: update.size.unwrap_or(0) })
    };
    let saved =
        |update| version(update).with_context(|| format!("not of this run: {}", history.describe(update)));
    history
        .operations()
        .filter(|line| line.op.is_update() && line.outcome == Outcome::Ok)
        .map(saved)
        .collect()
}

/// Cuts off torn last lines, and adds as `unknown` the updates that had begun and never ended.
pub fn mend(folder: &Path) -> Result<()> {
    for entry in folder.read_dir()? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "jsonl") {
            mend_history(&path).with_context(|| format!("cannot mend {}", path.display()))?;
        }
    }
    Ok(())
}

fn mend_history(path: &Path) -> Result<()> {
    let begun = path.with_extension(BEGUN);
    let (mut ended, mut last_us) = (HashSet::new(), i64::MIN);
    let whole = read_lines(path, |record| {
        last_us = last_us.max(record.end_us);
        ended.extend(record.request.map(|request| request.to_string()));
        Ok(())
    })?;
    let history = File::options().append(true).open(path)?;
    history.set_len(whole)?;
    if begun.exists() {
        let mut out = BufWriter::new(history);
        read_lines(&begun, |record| {
            if record.request.as_ref().is_some_and(|request| !ended.contains(&request.to_string())) {
                Record { end_us: last_us.max(record.start_us), ..record }.write_line(&mut out)?;
            }
            Ok(())
        })?;
        out.into_inner()?.sync_all()?;
        fs::remove_file(begun)?;
    }
    Ok(())
}

/// Passes each whole line to `take`, and returns their total length. Only the last line may be torn.
fn read_lines(path: &Path, mut take: impl FnMut(Record) -> Result<()>) -> Result<u64> {
    let (mut reader, mut line, mut length) = (BufReader::new(File::open(path)?), Vec::new(), 0);
    while reader.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
        take(serde_json::from_slice(&line)?)?;
        length += line.len() as u64;
        line.clear();
    }
    Ok(length)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::formats::history::Op;

    fn line(request: &str, outcome: Outcome) -> String {
        let record = Record { op: Op::Save, request: Some(request.into()), outcome, ..Record::default() };
        serde_json::to_string(&record).unwrap() + "\n"
    }

    #[test]
    fn an_update_that_was_open_when_the_lab_died_is_unknown() {
        let folder = tempfile::tempdir().unwrap();
        let history = folder.path().join("history-run-0.jsonl");
        let [a, b] = ["a", "b"].map(|request| line(request, Outcome::Unknown));
        fs::write(history.with_extension(BEGUN), format!("{a}{b}{{\"pha")).unwrap();
        fs::write(&history, line("a", Outcome::Ok) + &line("b", Outcome::Ok)[..30]).unwrap();
        for _ in 0..2 {
            mend(folder.path()).unwrap();
            assert_eq!(fs::read_to_string(&history).unwrap(), line("a", Outcome::Ok) + &b);
        }
    }
}
