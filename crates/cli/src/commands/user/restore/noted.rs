//! What files were at a moment that a restore has gone back to, kept in the profile.
//!
//! Under a limit on versions, to bring one back can push it out of the history. A second run then needs this to see that
//! the file is done.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use keel_client::Recency;
use keel_proof::{Hash, Key, ProjectId, Time, Version};

use crate::commands::user::user_ctx::UserCtx;

pub fn digest(path: &str, version: &Version) -> Hash {
    let attributes = keel_client::Attributes::of_version(path, version);
    Hash::of("restored file 1", &(path, version.content, attributes))
}

pub fn read(user_ctx: &UserCtx, project: ProjectId, moment: Time) -> Result<BTreeSet<Hash>> {
    let path = place(user_ctx, project, moment);
    let text = if path.try_exists()? { fs::read_to_string(&path)? } else { String::new() };
    Ok(text.lines().filter_map(|line| line.parse().ok()).collect())
}

/// Call it before the versions are saved again. It does nothing in a project that has no such limit.
pub async fn add(
    user_ctx: &UserCtx,
    key: &Key,
    moment: Time,
    versions: impl Iterator<Item = (&str, &Version)>,
) -> Result<()> {
    // Each line feed comes first, so a torn end spoils no later line.
    let text = String::from_iter(versions.map(|(path, version)| format!("\n{}", digest(path, version))));
    if text.is_empty()
        || user_ctx.user.ledger_at(key, Recency::NEVER_BACKWARD).await?.value.settings.keep_versions.is_none()
    {
        return Ok(());
    }
    let path = place(user_ctx, key.project, moment);
    let failure = format!("cannot write {}", path.display());
    let write = move || {
        fs::create_dir_all(path.with_file_name(""))?;
        let mut file = File::options().create(true).append(true).open(&path)?;
        file.write_all(text.as_bytes()).and_then(|()| file.sync_data())
    };
    tokio::task::spawn_blocking(write).await?.context(failure)
}

fn place(user_ctx: &UserCtx, project: ProjectId, moment: Time) -> PathBuf {
    user_ctx.profile.folder().join("restores").join(Hash::of("restore 1", &(project, moment)).to_string())
}
