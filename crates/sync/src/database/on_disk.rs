//! Changes a database and its logs on a disk, which cannot rename two files at once. So all is fetched and checked first.
//! The old logs then go before the database is replaced, and the new ones come after it.

use anyhow::{Context, Result};
use keel_client::{Draft, User};

use crate::download::{attributes_on_disk, copied, fetch_draft};
use crate::turns::Turn;
use crate::{Copied, Expect, LocalPath, Stored, on_disk};

pub struct LocalPart {
    pub path: LocalPath,
    pub expect: Expect,
    /// `None` removes it.
    pub file: Option<Stored>,
}

/// `database` has no file if its bytes stay. Returns what was copied: the database first, and the logs in their order.
pub async fn write_together(
    user: &User,
    database: LocalPart,
    logs: Vec<LocalPart>,
    turn: &Turn,
) -> Result<Vec<Copied>> {
    let mut drafts = Drafts(Vec::new());
    for LocalPart { path, file, .. } in logs.iter().rev().chain([&database]) {
        if let Some(file) = file {
            let draft = fetch_draft(user, file, path).await;
            drafts.0.push(draft.with_context(|| format!("{} to {path}", file.address))?);
        }
    }
    turn.come().await?;
    on_disk(move || replace(database, logs, drafts)).await
}

/// The last is needed first. Those that are left are discarded.
struct Drafts(Vec<Draft>);

impl Drop for Drafts {
    fn drop(&mut self) {
        self.0.drain(..).for_each(Draft::discard);
    }
}

fn replace(database: LocalPart, mut logs: Vec<LocalPart>, mut drafts: Drafts) -> Result<Vec<Copied>> {
    for LocalPart { path, expect, .. } in logs.iter().chain([&database]) {
        path.require(*expect).with_context(|| path.to_string())?;
    }
    for log in logs.iter_mut().filter(|log| log.file.is_none() || database.file.is_some()) {
        if log.path.is_taken() {
            log.path.remove(log.expect).with_context(|| log.path.to_string())?;
        }
        log.expect = Expect::Nothing;
    }
    let mut copies = Vec::new();
    for LocalPart { path, expect, file } in [database].into_iter().chain(logs) {
        let Some(file) = file else { continue };
        let draft = drafts.0.pop().expect("each file has a draft");
        let written = path.publish(draft, attributes_on_disk(&file), expect);
        copies.push(copied(&file, &written.with_context(|| format!("{} to {path}", file.address))?));
    }
    Ok(copies)
}
