//! A long listing: searching it by name, counting it, and turning its pages.
//!
//! A ring lists only by prefix. So a page reads *windows* of names, and keeps those that it wants. Most folders fit in one.

use keel::{Scan, Window};
use keel_proof::Listed;
use maud::{Markup, html};
use serde::Deserialize;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use super::parts::count;
use crate::account::Target;
use crate::bounds::LongJob;
use crate::failure::Result;
use crate::links::with;

/// A listing of more names is a long job.
const SHORT_NAMES: usize = 500;
const WINDOW_NAMES: usize = 10_000;
const PAGE_NAMES: usize = 250;

/// The most windows that one page looks through.
const MOST_WINDOWS: usize = 20;

/// A table with more rows has the links to other pages below it too.
pub const ROWS_IN_SIGHT: usize = 15;

/// Which part of a listing is shown.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct View {
    /// The path at which the first window starts.
    from: String,
    /// Only paths that have each of these words are shown, whatever their case and accents.
    pub name: String,
    /// How many of those come before the page.
    skip: usize,
}

pub fn path_of((Listed::File { path, .. } | Listed::Folder { path }): &Listed) -> &str {
    path
}

fn plain(text: &str) -> String {
    match text.is_ascii() {
        true => text.to_ascii_lowercase(),
        false => {
            text.nfkd().filter(|letter| !is_combining_mark(*letter)).flat_map(char::to_lowercase).collect()
        }
    }
}

impl View {
    pub fn is_a_search(&self) -> bool {
        !self.name.trim().is_empty()
    }

    /// Reads the names under the target that the search finds. `sift` may drop more, each time that some have come.
    /// Each window shows one moment of each ring. Hold the turn until the window has been cut down to a page.
    pub async fn read(
        &self,
        target: &Target,
        scan: Scan,
        sift: fn(&mut Vec<Listed>),
    ) -> Result<(Window, LongJob)> {
        let words = Vec::from_iter(self.name.split_whitespace().map(plain));
        let is_found = |item: &Listed| {
            let name = plain(&path_of(item)[target.path().len()..]);
            words.iter().all(|word| name.contains(word))
        };
        let mut all =
            target.project.scan_from(target.path(), &self.from, scan).window(PAGE_NAMES, SHORT_NAMES).await?;
        let mut turn = LongJob::default();
        // That read has raised the user's floor, so the next ones need no round trip between sites.
        let project = target.project.nearby();
        if all.next.is_some() {
            all.items = Vec::new();
            turn = target.account.turns.long_job().await;
            all = project.scan_from(target.path(), &self.from, scan).window(PAGE_NAMES, WINDOW_NAMES).await?;
        }
        all.items.retain(is_found);
        sift(&mut all.items);
        for _ in 1..MOST_WINDOWS {
            // A window of a plain listing is all wanted, even one that was cut short.
            let is_full = all.items.len() >= WINDOW_NAMES / 2 || scan == Scan::Level;
            let Some(from) = all.next.as_ref().filter(|_| !is_full) else { break };
            let mut more =
                project.scan_from(target.path(), from, scan).window(PAGE_NAMES, WINDOW_NAMES).await?;
            more.items.retain(is_found);
            all.items.append(&mut more.items);
            all.next = more.next;
            sift(&mut all.items);
        }
        Ok((all, turn))
    }

    /// Whether the window has the whole listing.
    pub fn has_all(&self, window: &Window) -> bool {
        self.from.is_empty() && window.next.is_none()
    }

    /// Leaves in the window only the page's items, and returns the count and the links to other pages. `address` is
    /// that of the first page, and `noun` is what it lists.
    pub fn turn(&self, window: &mut Window, address: &str, noun: &str) -> Markup {
        let total = window.items.len();
        let skip = self.skip.min(total.saturating_sub(1) / PAGE_NAMES * PAGE_NAMES);
        window.items = window.items.drain(skip..).take(PAGE_NAMES).collect();
        let end = skip + window.items.len();

        let link = |from: &str, skip: usize| {
            with(&with(&with(address, "name", &self.name), "from", from), "skip", skip)
        };
        let next = if end < total {
            Some(link(&self.from, end))
        } else {
            window.next.as_ref().map(|from| link(from, 0))
        };
        html! {
            p.pager {
                span.faint {
                    @if total > PAGE_NAMES { (skip + 1) " to " (end) " of " }
                    (count(total as u64, noun))
                    @if self.is_a_search() { " found" }
                    @if !self.has_all(window) { " in this part of a very long folder" }
                }
                @if skip > PAGE_NAMES || !self.from.is_empty() {
                    a.button href=(link("", 0)) { "First page" }
                }
                @if skip > 0 {
                    a.button rel="prev" href=(link(&self.from, skip.saturating_sub(PAGE_NAMES))) { "Previous page" }
                }
                @if let Some(next) = next {
                    a.button rel="next" href=(next) { "Next page" }
                }
            }
        }
    }

    pub fn search_form(&self, target: &Target) -> Markup {
        html! {
            form.inline role="search" {
                input type="hidden" name="hex" value=(hex::encode(target.path()));
                input type="search" name="name" value=(self.name) placeholder="Find by name" aria-label="Find by name";
            }
        }
    }
}
