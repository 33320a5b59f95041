//! The pages that a link's holder sees. They name no person, and no folder above the link's.

use keel::raw::is_plain_path;
use keel::{Version, Window};
use keel_admin::words::size;
use keel_proof::Listed;
use keel_proof::grant::Grant;
use maud::{Markup, html};

use super::folder::{adding_buttons, upload_panel};
use super::parts::{Icon, icon, name, name_of, time};
use super::window::path_of;
use crate::document::document;
use crate::links::{escape_name, escape_path};

pub struct LinkPage<'a> {
    /// The link's path, which ends in a slash.
    pub address: String,
    pub project: &'a str,
    pub grant: &'a Grant,
    /// The subfolder that is shown.
    pub rest: &'a str,
}

impl LinkPage<'_> {
    fn title(&self) -> &str {
        if self.grant.folder.is_empty() { self.project } else { name_of(&self.grant.folder) }
    }

    fn to(&self, rest: &str) -> String {
        // A browser would resolve any other path.
        match is_plain_path(rest) {
            true => format!("{}{}", self.address, escape_path(rest)),
            false => format!("{}?name={}", self.address, escape_name(rest)),
        }
    }

    fn asking(&self, query: &str) -> String {
        format!("{}?name={}&{query}", self.address, escape_name(self.rest))
    }

    fn frame(&self, main: Markup) -> Markup {
        let main = html! {
            div.heading {
                h1.path {
                    a href=(self.address) { (name(self.title())) }
                    @for (slash, _) in self.rest.match_indices('/') {
                        span.slash { "/" }
                        a href=(self.to(&self.rest[..=slash])) { (name(name_of(&self.rest[..=slash]))) }
                    }
                }
            }
            (main)
            @if let Some(until) = self.grant.until { p.faint { "This link works until " (time(until)) "." } }
        };
        document(self.title(), html! {}, main)
    }

    pub fn file(&self, version: &Version) -> Markup {
        self.frame(html! {
            div.tools {
                a #download.button.primary href=(self.to(self.title())) { (icon(Icon::Download)) "Download " (size(version.size())) }
                span.faint { "Saved on " (time(version.time)) }
            }
        })
    }

    pub fn folder(&self, window: &Window) -> Markup {
        let length = self.grant.folder.len() + self.rest.len();
        let items = Vec::from_iter(window.items.iter().filter(|item| path_of(item).len() > length));
        self.frame(html! {
            div.tools { a.button href=(self.asking("zip")) { (icon(Icon::Download)) "Download as zip" } }
            @if items.is_empty() {
                p.card.empty { "This folder is empty." }
            } @else {
                table.card.list {
                    thead { tr { th { "Name" } th.number { "Size" } th.wide { "Saved" } } }
                    tbody { @for item in items { (self.row(item)) } }
                }
            }
            @if let Some(next) = window.next.as_ref().and_then(|next| next.get(length..)) {
                p.pager { a.button rel="next" href=(self.asking(&format!("from={}", escape_name(next)))) { "Next page" } }
            }
        })
    }

    fn row(&self, item: &Listed) -> Markup {
        let path = path_of(item);
        let address = self.to(&path[self.grant.folder.len()..]);
        html! {
            tr {
                @if let Listed::File { version, .. } = item {
                    td { a.entry href=(address) { (icon(Icon::File)) (name(name_of(path))) } }
                    td.number { (size(version.size())) }
                    td.wide { (time(version.time)) }
                } @else {
                    td colspan="2" { a.entry.folder href=(address) { (icon(Icon::Folder)) (name(name_of(path))) } }
                    td.wide {}
                }
            }
        }
    }

    pub fn drop_box(&self, bytes_left: u64) -> Markup {
        self.frame(html! {
            div.tools { (adding_buttons()) }
            (upload_panel(&format!("{}?name=", self.address), &self.address, None))
            p #room.card.empty data-live {
                "Drop files anywhere on this page. There is room for " (size(bytes_left)) ". "
                "You cannot see what is here, or change a file once you have sent it."
            }
        })
    }
}
