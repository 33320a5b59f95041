//! What is to become of one path in Keel, and the events that lead there. The log stores these types.

use borsh::{BorshDeserialize, BorshSerialize};
use keel::exact::Content;
use keel::exact::lease::Holder;
use keel::{Attributes, Timestamp, VersionNumber};

use super::contents::{Contents, Source};
use super::spool::Run;

/// Names a change. It is random, so that no other mount's save can be taken for this one's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Token(pub u64);

/// Names what one save held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    pub revision: u64,
    /// Differs between runs of the mount, since a power cut can make a revision's number be used again.
    pub run: u64,
}

impl Attempt {
    /// Stands for the saves that a power cut may have taken from the log, once the file has been changed again. Those
    /// lack that change, whatever their revisions.
    pub const FORGOTTEN: Self = Self { revision: 0, run: 0 };
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Change {
    pub path: String,
    /// The version that the user changed. `None` if there was no file.
    pub replaces: Option<VersionNumber>,
    pub attributes: Attributes,
    pub contents: Contents,
    pub is_removal: bool,
    /// Counts the user's changes.
    pub revision: u64,
    /// The saves that may have applied, or may yet. Each names the version that it replaces, and those that apply do so in
    /// the order of their revisions.
    pub in_doubt: Vec<Attempt>,
    /// Why the last attempt failed.
    pub trouble: Option<String>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Event {
    Begun(Change),
    Written {
        offset: u64,
        run: Run,
        time: Timestamp,
    },
    Resized {
        size: u64,
        time: Timestamp,
    },
    Described(Attributes),
    Removed,
    /// The change has a new path or a new version to replace. No earlier save can apply any more.
    Redirected {
        path: String,
        replaces: Option<VersionNumber>,
    },
    Sent(Attempt),
    Saved {
        revision: u64,
        number: VersionNumber,
        content: Content,
    },
    Failed(String),
    Ended,
    /// The edits that come next began after the mount's close of this number.
    Follows(u64),
    /// The present state must be in Keel before all that follows this number. See [`Closes`](super::Closes).
    Closed(u64),
    /// The last close takes this earlier number, of a file that was removed.
    Advanced(u64),
    /// No close so far holds anything back.
    Skipped,
    /// A file that was never sent has taken the name of this one, or of this removal.
    Replaced(Contents, Attributes),
    /// The edits that come next are made under this lease.
    Leased(UnderLease),
    /// No program here has changed the mode that Keel has.
    KeepsMode,
}

/// The exclusive lease that an edit rests on. Keel refuses the edit if a rival has passed that.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct UnderLease {
    pub path: String,
    /// The next mount may be another holder.
    pub holder: Holder,
    /// The change's revision before the edit.
    pub after: u64,
}

impl UnderLease {
    /// A database's lease also guards its logs. A conflict's copy needs no lease, and nor does a file that has been renamed.
    pub fn guards(&self, path: &str) -> bool {
        path == self.path || keel::raw::database_of(path) == Some(&self.path)
    }
}

impl Change {
    /// The revision of a marker that no program asked for. It only keeps an emptied folder.
    pub const UNASKED: u64 = 0;
    pub const FIRST: u64 = 1;

    pub fn new(path: String, attributes: Attributes, stored: Option<(VersionNumber, Content)>) -> Self {
        let contents = Contents::of(stored.map(|(_, content)| Source { path: path.clone(), content }));
        let (replaces, in_doubt) = (stored.map(|(number, _)| number), Vec::new());
        Self {
            path,
            replaces,
            attributes,
            contents,
            is_removal: false,
            revision: Self::FIRST,
            in_doubt,
            trouble: None,
        }
    }

    pub fn apply(&mut self, event: Event) {
        match event {
            Event::Begun(change) => *self = change,
            Event::Written { offset, run, time } => {
                self.revision += 1;
                let sent = self.in_doubt.last().map_or(0, |attempt| attempt.revision);
                self.contents.write(offset, run, self.revision, sent);
                self.attributes.modified = Some(time);
            }
            Event::Resized { size, time } => {
                self.revision += 1;
                self.contents.resize(size, self.revision);
                self.attributes.modified = Some(time);
            }
            Event::Described(attributes) => {
                (self.revision, self.attributes) = (self.revision + 1, attributes)
            }
            Event::Removed => {
                self.revision += 1;
                (self.is_removal, self.contents) = (true, Contents::default());
            }
            Event::Redirected { path, replaces } => {
                // Keel has moved the source too, and need not keep it at its old path.
                if path != self.path && replaces.is_some() {
                    self.contents.move_source(&path);
                }
                (self.path, self.replaces) = (path, replaces);
                self.in_doubt.clear();
            }
            Event::Sent(attempt) => self.in_doubt.push(attempt),
            Event::Saved { revision, number, content } => {
                self.contents.rebase(Source { path: self.path.clone(), content }, revision);
                (self.replaces, self.trouble) = (Some(number), None);
                self.in_doubt.retain(|attempt| attempt.revision > revision);
            }
            Event::Failed(why) => self.trouble = Some(why),
            Event::Replaced(contents, attributes) => {
                self.revision += 1;
                self.contents.replace(contents, self.revision);
                (self.attributes, self.is_removal) = (attributes, false);
            }
            Event::Ended | Event::Follows(_) | Event::Closed(_) | Event::Advanced(_) | Event::Skipped => {}
            Event::Leased(_) | Event::KeepsMode => {}
        }
    }
}
