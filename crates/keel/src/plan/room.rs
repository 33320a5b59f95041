//! Whether the quota has room for all of a plan's steps. The ring would refuse only the first that did not fit.

use bytesize::ByteSize;
use keel_client::{Error as Cause, Recency};
use keel_proof::{Key, Ledger, Refusal, records};

use crate::live::Live;
use crate::{Error, Project, Result};

/// A version that a step saves again.
pub(super) struct Addition<'a> {
    pub file: &'a Live,
    pub to: &'a str,
    /// Whether `to` has never had a version.
    pub is_new_name: bool,
}

/// Fails if these cannot all fit. `are_moved_within` says that each also leaves its old name, in this project.
pub(super) async fn require(
    project: &Project,
    additions: &[Addition<'_>],
    are_moved_within: bool,
) -> Result<()> {
    let Some(first) = additions.first() else { return Ok(()) };
    let user = &project.keel.user;
    // The plan's reads have raised the floor. Most plans need not wait for the project's other rings.
    let part = user.ledger_at(&Key::new(project.id(), first.to), Recency::NEVER_BACKWARD).await?.value;
    if part.limit().is_none() || i128::from(growth(&part, additions, are_moved_within)) <= part.credit() {
        return Ok(());
    }
    let whole = user.ledger(project.id(), Recency::Fresh).await?.value;
    let free = whole.limit().unwrap_or(u64::MAX).saturating_sub(whole.bytes());
    // Under a limit on their number, a step may push old versions out. Only the ring can tell which.
    let may_be_freed = if whole.settings.keep_versions.is_some() { whole.old_bytes } else { 0 };
    let needed = growth(&whole, additions, are_moved_within).saturating_sub(may_be_freed);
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

/// What the additions add to [`Ledger::bytes`], by rule W19.
fn growth(ledger: &Ledger, additions: &[Addition<'_>], are_moved_within: bool) -> u64 {
    let old_names_keep_nothing = are_moved_within && ledger.settings.keep_versions == Some(0);
    let mut after = *ledger;
    for Addition { file, to, is_new_name } in additions {
        if *is_new_name {
            after.records.count(records::of_entry(to.len()));
        }
        after.records.count(records::of_entry(to.len() + records::metadata_bytes(&file.version.metadata)));
        if old_names_keep_nothing {
            after.records.uncount(records::of_old(file.path.len(), &file.version));
        } else {
            after.live_bytes = after.live_bytes.saturating_add(file.content.size);
        }
    }
    after.bytes().saturating_sub(ledger.bytes())
}
