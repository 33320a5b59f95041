//! Tells a file that is being rewritten, which holds nothing back, from one that has only got a new mode, time or hard link.
//! A stamp cannot, since both move it. The kernel's notices can.

use std::collections::BTreeMap;

use anyhow::Result;
use tokio::sync::watch::Sender;

use super::schedule::{Edit, Schedule};
use crate::database::log_endings;
use crate::{LocalEntry, Outdated, on_disk};

/// How a round's jobs ask what has happened to a name since the round began.
#[derive(Clone, Default)]
pub struct Edits(Sender<BTreeMap<String, Edit>>);

impl Edits {
    /// Call it just after the notices have been read.
    pub(super) fn answer(&self, schedule: &Schedule) {
        if self.0.receiver_count() > 0 {
            self.0.send_replace(schedule.edits());
        }
    }

    /// For a file whose stamp has moved since it was `listed`: the file with its bytes, unless those may have been
    /// written. If they cannot be held in memory, as a database's, the round must be repeated.
    pub async fn unwritten(&self, name: &str, listed: &LocalEntry) -> Result<Option<LocalEntry>> {
        let file = listed.clone();
        let now = on_disk(move || Ok(file.with_its_bytes())).await?;
        // ⚠ The notices are read after the bytes.
        let edit = self.of(name).await?;
        let is_same_file =
            |now: &LocalEntry| now.stamp.inode == listed.stamp.inode && now.size() == listed.size();
        match (edit, now) {
            (Edit::Attributes, Some(now)) if is_same_file(&now) => Ok(Some(now)),
            (Edit::Attributes, None) => Err(Outdated.into()),
            // No notice tells of a new hard link, or of what another machine does.
            (Edit::None, Some(now)) if now.stamp.is_renamed_from(listed.stamp) => Ok(Some(now)),
            _ => Ok(None),
        }
    }

    pub async fn was_only_touched(&self, name: &str) -> Result<bool> {
        Ok(self.of(name).await? == Edit::Attributes)
    }

    /// The endings of this database's parts that have only been touched. Its own is empty.
    pub async fn touched_parts(&self, name: &str) -> Result<Vec<&'static str>> {
        let mut answers = self.0.subscribe();
        answers.changed().await?;
        let edits = answers.borrow();
        let is_touched = |ending: &&str| edits.get(&format!("{name}{ending}")) == Some(&Edit::Attributes);
        Ok([""].into_iter().chain(log_endings()).filter(is_touched).collect())
    }

    /// Waits for the next reading of the notices.
    async fn of(&self, name: &str) -> Result<Edit> {
        let mut answers = self.0.subscribe();
        answers.changed().await?;
        Ok(answers.borrow().get(name).copied().unwrap_or(Edit::None))
    }
}
