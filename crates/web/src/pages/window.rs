//! A long listing: searching it by name, counting it, and turning its pages.
//!
//! A ring lists only by prefix. So a page reads a *window* of names, and searches and counts those. Most folders fit
//! in one.

use keel::{Scan, Window};
use keel_proof::Listed;
use maud::{Markup, html};
use serde::Deserialize;
use unicode_normalization::UnicodeNormalization;

use super::parts::count;
use crate::account::Target;
use crate::failure::Result;
use crate::links::with;

const WINDOW_NAMES: usize = 10_000;
const PAGE_NAMES: usize = 250;

/// A table with more rows has the links to other pages below it too.
pub const ROWS_IN_SIGHT: usize = 15;

/// Which part of a listing is shown.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct View {
    /// The path at which the window starts.
    from: String,
    /// Only names that have this text are shown, whatever their case.
    pub name: String,
    /// How many of those come before the page.
    skip: usize,
}

fn path_of((Listed::File { path, .. } | Listed::Folder { path }): &Listed) -> &str {
    path
}

impl View {
    /// Reads the window under the target, at one moment of each ring.
    pub async fn read(&self, target: &Target, scan: Scan) -> Result<Window> {
        Ok(target.project.scan_from(target.path(), &self.from, scan).window(PAGE_NAMES, WINDOW_NAMES).await?)
    }

    /// Whether the window has the whole listing.
    pub fn has_all(&self, window: &Window) -> bool {
        self.from.is_empty() && window.next.is_none()
    }

    /// Leaves in the window only the page's items, and returns the count and the links to other pages. `address` is
    /// that of the first page, and `noun` is what it lists.
    pub fn turn(&self, target: &Target, window: &mut Window, address: &str, noun: &str) -> Markup {
        let plain = |text: &str| String::from_iter(text.to_lowercase().nfc());
        let wanted = plain(self.name.trim());
        let has_subfolders = window.items.iter().any(|item| matches!(item, Listed::Folder { .. }));
        let is_wanted =
            |path: &str| path.strip_prefix(target.path()).is_some_and(|name| plain(name).contains(&wanted));
        window.items.retain(|item| is_wanted(path_of(item)));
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
                    @if !wanted.is_empty() { " found" }
                    @if !self.has_all(window) { " in this part of a very long folder" }
                    @if !wanted.is_empty() && has_subfolders { ". What is inside subfolders was not searched." }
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
