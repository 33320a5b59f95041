//! Checks that the specification holds, and still describes the code.

use std::process::Command;

use anyhow::{Context, Result};

use super::command::run;

pub fn check_model() -> Result<()> {
    run(Command::new("python3").arg("spec/model.py")).context("the model of the protocol failed")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::fs;
    use std::path::Path;

    const PROTOCOL: &str = include_str!("../../../docs/protocol.md");

    fn is_rule(word: &str) -> bool {
        matches!(word.as_bytes(), [b'A'..=b'Z', b'1'..=b'9'])
    }

    /// Collects the rules that comments cite, as in "Rule P1", "rules C1 and C2", or a list item "- R1. ".
    fn collect_citations(path: &Path, cited: &mut BTreeSet<String>) {
        for entry in fs::read_dir(path).into_iter().flatten() {
            collect_citations(&entry.unwrap().path(), cited);
        }
        if path.extension().is_none_or(|extension| extension != "rs") || path.ends_with(file!()) {
            return;
        }
        for line in fs::read_to_string(path).unwrap().lines() {
            let Some((_, comment)) = line.split_once("//") else { continue };
            let words =
                Vec::from_iter(comment.split([' ', ',', '.', ':', '(', ')']).filter(|word| !word.is_empty()));
            for (at, word) in words.iter().enumerate() {
                let is_item = at == 1
                    && *word == "-"
                    && words.get(2).is_some_and(|word| comment.contains(&format!("- {word}. ")));
                if is_item || ["rule", "rules"].contains(&&*word.to_lowercase()) {
                    let list = words[at + 1..]
                        .iter()
                        .take_while(|word| is_rule(word) || ["and", "to"].contains(word));
                    cited.extend(list.filter(|word| is_rule(word)).map(|word| word.to_string()));
                }
            }
        }
    }

    #[test]
    fn the_code_cites_every_rule_of_the_protocol_and_none_that_is_gone() {
        let headings = PROTOCOL.lines().filter_map(|line| line.strip_prefix("**")?.split('.').next());
        let rules = BTreeSet::from_iter(headings.filter(|word| is_rule(word)).map(String::from));
        let mut cited = BTreeSet::new();
        collect_citations(&crate::command::root().join("crates"), &mut cited);
        // Other documents number their rules under other letters.
        cited.retain(|citation| rules.iter().any(|rule| rule[..1] == citation[..1]));
        assert_eq!(Vec::from_iter(rules.symmetric_difference(&cited)), Vec::<&String>::new());
    }

    #[test]
    fn every_file_that_the_guides_name_exists() {
        for guide in ["docs/protocol.md", "docs/architecture.md", "CONTRIBUTING.md"] {
            let text = fs::read_to_string(crate::command::root().join(guide)).unwrap();
            for file in text.split('`').filter(|text| text.ends_with(".rs") && !text.contains([' ', '{'])) {
                assert!(crate::command::root().join("crates").join(file).exists(), "{guide} names {file}");
            }
        }
    }
}
