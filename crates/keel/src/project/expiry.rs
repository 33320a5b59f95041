//! How much of a project's history tighter limits would erase at once.

use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Lister, Recency, User};
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::{Key, Ledger, Listed, ProjectId, Settings, Time, Version};

use crate::Result;

/// With more files and old versions than this, counting would take minutes, and all the history is named instead.
const MOST_COUNTED: u64 = 200_000;
const HISTORIES_AT_ONCE: usize = 256;

/// How many versions would be erased, their size, and whether they were counted. `None` if nothing would. `ledger` is that of the whole project.
pub async fn erased_by(
    user: &User,
    project: ProjectId,
    ledger: &Ledger,
    new: Settings,
) -> Result<Option<(u64, u64, bool)>> {
    let is_lower = |new: Option<u64>, old: Option<u64>| new.unwrap_or(u64::MAX) < old.unwrap_or(u64::MAX);
    let is_tighter = is_lower(new.keep_seconds, ledger.settings.keep_seconds)
        || is_lower(new.keep_versions, ledger.settings.keep_versions);
    if !is_tighter || ledger.old_versions == 0 {
        return Ok(None);
    }
    if ledger.files.saturating_add(ledger.old_versions) > MOST_COUNTED {
        return Ok(Some((ledger.old_versions, ledger.old_bytes, false)));
    }
    let (mut lister, mut sizes) = (Lister::new(user, Key::new(project, ""), "", Recency::Fresh), Vec::new());
    lister.deleted = true;
    while let Some(items) = lister.next().await? {
        let keys = items.into_iter().filter_map(|item| match item {
            Listed::File { path, version } if version.number.count() > 1 => Some(Key::new(project, path)),
            _ => None,
        });
        let mut histories =
            stream::iter(keys).map(|key| history(user, key)).buffer_unordered(HISTORIES_AT_ONCE);
        while let Some(versions) = histories.try_next().await? {
            sizes.extend(past_limits(&versions, new, keel_net::now()));
        }
    }
    let bytes = sizes.iter().copied().fold(0, u64::saturating_add);
    Ok(if sizes.is_empty() { None } else { Some((sizes.len() as u64, bytes, true)) })
}

/// All of a file's versions that its limits keep, newest first. The listing raised the user's floor, so any age will do.
async fn history(user: &User, key: Key) -> Result<Vec<Version>> {
    let mut versions = Vec::<Version>::new();
    while versions.last().is_none_or(|oldest| oldest.number.count() > 1) {
        let before = versions.last().map(|oldest| oldest.number);
        let page = user.retained_history(&key, before, PAGE_ITEMS).await?;
        if page.is_empty() {
            break;
        }
        versions.extend(page);
    }
    Ok(versions)
}

/// The sizes of a file's old versions that these settings do not keep. A version's age runs from the next one, or from
/// when it was replaced again.
fn past_limits(newest_first: &[Version], settings: Settings, now: Time) -> impl Iterator<Item = u64> {
    let mut by_recency = Vec::<(&Version, Time)>::new();
    for (next, old) in newest_first.iter().zip(newest_first.iter().skip(1)) {
        if old.number != newest_first[0].original_number() {
            let place = by_recency.partition_point(|(other, _)| old.was_current_before(other));
            by_recency.insert(
                place,
                (
                    old,
                    old.replaced_at().unwrap_or(next.time.max(old.stack.replaced_again.unwrap_or_default())),
                ),
            );
        }
    }
    let is_past = move |later_ones: u64, replaced: Time| {
        settings.keep_versions.is_some_and(|most| later_ones >= most)
            || settings.keep_for().is_some_and(|age| now.since(replaced) >= age)
    };
    let old = by_recency.into_iter().zip(0..);
    old.filter(move |((_, replaced), later_ones)| is_past(*later_ones, *replaced))
        .map(|((old, _), _)| old.size())
}
