//! A power cut may take a closed file's bytes, and spare what came after it. ⚠ None of that then takes effect, since any
//! of it may vouch for that file. Later bytes are kept under other names.

use keel::Kind;

use super::change::{Change, Event, Token};
use super::closes::Closes;
use super::log::{Recovered, replay};
use super::notice::Notice;

impl Recovered {
    /// Takes each change back to its last close before the first that is lost. `copy_of` gives the path for a copy.
    pub fn stop_at_loss(&mut self, copy_of: impl Fn(&str) -> String) {
        let Some((lost, owner)) = self.first_lost else { return };
        let all = std::mem::take(&mut self.changes).into_iter().zip(std::mem::take(&mut self.closes));
        let (mut later, earlier): (Vec<_>, Vec<_>) = all.partition(|((token, change), closes)| {
            let is_of_no_saved_file = change.is_removal && change.replaces.is_none();
            *token != owner && closes.follows >= lost && !is_of_no_saved_file
        });
        (self.changes, self.closes) = earlier.into_iter().unzip();
        // What is in a folder comes before the folder.
        later.sort_by(|((_, one), _), ((_, other), _)| other.path.cmp(&one.path));
        for ((token, change), closes) in later {
            let path = change.path.clone();
            let is_folder = change.attributes.kind == Kind::Folder && !change.is_removal;
            if is_folder && self.changes.iter().any(|(_, inner)| inner.path.starts_with(&path)) {
                self.add(token, change, closes);
                continue;
            }
            if let Some((earlier, closes)) = before(lost, &change, &closes) {
                self.add(token, earlier, closes);
            }
            if change.is_removal {
                let why = "the machine stopped before a file that was closed earlier reached the disk".into();
                self.given_up.push(Notice::NotRemoved { path, why });
                continue;
            }
            let copy = has_own_bytes(&change).then(|| copy_of(&path));
            if let Some(copy) = copy.clone() {
                let copy =
                    Change { path: copy, replaces: None, in_doubt: Vec::new(), trouble: None, ..change };
                self.add(Token(fastrand::u64(..)), copy, Closes::default());
            }
            self.given_up.push(Notice::AfterLoss { path, copy });
        }
    }
}

/// The change as it was at its last close before this one.
fn before(lost: u64, change: &Change, closes: &Closes) -> Option<(Change, Closes)> {
    let events = closes.events(change);
    let last = events.iter().rposition(|event| matches!(event, Event::Closed(number) if *number < lost))?;
    replay(&events[..=last])
}

fn has_own_bytes(Change { path, attributes, contents, .. }: &Change) -> bool {
    attributes.kind == Kind::File
        && contents.size() > 0
        && contents.unchanged().is_none_or(|it| it.path != *path)
}
