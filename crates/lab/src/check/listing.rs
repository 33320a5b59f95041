//! Turns listings into observations. A page says something about every file in its span of paths: a file on the
//! page has that version, and a file that is left out is absent.

use rayon::prelude::*;

use super::file::{Contents, File, Observation};
use super::tolerance::Tolerance;
use super::{Promise, Violation};
use crate::formats::history::{History, Op, Operation, Outcome};

/// What a listing needs to know of a file.
struct Entry<'a> {
    path: &'a str,
    /// The start of the first operation on the file. Nothing was seen of the file before this.
    first_start_us: i64,
    /// When each delete began, and the version that it made or may have made.
    deletes: Vec<(i64, u64)>,
}

/// Adds to each of a project's files what the listings observed of it. Returns the violations that are pages with
/// files that should not be on them.
pub(super) fn add_observations<'a>(
    history: &'a History,
    lists: &[&'a Operation],
    files: &mut [File<'a, '_>],
    tolerance: Tolerance,
) -> Vec<Violation<'a>> {
    files.par_sort_by_key(|file| history.name(file.operations[0].path));
    let entries: Vec<Entry> = files.par_iter().map(|file| Entry::of(history, file)).collect();
    let mut violations = Vec::new();
    for list in lists.iter().filter(|list| list.outcome == Outcome::Ok) {
        let Some(page) = &list.details().listed else { continue };
        let mut page = page.iter().map(|(path, version)| (history.name(*path), *version)).peekable();
        let first = entries.partition_point(|entry| entry.path < history.name(list.path));
        for (entry, file) in entries[first..].iter().zip(&mut files[first..]) {
            if let Some((_, version)) = page.next_if(|(path, _)| *path == entry.path) {
                file.observations.push(Observation {
                    by: list,
                    version,
                    contents: Contents::SomeContent,
                    ceiling: version,
                });
            } else if page.peek().map_or(list.details().last_page, |(path, _)| *path > entry.path) {
                file.observations.extend(entry.left_out_by(list, tolerance));
            } else {
                break;
            }
        }
        if let Some((path, _)) = page.next() {
            let what = format!("a listing shows {path}, which nobody saved or is out of place");
            violations.push(Promise::NothingForged.broken(what, [*list]));
        }
    }
    violations
}

impl<'a> Entry<'a> {
    fn of(history: &'a History, file: &File) -> Self {
        let deletes =
            file.updates().filter(|update| update.op == Op::Delete).filter_map(|delete| {
                match delete.outcome {
                    Outcome::Ok => Some((delete.start_us, delete.version?)),
                    Outcome::Unknown if delete.is_in_doubt() => Some((delete.start_us, u64::MAX)),
                    _ => None,
                }
            });
        let first = file.operations[0];
        Self { path: history.name(first.path), first_start_us: first.start_us, deletes: deletes.collect() }
    }

    /// The observation made by a page that leaves the file out. The page came from a state in which the file's
    /// latest version was a delete, or in which it had none.
    fn left_out_by<'b>(&self, list: &'b Operation, tolerance: Tolerance) -> Option<Observation<'b>> {
        let in_time = self
            .deletes
            .iter()
            .filter(|(start_us, _)| *start_us <= list.end_us.saturating_add(tolerance.slack_us));
        let ceiling = in_time.map(|(_, version)| *version).max().unwrap_or_default();
        (self.first_start_us < list.start_us).then_some(Observation {
            by: list,
            version: 0,
            contents: Contents::Anything,
            ceiling,
        })
    }
}
