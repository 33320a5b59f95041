//! Which logs belong to a database that is restored. Its program replays whichever it finds, so it gets those of its own time.

use keel_client::Earlier;
use keel_proof::limits::PATH_BYTES;
use keel_proof::{Time, Version};

use crate::error::About;
use crate::live::Live;
use crate::raw::{HEADER_BYTES, database_of, logs_by_header};
use crate::{Project, Result};

/// A log that is not as it was at some moment.
pub(super) struct ChangedLog {
    pub path: String,
    pub latest: Version,
    /// `None` if it was not there, or that is no longer known.
    pub then: Option<Version>,
}

/// There are none unless the file is a database.
pub(super) async fn changed_since(project: &Project, file: &Live, moment: Time) -> Result<Vec<ChangedLog>> {
    let mut changed = Vec::new();
    for path in names_for(project, file).await? {
        let Some(latest) = project.look_up(&path, None).await?.value else { continue };
        let then = version_at(project, &path, &latest, moment).await?;
        if then.as_ref().and_then(|it| it.content) != latest.content {
            changed.push(ChangedLog { path, latest, then });
        }
    }
    Ok(changed)
}

/// Whether this is the name of a log of a database that was there at that moment.
pub(super) async fn had_its_database(project: &Project, log: &str, moment: Time) -> Result<bool> {
    let Some((path, latest)) = named_by(project, log).await? else { return Ok(false) };
    let then = version_at(project, path, &latest, moment).await?;
    is_log_of(project, log, path, then).await
}

/// Whether this is a log whose database has had other bytes since it was `deleted`.
pub(super) async fn is_spent(project: &Project, log: &str, deleted: Time) -> Result<bool> {
    let Some((path, latest)) = named_by(project, log).await? else { return Ok(false) };
    let last_saved = match latest.content {
        Some(_) => Some(latest.clone()),
        None => project.keel.user.last_kept(&project.key(path)?, &latest).await?,
    };
    let Some(last_saved) = last_saved.filter(|it| deleted <= it.time) else { return Ok(false) };
    let beside_it = version_at(project, path, &latest, just_before(deleted)).await?;
    if beside_it.is_some_and(|it| it.content == last_saved.content) {
        return Ok(false);
    }
    is_log_of(project, log, path, Some(last_saved)).await
}

pub(super) fn just_before(time: Time) -> Time {
    Time(time.0.saturating_sub(1))
}

/// The path and latest version of the file whose log would have this name.
async fn named_by<'a>(project: &Project, log: &'a str) -> Result<Option<(&'a str, Version)>> {
    let Some(path) = database_of(log).filter(|path| !path.is_empty() && !path.ends_with('/')) else {
        return Ok(None);
    };
    Ok(project.look_up(path, None).await?.value.map(|latest| (path, latest)))
}

async fn version_at(
    project: &Project,
    path: &str,
    latest: &Version,
    moment: Time,
) -> Result<Option<Version>> {
    Ok(match project.keel.user.file_at(&project.key(path)?, latest, moment).await? {
        Earlier::Live(version) => Some(*version),
        Earlier::Absent | Earlier::Unknown => None,
    })
}

async fn is_log_of(project: &Project, log: &str, path: &str, version: Option<Version>) -> Result<bool> {
    let Some(file) = version.and_then(|version| Live::of(path.into(), version)) else { return Ok(false) };
    Ok(names_for(project, &file).await?.iter().any(|name| name == log))
}

/// The names that this file's logs would have.
async fn names_for(project: &Project, file: &Live) -> Result<Vec<String>> {
    if file.content.size < HEADER_BYTES {
        return Ok(Vec::new());
    }
    let header = project.keel.user.fetch(&project.key(&file.path)?, file.content, 0..HEADER_BYTES).await;
    let endings = logs_by_header(&header.about(project.address(&file.path))?);
    let names = endings.iter().map(|ending| format!("{}{ending}", file.path));
    Ok(Vec::from_iter(names.filter(|name| name.len() <= PATH_BYTES)))
}
