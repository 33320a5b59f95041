//! What a copy or a sync has done with one name.

use std::path::PathBuf;

use keel::{Kind, Saved, VersionNumber};

use crate::{Address, LocalPath, State};

pub enum Done {
    Saved(Address, Saved),
    Deleted(Address, Saved),
    /// A file in Keel that another writer has deleted first.
    Absent(Address),
    /// A folder in Keel that needed no marker, or has got one from another writer.
    Exists(Address),
    Wrote {
        from: Address,
        number: VersionNumber,
        size: u64,
        path: PathBuf,
    },
    /// A change on this machine that moved no bytes.
    Local(LocalChange, LocalPath, Kind),
}

impl Done {
    pub fn is_of_folder(&self) -> bool {
        match self {
            Self::Saved(at, _) | Self::Deleted(at, _) | Self::Absent(at) | Self::Exists(at) => at.is_folder(),
            Self::Wrote { .. } => false,
            Self::Local(.., kind) => *kind == Kind::Folder,
        }
    }

    /// The version that was made in Keel, if one was.
    pub(crate) fn saved(&self) -> Option<&Saved> {
        if let Self::Saved(_, saved) | Self::Deleted(_, saved) = self { Some(saved) } else { None }
    }

    pub(crate) fn saved_mut(&mut self) -> Option<&mut Saved> {
        if let Self::Saved(_, saved) | Self::Deleted(_, saved) = self { Some(saved) } else { None }
    }
}

#[derive(Clone, Copy)]
pub enum LocalChange {
    Made,
    Updated,
    Deleted,
}

/// A finished copy, with what each side held at that moment.
pub struct Copied {
    pub done: Done,
    pub source: State,
    pub destination: State,
}
