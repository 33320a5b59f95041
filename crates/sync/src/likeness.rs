//! Whether two entries with the same kind and bytes are alike in all else: permissions, time and labels.

use std::os::unix::fs::MetadataExt;

use keel::{Attributes, Kind};
use keel_proof::Metadata;

use crate::{Entry, Stored};

const EXECUTABLE: u32 = 0o111;
pub(crate) const SET_GROUP: u32 = 0o2000;

/// What a copy lacks of its original.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    Mode,
    Time,
    Labels,
}

impl Entry {
    /// What `copy` lacks of this entry. A value that only this entry has is a difference. A disk has no labels, so those
    /// count only within Keel.
    pub fn lack_in(&self, copy: &Self) -> Option<Lack> {
        let (wanted, found) = (self.attributes(), copy.attributes());
        if wanted.mode.is_some() && wanted.mode != found.mode {
            Some(Lack::Mode)
        } else if self.stored().zip(copy.stored()).is_some_and(|(a, b)| a.labels() != b.labels()) {
            Some(Lack::Labels)
        } else if wanted.modified.is_some() && found.modified.is_none() || wanted.time_differs(found) {
            Some(Lack::Time)
        } else {
            None
        }
    }

    /// As [`Self::lack_in`], but for a folder's time, which any temporary file moves.
    pub fn lasting_lack_in(&self, copy: &Self) -> Option<Lack> {
        self.lack_in(copy).filter(|lack| !(self.is_folder() && *lack == Lack::Time))
    }

    /// What Keel lacks of this local entry. The setgid bit that a folder has from the one above it does not count.
    pub fn lack_in_keel(&self, saved: &Self, umask: u32) -> Option<Lack> {
        if self.is_folder() && saved.attributes().mode.is_some() {
            self.lack_after_download(saved, umask)
        } else {
            self.lasting_lack_in(saved)
        }
    }

    /// What a download of `saved` would lack of this local entry. It makes up what Keel does not have. That counts only if
    /// it would give more permissions, or a program would no longer run.
    pub fn lack_after_download(&self, saved: &Self, umask: u32) -> Option<Lack> {
        let (Self::Local(mut local), found) = (self.clone(), saved.attributes()) else {
            return self.lasting_lack_in(saved);
        };
        let Attributes { kind, mut mode, modified } = local.attributes;
        // A download leaves a folder the setgid bit that it has from the folder above.
        if kind == Kind::Folder
            && mode == found.mode.map(|mode| mode | SET_GROUP)
            && local.path.to_path().join("..").metadata().is_ok_and(|above| above.mode() & SET_GROUP != 0)
        {
            mode = found.mode;
        }
        let (made_up, needed) = if kind == Kind::File { (0o666, EXECUTABLE) } else { (0o777, 0) };
        local.attributes.mode =
            mode.filter(|mode| found.mode.is_some() || made_up & !umask & !mode != 0 || mode & needed != 0);
        local.attributes.modified = found.modified.and(modified);
        Self::Local(local).lasting_lack_in(saved)
    }
}

impl Stored {
    /// The labels that users have set, besides the permissions and the time.
    pub(crate) fn labels(&self) -> Metadata {
        keel::raw::users_labels(&self.metadata, self.attributes())
    }

    /// This version, with all that it lacks of an original with the same bytes. To save that moves no bytes.
    pub fn made_like(mut self, original: &Entry) -> Self {
        if let Some(original) = original.stored() {
            self.labels().keys().for_each(|name| _ = self.metadata.remove(name));
            self.metadata.extend(original.labels());
        }
        self.metadata.extend(original.attributes().to_labels());
        self
    }
}
