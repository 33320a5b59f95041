//! A sync by someone who may only add to the folder. She gets no listing, so her record stands for it, and the ring refuses
//! whatever would replace another's file.

use anyhow::Result;
use keel_client::{Class, Recency};
use keel_proof::{Condition, Hash, RequestId};

use super::judge::Action;
use super::plan::Update;
use super::record::Agreed;
use super::{Pair, Plan};
use crate::{Entry, Listing, Unstorable, keel_cause};

/// Noted among a name's requests once one has met a conflict. No later try may then take the file for its own.
pub(super) fn conflict_mark() -> RequestId {
    RequestId(Hash::of("sync conflict 1", &()))
}

impl Pair<'_> {
    /// Whether this error of a listing is a denial to read the destination, to a user who has some right there.
    pub(super) async fn may_add_in_spite_of(&self, error: &anyhow::Error) -> bool {
        let Some(top) = self.destination.remote().filter(|_| self.top.is_some() && !self.options.delete)
        else {
            return false;
        };
        keel_cause(error).is_some_and(|cause| cause.class() == Class::Denied)
            && matches!(self.session.user.right(top.project, Recency::NEVER_BACKWARD).await, Ok(Some(_)))
    }

    pub(super) async fn plan_to_add(&self, mut source: Listing, unready: &[String]) -> Result<Plan> {
        unready.iter().for_each(|name| _ = source.entries.remove(name));
        let mut plan = Plan {
            lacks_a_file: !self.options.keep_going
                && source.unstorable.iter().any(Unstorable::holds_others_back),
            errors: Vec::from_iter(source.unstorable.into_iter().map(anyhow::Error::new)),
            excluded: source.excluded,
            outward_links: source.outward_links,
            disks: source.disks,
            ..Plan::default()
        };
        // The top is most often its owner's.
        for (name, mut entry) in source.entries.into_iter().filter(|(name, _)| !name.is_empty()) {
            let agreed = self.still_agreed(&name, &mut entry).await?;
            let action = agreed.map_or(Action::Copy(None), |agreed| Action::Keep(agreed.into()));
            plan.updates.push(Update { action, ..Update::copy_of(name, entry) });
        }
        plan.is_idle = !plan.updates.iter().any(Update::is_change);
        Ok(plan)
    }

    /// What to record, if this entry has the bytes that were last sent. New permissions or times alone are not sent.
    async fn still_agreed(&self, name: &str, entry: &mut Entry) -> Result<Option<Agreed>> {
        let last = self.record.borrow().get(name);
        let Some((last, top)) = last.zip(self.destination.remote()) else { return Ok(None) };
        if entry.looks_like(&last.source) && !self.options.checksum {
            return Ok(Some(last));
        }
        entry.look_for_writer().await?;
        // If it cannot be read, its save says so.
        let holds =
            entry.still_holds(&last.source, self.session.user, &top.join(name).key()).await.unwrap_or(false);
        Ok(holds.then(|| Agreed { source: entry.state(last.source.content), ..last }))
    }

    pub(super) fn condition_to_add(&self, name: &str) -> Condition {
        let record = self.record.borrow();
        match record.get(name).and_then(|last| last.destination.version) {
            _ if name.ends_with('/') => Condition::Absent,
            // A save whose answer was lost may have applied. The ring lets her replace only her own.
            _ if self.options.force => Condition::Always,
            _ if record.sent.since(name).is_some() && !record.sent.has(name, conflict_mark()) => {
                Condition::Always
            }
            Some(number) => Condition::Version(number),
            None => Condition::Absent,
        }
    }
}
