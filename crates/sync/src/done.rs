//! What a copy or a sync has done with one name.

use std::path::PathBuf;

use keel_client::{Certified, Kind};
use keel_proof::{Outcome, Proof, VersionNumber};

use crate::{Address, LocalPath, State};

/// An outcome in here has its certificate, but no longer its proof.
pub enum Done {
    Saved(Address, Certified<Outcome>),
    Deleted(Address, Certified<Outcome>),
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

/// A proof takes kilobytes, and a command keeps every outcome until it ends.
pub(crate) fn without_proof(outcome: Certified<Outcome>) -> Certified<Outcome> {
    Certified { proof: Proof::default(), ..outcome }
}
