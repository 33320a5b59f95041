//! What `cp`, `sync` and `verify` share: the options that pick among a folder's files, and the words for what
//! [`keel_sync`] finds and does.

use std::cell::RefCell;
use std::collections::HashSet;
use std::io::{self, Write};
use std::path::Path;

use anyhow::Result;
use keel::Saved;
pub use keel::{Attributes, Kind};
use keel_sync::{Done, Excludes, Exclusions, InSteps, LocalChange, LocalPath, OutwardLink};
use serde_json::{Value, json};

use super::exit::{note, usage};
use super::show::{self, Line, printable};
use super::user_ctx::UserCtx;

/// How many links a text names. JSON names all.
const MOST_NAMED: usize = 10;

#[derive(clap::Args, Clone)]
pub struct Picking {
    /// Leave out what matches, on both sides. It is a line of a .gitignore, or all of one. May be repeated.
    #[arg(long = "exclude", value_name = "PATTERN")]
    patterns: Vec<String>,
    /// In a local folder, take each link that leads out of it for what it leads to.
    #[arg(long)]
    pub follow_links: bool,
}

impl Picking {
    pub fn check(&self, recursive: bool, reads_local_folder: bool) -> Result<()> {
        if !recursive && self.has_patterns() {
            usage("--exclude picks among the files of a folder, so it needs -r")
        } else if self.follow_links && !reads_local_folder {
            usage(
                "--follow-links is for a local folder that is saved or verified; a download keeps links as they are",
            )
        } else if self.follow_links && !recursive {
            usage("--follow-links is for the links in a folder, so it needs -r")
        } else {
            self.excludes().map(drop)
        }
    }

    pub fn has_patterns(&self) -> bool {
        !self.patterns.is_empty()
    }

    pub fn excludes(&self) -> Result<Excludes> {
        Excludes::new(&self.patterns).or_else(|error| usage(format!("{error:#}")))
    }
}

/// Says what was left out, and which links lead out of the local folder. `is_saved` is whether that is the source.
pub fn tell_findings(
    user_ctx: &UserCtx,
    excludes: &Excludes,
    excluded: &Exclusions,
    links: &[OutwardLink],
    is_saved: bool,
) {
    let folders = excluded.names.iter().filter(|name| name.ends_with('/')).count();
    if let (files, 1..) = (excluded.names.len() - folders, excluded.names.len()) {
        let text = format!("excluded {} and {}", counted(files, "file"), counted(folders, "folder"));
        tell(user_ctx, &text, json!({ "excluded_files": files, "excluded_folders": folders }));
    }
    for name in &excluded.secrets {
        let text = format!(
            "left out {name}, which holds a secret key of Keel's; only a copy that names it takes it along"
        );
        tell(user_ctx, &text, json!({ "secret": name }));
    }
    for pattern in excludes.unused(excluded) {
        tell(
            user_ctx,
            &format!("the pattern {pattern:?} excluded nothing"),
            json!({ "unused_pattern": pattern }),
        );
    }
    if !links.is_empty() {
        let named = String::from_iter(name_links(links).map(|link| format!("\n  {link}")));
        let paths = Vec::from_iter(links.iter().map(|link| link.path.to_path().display().to_string()));
        tell(user_ctx, &(count_links(links, is_saved) + &named), json!({ "outward_links": paths }));
    }
}

/// Writes something that is no error on standard error.
pub fn tell(user_ctx: &UserCtx, text: &str, mut json: Value) {
    if user_ctx.json {
        json["note"] = text.into();
        _ = writeln!(io::stderr(), "{json}");
    } else {
        note!("keel: {text}");
    }
}

/// Says that an upload does not appear at once, and says each reason only once.
pub fn teller_of_steps(user_ctx: &UserCtx) -> impl Fn(InSteps) {
    let told = RefCell::new(HashSet::new());
    move |why| {
        if told.borrow_mut().insert(why) {
            tell(user_ctx, &why.to_string(), json!({ "in_steps": true }));
        }
    }
}

pub fn count_links(links: &[OutwardLink], is_saved: bool) -> String {
    let (lead, they_lead) = if links.len() == 1 { ("leads", "it leads") } else { ("lead", "they lead") };
    let count = format!("{} {lead} out of the folder", counted(links.len(), "link"));
    if is_saved {
        format!("{count}, and what {they_lead} to is not saved; see --follow-links")
    } else {
        count
    }
}

pub fn name_links(links: &[OutwardLink]) -> impl Iterator<Item = String> {
    let named = links
        .iter()
        .take(MOST_NAMED)
        .map(|link| format!("{} -> {}", link.path, LocalPath::top(&link.target)));
    named.chain(
        (links.len() > MOST_NAMED)
            .then(|| format!("and {} more, which --json names", links.len() - MOST_NAMED)),
    )
}

pub fn counted(count: usize, thing: &str) -> String {
    format!("{count} {thing}{}", if count == 1 { "" } else { "s" })
}

pub fn line(user_ctx: &UserCtx, done: Done) -> Line {
    let update = |did, address, saved: Saved| {
        show::update(&user_ctx.keel.directory(), did, &address, saved.version, &saved.certificate)
    };
    match done {
        Done::Saved(address, saved) => update("saved", address, saved),
        Done::Deleted(address, saved) => update("deleted", address, saved),
        Done::Absent(at) => Line {
            text: format!("{at} has been deleted already"),
            json: json!({ "url": at.url(), "outcome": "absent" }),
        },
        Done::Exists(to) => super::steps::exists(&to),
        Done::Wrote { from, number, size, path } => {
            let path = path.display().to_string();
            Line {
                text: format!(
                    "wrote {} from version {number} of {from}: {size} bytes, verified",
                    printable(&path)
                ),
                json: json!({ "url": from.url(), "version": number.0, "size": size, "local": path }),
            }
        }
        Done::Local(change, path, kind) => {
            let did = match change {
                LocalChange::Made => "made",
                LocalChange::Updated => "updated",
                LocalChange::Deleted => "deleted",
            };
            let local = path.to_path().display().to_string();
            let json = json!({ "local": local, "outcome": did, "folder": kind == Kind::Folder });
            Line { text: format!("{did} {path}"), json }
        }
    }
}

/// Refuses a destination that is a link to a folder, unless it ends in a slash. Another tool's download may have
/// made that link.
pub fn require_slash_on_link(destination: &Path) -> Result<()> {
    // After a slash, this asks about the link's target.
    if destination.is_symlink() && destination.is_dir() {
        let link = LocalPath::top(destination);
        return usage(format!("{link} is a link to a folder; to copy into that folder, end it with /"));
    }
    Ok(())
}
