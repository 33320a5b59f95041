//! Writes the lists of `journal/bugs/README.md`, from the files' titles and the known issues.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::fs;

use anyhow::{Context, Result};

use super::command::root;

const INDEX: &str = "journal/bugs/README.md";

/// All from here on is generated.
const OPEN: &str = "## Open\n";

pub fn write() -> Result<()> {
    Ok(fs::write(root().join(INDEX), text()?)?)
}

/// The ids in the last column of the tables of known issues.
pub fn open_ids() -> Result<BTreeSet<String>> {
    let page = fs::read_to_string(root().join("docs/reference/known-issues.md"))?;
    let cells = page.lines().filter_map(|row| row.strip_suffix(" |")?.rsplit("| ").next());
    let is_id = |word: &&str| word.contains(|letter: char| letter.is_ascii_digit());
    Ok(cells.flat_map(|cell| cell.split(", ")).filter(is_id).map(String::from).collect())
}

fn text() -> Result<String> {
    let open_ids = open_ids()?;
    let mut open = String::new();
    let mut others = String::new();
    for id in ids()? {
        let page = fs::read_to_string(root().join(format!("journal/bugs/{id}.md")))?;
        let title = page.lines().next().and_then(|line| line.split_once(": "));
        let (_, title) =
            title.with_context(|| format!("begin journal/bugs/{id}.md with `# {id}: what went wrong`"))?;
        writeln!(if open_ids.contains(&id) { &mut open } else { &mut others }, "- [{id}]({id}.md): {title}")?;
    }
    let index = fs::read_to_string(root().join(INDEX))?;
    let (preface, _) = index.split_once(OPEN).context("the index has no list of open bugs")?;
    Ok(format!("{preface}{OPEN}\n{open}\n## Fixed, no bug, or a limit\n\n{others}"))
}

/// Those of the journal's files, by their letters and then by their numbers.
fn ids() -> Result<Vec<String>> {
    let mut ids = Vec::new();
    for file in fs::read_dir(root().join("journal/bugs"))? {
        let name = file?.file_name().to_string_lossy().into_owned();
        if let Some(id) = name.strip_suffix(".md").filter(|id| id.contains(|it: char| it.is_ascii_digit())) {
            ids.push(id.to_owned());
        }
    }
    ids.sort_by_cached_key(|id| {
        let letters = String::from_iter(id.chars().take_while(char::is_ascii_alphabetic));
        let digits = String::from_iter(id[letters.len()..].chars().take_while(char::is_ascii_digit));
        (letters, digits.len(), id.clone())
    });
    Ok(ids)
}
