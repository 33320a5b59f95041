//! Which logs belong to the databases of a folder that is restored. A database's program replays whichever it finds.

use keel_client::{Earlier, Recency};
use keel_proof::limits::{PAGE_ITEMS, PATH_BYTES};
use keel_proof::{Time, Version};

use crate::error::About;
use crate::live::Live;
use crate::raw::{HEADER_BYTES, database_of, logs_by_header};
use crate::{Project, Result};

/// Whether this is the name of a log of a database that was there at that moment.
pub(super) async fn had_its_database(project: &Project, log: &str, moment: Time) -> Result<bool> {
    let Some((path, latest)) = named_by(project, log).await? else { return Ok(false) };
    let then = version_at(project, path, &latest, moment).await?;
    is_log_of(project, log, path, then).await
}

/// Whether this is a log that belongs to other bytes than its database's last.
pub(super) async fn is_spent(project: &Project, log: &Live, deleted: Time) -> Result<bool> {
    let Some((path, latest)) = named_by(project, &log.path).await? else { return Ok(false) };
    let last = match latest.content {
        Some(_) => Some(latest.clone()),
        None => project.keel.user.last_kept(&project.key(path)?, &latest).await?,
    };
    let Some(last) = last else { return Ok(false) };
    let is_as_at = async |moment| -> Result<bool> {
        Ok(version_at(project, path, &latest, moment).await?.is_some_and(|it| it.content == last.content))
    };
    if last.time <= log.version.time || is_as_at(log.version.time).await? {
        return Ok(false);
    }
    // The log's last save may have been a restore, just ahead of its database's.
    let written = first_saved(project, &log.path, &log.version).await?;
    if is_as_at(written).await? {
        return Ok(false);
    }
    // A checkpoint changes a database and may leave its log as it is. A restore takes it back to before that log.
    if is_as_at(just_before(deleted)).await? && first_saved(project, path, &last).await? >= written {
        return Ok(false);
    }
    is_log_of(project, &log.path, path, Some(last)).await
}

/// The time of the oldest kept version that has this one's bytes.
async fn first_saved(project: &Project, path: &str, version: &Version) -> Result<Time> {
    let key = project.key(path)?;
    let mut first = version.time;
    let mut before = version.number;
    loop {
        let page =
            project.keel.user.history(&key, Some(before), PAGE_ITEMS, Recency::NEVER_BACKWARD).await?.value;
        first =
            page.iter().filter(|it| it.content == version.content).map(|it| it.time).fold(first, Time::min);
        let Some(oldest) = page.last() else { return Ok(first) };
        before = oldest.number;
    }
}

fn just_before(time: Time) -> Time {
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
