//! A bucket's three states of versioning, and when it was in each.
//!
//! Keel keeps every file's history whatever the state. The state only decides what S3 shows of it, by the
//! time that the ring stamped on each version. So a write never waits to learn the state, and a file saved
//! without S3 is treated like any other.
//!
//! A change takes effect a little after it is saved. What was read at one head is therefore right about
//! every version stamped until that much later, and most requests need not read it again.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_client::{Pick, Recency, WHOLE};
use keel_proof::limits::INLINE_BYTES;
use keel_proof::{Condition, Outcome, Right, Time, VersionNumber, encode};

use super::Bucket;
use super::commit::{ROUNDS, contended};
use crate::failure::{Result, fail};

const FILE: &str = "versioning";

/// More than the second that may pass between two heads of an idle ring.
const NOTICE: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Versioning {
    Never,
    Enabled,
    Suspended,
}

#[derive(Debug)]
pub struct Timeline {
    /// Oldest first.
    changes: Vec<(Time, Versioning)>,
    number: VersionNumber,
    /// No change that it lacks takes effect before this.
    known_until: Time,
}

/// The hidden file. The latest change is timed from the file's own stamp, which its writer cannot know.
#[derive(BorshSerialize, BorshDeserialize)]
struct Record {
    earlier: Vec<(Time, Versioning)>,
    latest: Versioning,
}

impl Timeline {
    pub fn at(&self, time: Time) -> Versioning {
        let change = self.changes.iter().rfind(|(changed, _)| *changed <= time);
        change.map_or(Versioning::Never, |(_, state)| *state)
    }

    pub(super) fn has_changed_since(&self, time: Time) -> bool {
        self.changes.last().is_some_and(|(changed, _)| *changed >= time)
    }

    /// Or within a moment.
    pub fn now(&self) -> Versioning {
        self.at(Time(u64::MAX))
    }
}

impl Bucket<'_> {
    pub async fn timeline(&self, recency: Recency) -> Result<Arc<Timeline>> {
        let file =
            self.user.read(&self.hidden(FILE), Pick::Latest, WHOLE.start..INLINE_BYTES, recency).await?;
        let mut timeline = Timeline {
            changes: Vec::new(),
            number: VersionNumber(0),
            known_until: file.certificate.head.time + NOTICE,
        };
        if let Some(version) = &file.version {
            timeline.number = version.number;
            if let Ok(Record { earlier, latest }) = borsh::from_slice(&file.bytes) {
                timeline.changes = [earlier, vec![(version.time + NOTICE, latest)]].concat();
            }
        }
        let timeline = Arc::new(timeline);
        self.account.timelines.insert(self.project, Arc::clone(&timeline));
        Ok(timeline)
    }

    /// One that is right about the versions stamped until `time`.
    ///
    /// ⚠ In a project that has split, the version and the timeline may be in two rings. Having seen the one
    /// then says nothing of how old a read of the other is, and their clocks may differ.
    pub async fn timeline_until(&self, time: Time) -> Result<Arc<Timeline>> {
        let is_right = |timeline: &Arc<Timeline>| time < timeline.known_until;
        if let Some(timeline) = self.account.timelines.get(&self.project).filter(is_right) {
            return Ok(timeline);
        }
        for round in 0..ROUNDS {
            if round > 1 {
                tokio::time::sleep(NOTICE / 3).await;
            }
            let timeline =
                self.timeline(if round == 0 { Recency::NEVER_BACKWARD } else { Recency::Fresh }).await?;
            if is_right(&timeline) {
                return Ok(timeline);
            }
        }
        fail!(ServiceUnavailable, "the clocks of this bucket's rings disagree; see `keel doctor`")
    }

    /// Returns once the state is in effect.
    pub async fn set_versioning(&self, latest: Versioning) -> Result<()> {
        self.require(Right::Own).await?;
        for _ in 0..ROUNDS {
            let timeline = self.timeline(Recency::Fresh).await?;
            if timeline.now() != latest {
                let record = encode(&Record { earlier: timeline.changes.clone(), latest });
                let outcome = self
                    .user
                    .save(&self.hidden(FILE), record.into(), Condition::Version(timeline.number))
                    .await?;
                if matches!(outcome.value, Outcome::Conflict { .. }) {
                    continue;
                }
                outcome.saved()?;
            }
            tokio::time::sleep(NOTICE).await;
            return self.timeline(Recency::NEVER_BACKWARD).await.map(drop);
        }
        Err(contended())
    }
}
