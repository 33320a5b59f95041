//! Every link between pages, and every page that the code names, leads somewhere.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

use super::texts;
use crate::command::root;

fn parse(page: &str) -> Parser<'_> {
    Parser::new_ext(page, Options::ENABLE_TABLES)
}

/// The anchors that a forge gives a page's headings.
fn anchors(page: &str) -> BTreeSet<String> {
    let (mut anchors, mut heading) = (BTreeSet::new(), String::new());
    for event in parse(page) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading += &text,
            Event::End(TagEnd::Heading(_)) => {
                let mut anchor = heading.to_lowercase().replace(' ', "-");
                anchor.retain(|letter| letter.is_alphanumeric() || "-_".contains(letter));
                anchors.insert(anchor);
            }
            _ => {}
        }
    }
    anchors
}

fn resolves(page: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { page.to_owned() } else { page.with_file_name(file) };
    match anchor {
        "" => target.exists(),
        _ => fs::read_to_string(target).is_ok_and(|text| anchors(&text).contains(anchor)),
    }
}

#[test]
fn a_link_needs_its_file_and_its_heading() {
    let page = root().join("docs/protocol.md");
    assert!(
        ["#glossary", "../spec/", "protocol.md#a-members-state"].iter().all(|link| resolves(&page, link))
    );
    assert!(!["#Glossary", "spec/", "../README.md#glossary"].iter().any(|link| resolves(&page, link)));
}

#[test]
fn every_relative_link_resolves() {
    let mut broken = String::new();
    for (page, text) in texts().iter().filter(|(path, _)| path.extension().is_some_and(|end| end == "md")) {
        for event in parse(text) {
            if let Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) = event
                && !dest_url.contains(':')
                && !resolves(&root().join(page), &dest_url)
            {
                broken += &format!("{}: {dest_url}\n", page.display());
            }
        }
    }
    assert!(broken.is_empty(), "these links lead nowhere:\n{broken}");
}

/// Comments and messages name a page by its path from the root. The journal may name pages that are gone.
#[test]
fn every_page_that_is_named_exists() {
    let mut missing = String::new();
    for (file, text) in texts().iter().filter(|(path, _)| !path.starts_with("journal")) {
        for (at, _) in text.match_indices("docs/") {
            let mut words =
                text[at..].split(|letter: char| !letter.is_alphanumeric() && !"/-.#".contains(letter));
            let name = words.next().unwrap().trim_end_matches('.');
            if name.contains(".md") && !resolves(&root().join("README.md"), name) {
                missing += &format!("{}: {name}\n", file.display());
            }
        }
    }
    assert!(missing.is_empty(), "these pages do not exist:\n{missing}");
}

#[test]
fn the_index_lists_every_page() {
    let index = include_str!("../../../../docs/README.md");
    for (path, _) in texts() {
        let Some(page) = path.to_str().and_then(|path| path.strip_prefix("docs/")) else { continue };
        let is_listed = index.contains(&format!("]({page})"));
        assert!(is_listed || !page.ends_with(".md") || page == "README.md", "docs/README.md lacks {page}");
    }
}
