//! Whom `keel admin invite` and `keel group invite` are to invite, and where each one's file goes.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use encoding_rs::UTF_8;
use keel_admin::Invite;
use keel_proof::Document;

use super::files;
use super::user::exit::usage;

/// Each signer reads every name.
const MOST_NAMES: usize = 1000;

#[derive(clap::Args)]
pub struct Invitees {
    /// What others will know them by, such as their mail address.
    #[arg(value_name = "NAME", required_unless_present = "list")]
    names: Vec<String>,
    /// Invite those in this file, which has one name on each line, and at most 1,000.
    #[arg(long, value_name = "FILE")]
    list: Option<PathBuf>,
    /// The invitation's file, or for a list the folder of their files. [default: NAME.invite]
    #[arg(long, value_name = "PATH")]
    out: Option<PathBuf>,
}

impl Invitees {
    /// The names as they were typed.
    pub fn names(&self) -> Result<Vec<String>> {
        let mut names = self.names.clone();
        if let Some(list) = &self.list {
            let bytes = fs::read(list).with_context(|| format!("cannot read {}", list.display()))?;
            let (text, _, is_damaged) = UTF_8.decode(&bytes);
            if is_damaged {
                return usage(format!(
                    "{} is not in UTF-8 or UTF-16; save it as one of those",
                    list.display()
                ));
            }
            for (number, line) in (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty()) {
                if line.trim().contains([',', ';', '\t', '"', '<']) {
                    let list = list.display();
                    return usage(format!(
                        "line {number} of {list} has more than a name; keep only one column"
                    ));
                }
                names.push(line.to_owned());
            }
        }
        match names.len() {
            0 => usage("the list has no name"),
            1..=MOST_NAMES => Ok(names),
            count => {
                usage(format!("that is {count} names, and one command takes {MOST_NAMES}; split the list"))
            }
        }
    }

    /// Where each invitation goes. It is an error if any could not be written there.
    pub fn files(&self, names: &[String]) -> Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for name in names {
            let path = match &self.out {
                Some(file) if self.list.is_none() && self.names.len() == 1 => file.clone(),
                _ if name.contains('/') => {
                    return usage(format!("{name:?} cannot name a file; invite that name alone, with --out"));
                }
                folder => folder.clone().unwrap_or_default().join(format!("{name}.invite")),
            };
            files::require_replaceable(&path, &[Invite::KIND])?;
            paths.push(path);
        }
        Ok(paths)
    }
}
