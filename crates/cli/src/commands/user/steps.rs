//! The words for what a plan does with one file.

use keel::plan::{Action, Done, Step};
use keel_proof::Directory;
use serde_json::json;

use super::address::Address;
use super::show::{self, Line};

/// Any address in each of a plan's projects. The two differ only for a move.
#[derive(Clone, Copy)]
pub struct Ends<'a> {
    pub source: &'a Address,
    pub destination: &'a Address,
}

impl<'a> Ends<'a> {
    pub fn within(address: &'a Address) -> Self {
        Self { source: address, destination: address }
    }

    /// The line of a dry run.
    pub fn would(self, step: &Step) -> Line {
        let address = self.destination.with_path(&step.path);
        let (text, outcome) = match &step.action {
            Action::Delete => (format!("would delete {address}"), "would delete"),
            Action::Erase(number) => (format!("would erase version {number} of {address}"), "would erase"),
            Action::Restore(number) => {
                (format!("would bring back version {number} of {address}"), "would restore")
            }
            Action::Move(from) | Action::CopyAndDelete(from) => {
                (format!("would move {} to {address}", self.source.with_path(from)), "would move")
            }
        };
        Line { text, json: json!({ "url": address.url(), "outcome": outcome }) }
    }

    pub fn did(self, directory: &Directory, Done { step, saved, .. }: Done) -> Line {
        let is_delete = step.action == Action::Delete;
        let address = if is_delete { self.source } else { self.destination }.with_path(&step.path);
        let verb = if is_delete { "deleted" } else { "saved" };
        let mut line = match &saved {
            Some(saved) => show::update(directory, verb, &address, saved.version, &saved.certificate),
            None => exists(&address),
        };
        match step.action {
            Action::Delete => {}
            Action::Erase(number) => {
                line.text = format!("erased version {number} of {address}");
                line.json = json!({ "url": address.url(), "outcome": "erased", "version": number.0 });
            }
            Action::Restore(number) => {
                line.text = format!("brought back version {number}: {}", line.text);
                line.json["restored"] = number.0.into();
            }
            Action::Move(from) => {
                let from = self.source.with_path(from);
                line.text = line.text.replacen(verb, &format!("moved {from} to"), 1);
                line.json["outcome"] = "moved".into();
                line.json["from"] = from.url().into();
            }
            Action::CopyAndDelete(from) => {
                let from = self.source.with_path(from);
                line.text += &format!("\ndeleted {from}");
                line.json["from"] = from.url().into();
            }
        }
        line
    }
}

/// The line for a folder that needed no marker, or has got one from another writer.
pub fn exists(folder: &Address) -> Line {
    Line { text: format!("{folder} exists"), json: json!({ "url": folder.url(), "outcome": "exists" }) }
}
