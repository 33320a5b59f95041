//! A sync by someone who may only add to the folder. She gets no listing, so her record stands for it, and the ring refuses
//! whatever would replace another's file.

use std::collections::BTreeSet;

use anyhow::Result;
use keel_client::{Class, Error, Pick, Recency};
use keel_proof::{Condition, Hash, Key, RequestId};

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

    /// The names whose saves may have applied in an earlier pass, which got no answer.
    pub(super) fn names_in_doubt(&self) -> BTreeSet<String> {
        self.record.borrow().sent.names().filter(|_| self.may_only_add).cloned().collect()
    }

    /// Call it after a pass. If every request was answered, those that are not in the record did not apply.
    pub(super) fn end_doubts(&self, earlier: &BTreeSet<String>, errors: &[anyhow::Error]) -> Result<()> {
        let mut causes = errors.iter().filter_map(keel_cause);
        if self.may_only_add && causes.all(|cause| cause.class() != Class::Unavailable) {
            self.record.borrow_mut().forget_requests_but(earlier)?;
        }
        Ok(())
    }

    pub(super) async fn condition_to_add(
        &self,
        name: &str,
        to: &Key,
        is_in_doubt: bool,
    ) -> Result<Condition> {
        if name.ends_with('/') {
            return Ok(Condition::Absent);
        } else if self.options.force {
            return Ok(Condition::Always);
        }
        if is_in_doubt && !self.record.borrow().sent.has(name, conflict_mark()) {
            let latest = match self.session.user.stat(to, Pick::Latest, Recency::Fresh).await {
                // ⚠ Only where she may not read does the ring let her replace nothing but her own.
                Err(Error::Denied) => return Ok(Condition::Always),
                found => found?.value,
            };
            if let Some(own) = latest.filter(|it| self.record.borrow().sent.has(name, it.request)) {
                return Ok(Condition::Version(own.number));
            }
        }
        let recorded = self.record.borrow().get(name).and_then(|last| last.destination.version);
        Ok(recorded.map_or(Condition::Absent, Condition::Version))
    }
}
