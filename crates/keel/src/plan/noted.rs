//! What files were at a moment that a restore has gone back to, kept in the profile.
//!
//! Under a limit on versions, to bring one back can push it out of the history. A second run then needs this to see that
//! the file is done.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use keel_client::{Attributes, Error as Cause, Recency};
use keel_proof::{Hash, Time, Version};

use crate::{Project, Result};

pub fn digest(path: &str, version: &Version) -> Hash {
    let attributes = Attributes::of_version(path, version);
    Hash::of("restored file 1", &(path, version.content, attributes))
}

pub fn read(project: &Project, moment: Time) -> Result<BTreeSet<Hash>> {
    let path = place(project, moment);
    let text = match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        text => text.map_err(Cause::io(format!("cannot read {}", path.display())))?,
    };
    Ok(text.lines().filter_map(|line| line.parse().ok()).collect())
}

/// Call it before the versions at or below `top` are saved again. It does nothing in a project that has no such limit.
pub async fn add(project: &Project, top: &str, moment: Time, digests: Vec<Hash>) -> Result<()> {
    // Each line feed comes first, so a torn end spoils no later line.
    let text = String::from_iter(digests.iter().map(|digest| format!("\n{digest}")));
    if text.is_empty() || project.retention_as_of(top, Recency::NEVER_BACKWARD).await?.versions.is_none() {
        return Ok(());
    }
    let path = place(project, moment);
    let failure = Cause::io(format!("cannot write {}", path.display()));
    let write = move || {
        fs::create_dir_all(path.with_file_name(""))?;
        let mut file = File::options().create(true).append(true).open(&path)?;
        file.write_all(text.as_bytes()).and_then(|()| file.sync_data())
    };
    Ok(tokio::task::spawn_blocking(write).await.unwrap_or_else(|panic| Err(panic.into())).map_err(failure)?)
}

fn place(project: &Project, moment: Time) -> PathBuf {
    let name = Hash::of("restore 1", &(project.id(), moment)).to_string();
    project.keel.profile.folder().join("restores").join(name)
}
