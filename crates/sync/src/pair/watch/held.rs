//! A round sees a part of the folder at one moment. It must not delete what a sync of the whole would have kept.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat_n;
use std::time::Instant;

use super::schedule::{Event, Names, Schedule};
use crate::UntrustedLink;
use crate::growing::Changed;
use crate::listing::folders_above;
use crate::pair::apply::is_conflict;
use crate::pair::doubt::undone;
use crate::pair::record::{Agreed, Record};
use crate::pair::{Change, Plan};
use crate::scope::Scope;

/// Any file that has not arrived may be the new name of one that is to be deleted.
#[derive(Default)]
pub struct Held {
    /// The copies that have failed.
    failed: BTreeSet<String>,
    /// The names that could not be planned, or that changed while they were read.
    unsent: BTreeSet<String>,
    /// The deletes that wait, each with when it was first planned. A later change cannot be its new name, since a
    /// name that is moved on keeps the time of its oldest change.
    postponed: BTreeMap<String, Instant>,
    /// What those have waited for, and the copies that they are in the way of.
    awaited: BTreeSet<String>,
    /// How many new files have made up for no delete.
    surplus: usize,
    /// How many of those came while as many files had changes waiting, which may be deletes. The others make up only
    /// for a file whose bytes stay under another name.
    made_up: usize,
}

/// A plan's changes, each with what the record had for its name.
pub struct Planned(Vec<(Change, String, Option<Agreed>)>);

impl Held {
    /// A postponed delete is judged together with what it waited for, which may have turned out to be unreadable.
    pub fn widen(&self, scope: &mut Scope, due: &Names) {
        if due.keys().any(|name| self.postponed.contains_key(name)) {
            self.awaited.iter().for_each(|name| scope.add_with_companions(name));
        }
    }

    /// Takes out of the plan what must wait. Returns the deletes that are to be tried again.
    pub fn restrict(
        &mut self,
        plan: &mut Plan,
        record: &mut Record,
        schedule: &Schedule,
        due: &Names,
    ) -> Vec<String> {
        if plan.doubt.is_some() {
            undone(plan).for_each(|name| record.holds.hold(name));
        }
        plan.hold_what_is_doubted();

        for names in [&mut self.failed, &mut self.unsent] {
            names.retain(|name| schedule.has(name) && !due.contains_key(name));
            // One that has gone may never be due, since each round that postpones its delete puts its turn off.
            deletes(plan).for_each(|gone| _ = names.remove(gone));
        }
        let may_arrive = |name: &String, event| match event {
            Event::Removed => false,
            Event::Failed(_) => self.unsent.contains(name),
            Event::Written | Event::Closed | Event::MovedIn | Event::MovedAway | Event::Touched => true,
        };
        let waiting = || schedule.waiting().filter(|(name, _, event)| may_arrive(name, *event));
        let (oldest, now) = (waiting().map(|(_, since, _)| since).min(), Instant::now());
        let mut later = BTreeMap::new();
        let replaced = replaced_by_folders(plan);
        for name in deletes(plan) {
            let planned = self.postponed.remove(name).unwrap_or(now);
            let may_have_moved = oldest.is_some_and(|since| since <= planned) && !replaced.contains(name);
            if !self.failed.is_empty() || may_have_moved {
                later.insert(name.to_owned(), planned);
            }
        }
        self.postponed.retain(|name, _| schedule.has(name));
        self.postponed.extend(later.clone());
        if self.postponed.is_empty() {
            self.awaited.clear();
        } else if later.values().any(|planned| *planned == now) {
            self.awaited.extend(waiting().map(|(name, ..)| name.clone()));
        }
        let staying = plan.obstacles.iter().filter(|obstacle| later.contains_key(&obstacle.name));
        let staying = staying.flat_map(|obstacle| folders_above(&obstacle.name).chain([&*obstacle.name]));
        let folders = BTreeSet::from_iter(staying.filter_map(|name| name.strip_suffix('/')));
        let blocked = plan.updates.extract_if(.., |update| folders.contains(&*update.name));
        self.awaited.extend(blocked.map(|update| update.name));
        if !self.failed.is_empty() {
            plan.hold_deletes();
        }
        for removals in [&mut plan.obstacles, &mut plan.strays] {
            removals.retain(|removal| !later.contains_key(&removal.name));
        }
        later.into_keys().collect()
    }

    /// Those of these names that changed while they were last read.
    pub fn unsent_among(&self, due: &Names) -> BTreeSet<String> {
        self.unsent.iter().filter(|name| due.contains_key(*name)).cloned().collect()
    }

    pub fn has_postponed(&self) -> bool {
        !self.postponed.is_empty()
    }

    /// Notes what became of a round's changes, given the errors that they met.
    pub fn note(
        &mut self,
        planned: Planned,
        record: &mut Record,
        schedule: &Schedule,
        errors: &[anyhow::Error],
    ) {
        let is_harmless = |error: &anyhow::Error| is_conflict(error) || error.is::<UntrustedLink>();
        let (changed, others): (Vec<_>, Vec<_>) =
            errors.iter().filter(|error| !is_harmless(error)).partition(|error| error.is::<Changed>());
        let (mut gone, mut added) = (Vec::new(), 0);
        for (change, name, before) in planned.0 {
            let (after, files) = (record.get(&name), usize::from(!name.ends_with('/')));
            match change {
                Change::Delete if before != after => gone.extend(repeat_n(before, files)),
                _ if before != after => {
                    added += if before.is_none() { files } else { 0 };
                    self.awaited.remove(&name);
                }
                Change::Copy if !others.is_empty() => _ = self.failed.insert(name),
                Change::Copy if !changed.is_empty() => _ = self.unsent.insert(name),
                Change::Delete => _ = self.postponed.insert(name, Instant::now()),
                _ => {}
            }
        }
        let (deleted, credit) = (record.holds.shrunk() + gone.len(), self.made_up + added);
        let moved = if deleted > credit { count_kept(&gone, record) } else { 0 };
        let covered = deleted.min(credit + moved).min(self.surplus + added);
        record.holds.set_shrunk(deleted - covered);
        self.surplus = self.surplus + added - covered;
        self.made_up =
            if credit > covered { count_waiting(schedule, record).min(credit - covered) } else { 0 };
    }
}

impl Planned {
    pub fn of(plan: &Plan, record: &Record) -> Self {
        Self(plan.changes().map(|(change, name)| (change, name.into(), record.get(name))).collect())
    }
}

fn deletes(plan: &Plan) -> impl Iterator<Item = &str> {
    plan.obstacles.iter().chain(&plan.strays).map(|removal| &*removal.name)
}

/// A file that has become a folder is replaced at once, as one that has new bytes is.
fn replaced_by_folders(plan: &Plan) -> BTreeSet<&str> {
    plan.updates.iter().filter_map(|update| update.name.strip_suffix('/')).collect()
}

/// How many of these deleted files had bytes that another file still has.
fn count_kept(gone: &[Option<Agreed>], record: &Record) -> usize {
    let mut roots = BTreeMap::<_, usize>::new();
    for content in gone.iter().flatten().map(|it| it.source.content).filter(|it| it.size > 0) {
        *roots.entry(content.root).or_default() += 1;
    }
    if roots.is_empty() {
        return 0;
    }
    record.names().filter_map(|name| roots.remove(&record.get(name)?.source.content.root)).sum()
}

/// How many of the recorded files have changed, and wait for their turn.
fn count_waiting(schedule: &Schedule, record: &Record) -> usize {
    let mut scope = Scope::default();
    schedule.waiting().for_each(|(name, ..)| scope.add(name));
    record.names_in(&scope).filter(|name| !name.is_empty() && !name.ends_with('/')).count()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Entry;
    use crate::pair::plan::Removal;
    use crate::pair::watch::schedule::Order;

    /// Each round for one of the first two plans the delete of the third too, and so puts off its own turn.
    #[test]
    fn no_delete_waits_for_a_file_that_has_gone_itself() {
        let folder = tempfile::tempdir().unwrap();
        let lock = tempfile::tempfile().unwrap();
        let mut record = Record::load(folder.path().join("record"), lock, false, None).unwrap();
        let (began, mut held, mut schedule) =
            (Instant::now(), Held::default(), Schedule::new(Duration::ZERO, Order::OfCloses));
        let at = |second| began + Duration::from_secs(second);
        for (name, failed) in [("first", 20), ("second", 27), ("changed", 28)] {
            schedule.note(name.into(), Event::Failed(at(failed)), began);
            held.postponed.insert(name.into(), began);
        }
        (held.unsent, held.awaited) = (["changed".into()].into(), ["changed".into()].into());
        for now in (29..200).map(at) {
            let (due, mut scope) = (schedule.take_due(now), Scope::default());
            due.keys().for_each(|name| scope.add(name));
            held.widen(&mut scope, &due);
            let gone = scope.select(&held.postponed).into_iter().map(|(name, _)| name);
            let strays = gone.map(|name| Removal { name: name.clone(), entry: Entry::Implied, left: None });
            let mut plan = Plan { strays: strays.collect(), ..Plan::default() };
            for name in held.restrict(&mut plan, &mut record, &schedule, &due) {
                schedule.note(name, Event::Failed(now), began);
            }
            schedule.end_round();
        }
        assert!(!held.has_postponed());
    }
}
