//! A recovery may bring back what was erased for good. So a profile notes each erasure that its user asks for by name, and
//! `keel accept-loss` looks for it again.

use std::fs;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::guard::Moment;
use keel_proof::snapshot::SnapshotId;
use keel_proof::{Document, Hash, ProjectId, VersionNumber};

use super::User;
use crate::Error;
use crate::profile::shelf;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Erasure {
    pub project: ProjectId,
    /// The project's, at that time.
    pub name: String,
    pub what: Erased,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Erased {
    /// With a moment of its first ring, just before.
    Project(Moment),
    Version(String, VersionNumber),
    Snapshot(SnapshotId),
}

impl Document for Erasure {
    const KIND: &'static str = "erasure";
    const FORMAT: u32 = 1;
}

impl Erasure {
    pub fn folder_in(profile: &Path) -> PathBuf {
        profile.join("erasures")
    }
}

impl User {
    /// Notes an erasure that has been made, if the user has a profile.
    pub async fn note_erasure(&self, erasure: Erasure) -> Result<(), Error> {
        let Some(folder) = self.profile.get().map(|it| Erasure::folder_in(it)) else { return Ok(()) };
        let failure = format!("it is erased, but that cannot be noted in {}", folder.display());
        let write = move || {
            fs::create_dir_all(&folder)?;
            let file = folder.join(format!("{}.keel", Hash::of("keel/erasure/1", &erasure)));
            shelf::replace(&file, erasure.to_text().as_bytes())
        };
        let written = tokio::task::spawn_blocking(write).await.unwrap_or_else(|error| Err(error.into()));
        written.map_err(Error::io(failure))
    }
}
