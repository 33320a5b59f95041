//! A sync by someone who may only add to the folder. She gets no listing, so her record stands for it, and the ring refuses
//! whatever would replace another's file.
//!
//! ⚠ The record vouches for a name only if each request for it was answered, and no recovery has come since. Of any other
//! name, and of a database's logs, she [asks the ring](Ready::probe).

use std::collections::BTreeSet;

use anyhow::Result;
use keel_client::{Class, Error, Kind, Recency, printable};
use keel_proof::{Condition, Era, Key, Version};

use super::judge::Action;
use super::logs::Databases;
use super::plan::{Removal, Update, Whole};
use super::record::Agreed;
use super::{Pair, Plan};
use crate::database::{Format, has_whole_pages, is_taken_for_adder, log_endings};
use crate::upload::{Latest, Ready};
use crate::{Entry, Listing, Remote, Unstorable, keel_cause};

/// What is about to be saved under one name.
pub(super) struct Addition<'a> {
    pub name: &'a str,
    pub to: &'a Remote,
    pub ready: &'a Ready,
    /// Whether it goes with the rest of a database, and so has only one try.
    pub is_part: bool,
    /// Whether it is saved even if Keel has these bytes.
    pub renews: bool,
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

    /// Call it before a plan, so that the client knows of every recovery.
    pub(super) async fn fresh_eras(&self) -> Result<Vec<Era>> {
        let Some(top) = self.destination.remote() else { return Ok(Vec::new()) };
        Ok(Box::pin(self.session.user.fresh_eras_below(&top.join("").key())).await?)
    }

    pub(super) async fn plan_to_add(&self, mut source: Listing, unready: &[String]) -> Result<Plan> {
        unready.iter().for_each(|name| _ = source.entries.remove(name));
        let mut databases = Databases::of(&source, &Listing::default());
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
        let errors = plan.errors.len();
        for at in 0..plan.updates.len() {
            match self.old_logs(&plan.updates, at).await {
                Ok(logs) => self.add_old_logs(&mut plan.updates[at], logs, &mut databases),
                Err(error) => return Err(error.context(printable(&plan.updates[at].name))),
            }
        }
        databases.keep_whole(&mut plan, self.session.user).await;
        plan.lacks_a_file |= !self.options.keep_going && plan.errors.len() > errors;
        plan.is_idle = !plan.updates.iter().any(Update::is_change);
        Ok(plan)
    }

    /// The logs that Keel has beside this update's database, and that the plan lacks.
    async fn old_logs(&self, updates: &[Update], at: usize) -> Result<Vec<(String, &'static Format)>> {
        let Update { name, source, .. } = &updates[at];
        let Some(top) = self.destination.remote() else { return Ok(Vec::new()) };
        if source.attributes().kind != Kind::File || !has_whole_pages(source.size()) {
            return Ok(Vec::new());
        }
        let is_lacking = |log: &String| updates.binary_search_by(|it| it.name.cmp(log)).is_err();
        // The end of a journal commits, though the database stays as it is.
        let logs = log_endings().map(|ending| format!("{name}{ending}"));
        if !updates[at].is_copy() && !logs.filter(is_lacking).any(|log| self.may_have_sent_bytes(&log)) {
            return Ok(Vec::new());
        }
        // If it cannot be read, its save says so.
        let Ok(Some(format)) = Format::of(source, self.session.user).await else { return Ok(Vec::new()) };
        let mut old = Vec::new();
        for log in format.endings().map(|ending| format!("{name}{ending}")).filter(is_lacking) {
            if Box::pin(is_taken_for_adder(self.session.user, &top.join(&log))).await? {
                old.push((log, format));
            }
        }
        Ok(old)
    }

    fn may_have_sent_bytes(&self, name: &str) -> bool {
        let record = self.record.borrow();
        record.sent.since(name).is_some() || record.get(name).is_some_and(|last| last.source.content.size > 0)
    }

    /// ⚠ A log that is still on the disk, but left out, holds its database back.
    fn add_old_logs(
        &self,
        update: &mut Update,
        logs: Vec<(String, &'static Format)>,
        databases: &mut Databases,
    ) {
        let Entry::Local(file) = update.source.clone() else { return };
        for (log, format) in logs {
            let is_on_disk = file.path.with_ending(&log[update.name.len()..]).is_taken();
            if is_on_disk || self.options.excludes.cover(&log) {
                databases.add(&update.name, &update.source, format, log);
            } else {
                update.action = Action::Copy(None);
                update.database = Some(Whole::of(update, &[]));
                update.logs.push(Removal { name: log, entry: Entry::Implied, left: None });
            }
        }
    }

    /// What to record, if this entry has the bytes that were last sent. New permissions or times alone are not sent.
    async fn still_agreed(&self, name: &str, entry: &mut Entry) -> Result<Option<Agreed>> {
        let last = self.record.borrow().get(name);
        let Some((last, top)) = last.zip(self.destination.remote()) else { return Ok(None) };
        let is_unanswered = !entry.is_folder() && self.record.borrow().sent.since(name).is_some();
        if is_unanswered || self.predates_a_recovery(last, &top.join(name).key())? {
            return Ok(None);
        }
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

    fn predates_a_recovery(&self, last: Agreed, key: &Key) -> Result<bool> {
        Ok(last.destination.stored_in < self.session.user.client().era_at(key)?)
    }

    /// `None` if the recorded save has these bytes, and stands.
    pub(super) async fn condition_to_add(
        &self,
        addition: Addition<'_>,
        in_doubt: &BTreeSet<String>,
    ) -> Result<Option<Condition>> {
        let Addition { name, to, ready, is_part, renews } = addition;
        if name.ends_with('/') {
            return Ok(Some(Condition::Absent));
        }
        let key = to.key();
        let or_forced = |condition| Ok(Some(if self.options.force { Condition::Always } else { condition }));
        let last = self.record.borrow().get(name);
        let recorded = last.and_then(|last| last.destination.version);
        let is_unanswered = in_doubt.contains(name);
        // ⚠ The ring would also let her replace what this device has saved from another folder. A new version keeps a
        // request that is still on its way from applying.
        if is_unanswered
            && let Some(own) = self.own_version(&key).await?
            && (Some(own.number) == recorded || self.record.borrow().sent.has(name, own.request))
        {
            return or_forced(Condition::Version(own.number));
        }
        let Some((last, recorded)) = last.zip(recorded) else { return or_forced(Condition::Absent) };
        if !is_unanswered && !is_part && !self.predates_a_recovery(last, &key)? {
            return or_forced(Condition::Version(recorded));
        }
        let Latest { number, is_live } = Box::pin(ready.probe(self.session.user)).await?;
        // ⚠ Every number of a later era is higher, whatever the recovery has dropped.
        let has_moved_on = number > recorded && number.era() == recorded.era();
        // A database is never beside only some of its logs.
        let stands = is_live && number == recorded || has_moved_on && !is_unanswered && !is_part;
        if stands && !renews && ready.content() == last.destination.content {
            self.record.borrow_mut().sent.settle([name.to_owned()].iter())?;
            return Ok(None);
        }
        // An earlier version is the latest only if a recovery has dropped hers.
        or_forced(if is_live { Condition::Version(number.min(recorded)) } else { Condition::Absent })
    }

    /// She is shown only a version that she may replace.
    async fn own_version(&self, key: &Key) -> Result<Option<Version>> {
        match self.session.user.history(key, None, 1, Recency::Fresh).await {
            Err(Error::Denied) => Ok(None),
            found => Ok(found?.value.pop()),
        }
    }
}
