//! Whether the quota has room for all of a plan's steps. The ring would refuse only the first that did not fit.

use bytesize::ByteSize;
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Error as Cause, Overhead, Recency};
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::{Key, Ledger, ProjectId, Refusal, Time, Version, records};

use crate::{Error, Project, Result};

const HISTORIES_AT_ONCE: usize = 256;

/// A version that a step makes.
pub(super) struct Write<'a> {
    pub path: &'a str,
    /// `None` if the path has never had a version.
    pub replaces: Option<Charge>,
    /// The version that is saved again. `None` is a delete.
    pub saves: Option<&'a Version>,
}

/// What a version that is stored counts for, by rule W19.
#[derive(Clone, Copy)]
pub(super) struct Charge {
    time: Time,
    bytes: u64,
    records_if_latest: u64,
    records_if_old: u64,
}

impl Charge {
    pub fn of(project: ProjectId, path: &str, version: &Version) -> Self {
        let overhead = Overhead::of(project, version);
        Self {
            time: version.time,
            bytes: if version.is_restoration() { 0 } else { version.size() + overhead.content_bytes },
            records_if_latest: records::of_latest(path.len(), version) + overhead.metadata_bytes,
            records_if_old: records::of_old(path.len(), version) + overhead.metadata_bytes,
        }
    }
}

/// Fails if these cannot all fit.
pub(super) async fn require(project: &Project, writes: &[Write<'_>]) -> Result<()> {
    let Some(first) = writes.first() else { return Ok(()) };
    let user = &project.keel.user;
    // The plan's reads have raised the floor. Most plans need not wait for the project's other rings.
    let part = user.ledger_at(&Key::new(project.id(), first.path), Recency::NEVER_BACKWARD).await?.value;
    if part.limit().is_none() || i128::from(growth(project.id(), &part, writes, &[])) <= part.credit() {
        return Ok(());
    }
    let whole = user.ledger(project.id(), Recency::Fresh).await?.value;
    let free = whole.limit().unwrap_or(u64::MAX).saturating_sub(whole.bytes());
    if growth(project.id(), &whole, writes, &[]) <= free {
        return Ok(());
    }
    let needed = growth(project.id(), &whole, writes, &freed_by(project, &whole, writes).await?);
    if needed <= free {
        return Ok(());
    }
    let size = |bytes| ByteSize(bytes).display().si();
    Err(Error::from(Cause::Refused(Refusal::Quota)).saying(format!(
        "this needs {} of the quota of {}, which has {} left, so nothing was changed. A file that is moved or restored \
         counts again, for as long as its old version is kept",
        size(needed),
        project.name(),
        size(free)
    )))
}

/// The versions that the limit on their number would drop, and that no snapshot has.
async fn freed_by(project: &Project, ledger: &Ledger, writes: &[Write<'_>]) -> Result<Vec<Charge>> {
    let Some(limit) = ledger.settings.keep_versions else { return Ok(Vec::new()) };
    let lookups = stream::iter(0..writes.len()).map(|index| pushed_out_by(project, &writes[index], limit));
    let dropped: Vec<_> = lookups.buffer_unordered(HISTORIES_AT_ONCE).try_collect().await?;
    let mut last_snapshot = None;
    if ledger.snapshots.count > 0 {
        let snapshots = project.keel.user.snapshots(project.id(), Recency::NEVER_BACKWARD).await?;
        last_snapshot = snapshots.iter().map(|listed| listed.snapshot.time).max();
    }
    Ok(Vec::from_iter(dropped.into_iter().flatten().filter(|version| Some(version.time) > last_snapshot)))
}

async fn pushed_out_by(project: &Project, write: &Write<'_>, limit: u64) -> Result<Option<Charge>> {
    if limit == 0 || write.replaces.is_none() {
        return Ok(write.replaces);
    }
    let key = Key::new(project.id(), write.path);
    let mut oldest: Option<Version> = None;
    let mut count = 0;
    loop {
        let before = oldest.as_ref().map(|version| version.number);
        let mut page = project.keel.user.retained_history(&key, before, PAGE_ITEMS).await?;
        count += page.len() as u64;
        match page.pop() {
            Some(last) => oldest = Some(last),
            None => {
                return Ok(oldest
                    .filter(|_| count > limit)
                    .map(|it| Charge::of(key.project, write.path, &it)));
            }
        }
    }
}

/// What the writes add to [`Ledger::bytes`].
fn growth(project: ProjectId, ledger: &Ledger, writes: &[Write<'_>], freed: &[Charge]) -> u64 {
    let mut after = *ledger;
    for Write { path, replaces, saves } in writes {
        after.records.count(match replaces {
            Some(latest) => latest.records_if_old - latest.records_if_latest,
            None => records::of_entry(path.len()),
        });
        if let Some(version) = saves {
            after.records.count(records::of_entry(path.len() + records::metadata_bytes(&version.metadata)));
            let overhead = Overhead::of(project, version);
            after.records.count(overhead.metadata_bytes);
            after.live_bytes = after.live_bytes.saturating_add(version.size() + overhead.content_bytes);
        }
    }
    freed.iter().for_each(|version| after.records.uncount(version.records_if_old));
    let freed_bytes = freed.iter().fold(0, |sum: u64, version| sum.saturating_add(version.bytes));
    // The start that a version shares with its next stays, and only the ring knows which versions have one.
    let freed_bytes = freed_bytes.saturating_sub(ledger.shared_bytes);
    after.bytes().saturating_sub(ledger.bytes()).saturating_sub(freed_bytes)
}
