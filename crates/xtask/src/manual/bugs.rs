//! The ids of bugs: none can be taken for a rule's, and each expected failure is among the known issues.

use std::collections::BTreeSet;

use super::texts;
use crate::bug_index::open_ids;

const RULES: [&str; 2] =
    [include_str!("../../../../docs/protocol.md"), include_str!("../../../../docs/inside/leaders.md")];

/// The id that this text begins with, such as `W17` or `KC2c`.
fn leading_id(text: &str) -> Option<String> {
    let word = text.split(|letter: char| !letter.is_ascii_alphanumeric()).next()?;
    let rest = word.trim_start_matches(|letter: char| letter.is_ascii_uppercase());
    (rest != word && rest.starts_with(|letter: char| letter.is_ascii_digit())).then(|| word.to_owned())
}

/// The ids in the comments of expected failures, and in the names of the files in these folders.
fn marked(folders: &[&str]) -> BTreeSet<String> {
    let mut ids = BTreeSet::new();
    for (path, text) in texts() {
        ids.extend(text.lines().filter_map(|line| leading_id(line.trim().strip_prefix("// Known issue ")?)));
        if folders.iter().any(|folder| path.starts_with(folder)) {
            ids.extend(leading_id(&path.file_name().unwrap().to_string_lossy()));
        }
    }
    ids
}

#[test]
fn no_bug_has_the_letter_of_a_rule() {
    let bold = RULES.iter().flat_map(|page| page.split("**").skip(1).step_by(2));
    let letters_of = |id: &str| String::from_iter(id.chars().take_while(char::is_ascii_uppercase));
    let letters = BTreeSet::from_iter(bold.filter_map(leading_id).map(|id| letters_of(&id)));
    assert!(letters.contains("R") && letters.contains("L"));
    let bugs = &open_ids().unwrap() | &marked(&["audit/bugs", "journal/bugs"]);
    let shared = Vec::from_iter(bugs.iter().filter(|id| letters.contains(&letters_of(id))));
    assert!(shared.is_empty(), "these bugs could be taken for rules, so begin their ids with K: {shared:?}");
}

#[test]
fn every_expected_failure_is_a_known_issue() {
    let unlisted = &marked(&["audit/bugs"]) - &open_ids().unwrap();
    assert!(unlisted.is_empty(), "docs/reference/known-issues.md has no row that ends in {unlisted:?}");
}
