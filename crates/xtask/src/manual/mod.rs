//! Tests of the documents that need no cluster.

mod bugs;
mod links;

use std::fs;
use std::path::PathBuf;

use crate::command::{repository_files, root};

/// Every file of text, with its path from the repository's root.
fn texts() -> Vec<(PathBuf, String)> {
    let read = |name| Some((PathBuf::from(name), fs::read_to_string(root().join(name)).ok()?));
    repository_files().unwrap().iter().filter_map(read).collect()
}
