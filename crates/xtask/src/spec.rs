//! Checks that the specification holds, and still describes the code.

use std::fs;
use std::process::Command;

use anyhow::Result;

use super::command::{all_of, root, run};

/// The checkers of certificates, which the Rust tests run.
const NOT_MODELS: [&str; 3] = ["primitives.py", "verify_certificate.py", "verify_citation.py"];

/// Runs every other Python file in spec/, so that a new model needs no mention here.
pub fn check_models() -> Result<()> {
    let mut results = Vec::new();
    for entry in fs::read_dir(root().join("spec"))? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if name.ends_with(".py") && !NOT_MODELS.contains(&&*name) {
            eprintln!("$ python3 spec/{name}");
            results.push(run(Command::new("python3").arg("-B").arg(format!("spec/{name}"))));
        }
    }
    all_of(results)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::fs;
    use std::path::Path;

    const PROTOCOL: &str = include_str!("../../../docs/protocol.md");

    fn is_rule(word: &str) -> bool {
        matches!(word.as_bytes(), [b'A'..=b'Z', b'1'..=b'9', digits @ ..] if digits.iter().all(u8::is_ascii_digit))
    }

    #[test]
    fn a_rules_number_may_have_several_digits() {
        assert!(["P1", "W10", "W17"].into_iter().all(is_rule));
        assert!(!["W", "W0", "K60f", "to"].into_iter().any(is_rule));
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

    /// The lines under this path that index something by a reference, as in `rings[&ring]`.
    fn lookups_by_key(path: &Path) -> Vec<String> {
        if path.is_dir() {
            let entries = fs::read_dir(path).unwrap();
            return entries.flat_map(|entry| lookups_by_key(&entry.unwrap().path())).collect();
        }
        let text = fs::read_to_string(path).unwrap();
        let found = text.lines().filter(|line| has_lookup_by_key(line));
        found.map(|line| format!("{}: {}", path.display(), line.trim())).collect()
    }

    fn has_lookup_by_key(line: &str) -> bool {
        let ends_a_value = |last: char| last.is_alphanumeric() || "_)]?".contains(last);
        line.split("[&").take(line.matches("[&").count()).any(|before| before.ends_with(ends_a_value))
    }

    /// Clippy's lint passes a map that is behind a reference.
    #[test]
    fn execution_indexes_no_map() {
        assert!(has_lookup_by_key("committees[&ring]") && !has_lookup_by_key("for it in [&a, &b] {"));
        assert_eq!(lookups_by_key(&crate::command::root().join("crates/execution/src")), [""; 0]);
    }

    #[test]
    fn every_file_that_the_guides_name_exists() {
        for guide in ["protocol", "inside/tour", "inside/server", "inside/leaders", "inside/testing"] {
            let text = fs::read_to_string(crate::command::root().join(format!("docs/{guide}.md"))).unwrap();
            for file in text.split('`').filter(|text| text.ends_with(".rs") && !text.contains([' ', '{'])) {
                assert!(crate::command::root().join("crates").join(file).exists(), "{guide} names {file}");
            }
        }
    }
}
