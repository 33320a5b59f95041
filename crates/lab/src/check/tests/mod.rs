//! The checker must catch every wrong history, and must accept every correct one.

mod doctored;
mod model;

use std::collections::BTreeSet;

use super::tolerance::Tolerance;
use super::{Promise, judge};
use crate::formats::history::History;

fn broken(lines: &str, tolerance: Tolerance) -> BTreeSet<Promise> {
    let history = History::parse("history.jsonl", lines.as_bytes()).unwrap();
    judge(&history, tolerance).violations.iter().map(|violation| violation.promise).collect()
}
